//! `hushvault box`: runs one box in the foreground.

use std::path::PathBuf;
use std::process::ExitCode;

use hushvault_box::Config;

#[derive(clap::Args)]
pub struct Args {
    /// The box's TOML config; see docs/configuration.md.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Log one JSON object a line.
    #[arg(long)]
    log_json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    // Complaining on stderr that stderr is full or closed would panic.
    let logs =
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).log_internal_errors(false);
    if args.log_json {
        logs.json().flatten_event(true).init();
    } else {
        logs.init();
    }
    hushvault_box::run(config)?;
    Ok(ExitCode::SUCCESS)
}
