//! Runs the state machine on tokio.

mod account;
mod http;
pub mod transport;
mod wires;

use std::sync::Arc;

use hushvault_protocol::AccountId;
use tokio::sync::Semaphore;

use crate::machine::{Fleet, Session};
use crate::{BadAccount, BadFleet, Credentials, FleetFile, Options, Password, Stretched, Stretching};
use http::Http;
use transport::{System, Transport};

pub use account::{Account, Watch};

/// Stretching this many KiB, over all passes, takes less time than moving to another thread and back.
const TRIVIAL_STRETCH_KIB: u64 = 64;

/// Each stretch holds its memory, 64 MiB as standard, so a burst of calls must queue.
const MAX_STRETCHES: usize = 16;

/// A handle on one fleet. Clones are cheap, and its accounts learn nothing from each other.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    fleet: Arc<Fleet>,
    http: Http,
    transport: Box<dyn Transport>,
    stretches: Arc<Semaphore>,
}

impl Client {
    pub fn new(fleet: FleetFile) -> Result<Self, BadFleet> {
        Self::with_transport(fleet, System)
    }

    pub fn with_transport(fleet: FleetFile, transport: impl Transport + 'static) -> Result<Self, BadFleet> {
        Self::of(Fleet::new(fleet)?, Box::new(transport))
    }

    /// For load tests, never for an app: anyone can read the keys in a test fleet.
    pub fn allowing_test_fleets(
        fleet: FleetFile,
        transport: impl Transport + 'static,
    ) -> Result<Self, BadFleet> {
        Self::of(Fleet::allowing_test_fleets(fleet)?, Box::new(transport))
    }

    fn of(fleet: Fleet, transport: Box<dyn Transport>) -> Result<Self, BadFleet> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let stretches = Arc::new(Semaphore::new(cores.min(MAX_STRETCHES)));
        Ok(Self(Arc::new(Shared {
            http: Http::new(fleet.file())?,
            fleet: fleet.into(),
            transport,
            stretches,
        })))
    }

    pub fn fleet(&self) -> &FleetFile {
        self.0.fleet.file()
    }

    /// Sends nothing. Credentials for another account or fleet are an error.
    ///
    /// `name` must be what the app itself knows and remembers, never something that came with the token.
    /// Whoever can change the name under which an app enrolls gets ten more guesses at its password.
    pub fn account(
        &self,
        name: &str,
        credentials: Credentials,
        options: Options,
    ) -> Result<Account, BadAccount> {
        let site = options.site;
        let session = Session::new(self.0.fleet.clone(), name, credentials, options, &mut rand::rng())?;
        Ok(Account::new(self.clone(), session, site))
    }

    /// Runs Argon2id at the fleet file's cost, without holding up the async threads.
    pub async fn stretch(&self, account: &AccountId, password: Password) -> Stretched {
        let (fleet, cost, account) = (self.fleet().fleet, self.fleet().stretching, account.clone());
        let stretch = move || password.stretch(&fleet, &account, cost).expect("the cost was validated");
        self.clone().off_thread(cost, stretch).await
    }

    async fn off_thread<T: Send + 'static>(
        self,
        cost: Stretching,
        stretch: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if u64::from(cost.memory_kib) * u64::from(cost.passes) <= TRIVIAL_STRETCH_KIB {
            return stretch();
        }
        let turn = Arc::clone(&self.0.stretches).acquire_owned().await;
        let stretching = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            stretch()
        });
        stretching.await.expect("stretching runs to its end")
    }
}
