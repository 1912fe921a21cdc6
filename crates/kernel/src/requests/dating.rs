//! What this box knows of the time of day without asking its host: what its ledgers say, and the tokens of its own callers.
//!
//! A host cannot serve a caller without showing her token here, and so to the logs. A box takes a token only if its date
//! has come by the host's clock. So a date from the future needs a false clock, and false tokens for several accounts.
//!
//! Even then the date rises at most twice as fast as the platform's monotonic clock. So a false one is overtaken by the
//! true time within as long as the fault lasted. Only the time for which the vault was closed is known to nobody.

use std::time::Duration;

use super::newest_in_force;
use crate::base::tuning::{DATE_STEP_S, DATE_WITNESSES};
use crate::context::Context;
use crate::keys::AccountHash;
use crate::ledger::dates::Date;
use crate::replica::Logs;

/// The token or ticket that a request rests on.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    /// The token's.
    pub date: Date,
    /// In seconds since the Unix epoch.
    pub expiry: u64,
    pub is_ticket: bool,
}

#[derive(Default)]
pub(super) struct Witnesses {
    /// The accounts whose tokens had the latest dates, latest first.
    shown: Vec<(AccountHash, Date)>,
    believed: Option<Date>,
    /// When that last rose. `None` if any time may have passed since.
    rose_at: Option<Duration>,
    era: u32,
}

impl Witnesses {
    pub fn hear(&mut self, cx: &Context, account: AccountHash, date: Date) {
        match self.shown.iter_mut().find(|(known, _)| *known == account) {
            Some((_, known)) if known.seconds < date.seconds => *known = date,
            Some(_) => {}
            None => self.shown.push((account, date)),
        }
        (self.shown).sort_by_key(|(_, it)| std::cmp::Reverse(it.seconds));
        self.shown.truncate(needed(cx));
    }

    /// The latest date that a ledger has, or that enough accounts have shown and that can have come by now.
    /// Call at every tick too.
    pub fn date(&mut self, cx: &Context, logs: &Logs) -> Option<Date> {
        let counts = |it: &Date| newest_in_force(logs).charter.issuers.includes(it.issuer);
        let is_retired = self.believed.take_if(|it| !counts(it)).is_some();
        let committed = logs.iter().filter_map(|log| log.ledger.date());
        committed
            .filter(counts)
            .for_each(|it| _ = self.believe(cx, it));
        let era = logs[0].consensus.view().era;
        let was_closed = std::mem::replace(&mut self.era, era) != era
            && logs.iter().any(|log| log.consensus.has_reopened());
        if is_retired || was_closed {
            self.rose_at = None;
        }
        if let Some(&(_, shown)) = self.shown.get(needed(cx) - 1) {
            let seconds = shown.seconds.min(self.latest_possible(cx));
            // Dates from the future would otherwise go on pulling, long after the clocks were put right.
            if self.believe(cx, Date { seconds, ..shown }) && seconds < shown.seconds {
                self.forget_the_shown();
            }
        }
        self.believed
    }

    pub fn forget_the_shown(&mut self) {
        self.shown.clear();
    }

    /// Says whether the date is news.
    fn believe(&mut self, cx: &Context, date: Date) -> bool {
        let is_later = self.believed.is_none_or(|it| it.seconds < date.seconds);
        if is_later {
            (self.believed, self.rose_at) = (Some(date), Some(cx.now));
        }
        is_later
    }

    /// A date that lags may catch up, but a quiet time saves little up for that.
    fn latest_possible(&self, cx: &Context) -> u64 {
        let Some((date, then)) = self.believed.zip(self.rose_at) else {
            return u64::MAX;
        };
        let passed = cx.now.saturating_sub(then);
        let gain = passed.min(Duration::from_secs(DATE_STEP_S));
        date.seconds.saturating_add((passed + gain).as_secs())
    }
}

/// A small fleet has few callers.
fn needed(cx: &Context) -> usize {
    DATE_WITNESSES.min(cx.charter.size())
}
