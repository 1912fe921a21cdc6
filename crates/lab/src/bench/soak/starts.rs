//! How long each box took to vote again after each restart. It explains a failure, and decides nothing.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::service::SETTLING_S;
use crate::bench::timing::{FaultMark, Second};
use crate::bench::workload::FaultKind;
use crate::folder::Member;

#[derive(Debug, PartialEq, Serialize)]
pub struct Start {
    pub number: usize,
    pub after: FaultKind,
    pub at_s: f64,
    /// Boxes are asked once a second, so it is up to that much too long. It includes any wait for a majority.
    pub seconds: f64,
    /// Otherwise its next fault came first, or the end of the run.
    pub voted: bool,
}

#[derive(Debug, Serialize)]
pub struct Starts(Vec<Start>);

impl Starts {
    pub fn of(faults: &[FaultMark], seconds: &[Second]) -> Self {
        let start = |fault: &FaultMark, number: usize| {
            let hits = |it: &&FaultMark| {
                let mut members = it.members.iter().flatten();
                it.kind.disconnects() && members.any(|it| *it == Member::Box(number))
            };
            let at_s = fault.end_s;
            let later = faults.iter().filter(hits).filter(|it| it.end_s > at_s);
            let until = later.fold(seconds.len() as f64, |until, it| it.start_s.min(until));
            let readings = (1..).map(f64::from).zip(seconds);
            let mut readings = readings.filter(|(end, _)| (at_s..=until).contains(end));
            let vote = readings.find(|(_, second)| second.boxes.voters.contains(&number));
            (until > at_s).then(|| Start {
                number,
                after: fault.kind,
                at_s,
                seconds: vote.map_or(until, |(end, _)| end) - at_s,
                voted: vote.is_some(),
            })
        };
        let mut starts = Vec::new();
        for fault in faults.iter().filter(|it| it.kind.restarts()) {
            let boxes = fault.members.iter().flatten().filter(|it| it.is_box());
            starts.extend(boxes.filter_map(|it| start(fault, it.number())));
        }
        Self(starts)
    }
}

impl fmt::Display for Starts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut slowest = BTreeMap::new();
        for start in &self.0 {
            let seconds = slowest.entry(start.number).or_insert(0.0);
            *seconds = start.seconds.max(*seconds);
        }
        let late = self.0.iter().filter(|it| it.seconds > SETTLING_S + 1.0);
        let (late, all) = (late.count(), self.0.len());
        write!(
            f,
            "{late} of {all} starts took over {SETTLING_S} s to a vote. Each box's slowest:"
        )?;
        (slowest.iter()).try_for_each(|(number, seconds)| write!(f, " {number}: {seconds:.1} s;"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::target::Target;
    use crate::bench::workload::FaultKind::{Kill, Pause, Skew, Wipe};

    #[test]
    fn a_start_lasts_until_the_box_votes_or_is_struck_again() {
        let fault = |kind, start_s, end_s| FaultMark {
            kind,
            target: Target::All,
            members: Some(vec![Member::Box(2), Member::Gateway(0)]),
            start_s,
            end_s,
        };
        let faults = [
            fault(Kill, 1.0, 1.25),
            fault(Kill, 1.1, 1.5),
            fault(Skew, 2.0, 3.0),
            fault(Wipe, 6.0, 6.5),
            fault(Pause, 8.5, 9.0),
        ];
        let mut seconds = vec![Second::default(); 12];
        for end in [1, 4, 5, 10] {
            seconds[end - 1].boxes.voters.insert(2);
        }
        let Starts(starts) = Starts::of(&faults, &seconds);
        let starts = Vec::from_iter(starts.iter().map(|it| (it.after, it.seconds, it.voted)));
        assert_eq!(starts, [(Kill, 2.5, true), (Wipe, 2.0, false)]);
    }
}
