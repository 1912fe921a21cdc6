//! Passwords that an insider with ten guesses would try on everyone.
//!
//! There is no rule of length or strength: with ten guesses ever, a password need only be uncommon.

use zeroize::Zeroizing;

use crate::Password;

const FAVOURITES: &str = "\
    000000 102030 111222 112233 11223344 121212 123123 123123123 123321 1234554321 12344321 123456a 123456789a \
    12345678910 123654 123abc 123qwe 1234qwer 131313 147258 147258369 159357 159753 1q2w3e 1q2w3e4r 1q2w3e4r5t \
    1qaz2wsx 1qazxsw2 5201314 696969 741852963 789456 789456123 1004 1122 1212 1313 2000 2001 2580 6969 a123456 \
    a12345678 aa123456 aa12345678 abc123 abc12345 abcd1234 admin admin123 asdf1234 ashley azerty baseball \
    basketball batman changeme charlie chocolate computer contraseña daniel dragon football freedom hello123 \
    hushline iloveyou iloveyou1 jennifer jessica jordan23 killer letmein liverpool login lovely master michael \
    monkey mustang p@ssw0rd p@ssword pass123 pass1234 passw0rd password password! password1 password12 \
    password123 password1234 passwort pokemon princess q1w2e3r4 q1w2e3r4t5 qazwsx qazwsxedc qwe123 qweasd \
    qweasdzxc qwer1234 qwerty1 qwerty12 qwerty123 qwertz senha shadow soccer starwars sunshine superman \
    trustno1 welcome welcome1 welcome123 whatever zaq12wsx пароль";

/// Any stretch of one of these, in either direction, is common.
const ROWS: [&str; 6] =
    ["01234567890", "abcdefghijklmnopqrstuvwxyz", "qwertyuiop", "azertyuiop", "asdfghjkl", "zxcvbnm"];

/// Shorter runs and repeats are no likelier than any other short password.
const SHORTEST_PATTERN: usize = 4;

/// Whether enrollment refuses this password. Recovery never asks, so the list may grow.
pub fn is_common(password: &Password) -> bool {
    let lower = Zeroizing::new(password.expose().to_lowercase());
    let text = lower.trim();
    text.is_empty() || is_pattern(text) || FAVOURITES.split(' ').any(|favourite| favourite == text)
}

fn is_pattern(text: &str) -> bool {
    let bytes = text.as_bytes();
    let repeats = || bytes.iter().all(|byte| *byte == bytes[0]);
    let runs_along = |row: &&str| {
        row.as_bytes().windows(bytes.len()).any(|run| run == bytes || run.iter().rev().eq(bytes))
    };
    bytes.len() >= SHORTEST_PATTERN && (repeats() || ROWS.iter().any(runs_along))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn favourites_runs_and_repeats_are_common_in_any_case_or_width() {
        for text in
            ["", " ", "password", "PassWord", "ｐａｓｓｗｏｒｄ", "123456", "987654321", "qwerty", "0000"]
        {
            assert!(is_common(&Password::new(text)), "{text:?}");
        }
    }

    #[test]
    fn a_password_is_not_refused_for_being_short_or_for_containing_a_common_one() {
        for text in ["plum-tree-41", "password-123456", "pw-17", "8351", "x"] {
            assert!(!is_common(&Password::new(text)), "{text:?}");
        }
    }
}
