//! A workload file, as `docs/interface.md` describes it.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::target::Target;
use crate::folder::Layout;
use crate::local::Hosts;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    /// Enrolled before the clock starts.
    pub accounts: u64,
    /// Also check service, memory and open files. The first and the last phase must be alike, and calm.
    #[serde(default)]
    pub soak: bool,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub seconds: usize,
    /// The share of clients in each site. Even if empty.
    #[serde(default)]
    pub sites: Vec<f64>,
    #[serde(default)]
    pub recoveries: f64,
    #[serde(default)]
    pub enrollments: f64,
    #[serde(default)]
    pub typo: f64,
    #[serde(default)]
    pub vanish: f64,
    #[serde(default)]
    pub fresh: f64,
    #[serde(default)]
    pub zipf: f64,
    /// Added to each round trip of an honest phone.
    #[serde(default)]
    pub link_rtt_ms: u64,
    /// Each app gets some seconds before its try, without the password.
    #[serde(default)]
    pub prepared: bool,
    #[serde(default)]
    pub way: Way,
    /// How often a phone sends each datagram. The client library's choice if absent.
    pub copies: Option<u8>,
    #[serde(default, rename = "attack")]
    pub attacks: Vec<Attack>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
}

/// How honest phones reach a gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    #[default]
    Any,
    Https,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttackWay {
    /// Through gateways: mostly by datagram, and some by HTTPS.
    #[default]
    Mixed,
    Datagrams,
    Https,
    /// Around the gateways, on links of the attacker's own to the boxes.
    Direct,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    pub kind: AttackKind,
    pub rate: f64,
    accounts: Option<u64>,
    #[serde(default)]
    pub zipf: f64,
    /// Every request goes to this box, from its own site.
    #[serde(rename = "box")]
    pub only_box: Option<usize>,
    /// The attacker mints a fresh token and pass for every `Open`.
    #[serde(default)]
    pub insider: bool,
    /// The chance that a request is the last on its port or connection.
    #[serde(default = "one_in_ten")]
    pub hang_up: f64,
    #[serde(default)]
    pub way: AttackWay,
    /// The chance that a request's ticket, or its sealed `Open`, serves one more request.
    #[serde(default = "half")]
    pub reuse: f64,
}

fn half() -> f64 {
    0.5
}

fn one_in_ten() -> f64 {
    0.1
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum AttackKind {
    Guess,
    Own,
    Abandon,
    Forged,
    Garbage,
    /// Each of its requests is a whole pipeline of them, sent at once.
    Tokenless,
    /// Right tries on the attacker's own accounts, each sealed once and then sent again and again.
    Replay,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(default)]
    pub at: f64,
    pub kind: FaultKind,
    pub target: Target,
    pub seconds: f64,
    /// How far a `skew` sets the clock ahead, or back.
    pub ahead_s: Option<i64>,
    /// How late all that a `slow` server sends is.
    pub delay_ms: Option<u16>,
    /// The share of a `slow` server's datagrams that are lost.
    pub loss_percent: Option<f64>,
    /// How much longer each sync of a `slow_disk` takes.
    pub sync_ms: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Cut,
    Restore,
    Wipe,
    /// Each of its targets in turn is stopped gracefully, and started again at once.
    Restart,
    /// A kill that loses unsynced writes.
    PowerCut,
    /// No file can grow. At the end the box is restarted, as the runbook says.
    FullDisk,
    /// Files are spoiled under the running box.
    Damage,
    /// A cut of only what its targets send.
    Mute,
    /// A cut of only what is sent to them.
    Deafen,
    Skew,
    Slow,
    SlowDisk,
}

impl Fault {
    pub fn needs_relay(&self) -> bool {
        self.kind.cuts() || self.is_on_link()
    }

    pub fn hosts(&self) -> Hosts {
        if self.is_on_link() {
            Hosts::Sound
        } else {
            self.kind.hosts()
        }
    }

    fn is_on_link(&self) -> bool {
        matches!(self.target, Target::Link(..))
    }
}

impl FaultKind {
    pub fn cuts(self) -> bool {
        matches!(self, Self::Cut | Self::Mute | Self::Deafen)
    }

