# Floods that fill a core

**Problem.** A replay with a stolen gateway key [added 147 to 184 ms](refusing-once.md) to honest people's p99. A flood of ten times the honest load may add 50. **That is still missed.**

The queue is fair, and no honest call fails. But the thief's calls fill each batch of 32, and a recovery waits for about four batches. Pings wait too, so gateways send some calls to other sites, for 80 ms more each.

## The replay

It is that of `admission-attacks.toml` at half its rates, which is 37 times the honest tries. Three boxes shared one core of a quiet AMD EPYC of family 25, without IFMA, while other fleets ran on its other cores.
Old and new ran in turn, in two series, which a semicolon divides.

| | ms added to honest p99 | thousands of calls admitted | |
|---|---|---|---|
| before | 141, 192, 200; 235, 111, 183, 145, 150, 164 | 54 to 58 | |
| **batches of 8, while hostile calls exceed their rate** | 106, 94, 87 | 54 to 57 | Chosen. |
| batches of 2 | 63, 111, 33 | 51 to 53 | It leaves the vectors mostly empty, at any attacker's wish. |
| every copy is hostile | 26, 92, 45 | 40 to 41 | It turns hedges away. |
| batches of 8, and the third delivery is hostile | 54, 49, 170 | 46 to 48 | |
| a refused replay leaves its link unread for 1 ms | 31, 114, 59 | 33 to 34 | Replays through an honest gateway would then silence it. |
| calls at the priority of replication | 80, 96, 138 | 57 to 59 | A flood could then delay replication. |
| a gateway may send one copy for 8 new calls | ; 95, 103, 119, 227, 194, 184 | 41 to 44 | Taken back. |
| that, with batches of 8 | ; 60, 43, 93, 37, 89, 173 | 41 to 43 | |

We expected most of "Bound each gateway's copies by its new calls". But a call is new once at every box, and that alone nearly fills this core. And whoever replays through an honest gateway could use up what its people's hedges need.

A thief who sends nothing hostile still gets full batches. What short batches cost a box that is overloaded as well as flooded was not measured.

## The plain flood

`flood-after-calm.toml` with its flood cut to 9 s, on five boxes of one core of that machine, three runs each in turn. Then the honest rate was halved for 6 s. No honest call failed.

| honest p99, ms | calm | 5.6 times the honest tries | 10 times, at half the honest rate |
|---|---|---|---|
| before | 119, 119, 138 | 212, 192, 210 | 131, 154, 187 |
| with [calls kept in their site](bugs/busy-gateways-left-idle-sites.md), batched replies and the bound on copies | 120, 116, 118 | 186, 187, 204 | 166, 161, 159 |

So it adds 66 to 93 ms at the full honest rate, which **misses,** and 12 to 49 at half. In the first flood's worst second the generator was itself 6 to 26 ms behind. Short batches were not run on this flood.

## Passwords

We read the gateway's policy and its two ways in, and all of a box's admission, for anything that depends on a password before the commit, and found nothing.
A gateway sees a call's kind, length, pass and source, and answers that are sealed and of one size. Admission also sees a hash of the ciphertext's tag, the token, the account and whether a ticket has expired.
`Blame` is fixed before a try is proposed, and counts are taken back only for hints. A wrong guess is answered later than a right one, which a gateway can see, but that follows the commit. Nothing was timed.
