//! The custodians' orders: how they are signed, and the one that opens a new era.

use std::collections::BTreeSet;

use hushvault_protocol::{FleetId, public_bytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::base::hardware::Position;
use crate::base::{LOGS, PublicKey, Seat, Signature};
use crate::governance::amendment::{Amendment, InForce, Provision, Tenure};
use crate::governance::edition::BadEdition;
use crate::governance::seating::BadTarget;
use crate::governance::{BadCharter, Charter};

public_bytes! {
    /// One start of one box. The last two bytes are its chip's tenure and the rest is random. It is also its Raft id.
    Incarnation, 8
}

public_bytes! {
    /// The start of the digest of a reopening order, or of a ballot.
    OrderId, 16
}

public_bytes! {
    /// Shows that some chip of the fleet has reached an era. Only a box that is in the era gives it out.
    EraProof, 32
}

public_bytes! {
    /// A MAC that only a box of the fleet can make.
    RosterProof, 32
}

impl OrderId {
    pub fn of(digest: [u8; 32]) -> Self {
        Self(std::array::from_fn(|at| digest[at]))
    }
}

/// This bit of its first byte keeps an incarnation apart from a vacancy.
const STARTED: u8 = 0x80;

impl Incarnation {
    pub fn seat(self) -> Seat {
        self.0[7]
    }

    pub fn tenure(self) -> Tenure {
        Tenure {
            seat: self.seat(),
            generation: self.0[6],
        }
    }

    pub(crate) fn new(tenure: Tenure, entropy: &[u8; 32]) -> Self {
        let mut id: [u8; 8] = std::array::from_fn(|at| entropy[at]);
        (id[0], id[6], id[7]) = (id[0] | STARTED, tenure.generation, tenure.seat);
        Self(id)
    }

    /// Holds a seat that an order gave to nobody, so that the quorum does not shrink. It never speaks.
    pub(crate) fn vacancy(seat: Seat) -> Self {
        Self([0, 0, 0, 0, 0, 1, 0, seat])
    }

    pub(crate) fn raft_id(self) -> u64 {
        u64::from_be_bytes(self.0)
    }

    pub(crate) fn of_raft_id(id: u64) -> Self {
        Self(id.to_be_bytes())
    }
}

/// Lets a majority of the incarnations that it names open a closed vault once, in as many ballots as that takes. A fleet's first opening
/// is such an order too, for era 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Reopening {
    pub fleet: FleetId,
    /// The first that it may open: one higher than the highest that any chip has reached.
    pub era: u32,
    /// For the era before it, so that chips which have missed eras can catch up, and none is ever skipped.
    pub previous: EraProof,
    /// For each log, the freshest copy that the custodians were shown. It opens from no older one.
    pub copies: [Position; LOGS],
    /// At most one for each seat. No copy of a machine brings an incarnation back, so these remember that the order is
    /// spent even where chips forget it.
    #[serde(skip)]
    pub incarnations: Vec<Incarnation>,
    /// Seats that its ballots leave out, though their boxes may be up.
    pub without: Vec<Seat>,
    /// The chips cannot vouch for the last 25 minutes of service, and the custodians give those up. Without this, a
    /// chip whose marks are inexact refuses. Every log records such an order for good.
    pub inexact: bool,
    /// The latest that any box gave, for boxes and logs that know only earlier custodians.
    pub roster: Option<Roster>,
    /// Changes of custodians after the roster, which a journal holds and no box's ledger does. Usually there is none.
    pub successions: Vec<Signed<Amendment>>,
}

/// Boxes and tools of release 0.3.0 must be able to check an order's signatures, or a power cut in mid-upgrade would keep
/// the vault closed. They find the incarnations written as one more succession. It has serial 0, which no amendment has.
impl Reopening {
    fn list_of(&self, incarnations: &[Incarnation]) -> Signed<Amendment> {
        let padded = |it: &Incarnation| PublicKey(std::array::from_fn(|at| it.0[at % 8]));
        let readers = incarnations.iter().map(padded).collect();
        let order = Amendment {
            fleet: self.fleet,
            serial: 0,
            nonce: 0,
            change: Provision::Readers { readers },
        };
        let signatures = Vec::new();
        Signed { order, signatures }
    }

    fn listed(&self) -> Option<Vec<Incarnation>> {
        let last = self.successions.last()?;
        let Provision::Readers { readers } = &last.order.change else {
            return None;
        };
        let start = |it: &PublicKey| Incarnation(std::array::from_fn(|at| it.0[at]));
        let listed = Vec::from_iter(readers.iter().map(start));
        (!listed.is_empty() && self.list_of(&listed) == *last).then_some(listed)
    }
}

