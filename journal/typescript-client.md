# A second client, from the document alone

**Problem.** `docs/protocol.md` claims to hold everything needed to write a client, and only the reference client had been
tested. So `clients/typescript` was written from the documents and the vectors, with no Rust source read. Open questions
were put to a running fleet.

**Result.** No formula, vector or message was wrong. The document fell short in these places, and now covers them.

| section | what was missing | settled by |
|---|---|---|
| 3 | The common passwords are only a link into Rust source, and nothing said whether clients must agree on them. | They need not, since no client refuses a current password for being common. |
| 3 | A JavaScript string can hold half a surrogate pair, which encoders replace silently. | Refusing it. |
| 4 | That the first key share must be of a group that boxes have. | A failed test, below. |
| 4 | Which results any call can get, and what to do with an unknown or misplaced one. | Treating it as no answer. |
| 4 | `vacant` was said to mean "erased". | The fleet: a new account also answers it, with version 0, to an enrollment that names version 5. |
| 5 | Rule 7 is safe only if a committed enrollment never hears `vacant` later. | The fleet: the same body still got `enrolled` after a change and an erasure, and stored nothing. |
| 6 | `begin` can answer `wrong`, but the text never said when, or with which count. | The fleet: the first wrong try, repeated after the tenth, still said 9 left. |
| 7 | `erased` is a result for apps but never appears on the wire. | Reporting `changed` as `erased`. |
| 7 | Rule 7 also needs a change to be remembered after later ones. | The fleet: `begin` still said `changed` after 40 more changes and an erasure. |
| 8 | Whether one attempt's refusal clears another's doubt; what to do instead of reporting, in rule 4; what follows the wait in rule 5. | No; retry; `locked`. |
| 8 | With "four at once at most", four silent boxes hold a call until its deadline. | Dropping the oldest attempt. |

**What failed.** The test that loses a verdict drops the box's third message, and got `refused` in place of `unknown`. A trace
showed four round trips, not three: by default the Node that we used led with a P-384 share, and the box asked for a second
hello. The client now names X25519, and the test passes unchanged.

**Choices.** The list of common passwords comes from a maintained package, which adds 2 MB to the install; the two clients
therefore refuse different passwords. HTTP is Node's own, on a socket that is handed over only after its certificate is
verified. The schedule is simpler than the reference's: every stall adds a quarter to the time allowed.

**Not tested.** The `internal_error` alert of a box that sheds handshakes, and any behaviour under load.
