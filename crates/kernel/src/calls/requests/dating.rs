//! What this box knows of the time of day without asking its host: what its ledgers say, and the tokens of its own callers.
//!
//! A host cannot serve a caller without showing her token here, and so to the logs. A box takes a token only if its date
//! has come by the host's clock. So a date from the future needs a false clock, and false tokens for several accounts.
//!
//! No clock limits how fast the date rises: a host could slow that clock, and keep expired tokens alive.

use crate::base::tuning::DATE_WITNESSES;
use crate::consensus::context::Context;
use crate::consensus::replica::Logs;
use crate::governance::keys::AccountHash;
use crate::ledger::dates::Date;

/// The token or ticket that a request rests on.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    /// The token's.
    pub date: Date,
    /// In seconds since the Unix epoch.
    pub expiry: u64,
    pub is_ticket: bool,
}

/// The accounts whose tokens had the latest dates, latest first.
#[derive(Default)]
pub(super) struct Witnesses(Vec<(AccountHash, Date)>);

impl Witnesses {
    pub fn hear(&mut self, cx: &Context, account: AccountHash, date: Date) {
        match self.0.iter_mut().find(|(known, _)| *known == account) {
            Some((_, known)) if known.seconds < date.seconds => *known = date,
            Some(_) => {}
            None => self.0.push((account, date)),
        }
        self.0.sort_by_key(|(_, it)| std::cmp::Reverse(it.seconds));
        self.0.truncate(needed(cx));
    }

    /// The latest date that a ledger has, or that enough accounts have shown.
    pub fn date(&self, cx: &Context, logs: &Logs) -> Option<Date> {
        let own = self.0.get(needed(cx) - 1).map(|(_, date)| *date);
        let committed = logs.iter().filter_map(|log| log.ledger.date());
        committed.chain(own).max_by_key(|it| it.seconds)
    }
}

/// A small fleet has few callers.
fn needed(cx: &Context) -> usize {
    DATE_WITNESSES.min(cx.charter.size())
}
