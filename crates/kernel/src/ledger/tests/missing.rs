//! A record that was not in its slot when a peer converted its disk.

use super::*;
use crate::base::encode;
use crate::base::hardware::{Disk, Position, first_term};
use crate::fixtures::MemoryDisk;
use crate::governance::keys::TAG;
use crate::ledger::head::HeadRules;
use crate::ledger::history::Tip;
use crate::ledger::released::Outline;
use crate::ledger::saving::chain::{Block, Opened};
use crate::ledger::saving::storage::{Files, Storage};
use crate::migrate::origin::Origin;
use crate::store::Cut;
use crate::store::segments::{self, Key, Row};

impl Ledgers {
    /// The first block of that peer, which stopped one entry later than this box.
    fn block_without_the_record(&self, peer: &Self, disk: &mut MemoryDisk) -> Opened {
        let (after, mut tip) = (self.home().tip().through, self.home().tip().clone());
        let index = after.index + 1;
        tip.advance(Position { index, ..after });
        let mut converted = Ledger::new(&self.keys, self.account.home());
        let head = peer.home().head_of(self.account).to_bytes();
        let row = Row::new(Key::of(self.account), &head, segments::Record::MISSING);
        converted.store.put(row);
        let name = Origin::new(&self.keys, converted.log(), tip.through, 1)
            .write_block_after(disk, &self.keys, &mut converted, (after, tip))
            .unwrap();
        Block::open(disk, &self.keys, name).unwrap()
    }

    fn has_the_record(&self, disk: &MemoryDisk) -> bool {
        let stored = self.home().read(disk, self.account, None);
        let head = self.home().head_from(&stored).unwrap();
        self.home().found(&head, &stored).is_some()
    }
}

#[test]
fn a_box_that_catches_up_by_such_a_block_keeps_its_own_copy_unless_that_is_outdated() {
    for (is_shed, is_outdated) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut own, mut peer) = (Ledgers::new(), Ledgers::new());
        let (home, disk) = (own.account.home(), &mut MemoryDisk::default());
        if is_shed {
            own.logs[home].shed_everything(disk, &own.keys);
        }
        peer.guess(0, 0);
        assert!(!is_outdated || peer.change(1));
        let block = own.block_without_the_record(&peer, disk);
        assert!(own.logs[home].absorb(block));
        assert_eq!(own.has_the_record(disk), !is_outdated);
        own.logs[home].shed_everything(disk, &own.keys);
        assert_eq!(own.has_the_record(disk), !is_outdated);
        assert_eq!(own.home().store.gaps().is_empty(), !is_outdated);
    }
}

/// Otherwise its box would call itself whole, and peers would take it for a good copy.
#[test]
fn a_young_segment_says_that_it_lacks_the_record() {
    let (own, disk) = (Ledgers::new(), &mut MemoryDisk::default());
    own.block_without_the_record(&own, disk);
    let mut wiped = Ledger::load(own.account.home(), disk, &own.keys);
    wiped.cut(Cut::EVERYTHING);
    let merging = wiped.store.next_merge(u64::MAX, false).unwrap();
    let young = merging.run(disk, &own.keys, &HeadRules).unwrap().unwrap();
    assert!(!young.name().is_old() && young.name().lacks_records);
}

/// A box that has the record, and has then loaded the ledger of a peer which is far ahead and lacks it.
fn reloaded(disk: &mut MemoryDisk, terms_missed: u64) -> Ledgers {
    reloaded_with(disk, terms_missed, |_, at| Tip::at(at))
}

/// `history` gives the peer's, through that entry.
fn reloaded_with(
    disk: &mut MemoryDisk,
    terms_missed: u64,
    history: impl Fn(&Ledgers, Position) -> Tip,
) -> Ledgers {
    let mut own = Ledgers::new();
    let (home, keys) = (own.account.home(), own.keys.clone());
    let head = own.home().head_of(own.account).to_bytes();
    own.logs[home].begin_next_era();
    (0..3).for_each(|_| own.logs[home].begin_next_entry());
    own.logs[home].shed_everything(disk, &keys);
    let last = own
        .home()
        .store
        .segments(segments::Partition::ALL)
        .remove(0);
    disk.0.retain(|file, _| file == last.file());
    assert!(own.has_the_record(disk));

    let term = own.home().tip().through.term + 1 + terms_missed;
    let at = Position {
        term,
        index: 100_000,
    };
    let (peer, history) = (Origin::new(&keys, home, at, 1), history(&own, at));
    let row = Row::new(Key::of(own.account), &head, segments::Record::MISSING);
    peer.write_partition(disk, &keys, segments::Partition::ALL, &[row])
        .unwrap();
    peer.write_block_after(disk, &keys, &mut Ledger::new(&keys, home), (at, history))
        .unwrap();
    own.logs[home] = Ledger::load(home, disk, &keys);
    own.logs[home].begin_next_entry();
    own.logs[home].shed_everything(disk, &keys);
    own
}

