//! Who is calling.

use hushvault_protocol::AccountId;
use hushvault_protocol::token::{Denial, check_account};

use crate::Outcome;
use crate::connection::fits_a_header;

/// An account, and a token that should be for it. If the token is for another, every call is
/// [`Outcome::Denied`] and sends nothing.
#[derive(Clone)]
pub struct SignIn {
    account: AccountId,
    token: String,
}

impl SignIn {
    /// `account` must be what the app itself knows and remembers, never something that came with the token.
    /// Whoever can change the name under which an app enrolls gets ten more guesses at its password.
    pub fn new(account: AccountId, token: impl Into<String>) -> Self {
        Self { account, token: token.into() }
    }

    pub fn account(&self) -> &AccountId {
        &self.account
    }

    /// The only way to the token, so that no call can send one unchecked.
    pub(crate) fn token(&self) -> Result<&str, Outcome> {
        let fits = if fits_a_header(&self.token) { Ok(()) } else { Err(Denial::Malformed) };
        match fits.and_then(|()| check_account(&self.token, &self.account)) {
            Ok(()) => Ok(&self.token),
            Err(denial) => Err(Outcome::Denied { reason: denial.to_string() }),
        }
    }
}
