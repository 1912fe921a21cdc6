//! Orders and statements in plain words. Every word comes from the bytes that are signed, so that whoever
//! carries a file cannot make it read one way and act another.

use std::fmt::{self, Display, Formatter};

use aws_lc_rs::digest::{SHA256, digest};
use hushvault_kernel::Seat;
use hushvault_kernel::amendment::{Amendment, Provision};
use hushvault_kernel::budget::Budget;
use hushvault_kernel::edition::Edition;
use hushvault_kernel::governance::{Charter, PublicKey, SeatHolder};
use hushvault_kernel::order::{Reopening, Signed};
use hushvault_kernel::releases::{Approvals, TpmTerms};
use hushvault_kernel::tuning::{PERMIT_REST, PERMIT_USES_IN_A_ROW};
use hushvault_platform::Report;
use hushvault_protocol::fleet::{Gateway, Stretching};
use hushvault_protocol::token::Issuers;

use super::{KeyKind, Paper, Progress, Review, Rotation, Statement, warnings};

/// Shows what it holds to a person.
pub struct Words<'a, T>(pub &'a T);

impl Display for Words<'_, Review<'_>> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Review {
            file,
            custodians,
            warnings,
            outlook,
            new_chips,
        } = self.0;
        match file.fleet() {
            Some(fleet) => writeln!(f, "Order {} for fleet {fleet}", file.id())?,
            None => writeln!(f, "Charter {} for a new fleet", file.id())?,
        }
        match &file.paper {
            Paper::Charter(Signed { order, .. }) => writeln!(
                f,
                "Allow {} wrong guesses, {} deletions and {} writes, across the fleet.\n\
                 The wrong guesses come back in every three hours of service.\n{}\
                 Every custodian must sign. Confirm each key with its owner.",
                order.allowance,
                order.deletions,
                order.writes,
                Words(order)
            )?,
            Paper::Reopening(Signed { order, .. }) => Words(order).fmt(f)?,
            Paper::Former(Signed { order, .. }) => Words(&order.terms()).fmt(f)?,
            Paper::Amendment(Signed { order, .. }) => {
                let caution = match new_chips {
                    Some(_) => {
                        "Each new chip gets the fleet's secrets. Confirm where it stands, and attest it."
                    }
                    None => caution(&order.change),
                };
                writeln!(f, "{}{caution}", Words(order))?
            }
        }
        outlook.iter().try_for_each(|it| it.fmt(f))?;
        // Anyone can add signatures of their own, and so scroll the order's words off the screen.
        let mut signers = Vec::from_iter(file.signatures().into_iter().map(|(key, _)| key));
        signers.retain(|key| custodians.contains(key));
        signers.sort();
        signers.dedup();
        write!(
            f,
            "Signatures so far: {}\n{}",
            signers.len(),
            Words(&signers)
        )?;
        warn(f, warnings)
    }
}

fn warn(f: &mut Formatter<'_>, warnings: &[String]) -> fmt::Result {
    warnings
        .iter()
        .try_for_each(|warning| writeln!(f, "Warning: {warning}."))
}

