//! On a nearly full disk, segments are written one at a time.
//!
//! A new segment frees the one that it replaces only once it is whole. If five logs each began a merge or a fetch, their
//! parts could fill the disk for good.

use std::collections::VecDeque;

use super::tuning::SEGMENTS_OF_ROOM;
use crate::kernel::segments::{Name, PAGE};

pub struct Room<M> {
    /// `None` while it is unknown.
    pub free: Option<u64>,
    turn: Option<Turn>,
    waiting: VecDeque<(usize, M)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    MergeOf(usize),
    Fetch(Name),
}

impl<M> Default for Room<M> {
    fn default() -> Self {
        Self {
            free: None,
            turn: None,
            waiting: VecDeque::new(),
        }
    }
}

impl<M> Room<M> {
    fn is_ample_for(&self, bytes: u64) -> bool {
        self.free.is_none_or(|it| it / SEGMENTS_OF_ROOM >= bytes)
    }

    /// The free bytes beyond those that let segments of this size be written side by side.
    pub fn spare(&self, segment_bytes: u64) -> u64 {
        let needed = segment_bytes.saturating_mul(SEGMENTS_OF_ROOM);
        self.free.unwrap_or(u64::MAX).saturating_sub(needed)
    }

    /// Returns a merge that may begin. A log has one at a time.
    pub fn merge(&mut self, log: usize, bytes: u64, merge: M) -> Option<M> {
        if self.is_ample_for(bytes) {
            return Some(merge);
        }
        self.waiting.push_back((log, merge));
        self.next()
    }

    pub fn merged(&mut self, log: usize) -> Option<M> {
        self.turn.take_if(|it| *it == Turn::MergeOf(log));
        self.next()
    }

    pub fn may_fetch(&mut self, name: Name) -> bool {
        name.partition.is_none()
            || self.is_ample_for(name.size.saturating_mul(PAGE as u64))
            || *self.turn.get_or_insert(Turn::Fetch(name)) == Turn::Fetch(name)
    }

    pub fn fetched(&mut self, name: Name) -> Option<M> {
        self.turn.take_if(|it| *it == Turn::Fetch(name));
        self.next()
    }

    fn next(&mut self) -> Option<M> {
        let (log, merge) = self.waiting.pop_front_if(|_| self.turn.is_none())?;
        self.turn = Some(Turn::MergeOf(log));
        Some(merge)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: u64 = 100 * PAGE as u64;

    fn segment(log: usize) -> Name {
        Name::parse(&format!("segment-{log}-0-0-1-1-1-9-0-100")).unwrap()
    }

    #[test]
    fn with_room_for_two_segments_merges_and_fetches_take_turns() {
        let mut room = Room {
            free: Some(2 * BYTES),
            ..Room::default()
        };
        assert!(room.may_fetch(segment(0)) && !room.may_fetch(segment(1)));
        assert_eq!([0, 1].map(|log| room.merge(log, BYTES, log)), [None; 2]);
        assert_eq!((room.merge(2, 100, 2), room.merged(2)), (Some(2), None));
        assert_eq!(room.fetched(segment(0)), Some(0));
        assert!(!room.may_fetch(segment(1)));
        assert_eq!([0, 1].map(|log| room.merged(log)), [Some(1), None]);
        assert!(room.may_fetch(segment(1)));

        room.free = Some(1000 * BYTES);
        assert!(room.may_fetch(segment(2)) && room.merge(3, BYTES, 3).is_some());
    }
}