    fn hosts(self) -> Hosts {
        match self {
            Self::PowerCut => Hosts::LosingPower,
            Self::FullDisk | Self::Skew | Self::Slow | Self::SlowDisk => Hosts::Bad,
            _ => Hosts::Sound,
        }
    }

    /// A server that is slow, or has damaged files or a wrong clock, is still connected.
    pub fn disconnects(self) -> bool {
        !matches!(
            self,
            Self::Damage | Self::Skew | Self::Slow | Self::SlowDisk
        )
    }

    pub fn restarts(self) -> bool {
        self.disconnects() && !self.cuts() && self != Self::Pause
    }
}

impl Workload {
    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("{} is not a valid workload", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }

    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }

    /// Multiplies every rate, and every number of accounts.
    pub fn scaled(mut self, rates: f64, accounts: f64) -> Result<Self> {
        ensure!(
            [rates, accounts]
                .iter()
                .all(|by| by.is_finite() && *by > 0.0),
            "a scale must be above 0"
        );
        let scale = |count: u64| ((count as f64 * accounts).round() as u64).max(1);
        for phase in &mut self.phases {
            phase.recoveries *= rates;
            phase.enrollments *= rates;
            for attack in &mut phase.attacks {
                attack.rate *= rates;
                attack.accounts = attack.accounts.map(scale);
            }
        }
        self.accounts = scale(self.accounts);
        self.validate().context("after scaling")?;
        Ok(self)
    }

    /// Checks that every fault and attack has its targets in this fleet.
    pub fn fits(&self, layout: &Layout) -> Result<()> {
        let (sites, boxes, gateways) = (layout.sites(), layout.boxes.len(), layout.gateways.len());
        for number in self
            .phases
            .iter()
            .flat_map(|phase| &phase.attacks)
            .filter_map(|attack| attack.only_box)
        {
            ensure!(
                number < boxes,
                "an attack aims at box {number}, but the fleet has {boxes}, numbered from 0"
            );
        }
        for Fault { target, .. } in self.faults() {
            ensure!(
                target.fits(layout),
                "a fault aims at {target}, but the fleet has {boxes} boxes and {gateways} gateways in {sites} \
                 sites, numbered from 0"
            );
        }
        Ok(())
    }

    pub fn seconds(&self) -> usize {
        self.phases.iter().map(|phase| phase.seconds).sum()
    }

    /// Each phase with its seconds on the run's clock.
    pub fn timeline(&self) -> impl Iterator<Item = (Range<usize>, &Phase)> {
        self.phases.iter().scan(0, |start, phase| {
            *start += phase.seconds;
            Some((*start - phase.seconds..*start, phase))
        })
    }

    /// Every fault, timed on the run's clock and ending with the run at the latest.
    pub fn faults(&self) -> impl Iterator<Item = Fault> {
        self.timeline().flat_map(move |(span, phase)| {
            phase.faults.iter().map(move |fault| {
                let at = span.start as f64 + fault.at;
                Fault {
                    at,
                    seconds: fault.seconds.min(self.seconds() as f64 - at),
                    ..*fault
                }
            })
        })
    }

    /// The most accounts that any attack of these kinds aims at, in any phase.
    pub fn aimed_at(&self, kinds: &[AttackKind]) -> u64 {
        self.phases
            .iter()
            .map(|phase| phase.aimed_at(kinds, self.accounts))
            .max()
            .unwrap_or(0)
    }

    fn validate(&self) -> Result<()> {
        ensure!(self.accounts > 0, "`accounts` must be at least 1");
        ensure!(
            !self.phases.is_empty(),
            "a workload needs at least one [[phase]]"
        );
        for phase in &self.phases {
            phase
                .validate(self.accounts)
                .with_context(|| format!("in phase \"{}\"", phase.name))?;
        }
        ensure!(
            self.aimed_at(&AttackKind::ON_OWN) < self.accounts,
            "an `own` attack takes every account and leaves none for honest people; give it fewer"
        );
        Ok(())
    }
}

impl Phase {
    /// The share of clients in each site of the fleet. Shares for sites that it lacks wrap around.
    pub fn shares(&self, sites: usize) -> Vec<f64> {
        if self.sites.is_empty() {
            return vec![1.0 / sites as f64; sites];
        }
        let total: f64 = self.sites.iter().sum();
        (0..sites)
            .map(|site| self.sites.iter().skip(site).step_by(sites).sum::<f64>() / total)
            .collect()
    }

