# A run of deletions ended in success, and had not deleted everyone

An independent review found the first four of these. The others came from looking for more of the kind.

| how it showed | cause | fix |
|---|---|---|
| In two joined lists, the second one's first name kept its key. | `service.py` took off only the first byte order mark. | Each line loses its mark. One inside a line, or space around a bare name, is an error. |
| An overlong name ended the service, and `batch` exited 0 on the lines before it. | A pipeline ends as its last program does. | A service that fails prints a line which fails `batch`. The documented command also has `pipefail`, for a service that is killed. |
| A deletion that heard `no_account` was noted as done. | The final answers were the same for `delete` and `status`. | Only `locked` ends a deletion, also in an older file. |
| A run through the file that names both fleets skipped what a run with the new fleet alone had noted. | The file did not record the predecessor. | Each line does. |
| One flipped bit in the file marked another number as done. A torn heading could not be resumed. | Lines had no check. | They have one. Damaged lines are counted aloud, and their requests made again. |
| `service.mjs` read a last line `caf\xe9` as `caf`, and deleted that. | `readline` drops an unfinished character at the end. | The stream decodes the text. |

**Cost.** A file of 0.2.0 that was written through two fleets skips nothing, which is harmless. Its lines have no check, so damage in them can still go unseen.

**Tests.** `check_lists` in `clients/account-service/check.py`, and those in `crates/ops/src/batch/job.rs`.
