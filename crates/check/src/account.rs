//! One account's history, as the rules see it.

use super::conditions::Conditions;
use super::entry::{Claim, Entry, LOCKED};
use super::findings::{Rule, Violation};
use crate::history::Got;

/// Enough to show a whole life of an account, and the call that does not fit it.
const CALLS_SHOWN: usize = 16;

pub struct Account<'a> {
    pub name: &'a str,
    /// In order of their start.
    pub calls: &'a [Entry],
    pub conditions: &'a Conditions,
}

/// A call, if there is one, for each stage.
pub type ByStage<'a> = [Option<&'a Entry>; LOCKED + 1];

impl<'a> Account<'a> {
    pub fn that_got(&self, result: Got) -> impl Iterator<Item = &'a Entry> + use<'a> {
        self.calls.iter().filter(move |call| call.result == result)
    }

    pub fn claims(&self) -> impl Iterator<Item = (&'a Entry, Claim)> + use<'a> {
        self.calls
            .iter()
            .filter_map(|call| Some((call, call.claim()?)))
    }

    /// When the call had ended on every clock. Only calls that start later than this are surely after it.
    pub fn over(&self, call: &Entry) -> u64 {
        call.end.saturating_add(self.conditions.slack)
    }

    /// For each stage, the first answer to say that the account had come at least that far.
    pub fn first_to_show(&self) -> ByStage<'a> {
        let mut first: ByStage = [None; _];
        for (call, claim) in self.claims() {
            for known in &mut first[..=claim.least] {
                if known.is_none_or(|known| call.end < known.end) {
                    *known = Some(call);
                }
            }
        }
        first
    }

    /// For each stage, the last call to begin and find that the account had not come that far.
    pub fn last_to_miss(&self) -> ByStage<'a> {
        let mut last: ByStage = [None; _];
        for (call, claim) in self.claims() {
            let found_at_most = claim.most - usize::from(call.is_step());
            last[found_at_most + 1..].fill(Some(call));
        }
        last
    }

    pub fn violation(
        &self,
        rule: Rule,
        what: impl Into<String>,
        calls: impl IntoIterator<Item = &'a Entry>,
    ) -> Violation {
        let mut calls: Vec<_> = calls.into_iter().take(CALLS_SHOWN).collect();
        calls.sort_unstable_by_key(|call| (call.start, call.line));
        calls.dedup_by_key(|call| call.line);
        let calls = calls.iter().map(ToString::to_string).collect();
        Violation {
            account: Some(self.name.into()),
            calls,
            ..Violation::new(rule, what)
        }
    }
}
