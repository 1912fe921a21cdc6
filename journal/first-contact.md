# The first contact: racing addresses

**The problem.** Every test had reached its gateway at `127.0.0.1`. Trying the clients as a new user would showed three faults (earlier measurements):

- With IPv6 dropped in silence and a name that has both kinds of address, the native clients failed after 10 s. They took the first address that had a route. Node took 0.7 s.
- The cold figures left out DNS, which on a phone is at least one more round trip.
- The browser fetched its worker after the tap, and offline the example page hung.

**Racing.** The addresses of a gateway start 100 ms apart, and the two kinds take turns (RFC 8305). The RFC's usual 250 ms would use up the whole allowance on the
second address, and stale addresses with IPv6 dropped need a third. Datagrams have no handshake to race, so the call itself goes to each address until a gateway replies from one.
A probe first would cost every cold try a round trip. The price is one more copy of the first call where the round trip is over 100 ms.
The race lies in the driver, below the state machine, which still sees one socket for each gateway.

**Addresses in the fleet file** start at once, and the name is looked up beside them.

| option | why not |
|---|---|
| the name only if the addresses fail | a silent stale address would cost a whole timeout |
| make NAT64 addresses ourselves (RFC 7050) | that needs a lookup too, and the name already gives them |
| the same for browsers and an app's own HTTP stack | neither lets us choose the address, so they still wait for DNS |

A stale address may belong to a stranger by now, who accepts connections and so wins the race. So only a well-formed reply wins a race of datagrams, the connection after
an unanswered post waits for the name, and a bad certificate at a listed address is not held against the gateway. This case costs a retry, and not just 100 ms.

The tests are in `crates/client/tests/virtual_time/addresses.rs`, for datagrams, for HTTPS and with datagrams dropped. Three fail if the transport is given the name, as it was before.
The other two, NAT64 and the stranger, guard what the listed addresses could have broken.
The networks in them are models: none has run on a real NAT64.
