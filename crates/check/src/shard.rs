//! The calls on some of the accounts. No promise relates two accounts, so each is checked alone.

use std::collections::HashMap;

use super::{account::Account, conditions::Conditions, entry::Entry, findings::Findings, rules};
use crate::history::Got;

#[derive(Default)]
pub struct Shard {
    numbers: HashMap<Box<str>, usize>,
    /// Each with the number of its account. One flat list takes far less memory than a list per account.
    calls: Vec<(usize, Entry)>,
}

impl Shard {
    pub fn add(&mut self, account: &str, entry: Entry) {
        let number = self.numbers.get(account).copied().unwrap_or_else(|| {
            let next = self.numbers.len();
            self.numbers.insert(account.into(), next);
            next
        });
        self.calls.push((number, entry));
    }

    pub fn check(mut self, conditions: &Conditions) -> Findings {
        self.calls
            .sort_unstable_by_key(|(number, call)| (*number, call.start, call.line));
        let mut names: Vec<_> = self
            .numbers
            .into_iter()
            .map(|(name, number)| (number, name))
            .collect();
        names.sort_unstable();
        // By name, so that the violations listed do not depend on the order in which lines arrived.
        let mut accounts: Vec<_> = names
            .iter()
            .zip(self.calls.chunk_by(|a, b| a.0 == b.0))
            .collect();
        accounts.sort_unstable_by_key(|((_, name), _)| name);

        let mut findings = Findings::default();
        let mut calls = Vec::new();
        for ((_, name), numbered) in accounts {
            calls.clear();
            calls.extend(numbered.iter().map(|(_, call)| *call));
            findings.accounts += 1;
            findings.calls += calls.len() as u64;
            findings.answered += calls.iter().filter(|call| call.is_answered()).count() as u64;
            findings.locked_accounts +=
                u64::from(calls.iter().any(|call| call.result == Got::Locked));
            calls.extend(numbered.iter().filter_map(|(_, call)| call.count_shown()));
            calls.sort_by_key(|call| (call.start, call.line));
            for violation in rules::check(&Account {
                name,
                calls: &calls,
                conditions,
            }) {
                findings.add(violation);
            }
        }
        findings
    }
}
