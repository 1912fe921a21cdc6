//! `timing.json`: what one load machine measured, second by second. Its size does not grow with the load.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::iter::Sum;
use std::ops::AddAssign;
use std::time::Duration;

use hushvault_map::Map;
use serde::{Deserialize, Serialize};

use super::gaps::PARTS;
use super::part::Part;
use super::soak::Readings;
use super::target::Target;
use super::waits::Waits;
use super::workload::{AttackKind, FaultKind, Workload, Write};
use crate::folder::Member;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timing {
    /// After scaling.
    pub workload: Workload,
    pub conditions: Conditions,
    pub part: Part,
    pub crypto_floor_us: f64,
    /// Enrollments that this part began, warm-up included. They are numbered, so the audit can name them.
    pub newcomers: u64,
    /// The same for the writes of each site.
    pub writes: Vec<u64>,
    pub seconds: Vec<Second>,
    pub faults: Vec<FaultMark>,
    pub reopenings: Vec<Reopening>,
    pub crashes: Vec<String>,
}

/// What all parts of one run share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub start_unix_ms: u64,
    pub first_account: u64,
    pub sites: usize,
    pub boxes: usize,
    pub gateways: usize,
    /// The longest round trip that the lab added. A fleet elsewhere has its own.
    pub rtt_ms: Option<u64>,
    /// The round trips between sites, where they are known.
    #[serde(default)]
    pub map: Option<Map>,
}

impl Conditions {
    pub fn site_names(&self) -> Vec<String> {
        let map = self.map.clone().unwrap_or_else(|| Map::even(self.sites, 0));
        (0..map.sites()).map(|site| map.name(site).into()).collect()
    }

    /// What the accounts that a part enrolls during this run have in their names.
    pub fn name(&self, part: Part) -> String {
        blake3::hash(format!("{} {part}", self.start_unix_ms).as_bytes()).to_hex()[..10].into()
    }
}

/// Everything counts in the second for which it was scheduled, except where it says otherwise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// Honest recoveries, by the client's site.
    pub recoveries: BTreeMap<usize, Waits>,
    /// Those of them whose account was under attack.
    pub attacked: Waits,
    /// Those of them that had real phones in a lean run.
    #[serde(default)]
    pub real_phones: Waits,
    pub enrollments: Waits,
    /// Every honest call, by its kind and then by the client's site.
    pub calls: BTreeMap<Kind, BTreeMap<usize, Waits>>,
    /// People who came again after a pause.
    pub returns: u64,
    /// How soon a try's app was told that there is no majority, if it was.
    pub told_no_majority: Waits,
    /// The same for being told that the vault is busy.
    pub told_overload: Waits,
    /// How late the generator began each honest call. The waits include this.
    pub lag: Waits,
    /// How each honest call ended.
    pub honest: Counts,
    /// Recoveries left out because wrong tries had spent the account.
    pub spent: u64,
    pub hostile: BTreeMap<AttackKind, Counts>,
    pub hostile_connections: u64,
    pub hostile_lag: Waits,
    /// Honest calls answered in this second.
    pub served: u64,
    #[serde(default)]
    pub served_by_part: [u64; PARTS],
    /// Hostile requests that were sent in this second.
    pub hostile_achieved: u64,
    /// Those of them that began with a freshly sealed `Open`.
    pub hostile_opens: u64,
    pub box_cpu_us: u64,
    /// The resident memory of the largest box.
    pub box_memory: u64,
    /// The most files that any box had open.
    pub box_files: u64,
    /// Only where boxes are asked for their metrics, as in a soak.
    #[serde(default)]
    pub boxes: Readings,
    pub gateway_cpu_us: u64,
    pub gateway_memory: u64,
    pub gateway_files: u64,
    pub generator_cpu_us: u64,
    /// Sockets that could not be opened at once, since the generator held as many as it may.
    pub waited_for_sockets: u64,
    /// The people who are waiting, or will come again, at the end of this second.
    #[serde(default)]
    pub present: u64,
    /// What lean phones sent in this second, and the connections that the generator began.
    #[serde(default)]
    pub datagrams: u64,
    #[serde(default)]
    pub connections: u64,
}

/// Calls whose waits are reported together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Kind {
    /// On an account with so many wrong guesses.
    Right(u8),
    Wrong,
    Enroll,
    Status,
    Write(Write),
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Right(wear) => write!(f, "right_after_{wear}"),
            Self::Wrong => f.write_str("wrong"),
            Self::Enroll => f.write_str("enroll"),
            Self::Status => f.write_str("status"),
            Self::Write(write) => f.write_str(write.into()),
        }
    }
}