    pub fn aimed_at(&self, kinds: &[AttackKind], enrolled: u64) -> u64 {
        let chosen = self
            .attacks
            .iter()
            .filter(|attack| kinds.contains(&attack.kind));
        chosen
            .map(|attack| attack.accounts(enrolled))
            .max()
            .unwrap_or(0)
    }

    fn validate(&self, enrolled: u64) -> Result<()> {
        ensure!(
            (1..=86_400).contains(&self.seconds),
            "`seconds` must be from 1 to 86400"
        );
        not_negative("recoveries", self.recoveries)?;
        not_negative("enrollments", self.enrollments)?;
        not_negative("zipf", self.zipf)?;
        for (name, chance) in [
            ("typo", self.typo),
            ("vanish", self.vanish),
            ("fresh", self.fresh),
        ] {
            ensure!(
                (0.0..=1.0).contains(&chance),
                "`{name}` is {chance}; it must be from 0 to 1"
            );
        }
        ensure!(
            self.link_rtt_ms <= 2000,
            "`link_rtt_ms` can be at most 2000"
        );
        ensure!(
            self.copies.is_none_or(|copies| (1..=4).contains(&copies)),
            "`copies` must be from 1 to 4"
        );
        self.sites
            .iter()
            .try_for_each(|share| not_negative("sites", *share))?;
        ensure!(
            self.sites.is_empty() || self.sites.iter().any(|share| *share > 0.0),
            "`sites` are all 0"
        );
        for attack in &self.attacks {
            not_negative("rate", attack.rate)?;
            not_negative("zipf", attack.zipf)?;
            ensure!(
                (0.0..=1.0).contains(&attack.hang_up),
                "`hang_up` must be from 0 to 1"
            );
            ensure!(
                (0.0..=1.0).contains(&attack.reuse),
                "`reuse` must be from 0 to 1"
            );
            let (kind, accounts) = (attack.kind, attack.accounts(enrolled));
            ensure!(
                (1..=enrolled).contains(&accounts),
                "the `{kind}` attack aims at {accounts} accounts; it must be from 1 to the {enrolled} enrolled"
            );
        }
        for fault in &self.faults {
            not_negative("seconds", fault.seconds)?;
            ensure!(
                !fault.is_on_link()
                    || fault.kind.cuts()
                    || (fault.kind == FaultKind::Slow && fault.loss_percent.is_none()),
                "a link takes only `cut`, `mute`, `deafen`, or `slow` with `delay_ms`"
            );
            let is_skew = fault.kind == FaultKind::Skew;
            ensure!(
                fault.ahead_s.is_some() == is_skew,
                "a `skew` needs `ahead_s`, and no other fault takes it"
            );
            ensure!(
                (fault.delay_ms.is_some() || fault.loss_percent.is_some())
                    == (fault.kind == FaultKind::Slow),
                "a `slow` needs `delay_ms` or `loss_percent`, and no other fault takes them"
            );
            ensure!(
                fault
                    .loss_percent
                    .is_none_or(|loss| (0.0..=100.0).contains(&loss)),
                "`loss_percent` must be from 0 to 100"
            );
            ensure!(
                fault.sync_ms.is_some() == (fault.kind == FaultKind::SlowDisk),
                "a `slow_disk` needs `sync_ms`, and no other fault takes it"
            );
            let (at, seconds) = (fault.at, self.seconds);
            ensure!(
                (0.0..seconds as f64).contains(&at),
                "a fault is at {at} s, outside the phase's {seconds} s"
            );
        }
        Ok(())
    }
}

fn not_negative(name: &str, value: f64) -> Result<()> {
    ensure!(
        value.is_finite() && value >= 0.0,
        "`{name}` is {value}; it must be 0 or more"
    );
    Ok(())
}

impl AttackKind {
    /// The attacks that aim at other people's accounts.
    pub const ON_OTHERS: [Self; 3] = [Self::Guess, Self::Abandon, Self::Forged];
    /// Those that use the right passwords of accounts which honest people leave alone.
    pub const ON_OWN: [Self; 2] = [Self::Own, Self::Replay];

