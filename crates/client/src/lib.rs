//! What an app links to enroll and recover a backup key. Most apps need only [`Backup`], which is built on this:
//!
//! ```no_run
//! use hushvault_client::{Client, Credentials, Field, FleetFile, Options, Outcome, Password};
//!
//! # async fn example(fleet: FleetFile, credentials: Credentials) -> anyhow::Result<()> {
//! let client = Client::new(fleet)?;
//! let mut account = client.account("ana", credentials, Options::default())?;
//! let typing = account.typing();
//! account.prepare().await; // When the password screen appears.
//! typing.typed(Field::Current, "plum-tree-41"); // After each key.
//! match account.recover(Password::new("plum-tree-41")).await {
//!     Outcome::Key { key, .. } => { /* decrypt the backup with key.expose() */ }
//!     other => println!("{other}"),
//! }
//! # Ok(()) }
//! ```
//!
//! One call is one try: it moves between gateways by itself, and costs at most one guess.
//!
//! Every decision is made in [`machine`], which has no I/O, clock or thread. The `driver` feature runs it on
//! tokio. `docs/apps.md` says what to show a person for each [`Outcome`], and `examples/` restores a backup and
//! issues credentials.

mod argon2id;
#[cfg(feature = "driver")]
pub mod backup;
mod codes;
#[cfg(feature = "driver")]
mod driver;
pub mod generation;
pub mod later_file;
pub mod machine;
mod options;
mod outcome;
mod password;
pub mod pepper;
pub mod spare_key;
mod spelling;
mod strength;

pub use hushvault_edge::pass::{BadCredentials, Credentials};
pub use hushvault_edge::password::{BackupKey, Spelling, Stretched};
pub use hushvault_protocol::AccountId;
pub use hushvault_protocol::fleet::{FleetFile, Gateway, Stretching};

#[cfg(feature = "driver")]
pub use backup::Backup;
#[cfg(feature = "driver")]
pub use driver::{Account, Client, Typing, Watch, transport};
pub use machine::{BadAccount, BadFleet};
pub use options::Options;
pub use outcome::{Obstacle, Outcome};
pub use password::{Field, Password, Secret};
pub use strength::{Strength, Weakness};
