//! Words that an app can branch on and translate. They are the same in every library, and never change.

use hushvault_protocol::token::Denial;
use hushvault_protocol::wire::Objection;

use crate::generation::BadGeneration;
use crate::password::EMPTY;
use crate::{Obstacle, Outcome, Weakness};

impl Outcome {
    /// Why a call was `refused`, `unknown`, `denied` or `invalid`. For any other result it is that result's name.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Refused { reason } | Self::Unknown { reason } => reason.code(),
            Self::Denied { reason } => code_of(reason).unwrap_or("bad_credentials"),
            Self::Invalid { reason } => code_of(reason).unwrap_or("bad_call"),
            other => other.name(),
        }
    }
}

/// The released variants carry only their sentence, so this looks it up among the values that it was made from.
fn code_of(reason: &str) -> Option<&'static str> {
    let more = reason.split(' ').find_map(|word| word.parse().ok());
    let short = Weakness::Short {
        more: more.unwrap_or(0),
    };
    let known: [(&dyn ToString, _); _] = [
        (&Denial::Expired, "credentials"),
        (&Denial::UnknownKey, "credentials"),
        (&Obstacle::Credentials, "credentials"),
        (&Obstacle::BadPass, "bad_pass"),
        (&Obstacle::OtherPepper, "other_pepper"),
        (&Denial::OtherAccount, "other_account"),
        (&Denial::OutOfScope, "out_of_scope"),
        (&BadGeneration::Premature, "bad_generation"),
        (&EMPTY, "empty_password"),
        (&Weakness::Empty, "empty_password"),
        (&Weakness::Common, "common_password"),
        (&short, "short_password"),
        (&Weakness::Keyboard, "keyboard_password"),
        (&Objection::OtherKey, "other_key"),
        (&Objection::TooManyChanges, "too_many_changes"),
        (&Objection::Moved, "moved"),
        (&Objection::Parked, "parked"),
    ];
    let mut known = known.into_iter();
    known.find_map(|(cause, code)| (cause.to_string() == reason).then_some(code))
}

impl Obstacle {
    pub fn code(self) -> &'static str {
        self.into()
    }
}

#[cfg(test)]
mod tests {
    use crate::{BadAccount, Outcome, Password, Strength};

    #[test]
    fn each_weakness_has_its_own_code_and_any_other_reason_a_general_one() {
        let code = |typed| {
            let weakness = Strength::default().check(&Password::new(typed));
            let reason = weakness.unwrap_err().to_string();
            Outcome::Invalid { reason }.code()
        };
        assert_eq!(code(""), "empty_password");
        assert_eq!(code("password1"), "common_password");
        assert_eq!([code("x7"), code("836")], ["short_password"; 2]);
        assert_eq!(Outcome::from(BadAccount::Pepper).code(), "bad_credentials");
        assert_eq!(Outcome::from(BadAccount::Site(3)).code(), "bad_call");
    }
}
