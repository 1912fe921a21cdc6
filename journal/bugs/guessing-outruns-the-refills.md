# Guessing outruns the refills

**How it shows.** Once over 4,600 wrong guesses a second have used up a lane's 50 million, that lane judges no try for part of each minute. If that happens in all five, right passwords are refused. By arithmetic it takes about 5 million accounts to get there, and about 1,000 more each second to stay.
An independent review named this limit.

**Why one cap refuses everyone.** Before it compares, a box cannot tell a bystander's right password from an insider's guess: promise 4 forbids it. So a cap on wrong guesses must refuse both, at whatever rate it sets.
With no cap, whoever can mint tokens locks every account as fast as the boxes go, and those keys are gone for good. Where safety and service conflict, the vault refuses.

**What was done.** [The refills](spent-allowance.md) put the limit above the load that is promised, and service comes back within a minute of the attack's end, with no order.

**Review.** An independent review found the argument sound, and its figures too kind: they were 25 million accounts, and 2,300 a second. A try that reaches all five lanes at once is charged by each, and once a lane has had a refill
it refunds such copies no faster than it refills. So an account's tries can be charged [40 times](charged-five-times.md), and its erasure charges nine more. The flood of a million accounts stays far below that, at 19 million in any one lane.
A separate allowance for accounts' first guesses would make the attack dearer. It would need a cap as well, or an insider could try the commonest password on everyone.

**Fix.** That argument shows that someone must be refused, and not that everyone must. The last third of each log's allowance is now a reserve for the accounts whose home it is. Each wrong guess closes a fifth of it to that account, so those with the fewest are refused last.
Erasures and counts that arrive from another fleet are held back likewise. A box decides this before it proposes, from the account's count alone. No ruling changed, so it needs no new format, and the cap is the same. Boxes of 0.2.0 keep no reserve.

To refuse someone with no wrong guess now takes 83 million accounts that have had none, and 17,000 more each second, or 1.5 billion a day. Each can do that once in its life. With one wrong guess it takes half that rate, and with four a fifth.

**Cost.** Accounts with five or more wrong guesses are refused once two thirds of the allowance are spent, which takes about 3 million accounts, and 1,000 more each second. At first they also [waited up to an hour after the attack](reserve-outlasts-the-attack.md). A try from the reserve goes to its home log, which may be in another site.

**Dropped.** With no cap on first guesses, nobody could get them refused, but an insider could try the commonest password on everyone at full speed. A budget for each issuer does nothing for a fleet with one.

**Tests.** `strangers_who_use_up_their_accounts_faster_than_the_refills_get_no_bystander_refused` and `the_reserve_gives_an_insider_no_guess_beyond_the_allowance`.
In `an_insider_with_tokens_for_everyone_is_stopped_at_the_allowance` he now needs 100 more accounts to spend it all. Its demands are the same.

**A limit.** If every guess is another account's first, each looks just like a bystander's try, and a cap must refuse both. `a_right_password_is_judged_while_guesses_outrun_the_refills` shows that, and is expected to fail.

**A bug of the fix.** An independent tester found that the reserve grew with each top-up, which no refill gives back. After top-ups of twice the allowance, worn accounts were refused for good. It is now a third of the founders' figure: `a_worn_account_is_served_again_however_many_top_ups_were_spent`.
The same tester found that a count from another fleet got none of the reserve, however small it was: `a_count_that_arrives_has_as_much_of_the_reserve_as_its_account_would`.
