# The bookmark, reviewed

An independent review used the Rust, TypeScript and Kotlin clients and the command line as an app would, and checked the tests that changed with [the bookmark](one-bookmark.md).

## What it found

Four bugs are mended: [an acknowledgement during a call](bugs/an-acknowledgement-waits-for-a-call.md), [a receipt that will not go](bugs/a-receipt-that-will-not-go.md), [a typo from another keypad](bugs/another-keypad-is-another-guess.md), and [a file with only `nearest`](bugs/a-file-with-only-nearest.md).
[A fifth](bugs/a-bookmark-names-one-write.md) was mended later. `MaybeChanged` also said that the record *has* changed. A damaged receipt, or one of 0.1.0 with a reset among several writes, gives it when nothing has, so it now says *may*.

## What held

Twelve random stories, of 207 calls, ran on a real fleet of three boxes. A relay held writes, lost answers, or put an `overload` with a wait of up to 5.1 s in their place. Restarts passed the receipt between Kotlin and Node, and a third of the stories began with 13 writes held back.
The app went only by its results, and reset after `MaybeChanged`. None cost a guess. The forged wait is now a case that all clients run.

By reading only: a client leaves the first gateway that asks for a wait, and obeys the later ones. So a liar that is asked second can use up a deadline. That costs time, and no guess.

## The changed tests

| change | as strict? |
|---|---|
| `EarlierChange` became `MaybeChanged` in many expectations; typos were made distinct; receipts have version 5 | Yes. Each still demands one exact result. |
| The simulator took a remembered `wrong` for `refused`, if that phone had ever heard it | No: a stale verdict passed. Now it fails once a later change has been acknowledged. A client that ignores the version fails 1 seed of 400. |
| The simulator's person stopped after `MaybeChanged` | Right for an enrollment or a change, whose repeat may be a new call. An erasure is never made anew, so it is repeated again. |
| Three Rust tests went with the news, though they also checked results | No. They are back, as their twins in TypeScript had stayed. |
| A TypeScript test lost its last step, that the repeat is refused at no guess | No. It is back. |
| The tests of which write the news names went | The feature went. An expected failure now marks that. |
| After `MaybeChanged`, the stories' person picks the right password | Weaker, by that same loss. They check more elsewhere: 13 writes, kills, and apps that never resume. |
