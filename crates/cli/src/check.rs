//! `hushvault check`: holds a recorded history against the promises.

use std::path::PathBuf;
use std::process::ExitCode;

use hushvault_check as check;

#[derive(clap::Args)]
pub struct Args {
    /// What clients sent and got, in the format of docs/benchmarking.md.
    history: PathBuf,
    /// Print the findings as one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let findings = check::file(&args.history)?;
    let text = if args.json {
        serde_json::to_string(&findings)?
    } else {
        findings.to_string()
    };
    println!("{text}");
    Ok(if findings.violations.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
