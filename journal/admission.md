# Admission

**The problem.** With no admission a box that is offered more than it can do serves almost nobody, and stays that way.
Its queue outgrows the clients' patience, they add attempts, and it works on those that have been given up.

**The choice** (`crates/core/src/admission`). Each request gets a rank, and each rank is worth so much queueing delay.

| rank | is | worth, on the threads and in a log |
|---|---|---|
| none | a first call with a fresh token, or a prompt `finish` | never refused |
| `newcomer` | a connection before its handshake; refused with a 7-byte TLS alert | 50 ms, 400 ms |
| `busy_account` | a fresh token for an account with three recent comparisons; a quarter always pass | 30 ms, 300 ms |
| `repeated` | a token's fifth use, or a connection's second call | 10 ms, 120 ms |
| `hostile` | a token's ninth use, a connection's fourth call, or any after a bad or abandoned one | 3 ms, 30 ms |

Six bytes for each use of a token and each comparison ride on the batches into a 16 MiB table in every box. An attacker's
token is seen only every few seconds, so one sighting on a hostile connection marks it fleet-wide. No rate was configured
at first; [two ceilings came later](after-an-outage.md).

## Figures

Five boxes 80 ms apart, **all on one core**, with the load on 5 or 11 others. Other work kept the machine's load average at 18
to 64. Each row is one run, of the shipped workload with shorter phases, 15,000 to 30,000 accounts, and the policy as it
stood at the time. "None" is the same build with every gate held open. No run had a violation. Nothing here was measured
on 45 machines. With one box in a site, one refusal sends a client to another site, which shows as about 450 ms.

**`flood.toml` at a fiftieth**: 640 honest and 6,000 hostile requests a second. Honest people alone take 0.6 of the core.

| | failed | p99, first 10 s | p99, next 10 s | owners of flooded accounts | memory |
|---|---|---|---|---|---|
| none | 64%, then 92% | failure | failure | failure | 112 MB |
| hostile connections answered at once | 0 | 1,600 ms | 504 ms | 510 ms | 49 MB |
| left unread for 20 ms after each answer | 0 | 1,140 ms | 460 ms | 460 ms | 50 MB |
| **left unread for 250 ms** | 0 | 1,220 ms | 202 ms | 212 ms | 50 MB |

These differences are near the noise. The pause stays because it bounds what one connection can cost. Its price is that an
attacker opens more connections at first: 980 a second against 838. One log changed its leader in the 20 ms run, and we did
not find out when or why. No other run with admission changed a leader; two with none did.

**Each attack**, with 480 honest and 4,500 hostile requests a second, for 8 s with its onset. Nobody failed.

| alone | p99 ms | aimed | p99 ms |
|---|---|---|---|
| abandon | 186 | at 30 accounts, from the start of the run | 1,170 |
| own | 441 | at one account, so one log | 249 |
| forged | 233 | at one box, 1,500 a second | 203 |
| garbage | 204 | an insider's fresh tokens | 470 |
| guess | 513 | and a new connection each, 1,500 a second | 439 |

**Honest overload.** The most that held 240 ms was 1,545 a second, which filled the core. At about 3,000:

| | served a second | in the 4 s after | handshakes refused |
|---|---|---|---|
| none | 670 | 335, and 83% still fail | |
| clients back off from 50 ms to 1 s | 1,209 | 1,442, none fail | 130,000 |
| **from 400 ms to 3 s** | 1,519 | 1,817, none fail | 82,000 |

The first two rows' generator ran 300 ms late. At 2,600 a second with a punctual one, both schedules served about 1,670,
with 131,000 and 75,000 refusals. In all of these the generator dropped tries for lack of sockets, so the retries were
fewer than in earnest. A box refuses at once, but the client library says `refused` only at its deadline.

**A stampede.** All boxes froze for 2.5 s under 950 tries a second. With no admission 89% of the next 15 s failed, and the
fleet had not recovered when the run ended. With it, service was back within a second of the thaw; 0.15% of the phase with
the freeze failed, and none of the next 15 s, whose p99 was 282 ms.

**The pause, again.** Leaving a hostile connection unread makes its sender open others, and a handshake costs far more than a refusal. So
a connection now gets 32 answers first. Five boxes on two cores, 0.06 of the flood, which is past their CPU; two runs each, side by side:

| | hostile connections a second | p99 of 15 s | failed | p99 in the first 3 s |
|---|---|---|---|---|
| a pause after every answer (`45ae00b`) | 3,556 and 4,248 | 737 and 2,160 ms | 0 and 13 | 6.6 s, and over 1% failed |
| **from the 32nd** | 2,115 and 2,404 | 465 and 509 ms | 0 | 2.3 and 6.0 s |

With four cores the two did not differ.

## Wrong guesses

- We measured the delay by how late a timer woke. The runtime lets a timer's task go first: it read 13 ms with 4,000 tasks
  queued, and the fleet collapsed as if it had no admission. The probe now goes to the end of both of the runtime's queues.
- An open gate had no bound. While it waited to be sure of the overload, each round admitted a longer one, and a box that
  woke from a freeze took its whole backlog at once. That stampede failed 23% of the next 15 s, with a late generator.

## Not solved

- The first second or two of a flood hurt, until its tokens are known and its connections are open.
- Handshakes all look alike. Once they alone fill the CPU, honest people are refused at random along with attackers.
- An insider with a fresh token and a new connection for each guess looks like the account's owner.
- A token counts only once an exchange ends, so a fresh one can begin many at once, for a handshake each.
- A person's fifth try on one token waits behind everyone else's first, so apps should fetch a new one.
