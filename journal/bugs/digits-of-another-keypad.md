# A right PIN was wrong on a keypad with other digits

**How it showed.** A PIN that was enrolled in Persian digits cost a guess in Arabic digits, which look the same, and in ASCII. So did a pasted direction mark.
And `۱۲۳۴۵۶۷` passed as a strong password. An independent review found this bug.

**Cause.** Passwords were only put into NFKC, which folds full-width digits, but not those of other scripts, and keeps characters that cannot be seen.

**Fix.** New passwords are [folded by a fixed table](../password-spelling.md), and a record shows its spelling before any proof is sent.

**Cost.** The library of 0.1.0 refuses new records. Its own records keep the fault until their password is changed or reset.

**Test.** `crates/client/tests/virtual_time/pepper/spelling.rs`, `spelling.test.ts` in TypeScript, and the vectors under `folding`, which both run.

## Why the records of 0.1.0 keep it

An independent review showed it again on such a record. Its verifier is of the digits as they were typed, and nothing shows their script. One proof tests one text.
To test the others, a box would have to take several proofs for one guess. It cannot see that they are spellings of one PIN, so that breaks promise 1.
A refusal in place of the try would meet the enrolled digits just as well, since phone and box can tell them apart only by the comparison.
Nor can the phone try the spellings in turn, since each that misses is a guess. A box could believe that several proofs are for one PIN only on a zero-knowledge proof over Argon2id, and one guess would then still rule out several of the texts that 0.1.0 told apart.
A change or a reset ends it for that record. `a_pin_of_the_first_release_costs_no_guess_from_another_keypad` shows it, and is expected to fail.

The same review piped `さくぼのたねあ` to the command line in UTF-16, with no mark and no line ending. Those bytes are the ASCII text `U0O0|0n0_0m0B0`, which may be someone's password, so no reader can get both right.
Any mark, line ending or ASCII character in such input has it refused by name.

## Why the library of 0.1.0 stays denied

It stretches the unfolded text, and goes on only under the old pepper check. If a folded record showed that check, the library would send proofs for unfolded text, and a right password would be counted wrong.
That holds even for an ASCII PIN, typed on another keypad. The denial costs nothing, so we keep it. `a_new_record_shows_the_check_that_the_first_release_knows` is expected to fail.

That library also cannot decode a denial for scope, and so is `refused` at its deadline, which is true but late. Its sealed `open` has no version, so a box cannot answer it differently from later ones, which go by that very denial.
