//! Checks the generation that the account service names.

use futures_util::{StreamExt, stream};

use super::Client;
use crate::generation::{BadGeneration, unchecked_name};
use crate::{AccountId, Credentials, Options, Outcome};

/// Each has sockets of its own.
const STATUSES_AT_ONCE: usize = 16;

impl Client {
    /// The name for [`Client::account`], once the fleet has said that all earlier generations are locked or deleted. So
    /// the account service never has two live names for one password.
    ///
    /// `name` is the app's own. `generation` is the account service's word, and `earlier` has its credentials for each one
    /// before, which need only the scope `status`. Call it when the password screen appears, and store the result with
    /// the key. Generation 0 sends nothing.
    pub async fn name_in_generation(
        &self,
        name: &str,
        generation: u32,
        earlier: Vec<Credentials>,
        options: Options,
    ) -> Result<AccountId, Outcome> {
        let invalid = |why: BadGeneration| Outcome::Invalid {
            reason: why.to_string(),
        };
        let current = unchecked_name(name, generation).map_err(invalid)?;
        if earlier.len() != generation as usize {
            return Err(invalid(BadGeneration::Earlier));
        }
        let mut statuses = Vec::new();
        for (number, credentials) in (0..).zip(earlier) {
            let name = unchecked_name(name, number).map_err(invalid)?;
            let mut account = self.account(name.as_str(), credentials, options.clone())?;
            statuses.push(async move { account.status().await });
        }
        let mut statuses = stream::iter(statuses).buffer_unordered(STATUSES_AT_ONCE);
        while let Some(status) = statuses.next().await {
            match status {
                Outcome::Locked => {}
                // A name with no record can still be enrolled.
                Outcome::Active { .. } | Outcome::NoAccount => {
                    let reason = BadGeneration::Premature.to_string();
                    return Err(Outcome::Denied { reason });
                }
                failure => return Err(failure),
            }
        }
        Ok(current)
    }
}
