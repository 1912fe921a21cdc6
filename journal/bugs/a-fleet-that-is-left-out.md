# An app that leaves out a name's fleet gives it ten more guesses

**Mended where custodians name the predecessor. A limit, and open, where nobody does.**

**How it showed.** Someone has not moved from fleet A. Their app names only B, or B and its successor C. It hears `no_account`, and they enroll the same password again. The name then has ten guesses there, and the rest of its count in A.
[An independent review](../moves-and-events-reviewed.md) found it with a chain of three.

**Cause.** Only the app's file said that A counts. This was first called unfixable, since someone must be able to say that A is lost. That need not be whoever ships the app.

**Fix.** B's custodians order `predecessor`. B then answers `invalid` for a name that has no record and has not come from A, whether the app enrolls it, asks for it or would take it on to C. It takes no other fleet's vouchers. The same order with `--gone` lets such names enroll.

It is an amendment and no part of the founding charter, so a fleet that is in the middle of a move can have it. A file that names a whole chain was dropped: a fleet can be left out of that too.

**Cost.** Two signings, and format 6. Between them the fleet's own file enrolls nobody new.

**What is left.** If neither the file nor an order names A, then B and C see exactly what they would if A had never existed, and there the enrollment must succeed.

**Test.** `a_name_keeps_its_count_though_the_app_leaves_its_fleet_out`. `a_name_keeps_its_count_though_neither_the_app_nor_the_custodians_name_its_fleet` is expected to fail.
