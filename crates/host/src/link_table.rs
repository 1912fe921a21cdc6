//! The vault's ends of its links.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::kernel::{Seat, Wire};
use crate::nap::Watch;
use crate::outbox::{NoRoom, Outbox};
use crate::policy::Attention;

/// Dropping it ends the link.
pub struct Linked {
    pub outbox: Outbox,
    /// It leads to another site.
    pub is_far: bool,
    /// There is none if the box was out of file descriptors. It then takes no naps.
    pub watch: Option<Watch>,
}

#[derive(Default)]
pub struct LinkTable {
    links: BTreeMap<Seat, Linked>,
    /// The revision of the policy's attention that the links follow, and whether a nap would then spare anything.
    attended: Option<(u64, bool)>,
    /// What a test fleet adds to each frame for another site. The runtime's timers could not end a nap for that.
    site_delay: Duration,
    /// Each with the time at which it leaves.
    delayed: VecDeque<(Duration, Seat, Wire)>,
}

impl LinkTable {
    pub fn new(site_delay: Duration) -> Self {
        Self {
            site_delay,
            ..Self::default()
        }
    }

    /// It ends an older link.
    pub fn insert(&mut self, seat: Seat, link: Linked) {
        self.remove(seat);
        self.links.insert(seat, link);
    }

    pub fn remove(&mut self, seat: Seat) {
        self.links.remove(&seat);
        self.delayed.retain(|(_, to, _)| *to != seat);
        self.attended = None;
    }

    pub fn has_closed(&self, seat: Seat) -> bool {
        (self.links.get(&seat)).is_some_and(|it| it.outbox.is_closed())
    }

    pub fn seats(&self) -> impl ExactSizeIterator<Item = Seat> {
        self.links.keys().copied()
    }

    pub fn post(&mut self, now: Duration, to: Seat, frame: Wire) -> Result<(), NoRoom> {
        match self.links.get(&to) {
            Some(link) if link.is_far && !self.site_delay.is_zero() => {
                self.delayed.push_back((now + self.site_delay, to, frame));
                Ok(())
            }
            link => link.map_or(Ok(()), |it| it.outbox.post(frame)),
        }
    }

    /// Posts the delayed frames that are due, and returns how many found no room.
    pub fn release(&mut self, now: Duration) -> u64 {
        let due = std::iter::from_fn(|| self.delayed.pop_front_if(|(due, ..)| *due <= now));
        let lost = due.filter_map(|(_, to, frame)| self.links.get(&to)?.outbox.post(frame).err());
        lost.count() as u64
    }

    pub fn next_release(&self) -> Option<Duration> {
        self.delayed.front().map(|(due, ..)| *due)
    }

    /// Has the urgent links end naps, and returns whether there are others. Those within a site are all urgent.
    pub fn attend(&mut self, attention: &Attention) -> bool {
        if let Some((_, spares)) = self.attended.filter(|it| it.0 == attention.revision) {
            return spares;
        }
        let (mut any_can_wait, mut are_watched) = (false, true);
        for (seat, link) in &mut self.links {
            let is_urgent = !link.is_far || attention.is_urgent(*seat);
            any_can_wait |= !is_urgent;
            are_watched &= link.watch.is_some();
            (link.watch.iter_mut()).for_each(|it| it.set_urgent(is_urgent));
        }
        let spares = any_can_wait && are_watched;
        self.attended = Some((attention.revision, spares));
        spares
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;
    use crate::nap::Nap;
    use crate::outbox::Queue;

    fn link(table: &mut LinkTable, seat: Seat, is_far: bool) -> Queue {
        let ((outbox, queue), watch) = (Outbox::new(), None);
        let link = Linked {
            outbox,
            is_far,
            watch,
        };
        table.insert(seat, link);
        queue
    }

    async fn written(queue: &mut Queue) -> Vec<u8> {
        let mut frames = Vec::new();
        queue.next_write(&mut frames).await.unwrap();
        Vec::from_iter(frames.iter().map(|it| it.for_host().unwrap()[0]))
    }

    #[test]
    fn only_a_link_to_another_site_can_wait_and_only_if_all_are_watched() {
        let (nap, attention) = (Nap::new().unwrap(), Attention::default());
        let (socket, _peer) = UnixStream::pair().unwrap();
        let mut table = LinkTable::default();
        let spares = [(0, false), (1, true)].map(|(seat, is_far)| {
            link(&mut table, seat, is_far);
            table.links.get_mut(&seat).unwrap().watch = nap.watch(&socket).ok();
            table.attend(&attention)
        });
        assert_eq!(spares, [false, true]);
        link(&mut table, 2, false);
        assert!(!table.attend(&attention));
    }

    #[tokio::test(start_paused = true)]
    async fn frames_for_another_site_leave_in_order_after_the_delay_and_end_with_their_link() {
        let ms = Duration::from_millis;
        let mut table = LinkTable::new(ms(40));
        let (mut near, mut far) = (link(&mut table, 1, false), link(&mut table, 2, true));
        for (at, to) in [(0_u8, 2), (1, 2), (2, 1), (3, 2)] {
            table.post(ms(at.into()), to, Wire::of_host(&at)).unwrap();
        }
        assert_eq!(table.next_release(), Some(ms(40)));
        table.release(ms(39));
        assert_eq!(written(&mut near).await, [2]);
        assert!(written(&mut far).await.is_empty());
        table.release(ms(42));
        assert_eq!(written(&mut far).await, [0, 1]);
        link(&mut table, 2, true);
        assert_eq!(table.next_release(), None);
    }
}
