//! What a call reads, and what its ticket spares it.

use super::*;
use crate::fixtures::MemoryDisk;
use crate::governance::keys::TryId;
use crate::ledger::command::{Enrollment, Tally};
use crate::ledger::tallies::WrongTry;

/// Ana's home log, in which she has had so many wrong tries long ago.
struct Aged {
    scene: Scene,
    home: Ledger,
    disk: MemoryDisk,
}

impl Aged {
    /// The date and the index are those of the fleet's tenth year.
    fn new(wrong_tries: u8) -> Self {
        let mut scene = Scene::new();
        (scene.era, scene.now) = (0, UNIX_EPOCH + Duration::from_secs(1 << 31));
        let (keys, account) = (&scene.keys, scene.keys.hash(&ana()));
        let (mut home, mut disk) = (Ledger::new(keys, account.home()), MemoryDisk::default());
        home.store.move_to(scene.shelf.clone());
        home.leap_to(1 << 34);
        let record = found(1, scene.record(RIGHT)).record;
        let enrollment = Enrollment {
            account,
            id: TryId([0; _]),
            version: 0,
            record: record.seal_proposed(keys, account).into(),
            may_evict: false,
        };
        home.assume(Command::Enroll(enrollment), keys);
        for id in (0..wrong_tries).map(|it| TryId([it; _])) {
            let tally = Tally {
                account,
                wrong: WrongTry { id, lane: 4 },
                held: Default::default(),
                order: [0, 1, 2, 3, 4],
            };
            home.assume(Command::Tally(tally), keys);
        }
        // The last entry may have made a young segment, and a fold comes only with a later cut.
        home.begin_next_entry();
        home.shed_everything(&mut disk, keys);
        Self { scene, home, disk }
    }

    /// With the extents that it read on its way.
    fn read(&self, mut step: Step) -> (Step, Vec<(String, u64, usize)>) {
        let mut extents = Vec::new();
        while let Step::Read(reading) = step {
            let Extent { file, offset, len } = reading.wants();
            let bytes = crate::hardware::Disk::read(&self.disk, &file, offset, len).unwrap();
            extents.push((file.into(), offset, len));
            step = reading.read(&bytes);
        }
        (step, extents)
    }

    fn open(&self) -> Opened {
        let open = self.scene.opening(Purpose::Exchange);
        let (Step::Request(request, requesting), reads) =
            self.read(self.scene.deliver(&open.bytes))
        else {
            panic!("the call did not reach the vault")
        };
        assert_eq!(reads.len(), 1, "{reads:?}");
        let stored = self.home.read(&self.disk, request.account, None);
        let found = (self.home).found(&self.home.head_from(&stored).unwrap(), &stored);
        let located = request.receipt.decide(Decision::Located(found.unwrap()));
        match answer(&open, requesting.answered(located)) {
            Answer::Exchange { ticket, share, .. } => Opened { ticket, share },
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_finish_reads_nothing_after_three_wrong_tries_and_otherwise_one_extent_whatever_its_password() {
    for wrong_tries in 0..10 {
        let aged = Aged::new(wrong_tries);
        let opened = aged.open();
        let [right, wrong] = [RIGHT, WRONG].map(|password| {
            let finish = aged.scene.finishing(&opened, &typed(password));
            let (step, reads) = aged.read(aged.scene.deliver(&finish.bytes));
            trying(step);
            reads
        });
        assert_eq!(
            (right.len(), &right),
            (usize::from(wrong_tries > 3), &wrong)
        );
    }
}

#[test]
fn a_finish_whose_head_is_too_old_reads_and_asks_again_but_not_for_ever() {
    let aged = Aged::new(0);
    let finish = aged.scene.finishing(&aged.open(), &typed(RIGHT));
    let (mut step, mut reads) = (aged.scene.deliver(&finish.bytes), 0);
    while let Step::Request(request, requesting) = step {
        let read = aged.read(requesting.answered(request.receipt.decide(Decision::Unread)));
        (step, reads) = (read.0, reads + read.1.len());
    }
    assert!(reads == 2 && matches!(step, Step::End(it) if it.reply == Reply::Hint(Hint::GaveUp)));
}

#[test]
fn a_read_that_fails_asks_nothing_of_the_vault() {
    for purpose in [Purpose::Exchange, Purpose::Status] {
        let mut aged = Aged::new(3);
        aged.disk = MemoryDisk::default();
        let (step, _) = aged.read(aged.scene.deliver(&aged.scene.opening(purpose).bytes));
        assert!(matches!(step, Step::End(it) if it.reply == Reply::Hint(Hint::GaveUp)));
    }
}

#[test]
fn two_tickets_for_one_tokens_writes_have_different_keys() {
    let scene = Scene::new();
    assert_ne!(
        scene.write_ticket().key.expose(),
        scene.write_ticket().key.expose()
    );
}
