# In a page, a new account brought a spent anchor back

**How it showed.** The shared cases failed in Chromium, before any release had [anchors](../one-anchor.md). A typo on a second screen was free, though the person had seen `wrong` on the first.

**Cause.** Each account reads IndexedDB's copies before its call, and preferred them to `localStorage` from then on. The first screen's anchor was removed after that reading. By the same fault, a slow tab could write an old anchor over a new one, and so have a typo charged twice.

**Fix.** An account notes what `localStorage` had at that reading. An item that has changed since is taken from `localStorage`.

**Test.** The case `an app that never acknowledges pays for a typo on each new screen`, in Chromium.
