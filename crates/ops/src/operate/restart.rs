//! The rolling restart. A vote lives in memory, so restarting one box too many closes the vault until its
//! custodians meet. And the command may empty a disk. Each command therefore follows a fresh look at the whole fleet.
//!
//! Boxes go in waves. A wave ends when all its boxes serve again, which they do long before they have read their disks.

use std::collections::{BTreeMap, VecDeque};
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
    /// How many boxes beyond the majority must serve while others are away.
    pub margin: usize,
    /// The most boxes in a wave.
    pub at_once: usize,
    /// For each wait, counted from when some box last got further with reading or fetching.
    pub patience: Duration,
}

pub enum Restarted {
    /// It serves again, this long after its command began.
    Back(Duration),
    /// An order may remove a seat at any point of a run.
    Vacant,
}

/// A box whose command has run. Nothing counts on it until its wave ends, since it may not have stopped yet.
struct Commanded {
    seat: usize,
    /// None if it did not answer. It may have been running all the same.
    incarnation: Option<String>,
    at: Instant,
}

impl Restart<'_> {
    /// Runs `command` for each seat in turn, as soon as that is safe. Returns when all those boxes are whole.
    ///
    /// The first wave has one box, and each may be twice the last. So a command that breaks boxes breaks few.
    pub async fn all(
        &self,
        seats: &[usize],
        mut command: impl AsyncFnMut(usize) -> Result<()>,
        mut tell: impl FnMut(usize, Restarted),
    ) -> Result<()> {
        let (mut waiting, mut most) = (VecDeque::from(seats.to_vec()), 1);
        while let Some(&first) = waiting.front() {
            let turn = Turn::at(&self.operator.admins);
            let voters = self.wait_for_lock(first, &turn).await?;
            let renew = async {
                loop {
                    tokio::time::sleep(RENEWAL).await;
                    turn.claim(&voters).await;
                }
            };
            let wave = async {
                let wave = self.send_away(&mut waiting, most, &turn, &mut command, &mut tell);
                self.wait_until_back(wave.await?, &mut tell).await
            };
            let done = tokio::select! {
                done = wave => done,
                never = renew => never,
            };
            turn.release().await;
            done?;
            most = self.at_once.min(most.saturating_mul(2));
        }
        self.until(|standing| {
            let is_done = |seat: usize| standing.boxes[seat].ready || standing.is_vacant(seat);
            match seats.iter().find(|it| !is_done(**it)) {
                Some(seat) => Err(format!("box {seat} was restarted, but is not whole")),
                None => Ok(()),
            }
        })
        .await?;
        Ok(())
    }

    /// Returns the seats that have a vote.
    async fn wait_for_lock(&self, seat: usize, turn: &Turn<'_>) -> Result<Vec<usize>> {
        let mut first_refused = None;
        loop {
            // Without a majority there is no lock to be had, and this says why.
            let voters = self.until_safe(seat).await?.seats();
            if turn.claim(&voters).await.granted > voters.len() / 2 {
                return Ok(voters);
            }
            turn.release().await;
            ensure!(
                first_refused.get_or_insert_with(Instant::now).elapsed() < self.patience,
                "it is not safe to restart box {seat}, since another `fleet restart` is at work, or an `order submit`"
            );
            // Rivals that have split the boxes between them must not come back in step.
            tokio::time::sleep(GLANCE * rand::random_range(1..10)).await;
        }
    }

    async fn until_safe(&self, seat: usize) -> Result<Standing> {
        self.until(|it| match it.can_do_without(&[seat], self.margin) {
            true => Ok(()),
            false => Err(format!("it is not safe to restart box {seat}")),
        })
        .await
    }

    /// Runs the command for the first seat that waits, and for as many of the next as the fleet can spare with it.
    async fn send_away(
        &self,
        waiting: &mut VecDeque<usize>,
        most: usize,
        turn: &Turn<'_>,
        mut command: impl AsyncFnMut(usize) -> Result<()>,
        mut tell: impl FnMut(usize, Restarted),
    ) -> Result<Vec<Commanded>> {
        let mut wave: Vec<Commanded> = Vec::new();
        while let Some(&seat) = waiting.front().filter(|_| wave.len() < most) {
            let standing = match wave.is_empty() {
                true => self.until_safe(seat).await?,
                false => {
                    let away = Vec::from_iter(wave.iter().map(|it| it.seat).chain([seat]));
                    match self.look_before_adding(&away, turn).await {
                        Some(standing) => standing,
                        None => break,
                    }
                }
            };
            waiting.pop_front();
            if standing.is_vacant(seat) {
                tell(seat, Restarted::Vacant);
                continue;
            }
            wave.push(Commanded {
                seat,
                incarnation: standing.boxes[seat].incarnation.clone(),
                at: Instant::now(),
            });
            command(seat).await?;
        }
        Ok(wave)
    }

    /// The fleet, if it can do without all of these, the last of which has yet to go.
    async fn look_before_adding(&self, away: &[usize], turn: &Turn<'_>) -> Option<Standing> {
        let (_, gone) = away.split_last().filter(|(it, gone)| !gone.contains(it))?;
        // A box that has gone has lost the lock, so those that stay must have it.
        let staying = (0..self.operator.admins.ports.len()).filter(|it| !gone.contains(it));
        let granted = turn.claim(&Vec::from_iter(staying)).await.granted;
        // Those that come back swap their seats, which is soon over.
        let mut standing = self.operator.look().await;
        let began = Instant::now();
        while standing.swapping && began.elapsed() < RENEWAL {
            tokio::time::sleep(GLANCE).await;
            standing = self.operator.look().await;
        }
        let is_safe = standing.can_do_without(away, self.margin);
        (is_safe && granted >= standing.majority).then_some(standing)
    }

    /// Returns when a new incarnation of each box holds its seat in every log.
    async fn wait_until_back(
        &self,
        mut wave: Vec<Commanded>,
        mut tell: impl FnMut(usize, Restarted),
    ) -> Result<()> {
        self.until(|standing| {
            wave.retain(|one| match one.outcome(standing) {
                Ok(restarted) => {
                    tell(one.seat, restarted);
                    false
                }
                Err(_) => true,
            });
            wave.first()
                .map_or(Ok(()), |it| it.outcome(standing).map(drop))
        })
        .await?;
        Ok(())
    }

    /// Looks at the fleet until `judge` has no more to say against it.
    async fn until(
        &self,
        mut judge: impl FnMut(&Standing) -> Result<(), String>,
    ) -> Result<Standing> {
        let (mut advanced, mut reminded) = (Instant::now(), Instant::now());
        let mut earlier = Vec::new();
        loop {
            let standing = self.operator.look().await;
            let Err(why) = judge(&standing) else {
                return Ok(standing);
            };
            let backlogs = Vec::from_iter(standing.boxes.iter().map(|it| it.backlog));
            if has_shrunk(&earlier, &backlogs) {
                advanced = Instant::now();
            }
            earlier = backlogs;
            if advanced.elapsed() >= self.patience {
                bail!(
                    "{why} after {:?}, so nothing more is restarted\n\n{standing}",
                    self.patience
                );
            }
            if reminded.elapsed() >= REMINDER {
                reminded = Instant::now();
                eprintln!("still waiting: {why}; `hushvault fleet status` shows why");
            }
            tokio::time::sleep(GLANCE).await;
        }
    }
}

