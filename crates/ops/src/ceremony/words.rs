//! Orders and statements in plain words. Every word comes from the bytes that are signed, so that whoever
//! carries a file cannot make it read one way and act another.

use std::fmt::{self, Display, Formatter};

use aws_lc_rs::digest::{SHA256, digest};
use hushvault_box::admin::Statement;
use hushvault_core::amendment::{Amendment, Provision};
use hushvault_core::charter::PublicKey;
use hushvault_core::edition::Edition;
use hushvault_core::order::Reopening;
use hushvault_core::releases::{Approvals, TpmTerms};
use hushvault_protocol::fleet::{Gateway, Stretching};
use hushvault_protocol::token::Issuers;

use super::{OrderFile, Paper};

/// Shows what it holds to a person.
pub struct Words<'a, T>(pub &'a T);

impl Display for Words<'_, OrderFile> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "Order {} for fleet {}",
            hex::encode(&self.0.digest()[..16]),
            self.0.fleet()
        )?;
        match &self.0.paper {
            Paper::Reopening(signed) => Words(&signed.order).fmt(f)?,
            Paper::Amendment(signed) => {
                writeln!(
                    f,
                    "{}{}",
                    Words(&signed.order),
                    caution(&signed.order.change)
                )?;
            }
        }
        let signers: Vec<_> = self
            .0
            .signatures()
            .into_iter()
            .map(|(key, _)| key)
            .collect();
        write!(
            f,
            "Signatures so far: {}\n{}",
            signers.len(),
            Words(&signers)
        )
    }
}

fn caution(change: &Provision) -> &'static str {
    match change {
        Provision::TopUp { .. } => {
            "Every ten of them can destroy one person's key. Find out what spent the last."
        }
        Provision::TopUpDeletions { .. } => {
            "Each can destroy one person's key. Check the last ones against the account service's own count."
        }
        Provision::WriteBudget { .. } => {
            "Each takes memory and disk on every box for good. Check that they have room."
        }
        Provision::Custodians { .. } => {
            "Anyone not listed loses their say for good. Confirm each key with its owner."
        }
        Provision::Issuers { .. } => {
            "Each can spend anyone's guesses. Confirm each key with the account service."
        }
        Provision::Releases(_) => {
            "Each can read the fleet's secrets, and could export them. Review its source, and rebuild it yourself."
        }
        Provision::FleetFile(_) => {
            "Phones that take it stop using any address not listed, and records keep its cost for life. Confirm \
             who owns each name, and that the slowest phone can afford the cost."
        }
        Provision::NewChip { .. } => {
            "That chip gets the fleet's secrets. Confirm its identity with the factory."
        }
    }
}

impl Display for Words<'_, Amendment> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "Amendment {}: ", self.0.serial)?;
        match &self.0.change {
            Provision::TopUp { guesses } => {
                writeln!(f, "allow {guesses} more wrong guesses, across the fleet.")
            }
            Provision::TopUpDeletions { deletions } => {
                writeln!(f, "allow {deletions} more deletions, across the fleet.")
            }
            Provision::WriteBudget { writes } => {
                writeln!(
                    f,
                    "allow {writes} enrollments and changes in all, counted from the founding."
                )
            }
            Provision::Custodians {
                custodians,
                threshold,
            } => {
                let all = custodians.len();
                write!(
                    f,
                    "from now on, orders need {threshold} of these {all} custodians.\n{}",
                    Words(custodians)
                )
            }
            Provision::Issuers { issuers } => {
                write!(
                    f,
                    "from now on, accept tokens from these issuers only.\n{}",
                    Words(issuers)
                )
            }
            Provision::Releases(approvals) => write!(f, "from now on, {}", Words(approvals)),
            Provision::FleetFile(edition) => {
                write!(f, "give phones a new fleet file.\n{}", Words(edition))
            }
            Provision::NewChip { seat, chip } => {
                writeln!(
                    f,
                    "retire the chip in seat {seat} for good, and give the seat to\n  {chip}"
                )
            }
        }
    }
}

impl Display for Words<'_, Edition> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Edition {
            stretching:
                Stretching {
                    memory_kib,
                    passes,
                    lanes,
                },
            sites,
            nearest,
            gateway_roots,
        } = self.0;
        writeln!(
            f,
            "  Argon2id for new records: {memory_kib} KiB, {passes} passes, {lanes} lanes"
        )?;
        for (site, addresses) in sites.iter().enumerate() {
            addresses
                .iter()
                .try_for_each(|address| writeln!(f, "  site {site}: {}", Words(address)))?;
        }
        nearest
            .iter()
            .try_for_each(|address| writeln!(f, "  nearest: {}", Words(address)))?;
        match gateway_roots
            .as_ref()
            .map(|pem| hex::encode(digest(&SHA256, pem.as_bytes())))
        {
            Some(digest) => writeln!(
                f,
                "  certificates under the PEM file with the SHA-256 digest {digest}"
            ),
            None => writeln!(f, "  certificates under the web's usual roots"),
        }
    }
}

