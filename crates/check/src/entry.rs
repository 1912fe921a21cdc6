//! A call in the few bytes that the checker needs, and what its answer claims about the account.

use std::fmt;
use std::hash::{DefaultHasher, Hasher};
use std::num::NonZeroU64;

use crate::history::{Got, Line};

/// How many wrong guesses an account is promised, and allowed.
pub const GUESSES: usize = 10;

/// How far an account has come. It only moves forward, one stage at a time: [`ABSENT`], then [`FRESH`], then
/// one more for each wrong guess, up to [`LOCKED`].
pub type Stage = usize;
pub const ABSENT: Stage = 0;
pub const FRESH: Stage = 1;
pub const LOCKED: Stage = FRESH + GUESSES;

/// The stages that an answer allows for the moment just after its call took effect.
#[derive(Clone, Copy)]
pub struct Claim {
    pub least: Stage,
    pub most: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Op {
    Enroll,
    Recover,
    Status,
    Change,
    Erase,
    Reset,
    Delete,
    /// No client makes this call: see [`Entry::count_shown`].
    Count,
}

/// Stands for a password or a key. It keeps big histories small, and secrets out of the findings.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fingerprint(NonZeroU64);

impl Fingerprint {
    fn of(text: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(text.as_bytes());
        Self(NonZeroU64::new(hasher.finish()).unwrap_or(NonZeroU64::MIN))
    }
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub line: u64,
    pub start: u64,
    pub end: u64,
    pub password: Option<Fingerprint>,
    pub new_password: Option<Fingerprint>,
    pub key: Option<Fingerprint>,
    pub op: Op,
    pub result: Got,
    pub guesses_left: Option<u8>,
    pub forged: bool,
    pub malformed: bool,
}

impl Entry {
    /// The account and the entry for a line that is a call.
    pub fn of(number: u64, line: &Line) -> Option<(&str, Self)> {
        let (op, call) = match line {
            Line::Enroll(call) => (Op::Enroll, call),
            Line::Recover(call) => (Op::Recover, call),
            Line::Status(call) => (Op::Status, call),
            Line::Change(call) => (Op::Change, call),
            Line::Erase(call) => (Op::Erase, call),
            Line::Reset(call) => (Op::Reset, call),
            Line::Delete(call) => (Op::Delete, call),
            Line::Clock { .. } | Line::NoMajority { .. } => return None,
        };
        let entry = Self {
            line: number,
            start: call.start_us,
            end: call.end_us,
            password: call.password.as_deref().map(Fingerprint::of),
            new_password: call.new_password.as_deref().map(Fingerprint::of),
            key: call
                .key
                .as_ref()
                .map(|hex| Fingerprint::of(&hex.to_ascii_lowercase())),
            op,
            result: call.result,
            guesses_left: call.guesses_left,
            forged: call.forged,
            malformed: call.malformed,
        };
        Some((&call.account, entry))
    }

    /// An enrollment may be committed, lose its answer, and be told on its retry what is left after later guesses.
    /// So its `guesses_left` is a look of its own, at some moment within the same call.
    pub fn count_shown(&self) -> Option<Self> {
        (self.result == Got::Enrolled && self.guesses_left.is_some()).then_some(Self {
            op: Op::Count,
            result: Got::Active,
            password: None,
            key: None,
            ..*self
        })
    }

    /// Whether the result says anything about the account.
    pub fn is_answered(&self) -> bool {
        match self.result {
            Got::Refused | Got::Unknown | Got::Denied => false,
            Got::Invalid => self.heard_of_another_key(),
            _ => true,
        }
    }

    /// To a good reset, `invalid` says that the account holds another key.
    pub fn heard_of_another_key(&self) -> bool {
        self.op == Op::Reset && self.result == Got::Invalid && !self.malformed && !self.forged
    }

    /// Whether this is an `op` that may take effect at any time after its start, or never.
    pub fn is_in_doubt(&self, op: Op) -> bool {
        self.op == op && self.result == Got::Unknown && !self.forged
    }

    /// Whether it may have stored, changed or erased a record.
    pub fn may_write(&self) -> bool {
        matches!(self.result, Got::Enrolled | Got::Changed | Got::Erased)
            || [Op::Enroll, Op::Change, Op::Erase, Op::Reset]
                .into_iter()
                .any(|op| self.is_in_doubt(op))
            || (matches!(self.op, Op::Enroll | Op::Reset) && self.result == Got::Locked)
    }

    /// Whether the answer says that this very call moved the account on by a stage.
    pub fn is_step(&self) -> bool {
        matches!(self.result, Got::Enrolled | Got::Wrong)
    }

    /// `None` if the call has no answer, or one with a `guesses_left` that no account can have.
    pub fn claim(&self) -> Option<Claim> {
        let (least, most) = match self.result {
            Got::NoAccount => (ABSENT, ABSENT),
            Got::Enrolled => (FRESH, FRESH),
            Got::Exists => (FRESH, LOCKED),
            Got::Key | Got::Active | Got::Changed | Got::Erased => (FRESH, LOCKED - 1),
            Got::Wrong => (FRESH + 1, LOCKED),
            Got::Locked => (LOCKED, LOCKED),
            Got::Invalid if self.heard_of_another_key() => (FRESH, LOCKED - 1),
            Got::Refused | Got::Unknown | Got::Denied | Got::Invalid => return None,
        };
        let Some(left) = self.guesses_left.filter(|_| self.result != Got::Enrolled) else {
            return Some(Claim { least, most });
        };
        let stage = LOCKED.checked_sub(left.into())?;
        (least..=most).contains(&stage).then_some(Claim {
            least: stage,
            most: stage,
        })
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let op = match self.op {
            Op::Enroll => "an enrollment",
            Op::Recover => "a try",
            Op::Status => "a status request",
            Op::Change => "a change",
            Op::Erase => "an erasure",
            Op::Reset => "a reset",
            Op::Delete => "a deletion",
            Op::Count => "an enrollment's count",
        };
        let result = serde_json::to_string(&self.result).map_err(|_| fmt::Error)?;
        write!(
            f,
            "line {}: {op} from {} to {} µs got {result}",
            self.line, self.start, self.end
        )?;
        self.guesses_left
            .map_or(Ok(()), |left| write!(f, " with {left} left"))
    }
}
