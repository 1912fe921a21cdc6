//! What segments cost in CPU, beside the cipher alone. The disk is memory.

use std::time::{Duration, Instant};

use super::*;

/// The least of several runs.
fn time(mut work: impl FnMut()) -> Duration {
    let timed = |_| {
        let start = Instant::now();
        work();
        start.elapsed()
    };
    (0..20).map(timed).min().unwrap()
}

/// One partition of a billion accounts, and a young segment with an eighth of them.
#[test]
#[ignore = "a benchmark"]
fn merges_and_lookups() {
    let (dice, disk) = (&mut dice(1), &mut MemoryDisk::default());
    let model = accounts(195_000, dice);
    let old = write(disk, name(OLD, 1), &model);
    let file_bytes = disk.file(old.file()).len();
    println!("{} bytes an account", file_bytes / model.len());

    let mut page = [0; PAGE];
    let sealing = time(|| (0..1000).for_each(|_| old.sealer.seal([0; 12], &[], &mut page)));
    println!("sealing a page: {:?}", sealing / 1000);

    let all = Vec::from_iter(model.keys().copied());
    let keys = Vec::from_iter((0..10_000).map(|_| all[dice.random_range(0..all.len())]));
    let mut count = 0;
    let lookups = time(|| count = keys.iter().map(|key| reads(disk, &old, *key)).sum());
    println!("a lookup: {:?}, {count} reads in 10,000", lookups / 10_000);

    let mistyped = |key: &Key| row(*key, &[1; 30], Record::AsBefore);
    let changes = Model::from_iter(model.keys().step_by(8).map(mistyped));
    let young = write(disk, name(YOUNG, 2), &changes);
    let merging = time(|| {
        let inputs = vec![all_of(&young), all_of(&old)];
        let new = merged(&mut ReadOnly(disk), name(OLD, 3), inputs, bytes(&model));
        assert_eq!(new.unwrap().summary().rows, model.len() as u64);
    });
    let rate = file_bytes as f64 / merging.as_secs_f64() / 1e6;
    println!("a merge: {merging:?}, {rate:.0} MB/s written");
}

/// It drops what is written, or the time would be that of growing a vector.
struct ReadOnly<'a>(&'a MemoryDisk);

impl Disk for ReadOnly<'_> {
    fn list(&self) -> std::io::Result<Vec<String>> {
        self.0.list()
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> std::io::Result<Vec<u8>> {
        self.0.read(file, offset, len)
    }

    fn write(&mut self, _: &str, _: u64, _: &[u8]) -> std::io::Result<()> {
        Ok(())
    }

    fn sync(&mut self, _: &str) -> std::io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, _: &str) -> std::io::Result<()> {
        Ok(())
    }
}
