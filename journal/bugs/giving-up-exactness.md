# An order that gives up exactness can undo 25 minutes

**This is open, and no fix exists** on chips that wear out.

**How it shows.** An operator copies the files, guesses, cuts the power of a majority with no warning, and puts the copies back. If custodians then sign `reopen --give-up-exactness`, the guesses are back.
An independent review named this limit.

**Why no fix exists.** After such a cut a fleet knows only its files, and what its chips wrote to lasting memory. Suppose that no chip writes between the arrival of some wrong try and its verdict.

- In run A the power fails just before that try.
- In run B the operator copies the files at that moment, takes the verdict, cuts the power and puts the copy back.

Files and chips are now the same in both. If A reopens with all the guesses that the account had, as promises 2 and 5 demand, so does B, against promise 1. Nor do 22 writes help: the operator hides those machines, and in A they were destroyed.
So to keep all three, 23 chips must write before every verdict.
At 500,000 writes a chip, that is one round in 323 s for ten years, or 3.3 hours of life at the present beat.

**What was tried.** An earlier probe of `swtpm` found no memory that is both cheap and lasting. Registers and orderly indices go blank at a reset. An orderly counter read 255 after a cut, whether it stood at 8 or at 95.
The flag `safe` shows only that a cut was sudden. Charging everyone for what may have been lost breaks promise 2. Outside witnesses have the same problem when they lose power.

**Bounding the guesses instead of the minutes** was built after 0.2.0, and dropped. Each tally counted for half of the 25 minutes in `floor.rs`, so a chip advanced at every second wrong guess. On three software TPMs the lockout could then not be undone: the vault stayed closed on the old files.
But ten wrong guesses took five writes on a TPM. At peak's 1,000 guesses a second in five logs, that is 500,000 writes in under 90 minutes, and anyone with tokens could destroy every chip, and so every key.
Ten years leave about 1,000 writes to spare, so one advance for every 300 million guesses at that rate. The 25 minutes already bound them at 1.5 million. With a ration of advances the attacker spends the ration first, on accounts of his own. And any bound of ten or more still undoes a whole account.

**A second look** weighed three more bounds, and built none.

- *Advance at every lockout.* The operator stops at nine guesses and rolls back, so promise 1 gains nothing. Ten guesses on an account of his own would still cost a write.
- *Hold the tenth verdict until the next advance.* A right password is answered at once, so the silence is the verdict.
- *Advance after so many tallies.* Typos that are refunded are tallied too, and nothing limits those. Without them, the allowance is that bound already: one rollback gives back at most its burst and 25 minutes of refills.

**A rationed bound was then built, and reverted:** `8ad3f783`, "Try a rationed advance after every ten wrong guesses". A box advanced before it acknowledged a log's tenth tally. It could do so four times in a row, and then once in 3.7 days, which spends the 1,000 spare writes. On five software TPMs:

| between the copy and the power cut | the old files |
|---|---|
| ten guesses | were refused |
| nine guesses | reopened the vault |
| ten guesses, with 40 on other accounts before the copy | reopened the vault |

At peak the ration is gone within a second, so it protects only a fleet that nobody uses. `wrong_guesses_cost_a_tpm_no_write` failed with it.

**Witnesses with a battery or FRAM** would work, since the argument above needs memory that wears out. But a majority of them must answer before each verdict, and none may be put back. So they are the chips, on other hardware: one more implementation of `Chip`, whose marks are always exact. We have no such device to build it on.

**What is done.** [Every other ending is exact](tpm-rollback-gives-guesses.md). After this one the vault stays closed, with nothing lost and no guess given, until custodians choose otherwise in signed terms.
The loss is then [bounded](../bounding-a-rollback.md), and the statement counts the order for good. Custodians gain no power by it, since they can already approve any release.

**Test.** `an_order_that_gives_up_exactness_unlocks_no_account` is expected to fail.

**Review.** An independent review checked the argument and its figures by reading, and added the step from one chip to 23.
