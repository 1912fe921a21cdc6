//! The lines in which rival writes wait for their turn. journal/bugs/writes-that-lose-every-race.md has the reasons.
//!
//! Writes take effect one at a time, and each needs a word from its phone after the one before. In a plain race the
//! slowest phone would lose every time. So a write that cannot go ahead takes a *place* through the home log, where
//! all boxes see the same order, and each version is the *turn* of the first in line.
//!
//! Resets may come faster than they settle. Those with one key, pepper and cost share a turn, and most of them
//! need never be stored.
//!
//! No ruling depends on a line, and none is saved. A box only holds its own callers back by it, and not for long.
//! So a line that is lost, full or out of step with other boxes' makes a race, and the lanes and step 1 decide that.

use std::collections::{BTreeMap, VecDeque};

use hushvault_protocol::Version;

use super::command::{Milestone, Place, Wait, Write};
use super::rulings::{Known, NoRecord, Ruling};
use super::{Committed, Ledger};
use crate::base::tuning::{
    MAX_IN_LINE, MAX_LINES, MAX_VERSIONS_BEHIND, PLACE_TICKS, REST_TICKS, TURN_TICKS,
};
use crate::keys::{AccountHash, TryId};

#[derive(Default)]
pub(crate) struct Lines {
    of: BTreeMap<AccountHash, Line>,
    /// In ticks, as are all times here.
    now: u64,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Waiter>,
    /// The first in line when the record in force took effect. The turn is its own for as long as it is kept.
    first: Option<Waiter>,
    /// The latest version that a reset's `open` has waited for.
    awaited: Version,
    /// The key and the version of the latest reset whose phone was still there after it had taken effect.
    outlived: Option<(TryId, Version)>,
    /// Writes rest after each version up to this one.
    rests_through: Version,
    rests_until: u64,
    kept_until: u64,
}

#[derive(Clone, Copy)]
struct Waiter {
    id: TryId,
    key: Option<TryId>,
    kept_until: u64,
    /// Its call was under way before this version took effect.
    before: Version,
}

/// How a write stands in its account's line.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Turn {
    Own,
    Others,
    Nobodys,
    /// It is a reset, and may count as having come just before another, which has replaced all that it would write.
    Overwritten,
}

impl Lines {
    pub fn tick(&mut self) {
        self.now += 1;
        if self.now.is_multiple_of(TURN_TICKS) {
            self.of.retain(|_, line| line.kept_until > self.now);
        }
    }
}

impl Ledger {
    pub(crate) fn wait(&mut self, wait: Committed<(AccountHash, Wait)>) -> Ruling {
        let ((account, wait), now) = (*wait, self.lines.now);
        if self.lines.of.len() < MAX_LINES {
            self.lines.of.entry(account).or_default();
        }
        self.edit_line(account, |ledger, line| match wait {
            Wait::Place(place) => ledger.take_place(account, line, place),
            Wait::Rest(version) if version > line.rests_through => {
                (line.rests_through, line.rests_until) = (version, now + REST_TICKS);
            }
            Wait::Rest(_) => {}
            Wait::Open(version) => line.awaited = line.awaited.max(version),
        });
        Ruling::Passed
    }

    fn take_place(&self, account: AccountHash, line: &mut Line, place: Place) {
        let (write, latest) = (place.write, self.head_of(account).latest_version());
        let next = match self.comparable(account, write.id) {
            // Its phone has answered a ticket for the version that it made.
            Err(Known::Changed) if self.head_of(account).has_made(write.id, write.version) => {
                return line.outlive(write);
            }
            _ if latest.saturating_sub(write.version) > MAX_VERSIONS_BEHIND => return,
            Ok(_)
                if line
                    .first
                    .is_some_and(|it| it.id == write.id && it.key.is_none()) =>
            {
                return;
            }
            Ok(_) => latest + 1,
            Err(Known::NoRecord(NoRecord::Unsettled(next))) => next,
            Err(_) => return,
        };
        line.admit(place, next, self.lines.now);
        if line.first.is_none() && self.locate(account).is_ok() {
            self.next_turn(account, line);
        }
    }

    /// This version has just been settled.
    pub(super) fn move_line(&mut self, Milestone { account, version }: Milestone) {
        self.edit_line(account, |ledger, line| {
            if version <= line.rests_through {
                line.rests_until = ledger.lines.now + REST_TICKS;
            }
            // A repeat that has heard `no_account` sends an old `finish`, which must count as before no erased record.
            if ledger.locate(account).is_err() {
                line.outlived = None;
            }
            ledger.next_turn(account, line);
        });
    }

