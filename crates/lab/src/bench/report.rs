//! `report.json`: the figures of a run, from its merged timing. `docs/benchmarking.md` explains them.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::audit::Audit;
use super::calm::Calm;
use super::gaps::Gaps;
use super::soak::Soak;
use super::summary::{ByCall, Summary};
use super::table::Table;
use super::timing::{Conditions, Counts, DROPPED, FaultMark, Reopening, Second, Timing};
use super::waits::{Waits, worst_window_p99_ms};
use super::workload::{AttackKind, Phase, Workload};

#[derive(Debug, Serialize)]
pub struct Report {
    /// `None` if only the timing was merged: nothing was checked, which is not the same as nothing found.
    pub violations: Option<Vec<String>>,
    pub checked: Option<Checked>,
    pub crypto_floor_us: f64,
    pub phases: Vec<PhaseReport>,
    pub faults: Vec<FaultMark>,
    pub reopenings: Vec<Reopening>,
    pub audit: Option<Audit>,
    pub soak: Option<Soak>,
    pub conditions: Conditions,
    pub workload: Workload,
    pub series: Vec<Point>,
}

#[derive(Debug, Default, Serialize)]
pub struct Checked {
    /// The report lists these with its own.
    #[serde(skip)]
    pub violations: Vec<String>,
    pub calls: u64,
    pub accounts: u64,
    pub locked_accounts: u64,
}

#[derive(Debug, Serialize)]
pub struct PhaseReport {
    pub name: String,
    pub start_s: usize,
    pub seconds: usize,
    pub offered_per_s: f64,
    pub served_per_s: f64,
    #[serde(flatten)]
    pub gaps: Gaps,
    #[serde(flatten)]
    pub recoveries: Figures,
    pub enroll_p99_ms: Option<f64>,
    #[serde(flatten)]
    pub calm: Calm,
    pub box_cpu_us_per_try: Option<f64>,
    pub box_cores: f64,
    pub peak_box_memory_bytes: u64,
    pub gateway_cpu_us_per_try: Option<f64>,
    pub gateway_cores: f64,
    pub peak_gateway_memory_bytes: u64,
    pub spent: u64,
    pub returns: u64,
    #[serde(flatten)]
    pub table: Table,
    pub results: Counts,
    pub enrollments: Figures,
    pub sites: Vec<Figures>,
    pub attacked_owners: Figures,
    pub real_phones: Figures,
    pub told_no_majority: Figures,
    pub told_overload: Figures,
    pub hostile: Hostile,
    pub generator: Generator,
}

#[derive(Debug, Serialize)]
pub struct Figures {
    pub count: u64,
    pub failed: u64,
    pub failed_share: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub worst_window_p99_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Hostile {
    pub offered_per_s: f64,
    pub achieved_per_s: f64,
    pub fresh_opens_per_s: f64,
    pub connections_per_s: f64,
    pub results: BTreeMap<AttackKind, Counts>,
}

#[derive(Debug, Serialize)]
pub struct Generator {
    pub lag_p99_ms: Option<f64>,
    pub worst_second_lag_p99_ms: Option<f64>,
    pub lag_max_ms: Option<f64>,
    pub hostile_lag_p99_ms: Option<f64>,
    pub dropped_honest: u64,
    pub dropped_hostile: u64,
    pub waited_for_sockets: u64,
    pub cores: f64,
    pub cpu_us_per_try: f64,
}

/// One second of the run.
#[derive(Debug, Serialize)]
pub struct Point {
    pub second: usize,
    pub offered: u64,
    pub served: u64,
    pub recoveries: u64,
    pub failed: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub site_p99_ms: Vec<Option<f64>>,
    pub enroll_p99_ms: Option<f64>,
    pub hostile_offered: u64,
    pub hostile_achieved: u64,
    pub box_cores: f64,
    pub gateway_cores: f64,
    pub lag_p99_ms: Option<f64>,
    pub generator_cores: f64,
    pub datagrams: u64,
    pub connections: u64,
}

impl Report {
    pub fn new(timing: Timing, audit: Option<Audit>, checked: Option<Checked>) -> Self {
        let soak = timing.workload.soak.then(|| Soak::of(&timing));
        let Timing {
            workload,
            conditions,
            crypto_floor_us,
            seconds,
            faults,
            reopenings,
            crashes,
            ..
        } = timing;
        let unanswered = audit.iter().filter(|audit| audit.unanswered > 0);
        let unanswered = unanswered
            .map(|audit| format!("the audit got no answer on {} accounts", audit.unanswered));
        let in_history = checked
            .iter()
            .flat_map(|checked| &checked.violations)
            .cloned();
        let violations: Vec<_> = in_history
            .chain(crashes)
            .chain(unanswered)
            .chain(soak.iter().flat_map(Soak::violations))
            .collect();
        let violations = (checked.is_some() || !violations.is_empty()).then_some(violations);
        let sites = conditions.sites;
        let phases = workload.timeline().map(|(span, phase)| {
            let calm = Calm::of(&seconds, workload.phases[0].seconds, span.clone());
            let seconds = &seconds[span.clone()];
            let table = Table::new(&workload, &conditions, phase, &span, seconds);
            PhaseReport {
                calm,
                ..PhaseReport::new(phase, span.start, seconds, sites, table)
            }
        });
        let phases = phases.collect();
        let series = seconds
            .iter()
            .enumerate()
            .map(|(at, second)| Point::new(at, second, sites))
            .collect();
        Self {
            violations,
            checked,
            crypto_floor_us,
            phases,
            faults,
            reopenings,
            audit,
            soak,
            conditions,
            workload,
            series,
        }
    }

