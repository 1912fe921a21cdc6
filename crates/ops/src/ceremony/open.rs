//! Opening a vault: watch the boxes, and give an order only once it is plain that they need one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use hushvault_kernel::amendment::InForce;
use hushvault_kernel::governance::Charter;
use hushvault_kernel::order::{Incarnation, Reopening, SignedOrder};
use hushvault_kernel::{LOGS, Seat, Status};

use super::draft::is_catching_up;
use super::draft::{check_copies, check_history};
use super::{
    Custodian, StaysClosed, check_commits, draft, era_to_follow, has_seated_majority,
    latest_in_force, sign, warnings,
};
use crate::admin::{AdminError, Admins, one_for_each_seat};

const GLANCE: Duration = Duration::from_millis(100);
/// A refused connection may be a box that is being started at this moment.
const WAIT_FOR_DOWN: Duration = Duration::from_secs(3);
/// A silent box may be a seated one that is merely busy.
const WAIT_FOR_SILENT: Duration = Duration::from_secs(10);
/// A box that is loading may hold the freshest copy.
const WAIT_FOR_STARTING: Duration = Duration::from_secs(60);
/// A seated majority can be stuck: an unfinished swap needs a majority of the old voters as well.
pub(super) const WAIT_FOR_LEADERS: Duration = Duration::from_secs(30);
/// The order's copies may be lost, and a new draft can do without them. This doubles with each.
const WAIT_FOR_FIRST_ORDER: Duration = Duration::from_secs(15);

pub(super) const ADVICE_ON_COPIES: &str = "check that the boxes reach each other, and watch `hushvault fleet status`. If \
    a box that is cut off alone has the freshest copy, mend it, or draft anew with `--without SEAT`";

pub struct Ceremony {
    /// As at founding. It holds until a box reports a later one.
    pub charter: Charter,
    pub admins: Admins,
    /// Seats that no order is to name.
    pub without: BTreeSet<Seat>,
    /// Those who are present. They sign whatever is drafted.
    pub custodians: Vec<Custodian>,
    /// Hosts can hide that the vault opened, guess, roll it back and ask again. Only a lab lets them go on unasked.
    // It spares a lab a second run, which was not measured. It is off with real keys, since each era could be ten more
    // guesses. Only a lab's folder turns it on. See journal/eight-holes-again.md.
    pub signs_for_many_eras: bool,
    /// An order may leave out a box that has a longer copy than it names, or leave the history that most boxes have.
    // It opens a vault that one box would keep closed, which was not measured. It is off because it can discard a
    // commit if chips were put back. `--despite-warnings` turns it on, and so do the lab's faults, which restore no
    // chip. See journal/bugs/reopening-ignores-survivors.md.
    pub discards_longer_copies: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opened {
    /// The vault was serving, or came back by itself.
    WithoutOrder,
    ByOrder {
        era: u32,
    },
}

impl Ceremony {
    /// Leaves room to give the reason within two minutes.
    pub const PATIENCE: Duration = Duration::from_secs(100);

    /// Returns once a majority serves. The error says why the vault stays closed.
    pub async fn open(&self, patience: Duration) -> Result<Opened> {
        self.open_era(0, patience).await
    }

    /// Returns once the fleet has also joined its stranded boxes in a later era, as one that serves does unasked.
    pub async fn rejoin_stranded(&self, patience: Duration) -> Result<Opened> {
        let scene = Scene::of(self.admins.reports().await);
        let least = era_to_follow(self.charter_by(&scene).majority(), &scene.up);
        self.open_era(least, patience).await
    }

