//! The `hushvault` command. Each group of subcommands lives in a module of its own.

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
enum Command {}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {}
}

fn main() -> ExitCode {
    run(Cli::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
