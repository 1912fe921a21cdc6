//! A folder is one box's, and what strays into it does no harm.

use std::fs;

use hushvault_kernel::governance::Charter;

use crate::disks::{files, files_named};
use crate::rig::*;

#[tokio::test]
#[ignore = "slow"]
async fn a_box_leaves_anothers_folder_alone_whether_that_box_runs_or_not() {
    let rig = Rig::five().await;
    rig.people().enroll(0..5);
    let (owner, other) = (&rig.boxes()[0], &rig.boxes()[1]);
    other.kill();
    fs::remove_dir_all(other.disk()).unwrap();
    std::os::unix::fs::symlink(owner.disk(), other.disk()).unwrap();
    let is_refused = async |why| {
        other.restart().unwrap();
        eventually(why, async || other.log().contains(why) && !other.is_alive()).await;
    };
    is_refused("another box is running on it").await;
    rig.people().recover(0..5, 10, Some(0));

    owner.kill();
    let contents = || {
        Vec::from_iter(
            files(owner)
                .into_iter()
                .map(|it| (fs::read(&it).unwrap(), it)),
        )
    };
    let before = contents();
    is_refused("it belongs to the box of").await;
    assert!(contents() == before);

    // A copy of it is anyone's.
    other.restore(&owner.image().unwrap()).unwrap();
    [owner, other].iter().for_each(|it| it.restart().unwrap());
    rig.all_seated().await;
    (0..2).for_each(|number| rig.people().recover(0..5, 10, Some(number)));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_stray_journal_keeps_no_key_from_being_erased() {
    let rig = Rig::with_charter(|it| Charter {
        block_facts: 16,
        ..it
    })
    .await;
    rig.people().enroll(0..5);
    let rotate = || succeed(hushvault(["rotate", "--dir"]).arg(rig.folder().path()), "");
    rotate();
    let (one, other) = (&rig.boxes()[0], &rig.boxes()[1]);
    other.pause();
    let mut strays = Vec::new();
    for file in files_named(other, "journal-") {
        strays.push(one.disk().join(file.file_name().unwrap()));
        fs::copy(&file, strays.last().unwrap()).unwrap();
    }
    other.resume();
    rotate();
    let current = rig
        .folder()
        .in_force()
        .await
        .unwrap()
        .epochs
        .current
        .number();
    let has_only_that = format!("this chip has the keys of epochs [{current}]");
    eventually(&has_only_that, async || one.log().contains(&has_only_that)).await;
    assert!(strays.iter().all(|it| !it.exists()));
    rig.people().recover(0..5, 10, Some(0));
}
