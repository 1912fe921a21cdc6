//! Orders that the custodians did not give.

use hushvault_kernel::amendment::{Amendment, Provision};
use hushvault_kernel::hardware::{Chip, Marks};
use hushvault_kernel::order::{Incarnation, SignedOrder};
use hushvault_lab::ceremony::{Custodian, Opened, OrderFile, Paper};
use hushvault_lab::files;
use hushvault_protocol::FleetId;

use super::*;
use crate::custodians::{FOUNDERS, command, order, power_cut, say, signed, submit, swap_hardware};

/// Each with the words of its refusal. It takes three of the `custodians`.
fn forgeries(order: &Reopening, custodians: &[Custodian]) -> Vec<(SignedOrder, &'static str)> {
    let by = |signers: &[Custodian]| sign(order.clone(), signers);
    let edited = |edit: &dyn Fn(&mut Reopening)| {
        let mut order = order.clone();
        edit(&mut order);
        sign(order, custodians)
    };
    let own = [(); 5].map(|()| Custodian::generate());
    let mut in_their_names = by(&own);
    for ((name, _), custodian) in in_their_names.signatures.iter_mut().zip(custodians) {
        *name = custodian.public_key();
    }
    let moved = |from: SignedOrder| SignedOrder {
        order: order.clone(),
        ..from
    };
    let unsigned = "signatures of 3 different";
    vec![
        (by(&[]), unsigned),
        (by(&custodians[..2]), unsigned),
        (by(&[&custodians[..2], &custodians[..2]].concat()), unsigned),
        (by(&[&custodians[..2], &own].concat()), unsigned),
        (in_their_names, unsigned),
        (moved(edited(&|order| order.era += 1)), unsigned),
        (moved(edited(&|order| order.copies[4].index += 1)), unsigned),
        (moved(edited(&|order| order.without.push(1))), unsigned),
        (
            moved(edited(&|order| order.incarnations.truncate(3))),
            unsigned,
        ),
        (edited(&|order| order.incarnations.clear()), "names no box"),
        (
            edited(&|order| order.incarnations.extend_from_within(..1)),
            "two boxes for one seat",
        ),
        (
            edited(&|order| order.fleet = FleetId([1; 32])),
            "another fleet",
        ),
    ]
}

