# A late gateway refuses without regard to passes

**How it showed.** An independent review confirmed it in the policy's tests. Its floods of real gateways did not end in time, so the rate that it takes is not known. It was never released.

**Cause.** A gateway that is behind its socket refuses seven in eight of the late opens, and all that return, before it checks a MAC. Whoever makes it late has it refuse people too. Each forged `open` also earned a reply, which costs more than its check.

**Fix.** It checks one datagram of each batch. Junk, and a pass's datagrams beyond 48 a second, count as a flood, and so do the calls that the policy refuses as suspects.
People are refused only for the part of the wait that is left when the flood's share is taken away. The flood is checked, which costs less than a refusal, and such a pass's copies and probes get no reply.

**What failed.** [Ranking the late opens](../starving-people.md) lost two thirds of the throughput in a storm.

**What is left.** A flood that fills the CPU with its checks alone overflows the socket, with or without a pass. One with fresh passes and fresh ports looks like a crowd, as [it does to boxes](fresh-token-flood.md).

**Tests.** `junk_that_makes_a_gateway_late_turns_nobody_away`, `a_valid_pass_that_makes_a_gateway_late_turns_nobody_away` and `copies_whose_answers_would_fill_the_core_twice_get_nobody_refused`.