    pub fn found_violations(&self) -> bool {
        self.violations
            .as_ref()
            .is_some_and(|found| !found.is_empty())
    }

    pub fn verdict(&self) -> String {
        match &self.checked {
            _ if self.found_violations() => {
                "Violations were found. The figures do not count.".into()
            }
            None => "The answers were not checked: only the timing was merged.".into(),
            Some(Checked {
                calls,
                accounts,
                locked_accounts,
                ..
            }) => {
                format!(
                    "No violation in {calls} calls on {accounts} accounts, of which {locked_accounts} locked."
                )
            }
        }
    }
}

impl PhaseReport {
    fn new(phase: &Phase, start_s: usize, seconds: &[Second], sites: usize, table: Table) -> Self {
        let all: Second = seconds.iter().sum();
        let rate = |count: u64| count as f64 / seconds.len() as f64;
        let figures = |waits: &dyn Fn(&Second) -> Waits| {
            Figures::new(&Vec::from_iter(seconds.iter().map(waits)))
        };
        let per_try = |cpu_us: u64| {
            (all.served > 0 && cpu_us > 0).then(|| (cpu_us as f64 / all.served as f64).round())
        };
        let lags = seconds
            .iter()
            .filter_map(|second| second.lag.percentile_ms(990));
        let enrollments = figures(&|second| second.enrollments.clone());
        Self {
            name: phase.name.clone(),
            start_s,
            seconds: phase.seconds,
            offered_per_s: rate(all.honest.total()),
            served_per_s: rate(all.served),
            gaps: Gaps::of(seconds),
            recoveries: figures(&Second::all_recoveries),
            enroll_p99_ms: enrollments.p99_ms,
            calm: Calm::default(),
            box_cpu_us_per_try: per_try(all.box_cpu_us),
            box_cores: rate(all.box_cpu_us) / 1e6,
            peak_box_memory_bytes: all.box_memory,
            gateway_cpu_us_per_try: per_try(all.gateway_cpu_us),
            gateway_cores: rate(all.gateway_cpu_us) / 1e6,
            peak_gateway_memory_bytes: all.gateway_memory,
            spent: all.spent,
            returns: all.returns,
            table,
            enrollments,
            sites: (0..sites)
                .map(|site| figures(&|second| second.recoveries_from(site)))
                .collect(),
            attacked_owners: figures(&|second| second.attacked.clone()),
            real_phones: figures(&|second| second.real_phones.clone()),
            told_no_majority: figures(&|second| second.told_no_majority.clone()),
            told_overload: figures(&|second| second.told_overload.clone()),
            generator: Generator {
                lag_p99_ms: all.lag.percentile_ms(990),
                worst_second_lag_p99_ms: lags.reduce(f64::max),
                hostile_lag_p99_ms: all.hostile_lag.percentile_ms(990),
                lag_max_ms: all.lag.percentile_ms(1000),
                dropped_honest: all.honest.get(DROPPED),
                dropped_hostile: all.hostile.values().map(|counts| counts.get(DROPPED)).sum(),
                waited_for_sockets: all.waited_for_sockets,
                cores: rate(all.generator_cpu_us) / 1e6,
                cpu_us_per_try: (all.generator_cpu_us as f64 / all.honest.total().max(1) as f64)
                    .round(),
            },
            hostile: Hostile {
                offered_per_s: rate(all.hostile.values().map(Counts::total).sum()),
                achieved_per_s: rate(all.hostile_achieved),
                fresh_opens_per_s: rate(all.hostile_opens),
                connections_per_s: rate(all.hostile_connections),
                results: all.hostile,
            },
            results: all.honest,
        }
    }
}

impl Figures {
    pub fn new(seconds: &[Waits]) -> Self {
        let all: Waits = seconds.iter().sum();
        Self {
            count: all.count(),
            failed: all.failed,
            failed_share: all.failed as f64 / all.count().max(1) as f64,
            p50_ms: all.percentile_ms(500),
            p99_ms: all.percentile_ms(990),
            p999_ms: all.percentile_ms(999),
            worst_window_p99_ms: worst_window_p99_ms(seconds),
        }
    }

