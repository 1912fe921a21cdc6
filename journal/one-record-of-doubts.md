# One record of an account's doubts, across two fleets

## The problem

An account with a predecessor has a session with each fleet. Each had its own bookmark, and took its own request for the app's whole call. [Five bugs](bugs/two-fleets-forget-a-doubt.md) followed, of which one erased a key.

## Options

Only the last was built. The others were judged by reading.

| option | why not |
|---|---|
| A receipt with a part for each fleet | A new version of the receipt, and every rule of [the bookmark](one-bookmark.md) would need the other fleet's state. |
| Settle the old fleet's doubts before any call to the new | An account that has arrived must not need the old fleet. |
| Refuse once after a move, and ask nothing | It names no password, and refuses even after the phone's own move. |
| **One bookmark, which follows the account** | Chosen. |

## The design

- **A call begins and ends once,** however many requests it makes. The folder is read, for both fleets, and the mark `latest` is taken away, before anything is sent. Once a step may have taken effect, the call is in doubt until it ends.
- **Only one session has a bookmark.** Before a request goes to the other, the bookmark is carried there as *unnamed* writes, which the usual guard then handles. The old fleet is asked first. If none of the writes took effect, nothing is carried. If a new password did, its date is.
- **A repeat goes first to the fleet that had its attempt,** and is `unknown` if it gets no answer. A deletion, an enrollment and a move can stop between steps, so the account remembers that they are unfinished.

Receipts keep version 5. Release 0.2.0 reads a carried one as it does a damaged one.

## What is left

A folder's receipt names neither its account nor its fleet. So once the app ships a file without the predecessor, a receipt of the old fleet that was never carried passes for another account's.
