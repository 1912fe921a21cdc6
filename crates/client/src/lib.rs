//! What an app links to enroll and recover a backup key.
//!
//! ```no_run
//! use hushvault_client::{AccountId, Client, FleetFile, Options, Outcome, Password, SignIn};
//!
//! # async fn example(fleet: FleetFile, account: AccountId, token: &str) -> Result<(), hushvault_client::BadFleet> {
//! let client = Client::new(fleet)?;
//! let who = SignIn::new(account, token);
//! match client.recover(&who, Password::new("plum-tree-41"), &Options::default()).await {
//!     Outcome::Key { key, .. } => { /* decrypt the backup with key.expose() */ }
//!     other => println!("{other}"),
//! }
//! # Ok(()) }
//! ```
//!
//! One call is one try: it moves between boxes by itself, and costs at most one guess. Dropping its future
//! closes its connections.
//!
//! `docs/apps.md` says what to show a person for each [`Outcome`]. `examples/` restores a backup and issues a token.

mod attempt;
mod client;
mod common;
mod connection;
mod connector;
mod corked;
mod failover;
mod outcome;
mod plan;
mod sign_in;

pub use hushvault_protocol::AccountId;
pub use hushvault_protocol::fleet::FleetFile;
pub use hushvault_protocol::password::{BackupKey, Password, Stretched};

pub use client::{BadFleet, Client, Options, Secret, Watch};
pub use common::is_common;
pub use connection::{Connection, ConnectionError, Request};
pub use connector::{Connecting, Connector, Route, Stream, Tcp};
pub use outcome::{Obstacle, Outcome};
pub use sign_in::SignIn;
