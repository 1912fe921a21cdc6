//! Text as people save and paste it. Every program and the client read it through here.

use std::io;

use zeroize::Zeroizing;

const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotUtf8 {
    #[error("it looks like UTF-16; save it as UTF-8")]
    Utf16,
    #[error("it is not text in UTF-8; save it as that")]
    Other,
}

impl From<NotUtf8> for io::Error {
    fn from(error: NotUtf8) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// The text, without its byte order mark.
pub fn decode(bytes: &[u8]) -> Result<&str, NotUtf8> {
    // Without its mark, ASCII in UTF-16 is valid UTF-8.
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [0, 1..=255, ..] | [1..=255, 0, ..] = bytes {
        return Err(NotUtf8::Utf16);
    }
    let text = str::from_utf8(bytes).map_err(|_| NotUtf8::Other)?;
    Ok(text.trim_start_matches(BYTE_ORDER_MARK))
}

/// A file as a Unix editor would have saved it, with no space and one newline after each line. Any line may begin with
/// a byte order mark, since people join PEM files.
pub fn clean(bytes: &[u8]) -> Result<Zeroizing<String>, NotUtf8> {
    let mut clean = Zeroizing::new(String::with_capacity(bytes.len() + 1));
    for line in decode(bytes)?.lines() {
        clean.extend([bare_line(line).trim_end(), "\n"]);
    }
    Ok(clean)
}

/// A line of a file, without its byte order mark and line ending. Spaces stay.
pub fn bare_line(line: &str) -> &str {
    line.trim_start_matches(BYTE_ORDER_MARK)
        .trim_end_matches(['\r', '\n'])
}

/// A word that was read from a file or pasted, such as a key, without what surrounds it unseen.
pub fn word(text: &str) -> &str {
    text.trim_matches(|it: char| it.is_whitespace() || it == BYTE_ORDER_MARK)
}

/// A parser's message, without any word that is long enough to be a key. It may quote a file that was given by mistake.
pub fn without_keys(message: impl ToString) -> String {
    let is_of_a_key = |it: char| it.is_ascii_alphanumeric() || "+/-_".contains(it);
    let chars = Vec::from_iter(message.to_string().chars());
    let words = chars.chunk_by(|a, b| is_of_a_key(*a) && is_of_a_key(*b));
    (words.flat_map(|word| if word.len() < 32 { word } else { &['…'] })).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_reads_the_same_however_its_lines_begin_and_end() {
        for saved in [" a \nb", " a\r\nb\r\n", "\u{feff} a\r\n\u{feff}b\r"] {
            assert_eq!(*clean(saved.as_bytes()).unwrap(), " a\nb\n");
        }
        assert_eq!(*clean(b"").unwrap(), "");
    }

    #[test]
    fn utf_16_is_named_in_either_order_with_or_without_its_mark() {
        for text in ["{}", "\u{feff}{}"] {
            for order in [u16::to_le_bytes, u16::to_be_bytes] {
                let bytes = Vec::from_iter(text.encode_utf16().flat_map(order));
                assert_eq!(decode(&bytes), Err(NotUtf8::Utf16));
            }
        }
        assert_eq!(decode(b"caf\xe9"), Err(NotUtf8::Other));
    }
}
