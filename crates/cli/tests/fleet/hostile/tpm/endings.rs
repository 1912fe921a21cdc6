//! Every way for a machine to end, and what a reopening can make of it.

use std::process::Stdio;

use hushvault_kernel::hardware::Recall;
use rustix::process::{Pid, Signal, kill_process};

use super::*;

/// The process whose command line and status have these words.
fn process_with(argument: &str, status: &str) -> Pid {
    let is_it = |pid: &i32| {
        let read = |name| fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
        read("cmdline").contains(argument) && read("status").contains(status)
    };
    let names = fs::read_dir("/proc").unwrap().flatten();
    let mut pids = names.filter_map(|it| it.file_name().to_str()?.parse().ok());
    Pid::from_raw(pids.find(is_it).unwrap()).unwrap()
}

/// A box's children are its machine's power supply and its keeper.
fn keeper_of(one: &LocalBox) -> Pid {
    process_with("--keep-marks", &format!("PPid:\t{}\n", one.pid()))
}

pub(super) fn tpm_of(rig: &Rig, number: usize) -> Pid {
    let state = format!("dir={}/tpm", rig.folder().home(number).display());
    process_with(&state, "swtpm")
}

async fn all_stop(rig: &Rig) {
    eventually("the boxes have stopped", async || {
        !rig.boxes().iter().any(LocalBox::is_alive)
    })
    .await;
}

/// OpenSSL frees its state as the process exits, under any thread that is talking to the TPM.
#[tokio::test]
async fn a_box_that_stops_while_its_tpm_is_at_work_does_not_crash() {
    let rig = Rig::five().await;
    let one = &rig.boxes()[4];
    one.kill();
    edit_config(&rig, 4, |tpm| tpm.advance_ms = Some(0));
    let words = tpm::boot_command(PROGRAM.as_ref(), rig.folder(), 4);
    for _ in 0..20 {
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).arg("--config");
        command.arg(rig.folder().config(4)).stderr(Stdio::null());
        let mut running = command.spawn().unwrap();
        eventually("it has started", async || one.status().await.is_ok()).await;
        kill_process(Pid::from_child(&running), Signal::INT).unwrap();
        let status = running.wait().unwrap();
        assert!(status.success(), "{status}");
    }
}

#[tokio::test]
async fn after_any_stop_crash_or_kill_old_files_open_nothing_and_the_true_ones_everything() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..1);
    // A service manager or a terminal signals the keeper as well.
    for (to_box, to_keeper, guesses_left) in [
        (Signal::TERM, Signal::TERM, 9),
        (Signal::INT, Signal::INT, 8),
        (Signal::ABORT, Signal::QUIT, 7),
        (Signal::KILL, Signal::HUP, 6),
    ] {
        let old = Machines::copy(&rig);
        people.mistype(0..1, guesses_left);
        for one in rig.boxes() {
            kill_process(keeper_of(one), to_keeper).unwrap();
            kill_process(Pid::from_raw(one.pid() as i32).unwrap(), to_box).unwrap();
        }
        all_stop(&rig).await;
        let latest = Machines::copy(&rig);

        old.put_back(&rig).await;
        assert_fails(&rig.run_reopen(), "more than any disk now holds");
        assert!(force_reopening(&rig).await < 3);
        // A power cut with no warning does no harm while the vault is closed.
        latest.put_back(&rig).await;
        stdout_of(rig.run_reopen());
        rig.all_seated().await;
        people.recover(0..1, guesses_left, None);
    }
    assert_says(&statement(&rig, 0), "gave up exactness: 0");
}

