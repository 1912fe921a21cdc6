//! What a seed decides before its run begins. Sizes are often tiny, so that rare paths are common.

use std::time::Duration;

use hushvault_kernel::Tuning;
use hushvault_kernel::governance::Charter;
use hushvault_map::Map;

use super::Options;
use super::agenda::{millis, seconds};
use super::dice::Dice;
use super::faults::Fault;
use super::{load, resizing};

/// A seed under load costs as much as many others.
const LOADED_ONE_IN: u64 = 1000;

#[derive(Debug)]
pub struct Plan {
    pub boxes: usize,
    pub plot: Plot,
    pub amendments: bool,
    /// At founding. With amendments, the custodians switch to the newest at some time.
    pub format: u16,
    /// From then on the boxes learn that all can leave format 5. Otherwise it is as if one ran the last release.
    pub upgraded_at: Option<Duration>,
    pub hostile: bool,
    /// The seats change, and `boxes` are only the founders.
    pub resizes: bool,
    /// Each seed leaves some kinds out: with all of them at once, the vault is mostly just closed.
    pub faults: Vec<Fault>,
    pub storm: Duration,
    pub fault_gap: Duration,
    pub faults_before_opening: bool,
    /// Whether the operator may tamper with a majority of the disks.
    pub any_disks: bool,
    /// How long a minority is cut off after the storm, if at all.
    pub exile: Option<Duration>,
    /// How long the fleet is left alone after the audit. The staged attacks that follow may close it for good.
    pub idle: Option<Duration>,
    /// Whether a minority falls ill for good at the very end, if the fleet is well by then.
    pub ails: bool,
    /// The next proof after this time is the one that a twin run changes.
    pub probe_at: Option<Duration>,
    /// The chance that a gateway abuses a call or a reply.
    pub hostility: f64,
    /// The share of calls that the real client makes.
    pub real_clients: f64,
    pub calls: usize,
    pub accounts: usize,
    /// Further calls, on accounts that are changed and erased.
    pub bursts_of_changes: usize,
    /// Whether tries list earlier ones, for a refund.
    pub lists_typos: bool,
    /// Whether every call meets a fresh clone of one machine, and so the entropy that all other calls have met.
    pub repeats_entropy: bool,
    pub tuning: Tuning,
    pub block_facts: u32,
    /// One way, between sites. On a map it is the longest.
    pub latency: Duration,
    pub map: Option<&'static Map>,
    pub disk_latency: Duration,
    /// A crowd calls, and links and processors have a speed.
    /// Nearly all of them tamper with a disk, and the last ones are then not staged.
    pub skips_first_attacks: bool,
    pub load: bool,
    /// Under load, what a real box could send to other sites.
    pub uplink_mb_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plot {
    /// A majority of the seated incarnations always survives, so the vault must never need its custodians.
    MajoritySurvives,
    /// Any number of boxes die, and the custodians sign anything.
    AnythingGoes,
    /// Chips are cloned and rolled back. The custodians sign nothing after the first opening.
    CopiedChips,
}

impl Plan {
    pub fn draw(seed: u64, options: Options, dice: &mut Dice) -> Self {
        let mut plan = Self::without_a_map(seed, options, dice);
        if let Some(map) = options.map {
            (plan.map, plan.latency) = (Some(map), millis(map.longest_ms()) / 2);
            plan.faults.push(Fault::OneLink);
        }
        plan
    }

    fn without_a_map(seed: u64, options: Options, dice: &mut Dice) -> Self {
        let mut plan = Self::of_a_storm(options, dice);
        // No follower can catch up with a log that outgrows its leader's memory within every round trip.
        plan.tuning.rollback = match plan.tuning.memory_log_bytes {
            ..1000 => seconds(90),
            _ => millis(7500),
        };
        // At the usual ten minutes, no run would last until an account is closed.
        if seed % 4 == 1 {
            plan.tuning.close_after = seconds(1);
        }
        plan.repeats_entropy = seed % 4 == 2;
        // With so few accounts, the usual bound keeps no block for a box that is away.
        if seed % 3 == 1 {
            plan.tuning.kept_bytes_per_account = 1 << 30;
        }
        // With other faults as well, hosts mostly lie to a vault that is closed.
        if options.hostile && seed.is_multiple_of(2) {
            plan.fault_gap = seconds(10);
            plan.calls *= 2;
            plan.accounts *= 2;
        }
        // With amendments, the budgets would not last for its calls.
        plan.ails = seed % 4 == 2 && !options.amendments && !options.load;
        let is_special = options.amendments || options.tpm || options.hostile;
        if !options.load && (is_special || seed % LOADED_ONE_IN != LOADED_ONE_IN - 1) {
            return plan;
        }
        Self {
            boxes: plan.boxes.max(load::BOXES),
            plot: Plot::MajoritySurvives,
            faults: Vec::new(),
            storm: seconds(20),
            faults_before_opening: false,
            any_disks: false,
            exile: None,
            probe_at: None,
            tuning: load::tuning(),
            latency: millis(40),
            disk_latency: millis(4),
            load: true,
            uplink_mb_s: dice.pick(&[30.0, 60.0, 150.0]),
            ..plan
        }
    }

