//! What a fleet owes once it is back from a power cut.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, io};

use hushvault_kernel::segments::PAGE;
use hushvault_lab::local::LocalBox;
use tokio::time::sleep;

use crate::custodians::power_cut;
use crate::disks::{age, segments};
use crate::rig::*;

/// See `journal/bugs/gives-up-records.md`.
#[tokio::test]
#[ignore = "slow"]
async fn a_majority_that_lacks_records_waits_for_the_silent_boxes_that_have_them() {
    let rig = Rig::on_files().await;
    rig.people().enroll(0..200);
    age(&rig).await;
    lose_on_a_majority(&rig, |path| {
        let segment = fs::File::options().write(true).open(path)?;
        segment.write_all_at(b"damage", PAGE as u64)
    })
    .await;
    lose_on_a_majority(&rig, fs::remove_file).await;
}

async fn lose_on_a_majority(rig: &Rig, harm: fn(PathBuf) -> io::Result<()>) {
    let (holders, hollow) = rig.boxes().split_at(2);
    rig.boxes().iter().for_each(LocalBox::kill);
    for (_, path) in hollow.iter().flat_map(segments) {
        harm(path).unwrap();
    }
    for one in hollow {
        one.restart().unwrap();
        eventually("it has read its disk", async || one.status().await.is_ok()).await;
    }
    let _reopening = Started::quietly(hushvault(["reopen", "--dir"]).arg(rig.folder().path()));
    for one in hollow {
        eventually("it follows a leader in every log", async || {
            let logs = one.status().await.unwrap().logs;
            logs.iter().all(|log| log.leader.is_some())
        })
        .await;
    }
    for _ in 0..30 {
        sleep(Duration::from_millis(500)).await;
        for one in hollow {
            assert!(!one.admin.is_ready().await && !one.status().await.unwrap().whole);
        }
    }
    holders.iter().for_each(|one| one.restart().unwrap());
    rig.all_seated().await;
    holders.iter().for_each(|one| one.wipe().unwrap());
    (2..5).for_each(|number| rig.people().recover(0..200, 10, Some(number)));
    holders.iter().for_each(|one| one.restart().unwrap());
    rig.all_seated().await;
}

/// See `journal/bugs/saving-stampede.md`.
#[tokio::test]
#[ignore = "slow"]
async fn upkeep_that_fell_due_while_the_vault_was_closed_takes_no_box_out_of_service() {
    let rig = Rig::on_files().await;
    rig.people().enroll(0..200);
    for one in rig.boxes() {
        let path = rig.folder().config(one.number);
        let usual = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("sweep_s = 1\n{usual}")).unwrap();
    }
    power_cut(&rig).await;
    sleep(Duration::from_secs(10)).await;
    stdout_of(rig.run_reopen());
    rig.all_seated().await;
    let (began, before) = (Instant::now(), segments(&rig.boxes()[0]));
    eventually("a sweep has written a segment", async || {
        for one in rig.boxes() {
            assert_eq!(one.status().await.unwrap().stall, None);
            let call = with(with(recover(0), "box", one.number), "deadline_ms", 10_000);
            assert_eq!(rig.people().ask_one(call), key_answer(0, 10));
        }
        let is_swept = segments(&rig.boxes()[0])
            .iter()
            .any(|it| !before.contains(it));
        is_swept && began.elapsed() > Duration::from_secs(10)
    })
    .await;
}

/// See `journal/bugs/rival-drafters.md`.
#[tokio::test]
#[ignore = "slow"]
async fn a_founding_and_each_calm_reopening_take_one_era() {
    let rig = Rig::on_files().await;
    for era in 1..=4 {
        if era > 1 {
            power_cut(&rig).await;
            stdout_of(rig.run_reopen());
            rig.all_seated().await;
        }
        for one in rig.boxes() {
            assert_eq!(one.status().await.unwrap().marks.era, era, "{}", one.log());
        }
    }
}
