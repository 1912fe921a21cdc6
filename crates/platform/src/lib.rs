//! All that a box's host may ask of the chip, the keys and the kernel.
//!
//! The host is not trusted. It brings sockets, a disk and threads, and decides when things happen. It depends on
//! neither `hushvault-kernel` nor `hushvault-chip`, so it can name only what this file exports. Nothing here yields
//! a key or a plain frame, signs bytes of the caller's choice, or takes the caller's entropy or its word on what
//! is in force.
//!
//! A [`Platform`] gets an [`Offer`] by founding a fleet or by asking a peer, and joins on it. It is then a
//! [`Member`], which starts the vault, makes links, unseals calls and signs documents.

mod documents;
mod hello;
mod ledgers;
mod link;
mod process;
mod roll;
#[cfg(test)]
mod tests;
mod tls;
mod versions;

use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use std::time::{Instant, SystemTime};

pub use hushvault_chip::files::{
    CHIP_SYNCS, SyncTimes, chip_waits_for_room, is_full, is_shortage, open_plain, open_plain_by,
};
use hushvault_chip::tpm::TpmHandle;
use hushvault_chip::tpm::evidence::Claim;
pub use hushvault_chip::tpm::evidence::{Answer, Challenge, Evidence};
pub use hushvault_chip::{ChipError, lock, tpm::KEEPER_FLAG, tpm::TpmConfig};
use hushvault_chip::{HeldChip, random};
pub use hushvault_curves::{State as Curves, state as curves};
use hushvault_kernel::amendment::{InForce, Tenure};
use hushvault_kernel::calls::{Call, Circumstances, Ending, OpeningId};
use hushvault_kernel::events::{Inquiry, Unanswered};
use hushvault_kernel::governance::{Charter, PublicKey};
use hushvault_kernel::hardware::{Chip, Disk, Recall};
use hushvault_kernel::host::Host;
use hushvault_kernel::keys::{Keys, Membership};
use hushvault_kernel::migrate;
use hushvault_kernel::order::Signed;
use hushvault_kernel::releases::{DatedApprovals, Measurement};
use hushvault_kernel::{
    Journal, JournalDone, JournalJob, LOGS, Seat, Shelf, Start, StoreWorker, Tuning, Unwelcome,
    Vault,
};
use hushvault_protocol::FleetId;
use hushvault_protocol::format::Versions;
use hushvault_protocol::pace::Pace;
use hushvault_protocol::signed_file::SignedFile;
use tokio::net::TcpStream;
use tokio::sync::watch;

pub use self::documents::{Asked, Fleet, Question, Report};
use self::hello::Credentials;
pub use self::hello::{Applicant, Greeted, KNOWN, LinkError, Welcome};
pub use self::link::{Link, PEER_SILENCE, Receiver, Sender};
pub use self::process::{CHIP_PATIENCE, keep_marks};
use self::roll::Roll;
use self::tls::ChipTls;
pub use self::versions::{Known, Mismatch, Program};

/// The kernel without its `keys`. All that is dangerous in the rest is private, or takes a `&Keys`.
pub mod kernel {
    pub use hushvault_kernel::migrate::is_released_file;
    pub use hushvault_kernel::{
        Check, Digests, Event, Files, Gap, JournalDone, JournalJob, LOGS, LogStatus, MAX_FRAME,
        Notice, Outcome, Parcel, Request, RequestId, Seat, Situation, Stall, State, Status,
        StoreJob, StoreWorker, Survey, Tuning, Unwelcome, Vault, Wire, amendment, budget, formats,
        governance, hardware, host, mark_of_doubt, order, seating, tuning,
    };

    pub mod segments {
        pub use hushvault_kernel::segments::{Name, PAGE, Partition};
    }

    pub mod events {
        pub use hushvault_kernel::events::Unanswered;
    }

    pub mod calls {
        pub use hushvault_kernel::calls::{
            Call, Caller, Ending, Extent, Reading, Requesting, Step,
        };
    }
}

/// What first touches a peer's bytes, so that it can be fuzzed. They read only what the caller already has.
pub mod parsers {
    pub use crate::hello::is_sound as hello;
    pub use crate::link::receive as frame;
}

/// This process's chip.
pub struct Platform {
    tls: ChipTls,
    /// Until it joins. A join that fails does not give it back.
    blank: Mutex<Option<HeldChip>>,
    member: OnceLock<Arc<Member>>,
    started: Instant,
}

