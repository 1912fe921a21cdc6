//! The `hushvault` command. Each group of subcommands lives in a module of its own.

mod bench;
mod ceremony;
mod check;
mod make;
mod many;
mod operate;
mod orders;
mod pepper;
mod person;
mod probe;
mod simulate;
mod tpm;
mod up;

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
    /// Store a backup key under a password.
    Enroll(person::EnrollArgs),
    /// Get a backup key back for its password. A wrong password costs one of ten guesses.
    Recover(person::Args),
    /// Show whether an account is enrolled, and how many guesses it has left.
    Status(person::Args),
    /// Put the same key under a new password. With --password-stdin, the new one is the second line.
    ChangePassword(person::Args),
    /// Put a new key under the same password.
    ReplaceKey(person::EnrollArgs),
    /// Erase the key, given its password. The account keeps its count of wrong guesses.
    Erase(person::Args),
    /// Replace a forgotten password, given the backup key. No guess comes back.
    ResetPassword(person::ResetArgs),
    /// Like reset-password, for a record that was made with a wrong pepper. With wrong credentials it ruins a good one.
    Repair(person::ResetArgs),
    /// Erase the key and lock the account's name for good. This needs no password.
    Delete(person::Args),
    /// Start a fleet on this machine and tell the story of one account.
    Demo,
    /// Run a fleet on this machine, one process for each box and gateway.
    Up(up::Args),
    /// Print an app's credentials, standing in for the account service.
    Token(many::Token),
    /// Run JSON requests from standard input, one a line, concurrently.
    Batch(many::Args),
    /// Make a chip, a key or a charter.
    #[command(subcommand)]
    Make(make::Thing),
    /// Split the account service's pepper secret into shares, or restore it from them.
    #[command(subcommand)]
    Pepper(pepper::Command),
    /// Make a folder with all that a fleet on other machines needs.
    LayOut(make::LayOut),
    /// Have running boxes found a fleet, and write its fleet file.
    Found(ceremony::Found),
    /// Run the custodians' ceremony for a closed vault.
    Reopen(ceremony::Reopen),
    /// Propose, inspect, sign and submit the custodians' orders, as files.
    #[command(subcommand)]
    Order(orders::OrderCommand),
    /// Fetch or verify the fleet's signed statement of its seats, orders and totals.
    #[command(subcommand)]
    Statement(orders::StatementCommand),
    /// Fetch the signed fleet file that the custodians last ordered, for gateways to serve to phones.
    FleetFile(orders::FleetFileArgs),
    /// Measure a release, or have a TPM chip prove itself.
    #[command(subcommand)]
    Tpm(tpm::Command),
    /// See how a running fleet stands, or restart it.
    #[command(subcommand)]
    Fleet(operate::Command),
    /// Recover a test account through each site all the time, and serve the results to Prometheus.
    Probe(probe::Args),
    /// Run a command that dies with the given parent. `up` starts its boxes through this.
    #[command(hide = true)]
    Tethered(up::Tethered),
    /// Run a workload with its attacks and faults, check every answer, and report the waits.
    Bench(bench::Args),
    /// Run a thousand random faults, and check the answers, the service, memory and open files.
    Soak(bench::Soak),
    /// Merge the records of several load machines, check them, and report.
    Merge(bench::Merge),
    /// Write many accounts straight onto the disks of a new test fleet.
    Fill(bench::Fill),
    /// Check a recorded history against the promises.
    Check(check::Args),
    /// Run the real core under faults in virtual time, replayable by seed.
    Simulate(simulate::Args),
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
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
        Command::Demo => up::demo(),
        Command::Up(args) => up::run(&args),
        Command::Token(args) => many::token(args),
        Command::Batch(args) => many::batch(&args),
        Command::Make(thing) => make::run(thing),
        Command::Pepper(command) => pepper::run(command),
        Command::LayOut(args) => make::lay_out(&args),
        Command::Found(args) => ceremony::found(args),
        Command::Reopen(args) => ceremony::reopen(args),
        Command::Order(command) => orders::order(command),
        Command::Statement(command) => orders::statement(command),
        Command::FleetFile(args) => orders::fleet_file(args),
        Command::Tpm(command) => tpm::run(command),
        Command::Fleet(command) => operate::run(command),
        Command::Probe(args) => probe::run(args),
        Command::Tethered(args) => up::tethered(&args),
        Command::Bench(args) => bench::run(&args),
        Command::Soak(args) => bench::soak(&args),
        Command::Merge(args) => bench::merge(&args),
        Command::Fill(args) => bench::fill(args),
        Command::Check(args) => check::run(&args),
        Command::Simulate(args) => Ok(simulate::run(&args)),
    }
}

fn main() -> ExitCode {
    run(Cli::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
