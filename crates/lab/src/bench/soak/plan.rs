//! Draws a soak's workload from a seed: peak's traffic, a calm, a storm of faults, and a calm again.

use anyhow::{Result, ensure};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};
use rand_distr::Exp1;

use super::service::{SETTLING_S, is_able};
use crate::bench::people::stream;
use crate::bench::target::Target;
use crate::bench::timing::FaultMark;
use crate::bench::workload::FaultKind::{self, *};
use crate::bench::workload::{Fault, Phase, Workload};
use crate::folder::{Layout, Member};

const PEAK: &str = include_str!("../../../../../workloads/peak.toml");
/// At peak, long enough to fill what the logs keep in memory. At less, enrolling the accounts has to do that.
const CALM_S: usize = 30;
/// On average this many faults are in force at once.
const OVERLAP: f64 = 4.0;
/// A fault ends a little later than planned, which must not take the majority away.
const MARGIN_S: f64 = 0.5;
const OUTAGE_EVERY_S: usize = 100;

const ON_BOXES: [FaultKind; 12] = [
    Kill, Pause, Cut, Restore, Wipe, Restart, PowerCut, FullDisk, Damage, Mute, Deafen, Skew,
];
const ON_GATEWAYS: [FaultKind; 7] = [Kill, Pause, Cut, Restart, Mute, Deafen, Skew];
const ON_SITES: [FaultKind; 6] = [Kill, Pause, Cut, PowerCut, Mute, Deafen];
/// These take the majority away, in turn. The first of all hits every box and gateway.
const OUTAGES: [FaultKind; 4] = [PowerCut, Cut, Kill, Pause];
/// Either way: a little, past a ticket's life, past a token's, and past the longest that a token may have.
const SKEWS_S: [i64; 5] = [2, 60, 900, 7200, 172_800];

pub struct Plan {
    pub seed: u64,
    pub faults: usize,
    /// Of the storm.
    pub seconds: usize,
}

struct Storm<'a, R> {
    layout: &'a Layout,
    random: R,
    /// A restart would hide a leak, so these keep their processes from the first outage on.
    spared: Vec<Member>,
    faults: Vec<Fault>,
    marks: Vec<FaultMark>,
}

impl Plan {
    pub fn workload(&self, layout: &Layout) -> Result<Workload> {
        ensure!(
            (3..=128).contains(&layout.boxes.len()),
            "a soak needs 3 to 128 boxes"
        );
        ensure!(self.seconds >= 20, "a storm needs at least 20 seconds");
        let peak = Workload::parse(PEAK)?;
        let phase = |name: &str, seconds, faults| Phase {
            name: name.into(),
            seconds,
            faults,
            ..peak.phases[0].clone()
        };
        let phases = vec![
            phase("before", CALM_S, Vec::new()),
            phase("storm", self.seconds, self.storm(layout)),
            phase("after", CALM_S, Vec::new()),
        ];
        Ok(Workload {
            seed: self.seed,
            soak: true,
            phases,
            ..peak
        })
    }

    fn storm(&self, layout: &Layout) -> Vec<Fault> {
        let mut random = stream(self.seed, "soak");
        let (boxes, gateways, seconds) = (
            layout.boxes.len(),
            layout.gateways.len(),
            self.seconds as f64,
        );
        let mut spared = (0..boxes)
            .map(Member::Box)
            .sample(&mut random, boxes.div_ceil(9));
        spared.extend(
            (0..gateways)
                .map(Member::Gateway)
                .sample(&mut random, gateways.div_ceil(5)),
        );
        let mut storm = Storm {
            layout,
            random,
            spared,
            faults: Vec::new(),
            marks: Vec::new(),
        };

        let count = self.seconds.div_ceil(OUTAGE_EVERY_S);
        let outages: Vec<_> = (0..count)
            .map(|nth| storm.outage(nth, 5.0 + seconds * nth as f64 / count as f64))
            .collect();
        // No fault begins in an outage or while the fleet settles from it, and none outlasts one.
        let is_free = |at: &f64| {
            !outages
                .iter()
                .any(|it| (it.at..it.at + it.seconds + SETTLING_S).contains(at))
        };
        let times =
            std::iter::repeat_with(|| rounded(storm.random.random_range(0.0..seconds - 1.0)));
        let mut times: Vec<f64> = times
            .filter(is_free)
            .take(self.faults.saturating_sub(count))
            .collect();
        times.sort_by(f64::total_cmp);
        for at in times {
            let end = outages
                .iter()
                .find(|it| it.at > at)
                .map_or(seconds, |it| it.at + it.seconds / 2.0);
            while !storm.try_one(at, OVERLAP * seconds / self.faults as f64, end) {}
        }
        storm.faults.extend(outages);
        storm
            .faults
            .sort_by(|one, other| one.at.total_cmp(&other.at));
        storm.faults
    }
}

