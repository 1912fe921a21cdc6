# A deletion said `no_account` of a name that left meanwhile

**How it showed.** In an independent review, an enrollment took a name out of the old fleet while a deletion was on its way there. The deletion answered `no_account`, and the key stayed recoverable.

**Cause.** The libraries looked for a name in two places in their code, and only the first knew that a deletion goes on from there. By the same kind of gap, a name with a record in the new fleet alone was never locked in the old one.

**Fix.** [One table](../two-fleets-one-table.md) says where a name is, and "between the fleets" is a row of it, where it was an error. A deletion goes to the old fleet unless the name has left, and then always to the new one.

**Test.** The case `a_deletion_follows_a_name_that_leaves_for_the_successor_meanwhile`, and the column for `delete` in `clients/cases/two_fleets.py`.
