# The shipped configs put the admin ports on every address

**How it showed.** An independent review found that only a comment asked for a firewall. The ports have no login, and a gateway's machine faces the world.
A stranger gets no secret there, but can read the metrics, hold the lock on restarts and waste a box's time.

**Fix.** Boxes, gateways and the prober listen on loopback. `deploy/tunnels` forwards the ports through SSH, for operators and for Prometheus, whose `instance` labels stay as they were.
`fleet restart` took `$HOST` from the admin address, so for a tunnel it now reads the file `hosts`.

| option | why not |
|---|---|
| A login on the port | It adds a secret, TLS and code to every box. The runbook already needs SSH to every machine. |
| A private address in each config | One file would no longer serve every box, and a private network is no login. |

**`lay-out` did the same,** as a later review found. `found --dir` and `bench --remote` read those ports from other machines, so it cannot use loopback. It now writes the one address that the host's name has on the operator's machine, or loopback if there is none. The cost is an edit of `listen.admin` for a host behind NAT.

**What is left.** The tunnels' unit has not run under systemd.

**Test.** `no_shipped_admin_port_can_be_reached_from_another_machine`, the two after it, and `an_admin_port_is_laid_out_on_its_hosts_one_address`.
