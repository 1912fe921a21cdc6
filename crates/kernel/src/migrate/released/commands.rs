//! That release's commands, and today's that do the same. The rule has not changed for any of them.

use hushvault_protocol::Version;
use serde::Deserialize;

use super::files::CLOSED;
use super::replay::Replayed;
use crate::base::hardware::Position;
use crate::governance::amendment::CharterCommand;
use crate::governance::keys::{AccountHash, Keys, TryId};
use crate::ledger::command::{
    Attempt, Change, Command, Deletion, Enrollment, Fence, Milestone, Refund, Rewrite, Tally,
};
use crate::ledger::dates::Dateline;
use crate::ledger::lanes::LaneChange;
use crate::ledger::record::Sealed;
use crate::ledger::stamps::CarriedHeads;
use crate::ledger::takeover::Recall;
use crate::ledger::tallies::WrongTry;
use crate::ledger::versions::Closure;

#[derive(Deserialize)]
pub(crate) enum OldCommand {
    #[serde(deserialize_with = "Attempt::decode")]
    Attempt(Attempt),
    Tally(AccountHash, WrongTry),
    Enroll(AccountHash, Version, Box<Sealed>),
    Change(Change),
    Fence(Milestone),
    Settle(Milestone),
    Enact(Box<CharterCommand>),
    Refund(Refund),
    Delete(Deletion),
    Skip(Milestone),
    Refill(u64),
    Dateline(Dateline),
    /// It only ordered calls, which have ended.
    Wait(#[expect(dead_code)] (AccountHash, OldWait)),
    Rewrite(Box<Rewrite>),
}

#[derive(Deserialize)]
#[expect(dead_code)]
pub(crate) enum OldWait {
    Place(TryId, Version, Option<TryId>, Version, [bool; 2]),
    Rest(Version),
    Open(Version),
}

impl OldCommand {
    pub fn account(&self) -> Option<AccountHash> {
        match self {
            Self::Attempt(it) => Some(it.account),
            Self::Rewrite(it) => Some(it.attempt.account),
            Self::Tally(it, _) | Self::Enroll(it, ..) | Self::Delete(Deletion(it)) => Some(*it),
            Self::Change(it) => Some(it.account),
            Self::Fence(it) | Self::Settle(it) | Self::Skip(it) => Some(it.account),
            Self::Refund(it) => Some(it.of().0),
            Self::Enact(_) | Self::Refill(_) | Self::Dateline(_) | Self::Wait(_) => None,
        }
    }

    fn translate(self, keys: &Keys, log: usize, into: &mut Vec<Command>) {
        let command = match self {
            Self::Attempt(it) => Command::Attempt(it),
            Self::Tally(account, wrong) => Command::Tally(Tally {
                account,
                wrong,
                held: Position::UNKNOWN,
                order: [wrong.lane; _],
            }),
            Self::Enroll(account, version, record) => {
                let Some(opened) = record.open_proposed(keys, account) else {
                    return;
                };
                Command::Enroll(Enrollment {
                    account,
                    id: keys.enrollment(account, &opened.enrollment_id),
                    version,
                    record,
                    may_evict: false,
                })
            }
            Self::Change(it) => Command::Change(it),
            Self::Fence(change) => {
                if change.version == CLOSED && change.account.home() == log {
                    into.push(Command::Close(Closure(change.account)));
                }
                Command::Fence(Fence { change, after: 0 })
            }
            Self::Settle(it) => Command::Settle(it),
            Self::Enact(it) => Command::Enact(it),
            Self::Refund(it) => Command::Refund(it),
            Self::Delete(it) => Command::Delete(it),
            Self::Skip(it) => Command::Skip(it),
            Self::Refill(it) => Command::Refill(it),
            Self::Dateline(it) => Command::Dateline(it),
            Self::Wait(_) => return,
            Self::Rewrite(it) => Command::Rewrite(it),
        };
        into.push(command);
    }
}

impl Replayed {
    /// One batch, with all that this ledger now knows of its accounts. Nothing is ruled on.
    pub fn translate(&mut self, keys: &Keys, old: Vec<OldCommand>) -> (Vec<Command>, CarriedHeads) {
        let rows = old
            .iter()
            .filter_map(|it| self.ledger.lanes.get(it.account()?));
        let recall = rows.flat_map(|row| {
            let tries = (self.tries).range((row.account, [0; _])..=(row.account, [u8::MAX; _]));
            let charged =
                tries.filter(|(account, id)| self.ledger.is_charged(*account, TryId(*id)));
            let charges =
                charged.map(|(account, id)| LaneChange::first_charge(*account, TryId(*id), true));
            [LaneChange::Row(*row)].into_iter().chain(charges)
        });
        let mut commands = vec![Command::Recall(Recall(recall.collect()))];
        (old.into_iter()).for_each(|it| it.translate(keys, self.ledger.log(), &mut commands));
        let attempts = commands.iter().filter_map(Command::attempt);
        (self.tries).extend(attempts.map(|it| (it.account, it.try_id.0)));
        let mut heads = CarriedHeads::default();
        for (account, write) in commands.iter().filter_map(Command::needs_head) {
            let head = self
                .ledger
                .overlay(account, &[], write.map(|id| (id, false)));
            heads.push(&head.expect("this ledger encoded it"));
        }
        (commands, heads)
    }
}
