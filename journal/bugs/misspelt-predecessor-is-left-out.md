# `batch` took a misspelt `predecessor` for none

**How it showed.** An independent review found that `batch` ignored unknown fields in its fleet file. With `predecessor` misspelt, its calls would leave the old fleet out. With `datagrams` misspelt, the prober would never probe that way.

**Fix.** `batch`, `probe`, `pepper restore`, `events`, `fleet-file` and the commands that take `--admins` or `--dir` refuse unknown fields. The libraries still ignore them, so that an app can read a later release's file.

**Test.** `no_command_takes_a_misspelt_predecessor_for_none`.
