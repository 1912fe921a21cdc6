# Guessing outruns the refills (open)

**How it shows.** Once over 4,600 wrong guesses a second have used up a lane's 50 million, that lane judges no try for part of each minute. If that happens in all five, right passwords are refused. It takes 25 million accounts to get there, and 2,300 more each second to stay, or half as many if he also erases them.

**Why it cannot be mended.** Before it compares, a box cannot tell a bystander's right password from an insider's guess: promise 4 forbids it. So a cap on wrong guesses must refuse both, at whatever rate it sets.
With no cap, whoever can mint tokens locks every account as fast as the boxes go, and those keys are gone for good. Where safety and service conflict, the vault refuses.

**What was done.** [The refills](spent-allowance.md) put the limit above the load that is promised, and service comes back within a minute of the attack's end, with no order.

**Test.** `a_right_password_is_judged_while_guesses_outrun_the_refills` in `crates/kernel/src/requests/tests/allowance.rs`, expected to fail.
