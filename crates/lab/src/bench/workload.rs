//! A workload file, as `docs/interface.md` describes it.

mod mistakes;

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hushvault_protocol::GUESSES;
use serde::{Deserialize, Serialize};

use super::past::Past;
use super::schedule::WARM_UP_S;
use super::target::Target;
use crate::folder::Layout;
use crate::history::Got;
use crate::local::Hosts;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    /// Enrolled before the clock starts.
    pub accounts: u64,
    /// Their wrong guesses so far. With a past, each account's owner lives in one site and calls from there.
    #[serde(default)]
    pub past: Past,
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
    pub statuses: f64,
    #[serde(default)]
    pub changes: f64,
    #[serde(default)]
    pub resets: f64,
    #[serde(default)]
    pub erasures: f64,
    #[serde(default)]
    pub deletions: f64,
    #[serde(default)]
    pub typo: f64,
    #[serde(default)]
    pub vanish: f64,
    #[serde(default)]
    pub fresh: f64,
    #[serde(default)]
    pub zipf: f64,
    /// The share of recoveries by people who never type the right password.
    #[serde(default)]
    pub forgotten: f64,
    /// The chance that such a person stops after a try.
    #[serde(default = "one_in_four")]
    pub give_up: f64,
    /// The chance that someone who got no answer calls again.
    #[serde(default)]
    pub come_back: f64,
    /// The mean pause before either of them does.
    #[serde(default = "five")]
    pub pause_s: f64,
    /// The share of recoveries and status calls that go to the `busy_accounts`, from every site and without typos.
    #[serde(default)]
    pub busy: f64,
    #[serde(default = "ten")]
    pub busy_accounts: u64,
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

/// What an owner can do to an account, beyond enrolling it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumString, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Write {
    Change,
    Reset,
    Erase,
    Delete,
}

impl Write {
    pub fn success(self) -> Got {
        match self {
            Self::Change | Self::Reset => Got::Changed,
            Self::Erase => Got::Erased,
            Self::Delete => Got::Locked,
        }
    }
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
    /// Around the gateways, on links of the attacker's own to the boxes, with a stolen gateway key.
    Direct,
    /// The same with a key that no box knows, so each request is a connection that is turned away.
    Keyless,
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

fn one_in_four() -> f64 {
    0.25
}

fn five() -> f64 {
    5.0
}

fn ten() -> u64 {
    10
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
        let text = crate::files::read_text(path)?;
        Self::parse(&text).with_context(|| format!("{} is not a valid workload", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        mistakes::check(&workload).map_err(|mistake| mistakes::locate(mistake.into(), text))?;
        Ok(workload)
    }

    /// Adds the line to an error that is a mistake in this file, but showed only later: once scaled, or beside the fleet.
    pub fn locate(error: anyhow::Error, path: &Path) -> anyhow::Error {
        mistakes::locate(error, &std::fs::read_to_string(path).unwrap_or_default())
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
            phase.statuses *= rates;
            phase.changes *= rates;
            phase.resets *= rates;
            phase.erasures *= rates;
            phase.deletions *= rates;
            for attack in &mut phase.attacks {
                attack.rate *= rates;
                attack.accounts = attack.accounts.map(scale);
            }
        }
        self.accounts = scale(self.accounts);
        mistakes::check(&self).context("after scaling")?;
        Ok(self)
    }

    /// Checks that every fault and attack has its targets in this fleet.
    pub fn fits(&self, layout: &Layout) -> Result<()> {
        Ok(mistakes::fit(self, layout)?)
    }

    pub fn has_room_for_writes(&self, sites: usize) -> Result<()> {
        Ok(mistakes::room_for_writes(self, sites)?)
    }

    /// How many accounts are set aside for writes: in each site, more than the busiest will use.
    pub fn writers(&self, sites: usize) -> u64 {
        let in_phase = |site: usize, (span, phase): (Range<usize>, &Phase)| {
            let seconds = span.len() as f64 + if span.start == 0 { WARM_UP_S } else { 0.0 };
            let rate: f64 = phase.writes().iter().map(|(_, rate)| rate).sum();
            rate * seconds * phase.shares(sites)[site]
        };
        let in_site = |site| self.timeline().map(|it| in_phase(site, it)).sum();
        let mean = (0..sites).map(in_site).fold(0.0, f64::max);
        ((1.05 * mean + 6.0 * mean.sqrt()).ceil() as u64).saturating_mul(sites as u64)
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

    /// How many honest people come in a second.
    pub fn visits(&self) -> f64 {
        let writes: f64 = self.writes().iter().map(|(_, rate)| rate).sum();
        self.recoveries + self.enrollments + self.statuses + writes
    }

    /// About how many calls they make, with those that follow a typo.
    pub fn tries(&self) -> f64 {
        let repeats: f64 = (1..i32::from(GUESSES))
            .map(|typos| self.typo.powi(typos))
            .sum();
        self.visits() + self.recoveries * repeats
    }

    /// Each with its rate.
    pub fn writes(&self) -> [(Write, f64); 4] {
        [
            (Write::Change, self.changes),
            (Write::Reset, self.resets),
            (Write::Erase, self.erasures),
            (Write::Delete, self.deletions),
        ]
    }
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
            ("recoveries = 1e300", "at most 100 million"),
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
            assert!(error.contains(named) && error.contains("line 6"), "{error}");
        }
    }

    #[test]
    fn a_mistake_has_the_line_of_its_field_or_else_of_its_table() {
        let fault =
            "[[phase]]\nname = 'b'\nseconds = 1\n[[phase.fault]]\nkind = 'skew'\ntarget = 'all'\n";
        for (text, line) in [
            (format!("{LEAST}{fault}seconds = -1"), "line 12:"),
            (format!("{LEAST}{fault}seconds = 1"), "line 9:"),
            (LEAST.replace("100", "0"), "line 2:"),
            (format!("\npast = 'old'\n{LEAST}"), "line 2,"),
            (format!("\npast = [0, 0]\n{LEAST}"), "line 2,"),
            (format!("\npast = [2, -1]\n{LEAST}"), "line 2,"),
        ] {
            let error = Workload::parse(&text).unwrap_err().to_string();
            assert!(error.contains(line), "{error}");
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
