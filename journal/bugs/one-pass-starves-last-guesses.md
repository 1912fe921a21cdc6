# One stranger starves owners on their last guesses

**How it showed.** With one pass and 2,000 datagrams a second, a stranger kept the key from 12 of 16 owners who had mistyped nine times on one sign-in. The boxes were idle (earlier measurements).
An independent review found this bug.

**Cause.** A box serves 300 `hostile` calls a second, and did so first come first served, so one sender could take them all. And honest owners got into that rank, in three ways.

- A token was `hostile` after 13 calls. But the command line opens anew for each try, and so does an app that is closed between them.
- After a first fix it took 13 opens or 13 finishes, and a `status` or a recall counted as an `open`.
- A call that picks a bit which its token has set already is taken for a copy, and the third copy in a row was `hostile`. Towards the tenth try nearly half of the bits are set, so by calculation three new calls in a row do that about one time in twelve.

**Fix.** Opens, finishes, statuses and recalls are counted apart, and it takes 13 of one kind. A copy is `hostile` only if the box has had those very bytes before.

Nor can one sender take the whole rank. At a box, a token or a link that wants more than an eighth of it waits for the others. A gateway's link carries many senders, so once suspects are being refused
the gateway gives a pass that is blamed or much used only ten calls a second.

**Cost.** A hostile token that uses all four kinds gets about 90 calls at the rank `repeated` before it sinks, where it got about 10. Replays in a cycle that is longer than the box's memory stay `repeated`, where they were `hostile`.
Many senders together can still fill `hostile`, and [many tokens can fill `repeated`](fixed-tokens-starve-owners.md). An owner who makes over twelve calls of one kind on one token can still become `hostile`.
A try that loses races takes four finishes at most, so that needs several such tries, or a reset that keeps losing. Signing in again ends it.

**Test.** In `crates/host/src/policy/admission/`: `ten_tries_that_each_have_their_own_open_stay_above_the_deferred`, `ten_tries_that_each_follow_a_recall_and_a_status_are_not_hostile` and
`one_sender_does_not_take_all_hostile_calls`. In the gateway, `one_blamed_pass_gets_only_a_ration_once_boxes_refuse_suspects`.

**Review.** An independent review of the first fix found the case of the statuses.

A second review read the counts, the shares and the rations, and found no way for one pass. Whoever reaches a box's own port is as many senders as he has links.
The rank `repeated` is the weaker place, since a fixed million tokens can fill it. An owner now [goes before older tokens](fixed-tokens-starve-owners.md), and all links from one address are one sender.
