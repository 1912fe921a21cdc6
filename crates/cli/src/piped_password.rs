//! Reads passwords from standard input, a line each.

use std::io::BufRead;

use anyhow::{Context, Result, ensure};
use hushvault_client::Password;
use zeroize::Zeroizing;

use crate::prompt::MAX_PASSWORD_BYTES;

const BYTE_ORDER_MARK: char = '\u{feff}';

/// Version 0.1.0 enrolled a file's mark with its password. So for its records, to drop the mark and to keep it could
/// each cost a guess. Later records ignore it.
const MARK_MAY_BE_ENROLLED: &str = "the input begins with a byte order mark, which counts in a password that \
    version 0.1.0 set, so no guess was spent; save the file without the mark, or add --verbatim if the \
    password was set from this very file";

const NOT_UTF_8: &str = "the password is not in UTF-8, so nothing was tried or stored; it may be in UTF-16 or a \
    Windows code page, so save it as UTF-8";

/// A shell's `read` keeps Backspace and the arrows as text, and some editors end a line with CR alone.
const NOT_AS_SEEN: [&str; 5] = ["\x08", "\x7f", "\x1b[", "\x1bO", "\r"];

const HAS_EDITING_KEYS: &str = "the password holds a backspace, an arrow key or a lone CR, so nothing was tried or \
    stored; give it again without them, or add --verbatim if it was set from this very input";

const UNREADABLE: &str = "cannot read the password from standard input";

/// Gives fewer than `count` if the input has too few lines.
pub fn read(mut input: impl BufRead, count: usize, is_verbatim: bool) -> Result<Vec<Password>> {
    let start = input.fill_buf().context(UNREADABLE)?;
    ensure!(is_verbatim || !may_be_utf_16(start), NOT_UTF_8);
    let lines = (0..count).map(|_| next_line(&mut input, is_verbatim));
    lines.filter_map(Result::transpose).collect()
}

/// UTF-16 without a mark is often valid UTF-8. But each ASCII character in it has a zero byte, and each letter or digit
/// of the other alphabets has a byte that is a control character.
fn may_be_utf_16(bytes: &[u8]) -> bool {
    let text = bytes.trim_ascii_end();
    let controls = text.iter().filter(|it| it.is_ascii_control()).count();
    text.contains(&0) || controls >= (text.len() / 2).max(3)
}

/// Only the line ending is dropped. The record's spelling decides what else counts.
fn next_line(input: impl BufRead, is_verbatim: bool) -> Result<Option<Password>> {
    let mut line = Zeroizing::new(Vec::with_capacity(MAX_PASSWORD_BYTES));
    input
        .take(MAX_PASSWORD_BYTES as u64)
        .read_until(b'\n', &mut line)
        .context(UNREADABLE)?;
    ensure!(
        line.len() < MAX_PASSWORD_BYTES,
        "the password must be shorter than {MAX_PASSWORD_BYTES} bytes"
    );
    let text = str::from_utf8(&line).ok().context(NOT_UTF_8)?;
    ensure!(is_verbatim || !may_be_utf_16(&line), NOT_UTF_8);
    let typed = text.trim_end_matches(['\r', '\n']);
    let is_as_seen = !NOT_AS_SEEN.iter().any(|it| typed.contains(it));
    ensure!(is_verbatim || is_as_seen, HAS_EDITING_KEYS);
    let mut password = Password::new(typed);
    if text.starts_with(BYTE_ORDER_MARK) && !is_verbatim {
        password = password.only_if_folded(MARK_MAY_BE_ENROLLED);
    }
    Ok((!text.is_empty()).then_some(password))
}

#[cfg(test)]
mod tests {
    use hushvault_client::Spelling;

    use super::*;

    #[test]
    fn a_piped_password_loses_its_line_ending_and_nothing_else() {
        for input in [" plum tree ", " plum tree \n", " plum tree \r\nnext line"] {
            let passwords = read(input.as_bytes(), 1, false).unwrap();
            assert_eq!(passwords[0].spelt(Spelling::Nfkc), " plum tree ");
        }
        assert!(read(&b""[..], 1, false).unwrap().is_empty());
        assert!(read("x".repeat(5000).as_bytes(), 1, false).is_err());
    }

    #[test]
    fn a_file_as_windows_saves_it_gives_the_passwords_that_it_shows() {
        let passwords = read("\u{feff}plum tree\r\npear tree\r\n".as_bytes(), 2, false).unwrap();
        let texts: Vec<_> = passwords.iter().map(Password::expose).collect();
        assert_eq!(texts, ["plum tree", "pear tree"]);
    }

    #[test]
    fn utf_16_is_refused_by_name_in_either_order_with_or_without_a_mark() {
        for password in [
            "plum-tree-41",
            "۸۳۰۲۹۱۷",
            "८३०२९१७",
            "੮੩੦੨੯੧੭",
            "слива",
            "می\u{200c}روم",
        ] {
            for (mark, ending) in [("", ""), ("", "\n"), ("", "\r\n"), ("\u{feff}", "\r\n")] {
                for order in [u16::to_le_bytes, u16::to_be_bytes] {
                    let text = format!("{mark}{password}{ending}");
                    let bytes: Vec<u8> = text.encode_utf16().flat_map(order).collect();
                    let error = read(&bytes[..], 1, false).expect_err(&text);
                    assert!(error.to_string().contains("UTF-16"), "{text:?}");
                }
            }
        }
    }

    /// See `journal/bugs/editing-keys-in-a-pipe.md`.
    #[test]
    fn a_line_that_is_not_what_the_person_saw_is_no_password() {
        for text in [
            "plum trex\x08e",
            "plum trex\x7fe",
            "plum tee\x1b[D\x1b[Dr",
            "plum tree\x1bOH",
            "\x1b[200~plum tree\x1b[201~",
            "plum tree\rpear tree",
        ] {
            let error = read(text.as_bytes(), 1, false).expect_err(text);
            assert!(error.to_string().contains("--verbatim"), "{text:?}");
            let passwords = read(text.as_bytes(), 1, true).unwrap();
            assert_eq!(passwords[0].spelt(Spelling::Nfkc), text);
        }
    }

    #[test]
    fn control_characters_that_were_enrolled_can_still_be_given() {
        for (text, is_verbatim) in [("plum\t\x1btree", false), ("p\0l\0u\0m\0", true)] {
            let passwords = read(text.as_bytes(), 1, is_verbatim).unwrap();
            assert_eq!(passwords[0].spelt(Spelling::Nfkc), text);
        }
    }
}
