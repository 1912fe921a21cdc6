//! `report.html`: one file, with no script and nothing to fetch.

use std::fmt;

use hushvault_map::Map;

use super::chart::Chart;
use super::report::{Figures, PhaseReport, Point, Report};
use super::summary::ByCall;
use super::timing::Conditions;

pub struct Page<'a>(pub &'a Report);

fn escape(text: impl fmt::Display) -> String {
    text.to_string().replace('&', "&amp;").replace('<', "&lt;")
}

impl Page<'_> {
    fn line(
        &self,
        label: &str,
        value: impl Fn(&Point) -> Option<f64>,
    ) -> (String, Vec<Option<f64>>) {
        (label.to_owned(), self.0.series.iter().map(value).collect())
    }

    fn charts(&self) -> Vec<Chart<'_>> {
        let report = self.0;
        let waits = |title, lines| Chart {
            report,
            title,
            lines,
            logarithmic: true,
        };
        let linear = |title, lines| Chart {
            report,
            title,
            lines,
            logarithmic: false,
        };
        let count =
            |label, value: fn(&Point) -> u64| self.line(label, |point| Some(value(point) as f64));
        let site = |site| self.line(&format!("site {site}"), |point| point.site_p99_ms[site]);
        let overall = vec![
            self.line("recovery p99", |point| point.p99_ms),
            self.line("recovery p50", |point| point.p50_ms),
            self.line("enrollment p99", |point| point.enroll_p99_ms),
        ];
        let honest = vec![
            count("offered", |p| p.offered),
            count("served", |p| p.served),
            count("failed", |p| p.failed),
        ];
        let hostile = vec![
            count("offered", |p| p.hostile_offered),
            count("achieved", |p| p.hostile_achieved),
        ];
        let cores = vec![
            self.line("all boxes", |point| Some(point.box_cores)),
            self.line("all gateways", |point| Some(point.gateway_cores)),
        ];
        let mut charts = vec![
            waits("Wait, ms", overall),
            linear("Honest calls a second", honest),
            waits(
                "Recovery p99 by the client's site, ms",
                (0..report.conditions.sites).map(site).collect(),
            ),
            linear("Hostile requests a second", hostile),
            linear("CPU, cores", cores),
            linear(
                "The generator's own lag, ms",
                vec![self.line("p99", |point| point.lag_p99_ms)],
            ),
        ];
        charts.retain(|chart| {
            chart
                .lines
                .iter()
                .flat_map(|(_, line)| line)
                .flatten()
                .any(|value| *value > 0.0)
        });
        charts
    }

    fn heading(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report {
            violations,
            workload,
            crypto_floor_us,
            ..
        } = self.0;
        let Conditions {
            sites,
            boxes,
            gateways,
            rtt_ms,
            ..
        } = self.0.conditions;
        let delay = rtt_ms.map_or("driven over the network".into(), |ms| {
            match self.0.conditions.map.as_ref().map(Map::shortest_ms) {
                Some(least) if least < ms => format!("on one machine, {least} to {ms} ms apart"),
                _ => format!("on one machine, {ms} ms apart"),
            }
        });
        write!(
            f,
            "<h1>Hushvault benchmark</h1><p>{boxes} boxes and {gateways} gateways in {sites} sites, {delay}. "
        )?;
        write!(
            f,
            "{} accounts, seed {}. ",
            workload.accounts, workload.seed
        )?;
        writeln!(
            f,
            "Cryptography alone costs a box {crypto_floor_us} µs a try."
        )?;
        let class = if violations.as_ref().is_some_and(Vec::is_empty) {
            "good"
        } else {
            "bad"
        };
        writeln!(f, r#"<p class="{class}">{}<ul>"#, self.0.verdict())?;
        violations
            .iter()
            .flatten()
            .take(100)
            .try_for_each(|found| writeln!(f, "<li>{}", escape(found)))?;
        self.0
            .reopenings
            .iter()
            .try_for_each(|reopening| writeln!(f, "<li>{}", escape(reopening)))?;
        self.0
            .audit
            .iter()
            .try_for_each(|audit| writeln!(f, "<li>{audit}"))?;
        if self.0.faults.iter().any(|fault| fault.members.is_none()) {
            writeln!(
                f,
                "<li>Faults are marked at the workload's times. Applying them was left to the operator."
            )?;
        }
        writeln!(f, "</ul>")
    }
}

fn row(f: &mut fmt::Formatter<'_>, label: &str, figures: &Figures) -> fmt::Result {
    writeln!(
        f,
        "<tr><th>{label}<td>{}<td>{}<td>{}",
        figures.count,
        figures.failed,
        figures.waits().join("<td>")
    )
}

fn phase(f: &mut fmt::Formatter<'_>, phase: &PhaseReport, conditions: &Conditions) -> fmt::Result {
    writeln!(
        f,
        "<h2>{}, {} to {} s</h2>",
        escape(&phase.name),
        phase.start_s,
        phase.start_s + phase.seconds
    )?;
    writeln!(
        f,
        "<table><thead><tr><th><th>count<th>failed<th>p50<th>p99<th>p99.9<th>worst 10 s, p99<tbody>"
    )?;
    row(f, "<b>Recoveries</b>", &phase.recoveries)?;
    for (site, figures) in phase.sites.iter().enumerate() {
        row(f, &format!("&emsp;from site {site}"), figures)?;
    }
    row(f, "&emsp;of attacked accounts", &phase.attacked_owners)?;
    row(f, "<b>Enrollments</b>", &phase.enrollments)?;
    write!(f, "</table><table><thead>")?;
    for (at, cells) in ByCall(&phase.table, conditions).rows().iter().enumerate() {
        let (between, end) = if at == 0 {
            ("<th>", "<tbody>")
        } else {
            ("<td>", "")
        };
        writeln!(
            f,
            "<tr><th>{}{end}",
            Vec::from_iter(cells.iter().map(escape)).join(between)
        )?;
    }
    writeln!(f, "</table><dl>")?;
    phase
        .remarks()
        .iter()
        .try_for_each(|(label, remark)| writeln!(f, "<dt>{label}<dd>{}", escape(remark)))?;
    writeln!(f, "</dl>")
}

impl fmt::Display for Page<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            r#"<!doctype html><html lang="en"><meta charset="utf-8"><title>Hushvault benchmark</title>"#
        )?;
        writeln!(f, r#"<meta name="viewport" content="width=device-width">"#)?;
        writeln!(f, "<style>{}</style>", include_str!("page.css"))?;
        self.heading(f)?;
        self.0
            .phases
            .iter()
            .try_for_each(|report| phase(f, report, &self.0.conditions))?;
        writeln!(f, "<h2>Second by second</h2>")?;
        self.charts()
            .iter()
            .try_for_each(|chart| write!(f, "{chart}"))
    }
}
