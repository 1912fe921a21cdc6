# A rotation waits for recent typos to age

**Open.**

**How it showed.** An independent review made 26,000 wrong guesses through one box, and `rotate` then took 19 minutes. After 12,000 it took 26 s. At peak [on many machines](../the-target-at-scale.md) it had not returned after 200 s.

**Cause.** A lane with more than `MAX_RESTATED_ROWS` rows and charges is not written again at the switch. So its old blocks stay until those charges expire.

**Cost.** Old keys are erased up to 20 minutes later. New files have the new key at once.

**Test.** None yet.