    pub fn is_on_own(self) -> bool {
        Self::ON_OWN.contains(&self)
    }
}

impl Attack {
    /// How many accounts it aims at. Unless the file says: all of them, or a tenth for `own` and `replay`.
    pub fn accounts(&self, enrolled: u64) -> u64 {
        self.accounts.unwrap_or(if self.kind.is_on_own() {
            enrolled.div_ceil(10)
        } else {
            enrolled
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: &str = "seed = 1\naccounts = 100\n[[phase]]\nname = 'calm'\nseconds = 10\n";

    fn with(more: &str) -> Result<Workload> {
        Workload::parse(&format!("{LEAST}{more}"))
    }

    #[test]
    fn every_shipped_workload_parses_and_fits_45_boxes() {
        for entry in
            std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap()
        {
            Workload::read(&entry.unwrap().path())
                .unwrap()
                .fits(&Layout::on_loopback(5, 9, 1).unwrap())
                .unwrap();
        }
    }

    #[test]
    fn a_mistake_is_named() {
        for (mistake, named) in [
            ("recoverys = 5", "unknown field `recoverys`"),
            ("typo = 1.5", "in phase \"calm\": `typo` is 1.5"),
            ("enrollments = -1", "`enrollments` is -1"),
            ("recoveries = inf", "`recoveries` is inf"),
            ("copies = 0", "`copies` must be from 1 to 4"),
            ("way = 'pigeon'", "expected `any` or `https`"),
            ("sites = [0, 0]", "`sites` are all 0"),
            (
                "attack = [{ kind = 'shout', rate = 1 }]",
                "expected one of `guess`",
            ),
            (
                "attack = [{ kind = 'guess', rate = 1, accounts = 101 }]",
                "aims at 101 accounts",
            ),
            (
                "attack = [{ kind = 'own', rate = 1, accounts = 100 }]",
                "none for honest people",
            ),
            (
                "fault = [{ kind = 'cut', target = 'rack:1', seconds = 1 }]",
                "write site:N",
            ),
            (
                "fault = [{ kind = 'kill', target = 'link:0-1', seconds = 1 }]",
                "a link takes only",
            ),
            (
                "fault = [{ kind = 'cut', target = 'link:1-1', seconds = 1 }]",
                "two different sites",
            ),
            (
                "fault = [{ at = 10, kind = 'cut', target = 'box:1', seconds = 1 }]",
                "outside the phase",
            ),
        ] {
            let error = format!("{:#}", with(mistake).unwrap_err());
            assert!(error.contains(named), "{error}");
        }
    }

    #[test]
    fn scaling_reaches_the_attacks_and_leaves_them_an_account() {
        let workload =
            with("recoveries = 50\nattack = [{ kind = 'guess', rate = 8, accounts = 2 }]").unwrap();
        let scaled = workload.scaled(0.5, 0.1).unwrap();
        assert_eq!(
            (scaled.accounts, scaled.aimed_at(&[AttackKind::Guess])),
            (10, 1)
        );
        assert_eq!(
            (
                scaled.phases[0].recoveries,
                scaled.phases[0].attacks[0].rate
            ),
            (25.0, 4.0)
        );
    }

    #[test]
    fn a_fault_is_timed_from_its_phase_and_ends_with_the_run() {
        let late = "[[phase]]\nname = 'late'\nseconds = 5\n";
        let fault = "fault = [{ at = 2, kind = 'kill', target = 'site:4', seconds = 99 }]";
        let workload = with(&format!("{late}{fault}")).unwrap();
        let faults: Vec<_> = workload
            .faults()
            .map(|fault| (fault.at, fault.seconds))
            .collect();
        assert_eq!(faults, [(12.0, 3.0)]);
        assert!(
            workload
                .fits(&Layout::on_loopback(4, 9, 1).unwrap())
                .is_err()
        );
    }

    #[test]
    fn shares_are_normalised_and_wrap_around_a_smaller_fleet() {
        let workload = with("sites = [2, 1, 1]").unwrap();
        assert_eq!(workload.phases[0].shares(2), [0.75, 0.25]);
        assert_eq!(workload.phases[0].shares(4), [0.5, 0.25, 0.25, 0.0]);
    }
}