async fn assert_all_refuse(admins: &[Admin], order: &SignedOrder, words: &str) {
    for admin in admins {
        let refusal = admin.order(order).await.unwrap_err().to_string();
        assert!(refusal.contains(words), "{words:?} is not in {refusal:?}");
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn an_order_that_is_forged_short_of_signatures_or_replayed_opens_nothing() {
    let rig = Rig::five().await;
    let (people, admins) = (rig.people(), rig.layout().admins());
    let custodians = rig.folder().ceremony().unwrap().custodians;
    let power_cut = async || {
        rig.boxes().iter().for_each(LocalBox::kill);
        rig.boxes().iter().for_each(|one| one.restart().unwrap());
        statuses(&admins).await
    };
    let highest_era = async || {
        statuses(&admins)
            .await
            .iter()
            .map(|status| status.marks.era)
            .max()
            .unwrap()
    };
    people.enroll(0..1);
    people.mistype(0..1, 9);

    let order = reckless_order(&rig, &power_cut().await);
    for (forgery, words) in forgeries(&order, &custodians) {
        assert_all_refuse(&admins, &forgery, words).await;
    }
    assert_closed(&people);
    assert!(highest_era().await < order.era);

    let genuine = sign(order, &custodians[2..]);
    for admin in &admins {
        admin.order(&genuine).await.ok();
    }
    rig.all_seated().await;
    let served = highest_era().await;
    assert!(served >= genuine.order.era);
    people.mistype(0..1, 8);
    assert_all_refuse(&admins, &genuine, "opened the vault once").await;
    people.recover(0..1, 8, None);

    power_cut().await;
    assert_all_refuse(&admins, &genuine, "opened the vault once").await;
    assert_closed(&people);
    assert_eq!(highest_era().await, served);
}

/// See `journal/bugs/order-with-a-zero-incarnation.md`.
#[tokio::test]
#[ignore = "slow"]
async fn an_order_that_names_the_incarnation_0_stops_no_box() {
    let rig = Rig::five().await;
    let admins = rig.layout().admins();
    rig.people().enroll(0..1);
    power_cut(&rig).await;
    let mut order = reckless_order(&rig, &statuses(&admins).await);
    order.incarnations[0] = Incarnation([0; _]);
    let signed = sign(order, &rig.folder().ceremony().unwrap().custodians);
    for admin in &admins {
        admin.order(&signed).await.ok();
    }
    // It opens nothing if box 0 alone has a copy that it names.
    if rig.wait_until_ready(PATIENCE / 6).await.is_err() {
        stdout_of(rig.run_reopen());
    }
    rig.all_seated().await;
    (0..5).for_each(|number| rig.people().recover(0..1, 10, Some(number)));
}

#[tokio::test]
#[ignore = "slow"]
async fn an_order_that_comes_late_strands_no_box_that_was_cut_off() {
    let rig = Rig::five().await;
    let (people, admins) = (rig.people(), rig.layout().admins());
    people.enroll(0..1);
    let era = era_of(&admins).await;
    rig.cut(4).unwrap();
    eventually("the box is out of touch", async || {
        !admins[4].is_ready().await
    })
    .await;
    let order = reckless_order(&rig, &statuses(&admins).await);
    let late = sign(order, &rig.folder().ceremony().unwrap().custodians);
    people.mistype(0..1, 9);

    admins[4].order(&late).await.unwrap();
    rig.heal(4).unwrap();
    rig.all_seated().await;
    assert!(statuses(&admins).await.iter().all(|it| it.marks.era == era));
    people.recover(0..1, 9, Some(4));
}

/// Under a permit, two cloned stand-ins and one box that is cut off could open a second vault beside the first.
#[tokio::test]
async fn a_fleet_on_stand_ins_takes_no_standing_permit_though_every_custodian_signs() {
    let rig = Rig::on_files().await;
    let why = "only a fleet on TPMs";
    let propose = "order propose --dir . --out order standing-permit";
    assert_fails(&command(&rig, propose), why);
    let amendment = Amendment {
        fleet: rig.folder().fleet_file().unwrap().fleet,
        serial: 1,
        nonce: 0,
        change: Provision::StandingPermit { granted: true },
    };
    let signed = sign(amendment, &rig.folder().custodians().unwrap());
    for admin in rig.layout().admins() {
        eventually("the box rules on it", async || {
            let refusal = admin.amendment(&signed).await.unwrap_err();
            refusal.to_string().contains(why)
        })
        .await;
    }
}

/// As if the box had heard that a majority were willing, and they had restarted before they could promise.
fn strand(rig: &Rig, number: usize, era: u32) {
    rig.boxes()[number].kill();
    let mut chip = rig.folder().hold_chip(number, PATIENCE).unwrap();
    let marks = chip.marks();
    chip.raise(Marks { era, ..marks }).unwrap();
    drop(chip);
    rig.boxes()[number].restart().unwrap();
}

/// Box 4 is further ahead than any fleet follows unasked.
async fn with_a_stranded_box() -> Rig {
    let rig = Rig::on_files().await;
    rig.people().enroll(0..1);
    rig.people().mistype(0..1, 9);
    strand(&rig, 4, 5000);
    rig.people().mistype(0..1, 8);
    eventually("the box is stranded, and the others serve", async || {
        let table = command(&rig, "fleet status --dir .").stdout;
        let table = String::from_utf8(table).unwrap();
        table.contains("stranded in era 5000") && table.contains("4 of 5 boxes are ready")
    })
    .await;
    rig
}

#[tokio::test]
#[ignore = "slow"]
async fn a_stranded_box_takes_its_seat_again_with_no_order() {
    let rig = Rig::on_files().await;
    let people = rig.people();
    people.enroll(0..40);
    people.mistype(0..1, 9);
    let era = era_of(&rig.layout().admins()).await;
    strand(&rig, 4, era + 1);
    let wait = std::time::Duration::from_secs(5);
    while rig.boxes()[0].status().await.unwrap().era == era {
        people.recover(1..40, 10, None);
    }
    tokio::time::timeout(wait, rig.all_seated()).await.unwrap();
    people.recover(0..1, 9, Some(4));
    let ceremony = rig.folder().ceremony().unwrap();
    assert_eq!(
        ceremony.rejoin_stranded(PATIENCE).await.unwrap(),
        Opened::WithoutOrder
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn a_stranded_box_opens_no_vault_whose_majority_has_restarted() {
    let rig = Rig::on_files().await;
    rig.people().enroll(0..1);
    let era = era_of(&rig.layout().admins()).await;
    rig.boxes()[2..].iter().for_each(LocalBox::kill);
    (2..5).for_each(|number| strand(&rig, number, era + 1));
    statuses(&rig.layout().admins()).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_closed(&rig.people());
}

#[tokio::test]
#[ignore = "slow"]
async fn a_new_chip_replaces_one_that_is_too_far_ahead_to_follow() {
    let rig = with_a_stranded_box().await;
    let era = era_of(&rig.layout().admins()[..4]).await;
    let proposal = format!("new-chip --seat 4 --chip {}", swap_hardware(&rig, 4).await);
    let files = signed(&rig, "order", &proposal, &FOUNDERS);
    rig.people().mistype(0..1, 7);
    stdout_of(submit(&rig, &files));
    rig.all_seated().await;
    rig.people().recover(0..1, 7, Some(4));
    assert_eq!(rig.boxes()[4].status().await.unwrap().era, era);
}

/// The runbook's steps, with a power cut after each. The last comes once chips have promised.
#[tokio::test]
#[ignore = "slow"]
async fn a_signing_outlasts_restarts_of_a_minority_and_after_a_power_cut_the_next_one_opens() {
    let rig = Rig::five().await;
    let (people, admins) = (rig.people(), rig.layout().admins());
    people.enroll(0..20);
    people.mistype(0..1, 9);
    let era = era_of(&admins).await;
    power_cut(&rig).await;
    let lapsed = signed(&rig, "lapsed", "reopen", &FOUNDERS);
    power_cut(&rig).await;
    assert_fails(&submit(&rig, &lapsed), "too many boxes have restarted");

    // The power fails once a chip has promised the next era.
    let order = reckless_order(&rig, &statuses(&admins).await);
    let order = sign(order, &rig.folder().ceremony().unwrap().custodians);
    for admin in &admins {
        admin.order(&order).await.ok();
    }
    while !statuses(&admins).await.iter().any(|it| it.marks.era > era) {}
    power_cut(&rig).await;

    let restart_two = async || {
        (rig.boxes()[..2].iter()).for_each(|one| one.restart().unwrap());
        statuses(&admins).await;
    };
    stdout_of(rig.run_reopen());
    rig.all_seated().await;
    (0..5).for_each(|number| people.recover(0..1, 9, Some(number)));
    let era = era_of(&admins).await;
    power_cut(&rig).await;
    say(&rig, "order propose --dir . --out order reopen");
    for key in FOUNDERS {
        restart_two().await;
        say(
            &rig,
            &format!("order sign --yes --fleet fleet.json --key custodians/{key}.key order"),
        );
    }
    restart_two().await;
    let mut tool = hushvault("order submit --dir . order".split(' '));
    tool.current_dir(rig.folder().path());
    let submitting = std::thread::spawn(move || run(&mut tool, ""));
    while !statuses(&admins).await.iter().any(|it| it.marks.era > era) {}
    restart_two().await;
    stdout_of(submitting.join().unwrap());
    rig.all_seated().await;
    (0..5).for_each(|number| people.recover(0..1, 9, Some(number)));

    // Neither of these two alone shows a copy.
    let wipe_two = async || {
        for one in &rig.boxes()[3..] {
            one.wipe().unwrap();
            one.restart().unwrap();
        }
        statuses(&admins).await;
    };
    power_cut(&rig).await;
    wipe_two().await;
    let lasting = signed(&rig, "lasting", "reopen", &FOUNDERS);
    wipe_two().await;
    stdout_of(submit(&rig, &lasting));
    people.recover(0..1, 9, None);
    people.recover(1..20, 10, None);
    assert!(era_of(&admins).await > era);
}

#[tokio::test]
#[ignore = "slow"]
async fn an_order_that_was_not_needed_opens_nothing_at_a_later_closing() {
    let rig = Rig::five().await;
    let (people, admins) = (rig.people(), rig.layout().admins());
    let order = reckless_order(&rig, &statuses(&admins).await);
    let kept = sign(order, &rig.folder().ceremony().unwrap().custodians);
    people.enroll(0..1);
    for admin in &admins {
        eventually("a box that has served since refuses it", async || {
            let refusal = admin.order(&kept).await.err();
            refusal.is_some_and(|it| it.to_string().contains("has gone on without it"))
        })
        .await;
    }
    power_cut(&rig).await;
    assert_all_refuse(&admins, &kept, "does not name this incarnation").await;
    assert_closed(&people);
}

#[tokio::test]
#[ignore = "slow"]
async fn heirs_whose_succession_was_never_carried_out_neither_close_the_vault_nor_open_it() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let heir = say(&rig, "make custodian custodians/heir.key");
    let change = format!("custodians --threshold 1 --keys {heir}");
    let dropped = signed(&rig, "dropped", &change, &["0", "2", "4", "heir"]);
    let after = format!("reopen --after {}", dropped.replace(' ', " --after "));

    let admins = rig.layout().admins();
    let path = |name| rig.folder().path().join(name);
    let copies =
        dropped.split(' ').map(
            |name| match files::read::<OrderFile>(&path(name)).unwrap().paper {
                Paper::Amendment(signed) => signed,
                _ => panic!("an amendment was proposed"),
            },
        );
    let succession = copies.reduce(|mut all, one| {
        all.signatures.extend(one.signatures);
        all
    });
    let theirs = Reopening {
        successions: Vec::from_iter(succession),
        ..reckless_order(&rig, &statuses(&admins).await)
    };
    let theirs = sign(
        theirs,
        &[files::read(&path("custodians/heir.key")).unwrap()],
    );
    eventually("a box that serves knows better", async || {
        let refusal = admins[0].order(&theirs).await.err();
        refusal.is_some_and(|it| it.to_string().contains("signatures of 3"))
    })
    .await;

    power_cut(&rig).await;
    let why = "stays closed: the order needs the signatures of 3";
    assert_fails(&order(&rig, &after, &["heir"]), why);
    assert_closed(&rig.people());
    stdout_of(rig.run_reopen());
    rig.people().recover(0..1, 10, None);
}

#[tokio::test]
#[ignore = "slow"]
async fn no_chip_is_retired_while_the_majority_needs_its_vote() {
    let rig = with_a_stranded_box().await;
    rig.boxes()[3].kill();
    // Box 4 is linked, but has no vote.
    let chip = say(&rig, "make chip --factory factory.key spare-chip");
    let proposal = format!("new-chip --seat 2 --chip {chip}");
    let names = signed(&rig, "order", &proposal, &FOUNDERS);
    let read = |name| files::read::<OrderFile>(&rig.folder().path().join(name)).unwrap();
    let mut file = read("order");
    for name in names.split(' ') {
        file.gather(&read(name)).unwrap();
    }
    let admins = rig.folder().ceremony().unwrap().admins;
    let waits = tokio::time::timeout(
        std::time::Duration::from_secs(3),
        file.submit(&admins, None, |_| ()),
    );
    assert!(!matches!(waits.await, Ok(Ok(_))));
    rig.people().recover(0..1, 8, Some(2));
    let voters = statuses(&admins.ports[..3]).await;
    assert!(voters.iter().all(|it| it.in_force.serial() == 0));

    rig.boxes()[3].restart().unwrap();
    eventually("box 3 is back", async || admins.ports[3].is_ready().await).await;
    stdout_of(submit(&rig, &names));
    rig.people().recover(0..1, 8, Some(3));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_box_itself_refuses_to_retire_a_chip_whose_vote_the_majority_needs() {
    let rig = with_a_stranded_box().await;
    let first = &rig.boxes()[0].admin;
    let has_links = async |count| metric(first, "peer_links").await == count;
    eventually("box 4 is linked, with no vote", async || has_links(4).await).await;
    rig.boxes()[3].kill();
    let (seat, chip) = (2, Custodian::generate().public_key());
    let amendment = Amendment {
        fleet: first.status().await.unwrap().in_force.fleet,
        serial: 1,
        nonce: 0,
        change: Provision::NewChip { seat, chip },
    };
    let signed = sign(amendment, &rig.folder().custodians().unwrap());

    // A refusal counts only if no other link was down just then.
    let mut is_taken = false;
    eventually("box 0 rules on the order", async || {
        has_links(3).await
            && match first.amendment(&signed).await {
                Ok(_) => {
                    is_taken = true;
                    true
                }
                Err(why) => why.to_string().contains("check the seat") && has_links(3).await,
            }
    })
    .await;
    assert!(!is_taken, "it leaves two votes of five");
}