    fn next_turn(&self, account: AccountHash, line: &mut Line) {
        let now = self.lines.now;
        (line.waiting).retain(|it| it.kept_until > now && self.comparable(account, it.id).is_ok());
        let at = line.waiting.iter().position(|it| !line.has_overwritten(it));
        line.first = at.map(|at| Waiter {
            kept_until: now + TURN_TICKS,
            ..line.waiting[at]
        });
        // A reset keeps its place, since it shares the turn, and may well lose.
        if let Some(at) = at.filter(|at| line.waiting[*at].key.is_none()) {
            line.waiting.remove(at);
        }
    }

    fn edit_line(&mut self, account: AccountHash, edit: impl FnOnce(&Self, &mut Line)) {
        if let Some(mut line) = self.lines.of.remove(&account) {
            edit(self, &mut line);
            line.kept_until = self.lines.now + PLACE_TICKS;
            self.lines.of.insert(account, line);
        }
    }

    /// A phone may be gone. If one has not used its turn in time, the version is anybody's.
    pub(crate) fn turn(&self, account: AccountHash, write: Write) -> Turn {
        let Write { id, key, .. } = write;
        let Some(line) = self.lines.of.get(&account) else {
            return Turn::Nobodys;
        };
        let is_wrong = |id| matches!(self.comparable(account, id), Err(Known::Wrong { .. }));
        // Its own place may not have committed, or may have lapsed and been taken anew by a replay.
        let is_overwritten =
            |it: &Waiter| it.id == id && line.has_overwritten(&it.renewed_by(write));
        match line.first {
            _ if line.waiting.iter().any(is_overwritten) => Turn::Overwritten,
            Some(first) if key.is_some() && first.key == key => Turn::Nobodys,
            Some(first) if first.id == id => Turn::Own,
            Some(first) if first.kept_until > self.lines.now && !is_wrong(first.id) => Turn::Others,
            _ => Turn::Nobodys,
        }
    }

    /// Whether other calls may be waiting to hear that the phone of the reset which made this version is still there.
    pub(crate) fn awaits_word(&self, made: Milestone, id: TryId, key: TryId) -> bool {
        self.lines.of.get(&made.account).is_some_and(|line| {
            let waits = |it: &Waiter| it.key == Some(key) && !line.has_overwritten(it);
            self.head_of(made.account).has_made(id, made.version)
                && line.outlived != Some((key, made.version))
                && (line.awaited == made.version || line.waiting.iter().any(waits))
        })
    }

    /// Whether resets are in line, and no other write. They share a turn, so a rest lets no queue build up.
    pub(crate) fn has_only_resets_in_line(&self, account: AccountHash) -> bool {
        self.lines.of.get(&account).is_some_and(|line| {
            let all = line.waiting.iter().chain(&line.first);
            let mut kept = all.filter(|it| it.kept_until > self.lines.now).peekable();
            kept.peek().is_some() && kept.all(|it| it.key.is_some())
        })
    }

    /// Whether writes are leaving the record alone for a moment, for a recovery that has lost to them.
    pub(crate) fn is_resting(&self, account: AccountHash) -> bool {
        (self.lines.of.get(&account)).is_some_and(|line| line.rests_until > self.lines.now)
    }
}

impl Waiter {
    /// A repeat has the id of the call that took the place, but began later. It may have another pepper or cost.
    fn renewed_by(self, write: Write) -> Self {
        let (before, key) = (self.before.max(write.earliest), write.key);
        Self {
            before,
            key,
            ..self
        }
    }
}

impl Line {
    /// Both calls were under way when that reset took effect, so this one can come just before it. If that reset's
    /// phone had left by then, it would have to be the very next write: see docs/history.md.
    fn has_overwritten(&self, waiter: &Waiter) -> bool {
        (self.outlived).is_some_and(|(key, made)| waiter.key == Some(key) && waiter.before <= made)
    }

    /// Those that a reset of another kind had overwritten have heard so, and would be given turns that nobody takes.
    fn outlive(&mut self, write: Write) {
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|it| it.key == write.key || !self.has_overwritten(it));
        (self.waiting, self.outlived) = (waiting, write.key.map(|key| (key, write.version)));
    }

    /// Each copy of a `finish` renews its place. `next` is the next version to take effect.
    fn admit(&mut self, place: Place, next: Version, now: u64) {
        let (write, kept_until) = (place.write, now + PLACE_TICKS);
        self.waiting.retain(|waiter| waiter.kept_until > now);
        let mut at = self.waiting.iter().position(|it| it.id == write.id);
        if at.is_none() && self.waiting.len() < MAX_IN_LINE {
            at = Some(self.waiting.len());
            self.waiting.push_back(Waiter {
                id: write.id,
                key: write.key,
                kept_until,
                before: if place.has_waited {
                    write.version
                } else {
                    next
                },
            });
        }
        if let Some(at) = at {
            self.waiting[at] = Waiter {
                kept_until,
                ..self.waiting[at].renewed_by(write)
            };
            if place.had_turn {
                self.waiting.make_contiguous()[..=at].rotate_right(1);
            }
        }
    }
}
