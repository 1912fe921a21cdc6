# Receipts on a full disk can hide a doubt, or refuse every recovery

**Open.** An independent test showed this on real processes. No fix has been tried.

On a full disk the tool keeps a receipt in a file's name.

- That replaces a readable receipt, and the tool of 0.2.0 ignores it. That tool then judges an old password with no warning, which on the last guess erases the key.
- Three writes in doubt do not fit in a name. Every `recover` is then refused while the disk is full.

**Test.** None yet.
