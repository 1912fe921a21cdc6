# The feed took five times its memory

**How it showed.** An independent review saw a box with glibc's allocator grow by 3 MB a minute at 100 recoveries a second.

**Cause.** Each entry's events had a small allocation of their own, which lived for hours among short-lived ones. It counted as 120 bytes, and cost about 540 with the holes that it pinned.

**Fix.** Events are kept in stretches of 256 KiB, and the oldest stretch goes as a whole.

**Cost.** The vault's thread now copies a page's events, which is 0.7 MB for a full one.

**Test.** `lone_events_take_few_allocations_and_no_more_memory_than_the_bound`.
