//! What a run of many seeds adds up to.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

type Counts<K> = BTreeMap<K, Count>;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Totals {
    pub seeds: u64,
    pub failures: Vec<Failure>,
    /// A hash of all that boxes sent and when. Two runs of the same seeds must agree on it.
    pub fingerprint: u64,
    pub(super) simulated: Duration,
    pub(super) events: u64,
    pub(super) faults: Counts<super::faults::Fault>,
    pub(super) lies: Counts<super::hostile::Lie>,
    /// Of boxes whose own hosts had lied.
    pub(super) panics: Counts<String>,
    pub(super) results: Counts<&'static str>,
    pub(super) outcomes: Counts<&'static str>,
    /// By `Notice::kind`.
    pub(super) notices: Counts<&'static str>,
    /// Situations that only the simulator can see.
    pub(super) situations: Counts<&'static str>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Failure {
    pub seed: u64,
    pub what: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Count {
    pub times: u64,
    seeds: u64,
}

/// Counts one occurrence within a single seed.
pub(super) fn count<K: Ord>(counts: &mut Counts<K>, key: K) {
    counts
        .entry(key)
        .or_insert(Count { times: 0, seeds: 1 })
        .times += 1;
}

impl Totals {
    pub fn merge(mut self, other: Self) -> Self {
        self.seeds += other.seeds;
        self.failures.extend(other.failures);
        self.fingerprint = self.fingerprint.wrapping_add(other.fingerprint);
        self.simulated += other.simulated;
        self.events += other.events;
        add(&mut self.faults, other.faults);
        add(&mut self.lies, other.lies);
        add(&mut self.panics, other.panics);
        add(&mut self.results, other.results);
        add(&mut self.outcomes, other.outcomes);
        add(&mut self.notices, other.notices);
        add(&mut self.situations, other.situations);
        self
    }
}

fn add<K: Ord>(sum: &mut Counts<K>, more: Counts<K>) {
    for (key, more) in more {
        let sum = sum.entry(key).or_default();
        sum.times += more.times;
        sum.seeds += more.seeds;
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const IN_FULL: usize = 30;
        table(f, "faults", &self.faults)?;
        if !self.lies.is_empty() {
            table(f, "lies of hosts", &self.lies)?;
            table(f, "panics that they caused", &self.panics)?;
        }
        table(f, "what boxes answered", &self.results)?;
        table(f, "what the real client concluded", &self.outcomes)?;
        table(f, "paths in the kernel", &self.notices)?;
        table(f, "situations", &self.situations)?;
        for (earlier, Failure { seed, what }) in self.failures.iter().enumerate() {
            let what = if earlier < IN_FULL {
                what
            } else {
                what.lines().next().unwrap_or_default()
            };
            writeln!(f, "seed {seed} FAILED: {what}")?;
        }
        let Self {
            seeds,
            events,
            fingerprint,
            ..
        } = self;
        let hours = self.simulated.as_secs_f64() / 3600.0;
        let faults: u64 = self.faults.values().map(|count| count.times).sum();
        write!(
            f,
            "{seeds} seeds, {hours:.1} simulated hours, {events} events, {faults} faults, "
        )?;
        write!(
            f,
            "fingerprint {fingerprint:016x}: {} failed",
            self.failures.len()
        )
    }
}

fn table<K: fmt::Display>(
    f: &mut fmt::Formatter<'_>,
    title: &str,
    counts: &Counts<K>,
) -> fmt::Result {
    writeln!(f, "{title:<58}{:>12}{:>10}", "times", "seeds")?;
    for (key, Count { times, seeds }) in counts {
        writeln!(f, "  {:<56}{times:>12}{seeds:>10}", key.to_string())?;
    }
    writeln!(f)
}
