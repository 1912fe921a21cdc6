//! Each kind of call to a disk fails in turn, on every file, in each part of a box's life. The box goes on by itself
//! once the fault has passed. Where that is unsafe, it stops and names the file.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use hushvault_kernel::Stall;
use hushvault_kernel::governance::Charter;
use hushvault_kernel::segments::Name;
use hushvault_lab::local::DiskCall::{self, List, Open, Read, Remove, Sync, Write};
use hushvault_lab::local::{DiskFault, Hosts, LocalBox, LocalFleet, Options};
use rustix::io::Errno;
use tokio::time::sleep;

use crate::disks::{empty_the_chain_of_log_0, files_named};
use crate::rig::*;

const FAILURES: [(DiskCall, Errno); 12] = [
    (List, Errno::IO),
    (List, Errno::MFILE),
    (Open, Errno::IO),
    (Open, Errno::NOSPC),
    (Open, Errno::MFILE),
    (Read, Errno::IO),
    (Write, Errno::IO),
    (Write, Errno::NOSPC),
    (Sync, Errno::IO),
    (Sync, Errno::NOSPC),
    (Remove, Errno::IO),
    (Remove, Errno::NOSPC),
];

/// Longer than a start waits for a read, and than lies between two listings.
const SPELL: Duration = Duration::from_secs(6);

fn lasting(call: DiskCall, error: Errno) -> Option<DiskFault> {
    let lasts = true;
    Some(DiskFault { call, error, lasts })
}

fn set(one: &LocalBox, fault: Option<DiskFault>) {
    one.host().unwrap().set_disk_fault(fault).unwrap();
}

/// Only a change that cannot be made, or may have been lost, is a reason to stop.
fn fails_a_change(DiskFault { call, error, lasts }: DiskFault) -> bool {
    error == Errno::IO && (call == Sync || (lasts && [Open, Write, Remove].contains(&call)))
}

/// Gives two boxes at a time a fault each, between `before` and `during`.
async fn with_each_fault(
    fleet: &LocalFleet,
    may_stop: fn(DiskFault) -> bool,
    before: impl Fn(&LocalBox),
    mut during: impl AsyncFnMut(&[LocalBox]),
    check: impl Fn(&LocalBox),
) {
    let victims = &fleet.boxes()[3..];
    let faults =
        [false, true].map(|lasts| FAILURES.map(|(call, error)| DiskFault { call, error, lasts }));
    let failed_calls = |one: &LocalBox| one.host().unwrap().failed_calls().unwrap();
    for faults in faults.as_flattened().chunks(victims.len()) {
        victims.iter().for_each(&before);
        let failed_before = Vec::from_iter(victims.iter().map(failed_calls));
        (victims.iter().zip(faults)).for_each(|(one, fault)| set(one, Some(*fault)));
        tokio::join!(sleep(SPELL), during(victims));
        for ((one, fault), before) in victims.iter().zip(faults).zip(failed_before) {
            // A box may have nothing to remove.
            let has_struck = async || fault.call == Remove || failed_calls(one) > before;
            eventually(&format!("{fault:?} strikes"), has_struck).await;
            set(one, None);
        }
        // A box that was struck at the last moment is still ready.
        sleep(Duration::from_secs(1)).await;
        for (one, fault) in victims.iter().zip(faults) {
            if let Some(why) = ready_or_stopped(one, *fault).await {
                let home = fleet.folder().home(one.number);
                let names_it = why.contains(home.to_str().unwrap());
                assert!(may_stop(*fault) && names_it, "{fault:?}: {why}");
                one.restart().unwrap();
            }
        }
        fleet.wait_until_ready(PATIENCE).await.unwrap();
        victims.iter().for_each(&check);
    }
}

/// Why it has stopped, if it has.
async fn ready_or_stopped(one: &LocalBox, fault: DiskFault) -> Option<String> {
    let mut why = None;
    eventually(
        &format!("a box goes on or stops after {fault:?}"),
        async || {
            why = match one.is_alive() {
                true => one.status().await.ok().and_then(|it| it.halted),
                false => one.log().lines().last().map(Into::into),
            };
            why.is_some() || one.admin.is_ready().await
        },
    )
    .await;
    why
}

async fn restart(boxes: &[LocalBox]) {
    boxes.iter().for_each(|one| one.restart().unwrap());
}

fn rotate(rig: &Rig) {
    succeed(hushvault(["rotate", "--dir"]).arg(rig.folder().path()), "");
}

/// A rotation leaves files of every kind.
async fn used_fleet() -> Rig {
    let rig = Rig::on_bad_hosts_with(|it| Charter {
        block_facts: 16,
        ..it
    })
    .await;
    rig.people().enroll(0..20);
    rotate(&rig);
    rig.people().enroll(20..30);
    rig.people().lock(0);
    rig
}

fn knows_everything(rig: &Rig, one: &LocalBox) {
    rig.people().recover(1..30, 10, Some(one.number));
    let answer = rig.people().ask_one(with(recover(0), "box", one.number));
    assert_eq!(answer["result"], "locked");
}

