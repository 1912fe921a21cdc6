# A right PIN was wrong on a keypad with other digits

**How it showed.** A PIN that was enrolled in Persian digits cost a guess in Arabic digits, which look the same, and in ASCII. So did a pasted direction mark.
And `۱۲۳۴۵۶۷` passed as a strong password. An independent review found this bug.

**Cause.** Passwords were only put into NFKC, which folds full-width digits, but not those of other scripts, and keeps characters that cannot be seen.

**Fix.** New passwords are [folded by a fixed table](../password-spelling.md), and a record shows its spelling before any proof is sent.

**Cost.** The library of 0.1.0 refuses new records. Its own records keep the fault until their password is changed or reset.

**Test.** `crates/client/tests/virtual_time/pepper/spelling.rs`, `spelling.test.ts` in TypeScript, and the vectors under `folding`, which both run.
