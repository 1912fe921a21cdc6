//! The rule: count, then compare.
//!
//! An account's *home* log keeps its record and tallies its wrong tries. But any of the five logs may judge
//! a try, so that a box can use the one that is led in its own site. In that role a log is a *lane*.
//!
//! A lane that finds a try wrong *holds* it, and compares nothing more for that account until the try is
//! *pardoned*, which takes its tally. Each tally after the fifth also names a lane to be *shut* for good, and no such
//! try is pardoned until all the named lanes are. So the tallies and the open lanes always make ten. A right try clears nothing.
//! A lane *forgets* a try that needs no more of it, and then takes no command from a box that has not seen that tally.
//!
//! No counter goes up and down. "Count" is the commit of the attempt, and a wrong one is held in the same step that
//! compares it. The tally only makes that show in `guesses_left`, and earns the pardon.
//!
//! "Never more" rests on two things elsewhere: no log loses a commit (see `lib.rs`), and `calls/requests/` reports truly what
//! the lanes hold. "Never fewer" holds while every lane has allowance left. `docs/proofs.md` has the argument.

mod attempt;

use hushvault_protocol::GUESSES;

pub(crate) use self::attempt::Forerunner;
#[cfg(forgeries)]
pub use self::attempt::Here;
pub use self::attempt::{Attempt, Matched};
use super::budgets::Budgets;
use super::head::{Fact, Head};
use super::lanes::{LaneHead, LaneView};
use super::rulings::{KnownBy, Ruling};
use super::tallies::{Guess, Tag, Tallied, WrongTry};
use crate::base::LOGS;
use crate::governance::budget::Budget;
use crate::governance::formats::{AFTER_0_2_0, AFTER_0_3_0};
use crate::governance::keys::Keys;
use crate::ledger::Committed;
use crate::ledger::command::{HoldCopy, Tally};

/// So many tallies name no lane.
pub(super) const PARDONS: usize = GUESSES as usize - LOGS;

/// Evidence that the home log has pardoned this try, where this lane holds it. Nothing else frees a lane.
///
/// Only [`Head::pardon`] makes one. It cannot be decoded but as part of a command.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pardon(Guess, u8);

/// Why a lane may not compare.
#[derive(Debug, PartialEq)]
pub(crate) enum NoPardon {
    Untallied,
    /// Another lane must be shut first.
    NotYetShut,
    /// A tally names this one.
    Final,
}

impl LaneHead {
    /// Count, then compare. Only the log can make a `Committed`, so a comparison before the commit does
    /// not compile. The committed attempt is the count: every box that applies it reaches the same ruling
    /// from this log alone, and no crash can come between the two.
    pub(crate) fn judge(
        &mut self,
        budgets: Budgets,
        attempt: Committed<Attempt>,
        keys: &Keys,
    ) -> Ruling {
        let pardoned = attempt.pardon == self.guess().map(|held| Pardon(held, self.log));
        // A hold that was pardoned for its tag has no tally of its own to answer its retries.
        if self.held == Some(attempt.try_id) && !(pardoned && self.tag.is_some()) {
            return Ruling::Held;
        }
        if !pardoned || attempt.version < self.fence || budgets.is_spent(Budget::Allowance) {
            return Ruling::Declined;
        }
        // Any other password now costs a guess, so this tests none for free. A try that is counted is not compared again.
        let repeated = attempt.repeats(keys);
        if let Some(earlier) = repeated.filter(|it| it.is_counted) {
            return Ruling::Retyped(KnownBy::Memo(earlier.place), earlier.id);
        }
        if let Some(matched) = attempt.compare(keys) {
            return Ruling::Right(matched);
        }
        if let Some(earlier) = repeated {
            self.hold(earlier.id.into());
            return Ruling::Retyped(KnownBy::Memo(earlier.place), earlier.id);
        }
        let (guess, counted) = attempt.guess(keys);
        if let Some(id) = counted {
            return Ruling::Retyped(KnownBy::Tag, id);
        }
        self.hold(guess);
        Ruling::Held
    }

    /// Has this lane hold a try that another found wrong. Nothing is compared, and nothing charged.
    pub(super) fn hold_copy(&mut self, copy: Committed<HoldCopy>, [tag, over]: [Option<Tag>; 2]) {
        if (self.held, self.tag) == (copy.over, over) {
            self.hold(Guess { id: copy.id, tag });
        }
    }
}

