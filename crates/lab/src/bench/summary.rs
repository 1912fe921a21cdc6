//! Tables for the terminal: each phase's waits, and one line for each phase to end a run's output with.

use std::fmt;

use super::report::{Figures, PhaseReport};
use super::table::{Row, Table};
use super::timing::{Conditions, Kind};

/// A row for each kind of call, and a column for each site.
pub struct ByCall<'a>(pub &'a Table, pub &'a Conditions);

pub struct Summary<'a>(pub &'a [PhaseReport]);

const LEGEND: &str = "Waits are in ms. `worst`, the sites, `owners` (of attacked accounts), `wrong` and `enroll` are p99 in the worst 10 s. \
    CPU is in µs a try.\n`lag` is the generator's p99 in its worst second; more than a few ms means that it fell behind.";

fn wait(figures: &Figures, ms: Option<f64>) -> String {
    ms.map_or(if figures.count == 0 { "-" } else { "fail" }.into(), |ms| {
        format!("{ms:.0}")
    })
}

fn worst(figures: &Figures) -> String {
    wait(figures, figures.worst_window_p99_ms)
}

fn columns(phase: &PhaseReport) -> Vec<(String, String)> {
    let PhaseReport {
        recoveries,
        generator,
        ..
    } = phase;
    let whole = |value: Option<f64>| value.map_or("-".into(), |value| format!("{value:.0}"));
    let worst_of = |call| {
        let row = phase.table.waits.iter().find(|row| row.call == call);
        row.map_or("-".into(), |row| worst(&row.all))
    };
    let waits = [
        ("phase", phase.name.clone()),
        ("served/s", whole(Some(phase.served_per_s))),
        ("hostile/s", whole(Some(phase.hostile.achieved_per_s))),
        ("p50", wait(recoveries, recoveries.p50_ms)),
        ("worst", worst(recoveries)),
    ];
    let costs = [
        ("owners", worst(&phase.attacked_owners)),
        (
            "failed",
            (recoveries.failed + phase.enrollments.failed).to_string(),
        ),
        ("box CPU", whole(phase.box_cpu_us_per_try)),
        ("gw CPU", whole(phase.gateway_cpu_us_per_try)),
        ("lag", whole(generator.worst_second_lag_p99_ms)),
        ("dropped", generator.dropped_honest.to_string()),
        ("wrong", worst_of(Kind::Wrong)),
        ("enroll", worst_of(Kind::Enroll)),
    ];
    let sites = phase
        .sites
        .iter()
        .enumerate()
        .map(|(site, figures)| (format!("s{site}"), worst(figures)));
    let named = |(name, value): (&str, String)| (name.to_owned(), value);
    waits
        .into_iter()
        .map(named)
        .chain(sites)
        .chain(costs.map(named))
        .collect()
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let phases: Vec<(Vec<_>, Vec<_>)> = self
            .0
            .iter()
            .map(|phase| columns(phase).into_iter().unzip())
            .collect();
        let heading = phases.first().map(|(names, _)| names);
        let rows: Vec<_> = heading
            .into_iter()
            .chain(phases.iter().map(|(_, values)| values))
            .cloned()
            .collect();
        align(f, "", &rows)?;
        f.write_str(LEGEND)
    }
}

impl ByCall<'_> {
    /// The first is the heading.
    pub fn rows(&self) -> Vec<Vec<String>> {
        let Self(table, conditions) = self;
        let cell = |figures: &Figures| match figures.count {
            0 => "-".into(),
            _ => format!(
                "{}/{}",
                wait(figures, figures.p50_ms),
                wait(figures, figures.p99_ms)
            ),
        };
        let row = |Row { call, all, sites }: &Row| {
            let start = [
                call.to_string(),
                all.count.to_string(),
                all.failed.to_string(),
                cell(all),
            ];
            start.into_iter().chain(sites.iter().map(cell)).collect()
        };
        let limits = table
            .limits_ms
            .iter()
            .map(|ms| ms.map_or("-".into(), |ms| ms.to_string()));
        let heading = ["p50/p99, ms", "count", "failed", "all"].map(String::from);
        let limit = ["the map's limit", "", "", ""].map(String::from);
        let first = [
            heading.into_iter().chain(conditions.site_names()).collect(),
            limit.into_iter().chain(limits).collect(),
        ];
        first
            .into_iter()
            .chain(table.waits.iter().map(row))
            .collect()
    }
}

impl fmt::Display for ByCall<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        align(f, "  ", &self.rows())
    }
}

fn align(f: &mut fmt::Formatter<'_>, indent: &str, rows: &[Vec<String>]) -> fmt::Result {
    for row in rows {
        for (at, cell) in row.iter().enumerate() {
            let width = rows
                .iter()
                .map(|row| row[at].chars().count())
                .max()
                .unwrap_or(0);
            if at == 0 {
                write!(f, "{indent}{cell:width$}")?
            } else {
                write!(f, "  {cell:>width$}")?
            }
        }
        writeln!(f)?;
    }
    Ok(())
}
