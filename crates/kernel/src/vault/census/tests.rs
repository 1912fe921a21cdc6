use std::collections::BTreeSet;
use std::sync::Arc;

use super::*;
use crate::base::hardware::Position;
use crate::consensus::context::Situation;
use crate::consensus::context::host::{Candidacy, Effect, Lead, Pace, Repairs};
use crate::consensus::frames::Parcel;
use crate::fixtures::{MemoryDisk, context};
use crate::governance::formats::FORMATS;
use crate::governance::keys::{AccountHash, Keys, Membership, Seed};
use crate::governance::order::Incarnation;
use crate::ledger::Ledger;
use crate::ledger::saving::storage::Files;
use crate::ledger::saving::worker::StoreWorker;
use crate::migrate::origin::Origin;
use crate::store::segments::{Key, PAGE, Partition, Record, Row};
use crate::vault::tests::start;

/// It says that no peer can fill any gap.
struct Says;

impl Host for Says {
    fn repairs(&self, _: usize) -> Repairs {
        Repairs {
            missing: 1,
            unavailable: 1,
            ..Repairs::default()
        }
    }
    fn carry_out(&mut self, _: &Situation, _: Effect) {}
    fn poll_files(&mut self, _: &Situation, _: Files) {}
    fn tick_files(&mut self, _: &Situation, _: Files) {}
    fn next_beat(&self, _: &Situation, _: Duration) -> Duration {
        unreachable!()
    }
    fn unbundle(&mut self, _: &Situation, _: Seat, _: Vec<Parcel>) -> Vec<Parcel> {
        unreachable!()
    }
    fn release(&mut self, _: &Situation) -> Vec<Parcel> {
        unreachable!()
    }
    fn pace(&mut self, _: &Situation, _: Lead) -> Vec<(Incarnation, Pace)> {
        unreachable!()
    }
    fn wait_to_stand(&mut self, _: &Situation, _: Candidacy) -> usize {
        unreachable!()
    }
    fn is_fit_to_lead(&self, _: &Situation, _: Seat) -> bool {
        unreachable!()
    }
    fn reached_by(&self, _: &Situation, _: Seat) -> BTreeSet<Seat> {
        unreachable!()
    }
}

/// Of log 0 at box 0 of three.
fn wholeness(format: u16, cause: Cause) -> Wholeness {
    let mut charter = context(3).situation.charter;
    charter.format = format;
    let keys = Arc::new(Keys::new(&Membership {
        seed: Seed::new([0; 32]),
        charter,
        tenure: Default::default(),
        signatures: Vec::new(),
    }));
    let (mut disk, origin) = (
        MemoryDisk::default(),
        Origin::new(&keys, 0, Position { term: 2, index: 9 }, 1),
    );
    let record = [Record::None, Record::MISSING][usize::from(cause == Cause::Unconverted)];
    let row = Row::new(Key::of(AccountHash([1; _])), &[0], record);
    origin
        .write_partition(&mut disk, &keys, Partition::ALL, &[row])
        .unwrap();
    match cause {
        Cause::Spoiled => disk.0.values_mut().for_each(|it| it[PAGE] ^= 1),
        Cause::Short => disk.0.values_mut().for_each(|it| it.truncate(PAGE)),
        Cause::Absent | Cause::Vanished => disk.0.clear(),
        Cause::Unconverted => {}
    }
    origin
        .write_block(&mut disk, &keys, &mut Ledger::new(&keys, 0))
        .unwrap();

    let mut start = start(keys.clone(), Position::GENESIS, Default::default());
    start.ledgers[0] = Ledger::load(0, &disk, &keys);
    let (mut vault, mut worker) = (Vault::new(start, Says), StoreWorker::new(disk, keys));
    vault.cx.situation.linked = [1, 2].into();
    let mut files = vault.logs[0].files();
    (files.unchecked().into_iter()).for_each(|it| files.take(worker.survey(it)));
    vault.wholeness(0)
}

#[test]
fn in_no_format_does_a_box_take_its_hosts_word_for_the_holes_of_silent_peers() {
    for format in FORMATS.oldest..=FORMATS.newest {
        for cause in [
            Cause::Spoiled,
            Cause::Unconverted,
            Cause::Short,
            Cause::Absent,
        ] {
            assert_eq!(wholeness(format, cause), Wholeness::Lacking);
        }
    }
}
