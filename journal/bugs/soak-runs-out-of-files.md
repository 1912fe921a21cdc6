# The soak's runner ran out of files

**How it showed.** In an outage the runner reached its limit of 20,000 open files, could not restart a box, and ended without a verdict on service.

**Cause.** It bounded calls, and assumed two sockets for each. A phone that hears nothing opens a socket to each gateway that it tries, and can hold six or more.

**Fix.** Every socket of a phone or an attacker takes a place from one semaphore, which leaves out the files that the runner and its relay need. A phone that finds no place waits for one.
`generator.waited_for_sockets` reports how often. The soak's load, bound on calls and checks are unchanged.
Assuming six sockets for each call would instead have cut the calls under way to a third, in every workload.

**Test.** `phones_in_an_outage_leave_the_runner_its_files_and_come_back` restarts a box in an outage, with a limit of 500 files.
