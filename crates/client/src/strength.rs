//! Which new passwords are refused. Recovery never asks, so these rules may tighten at any time.
//!
//! An attacker gets ten guesses and no more. So a password need not resist a search, only stay out of the
//! first guesses that an insider would try on everyone. And the same keys must give it again on another keyboard.

use std::collections::HashMap;
use std::sync::LazyLock;

use zeroize::Zeroizing;

use crate::{Password, Spelling};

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

/// A password is common if one who tries the list, with digits and symbols around each entry, finds it this soon.
/// That covers any two digits and a symbol on the whole list, three digits on its first tenth, and so on.
const COMMON_WITHIN_GUESSES: u64 = 1 << 20;

/// More digits and symbols than this, on one side, cost too many guesses or are no habit.
const LONGEST_ADDITION: usize = 8;

/// Where a run or a repeat would stand in the list.
const RANK_OF_PATTERNS: u64 = 10_000;

/// What smart punctuation makes of `--`. Folding makes one hyphen of each.
const LONG_DASHES: &str = "\u{2013}\u{2014}\u{2015}";

/// The key, and the signs that some language's keyboard makes of it and that folding leaves alone.
const QUOTES: &str = "\"«»‹›〈〉《》「」『』〝〞〟⹂";

/// Two spaces become a full stop and a space, and French puts a space before the other four.
const SPACINGS: [&str; 6] = ["  ", ". ", " ?", " !", " :", " ;"];

/// Each entry's place in the list, from 1, by its spelling without look-alikes.
static RANKS: LazyLock<HashMap<String, u64>> = LazyLock::new(|| {
    let mut ranks = HashMap::new();
    for (entry, rank) in ALSO_COMMON.split(' ').chain(COMMON.lines()).zip(1..) {
        ranks.entry(without_look_alikes(entry)).or_insert(rank);
    }
    ranks
});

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
    #[error(
        "some keyboards change quotation marks, double or long dashes, and the spaces in \"a  b\", \"a. b\" or \"a ?\"; leave those out of the password"
    )]
    Keyboard,
}

impl Strength {
    /// Cheap enough to call at every keystroke.
    pub fn check(self, password: &Password) -> Result<(), Weakness> {
        let text = password.expose();
        if text.is_empty() {
            return Err(Weakness::Empty);
        }
        let lower = Zeroizing::new(text.to_lowercase());
        if is_common(&lower) {
            return Err(Weakness::Common);
        }
        if depends_on_the_keyboard(password) {
            return Err(Weakness::Keyboard);
        }
        let needed = (f64::from(self.bits) / f64::from(alphabet(text)).log2()).ceil() as u32;
        match needed.saturating_sub(text.chars().count().try_into().unwrap_or(u32::MAX)) {
            0 => Ok(()),
            more => Err(Weakness::Short { more }),
        }
    }
}

/// Whether the same keys give another folded text when smart punctuation is turned on or off, or speaks another
/// language. No spelling can join those texts: see `journal/smart-punctuation.md`.
pub(crate) fn depends_on_the_keyboard(password: &Password) -> bool {
    let text = password.expose();
    // Within a word it is an apostrophe in every language. Elsewhere it may become any single quotation mark.
    let is_a_quote = |(at, _)| {
        !text[..at].ends_with(char::is_alphanumeric)
            || !text[at + 1..].starts_with(char::is_alphanumeric)
    };
    text.contains("--")
        || (password.spelt(Spelling::Nfkc)).contains(|it| LONG_DASHES.contains(it))
        || text.contains(|it| QUOTES.contains(it))
        || text.match_indices('\'').any(is_a_quote)
        || SPACINGS.iter().any(|it| text.contains(it))
}

/// Tries each way to cut the text into an entry of the list, and digits and symbols before and after it.
fn is_common(text: &str) -> bool {
    let plain = Zeroizing::new(without_look_alikes(text));
    let is_added = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphabetic();
    let most_before = text
        .bytes()
        .take(LONGEST_ADDITION)
        .take_while(is_added)
        .count();
    let most_after = text
        .bytes()
        .rev()
        .take(LONGEST_ADDITION)
        .take_while(is_added)
        .count();
    (0..=most_before).any(|start| {
        (text.len() - most_after..=text.len())
            .filter(|end| *end > start)
            .any(|end| {
                let listed = RANKS.get(&plain[start..end]).copied();
                let rank = listed.or(is_pattern(&text[start..end]).then_some(RANK_OF_PATTERNS));
                let additions = guesses_to_add(&text[..start]) * guesses_to_add(&text[end..]);
                rank.is_some_and(|rank| rank <= COMMON_WITHIN_GUESSES / additions)
            })
    })
}

/// Makes `p@ssw0rd` and `password` the same. Every character keeps its length.
fn without_look_alikes(text: &str) -> String {
    let letter = |character| match character {
        '4' | '@' => 'a',
        '3' => 'e',
        '1' | '!' | 'l' => 'i',
        '0' => 'o',
        '5' | '$' => 's',
        '7' => 't',
        other => other,
    };
    // A string that grew would leave a copy of the password in freed memory.
    let mut plain = String::with_capacity(text.len());
    plain.extend(text.chars().map(letter));
    plain
}

