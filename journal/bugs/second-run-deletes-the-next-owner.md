# A second run of a list deleted the key of a number's next owner

**How it showed.** An independent review cut off a run of deletions, let a deleted number's next owner start again, and ran the list again, as the documents advise. The new key was gone for good.

**Cause.** Both example services turned a person's name into its *present* generation at each run.

**Fix.** A line always means one generation. It may name that, and must if the person has ever started again. Otherwise the line is refused, the others are carried out, and the run fails.

| option | against |
|---|---|
| Have `--resume` skip by `id`. | A deletion that ended `unknown`, or whose line was lost, is still repeated. |
| Have the service remember each list's generations, by the list's hash. | An edited list is a new one, and a later list that happens to be equal deletes nothing. |
| Let a bare name mean generation 0. | Someone who had started again would keep their key, and the run would succeed. |

**Cost.** Lists need a generation for people who have started again. The changelog has that step.

**Test.** The end of `check_a_name_through_its_life`, in `clients/account-service/check.py`.
