//! What the custodians allow the whole fleet. Each budget bounds an insider who has tokens for everyone.

use super::Charter;

/// Each is apart from the others, so that its end refuses nothing else. The names double as metrics' names.
#[derive(Clone, Copy, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Budget {
    /// Wrong guesses. Ten destroy a key.
    Allowance,
    /// Each destroys a key on the word of a token.
    Deletions,
    /// Enrollments, changes and resets. Each takes memory and disk on every box for good.
    Writes,
    /// The same, past an account's eighth version. Otherwise a few accounts could spend everyone's writes.
    /// By default it is more than all the versions of a million accounts.
    ExtraWrites,
}

impl Budget {
    pub const ALL: [Self; 4] = [
        Self::Allowance,
        Self::Deletions,
        Self::Writes,
        Self::ExtraWrites,
    ];
}

/// A figure for each budget, by `Budget as usize`.
pub type PerBudget = [u64; Budget::ALL.len()];

impl Charter {
    /// Counted from the founding.
    pub fn granted(&self, budget: Budget) -> u64 {
        match budget {
            Budget::Allowance => self.allowance,
            Budget::Deletions => self.deletions,
            Budget::Writes => self.writes,
            Budget::ExtraWrites => self.writes.saturating_add(self.writes / 2),
        }
    }
}
