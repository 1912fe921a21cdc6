//! From the folders of a run's parts to one history, checked, and one report.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::audit::Audit;
use super::page::Page;
use super::part::Part;
use super::recorder::write_line;
use super::report::Report;
use super::timing::Timing;
use super::{AUDIT, HISTORY, TIMING};
use crate::history::Line;
use crate::{check, files};

/// What to do with the parts' histories.
#[derive(Clone, Copy, Debug)]
pub enum Histories {
    /// Join and check them. The machines' clocks differ by at most this much.
    Check {
        slack_us: u64,
    },
    Skip,
}

/// A folder with a history but no timing, such as that of a separate enroll step, adds its history alone.
pub fn merge(folders: &[PathBuf], out: &Path, histories: Histories) -> Result<Report> {
    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    for folder in folders {
        let found = fs::canonicalize(folder).with_context(|| format!("cannot open {}", folder.display()))?;
        ensure!(found != fs::canonicalize(out)?, "--out must not be one of the parts' folders");
    }
    let timing = merge_timings(read_each(folders, TIMING)?)?;
    let audits: Vec<Audit> = read_each(folders, AUDIT)?;
    if let Histories::Check { slack_us } = histories {
        let mut whole = File::create(out.join(HISTORY))?;
        write_line(&mut whole, &Line::Clock { slack_us })?;
        for path in folders.iter().map(|folder| folder.join(HISTORY)) {
            let copied = File::open(&path).and_then(|mut part| io::copy(&mut part, &mut whole));
            copied.with_context(|| {
                format!("cannot copy {}; without histories, use --timing-only", path.display())
            })?;
        }
    }
    conclude(
        out,
        timing,
        audits.into_iter().reduce(Audit::plus),
        matches!(histories, Histories::Check { .. }),
    )
}

/// Checks the history in `out`, if asked to, and writes the reports beside it.
pub fn conclude(out: &Path, timing: Timing, audit: Option<Audit>, check: bool) -> Result<Report> {
    let findings = check.then(|| check::file(&out.join(HISTORY))).transpose()?;
    let report = Report::new(timing, audit, findings);
    files::publish(&out.join("report.json"), &report)?;
    fs::write(out.join("report.html"), Page(&report).to_string()).context("cannot write report.html")?;
    Ok(report)
}

fn read_each<T: serde::de::DeserializeOwned>(folders: &[PathBuf], name: &str) -> Result<Vec<T>> {
    let paths = folders.iter().map(|folder| folder.join(name)).filter(|path| path.exists());
    paths.map(|path| files::read(&path)).collect()
}

fn merge_timings(mut parts: Vec<Timing>) -> Result<Timing> {
    let names: Vec<Part> = parts.iter().map(|timing| timing.part).collect();
    let mut floors: Vec<f64> = parts.iter().map(|timing| timing.crypto_floor_us).collect();
    floors.sort_by(f64::total_cmp);
    let mut whole =
        parts.pop().with_context(|| format!("no folder holds a {TIMING}; run the load step first"))?;
    for Timing { workload, conditions, part, seconds, .. } in &parts {
        let same = *workload == whole.workload && *conditions == whole.conditions;
        ensure!(same, "parts {part} and {} differ in workload, scale, accounts or start time", whole.part);
        whole.seconds.iter_mut().zip(seconds).for_each(|(sum, second)| *sum += second);
    }
    Part::complete(&names, whole.conditions.sites)?;
    Ok(Timing { part: Part::WHOLE, crypto_floor_us: floors[floors.len() / 2], ..whole })
}
