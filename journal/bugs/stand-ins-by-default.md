# A real founding used stand-in chips unless told otherwise

**How it showed.** An independent review ran `make charter` without `--tpm-maker`, and got a fleet whose secrets any host's root can read, for life.
Signers were told in one line, which 45 seats then scrolled off the screen.

**Fix.** `make charter` needs `--stand-in-chips` or the terms for TPMs. Signers and the statement get the choice after the seats. The charter's bytes are the same, so old ones verify.
`up`, `demo` and `lay-out` keep every key in one folder, and ask nothing.

It is not one of the warnings. Every founding on stand-ins would then need `--despite-warnings`, which would also let a slip in the threshold through.

**Test.** `founders_must_choose_stand_ins_by_name_and_each_signer_sees_that_after_the_seats`, `the_statement_of_a_fleet_on_stand_ins_says_so`.
