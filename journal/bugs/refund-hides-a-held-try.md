# A refund hid a held try from the script that makes a release's fleet

**How it showed.** CI's job `upgrade.open-0.3.0-file` failed once: "It never came about that the try is held."

**Cause.** The boxes were right. `verification/released/make.py` cuts the power as soon as a lane holds a typo, and watched for a rise in the allowance that is spent.
An earlier typo's refund lowers that figure at about the same time. If both came between two looks, the figure did not move.
That step was traced 45 times. The refund usually came 30 to 680 ms before the hold. Once they came together: the refunds rose by one, the allowance stood still, and the script failed as in CI.

**Fix.** The script watches the allowance spent plus the refunds, from one status, and that sum never falls. Its demands are unchanged. The script is its own test.
