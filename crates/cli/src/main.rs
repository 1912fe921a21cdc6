//! The `hushvault` command. Each group of subcommands lives in a module of its own.

mod check;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A vault that gives people their chat-backup key back for a short password.
#[derive(Parser)]
#[command(name = "hushvault", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Check a recorded history against the promises.
    Check(check::Args),
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Check(args) => check::run(&args),
    }
}

fn main() -> ExitCode {
    run(Cli::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
