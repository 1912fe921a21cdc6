//! `hushvault probe`: watching a fleet as a phone sees it.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use hushvault_ops::files;
use hushvault_ops::probe::Prober;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct Args {
    /// The fleet's fleet.json.
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    /// This prober's name. Its accounts are hushvault-prober/NAME/SITE.
    #[arg(long)]
    name: String,
    /// A shell command that prints new credentials for the account $ACCOUNT.
    #[arg(long, value_name = "COMMAND")]
    credentials: String,
    /// Enroll the accounts, and exit. Do this once for each name.
    #[arg(long, conflicts_with = "listen")]
    enroll: bool,
    /// Where to serve /metrics.
    #[arg(long, value_name = "ADDRESS", required_unless_present = "enroll")]
    listen: Option<SocketAddr>,
    /// How often each site is probed, once by datagram alone and once by HTTPS alone.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    every_ms: u32,
    /// How long each call keeps trying, and how long the command may take.
    #[arg(long, default_value_t = 10_000)]
    deadline_ms: u32,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let [every, deadline] =
        [args.every_ms, args.deadline_ms].map(|ms| Duration::from_millis(ms.into()));
    let prober = Prober::new(
        &files::read_edited(&args.fleet)?,
        &args.name,
        args.credentials,
        deadline,
    )?;
    if let Some(address) = args.listen {
        // As a box and a gateway do, it outlives this signal.
        let _hangup = signal(SignalKind::hangup())?;
        let listener = hushvault_link::listen::tcp(address)
            .with_context(|| format!("cannot listen on {address}"))?;
        prober.run(every, listener).await;
    } else {
        prober.enroll().await?;
        println!("the prober's accounts are enrolled");
    }
    Ok(ExitCode::SUCCESS)
}