impl Head {
    /// May `lane` compare, and what must the attempt show?
    ///
    /// No tally is undone and no shut lane opens again, so a box may go by stale ledgers.
    pub fn pardon(
        &self,
        lane: usize,
        view: impl Fn(usize) -> LaneView,
    ) -> Result<Option<Pardon>, NoPardon> {
        if self.tallies.names(lane as u8) {
            return Err(NoPardon::Final);
        }
        let Some(held) = view(lane).held else {
            return Ok(None);
        };
        match self.tallies.position(held) {
            None => Err(NoPardon::Untallied),
            Some(PARDONS..) if self.not_yet_shut(view).next().is_some() => {
                Err(NoPardon::NotYetShut)
            }
            Some(_) => Ok(Some(Pardon(held, lane as u8))),
        }
    }

    /// Every attempt passes here before it is proposed. It may then do as a forerunner just what a retry of that one could.
    ///
    /// A tag goes from its lane to any other log, so `format` is the oldest in force in any.
    pub fn mark_repeats(&self, attempt: &mut Attempt, format: u16) {
        attempt.anchored.take_if(|_| format < AFTER_0_3_0);
        if let Some(anchored) = &mut attempt.anchored {
            anchored.counted = (self.tallies.guesses().filter(|it| it.tag.is_some())).collect();
        }
        if format < AFTER_0_2_0 || attempt.forerunners.iter().any(|it| self.has_done(it.id)) {
            attempt.forerunners = Box::default();
        }
        for earlier in &mut attempt.forerunners {
            earlier.is_counted = self.tallies.has(earlier.id);
        }
        // Nothing is counted after the tenth guess, and only its own id can still hear that it was that one.
        if self.guesses_left() == 1 {
            let counted = attempt.forerunners.iter().filter(|it| it.is_counted);
            attempt.forerunners = counted.cloned().collect();
        }
    }

    /// The named lanes that might still compare, or have compared a try that this head lacks. Each comes with the try
    /// that names it.
    ///
    /// A lane is shut once it holds that try or a later one: whoever has seen its tally has seen the lane named. So
    /// has whoever is past the lane's floor, once that has passed the tally.
    pub fn not_yet_shut(
        &self,
        view: impl Fn(usize) -> LaneView,
    ) -> impl Iterator<Item = (usize, Guess)> {
        let numbered = self.tallies.iter().zip(self.tallies.guesses()).enumerate();
        numbered.filter_map(move |(named_at, (tally, guess))| {
            let (lane, stamp) = tally.shuts?;
            let LaneView { held, floor, .. } = view(lane.into());
            let is_shut = match held.map(|it| self.tallies.position(it)) {
                Some(None) => false,
                Some(Some(at)) if at >= named_at => true,
                _ => stamp <= floor,
            };
            (!is_shut || self.now < floor).then_some((lane.into(), guess))
        })
    }

    /// The lane that one more tally would name, given this order of preference.
    pub fn next_to_shut(&self, order: [u8; LOGS]) -> Option<u8> {
        let open = order.into_iter().find(|lane| !self.tallies.names(*lane));
        open.filter(|_| self.tallies.iter().len() >= PARDONS)
    }

    /// Puts a held try on the count, once, and then says how many came before it. The tenth erases the record.
    ///
    /// It counts even if its record has since been changed or erased: the next may have the same password.
    pub(super) fn tally(&mut self, tally: &Committed<Tally>, tag: Option<Tag>) -> Option<u8> {
        let (left, WrongTry { id, lane }) = (self.guesses_left(), tally.wrong);
        if left == 0 || self.tallies.has(Guess { id, tag }) {
            return None;
        }
        let shuts = self.next_to_shut(tally.order).map(|lane| (lane, self.now));
        self.learn(Fact::Wrong(Tallied { id, lane, shuts }));
        if left == 1 {
            self.learn(Fact::Locked);
        } else if let Some(tag) = tag {
            self.learn(Fact::Tagged(tag));
        }
        Some(GUESSES - left)
    }

    pub fn guesses_left(&self) -> u8 {
        match self.is_closed {
            true => 0,
            false => GUESSES - self.tallies.iter().len() as u8,
        }
    }
}
