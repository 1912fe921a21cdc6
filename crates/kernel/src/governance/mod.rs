//! Governance: who is in the fleet, who may give it orders, which secrets it has, and what its operators are told.
//!
//! The [`Charter`] is sealed in at founding and never read from a config file. Custodians change it by [`amendment`].

pub mod amendment;
pub mod ballot;
pub mod budget;
pub mod edition;
mod encoding;
pub mod epochs;
pub mod formats;
pub mod keys;
pub(crate) mod operator;
pub mod order;
pub mod permit;
pub mod releases;
pub mod seating;

use hushvault_protocol::GUESSES;
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::pepper::PepperFingerprint;
use hushvault_protocol::token::Issuers;
use serde::{Deserialize, Serialize};

use self::releases::TpmTerms;
use crate::base::Seat;
pub use crate::base::{PublicKey, Signature};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Charter {
    /// By seat. The founders' are sorted by site, and none is vacant.
    pub seats: Vec<SeatHolder>,
    pub custodians: Vec<PublicKey>,
    /// How many custodians must sign an order.
    pub threshold: u8,
    /// Whose tokens the boxes accept.
    pub issuers: Issuers,
    /// Wrong guesses for each account. A box founds no fleet with another limit than ten.
    pub guesses: u8,
    /// Wrong guesses for the whole fleet. It bounds the burst of an insider with tokens for everyone, and his pace.
    pub allowance: u64,
    /// How many accounts the fleet will delete on the word of a token. It bounds the same insider.
    pub deletions: u64,
    /// How many enrollments, changes and resets the fleet will store.
    pub writes: u64,
    pub stretching: Stretching,
    /// No amendment changes it. It must be there, if only as `null`, so that the founders choose.
    #[serde(deserialize_with = "Option::deserialize")]
    pub pepper: Option<PepperFingerprint>,
    /// How many facts close a block of the ledger. Every box must cut its blocks alike.
    pub block_facts: u32,
    /// The format that the fleet was founded in. [`amendment::InForce::format`] is the one to go by.
    #[serde(default = "formats::unstated")]
    pub format: u16,
    /// The fleet's seed is public, so that tools can write its disks. It protects nothing.
    // `fill` can then write accounts, where enrolling 600 million would take three and a half days, by arithmetic. It
    // is off because anyone can read such a fleet's keys. Only `fill` should set it. See journal/filling-a-fleet.md and
    // journal/no-way-out-of-a-chip.md.
    #[serde(default)]
    pub test_fleet: bool,
    /// A release made this charter, so no box that was built with `lab` serves the fleet.
    #[serde(default)]
    pub production: bool,
    /// The fleet's chips are TPMs. Without this they are stand-in files.
    // Only approved releases then get the secrets, a gain that was not measured. It is off because it has run only on
    // `swtpm`. Founders who have TPMs and a measured image set it with `--tpm-maker`. See journal/tpm-chip.md.
    #[serde(default)]
    pub tpm: Option<TpmTerms>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatHolder {
    pub site: u8,
    pub chip: PublicKey,
}

impl SeatHolder {
    /// In a seat that no chip has held yet. Any seat that has no vote has this site.
    pub const NOBODY: Self = Self {
        site: u8::MAX,
        chip: PublicKey([0; 32]),
    };

    pub fn is_vacant(&self) -> bool {
        self.site == Self::NOBODY.site
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the charter is not valid: {0}")]
pub struct BadCharter(&'static str);

/// Every custodian signs the charter before a box founds a fleet on it.
impl order::Order for Charter {
    const PURPOSE: &str = "hushvault 1 charter";
}

impl Charter {
    pub const BLOCK_FACTS: u32 = 2048;
    /// A 24th of the guesses that 600 million accounts have. A flood of a million accounts spends 10 million.
    pub const ALLOWANCE: u64 = 250_000_000;
    /// A 60th of 600 million accounts.
    pub const DELETIONS: u64 = 10_000_000;
    /// 600 million accounts, and three years of honest use.
    pub const WRITES: u64 = 750_000_000;

    /// For the founders'.
    pub fn validate(&self) -> Result<(), BadCharter> {
        let no_gaps = self
            .seats
            .windows(2)
            .all(|pair| pair[1].site.wrapping_sub(pair[0].site) <= 1);
        rule(
            (1..=255).contains(&self.seats.len()),
            "it needs 1 to 255 seats",
        )?;
        rule(
            self.seats[0].site == 0 && no_gaps,
            "seats must be sorted by site, from site 0, with no gap",
        )?;
        rule(
            distinct(self.seats.iter().map(|seat| &seat.chip)),
            "a chip can hold only one seat",
        )?;
        rule(
            formats::FORMATS.includes(self.format),
            "this release does not know its format",
        )?;
        self.validate_all_but_seats()
    }

    fn validate_all_but_seats(&self) -> Result<(), BadCharter> {
        rule(
            self.custodians.len() <= 32,
            "it can name at most 32 custodians",
        )?;
        rule(
            distinct(self.custodians.iter()),
            "a custodian is named twice",
        )?;
        rule(
            !self.custodians.iter().any(PublicKey::is_anyones),
            "a custodian's key is a placeholder",
        )?;
        let signers = 1..=self.custodians.len();
        rule(
            signers.contains(&self.threshold.into()),
            "the threshold must be from 1 to all custodians",
        )?;
        let approved = self.tpm.iter().all(|terms| terms.approvals.is_valid());
        rule(
            approved,
            "it must approve 1 to 4 releases, each once, and none of them below the least version",
        )?;
        rule(self.guesses == GUESSES, "the limit must be 10 guesses")?;
        rule(
            (1..=Self::BLOCK_FACTS).contains(&self.block_facts),
            "a block must have 1 to 2048 facts",
        )
    }

    /// How many seats have a vote.
    pub fn size(&self) -> usize {
        self.all_seats().count()
    }

    pub fn majority(&self) -> usize {
        self.size() / 2 + 1
    }

    pub fn seat_of(&self, chip: &PublicKey) -> Option<Seat> {
        self.seats
            .iter()
            .position(|seat| seat.chip == *chip)
            .map(|seat| seat as Seat)
    }

    pub fn site_of(&self, seat: Seat) -> Option<u8> {
        let holder = self.seats.get(usize::from(seat))?;
        (!holder.is_vacant()).then_some(holder.site)
    }

    /// Where a log should be led, so that no site leads them all.
    pub fn preferred_site(&self, log: usize) -> u8 {
        (log % self.sites()) as u8
    }

    pub fn sites(&self) -> usize {
        let sites = self.all_seats().filter_map(|seat| self.site_of(seat));
        usize::from(sites.max().unwrap_or(0)) + 1
    }

    /// Those that have a vote.
    pub fn all_seats(&self) -> impl Iterator<Item = Seat> + Clone {
        let numbered = (0..Seat::MAX).zip(&self.seats);
        numbered.filter_map(|(seat, holder)| (!holder.is_vacant()).then_some(seat))
    }
}

fn validate_readers(readers: &[PublicKey]) -> Result<(), BadCharter> {
    rule(
        readers.len() <= 8
            && distinct(readers.iter())
            && !readers.iter().any(PublicKey::is_anyones),
        "it can name at most 8 readers, each once, and no placeholder",
    )
}

fn rule(holds: bool, otherwise: &'static str) -> Result<(), BadCharter> {
    holds.then_some(()).ok_or(BadCharter(otherwise))
}

fn distinct<'a>(mut keys: impl Iterator<Item = &'a PublicKey>) -> bool {
    let mut seen = std::collections::BTreeSet::new();
    keys.all(|key| seen.insert(key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_custodian_that_anyone_can_sign_for_is_refused() {
        let one = std::array::from_fn(|at| u8::from(at == 0));
        let forged = Signature(std::array::from_fn(|at| u8::from(at == 0)));
        assert!(!PublicKey(one).signed(b"any order", &forged));

        let mut charter = crate::fixtures::context(3).situation.charter;
        assert_eq!(charter.validate(), Ok(()));
        for key in [one, [0; 32]] {
            charter.custodians = vec![PublicKey(key)];
            assert!(charter.validate().is_err());
        }
    }
}
