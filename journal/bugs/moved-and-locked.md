# A name that had moved and was then locked needed the old fleet

**How it showed.** In an independent review, such a name was `refused` while the old fleet was down. So its person's next generation could not be confirmed on a new phone.

**Cause.** A box answered `locked` before it looked whether the name had arrived. A phone cannot go by that alone: a stranger may have locked the name there while the key lives in the old fleet. Some minutes later the box closed the account, and forgot the arrival altogether.

**Fix.** It answers `arrived` first, and never closes such an account. To keep the arrival through a closing would have needed a new format.

**Cost.** Such a head keeps its ten try ids. One that 0.2.0 has closed already still needs the old fleet, for as long as the app names it.

**Test.** `a_name_that_is_locked_after_it_arrived_says_so_for_good`, and the rows that spare the old fleet in `clients/cases/two_fleets.py`.
