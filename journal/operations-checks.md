# Checking what operators use

**Metrics.** Boxes labelled their page as Prometheus text but wrote OpenMetrics, which names counters differently. They now
write the former. Series that appear on first use would hide the first burst from `rate`, so those for shed newcomers and
for a missing majority start at zero.

**Alerts** must fire when *no* box answers, so the size of the fleet falls back on the list of targets. Totals are read
from ready boxes only, since one that catches up replays them from zero. The thresholds are judgement, not experience.
The dashboard's queries run against a real Prometheus in CI. It has never been opened in Grafana.

**The unit** passes `systemd-analyze verify`, and `systemd-analyze security` rates its exposure at 1.2 of 10. It has never
run under systemd. A box traced through a start, a recovery and a stop made no system call that its filter forbids.

**The runbook's** commands were extracted from the page and run on 45 local boxes, with stand-ins for `ssh`, `scp`, `sudo`
and `systemctl`. That found `reopen` waiting a minute for a replacement box that had no copy to offer.

**The audit** uses a prebuilt `cargo-deny`, to keep CI short. Its advisory check needs RustSec's database, which was out of
reach where this was built.
