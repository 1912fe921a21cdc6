# A second tab of the example page wiped a live backup

**How it showed.** An independent review was locked out in one tab and started again. A second tab, asked to change the password, said that the backup was gone, and its only button cleared the new name, key and backup.

**Cause.** The page read its name once, and everything else at each screen.

**Fix.** Each screen reads the name too. One that began under an earlier name stores and clears nothing. The page also renews its credentials after a denial, since a screen can outlast them.

A later independent test found both halves incomplete. "Lose this phone" in a stale tab still removed the new name's key, and a try in doubt never renewed its credentials, since it ends `unknown` and not `denied`. The key now goes only through `save`, and the page renews on those obstacles too.

**Cost.** None.

**Test.** `clients/typescript/test/example-page.ts`, which has a pass that goes bad. It had two stale tabs, until the page began to start over under its one name, and so to clear nothing.
