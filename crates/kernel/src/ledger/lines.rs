//! The lines in which rival writes wait for their turn. journal/bugs/writes-that-lose-every-race.md has the reasons.
//!
//! Writes take effect one at a time, and each needs a word from its phone after the one before. In a plain race the
//! slowest phone would lose every time. So a write that cannot go ahead takes a *place* through the home log, where
//! all boxes see the same order, and each version is the *turn* of the first in line.
//!
//! Resets may come faster than they settle. Those with one key, pepper and cost share a turn, and most of them
//! need never be stored.
//!
//! No ruling depends on a line, and none is saved. By it a box holds its own callers back, and not for long, or tells
//! such a reset `changed`: see "Rival writes" in `docs/proofs.md`.
//! So a line that is lost, full or out of step with other boxes' makes a race, and the lanes and step 1 decide that.

use std::collections::{BTreeMap, VecDeque};

use hushvault_protocol::Version;

use super::Committed;
use super::command::{Place, Wait, Write};
use super::head::Head;
use super::rests::Rest;
use super::rulings::{Known, NoRecord};
use crate::base::tuning::{
    MAX_IN_LINE, MAX_LINES, MAX_VERSIONS_BEHIND, PATIENCE_TICKS, PLACE_TICKS, REST_TICKS,
    TURN_TICKS,
};
use crate::governance::keys::{AccountHash, TryId};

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
    /// The latest version whose turn was not used.
    lapsed: Version,
    /// The latest version that a reset's `open` has waited for.
    awaited: Version,
    /// The key and the version of the latest reset whose phone was still there after it had taken effect.
    outlived: Option<(TryId, Version)>,
    /// The same of the reset that made the record in force, while its phone's word is expected, and when it was settled.
    winner: Option<(TryId, Version, u64)>,
    /// When the write that made the record in force had come into line.
    winner_came: Option<u64>,
    rest: Rest,
    /// More resets may be coming until then.
    resets_until: u64,
    kept_until: u64,
}

#[derive(Clone, Copy)]
struct Waiter {
    id: TryId,
    key: Option<TryId>,
    came: u64,
    kept_until: u64,
    /// That of its latest `finish`.
    version: Version,
    /// That of the latest ticket that its turn, or another's lapse, has earned it.
    called: Version,
    /// Its call was under way before this version took effect.
    before: Version,
    /// Its box had seen no later version begin when it asked for this place.
    saw: Version,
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

    pub(super) fn wait(&mut self, head: &Head, wait: Committed<(AccountHash, Wait)>) {
        if self.of.len() < MAX_LINES {
            self.of.entry(head.account).or_default();
        }
        self.edit(head, |line, now| match wait.1 {
            Wait::Place(place) => line.take_place(head, place, now),
            // The next write may be on its way already.
            Wait::Rest(id) => {
                let through = head.latest_version().saturating_add(1);
                line.rest.ask(id, through, head.in_force().is_ok(), now)
            }
            Wait::EndRest(id) => line.rest.end(id),
            Wait::Open(version) => line.awaited = line.awaited.max(version),
        });
    }

    /// This version has just been settled.
    pub(super) fn settled(&mut self, head: &Head, version: Version) {
        self.edit(head, |line, now| {
            line.rest.settled(version, now);
            // A repeat that has heard `no_account` sends an old `finish`, which must count as before no erased record.
            if head.in_force().is_err() {
                line.outlived = None;
            }
            let winner = line.waiting.iter().find(|it| head.has_made(it.id, version));
            line.winner = winner.and_then(|it| Some((it.key?, version, now)));
            line.winner_came = winner.map(|it| it.came);
            line.next_turn(head, now);
        });
    }

    /// Once a turn has lapsed, all who wait get tickets.
    pub(super) fn notice_a_lapse(&mut self, head: &Head) {
        if let (Some(line), Ok(version)) = (self.of.get_mut(&head.account), head.in_force())
            && line.first.is_some_and(|it| !it.is_kept(head, self.now))
        {
            line.lapsed = version;
            line.waiting.retain(|it| it.kept_until > self.now);
            (line.waiting.iter_mut()).for_each(|it| it.call(version, self.now));
        }
    }

