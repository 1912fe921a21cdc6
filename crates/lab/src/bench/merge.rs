//! From the folders of a run's parts to one history, checked, and one report.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hushvault_protocol::text;

use super::audit::Audit;
use super::faults::Aftermath;
use super::page::Page;
use super::part::Part;
use super::recorder::write_line;
use super::report::{Checked, Report};
use super::timing::Timing;
use super::{AUDIT, FINDINGS, HISTORY, TIMING};
use crate::history::Line;
use crate::{check, files};

/// What to do with the parts' histories.
#[derive(Clone, Copy, Debug)]
pub enum Histories {
    /// Join and check them. The machines' clocks differ by at most this much.
    Check {
        slack_us: u64,
    },
    /// Each part has checked one shard of every part's history, and holds what `check --json` found.
    CheckedApart,
    Skip,
}

/// A folder with a history but no timing, such as that of a separate enroll step, adds its history alone.
/// `applied` is a file that says what became of the faults, from whoever applied them.
pub fn merge(
    folders: &[PathBuf],
    out: &Path,
    histories: Histories,
    applied: Option<&Path>,
) -> Result<Report> {
    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    for folder in folders {
        let found = fs::canonicalize(folder)
            .with_context(|| format!("cannot open {}", folder.display()))?;
        ensure!(
            found != fs::canonicalize(out)?,
            "--out must not be one of the parts' folders"
        );
    }
    let mut timing = merge_timings(read_each(folders, TIMING)?)?;
    if let Some(path) = applied {
        let Aftermath {
            faults,
            reopenings,
            crashes,
        } = files::read(path)?;
        timing = Timing {
            faults,
            reopenings,
            crashes,
            ..timing
        };
    }
    let audits: Vec<Audit> = read_each(folders, AUDIT)?;
    if let Histories::Check { slack_us } = histories {
        let mut whole = BufWriter::new(File::create(out.join(HISTORY))?);
        write_line(&mut whole, &Line::Clock { slack_us })?;
        for path in folders.iter().map(|folder| folder.join(HISTORY)) {
            append(&path, &mut whole).with_context(|| {
                format!(
                    "cannot copy {}; without histories, use --timing-only",
                    path.display()
                )
            })?;
        }
        whole.flush()?;
    }
    let checked = match histories {
        Histories::Check { .. } => Some(check(out)?),
        Histories::CheckedApart => Some(add_findings(folders)?),
        Histories::Skip => None,
    };
    conclude(out, timing, audits.into_iter().reduce(Audit::plus), checked)
}

/// By lines, since a part may have a byte order mark, or lack its last newline.
fn append(part: &Path, whole: &mut impl Write) -> io::Result<()> {
    let mut lines = BufReader::new(File::open(part)?).split(b'\n');
    lines.try_for_each(|line| writeln!(whole, "{}", text::decode(&line?)?))
}

/// Checks the history in `out`.
pub fn check(out: &Path) -> Result<Checked> {
    let check::Findings {
        violations,
        calls,
        accounts,
        locked_accounts,
        ..
    } = check::file(&out.join(HISTORY))?;
    Ok(Checked {
        violations: violations.iter().map(ToString::to_string).collect(),
        calls,
        accounts,
        locked_accounts,
    })
}

/// A part without findings is an error, so that a lost shard cannot pass for a clean one.
fn add_findings(folders: &[PathBuf]) -> Result<Checked> {
    #[derive(serde::Deserialize)]
    struct Findings {
        violations: Vec<serde_json::Value>,
        calls: u64,
        accounts: u64,
        locked_accounts: u64,
    }
    let mut all = Checked::default();
    for folder in folders {
        let found: Findings = files::read(&folder.join(FINDINGS))?;
        all.violations.extend(
            found
                .violations
                .iter()
                .map(|one| format!("in {}: {one}", folder.display())),
        );
        all.calls += found.calls;
        all.accounts += found.accounts;
        all.locked_accounts += found.locked_accounts;
    }
    Ok(all)
}

/// Writes the reports into `out`.
pub fn conclude(
    out: &Path,
    timing: Timing,
    audit: Option<Audit>,
    checked: Option<Checked>,
) -> Result<Report> {
    let report = Report::new(timing, audit, checked);
    files::publish(&out.join("report.json"), &report)?;
    fs::write(out.join("report.html"), Page(&report).to_string())
        .context("cannot write report.html")?;
    Ok(report)
}

fn read_each<T: serde::de::DeserializeOwned>(folders: &[PathBuf], name: &str) -> Result<Vec<T>> {
    let paths = folders
        .iter()
        .map(|folder| folder.join(name))
        .filter(|path| path.exists());
    paths.map(|path| files::read(&path)).collect()
}

fn merge_timings(mut parts: Vec<Timing>) -> Result<Timing> {
    let names: Vec<Part> = parts.iter().map(|timing| timing.part).collect();
    let mut floors: Vec<f64> = parts.iter().map(|timing| timing.crypto_floor_us).collect();
    floors.sort_by(f64::total_cmp);
    let mut whole = parts
        .pop()
        .with_context(|| format!("no folder holds a {TIMING}; run the load step first"))?;
    for Timing {
        workload,
        conditions,
        part,
        seconds,
        ..
    } in &parts
    {
        let same = *workload == whole.workload && *conditions == whole.conditions;
        ensure!(
            same,
            "parts {part} and {} differ in workload, scale, accounts or start time",
            whole.part
        );
        whole
            .seconds
            .iter_mut()
            .zip(seconds)
            .for_each(|(sum, second)| *sum += second);
    }
    Part::complete(&names, whole.conditions.sites)?;
    Ok(Timing {
        part: Part::WHOLE,
        crypto_floor_us: floors[floors.len() / 2],
        ..whole
    })
}
