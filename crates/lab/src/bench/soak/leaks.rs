//! Whether memory and open files end where they began: in the last seconds of the first and the last phase.

use std::fmt;

use serde::Serialize;

use crate::bench::timing::Second;

/// The lowest of this many readings is taken, since a call in flight holds memory and may hold a socket.
const READINGS: usize = 5;
/// An allocator keeps some of what was freed.
const SPARE_SHARE: u64 = 4;
const SPARE_BYTES: u64 = 16 << 20;
/// A box opens a ledger or record file when it first writes to it.
const SPARE_FILES: u64 = 16;
/// The most that the ledger may keep in memory for one enrollment or wrong try.
const LEDGER_BYTES: u64 = 64;

#[derive(Debug, Serialize)]
pub struct Level {
    pub of: &'static str,
    pub began: u64,
    pub ended: u64,
    pub limit: u64,
}

/// `calm` is the length of the first phase.
pub fn levels(seconds: &[Second], calm: usize) -> Vec<Level> {
    let (first, all) = (&seconds[..calm], seconds.iter().sum::<Second>());
    let wrong: u64 = all
        .hostile
        .values()
        .chain([&all.honest])
        .map(|counts| counts.get("wrong"))
        .sum();
    let ledger = (all.enrollments.count() + wrong) * LEDGER_BYTES;
    let level = |of, read: fn(&Second) -> u64, spare: &dyn Fn(u64) -> u64| {
        // The very last reading may come too late to count, and 0 is no reading.
        let lowest = |seconds: &[Second]| {
            seconds
                .iter()
                .rev()
                .take(READINGS)
                .map(read)
                .filter(|it| *it > 0)
                .min()
                .unwrap_or(0)
        };
        let began = lowest(first);
        Level {
            of,
            began,
            ended: lowest(seconds),
            limit: began + spare(began),
        }
    };
    let spare_kib = |began_kib| began_kib / SPARE_SHARE + (SPARE_BYTES >> 10);
    vec![
        level(
            "KiB in the largest box, beside its bounded tables",
            |it| it.boxes.memory_beside_tables >> 10,
            &|began| spare_kib(began) + (ledger >> 10),
        ),
        level(
            "KiB in the largest gateway",
            |it| it.gateway_memory >> 10,
            &spare_kib,
        ),
        level("most open files in a box", |it| it.box_files, &|_| {
            SPARE_FILES
        }),
        level(
            "most open files in a gateway",
            |it| it.gateway_files,
            &|_| SPARE_FILES,
        ),
    ]
}

impl Level {
    /// What was not measured does not pass.
    pub fn holds(&self) -> bool {
        self.began > 0 && (1..=self.limit).contains(&self.ended)
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}: from {} to {}, and the limit is {}",
            self.of, self.began, self.ended, self.limit
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::soak::Readings;

    #[test]
    fn a_leak_fails_and_so_does_a_missing_reading() {
        let memory = |memory_beside_tables| Readings {
            memory_beside_tables,
            ..Readings::default()
        };
        let began = Second {
            boxes: memory(64 << 20),
            gateway_memory: 8 << 20,
            box_files: 90,
            ..Second::default()
        };
        let ended = Second {
            boxes: memory(97 << 20),
            box_files: 106,
            ..began.clone()
        };
        let levels = levels(
            &[vec![began; READINGS], vec![ended; READINGS]].concat(),
            READINGS,
        );
        assert_eq!(
            Vec::from_iter(levels.iter().map(Level::holds)),
            [false, true, true, false]
        );
    }
}
