//! What a call does when other writes are in its way. `ledger/lines.rs` keeps the order.
//!
//! A write waits in line, and its phone gets the next ticket only when its turn has come. So a race costs
//! it one share, however many writes are ahead. No write goes on to a later version without its phone.

use hushvault_protocol::wire::Answer;
use hushvault_protocol::{MAX_VERSION, Version};

use super::lanes::is_judged;
use super::{Decision, Next, Scene};
use crate::base::tuning::MAX_VERSIONS_BEHIND;
use crate::ledger::command::{Attempt, Command, Place, Wait, Write};
use crate::ledger::lines::Turn;
use crate::ledger::rulings::{Known, NoRecord};

/// Whether a ticket's record has been replaced, and not so long ago that the call can only be a replay.
fn is_just_behind(version: Version, latest: Version) -> bool {
    version < latest && latest - version <= MAX_VERSIONS_BEHIND
}

impl Scene<'_> {
    /// Whether the write's record is in force, and it need not wait.
    pub(super) fn may_go_ahead(&self, write: Write) -> bool {
        let (home, account) = (self.home(), self.account);
        (home.review_at(self.milestone(write.version), write.id)).is_ok()
            && (self.goes_first || home.turn(account, write) != Turn::Others)
            && !home.is_resting(account)
    }

    /// What a write against this version does next, if the line has a say in that.
    pub(super) fn in_line(&mut self, write: Write) -> Option<Next> {
        let Write {
            id, version, key, ..
        } = write;
        let (home, account) = (self.home(), self.account);
        let turn = home.turn(account, write);
        let next = home.locate(account).ok();
        let next = next.filter(|at| is_just_behind(version, at.version));
        let ticket = |at, has_turn| Some(Next::Reply(Decision::Next { at, has_turn }));
        let review = home.review_at(self.milestone(version), id);
        let has_lost = matches!(review, Err(Known::NoRecord(NoRecord::Unsettled(next))) if is_just_behind(version, next))
            && !home.is_changing_by(account, id);
        match (review, next, turn) {
            _ if self.may_go_ahead(write) => {
                self.has_asked = false;
                return None;
            }
            (Ok(_), ..) => {}
            // Every copy of it names a version that is gone or going, so none can take effect a second time.
            (Err(Known::Superseded), Some(_), Turn::Overwritten) if self.has_asked => {
                return Some(Answer::Changed.into());
            }
            (Err(_), _, Turn::Overwritten) if self.has_asked && has_lost => {
                return Some(Answer::Changed.into());
            }
            (Err(Known::Superseded), Some(at), Turn::Own) => return ticket(at, true),
            (Err(Known::Superseded), Some(at), Turn::Nobodys) if self.has_asked => {
                return ticket(at, false);
            }
            (Err(Known::Superseded), Some(_), _) => {}
            (Err(Known::Changed), Some(at), _)
                if at.version < MAX_VERSION - 1
                    && key.is_some_and(|key| {
                        home.awaits_word(self.milestone(at.version), id, key)
                    }) =>
            {
                return ticket(at, false);
            }
            _ if has_lost && !self.has_asked => {}
            _ => return None,
        }
        if self.has_asked {
            return Some(Next::Queue);
        }
        let place = self.ask_for_place(write);
        Some(self.propose_at_home(place))
    }

    /// Nobody waits for this.
    pub(super) fn take_place(&mut self, write: Write) {
        let place = self.ask_for_place(write);
        (self.logs[self.account.home()].proposer).commit(self.cx, None, place);
    }

    fn ask_for_place(&mut self, write: Write) -> Command {
        let had_turn = self.goes_first || self.home().turn(self.account, write) == Turn::Own;
        let place = Place {
            write,
            had_turn,
            has_waited: self.has_waited,
        };
        self.has_asked = true;
        Command::Wait((self.account, Wait::Place(place)))
    }

    /// Writes rest for a recovery that loses twice, which gets the next ticket at once. Resets rest at its first loss too,
    /// since they would only overtake it again. It needs no place, since any number of recoveries can share a version.
    pub(super) fn ahead_of_writes(&mut self, attempt: &Attempt) -> Option<Next> {
        let (home, account) = (self.home(), self.account);
        let is_due = self.goes_first || home.has_only_resets_in_line(account);
        if !is_due || !is_judged(self.logs, attempt) {
            return None;
        }
        let (next, rests_through) = match (home.review(attempt), home.locate(account)) {
            // The next write may be on its way already.
            (Err(Known::Superseded), Ok(at)) => (Some(at), at.version + 1),
            (Err(Known::NoRecord(NoRecord::Unsettled(version))), _) => (None, version),
            _ => return None,
        };
        if is_just_behind(attempt.version, rests_through)
            && !std::mem::replace(&mut self.has_asked, true)
        {
            let rest = Command::Wait((account, Wait::Rest(rests_through)));
            (self.logs[account.home()].proposer).commit(self.cx, None, rest);
        }
        let next = next.filter(|at| self.goes_first && at.version > attempt.version);
        let (at, has_turn) = (next?, false);
        Some(Next::Reply(Decision::Next { at, has_turn }))
    }
}
