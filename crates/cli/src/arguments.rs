//! The command line, which scripts build from files, as in `--keys $(paste -sd, keys.txt)`.

use std::ffi::OsString;

use anyhow::{Context, Result};
use hushvault_protocol::text::{self, NotUtf8};

/// The arguments, without the byte order marks, line endings and empty lines that such files bring along.
pub fn clean(given: impl Iterator<Item = OsString>) -> Result<Vec<OsString>> {
    let clean = |argument: OsString| match text::decode(argument.as_encoded_bytes()) {
        Ok(list) => Ok(Vec::from_iter(list.split(',').map(text::bare_line))
            .join(",")
            .into()),
        // A path need not be UTF-8.
        Err(NotUtf8::Other) => Ok(argument),
        Err(utf16) => Err(utf16).context("cannot use the file that an argument came from"),
    };
    given.filter(|it| it != "\r").map(clean).collect()
}
