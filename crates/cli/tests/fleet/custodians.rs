//! Each of the custodians' orders, as files and through the real binary, and the fleet's statement.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use hushvault_client::{Outcome, Password};
use hushvault_edge::token::Issuer;
use hushvault_kernel::governance::Charter;
use hushvault_lab::ceremony::{KeyKind, OrderFile};
use hushvault_lab::files;
use hushvault_lab::local::LocalBox;
use serde_json::json;

use crate::chips::{Copied, start_on_a_new_chip};
use crate::rig::*;

pub const FOUNDERS: [&str; 3] = ["0", "2", "4"];

/// Runs `hushvault` in the fleet's folder.
pub fn command(rig: &Rig, line: &str) -> Output {
    run(
        hushvault(line.split(' ')).current_dir(rig.folder().path()),
        "",
    )
}

pub fn say(rig: &Rig, line: &str) -> String {
    stdout_of(command(rig, line))
}

fn path(rig: &Rig, file: impl AsRef<Path>) -> PathBuf {
    rig.folder().path().join(file)
}

/// Each custodian signs a copy of their own. Returns the copies' names.
pub fn signed(rig: &Rig, name: &str, proposal: &str, custodians: &[&str]) -> String {
    say(
        rig,
        &format!("order propose --dir . --out {name} --despite-warnings {proposal}"),
    );
    let copies = custodians.iter().map(|custodian| {
        let copy = format!("{name}.{custodian}");
        fs::copy(path(rig, name), path(rig, &copy)).unwrap();
        say(
            rig,
            &format!("order sign --yes --attested --fleet fleet.json --key custodians/{custodian}.key {copy}"),
        );
        copy
    });
    copies.collect::<Vec<_>>().join(" ")
}

pub fn submit(rig: &Rig, files: &str) -> Output {
    command(rig, &format!("order submit --dir . {files}"))
}

pub fn order(rig: &Rig, proposal: &str, custodians: &[&str]) -> Output {
    submit(rig, &signed(rig, "order", proposal, custodians))
}

pub fn statement(rig: &Rig, number: usize) -> String {
    say(
        rig,
        &format!(
            "statement fetch --admin {} --nonce today statement",
            rig.boxes()[number].admin.0
        ),
    );
    say(
        rig,
        "statement verify --fleet fleet.json --nonce today statement",
    )
}

#[track_caller]
pub fn assert_says(text: &str, words: &str) {
    assert!(text.contains(words), "{words:?} is not in {text}");
}

pub async fn power_cut(rig: &Rig) {
    rig.boxes().iter().for_each(LocalBox::kill);
    for one in rig.boxes() {
        one.restart().unwrap();
        eventually("the box has read its disk", async || {
            one.status().await.is_ok()
        })
        .await;
    }
}

/// Destroys a box, and starts another in its place. Returns the new chip's identity.
pub async fn swap_hardware(rig: &Rig, number: usize) -> String {
    rig.boxes()[number].wipe().unwrap();
    start_on_a_new_chip(rig, number).await
}