#[test]
fn a_box_that_has_missed_a_reopening_keeps_the_file_with_its_own_copy_but_does_not_believe_it() {
    let disk = &mut MemoryDisk::default();
    let mut own = reloaded(disk, first_term(1));
    assert!(!own.has_the_record(disk));
    let names = disk.list().unwrap();
    let names = names.iter().filter_map(|it| segments::Name::parse(it));
    let whole = Vec::from_iter(
        names.filter(|it| it.partition.is_some() && it.is_old() && !it.lacks_records),
    );
    let files = Files {
        storage: &mut Storage::default(),
        ledger: &mut own.logs[own.account.home()],
        goal: None,
        awaits_a_commit: false,
    };
    assert!(!whole.is_empty());
    assert_eq!(files.needless(whole.into_iter()), []);
}

#[test]
fn a_box_that_is_too_far_behind_for_that_block_keeps_its_own_copy_too() {
    let disk = &mut MemoryDisk::default();
    let own = reloaded(disk, 0);
    assert!(
        own.has_the_record(disk),
        "it stands on its peer's segment alone"
    );
    assert!(own.home().store.gaps().is_empty());
}

/// See `journal/bugs/two-forks-share-an-era.md`.
#[test]
fn a_record_from_another_opening_of_the_same_era_is_not_believed() {
    for apart in [1 << 16, 1 << 30] {
        let disk = &mut MemoryDisk::default();
        assert!(!reloaded(disk, apart).has_the_record(disk));
    }
}

#[test]
fn a_peers_record_is_folded_in_with_no_new_entry_unless_it_is_another_version() {
    for is_another in [false, true] {
        let (disk, mut peer) = (&mut MemoryDisk::default(), Ledgers::new());
        let mut own = reloaded(disk, first_term(1));
        assert!(!own.has_the_record(disk) && (!is_another || peer.change(1)));
        let (key, store) = (Key::of(own.account), &own.home().store);
        let recovered = [(key, peer.home().store.get(key).unwrap().into())].into();
        let merging = store.refold(store.gaps()[0].partition, recovered).unwrap();
        let segment = merging.run(disk, &own.keys, &HeadRules).unwrap().unwrap();
        own.logs[own.account.home()].adopt(segment);
        assert_eq!(own.has_the_record(disk), !is_another);
        assert_eq!(own.home().store.gaps().is_empty(), !is_another);
    }
}

/// The history that a conversion finds in a ledger file of release 0.1.0, whose earlier era ran between these entries.
fn converted(own: &Ledgers, [first, last]: [Position; 2], is_exact: bool, at: Position) -> Tip {
    const ENACTED: u8 = 7;
    const OPENED: u8 = 13;
    let (log, index) = (own.account.home(), last.index + 1);
    let mut facts = vec![
        encode(&(OPENED, first, Position::GENESIS)),
        encode(&(OPENED, Position { index, ..at }, last)),
    ];
    let inexact = crate::governance::amendment::CharterCommand::ReopenedInexactly(at.era());
    facts.extend((!is_exact).then(|| encode(&(ENACTED, index, inexact))));
    let head = encode(&(at, [Position::GENESIS; LOGS], facts.len()));
    let (mut sealed, mut nonce) = ([head, facts.concat(), vec![0; TAG]].concat(), [0; 12]);
    nonce[8..].fill(log as u8);
    own.keys.released_blocks.seal(nonce, &[0; TAG], &mut sealed);
    let disk = &mut MemoryDisk::default();
    *disk.file(&format!("ledger-{log}")) =
        [&(sealed.len() as u32).to_le_bytes(), &sealed[..]].concat();
    Outline::of(disk, &own.keys, log, None).history_through(at)
}

/// See `journal/bugs/long-absence-discards-a-copy.md`.
#[test]
fn a_box_that_has_missed_a_reopening_uses_its_own_copy_unless_that_may_have_been_undone() {
    // The era's first term, and its last term and index, each counted from this box's last entry.
    for (first, (term, index), is_exact, is_used) in [
        (0, (0, 0), true, true),
        (0, (5000, 9000), true, true),
        (0, (0, 9000), false, true),
        (0, (0, -1), true, false),
        (0, (1, 0), true, false),
        (0, (1, 9000), false, false),
        (1, (5000, 9000), true, false),
    ] {
        let disk = &mut MemoryDisk::default();
        let own = reloaded_with(disk, first_term(1), |own, at| {
            let cut = own.home().store.segments(segments::Partition::ALL)[0]
                .name()
                .cut;
            let first = Position {
                term: cut.term + first,
                index: 2,
            };
            let last = Position {
                term: cut.term + term,
                index: cut.index.strict_add_signed(index),
            };
            converted(own, [first, last], is_exact, at)
        });
        assert_eq!(own.has_the_record(disk), is_used, "{first} {term} {index}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn it_does_so_too_if_release_0_2_0_has_converted_its_peers() {
    let disk = &mut MemoryDisk::default();
    let has_it = reloaded(disk, first_term(1)).has_the_record(disk);
    assert!(has_it, "known issue: it might be of another history");
}
