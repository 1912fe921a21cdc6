# A slow host did not slow a gateway's datagrams

**How it showed.** `slow_machines_cost_time_and_no_answer` failed in CI: tries through a slow gateway took 362 ms, where its delays must add up to 600. No release had this.

**Cause.** The gateway had begun to reply [by `sendmmsg`](../a-cheaper-gateway.md), and the preloaded `host.c` did not take that call. So the fault `slow` neither delayed nor lost those replies, in any run between the two commits.

**Fix.** `host.c` takes that call too. The test is unchanged.