#[tokio::test]
#[ignore = "slow"]
async fn an_insider_with_tokens_for_everyone_is_stopped_at_the_allowance() {
    let rig = Rig::with_charter(|charter| Charter {
        allowance: 100,
        ..charter
    })
    .await;
    let people = rig.people();
    people.enroll(0..200);
    people.lock(0);

    // Three common passwords on some, and one on enough others to spend the reserve, until no lane judges any more.
    let briefly = |request| with(request, "deadline_ms", BRIEF_MS);
    let mut verdicts = 10;
    eventually("the allowance is spent", async || {
        let answers = people.ask(
            (1..50)
                .flat_map(|person| [guess(person), guess(person), guess(person)])
                .chain((100..200).map(guess))
                .map(briefly),
        );
        verdicts += answers
            .iter()
            .filter(|answer| answer["result"] == "wrong")
            .count();
        // A try that reached two lanes is charged twice, until one of them has refunded it.
        let said = statement(&rig, 0);
        said.contains("Allowance: 100 of 100 spent") && said.contains(", 100 wrong guesses")
    })
    .await;
    assert!(verdicts <= 100, "{verdicts} verdicts");

    power_cut(&rig).await;
    stdout_of(order(&rig, "reopen", &FOUNDERS));
    rig.all_seated().await;
    let onslaught = (50..60)
        .flat_map(|person| (0..10).map(move |_| guess(person)))
        .chain([recover(60)]);
    for answer in people.ask(onslaught.map(briefly)) {
        assert!(
            answer["result"] == "refused" || answer["result"] == "unknown",
            "{answer}"
        );
    }
    eventually(
        "a right password is refused for this very reason",
        async || {
            people.ask_one(briefly(recover(60)))["reason"]
                .as_str()
                .is_some_and(|why| why.contains("allow"))
        },
    )
    .await;
    let metrics = rig.boxes()[0].admin.metrics().await.unwrap();
    for log in 0..5 {
        let part = format!("\nhushvault_log_allowance_spent{{log=\"{log}\"}} 20\n");
        assert_says(&metrics, &part);
    }

    let top_up = signed(&rig, "top-up", "top-up --guesses 1000", &FOUNDERS);
    assert_says(
        &say(&rig, "order inspect top-up.0"),
        "allow 1000 more wrong guesses",
    );
    stdout_of(submit(&rig, &top_up));
    stdout_of(submit(&rig, &top_up));
    people.recover(50..100, 10, None);
    for (person, answer) in (1..50).zip(people.ask((1..50).map(recover))) {
        assert_eq!(answer["key"], key(person), "{answer}");
    }
    assert_eq!(people.ask_one(recover(0)), json!({"result": "locked"}));
    assert_says(&statement(&rig, 0), "Allowance: 100 of 1100 spent");
}

#[tokio::test]
async fn an_amendment_that_is_short_of_signatures_edited_or_outrun_changes_nothing() {
    let rig = Rig::five().await;
    let unsigned = "signatures of 3 different";
    assert_fails(
        &order(&rig, "top-up --guesses 7", &["0", "1", "1"]),
        unsigned,
    );

    let loser = signed(&rig, "loser", "top-up --guesses 7777", &FOUNDERS);
    for custodian in FOUNDERS {
        let text = fs::read_to_string(path(&rig, format!("loser.{custodian}"))).unwrap();
        fs::write(
            path(&rig, format!("edited.{custodian}")),
            text.replace(": 7777", ": 9999"),
        )
        .unwrap();
    }
    assert_says(&say(&rig, "order inspect edited.0"), "Signatures so far: 0");
    assert_fails(&submit(&rig, "edited.0 edited.2 edited.4"), unsigned);
    assert_fails(&submit(&rig, "edited.0 loser.2"), "different orders");

    stdout_of(order(&rig, "top-up --guesses 5", &FOUNDERS));
    assert_fails(
        &submit(&rig, &loser),
        "another amendment has taken serial 1",
    );
    eventually("box 0 says so", async || {
        statement(&rig, 0).contains("0 of 250000005 spent")
    })
    .await;
}

