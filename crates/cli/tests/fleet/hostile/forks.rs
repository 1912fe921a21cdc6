//! A rollback forks the logs. Whatever the abandoned fork left on the disks must then be worth nothing.

use std::collections::BTreeSet;

use hushvault_kernel::Sizes;
use hushvault_kernel::governance::Charter;
use hushvault_kernel::segments::Name;

use super::*;
use crate::chips::Copied;
use crate::custodians::{FOUNDERS, assert_says, command, order, power_cut, say};

/// People whose calls only make the logs longer.
const CROWD: std::ops::Range<usize> = 10..40;

/// With a block for every fact, the files hold all that happens.
async fn rig() -> Rig {
    let rig = Rig::with_charter(|charter| Charter {
        block_facts: 1,
        ..charter
    })
    .await;
    rig.people().enroll(0..1);
    rig.people().enroll(CROWD);
    (0..5).for_each(|number| rig.people().recover(0..1, 10, Some(number)));
    rig
}

/// The marks come first, so that the disks hold all that they name. A TPM's own memory cannot be copied.
fn copy_machines(rig: &Rig) -> (Vec<Copied>, Vec<Image>) {
    let files: &[_] = if ON_TPMS { &["chip.marks"] } else { &["chip"] };
    let chips = (0..5).map(|number| Copied::files(rig.folder(), number, files));
    (chips.collect(), images(rig.boxes()))
}

async fn roll_back_and_reopen(rig: &Rig, (chips, disks): &(Vec<Copied>, Vec<Image>)) {
    black_out(rig, rig.boxes());
    (0..5).for_each(|number| chips[number].put(rig.folder(), number));
    restore(rig.boxes(), disks);
    statuses(&rig.layout().admins()).await;
    stdout_of(match ON_TPMS {
        true => order(rig, GIVING_UP, &FOUNDERS),
        false => rig.run_reopen(),
    });
    rig.all_seated().await;
}

async fn log_ends(rig: &Rig) -> [u64; LOGS] {
    let status = rig.boxes()[0].status().await.unwrap();
    status.logs.map(|log| log.committed)
}

async fn lengthen_logs(rig: &Rig, to: [u64; LOGS]) {
    // In one fleet of 160, some log is home to none of the crowd.
    let mut strangers = 10_000..20_000;
    while (log_ends(rig).await.iter().zip(to)).any(|(end, to)| *end < to) {
        assert!(!strangers.is_empty(), "some log does not grow");
        let at_box_0 = |person| with(status(person), "box", 0);
        let people = CROWD.chain(strangers.by_ref().take(10));
        rig.people().ask(people.map(at_box_0));
    }
}

/// Box 4's disk, with ledgers that reach further than the logs will when person 0 has been locked out.
async fn long_fork(rig: &Rig) -> (Image, [u64; LOGS]) {
    lengthen_logs(rig, log_ends(rig).await.map(|end| end + 60)).await;
    rig.people().mistype(CROWD, 9);
    rig.people().recover(CROWD, 9, Some(4));
    (rig.boxes()[4].image().unwrap(), log_ends(rig).await)
}

