//! Slips of the custodians' own, and an operator who carries their files.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Output;
use std::time::{Duration, Instant};

use hushvault_kernel::amendment::{Amendment, Provision};
use hushvault_kernel::hardware::{Chip, Marks};
use hushvault_kernel::order::{OrderError, SignedOrder};
use hushvault_lab::ceremony::{Ceremony, Custodian, OrderFile, Paper, Words};
use hushvault_lab::files;
use hushvault_platform::Report;
use hushvault_protocol::signed_file::SignedFile;
use serde_json::Value;

use super::*;
use crate::custodians::{
    FOUNDERS, altered, assert_says, command, order, power_cut, say, signed, statement, submit,
    swap_hardware,
};

/// A custodian signs the file `order`, and gives this answer when asked.
fn answering(rig: &Rig, custodian: &str, answer: &str) -> Output {
    let line = format!("order sign --fleet fleet.json --key custodians/{custodian}.key order");
    run(
        hushvault(line.split(' ')).current_dir(rig.folder().path()),
        answer,
    )
}

fn propose(rig: &Rig, proposal: &str) -> Output {
    command(
        rig,
        &format!("order propose --dir . --out order {proposal}"),
    )
}

fn mistyped(key: &str) -> String {
    let (before, after) = key.split_at(key.len() / 2);
    let digit = if after.starts_with('0') { 1 } else { 0 };
    format!("{before}{digit}{}", &after[1..])
}

/// Straight to a box, as an operator with a tool of their own would. Returns once that box has carried it out.
async fn amend(rig: &Rig, change: Provision, signers: &[Custodian]) -> Result<(), String> {
    let admin = &rig.boxes()[0].admin;
    let in_force = async || admin.status().await.unwrap().in_force;
    let amendment = Amendment {
        fleet: in_force().await.fleet,
        serial: in_force().await.serial() + 1,
        nonce: 0,
        change,
    };
    let signed = sign(amendment, signers);
    // A box that has had no CPU for 400 ms is not ready for a moment, and has not looked at the order.
    let (not_ready, mut taken) = (OrderError::NotReady.to_string(), Ok(()));
    let asked = Instant::now();
    eventually("box 0 rules on the order", async || {
        assert!(asked.elapsed().as_secs() < 5, "it stays unready");
        taken = (admin.amendment(&signed).await).map_err(|refusal| refusal.to_string());
        !taken.as_ref().is_err_and(|why| why.contains(&not_ready))
    })
    .await;
    taken?;
    eventually("the amendment is carried out", async || {
        admin.amendment(&signed).await.ok();
        in_force().await.serial() == signed.order.serial
    })
    .await;
    Ok(())
}

