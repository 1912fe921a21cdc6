//! The `hushvault` command. Each group of subcommands lives in a module of its own.

// These outlive a closed pipe, where the standard ones panic.
#[macro_use(print, println, eprint, eprintln)]
extern crate hushvault_ops;

mod arguments;
mod batch;
#[cfg(feature = "lab")]
mod bench;
mod ceremony;
#[cfg(feature = "lab")]
mod check;
mod config;
mod events;
mod help;
mod hosts;
#[cfg(feature = "lab")]
mod lab;
mod machines;
mod make;
mod operate;
mod orders;
mod pepper;
mod person;
mod piped_password;
mod probe;
mod prompt;
mod seats;
#[cfg(feature = "lab")]
mod simulate;
#[cfg(feature = "lab")]
mod token;
mod tpm;
#[cfg(feature = "lab")]
mod up;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// The C library's took a tenth of the load generator's time. See journal/a-lean-generator.md.
#[cfg(feature = "lab")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A vault that gives people their chat-backup key back for a short password.
#[derive(Parser)]
#[command(name = "hushvault", version = version())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

// `--help` keeps this order, under the headings in `help.rs`.
#[derive(Subcommand)]
enum Command {
    /// Store a backup key under a password.
    Enroll(person::EnrollArgs),
    /// Get a backup key back for its password. A wrong password costs one of ten guesses.
    Recover(person::Args),
    /// Show whether an account is enrolled, and how many guesses it has left.
    Status(person::Args),
    /// Put the same key under a new password. With --password-stdin, the new one is the second line.
    ChangePassword(person::ChangeArgs),
    /// Put a new key under the same password.
    ReplaceKey(person::ReplaceArgs),
    /// Erase the key, given its password. The account keeps its count of wrong guesses.
    Erase(person::ChangeArgs),
    /// Replace a forgotten password, given the backup key. No guess comes back.
    ResetPassword(person::ResetArgs),
    /// Like reset-password, for a record that was made with a wrong pepper. Its token must have the claim `pepper_tag`.
    Repair(person::ResetArgs),
    /// Erase the key and lock the account's name for good. This needs no password.
    Delete(person::Args),
    /// Move the key and its count from the predecessor that the fleet file names. Success is `active`.
    Move(person::Args),
    /// Print who has enrolled, guessed wrong, recovered and so on, as one JSON object a line.
    Events(events::Args),
    /// Run JSON requests from standard input, one a line, concurrently.
    Batch(batch::Args),
    /// Make a chip, a key, a charter or a successor's fleet file.
    #[command(subcommand)]
    Make(make::Thing),
    /// Split the account service's pepper secret into shares, or restore it from them.
    #[command(subcommand)]
    Pepper(pepper::Command),
    /// Have running boxes found a fleet, and write its fleet file.
    Found(ceremony::Found),
    /// Propose, inspect, sign and submit the custodians' orders, as files.
    #[command(subcommand)]
    Order(orders::OrderCommand),
    /// Fetch or verify the fleet's signed statement of its seats, orders and totals.
    #[command(subcommand)]
    Statement(orders::StatementCommand),
    /// Measure a release, inspect a TPM, or have a TPM chip prove itself.
    #[command(subcommand)]
    Tpm(tpm::Command),
    /// Run the custodians' ceremony for a closed vault.
    Reopen(ceremony::Reopen),
    /// See how a running fleet stands, or restart it.
    #[command(subcommand)]
    Fleet(operate::Command),
    /// Change a list in the servers' configs, in this folder and on their machines.
    Config(config::Args),
    /// Fetch the signed fleet file that the custodians last ordered, for gateways to serve to phones.
    FleetFile(orders::FleetFileArgs),
    /// Recover a test account through each site all the time, and serve the results to Prometheus.
    Probe(probe::Args),
    /// Print completions for a shell, as in `source <(hushvault completions bash)`.
    Completions { shell: clap_complete::Shell },
    /// Write a man page for each command into a folder.
    Man { folder: PathBuf },
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(lab::Command),
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Enroll(args) => person::enroll(&args),
        Command::Recover(args) => person::recover(&args),
        Command::Status(args) => person::status(&args),
        Command::ChangePassword(args) => person::change_password(&args),
        Command::ReplaceKey(args) => person::replace_key(&args),
        Command::Erase(args) => person::erase(&args),
        Command::ResetPassword(args) => person::reset_password(&args),
        Command::Repair(args) => person::repair(&args),
        Command::Delete(args) => person::delete(&args),
        Command::Move(args) => person::move_to_successor(&args),
        Command::Events(args) => events::run(&args),
        Command::Batch(args) => batch::run(&args),
        Command::Make(thing) => make::run(thing),
        Command::Pepper(command) => pepper::run(command),
        Command::Found(args) => ceremony::found(args),
        Command::Order(command) => orders::order(command),
        Command::Statement(command) => orders::statement(command),
        Command::Tpm(command) => tpm::run(command),
        Command::Reopen(args) => ceremony::reopen(args),
        Command::Fleet(command) => operate::run(command),
        Command::Config(args) => config::run(args),
        Command::FleetFile(args) => orders::fleet_file(args),
        Command::Probe(args) => probe::run(args),
        Command::Completions { shell } => help::completions(Cli::command(), shell),
        Command::Man { folder } => help::man_pages(Cli::command(), &folder),
        #[cfg(feature = "lab")]
        Command::Lab(command) => lab::run(command),
    }
}

fn version() -> &'static str {
    let (release, commit) = (env!("CARGO_PKG_VERSION"), hushvault_stamp::commit!());
    let formats = hushvault_kernel::formats::FORMATS;
    format!("{release} (commit {commit}; formats {formats})").leak()
}

/// Parses `--dir`, which only the lab understands.
fn lab_folder(path: &str) -> Result<PathBuf> {
    ensure!(
        cfg!(feature = "lab"),
        "this is a release, which knows no local fleet; name its files, or use the program from `cargo build`"
    );
    Ok(path.into())
}

fn parse_and_run() -> Result<ExitCode> {
    let arguments = arguments::clean(std::env::args_os())?;
    let matches = help::in_groups(Cli::command()).get_matches_from(arguments);
    let cli = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let code = run(cli.command)?;
    hushvault_ops::output::confirm()?;
    Ok(code)
}

fn main() -> ExitCode {
    parse_and_run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