    /// Boxes in an era before `least` do not count as ready.
    async fn open_era(&self, least: u32, patience: Duration) -> Result<Opened> {
        let deadline = Instant::now() + patience;
        let mut pacing = Pacing::new(Instant::now());
        let mut given: Option<SignedOrder> = None;
        // A box that has answered once stays a witness, though it falls silent.
        let mut witnesses = BTreeMap::new();
        let mut last_why = None;
        loop {
            let answers = self.admins.reports().await;
            let heard = answers.iter().flatten();
            witnesses.extend(heard.map(|status| (status.incarnation, status.clone())));
            let scene = Scene::of(answers);
            let charter = self.charter_by(&scene);
            if let Some(era) = serving_era(charter, &scene.up).filter(|era| *era >= least) {
                return Ok(given.map_or(Opened::WithoutOrder, |_| Opened::ByOrder { era }));
            }
            if let Some(signed) = &given
                && let Err(why) = check_lapse(&signed.order, charter, &scene.up)
            {
                ensure!(self.signs_for_many_eras, why);
                pacing.next_order = Instant::now();
            }
            // Another order would be of use only to bring in a box that has started late.
            let era = scene.up.iter().map(|it| it.era).max().unwrap_or_default();
            let only_waits = given.as_ref().is_some_and(|it| it.order.era <= era)
                && scene.up.iter().all(|it| it.era == era)
                && is_catching_up(charter, &scene.up, era);
            if only_waits {
                pacing.next_order = pacing.next_order.max(Instant::now() + WAIT_FOR_DOWN);
            }
            let due = pacing.order_is_due(Instant::now(), scene.up.len(), scene.wait(charter));
            let late = Instant::now() >= deadline;
            let drafted = self.draft(charter, &scene.up, &witnesses);
            // Boxes answer at different moments, so a log that still grows can spoil one draft.
            let why = drafted.as_ref().err().cloned();
            let is_steady = std::mem::replace(&mut last_why, why) == last_why;
            // With every box heard from, or with two histories, waiting can change nothing.
            let is_final =
                scene.absent.is_empty() || matches!(drafted, Err(StaysClosed::TwoHistories { .. }));
            match drafted {
                Err(why) if late || (due && is_steady && is_final) => {
                    bail!("the vault stays closed: {why}; {}", scene.trouble())
                }
                Ok(_) if late => bail!(
                    "the vault did not open within {patience:?}: {ADVICE_ON_COPIES}; {}",
                    scene.trouble()
                ),
                Ok(mut order) if due => {
                    self.check_custodians(charter)?;
                    if let Some(first) = &given {
                        self.follow_up(&first.order, &mut order, &witnesses)?;
                    }
                    let heard = Vec::from_iter(witnesses.values().cloned());
                    let history = warnings::of_history(&order, charter, &scene.up);
                    let copies = warnings::of_inexactness(&order, charter);
                    for warning in [warnings::of_tails(&order, &heard), history, copies]
                        .iter()
                        .flatten()
                    {
                        eprintln!("Warning: {warning}.");
                    }
                    given = Some(sign(order, &self.custodians));
                    pacing.ordered();
                }
                _ => tokio::time::sleep(GLANCE).await,
            }
            if let Some(signed) = &given {
                join_all(self.admins.ports.iter().map(|admin| admin.order(signed))).await;
            }
        }
    }

    fn charter_by<'a>(&'a self, scene: &'a Scene) -> &'a Charter {
        latest_in_force(&scene.up).map_or(&self.charter, |it| &it.charter)
    }

    fn draft(
        &self,
        charter: &Charter,
        statuses: &[Status],
        witnesses: &BTreeMap<Incarnation, Status>,
    ) -> Result<Reopening, StaysClosed> {
        let drafted = |inexact| draft(self.admins.fleet, charter, statuses, &self.without, inexact);
        let order = match drafted(false) {
            // A lab's whole folder was copied, custodians and all.
            Err(StaysClosed::Copied(seats))
                if self.signs_for_many_eras && seats.len() == charter.size() =>
            {
                drafted(true)
            }
            exact => exact,
        }?;
        check_commits(&order, witnesses.values())?;
        if !self.discards_longer_copies {
            // Nothing was committed on the word of a box that has yet to get its seat, or has given it up.
            let latest = latest_in_force(statuses);
            let has_seat = |it: &&Status| {
                let chip = it.incarnation.tenure();
                let is_new =
                    |it: &InForce| it.changing_hands.contains(&chip.seat) && !it.is_retired(chip);
                charter.site_of(chip.seat).is_some() && !latest.is_some_and(is_new)
            };
            check_copies(&order, witnesses.values().filter(has_seat))?;
            check_history(charter, statuses)?;
        }
        Ok(order)
    }

    /// Orders with one era, and one incarnation for each seat, are spent together, so however many follow the `first`, the vault opens once.
    fn follow_up(
        &self,
        first: &Reopening,
        next: &mut Reopening,
        witnesses: &BTreeMap<Incarnation, Status>,
    ) -> Result<()> {
        if !self.signs_for_many_eras {
            ensure!(
                !first.is_spent_by(&next.copies),
                "the custodians signed for era {}, and the vault is not open. It may have opened and closed again, so \
                 find out why before you run this again",
                first.era
            );
            (next.era, next.previous) = (first.era, first.previous);
            let named = &first.incarnations;
            (next.incarnations).retain(|new| named.iter().all(|it| it.seat() != new.seat()));
            next.incarnations.extend(named);
        }
        if self.discards_longer_copies {
            let commit = |log: usize| witnesses.values().map(|it| it.logs[log].last_commit).max();
            next.copies = std::array::from_fn(|log| commit(log).unwrap_or_default());
        }
        Ok(())
    }