    fn of_a_storm(
        Options {
            boxes,
            amendments,
            hostile,
            ..
        }: Options,
        dice: &mut Dice,
    ) -> Self {
        use Plot::*;
        let plot = dice.pick(&[
            MajoritySurvives,
            MajoritySurvives,
            AnythingGoes,
            AnythingGoes,
            CopiedChips,
        ]);
        let fitting: Vec<_> = Fault::ALL
            .into_iter()
            .filter(|fault| fault.fits(plot))
            .collect();
        let kinds = dice.within(2..=fitting.len());
        let storm = seconds(4) + dice.up_to(seconds(12));
        let block_facts = dice.pick(&[1, 1, 2, 3, 5, 16, 2048]);
        let sweep = match block_facts {
            2048 => Tuning::default().sweep,
            _ => seconds(dice.pick(&[4, 20, 72_000])) * block_facts,
        };
        Self {
            boxes,
            plot,
            format: hushvault_kernel::formats::FORMATS.newest,
            upgraded_at: None,
            amendments,
            hostile,
            resizes: false,
            faults: dice.sample(fitting, kinds),
            storm,
            fault_gap: millis(dice.pick(&[300, 1000, 1000, 3000])),
            faults_before_opening: plot == AnythingGoes && dice.chance(0.2),
            any_disks: dice.chance(0.3),
            exile: draw_exile(dice),
            idle: None,
            ails: false,
            skips_first_attacks: false,
            probe_at: dice.chance(0.15).then(|| dice.up_to(storm / 2)),
            hostility: dice.pick(&[0.0, 0.1, 0.1, 0.4]),
            real_clients: dice.pick(&[0.0, 0.2, 0.6]),
            calls: dice.within(20..=70),
            accounts: dice.within(2..=12),
            tuning: Tuning {
                segment_bytes: dice.pick(&[300, 2_000, 20_000, 1 << 20]),
                memory_log_bytes: dice.pick(&[100, 500, 3_000, 1 << 20]),
                chunk_pages: dice.pick(&[1, 2, 5, 256]),
                forget_after: millis(dice.pick(&[0, 300, 3000])),
                refund_time: seconds(dice.pick(&[600, 600, 5])),
                sweep,
                backlog_bytes: dice.pick(&[2_000, 1 << 28, 1 << 28]),
                ..Tuning::default()
            },
            block_facts,
            latency: millis(dice.pick(&[1, 10, 40, 40])),
            map: None,
            disk_latency: millis(dice.pick(&[1, 4, 30])),
            load: false,
            uplink_mb_s: f64::INFINITY,
            bursts_of_changes: dice.pick(&[0, 0, 15, 30]),
            lists_typos: dice.chance(0.5),
            repeats_entropy: false,
        }
    }

    /// Whether an idle log stays as it is for many seconds. TPMs and quick sweeps add entries.
    pub fn has_quiet_logs(&self, charter: &Charter) -> bool {
        charter.tpm.is_none() && self.tuning.sweep >= Tuning::default().sweep
    }

    pub fn majority(&self) -> usize {
        self.boxes / 2 + 1
    }

    /// Of any seating that the fleet may have.
    pub fn least_majority(&self) -> usize {
        if self.resizes { 2 } else { self.majority() }
    }

    pub fn most_seats(&self) -> usize {
        if self.resizes {
            resizing::MOST_SEATS
        } else {
            self.boxes
        }
    }

    pub fn most_machines(&self) -> usize {
        if self.resizes {
            resizing::MOST_MACHINES
        } else {
            2 * self.boxes
        }
    }

    pub fn minority(&self) -> usize {
        self.boxes - self.majority()
    }
}

/// Hours take long even in virtual time, so few seeds have them.
fn draw_exile(dice: &mut Dice) -> Option<Duration> {
    match dice.below(1000) {
        0 => Some(seconds(2 * 3600)),
        1..50 => Some(seconds(5) + dice.up_to(seconds(40))),
        _ => None,
    }
}
