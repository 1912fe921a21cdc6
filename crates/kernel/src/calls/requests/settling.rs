//! What need not wait for the third step of a change.
//!
//! Once every lane is fenced and what they hold is tallied, nothing more is compared with the old record, and no tally
//! is left that could lock the account. Whoever reads it after a barrier waits for the settling. So the write has its
//! answer a commit sooner. That answer rests on [`is_bound_to_settle`].

use hushvault_protocol::Version;
use hushvault_protocol::wire::Answer;

use super::lanes::{oldest_format, pardon, settle};
use super::{Next, Operation, Scene, Writing};
use crate::consensus::replica::Logs;
use crate::ledger::command::{Command, Rewrite};
use crate::ledger::head::Head;
use crate::ledger::rulings::NoRecord;

fn is_bound_to_settle(logs: &Logs, head: &Head, version: Version) -> bool {
    let home = head.account.home();
    logs.iter().all(|lane| {
        let view = lane.ledger.lane_view(head.account);
        view.fence >= version
            && view.held.is_none_or(|it| head.tallies.has(it))
            // The lane may have pardoned or forgotten a hold, for a tally that this box has yet to see.
            && lane.ledger.horizon()[home] <= logs[home].ledger.tip().through
    })
}

impl Scene<'_> {
    /// What the request does next, if it need not wait until this version is settled.
    pub(super) fn ahead_of_settling(&mut self, of: &Operation, version: Version) -> Option<Next> {
        // A request that has waited may bring a version that has since been settled, or overtaken by a lock.
        let is_due = self.head.in_force() == Err(NoRecord::Unsettled(version));
        if !is_due || !is_bound_to_settle(self.logs, &self.head, version) {
            return None;
        }
        let (lines, head) = (&self.home().lines, &self.head);
        let next = match of {
            Operation::Delete if head.is_being_deleted() => Answer::Locked.into(),
            _ if of
                .attempt()
                .is_some_and(|it| head.is_changing_by(it.try_id)) =>
            {
                Answer::Changed.into()
            }
            Operation::Reset(it)
                if head.is_changing_by(it.id) && !lines.awaits_word(head, version, it.key) =>
            {
                Answer::Changed.into()
            }
            _ if let Some(it) = of.attempt()
                && it.version < version
                && lines.may_follow(head, it.try_id) =>
            {
                self.next_ticket(true)?
            }
            _ => return None,
        };
        settle(self.cx, self.logs, None, &self.head, version);
        Some(next)
    }

    /// One commit settles a write, and takes step 1 of the next. Home declines that if it comes first.
    pub(super) fn follow_the_settling(&mut self, write: &Writing) -> Option<Next> {
        let (head, from) = (&self.head, write.attempt.version);
        let is_due = head.in_force() == Err(NoRecord::Unsettled(from))
            && self.home().lines.may_follow(head, write.attempt.try_id)
            && is_bound_to_settle(self.logs, head, from);
        let mut attempt = is_due.then(|| write.attempt.clone())?;
        attempt.pardon = pardon(self.logs, self.account.home(), &self.head).ok()?;
        head.mark_repeats(&mut attempt, oldest_format(self.logs));
        let rewrite = Rewrite {
            attempt,
            from,
            successor: write.successor.clone(),
        };
        settle(self.cx, self.logs, None, &self.head, from);
        Some(self.propose_at_home(Command::Rewrite(rewrite.into())))
    }
}
