# Three holes in the budgets and in `enrolled`

An independent review of `06d61c3` reproduced each on a local fleet. Options that are not marked as chosen were weighed on paper, and not built.

## `enrolled` after a lockout

**Problem.** Enroll, erase, lock, and send the first enrollment again: it heard `enrolled`. The review also raced 20 erasures for an account's last guess,
one of them with the right password. That one always heard `locked`. Yet the first enrollment then heard `enrolled` on 9 of 180 such accounts, and on
none of 60 where all 20 were wrong.

**Why it leaked.**

1. The one free lane compares the right erasure first. A right try holds nothing, so the lane goes on, and holds the next try as the tenth wrong one.
2. Home takes the erasure's first step, which puts the enrollment's id in the account's list of things done.
3. Settling waits for the held try's tally. That locks the account, so the erasure never settles, and its caller hears `locked`.
4. `Ledger::enroll` looked at that list before it looked at the lock. So `enrolled` meant that one of the 20 had been right.

That is a verdict after the tenth, from an account that had answered `locked`, through a call that nothing counts. It did not raise the odds of a
guess: the right try had to come first of the 20, and 9 of 180 is one in 20. No lane compared an eleventh wrong password. The history checker missed it
because a repeated enrollment is one long call, which may take effect before the lockout.

**The mend** looks at the lock, and at an unsettled change, first. A test runs the race with and without the right password, and compares what the ledger
answers afterwards. The simulator checks each `enrolled` against what was known when that copy arrived.

**Near variants.** A deletion gave the same false `enrolled`, and is mended with it. A change that was settled still hears `changed` when it is sent again
after a lockout. That stays: it took effect before the tenth guess, and a change that was overtaken never hears it. The operator's totals move when a right
erasure begins, but he sees the verdict of any committed try from its timing anyway.

## Guesses taken before the owner came

**Problem.** An insider enrolls a name, guesses wrong nine times and erases it. The erasure is a right try, so it refunded all nine, while the account kept
its count. The owner later heard `enrolled`, and her first typo destroyed her key. [refunds.md](refunds.md) had noticed that he has a right try for such a name,
and wrongly took it to be harmless.

| option | why not |
|---|---|
| An erasure resets the count | It breaks promise 1, if the next record has the same password. |
| An erasure refunds nothing | He recovers first, and that refunds them. |
| Charge at the next enrollment | The allowance shows the attack only as the victims come, and then it is their enrollments that are refused. |
| **`enrolled` carries `guesses_left`, and an erasure charges each tallied try that no earlier erasure charged** | chosen |

The charge is home's, and has no bit that a refund could clear. It takes one byte, which fits in the padding of what an erased account keeps already.
An honest typo that was never refunded is charged twice, if its account is erased. Two near variants shaped the rest:

- Wrong tries that race the erasure are tallied after its first step, so settling charges too. Settling alone would not do, since a host can put it off.
- Once a home has spent its part, he could go on in another lane, where his tries are refunded. So such a home refuses erasures. An erasure that begins
  within the allowance may end up to nine past it.

He can still keep a name, or lock it for one unrefunded guess. Its owner then hears `exists` or `locked`, and has no key to lose.

The count in `enrolled` is the present one, since that is what the person needs. A retry may therefore show guesses that came after its enrollment. The
checker treats it as a second look at the account, within the same call.

## Writes spent by a few

**Problem.** One token made 999 resets in 147 s. So 150,000 accounts could spend the 150 million writes that 600 million accounts leave.

| option | why not |
|---|---|
| At most eight writes for an account | An honest person could never change a password again. |
| Later writes cost nothing | An insider fills the boxes, with 1,000 writes for the price of eight. |
| Later writes stop when the budget is nearly spent | They still bring it to that point. |
| A limit for each day | A box has no clock that it can trust. |
| **Writes past the eighth version have a budget apart, a fiftieth the size** | chosen |

The version counts every kind of write, so erasing and enrolling in turn gains nothing, and it takes no memory. By arithmetic it now takes 21 million accounts to
spend the 150 million. **The price:** 15,000 accounts can spend the 15 million extra writes. Honest accounts past their eighth version are then refused too, even an
enrollment after an erasure, until the custodians raise the budget.

The three budgets each had their own counters, methods, status fields and gauges. They are now cases of one `Budget`, and the fourth is one more case.

## How it was checked

`hostile/budgets.rs` plays the last two attacks on a fleet of five, and both tests failed before the mend. The simulator works out, from the commands that it
overhears, what each log must have spent, and demands that figure exactly. [testing.md](../docs/testing.md#planted-bugs) has the five bugs that were planted for these rules.