fn list_readers(f: &mut Formatter<'_>, readers: &[PublicKey]) -> fmt::Result {
    (readers.iter()).try_for_each(|key| writeln!(f, "  {}", KeyKind::Reader.print(&key.0)))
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
        Provision::Format { .. } => {
            "No box can then go back to a release that does not know it. Check that the new release has served well."
        }
        Provision::StandingPermit { granted: true } => {
            "It undoes nothing. But nobody will have to ask why the fleet stopped, so see that someone looks into each alert."
        }
        Provision::StandingPermit { granted: false } => {
            "A closed vault will then wait for the custodians, at any hour."
        }
        Provision::Custodians { .. } => {
            "Anyone not listed loses their say for good. Confirm each key with its owner. Every new custodian must sign \
             too, and as many of this list as it needs."
        }
        Provision::Issuers { .. } => {
            "Each can spend anyone's guesses. Confirm each key with the account service."
        }
        Provision::Readers { .. } => {
            "Each can see who enrolls, mistypes and recovers, and when. Confirm each key with the account service."
        }
        Provision::Releases(_) => {
            "Each can read the fleet's secrets, and could export them. Review its source, and rebuild it yourself."
        }
        Provision::FleetFile(_) => {
            "Phones that take it stop using any address not listed, and records keep its cost for life. Confirm \
             who owns each name, and that the slowest phone can afford the cost."
        }
        Provision::Predecessor(it) if it.is_gone => {
            "Whoever has not moved can then enroll with ten new guesses. Check that its locks were handed on."
        }
        Provision::Successor { .. } => {
            "Tokens with the scope `move` can then send names away for good. Compare its id with its own statement."
        }
        Provision::Predecessor(_) => {
            "Its word can lock any name that has no record here. Compare its id and root with its own statement."
        }
        Provision::Rotate => {
            "Every box rewrites its disk. Copies of the disks as they are now can then never be read or restored."
        }
        Provision::Seats(_) => {
            "Each new chip gets the fleet's secrets. Confirm where it stands, and a stand-in's identity with the factory."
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
                    "allow {writes} enrollments and changes in all, counted from the founding, and one and a half times as many for accounts past their eighth."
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
            Provision::Readers { readers } if readers.is_empty() => {
                writeln!(f, "from now on, show the events to nobody.")
            }
            Provision::Readers { readers } => {
                writeln!(f, "from now on, show the events to these readers only.")?;
                list_readers(f, readers)
            }
            Provision::Format { format } => {
                writeln!(f, "switch the fleet to format {format}, for good.")
            }
            Provision::StandingPermit { granted: true } => writeln!(
                f,
                "let the vault reopen itself whenever a majority of its chips are exact: {PERMIT_USES_IN_A_ROW} times in \
                 a row, and once more for every {} hours without.",
                PERMIT_REST.as_secs() / 3600
            ),
            Provision::StandingPermit { granted: false } => {
                writeln!(f, "withdraw the standing permit.")
            }
            Provision::Successor { fleet } => {
                writeln!(f, "let accounts move to this fleet.\n  fleet {fleet}")
            }
            Provision::Predecessor(it) => {
                let terms = match it.is_gone {
                    true => "it is gone, so a name needs no count from it",
                    false => "no name enrolls here without its count from there",
                };
                let (fleet, root) = (it.from.fleet, it.from.root);
                writeln!(f, "take accounts from this fleet only; {terms}.")?;
                writeln!(f, "  fleet {fleet}\n  root {root}")
            }
            Provision::Rotate => writeln!(
                f,
                "begin a new epoch, and erase the keys of the earlier ones."
            ),
            Provision::Releases(approvals) => write!(f, "from now on, {}", Words(approvals)),
            Provision::FleetFile(edition) => {
                write!(f, "give phones a new fleet file.\n{}", Words(edition))
            }
            Provision::Seats(target) => {
                writeln!(f, "go, seat by seat, to these seats and no others.")?;
                target.iter().try_for_each(|it| Words(&it).fmt(f))
            }
            Provision::NewChip { seat, chip } => {
                writeln!(
                    f,
                    "retire the chip in seat {seat} for good, and give the seat to\n  {}",
                    KeyKind::Chip.print(&chip.0)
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
            copies,
            incarnations,
            without,
            inexact,
            successions,
            roster,
            // The first line has the fleet, and a false proof draws a warning.
            fleet: _,
            previous: _,
        } = self.0;
        // These come first, since their number is the proposer's choice.
        for signed in successions {
            write!(f, "It relies on {}", Words(&signed.order))?;
        }
        if let Some(roster) = roster.as_ref().filter(|roster| roster.serial > 0) {
            writeln!(
                f,
                "It relies on the custodians of amendment {}.",
                roster.serial
            )?;
        }
        writeln!(
            f,
            "Reopen the vault once, in era {era} or later, if enough of boxes {:?} do not restart meanwhile.",
            Vec::from_iter(incarnations.iter().map(|it| it.seat()))
        )?;
        if !without.is_empty() {
            writeln!(f, "Leave out the boxes in seats {without:?}.")?;
        }
        for (log, copy) in copies.iter().enumerate() {
            writeln!(
                f,
                "  log {log} goes on from entry {}, written in era {}, or from a later one",
                copy.index,
                copy.era()
            )?;
        }
        if *inexact {
            writeln!(f, "THIS ORDER GIVES UP EXACTNESS.")?;
        }
        writeln!(
            f,
            "Sign only if you know why the vault closed, and that no machine was restored from an image."
        )
    }
}

impl Display for Words<'_, Statement> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Report {
            question,
            status,
            amendments,
            ..
        } = self.0.report();
        let in_force = &status.in_force;
        let charter = &in_force.charter;
        writeln!(
            f,
            "Fleet {} signed this, for the nonce {:?}.",
            in_force.fleet, question.nonce
        )?;
        writeln!(
            f,
            "Totals: {} enrollments, {} wrong guesses, {} lockouts.",
            status.total(|log| log.enrollments),
            status.total(|log| log.wrong_guesses),
            status.total(|log| log.lockouts)
        )?;
        for budget in Budget::ALL {
            let (name, verb) = match budget {
                Budget::Allowance => ("Allowance", "spent"),
                Budget::Deletions => ("Deletions", "made"),
                Budget::Writes => ("Writes", "made"),
                Budget::ExtraWrites => ("Extra writes", "made"),
            };
            let spent = status.spent(budget);
            writeln!(f, "{name}: {spent} of {} {verb}.", charter.granted(budget))?;
        }
        if let earlier @ 1.. = status.total(|log| log.refilled_deletions) {
            writeln!(
                f,
                "Earlier deletions, which time has given back to their budget: {earlier}."
            )?;
        }
        writeln!(f, "Last reopened in era {}.", status.era)?;
        let count = status.inexact_reopenings;
        writeln!(f, "Reopenings that gave up exactness: {count}")?;
        if charter.tpm.is_some() {
            let permit = in_force.permit;
            writeln!(f, "Reopenings under the standing permit: {}", permit.uses)?;
            match permit.is_granted {
                true => writeln!(
                    f,
                    "That permit is in force, for {} more in a row.",
                    permit.left()
                )?,
                false => writeln!(f, "No such permit is in force.")?,
            }
        }
        writeln!(f, "{}", Rotation::of(status))?;
        Words(charter).fmt(f)?;
        if !in_force.readers.is_empty() {
            writeln!(f, "Readers of the events:")?;
            list_readers(f, &in_force.readers)?;
        }
        if let Some(progress) = Progress::of(in_force).filter(Progress::has_more_to_begin) {
            writeln!(f, "{progress}")?;
        }
        for seat in in_force
            .changing_hands
            .iter()
            .filter(|it| in_force.is_wanted(**it))
        {
            writeln!(f, "The chip in seat {seat} is not yet swapped in.")?;
        }
        writeln!(f, "Amendments carried out: {}", in_force.serial())?;
        // Whoever fetches a statement chooses where its list begins, so the reader is told of every gap.
        let left_out = |f: &mut Formatter<'_>, after: u32, last: u32| {
            if after >= last {
                return Ok(());
            }
            writeln!(
                f,
                "Amendments {} to {last} are not listed here. Fetch a statement with `--after {after}`.",
                after + 1
            )
        };
        let mut listed = 0;
        for Signed { order, .. } in amendments {
            left_out(f, listed, order.serial.saturating_sub(1))?;
            Words(order).fmt(f)?;
            listed = order.serial;
        }
        left_out(f, listed, in_force.serial())?;
        warn(f, &warnings::of_charter(charter))
    }
}

