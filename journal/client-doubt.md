# What clears a client's doubt

**The problem.** `refused` promises that nothing was counted and nothing will be. The old client spoke to a box, whose refusal ended that attempt.
Now a gateway can give one `finish` to several boxes, at any time, and pass on the answer that it likes best. So even a sealed answer may be
true of one copy and false of another.

**The choice.** Doubt ends only with an answer that every box would give from then on (`machine/session/answers.rs`).

| answer to a `finish` | clears the doubt? | why |
|---|---|---|
| `Key`, `Wrong`, `Changed`, `Enrolled`, `Exists`, `Locked` | yes | committed facts |
| `Vacant` | yes | every copy names a version that is gone |
| `Invalid`, `NoAccount` | only for the attempt's first `finish` | they say nothing of one under an earlier ticket |
| `Denied` | no | another box may have had a copy while the token was good |
| `AllowanceSpent` | no | a copy can be delivered after the allowance is raised |
| `Again`, or a higher version in the next `open` | no | the version may have risen because of this very attempt |
| any hint | no | anyone can forge it |

A `Locked` in answer to an `open` clears no try's doubt by itself: [that try may have been the tenth](a-hostile-gateway.md#what-it-found).

**What was given up.** The old rule that a rise in version clears all doubt rested on `begin`, which saw the phone's share and could say what had
become of it. `open` sees no share. So a change of password that another device overtakes now ends as `unknown`, where it was `refused`. Sending the old
`finish` once more might often settle it, but a lagging box could still say `Again`, and the case is rare.

**Typing it again.** More `unknown` results would cost more guesses, if each retyped password took a fresh `x`. So an attempt in doubt is kept, under a hash
of its goal, stretched passwords and key, and the same request takes it up again. The goal is in the hash because one `x` must have one purpose.
A write that succeeds forgets them all: otherwise `replace_key` with an old key could hear the `Changed` of its first attempt while a newer key is in force.
[A review](sealed-calls-reviewed.md) found that a write which ends as `unknown` can do the same, so an attempt that another write has
followed now ends as `unknown`. The cap of four shares is for each call. A cap for the life of an `x` would leave a person stuck, and a retyped password would get four more with a fresh `x` anyway.

**Ending early on hints.** When three sites say that the pass is bad or that the call does not open, the call ends at once. That concludes nothing: it is
`unknown` if a `finish` has left, and otherwise nothing could have been counted. Waiting out the deadline would only delay the app's renewal of its credentials.

**The cost's lower bound** is off by default. A false box that names a low cost gains nothing offline: it still gets one guess for each share.

**A reset that was overtaken.** The independent audit found 18 resets in 29,362 calls that ended as `unknown` with a majority up and time to spare.
Each had been told `again`, because another write came first, and then `invalid`, because its key was not that of the new record. The rule was that `invalid` speaks for one
`finish` alone. But a box says "another key" only after a barrier, when the ticket's version is in force and the reset's id is not done, and no earlier
copy can then take effect. So that answer now clears the doubt.
