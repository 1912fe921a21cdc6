//! How much each token and account has been used lately, anywhere in the fleet.
//!
//! A table of fixed size, in which each name has the time at which it will have cooled off. When it is
//! full it forgets the coolest. So a flood of new names cannot make an honest one look hot, as it would in
//! a count-min sketch, and cannot push out the hot ones either.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Four million names, in 16 MiB.
const BUCKETS: usize = 1 << 20;
const WAYS: usize = 4;
/// More uses than this are not remembered, so everything is forgiven within minutes.
pub(super) const MOST_USES: u16 = 10;
/// One use is forgotten in so many seconds. A token is one person's for minutes, but an account is for life.
const TOKEN_COOLING: u16 = 60;
const ACCOUNT_COOLING: u16 = 15;

/// The start of a keyed hash, so nobody can aim at someone else's place in the table.
pub(super) type Name = [u8; 5];

/// What one box tells the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sighting {
    /// A request with this token was served, or its exchange abandoned.
    Token(Name),
    /// This token came on a connection that had shown itself hostile.
    HostileToken(Name),
    /// A try on this account reached its verdict.
    Comparison(Name),
}

/// One thread writes, and any number read without a lock.
pub struct Recent {
    slots: Box<[AtomicU32]>,
}

/// Times are in seconds, and wrap around.
#[derive(Clone, Copy)]
struct Slot {
    tag: u16,
    cool_at: u16,
}

impl Default for Recent {
    fn default() -> Self {
        Self { slots: (0..BUCKETS * WAYS).map(|_| AtomicU32::new(0)).collect() }
    }
}

impl Recent {
    /// Nearly every bucket is a cache miss. Touching them all first lets the processor wait for many at once.
    pub fn note_all(&self, now: Duration, sightings: &[Sighting]) {
        for Sighting::Token(name) | Sighting::HostileToken(name) | Sighting::Comparison(name) in sightings {
            std::hint::black_box(self.bucket(*name).0[0].load(Relaxed));
        }
        sightings.iter().for_each(|sighting| self.note(now, *sighting));
    }

    pub(super) fn note(&self, now: Duration, sighting: Sighting) {
        let (name, cooling, uses) = match sighting {
            Sighting::Token(name) => (name, TOKEN_COOLING, 1),
            Sighting::HostileToken(name) => (name, TOKEN_COOLING, MOST_USES),
            Sighting::Comparison(name) => (name, ACCOUNT_COOLING, 1),
        };
        let (bucket, tag) = self.bucket(name);
        let own_or_coolest = bucket.iter().min_by_key(|cell| {
            let slot = Slot::read(cell);
            (slot.tag != tag, slot.heat(now))
        });
        let heat = (self.heat(now, name) + cooling * uses).min(cooling * MOST_USES);
        if let Some(cell) = own_or_coolest {
            Slot { tag, cool_at: seconds(now).wrapping_add(heat) }.write(cell);
        }
    }

    pub(super) fn uses(&self, now: Duration, token: Name) -> u16 {
        self.heat(now, token).div_ceil(TOKEN_COOLING)
    }

    pub(super) fn comparisons(&self, now: Duration, account: Name) -> u16 {
        self.heat(now, account).div_ceil(ACCOUNT_COOLING)
    }

    fn heat(&self, now: Duration, name: Name) -> u16 {
        let (bucket, tag) = self.bucket(name);
        bucket.iter().map(Slot::read).find(|slot| slot.tag == tag).map_or(0, |slot| slot.heat(now))
    }

    /// No name has the tag 0 of an empty slot.
    fn bucket(&self, [a, b, c, d, e]: Name) -> (&[AtomicU32], u16) {
        let bucket = u32::from_le_bytes([a, b, c, 0]) as usize % BUCKETS;
        (&self.slots[bucket * WAYS..][..WAYS], u16::from_le_bytes([d, e]).max(1))
    }
}

impl Slot {
    fn read(cell: &AtomicU32) -> Self {
        let bits = cell.load(Relaxed);
        Self { tag: (bits >> 16) as u16, cool_at: bits as u16 }
    }

    fn write(self, cell: &AtomicU32) {
        cell.store(u32::from(self.tag) << 16 | u32::from(self.cool_at), Relaxed);
    }

    /// The seconds until it is cool. A time that has passed looks further ahead than any that is written.
    fn heat(self, now: Duration) -> u16 {
        let ahead = self.cool_at.wrapping_sub(seconds(now));
        if self.tag != 0 && ahead <= TOKEN_COOLING * MOST_USES { ahead } else { 0 }
    }
}

fn seconds(now: Duration) -> u16 {
    now.as_secs() as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: Name = [1, 2, 3, 4, 5];

    #[test]
    fn uses_add_up_and_are_forgotten_one_a_minute_even_as_the_clock_wraps() {
        for start in [0, 65_500] {
            let (recent, at) = (Recent::default(), |seconds: u64| Duration::from_secs(start + seconds));
            (0..3).for_each(|_| recent.note(at(0), Sighting::Token(NAME)));
            assert_eq!([0, 60, 179, 180, 9999].map(|then| recent.uses(at(then), NAME)), [3, 2, 1, 0, 0]);
        }
    }

    #[test]
    fn an_account_is_forgiven_soon_after_the_worst_flood() {
        let recent = Recent::default();
        (0..100_000).for_each(|_| recent.note(Duration::ZERO, Sighting::Comparison(NAME)));
        assert_eq!([0, 150].map(|then| recent.comparisons(Duration::from_secs(then), NAME)), [MOST_USES, 0]);
    }

    #[test]
    fn a_flood_of_names_neither_hides_a_hot_one_nor_heats_a_stranger() {
        let (recent, now) = (Recent::default(), Duration::ZERO);
        recent.note(now, Sighting::HostileToken(NAME));
        (0..=255).for_each(|neighbour| recent.note(now, Sighting::Token([1, 2, 3, neighbour, 9])));
        assert_eq!([NAME, [1, 2, 3, 7, 7]].map(|name| recent.uses(now, name)), [MOST_USES, 0]);
    }
}