/// As one would be that is drafted later, from a box that has missed both.
#[tokio::test]
async fn a_stale_draft_does_not_pass_for_an_earlier_amendment_with_the_same_terms() {
    let rig = Rig::five().await;
    let budget = |writes| format!("write-budget --writes {writes}");
    let stale = signed(&rig, "stale", &budget(1000), &FOUNDERS);
    for writes in [1000, 2000] {
        stdout_of(order(&rig, &budget(writes), &FOUNDERS));
    }
    assert_fails(
        &submit(&rig, &stale),
        "another amendment has taken serial 1",
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn retired_custodians_reopen_nothing_even_at_boxes_that_have_forgotten_their_removal() {
    let rig = Rig::five().await;
    rig.people().enroll(0..3);
    let heirs =
        ["ann", "bo"].map(|name| say(&rig, &format!("make custodian custodians/{name}.key")));
    let proposal = format!("custodians --threshold 2 --keys {}", heirs.join(","));
    let succession = signed(&rig, "succession", &proposal, &["0", "2", "4", "ann", "bo"]);
    stdout_of(submit(&rig, &succession));
    // `order sign` would refuse their keys, so they use a tool of their own.
    let mut theirs: OrderFile = files::read(&path(
        &rig,
        signed(&rig, "theirs", "top-up --guesses 5", &["ann"]),
    ))
    .unwrap();
    for founder in rig.folder().custodians().unwrap() {
        theirs.add(vec![(founder.public_key(), founder.sign(&theirs.digest()))]);
    }
    files::publish(&path(&rig, "theirs"), &theirs).unwrap();
    assert_fails(&submit(&rig, "theirs"), "signatures of 2 different");
    stdout_of(order(&rig, "top-up --guesses 5", &["ann", "bo"]));

    // Without their ledger files the boxes know only the founding charter, but their copies know better.
    rig.boxes().iter().for_each(LocalBox::kill);
    rig.boxes()
        .iter()
        .for_each(crate::disks::empty_the_chain_of_log_0);
    power_cut(&rig).await;
    let refused = order(&rig, "reopen", &FOUNDERS);
    assert_fails(
        &refused,
        "stays closed: the order needs the signatures of 2",
    );
    assert_fails(&refused, "with `--after FILE`");
    assert_eq!(
        rig.people()
            .ask_one(with(recover(0), "deadline_ms", BRIEF_MS))["result"],
        "refused"
    );

    let after: Vec<_> = succession
        .split(' ')
        .map(|file| format!("--after {file}"))
        .collect();
    stdout_of(order(
        &rig,
        &format!("reopen {}", after.join(" ")),
        &["ann", "bo"],
    ));
    rig.people().recover(0..3, 10, None);
}

#[tokio::test]
async fn a_chip_of_another_factory_says_why_it_cannot_join() {
    let rig = with_a_chip_of_another_factory().await;
    eventually("it says why", async || {
        rig.boxes()[4].log().contains("another factory")
    })
    .await;
}

/// See `journal/bugs/chip-of-another-factory.md`.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_fleet_that_has_lost_its_factorys_key_can_replace_a_chip() {
    let rig = with_a_chip_of_another_factory().await;
    let one = &rig.boxes()[4];
    eventually("it joins", async || {
        assert!(!one.log().contains("another factory"), "known issue");
        one.status().await.is_ok_and(|it| it.ready)
    })
    .await;
}

async fn with_a_chip_of_another_factory() -> Rig {
    let rig = Rig::on_files().await;
    fs::remove_file(path(&rig, "factory.key")).unwrap();
    say(&rig, "make factory factory.key");
    swap_hardware(&rig, 4).await;
    rig
}

#[tokio::test]
#[ignore = "slow"]
async fn a_fleet_outlives_every_one_of_its_chips_and_the_retired_ones_get_nowhere() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..5);
    rig.boxes()[0].kill();
    let retired = Copied::chip(rig.folder(), 0);
    for number in 0..5 {
        let chip = swap_hardware(&rig, number).await;
        people.mistype(0..1, 9 - number as u8);
        eventually("the new box listens", async || {
            rig.boxes()[number].admin.metrics().await.is_ok()
        })
        .await;
        assert_says(
            &rig.boxes()[number]
                .status()
                .await
                .map(drop)
                .unwrap_err()
                .to_string(),
            "unfounded",
        );
        stdout_of(order(
            &rig,
            &format!("new-chip --seat {number} --chip {chip}"),
            &FOUNDERS,
        ));
        rig.all_seated().await;
        assert_says(
            &statement(&rig, number),
            &format!("{number}, site {number}: {chip}\n"),
        );
        assert!(!statement(&rig, number).contains("not yet swapped in"));
    }

    // With an empty disk a box knows none of its peers' chips.
    rig.boxes()[2].wipe().unwrap();
    rig.boxes()[2].restart().unwrap();
    rig.all_seated().await;
    people.recover(1..5, 10, Some(2));

    let one = &rig.boxes()[0];
    one.wipe().unwrap();
    let seated = Copied::chip(rig.folder(), 0);
    retired.put(rig.folder(), 0);
    one.restart().unwrap();
    // A box that failed to start would refuse too.
    eventually("the retired chip's box runs", async || {
        one.status().await.is_ok()
    })
    .await;
    let at_the_retired = with(with(recover(1), "box", 0), "deadline_ms", 2 * BRIEF_MS);
    assert_eq!(people.ask_one(at_the_retired)["result"], "refused");
    one.kill();
    seated.put(rig.folder(), 0);

    power_cut(&rig).await;
    stdout_of(order(&rig, "reopen", &FOUNDERS));
    people.recover(0..1, 5, None);
}

