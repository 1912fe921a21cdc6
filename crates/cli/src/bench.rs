//! Load and faults: `bench`, `limit`, `soak`, `merge` and `fill`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use hushvault_lab::Map;
use hushvault_lab::bench::{
    self, Bench, Filling, Histories, Part, Plan, Remote, Report, Step, Workload,
};
use hushvault_lab::folder::Folder;
use hushvault_lab::local::{self, Pins};

use crate::up::Shape;

#[derive(clap::Args)]
#[command(mut_arg("rtt_ms", |arg| arg.help("The round trip to add between sites [default: 80]")))]
pub struct Args {
    /// What to run, in the format of docs/interface.md.
    workload: PathBuf,
    /// The folder for history.jsonl, report.json and report.html.
    #[arg(long)]
    out: PathBuf,
    /// Multiplies every rate.
    #[arg(long, default_value_t = 1.0)]
    rate_scale: f64,
    /// Multiplies every number of accounts.
    #[arg(long, default_value_t = 1.0)]
    account_scale: f64,
    /// Number the accounts from here, to get fresh ones on a fleet that has had a run.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..1 << 62))]
    first_account: u64,
    /// Keep the fleet in this folder. Otherwise it is deleted after the run.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Write the accounts and their past straight onto the disks of a new test fleet, which is far quicker.
    #[arg(long, conflicts_with_all = ["remote", "first_account", "chip"])]
    fill: bool,
    /// Give 99 in 100 people lean phones, which cost this machine far less and the fleet nearly the same.
    #[arg(long)]
    lean: bool,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    cores: Cores,
    #[command(flatten)]
    elsewhere: Elsewhere,
}

#[derive(clap::Args, Default)]
struct Cores {
    /// Pin each box to so many cores, or with 0.5 two boxes to one. The load gets the cores that are left.
    #[arg(long, value_name = "N")]
    box_cores: Option<f64>,
    /// The same for each gateway [default: 1, if boxes are pinned].
    #[arg(long, value_name = "N")]
    gateway_cores: Option<f64>,
}

#[derive(clap::Args)]
#[command(mut_arg("rtt_ms", |arg| arg.help("The round trip to add between sites [default: 80]")))]
#[command(mut_arg("programs", |arg| arg.help("Measure the build in this folder. Without --fill, its own `hushvault up` runs the fleet")))]
#[command(mut_arg("boxes_per_site", |arg| arg.default_value("1")))]
#[command(mut_arg("box_cores", |arg| arg.default_value("1")))]
pub struct Limit {
    /// Its accounts, the mix of its first phase, and that phase's rate to start from.
    workload: PathBuf,
    /// The folder for limit.json, history.jsonl, report.json and report.html.
    #[arg(long)]
    out: PathBuf,
    /// The bound on the p99 of recoveries, or of enrollments if the mix has no recoveries.
    #[arg(long, default_value_t = 240.0)]
    p99_ms: f64,
    /// How long each rate is measured.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=3600))]
    seconds: u16,
    /// Then offer these multiples of the limit, such as 1.4,3.
    #[arg(long, value_delimiter = ',')]
    times: Vec<f64>,
    /// Multiplies the rate to start from.
    #[arg(long, default_value_t = 1.0)]
    rate_scale: f64,
    /// Multiplies every number of accounts.
    #[arg(long, default_value_t = 1.0)]
    account_scale: f64,
    /// Write the accounts and their past straight onto the disks, which is far quicker.
    #[arg(long, conflicts_with = "chip")]
    fill: bool,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    cores: Cores,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A fleet that runs elsewhere")]
struct Elsewhere {
    /// Drive the running fleet of this folder. Its faults are yours to apply.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["dir", "sites", "boxes_per_site", "gateways_per_site", "rtt_ms", "map", "programs", "box_cores", "gateway_cores"])]
    remote: Option<PathBuf>,
    /// The site that this machine is in. Without it, it plays the clients of every site.
    #[arg(long, requires = "remote")]
    site: Option<usize>,
    /// This is machine I, from 0, of the N in its site.
    #[arg(long, value_name = "I/N", default_value = "0/1", requires = "remote")]
    part: String,
    /// Which of enroll, load and audit to run.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "enroll,load,audit",
        requires = "remote"
    )]
    steps: Vec<Step>,
    /// When the first phase starts, in Unix seconds. All machines of a run need the same.
    #[arg(long, value_name = "TIME", requires = "remote")]
    start_at: Option<u32>,
    /// Split the history by account into history-0.jsonl and so on, for N machines to check.
    #[arg(long, value_name = "N", requires = "remote", value_parser = clap::value_parser!(u16).range(1..=1000))]
    shards: Option<u16>,
}

