//! What the boxes' metrics say at the end of each second.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The tables that fill slowly, each with its bound in MiB: five feeds of 16 and 36 of tallies, and the counts of calls.
/// A box's word for their size is taken only so far.
const TABLES: [(&str, u64); 2] = [
    ("hushvault_ledger_table_bytes", 5 * 16 + 36),
    ("hushvault_admission_table_bytes", 48),
];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Readings {
    /// The most resident memory that any box has beside its own tables.
    pub memory_beside_tables: u64,
    /// The boxes that vote and serve.
    pub voters: BTreeSet<usize>,
    pub journal_syncs: Syncs,
    pub chip_syncs: Syncs,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Syncs {
    pub count: u64,
    pub seconds: f64,
}

/// Turns each box's running totals into what is new.
#[derive(Default)]
pub struct Reader(HashMap<(usize, &'static str), Syncs>);

impl Reader {
    /// `value` looks a series up. A box that did not answer has none.
    pub fn read(&mut self, number: usize, value: impl Fn(&str) -> Option<f64>) -> Readings {
        let whole = |name: &str| value(name).unwrap_or(0.0) as u64;
        let tables = TABLES.map(|(name, most_mib)| whole(name).min(most_mib << 20));
        let mut syncs = |volume| {
            let of = |name| value(&format!("hushvault_{name}_total{{volume=\"{volume}\"}}"));
            let (count, seconds) = (of("syncs")? as u64, of("sync_seconds")?);
            let before = self.0.insert((number, volume), Syncs { count, seconds });
            // A total that has gone down is a new process's.
            let before = before.filter(|it| it.count <= count && it.seconds <= seconds);
            let before = before.unwrap_or_default();
            Some(Syncs {
                count: count - before.count,
                seconds: seconds - before.seconds,
            })
        };
        Readings {
            memory_beside_tables: whole("process_resident_memory_bytes")
                .saturating_sub(tables.iter().sum()),
            voters: BTreeSet::from_iter((whole("hushvault_ready") == 1).then_some(number)),
            journal_syncs: syncs("disk").unwrap_or_default(),
            chip_syncs: syncs("chip").unwrap_or_default(),
        }
    }
}

impl AddAssign<&Readings> for Readings {
    fn add_assign(&mut self, other: &Readings) {
        self.memory_beside_tables = self.memory_beside_tables.max(other.memory_beside_tables);
        self.voters.extend(&other.voters);
        self.journal_syncs += other.journal_syncs;
        self.chip_syncs += other.chip_syncs;
    }
}

impl AddAssign for Syncs {
    fn add_assign(&mut self, other: Syncs) {
        self.count += other.count;
        self.seconds += other.seconds;
    }
}

/// How long one volume's syncs took, on average over all boxes. It goes by seconds, since slow ones have few syncs.
#[derive(Debug, Serialize)]
pub struct SyncTime {
    pub median_second_ms: f64,
    pub worst_second_ms: f64,
}

impl SyncTime {
    pub fn of(seconds: impl Iterator<Item = Syncs>) -> Self {
        let mean_ms = |it: Syncs| 1000.0 * it.seconds / it.count as f64;
        let mut means = Vec::from_iter(seconds.filter(|it| it.count > 0).map(mean_ms));
        means.sort_by(f64::total_cmp);
        Self {
            median_second_ms: means.get(means.len() / 2).copied().unwrap_or_default(),
            worst_second_ms: means.last().copied().unwrap_or_default(),
        }
    }
}

impl fmt::Display for SyncTime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (median, worst) = (self.median_second_ms, self.worst_second_ms);
        write!(
            f,
            "{median:.2} ms in the median second, and {worst:.2} in the worst"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(reader: &mut Reader, series: &[(&str, f64)]) -> Readings {
        reader.read(3, |name| Some(series.iter().find(|it| it.0 == name)?.1))
    }

    #[test]
    fn a_table_excuses_its_own_size_and_no_more_than_its_bound() {
        let mib = f64::from(1 << 20);
        for (ledger, admission, rest) in [(0, 0, 400), (30, 10, 360), (300, 0, 284), (0, 99, 352)] {
            let series = [
                ("process_resident_memory_bytes", 400.0 * mib),
                (TABLES[0].0, f64::from(ledger) * mib),
                (TABLES[1].0, f64::from(admission) * mib),
            ];
            let readings = read(&mut Reader::default(), &series);
            assert_eq!(readings.memory_beside_tables, rest << 20);
        }
    }

    #[test]
    fn each_sync_counts_once_though_its_box_is_silent_or_restarts() {
        let mut reader = Reader::default();
        let totals = [
            Some((100.0, 0.5)),
            None,
            Some((200.0, 2.5)),
            Some((50.0, 2.0)),
        ];
        let seconds = totals.map(|totals| {
            let series = totals.map(|(count, seconds)| {
                [
                    ("hushvault_syncs_total{volume=\"disk\"}", count),
                    ("hushvault_sync_seconds_total{volume=\"disk\"}", seconds),
                ]
            });
            read(&mut reader, series.as_ref().map_or(&[], |it| it)).journal_syncs
        });
        let time = SyncTime::of(seconds.into_iter());
        assert_eq!((time.median_second_ms, time.worst_second_ms), (20.0, 40.0));
    }
}