fn handing_over(heirs: &[Custodian], threshold: u8) -> Provision {
    Provision::Custodians {
        custodians: heirs.iter().map(Custodian::public_key).collect(),
        threshold,
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn boxes_take_no_new_custodians_unless_each_new_key_and_a_threshold_of_them_all_have_signed()
{
    let rig = Rig::five().await;
    let old = rig.folder().custodians().unwrap();
    let new = [(); 2].map(|()| Custodian::generate());
    let heirs = [&old[3..], &new].concat();
    let refusal = async |signers: &[&[Custodian]]| {
        let amended = amend(&rig, handing_over(&heirs, 3), &signers.concat()).await;
        amended.unwrap_err()
    };
    assert_says(&refusal(&[&old]).await, "new custodian");
    assert_says(&refusal(&[&old, &new[..1]]).await, "new custodian");
    // The keys that stay may be the ones that were lost.
    assert_says(&refusal(&[&old[..3], &new]).await, "3 different");
    assert_says(&refusal(&[&heirs]).await, "3 different");
    let signers = [&old[1..4], &new].concat();
    amend(&rig, handing_over(&heirs, 3), &signers)
        .await
        .unwrap();
}

#[tokio::test]
#[ignore = "slow"]
async fn a_key_that_is_mistyped_or_of_another_kind_gets_into_no_order() {
    let rig = Rig::five().await;
    let custodian = say(&rig, "make custodian new.key");
    let issuer = say(&rig, "make issuer new-issuer.key");
    let chip = say(&rig, "make chip --factory factory.key new.chip");
    for (proposal, right, other) in [
        ("new-chip --seat 1 --chip", &chip, &custodian),
        ("issuers --keys", &issuer, &chip),
        ("custodians --threshold 1 --keys", &custodian, &issuer),
    ] {
        for (key, why) in [(&mistyped(right), "mistyped"), (other, "another kind")] {
            let output = propose(&rig, &format!("{proposal} {key}"));
            assert_says(&String::from_utf8_lossy(&output.stderr), why);
            assert!(!rig.folder().path().join("order").exists());
        }
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn no_link_in_an_orders_folder_makes_a_custodian_overwrite_their_key() {
    let rig = Rig::five().await;
    let path = |name| rig.folder().path().join(name);
    let key = fs::read(path("custodians/0.key")).unwrap();
    for link in ["order", "order.new", "statement.new"] {
        symlink(path("custodians/0.key"), path(link)).unwrap();
    }
    assert!(!answering(&rig, "0", "yes\n").status.success());
    stdout_of(propose(&rig, "top-up --guesses 1000"));
    stdout_of(answering(&rig, "0", "yes\n"));
    statement(&rig, 0);
    assert!(fs::read(path("custodians/0.key")).unwrap() == key);
}

#[tokio::test]
#[ignore = "slow"]
async fn only_a_custodian_signs_and_only_the_order_that_they_were_shown_and_agreed_to() {
    use std::io::{BufRead, BufReader, Write};
    use std::process::Stdio;

    let rig = Rig::five().await;
    let path = |name| rig.folder().path().join(name);
    stdout_of(propose(&rig, "top-up --guesses 666666"));
    fs::rename(path("order"), path("swapped")).unwrap();
    stdout_of(propose(&rig, "top-up --guesses 1000"));
    for answer in ["", "\n", "no\n"] {
        assert_fails(&answering(&rig, "0", answer), "nothing was signed");
    }
    say(&rig, "make custodian custodians/stranger.key");
    assert_fails(&answering(&rig, "stranger", "yes\n"), "no custodian's");
    let inspected = say(&rig, "order inspect order");
    assert_says(&inspected, "Signatures so far: 0");

    // The file is swapped while the custodian reads its words.
    let sign = "order sign --fleet fleet.json --key custodians/0.key order";
    let mut signing = hushvault(sign.split(' '))
        .current_dir(path(""))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut words = BufReader::new(signing.stdout.take().unwrap()).lines();
    assert!(words.any(|line| line.unwrap().contains("allow 1000 more")));
    fs::rename(path("swapped"), path("order")).unwrap();
    writeln!(signing.stdin.take().unwrap(), "yes").unwrap();
    signing.wait().unwrap();
    assert_says(&say(&rig, "order inspect order"), "Signatures so far: 0");

    // A script is asked nothing, so it names the order that it means.
    let id = inspected.split(' ').nth(1).unwrap();
    let scripted = command(&rig, &format!("{sign} --yes --id {id}"));
    assert_fails(&scripted, "another order");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_vault_reopens_after_many_changes_of_custodians_though_most_disks_know_of_none() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let mut custodians = rig.folder().custodians().unwrap();
    let mut report_sizes = Vec::new();
    for _ in 0..60 {
        let heirs = Vec::from_iter((0..15).map(|_| Custodian::generate()));
        custodians.extend(heirs.clone());
        amend(&rig, handing_over(&heirs, 9), &custodians)
            .await
            .unwrap();
        custodians = heirs;
        let status = rig.boxes()[0]
            .admin
            .report(rig.folder().admins().unwrap().fleet);
        report_sizes.push(json!(status.await.unwrap()).to_string().len());
    }
    for one in &rig.boxes()[1..4] {
        one.kill();
        crate::disks::empty_the_chain_of_log_0(one);
    }
    power_cut(&rig).await;
    let ceremony = Ceremony {
        custodians,
        ..rig.folder().ceremony().unwrap()
    };
    ceremony.open(PATIENCE).await.unwrap();
    rig.people().recover(0..1, 10, None);
    assert!(
        report_sizes[59] < report_sizes[1] + 1000,
        "{report_sizes:?}"
    );

    // A statement does not grow either, and yet hides no amendment from a reader who asks.
    rig.all_seated().await;
    assert_says(&statement(&rig, 0), "--after 50");
    let admin = &rig.boxes()[0].admin.0;
    say(
        &rig,
        &format!("statement fetch --admin {admin} --nonce today --after 50 rest"),
    );
    let rest = say(&rig, "statement verify --fleet fleet.json rest");
    assert!((51..=60).all(|serial| rest.contains(&format!("Amendment {serial}:"))));
}

#[tokio::test]
#[ignore = "slow"]
async fn rash_terms_are_refused_unless_insisted_on_and_every_reader_is_warned() {
    let rig = Rig::five().await;
    let verified = statement(&rig, 0);
    assert_says(&verified, "8 KiB, 1 passes");
    assert_says(&verified, "Warning: passwords are stretched");

    assert_fails(&propose(&rig, "write-budget --writes 1"), "enrollments");
    assert_fails(&propose(&rig, "top-up --guesses 2500000000"), "digits");
    stdout_of(propose(&rig, "write-budget --writes 1 --despite-warnings"));
    let shown = stdout_of(answering(&rig, FOUNDERS[0], "yes\n"));
    assert_says(&shown, "Warning: ");

    let made = |what: &str, name| say(&rig, &format!("make {what} {name}"));
    let chips = ["a", "b", "c"].map(|name| made("chip --factory factory.key", name));
    let custodians = ["d", "e", "f"].map(|name| made("custodian", name));
    let issuer = made("issuer", "g");
    let pepper = made("pepper", "h");
    let sound = format!(
        "make charter --stand-in-chips --site {} --custodians {} --threshold 2 --issuers {issuer} --pepper {pepper} charter",
        chips.join(" --site "),
        custodians.join(",")
    );
    assert_says(&say(&rig, &sound), "65536 KiB, 3 passes");
    for (line, why) in [
        (format!("{sound} --allowance 0"), "allowance"),
        (format!("{sound} --allowance 2500000000"), "digits"),
        (format!("{sound} --deletions 0"), "deletions"),
        (format!("{sound} --cheap-stretching"), "stretched"),
        (sound.replace("threshold 2", "threshold 1"), "alone"),
        (sound.replace("threshold 2", "threshold 3"), "one lost key"),
        (
            sound.replace(&format!(" --site {}", chips[1]), &format!(",{}", chips[1])),
            "site 0",
        ),
    ] {
        assert_fails(&command(&rig, &line), why);
    }
    let slip = command(&rig, &sound.replace(&pepper, &mistyped(&pepper)));
    assert_says(&String::from_utf8_lossy(&slip.stderr), "mistyped");
    let path = rig.folder().path().join("charter");
    let mut file: serde_json::Value = files::read(&path).unwrap();
    let charter = &mut file["charter"]["order"];
    charter["custodians"][0] = charter["issuers"][0].clone();
    files::publish(&path, &file).unwrap();
    assert_says(&say(&rig, "order inspect charter"), "also an issuer's");
}

/// With the dead boxes' chips destroyed, too few would be left ever to seat the new one.
#[tokio::test]
#[ignore = "slow"]
async fn a_mistyped_seat_retires_no_chip_that_the_majority_needs() {
    let rig = Rig::five().await;
    let custodians = rig.folder().custodians().unwrap();
    rig.boxes()[3..].iter().for_each(LocalBox::kill);
    let first = &rig.boxes()[0].admin;
    eventually("box 0 serves without them", async || {
        metric(first, "peer_links").await == 2 && first.is_ready().await
    })
    .await;
    let chip = Custodian::generate().public_key();
    let new_chip = async |seat| amend(&rig, Provision::NewChip { seat, chip }, &custodians).await;
    eventually("the box refuses for this very reason", async || {
        new_chip(2).await.unwrap_err().contains("check the seat")
    })
    .await;
    eventually("it takes the seat that was meant", async || {
        new_chip(3).await.is_ok()
    })
    .await;
}

#[tokio::test]
#[ignore = "slow"]
async fn no_box_takes_a_roster_that_no_box_gave() {
    let rig = Rig::five().await;
    power_cut(&rig).await;
    let admins = rig.layout().admins();
    let waiting = statuses(&admins).await;
    let genuine = Reopening {
        roster: Some(waiting[0].roster.clone()),
        ..reckless_order(&rig, &waiting)
    };
    let usurper = [Custodian::generate()];
    let mut forged = genuine.clone();
    let roster = forged.roster.as_mut().unwrap();
    roster.serial = 1;
    roster.custodians = vec![usurper[0].public_key()];
    roster.threshold = 1;
    let given = async |signed: SignedOrder| admins[0].order(&signed).await;
    let refusal = given(sign(forged, &usurper)).await.unwrap_err();
    assert_says(&refusal.to_string(), "no box of this fleet gave");
    let custodians = rig.folder().custodians().unwrap();
    given(sign(genuine, &custodians)).await.unwrap();
}

#[tokio::test]
#[ignore = "slow"]
async fn nothing_that_an_operator_adds_to_a_file_changes_what_its_reader_sees() {
    let rig = Rig::five().await;
    let path = |name| rig.folder().path().join(name);
    stdout_of(propose(&rig, "top-up --guesses 1000"));
    let words = say(&rig, "order inspect order");

    let mut order: OrderFile = files::read(&path("order")).unwrap();
    let strangers = (0..100).map(|_| Custodian::generate());
    order.add(
        strangers
            .map(|it| (it.public_key(), it.sign(&order.digest())))
            .collect(),
    );
    files::publish(&path("order"), &order).unwrap();
    assert_eq!(say(&rig, "order inspect order"), words);

    let text = fs::read_to_string(path("order")).unwrap();
    fs::write(path("edited"), text.replace("top_up", r"\u001b[2J")).unwrap();
    let refusal = command(&rig, "order inspect edited");
    assert!(!refusal.status.success() && !refusal.stderr.contains(&0x1b));

    // A false count of writes or a false list of custodians would silence a warning.
    let edited = text.replace(r#"threshold\":3"#, r#"threshold\":1"#);
    fs::write(path("edited"), edited).unwrap();
    assert_fails(&command(&rig, "order inspect edited"), "not its fleet's");

    // Any box signs a report, however far behind it is.
    let report: SignedFile<Report> = serde_json::from_value(json!(order)["report"].take()).unwrap();
    files::publish(&path("report"), &report).unwrap();
    let verify = "statement verify --fleet fleet.json report";
    assert_fails(&command(&rig, verify), "ask for a statement");
}

/// With an older report the order looks out of turn, though the boxes would carry it out.
#[tokio::test]
#[ignore = "slow"]
async fn an_old_report_in_an_orders_file_hides_no_warning() {
    let rig = Rig::five().await;
    let path = rig.folder().path().join("order");
    stdout_of(order(&rig, "top-up --guesses 1000", &FOUNDERS));
    let earlier: serde_json::Value = files::read(&path).unwrap();
    stdout_of(propose(
        &rig,
        "top-up --guesses 2500000000 --despite-warnings",
    ));
    assert_says(&say(&rig, "order inspect order"), "count the digits");
    let report = earlier["report"].clone();
    files::publish(&path, &with(files::read(&path).unwrap(), "report", report)).unwrap();
    assert_fails(&answering(&rig, "0", "yes\n"), "propose it again");
}

/// Boxes pass over a succession that nobody in office has signed, and would take the order.
#[tokio::test]
#[ignore = "slow"]
async fn a_false_succession_makes_nobody_a_signer_of_a_reopening() {
    let rig = Rig::five().await;
    let path = rig.folder().path().join("order");
    power_cut(&rig).await;
    stdout_of(propose(&rig, "reopen"));
    let mut file: OrderFile = files::read(&path).unwrap();
    let strangers = Vec::from_iter((0..200).map(|_| Custodian::generate()));
    let Paper::Reopening(reopening) = &mut file.paper else {
        panic!("a reopening was proposed")
    };
    let succession = Amendment {
        fleet: reopening.order.fleet,
        serial: 1,
        nonce: 0,
        change: handing_over(&strangers, 1),
    };
    reopening.order.successions.push(sign(succession, &[]));
    *reopening = sign(reopening.order.clone(), &strangers);
    files::publish(&path, &file).unwrap();
    assert_says(&say(&rig, "order inspect order"), "Signatures so far: 0");
}

/// Every number and string below this place, with its JSON pointer.
fn leaves(json: &Value, place: String) -> Vec<String> {
    let below = |(name, inner): (String, _)| leaves(inner, format!("{place}/{name}"));
    match json {
        Value::Object(fields) => (fields.iter())
            .flat_map(|(name, inner)| below((name.clone(), inner)))
            .collect(),
        Value::Array(items) => (items.iter().enumerate())
            .flat_map(|(at, inner)| below((at.to_string(), inner)))
            .collect(),
        Value::Null => Vec::new(),
        _ => vec![place],
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn no_field_of_a_charter_or_a_reopening_can_change_and_leave_its_words_alone() {
    let rig = Rig::on_files().await;
    let heir = say(&rig, "make custodian custodians/heir.key");
    let change = format!("custodians --threshold 1 --keys {heir}");
    let succession = signed(&rig, "succession", &change, &["0", "2", "4", "heir"]);
    power_cut(&rig).await;
    let after = succession.replace(' ', " --after ");
    stdout_of(propose(&rig, &format!("reopen --after {after}")));
    let reopening: Value = files::read(&rig.folder().path().join("order")).unwrap();
    let charter = json!(OrderFile::propose_charter(rig.folder().charter().unwrap()));

    // Without the first line, since a reader has no true id to compare with.
    let words = |file: &Value| {
        let file: OrderFile = serde_json::from_value(file.clone()).ok()?;
        let words = Words(&file.review().ok()?).to_string();
        Some(words.split_once('\n')?.1.to_owned())
    };
    for (file, order) in [(reopening, "/reopen/order"), (charter, "/charter/order")] {
        let genuine = words(&file).unwrap();
        let hidden = |place: &String| {
            let mut edited = file.clone();
            let field = edited.pointer_mut(place).unwrap();
            *field = altered(field);
            words(&edited).as_ref() == Some(&genuine)
        };
        let mut places = leaves(file.pointer(order).unwrap(), order.into());
        places.retain(hidden);
        assert_eq!(places, [""; 0]);
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_reopening_may_be_submitted_again() {
    let rig = Rig::five().await;
    power_cut(&rig).await;
    let files = signed(&rig, "order", "reopen", &FOUNDERS);
    assert_says(&stdout_of(submit(&rig, &files)), "is carried out");
    rig.all_seated().await;
    // A void rival that names one of these boxes looks the same.
    let repeated = stdout_of(submit(&rig, &files));
    assert_says(&repeated, "by this order or another");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_reopening_may_be_submitted_again_before_its_first_commit() {
    let rig = Rig::five().await;
    power_cut(&rig).await;
    let files = signed(&rig, "order", "reopen", &FOUNDERS);
    let mut file: OrderFile = files::read(&rig.folder().path().join("order")).unwrap();
    let Paper::Reopening(order) = &mut file.paper else {
        panic!("a reopening was proposed")
    };
    *order = sign(order.order.clone(), &rig.folder().custodians().unwrap());
    let admins = rig.layout().admins();
    for admin in &admins {
        admin.order(order).await.ok();
    }
    eventually("all have reached its era", async || {
        (statuses(&admins).await.iter()).all(|it| it.era >= order.order.era)
    })
    .await;
    stdout_of(submit(&rig, &files));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_reopening_that_is_spent_or_unsigned_is_neither_called_carried_out_nor_a_rollback() {
    let rig = Rig::on_files().await;
    power_cut(&rig).await;
    let unused = signed(&rig, "unused", "reopen", &FOUNDERS);
    stdout_of(rig.run_reopen());
    rig.all_seated().await;
    let era = era_of(&rig.layout().admins()).await;
    assert_says(
        &stdout_of(submit(&rig, &unused)),
        "by this order or another",
    );
    assert_fails(&submit(&rig, "unused"), "needs the signatures");

    power_cut(&rig).await;
    assert_fails(
        &submit(&rig, &unused),
        "opened the vault once, or another has",
    );
    assert!(
        statuses(&rig.layout().admins())
            .await
            .iter()
            .all(|it| it.era == era)
    );
}

/// The power fails when only log 0's leader has a change of custodians. So that log refuses the old custodians'
/// reopening, and the other four carry it out. Returns the proposal that the heir must sign.
async fn half_open() -> (Rig, String) {
    for _ in 0..5 {
        let rig = Rig::on_files().await;
        rig.all_seated().await;
        let heir = say(&rig, "make custodian custodians/heir.key");
        let change = format!("custodians --threshold 1 --keys {heir}");
        let copies = signed(&rig, "succession", &change, &["0", "2", "4", "heir"]);
        let read = |name| files::read::<OrderFile>(&rig.folder().path().join(name)).unwrap();
        let mut file = read("succession");
        (copies.split(' ')).for_each(|copy| file.gather(&read(copy)).unwrap());
        let Paper::Amendment(succession) = file.paper else {
            panic!("an amendment was proposed")
        };
        let leader = statuses(&rig.layout().admins()).await[0].logs[0].leader;
        let leader = &rig.boxes()[usize::from(leader.unwrap_or_default())];
        let others = (rig.boxes().iter()).filter(|one| one.number != leader.number);
        others.for_each(LocalBox::pause);
        leader.admin.amendment(&succession).await.ok();
        tokio::time::sleep(Duration::from_secs(1)).await;
        power_cut(&rig).await;
        let reopened = order(&rig, "reopen", &FOUNDERS);
        // Otherwise the lead was changing hands just then, and no log has the change.
        if !reopened.status.success() {
            assert_fails(&reopened, "a change of custodians is in doubt");
            let after = copies.replace(' ', " --after ");
            return (rig, format!("reopen --after {after}"));
        }
    }
    panic!("no leader took the change")
}

fn is_at_rest(log: &hushvault_kernel::LogStatus) -> bool {
    log.seated && log.leader.is_some() && !log.swapping
}

async fn until_four_logs_are_at_rest(rig: &Rig) {
    eventually("every box has its vote in the open logs", async || {
        let all = statuses(&rig.layout().admins()).await;
        let mut logs = all.iter().flat_map(|status| &status.logs[1..]);
        logs.all(is_at_rest)
    })
    .await;
}

#[tokio::test]
#[ignore = "slow"]
async fn an_order_that_is_drafted_while_four_logs_elect_is_carried_out() {
    let (rig, proposal) = half_open().await;
    let files = signed(&rig, "order", &proposal, &["heir"]);
    until_four_logs_are_at_rest(&rig).await;
    stdout_of(submit(&rig, &files));
}

/// The first have the longest copies of log 0, which the order may rest on.
async fn by_first_copy(rig: &Rig) -> Vec<&LocalBox> {
    let all = statuses(&rig.layout().admins()).await;
    let mut boxes = Vec::from_iter(rig.boxes());
    boxes.sort_by_key(|one| std::cmp::Reverse(all[one.number].logs[0].copy));
    boxes
}

/// See `journal/bugs/half-open-vault-voids-orders.md`.
#[tokio::test]
#[ignore = "slow"]
async fn one_restart_does_not_void_an_order_for_a_vault_that_is_half_open() {
    let (rig, proposal) = half_open().await;
    let files = signed(&rig, "order", &proposal, &["heir"]);
    // Until then, that box may be one of only three that have a vote in them.
    until_four_logs_are_at_rest(&rig).await;
    by_first_copy(&rig).await[0].restart().unwrap();
    until_four_logs_are_at_rest(&rig).await;
    stdout_of(submit(&rig, &files));
}

/// A box may be one of only three with a vote in the four logs, which then close again. With three restarts they must.
#[tokio::test]
#[ignore = "slow"]
async fn restarts_before_a_half_open_vault_has_elected_void_an_order_only_if_they_are_a_majority() {
    for count in [1, 3] {
        let (rig, proposal) = half_open().await;
        let mut files = signed(&rig, "order", &proposal, &["heir"]);
        let restarted = &by_first_copy(&rig).await[..count];
        restarted.iter().for_each(|one| one.kill());
        restarted.iter().for_each(|one| one.restart().unwrap());
        eventually("each of the four logs is at rest or closed", async || {
            let all = statuses(&rig.layout().admins()).await;
            (1..LOGS).all(|log| {
                let views = || all.iter().map(|status| &status.logs[log]);
                views().all(is_at_rest) || views().filter(|it| it.seated).count() < 3
            })
        })
        .await;
        if count == 3 {
            assert_fails(&submit(&rig, &files), "too many boxes have restarted");
            files = signed(&rig, "second", &proposal, &["heir"]);
        }
        assert_says(&stdout_of(submit(&rig, &files)), "is carried out");
        rig.all_seated().await;
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn no_reopening_is_drafted_for_a_vault_that_is_only_between_leaders() {
    let rig = Rig::on_files().await;
    rig.all_seated().await;
    (0..3).for_each(|number| rig.cut(number).unwrap());
    eventually("no box is ready", async || {
        (statuses(&rig.layout().admins()).await.iter()).all(|it| !it.ready)
    })
    .await;
    let mut propose = hushvault("order propose --dir . --out order reopen".split(' '));
    propose.current_dir(rig.folder().path());
    let proposing = std::thread::spawn(move || run(&mut propose, ""));
    tokio::time::sleep(Duration::from_secs(1)).await;
    (0..3).for_each(|number| rig.heal(number).unwrap());
    rig.all_seated().await;
    assert_fails(&proposing.join().unwrap(), "the vault serves");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_closed_vaults_status_names_a_blank_chip_and_calls_no_box_silent_or_stranded() {
    let rig = Rig::on_files().await;
    let boxes = rig.boxes();
    rig.all_seated().await;
    swap_hardware(&rig, 4).await;
    boxes[2..4].iter().for_each(|one| one.kill());
    let mut chip = rig.folder().hold_chip(3, PATIENCE).unwrap();
    let (marks, era) = (chip.marks(), chip.marks().era + 1);
    chip.raise(Marks { era, ..marks }).unwrap();
    drop(chip);
    boxes[2..4].iter().for_each(|one| one.restart().unwrap());

    let mut table = String::new();
    eventually("all that can have answered, and none serves", async || {
        table = String::from_utf8(command(&rig, "fleet status --dir .").stdout).unwrap();
        table.contains("only 2 of the boxes that answer")
            && table.matches("it is still starting (unfounded").count() == 1
            && table.matches("it is ").count() == 1
            && !table.contains("did not answer")
    })
    .await;
    assert!(
        !table.contains("silent") && !table.contains("stranded"),
        "{table}"
    );
    assert_says(&table, "the vault is closed");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_box_is_not_called_stranded_because_others_missed_its_era() {
    let rig = Rig::on_files().await;
    let boxes = rig.boxes();
    power_cut(&rig).await;
    boxes[3..].iter().for_each(|one| one.kill());
    stdout_of(submit(&rig, &signed(&rig, "order", "reopen", &FOUNDERS)));
    rig.people().enroll(0..1);
    rig.people().recover(0..1, 10, Some(0));
    let era = era_of(&rig.layout().admins()[..3]).await;
    boxes[1..3].iter().for_each(|one| one.kill());
    // Otherwise it would bring the other two into its era.
    rig.cut(0).unwrap();
    boxes[3..].iter().for_each(|one| one.restart().unwrap());
    statuses(&rig.layout().admins()[3..]).await;

    let table = command(&rig, "fleet status --dir .").stdout;
    let table = String::from_utf8(table).unwrap();
    assert!(!table.contains("new chip"), "{table}");
    assert_says(&table, &format!("has served in era {era},"));
}

#[tokio::test]
#[ignore = "slow"]
async fn custodians_who_sign_one_file_at_once_all_leave_their_signatures() {
    use std::io::{BufRead, BufReader, Write};
    use std::process::Stdio;

    let rig = Rig::five().await;
    stdout_of(propose(&rig, "top-up --guesses 1000"));
    // Each has read the file before any answers.
    let mut reading = FOUNDERS.map(|key| {
        let line = format!("order sign --fleet fleet.json --key custodians/{key}.key order");
        let mut command = hushvault(line.split(' '));
        let command = command.current_dir(rig.folder().path());
        let mut signing = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut words = BufReader::new(signing.stdout.as_mut().unwrap()).lines();
        assert!(words.any(|line| line.unwrap().contains("Signatures so far: 0")));
        signing
    });
    for signing in &mut reading {
        writeln!(signing.stdin.take().unwrap(), "yes").unwrap();
    }
    assert!(reading.iter_mut().all(|it| it.wait().unwrap().success()));
    assert_says(&say(&rig, "order inspect order"), "Signatures so far: 3");
}
