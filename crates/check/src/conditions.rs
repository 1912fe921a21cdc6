//! The lines that bear on every account: the clocks' slack and the spans without a majority.

use super::entry::Entry;
use super::findings::{Findings, Rule, Violation};
use crate::history::Line;

#[derive(Default)]
pub struct Conditions {
    pub slack: u64,
    outages: Vec<Outage>,
}

struct Outage {
    line: u64,
    start: u64,
    end: u64,
}

impl Conditions {
    pub fn add(&mut self, number: u64, line: &Line) {
        match *line {
            Line::Clock { slack_us } => self.slack = self.slack.max(slack_us),
            Line::NoMajority { start_us, end_us } => {
                self.outages.push(Outage {
                    line: number,
                    start: start_us,
                    end: end_us,
                });
            }
            Line::Enroll(_)
            | Line::Recover(_)
            | Line::Status(_)
            | Line::Change(_)
            | Line::Erase(_)
            | Line::Reset(_)
            | Line::Delete(_) => {}
        }
    }

    /// Once all lines are in: narrows each outage to what holds on every clock, and joins those that meet.
    pub fn settle(&mut self) -> Findings {
        let mut findings = Findings::default();
        self.outages
            .sort_unstable_by_key(|outage| (outage.start, outage.line));
        for outage in &mut self.outages {
            if outage.end < outage.start {
                let what = format!("the span on line {} ends before it starts", outage.line);
                findings.add(Violation::new(Rule::WellFormed, what));
            }
            outage.start = outage.start.saturating_add(self.slack);
            outage.end = outage.end.saturating_sub(self.slack);
        }
        self.outages.retain(|outage| outage.start <= outage.end);
        self.outages.dedup_by(|next, kept| {
            let meet = next.start <= kept.end;
            if meet {
                kept.end = kept.end.max(next.end);
            }
            meet
        });
        findings
    }

    /// The line of the span without a majority that this call lies wholly within.
    pub fn outage_around(&self, call: &Entry) -> Option<u64> {
        let begun = self
            .outages
            .partition_point(|outage| outage.start <= call.start);
        self.outages[..begun]
            .last()
            .filter(|outage| call.end <= outage.end)
            .map(|outage| outage.line)
    }
}
