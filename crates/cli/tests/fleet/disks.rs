//! No disk is believed: whatever is done to one, its box repairs it or stops.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use hushvault_kernel::Sizes;
#[cfg(target_os = "linux")]
use hushvault_kernel::Stall;
use hushvault_kernel::segments::Name;
#[cfg(target_os = "linux")]
use hushvault_lab::local::{DiskCall, DiskFault, Slowness};
use hushvault_lab::local::{Image, LocalBox};
use serde_json::json;

use crate::custodians::{FOUNDERS, order};
use crate::rig::*;

/// Enough to cut each log's rows, so that there is a file of every kind to harm.
const PEOPLE: usize = 11_000;
/// Those whose keys are fetched afterwards, from each end of the files.
const SAMPLE: usize = 150;

pub fn files(one: &LocalBox) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(one.disk())
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    files.sort();
    assert!(!files.is_empty());
    files
}

/// Those whose names begin so.
pub fn files_named(one: &LocalBox, start: &str) -> Vec<PathBuf> {
    let is_named = |it: &PathBuf| it.file_name().unwrap().to_string_lossy().starts_with(start);
    files(one).into_iter().filter(is_named).collect()
}

/// Until the boxes next start, log 0's ledger is in no block.
pub fn empty_the_chain_of_log_0(one: &LocalBox) {
    (files_named(one, "block-0-").iter()).for_each(|file| fs::write(file, "").unwrap());
}

/// Each log's newest old segment.
pub fn old_segments(one: &LocalBox) -> Vec<(Name, PathBuf)> {
    let old = segments(one);
    let newest = |log| {
        let own = old.iter().filter(|(it, _)| it.log == log && it.is_old());
        own.max_by_key(|(it, _)| it.cut).cloned()
    };
    (0..5).filter_map(newest).collect()
}

