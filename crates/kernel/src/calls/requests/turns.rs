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

const COMMITS_IN_A_WRITE: u32 = 3;

/// Whether a ticket's record has been replaced, and not so long ago that the call can only be a replay.
fn is_just_behind(version: Version, latest: Version) -> bool {
    version < latest && latest - version <= MAX_VERSIONS_BEHIND
}

impl Scene<'_> {
    /// Whether the write's record is in force, and it need not wait.
    pub(super) fn may_go_ahead(&self, write: Write) -> bool {
        let (lines, head) = (&self.home().lines, &self.head);
        head.review(write.version, write.id).is_ok()
            && (self.goes_first || lines.turn(head, write) != Turn::Others)
            && !lines.is_resting(head.account, write)
    }

    /// What a write against this version does next, if the line has a say in that.
    pub(super) fn in_line(&mut self, write: Write) -> Option<Next> {
        let Write {
            id, version, key, ..
        } = write;
        // The winner's phone may be gone, and by then a write of its own would have ended.
        let slowest = self
            .logs
            .iter()
            .map(|it| it.proposer.last_commit_time())
            .max();
        let own_write = COMMITS_IN_A_WRITE * slowest.unwrap_or_default();
        let ticks = own_write.div_duration_f32(self.cx.tuning.tick) as u64 + 1;
        let lines = &mut self.logs[self.account.home()].ledger.lines;
        // During a rest that write could not begin, and its ticket would only make the word useless.
        if !lines.is_resting(self.account, write) {
            lines.limit_the_wait_for_word(self.account, ticks);
        }
        let (lines, head) = (&self.home().lines, &self.head);
        let turn = lines.turn(head, write);
        let next = head.in_force().ok();
        let next = next.filter(|next| is_just_behind(version, *next));
        let review = head.review(version, id);
        let has_lost = matches!(review, Err(Known::NoRecord(NoRecord::Unsettled(next))) if is_just_behind(version, next))
            && !head.is_changing_by(id);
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
            (Err(Known::Superseded), Some(_), Turn::Own) => return self.next_ticket(true),
            (Err(Known::Superseded), Some(_), Turn::Nobodys) if self.has_asked => {
                return self.next_ticket(false);
            }
            (Err(Known::Superseded), Some(_), _) => {}
            (Err(Known::Changed), Some(next), _)
                if next < MAX_VERSION - 1
                    && head.has_made(id, next)
                    && lines.awaits_word(head, next, key) =>
            {
                return self.next_ticket(false);
            }
            _ if has_lost && !self.has_asked => {}
            _ => return None,
        }
        if self.has_asked {
            return Some(Next::Queue);
        }
        let place = self.ask_for_place(write);
        Some(self.propose_at_home(Command::Wait((self.account, place))))
    }

    pub(super) fn next_ticket(&self, has_turn: bool) -> Option<Next> {
        let next = self.with_record(|at| Decision::Next { at, has_turn });
        Some(Next::Reply(next))
    }

    /// Nobody waits for this.
    pub(super) fn take_place(&mut self, write: Write) {
        let place = self.ask_for_place(write);
        self.tell_the_line(place);
    }

    fn tell_the_line(&mut self, wait: Wait) {
        let command = (Command::Wait((self.account, wait)), &self.head);
        (self.logs[self.account.home()].proposer).commit_with(self.cx, None, command);
    }

    fn ask_for_place(&mut self, write: Write) -> Wait {
        let had_turn = self.goes_first || self.home().lines.turn(&self.head, write) == Turn::Own;
        let place = Place {
            write,
            had_turn,
            has_waited: self.has_waited,
            saw: self.head.latest_version(),
        };
        self.has_asked = true;
        Wait::Place(place)
    }

    /// Writes rest for a recovery that loses twice, which gets the next ticket at once. Resets rest at its first loss too,
    /// since they would only overtake it again. It needs no place, since any number of recoveries can share a version.
    pub(super) fn ahead_of_writes(&mut self, attempt: &Attempt) -> Option<Next> {
        let (head, account) = (&self.head, self.account);
        let is_due = self.goes_first || self.home().lines.has_only_resets(account);
        if !is_due || !is_judged(self.logs, head, attempt) {
            return None;
        }
        let review = head.review(attempt.version, attempt.try_id);
        let (next, latest) = match (review, head.in_force()) {
            (Err(Known::Superseded), Ok(next)) => (Some(next), next),
            (Err(Known::NoRecord(NoRecord::Unsettled(version))), _) => (None, version),
            _ => return None,
        };
        if is_just_behind(attempt.version, latest) && !std::mem::replace(&mut self.has_asked, true)
        {
            self.tell_the_line(Wait::Rest(attempt.try_id));
        }
        next.filter(|next| self.goes_first && *next > attempt.version)?;
        self.next_ticket(false)
    }

    /// A recovery has its verdict. Only one that has lost before can have asked for a rest.
    pub(super) fn end_the_rest(&mut self, attempt: &Attempt) {
        if self.goes_first && self.home().lines.has_line(self.account) {
            self.tell_the_line(Wait::EndRest(attempt.try_id));
        }
    }
}
