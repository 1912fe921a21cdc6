//! A fleet whose TPMs are as slow as real ones, or fail.

use std::time::Duration;

use super::*;

/// Puts a tap before each TPM, one box at a time.
pub async fn slowed(rig: &Rig, advance_ms: Option<u64>) -> Vec<Tap> {
    let mut taps = Vec::new();
    for number in 0..5 {
        let emulator = Emulator::of_box(rig.folder(), number);
        let tap = Tap::before(emulator.port().unwrap());
        tap.traffic().delay = Duration::from_millis(100);
        reconfigure(rig, number, |tpm| {
            (tpm.connection, tpm.advance_ms) = (emulator.config(tap.port).connection, advance_ms)
        });
        rig.all_seated().await;
        taps.push(tap);
    }
    taps
}

#[tokio::test]
async fn tries_go_on_while_every_tpm_is_stuck_in_an_advance() {
    let rig = Rig::five().await;
    let (people, taps) = (rig.people(), slowed(&rig, Some(10)).await);
    for tap in &taps {
        tap.hang().await;
    }
    let messages = || Vec::from_iter(taps.iter().map(|tap| tap.traffic().messages));
    let stuck = messages();
    people.enroll(0..20);
    people.mistype(0..20, 9);
    people.recover(0..20, 9, None);
    assert_eq!(messages(), stuck);
}

#[tokio::test]
async fn power_cuts_of_the_whole_fleet_lose_nothing_while_slow_tpms_advance_without_pause() {
    let rig = Rig::five().await;
    let (people, _taps) = (rig.people(), slowed(&rig, Some(10)).await);
    people.enroll(0..5);
    for guesses_left in [9, 8, 7] {
        people.mistype(0..5, guesses_left);
        black_out(&rig, rig.boxes());
        rig.boxes().iter().for_each(|one| one.restart().unwrap());
        statuses(&rig.layout().admins()).await;
        stdout_of(order(&rig, GIVING_UP, &FOUNDERS));
        rig.all_seated().await;
        people.recover(0..5, guesses_left, None);
    }

    // A slow TPM can also prove itself within a peer's patience.
    let chip = crate::custodians::swap_hardware(&rig, 4).await;
    stdout_of(order(
        &rig,
        &format!("new-chip --seat 4 --chip {chip}"),
        &FOUNDERS,
    ));
    rig.all_seated().await;
    people.recover(0..5, 7, Some(4));
}

/// Each advance outlasts an election, so for a while no box is ready. That is no reason to say that none took it.
#[tokio::test]
async fn an_amendment_is_carried_out_though_every_advance_takes_seconds() {
    let rig = Rig::five().await;
    let (people, taps) = (rig.people(), slowed(&rig, None).await);
    people.enroll(0..5);
    for tap in &taps {
        tap.traffic().delay = Duration::from_millis(1200);
    }
    stdout_of(order(&rig, "top-up --guesses 1000000", &FOUNDERS));
    rig.all_seated().await;
    people.mistype(0..5, 9);
}

#[tokio::test]
async fn a_box_whose_tpm_is_missing_or_cleared_stays_out_and_one_in_lockout_serves() {
    let rig = Rig::five().await;
    let (people, one, emulator) = (
        rig.people(),
        &rig.boxes()[4],
        Emulator::of_box(rig.folder(), 4),
    );
    let as_operator = |lines: &[&str]| {
        one.kill();
        let _power = emulator
            .power_on(PROGRAM.as_ref(), b"the operator's own system")
            .unwrap();
        lines.iter().for_each(|line| drop(tool(&emulator, line)));
    };
    people.enroll(0..1);

    let tap = Tap::before(emulator.port().unwrap());
    reconfigure(&rig, 4, |tpm| {
        (tpm.connection, tpm.advance_ms) = (emulator.config(tap.port).connection, Some(10))
    });
    rig.all_seated().await;
    tap.traffic().cut_after = Some(0);
    assert_stops_saying(one, "TPM").await;
    reconfigure(&rig, 4, |tpm| {
        tpm.connection = "device:/dev/no-such-tpm".into()
    });
    assert_stops_saying(one, "no real TPM").await;
    let unused = hushvault_lab::local::Lease::take(0).unwrap();
    reconfigure(&rig, 4, |tpm| {
        tpm.connection = emulator.config(unused.port).connection
    });
    assert_stops_saying(one, "no TPM answers").await;
    people.mistype(0..1, 9);

    as_operator(&LOCK_OUT);
    reconfigure(&rig, 4, |tpm| {
        *tpm = emulator.config(emulator.port().unwrap())
    });
    rig.all_seated().await;
    people.mistype(0..1, 8);
    people.recover(0..1, 8, Some(4));
    assert!(is_in_lockout(&emulator));

    as_operator(&["clear"]);
    one.restart().unwrap();
    assert_stops_saying(one, "it was cleared").await;
    people.recover(0..1, 8, None);
}
