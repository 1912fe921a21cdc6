use std::io;

use super::*;
use crate::base::hardware::Disk;
use crate::fixtures::MemoryDisk;
use crate::ledger::blocks::LEDGER_FILES;
use crate::ledger::saved::SavedTables;

/// Gives each of these accounts a life of its own kind, and writes the blocks.
fn live(ledgers: &mut Ledgers, disk: &mut MemoryDisk, numbers: std::ops::Range<u64>) {
    for number in numbers {
        let (account, by) = (account(number), id(RIGHT));
        let (home, lane) = (account.home(), number as usize % LOGS);
        let typo = [
            (lane, Fact::Held(account, id(1))),
            (
                home,
                Fact::Wrong(
                    account,
                    WrongTry {
                        id: id(1),
                        lane: lane as u8,
                    },
                ),
            ),
        ];
        let later = match number % 7 {
            0 => vec![],
            1 => typo.to_vec(),
            2 => [&typo[..], &[(lane, Fact::Refunded(account, id(1)))]].concat(),
            3 => vec![
                (home, Fact::Changed { account, by }),
                (lane, Fact::Fenced(account, 2)),
            ],
            4 => {
                vec![
                    (
                        home,
                        Fact::Erased {
                            account,
                            by,
                            enrollment: id(2),
                        },
                    ),
                    (home, Fact::Charged(account, 1)),
                    (home, Fact::Settled(account)),
                ]
            }
            5 => vec![(home, Fact::Deleted(account))],
            _ => vec![(home, Fact::Placeholder(super::account(number + 1_000_000)))],
        };
        for (log, fact) in [(home, Fact::Enrolled(account))].into_iter().chain(later) {
            let ledger = &mut ledgers.logs[log];
            ledger.begin_next_entry();
            ledger.learn(fact);
            let block = ledger.end_entry(&ledgers.keys, 1).unwrap();
            disk.write(LEDGER_FILES[log], block.offset, &block.bytes)
                .unwrap();
        }
    }
}

/// A disk with tables saved after so many accounts.
fn saved(accounts: u64) -> (Ledgers, MemoryDisk) {
    let (mut ledgers, mut disk) = (Ledgers::new(), MemoryDisk::default());
    live(&mut ledgers, &mut disk, 1..accounts);
    SavedTables::save_all(ledgers.logs.each_ref(), &mut disk, &ledgers.keys).unwrap();
    (ledgers, disk)
}

fn restore(disk: &MemoryDisk, keys: &Keys) -> Option<[Ledger; LOGS]> {
    let saved = SavedTables::find(disk)?;
    SavedTables::all_or_none(
        Ledger::for_each_log(keys).map(|empty| saved.restore(empty, disk, keys)),
    )
}

fn file(disk: &MemoryDisk, log: u8) -> String {
    SavedTables::find(disk).unwrap().file(log)
}

/// All that the rule can ask about an account.
fn view(ledger: &Ledger, account: AccountHash) -> String {
    let tries = [1, 2, RIGHT].map(|one| {
        (
            ledger.comparable(account, id(one)),
            ledger.guesses.is_charged(account, id(one)),
        )
    });
    let version = ledger.accounts.past(account).map(|past| past.version);
    format!(
        "{:?}",
        (tries, ledger.held(account), ledger.fence(account), version)
    )
}

#[test]
fn saved_tables_and_the_blocks_after_them_give_the_ledgers_that_never_stopped() {
    let (mut ledgers, mut disk) = saved(2000);
    live(&mut ledgers, &mut disk, 2000..3000);
    let restored = restore(&disk, &ledgers.keys)
        .unwrap()
        .map(|ledger| ledger.load(&disk, &ledgers.keys));
    for (restored, kept) in restored.iter().zip(&ledgers.logs) {
        assert!((1..kept.head().offset).contains(&restored.saved_bytes));
        let whole = |one: &Ledger| {
            crate::base::encode(&(&one.tip, one.totals, &one.newly_held, one.slots()))
        };
        assert_eq!(whole(restored), whole(kept));
        for account in (0..3000).chain(1_000_000..1_003_000).map(account) {
            assert_eq!(view(restored, account), view(kept, account));
            let last_tally = |one: &Ledger| Some(one.tally_positions(account).next()?.1.tallied);
            assert!(last_tally(restored) >= last_tally(kept));
        }
    }
}

#[test]
fn any_damage_to_one_file_or_a_file_of_another_saving_spoils_all_five() {
    let (mut ledgers, mut disk) = saved(50);
    let earlier = disk.clone();
    live(&mut ledgers, &mut disk, 50..100);
    SavedTables::save_all(ledgers.logs.each_ref(), &mut disk, &ledgers.keys).unwrap();
    let survives = |harm: &dyn Fn(&mut MemoryDisk)| {
        let mut disk = disk.clone();
        harm(&mut disk);
        restore(&disk, &ledgers.keys).is_some()
    };
    assert!(survives(&|_| ()));
    for log in [0, 3] {
        let name = &file(&disk, log);
        for at in (0..disk.0[name].len()).step_by(disk.0[name].len() / 20) {
            assert!(!survives(&|disk| disk.file(name)[at] ^= 1));
            assert!(!survives(&|disk| disk.file(name).truncate(at)));
        }
        assert!(!survives(&|disk| disk
            .file(name)
            .clone_from(&earlier.0[&file(&earlier, log)])));
        assert!(!survives(
            &|disk| *disk.file(name) = disk.0[&file(disk, 1)].clone()
        ));
    }
    assert!(!survives(&|disk| disk
        .file("ledger-2")
        .clone_from(&earlier.0["ledger-2"])));
}

