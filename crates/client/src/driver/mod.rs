//! Runs the state machine on tokio.

mod account;
mod anchor;
mod generations;
mod http;
mod last_flight;
mod race;
mod receipts;
mod refresh;
pub mod transport;
mod typing;
mod watch;
mod wires;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use hushvault_protocol::exchange::Binding;
use hushvault_protocol::moving::Predecessor;
use tokio::sync::Semaphore;

use crate::machine::{Bookmark, Fleet, Session};
use crate::{AccountId, BadAccount, BadFleet, Credentials, FleetFile, Options};
use anchor::{AnchorFile, Verdicts};
use http::Http;
use transport::{System, Transport};
use wires::Wires;

pub use account::Account;
pub(crate) use account::Present;
pub use typing::Typing;
pub use watch::Watch;

/// Each stretch holds its memory, 64 MiB as standard, so a burst of calls must queue.
const MAX_STRETCHES: usize = 16;

/// A handle on one fleet. Clones are cheap, and its accounts learn nothing from each other.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    edition: RwLock<Arc<Edition>>,
    predecessor: Option<Arc<Edition>>,
    transport: Box<dyn Transport>,
    cores: usize,
    stretches: Arc<Semaphore>,
    verdicts: Verdicts,
    anchors_by_default: AtomicBool,
}

/// All that follows from one fleet file.
struct Edition {
    fleet: Arc<Fleet>,
    http: Http,
}

impl Edition {
    fn of(fleet: Fleet) -> Result<Self, BadFleet> {
        Ok(Self {
            http: Http::new(fleet.file())?,
            fleet: fleet.into(),
        })
    }
}

impl Client {
    pub fn new(fleet: FleetFile) -> Result<Self, BadFleet> {
        Self::with_transport(fleet, System)
    }

    // With it the app's own stack can decide which certificates to trust, and how to connect. No gain was measured. It
    // is off because such a stack waits for DNS, races no addresses and sees no acknowledgements. Use it if the app's
    // HTTPS must go that way. See journal/first-contact.md and journal/https-in-a-crowd.md.
    pub fn with_transport(
        fleet: FleetFile,
        transport: impl Transport + 'static,
    ) -> Result<Self, BadFleet> {
        Self::of(Fleet::new(fleet)?, Box::new(transport))
    }

    /// For load tests, never for an app: anyone can read the keys in a test fleet.
    // It lets a load test use a fleet from `fill`, where enrolling 600 million accounts would take three and a half
    // days, by arithmetic. It is off because that fleet's seed is public. Turn it on only for such tests. See
    // journal/no-way-out-of-a-chip.md and journal/filling-a-fleet.md.
    pub fn allowing_test_fleets(
        fleet: FleetFile,
        transport: impl Transport + 'static,
    ) -> Result<Self, BadFleet> {
        Self::of(Fleet::allowing_test_fleets(fleet)?, Box::new(transport))
            .map(Self::for_many_devices)
    }

    /// As [`Client::allowing_test_fleets`], but its accounts seal with these while they last.
    #[cfg(feature = "load-tests")]
    pub fn with_capsules(
        fleet: FleetFile,
        transport: impl Transport + 'static,
        capsules: Arc<hushvault_edge::shortcuts::Capsules>,
    ) -> Result<Self, BadFleet> {
        let mut fleet = Fleet::allowing_test_fleets(fleet)?;
        fleet.recipient.draw_on(capsules);
        Self::of(fleet, Box::new(transport)).map(Self::for_many_devices)
    }

    fn of(fleet: Fleet, transport: Box<dyn Transport>) -> Result<Self, BadFleet> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let stretches = Arc::new(Semaphore::new(cores.min(MAX_STRETCHES)));
        let old = fleet.file().predecessor.clone();
        let old = old.map(|it| Edition::of(Fleet::allowing_test_fleets(*it)?));
        Ok(Self(Arc::new(Shared {
            predecessor: old.transpose()?.map(Arc::new),
            edition: RwLock::new(Edition::of(fleet)?.into()),
            transport,
            cores,
            stretches,
            verdicts: Verdicts::default(),
            anchors_by_default: AtomicBool::new(true),
        })))
    }

    /// For a tool or a server whose accounts each stand for another device. Those with no folder then store nothing.
    // It spares each try a synced write, a gain that was not measured. It is off because a typo whose answer is lost then
    // costs a second guess after a restart. See journal/one-anchor.md.
    pub fn for_many_devices(self) -> Self {
        self.0.anchors_by_default.store(false, Ordering::Relaxed);
        self
    }

    /// The file in use. [`Client::refresh`] and [`Client::adopt`] replace it, for all clones.
    pub fn fleet(&self) -> Arc<FleetFile> {
        self.edition().fleet.file().clone()
    }

    fn edition(&self) -> Arc<Edition> {
        self.0
            .edition
            .read()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    /// As [`Account::intend_another_write`], for whoever has no credentials. Gives nothing for a damaged receipt.
    pub fn intend_another_write(&self, account: &AccountId, receipt: &str) -> Option<String> {
        let mut editions = self.0.predecessor.iter().cloned().chain([self.edition()]);
        editions.find_map(|edition| {
            let binding = Binding {
                fleet: edition.fleet.id(),
                account: account.clone(),
            };
            Some(
                Bookmark::parse(receipt, &binding)?
                    .unmarked()
                    .receipt(&binding),
            )
        })
    }

    /// Sends nothing. Credentials for another account or fleet are an error.
    ///
    /// `name` must be what the app itself knows and remembers, never something that came with the token.
    /// Whoever can change the name under which an app enrolls gets ten more guesses at its password.
    pub fn account(
        &self,
        name: &str,
        mut credentials: Credentials,
        mut options: Options,
    ) -> Result<Account, BadAccount> {
        let for_the_old = credentials.predecessor.take();
        let (session, wires) =
            self.session_in(self.edition(), name, credentials, options.clone())?;
        let mut account = Account::new(session, wires);
        if let Some(edition) = &self.0.predecessor {
            let (file, credentials) = (
                edition.fleet.file(),
                for_the_old.ok_or(BadAccount::Predecessor)?,
            );
            options.site.take_if(|site| *site >= file.sites.len());
            let old = self.session_in(edition.clone(), name, *credentials, options)?;
            let (fleet, root) = (file.fleet, file.root.expect("a predecessor has a root"));
            account.succeed(old, Predecessor { fleet, root });
        }
        Ok(account)
    }

    fn session_in(
        &self,
        edition: Arc<Edition>,
        name: &str,
        credentials: Credentials,
        options: Options,
    ) -> Result<(Session, Wires), BadAccount> {
        let site = options.site;
        let mut session = Session::new(
            edition.fleet.clone(),
            name,
            credentials,
            options,
            &mut rand::rng(),
        )?;
        if self.0.anchors_by_default.load(Ordering::Relaxed)
            && let Some(anchor) = AnchorFile::by_default(session.binding(), self.0.verdicts.clone())
        {
            session.keep_anchor_in(anchor);
        }
        Ok((session, Wires::new(self.clone(), edition, site)))
    }
}
