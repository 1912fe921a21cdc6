//! The count of one account, and what its clients were told.

use crate::log::{Command, Entry};
use crate::scope::{Flaw, Scope};

/// The clients' side, which no crash or restored disk takes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Answers {
    /// One bit for each wrong password that got a verdict.
    wrong: u8,
    pub locked: bool,
    pub retry_answered: bool,
    pub key_after_a_wrong_try: bool,
}

impl Answers {
    pub fn wrong_verdicts(&self) -> usize {
        self.wrong.count_ones() as usize
    }

    /// Applies a box's committed entries to an empty ledger, and answers every try among them.
    pub fn give(&mut self, scope: &Scope, committed: &[Entry]) {
        let (mut count, mut charged_ids) = (0, 0);
        for entry in committed {
            match entry.command {
                Command::BeginSwap(..) | Command::EndSwap => {}
                _ if count >= scope.limit => self.locked = true,
                Command::Right => self.key_after_a_wrong_try |= count > 0,
                Command::Wrong(id) => {
                    let is_retry = charged_ids & (1 << id) != 0;
                    count += usize::from(!is_retry || scope.has(Flaw::RetryCharged));
                    charged_ids |= 1 << id;
                    self.wrong |= 1 << id;
                    self.retry_answered |= is_retry;
                }
            }
        }
    }
}