#[tokio::test]
#[ignore = "slow"]
async fn at_a_start() {
    let rig = used_fleet().await;
    let check = |one: &_| knows_everything(&rig, one);
    with_each_fault(&rig, fails_a_change, LocalBox::kill, restart, check).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn in_a_rebuild() {
    let rig = used_fleet().await;
    let check = |one: &_| knows_everything(&rig, one);
    with_each_fault(
        &rig,
        fails_a_change,
        |it| it.wipe().unwrap(),
        restart,
        check,
    )
    .await;
}

#[tokio::test]
#[ignore = "slow"]
async fn in_service() {
    let (rig, mut people) = (used_fleet().await, 30);
    let enroll = async |_: &_| {
        rig.people().enroll(people..people + 10);
        people += 10;
    };
    let check = |one: &_| knows_everything(&rig, one);
    with_each_fault(&rig, fails_a_change, |_| (), enroll, check).await;
    (3..5).for_each(|number| rig.people().recover(30..people, 10, Some(number)));
}

#[tokio::test]
#[ignore = "slow"]
async fn in_a_rotation() {
    let rig = used_fleet().await;
    let check = |one: &_| knows_everything(&rig, one);
    with_each_fault(&rig, fails_a_change, |_| (), async |_| rotate(&rig), check).await;
}

/// A box may serve only on a conversion that has found as much as one with no fault.
#[tokio::test]
#[ignore = "slow"]
async fn in_the_upgrade_from_0_1_0() {
    let _turn = turn(5).await;
    let kept =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../verification/released/0.1.0/test-fleet");
    let copy = |from: &Path, to: &Path| {
        succeed(
            Command::new("cp").arg("-RP").arg(from.join(".")).arg(to),
            "",
        );
    };
    let folder = tempfile::tempdir().unwrap();
    copy(&kept, folder.path());
    let options = Options {
        rtt_ms: Some(0),
        hosts: Hosts::Bad,
        ..Options::new(PROGRAM, folder.path())
    };
    let fleet = LocalFleet::start(&options).await.unwrap();
    let go_back = |one: &LocalBox| {
        one.wipe().unwrap();
        copy(
            &kept.join(format!("boxes/{}/disk", one.number)),
            &one.disk(),
        );
    };
    let check = |one: &LocalBox| {
        let log = one.log();
        let reports = log.split("converted the disk").skip(1);
        let reports = Vec::from_iter(reports.map(|it| it.split_once("seconds").unwrap().0));
        assert!(
            reports.len() > 1 && reports[0].contains("accounts"),
            "{log}"
        );
        assert_eq!(reports.first(), reports.last());
    };
    let may_stop = |it: DiskFault| {
        fails_a_change(it)
            || (it.lasts && [Open, Read].contains(&it.call) && it.error != Errno::MFILE)
    };
    with_each_fault(&fleet, may_stop, go_back, restart, check).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn a_vault_reopens_though_no_box_could_read_its_disk_at_its_start() {
    let rig = used_fleet().await;
    rig.boxes().iter().for_each(LocalBox::kill);
    (rig.boxes().iter()).for_each(|one| set(one, lasting(Read, Errno::IO)));
    restart(rig.boxes()).await;
    for one in rig.boxes() {
        eventually("it has started", async || one.status().await.is_ok()).await;
        set(one, None);
        eventually("it has found its journal", async || {
            let status = one.status().await.unwrap();
            (status.logs.iter().zip(status.marks.logs)).all(|(log, mark)| log.copy >= mark)
        })
        .await;
    }
    succeed(hushvault(["reopen", "--dir"]).arg(rig.folder().path()), "");
    rig.all_seated().await;
    (rig.boxes().iter()).for_each(|one| knows_everything(&rig, one));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_box_that_waits_for_room_removes_the_files_that_it_no_longer_needs() {
    makes_room_after(empty_the_chain_of_log_0).await;
}

/// The newest block is lost, so the others must be checked before any file can go.
/// See `journal/bugs/parity-holds-up-the-removals.md`.
#[tokio::test]
#[ignore = "slow"]
async fn parity_that_is_cut_short_keeps_no_full_disk_from_making_room() {
    makes_room_after(|one| {
        let mut blocks = files_named(one, "block-0-");
        blocks.sort_by_key(|it| Name::parse(it.file_name()?.to_str()?).map(|it| it.cut));
        std::fs::write(blocks.pop().unwrap(), "").unwrap();
        assert!(!blocks.is_empty());
        for block in blocks {
            let bytes = std::fs::read(&block).unwrap();
            std::fs::write(block, &bytes[..bytes.len() - 1]).unwrap();
        }
    })
    .await;
}

async fn makes_room_after(damage: impl Fn(&LocalBox)) {
    let rig = used_fleet().await;
    let one = &rig.boxes()[4];
    let segments = || files_named(one, "segment-0-");
    eventually("it has segments", async || !segments().is_empty()).await;
    let old = segments()
        .into_iter()
        .flat_map(|it| std::fs::read(&it).map(|bytes| (it, bytes)));
    let old = Vec::from_iter(old);
    rotate(&rig);
    let are_gone = async || old.iter().all(|(file, _)| !file.exists());
    eventually("they are replaced", are_gone).await;

    set(one, lasting(Write, Errno::NOSPC));
    damage(one);
    eventually("log 0's store waits for room", async || {
        let is_log_0s = |line: &&str| ["/block-0", "/doubt-0"].iter().any(|it| line.contains(it));
        (one.log().lines().filter(is_log_0s)).any(|it| it.contains("waiting for room"))
    })
    .await;
    (old.iter()).for_each(|(file, bytes)| std::fs::write(file, bytes).unwrap());
    eventually("it has made room", are_gone).await;
    assert_eq!(one.status().await.unwrap().stall, Some(Stall::Full));
}
