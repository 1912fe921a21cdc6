# Heirs who never took office could reopen the vault

**How it showed.** A change of custodians was signed and dropped. Its heirs gave it with `--after`, and reopened the vault as often as they liked. No statement named them.
An independent review found this bug.

**Cause.** An order's successions are for boxes and logs that have yet to learn of an amendment. They were believed everywhere, even against the log that decides.

**Fix.** Log 0 opens only if the custodians in its own copy have signed. A box that serves holds an order to the same rule, so such heirs cannot close the vault either.

**What is left.** Boxes of a vault that is closed already may accept their order, which costs an era and opens nothing that answers.

**Cost.** None.

**Test.** `heirs_whose_succession_was_never_carried_out_neither_close_the_vault_nor_open_it`.

**Review.** An independent review found no flaw, by reading. A succession that only a journal holds is in the copy that log 0 opens, so its heirs pass.
