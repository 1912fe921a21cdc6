//! The order in which one worker reads its sockets, and what it refuses when there is no time for everything.
//!
//! Each turn serves one batch of new opens, and then refuses those that are overdue. So the share that is served
//! follows the time that there is, and no rate is estimated. See `journal/three-inboxes.md`.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use hushvault_edge::packet::CallId;

use super::tables::Forgetful;
use super::tuning::*;
use super::{Lag, Source};
use crate::passes::Checked;

/// The system sorts datagrams into a socket for each of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Inbox {
    Finishes,
    /// New ones.
    Opens,
    /// Probes, and opens that return. Their phones can do without a reply, so what overflows is left to the system.
    Spare,
}

/// What to read next.
#[derive(Clone, Copy, PartialEq)]
pub enum Batch {
    Whole(Inbox),
    /// Only the headers, of datagrams that there is no time for.
    Overdue(Inbox),
}

const SERVED: [u32; 1] = [0];
const REFUSED: [u32; 1] = [1];

pub struct Intake {
    pub lag: Lag,
    is_behind: bool,
    /// The wait of the opens that the last turn served, if it left any.
    waited: Option<Duration>,
    turns: u32,
    now: Instant,
    /// A phone's second copy leaves before the reply to its first arrives, and must not meet another fate.
    fates: Forgetful<1>,
    keys: RandomState,
}

impl Default for Intake {
    fn default() -> Self {
        let now = Instant::now();
        Self {
            lag: Lag::default(),
            is_behind: false,
            waited: None,
            turns: 0,
            now,
            fates: Forgetful::new(1 << 14, FATE_KEPT, now),
            keys: RandomState::new(),
        }
    }
}

impl Intake {
    /// `read` passes a batch through [`Self::take`]. If that was full, it gives the wait of its last datagram.
    ///
    /// Says whether more may be waiting.
    pub fn turn(
        &mut self,
        now: Instant,
        mut read: impl FnMut(&mut Self, Batch) -> Option<Duration>,
    ) -> bool {
        self.is_behind = self.lag.note(self.waited.unwrap_or_default(), now);
        (self.now, self.turns) = (now, self.turns.wrapping_add(1));
        let finishes_wait =
            (0..BATCHES_OF_FINISHES).all(|_| read(self, Batch::Whole(Inbox::Finishes)).is_some());
        self.waited = self.serve(Inbox::Opens, LAG, &mut read);
        let is_busy = finishes_wait || self.waited.is_some();
        if is_busy && !self.turns.is_multiple_of(TURNS_FOR_A_SPARE_ONE) {
            return true;
        }
        self.serve(Inbox::Spare, STALE, &mut read).is_some() || is_busy
    }

    /// Serves one batch and gives its wait. Then a gateway that is behind clears what has waited for over `longest`.
    fn serve(
        &mut self,
        inbox: Inbox,
        longest: Duration,
        read: &mut impl FnMut(&mut Self, Batch) -> Option<Duration>,
    ) -> Option<Duration> {
        let served = read(self, Batch::Whole(inbox));
        let mut front = served;
        for _ in 0..REFUSED_FOR_EACH_SERVED {
            if !self.is_behind || front.is_none_or(|it| self.lag.of_people(it) <= longest) {
                break;
            }
            front = read(self, Batch::Overdue(inbox));
        }
        served
    }

    pub fn is_short_of_time(&self) -> bool {
        self.is_behind || self.lag.is_flooded()
    }

    /// Gives what `check` makes of the datagram, if there is time for that.
    pub fn take<'a>(
        &mut self,
        batch: Batch,
        datagram: &'a [u8],
        source: Source,
        check: impl Fn(&'a [u8]) -> Checked<'a>,
    ) -> Checked<'a> {
        if !self.is_short_of_time() {
            return check(datagram);
        }
        let Some(id) = CallId::in_header(datagram) else {
            return Checked::Junk;
        };
        let call = || self.keys.hash_one((id, source));
        match batch {
            Batch::Overdue(Inbox::Opens) => {
                let call = call();
                if self.fates.get(call, self.now).is_some() {
                    return Checked::Shed(None);
                }
                // Silence would cost more than a refusal: the phone would send dozens of copies, and connect.
                self.fates.put(call, REFUSED, self.now);
                Checked::Shed(Some(id))
            }
            Batch::Whole(Inbox::Opens) if self.is_behind => {
                let call = call();
                if let Some((&mut REFUSED, _)) = self.fates.get(call, self.now) {
                    return Checked::Shed(None);
                }
                let checked = check(datagram);
                if matches!(&checked, Checked::Piece(it) if it.index + 1 == it.count) {
                    self.fates.put(call, SERVED, self.now);
                }
                self.lag.spare(checked)
            }
            Batch::Whole(_) => self.lag.spare(check(datagram)),
            Batch::Overdue(_) => Checked::Shed(None),
        }
    }
}
