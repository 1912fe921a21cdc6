//! Which new passwords are refused. Recovery never asks, so these rules may tighten at any time.
//!
//! An attacker gets ten guesses and no more. So a password need not resist a search, only stay out of the
//! first guesses that an insider would try on everyone.

use zeroize::Zeroizing;

use crate::Password;

/// The 10,000 commonest of the ten million passwords that Mark Burnett put into the public domain in 2015, as
/// ranked in the npm package `@zxcvbn-ts/language-common` 4.2.0 (MIT).
const COMMON: &str = include_str!("common-passwords.txt");

/// Favourites that this list is too old or too English to have.
const ALSO_COMMON: &str = "\
    121212 123123123 aa12345678 admin123 contraseña hushline login p@ssword password! password1234 \
    qwertz senha welcome123 пароль";

/// Any stretch of one of these, in either direction, is common.
const ROWS: [&str; 6] = [
    "01234567890",
    "abcdefghijklmnopqrstuvwxyz",
    "qwertyuiop",
    "azertyuiop",
    "asdfghjkl",
    "zxcvbnm",
];

/// The least that a new password must have. Common passwords are refused whatever it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Strength {
    /// As if the characters were drawn at random from their classes. That is generous, so it is only a floor.
    pub bits: u32,
}

/// The default takes 7 digits, 5 letters, or 4 characters that mix letters and digits.
impl Default for Strength {
    fn default() -> Self {
        Self { bits: 20 }
    }
}

/// Why a new password is refused, in words for the person who chose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Weakness {
    #[error("the new password is empty; choose one")]
    Empty,
    #[error("that password is too common; choose another")]
    Common,
    #[error("that password is too short; add {more} or more characters")]
    Short { more: u32 },
}

impl Strength {
    /// Cheap enough to call at every keystroke.
    pub fn check(self, password: &Password) -> Result<(), Weakness> {
        let text = password.expose().trim();
        if text.is_empty() {
            return Err(Weakness::Empty);
        }
        let lower = Zeroizing::new(text.to_lowercase());
        if is_pattern(&lower)
            || COMMON
                .lines()
                .chain(ALSO_COMMON.split(' '))
                .any(|common| common == *lower)
        {
            return Err(Weakness::Common);
        }
        let needed = (f64::from(self.bits) / f64::from(alphabet(text)).log2()).ceil() as u32;
        match needed.saturating_sub(text.chars().count().try_into().unwrap_or(u32::MAX)) {
            0 => Ok(()),
            more => Err(Weakness::Short { more }),
        }
    }
}

/// How many characters there are in the classes that the text draws on.
fn alphabet(text: &str) -> u32 {
    let size = |is_in: fn(char) -> bool, size| if text.contains(is_in) { size } else { 0 };
    size(|c| c.is_ascii_digit(), 10)
        + size(|c| c.is_ascii_lowercase(), 26)
        + size(|c| c.is_ascii_uppercase(), 26)
        + size(|c| c.is_ascii() && !c.is_ascii_alphanumeric(), 33)
        + size(|c| !c.is_ascii(), 64)
}

/// One or two characters over and over, or a run along a row.
fn is_pattern(text: &str) -> bool {
    let bytes = text.as_bytes();
    let repeats = || {
        text.chars()
            .zip(text.chars().skip(2))
            .all(|(first, third)| first == third)
    };
    let runs_along = |row: &&str| {
        row.as_bytes()
            .windows(bytes.len())
            .any(|run| run == bytes || run.iter().rev().eq(bytes))
    };
    text.chars().count() >= 4 && (repeats() || ROWS.iter().any(runs_along))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(text: &str) -> Result<(), Weakness> {
        Strength::default().check(&Password::new(text))
    }

    #[test]
    fn favourites_runs_and_repeats_are_common_in_any_case_or_width() {
        for text in [
            "PassWord",
            "ｐａｓｓｗｏｒｄ",
            "123456",
            "987654321",
            "sunflower",
            "пароль",
            "zqzqzqzqzq",
        ] {
            assert_eq!(check(text), Err(Weakness::Common), "{text:?}");
        }
        assert_eq!(check(" "), Err(Weakness::Empty));
    }

    #[test]
    fn a_short_password_is_told_how_much_it_lacks() {
        assert_eq!(check("x7"), Err(Weakness::Short { more: 2 }));
        assert_eq!(check("4821"), Err(Weakness::Short { more: 3 }));
    }

    #[test]
    fn a_password_is_not_refused_for_containing_a_common_one_or_for_having_one_class() {
        for text in [
            "plum-tree-41",
            "correct-horse-7",
            "pw-123-abc",
            "pw-17",
            "83510462",
            "kqzvtmwa",
        ] {
            assert_eq!(check(text), Ok(()), "{text:?}");
        }
    }

    #[test]
    fn the_app_sets_the_least_strength_but_cannot_allow_a_common_password() {
        let check = |bits, text| Strength { bits }.check(&Password::new(text));
        assert_eq!(check(13, "4821"), Ok(()));
        assert_eq!(check(80, "plum-tree-41"), Err(Weakness::Short { more: 2 }));
        assert_eq!(check(0, "password"), Err(Weakness::Common));
    }
}
