# In TypeScript, one `overload` hid a lost majority

**How it showed.** A call that had once heard `overload` gave that reason to its end, though every site had since said `no_majority`. An independent review found it by reading, and a test confirmed it.

**Cause.** TypeScript ranked `overload` above `no_majority`. Rust has them the other way round.

**Fix.** TypeScript now has Rust's order. That alone made one or two cut sites pass for a lost majority while the others were busy, since a busy site's word lapsed as the call rested.
So that word now stands until 3 s after the next retry is due, unless the same site takes it back.

**Cost.** If a busy site falls silent and fewer than three are left, the app hears `overload` for that long before it hears `no_majority`.

**Tests,** in `retry.test.ts`. "A call that has met overload still hears that the majority is then lost" failed before. "A call that leaves cut sites for busy ones ends with their reason" fails with the new order alone. Each then passed 300 times, with fresh jitter.
