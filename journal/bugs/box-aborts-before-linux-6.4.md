# On Debian 12's kernel, one scrape of the metrics closed the vault

**How it showed.** An independent review ran the release under its own unit on Linux 6.1. Each box aborted at `GET /metrics`, and at every start once it had a segment.

**Cause.** `rustix` reads the page size from the auxiliary vector when first asked: by a `prctl` of Linux 6.4, or else from `/proc/self/auxv`, and unwraps. A box makes itself undumpable, which gives that file to root. CI ran as root, on a later kernel, and never started a release's box.

**Fix.** Every crate takes `rustix` with `use-libc-auxv`, so no call of it needs that file. Reading the two values early would have mended only today's callers.

**Cost.** None.

**Test.** `.ci/shipped` founds, scrapes, rotates and restarts a fleet of the release's own programs, as `nobody`, with that `prctl` refused. Release 0.2.0 fails it at the first scrape.
