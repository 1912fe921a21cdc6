# With no home, the anchor went to a folder that all users can write

**How it showed.** [An independent trial](../trial-of-backup.md#a-second-trial) ran an `Account` in Node with no `HOME`, as a service may be run. It wrote under the temporary folder, and with an empty `HOME` under the working folder.

**Cause.** Both libraries fell back on the temporary folder, which Android needs. Elsewhere another user can make the path first, and link the anchor's name, which is predictable, to any file. The library would then write into that file. This was read, and not tried.

**Fix.** With no absolute home there is no stored anchor, as in release 0.3.0. Only Android uses the temporary folder.

**Test.** In `anchor.test.ts`, "with no home, no anchor goes to the working folder or to one that all users can write". Rust has none: it finds a home in the list of users, which a test cannot change.
