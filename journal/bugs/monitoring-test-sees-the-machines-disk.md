# The test of the monitoring needed a fifth of the machine's disk free

**How it showed.** `metrics_pass_promtool…` failed in CI: it never came about that no alert was pending.

**Cause.** The new alert `DiskFilling` was right. Under a fifth of that machine's disk was free. The test did not print the alert, so we went by the disk's figures.

**Fix.** The test leaves out the three new alerts on free disk, inodes and memory, which `alerts.test.yml` covers. It demands the same of every earlier alert.
