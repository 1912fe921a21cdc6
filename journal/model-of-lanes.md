# A model of lanes: recovery in one round trip

With lanes, any log may compare a password, while only the account's home log counts. The limit then rests on an argument
about five logs that each box sees at five different ages. `crates/sim/tests/lanes/` checks it on `stateright`.

    cargo test -p hushvault-sim --test lanes -- --nocapture            # 3 s on 2 busy cores
    cargo test -p hushvault-sim --test lanes -- --nocapture --ignored  # up to 30 s each

In every state: wrong passwords compared never pass the limit; nobody is locked before it; every tally is a distinct wrong
try; a fresh try at an up-to-date box is compared if a guess is left, and locked out otherwise; and answers, `guesses_left`
included, are linearizable. Each scope must also reach a lockout, one try in every lane, and every lane full but untallied.
No property was broken.

| lanes | limit | readers at once | distinct states |
|---|---|---|---|
| 2 | 3 | 1 | 8,446 |
| 2 | 3 | 2 | 129,774 |
| 2 | 4 | 1 | 94,153 |
| 3 | 3 | 1 | 76,009 |
| 3 | 4 | 0 | 8,864 |
| 3 | 5 | 0 | 168,050 |
| 4 | 4 | 0 | 28,610 |
| 3 | 4 | 1 | 3,425,408, ignored by default |
| 4 | 5 | 0 | 1,625,698, ignored by default |
| 5 | 5 | 0 | 4,726,827, ignored by default |

A reader is a right try or a status call; each may be followed by any number of others. Rows without one check the count
alone. Three lanes, a limit of 4 and two readers did not finish in 100 s. The real size, 5 and 10, is only sampled, by
1,000 random histories that each run to the lockout.

## It can fail

Each broken rule is a test, with two lanes and a limit of 3.

| broken rule | what breaks |
|---|---|
| ids not bound to passwords | one id carries a different password to each lane: a comparison past the limit |
| pardoning one tally too many | a comparison past the limit |
| no `after` check | stale boxes overwrite `held`: a comparison past the limit |
| no pardon for duplicates | a hedged try keeps two lanes: a guess is left that nobody can have |
| tallying a retry | it costs a guess, and the account locks early |
| erasing the tallied ids with the record | a try that was counted is answered `locked` |
| no wait for the lane's horizon before reading | a key reports 3 guesses left after `wrong` reported 2 |
| no wait for the horizons before answering | the same |

## What the design leaves open

If boxes die between a comparison and its tally, up to one guess a lane is spent but not yet shown. Status may then say that
five are left, and the next try, right or not, tallies them and is answered `locked`. Only then is the record erased. This is
linearizable, since those tries were never answered, and no lane compares anything meanwhile.

## What is abstracted away

- **Logs** are atomic committed sequences; [model.md](model.md) covers that. A lane is its `held`, the set of all that it
  ever held, and its horizon. Positions in home are counted in tallies.
- **Boxes** have no state. Each decision picks any prefix of each log, and any command that some choice would propose can
  commit at any later time, any number of times. That covers any number of boxes, hedges and deaths. It allows more than the
  design does: home's lane may be seen at another age than its tallies, and anything ever held may be tallied at any time.
- **Linearizability** is checked against one witness, the order of the tallies: no call reports a lower count than one that
  ended before it began, and a counted try hears only its own position. A wrong try begins at its first comparison, the latest
  and so the strictest choice.
- **No dead end** means that a way forward exists while every log can commit. It says nothing of time or fairness.
- **Not modelled:** enrollment, record versions (which have [a model of their own](changing-a-record.md)), `refused` and `unknown`, the fleet's allowance, and the cryptography. That
  one id is one password is assumed. The model shares no code with the box, and tells states apart by a 64-bit hash.
