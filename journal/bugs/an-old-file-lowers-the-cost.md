# An old fleet file lowers a record's cost

**How it showed.** By reading. Gateways keep a later file from a phone, and the phone then changes or resets the password. The record went back to the old file's cost.

**Cause.** A new password was always stretched at the file's cost.

**Fix.** It is stretched at the record's, if that is dearer in any respect. The record's cost comes sealed with the ticket, and a write replaces only the version that its ticket names.
A reset that meets a dearer record on its way stretches again, and keeps its id: both of its records have one password and one key.

An enrollment replaces no record, and has its file's cost, which is never below the founders'. A reset keeps no cost above the app's `most_cost`, which the phone could not meet.

**Cost.** A phone with an old file may stretch the new password twice. If custodians lower the cost, only enrollments follow. No format changed, and nothing was measured.

**Test.** `a_new_password_gets_the_dearer_of_the_files_cost_and_the_records` and the next, in `crates/client/tests/virtual_time/requests.rs`, and the last in `clients/typescript/test/pepper.test.ts`.
