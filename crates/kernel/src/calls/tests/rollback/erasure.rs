//! The same box erases a record, and is then broken into.

use super::*;
use crate::base::tuning::RENEWAL_TIME;
use crate::frames::Batch;

impl OneBox {
    fn records_in_the_journal(&self) -> usize {
        let entries = self.journal.every_entry();
        let batches = entries.iter().flat_map(|it| Batch::all_in(it).unwrap());
        let opens = |command: &Command| matches!(command, Command::Enroll(it) if it.record.open_proposed(&self.scene.keys, it.account).is_some());
        batches.flat_map(|it| it.commands).filter(opens).count()
    }
}

#[test]
fn a_quiet_box_keeps_an_erased_record_in_none_of_its_files() {
    let mut one = OneBox::opened_in(1);
    one.enroll(1);
    let erasing = one.erasing(1);
    assert!(matches!(one.call(&erasing), Some(Answer::Changed)));
    assert_eq!(one.records_in_the_journal(), 1);
    let slots = one
        .store
        .disk
        .0
        .iter()
        .filter(|it| it.0.contains("records"));
    assert!(slots.flat_map(|it| it.1).all(|byte| *byte == 0));

    let end = one.clock.get() + 2 * RENEWAL_TIME;
    while one.clock.get() < end {
        one.run();
    }
    assert_eq!(one.records_in_the_journal(), 0);
}
