//! Orders that change the seats: drafting one, what it would come to, and how far it has got.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hushvault_kernel::amendment::{Amendment, InForce};
use hushvault_kernel::governance::{PublicKey, SeatHolder};
use hushvault_kernel::seating::Target;
use hushvault_kernel::{Seat, Status};
use serde::Serialize;

use super::warnings::vital_sites;
use crate::admin::{Admins, one_for_each_seat};

pub(super) const GLANCE: Duration = Duration::from_millis(250);

/// A target in the making.
pub struct Reseating {
    pub target: Target,
    in_force: InForce,
}

impl Reseating {
    /// It begins as the last target, or else as the seats that are in force. A step that has begun cannot be cancelled.
    pub async fn of(admins: &Admins, from_here: bool) -> Result<Self> {
        let in_force = in_force(admins).await?;
        let target = match from_here {
            true => Target::of(&in_force.after_its_step().charter),
            false => in_force.target.clone(),
        };
        Ok(Self { target, in_force })
    }

    pub fn add(&mut self, seat: Seat, holder: SeatHolder) -> Result<()> {
        ensure!(
            self.target.get(seat).is_none(),
            "seat {seat} is taken; choose a vacant one, or replace its chip"
        );
        let (seats, at) = (&mut self.target.0, usize::from(seat));
        seats.resize(seats.len().max(at + 1), None);
        seats[at] = Some(holder);
        Ok(())
    }

    pub fn holder(&mut self, seat: Seat) -> Result<&mut SeatHolder> {
        let holder = self.target.0.get_mut(usize::from(seat));
        (holder.and_then(Option::as_mut))
            .with_context(|| format!("seat {seat} is vacant, or is to be removed already"))
    }

    pub fn replace(&mut self, seat: Seat, chip: PublicKey) -> Result<()> {
        let has_it = |seats: &Target| seats.get(seat).is_some_and(|it| it.chip == chip);
        ensure!(
            !has_it(&self.in_force.target) || !has_it(&Target::of(&self.in_force.charter)),
            "seat {seat} has that chip already; if its HOST.chip was left behind, remove that file and propose again"
        );
        self.holder(seat)?.chip = chip;
        Ok(())
    }

    pub fn remove(&mut self, seat: Seat) -> Result<()> {
        // A seat that was still to come has gone with the last target.
        if self.in_force.target.get(seat).is_some()
            && self.in_force.charter.site_of(seat).is_none()
            && self.target.get(seat).is_none()
        {
            return Ok(());
        }
        self.holder(seat)?;
        self.target.0[usize::from(seat)] = None;
        Ok(())
    }
}

/// What is left to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Progress {
    pub to_add: Vec<Seat>,
    pub to_remove: Vec<Seat>,
    /// They keep their old chips for now.
    pub to_replace: Vec<Seat>,
    /// Their old chips are retired, and the new ones have no vote yet.
    pub catching_up: Vec<Seat>,
    /// The one to be added or removed first.
    pub next: Option<Seat>,
}

impl Progress {
    /// None once the fleet is at its target.
    pub fn of(in_force: &InForce) -> Option<Self> {
        let counts = |seat: &Seat| in_force.charter.site_of(*seat).is_some();
        let stays = |seat: &Seat| counts(seat) && !in_force.going().any(|it| it == *seat);
        let progress = Self {
            to_add: in_force.coming().map(|(seat, _)| seat).collect(),
            to_remove: in_force.going().collect(),
            to_replace: in_force.awaited().filter(counts).collect(),
            catching_up: (in_force.changing_hands.iter().copied().filter(stays)).collect(),
            next: in_force.next_step(),
        };
        let is_open = progress.has_more_to_begin() || !progress.catching_up.is_empty();
        is_open.then_some(progress)
    }

    pub(super) fn has_more_to_begin(&self) -> bool {
        self.next.is_some() || !self.to_replace.is_empty()
    }
}

impl Display for Progress {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let lists = [
            (&self.to_add, "to add"),
            (&self.to_remove, "to remove"),
            (&self.to_replace, "waiting for their new chips"),
            (&self.catching_up, "catching up on new chips"),
        ];
        let words = (lists.iter().filter(|(seats, _)| !seats.is_empty()))
            .map(|(seats, what)| format!("{what}: {}", spans(seats)));
        write!(f, "Seats {}.", Vec::from_iter(words).join("; "))?;
        (self.next.iter()).try_for_each(|seat| write!(f, " The next is seat {seat}."))
    }
}

/// Such as `3-8, 12`.
fn spans(seats: &[Seat]) -> String {
    let spans = seats.chunk_by(|one, next| one.checked_add(1) == Some(*next));
    let words = spans.map(|span| match span {
        [first, .., last] => format!("{first}-{last}"),
        _ => span[0].to_string(),
    });
    Vec::from_iter(words).join(", ")
}

/// What a signer is told of an order, from the fleet's own reports.
pub struct Outlook {
    before: InForce,
    /// Just after the amendment.
    after: InForce,
    /// The seats that keep their chips, and whose boxes have not signed that they are ready and whole.
    down: Vec<Seat>,
}