    /// p50, p99, p99.9 and the worst window's p99, for people to read.
    pub fn waits(&self) -> [String; 4] {
        let missing = if self.count == 0 { "-" } else { "failure" };
        [
            self.p50_ms,
            self.p99_ms,
            self.p999_ms,
            self.worst_window_p99_ms,
        ]
        .map(|ms| ms.map_or(missing.into(), |ms| format!("{ms} ms")))
    }
}

impl Point {
    fn new(at: usize, second: &Second, sites: usize) -> Self {
        let recoveries = second.all_recoveries();
        Self {
            second: at,
            offered: second.honest.total(),
            served: second.served,
            recoveries: recoveries.count(),
            failed: recoveries.failed,
            p50_ms: recoveries.percentile_ms(500),
            p99_ms: recoveries.percentile_ms(990),
            site_p99_ms: (0..sites)
                .map(|site| second.recoveries_from(site).percentile_ms(990))
                .collect(),
            enroll_p99_ms: second.enrollments.percentile_ms(990),
            hostile_offered: second.hostile.values().map(Counts::total).sum(),
            hostile_achieved: second.hostile_achieved,
            box_cores: second.box_cpu_us as f64 / 1e6,
            gateway_cores: second.gateway_cpu_us as f64 / 1e6,
            lag_p99_ms: second.lag.percentile_ms(990),
            generator_cores: second.generator_cpu_us as f64 / 1e6,
            datagrams: second.datagrams,
            connections: second.connections,
        }
    }
}

impl PhaseReport {
    /// What is not a wait, as labelled lines for the terminal and the page.
    pub fn remarks(&self) -> Vec<(String, String)> {
        let Self {
            offered_per_s,
            served_per_s,
            spent,
            results,
            hostile,
            generator,
            ..
        } = self;
        let usage = |us: Option<f64>, cores: f64, bytes: u64| {
            let cpu = us.map_or(String::new(), |us| format!("{us} µs of CPU a try, "));
            format!("{cpu}{cores:.1} cores, {} MiB in the largest", bytes >> 20)
        };
        let Generator {
            dropped_honest,
            dropped_hostile,
            waited_for_sockets,
            cores,
            cpu_us_per_try,
            ..
        } = generator;
        let [lag, most] = [generator.lag_p99_ms, generator.lag_max_ms].map(|ms| ms.unwrap_or(0.0));
        let mut remarks = vec![
            (
                "honest".into(),
                format!("{offered_per_s:.0}/s offered, {served_per_s:.0}/s served: {results}"),
            ),
            (
                "left out".into(),
                format!("{spent} recoveries on spent accounts"),
            ),
            (
                "boxes".into(),
                usage(
                    self.box_cpu_us_per_try,
                    self.box_cores,
                    self.peak_box_memory_bytes,
                ),
            ),
            (
                "gateways".into(),
                usage(
                    self.gateway_cpu_us_per_try,
                    self.gateway_cores,
                    self.peak_gateway_memory_bytes,
                ),
            ),
            (
                "generator".into(),
                format!(
                    "{cpu_us_per_try} µs of CPU a try, {cores:.1} cores, lag p99 {lag} ms and at most {most} ms, \
                     dropped {dropped_honest} honest and {dropped_hostile} hostile, waited for {waited_for_sockets} sockets"
                ),
            ),
        ];
        if let Figures {
            count: count @ 1..,
            failed,
            ..
        } = self.real_phones
        {
            let [p50, p99, ..] = self.real_phones.waits();
            remarks.push((
                "real phones".into(),
                format!("p50 {p50}, p99 {p99}; {failed} of {count} failed. The others were lean"),
            ));
        }
        if let Some(seconds @ 1..) = self.calm.calm_after_s {
            remarks.push(("calm".into(), format!("after {seconds} s")));
        }
        if self.returns > 0 {
            remarks.push((
                "returns".into(),
                format!("{} people came again after a pause", self.returns),
            ));
        }
        for (label, told) in [
            ("no majority", &self.told_no_majority),
            ("overload", &self.told_overload),
        ] {
            if let Figures {
                count,
                p99_ms: Some(ms),
                ..
            } = told
            {
                remarks.push((
                    label.into(),
                    format!("{count} apps were told so, 99% within {ms} ms"),
                ));
            }
        }
        if !hostile.results.is_empty() {
            let Hostile {
                offered_per_s,
                achieved_per_s,
                fresh_opens_per_s,
                ..
            } = hostile;
            remarks.push((
                "hostile".into(),
                format!("{offered_per_s:.0}/s offered, {achieved_per_s:.0}/s sent, {fresh_opens_per_s:.0}/s of them fresh opens"),
            ));
            remarks.extend(
                hostile
                    .results
                    .iter()
                    .map(|(kind, counts)| (kind.to_string(), counts.to_string())),
            );
        }
        remarks
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            &Vec::from_iter(self.0.iter().map(|(name, count)| format!("{count} {name}")))
                .join(", "),
        )
    }
}

