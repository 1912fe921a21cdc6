//! Turns some new phones away before their handshake, while this gateway is short of CPU or of connections.
//!
//! Another site costs a phone 80 ms for each round trip, and a queue here would cost it seconds. A turn begins only a
//! few handshakes, and the next comes after all other work that is ready. So those who are let in are served at speed,
//! and the excess gathers in the listener's backlog. Only a backlog that lasts is reset, so one stall of the machine
//! turns nobody away. See `journal/three-inboxes.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;

use super::Connections;
use crate::policy::Budget;
use crate::policy::tuning::BUSY_TICK;

/// The most that a turn lets in. It then resets at most so many, or resets could take all the time.
const LET_IN: u32 = 4;
const RESET: u32 = 12;
/// For how long a backlog is borne: as a rule, and if another was reset within that time.
const BORNE: Duration = Duration::from_millis(300);
const BORNE_AGAIN: Duration = Duration::from_millis(30);
/// A flood that fills the slots must not shut the door. It can cost a phone three more connections on average.
const PERCENT_WHILE_SCARCE: u32 = 75;
/// So few handshakes crowd nobody, whatever else keeps the machine busy.
const ALWAYS_LET_IN_PER_S: f64 = 200.0;

pub struct Crowding {
    connections: Arc<Connections>,
    /// Since when the backlog has not been empty, and when one was last found to have lasted.
    waiting_since: Option<Instant>,
    overdue_at: Option<Instant>,
    /// The connections of this turn.
    taken: u32,
    always_let_in: Budget,
}

impl Crowding {
    pub fn new(connections: Arc<Connections>, now: Instant) -> Self {
        Self {
            connections,
            waiting_since: None,
            overdue_at: None,
            taken: 0,
            always_let_in: Budget::new(ALWAYS_LET_IN_PER_S, ALWAYS_LET_IN_PER_S, now),
        }
    }

    pub fn note_empty_backlog(&mut self) {
        (self.waiting_since, self.taken) = (None, 0);
    }

    /// Says whether other work must go first, before a new turn.
    pub fn ends_turn(&mut self, now: Instant) -> bool {
        let is_over = self.taken >= LET_IN + RESET * u32::from(self.is_overdue(now));
        if is_over {
            self.taken = 0;
        }
        is_over
    }

    /// Waits until datagrams can spare the time, but not once the backlog has lasted. Those behind would then wait for
    /// longer than their phones do, and every turn would go to one that is about to give up.
    pub async fn gets_a_turn(
        &mut self,
        stream: &TcpStream,
        mut has_time: impl FnMut() -> bool,
    ) -> bool {
        self.waiting_since.get_or_insert_with(Instant::now);
        while !has_hung_up(stream) {
            if has_time() {
                return true;
            }
            if self.is_overdue(Instant::now()) {
                self.connections.count_turned_away();
                break;
            }
            tokio::time::sleep(BUSY_TICK).await;
        }
        false
    }

    /// Takes a connection. Scarce places go by lot, since whoever sends the most would win any race for them.
    pub fn turns_away(&mut self, now: Instant) -> bool {
        self.waiting_since.get_or_insert(now);
        self.taken += 1;
        let loses =
            |let_in: &mut Budget, percent| !let_in.spend(now) && rand::random_ratio(percent, 100);
        let is_turned_away = if self.taken > LET_IN {
            self.overdue_at = Some(now);
            loses(&mut self.always_let_in, 100)
        } else {
            self.connections.are_scarce() && loses(&mut self.always_let_in, PERCENT_WHILE_SCARCE)
        };
        if is_turned_away {
            self.connections.count_turned_away();
        }
        is_turned_away
    }

    fn is_overdue(&self, now: Instant) -> bool {
        let is_again = self.overdue_at.is_some_and(|at| now - at < BORNE);
        let borne = if is_again { BORNE_AGAIN } else { BORNE };
        self.waiting_since.is_some_and(|since| now - since > borne)
    }
}

/// A read would not show that, since the phone's hello comes first.
#[cfg(target_os = "linux")]
fn has_hung_up(stream: &TcpStream) -> bool {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    let closed = &mut [PollFd::new(stream, PollFlags::RDHUP)];
    poll(closed, Some(&Timespec::default())) == Ok(1)
}

