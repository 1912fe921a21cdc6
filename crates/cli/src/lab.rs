//! The commands for local fleets, load and faults. A release from `deploy/build` has none of them.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hushvault_lab::folder::{Folder, Layout};

use crate::make::{Cost, split_sites};
use crate::{bench, check, simulate, token, up};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a fleet on this machine and tell the story of one account.
    Demo,
    /// Run a fleet on this machine, one process for each box and gateway.
    Up(up::Args),
    /// Start or stop boxes of that fleet, and have its custodians change the seats. It may be run again.
    Resize(up::Resize),
    /// Have its custodians begin a new epoch, and wait until a majority of the boxes have rewritten their disks.
    Rotate(up::Rotate),
    /// Print an app's credentials, standing in for the account service.
    Token(token::Args),
    /// Make a folder with all that a fleet on other machines needs.
    LayOut(LayOut),
    /// Run a command that dies with the given parent. `up` starts its boxes through this.
    #[command(hide = true)]
    Tethered(up::Tethered),
    /// Run a workload with its attacks and faults, check every answer, and report the waits.
    Bench(bench::Args),
    /// Find the most tries a second that boxes on a few cores serve within a bound on p99.
    Limit(bench::Limit),
    /// Run a thousand random faults, and check the answers, the service, memory and open files.
    Soak(bench::Soak),
    /// Merge the records of several load machines, check them, and report.
    Merge(bench::Merge),
    /// Write many accounts straight onto the disks of a new test fleet.
    Fill(bench::Fill),
    /// Check a recorded history against the promises.
    Check(check::Args),
    /// Run the real kernel under faults in virtual time, replayable by seed.
    Simulate(simulate::Args),
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Demo => up::demo(),
        Command::Up(args) => up::run(&args),
        Command::Resize(args) => up::resize(&args),
        Command::Token(args) => token::run(args),
        Command::Rotate(args) => up::rotate(&args),
        Command::LayOut(args) => lay_out(&args),
        Command::Tethered(args) => up::tethered(&args),
        Command::Bench(args) => bench::run(&args),
        Command::Limit(args) => bench::limit(&args),
        Command::Soak(args) => bench::soak(&args),
        Command::Merge(args) => bench::merge(&args),
        Command::Fill(args) => bench::fill(args),
        Command::Check(args) => check::run(&args),
        Command::Simulate(args) => Ok(simulate::run(&args)),
    }
}

#[derive(clap::Args)]
pub struct LayOut {
    /// A new folder.
    #[arg(long)]
    dir: PathBuf,
    /// The hosts of one site's boxes, separated by commas. Give it once for each site.
    #[arg(long = "site", value_name = "HOSTS", required = true)]
    sites: Vec<String>,
    /// The hosts of one site's gateways, likewise. Without it, the first host of each site runs one.
    #[arg(long, value_name = "HOSTS")]
    gateways: Vec<String>,
    /// Calls come in on this port, boxes use the next and the operator the third. A repeated host takes the next three.
    #[arg(long, default_value_t = 7000)]
    port: u16,
    #[command(flatten)]
    cost: Cost,
}

fn lay_out(args: &LayOut) -> Result<ExitCode> {
    let (boxes, mut gateways) = (split_sites(&args.sites), split_sites(&args.gateways));
    if gateways.is_empty() {
        gateways = boxes
            .iter()
            .map(|hosts| hosts.iter().take(1).cloned().collect())
            .collect();
    }
    let layout = Layout::of_hosts(&boxes, &gateways, args.port)?;
    let folder = Folder::at(&args.dir)?;
    folder.lay_out(&layout, args.cost.stretching())?;
    for member in layout.members() {
        let (place, home) = (layout.place(member), folder.home_of(member));
        println!("copy {} to {}", home.display(), place.host);
        if !place.is_local() && place.listen_admin().ip().is_loopback() {
            eprintln!(
                "{} has no address here but loopback; to reach its admin port from afar, set `listen.admin` in that copy",
                place.host
            );
        }
    }
    println!("run in each copy: hushvault-box --config config.toml, or hushvault-gateway likewise");
    println!(
        "then run here:    hushvault found --dir {}",
        args.dir.display()
    );
    Ok(ExitCode::SUCCESS)
}
