# An app hears that the vault has no majority, though it has one

**How it showed.** On the world map, with two of five sites cut off, 81 apps were told `no_majority`, 1.8 s into their calls. All those calls succeeded.

**Causes.**

1. The app was given the gravest reason that its call had met, even while a connected site was working on it.
2. A phone leaves one cut site for the other, which has yet to notice, and waits there until its probe at 1.7 s. That looks just like a lost majority.

We first mended only the first, for datagrams in Rust, and the same run told 81 apps again. By HTTPS, in TypeScript, and in the reason given at a deadline, one cut site was still enough.

**Fix,** in both clients (`witnesses`). Three sites that say `no_majority` prove it. Fewer are believed once the next site has had time to reply, unless another site has taken the call, passed a probe or said `overload` since, or in the last 1.5 s.

**Cost.** That time is 0.5 s, and up to 1.5 s by HTTPS over long distances. It runs beside the 1.5 s before an app is told anything. So a true loss is told later only if fewer than three sites have spoken, and one of them did so late.
The app then hears `no_answer` at 1.5 s, and `no_majority` afterwards.

**What was left.** An app's own HTTP stack hides acknowledgements. If it leaves a cut site for one that keeps its `finish` past 1.5 s, [it could still hear `no_majority`](own-stack-hears-no-majority.md).

**Tests.** `an_app_hears_of_no_lost_majority_when_a_second_cut_site_notices_late`, now by both ways, and `a_call_that_leaves_a_cut_site_for_slow_or_busy_ones_ends_with_their_reason`.
A third held the other side, [until that proved a bug too](silence-passes-for-a-lost-majority.md). TypeScript has its twins in `retry.test.ts`.