#[cfg(not(target_os = "linux"))]
fn has_hung_up(_: &TcpStream) -> bool {
    false
}

#[cfg(test)]
mod tests {
    use hushvault_edge::pass::Pass;
    use tokio::io::{AsyncWriteExt, Interest};
    use tokio::net::TcpListener;

    use super::*;
    use crate::policy::tuning::CONNECTIONS_PER_S;

    const MS: Duration = Duration::from_millis(1);

    /// Takes a backlog, at 1 ms for each turn. Gives the percentage that is turned away.
    fn turned_away(backlog: usize, crowding: &mut Crowding, now: &mut Instant) -> usize {
        let take = |_: &usize| {
            *now += MS * crowding.ends_turn(*now).into();
            crowding.turns_away(*now)
        };
        let count = (0..backlog).filter(take).count();
        crowding.note_empty_backlog();
        100 * count / backlog
    }

    #[test]
    fn a_lasting_queue_turns_most_away_but_never_all_and_one_stall_turns_few() {
        let now = &mut Instant::now();
        let crowding = &mut Crowding::new(Connections::new(8), *now);
        // Half a second of arrivals, at half of what can be served.
        assert_eq!(turned_away(1000, crowding, now), 0);
        assert!((72..78).contains(&turned_away(100_000, crowding, now)));
        assert!(turned_away(1000, crowding, now) > 60);
        // So few get in even from a backlog that has lasted.
        crowding.turns_away(*now);
        *now += 1000 * MS;
        assert!((0..200).all(|_| !crowding.turns_away(*now)));
        crowding.note_empty_backlog();
        *now += 1000 * MS;
        assert_eq!(turned_away(1000, crowding, now), 0);
    }

    /// The phone's end and the gateway's.
    async fn connection() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let phone = TcpStream::connect(listener.local_addr().unwrap()).await;
        (phone.unwrap(), listener.accept().await.unwrap().0)
    }

    /// See `journal/bugs/https-behind-a-storm.md`. Linux keeps 4,096, unless `net.core.somaxconn` is changed.
    #[tokio::test]
    async fn a_full_backlog_is_served_or_told_long_before_its_deadline() {
        let ((_phone, held), began) = (connection().await, Instant::now());
        let mut crowding = Crowding::new(Connections::new(8), began);
        let mut pace = Budget::new(CONNECTIONS_PER_S, CONNECTIONS_PER_S, began);
        let mut served = 0;
        for _ in 0..4096 {
            let has_time = || pace.spend(Instant::now());
            served += u64::from(crowding.gets_a_turn(&held, has_time).await);
            assert!(began.elapsed() < Duration::from_secs(5));
        }
        assert!(served > 200 && served + crowding.connections.turned_away() == 4096);
    }

    #[tokio::test]
    #[cfg(target_os = "linux")]
    async fn a_connection_that_was_closed_in_order_takes_no_turn() {
        let (mut phone, closed) = connection().await;
        phone.write_all(b"hello").await.unwrap();
        drop(phone);
        while !closed
            .ready(Interest::READABLE)
            .await
            .unwrap()
            .is_read_closed()
        {
            tokio::time::sleep(MS).await;
        }
        let mut crowding = Crowding::new(Connections::new(8), Instant::now());
        assert!(!crowding.gets_a_turn(&closed, || true).await);
    }

    #[test]
    fn only_connections_with_a_pass_make_a_crowd() {
        let (connections, now) = (Connections::new(8), Instant::now());
        let crowding = &mut Crowding::new(connections.clone(), now);
        let mut take = || {
            crowding.note_empty_backlog();
            crowding.turns_away(now)
        };
        let mut percent = || (0..100_000).filter(|_| take()).count() / 1000;
        let slots: Vec<_> = (0..8).map(|_| connections.take_slot()).collect();
        assert_eq!(percent(), 0);
        (0..)
            .zip(&slots)
            .for_each(|(number, slot)| slot.renew(Pass([number; 16])));
        assert!(percent() > 70);
    }
}
