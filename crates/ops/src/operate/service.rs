//! What phones get from a fleet: its gateways, its waits, and the likely cause of a long one.
//!
//! Hosts can falsify these figures, so they only guide a person. No restart or order rests on them.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hushvault_client::Client;
use itertools::Itertools;
use serde::Serialize;

use crate::admin::{Admin, printable};

/// A box is watched for this many pauses.
const PAUSES: usize = 4;
const PAUSE: Duration = Duration::from_millis(125);
/// A gateway dials a box that has just started well within this.
const LINK_PATIENCE: Duration = Duration::from_secs(3);

/// From these on, a figure is named as a cause. In milliseconds.
const SLOW_ANSWER: f64 = 100.0;
const SLOW_QUEUE: f64 = 20.0;
const SLOW_SYNC: f64 = 5.0;
/// By how much a commit may outlast its box's longest round trip.
const SLOW_COMMIT: f64 = 100.0;

#[derive(Serialize)]
pub struct Service {
    pub gateways: Vec<GatewayStanding>,
    /// Of the boxes that gave their metrics, by seat.
    pub waits: BTreeMap<usize, Waits>,
}

#[derive(Serialize)]
pub struct GatewayStanding {
    pub url: String,
    /// Why it gave this machine no answer over HTTPS.
    pub failure: Option<String>,
}

/// One box's, while it was watched. A time is a mean, and is missing if there was nothing to time.
#[derive(Clone, Default, Serialize)]
pub struct Waits {
    pub gateway_links: f64,
    pub calls_per_s: f64,
    /// Calls with nothing against them, which it turned away.
    pub shed_per_s: f64,
    pub call_ms: Option<f64>,
    pub queue_ms: Option<f64>,
    pub commit_ms: Option<f64>,
    /// On the slower volume.
    pub sync_ms: Option<f64>,
    /// To the farthest box.
    pub round_trip_ms: Option<f64>,
    /// Its admin port's slowest answer less its quickest, so that its distance does not count.
    pub hesitation_ms: f64,
}

impl Service {
    pub async fn watch(phone: &Client, admins: &[Admin]) -> Self {
        let visits = phone.visit_gateways().map(|(url, visit)| async {
            let failure = visit.await.err().map(|it| printable(&it.to_string()));
            GatewayStanding { url, failure }
        });
        let all_waits = async || {
            let waits = join_all(admins.iter().map(Waits::watch)).await.into_iter();
            BTreeMap::from_iter(waits.enumerate().filter_map(|(seat, it)| Some((seat, it?))))
        };
        let (gateways, waits) = tokio::join!(join_all(visits), all_waits());
        let (mut service, began) = (Self { gateways, waits }, Instant::now());
        while service.answering() > 0 && service.lacks_links() && began.elapsed() < LINK_PATIENCE {
            service.waits = all_waits().await;
        }
        service
    }

    pub fn reaches_phones(&self) -> bool {
        self.answering() > 0 && !self.lacks_links()
    }

    pub fn slow_seats(&self) -> Vec<usize> {
        let slow = self.waits.iter().filter(|(_, it)| it.is_slow());
        slow.map(|(seat, _)| *seat).collect()
    }

    fn answering(&self) -> usize {
        (self.gateways.iter().filter(|it| it.failure.is_none())).count()
    }

    fn lacks_links(&self) -> bool {
        !self.waits.is_empty() && self.waits.values().all(|it| it.gateway_links == 0.0)
    }

    /// The gravest first.
    pub fn causes(&self) -> Vec<String> {
        let mut causes = Vec::from_iter(match (self.answering(), self.lacks_links()) {
            (0, true) => Some("no gateway answers, so nobody can call. Start them"),
            (0, false) => Some(
                "no gateway answers this machine. Check them, their load, their certificate, and that the fleet file is the latest",
            ),
            (_, true) => Some(
                "no gateway has a link to a box, so nobody can call. Check `gateways` in the boxes' config, and the firewall",
            ),
            (some, _) if some < self.gateways.len() => {
                Some("some gateways do not answer, so their phones go to others")
            }
            _ => None,
        }.map(String::from));
        let mut name = |words: &str, holds: fn(&Waits) -> bool| {
            let mut seats = self.waits.iter().filter(|(_, it)| holds(it)).map(|it| it.0);
            match seats.join(", ") {
                none if none.is_empty() => {}
                seats => causes.push(format!("at seats {seats}, {words}")),
            }
        };
        name(
            "calls are turned away. That is a flood, or too many people",
            |it| it.shed_per_s > 0.0,
        );
        name(
            "the box is slow. It is short of CPU, is being paused, or loses packets",
            Waits::is_slow,
        );
        name(
            "syncs take over 5 ms. See \"Slow syncs\" in the runbook",
            |it| it.sync_ms > Some(SLOW_SYNC),
        );
        name(
            "commits take far longer than a round trip. Look for slow peers, or lost packets",
            |it| it.commit_ms > Some(it.round_trip_ms.unwrap_or_default() + SLOW_COMMIT),
        );
        causes
    }
}

impl Waits {
    fn is_slow(&self) -> bool {
        self.hesitation_ms > SLOW_ANSWER || self.queue_ms > Some(SLOW_QUEUE)
    }

    async fn watch(admin: &Admin) -> Option<Self> {
        let before = Metrics::of(admin).await?;
        let (began, mut answers) = (Instant::now(), Vec::new());
        for _ in 0..PAUSES {
            tokio::time::sleep(PAUSE).await;
            // The second finds the box awake.
            for _ in 0..2 {
                let asked = Instant::now();
                admin.is_ready().await;
                answers.push(asked.elapsed().as_secs_f64() * 1e3);
            }
            // One that has frozen would hold the command up for every question.
            if began.elapsed() > 3 * PAUSE * PAUSES as u32 {
                break;
            }
        }
        let (quickest, slowest) = answers.into_iter().minmax().into_option()?;
        Some(Self {
            hesitation_ms: slowest - quickest,
            ..Self::between(&before, &Metrics::of(admin).await?, began.elapsed())
        })
    }