impl<R: Rng> Storm<'_, R> {
    fn outage(&mut self, nth: usize, at: f64) -> Fault {
        let boxes = self.layout.boxes.len();
        let others = (0..boxes).filter(|number| !self.spared.contains(&Member::Box(*number)));
        let count = self.random.random_range(boxes.div_ceil(2)..=boxes);
        let target = if nth == 0 {
            Target::All
        } else {
            Target::these(others.sample(&mut self.random, count))
        };
        let seconds = rounded(self.random.random_range(1.0..4.0));
        Fault {
            at: rounded(at),
            kind: OUTAGES[nth % OUTAGES.len()],
            target,
            seconds,
            ahead_s: None,
            delay_ms: None,
            loss_percent: None,
            sync_ms: None,
        }
    }

    /// Draws a fault, and keeps it unless it would take the majority away or restart a spared server.
    fn try_one(&mut self, at: f64, mean_s: f64, latest_end: f64) -> bool {
        let Self { layout, random, .. } = self;
        let (boxes, gateways) = (layout.boxes.len(), layout.gateways.len());
        let (target, kinds): (_, &[_]) = match random.random_range(0..100) {
            0..6 => (
                Target::Site(random.random_range(0..layout.sites())),
                &ON_SITES,
            ),
            6..16 => (Target::these((0..boxes).sample(random, 3)), &ON_BOXES),
            16..36 => (
                Target::Gateway(random.random_range(0..gateways)),
                &ON_GATEWAYS,
            ),
            _ => (Target::Box(random.random_range(0..boxes)), &ON_BOXES),
        };
        let kind = *kinds.choose(random).expect("no list is empty");
        let drawn_s = if matches!(kind, Restart | Damage) {
            0.0
        } else {
            mean_s * random.sample::<f64, _>(Exp1)
        };
        let seconds = rounded(drawn_s.max(0.05).min(latest_end - at));
        let skew = SKEWS_S
            .choose(random)
            .map(|by| if random.random() { *by } else { -by });
        let members = target.members(layout, random);
        if kind.restarts()
            && members
                .iter()
                .flatten()
                .any(|member| self.spared.contains(member))
        {
            return false;
        }
        self.marks.push(FaultMark {
            kind,
            target,
            members,
            start_s: at,
            end_s: at + seconds + MARGIN_S,
        });
        if !is_able(&self.marks, at, boxes, gateways) {
            self.marks.pop();
            return false;
        }
        self.faults.push(Fault {
            at,
            kind,
            target,
            seconds,
            ahead_s: skew.filter(|_| kind == Skew),
            delay_ms: None,
            loss_percent: None,
            sync_ms: None,
        });
        true
    }
}

fn rounded(seconds: f64) -> f64 {
    (seconds * 100.0).round() / 100.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_gives_the_same_thousand_faults_of_every_kind_and_they_survive_a_file() {
        let layout = Layout::on_loopback(5, 9, 2).unwrap();
        let draw = |seed| {
            Plan {
                seed,
                faults: 1000,
                seconds: 600,
            }
            .workload(&layout)
            .unwrap()
        };
        let workload = draw(1);
        assert_eq!(
            workload,
            Workload::parse(&draw(1).to_toml().unwrap()).unwrap()
        );
        assert_ne!(workload.phases, draw(2).phases);
        assert_eq!(workload.faults().count(), 1000);
        assert!(
            ON_BOXES
                .iter()
                .all(|kind| workload.faults().filter(|it| it.kind == *kind).count() > 20)
        );
        workload.fits(&layout).unwrap();
    }
}
