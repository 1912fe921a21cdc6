//! `--help`, shell completions and man pages.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Command;
use clap_complete::Shell;

/// Each heading, with the first command under it.
const HEADINGS: [(&str, &str); 7] = [
    ("enroll", "For one person, as an app would do it"),
    ("events", "For the account service"),
    ("make", "For founders and custodians"),
    ("reopen", "For operators"),
    ("completions", "For your shell"),
    ("demo", "For trying it out"),
    ("bench", "For testers"),
];

/// Clap itself would list the commands under one heading.
pub fn in_groups(program: Command) -> Command {
    let mut list = String::new();
    for command in program.get_subcommands().filter(|it| !it.is_hide_set()) {
        let name = command.get_name();
        if let Some((_, heading)) = HEADINGS.iter().find(|(first, _)| *first == name) {
            list += &format!("\n{heading}:\n");
        }
        let about = command.get_about().cloned().unwrap_or_default();
        list += &format!("  {name:16} {about}\n");
    }
    program.help_template(format!(
        "{{about}}\n\n{{usage-heading}} {{usage}}\n{list}\nOptions:\n{{options}}"
    ))
}

pub fn completions(mut program: Command, shell: Shell) -> Result<ExitCode> {
    // The generator would panic on a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut program, "hushvault", &mut script);
    print!("{}", String::from_utf8(script)?);
    Ok(ExitCode::SUCCESS)
}

pub fn man_pages(program: Command, folder: &Path) -> Result<ExitCode> {
    std::fs::create_dir_all(folder)
        .and_then(|()| clap_mangen::generate_to(program, folder))
        .with_context(|| format!("cannot write into {}", folder.display()))?;
    Ok(ExitCode::SUCCESS)
}
