//! What the tools say of orders that wait, are cancelled, or come late.

use hushvault_kernel::amendment::Provision;
use hushvault_kernel::seating::Target;
use hushvault_lab::ceremony::{OrderFile, Paper};
use hushvault_ops::operate::{Operator, Restart};

use super::*;
use crate::custodians::{command, order, signed};

/// The order that adds a seat whose machine never comes.
fn growth(rig: &Rig) -> String {
    let chip = say(rig, "make chip --factory factory.key late");
    signed(rig, "growth", &format!("seats --add 5:0:{chip}"), &FOUNDERS)
}

#[tokio::test]
#[ignore = "slow"]
async fn an_order_that_a_later_one_has_replaced_is_not_called_carried_out() {
    let rig = Rig::on_files().await;
    let growth = growth(&rig);
    stdout_of(submit(&rig, &growth));
    let mut wait = hushvault(format!("order submit --dir . --wait 60 {growth}").split(' '));
    wait.current_dir(rig.folder().path());
    let waiting = std::thread::spawn(move || run(&mut wait, ""));
    stdout_of(order(&rig, "seats --from-here", &FOUNDERS));
    assert_fails(&waiting.join().unwrap(), "has replaced this one");
    assert_fails(&submit(&rig, &growth), "has replaced it");

    let budget = signed(&rig, "budget", "write-budget --writes 50000", &FOUNDERS);
    stdout_of(submit(&rig, &budget));
    stdout_of(order(&rig, "top-up --guesses 5", &FOUNDERS));
    assert_says(&stdout_of(submit(&rig, &budget)), "is carried out");
    stdout_of(order(&rig, "write-budget --writes 60000", &FOUNDERS));
    assert_fails(&submit(&rig, &budget), "has replaced it");
}

#[tokio::test]
#[ignore = "slow"]
async fn the_wait_after_a_theft_lasts_while_the_removal_is_queued_and_no_late_order_undoes_that() {
    let rig = Rig::on_files().await;
    let is_settled = || {
        command(&rig, "fleet status --dir . --settled")
            .status
            .success()
    };
    assert!(is_settled());
    stdout_of(submit(&rig, &growth(&rig)));
    stdout_of(order(&rig, "seats --remove 4", &FOUNDERS));
    assert!(!is_settled());

    let founders = rig.folder().charter().unwrap();
    stdout_of(order(&rig, "seats --from-here --remove 4", &FOUNDERS));
    eventually("the disks are rewritten", async || is_settled()).await;
    let in_force = rig.folder().in_force().await.unwrap();
    assert!(in_force.charter.size() == 4 && in_force.epochs.gone > 0);

    let back = Provision::Seats(Target::of(&founders));
    let refusal = rig.folder().amend(back).await.unwrap_err();
    assert_says(&format!("{refusal:#}"), "seat 4 is retired");
}

#[tokio::test]
#[ignore = "slow"]
async fn the_order_after_a_theft_retires_a_chip_that_still_waits_for_its_seat() {
    let rig = Rig::on_files().await;
    stdout_of(submit(&rig, &growth(&rig)));
    stdout_of(order(&rig, "seats --from-here --remove 5", &FOUNDERS));
    let in_force = rig.folder().in_force().await.unwrap();
    assert_eq!(in_force.keyholders().count(), 5);
}

#[tokio::test]
#[ignore = "slow"]
async fn a_restart_passes_over_a_seat_that_has_been_removed() {
    let rig = Rig::on_files().await;
    let removal = signed(&rig, "removal", "seats --remove 4", &FOUNDERS);
    say(&rig, &format!("order submit --dir . --wait 60 {removal}"));
    let restart = "fleet restart --dir . --only 4 --command false";
    assert_says(&say(&rig, restart), "seat 4 is vacant");
}

/// The runbook's next step would shred that chip.
#[tokio::test]
#[ignore = "slow"]
async fn no_order_replaces_a_chip_with_itself() {
    let rig = Rig::on_files().await;
    let present = rig.folder().charter().unwrap().seats[1].chip;
    let new = say(&rig, "make chip --factory factory.key late");
    let propose = "order propose --dir . --out order.json seats --replace";
    let present = hushvault_ops::ceremony::KeyKind::Chip.print(&present.0);
    let proposal = command(&rig, &format!("{propose} 1:{present},2:{new}"));
    assert_fails(&proposal, "seat 1 has that chip already");
}

/// The command may take long to stop its box, and the order would count on that box meanwhile.
#[tokio::test]
#[ignore = "slow"]
async fn no_chip_is_retired_while_a_restart_runs_its_command() {
    let rig = Rig::on_files().await;
    let chip = say(&rig, "make chip --factory factory.key late");
    let proposal = format!("new-chip --seat 4 --chip {chip}");
    let file = signed(&rig, "retirement", &proposal, &FOUNDERS);
    let mut submit = hushvault(format!("order submit --dir . {file}").split(' '));
    submit.current_dir(rig.folder().path());
    let serial = async || rig.folder().in_force().await.unwrap().serial();

    let operator = &Operator::meet(rig.folder().admins().unwrap())
        .await
        .unwrap();
    let restart = Restart {
        operator,
        margin: 0,
        at_once: 1,
        patience: PATIENCE,
    };
    let (mut submit, mut submitting) = (Some(submit), None);
    let slowly = async |_| {
        let mut submit = submit.take().unwrap();
        submitting = Some(std::thread::spawn(move || run(&mut submit, "")));
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        assert_eq!(serial().await, 0);
        rig.boxes()[0].kill();
        rig.boxes()[0].restart()
    };
    restart.all(&[0], slowly, |_, _| ()).await.unwrap();
    stdout_of(submitting.unwrap().join().unwrap());
    assert_eq!(serial().await, 1);
}

#[test]
fn an_order_of_the_first_release_that_boxes_would_take_is_not_said_to_be_refused() {
    let path = repository("verification/released/0.1.0/order.json");
    let mut file: OrderFile = hushvault_lab::files::read(&path).unwrap();
    let Paper::Amendment(signed) = &mut file.paper else {
        panic!("it is an amendment")
    };
    let chip = hushvault_kernel::governance::PublicKey([7; 32]);
    signed.order.change = Provision::NewChip { seat: 2, chip };
    assert_eq!(file.review().unwrap().warnings, [""; 0]);
}
