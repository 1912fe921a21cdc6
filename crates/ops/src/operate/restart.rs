//! The rolling restart. A vote lives in memory, so restarting one box too many closes the vault until its
//! custodians meet. Each step therefore starts from a fresh look at the whole fleet.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hushvault_kernel::{Seat, are_connected};

use super::{BoxStanding, Operator, Standing};
use crate::turn::Turn;

const GLANCE: Duration = Duration::from_millis(100);
/// Well within the 30 s for which a box keeps the lock.
const RENEWAL: Duration = Duration::from_secs(2);
const REMINDER: Duration = Duration::from_secs(15);

pub struct Restart<'a> {
    pub operator: &'a Operator,
    /// How many boxes beyond the majority must stay ready while one is away.
    pub margin: usize,
    /// For the fleet to become safe, and again for the box to come back.
    pub patience: Duration,
}

pub enum Restarted {
    Back,
    /// An order may remove a seat at any point of a run.
    Vacant,
}

impl Restart<'_> {
    /// Runs `restart` once it is safe, and returns when a new incarnation holds the seat in every log.
    ///
    /// The look that decides is taken under a lock on a majority of the boxes, which is kept until the box is back.
    pub async fn one(
        &self,
        seat: usize,
        restart: impl AsyncFnOnce() -> Result<()>,
    ) -> Result<Restarted> {
        let turn = Turn::at(&self.operator.admins);
        let seats = self.wait_for_lock(seat, &turn).await?;
        let renew = async {
            loop {
                tokio::time::sleep(RENEWAL).await;
                turn.claim(&seats).await;
            }
        };
        let done = tokio::select! {
            done = self.under_lock(seat, restart) => done,
            never = renew => never,
        };
        turn.release().await;
        done
    }

    /// Returns the seats that have a vote.
    async fn wait_for_lock(&self, seat: usize, turn: &Turn<'_>) -> Result<Vec<usize>> {
        let started = Instant::now();
        loop {
            // Without a majority there is no lock to be had, and this says why.
            let seats = self.until_safe(seat).await?.seats();
            if turn.claim(&seats).await.granted > seats.len() / 2 {
                return Ok(seats);
            }
            turn.release().await;
            ensure!(
                started.elapsed() < self.patience,
                "it is not safe to restart box {seat}, since another `fleet restart` is at work, or an `order submit`"
            );
            // Rivals that have split the boxes between them must not come back in step.
            tokio::time::sleep(GLANCE * rand::random_range(1..10)).await;
        }
    }

    async fn until_safe(&self, seat: usize) -> Result<Standing> {
        let refusal = format!("it is not safe to restart box {seat}");
        let is_safe = |it: &Standing| it.can_do_without(seat, self.margin);
        self.until(|_| refusal.clone(), is_safe).await
    }

    async fn under_lock(
        &self,
        seat: usize,
        restart: impl AsyncFnOnce() -> Result<()>,
    ) -> Result<Restarted> {
        let is_vacant = |it: &Standing| it.serves && it.boxes[seat].site.is_none();
        let before = self.until_safe(seat).await?;
        if is_vacant(&before) {
            return Ok(Restarted::Vacant);
        }
        let commanded = Instant::now();
        restart().await?;
        // A box that did not answer may have been running all the same, and the command may return before it stops.
        let is_new = |new: &BoxStanding| match &before.boxes[seat].incarnation {
            Some(old) => new.incarnation.as_ref() != Some(old),
            None => new.started > Some(commanded),
        };
        let back = |standing: &Standing| {
            let new = &standing.boxes[seat];
            (new.ready && is_new(new) || is_vacant(standing)) && !standing.swapping
        };
        let otherwise = |standing: &Standing| {
            let new = &standing.boxes[seat];
            if new.incarnation.is_some() && !is_new(new) {
                format!(
                    "box {seat} was not restarted by the command: the same process still answers"
                )
            } else if new.ready {
                format!("box {seat} is back, but the seats are still changing")
            } else {
                format!("box {seat} has not come back")
            }
        };
        Ok(match is_vacant(&self.until(otherwise, back).await?) {
            true => Restarted::Vacant,
            false => Restarted::Back,
        })
    }

    async fn until(
        &self,
        otherwise: impl Fn(&Standing) -> String,
        holds: impl Fn(&Standing) -> bool,
    ) -> Result<Standing> {
        let (started, mut reminded) = (Instant::now(), Instant::now());
        loop {
            let standing = self.operator.look().await;
            if holds(&standing) {
                return Ok(standing);
            }
            let otherwise = otherwise(&standing);
            if started.elapsed() >= self.patience {
                bail!(
                    "{otherwise} after {:?}, so nothing more is restarted\n\n{standing}",
                    self.patience
                );
            }
            if reminded.elapsed() >= REMINDER {
                reminded = Instant::now();
                eprintln!("still waiting: {otherwise}; `hushvault fleet status` shows why");
            }
            tokio::time::sleep(GLANCE).await;
        }
    }
}