async fn assert_the_fork_undoes_no_lockout(rig: &Rig, (fork, ends): (Image, [u64; LOGS])) {
    rig.people().lock(0);
    rig.boxes()[4].restore(&fork).unwrap();
    rig.boxes()[4].restart().unwrap();
    lengthen_logs(rig, ends).await;
    let mut halted = None;
    eventually("the box serves or halts", async || {
        let status = statuses(&rig.layout().admins()).await.remove(4);
        halted = status.halted;
        status.ready || halted.is_some()
    })
    .await;
    let at_box_4 = with(with(guess(0), "box", 4), "deadline_ms", BRIEF_MS);
    assert_eq!(rig.people().ask_one(at_box_4)["result"], "refused");
    assert!(halted.unwrap().contains("a rollback abandoned"));

    rig.boxes()[4].wipe().unwrap();
    rig.boxes()[4].restart().unwrap();
    rig.all_seated().await;
    assert_locked(&rig.people(), 0..5);
    rig.people().recover(CROWD, 10, Some(4));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_box_that_starts_on_an_abandoned_fork_skips_no_guess_and_halts() {
    let rig = rig().await;
    let old = copy_machines(&rig);
    let fork = long_fork(&rig).await;
    roll_back_and_reopen(&rig, &old).await;
    assert_the_fork_undoes_no_lockout(&rig, fork).await;
}

/// Stand-in chips that are put back forget the era too, so both forks reopen in the same one.
#[tokio::test]
#[ignore = "slow"]
async fn a_fork_with_a_reopening_of_its_own_is_no_better() {
    let rig = rig().await;
    let old = copy_machines(&rig);
    if !ON_TPMS {
        power_cut(&rig).await;
        stdout_of(rig.run_reopen());
        rig.all_seated().await;
    }
    let fork = long_fork(&rig).await;
    roll_back_and_reopen(&rig, &old).await;
    assert_the_fork_undoes_no_lockout(&rig, fork).await;
}

/// Moves this box's records to old segments with no restart, after which a TPM would refuse its earlier marks.
async fn fold_by_enrolling(rig: &Rig, one: &LocalBox) {
    let before = one.status().await.unwrap().logs.map(|log| log.committed);
    let bits = Sizes::of(&rig.folder().charter().unwrap()).most_bits;
    let mut next = CROWD.end;
    eventually("every partition has been folded", async || {
        rig.people().enroll(next..next + 30);
        next += 30;
        let names = crate::disks::segments(one).into_iter().map(|(it, _)| it);
        let new = names.filter(|it| it.is_old() && it.cut.index > before[usize::from(it.log)]);
        let finest = new.filter(|it| it.partition.unwrap().bits() == bits);
        BTreeSet::from_iter(finest.map(|it| (it.log, it.partition))).len() == LOGS << bits
    })
    .await;
}

#[tokio::test]
#[ignore = "slow"]
async fn a_record_of_an_abandoned_fork_does_not_pass_for_one_of_the_same_version() {
    let rig = rig().await;
    let (people, one) = (rig.people(), &rig.boxes()[4]);
    let old = copy_machines(&rig);
    let abandoned = |request| with(with(request, "password", "abandoned"), "box", 4);
    people.ask_one(abandoned(enroll(1)));
    assert_eq!(people.ask_one(abandoned(recover(1))), key_answer(1, 10));
    match ON_TPMS {
        true => fold_by_enrolling(&rig, one).await,
        false => crate::disks::age(&rig).await,
    }
    black_out(&rig, rig.boxes());
    let records = crate::disks::segments(one).into_iter();
    let records = records.map(|(name, file)| (name, std::fs::read(&file).unwrap(), file));
    let mut records = Vec::from_iter(records);
    // The latest old segment has the record, so it is planted last.
    records.sort_by_key(|(name, ..)| (name.is_old(), name.cut.index));

    roll_back_and_reopen(&rig, &old).await;
    people.enroll(1..2);
    people.recover(1..2, 10, Some(4));
    crate::disks::age(&rig).await;
    // Under their own names, and under those that the box stands on.
    let own = crate::disks::segments(one);
    for (name, bytes, file) in records {
        let overlaps = |it: &Name| {
            let (own, other) = (it.partition.unwrap(), name.partition.unwrap());
            it.log == name.log && (own.contains(other) || other.contains(own))
        };
        let own = own.iter().filter(|(it, _)| overlaps(it));
        for file in own.map(|(_, file)| file).chain([&file]) {
            std::fs::write(file, &bytes).unwrap();
        }
    }
    assert_eq!(people.ask_one(abandoned(recover(1)))["result"], "wrong");
    people.recover(1..2, 9, Some(4));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_roster_of_an_abandoned_fork_brings_no_retired_custodians_back() {
    let rig = rig().await;
    let old = copy_machines(&rig);
    for _ in 0..2 {
        stdout_of(order(&rig, "top-up --guesses 5", &FOUNDERS));
    }
    let fork = statuses(&rig.layout().admins()).await.into_iter();
    let fork = fork.max_by_key(|status| status.in_force.serial()).unwrap();
    roll_back_and_reopen(&rig, &old).await;

    let heir = say(&rig, "make custodian custodians/heir.key");
    let succession = format!("custodians --threshold 1 --keys {heir}");
    stdout_of(order(&rig, &succession, &["0", "2", "4", "heir"]));
    let admins = rig.layout().admins();
    eventually("every box knows the heir", async || {
        let statuses = statuses(&admins).await;
        statuses.iter().all(|it| it.in_force.serial() == 1)
    })
    .await;
    power_cut(&rig).await;
    let waiting = statuses(&admins).await;
    let theirs = Reopening {
        roster: Some(fork.roster),
        ..reckless_order(&rig, &waiting)
    };
    let theirs = sign(theirs, &rig.folder().custodians().unwrap());
    let knowing = waiting.iter().position(|it| it.in_force.serial() == 1);
    let refusal = admins[knowing.unwrap()].order(&theirs).await.unwrap_err();
    assert_says(&refusal.to_string(), "signatures of 1 different");
    stdout_of(order(&rig, "reopen", &["heir"]));
}

/// Person 0 is locked out after one reopening. The vault is closed, and box 4 is back from an abandoned fork that had more.
///
/// A stall can cost any reopening an era. So the fork is made second, with one reopening for each era that it must reach.
async fn with_a_fork_of_a_later_era() -> (Rig, u32) {
    let rig = rig().await;
    let admins = rig.layout().admins();
    let (first, old) = (era_of(&admins).await, copy_machines(&rig));
    roll_back_and_reopen(&rig, &old).await;
    rig.people().lock(0);
    let era = era_of(&admins).await;
    black_out(&rig, rig.boxes());
    let (mut chips, mut disks) = copy_machines(&rig);

    roll_back_and_reopen(&rig, &old).await;
    for _ in first..era {
        power_cut(&rig).await;
        stdout_of(rig.run_reopen());
        rig.all_seated().await;
    }
    // A later frame journals the commit of an earlier one.
    (0..3).for_each(|_| rig.people().recover(CROWD, 10, Some(4)));
    let later = era_of(&admins).await;
    assert!(later > era, "{later} after {era}");
    black_out(&rig, rig.boxes());
    let mut fork = copy_machines(&rig);

    (chips[4], disks[4]) = (fork.0.remove(4), fork.1.remove(4));
    (0..5).for_each(|number| chips[number].put(rig.folder(), number));
    restore(rig.boxes(), &disks);
    statuses(&admins).await;
    (rig, later)
}

#[tokio::test]
#[ignore = "slow"]
async fn an_operator_is_told_how_to_get_past_a_fork_of_a_later_era() {
    let (rig, era) = with_a_fork_of_a_later_era().await;
    let table = command(&rig, "fleet status --dir .").stdout;
    let words = format!("has served in era {era}, which most");
    assert_says(&String::from_utf8(table).unwrap(), &words);
    assert_fails(
        &command(&rig, "order propose --dir . --out order reopen --without 4"),
        "stop box 4",
    );
    rig.boxes()[4].kill();
    stdout_of(order(&rig, "reopen", &FOUNDERS));
    assert_locked(&rig.people(), 0..4);
}

#[tokio::test]
#[ignore = "slow"]
async fn no_order_goes_back_to_a_fork_of_a_later_era_unless_people_say_so() {
    let (rig, _) = with_a_fork_of_a_later_era().await;
    for line in ["order propose --dir . --out order reopen", "reopen --dir ."] {
        assert_fails(&command(&rig, line), "all that boxes [0, 1, 2, 3] have");
    }
    rig.boxes()[..2].iter().for_each(|one| one.kill());
    for line in ["order propose --dir . --out order reopen", "reopen --dir ."] {
        assert_fails(&command(&rig, line), "all that boxes [2, 3] have");
    }
}

/// See `journal/bugs/abandoned-marks-never-fall.md`. TPMs open no era twice.
#[cfg(not(feature = "tpm"))]
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_box_of_an_abandoned_opening_with_a_higher_term_needs_only_an_empty_disk() {
    let rig = rig().await;
    let (old, one) = (copy_machines(&rig), &rig.boxes()[4]);
    let mut openings: Vec<(hushvault_kernel::hardware::Position, _)> = Vec::new();
    let (_, (chips, disks)): (_, (Vec<Copied>, Vec<Image>)) = loop {
        roll_back_and_reopen(&rig, &old).await;
        let mark = one.status().await.unwrap().marks.logs[0];
        let is_higher = |it| mark < it && mark.is_of_a_rival_opening(it);
        match openings.iter().position(|it| is_higher(it.0)) {
            Some(abandoned) => break openings.remove(abandoned),
            None => openings.push((mark, copy_machines(&rig))),
        }
    };
    rig.people().lock(0);
    one.kill();
    chips[4].put(rig.folder(), 4);
    one.restore(&disks[4]).unwrap();
    one.restart().unwrap();
    eventually("the box halts", async || {
        let halted = one.status().await.ok().and_then(|it| it.halted);
        halted.is_some_and(|it| it.contains("a rollback abandoned"))
    })
    .await;
    one.wipe().unwrap();
    one.restart().unwrap();
    eventually("the box serves", async || {
        let status = one.status().await.ok();
        let halted = status.as_ref().and_then(|it| it.halted.as_ref());
        let needs_a_chip = halted.is_some_and(|it| it.contains("a new chip"));
        assert!(!needs_a_chip, "known issue: it asks for a new chip");
        status.is_some_and(|it| it.ready)
    })
    .await;

    // This reopening needs its chip.
    black_out(&rig, rig.boxes());
    (rig.boxes()[2..].iter()).for_each(|it| it.restart().unwrap());
    stdout_of(rig.run_reopen());
    assert_locked(&rig.people(), 2..5);
}
