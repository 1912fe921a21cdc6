# The default build and the admin ports are guarded only by advice

**Open.** An independent review found these by reading. No fix has been tried.

- A plain `cargo build`, and the README's install, have the feature `lab`. [Whoever writes such a box's config can have the secrets.](../../docs/configuration.md) `deploy/build` leaves the feature out, and custodians must approve no other build.
- Admin ports have no login. The shipped configs keep them on loopback, but [`lay-out` binds them to every address](admin-ports-on-every-address.md).
- [A gateway link's frames are not signed,](../gateway-keys.md) so anyone on its path can take it over. The calls in them are sealed.

**Test.** None.
