//! The state machine against a fake fleet, in virtual time. The cryptography is real, and every run is seeded.

#[cfg(feature = "driver")]
mod addresses;
mod anchor;
mod bookmarks;
#[cfg(feature = "driver")]
mod by_https;
mod dawdling;
mod distances;
mod driver;
mod failover;
mod hostile;
mod model;
mod onset;
mod pepper;
mod repeats;
mod requests;
mod rivals;
mod stories;
mod trouble;
#[cfg(feature = "driver")]
mod typing;
mod vault;
mod waits;
mod world;
