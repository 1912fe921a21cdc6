//! The calls that an app makes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hushvault_protocol::exchange::{Binding, Try};
use hushvault_protocol::password::BadStretching;
use hushvault_protocol::wire::Enroll;
use hushvault_protocol::{AccountId, EnrollmentId, Version};
use tokio::sync::Semaphore;
use tokio_rustls::TlsConnector;

use crate::attempt::{Aim, Call};
use crate::connection::pin_root;
use crate::failover::Failover;
use crate::plan::Plan;
use crate::{
    BackupKey, Connection, ConnectionError, Connector, FleetFile, Outcome, Password, Route, SignIn,
    Stretched, Tcp, is_common,
};

/// Stretching this many KiB, over all passes, takes less time than moving to another thread and back.
const TRIVIAL_STRETCH_KIB: u64 = 64;

/// Each stretch holds its memory, 64 MiB as standard, so a burst of calls must queue.
const MAX_STRETCHES: usize = 16;

/// A handle on one fleet. Clones are cheap, and calls learn nothing from each other.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    fleet: FleetFile,
    /// Each box's site and address, by number.
    boxes: Vec<(usize, String)>,
    tls: TlsConnector,
    connector: Box<dyn Connector>,
    stretches: Arc<Semaphore>,
}

#[derive(Debug, thiserror::Error)]
pub enum BadFleet {
    #[error("the fleet file's root is not a PEM certificate; get the file again")]
    Root,
    #[error("the fleet file lists no boxes; get the file again")]
    NoBoxes,
    #[error(
        "the fleet file is a test fleet's, whose secrets are public; never give it a real password or key"
    )]
    TestFleet,
    #[error(transparent)]
    Stretching(#[from] BadStretching),
}

#[derive(Clone, Debug)]
pub struct Options {
    /// The site nearest to the client.
    pub site: usize,
    /// Talk to this box and no other.
    pub only_box: Option<usize>,
    /// How long to keep trying, counted from the end of stretching.
    pub deadline: Duration,
    pub watch: Option<Watch>,
}

impl Default for Options {
    fn default() -> Self {
        Self { site: 0, only_box: None, deadline: Duration::from_secs(10), watch: None }
    }
}

/// Tells whoever drops a call midway whether it was `refused` or `unknown`. Use a new one for each call.
#[derive(Clone, Debug, Default)]
pub struct Watch(Arc<AtomicBool>);

impl Watch {
    /// Whether a proof or an enrollment has been sent and not turned down.
    pub fn may_be_committed(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }

    pub(crate) fn set(&self, may_be_committed: bool) {
        self.0.store(may_be_committed, Ordering::Release);
    }
}

/// A password, before or after [`Client::stretch`].
#[derive(Clone, Debug)]
pub enum Secret {
    Typed(Password),
    /// Whoever enrolls with this must have asked [`is_common`] first.
    Stretched(Stretched),
}

impl From<Password> for Secret {
    fn from(password: Password) -> Self {
        Self::Typed(password)
    }
}

impl From<Stretched> for Secret {
    fn from(password: Stretched) -> Self {
        Self::Stretched(password)
    }
}

impl Client {
    pub fn new(fleet: FleetFile) -> Result<Self, BadFleet> {
        Self::with_connector(fleet, Tcp)
    }

    pub fn with_connector(fleet: FleetFile, connector: impl Connector + 'static) -> Result<Self, BadFleet> {
        if fleet.test_fleet {
            return Err(BadFleet::TestFleet);
        }
        Self::allowing_test_fleets(fleet, connector)
    }

    /// For load tests, never for an app: anyone can read the keys in a test fleet.
    pub fn allowing_test_fleets(
        fleet: FleetFile,
        connector: impl Connector + 'static,
    ) -> Result<Self, BadFleet> {
        fleet.stretching.validate()?;
        let tls = pin_root(&fleet.root).ok_or(BadFleet::Root)?;
        let boxes: Vec<_> = (fleet.sites.iter().enumerate())
            .flat_map(|(site, addresses)| addresses.iter().map(move |address| (site, address.clone())))
            .collect();
        if boxes.is_empty() {
            return Err(BadFleet::NoBoxes);
        }
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let stretches = Arc::new(Semaphore::new(cores.min(MAX_STRETCHES)));
        Ok(Self(Arc::new(Shared { fleet, boxes, tls, connector: Box::new(connector), stretches })))
    }

    pub fn fleet(&self) -> &FleetFile {
        &self.0.fleet
    }

    /// Stores `key` under `password`.
    pub async fn enroll(
        &self,
        who: &SignIn,
        password: impl Into<Secret>,
        key: &BackupKey,
        options: &Options,
    ) -> Outcome {
        let (token, password) = match self.chosen(who, password.into()).await {
            Ok(checked) => checked,
            Err(outcome) => return outcome,
        };
        let body = Enroll {
            enrollment_id: EnrollmentId(rand::random()),
            verifier: password.verifier(),
            wrapped_key: password.wrap(key),
            version: 0,
        };
        self.run(Call::Enroll { token, body }, options).await.0
    }

    /// Makes one try. A wrong password costs one guess, however many boxes hear it, and a right one none.
    pub async fn recover(&self, who: &SignIn, password: impl Into<Secret>, options: &Options) -> Outcome {
        self.try_once(who, password.into(), |_| Aim::Recover, options).await
    }

