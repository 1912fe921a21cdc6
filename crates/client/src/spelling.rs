//! Which typed texts are the same password.
//!
//! Both rules and their tables are frozen by `docs/vectors.json`: a change would make right passwords wrong.
//! `journal/password-spelling.md` gives the reason for each entry.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use hushvault_edge::password::Spelling;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

pub fn spelt(typed: &str, spelling: Spelling) -> Zeroizing<String> {
    match spelling {
        Spelling::Nfkc => secret(|| as_in_unicode_14(typed, |known| known.nfkc())),
        Spelling::Folded => {
            // Letters are taken apart first and put together last, so folding again changes nothing.
            let parts = secret(|| as_in_unicode_14(typed, |it| it.nfkd()).filter_map(folded));
            spelt(parts.trim_matches(' '), Spelling::Nfkc)
        }
    }
}

/// Measures before it collects, since a string that grew would leave copies behind.
fn secret<Text: Iterator<Item = char>>(text: impl Fn() -> Text) -> Zeroizing<String> {
    let mut string = String::with_capacity(text().map(char::len_utf8).sum());
    string.extend(text());
    Zeroizing::new(string)
}

/// Whatever the tables, a later character stays as it is, and nothing combines across it.
fn as_in_unicode_14<'a, Normal: Iterator<Item = char>>(
    text: &'a str,
    normalise: impl Fn(&'a str) -> Normal,
) -> impl Iterator<Item = char> {
    text.split_inclusive(is_later).flat_map(move |piece| {
        let known = piece.trim_end_matches(is_later);
        normalise(known).chain(piece[known.len()..].chars())
    })
}

/// The characters that Unicode 14 assigns, in order.
static ASSIGNED: LazyLock<Vec<RangeInclusive<u32>>> = LazyLock::new(|| {
    let ranges = include_str!("unicode-14.txt").split_whitespace();
    ranges.map(range).collect()
});

fn is_later(character: char) -> bool {
    let point = u32::from(character);
    let at = ASSIGNED.partition_point(|range| *range.end() < point);
    !ASSIGNED.get(at).is_some_and(|range| range.contains(&point))
}

#[derive(Clone, Copy)]
enum Becomes {
    /// The ASCII digit for its place in the range.
    Digit,
    Nothing,
    Character(u32),
}

/// Each line of the file says what its ranges become, and then lists them.
static FOLDING: LazyLock<Vec<(RangeInclusive<u32>, Becomes)>> = LazyLock::new(|| {
    let entries = include_str!("folding.txt").lines().flat_map(|line| {
        let (becomes, ranges) = line.split_once(' ').expect("a line has ranges");
        let becomes = match becomes {
            "digit" => Becomes::Digit,
            "nothing" => Becomes::Nothing,
            hex => Becomes::Character(point(hex)),
        };
        ranges.split(' ').map(move |it| (range(it), becomes))
    });
    entries.collect()
});

fn folded(character: char) -> Option<char> {
    let point = u32::from(character);
    match FOLDING.iter().find(|(range, _)| range.contains(&point)) {
        Some((range, Becomes::Digit)) => char::from_digit(point - range.start(), 10),
        Some((_, Becomes::Nothing)) => None,
        Some((_, Becomes::Character(other))) => char::from_u32(*other),
        None => Some(character),
    }
}

fn range(text: &str) -> RangeInclusive<u32> {
    let (first, last) = text.split_once('-').expect("the lists are of ranges");
    point(first)..=point(last)
}

fn point(hex: &str) -> u32 {
    u32::from_str_radix(hex, 16).expect("the lists are in hex")
}
