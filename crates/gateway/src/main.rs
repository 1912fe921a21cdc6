//! `hushvault-gateway`: one gateway, in the foreground.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use hushvault_gateway::Config;
use hushvault_link::log::{Log, last_words};

const COMMIT: &str = hushvault_stamp::commit!();

/// Takes sealed calls from phones, and hands each to the nearest box that has room
#[derive(Parser)]
#[command(name = "hushvault-gateway", version = version())]
struct Arguments {
    /// The gateway's TOML config, which names its boxes and its link_key; see docs/deploying.md
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// When told to stop, fail /ready but serve on for this long, so that a load balancer notices first
    // The balancer then sends no phone to a gateway that has gone, a gain that was not measured. It is 0 because with
    // no balancer it only delays the stop. Behind one, give the time that its health check takes to fail. It has no
    // journal entry: see docs/deploying.md.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    notice_ms: u64,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
    /// Serve nothing: check that the config and its secrets may replace those in this folder, and print the config
    #[arg(long, value_name = "FOLDER", requires = "site")]
    install_in: Option<PathBuf>,
    /// The site to put in the printed config
    #[arg(long, requires = "install_in")]
    site: Option<u8>,
}

fn version() -> &'static str {
    let (release, links) = (env!("CARGO_PKG_VERSION"), hushvault_link::VERSIONS);
    format!("{release} (commit {COMMIT}; gateway links {links})").leak()
}

fn main() -> ExitCode {
    match run(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => last_words(format!("{error:#}")),
    }
}

fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let Some((folder, site)) = arguments.install_in.zip(arguments.site) {
        let config = hushvault_gateway::config_to_install(&arguments.config, site, &folder)?;
        return Ok(std::io::stdout().write_all(config.as_bytes())?);
    }
    // A gateway that has lost a thread must not look alive. Phones turn to the next one.
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!("{panic}");
        std::process::abort();
    }));
    let config = Config::load(&arguments.config)?;
    let logs = tracing_subscriber::fmt()
        .with_target(false)
        .with_writer(Log::start(std::io::stderr())?);
    match logs.log_internal_errors(false) {
        logs if arguments.log_json => logs.json().flatten_event(true).init(),
        logs => logs.init(),
    }
    hushvault_gateway::run(
        &config,
        &arguments.config,
        Duration::from_millis(arguments.notice_ms),
        COMMIT,
    )
}