/// What a blank chip joins on. A fleet on TPMs has approvals, and no other does.
pub struct Offer {
    membership: Membership,
    approved: Option<DatedApprovals>,
    /// The fleet has opened.
    late: bool,
}

impl Offer {
    pub fn fleet(&self) -> FleetId {
        Keys::new(&self.membership).fleet()
    }

    pub fn is_founded_by(&self, founders: &[PublicKey]) -> bool {
        self.membership.is_founded_by(founders)
    }
}

impl Platform {
    /// Hardens the process, and takes the TPM's chip, or else the stand-in at `path`, which is sealed under `key`.
    pub fn take(
        path: &Path,
        key: Option<&Path>,
        tpm: Option<&TpmConfig>,
    ) -> Result<Self, ChipError> {
        let started = Instant::now();
        let chip = process::take_chip(path, key, tpm)?;
        // Asking runs the check at the start, so that no call waits for it.
        let curves = curves();
        tracing::debug!(?curves, "the curve arithmetic is chosen");
        let platform = Self {
            tls: ChipTls::new(&chip.device, chip.tpm())?,
            blank: Mutex::default(),
            member: OnceLock::new(),
            started,
        };
        match chip.membership().cloned() {
            Some(membership) => {
                process::may_serve(&membership.charter)?;
                platform.become_member(chip, membership);
            }
            None => *lock(&platform.blank) = Some(chip),
        }
        Ok(platform)
    }

    pub fn identity(&self) -> PublicKey {
        self.tls.chip
    }

    /// Of the running release, if a TPM has measured it.
    pub fn measurement(&self) -> Option<Measurement> {
        self.tls.tpm.as_ref().map(|tpm| tpm.measurement())
    }

    /// For a process that is about to exit. It returns once the TPM has no work under way, and it then gets no more.
    pub fn leave_tpm(&self, patience: Duration) {
        if let Some(tpm) = self.tls.tpm.clone() {
            tpm.leave(patience);
        }
    }

    pub fn member(&self) -> Option<&Arc<Member>> {
        self.member.get()
    }

    /// Makes a new fleet's seed, or says why this chip may not.
    pub fn found(&self, charter: &Signed<Charter>) -> Result<Offer, String> {
        process::may_serve(&charter.order).map_err(|error| error.to_string())?;
        hello::found(&self.tls, charter)
    }

    /// Asks the box at the other end for its fleet's secrets.
    pub async fn ask_to_join(&self, tcp: TcpStream) -> Result<Offer, LinkError> {
        let claimant = lock(&self.blank).as_mut().map(HeldChip::claimant);
        hello::ask_to_join(&self.tls, &claimant.ok_or(ChipError::NotBlank)??, tcp).await
    }

    /// For good.
    pub fn join(&self, offer: &Offer) -> Result<Arc<Member>, ChipError> {
        process::may_serve(&offer.membership.charter)?;
        let mut chip = lock(&self.blank).take().ok_or(ChipError::Twice)?;
        chip.join(offer.membership.clone(), offer.approved.clone(), offer.late)?;
        Ok(self.become_member(chip, offer.membership.clone()))
    }

    /// For custodians, from a TPM chip that is blank, or founded its fleet in this boot.
    pub fn evidence(&self) -> Result<&Evidence, ChipError> {
        self.witness()?.0.evidence().ok_or(ChipError::NotBlank)
    }

    /// Completes that evidence, and says which of the two the chip is.
    pub async fn answer(&self, challenge: Challenge) -> Result<Answer, ChipError> {
        let (tpm, claim) = self.witness()?;
        tpm.answer(challenge, claim).await
    }

    fn witness(&self) -> Result<(&TpmHandle, Claim), ChipError> {
        let tpm = self.tls.tpm.as_deref();
        tpm.zip(self.claim()).ok_or(ChipError::NotBlank)
    }

    /// What the chip can truly claim now.
    fn claim(&self) -> Option<Claim> {
        let Some(member) = self.member() else {
            return lock(&self.blank).is_some().then_some(Claim::Blank);
        };
        // No peer can offer the founder's tenure, and only a chip that booted blank has evidence. So this
        // process made the seed.
        member
            .is_founder()
            .then(|| Claim::Founded(member.keys().fleet()))
    }

