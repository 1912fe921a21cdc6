# Guessing outruns the refills (open)

**How it shows.** Once over 4,600 wrong guesses a second have used up a lane's 50 million, that lane judges no try for part of each minute. If that happens in all five, right passwords are refused. By arithmetic it takes about 5 million accounts to get there, and about 1,000 more each second to stay.
An independent review named this limit.

**Why one cap refuses everyone.** Before it compares, a box cannot tell a bystander's right password from an insider's guess: promise 4 forbids it. So a cap on wrong guesses must refuse both, at whatever rate it sets.
With no cap, whoever can mint tokens locks every account as fast as the boxes go, and those keys are gone for good. Where safety and service conflict, the vault refuses.

**What was done.** [The refills](spent-allowance.md) put the limit above the load that is promised, and service comes back within a minute of the attack's end, with no order.

**Review.** An independent review found the argument sound, and its figures too kind: they were 25 million accounts, and 2,300 a second. A try that reaches all five lanes at once is charged by each, and once a lane has had a refill
it refunds such copies no faster than it refills. So an account's tries can be charged [40 times](charged-five-times.md), and its erasure charges nine more. The flood of a million accounts stays far below that, at 19 million in any one lane.
A separate allowance for accounts' first guesses would make the attack dearer. It would need a cap as well, or an insider could try the commonest password on everyone.

**Test.** `a_right_password_is_judged_while_guesses_outrun_the_refills` in `crates/kernel/src/requests/tests/allowance.rs`, expected to fail.

**Still open.** The argument covers only one cap for all. A reserve for accounts with no recent wrong guess, or a budget for each issuer, has not been tried.