impl fmt::Display for Reopening {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Reopening asked at {:.1} s, ", self.asked_s)?;
        match &self.reason {
            None => write!(f, "granted at {:.1} s.", self.answered_s),
            Some(reason) => write!(f, "refused: {reason}"),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for phase in &self.phases {
            writeln!(f, "{}, {} s", phase.name, phase.seconds)?;
            for (label, figures) in [
                ("recoveries", &phase.recoveries),
                ("enrollments", &phase.enrollments),
            ] {
                let ([p50, p99, p999, worst], Figures { count, failed, .. }) =
                    (figures.waits(), figures);
                let waits = format!("p50 {p50}, p99 {p99}, p99.9 {p999}, worst window p99 {worst}");
                writeln!(f, "  {label:12}{waits}; {failed} of {count} failed")?;
            }
            phase
                .remarks()
                .iter()
                .try_for_each(|(label, remark)| writeln!(f, "  {label:12}{remark}"))?;
            write!(f, "{}", ByCall(&phase.table, &self.conditions))?;
        }
        writeln!(f, "\n{}\n", Summary(&self.phases))?;
        writeln!(f, "Cryptography alone: {} µs a try.", self.crypto_floor_us)?;
        self.reopenings
            .iter()
            .try_for_each(|reopening| writeln!(f, "{reopening}"))?;
        self.audit
            .iter()
            .try_for_each(|audit| writeln!(f, "{audit}"))?;
        self.soak.iter().try_for_each(|soak| write!(f, "{soak}"))?;
        self.violations
            .iter()
            .flatten()
            .take(10)
            .try_for_each(|violation| writeln!(f, "  {violation}"))?;
        f.write_str(&self.verdict())
    }
}