/// Whether some box that answered both times has less left to read or fetch.
fn has_shrunk(earlier: &[Option<u64>], now: &[Option<u64>]) -> bool {
    let mut pairs = earlier.iter().zip(now);
    pairs.any(|(earlier, now)| now.is_some() && now < earlier)
}

impl Commanded {
    /// Or why it has none yet.
    fn outcome(&self, standing: &Standing) -> Result<Restarted, String> {
        let (seat, now) = (self.seat, &standing.boxes[self.seat]);
        let is_new = match &self.incarnation {
            Some(old) => now.incarnation.as_ref() != Some(old),
            None => now.started > Some(self.at),
        };
        if standing.is_vacant(seat) && !standing.swapping {
            Ok(Restarted::Vacant)
        } else if now.incarnation.is_some() && !is_new {
            Err(format!(
                "box {seat} was not restarted by the command: the same process still answers"
            ))
        } else if !now.serves {
            Err(format!("box {seat} has not come back"))
        } else if standing.swapping {
            Err(format!(
                "box {seat} is back, but the seats are still changing"
            ))
        } else {
            Ok(Restarted::Back(self.at.elapsed()))
        }
    }
}

impl Standing {
    /// The seats that have a vote, one of each site in turn. A wave then leaves every site most of its boxes.
    pub fn seats_across_sites(&self) -> Vec<usize> {
        let (mut seats, mut seen) = (self.seats(), BTreeMap::new());
        seats.sort_by_cached_key(|seat| {
            let earlier_in_its_site = seen.entry(self.boxes[*seat].site).or_insert(0);
            *earlier_in_its_site += 1;
            *earlier_in_its_site
        });
        seats
    }

    fn is_vacant(&self, seat: usize) -> bool {
        self.serves && self.boxes[seat].site.is_none()
    }

    /// The boxes that stay must include a majority that is whole, since those that go may lose their disks.
    ///
    /// A box that does not serve may still hold a vote, so it too goes only if the others suffice. At an address
    /// where another box answers, the command might stop one of those others.
    fn can_do_without(&self, away: &[usize], margin: usize) -> bool {
        let is_any = |test: fn(&BoxStanding) -> bool| away.iter().any(|it| test(&self.boxes[*it]));
        let staying = || {
            let seats = (0..).zip(&self.boxes);
            seats.filter(|(at, it)| it.serves && it.counts && !away.contains(&usize::from(*at)))
        };
        let (is_alone, may_vote) = (away.len() == 1, is_any(|it| it.has_vote));
        // Restarting a box that shows no vote is how a lost margin comes back.
        let margin = if is_alone && !may_vote { 0 } else { margin };
        let links = staying().map(|(at, it)| (at, it.reaches.clone()));
        let outlasts_the_change = match away {
            [seat] => !may_vote || self.outlasts_the_change(*seat),
            _ => self.changing.is_none(),
        };
        staying().filter(|(_, it)| it.ready).count() >= self.majority
            && staying().count() >= self.majority.saturating_add(margin)
            && are_connected(self.majority, &links.collect())
            && !self.swapping
            && outlasts_the_change
            && !is_any(|it| it.misplaced)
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
mod tests;