    fn check_custodians(&self, charter: &Charter) -> Result<()> {
        let present: Vec<_> = self.custodians.iter().map(Custodian::public_key).collect();
        let signers = charter
            .custodians
            .iter()
            .filter(|key| present.contains(key))
            .count();
        let needed = usize::from(charter.threshold);
        ensure!(
            signers >= needed,
            "an order needs the keys of {needed} of the charter's custodians, and {signers} are here"
        );
        Ok(())
    }
}

/// Fails if so many of the boxes that it names have started again that it can open nothing.
pub(super) fn check_lapse(order: &Reopening, charter: &Charter, statuses: &[Status]) -> Result<()> {
    let may_run = |named: &&Incarnation| {
        let mut running = statuses.iter().map(|it| it.incarnation);
        running.all(|it| it == **named || it.tenure() != named.tenure())
    };
    let named = || (order.incarnations.iter()).filter(|it| charter.site_of(it.seat()).is_some());
    let needed = match charter.tpm {
        Some(_) => named().count() / 2 + 1,
        None => charter.majority(),
    };
    ensure!(
        order.incarnations.iter().filter(may_run).count() >= needed,
        "the custodians signed for era {}, and too many boxes have restarted since. The vault may have opened and closed \
         again, so find out why before they sign a new order",
        order.era
    );
    Ok(())
}

/// The era in which a majority of the seats are ready.
pub(super) fn serving_era(charter: &Charter, statuses: &[Status]) -> Option<u32> {
    let serves = |it: &&Status| it.ready && charter.site_of(it.incarnation.seat()).is_some();
    let eras = || statuses.iter().filter(serves).map(|it| it.era);
    eras().find(|era| eras().filter(|other| other == era).count() >= charter.majority())
}

pub(super) fn all_but(seats: &BTreeSet<Seat>, statuses: &[Status]) -> Vec<Status> {
    statuses
        .iter()
        .filter(|status| !seats.contains(&status.incarnation.seat()))
        .cloned()
        .collect()
}

/// What one round of questions showed.
struct Scene {
    up: Vec<Status>,
    absent: Vec<AdminError>,
}

impl Scene {
    fn of(answers: Vec<Result<Status, AdminError>>) -> Self {
        let mut scene = Self {
            up: Vec::new(),
            absent: Vec::new(),
        };
        for answer in answers {
            match answer {
                Ok(status) => scene.up.push(status),
                Err(error) => scene.absent.push(error),
            }
        }
        Self {
            up: one_for_each_seat(scene.up),
            ..scene
        }
    }

    /// How long this scene must last before an order is the right thing. `None` is for ever.
    fn wait(&self, charter: &Charter) -> Option<Duration> {
        if has_seated_majority(charter, &self.up) {
            // One box whose clock is held back would go on seeing its leader for ever.
            let followers = |log: usize| {
                self.up
                    .iter()
                    .filter(move |it| it.logs[log].leader.is_some())
            };
            let is_led = |log| followers(log).count() >= charter.majority();
            return (!(0..LOGS).all(is_led)).then_some(WAIT_FOR_LEADERS);
        }
        let waits = self.absent.iter().map(|error| match error {
            // A new chip has no copy to wait for, and without an order it never joins.
            _ if error.is_unfounded() => WAIT_FOR_SILENT,
            AdminError::Starting(_) => WAIT_FOR_STARTING,
            AdminError::Silent => WAIT_FOR_SILENT,
            _ => WAIT_FOR_DOWN,
        });
        Some(waits.max().unwrap_or_default())
    }

    fn trouble(&self) -> String {
        let complaint = self.up.iter().find_map(|status| {
            let objection = status
                .logs
                .iter()
                .find_map(|log| Some(&log.objection.as_ref()?.why));
            let why = status
                .halted
                .as_ref()
                .or(status.refused_order.as_ref())
                .or(objection)?;
            Some(format!("box {} says: {why}", status.incarnation.seat()))
        });
        let heard = format!(
            "{} boxes answer and {} do not",
            self.up.len(),
            self.absent.len()
        );
        complaint.map_or(heard.clone(), |complaint| format!("{heard}; {complaint}"))
    }
}

/// When the next order may go out.
struct Pacing {
    most_up: usize,
    /// Since then no further box has come up, and the vault has not been seen to work.
    stuck_since: Instant,
    /// Hosts could otherwise put off the order for ever, by letting their boxes come up one at a time.
    at_the_latest: Instant,
    next_order: Instant,
    order_wait: Duration,
}

impl Pacing {
    fn new(now: Instant) -> Self {
        Self {
            most_up: 0,
            stuck_since: now,
            at_the_latest: now + WAIT_FOR_STARTING,
            next_order: now,
            order_wait: WAIT_FOR_FIRST_ORDER,
        }
    }

    fn order_is_due(&mut self, now: Instant, up: usize, wait: Option<Duration>) -> bool {
        if wait.is_none() || up > self.most_up {
            (self.most_up, self.stuck_since) = (up, now);
        }
        if wait.is_none() {
            self.at_the_latest = now + WAIT_FOR_STARTING;
        }
        wait.is_some_and(|wait| {
            now >= self
                .next_order
                .max(self.at_the_latest.min(self.stuck_since + wait))
        })
    }

    fn ordered(&mut self) {
        self.next_order = Instant::now() + self.order_wait;
        self.order_wait *= 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boxes_that_come_up_one_at_a_time_do_not_put_off_the_order() {
        let start = Instant::now();
        let mut pacing = Pacing::new(start);
        let mut due = |seconds, up| {
            pacing.order_is_due(
                start + Duration::from_secs(seconds),
                up,
                Some(WAIT_FOR_STARTING),
            )
        };
        assert_eq!([due(0, 23), due(59, 24), due(60, 24)], [false, false, true]);
    }
}
