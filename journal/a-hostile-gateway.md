# A hostile gateway in the simulator

**The problem.** Calls now pass through a gateway that anyone may run, and a box keeps nothing between `Open` and `Finish`. A review on
paper had found the plain design unsound, and added rules. Unit tests show each rule on one box. They cannot show a `Finish` that arrives
after a change, a reopening and a restored disk, at a box whose clock is wrong.

**What was built.** Simulated boxes run the real `calls`. Each envelope goes to a box of its own, and in three seeds of four the gateway
abuses one in ten, or four in ten (`gateway.rs`). A box's time of day can be off by ten minutes or by a day, and everyone's can leap past
a ticket's life. In two seeds of three, a share of the calls is made by the real client's state machine (`app.rs`).

Some rules protect nothing that a history shows: with `y` derived from the request, every answer is still right. So `seals.rs` does what
the attacker would. It takes the mask of each possible password off each box's share, and fails if a point repeats. It does the same for
the client's `x`, and for ticket keys, salts and tags.

| rule of the design | planted as | caught by |
|---|---|---|
| each ticket has its own key, and is associated data | `one-key-for-all-tickets`, `finish-not-bound-to-ticket` | a repeated key; a spliced call is answered |
| `y` meets one record | `y-from-the-request` | a repeated `y` |
| no envelope is keyed from the password | `wrong-proof-does-not-open` | a well-sealed call is called unreadable |
| a ticket names its version and account | `ticket-outlives-its-version`, `token-for-any-account` | the history checker; a borrowed token is served |
| a try's id covers the account and share; a fresh `x` | `try-id-per-ticket`, `try-id-chosen-by-client`, `one-x-for-every-password` | the history checker; `wrong` for a try in no log; a repeated `x` |
| fresh salts; an answer is bound to its call | `answer-without-salt`, `ticket-without-salt`, `answer-not-bound-to-call` | a repeated tag or salt; an answer opens for another call |
| a status has a barrier | `status-without-barrier` | an answer needs a commit newer than its request |
| no refusal clears doubt; a retyped password keeps its `x` | `refusal-clears-doubt`, `retyped-password-takes-new-x` | `refused` after a proof has left; a second `x` |

[docs/testing.md](../docs/testing.md#planted-bugs) says how many seeds catch each. A ticket's era and expiry have no planted bug, since
the lanes judge every try and the design calls them hygiene.

**Keeping seeds cheap.** Scripted phones share one sealed `Open` for each account and purpose, and four in ten start from the last ticket
that anyone got. To a box both look like replays, which it must serve anyway. A seed takes about 140 ms of CPU in a release build (600
seeds, on a busy shared machine), and the curve arithmetic is the largest part. A million seeds work out at 39 hours of one core.

## What it found

Two of the first 9,000 seeds failed.

- **The tenth wrong try could be reported as `locked`** (seed 1139). The gateway gave one `Finish` to two boxes. One said `Again`, and the
  other counted it, as the tenth. The client opened again, heard `Locked`, and reported that. The history then showed an account locked
  after nine wrong tries, and the person was never told that this password was wrong. We could have taught the checker that a `locked` try
  may have been the tenth, but that would excuse a real lockout at nine. So the client now sends its last `Finish` again, which alone can
  hear the verdict. The TypeScript client followed the same rule, and has the same mend.
- **A try whose record was erased heard `Again` for ever** (seed 1825), while each new `Open` said `NoAccount`, which a phone in doubt may not
  believe. A `Finish` for an erased record now hears `NoAccount` itself. That change was made meanwhile, with deletion.

## Wrong turns

- **Two runs of the planted bugs proved less than they said.** `verification/planted/run` undid each patch by reversing it. One that only deletes a line
  has no context, so after the file had grown the line went back in the wrong place. The journal then stayed broken, and every later
  bug was "caught". We saw it only because a bug of sizes was caught by a check of disks. The script now restores the files, and all
  figures are from a later run. Read what catches a bug, and not only whether.
- A person here types the same again after `unknown`, or gives the phone up. So the simulator never sees another request made while an
  attempt is in doubt, and it missed that the client could then report a write which a later one had replaced. An independent review found that.