impl Standing {
    /// A box that is not ready may still hold a vote, so it too goes only if the others suffice. At an address
    /// where another box answers, the command might stop one of those others.
    fn can_do_without(&self, seat: usize, margin: usize) -> bool {
        let others = self.ready - usize::from(self.boxes[seat].ready && self.boxes[seat].counts);
        // Restarting a box that shows no vote is how a lost margin comes back.
        let margin = if self.boxes[seat].has_vote { margin } else { 0 };
        let staying = (0..).zip(&self.boxes);
        let staying = staying.filter(|(at, it)| it.ready && it.counts && usize::from(*at) != seat);
        let links = staying.map(|(at, it)| (at, it.reaches.clone()));
        others >= self.majority.saturating_add(margin)
            && are_connected(self.majority, &links.collect())
            && !self.swapping
            && (!self.boxes[seat].has_vote || self.outlasts_the_change(seat))
            && !self.boxes[seat].misplaced
    }

    /// An order on the seats goes on while the command runs, and counts on this box until it has stopped.
    fn outlasts_the_change(&self, seat: usize) -> bool {
        let Some(change) = &self.changing else {
            return true;
        };
        let is_able = |at: usize| at != seat && self.boxes[at].ready && self.boxes[at].counts;
        let able = |seats: &[Seat]| seats.iter().filter(|it| is_able((**it).into())).count();
        let others = (0..self.boxes.len()).filter(|it| is_able(*it)).count();
        // Seats go one after another, but only one chip that votes is replaced at a time.
        let (removed, replaced) = (able(&change.to_remove), able(&change.to_replace).min(1));
        2 * (others - removed - replaced) > self.seats().len() - removed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five boxes, of which the first few are ready.
    fn five(ready: usize) -> Standing {
        let boxes = (0..5)
            .map(|seat| BoxStanding {
                counts: true,
                ready: seat < ready,
                has_vote: seat < ready,
                reaches: (0..5).collect(),
                ..BoxStanding::default()
            })
            .collect();
        Standing {
            format: None,
            accounts: None,
            parked: None,
            differences: Vec::new(),
            changing: None,
            rotation: None,
            majority: 3,
            ready,
            serving: ready,
            serves: ready >= 3,
            spare: ready as isize - 3,
            swapping: false,
            closed: false,
            era: 1,
            boxes,
        }
    }

    #[test]
    fn a_box_goes_only_if_the_others_are_a_majority_with_the_margin() {
        assert!(five(5).can_do_without(0, 1) && !five(5).can_do_without(0, 2));
        assert!(five(4).can_do_without(0, 0) && !five(4).can_do_without(0, 1));
        assert!(five(3).can_do_without(4, 0) && !five(3).can_do_without(0, 0));
        assert!(!five(2).can_do_without(4, 0));
    }

    #[test]
    fn the_one_box_that_connects_the_others_stays() {
        let mut standing = five(4);
        for (seat, reaches) in [(0, &[1][..]), (2, &[1, 3]), (3, &[1, 2])] {
            standing.boxes[seat].reaches = reaches.iter().copied().collect();
        }
        assert!(standing.can_do_without(0, 0) && !standing.can_do_without(1, 0));
    }

    #[test]
    fn a_box_that_shows_no_vote_needs_no_margin() {
        let mut standing = five(3);
        assert!(standing.can_do_without(4, 1));
        standing.boxes[4].has_vote = true;
        assert!(!standing.can_do_without(4, 1));
    }

    #[test]
    fn only_a_majority_that_answers_without_enough_votes_is_told_of_reopening() {
        let advice = |answering| {
            let mut standing = five(2);
            standing.boxes[..answering]
                .iter_mut()
                .for_each(|it| it.incarnation = Some(String::new()));
            standing.to_string()
        };
        assert!(advice(4).contains("reopen") && !advice(2).contains("reopen"));
    }

    #[test]
    fn nothing_is_restarted_where_another_box_answers() {
        let mut standing = five(4);
        standing.boxes[4].misplaced = true;
        assert!(!standing.can_do_without(4, 0));
    }

    #[test]
    fn a_box_that_an_order_is_about_to_take_away_is_not_counted_on() {
        let allows = |ready, to_remove: &[Seat], to_replace: &[Seat]| {
            let changing = Some(crate::ceremony::Progress {
                to_add: Vec::new(),
                to_remove: to_remove.into(),
                to_replace: to_replace.into(),
                catching_up: Vec::new(),
                next: None,
            });
            Standing {
                changing,
                ..five(ready)
            }
            .can_do_without(0, 0)
        };
        assert!(allows(5, &[], &[1, 2]) && allows(4, &[], &[4]) && !allows(4, &[], &[1]));
        assert!(allows(5, &[1, 2], &[]) && !allows(4, &[1, 2], &[]));
    }

    #[test]
    fn no_box_goes_while_seats_are_changing() {
        assert!(
            !Standing {
                swapping: true,
                ..five(5)
            }
            .can_do_without(0, 0)
        );
    }
}
