# A bad sector in a block keeps its box from catching up

**Open.** An independent test showed this on real processes. No fix has been tried.

**How it shows.** The box fetches that block for ever, though its peers have it. One sector is enough in a block that was fetched, or written by 0.2.0. That release mended it at once.

**Cause.** Since [a recent fix](unread-block-is-removed.md), a block that cannot be read is never written over. A bad sector fails until it is written.

**Test.** None yet.
