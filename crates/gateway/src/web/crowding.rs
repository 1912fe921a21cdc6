//! Turns some new phones away before their handshake, while this gateway is short of CPU or of connections.
//!
//! Another site costs a phone 80 ms for each round trip, and a queue here would cost it seconds. The share that is
//! turned away rises for as long as there is a queue, and falls when there is none, as in the BLUE algorithm. So one
//! stall of the machine turns nearly nobody away.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::Connections;
use crate::policy::Budget;

/// How often we look, and how late a look must be to show that work is waiting for a thread.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// What one look adds to the share, or takes from it.
const RISE_PERCENT: u32 = 4;
const FALL_PERCENT: u32 = 1;
/// A flood that keeps us busy must not shut the door. It can cost a phone three more connections on average.
const MOST_PERCENT: u32 = 75;
/// While people are refused by datagram, which no flood brings about, a handshake takes the place of five of them.
const PERCENT_WHILE_SHEDDING: u32 = 90;
const LET_IN_WHILE_SHEDDING_PER_S: f64 = 25.0;
/// So few handshakes crowd nobody, whatever else keeps the machine busy.
const ALWAYS_LET_IN_PER_S: f64 = 200.0;

pub struct Crowding {
    connections: Arc<Connections>,
    percent: u32,
    /// There is none while nobody comes.
    next_look: Option<Instant>,
    always_let_in: Budget,
    let_in_while_shedding: Budget,
}

impl Crowding {
    pub fn new(connections: Arc<Connections>) -> Self {
        let budget = |per_s| Budget::new(per_s, per_s, Instant::now().into_std());
        Self {
            connections,
            percent: 0,
            next_look: None,
            always_let_in: budget(ALWAYS_LET_IN_PER_S),
            let_in_while_shedding: budget(LET_IN_WHILE_SHEDDING_PER_S),
        }
    }

    /// Waits for the next look, and takes it. It waits for a thread like any connection.
    pub async fn look(&mut self) {
        let Some(due) = self.next_look else {
            return std::future::pending().await;
        };
        sleep_until(due).await;
        let is_late = due.elapsed() > LOOK_EVERY;
        self.percent = if is_late || self.connections.are_scarce() {
            (self.percent + RISE_PERCENT).min(MOST_PERCENT)
        } else {
            self.percent.saturating_sub(FALL_PERCENT)
        };
        self.next_look = (self.percent > 0).then(|| Instant::now() + LOOK_EVERY);
    }

    /// It is by lot, since whoever sends the most would win any race for the places.
    pub fn turns_away(&mut self, is_shedding: bool) -> bool {
        self.next_look.get_or_insert(Instant::now() + LOOK_EVERY);
        let (let_in, percent) = match is_shedding {
            true => (&mut self.let_in_while_shedding, PERCENT_WHILE_SHEDDING),
            false => (&mut self.always_let_in, self.percent),
        };
        let is_turned_away =
            !let_in.spend(Instant::now().into_std()) && rand::random_ratio(percent, 100);
        if is_turned_away {
            self.connections.count_turned_away();
        }
        is_turned_away
    }
}

#[cfg(test)]
mod tests {
    use hushvault_edge::pass::Pass;

    use super::*;

    /// Takes looks that are this late. Gives the percentage of a crowd that is then turned away.
    async fn after(looks: u32, late_ms: u64, crowding: &mut Crowding) -> usize {
        for _ in 0..looks {
            crowding.turns_away(false);
            tokio::time::advance(LOOK_EVERY + Duration::from_millis(late_ms)).await;
            crowding.look().await;
        }
        (0..100_000).filter(|_| crowding.turns_away(false)).count() / 1000
    }

    #[tokio::test(start_paused = true)]
    async fn a_lasting_queue_turns_most_away_but_never_all_and_one_stall_turns_few() {
        let crowding = &mut Crowding::new(Connections::new(8));
        assert!(after(1, 500, crowding).await < 5);
        assert_eq!(after(4, 0, crowding).await, 0);
        assert!((72..78).contains(&after(100, 20, crowding).await));
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!((0..200).all(|_| !crowding.turns_away(false)));
        assert_eq!(after(80, 0, crowding).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn only_connections_with_a_pass_make_a_crowd() {
        let connections = Connections::new(8);
        let crowding = &mut Crowding::new(connections.clone());
        let slots: Vec<_> = (0..8).map(|_| connections.take_slot()).collect();
        assert_eq!(after(30, 0, crowding).await, 0);
        (0..)
            .zip(&slots)
            .for_each(|(number, slot)| slot.renew(Pass([number; 16])));
        assert!(after(30, 0, crowding).await > 70);
    }
}
