# On some hosts `[::]` took no IPv4

**How it showed.** An independent test set `net.ipv6.bindv6only`. The gateways were ready, and no phone on IPv4 got through.

**Cause.** The host's default decided. A box's and the prober's ports had the same flaw.

**Fix.** One function makes every listening socket, and clears that option.

**Test.** `sockets_take_ipv4_on_a_host_that_keeps_the_families_apart`.
