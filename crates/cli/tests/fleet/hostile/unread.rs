//! A box that takes minutes to read its disk keeps no erased record for a thief meanwhile. See `journal/presence.md`.

use super::epochs::{BrokenChip, Copies};
use super::*;
use crate::unread::Unread;

#[tokio::test]
#[ignore = "slow"]
async fn a_locked_record_leaves_a_segment_that_its_box_has_yet_to_read() {
    let unread = Unread::fleet().await;
    let (fleet, boxes) = (&unread.fleet, unread.fleet.boxes());
    let people = People(fleet.folder().path());
    people.enroll(0..1);
    // That puts the record into an old segment.
    succeed(hushvault(["rotate", "--dir"]).arg(people.0), "");
    super::epochs::erased_below(boxes, 1).await;
    let thief = BrokenChip::of(fleet, 4);
    let texts = |at: usize| thief.texts(&Copies::of(&boxes[at..=at]));
    let pages = |at: usize| {
        let all = texts(at).into_iter();
        Vec::from_iter(all.filter(|(name, _)| name.starts_with("segment")))
    };
    let (before, own, mut record) = (pages(1), pages(0), None);
    boxes[0].host().unwrap().set_scan_ms(1000).unwrap();
    boxes[0].restart().unwrap();
    eventually("it is present", async || {
        Unread::is_present(&boxes[0]).await
    })
    .await;

    people.lock(0);
    eventually("a whole box has purged it", async || {
        let mut pairs = before.iter().zip(pages(1));
        record = pairs.find_map(|((name, old), (same, new))| {
            let differs = |at: &usize| *name == same && old[*at] != new[*at];
            let mut changed = (0..old.len()).filter(differs);
            Some(old[changed.next()?..changed.next_back()?].to_vec())
        });
        record.is_some()
    })
    .await;
    let record = record.unwrap();
    let has_it = |(_, text): &(String, Vec<u8>)| text.windows(record.len()).any(|it| it == record);
    assert!((64..512).contains(&record.len()) && own.iter().any(has_it));
    eventually("no file has it", async || !texts(0).iter().any(has_it)).await;
    assert!(Unread::is_present(&boxes[0]).await);
}
