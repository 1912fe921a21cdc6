# `widen-links` could cut a box off, and exit 0

**How it showed.** An independent review ran it on an IPv4 route with an IPv6 next hop, and no peer could be reached. With two uplinks it pinned each peer to one. With an `onlink` router it failed.

**Cause.** It made a new route to each peer, from a few words of `ip route get`.

**Fix.** It adds no route. It sets the windows on every existing route that covers a peer, in place. It leaves alone a route that expires, or that has a twin with the same metric, and then exits 1.
Copying more words into a route for each peer would have mended two of the three cases: any such copy outlives the route that it came from.

**Cost.** Other traffic on those routes gets the wide windows too. A routing daemon that replaces a route takes them away again.

**Test.** `.ci/routes`, with twelve tables of routes.