impl Serialize for Reopening {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut written = self.clone();
        if !self.incarnations.is_empty() {
            written.successions.push(self.list_of(&self.incarnations));
        }
        Self::serialize(&written, serializer)
    }
}

impl<'de> Deserialize<'de> for Reopening {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut order = Self::deserialize(deserializer)?;
        if let Some(listed) = order.listed() {
            order.successions.pop();
            order.incarnations = listed;
        }
        Ok(order)
    }
}

/// The custodians as of a committed amendment, on the word of a box. It stands for all the amendments up to that one,
/// so that an order does not grow with their number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Of the amendment that appointed them. With the latest of any kind, a fork that a rollback abandoned would
    /// bring back custodians who were retired after it.
    pub serial: u32,
    pub custodians: Vec<PublicKey>,
    pub threshold: u8,
    pub proof: RosterProof,
}

impl Roster {
    pub(crate) fn of(in_force: &InForce, key: &[u8; 32]) -> Self {
        let mut roster = Self {
            serial: in_force.custodians_serial,
            custodians: in_force.charter.custodians.clone(),
            threshold: in_force.charter.threshold,
            proof: RosterProof([0; 32]),
        };
        roster.proof.0 = roster.mac(in_force.fleet, key).into();
        roster
    }

    /// The result compares in constant time.
    fn mac(&self, fleet: FleetId, key: &[u8; 32]) -> blake3::Hash {
        let fields = (fleet, self.serial, &self.custodians, self.threshold);
        blake3::keyed_hash(key, &crate::base::encode(&fields))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub order: T,
    pub signatures: Vec<(PublicKey, Signature)>,
}

pub type SignedOrder = Signed<Reopening>;

/// What custodians can sign.
pub trait Order: Serialize {
    /// Keeps a signature on one kind of order from passing for another.
    const PURPOSE: &str;

    fn digest(&self) -> [u8; 32] {
        blake3::derive_key(Self::PURPOSE, &crate::base::encode(&self))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    #[error("the order is for another fleet")]
    OtherFleet,
    #[error("the order needs the signatures of {0} different custodians")]
    TooFewSignatures(u8),
    #[error("each new custodian must sign the order too, which shows that their key is right")]
    NewKeyUnsigned,
    #[error("no box of this fleet gave the order's list of custodians; draft a new one")]
    ForgedRoster,
    #[error(
        "the order has opened the vault once, or another has, or the vault has gone on without it; draft a new one"
    )]
    Spent,
    #[error(
        "the order does not name this incarnation, or any that it hears: the boxes have started since, or were left out; draft a new one"
    )]
    NotNamed,
    #[error(
        "the order names no box, as in release 0.2.0; draft a new one with this release's `hushvault`"
    )]
    NamesNobody,
    #[error("the order names two boxes for one seat; draft a new one")]
    SeatTwice,
    #[error("the boxes chose an older copy or era than the order allows")]
    TooOld,
    #[error("this chip has promised no ballot of era {0}, or has accepted one")]
    NotPromised(u32),
    #[error("the standing permit is withdrawn or used up; the custodians must sign a reopening")]
    NoPermit,
    #[error(
        "only a fleet on TPMs can have a standing permit, since a stand-in cannot tell that it was put back"
    )]
    PermitNeedsTpms,
    #[error("the order skips eras: it must follow one that a chip has reached; draft a new one")]
    SkipsEras,
    #[error(
        "this chip has acknowledged more of log {0} than the order's copy holds; find a fresher disk"
    )]
    MarkAhead(usize),
    #[error(
        "this chip has acknowledged another history of log {0} than the order's copy, so machines were restored from images"
    )]
    OtherOpening(usize),
    #[error(
        "this box's ledger has entries of log {0} that the order's copy lacks; find a fresher disk"
    )]
    LedgerAhead(usize),
    #[error(
        "too few of these chips have a say: some are retired, or not yet swapped in; start more boxes"
    )]
    Uncounted,
    #[error("the next amendment must have serial {0}; propose it again")]
    OutOfTurn(u32),
    #[error("the amendment has expired; propose it again")]
    Expired,
    #[error("a new chip needs a seat that exists, and must never have held one")]
    BadChip,
    #[error("format {0} is in force, and an order can switch on only the next")]
    NotNextFormat(u16),
    #[error("this box's release does not know format {0}; upgrade the boxes first")]
    UnknownFormat(u16),
    #[error(
        "this chip has lost its marks, and has no say in a reopening until it has served again"
    )]
    MarksLost,
    #[error(
        "this chip lost power with no warning, or is a copy, and takes only an order that gives up exactness"
    )]
    MarksInexact,
    #[error("this fleet's chips are stand-in files, which cannot tell one release from another")]
    NoTpms,
    #[error(
        "the least version cannot fall, and one of the releases that are approved now must stay"
    )]
    BadReleases,
    #[error(transparent)]
    BadCharter(#[from] BadCharter),
    #[error(transparent)]
    BadEdition(#[from] BadEdition),
    #[error(transparent)]
    BadTarget(#[from] BadTarget),
    #[error(
        "too few running chips would keep their seats; check the seat, and let earlier new chips take theirs"
    )]
    TooManyNewChips,
    #[error(
        "too few other boxes show a vote and reach each other, so retiring that chip would close the vault; check the seat, and mend the others first"
    )]
    TooFewVotes,
    #[error(
        "too few of the boxes that stay have shown that they hold every record; wait until `fleet status` shows them ready, and finish any upgrade"
    )]
    TooFewCopies,
    #[error(
        "that box may have the last copy of some records, which only its own chip opens; start it again, or order `rotate` to give that copy up for good, and then draft this order again"
    )]
    MayHaveTheLastCopy,
    #[error("only a box that is ready takes an amendment; try another, or reopen the vault first")]
    NotReady,
}

