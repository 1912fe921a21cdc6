//! Whether every call was served whenever a majority had been connected for 5 s.
//!
//! A server is *steady* at a moment if no fault has disconnected it in the 5 s before. The fleet is *able* if a
//! majority of the boxes and one gateway are steady. A call is *owed* an answer if the fleet is able from the
//! call's start to its deadline. Only the faults' times decide this, and never what the fleet says of itself.

use std::collections::BTreeSet;
use std::fmt;

use hushvault_client::Options;
use serde::Serialize;

use crate::bench::timing::{FaultMark, Reopening, Timing};
use crate::bench::waits::Waits;
use crate::folder::Member;

pub const SETTLING_S: f64 = 5.0;

#[derive(Debug, Default, Serialize)]
pub struct Service {
    /// The report lists these with its own.
    #[serde(skip)]
    pub violations: Vec<String>,
    pub owed_seconds: usize,
    pub owed_calls: u64,
    pub failed_owed_calls: u64,
    pub slowest_owed_ms: f64,
    pub other_calls: u64,
    pub failed_other_calls: u64,
    /// When the fleet was not able, or was closed and waited for its custodians.
    pub excused: Vec<(f64, f64)>,
}

impl Service {
    pub fn of(timing: &Timing) -> Self {
        let Timing {
            faults,
            conditions,
            reopenings,
            seconds,
            ..
        } = timing;
        let unable = unable(faults, conditions.boxes, conditions.gateways);
        let mut service = Self {
            excused: unable.clone(),
            ..Self::default()
        };
        for reopening in reopenings {
            let closed = closed_since(reopening, faults, &unable, conditions.boxes);
            if let Some(since) = closed.filter(|_| reopening.granted) {
                service
                    .excused
                    .push((since, reopening.answered_s + SETTLING_S));
            } else {
                service.violations.push(format!(
                    "the vault should not have been, or stayed, closed. {reopening}"
                ));
            }
        }
        for (at, second) in seconds.iter().enumerate() {
            let mut calls = second.all_recoveries();
            calls += &second.enrollments;
            service.count(at, calls);
        }
        if service.owed_seconds < seconds.len() / 3 {
            let owed = service.owed_seconds;
            service.violations.push(format!(
                "answers were owed in only {owed} seconds, which proves too little"
            ));
        }
        service
    }

    /// Takes the calls that were due in one second.
    fn count(&mut self, second: usize, mut calls: Waits) {
        let (first_start, last_deadline) = (
            second as f64,
            (second + 1) as f64 + Options::default().deadline.as_secs_f64(),
        );
        let (count, failed) = (calls.count(), std::mem::take(&mut calls.failed));
        if self
            .excused
            .iter()
            .any(|(from, to)| *from < last_deadline && first_start < *to)
        {
            self.other_calls += count;
            return self.failed_other_calls += failed;
        }
        self.owed_seconds += 1;
        self.owed_calls += count;
        self.failed_owed_calls += failed;
        self.slowest_owed_ms = self
            .slowest_owed_ms
            .max(calls.percentile_ms(1000).unwrap_or(0.0));
        if failed > 0 {
            self.violations.push(format!(
                "{failed} of the {count} calls owed in second {second} failed"
            ));
        }
    }
}

/// The members of those `faults` that reach into this span, with their time to settle.
fn hit<'a>(faults: impl Iterator<Item = &'a FaultMark>, from: f64, to: f64) -> BTreeSet<Member> {
    let within = faults.filter(|fault| fault.start_s <= to && from < fault.end_s + SETTLING_S);
    within
        .flat_map(|fault| fault.members.iter().flatten())
        .copied()
        .collect()
}

pub fn is_able(faults: &[FaultMark], at: f64, boxes: usize, gateways: usize) -> bool {
    let unsteady = hit(
        faults.iter().filter(|fault| fault.kind.disconnects()),
        at,
        at,
    );
    let unsteady_boxes = unsteady.iter().filter(|member| member.is_box()).count();
    boxes - unsteady_boxes > boxes / 2 && unsteady.len() - unsteady_boxes < gateways
}

fn unable(faults: &[FaultMark], boxes: usize, gateways: usize) -> Vec<(f64, f64)> {
    let mut changes: Vec<f64> = faults
        .iter()
        .flat_map(|it| [it.start_s, it.end_s + SETTLING_S])
        .collect();
    changes.sort_by(f64::total_cmp);
    let (mut spans, mut since) = (Vec::new(), None);
    for at in changes {
        if is_able(faults, at, boxes, gateways) {
            spans.extend(since.take().map(|since| (since, at)));
        } else {
            since.get_or_insert(at);
        }
    }
    spans
}

/// The vault may close only if a majority of the boxes restart within one span in which the fleet is not able.
fn closed_since(
    reopening: &Reopening,
    faults: &[FaultMark],
    unable: &[(f64, f64)],
    boxes: usize,
) -> Option<f64> {
    let met = unable
        .iter()
        .filter(|(from, to)| *from < reopening.answered_s && reopening.asked_s < *to);
    let closing = met.copied().find(|(from, to)| {
        let restarted = hit(
            faults.iter().filter(|fault| fault.kind.restarts()),
            *from,
            *to,
        );
        boxes - restarted.iter().filter(|member| member.is_box()).count() <= boxes / 2
    });
    closing.map(|(from, _)| from)
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            owed_seconds,
            owed_calls,
            failed_owed_calls,
            slowest_owed_ms,
            ..
        } = self;
        write!(
            f,
            "In {owed_seconds} seconds {owed_calls} calls were owed an answer: {failed_owed_calls} failed, "
        )?;
        write!(f, "and the slowest took {slowest_owed_ms} ms. ")?;
        write!(
            f,
            "Of the other {}, {} failed.",
            self.other_calls, self.failed_other_calls
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::target::Target;
    use crate::bench::workload::FaultKind::{self, *};

    fn fault(kind: FaultKind, boxes: &[usize], start_s: f64, end_s: f64) -> FaultMark {
        let members = Some(boxes.iter().copied().map(Member::Box).collect());
        FaultMark {
            kind,
            target: Target::All,
            members,
            start_s,
            end_s,
        }
    }

    #[test]
    fn a_box_counts_again_five_seconds_after_its_fault_and_a_wrong_clock_is_no_excuse() {
        let faults = [
            fault(Kill, &[0, 1], 1.0, 2.0),
            fault(Mute, &[2], 6.0, 9.0),
            fault(Skew, &[3, 4], 0.0, 20.0),
        ];
        assert_eq!(unable(&faults, 5, 1), [(6.0, 7.0)]);
    }

    #[test]
    fn a_failure_is_excused_only_if_its_time_meets_a_span_without_a_majority() {
        for (second, excused) in [(9, false), (10, true), (25, true), (26, false)] {
            let (mut service, mut calls) = (
                Service {
                    excused: vec![(20.5, 26.0)],
                    ..Service::default()
                },
                Waits::default(),
            );
            calls.add(None);
            service.count(second, calls);
            assert_eq!(service.violations.is_empty(), excused, "in second {second}");
        }
    }

    #[test]
    fn only_a_majority_of_restarts_may_close_the_vault() {
        let reopening = Reopening {
            asked_s: 3.0,
            answered_s: 4.0,
            granted: true,
            reason: None,
        };
        for (kind, may) in [(PowerCut, true), (Pause, false)] {
            let faults = [fault(Kill, &[0, 1], 1.0, 2.0), fault(kind, &[2], 2.0, 3.0)];
            assert_eq!(
                closed_since(&reopening, &faults, &unable(&faults, 5, 1), 5).is_some(),
                may
            );
        }
    }
}