    /// The losers of a race among resets wait no longer for the winner's word than this.
    pub fn limit_the_wait_for_word(&mut self, account: AccountHash, ticks: u64) {
        if let Some(line) = self.of.get_mut(&account) {
            line.winner.take_if(|(.., since)| *since + ticks < self.now);
        }
    }

    fn edit(&mut self, head: &Head, edit: impl FnOnce(&mut Line, u64)) {
        if let Some(line) = self.of.get_mut(&head.account) {
            edit(line, self.now);
            line.kept_until = self.now + PLACE_TICKS;
        }
    }

    /// A phone may be gone. If one has not used its turn in time, the version is anybody's.
    pub fn turn(&self, head: &Head, write: Write) -> Turn {
        let Write { id, key, .. } = write;
        let Some(line) = self.of.get(&head.account) else {
            return Turn::Nobodys;
        };
        // Its own place may not have committed, or may have lapsed and been taken anew by a replay.
        let own = line.waiting.iter().find(|it| it.id == id);
        let own = own.map(|it| it.renewed_by(write));
        match line.first {
            _ if own.is_some_and(|it| line.has_overwritten(&it)) => Turn::Overwritten,
            _ if own.is_some_and(|it| line.will_overwrite(&it, self.now)) => Turn::Others,
            Some(first) if key.is_some() && first.key == key => Turn::Nobodys,
            Some(first) if first.id == id => Turn::Own,
            _ if own.is_some_and(|it| it.is_away()) => Turn::Nobodys,
            Some(first) if first.is_kept(head, self.now) => Turn::Others,
            _ => Turn::Nobodys,
        }
    }

    /// Whether the next turn is this try's, and it may begin before the latest version is settled. That version may then
    /// never be seen in force. So only every other one is followed, and whoever waits to read the record gets the next.
    pub fn may_follow(&self, head: &Head, id: TryId) -> bool {
        let version = head.latest_version();
        self.of.get(&head.account).is_some_and(|line| {
            let next = line.next_in_line(head, self.now);
            version.is_multiple_of(2)
                && head.record.is_some()
                // The losers of a race have yet to come back for their places.
                && line.lapsed + 1 < version
                && !line.rest.is_due_after(version)
                && next.is_some_and(|at| line.waiting[at].id == id)
        })
    }

    /// Whether other calls may be waiting to hear that the phone of the reset which made this version is still there.
    pub fn awaits_word(&self, head: &Head, made: Version, key: Option<TryId>) -> bool {
        let line = self.of.get(&head.account).zip(key);
        line.is_some_and(|(line, key)| {
            let changing = line.waiting.iter().find(|it| head.is_changing_by(it.id));
            let settled = line.winner_came.filter(|_| head.in_force().is_ok());
            let winner_came = changing.map(|it| it.came).or(settled);
            let waits = |it: &Waiter| {
                it.key == Some(key)
                    && it.may_delay(winner_came)
                    && !head.is_changing_by(it.id)
                    && !line.has_overwritten(it)
            };
            line.outlived != Some((key, made))
                && (line.awaited == made || line.waiting.iter().any(waits))
        })
    }

    /// Whether the account has a line, with no try in it. Resets share a turn, so a rest lets no queue build up.
    pub fn has_only_resets(&self, account: AccountHash) -> bool {
        (self.of.get(&account)).is_some_and(|line| {
            let mut all = line.waiting.iter().chain(&line.first);
            line.resets_until > self.now
                && all.all(|it| it.key.is_some() || it.is_away() || it.kept_until <= self.now)
        })
    }

    pub fn has_line(&self, account: AccountHash) -> bool {
        self.of.contains_key(&account)
    }

    /// Whether this write must leave the record alone for a moment, for a recovery that has lost to others.
    pub fn is_resting(&self, account: AccountHash, write: Write) -> bool {
        let rest = self.of.get(&account).map(|line| &line.rest);
        let is_long = rest.is_some_and(|it| it.is_repeated)
            || write.key.is_some() && self.has_only_resets(account);
        let limit = if is_long { 2 * REST_TICKS } else { REST_TICKS };
        let since = rest.and_then(Rest::since);
        since.is_some_and(|since| since + limit > self.now)
    }
}

