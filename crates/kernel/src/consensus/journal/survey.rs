//! Finds out what the journal's files hold: at a start, and again whenever the disk may have more to show.

use std::io;

use super::{Journal, PREFIX};
use crate::base::LOGS;
use crate::base::hardware::{Chip, Disk};
use crate::consensus::journal::salvage::Salvage;

impl<D: Disk, C: Chip> Journal<D, C> {
    /// Reads every segment, with any that it did not know of.
    pub(super) fn survey(&mut self) -> io::Result<Box<[Salvage; LOGS]>> {
        let mut names = self.disk.list()?;
        names.retain(|name| self.is_unknown(name));
        names.sort();
        // The last incarnation may have died before its sync, and we are about to count on these bytes.
        for (synced, name) in self.disk.sync_each(&names).into_iter().zip(names) {
            if synced.is_ok() {
                self.older.push(self.segment(name));
            } else {
                // The next sync would succeed without them.
                let _ = self.disk.uncache(&name);
            }
        }
        let mut salvage: Box<[Salvage; LOGS]> = Default::default();
        for segment in self.older.iter_mut().chain(&mut self.current) {
            segment.survey(&self.disk, |log, entry| salvage[log].keep(entry));
        }
        Ok(salvage)
    }

    pub(super) fn is_unknown(&self, file: &str) -> bool {
        let mut known = self.older.iter().chain(&self.current);
        file.starts_with(PREFIX) && known.all(|it| it.name != file)
    }
}
