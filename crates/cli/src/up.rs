//! A fleet on this machine: `up` and `demo`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, bail, ensure};
use hushvault_chip::ChipError;
use hushvault_lab::folder::Folder;
use hushvault_lab::local::{self, LocalFleet};
use hushvault_lab::page::Page;
use tokio::signal::unix::{SignalKind, signal};

use crate::make::Cost;

#[derive(clap::Args)]
pub struct Args {
    /// The fleet's folder. If it already holds a fleet, that one is started again and reopened.
    #[arg(long)]
    dir: PathBuf,
    /// Also serve the web page in this folder, such as clients/typescript/example/dist, on a loopback port.
    #[arg(long, value_name = "FOLDER")]
    page: Option<PathBuf>,
    #[command(flatten)]
    shape: Shape,
}

/// What a new local fleet looks like.
#[derive(clap::Args)]
pub struct Shape {
    /// How many sites a new fleet has.
    #[arg(long, default_value_t = 5)]
    sites: usize,
    /// How many boxes each of them has.
    #[arg(long, default_value_t = 9)]
    boxes_per_site: usize,
    /// How many gateways each of them has.
    #[arg(long, default_value_t = 1)]
    gateways_per_site: usize,
    /// The round trip to add between sites. A fleet that is started again keeps its own unless told.
    #[arg(long)]
    rtt_ms: Option<u64>,
    /// A round trip for each pair of sites: even, atlantic, world, or a file as in docs/interface.md.
    #[arg(long, conflicts_with = "rtt_ms")]
    map: Option<String>,
    /// Run the hushvault-box and hushvault-gateway of this folder, in place of those beside this program.
    #[arg(long, value_name = "FOLDER")]
    programs: Option<PathBuf>,
    /// A new fleet's chips: stand-in files, or a software TPM for each box. That needs `--features tpm` and swtpm.
    #[arg(long, default_value = "file", value_parser = ["file", "tpm"])]
    chip: String,
    #[command(flatten)]
    cost: Cost,
}

impl Shape {
    pub fn options(&self, dir: &Path) -> Result<local::Options> {
        let tpms = self.chip == "tpm";
        // Failing later would leave a folder laid out, whose shape the next `up` would keep.
        ensure!(!tpms || cfg!(feature = "tpm"), ChipError::NotBuilt);
        Ok(local::Options {
            sites: self.sites,
            boxes_per_site: self.boxes_per_site,
            gateways_per_site: self.gateways_per_site,
            rtt_ms: self.rtt_ms,
            map: self.map.as_deref().map(str::parse).transpose()?,
            programs: self.programs.clone(),
            tpms,
            stretching: self.cost.stretching(),
            ..local::Options::new(this_program()?, dir)
        })
    }
}

#[derive(clap::Args)]
pub struct Resize {
    /// The folder of a fleet that `up` is running.
    #[arg(long)]
    dir: PathBuf,
    /// How many boxes each site is to have.
    #[arg(long)]
    boxes_per_site: usize,
}

#[derive(clap::Args)]
pub struct Rotate {
    /// The folder of a fleet that is running.
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Tethered {
    parent: u32,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: &Args) -> Result<ExitCode> {
    let options = args.shape.options(&args.dir)?;
    let page = args.page.as_deref().map(Page::at).transpose()?;
    until_stopped(async {
        let mut fleet = LocalFleet::start(&options).await?;
        if let Some(page) = page {
            println!("page: http://{}/", page.serve(fleet.folder().clone()).await?);
        }
        let (boxes, gateways) = (fleet.boxes().len(), fleet.gateways().len());
        println!(
            "ready: {boxes} boxes are seated behind {gateways} gateways. Clients need {}. Ctrl-C stops the fleet.",
            fleet.folder().fleet_path().display()
        );
        match fleet.follow_requests(&options).await? {}
    })
    .await
}

#[tokio::main(flavor = "current_thread")]
pub async fn resize(args: &Resize) -> Result<ExitCode> {
    let folder = Folder::at(&args.dir)?;
    let size = local::resize(&folder, args.boxes_per_site, |it| println!("{it}")).await?;
    println!("the fleet has {size} boxes, and all are seated");
    Ok(ExitCode::SUCCESS)
}

#[tokio::main(flavor = "current_thread")]
pub async fn rotate(args: &Rotate) -> Result<ExitCode> {
    let epoch = Folder::at(&args.dir)?.rotate().await?;
    println!("epoch {epoch} is in force, and a majority of the boxes need no earlier one");
    Ok(ExitCode::SUCCESS)
}

#[tokio::main]
pub async fn demo() -> Result<ExitCode> {
    until_stopped(hushvault_lab::demo::run(&this_program()?)).await
}

pub fn tethered(args: &Tethered) -> Result<ExitCode> {
    let [program, arguments @ ..] = &args.command[..] else {
        bail!("name a command to run")
    };
    let mut command = Command::new(program);
    command.args(arguments);
    match local::run_tethered(args.parent, command)? {}
}

/// SIGINT or SIGTERM drops `work`, and with it any fleet that it holds.
async fn until_stopped(work: impl Future<Output = Result<()>>) -> Result<ExitCode> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    tokio::select! {
        biased;
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        done = work => done?,
    }
    Ok(ExitCode::SUCCESS)
}

fn this_program() -> Result<PathBuf> {
    std::env::current_exe().context("cannot find this program's own file")
}