impl Waiter {
    fn call(&mut self, version: Version, now: u64) {
        if self.called < version {
            (self.called, self.kept_until) = (version, now + PLACE_TICKS);
        }
    }

    /// It has not answered that ticket. Its phone may have gone, or gone on under another id, and copies of its `finish`
    /// may still come. So it keeps its place, but gets no turn.
    fn is_away(&self) -> bool {
        self.version < self.called
    }

    /// A winner's word delays its own answer by two commits. That is not asked for the sake of a call with far more time left.
    fn may_delay(&self, winner_came: Option<u64>) -> bool {
        winner_came.is_none_or(|it| self.came < it + u64::from(PATIENCE_TICKS))
    }

    fn is_kept(&self, head: &Head, now: u64) -> bool {
        self.kept_until > now && !head.tallies.has(self.id)
    }

    /// A repeat has the id of the call that took the place, but began later. It may have another pepper or cost.
    fn renewed_by(self, write: Write) -> Self {
        let (before, key) = (self.before.max(write.earliest), write.key);
        Self {
            before,
            key,
            version: self.version.max(write.version),
            ..self
        }
    }
}

impl Line {
    fn take_place(&mut self, head: &Head, place: Place, now: u64) {
        let (write, latest) = (place.write, head.latest_version());
        let next = match head.comparable(write.id) {
            // Its phone has answered a ticket for the version that it made.
            Err(Known::Changed) if head.has_made(write.id, write.version) => {
                return self.outlive(write);
            }
            _ if latest.saturating_sub(write.version) > MAX_VERSIONS_BEHIND => return,
            Ok(_) => latest + 1,
            Err(Known::NoRecord(NoRecord::Unsettled(next))) => next,
            Err(_) => return,
        };
        self.admit(place, next, now);
        if self.first.is_none() && head.in_force().is_ok() {
            self.next_turn(head, now);
        }
    }

    fn next_in_line(&self, head: &Head, now: u64) -> Option<usize> {
        self.waiting.iter().position(|it| {
            let is_done = head.is_changing_by(it.id) || self.has_overwritten(it);
            it.is_kept(head, now) && !it.is_away() && !is_done && !self.will_overwrite(it, now)
        })
    }

    /// It follows every settling, so the head still lists any waiter that is done.
    fn next_turn(&mut self, head: &Head, now: u64) {
        (self.waiting).retain(|it| it.kept_until > now && head.comparable(it.id).is_ok());
        let at = self.next_in_line(head, now);
        self.first = at.map(|at| Waiter {
            kept_until: now + TURN_TICKS,
            ..self.waiting[at]
        });
        if let Some(at) = at {
            self.waiting[at].call(head.in_force().unwrap_or_default(), now);
        }
    }

    /// Both calls were under way when that reset took effect, so this one can come just before it. If that reset's
    /// phone had left by then, it would have to be the very next write: see docs/benchmarking.md.
    fn has_overwritten(&self, waiter: &Waiter) -> bool {
        (self.outlived).is_some_and(|(key, made)| waiter.key == Some(key) && waiter.before <= made)
    }

    /// It was in line so early that the winner's phone is asked for its word. That takes one commit, and a write of its
    /// own would take two to four.
    fn will_overwrite(&self, waiter: &Waiter, now: u64) -> bool {
        self.winner.is_some_and(|(key, made, since)| {
            let has_lost = waiter.saw.max(waiter.version) < made && waiter.before <= made;
            waiter.key == Some(key)
                && has_lost
                && waiter.may_delay(self.winner_came)
                && since + TURN_TICKS > now
        })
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
        if write.key.is_some() {
            self.resets_until = kept_until;
        }
        let is_full = self.waiting.len() == MAX_IN_LINE;
        (self.waiting).retain(|it| it.kept_until > now && !(is_full && it.is_away()));
        let mut at = self.waiting.iter().position(|it| it.id == write.id);
        if at.is_none() && self.waiting.len() < MAX_IN_LINE {
            at = Some(self.waiting.len());
            self.waiting.push_back(Waiter {
                id: write.id,
                key: write.key,
                came: now,
                kept_until,
                version: write.version,
                called: 0,
                saw: place.saw,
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