#[tokio::test]
async fn after_a_power_cut_with_no_warning_only_an_order_that_says_so_opens_and_it_is_counted() {
    let rig = Rig::five().await;
    let (people, boxes) = (rig.people(), rig.boxes());
    let restart = async |boxes: &[LocalBox]| {
        boxes.iter().for_each(|one| one.restart().unwrap());
        statuses(&rig.layout().admins()).await;
    };
    people.enroll(0..1);
    for (count, guesses_left) in [(1, 9), (2, 8)] {
        people.mistype(0..1, guesses_left);
        black_out(&rig, &boxes[..3]);
        boxes.iter().for_each(LocalBox::kill);
        restart(boxes).await;
        assert_fails(&rig.run_reopen(), "lost power with no warning");
        let propose = |words| {
            crate::custodians::command(&rig, &format!("order propose --dir . --out no {words}"))
        };
        assert_fails(&propose("reopen"), "lost power with no warning");
        let unconfirmed = propose("reopen --give-up-exactness");
        assert_fails(&unconfirmed, "cannot vouch for the last 25 minutes");
        assert_eq!(force_order(&rig, false).await, 0);
        assert_closed(&people);

        stdout_of(order(&rig, GIVING_UP, &FOUNDERS));
        rig.all_seated().await;
        people.recover(0..1, guesses_left, None);
        assert_says(&statement(&rig, 0), &format!("gave up exactness: {count}"));
    }

    // The chips are exact again, and the count outlasts an ordinary reopening and an empty disk.
    boxes.iter().for_each(LocalBox::kill);
    boxes[4].wipe().unwrap();
    restart(boxes).await;
    stdout_of(rig.run_reopen());
    rig.all_seated().await;
    assert_says(&statement(&rig, 4), "gave up exactness: 2");
}

#[tokio::test]
async fn a_box_whose_keeper_dies_makes_the_last_write_itself_and_stops() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..1);
    let old = Machines::copy(&rig);
    people.mistype(0..1, 9);
    for one in rig.boxes() {
        kill_process(keeper_of(one), Signal::KILL).unwrap();
    }
    for one in rig.boxes() {
        assert_stops_saying(one, "keeps the marks").await;
    }
    let latest = Machines::copy(&rig);

    old.put_back(&rig).await;
    let found = statuses(&rig.layout().admins()).await;
    assert!(found.iter().all(|status| status.recall == Recall::Exact));
    assert!(force_reopening(&rig).await < 3);
    latest.put_back(&rig).await;
    stdout_of(rig.run_reopen());
    people.recover(0..1, 9, None);
}

#[tokio::test]
async fn a_box_that_is_stopped_just_after_its_keeper_has_died_makes_the_last_write_too() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    for one in rig.boxes() {
        let keeper = keeper_of(one);
        kill_process(keeper, Signal::KILL).unwrap();
        // Too brief a wait for the box to notice, as a rule.
        let status = format!("/proc/{}/status", keeper.as_raw_nonzero());
        while fs::read_to_string(&status).is_ok_and(|it| !it.contains("zombie")) {
            std::thread::yield_now();
        }
        kill_process(Pid::from_raw(one.pid() as i32).unwrap(), Signal::INT).unwrap();
    }
    all_stop(&rig).await;
    rig.boxes().iter().for_each(|one| one.restart().unwrap());
    let found = statuses(&rig.layout().admins()).await;
    let recalls = Vec::from_iter(found.iter().map(|status| status.recall));
    assert_eq!(recalls, [Recall::Exact; 5]);
}

/// See `journal/bugs/stop-misses-a-dead-keeper.md`. The TPM is paused, so that the keeper cannot write first.
#[tokio::test]
async fn a_box_whose_keeper_dies_as_it_stops_makes_the_last_write_too() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let (one, keeper) = (&rig.boxes()[4], keeper_of(&rig.boxes()[4]));
    let tpm = tpm_of(&rig, 4);
    kill_process(tpm, Signal::STOP).unwrap();
    kill_process(Pid::from_raw(one.pid() as i32).unwrap(), Signal::INT).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(100));
    kill_process(keeper, Signal::KILL).unwrap();
    kill_process(tpm, Signal::CONT).ok();
    eventually("it has stopped", async || !one.is_alive()).await;
    one.restart().unwrap();
    let found = statuses(std::slice::from_ref(&one.admin)).await;
    assert_eq!(found[0].recall, Recall::Exact);
}

#[tokio::test]
async fn a_box_whose_keeper_is_stuck_stops_when_it_is_told_to() {
    let rig = Rig::five().await;
    let one = &rig.boxes()[4];
    let keeper = keeper_of(one);
    kill_process(keeper, Signal::STOP).unwrap();
    eventually("its keeper's socket is full", async || {
        rig.people().ask((0..20).map(status));
        one.status().await.is_ok_and(|it| it.stall.is_some())
    })
    .await;
    kill_process(Pid::from_raw(one.pid() as i32).unwrap(), Signal::INT).unwrap();
    eventually("it has stopped", async || !one.is_alive()).await;
    kill_process(keeper, Signal::CONT).ok();
}
