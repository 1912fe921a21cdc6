//! Runs a workload against a fleet, records every answer, checks the record and reports the waits.
//!
//! A run has three steps: [`enroll`], [`load`] and [`audit`]. `docs/benchmarking.md` is the manual.

mod audit;
mod calm;
mod chart;
mod driver;
mod enroll;
mod faults;
mod fill;
mod floor;
mod gaps;
mod honest;
mod hostile;
mod lean;
mod limit;
mod load;
mod merge;
mod page;
mod part;
mod past;
mod people;
mod recorder;
mod report;
mod schedule;
mod soak;
mod sockets;
mod summary;
mod table;
mod target;
mod timing;
mod usage;
mod waits;
mod workload;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result, ensure};
use hushvault_client::Client;
use hushvault_kernel::formats::AFTER_0_3_0;
use tokio::runtime::Runtime;

use self::audit::Audit;
use self::driver::{Driver, clients, runtime};
use self::fill::Filled;
pub use self::fill::Filling;
pub use self::limit::{Finding, Limit};
use self::load::Load;
pub use self::merge::{Histories, merge};
pub use self::part::Part;
use self::people::People;
use self::recorder::Recorder;
pub use self::report::Report;
pub use self::soak::Plan;
use self::sockets::Sockets;
use self::timing::Timing;
pub use self::workload::Workload;
use crate::folder::Folder;
use crate::local::{self, LocalFleet};
use crate::{files, machine};

const HISTORY: &str = "history.jsonl";
const TIMING: &str = "timing.json";
const AUDIT: &str = "audit.json";
const FINDINGS: &str = "findings.json";

/// Beyond this, the calls that hold the sockets would take too much memory.
const MOST_SOCKETS: usize = 100_000;

/// The runner's own files are counted generously, so a small run may work where they seem to leave none.
const FEWEST_SOCKETS: usize = 64;

pub struct Bench {
    pub workload: Workload,
    /// A folder that exists.
    pub out: PathBuf,
    /// Added to every account's number, so that a later run on the same fleet gets fresh accounts.
    pub first_account: u64,
    /// Most honest people have lean phones.
    // A try then costs the generator about a third of the CPU. It is off because the calls are prepared in memory, and a lean
    // phone is not told when nothing listens on a port. Turn it on to load boxes fully. See journal/a-lean-generator.md.
    pub lean: bool,
}

/// One load machine's task, against a fleet that is already running.
pub struct Remote {
    pub folder: Folder,
    pub part: Part,
    pub steps: Vec<Step>,
    pub start_unix_ms: Option<u64>,
    /// Splits the history by account into this many files, so that as many machines can check it.
    pub shards: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Step {
    Enroll,
    Load,
    Audit,
}

impl Bench {
    /// Lays out a new local fleet with the workload's accounts on its disks, so that the run need not enroll them.
    pub fn fill(&self, options: &local::Options) -> Result<()> {
        let (folder, layout) = (Folder::at(&options.dir)?, options.layout()?);
        self.workload.fits(&layout)?;
        options.lay_out(&folder, &layout)?;
        let filling = Filling {
            workload: self.workload.clone(),
            accounts: self.workload.accounts,
            records: self.workload.accounts,
            mistyped: 0.0,
            locked: 0.0,
            changed: 0.0,
            deleted: 0.0,
            young: 0.0,
            bare: 0.0,
            shared: false,
            lean: self.lean,
            boxes: (0..layout.boxes.len()).collect(),
        };
        filling.run(&folder)
    }

    /// Starts a fleet on this machine, runs the whole workload with its faults, and stops the fleet.
    pub fn run_local(&self, options: local::Options) -> Result<Report> {
        self.workload.fits(&options.layout()?)?;
        let cuttable = self.workload.faults().any(|fault| fault.needs_relay());
        let hosts = self.workload.faults().map(|fault| fault.hosts());
        let hosts = hosts.max().unwrap_or(local::Hosts::Sound);
        let threads = match &options.pins {
            Some(pins) => machine::confine_to(&pins.rest).map(|()| pins.rest.len())?,
            // So that the generator cannot starve the boxes.
            None => machine::cores().div_ceil(2),
        };
        let runtime = runtime("honest", threads, 0)?;
        let fleet = runtime.block_on(LocalFleet::start(&local::Options {
            cuttable,
            hosts,
            ..options
        }))?;
        fs::create_dir_all(self.out.join("logs"))
            .with_context(|| format!("cannot create {}", self.out.display()))?;
        fs::write(self.out.join(HISTORY), "")?;

        let driver = self.driver(fleet.folder(), Part::WHOLE, None, Some(&fleet))?;
        let ran = self.local_steps(&driver, &fleet, &runtime);
        driver.history.finish()?;
        for one in fleet.servers() {
            let prefix = if one.member.is_box() { "" } else { "gateway-" };
            fs::write(
                self.out.join(format!("logs/{prefix}{}.log", one.number)),
                one.log(),
            )?;
        }
        drop(fleet);
        let (timing, audit) = ran?;
        merge::conclude(&self.out, timing, audit, Some(merge::check(&self.out)?))
    }

    fn local_steps(
        &self,
        driver: &Arc<Driver>,
        fleet: &LocalFleet,
        runtime: &Runtime,
    ) -> Result<(Timing, Option<Audit>)> {
        runtime.block_on(enroll::run(driver))?;
        let timing = self.load(driver, Some(fleet), None, runtime)?;
        let closed = timing
            .reopenings
            .last()
            .is_some_and(|reopening| !reopening.granted);
        let audit = (!closed)
            .then(|| runtime.block_on(audit::run(driver, &timing)))
            .transpose()?;
        Ok((timing, audit))
    }

