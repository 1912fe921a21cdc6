//! The same box erases a record, and is then broken into.

use super::*;
use crate::base::tuning::RENEWAL_TIME;
use crate::consensus::frames::Batch;
use crate::store::segments::{Name, PAGE};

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
            let Some(name) = Name::parse(file) else {
                continue;
            };
            let sealer = name.sealer(&self.scene.keys).unwrap();
            let block = &bytes[..bytes.len().min(name.size as usize)];
            let pages = bytes.chunks(PAGE).skip(1).zip(0_u64..);
            let pages = pages.map(|(page, at)| (page, [&[1; 4][..], &at.to_le_bytes()].concat()));
            for (sealed, nonce) in pages.chain([(block, vec![0; 12])]) {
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

fn assert_it_leaves_every_file(erase: impl FnOnce(&mut OneBox)) {
    let mut one = OneBox::tuned(1, Tuning::default());
    one.enroll(1);
    assert_eq!(one.records_in_the_journal(), 1);
    while !one.store_has_the_record() {
        one.idle(Duration::from_secs(10));
        assert!(one.clock.get() < 2 * RENEWAL_TIME, "it is never flushed");
    }

    erase(&mut one);
    assert!(!one.store_has_the_record());
    one.idle(Duration::from_secs(600));
    assert_eq!(one.records_in_the_journal(), 0);
    assert!(!one.store_has_the_record());
}

/// It was written just after the journal had begun anew, and is in no block yet.
#[test]
fn a_record_that_is_erased_at_once_is_in_no_file_ten_minutes_later() {
    let mut one = OneBox::tuned(1, Tuning::default());
    one.enroll(1);
    let erasing = one.erasing(1);
    assert!(matches!(one.call(&erasing), Some(Answer::Changed)));
    assert_eq!(one.records_in_the_journal(), 1);
    for _ in 0..60 {
        assert!(!one.store_has_the_record());
        one.idle(Duration::from_secs(10));
    }
    assert_eq!(one.records_in_the_journal(), 0);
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
