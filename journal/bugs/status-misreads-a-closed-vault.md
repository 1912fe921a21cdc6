# `fleet status` misread a closed vault

**How it showed.** With an `unfounded` seat among those that had no vote, it did not say that the vault was closed, and spoke of silent boxes when there were none.
During a reopening it called a sound box stranded, and advised a new chip. An independent tester found this bug.

**Cause.** A blank chip can sign nothing, so its box counted as silent. Any box that was an era ahead counted as stranded, though its order might yet carry.

**Fix.** It says that the vault is closed unless that seat's old chip runs elsewhere. The JSON's `closed` still rests on signed reports alone. A box is called stranded only while the others serve.

**Cost.** None.

**Test.** `a_closed_vaults_status_names_a_blank_chip_and_calls_no_box_silent_or_stranded`.