impl From<Kind> for String {
    fn from(kind: Kind) -> Self {
        kind.to_string()
    }
}

impl TryFrom<String> for Kind {
    type Error = anyhow::Error;

    fn try_from(name: String) -> anyhow::Result<Self> {
        Ok(match (name.as_str(), name.strip_prefix("right_after_")) {
            (_, Some(wear)) => Self::Right(wear.parse()?),
            ("wrong", _) => Self::Wrong,
            ("enroll", _) => Self::Enroll,
            ("status", _) => Self::Status,
            (write, _) => Self::Write(write.parse()?),
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultMark {
    pub kind: FaultKind,
    pub target: Target,
    /// `None` if the fault was to be applied from outside; its times are then the workload's.
    pub members: Option<Vec<Member>>,
    pub start_s: f64,
    pub end_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reopening {
    pub asked_s: f64,
    pub answered_s: f64,
    pub granted: bool,
    pub reason: Option<String>,
}

/// How often each named thing happened.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts(pub BTreeMap<Cow<'static, str>, u64>);

/// The generator was at its bound on sockets and did not send a request that was due.
pub const DROPPED: &str = "dropped";

impl Counts {
    pub fn add(&mut self, name: &'static str) {
        *self.0.entry(Cow::Borrowed(name)).or_default() += 1;
    }

    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn total(&self) -> u64 {
        self.0.values().sum()
    }
}

impl AddAssign<&Counts> for Counts {
    fn add_assign(&mut self, other: &Counts) {
        other
            .0
            .iter()
            .for_each(|(name, count)| *self.0.entry(name.clone()).or_default() += count);
    }
}

impl Second {
    /// Counts an honest call's wait, or its failure.
    pub fn add(&mut self, kind: Kind, site: usize, wait: Option<Duration>) {
        self.waits_of(kind, site).add(wait);
        if kind == Kind::Enroll {
            self.enrollments.add(wait);
        }
    }

    fn waits_of(&mut self, kind: Kind, site: usize) -> &mut Waits {
        self.calls.entry(kind).or_default().entry(site).or_default()
    }

    pub fn all_recoveries(&self) -> Waits {
        self.recoveries.values().sum()
    }

    pub fn recoveries_from(&self, site: usize) -> Waits {
        self.recoveries.get(&site).cloned().unwrap_or_default()
    }
}

impl AddAssign<&Second> for Second {
    fn add_assign(&mut self, other: &Second) {
        other
            .recoveries
            .iter()
            .for_each(|(site, waits)| *self.recoveries.entry(*site).or_default() += waits);
        other
            .hostile
            .iter()
            .for_each(|(kind, counts)| *self.hostile.entry(*kind).or_default() += counts);
        for (kind, sites) in &other.calls {
            for (site, waits) in sites {
                *self.waits_of(*kind, *site) += waits;
            }
        }
        self.returns += other.returns;
        self.real_phones += &other.real_phones;
        self.attacked += &other.attacked;
        self.enrollments += &other.enrollments;
        self.told_no_majority += &other.told_no_majority;
        self.told_overload += &other.told_overload;
        self.lag += &other.lag;
        self.hostile_lag += &other.hostile_lag;
        self.honest += &other.honest;
        self.spent += other.spent;
        self.hostile_connections += other.hostile_connections;
        self.waited_for_sockets += other.waited_for_sockets;
        self.present += other.present;
        self.datagrams += other.datagrams;
        self.connections += other.connections;
        self.served += other.served;
        (self.served_by_part.iter_mut().zip(other.served_by_part)).for_each(|(own, it)| *own += it);
        self.hostile_achieved += other.hostile_achieved;
        self.hostile_opens += other.hostile_opens;
        self.gateway_cpu_us += other.gateway_cpu_us;
        self.gateway_memory = self.gateway_memory.max(other.gateway_memory);
        self.gateway_files = self.gateway_files.max(other.gateway_files);
        self.box_files = self.box_files.max(other.box_files);
        self.boxes += &other.boxes;
        self.box_cpu_us += other.box_cpu_us;
        self.box_memory = self.box_memory.max(other.box_memory);
        self.generator_cpu_us += other.generator_cpu_us;
    }
}

impl<'a> Sum<&'a Second> for Second {
    fn sum<I: Iterator<Item = &'a Second>>(seconds: I) -> Self {
        let mut all = Self::default();
        seconds.for_each(|second| all += second);
        all
    }
}