impl Outlook {
    /// Fails for an order that the boxes would refuse, or could not finish.
    pub(super) fn of(order: &Amendment, before: &InForce, witnesses: Vec<Status>) -> Result<Self> {
        let after = before.preview(order)?;
        after.target.check_returns(before)?;
        ensure!(after.target != before.target, "the order changes no seat");
        let mut sound = one_for_each_seat(witnesses);
        sound.retain(|it| it.ready && it.whole && before.counts(it.incarnation.tenure()));
        let is_sound = |seat: &Seat| sound.iter().any(|it| it.incarnation.seat() == *seat);
        ensure!(
            sound.len() >= before.charter.majority(),
            "too few boxes have signed that they are ready; give every box's admin address, and mend the fleet first"
        );
        let kept = (after.charter.all_seats()).filter(|seat| {
            after.target.get(*seat).is_some() && !after.awaited().any(|it| it == *seat)
        });
        let down = Vec::from_iter(kept.filter(|seat| !is_sound(seat)));
        ensure!(
            down.len() <= losses(after.target.iter().count()),
            "seats {} stay and are not ready, so the new fleet would have no majority; mend, replace or remove them",
            spans(&down)
        );
        let before = before.clone();
        Ok(Self {
            before,
            after,
            down,
        })
    }

    pub(super) fn warnings(&self) -> Vec<String> {
        let (now, then) = (self.before.charter.size(), self.after.target.iter().count());
        let mut warnings = Vec::new();
        if losses(then) < losses(now) {
            let (now, then) = (losses(now), losses(then));
            warnings.push(format!(
                "the fleet survives the loss of {now} boxes now, and then of only {then}"
            ));
        }
        for on_the_way in std::iter::successors(self.after.stepped(), InForce::stepped) {
            let is_new = |site: &u8| !vital_sites(&self.before.charter).any(|it| it == *site);
            if let Some(site) = vital_sites(&on_the_way.charter).find(is_new) {
                warnings.push(format!(
                    "on the way, site {site} has half the seats for a moment"
                ));
                break;
            }
        }
        warnings
    }
}

impl Display for Outlook {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (before, after) = (&self.before, &self.after);
        if let Some(progress) = Progress::of(after) {
            writeln!(f, "{progress}")?;
        }
        for (seat, SeatHolder { site, .. }) in after.target.iter() {
            if let Some(old) = before.charter.site_of(seat).filter(|old| *old != site) {
                writeln!(f, "Seat {seat} moves from site {old} to site {site}.")?;
            }
        }
        let sites = Vec::from_iter(after.target.sites().into_values());
        let (now, then) = (before.charter.size(), sites.iter().sum());
        writeln!(
            f,
            "The fleet has {now} seats, and will have {then}: {sites:?} by site. Any {} will be a majority.",
            then - losses(then)
        )?;
        write!(f, "It will survive the loss of any {} boxes", losses(then))?;
        match losses(then).checked_sub(sites.into_iter().max().unwrap_or(0)) {
            Some(more) => writeln!(f, ", such as any site and {more} more.")?,
            None => writeln!(f, ", but not of its largest site.")?,
        }
        match &self.down[..] {
            [] => Ok(()),
            down => writeln!(
                f,
                "These seats are lost already, or not ready: {}.",
                spans(down)
            ),
        }
    }
}

/// How many boxes a fleet of this size can lose.
fn losses(seats: usize) -> usize {
    seats.saturating_sub(1) / 2
}

/// Returns once the fleet is at the target that it had at this serial. Fails once it has another, or has come no nearer for so long.
pub async fn await_seats(
    admins: &Admins,
    (serial, target): (u32, &Target),
    patience: Duration,
    show: impl Fn(&Progress),
) -> Result<()> {
    let (mut last, mut since): (Option<InForce>, _) = (None, Instant::now());
    loop {
        // A box that is behind may be the only one to answer.
        let heard = in_force(admins)
            .await
            .ok()
            .filter(|it| it.serial() >= serial);
        let is_news = |new: &InForce| last.iter().all(|old| old.revision < new.revision);
        if let Some(new) = heard.filter(is_news) {
            ensure!(
                new.target == *target,
                "a later order on the seats has replaced this one, which may be unfinished. Stop no machine for its sake: \
                 `hushvault fleet status` shows the seats"
            );
            let Some(progress) = Progress::of(&new) else {
                return Ok(());
            };
            if last.as_ref().and_then(Progress::of).as_ref() != Some(&progress) {
                show(&progress);
            }
            (last, since) = (Some(new), Instant::now());
        }
        ensure!(
            since.elapsed() < patience,
            "the seats have not changed for {patience:?}, and `hushvault fleet status` shows why. The order stays in \
             force, and goes on by itself"
        );
        tokio::time::sleep(GLANCE).await;
    }
}

pub(super) async fn in_force(admins: &Admins) -> Result<InForce> {
    let latest = admins.current_report().await?;
    Ok(latest.context(super::papers::NO_BOX)?.1.status.in_force)
}