    /// Adds to the history in `out`. Only a part that is the whole run, with all steps, can give a report.
    pub fn run_remote(&self, remote: &Remote) -> Result<Option<Report>> {
        let alone = remote.part == Part::WHOLE;
        let timed = alone || remote.start_unix_ms.is_some() || !remote.steps.contains(&Step::Load);
        ensure!(
            timed,
            "the machines of one run need a common --start-at for the load step"
        );
        let driver = self.driver(&remote.folder, remote.part, remote.shards, None)?;
        let ran = self.remote_steps(&driver, remote);
        driver.history.finish()?;
        ran?;
        let whole = [Step::Enroll, Step::Load, Step::Audit]
            .iter()
            .all(|step| remote.steps.contains(step));
        if !(whole && alone && remote.shards.is_none()) {
            return Ok(None);
        }
        let (timing, audit) = (
            files::read(&self.out.join(TIMING))?,
            files::read(&self.out.join(AUDIT))?,
        );
        merge::conclude(
            &self.out,
            timing,
            Some(audit),
            Some(merge::check(&self.out)?),
        )
        .map(Some)
    }

    fn remote_steps(&self, driver: &Arc<Driver>, remote: &Remote) -> Result<()> {
        let runtime = runtime("honest", machine::cores(), 0)?;
        if remote.steps.contains(&Step::Enroll) {
            runtime.block_on(enroll::run(driver))?;
        }
        if remote.steps.contains(&Step::Load) {
            remove_stale(&self.out.join(AUDIT))?;
            let timing = self.load(driver, None, remote.start_unix_ms, &runtime)?;
            fs::write(self.out.join(TIMING), serde_json::to_vec(&timing)?)?;
        }
        if remote.steps.contains(&Step::Audit) {
            let timing: Timing = files::read(&self.out.join(TIMING))
                .context("the audit needs the load step's --out")?;
            let same = (
                &timing.workload,
                timing.part,
                timing.conditions.first_account,
            ) == (&self.workload, remote.part, self.first_account);
            ensure!(
                same,
                "the audit needs the same workload, scales, part and accounts as the load step"
            );
            files::publish(
                &self.out.join(AUDIT),
                &runtime.block_on(audit::run(driver, &timing))?,
            )?;
        }
        Ok(())
    }

    fn load(
        &self,
        driver: &Arc<Driver>,
        fleet: Option<&LocalFleet>,
        start_unix_ms: Option<u64>,
        runtime: &Runtime,
    ) -> Result<Timing> {
        let first_account = self.first_account;
        Load {
            driver,
            fleet,
            runtime: runtime.handle(),
            first_account,
            start_unix_ms,
        }
        .run()
    }

    fn driver(
        &self,
        folder: &Folder,
        part: Part,
        shards: Option<u16>,
        fleet: Option<&LocalFleet>,
    ) -> Result<Arc<Driver>> {
        let layout = folder.layout()?;
        let files = machine::most_open_files().min(MOST_SOCKETS);
        let relayed = fleet.map_or(0, LocalFleet::relayed_sockets);
        let own_files =
            relayed + usize::from(shards.unwrap_or(1)) + 100 + 4 * layout.members().count();
        let most_sockets = files.saturating_sub(own_files).max(FEWEST_SOCKETS);
        let sockets = Sockets::new(most_sockets);
        let file = folder.fleet_file()?;
        let clients = clients(&self.workload, &layout, sockets.clone(), |transport| {
            Client::allowing_test_fleets(file.clone(), transport)
        })?;
        let histories = match shards {
            None => vec![self.out.join(HISTORY)],
            Some(count) => (0..count.max(1))
                .map(|shard| self.out.join(format!("history-{shard}.jsonl")))
                .collect(),
        };
        let sites = layout.sites();
        self.workload.fits(&layout)?;
        ensure!(
            part.sites(sites).end <= sites,
            "--site must be from 0 to {}",
            sites - 1
        );
        Ok(Arc::new(Driver {
            workload: self.workload.clone(),
            part,
            people: People::new(&self.workload, self.first_account, sites)
                .with_short_passwords(Filled::is_lean(folder)),
            sockets,
            most_sockets,
            filled: Filled::covers(folder, &self.workload, self.first_account),
            layout,
            clients,
            tokens: folder.account_service()?,
            stolen_key: folder.spare_gateway_key().into(),
            history: Recorder::append_to(&histories)?.into(),
            lean: self.lean,
            has_own_cores: fleet.is_some_and(LocalFleet::is_pinned),
            anchors: knows_anchors(folder)?,
        }))
    }
}

/// Whether no box that answers is of release 0.3.0 or earlier.
fn knows_anchors(folder: &Folder) -> Result<bool> {
    let reports = runtime("asking", 1, 0)?.block_on(folder.admins()?.signed_reports(None));
    Ok(reports.iter().all(|(_, report)| {
        (report.program.iter()).any(|it| it.known.formats.includes(AFTER_0_3_0))
    }))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn remove_stale(path: &Path) -> Result<()> {
    if path.exists() {
        Ok(fs::remove_file(path)?)
    } else {
        Ok(())
    }
}