/// Escaped, since an order is shown before any box has checked it.
impl Display for Words<'_, Gateway> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.url.escape_default())?;
        if !self.0.addresses.is_empty() {
            write!(f, " at {:?}", self.0.addresses)?;
        }
        self.0
            .datagrams
            .iter()
            .try_for_each(|address| write!(f, ", datagrams to {}", address.escape_default()))
    }
}

impl Display for Words<'_, Reopening> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Reopening {
            era,
            incarnations,
            copies,
            successions,
            ..
        } = self.0;
        let seats: Vec<_> = incarnations.iter().map(|one| one.seat()).collect();
        writeln!(
            f,
            "Reopen the vault in era {era}, with the {} boxes in seats {seats:?}.",
            seats.len()
        )?;
        for (log, copy) in copies.iter().enumerate() {
            writeln!(
                f,
                "  log {log} goes on from entry {}, written in era {}",
                copy.index,
                copy.term >> 32
            )?;
        }
        for signed in successions {
            write!(f, "It relies on {}", Words(&signed.order))?;
        }
        writeln!(
            f,
            "Sign only if you know why the vault closed, and that no machine was restored from an image."
        )
    }
}

impl Display for Words<'_, Statement> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Statement {
            nonce,
            in_force,
            era,
            enrollments,
            wrong_guesses,
            lockouts,
            allowance_spent,
            ..
        } = self.0;
        let charter = &in_force.charter;
        writeln!(
            f,
            "Fleet {} signed this, for the nonce {nonce:?}.",
            in_force.fleet
        )?;
        writeln!(
            f,
            "Totals: {enrollments} enrollments, {wrong_guesses} wrong guesses, {lockouts} lockouts."
        )?;
        writeln!(
            f,
            "Allowance: {allowance_spent} of {} spent.",
            charter.allowance
        )?;
        writeln!(
            f,
            "Deletions: {} of {} made.",
            self.0.deletions, charter.deletions
        )?;
        writeln!(
            f,
            "Writes: {} of {} made.",
            self.0.writes,
            self.0.in_force.write_budget()
        )?;
        writeln!(f, "Last reopened in era {era}.")?;
        match charter.pepper {
            Some(fingerprint) => {
                writeln!(f, "The pepper secret has the fingerprint {fingerprint}.")?
            }
            None => writeln!(
                f,
                "There is no pepper: whoever breaks one box can test passwords."
            )?,
        }
        match &charter.tpm {
            None => writeln!(
                f,
                "The chips are stand-in files: whoever is root on one host has the secrets."
            )?,
            Some(terms) => Words(terms).fmt(f)?,
        }
        write!(
            f,
            "Orders need {} of these custodians:\n{}",
            charter.threshold,
            Words(&charter.custodians)
        )?;
        write!(
            f,
            "Tokens come from these issuers:\n{}",
            Words(&charter.issuers)
        )?;
        writeln!(f, "Seats:")?;
        for (seat, holder) in charter.all_seats().zip(&charter.seats) {
            let note = if in_force.changing_hands.contains(&seat) {
                ", not yet swapped in"
            } else {
                ""
            };
            writeln!(
                f,
                "  {seat:>3}, site {}: {}{note}",
                holder.site, holder.chip
            )?;
        }
        writeln!(f, "Amendments carried out: {}", in_force.serial())?;
        in_force
            .amendments
            .iter()
            .try_for_each(|signed| Words(&signed.order).fmt(f))
    }
}

impl Display for Words<'_, TpmTerms> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "The chips are TPMs: each reopening may have undone the hours before it, wrong guesses included."
        )?;
        writeln!(
            f,
            "Their makers' roots are the PEM files with these SHA-256 digests:"
        )?;
        for maker in &self.0.makers {
            writeln!(f, "  {}", hex::encode(digest(&SHA256, maker.as_bytes())))?;
        }
        write!(f, "Of all programs, {}", Words(&self.0.approvals))
    }
}

impl Display for Words<'_, Approvals> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Approvals {
            least_version,
            releases,
        } = self.0;
        writeln!(
            f,
            "only these releases may hold the secrets, and never one below version {least_version}:"
        )?;
        releases
            .iter()
            .try_for_each(|it| writeln!(f, "  version {}: {}", it.version, it.measurement))
    }
}

impl Display for Words<'_, Issuers> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.0.keys().try_for_each(|key| writeln!(f, "  {key}"))
    }
}

impl Display for Words<'_, Vec<PublicKey>> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|key| writeln!(f, "  {key}"))
    }
}
