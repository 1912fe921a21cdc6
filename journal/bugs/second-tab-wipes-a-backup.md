# A second tab of the example page wiped a live backup

**How it showed.** An independent review was locked out in one tab and started again. A second tab, asked to change the password, said that the backup was gone, and its only button cleared the new name, key and backup.

**Cause.** The page read its name once, and everything else at each screen.

**Fix.** Each screen reads the name too. One that began under an earlier name stores and clears nothing. The page also renews its credentials after a denial, since a screen can outlast them.

**Cost.** None.

**Test.** The end of `clients/typescript/test/example-page.ts`. No test lets the credentials expire.
