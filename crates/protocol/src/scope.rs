//! What a token allows. Its claim `scope` lists that in words with spaces between them, as in RFC 8693, or
//! as a JSON list.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::moving::Move;
use crate::token::Denial;
use crate::wire::{Aim, Finish, Purpose};

/// A set of operations. Each includes the status, which its answers would show anyway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope(u8);

const ENROLL: u8 = 1;
const RECOVER: u8 = 2;
const CHANGE: u8 = 4;
const ERASE: u8 = 8;
const RESET: u8 = 16;
const DELETE: u8 = 32;
const MOVE: u8 = 64;
const NO_CLAIM: u8 = 128;

const WORDS: [(&str, u8); 8] = [
    ("status", 0),
    ("enroll", ENROLL),
    ("recover", RECOVER),
    ("change", CHANGE),
    ("erase", ERASE),
    ("reset", RESET),
    ("delete", DELETE),
    ("move", MOVE),
];

impl Scope {
    pub const ALL: Self = Self(ENROLL | RECOVER | CHANGE | ERASE | RESET | DELETE | MOVE);
    /// Of a token without the claim. It allows everything, but from format 6 on no name leaves with it.
    pub const UNSTATED: Self = Self(Self::ALL.0 | NO_CLAIM);

    /// An unknown word is an error, so that a slip shows at once. So is no word at all.
    pub fn of<'a>(words: impl IntoIterator<Item = &'a str>) -> Result<Self, Denial> {
        let bit = |word| Some(WORDS.iter().find(|(name, _)| *name == word)?.1);
        let bits = words.into_iter().map(bit).reduce(|a, b| Some(a? | b?));
        bits.flatten().map(Self).ok_or(Denial::BadScope)
    }

    /// Whether it allows any call that involves a password, and so the pepper.
    pub fn needs_the_pepper(self) -> bool {
        self.has_any(!DELETE)
    }

    /// A ticket is given only if the scope allows some use of it.
    pub fn may_open(self, purpose: Purpose) -> bool {
        match purpose {
            Purpose::Status | Purpose::Origin | Purpose::Marks => true,
            Purpose::Whereabouts(_) | Purpose::Move => true,
            Purpose::Write => self.has_any(ENROLL | DELETE),
            Purpose::Reset => self.has_any(RESET),
            Purpose::Exchange
            | Purpose::CurrentExchange
            | Purpose::Recall(_)
            | Purpose::RecallReset(_) => self.has_any(RECOVER | CHANGE | ERASE | RESET),
        }
    }

    pub fn may_finish(self, finish: &Finish) -> bool {
        self.has_any(match finish {
            Finish::Memo(..) => return false,
            Finish::Try(typed) | Finish::TryAfter(typed, _) | Finish::AnchoredTry(typed, _) => {
                match typed.aim {
                    Aim::Recover | Aim::RecoverAgain => RECOVER,
                    Aim::Change(_) => CHANGE,
                    Aim::Erase => ERASE,
                }
            }
            Finish::Enroll(_) => ENROLL,
            Finish::Reset(_) => RESET,
            Finish::Delete => DELETE,
            Finish::Move(_, Move::Leave { secret: None, .. }) if !self.may_enroll() => {
                return false;
            }
            // No box can check where to, and a name that has left is beyond deletion.
            Finish::Move(_, Move::Leave { .. } | Move::LeaveAs { .. }) => MOVE,
            Finish::Move(_, Move::Park { .. } | Move::Offer { copy: Some(_), .. }) => {
                return self.may_move_in();
            }
            // Any call finishes a move that was cut off. What comes with no record is weighed with `may_lock`.
            Finish::Move(
                _,
                Move::Arrive { .. }
                | Move::Inquire { .. }
                | Move::Ask
                | Move::Tell { .. }
                | Move::Identify(_)
                | Move::Offer { .. },
            ) => return true,
        })
    }

    pub fn may_enroll(self) -> bool {
        self.has_any(ENROLL)
    }

    pub fn may_change(self) -> bool {
        self.has_any(CHANGE)
    }

    pub fn may_delete(self) -> bool {
        self.has_any(DELETE)
    }

    pub fn may_move_in(self) -> bool {
        self.may_enroll() && self.has_any(RECOVER)
    }

    /// Whether it could end a name that has no record: by a deletion, by enrolling it and guessing, or by sending it away.
    pub fn may_lock(self) -> bool {
        self.may_delete() || self.may_enroll() && self.has_any(RECOVER | MOVE)
    }

    pub fn may_leave(self) -> bool {
        self.has_any(MOVE)
    }

    /// A parked record may be a key's only copy. So only a token that could lock the account may put another in its place.
    pub fn may_evict(self) -> bool {
        self.has_any(RECOVER | CHANGE | ERASE | DELETE)
    }

    fn has_any(self, operations: u8) -> bool {
        self.0 & operations != 0
    }
}

impl FromStr for Scope {
    type Err = Denial;

    fn from_str(words: &str) -> Result<Self, Denial> {
        Self::of(words.split(' '))
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let included = WORDS.iter().filter(|(_, bit)| self.0 & bit == *bit);
        f.write_str(&Vec::from_iter(included.map(|(name, _)| *name)).join(" "))
    }
}
