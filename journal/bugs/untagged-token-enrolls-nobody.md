# An account service of 0.2.0 could enroll nobody with a new library

**How it showed.** An independent review noted that [the check of the pepper](wrong-pepper-ruins-a-record.md) denied every enrollment whose token lacked `pepper_tag`. A service that follows the manual of 0.2.0 would break as soon as an app updated its library.

**Cause.** The claim was demanded for every write that compares with no record, whatever was at stake.

**Fix.** A tag that does not fit still denies all three calls. A missing one denies only those that give up a stored key:

| call | without the claim | why |
|---|---|---|
| enrollment, with one fleet or two | goes on | It ruins no record. As in 0.2.0, the service's own check of its secret guards it, and the phone has the key for a repair. |
| repair | denied | Phone and record disagree about the pepper, and nothing shows which is right. |
| move of a record | denied | It erases a good record, and the old fleet's pepper says nothing of the new one's. |

Operators choose when those two happen, so they can add the claim first. Meanwhile the record stays as it is.

We found no way to check an untagged pepper. It is a MAC under a secret that only the service has, and a trial recovery would use the same wrong pepper.

**Cost.** A service that gives no tag, and also breaks its rule to check the secret, can again have a record made under a wrong pepper.

**Test.** The cases `a_token_with_no_pepper_tag_serves_for_all_but_a_repair` and `a_token_with_no_pepper_tag_enrolls_in_a_successor_and_moves_no_record`.