/// Ten for each digit and for each symbol but the first. A year, or a count such as 1234, is worth two digits.
fn guesses_to_add(addition: &str) -> u64 {
    let number = addition.trim_matches(|c: char| !c.is_ascii_digit());
    let digits = addition.bytes().filter(u8::is_ascii_digit).count();
    let symbols = addition.len() - digits;
    let is_year = number.len() == 4 && matches!(number.parse(), Ok(1900..2100));
    let is_habit = is_year || "1234567890".starts_with(number);
    let digits = if is_habit { digits.min(2) } else { digits };
    10_u64.pow((digits + symbols.saturating_sub(1)) as u32)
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
    fn every_client_says_the_same_of_the_shared_cases() {
        let cases = include_str!("../tests/passwords.txt").lines().skip(1);
        for (expected, text) in cases.map(|case| case.split_once(' ').unwrap()) {
            let said = match check(text) {
                Ok(()) => "ok",
                Err(Weakness::Common) => "common",
                Err(Weakness::Keyboard) => "keyboard",
                Err(_) => "short",
            };
            assert_eq!(said, expected, "{text}");
        }
        assert_eq!(check(" "), Err(Weakness::Empty));
    }

    #[test]
    fn no_entry_of_the_list_is_saved_by_a_few_digits() {
        for entry in COMMON.lines() {
            for (before, after) in [
                ("", "2"),
                ("7", ""),
                ("", "-83"),
                ("", "1987!"),
                ("", "123"),
            ] {
                let text = format!("{before}{entry}{after}");
                assert_eq!(check(&text), Err(Weakness::Common), "{text}");
            }
        }
    }

    /// What keyboards make of `"` and `'`, opening and closing, and of `--`.
    const KEYBOARDS: [[&str; 5]; 9] = [
        ["\"", "\"", "'", "'", "--"],
        ["“", "”", "‘", "’", "—"],
        ["„", "“", "‚", "‘", "–"],
        ["«\u{a0}", "\u{a0}»", "‹\u{a0}", "\u{a0}›", "—"],
        ["«\u{202f}", "\u{202f}»", "“", "”", "–"],
        ["«", "»", "„", "“", "—"],
        ["»", "«", "›", "‹", "–"],
        ["「", "」", "『", "』", "―"],
        ["״", "״", "׳", "׳", "—"],
    ];

    fn typed_on([open, close, open_one, close_one, dash]: [&str; 5], keys: &str) -> String {
        let (keys, mut text) = (keys.replace("--", dash), String::new());
        for (at, key) in keys.char_indices() {
            let closes = keys[..at].ends_with(char::is_alphanumeric);
            let goes_on = keys[at + key.len_utf8()..].starts_with(char::is_alphanumeric);
            match (key, closes) {
                ('"', false) => text += open,
                ('"', true) => text += close,
                ('\'', true) if goes_on && open != "\"" => text.push('’'),
                ('\'', false) => text += open_one,
                ('\'', true) => text += close_one,
                _ => text.push(key),
            }
        }
        match open {
            "\"" => text,
            _ => text.replace("...", "…").replace("  ", ". "),
        }
    }

    #[test]
    fn a_password_that_one_keyboard_may_set_is_the_same_on_every_other() {
        let (keys, mut allowed) = (["", "a", "-", "\"", "'", ".", " ", "!"], 0);
        for number in 0..keys.len().pow(4) {
            let middle = [0, 1, 2, 3].map(|at| keys[number / keys.len().pow(at) % keys.len()]);
            let keys = format!("plum{}tree41", middle.concat());
            let texts = KEYBOARDS.map(|it| Password::new(&typed_on(it, &keys)));
            if texts.iter().any(|it| Strength::default().check(it).is_ok()) {
                allowed += 1;
                let is_same = |it: &Password| it.expose() == texts[0].expose();
                assert!(texts.iter().all(is_same), "{keys}");
            }
        }
        assert!(allowed > 500, "{allowed}");
    }

    /// See journal/bugs/smart-punctuation.md.
    #[test]
    #[should_panic(expected = "known issue")]
    fn a_password_that_is_enrolled_is_the_same_on_every_keyboard() {
        let pairs = [
            ["plum--tree-41", "plum—tree-41"],
            ["plum\"tree\"41", "plum«tree»41"],
            ["plum-tree-41!", "plum-tree-41\u{202f}!"],
        ];
        let mut pairs = pairs.iter().map(|it| it.map(Password::new));
        assert!(pairs.any(|[a, b]| a.expose() == b.expose()), "known issue");
    }

    #[test]
    fn a_short_password_is_told_how_much_it_lacks() {
        assert_eq!(check("x7"), Err(Weakness::Short { more: 2 }));
        assert_eq!(check("4821"), Err(Weakness::Short { more: 3 }));
    }

    #[test]
    fn the_app_sets_the_least_strength_but_cannot_allow_a_common_password() {
        let check = |bits, text| Strength { bits }.check(&Password::new(text));
        assert_eq!(check(13, "4821"), Ok(()));
        assert_eq!(check(80, "plum-tree-41"), Err(Weakness::Short { more: 2 }));
        assert_eq!(check(0, "password"), Err(Weakness::Common));
    }
}