/// A box would misread tables that a release with another layout had saved.
#[test]
fn the_layout_changes_only_with_the_number_in_the_key_of_the_tables() {
    let (_, disk) = saved(100);
    let mut hasher = blake3::Hasher::new();
    disk.0.values().for_each(|file| _ = hasher.update(file));
    assert_eq!(&hasher.finalize().to_hex()[..16], "3e2fa2661d5fe1e6");
}

/// Each file has a fifth of every log's guesses, so one older file among four newer ones would forget wrong guesses that
/// no replay brings back.
#[test]
fn savings_cannot_be_mixed() {
    let (mut ledgers, mut disk) = saved(50);
    let earlier = disk.clone();
    live(&mut ledgers, &mut disk, 50..100);
    SavedTables::save_all(ledgers.logs.each_ref(), &mut disk, &ledgers.keys).unwrap();
    assert!(restore(&disk, &ledgers.keys).is_some());
    for log in [0, 3] {
        let name = &file(&disk, log);
        let mut disk = disk.clone();
        disk.file(name).clone_from(&earlier.0[&file(&earlier, log)]);
        assert!(
            restore(&disk, &ledgers.keys).is_none(),
            "an older {name} was taken"
        );
    }
}

/// One ledger may lie in memory in several ways, since its logs load side by side. Half of each is neither.
#[test]
fn a_part_opens_only_after_the_part_that_it_was_written_after() {
    let (mut ledgers, mut disk) = saved(50);
    let name = &file(&disk, 2);
    let other = disk.0[name].clone();
    ledgers.logs[2].totals.refunded += 1;
    SavedTables::save_all(ledgers.logs.each_ref(), &mut disk, &ledgers.keys).unwrap();
    let second_part = 4 + u32::from_le_bytes(*other.first_chunk().unwrap()) as usize;
    disk.file(name)[second_part..].copy_from_slice(&other[second_part..]);
    assert!(restore(&disk, &ledgers.keys).is_none());
}

/// It has no room for the last file of the tables.
struct SmallDisk(MemoryDisk);

impl Disk for SmallDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.0.read(file, offset, len)
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if file.starts_with("tables-4") && offset > 1000 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.write(file, offset, bytes)
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        self.0.sync(file)
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.0.remove(file)
    }
}

/// The box would halt at its next write.
#[test]
fn a_saving_that_fills_the_disk_gives_the_room_back_and_leaves_the_last_one() {
    let (mut ledgers, mut disk) = saved(50);
    live(&mut ledgers, &mut disk, 50..100);
    let before = disk.clone();
    let mut disk = SmallDisk(disk);
    let saved = SavedTables::save_all(ledgers.logs.each_ref(), &mut disk, &ledgers.keys);
    assert_eq!(saved.unwrap_err().kind(), io::ErrorKind::StorageFull);
    assert!(disk.0.0 == before.0);
}

#[test]
fn tables_that_were_saved_between_two_blocks_take_the_later_one() {
    let (mut ledgers, mut disk) = saved(50);
    let (account, keys) = (account(7000), &ledgers.keys);
    ledgers.logs[0].begin_next_entry();
    ledgers.logs[0].learn(Fact::Held(account, id(1)));
    SavedTables::save_all(ledgers.logs.each_ref(), &mut disk, keys).unwrap();
    live(&mut ledgers, &mut disk, 50..100);
    let [restored, ..] = restore(&disk, &ledgers.keys).unwrap();
    let restored = restored.load(&disk, &ledgers.keys);
    assert_eq!(restored.digest(), ledgers.logs[0].digest());
    assert_eq!(restored.totals.spent, ledgers.logs[0].totals.spent);
    assert_eq!(restored.held(account), Some(id(1)));
}

/// Few accounts, so that one batch of inserts frees and reuses slots, and enrolls a name again.
#[test]
fn facts_that_share_one_flush_give_the_index_that_they_gave_one_by_one() {
    let keys = context(1).keys;
    for seed in 0..200_u64 {
        let ([mut kept, ..], [mut loaded, ..]) =
            (Ledger::for_each_log(&keys), Ledger::for_each_log(&keys));
        let mut dice = [0; 2000];
        let mut hasher = blake3::Hasher::new();
        (hasher.update(&seed.to_le_bytes()).finalize_xof()).fill(&mut dice);
        let mut bytes = Vec::new();
        for &[who, what] in dice.as_chunks().0 {
            let (account, by) = (account(u64::from(who) % (1 + seed)), id(what.into()));
            let enrollment = by;
            kept.begin_next_entry();
            kept.learn(match (kept.accounts.slot_of(account), what % 4) {
                (None, 0) => Fact::Deleted(account),
                (None, _) => Fact::Enrolled(account),
                (_, 0) => Fact::Locked(account),
                (_, 1) => Fact::Changed { account, by },
                (_, 2) => Fact::Deleted(account),
                _ => Fact::Erased {
                    account,
                    by,
                    enrollment,
                },
            });
            bytes.extend(kept.end_entry(&keys, 1).unwrap().bytes);
            if what % 64 == 0 {
                loaded.absorb_blocks(&keys, &std::mem::take(&mut bytes), drop);
            }
        }
        loaded.absorb_blocks(&keys, &bytes, drop);
        let row = |one: &Ledger, account| one.locator(one.accounts.slot_of(account)?);
        assert!((0..256).all(|it| row(&loaded, account(it)) == row(&kept, account(it))));
        assert_eq!(loaded.slots(), kept.slots());
    }
}