/// Sweeps, which take a day, are hurried until all that the fleet has is in old segments and in no box's memory.
pub async fn age(rig: &Rig) {
    let restart_all = async |setting: &str| {
        for one in rig.boxes() {
            let path = rig.folder().config(one.number);
            let usual = fs::read_to_string(&path).unwrap();
            fs::write(&path, format!("{setting}\n{usual}")).unwrap();
            one.restart().unwrap();
            rig.all_seated().await;
            fs::write(&path, usual).unwrap();
        }
    };
    let first = &rig.boxes()[0];
    let committed = async || first.status().await.unwrap().logs.map(|log| log.committed);
    let before = committed().await;
    restart_all("sweep_s = 1").await;
    eventually("every log has been folded", async || {
        let names = segments(first).into_iter().map(|(name, _)| name);
        let new = names.filter(|it| it.is_old() && it.cut.index > before[usize::from(it.log)]);
        BTreeSet::from_iter(new.map(|it| it.log)).len() == before.len()
    })
    .await;
    let folded = committed().await;
    let window = Sizes::of(&rig.folder().charter().unwrap()).window;
    for one in rig.boxes() {
        // A log with no rows keeps its blocks for as long as one that has some.
        let is_in_memory = async || {
            let mut logs = one.status().await.unwrap().logs.into_iter().zip(folded);
            logs.any(|(log, folded)| log.memory_bytes > 0 || log.committed < folded + window)
        };
        let began = Instant::now();
        while is_in_memory().await {
            assert!(began.elapsed().as_secs() < 300, "rows never leave memory");
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }
    restart_all("").await;
    // A box would mend itself from those.
    eventually("the segments before the last are gone", async || {
        rig.boxes().iter().all(|one| {
            let all = segments(one);
            let partitions = BTreeSet::from_iter(all.iter().map(|(it, _)| (it.log, it.partition)));
            let depths = all
                .iter()
                .map(|(it, _)| (it.log, it.partition.unwrap().bits()));
            let expected: usize = BTreeSet::from_iter(depths.clone())
                .iter()
                .map(|(_, bits)| 1 << bits)
                .sum();
            BTreeSet::from_iter(depths).len() == 5 && [all.len(), partitions.len()] == [expected; 2]
        })
    })
    .await;
}

pub fn segments(one: &LocalBox) -> Vec<(Name, PathBuf)> {
    let named = |path: PathBuf| Some((Name::parse(path.file_name()?.to_str()?)?, path));
    Vec::from_iter(files_named(one, "segment-").into_iter().filter_map(named))
}

fn flip_bits(one: &LocalBox) {
    for file in files(one) {
        let mut bytes = fs::read(&file).unwrap();
        bytes
            .iter_mut()
            .skip(50)
            .step_by(4999)
            .for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
}

fn truncate(one: &LocalBox) {
    for file in files(one) {
        let file = File::options().write(true).open(file).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    }
}

fn swap(one: &LocalBox) {
    let spare = one.disk().join("spare");
    for pair in files(one).windows(2) {
        for (from, to) in [(&pair[0], &spare), (&pair[1], &pair[0]), (&spare, &pair[1])] {
            fs::rename(from, to).unwrap();
        }
    }
}

fn remove_every_other(one: &LocalBox) {
    files(one)
        .into_iter()
        .step_by(2)
        .for_each(|file| fs::remove_file(file).unwrap());
}

fn assert_knows_everything(people: &People, number: usize) {
    people.recover(1..SAMPLE, 9, Some(number));
    people.recover(PEOPLE - SAMPLE..PEOPLE, 10, Some(number));
    assert_eq!(
        people.ask_one(with(recover(0), "box", number)),
        json!({"result": "locked"})
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn a_box_repairs_an_old_empty_damaged_truncated_swapped_or_foreign_disk() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..SAMPLE);
    let old: Vec<Image> = rig.boxes().iter().map(|one| one.image().unwrap()).collect();
    people.lock(0);
    people.mistype(1..SAMPLE, 9);
    people.enroll(SAMPLE..PEOPLE);

    let harms: [&dyn Fn(&LocalBox); 7] = [
        &|one| one.restore(&old[one.number]).unwrap(),
        &|one| one.wipe().unwrap(),
        &flip_bits,
        &truncate,
        &swap,
        &remove_every_other,
        &|one| {
            one.restore(&rig.boxes()[(one.number + 1) % 5].image().unwrap())
                .unwrap()
        },
    ];
    // Going round the fleet leaves no original disk, so each later repair draws on the earlier ones.
    for (harm, one) in harms.iter().zip(rig.boxes().iter().cycle()) {
        one.kill();
        harm(one);
        one.restart().unwrap();
        rig.all_seated().await;
        assert_knows_everything(&people, one.number);
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn records_damaged_under_a_running_box_are_fetched_again() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..100);
    age(&rig).await;
    people.recover(0..100, 10, Some(3));
    let victim = &rig.boxes()[3];
    victim.pause();
    for file in files(victim) {
        fs::write(
            &file,
            vec![0x55; fs::metadata(&file).unwrap().len() as usize],
        )
        .unwrap();
    }
    victim.resume();
    people.recover(0..100, 10, Some(3));
}

#[cfg(target_os = "linux")]
#[tokio::test]
#[ignore = "slow"]
async fn a_full_disk_stops_its_box_and_no_other() {
    let rig = Rig::on_bad_hosts().await;
    let (people, victim) = (rig.people(), &rig.boxes()[4]);
    people.enroll(0..50);
    people.recover(0..50, 10, Some(4));
    victim.host().unwrap().set_disk_full(true).unwrap();
    people.enroll(50..100);
    stalls(victim, Stall::Full).await;
    acknowledges_nothing(&rig, "No space left").await;

    victim.host().unwrap().set_disk_full(false).unwrap();
    rig.all_seated().await;
    people.recover(0..100, 10, Some(4));
}

/// See `journal/bugs/new-key-on-a-full-disk.md`. With an empty disk, the journal has nothing to wait for before the key.
#[cfg(target_os = "linux")]
#[tokio::test]
#[ignore = "slow"]
async fn a_box_that_has_no_room_for_a_new_key_waits_and_does_not_halt() {
    let rig = Rig::on_bad_hosts().await;
    let (people, victim) = (rig.people(), &rig.boxes()[4]);
    people.enroll(0..5);
    victim.kill();
    let stored = ["journal-", "block-", "segment-"].map(|it| files_named(victim, it));
    (stored.iter().flatten()).for_each(|it| fs::remove_file(it).unwrap());
    stdout_of(order(&rig, "rotate", &FOUNDERS));
    eventually("the logs have switched", async || {
        let in_force = rig.folder().in_force().await;
        in_force.is_ok_and(|it| it.epochs.current.number() > 0)
    })
    .await;
    victim.host().unwrap().set_disk_full(true).unwrap();
    victim.restart().unwrap();
    stalls(victim, Stall::Full).await;
    (5..10).for_each(|person| people.enroll(person..person + 1));

    victim.host().unwrap().set_disk_full(false).unwrap();
    rig.all_seated().await;
    people.recover(0..10, 10, Some(4));
}

/// Its admin port is not yet open. See `journal/bugs/a-start-waits-for-room-in-silence.md`.
#[cfg(target_os = "linux")]
#[tokio::test]
#[ignore = "slow"]
async fn a_start_whose_chip_has_no_room_says_so_and_goes_on_once_there_is() {
    let rig = Rig::on_bad_hosts().await;
    let victim = &rig.boxes()[4];
    victim.kill();
    let full = DiskFault {
        call: DiskCall::Write,
        error: rustix::io::Errno::NOSPC,
        lasts: true,
    };
    victim.host().unwrap().set_disk_fault(Some(full)).unwrap();
    victim.restart().unwrap();
    let says_so = async || victim.log().contains("the chip's volume is full");
    eventually("the box says why it waits", says_so).await;

    victim.host().unwrap().set_disk_fault(None).unwrap();
    rig.all_seated().await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
#[ignore = "slow"]
async fn boxes_whose_disks_all_fill_keep_their_votes_and_go_on_once_there_is_room() {
    let rig = Rig::on_bad_hosts().await;
    let people = rig.people();
    people.enroll(0..20);
    let fill = |full| {
        (rig.boxes().iter()).for_each(|one| one.host().unwrap().set_disk_full(full).unwrap())
    };
    fill(true);
    eventually("the disks are found full", async || {
        people.ask_one(with(enroll(20), "deadline_ms", BRIEF_MS));
        status_table(&rig).matches("its disk is full").count() == 5
    })
    .await;
    let table = status_table(&rig);
    assert!(
        table.contains("restart none") && table.contains("Make room"),
        "{table}"
    );

    fill(false);
    rig.all_seated().await;
    people.enroll(21..40);
    people.recover(0..20, 10, None);
}

#[cfg(target_os = "linux")]
#[tokio::test]
#[ignore = "slow"]
async fn a_box_whose_disk_hangs_says_so_and_takes_no_calls() {
    let rig = Rig::on_bad_hosts().await;
    let (people, victim) = (rig.people(), &rig.boxes()[4]);
    let hung = Slowness {
        sync_ms: 1_000_000,
        ..Slowness::default()
    };
    victim.host().unwrap().set_slowness(hung).unwrap();
    people.enroll(0..5);
    stalls(victim, Stall::Hung).await;
    assert!(!victim.admin.is_ready().await);
    people.recover(0..5, 10, None);
}

#[cfg(target_os = "linux")]
#[tokio::test]
#[ignore = "slow"]
async fn a_box_that_lags_is_not_ready_though_it_hears_its_leaders() {
    let rig = Rig::on_bad_hosts().await;
    let victim = &rig.boxes()[4];
    let slow = Slowness {
        delay_ms: 700,
        ..Slowness::default()
    };
    victim.host().unwrap().set_slowness(slow).unwrap();
    eventually("it says that it lags", async || {
        let mut port = std::net::TcpStream::connect(&victim.admin.0).unwrap();
        let mut answer = [0; 1000];
        std::io::Write::write_all(&mut port, b"GET /ready HTTP/1.1\r\n\r\n").unwrap();
        let length = std::io::Read::read(&mut port, &mut answer).unwrap_or(0);
        String::from_utf8_lossy(&answer[..length]).contains("too slow")
    })
    .await;
    victim
        .host()
        .unwrap()
        .set_slowness(Slowness::default())
        .unwrap();
    eventually("it is ready again", async || victim.admin.is_ready().await).await;
}

#[tokio::test]
async fn status_calls_the_vault_closed_once_a_majority_have_halted() {
    let rig = Rig::five().await;
    for one in &rig.boxes()[..3] {
        fs::rename(one.disk(), one.disk().with_extension("gone")).unwrap();
    }
    eventually("three boxes halt", async || {
        (rig.people()).ask_one(with(enroll(0), "deadline_ms", BRIEF_MS));
        status_table(&rig).matches("halted: ").count() == 3
    })
    .await;
    let table = status_table(&rig);
    assert!(
        table.contains("the vault is closed") && table.contains("then restart them"),
        "{table}"
    );
}

fn status_table(rig: &Rig) -> String {
    let mut status = hushvault(["fleet", "status", "--dir"]);
    String::from_utf8_lossy(&run(status.arg(rig.folder().path()), "").stdout).into_owned()
}

#[cfg(target_os = "linux")]
async fn stalls(one: &LocalBox, why: Stall) {
    eventually("the box waits for its disk", async || {
        (one.status().await).is_ok_and(|status| status.stall == Some(why))
    })
    .await;
}

#[tokio::test]
#[ignore = "slow"]
async fn a_disk_that_fails_under_a_running_box_stops_its_acknowledgements() {
    let rig = Rig::five().await;
    rig.people().enroll(0..50);
    let disk = rig.boxes()[4].disk();
    fs::rename(&disk, disk.with_extension("gone")).unwrap();
    let (people, victim) = (rig.people(), &rig.boxes()[4]);
    people.enroll(50..100);
    eventually("the box halts", async || {
        victim
            .status()
            .await
            .is_ok_and(|status| status.halted.is_some())
    })
    .await;
    acknowledges_nothing(&rig, "the disk or chip failed").await;

    victim.wipe().and_then(|()| victim.restart()).unwrap();
    rig.all_seated().await;
    people.recover(0..100, 10, Some(4));
}

/// Box 4 has a bad disk, and 100 people are enrolled.
async fn acknowledges_nothing(rig: &Rig, complaint: &str) {
    let (people, victim) = (rig.people(), &rig.boxes()[4]);
    eventually("the box says why", async || {
        victim.log().contains(complaint)
    })
    .await;
    assert!(!victim.admin.is_ready().await);

    // Now nothing can be committed without its acknowledgement.
    rig.boxes()[..2].iter().for_each(LocalBox::pause);
    let requests = (100..110).map(|person| {
        with(
            with(enroll(person), "box", 2 + person % 3),
            "deadline_ms",
            BRIEF_MS,
        )
    });
    for answer in people.ask(requests) {
        assert!(
            answer["result"] == "refused" || answer["result"] == "unknown",
            "{answer}"
        );
    }
    rig.boxes()[..2].iter().for_each(LocalBox::resume);
}

#[tokio::test]
#[ignore = "slow"]
async fn an_erased_record_leaves_every_file_once_the_fleet_has_swept() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    // A wrong guess would keep its blocks for the 20 minutes in which it may be refunded.
    let deleted = rig.people().ask_one(with(status(0), "op", "delete"));
    assert_eq!(deleted["result"], "locked");
    let erased = rig.boxes()[2]
        .status()
        .await
        .unwrap()
        .logs
        .map(|log| log.committed);
    age(&rig).await;
    for one in rig.boxes() {
        eventually("the files from before are gone", async || {
            let names = files(one).into_iter();
            let mut names = names.filter_map(|it| Name::parse(it.file_name()?.to_str()?));
            names.all(|it| {
                let is_fold = it.partition.is_some() && it.is_old();
                [it.after, it.cut][usize::from(is_fold)].index >= erased[usize::from(it.log)]
            })
        })
        .await;
    }
    assert_eq!(rig.people().ask_one(recover(0))["result"], "locked");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_box_starts_from_its_segments_and_its_last_blocks_and_keeps_every_count() {
    let rig = Rig::five().await;
    let (people, one) = (rig.people(), &rig.boxes()[0]);
    people.enroll(0..40);
    people.mistype(0..20, 9);
    people.lock(20);
    age(&rig).await;
    people.mistype(35..36, 9);
    // An amendment is flushed at once.
    stdout_of(order(&rig, "top-up --guesses 5", &FOUNDERS));
    one.kill();

    people.mistype(0..10, 8);
    one.restart().unwrap();
    rig.all_seated().await;
    assert!(!one.log().contains("too far behind"));
    for (person, guesses_left) in [(0, 8), (10, 9), (30, 10), (35, 9)] {
        assert_eq!(
            people.ask_one(with(recover(person), "box", 0)),
            key_answer(person, guesses_left)
        );
    }
    assert_eq!(
        people.ask_one(with(recover(20), "box", 0))["result"],
        "locked"
    );
}