impl Order for Reopening {
    const PURPOSE: &str = "hushvault 2 reopening order";
}

impl Reopening {
    /// A box serves only once every log has a commit of its era. So after it has, no chips accept copies that fail this.
    ///
    /// The vault may also serve again in an earlier era. An order that gives up exactness must not be kept for a later
    /// day, so it lapses once every log has outgrown what the custodians were shown.
    pub fn is_spent_by(&self, logs: &[Position; LOGS]) -> bool {
        let mut ends = logs.iter().zip(&self.copies);
        ends.all(|(end, shown)| end.era() >= self.era || (self.inexact && end > shown))
    }

    /// Whether these copies have nothing beyond what the custodians were shown, but from the order's own eras.
    pub(crate) fn foresees(&self, copies: &[Position; LOGS]) -> bool {
        let mut ends = copies.iter().zip(&self.copies);
        ends.all(|(end, shown)| end <= shown || end.era() >= self.era)
    }

    /// Whether it covers a ballot for this era and these copies.
    pub(crate) fn allows(&self, era: u32, copies: &[Position; LOGS]) -> Result<(), OrderError> {
        if self.is_spent_by(copies) {
            return Err(OrderError::Spent);
        }
        if era < self.era || (0..LOGS).any(|log| copies[log] < self.copies[log]) {
            return Err(OrderError::TooOld);
        }
        Ok(())
    }
}

impl<T: Order> Signed<T> {
    /// Whether enough of the charter's custodians have signed.
    pub(crate) fn check(&self, charter: &Charter) -> Result<(), OrderError> {
        // Counting custodians rather than signatures keeps one signature, repeated, from passing as several.
        let signers = charter.custodians.iter().filter(|key| self.is_by(key));
        if signers.count() < charter.threshold.into() {
            return Err(OrderError::TooFewSignatures(charter.threshold));
        }
        Ok(())
    }

    /// Whether the custodians that this order appoints can give orders themselves. With mistyped or lost keys among
    /// them, nobody could reopen the vault after the next power cut.
    pub fn check_heirs(&self, before: &[PublicKey], after: &Charter) -> Result<(), OrderError> {
        let mut new = after.custodians.iter().filter(|key| !before.contains(key));
        if !new.all(|key| self.is_by(key)) {
            return Err(OrderError::NewKeyUnsigned);
        }
        self.check(after)
    }

    fn is_by(&self, custodian: &PublicKey) -> bool {
        let theirs = self.signatures.iter().find(|(key, _)| key == custodian);
        theirs.is_some_and(|(key, signature)| key.signed(&self.order.digest(), signature))
    }
}

impl SignedOrder {
    /// For whoever has all of log 0, which decides who is in office. A succession that it lacks was signed and never
    /// carried out, and gives its heirs no say.
    pub(crate) fn check_office(&self, in_force: &InForce) -> Result<(), OrderError> {
        self.check(&in_force.after(self.order.roster.as_ref(), &[]))
    }

    pub fn verify(&self, in_force: &InForce, roster_key: &[u8; 32]) -> Result<(), OrderError> {
        if self.order.fleet != in_force.fleet {
            return Err(OrderError::OtherFleet);
        }
        // Or two majorities of copied machines could each open on it.
        let named = &self.order.incarnations;
        if BTreeSet::from_iter(named.iter().map(|it| it.seat())).len() < named.len() {
            return Err(OrderError::SeatTwice);
        }
        if let Some(roster) = &self.order.roster
            && roster.mac(in_force.fleet, roster_key) != roster.proof.0
        {
            return Err(OrderError::ForgedRoster);
        }
        self.check(&in_force.after(self.order.roster.as_ref(), &self.order.successions))
    }
}
