//! Single records from a box of release 0.2.0.

use super::*;
use crate::ledger::saving::worker::Done;

/// Of two accounts, it lacks the one's record.
fn converted(lacking: u16) -> Copy {
    let (mut copy, at) = (Copy::new(9), Position { term: 2, index: 9 });
    let (disk, keys) = (&mut copy.worker.disk, &copy.keys);
    let origin = Origin::new(keys, 0, at, 1);
    let record = |it| [Record::Some(&[7]), Record::MISSING][usize::from(it == lacking)];
    // That is the head of an account that has only enrolled.
    let mut rows = [0, 1].map(|it| Row::new(Key::of(account(it)), &[0x10], record(it)));
    rows.sort_by_key(|it| it.key);
    (origin.write_partition(disk, keys, Partition::ALL, &rows)).unwrap();
    (origin.write_block(disk, keys, &mut Ledger::new(keys, 0))).unwrap();
    copy.restart();
    copy
}

#[test]
fn records_are_gleaned_from_a_peers_segment_that_lacks_others() {
    for peer_lacks in [0, 1] {
        let (mut copy, mut peer) = (converted(0), converted(peer_lacks));
        let name = peer.files().segments(Partition::ALL)[0].name();
        assert!(copy.files().stands_on(&name) && copy.files().would_glean(1, &name));
        let bytes = peer.worker.disk.file(&name.to_string()).clone();
        let job = copy.files().glean(name, 0, bytes).unwrap();
        assert!(copy.storage.gleanings.are_pending());
        let Ok(Done::Gleaned(rows)) = copy.worker.run(job).1 else {
            panic!("it has failed");
        };
        copy.storage.gleanings.add(rows);
        if let Some(fold) = copy.storage.gleanings.next_fold(&copy.ledger.store) {
            let job = StoreJob(0, Task::Merge(fold.into(), 0.0));
            let Ok(Done::Merged(Some(segment))) = copy.worker.run(job).1 else {
                panic!("it has failed");
            };
            assert!(copy.storage.gleanings.are_pending());
            copy.storage.gleanings.merged(true);
            copy.ledger.adopt(*segment);
        }
        assert!(!copy.storage.gleanings.are_pending());
        assert_eq!(copy.files().gaps().is_empty(), peer_lacks == 1);
    }
}