    fn become_member(&self, chip: HeldChip, membership: Membership) -> Arc<Member> {
        let keys = Arc::new(Keys::new(&membership));
        let roll = Roll::new(chip.claims()).into();
        let founders = membership.charter.seats.clone().into_iter();
        let sites = (0..Seat::MAX).zip(founders.map(|it| Some(it.site)));
        let member = Member {
            shelf: Arc::default(),
            fleet: SignedFile::new(&Fleet::of(&keys), |digest| chip.sign(digest).0),
            chip: Mutex::new(Some(chip)),
            started: self.started,
            pace: Mutex::default(),
            known: watch::Sender::new((keys.founding().clone().into(), OpeningId::default())),
            sites: watch::Sender::new(sites.collect()),
            credentials: Credentials {
                tls: self.tls.clone(),
                membership,
                keys,
                roll,
                known: KNOWN,
                peers: Mutex::default(),
            },
        };
        self.member.get_or_init(|| member.into()).clone()
    }
}

/// A chip that belongs to a fleet. A process has one, so every `Vault` that a host can show it is its own.
pub struct Member {
    shelf: Arc<Shelf>,
    credentials: Credentials,
    fleet: SignedFile<Fleet>,
    /// Until the journal takes it.
    chip: Mutex<Option<HeldChip>>,
    /// When the process did.
    started: Instant,
    pace: Mutex<Pace>,
    /// What is in force, and the opening, as the vault last told them.
    known: watch::Sender<(Arc<InForce>, OpeningId)>,
    /// Likewise the site of each box that has a vote, or is to get one.
    sites: watch::Sender<Vec<(Seat, Option<u8>)>>,
}

/// For the host to run. The journal and the stores block on the disk, so each wants a thread.
pub struct Started<D, H> {
    pub vault: Vault<H>,
    pub journal: Box<dyn FnMut(JournalJob) -> JournalDone + Send>,
    pub stores: [StoreWorker<D>; LOGS],
    /// For what must go on while those wait for room.
    pub spare_store: StoreWorker<D>,
    /// For the reading that makes the box whole.
    pub checker: StoreWorker<D>,
}

pub type TpmWork = Box<dyn FnOnce() -> Result<u64, ChipError> + Send>;

impl Member {
    pub fn seat(&self) -> Seat {
        self.credentials.seat()
    }

    pub fn founding(&self) -> &InForce {
        self.keys().founding()
    }

