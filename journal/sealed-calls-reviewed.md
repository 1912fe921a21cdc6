# Sealed calls, reviewed

An independent review read the protocol, the box's calls and admission, the ledger's refunds, resets and deletions, the gateway and both
clients. Its attacker had every host, gateway and network, and the account service. It was one reading by one person, with tests for what
it found. It ran no load, and it is no outside audit.

**It found no eleventh guess, no uncounted verdict and nothing to test offline.** It found one false `changed`, and several cheap ways to
deny service.

## Found and mended

| finding | how it showed | the mend |
|---|---|---|
| **A false `changed` or `enrolled`,** in both clients. Replace the key with A, then with B, while a gateway hides both answers. Asked for A again, the client took up its old try and heard "done already". | It said `changed` while the vault held B. An app would encrypt its backups under a key that nobody has. | A write that another has followed ends as `unknown`, and the next request starts afresh. |
| **A refusal cleared a doubt,** in the Rust client. A request that took up a doubt reported what its `open` heard, which mostly comes before stretching has shown that it is the same request. | `denied` for a password whose proof a gateway then delivered and had counted. | With any doubt, the client stretches before it opens, and the doubt decides. |
| **One pass could send unlimited junk through a gateway.** A repeat was known by its label and never blamed, but the pass's holder chooses the label. | 1,000 of 1,000 junk calls reached boxes as unsuspected. Each costs an opening, and lowers the standing of the link that everyone shares. | A flagged call that got no answer marks its pass, and a marked pass stays a suspect even on the patient callers' budget. Now 1 of 1,000. |
| **A trickle of junk held every link of a box,** with no token. The lobby turned out only links that it was waiting for, and a link in its 20 ms pause was not one. | With the places full, a gateway was not let in within 20 s. | Links are turned out by their last good call, and not by their last byte. |
| **So could proven links,** for 32 good calls each and a ping every 10 s. | By reading: nothing ever turned them out. | Only half of the places can be reserved. |
| **Pings passed no gate,** at four bytes each. | By reading: each got an answer, and none a pause. | Another review found this too, and its mend stands: a link pays for each in time unread. |
| **Silent gateways held a call to its deadline,** in the Rust client. Each stall doubled the next wait. | With the first five paused, a person was refused although five others served. | The wait doubles once until five have stalled. To stay within six handshakes, a post is hedged only if the phone's own link is long. |

The price of the first mend: a change of password that ends so, and is then asked for once more, is a new try with the old password.

## Tried in vain

| attack | what stops it |
|---|---|
| One share with several passwords, or across versions | A tallied id is answered without a comparison, and a share fits one password. Shares have one encoding. |
| An expired ticket as a free oracle | It recalls only what the home log has tallied or done, after a barrier. |
| An objection, a hint, the `suspect` flag or a size that depends on the password | All are settled before the commit from the caller's own bytes. Answers have one size. |
| A reset as an oracle on the password, or with an old key under an old ticket | It never reads the verifier, and names the ticket's version. |
| Refunds for an insider's guesses | `earlier` is read only after a right verdict on that account, and gives the account nothing back. |
| A late enrollment, change or reset after an erasure or a deletion | Each names one version, and `done` recognises those that took effect. |
| A record's cost, to have a right password counted wrong | The cost comes sealed with the share, and a try whose proof has left takes no second `x`. |
| Altering a recorded call into a new one, to use up a token | X-Wing hashes its X25519 ciphertext, and a `finish` is keyed by its salt and bound to its ticket. |
| A false `no_account` or `invalid` to a `finish` | The first follows a commit at home, after which that version is gone for good. The second is the same at every box. |
| Amplification | Only a copy's last piece earns a reply, and it must be as long as the reply. |
| Growth in a gateway or a box | Every table, queue and buffer that a caller can fill has a bound. |

## Not mended

[The threat model](../docs/promises.md#what-is-not-protected) now also covers churn and bandwidth at a box's port, replays
in a flood, aiming at one box, and the backup key as a credential. [How each ended](weakenings-argued.md#what-the-review-of-sealed-calls-left).