#[tokio::test]
async fn a_box_that_runs_on_after_its_chip_is_retired_loses_its_links() {
    let rig = Rig::on_files().await;
    rig.people().enroll(0..1);
    let chip = say(&rig, "make chip --factory factory.key spare-chip");
    let proposal = format!("new-chip --seat 2 --chip {chip}");
    stdout_of(order(&rig, &proposal, &FOUNDERS));
    eventually("the retired box has no link", async || {
        let metrics = rig.boxes()[2].admin.metrics().await;
        metrics.is_ok_and(|text| text.contains("\nhushvault_peer_links 0\n"))
    })
    .await;
    for other in [0, 1, 3, 4] {
        rig.people().recover(0..1, 10, Some(other));
    }
}

#[tokio::test]
async fn a_statement_verifies_only_unaltered_with_its_nonce_and_comes_only_from_a_ready_box() {
    let rig = Rig::five().await;
    rig.people().enroll(0..3);
    rig.people().lock(0);
    let totals = "3 enrollments, 10 wrong guesses, 1 lockouts";
    eventually("box 4 says so", async || {
        statement(&rig, 4).contains(totals)
    })
    .await;
    let verify = |rest: &str| command(&rig, &format!("statement verify {rest}"));
    assert_fails(
        &verify("--fleet fleet.json --nonce tomorrow statement"),
        "another nonce",
    );

    let text = fs::read_to_string(path(&rig, "statement")).unwrap();
    fs::write(
        path(&rig, "edited"),
        text.replace(r#"lockouts\":1"#, r#"lockouts\":0"#),
    )
    .unwrap();
    assert_fails(&verify("--fleet fleet.json edited"), "altered");
    let mut other = rig.folder().fleet_file().unwrap();
    other.fleet.0[0] ^= 1;
    hushvault_lab::files::publish(&path(&rig, "other.json"), &other).unwrap();
    assert_fails(&verify("--fleet other.json statement"), "not this fleet's");

    power_cut(&rig).await;
    let fetch = format!(
        "statement fetch --admin {} --nonce today closed",
        rig.boxes()[0].admin.0
    );
    assert_fails(&command(&rig, &fetch), "not seated");
}

/// An app trusts its whole fleet file, and the operator who hands it over may have left only the id as it was.
#[tokio::test]
async fn a_statement_vouches_for_no_fleet_file_with_a_field_of_the_operators_own() {
    let rig = Rig::five().await;
    statement(&rig, 0);
    let genuine = serde_json::to_value(rig.folder().fleet_file().unwrap()).unwrap();
    let verify = |file: serde_json::Value| {
        fs::write(path(&rig, "edited.json"), file.to_string()).unwrap();
        command(&rig, "statement verify --fleet edited.json statement")
    };
    // Whatever fields the file has, or gains later. Addresses only say where to look.
    let fields = genuine.as_object().unwrap().iter();
    let apart = ["version", "fleet", "sites", "gateway_roots"];
    for (name, value) in fields.filter(|(name, _)| !apart.contains(&name.as_str())) {
        assert_fails(
            &verify(with(genuine.clone(), name, altered(value))),
            &format!("`{name}`"),
        );
    }
    assert_fails(
        &verify(with(genuine.clone(), "second_root", "the operator's")),
        "`second_root`",
    );
    assert_says(
        &stdout_of(verify(genuine)),
        "vouches for all of the fleet file but its addresses",
    );
}

/// Another value of the same shape.
pub fn altered(value: &serde_json::Value) -> serde_json::Value {
    use serde_json::Value::{Array, Bool, Null, Number, Object, String};
    match value {
        Null => Null,
        Bool(flag) => json!(!flag),
        Number(number) => json!(number.as_u64().unwrap() + 1),
        String(text) => {
            let (at, mut text) = (text.len() / 2, text.clone());
            text.replace_range(
                at..=at,
                if text[at..].starts_with('0') {
                    "1"
                } else {
                    "0"
                },
            );
            json!(text)
        }
        Array(items) => items.iter().map(altered).collect(),
        Object(fields) => fields
            .iter()
            .map(|(name, value)| (name.clone(), altered(value)))
            .collect(),
    }
}

/// A box whose links or clock an operator holds back believes itself ready for as long as they like.
#[tokio::test]
async fn a_box_that_has_not_yet_missed_its_majority_signs_no_statement() {
    let rig = Rig::five().await;
    let (one, others) = rig.boxes().split_first().unwrap();
    others.iter().for_each(LocalBox::pause);
    let signed = one.admin.statement("today", 0).await.is_ok();
    others.iter().for_each(LocalBox::resume);
    assert!(!signed);
}

/// Follows `docs/apps.md`. All the while, the token that the account service would give works at every box.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn an_issuer_is_replaced_with_no_outage_and_no_old_disk_brings_it_back() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let (client, image) = (
        rig.folder().client().unwrap(),
        rig.boxes()[0].image().unwrap(),
    );
    let new_key = say(&rig, "make issuer new.key");
    let issuers: [Issuer; 2] =
        ["issuer.key", "new.key"].map(|file| files::read(&path(&rig, file)).unwrap());
    let both = format!(
        "issuers --keys {},{new_key}",
        KeyKind::Issuer.print(&issuers[0].public_key().0)
    );
    let [old, new] = [0, 1];
    let recover = async |issuer: usize, at| {
        let token = issuers[issuer].mint(
            &client.fleet().fleet,
            &account(0),
            SystemTime::now(),
            2 * PATIENCE,
        );
        rig.phone(0, token, at)
            .recover(Password::new(&password(0)))
            .await
    };
    let is_served = async |issuer, at| match recover(issuer, at).await {
        Outcome::Key { .. } => true,
        Outcome::Denied { .. } => false,
        other => panic!("box {at}: {other}"),
    };

    assert_fails(&order(&rig, &both, &FOUNDERS[..2]), "signatures");
    for (proposal, live, watched, served) in [
        (both, old, new, true),
        (format!("issuers --keys {new_key}"), new, old, false),
    ] {
        for at in 0..5 {
            assert_ne!(is_served(watched, at).await, served, "box {at}");
        }
        let done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let runtime = tokio::runtime::Handle::current();
            let (done, is_served) = (&done, &is_served);
            scope.spawn(move || {
                for at in (0..5).cycle().take_while(|_| !done.load(Relaxed)) {
                    assert!(runtime.block_on(is_served(live, at)), "box {at}");
                }
            });
            let output = order(&rig, &proposal, &FOUNDERS);
            done.store(true, Relaxed);
            stdout_of(output);
        });
        for at in 0..5 {
            eventually("the box has the amendment", async || {
                is_served(watched, at).await == served
            })
            .await;
            assert!(is_served(live, at).await, "box {at}");
        }
    }
    assert_says(
        &statement(&rig, 0),
        &format!("Tokens come from these issuers:\n  {new_key}\nSeats"),
    );

    // From its first moment, a box on a disk from before the amendments gives no answer by the old list.
    for (issuer, served) in [(old, false), (new, true)] {
        rig.boxes()[0].restore(&image).unwrap();
        rig.boxes()[0].restart().unwrap();
        assert_eq!(is_served(issuer, 0).await, served);
    }
}
