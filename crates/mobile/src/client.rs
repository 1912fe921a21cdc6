//! The fleet, and what an app may choose.

use std::sync::Arc;
use std::time::Duration;

use hushvault_client::transport::{System, Transport};
use hushvault_client::{self as rust, BadAccount, BadFleet, Strength, Stretching, Weakness};

use crate::MayPanic;
use crate::stack::{HttpStack, ThroughStack};

/// A handle on one fleet. Make it once.
#[derive(uniffi::Object)]
pub struct Client(pub rust::Client);

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Takes the text of `fleet.json`, and sends nothing.
    ///
    /// With `http`, every HTTPS request goes through the app's own stack. Never allow test fleets in a released
    /// app: anyone can read their keys.
    #[uniffi::constructor(default(http = None, allow_test_fleets = false))]
    pub fn new(
        fleet_json: String,
        // The app's stack then decides which certificates to trust, and how to connect. No gain was measured. It is off
        // because such a stack waits for DNS, races no addresses and sees no acknowledgements. Use it if the app's
        // HTTPS must go that way. See journal/first-contact.md and journal/https-in-a-crowd.md.
        http: Option<Arc<dyn HttpStack>>,
        // It lets a load test use a fleet from `fill`, where enrolling 600 million accounts would take three and a half
        // days, by arithmetic. It is off because that fleet's seed is public. Turn it on only for such tests. See
        // journal/no-way-out-of-a-chip.md and journal/filling-a-fleet.md.
        allow_test_fleets: bool,
    ) -> Result<Self, SetupError> {
        let fleet = rust::FleetFile::from_json(fleet_json).map_err(|error| {
            SetupError::BadFleet(format!("this is not the text of a fleet file: {error}"))
        })?;
        let client = match http {
            Some(stack) => client(fleet, ThroughStack(stack), allow_test_fleets),
            None => client(fleet, System, allow_test_fleets),
        };
        Ok(Self(client?))
    }

    /// Asks the gateways for a later fleet file. If there is one, accounts that are made from now on use it, and this
    /// gives its bytes, to keep for `adopt`. Launch it when the app starts, and never make a call wait for it.
    pub async fn refresh(&self) -> MayPanic<Option<Vec<u8>>> {
        Ok(self.0.refresh().await)
    }

    /// Takes what `refresh` gave earlier. It throws for a false or an older file, and then changes nothing.
    pub fn adopt(&self, kept: Vec<u8>) -> Result<(), SetupError> {
        Ok(self.0.adopt(&kept)?)
    }
}

fn client(
    fleet: rust::FleetFile,
    transport: impl Transport + 'static,
    allow_test_fleets: bool,
) -> Result<rust::Client, BadFleet> {
    // Only a test fleet needs that client, which is made for load tests.
    let is_for_tests = fleet.test_fleet || fleet.predecessor.iter().any(|it| it.test_fleet);
    if allow_test_fleets && is_for_tests {
        rust::Client::allowing_test_fleets(fleet, transport)
    } else {
        rust::Client::with_transport(fleet, transport)
    }
}

/// Why a client or an account cannot be made. Nothing was sent.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum SetupError {
    #[error("{0}")]
    BadFleet(String),
    /// The credentials are malformed, or are for another name or fleet.
    #[error("{0}")]
    Denied(String),
    /// There can be no such name, there is no such site, or the folder for receipts cannot be read.
    #[error("{0}")]
    Invalid(String),
}

impl From<BadFleet> for SetupError {
    fn from(error: BadFleet) -> Self {
        Self::BadFleet(error.to_string())
    }
}

impl From<BadAccount> for SetupError {
    fn from(error: BadAccount) -> Self {
        let reason = error.to_string();
        match error {
            BadAccount::Name(_) | BadAccount::Site(_) => Self::Invalid(reason),
            _ => Self::Denied(reason),
        }
    }
}

/// Whatever is left out has the default that `docs/apps.md` gives.
#[derive(uniffi::Record)]
pub struct Options {
    /// The site nearest to the phone, counted from 0.
    // It spares a new phone the search for its site, a gain that was not measured. It is off because the library cannot
    // know where the phone is. Set it if the app does. See journal/client-timers.md.
    #[uniffi(default = None)]
    pub site: Option<u32>,
    /// How long a call keeps trying, counted from the end of stretching.
    #[uniffi(default = None)]
    pub deadline_ms: Option<u32>,
    /// The least strength of a new password.
    #[uniffi(default = None)]
    pub least_bits: Option<u32>,
    /// The most memory and passes at which the app will stretch for a record, so that none can exhaust the phone.
    #[uniffi(default = None)]
    pub most_cost: Option<Stretching>,
    /// Send no datagrams.
    // It gains only that no UDP leaves, which was not measured. It is off because it is slower: on a link of 70 ms a
    // cold try's p99 was 482 ms in place of 270, in one run. Set it if all traffic must go through the app's own stack,
    // or to test HTTPS. A network that blocks datagrams needs no setting. See journal/client-timers.md.
    #[uniffi(default = false)]
    pub https_only: bool,
}

/// A cost of Argon2id.
#[uniffi::remote(Record)]
pub struct Stretching {
    pub memory_kib: u32,
    pub passes: u32,
    pub lanes: u32,
}

impl From<Options> for rust::Options {
    fn from(chosen: Options) -> Self {
        let usual = Self::default();
        Self {
            site: chosen.site.map(|site| site as usize),
            deadline: chosen
                .deadline_ms
                .map_or(usual.deadline, |ms| Duration::from_millis(ms.into())),
            least_strength: strength(chosen.least_bits),
            most_cost: chosen.most_cost.unwrap_or(usual.most_cost),
            https_only: chosen.https_only,
            ..usual
        }
    }
}

fn strength(bits: Option<u32>) -> Strength {
    bits.map_or_else(Strength::default, |bits| Strength { bits })
}

/// Why a new password would be refused.
#[uniffi::remote(Enum)]
pub enum Weakness {
    Empty,
    Common,
    /// It needs this many more characters.
    Short {
        more: u32,
    },
    /// Another keyboard would make other text of the same keys.
    Keyboard,
}

/// Gives nothing for a password that is good enough to enroll. It is cheap enough to call at every keystroke.
#[uniffi::export(default(least_bits = None))]
pub fn check_password(password: String, least_bits: Option<u32>) -> Option<Weakness> {
    strength(least_bits).check(&crate::password(password)).err()
}

#[uniffi::export]
pub fn raw_weakness_reason(weakness: Weakness) -> String {
    weakness.to_string()
}