#[derive(clap::Args)]
#[command(mut_arg("rtt_ms", |arg| arg.help("The round trip to add between sites [default: 80]")))]
#[command(mut_arg("gateways_per_site", |arg| arg.default_value("2")))]
pub struct Soak {
    /// The folder for workload.toml, history.jsonl, report.json and report.html.
    #[arg(long)]
    out: PathBuf,
    /// Decides the faults and the traffic.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many faults there are.
    #[arg(long, default_value_t = 1000)]
    faults: usize,
    /// The time over which they are spread. A calm of 30 s comes before it, and one after.
    #[arg(long, default_value_t = 600)]
    seconds: usize,
    /// The load, as a share of peak.
    #[arg(long, default_value_t = 0.05)]
    rate_scale: f64,
    /// The accounts, as a share of peak's five million. Far fewer leave the logs' memory to fill during the storm.
    #[arg(long, default_value_t = 0.1)]
    account_scale: f64,
    /// Only write workload.toml, for a fleet of this shape on other machines.
    #[arg(long)]
    plan_only: bool,
    #[command(flatten)]
    shape: Shape,
}

#[derive(clap::Args)]
pub struct Merge {
    /// The --out folders of the run's machines.
    #[arg(required = true)]
    parts: Vec<PathBuf>,
    /// The folder for history.jsonl, report.json and report.html.
    #[arg(long)]
    out: PathBuf,
    /// How far the machines' clocks may differ.
    #[arg(long, default_value_t = 0)]
    clock_slack_ms: u32,
    /// Merge the figures and check nothing, where the histories are too large to move.
    #[arg(long, conflicts_with = "clock_slack_ms")]
    timing_only: bool,
    /// Each folder holds a findings.json, from `check --json` on one shard of all the histories.
    #[arg(long, conflicts_with_all = ["clock_slack_ms", "timing_only"])]
    checked_apart: bool,
    /// The `faults` with their true times, the `reopenings` and the `crashes`, in JSON as report.json has them.
    #[arg(long, value_name = "FILE")]
    applied: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Fill {
    /// The workload whose accounts are to lie evenly spread among the fillers.
    workload: PathBuf,
    /// A folder from `lay-out`, whose fleet has never been opened.
    #[arg(long)]
    dir: PathBuf,
    /// How many accounts in all.
    #[arg(long)]
    accounts: u64,
    /// Multiplies the workload's number of accounts.
    #[arg(long, default_value_t = 1.0)]
    account_scale: f64,
    /// To save disk, give records only to this many of the newest accounts, the workload's among them.
    #[arg(long)]
    records: Option<u64>,
    /// The share of the fillers, from 0 to 1, that have made one wrong try.
    #[arg(long, default_value_t = 0.0)]
    mistyped: f64,
    /// The share of the fillers that are locked. Each spends ten of the fleet's allowance.
    #[arg(long, default_value_t = 0.0)]
    locked: f64,
    /// The share of the other fillers with records that have changed or reset their password.
    #[arg(long, default_value_t = 0.0)]
    changed: f64,
    /// The share of those that have been deleted.
    #[arg(long, default_value_t = 0.0)]
    deleted: f64,
    /// The share of the accounts in young segments, which is 0.26 of a billion in service. With any, a restart has a full chain to replay.
    #[arg(long, default_value_t = 0.0)]
    young: f64,
    /// To save more disk, give no past to this share of the accounts without records.
    #[arg(long, default_value_t = 0.0)]
    bare: f64,
    /// Write one copy of the accounts, and give each box hard links to it. Damage to one of those files is then damage to all.
    #[arg(long)]
    shared: bool,
    /// Choose passwords that cost `bench --lean` less, and the boxes the same. No earlier build knows them.
    #[arg(long)]
    lean: bool,
    /// Fill only these boxes' disks. With no number, only found the fleet, so that copies of the folder agree.
    #[arg(long, value_delimiter = ',', num_args = 0..=1)]
    boxes: Option<Vec<usize>>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    run_workload(args).map_err(|error| Workload::locate(error, &args.workload))
}

fn run_workload(args: &Args) -> Result<ExitCode> {
    let workload = Workload::read(&args.workload)?.scaled(args.rate_scale, args.account_scale)?;
    let bench = Bench {
        workload,
        out: args.out.clone(),
        first_account: args.first_account,
        lean: args.lean,
    };
    std::fs::create_dir_all(&args.out)
        .with_context(|| format!("cannot create {}", args.out.display()))?;
    let Elsewhere {
        remote,
        site,
        part,
        steps,
        start_at,
        shards,
    } = &args.elsewhere;
    let report = match remote {
        None => Some(run_local(
            &bench,
            &args.shape,
            &args.cores,
            args.dir.as_deref(),
            args.fill,
        )?),
        Some(dir) => bench.run_remote(&Remote {
            folder: Folder::at(dir)?,
            part: Part::parse(part, *site)?,
            steps: steps.clone(),
            start_unix_ms: start_at.map(|seconds| u64::from(seconds) * 1000),
            shards: *shards,
        })?,
    };
    let Some(report) = report else {
        println!(
            "This machine's record is in {}. `hushvault merge` checks and reports.",
            args.out.display()
        );
        return Ok(ExitCode::SUCCESS);
    };
    Ok(show(&report))
}

pub fn soak(args: &Soak) -> Result<ExitCode> {
    let Soak { out, shape, .. } = args;
    std::fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    let plan = Plan {
        seed: args.seed,
        faults: args.faults,
        seconds: args.seconds,
    };
    let workload = plan
        .workload(&shape.options(out)?.layout()?)?
        .scaled(args.rate_scale, args.account_scale)?;
    std::fs::write(out.join("workload.toml"), workload.to_toml()?)?;
    if args.plan_only {
        return Ok(ExitCode::SUCCESS);
    }
    Ok(show(&run_local(
        &Bench {
            workload,
            out: out.clone(),
            first_account: 0,
            lean: false,
        },
        shape,
        &Cores::default(),
        None,
        false,
    )?))
}

fn run_local(
    bench: &Bench,
    shape: &Shape,
    cores: &Cores,
    dir: Option<&Path>,
    fill: bool,
) -> Result<Report> {
    let scratch = tempfile::TempDir::with_prefix_in("fleet-", &bench.out)?;
    let options = options(shape, cores, dir.unwrap_or(scratch.path()))?;
    if fill {
        bench.fill(&options)?;
    }
    bench.run_local(options)
}

fn options(shape: &Shape, cores: &Cores, dir: &Path) -> Result<local::Options> {
    let mut options = shape.options(dir)?;
    options.rtt_ms.get_or_insert(Map::EVEN_MS);
    if cores.box_cores.or(cores.gateway_cores).is_some() {
        let [boxes, gateways] = [cores.box_cores, cores.gateway_cores].map(|it| it.unwrap_or(1.0));
        options.pins = Some(Pins::new(&options.layout()?, boxes, gateways)?);
    }
    Ok(options)
}

pub fn limit(args: &Limit) -> Result<ExitCode> {
    let out = &args.out;
    let find = || {
        let limit = bench::Limit {
            workload: Workload::read(&args.workload)?
                .scaled(args.rate_scale, args.account_scale)?,
            out: out.clone(),
            p99_ms: args.p99_ms,
            seconds: args.seconds.into(),
            multiples: args.times.clone(),
            fill: args.fill,
        };
        std::fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
        let scratch = tempfile::TempDir::with_prefix_in("fleet-", out)?;
        limit.run(&options(&args.shape, &args.cores, scratch.path())?)
    };
    let finding = find().map_err(|error| Workload::locate(error, &args.workload))?;
    println!("{finding}");
    Ok(
        match finding.limit.is_some() && finding.violations.is_empty() {
            true => ExitCode::SUCCESS,
            false => ExitCode::FAILURE,
        },
    )
}

pub fn merge(args: &Merge) -> Result<ExitCode> {
    let slack_us = u64::from(args.clock_slack_ms) * 1000;
    let histories = if args.timing_only {
        Histories::Skip
    } else if args.checked_apart {
        Histories::CheckedApart
    } else {
        Histories::Check { slack_us }
    };
    Ok(show(&bench::merge(
        &args.parts,
        &args.out,
        histories,
        args.applied.as_deref(),
    )?))
}

pub fn fill(args: Fill) -> Result<ExitCode> {
    let folder = Folder::at(&args.dir)?;
    let filling = Filling {
        workload: Workload::read(&args.workload)?.scaled(1.0, args.account_scale)?,
        accounts: args.accounts,
        records: args.records.unwrap_or(args.accounts),
        mistyped: args.mistyped,
        locked: args.locked,
        changed: args.changed,
        deleted: args.deleted,
        young: args.young,
        bare: args.bare,
        shared: args.shared,
        lean: args.lean,
        boxes: args
            .boxes
            .unwrap_or((0..folder.layout()?.boxes.len()).collect()),
    };
    filling.run(&folder).map(|()| ExitCode::SUCCESS)
}

fn show(report: &Report) -> ExitCode {
    println!("{report}");
    if report.found_violations() {
        ExitCode::FAILURE
    } else {
        ExitCode::SUCCESS
    }
}
