//! Which congestion control a link to another site uses.
//!
//! CUBIC has the shorter tail, since BBR all but stops for 200 ms every ten seconds. But over 80 ms, one lost
//! packet in a thousand holds CUBIC below what one log needs at peak. So a link that backs up changes to BBR,
//! and tries CUBIC again ever more seldom. Only a busy link does: BBR paces by what a link has lately carried, and
//! would take seconds over a burst on a quiet one. `journal/lossy-links.md` has the figures.

use std::io;
use std::time::Duration;

use socket2::{SockRef, Socket};
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::sockets::{BBR, CUBIC};
use crate::tuning::{
    BUSY_BYTES, BUSY_SPAN, FIRST_SPELL, KERNEL_UNSENT_BYTES, LONGEST_SPELL, RELAPSE, SLOW_WRITE,
};

pub struct Congestion {
    socket: Socket,
    choice: Choice,
}

impl Congestion {
    pub fn of(tcp: &TcpStream) -> io::Result<Self> {
        let socket = SockRef::from(tcp).try_clone()?;
        socket.set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES)?;
        Ok(Self {
            socket,
            choice: Choice::default(),
        })
    }

    pub fn wrote(&mut self, bytes: usize, took: Duration) {
        if let Some(name) = self.choice.after_a_write(Instant::now(), bytes, took) {
            // Not every kernel has both, or lets us choose.
            let _ = self.socket.set_tcp_congestion(name);
        }
    }
}

#[derive(Default)]
struct Choice {
    on_bbr: bool,
    /// The length and the end of the last spell of BBR.
    spell: Option<(Duration, Instant)>,
    /// When the present span began, and the bytes written in it.
    span: Option<(Instant, usize)>,
    busy: bool,
}

impl Choice {
    /// The algorithm to change to, if any.
    fn after_a_write(
        &mut self,
        now: Instant,
        bytes: usize,
        took: Duration,
    ) -> Option<&'static [u8]> {
        if let Some((_, carried)) = self.span.take_if(|(began, _)| now >= *began + BUSY_SPAN) {
            self.busy = carried >= BUSY_BYTES;
        }
        self.span.get_or_insert((now, 0)).1 += bytes;
        // BBR's own pauses make writes slow, so none of them may lengthen its spell.
        if took >= SLOW_WRITE && self.busy && !self.on_bbr {
            let length = match self.spell {
                Some((length, end)) if now < end + RELAPSE => LONGEST_SPELL.min(2 * length),
                _ => FIRST_SPELL,
            };
            self.spell = Some((length, now + length));
        }
        let on_bbr = self.busy && self.spell.is_some_and(|(_, end)| now < end);
        (std::mem::replace(&mut self.on_bbr, on_bbr) != on_bbr).then_some(if on_bbr {
            BBR
        } else {
            CUBIC
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a link changes, if it writes once in each and is slow in those given.
    fn changes(slow: &[u64]) -> Vec<(u64, &'static [u8])> {
        changes_if_busy(0..200, slow)
    }

    fn changes_if_busy(busy: std::ops::Range<u64>, slow: &[u64]) -> Vec<(u64, &'static [u8])> {
        let (mut choice, start) = (Choice::default(), Instant::now());
        choice.busy = busy.contains(&0);
        let write = |second| {
            let bytes = if busy.contains(&second) {
                BUSY_BYTES
            } else {
                4
            };
            let took = if slow.contains(&second) {
                SLOW_WRITE
            } else {
                SLOW_WRITE / 2
            };
            Some((
                second,
                choice.after_a_write(start + Duration::from_secs(second), bytes, took)?,
            ))
        };
        (0..200).filter_map(write).collect()
    }

    #[test]
    fn a_quiet_link_never_has_bbr_for_its_next_burst() {
        assert_eq!(changes_if_busy(50..51, &[50]), []);
        assert_eq!(changes_if_busy(0..3, &[1]), [(1, BBR), (4, CUBIC)]);
    }

    #[test]
    fn a_burst_gets_a_short_spell_of_bbr_and_a_lossy_path_ever_longer_ones() {
        assert_eq!(changes(&[]), []);
        assert_eq!(
            changes(&[1, 2, 100]),
            [(1, BBR), (9, CUBIC), (100, BBR), (108, CUBIC)]
        );
        assert_eq!(
            changes(&[0, 10, 30]),
            [
                (0, BBR),
                (8, CUBIC),
                (10, BBR),
                (26, CUBIC),
                (30, BBR),
                (62, CUBIC)
            ]
        );
    }
}