    fn between(before: &Metrics, after: &Metrics, time: Duration) -> Self {
        let rise = |name: &str| (after.sum(name) - before.sum(name)).max(0.0);
        let per_s = |name: &str| rise(name) / time.as_secs_f64();
        let mean = |seconds: &str, count: &str| {
            (rise(count) > 0.0).then(|| 1e3 * rise(seconds) / rise(count))
        };
        let syncs = ["disk", "chip"].into_iter().filter_map(|it| {
            let [seconds, count] =
                ["sync_seconds", "syncs"].map(|name| format!("{name}_total{{volume=\"{it}\""));
            mean(&seconds, &count)
        });
        let trips = after.series("peer_round_trip_seconds").map(|it| it * 1e3);
        Self {
            gateway_links: after.sum("gateway_links "),
            calls_per_s: per_s("call_seconds_count"),
            shed_per_s: per_s("shed_total{rank=\"opening\"")
                + per_s("shed_total{rank=\"finishing\""),
            call_ms: mean("call_seconds_sum", "call_seconds_count"),
            queue_ms: mean("queue_seconds_sum", "queue_seconds_count"),
            commit_ms: mean("log_commit_seconds_total", "log_commits_total"),
            sync_ms: syncs.reduce(f64::max),
            round_trip_ms: trips.reduce(f64::max),
            hesitation_ms: 0.0,
        }
    }
}

/// In Prometheus's text format.
struct Metrics(String);

impl Metrics {
    async fn of(admin: &Admin) -> Option<Self> {
        admin.metrics().await.ok().map(Self)
    }

    /// The values of the lines that begin like this.
    fn series(&self, start: &str) -> impl Iterator<Item = f64> {
        let lines = (self.0.lines()).filter_map(|it| it.strip_prefix("hushvault_"));
        lines
            .filter(move |it| it.starts_with(start))
            .filter_map(|it| it.rsplit(' ').next()?.parse().ok())
            .filter(|it| (0.0..1e15).contains(it))
    }

    fn sum(&self, start: &str) -> f64 {
        self.series(start).fold(0.0, |sum, it| sum + it)
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let total =
            |figure: fn(&Waits) -> f64| self.waits.values().map(figure).fold(0.0, |a, b| a + b);
        writeln!(
            f,
            "Gateways that answer: {} of {}. Their links to boxes: {}.",
            self.answering(),
            self.gateways.len(),
            total(|it| it.gateway_links)
        )?;
        for GatewayStanding { url, failure } in &self.gateways {
            (failure.iter()).try_for_each(|why| writeln!(f, "  {url}: {why}"))?;
        }
        write!(
            f,
            "Calls a second: {:.0}, and {:.0} turned away.",
            total(|it| it.calls_per_s),
            total(|it| it.shed_per_s)
        )?;
        let mut show = |name: &str, figure: fn(&Waits) -> Option<f64>| {
            let known = (self.waits.iter()).filter_map(|(seat, it)| Some((figure(it)?, seat)));
            let sorted = Vec::from_iter(known.sorted_by(|a, b| a.0.total_cmp(&b.0)));
            match (sorted.get(sorted.len() / 2), sorted.last()) {
                (Some((usual, _)), Some((worst, seat))) => write!(
                    f,
                    "\n  {name:22}{usual:7.1} ms at the median box, and {worst:.1} at seat {seat}"
                ),
                _ => Ok(()),
            }
        };
        show("a call", |it| it.call_ms)?;
        show("its wait for a thread", |it| it.queue_ms)?;
        show("a commit", |it| it.commit_ms)?;
        show("a sync", |it| it.sync_ms)?;
        show("the longest round trip", |it| it.round_trip_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn causes_after(metrics: &str) -> Vec<String> {
        let lines = metrics.split(';').map(|it| format!("hushvault_{it}\n"));
        let (before, after) = (Metrics(String::new()), Metrics(lines.collect()));
        let service = Service {
            gateways: vec![GatewayStanding {
                url: String::new(),
                failure: None,
            }],
            waits: [(3, Waits::between(&before, &after, PAUSE))].into(),
        };
        service.causes()
    }

    #[test]
    fn each_figure_that_is_out_of_line_names_its_own_cause() {
        let far = r#"log_commits_total{log="0"} 10;peer_round_trip_seconds{peer="1"} 0.2"#;
        for (metrics, cause) in [
            (
                r#"shed_total{rank="opening"} 9"#,
                "seats 3, calls are turned",
            ),
            ("queue_seconds_sum 1;queue_seconds_count 10", "box is slow"),
            (
                r#"sync_seconds_total{volume="chip"} 0.06;syncs_total{volume="chip"} 10;syncs_total{volume="disk"} 90"#,
                "syncs take",
            ),
            (&format!("{far};log_commit_seconds_total 4"), "commits take"),
        ] {
            let causes = causes_after(&format!("gateway_links 1;{metrics}"));
            assert!(
                matches!(&causes[..], [one] if one.contains(cause)),
                "{causes:?}"
            );
        }
        let sound = format!("gateway_links 1;{far};log_commit_seconds_total 2.5");
        let hostile =
            r#"shed_total{rank="repeated"} 9;queue_seconds_sum inf;queue_seconds_count 1"#;
        assert_eq!(causes_after(&format!("{sound};{hostile}")), [""; 0]);
        assert!(causes_after("gateway_links 0")[0].contains("no gateway has a link"));
    }
}
