//! The blocks that are kept for a box that is away give a thief no erased record. See
//! `journal/an-absence-costs-what-was-missed.md`.

use std::ops::Range;
use std::time::Duration;

use hushvault_kernel::governance::Charter;
use hushvault_kernel::segments::Name;
use serde_json::json;

use super::epochs::{BrokenChip, Copies};
use super::*;

/// They make a store that is larger than what the box misses.
const EARLIER: usize = 6000;
const VICTIM: usize = EARLIER;
const LATER: usize = 1500;

/// Each wave waits for the last, so a slow machine only takes longer. Thousands at once would be refused there as an overload.
fn enroll_in_waves(people: &People, all: Range<usize>, wave: usize) {
    let patient = |person| with(enroll(person), "deadline_ms", PATIENCE.as_millis() as u64);
    for wave in Vec::from_iter(all).chunks(wave) {
        for answer in people.ask(wave.iter().copied().map(patient)) {
            assert_eq!(answer, json!({"result": "enrolled", "guesses_left": 10}));
        }
    }
}

fn blocks(one: &LocalBox) -> Vec<Name> {
    let files = crate::disks::files_named(one, "block-").into_iter();
    Vec::from_iter(files.filter_map(|it| Name::parse(it.file_name()?.to_str()?)))
}

/// The bytes that a purge has changed in some block.
fn blanked(before: &[(String, Vec<u8>)], after: &[(String, Vec<u8>)]) -> Option<Vec<u8>> {
    let mut blocks = before.iter().filter(|(name, _)| name.starts_with("block"));
    blocks.find_map(|(name, old)| {
        let (_, new) = after.iter().find(|(it, new)| it == name && new != old)?;
        let mut changed = (0..old.len()).filter(|at| old[*at] != new[*at]);
        Some(old[changed.next()?..changed.next_back()?].to_vec())
    })
}

#[tokio::test]
#[ignore = "slow"]
async fn a_locked_record_leaves_the_blocks_that_a_box_then_catches_up_by_though_it_is_killed() {
    let block_facts = 1;
    let rig = Rig::on_files_with(|it| Charter { block_facts, ..it }).await;
    let (people, (others, away)) = (rig.people(), rig.boxes().split_at(4));
    // Boxes look for needless blocks every 5 s, and remove them at the second look.
    let let_them_tidy = || tokio::time::sleep(Duration::from_secs(15));
    enroll_in_waves(&people, 0..EARLIER, 50);
    let_them_tidy().await;
    people.enroll(VICTIM..VICTIM + 1);
    let thief = BrokenChip::of(&rig, 4);
    enroll_in_waves(&people, VICTIM + 1..VICTIM + 1 + LATER, 15);
    let_them_tidy().await;

    let texts = |boxes| thief.texts(&Copies::of(boxes));
    let (before, mut record) = (texts(&others[..1]), None);
    people.lock(VICTIM);
    eventually("a block that was kept has been purged", async || {
        record = blanked(&before, &texts(&others[..1]));
        record.is_some()
    })
    .await;
    let record = record.unwrap();
    let has_it = |(_, text): &(String, Vec<u8>)| text.windows(record.len()).any(|it| it == record);
    let is_segment = |(name, _): &&(String, _)| name.starts_with("segment");
    assert!(record.len() > 64 && before.iter().filter(is_segment).any(has_it));
    let is_gone_from = async |boxes| {
        eventually("no block or segment has the record", async || {
            !texts(boxes).iter().any(has_it)
        })
        .await
    };
    is_gone_from(others).await;

    let (one, own) = (&away[0], blocks(&away[0]));
    one.restart().unwrap();
    tokio::time::timeout(PATIENCE, async {
        while blocks(one).iter().all(|it| own.contains(it)) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    })
    .await
    .expect("it fetches blocks");
    one.kill();
    one.restart().unwrap();
    rig.all_seated().await;
    assert!(!one.log().contains("loaded anew"), "{}", one.log());
    people.recover(VICTIM + 1..VICTIM + LATER, 10, Some(4));
    let answer = people.ask_one(with(recover(VICTIM), "box", 4));
    assert_eq!(answer["result"], "locked");
    is_gone_from(away).await;
}