/// All but the budgets, which a statement shows beside what is spent.
impl Display for Words<'_, Charter> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let charter = self.0;
        let Stretching {
            memory_kib,
            passes,
            lanes,
        } = charter.stretching;
        writeln!(f, "Each account has {} wrong guesses.", charter.guesses)?;
        if charter.block_facts != Charter::BLOCK_FACTS {
            writeln!(
                f,
                "A block of the ledger has {} facts, and not the usual {}.",
                charter.block_facts,
                Charter::BLOCK_FACTS
            )?;
        }
        writeln!(
            f,
            "Passwords are stretched by Argon2id, with at least {memory_kib} KiB, {passes} passes, in {lanes} lanes."
        )?;
        match charter.pepper {
            Some(fingerprint) => {
                let fingerprint = KeyKind::Pepper.print(&fingerprint.0);
                writeln!(f, "The pepper secret has the fingerprint {fingerprint}.")?
            }
            None => writeln!(
                f,
                "There is no pepper: whoever breaks one box can test passwords."
            )?,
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
        for seat in charter.all_seats() {
            Words(&(seat, charter.seats[usize::from(seat)])).fmt(f)?;
        }
        if !charter.production {
            writeln!(
                f,
                "Boxes that were built for tests, with `lab`, can serve this fleet."
            )?;
        }
        // This comes last, or the seats would scroll it off the signer's screen.
        match &charter.tpm {
            None => writeln!(
                f,
                "THIS FLEET HAS NO SECURE HARDWARE.\n\
                 The chips are stand-in files: whoever is root on one host has the secrets."
            ),
            Some(terms) => Words(terms).fmt(f),
        }
    }
}

impl Display for Words<'_, (Seat, SeatHolder)> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (seat, SeatHolder { site, chip }) = self.0;
        writeln!(
            f,
            "  {seat:>3}, site {site}: {}",
            KeyKind::Chip.print(&chip.0)
        )
    }
}

impl Display for Words<'_, TpmTerms> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "The chips are TPMs: a reopening undoes nothing, unless it gives up exactness. Then it may undo 25 minutes of service."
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
        self.0
            .keys()
            .try_for_each(|key| writeln!(f, "  {}", KeyKind::Issuer.print(&key.0)))
    }
}

/// Custodians.
impl Display for Words<'_, Vec<PublicKey>> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.0
            .iter()
            .try_for_each(|key| writeln!(f, "  {}", KeyKind::Custodian.print(&key.0)))
    }
}
