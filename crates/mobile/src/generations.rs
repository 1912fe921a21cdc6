//! Generations of a name.

use hushvault_client::{self as rust, BadAccount};

use crate::MayPanic;
use crate::client::{Client, Options};
use crate::outcome::Outcome;

/// Whether a generation may be used.
#[derive(uniffi::Enum)]
pub enum Naming {
    /// Give this name to `Account`, and store it with the key.
    Confirmed { name: String },
    /// It is refused, denied or invalid.
    Failed { outcome: Outcome },
}

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// The name for an `Account`, once the fleet has said that all earlier generations are locked or deleted.
    ///
    /// `name` is the app's own. `generation` is the account service's word, and `earlier` has its credentials for each one
    /// before. Call it when the password screen appears. Generation 0 sends nothing.
    pub async fn name_in_generation(
        &self,
        name: String,
        generation: i32,
        earlier: Vec<String>,
        options: Options,
    ) -> MayPanic<Naming> {
        let named = async {
            let earlier: Result<_, _> = earlier
                .iter()
                .map(|it| it.parse::<rust::Credentials>())
                .collect();
            let (generation, earlier) = (
                generation.cast_unsigned(),
                earlier.map_err(BadAccount::from)?,
            );
            self.0
                .name_in_generation(&name, generation, earlier, options.into())
                .await
        };
        Ok(match named.await {
            Ok(name) => Naming::Confirmed {
                name: name.as_str().into(),
            },
            Err(failure) => Naming::Failed {
                outcome: failure.into(),
            },
        })
    }
}