    /// Puts the same key under a new password. Like [`Self::recover`], it costs one guess if `current` is wrong.
    ///
    /// No box can wrap the key anew, so this recovers it first. Each half has the whole deadline.
    pub async fn change_password(
        &self,
        who: &SignIn,
        current: impl Into<Secret>,
        new: impl Into<Secret>,
        options: &Options,
    ) -> Outcome {
        let changing = async {
            let (_, new) = self.chosen(who, new.into()).await?;
            let (token, current) = self.typed(who, current.into()).await?;
            let call = |aim| a_try(token, self.binding(who), current.clone(), aim);
            let (key, version) = match self.run(call(Aim::Recover), options).await {
                (Outcome::Key { key, .. }, version) => (key, version),
                (other, _) => return Err(other),
            };
            Ok(self.run(call(change_to(&new, &key, Some(version))), options).await.0)
        };
        changing.await.unwrap_or_else(|outcome| outcome)
    }

    /// Puts a new key under the same password. It costs one guess if `password` is wrong.
    pub async fn replace_key(
        &self,
        who: &SignIn,
        password: impl Into<Secret>,
        key: &BackupKey,
        options: &Options,
    ) -> Outcome {
        self.try_once(who, password.into(), |password| change_to(password, key, None), options).await
    }

    /// Erases the record, and keeps the count of wrong guesses. It costs one guess if `password` is wrong.
    pub async fn erase(&self, who: &SignIn, password: impl Into<Secret>, options: &Options) -> Outcome {
        self.try_once(who, password.into(), |_| Aim::Erase, options).await
    }

    pub async fn status(&self, who: &SignIn, options: &Options) -> Outcome {
        match who.token() {
            Ok(token) => self.run(Call::Status { token }, options).await.0,
            Err(denied) => denied,
        }
    }

    /// Runs Argon2id at the fleet's cost, without holding up the async threads.
    pub async fn stretch(&self, account: &AccountId, password: Password) -> Stretched {
        let (fleet, cost, account) = (self.0.fleet.fleet, self.0.fleet.stretching, account.clone());
        let stretch = move || password.stretch(&fleet, &account, cost).expect("the cost was validated");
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

    /// Opens one connection, for a caller that speaks the protocol itself.
    pub async fn connect(&self, from_site: usize, to_box: usize) -> Result<Connection, ConnectionError> {
        let no_such_box = || ConnectionError::Unreachable(std::io::Error::other("the fleet has no such box"));
        let (to_site, address) = self.0.boxes.get(to_box).ok_or_else(no_such_box)?;
        let route = Route { from_site, to_site: *to_site, to_box, address };
        let stream = self.0.connector.connect(route).await.map_err(ConnectionError::Unreachable)?;
        Connection::secure(&self.0.tls, stream).await
    }

    async fn try_once(
        &self,
        who: &SignIn,
        password: Secret,
        aim: impl FnOnce(&Stretched) -> Aim,
        options: &Options,
    ) -> Outcome {
        match self.typed(who, password).await {
            Ok((token, password)) => {
                let aim = aim(&password);
                self.run(a_try(token, self.binding(who), password, aim), options).await.0
            }
            Err(outcome) => outcome,
        }
    }

    /// Stretches a password that is to protect a key.
    async fn chosen<'a>(&self, who: &'a SignIn, password: Secret) -> Result<(&'a str, Stretched), Outcome> {
        if matches!(&password, Secret::Typed(typed) if is_common(typed)) {
            return Err(Outcome::Invalid { reason: "that password is too common; choose another".into() });
        }
        self.typed(who, password).await
    }

    /// Checks the token, and stretches a password that is to be tried.
    async fn typed<'a>(&self, who: &'a SignIn, password: Secret) -> Result<(&'a str, Stretched), Outcome> {
        if matches!(&password, Secret::Typed(typed) if typed.expose().is_empty()) {
            let reason = "the password is empty, so no guess was spent on it".into();
            return Err(Outcome::Invalid { reason });
        }
        let token = who.token()?;
        let password = match password {
            Secret::Typed(password) => self.stretch(who.account(), password).await,
            Secret::Stretched(password) => password,
        };
        Ok((token, password))
    }

    fn binding(&self, who: &SignIn) -> Binding {
        Binding { fleet: self.0.fleet.fleet, account: who.account().clone() }
    }

    /// The outcome, and the version of the record that a key came from.
    async fn run(&self, call: Call<'_>, options: &Options) -> (Outcome, Version) {
        match self.plan(options) {
            Ok(plan) => {
                let mut failover = Failover::new(self, &call, options, plan);
                (failover.run().await, failover.version())
            }
            Err(reason) => (Outcome::Invalid { reason }, 0),
        }
    }

    fn plan(&self, options: &Options) -> Result<Plan, String> {
        let (sites, boxes) = (self.0.fleet.sites.len(), self.0.boxes.len());
        if options.site >= sites {
            return Err(format!("the site must be from 0 to {}", sites - 1));
        }
        if options.only_box.is_some_and(|number| number >= boxes) {
            return Err(format!("the box must be from 0 to {}", boxes - 1));
        }
        let allowed = (self.0.boxes.iter().enumerate())
            .filter(|(number, _)| options.only_box.is_none_or(|only| only == *number))
            .map(|(number, (site, _))| (number, *site));
        Ok(Plan::new(allowed, sites, options.site))
    }
}

fn a_try(token: &str, binding: Binding, password: Stretched, aim: Aim) -> Call<'_> {
    Call::Try {
        token,
        binding,
        typed: Try::new(password, &zeroize::Zeroizing::new(rand::random())).into(),
        aim,
    }
}

fn change_to(password: &Stretched, key: &BackupKey, only_from: Option<Version>) -> Aim {
    Aim::Change { verifier: password.verifier(), wrapped_key: password.wrap(key), only_from }
}
