//! The command line, which scripts build from files, as in `--keys $(paste -sd, keys.txt)`.

use std::ffi::OsString;

use anyhow::{Result, bail};
use clap::{Command, CommandFactory};
use hushvault_protocol::text::{self, NotUtf8};

/// The arguments, without the byte order marks, line endings and empty lines that such files bring along.
pub fn clean(given: impl Iterator<Item = OsString>) -> Result<Vec<OsString>> {
    let program = &crate::Cli::command();
    let mut cleaned = Vec::<OsString>::new();
    for argument in given.filter(|it| it != "\r") {
        let previous = cleaned.last().and_then(|it| it.to_str());
        cleaned.push(match text::decode(argument.as_encoded_bytes()) {
            Ok(argument) => clean_one(program, previous.unwrap_or_default(), argument).into(),
            // A path need not be UTF-8.
            Err(NotUtf8::Other) => argument,
            Err(utf16) => bail!("cannot use the file that an argument came from: {utf16}"),
        });
    }
    Ok(cleaned)
}

fn clean_one(program: &Command, previous: &str, argument: &str) -> String {
    let clean = |option: &str, value: &str| match option.strip_prefix("--") {
        Some(name) if takes_a_list(program, name) => {
            let items = value.split(',').map(text::word);
            Vec::from_iter(items.filter(|it| !it.is_empty())).join(",")
        }
        _ => text::bare_line(value).into(),
    };
    match argument.split_once('=') {
        Some((option, value)) if option.starts_with("--") => {
            format!("{option}={}", clean(option, value))
        }
        _ => clean(previous, argument),
    }
}

/// `--site` and `--gateways` take one list for each site, so the parser does not split them.
fn takes_a_list(command: &Command, name: &str) -> bool {
    let is_it = |it: &clap::Arg| it.get_long() == Some(name) && it.get_value_delimiter().is_some();
    matches!(name, "site" | "gateways")
        || command.get_arguments().any(is_it)
        || command.get_subcommands().any(|it| takes_a_list(it, name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_loses_its_empty_items_and_other_text_only_its_mark_and_line_ending() {
        for (previous, given, expected) in [
            ("--admins", "\u{feff}a\r, b,\r,\n", "a,b"),
            ("status", "--admins=\u{feff}a\r,b,", "--admins=a,b"),
            ("--account", "\u{feff} a,, b \r\n", " a,, b "),
        ] {
            assert_eq!(clean_one(&crate::Cli::command(), previous, given), expected);
        }
    }
}
