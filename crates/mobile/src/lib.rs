//! The client as Kotlin and Swift see it. UniFFI writes their bindings from these declarations and comments.
//!
//! Nothing here decides anything about a guess. `clients/kotlin` and `clients/swift` each add an `Account` and a `Backup`
//! class over the types named `Raw`, which no app should use.

#![cfg(feature = "library")]

mod backup;
mod client;
mod generations;
mod outcome;
mod session;
mod stack;
#[cfg(feature = "vectors")]
mod vectors;

use hushvault_client::Password;
use zeroize::Zeroizing;

uniffi::setup_scaffolding!();

/// What an export gives if it could panic, as when there is no memory or no thread to stretch with. It is never an
/// error. But UniFFI's Swift calls a function that has no `Result` by `try!`, where a panic ends the app.
type MayPanic<T> = Result<T, client::SetupError>;

/// Wipes this copy of the text. The app's own copies are out of reach.
fn password(typed: String) -> Password {
    Password::new(&Zeroizing::new(typed))
}
