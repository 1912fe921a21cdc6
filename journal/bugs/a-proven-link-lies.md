# A false gateway with valid tokens can lie about its passes

**How it shows.** It began as a lead in an earlier review, and a developer showed it on the queue alone. It was not run on real boxes.
Whoever reaches a box's port for gateways proves a link with 32 good calls, and [is then believed](fixed-tokens-starve-owners.md) about its passes. If it calls each pass the newest and unused, its calls are opened first in two orders of three.
The third goes to each address in turn. So one false address leaves true gateways a sixth of a full box's turns or more, and a hundred leave one gateway a three-hundredth.

The link stays proven only while half of the calls that the box opens are good, and a token makes about six good calls until the fleet forgets it. So this takes a large set of tokens, but no fresh ones.
Through a true gateway the same set would wait behind everyone who has signed in since.

**Cause.** Until it has opened a call, a box has only the link's word, and anyone could make a link.

**Fix.** [Gateways have keys](../gateway-keys.md), and take turns. A lie orders calls only within the liar's own share.

**Test.** `false_gateways_that_lie_about_old_passes_do_not_starve_a_true_one`, in which the hundred addresses now have a stolen key.