    /// Reads the ledgers and makes the vault, once. Each call of `disk` gives a view of the same folder.
    ///
    /// If it `converts`, the files of release 0.1.0 replace all others. That is no more than a host can do with an old disk.
    pub fn start<D: Disk + Send + Sync + 'static, H: Host>(
        &self,
        disk: impl Fn() -> D + Sync,
        converts: bool,
        tuning: Tuning,
        host: H,
    ) -> Result<Started<D, H>, ChipError> {
        let chip = lock(&self.chip).take().ok_or(ChipError::Twice)?;
        match chip.recall() {
            Recall::Exact => {}
            Recall::Inexact if chip.tpm().is_none() => tracing::warn!(
                "the chip's file is a copy, or on another machine: it counts in no ordinary reopening until it has served here. See that no other copy is left"
            ),
            Recall::Inexact => tracing::warn!(
                "the power failed with no warning: the chip counts in no ordinary reopening until it has served again"
            ),
            Recall::Lost => tracing::warn!(
                "the chip's marks are old or missing: it counts in no reopening until it has served again"
            ),
        }
        let keys = self.keys();
        hushvault_kernel::distrust_the_cache(&mut disk())
            .map_err(|error| ChipError::Io("the disk's folder".into(), error))?;
        let unconverted = |error| ChipError::Io("the conversion of the disk".into(), error);
        let old = converts.then(|| migrate::begin(&mut disk(), &chip, keys));
        let old = old.transpose().map_err(unconverted)?;
        let (mut journal, mut found) = Journal::open(disk(), chip, keys, random())
            .map_err(|error| ChipError::Io("the journal's folder".into(), error))?;
        if let Some(old) = old {
            found = ledgers::convert(&disk, keys, (old, &mut journal)).map_err(unconverted)?;
        }
        let ledgers = ledgers::load(&disk(), keys, &found);
        let epoch = Instant::now();
        let start = Start {
            keys: keys.clone(),
            tenure: self.credentials.membership.tenure,
            entropy: random(),
            clock: Box::new(move || epoch.elapsed()),
            tuning: process::permitted(tuning),
            found,
            ledgers,
            shelf: self.shelf.clone(),
        };
        let vault = Vault::new(start, host);
        self.follow(&vault);
        Ok(Started {
            vault,
            journal: Box::new(move |job| journal.run(job)),
            stores: std::array::from_fn(|_| StoreWorker::new(disk(), keys.clone())),
            spare_store: StoreWorker::new(disk(), keys.clone()),
            checker: StoreWorker::new(disk(), keys.clone()),
        })
    }

    /// Call after each poll. A host that does not leaves links and calls out of date, as an old disk would.
    pub fn follow(&self, vault: &Vault<impl Host>) {
        *lock(&self.pace) = vault.pace();
        let at = vault.situation();
        let sites = || at.boxes().map(|seat| (seat, at.site_of(seat)));
        if !sites().eq(self.sites.borrow().iter().copied()) {
            self.sites.send_replace(sites().collect());
        }
        self.known.send_if_modified(|(in_force, opening)| {
            *opening = vault.opening();
            let serial = vault.in_force().serial();
            if serial > in_force.serial() {
                tracing::info!(serial, "the charter is amended");
            }
            let has_changed = vault.in_force().revision > in_force.revision;
            if has_changed {
                *in_force = vault.in_force().clone().into();
            }
            has_changed
        });
    }

    pub fn site_of(&self, seat: Seat) -> Option<u8> {
        self.sites.borrow().iter().find(|it| it.0 == seat)?.1
    }

    /// Whether that box is in this one's site, and when that ends.
    pub fn is_near(&self, seat: Seat) -> (bool, impl Future<Output = ()>) {
        let is_near = move || self.site_of(seat) == self.site_of(self.seat());
        let (mut sites, now) = (self.sites.subscribe(), is_near());
        let ends = async move { while sites.changed().await.is_ok() && is_near() == now {} };
        (now, ends)
    }

    /// Call often. It returns the TPM's work, which blocks. That tells how often this process has written the TPM,
    /// or why the box must stop: the TPM or its keeper has failed, or this release is retired.
    pub fn tend_tpm(&self, vault: &Vault<impl Host>) -> Option<TpmWork> {
        let tpm = self.credentials.tls.tpm.clone()?;
        let (approved, lineage) = (vault.approvals(), vault.lineage());
        Some(Box::new(move || process::tend(&tpm, approved, &lineage)))
    }

    /// Only for tests. The journal begins the advances that bound a rollback, and more of them do no harm to that.
    pub fn advance_tpm(&self) -> Result<(), ChipError> {
        let tpm = self.credentials.tls.tpm.as_ref();
        tpm.map_or(Ok(()), |tpm| tpm.anchor().advance())
    }

    /// Links with the box in `seat`, which this box has called.
    pub async fn dial(&self, tcp: TcpStream, seat: Seat) -> Result<Link, LinkError> {
        let (in_force, _) = self.known();
        self.credentials.dial(tcp, seat, &in_force).await
    }

    pub async fn answer(&self, tcp: TcpStream) -> Result<Greeted, LinkError> {
        let (in_force, _) = self.known();
        self.credentials.answer(tcp, &in_force).await
    }

    /// Decides by the vault as it is now, however long the hello took.
    pub fn admit(
        &self,
        vault: &mut Vault<impl Host>,
        applicant: Applicant,
    ) -> Result<Welcome, LinkError> {
        if applicant.serial != vault.in_force().serial() {
            return Err(Unwelcome::OutOfDate.into());
        }
        let late = vault.era() > 0;
        (self.credentials).admit(applicant, late, |chip, claim| vault.admit(chip, claim))
    }

    /// Ends once an amendment has retired the chip at the other end. The host must then drop the link, or that box
    /// would keep its vote and the log that it leads, among those who have not yet linked with its successor.
    ///
    /// It also ends once the fleet has left the peer's formats behind. The next hello tells the peer so.
    pub fn retirement(&self, link: &Link) -> impl Future<Output = ()> + use<> {
        let (chip, tenure, mut known) = (link.chip, link.tenure, self.known.subscribe());
        let newest = link.formats.newest;
        async move {
            let is_over = |it: &InForce| !it.may_link_with(&chip, tenure) || it.format > newest;
            known.wait_for(|(in_force, _)| is_over(in_force)).await.ok();
        }
    }

    /// Whether this box and those that it has links to include a majority that knows the format.
    pub fn majority_knows(&self, vault: &Vault<impl Host>, format: u16) -> bool {
        let peers = lock(&self.credentials.peers);
        let (charter, linked) = (&vault.in_force().charter, &vault.situation().linked);
        let known = (linked.iter())
            .filter(|seat| charter.site_of(**seat).is_some())
            .filter_map(|seat| peers.get(seat)?.ok())
            .chain([KNOWN]);
        known.filter(|it| it.formats.includes(format)).count() >= charter.majority()
    }

    /// Call before each poll, so that a fleet in format 5 leaves it once every box can follow.
    pub fn tell_of_upgrades(&self, vault: &mut Vault<impl Host>) {
        use hushvault_kernel::formats::{AFTER_0_2_0, AFTER_0_3_0};
        if vault.in_force().format < AFTER_0_2_0 {
            let peers = lock(&self.credentials.peers);
            let able = (peers.iter())
                .filter(|(_, it)| it.is_ok_and(|it| it.formats.includes(AFTER_0_3_0)));
            vault.note_upgraded(self.keys(), able.map(|(seat, _)| *seat).collect());
        }
    }

    /// The seats whose TPMs may approve no release that knows the format, since no hello has shown this box one.
    /// A TPM learns of a new release only through its old one, with which no box links after the switch.
    pub fn tpms_that_may_lack(&self, vault: &Vault<impl Host>, format: u16) -> Vec<Seat> {
        let (peers, in_force) = (lock(&self.credentials.peers), vault.in_force());
        let knows = |seat| matches!(peers.get(&seat), Some(Ok(it)) if it.formats.includes(format));
        (in_force.keyholders().map(|(seat, _)| seat))
            .filter(|seat| in_force.charter.tpm.is_some() && *seat != self.seat() && !knows(*seat))
            .collect()
    }

    /// The time of day is the host's word, since an attacker has every clock. No count depends on it.
    pub fn unseal_all(&self, now: SystemTime, calls: &[&[u8]]) -> Vec<Result<Call, Ending>> {
        let ((in_force, opening), pace) = (self.known(), *lock(&self.pace));
        let issuers = &in_force.charter.issuers;
        let circumstances = Circumstances {
            now,
            opening,
            issuers,
            shelf: &self.shelf,
        };
        let calls = Call::unseal_all(self.keys(), circumstances, calls, random()).into_iter();
        calls.map(|call| Ok(call?.with_pace(pace))).collect()
    }

    /// A reader's question for events, with the requests that the vault must answer first.
    pub fn unseal_inquiry(
        &self,
        sealed: &[u8],
    ) -> Result<(Inquiry, Vec<kernel::Request>), Unanswered> {
        Inquiry::unseal(self.keys(), &self.known().0, sealed, random())
    }

    /// Signed by the chip.
    pub fn fleet(&self) -> &SignedFile<Fleet> {
        &self.fleet
    }

    /// Signed by the root, if the custodians have ordered one.
    pub fn fleet_file(&self, vault: &Vault<impl Host>) -> Option<SignedFile> {
        documents::fleet_file(self.keys(), vault)
    }

    /// Signed by the root. The host names the commit, and the versions of its links to gateways.
    pub fn report(
        &self,
        vault: &Vault<impl Host>,
        asked: Asked,
        commit: &str,
        gateway_links: Versions,
    ) -> SignedFile<Report> {
        let tpm = self.credentials.tls.tpm.as_deref();
        let (age, program) = (self.started.elapsed(), self.program(commit, gateway_links));
        documents::report(self.keys(), vault, tpm, age, program, asked)
    }

    pub fn program(&self, commit: &str, gateway_links: Versions) -> Program {
        let peers = lock(&self.credentials.peers);
        Program {
            commit: commit.into(),
            known: KNOWN,
            gateway_links,
            mismatches: (peers.iter())
                .filter_map(|(seat, it)| Some((*seat, it.err()?.to_string())))
                .collect(),
        }
    }

    fn is_founder(&self) -> bool {
        self.credentials.membership.tenure == Tenure::default()
    }

    fn keys(&self) -> &Arc<Keys> {
        &self.credentials.keys
    }

    fn known(&self) -> (Arc<InForce>, OpeningId) {
        self.known.borrow().clone()
    }
}
