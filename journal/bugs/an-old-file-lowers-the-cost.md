# An old fleet file lowers a record's cost

**How it showed.** By reading. Gateways keep a later file from a phone, and the phone then changes or resets the password. The record went back to the old file's cost.
[An independent review](../late-additions-reviewed.md) found this bug.

**Cause.** A new password was always stretched at the file's cost.

**Fix.** It is stretched at the record's, if that has the greater product of memory and passes. The record's cost comes sealed with the ticket, and a write replaces only the version that its ticket names.
A reset that meets a dearer record on its way stretches again, and keeps its id: both of its records have one password and one key.

An enrollment replaces no record, and has at least its file's cost, which is never below the founders'. A reset keeps no cost above the app's `most_cost`, which the phone could not meet.

**Cost.** A phone with an old file may stretch the new password twice. If custodians lower the cost, only enrollments follow. No format changed, and nothing was measured.

**Test.** `a_new_password_gets_the_dearer_of_the_files_cost_and_the_records` and the next, in `crates/client/tests/virtual_time/requests.rs`, and the last in `clients/typescript/test/pepper.test.ts`.

**Review.** An independent review found that the first fix kept a record's cost if it was dearer *in any respect*. So a record at 64 MiB and 4 passes never rose to a file's 256 MiB and 3, as it had before.
The work now decides, and both tests have such costs. By reading: a reset's id commits one record at most, whichever copy wins. Whoever has the password, the key or a box can raise a record's cost
as far as `most_cost`, and it then stays until the record is erased and enrolled again. A caller that stretches a new password itself is refused over a dearer record.
