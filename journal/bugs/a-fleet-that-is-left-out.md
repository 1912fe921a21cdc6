# An app that leaves out a name's fleet gives it ten more guesses

**A limit, and open.**

**How it shows.** Someone has not moved from fleet A. Their app names only B, or B and its successor C. It hears `no_account`, and they enroll the same password again. The name then has ten guesses there, and the rest of its count in A.
[An independent review](../moves-and-events-reviewed.md) found it with a chain of three.

**Why no fix removes it.** The count is in A alone, and fleets never talk. If A is lost, that very enrollment must succeed. So someone must be able to say that A no longer counts, and to ship a file without A is how that is said.
A file that named a whole chain would spare operators the wait between two moves. It would not stop them from leaving a fleet out.

**Who can do it.** Only whoever ships the app, who could as well read the password. No box, gateway or account service can change the file's predecessor. Each fleet still judges at most ten, and no key is lost while A runs.

**What to do.** Finish one move before the next. Treat whoever is left as in [a lost fleet](../../docs/runbook.md#a-lost-fleet): switch A off, and ask for a new password.

**Test.** `a_name_keeps_its_count_though_the_app_leaves_its_fleet_out` is expected to fail.
