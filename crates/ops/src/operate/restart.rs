//! The rolling restart. A vote lives in memory, so restarting one box too many closes the vault until its
//! custodians meet. Each step therefore starts from a fresh look at the whole fleet.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};

use super::{Operator, Standing};

const GLANCE: Duration = Duration::from_millis(100);
const REMINDER: Duration = Duration::from_secs(15);

pub struct Restart<'a> {
    pub operator: &'a Operator,
    /// How many boxes beyond the majority must stay ready while one is away.
    pub margin: usize,
    /// For the fleet to become safe, and again for the box to come back.
    pub patience: Duration,
}

impl Restart<'_> {
    /// Runs `restart` once it is safe, and returns when a new incarnation holds the seat in every log.
    pub async fn one(&self, seat: usize, restart: impl FnOnce() -> Result<()>) -> Result<()> {
        let safe = |standing: &Standing| standing.can_do_without(seat, self.margin);
        let before = self
            .until(|_| format!("it is not safe to restart box {seat}"), safe)
            .await?;
        restart()?;
        let back = |standing: &Standing| {
            let (old, new) = (&before.boxes[seat], &standing.boxes[seat]);
            new.ready && new.incarnation != old.incarnation && !standing.swapping
        };
        let otherwise = |standing: &Standing| {
            let (old, new) = (&before.boxes[seat], &standing.boxes[seat]);
            if new.incarnation.is_some() && new.incarnation == old.incarnation {
                format!(
                    "box {seat} was not restarted by the command: the same process still answers"
                )
            } else if new.ready {
                format!("box {seat} is back, but the seats are still changing")
            } else {
                format!("box {seat} has not come back")
            }
        };
        self.until(otherwise, back).await.map(drop)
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
        let others = self.ready - usize::from(self.boxes[seat].ready);
        others >= self.majority.saturating_add(margin)
            && !self.swapping
            && !self.boxes[seat].misplaced
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::operate::BoxStanding;

    /// Five boxes, of which the first few are ready.
    fn five(ready: usize) -> Standing {
        let boxes = (0..5)
            .map(|seat| BoxStanding {
                ready: seat < ready,
                ..BoxStanding::default()
            })
            .collect();
        Standing {
            majority: 3,
            ready,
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
    fn nothing_is_restarted_where_another_box_answers() {
        let mut standing = five(4);
        standing.boxes[4].misplaced = true;
        assert!(!standing.can_do_without(4, 0));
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
