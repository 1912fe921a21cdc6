# Scopes, a budget for deletions that lasts, and generations of names

Any token could do anything, the default budget for deletions lasted 20 months, and a name that was locked could never have a backup again.

## Scopes

An `open` does not say whether its ticket is for an enrollment or a deletion. So the scope goes into the ticket, and the `finish` is checked too.
The ticket had no byte to spare: one more would have pushed out the head of an account with four wrong tries, and cost its `finish` a read. Two options that excluded each other became one enum.

Clients demand a pepper in all credentials. Letting them go without would have put an exception into that rule, so a job's credentials get random bytes instead.

## Deletions

A budget ten times as large would let an insider destroy ten times as many keys at once, and would not reach fleets that exist. So it refills, as the allowance does, in 120 days.

`batch --resume` takes only deletions and statuses. A try that is made again by a new process could cost a second guess.

**A million deletions took 16 minutes,** at 1,035 a second, with `batch --dir` on a filled fleet of 1.1 million accounts. Three boxes 80 ms apart, their gateways, the job and 0.2% of peak's load were debug builds, and shared three cores with simulations.
The job was killed after 33,629, and resumed. 355 ended `refused` or `unknown`, and a third run made those in 5 s. A sample of 2,000 was `active` before, and one of 20,000 `locked` after.
The load's 111,037 calls showed no violation. The cores were full, so its p99 was 2.8 s, and 11 calls failed. That shows that the job completes, and says nothing of waits beside peak.

An earlier run, with the Python example making the credentials, was stopped after 685,756.
Five boxes 80 ms apart, their gateways, the job and 2% of peak's load shared three cores of an overloaded machine. The job was killed after 30,339, resumed, and made 930 a second.
Six ended `refused` or `unknown`, while another benchmark ran on those cores, and were left for the next run. The load was stopped too, so there is no report of its waits.

## Generations

The check is one call above `Account`, which gives a name. It is made while the person types, so a prepared recovery is as it was. A cold one in a later generation waits for a `status` first.

- It asks after every earlier generation. If it asked only after the last, an insider could delete generation 1 while 0 is live, and name 2.
- A recovery needs it as much as an enrollment. An insider could otherwise enroll a guess under the next name, and learn from the events whether the person typed it.
- The separator is U+001F. With `#`, someone could sign up under a generation of another's name.

No library can tell that a new password is the old one again. It then gets ten more guesses, so the app must ask for another.
