//! The untrusted way in. It holds no secret of the vault and nothing durable.

mod config;

pub use config::{Config, ConfigError, Listen, Tls};
