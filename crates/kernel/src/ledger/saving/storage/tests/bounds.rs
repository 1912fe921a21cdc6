//! What the store may cost in memory, room and writes, whatever its accounts do.

use super::*;

impl Copy {
    /// One entry, which gives these accounts such a head and such a record.
    fn change(&mut self, accounts: &[AccountHash], head: &[u8], record: Record) {
        let (term, index) = (self.term, self.ledger.through() + 1);
        self.ledger.begin_entry(Position { term, index });
        for account in accounts {
            (self.ledger.store).put(Row::new(Key::of(*account), head, record));
        }
        self.ledger.end_entry();
    }

    fn disk_bytes(&self) -> usize {
        self.worker.disk.0.values().map(Vec::len).sum()
    }
}

#[test]
fn the_disk_does_not_grow_with_history() {
    let mut copy = Copy::new(5);
    let mut most_in_500_entries = || {
        let sizes = (0..50).map(|_| {
            copy.serve(10);
            copy.disk_bytes()
        });
        sizes.max().unwrap()
    };
    let [_, early, .., late] = [(); 8].map(|()| most_in_500_entries());
    assert!(late <= early + early / 20, "{early} bytes became {late}");
}

#[test]
fn accounts_that_are_aimed_at_one_partition_cost_no_more_memory_or_replay_than_two_laps() {
    let mut copy = Copy::new(6);
    let sizes = Sizes::of(&copy.keys.founding().charter);
    copy.ledger.standing.totals.enrollments = 1 << 20;
    // A row has 128 bytes, so a lap has 128 rows, and these are 20 laps.
    let (lap, mut most) = (sizes.cut_bytes << sizes.most_bits, 0);
    for number in 0..2560 {
        let mut aimed = account(number);
        aimed.0[..2].fill(0);
        copy.change(&[aimed], &[1; 4], Record::Some(&[1; 109]));
        copy.work();
        let unmerged = copy.ledger.through() - copy.files().keeps_chain_after();
        most = (copy.ledger.store.memory_bytes() as u64)
            .max(128 * unmerged)
            .max(most);
    }
    assert!((lap..2 * lap).contains(&most), "{most} bytes");
}

/// One partition of a billion accounts, or of three, through two folds. A cut's bytes are the same however many
/// partitions there are.
#[test]
#[ignore = "a benchmark"]
fn bytes_written_for_each_cut() {
    for count in [195_000, 586_000] {
        let mut copy = Copy::of_scale(0, Charter::BLOCK_FACTS);
        let (at, head, record) = (Position { term: 2, index: 2 }, [1; 30], [1; 169]);
        let mut accounts = Vec::from_iter((0..count).map(|_| AccountHash(copy.dice.random())));
        accounts.sort_unstable_by_key(|it| Key::of(*it));
        let row = |it: &AccountHash| Row::new(Key::of(*it), &head, Record::Some(&record));
        let (rows, origin) = (
            Vec::from_iter(accounts.iter().map(row)),
            Origin::new(&copy.keys, 0, at, 0),
        );
        let (disk, keys) = (&mut copy.worker.disk, &copy.keys);
        (origin.write_partition(disk, keys, Partition::ALL, &rows)).unwrap();
        origin.write_block(disk, keys, &mut copy.ledger).unwrap();
        copy.restart();
        let (old, mut written) = (copy.disk_bytes(), 0);
        for _ in 0..64 {
            while copy.ledger.chain.unwritten.is_empty() {
                let two = [(); 2].map(|()| accounts[copy.dice.random_range(0..count)]);
                copy.change(&two, &head, Record::AsBefore);
            }
            let before = copy.names();
            copy.work();
            let new = copy.names().into_iter().filter(|it| !before.contains(it));
            written += new
                .map(|it| copy.worker.disk.0[&it.to_string()].len())
                .sum::<usize>();
        }
        assert_eq!(copy.files().size().1, 1);
        println!(
            "{count} accounts in {old} bytes: {} written for each cut",
            written / 64
        );
    }
}
