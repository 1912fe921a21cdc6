//! One line for each phase, to end a run's output with.

use std::fmt;

use super::report::{Figures, PhaseReport};

pub struct Summary<'a>(pub &'a [PhaseReport]);

const LEGEND: &str = "Waits are in ms. `worst`, the sites and `owners` (of attacked accounts) are p99 in the worst 10 s. \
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
            .collect();
        for row in &rows {
            for (at, cell) in row.iter().enumerate() {
                let width = rows
                    .iter()
                    .map(|row| row[at].chars().count())
                    .max()
                    .unwrap_or(0);
                if at == 0 {
                    write!(f, "{cell:width$}")?
                } else {
                    write!(f, "  {cell:>width$}")?
                }
            }
            writeln!(f)?;
        }
        f.write_str(LEGEND)
    }
}
