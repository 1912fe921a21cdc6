# Boxes trusted memos too much

An independent review found three flaws by reading. Apps of 0.3.0 still send memos, so each is mended, in every format. Only the proposer changes, and a lane rules as before.

| flaw | fix | test |
|---|---|---|
| A lane compared 16 bytes of an unkeyed hash, whose two inputs the caller chose. A collision, at about 2^64 work, bought a guess. | The hash has a key of the fleet's. | `no_caller_can_tell_which_bytes_a_lane_compares_for_his_memo` |
| A memo was checked by its version alone, which a rollback hands out again. If its try was counted, the right password for the new record heard `retyped`. | The hash covers each ticket's verifier. | `a_memo_for_a_record_that_a_rollback_has_undone_does_not_have_the_right_password_called_wrong` |
| The proposer counted every command as 258 bytes, and a write with three memos is longer. A leader would drop a batch of about 700, with other people's commands. | It counts a command's real size, if that is more. | `a_batch_of_the_longest_writes_stays_within_its_limit` |

To demand the memo's era would have mended the second too, but would drop every memo at each reopening, which is when tries go unanswered. To compare the two verifiers before the commit would show the host whether two records have one password.
