//! The same box erases a record, and is then broken into.

use super::*;
use crate::base::tuning::RENEWAL_TIME;
use crate::frames::Batch;
use crate::segments::{Name, PAGE};

impl OneBox {
    fn records_in_the_journal(&self) -> usize {
        let entries = self.journal.every_entry();
        let batches = entries.iter().flat_map(|it| Batch::all_in(it).unwrap());
        let opens = |command: &Command| matches!(command, Command::Enroll(it) if it.record.open_proposed(&self.scene.keys, it.account).is_some());
        batches.flat_map(|it| it.commands).filter(opens).count()
    }

    /// Every block and page is decrypted, whether or not the box still stands on it.
    fn store_has_the_record(&self) -> bool {
        let (stretched, mut text) = (password(1), Vec::new());
        for (file, bytes) in &self.store.disk.0 {
            let Some(sealer) = Name::parse(file).and_then(|it| it.sealer(&self.scene.keys)) else {
                continue;
            };
            let pages = bytes.chunks(PAGE).skip(1).zip(0_u64..);
            let pages = pages.map(|(page, at)| (page, [&[1; 4][..], &at.to_le_bytes()].concat()));
            for (sealed, nonce) in pages.chain([(&bytes[..], vec![0; 12])]) {
                let mut sealed = sealed.to_vec();
                if let Some(plain) = sealer.open(nonce.try_into().unwrap(), &[], &mut sealed) {
                    text.extend_from_slice(plain);
                }
            }
        }
        (text.array_windows()).any(|it| it == stretched.verifier().expose())
    }

    fn idle(&mut self, time: Duration) {
        let end = self.clock.get() + time;
        while self.clock.get() < end {
            self.run();
        }
    }
}

/// The store drops it within two sweeps, which here take as long as the journal does.
fn assert_it_leaves_every_file(erase: impl FnOnce(&mut OneBox)) {
    let tuning = Tuning {
        sweep: RENEWAL_TIME,
        close_after: RENEWAL_TIME / 10,
        refund_time: RENEWAL_TIME / 10,
        ..Tuning::default()
    };
    let mut one = OneBox::tuned(1, tuning);
    one.enroll(1);
    assert_eq!(one.records_in_the_journal(), 1);
    one.idle(RENEWAL_TIME / 2);
    assert!(one.store_has_the_record());

    erase(&mut one);
    one.idle(2 * RENEWAL_TIME);
    assert_eq!(one.records_in_the_journal(), 0);
    assert!(!one.store_has_the_record());
}

#[test]
fn a_quiet_box_keeps_an_erased_record_in_none_of_its_files() {
    assert_it_leaves_every_file(|one| {
        let erasing = one.erasing(1);
        assert!(matches!(one.call(&erasing), Some(Answer::Changed)));
    });
}

#[test]
fn nor_does_it_keep_the_record_of_an_account_that_guesses_have_locked() {
    assert_it_leaves_every_file(|one| {
        for guess in 2..12 {
            let wrong = one.erasing(guess);
            one.call(&wrong);
        }
        let status = one.call(&one.scene.opening(Purpose::Status));
        assert!(matches!(status, Some(Answer::Locked)), "{status:?}");
    });
}

/// See `journal/bugs/locked-record-lingers.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_locked_record_is_in_no_file_a_minute_later() {
    let mut one = OneBox::tuned(1, Tuning::default());
    one.enroll(1);
    for guess in 2..12 {
        let wrong = one.erasing(guess);
        one.call(&wrong);
    }
    let status = one.call(&one.scene.opening(Purpose::Status));
    assert!(matches!(status, Some(Answer::Locked)), "{status:?}");
    one.idle(Duration::from_secs(60));
    let is_kept = one.records_in_the_journal() > 0 || one.store_has_the_record();
    assert!(!is_kept, "known issue: it waits for the next sweep");
}
