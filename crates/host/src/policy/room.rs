//! The disk's free room, as the logs' transfers share it.
//!
//! A fetched file frees the one that it replaces only once it is whole. If more were begun than fit, their parts would
//! fill the disk for good.

use crate::kernel::LOGS;

#[derive(Default)]
pub struct Room {
    /// Less what has been given out. `None` while it is unknown.
    free: Option<u64>,
    /// For each log, what was given to the transfers that have yet to end.
    pub given: [u64; LOGS],
}

impl Room {
    pub fn measured(&mut self, free: Option<u64>) {
        self.free = free.map(|it| it.saturating_sub(self.given.iter().sum()));
    }

    /// One transfer may always begin. It then waits for room, and the box says so.
    pub fn give(&mut self, log: usize, bytes: u64) -> bool {
        let fits = self.free.is_none_or(|it| it >= bytes) || self.given == [0; LOGS];
        if fits {
            self.free = self.free.map(|it| it.saturating_sub(bytes));
            self.given[log] += bytes;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_more_files_are_begun_than_fit_but_always_one() {
        let begun = |free| {
            let mut room = Room::default();
            room.measured(free);
            let begun = (0..LOGS).filter(|log| room.give(*log, 10)).count();
            room.measured(free);
            (begun, room.give(0, 10))
        };
        let expected = [(5, true), (5, true), (2, false), (1, false)];
        assert_eq!([None, Some(60), Some(25), Some(0)].map(begun), expected);
    }
}
