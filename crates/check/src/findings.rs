//! What the checker reports.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// A broken vault can break a rule on millions of accounts. All are counted, and this many are described.
const LISTED_PER_RULE: u64 = 100;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Findings {
    /// Empty exactly when the history passes. Holds at most 100 for each rule.
    pub violations: Vec<Violation>,
    /// How many violations of each rule there were, listed or not.
    pub broken: BTreeMap<Rule, u64>,
    pub calls: u64,
    /// Calls whose result says something about an account. A history without any proves little.
    pub answered: u64,
    pub accounts: u64,
    /// Accounts that were seen locked. Only these put the limit itself to the test.
    pub locked_accounts: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// The number in `docs/promises.md`, unless the fault is in the history itself.
    pub promise: Option<u8>,
    pub rule: Rule,
    pub account: Option<String>,
    pub what: String,
    /// The offending calls, by line number. No password or key is shown.
    pub calls: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    WellFormed,
    AtMostTenVerdicts,
    EveryWrongGuessCounts,
    NotLockedBeforeTen,
    OnlyWrongTriesCost,
    LockedForGood,
    AcknowledgedShows,
    OneEnrollmentWins,
    Linearizable,
    NoMajorityNoAnswer,
    ExactKeyToItsOwner,
    ForgedGetsNothing,
    GoodRequestsAreValid,
}

impl Rule {
    fn promise(self) -> Option<(u8, &'static str)> {
        Some(match self {
            Self::WellFormed => return None,
            Self::AtMostTenVerdicts | Self::EveryWrongGuessCounts => (1, "never an eleventh guess"),
            Self::NotLockedBeforeTen | Self::OnlyWrongTriesCost => (2, "everyone gets all ten"),
            Self::LockedForGood => (3, "locked is for good"),
            Self::AcknowledgedShows | Self::OneEnrollmentWins | Self::Linearizable => {
                (5, "acknowledged means safe")
            }
            Self::NoMajorityNoAnswer => (6, "no majority, no answer"),
            Self::ExactKeyToItsOwner | Self::ForgedGetsNothing | Self::GoodRequestsAreValid => {
                (7, "the exact key, to its owner only")
            }
        })
    }
}

impl Violation {
    pub(super) fn new(rule: Rule, what: impl Into<String>) -> Self {
        let promise = rule.promise().map(|(number, _)| number);
        Self {
            promise,
            rule,
            account: None,
            what: what.into(),
            calls: Vec::new(),
        }
    }
}

impl Findings {
    pub(super) fn add(&mut self, violation: Violation) {
        let count = self.broken.entry(violation.rule).or_default();
        *count += 1;
        if *count <= LISTED_PER_RULE {
            self.violations.push(violation);
        }
    }

    /// Adds up the findings on the parts of one whole history.
    pub(super) fn total(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut total = Self::default();
        for mut part in parts {
            for violation in part.violations {
                part.broken
                    .entry(violation.rule)
                    .and_modify(|unlisted| *unlisted -= 1);
                total.add(violation);
            }
            for (rule, unlisted) in part.broken {
                *total.broken.entry(rule).or_default() += unlisted;
            }
            total.calls += part.calls;
            total.answered += part.answered;
            total.accounts += part.accounts;
            total.locked_accounts += part.locked_accounts;
        }
        if total.calls == 0 {
            total.add(Violation::new(
                Rule::WellFormed,
                "it holds no calls, so it shows nothing",
            ));
        }
        total
            .violations
            .sort_by(|a, b| (a.rule, &a.account).cmp(&(b.rule, &b.account)));
        total
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.rule.promise() {
            Some((number, title)) => write!(f, "promise {number} ({title}) is broken")?,
            None => write!(f, "the history is malformed")?,
        }
        if let Some(account) = &self.account {
            write!(f, " on account {account:?}")?;
        }
        write!(f, ": {}", self.what)?;
        self.calls
            .iter()
            .try_for_each(|call| write!(f, "\n  {call}"))
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.violations
            .iter()
            .try_for_each(|violation| writeln!(f, "{violation}"))?;
        let Self {
            calls,
            answered,
            accounts,
            locked_accounts,
            ..
        } = self;
        write!(
            f,
            "{calls} calls ({answered} answered) on {accounts} accounts ({locked_accounts} locked): "
        )?;
        match self.broken.values().sum::<u64>() {
            0 => write!(f, "no violations"),
            1 => write!(f, "1 violation"),
            all => write!(
                f,
                "{all} violations, {} of them listed",
                self.violations.len()
            ),
        }
    }
}
