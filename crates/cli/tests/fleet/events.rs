//! The feed of events, as an account service reads it, and as a host or a stranger would like to.

use hushvault_edge::envelope::Recipient;
use hushvault_kernel::amendment::Provision;
use hushvault_kernel::events::{PageKey, Question};
use hushvault_kernel::governance::{Charter, Signature};
use hushvault_kernel::hardware::Position;
use hushvault_ops::admin::AdminError;
use hushvault_ops::events::{Cursor, Reader, ReaderKey, open_page};
use hushvault_ops::files;
use serde_json::Value;

use crate::chips::Copied;
use crate::rig::*;

fn lines(rig: &Rig, arguments: &[&str]) -> Vec<Value> {
    let mut command = hushvault(["events", "--patience", "90", "--dir"]);
    let output = succeed(command.arg(rig.folder().path()).args(arguments), "");
    output
        .lines()
        .map(|it| serde_json::from_str(it).unwrap())
        .collect()
}

/// Each event once, as `wrong 9`.
fn told(lines: &[Value]) -> Vec<String> {
    let mut seen = std::collections::HashSet::new();
    let events = lines
        .iter()
        .filter(|it| it["id"].as_str().is_some_and(|id| seen.insert(id)));
    let words =
        events.map(|it| format!("{} {}", it["event"].as_str().unwrap(), it["guesses_left"]));
    words.map(|it| it.replace(" null", "")).collect()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow"]
async fn a_reader_hears_each_accounts_story_and_goes_on_from_its_cursor_at_another_box() {
    let rig = Rig::five().await;
    let people = rig.people();
    people.enroll(0..4);
    people.mistype(0..1, 9);
    let replace = with(with(recover(0), "op", "replace_key"), "key", key(7));
    assert_eq!(people.ask_one(replace)["result"], "changed");
    assert_eq!(
        people.ask_one(with(recover(0), "op", "erase"))["result"],
        "erased"
    );
    assert_eq!(
        people.ask_one(with(status(0), "op", "delete"))["result"],
        "locked"
    );
    people.lock(1);
    people.recover(2..3, 10, None);
    people.recover(2..3, 10, None);

    let story = |person| told(&lines(&rig, &["--account", account(person).as_str()]));
    assert_eq!(
        story(0),
        [
            "enrolled 10",
            "wrong 9",
            "changed 9",
            "erased 9",
            "deleted 0"
        ]
    );
    assert_eq!(story(1)[9..], ["wrong 1", "wrong 0", "locked 0"]);
    let mut recoveries = story(2);
    recoveries.sort();
    assert_eq!(recoveries, ["enrolled 10", "recovered", "recovered"]);

    let all = lines(&rig, &["--after", "start"]);
    assert_eq!(told(&all).len(), 5 + 12 + 3 + 1);
    assert!(all.iter().all(|it| it["gap"].is_null()), "{all:?}");
    let cursor = all.last().unwrap()["cursor"].as_str().unwrap();

    // The box that the reader asks first comes back with nothing.
    people.mistype(3..4, 9);
    rig.boxes()[0].kill();
    rig.boxes()[0].wipe().unwrap();
    rig.boxes()[0].restart().unwrap();
    rig.all_seated().await;
    let rest = lines(&rig, &["--after", cursor]);
    assert_eq!((told(&rest), rest.len()), (vec!["wrong 9".into()], 2));

    // The order that named the reader is in every box's blocks, so none will apply the entries before it again.
    rig.boxes().iter().for_each(|one| one.kill());
    rig.boxes().iter().for_each(|one| one.restart().unwrap());
    stdout_of(rig.run_reopen());
    let kept = lines(&rig, &["--after", "start"]);
    assert_eq!(told(&kept).len(), told(&all).len() + 1);
    assert!(kept.iter().all(|it| it["gap"].is_null()), "{kept:?}");

    for (bad, words) in [
        ("", "not a cursor"),
        ("yesterday", "not a cursor"),
        (&cursor[2..], "damaged"),
    ] {
        let mut command = hushvault(["events", "--after", bad, "--dir"]);
        assert_fails(&run(command.arg(rig.folder().path()), ""), words);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow"]
async fn only_a_named_reader_gets_a_page_and_its_host_can_neither_change_nor_age_it() {
    let rig = Rig::five().await;
    rig.people().enroll(0..3);
    assert_eq!(lines(&rig, &[]).len(), 3);
    let key: ReaderKey = files::read(&rig.folder().path().join("reader.key")).unwrap();
    let file = rig.folder().fleet_file().unwrap();
    let to = Recipient::new(file.fleet, &file.key).unwrap();
    let question = |after, is_current| Question {
        after: [after; 5],
        is_current,
        names: vec![account(0)],
        key: PageKey::new(rand::random()),
    };
    let admin = &rig.boxes()[0].admin;
    let ask = async |key: &ReaderKey, question: &Question| {
        admin
            .send("POST /events", &key.seal(question, file.fleet, &to))
            .await
    };
    let page = async |question: &Question| {
        let mut page = None;
        let is_served = async || {
            page = ask(&key, question).await.ok();
            page.is_some()
        };
        eventually("box 0 serves the reader", is_served).await;
        page.unwrap()
    };
    let refused = async |letter: Vec<u8>, words: &str| {
        let is_refused = async || matches!(admin.send("POST /events", &letter).await, Err(AdminError::Refused(why)) if why.contains(words));
        eventually(words, is_refused).await
    };

    let (for_all, for_none) = (
        question(Position::GENESIS, true),
        question(Position::UNKNOWN, false),
    );
    let (full, empty) = (page(&for_all).await, page(&for_none).await);
    assert_eq!(full.len(), empty.len());
    assert!(open_page(&for_all, &full).is_some() && open_page(&for_all, &empty).is_none());
    for at in [0, 16, 40, full.len() - 1] {
        let mut changed = full.clone();
        changed[at] ^= 1;
        assert!(
            open_page(&for_all, &changed).is_none() && open_page(&for_all, &full[..at]).is_none()
        );
    }

    let stranger = "does not name this reader";
    refused(
        ReaderKey::generate().seal(&for_all, file.fleet, &to),
        stranger,
    )
    .await;
    let unsigned = (&for_all, key.public_key(), Signature([1; 64]));
    refused(
        to.seal_letter(&Question::info(file.fleet), &unsigned, &mut rand::rng()),
        stranger,
    )
    .await;
    for length in [0, 1, 1120, 3000] {
        refused(vec![7; length], "does not open").await;
    }

    // A box that is cut off cannot say that there is nothing new.
    rig.cut(0).unwrap();
    eventually("box 0 is out of touch", async || !admin.is_ready().await).await;
    assert!(ask(&key, &for_all).await.is_err());
    rig.people().mistype(1..2, 9);
    assert!(told(&lines(&rig, &[])).contains(&"wrong 9".into()));
    rig.heal(0).unwrap();
    rig.all_seated().await;

    let readers = Vec::new();
    rig.folder()
        .amend(Provision::Readers { readers })
        .await
        .unwrap();
    refused(key.seal(&for_none, file.fleet, &to), stranger).await;
}

/// See `journal/bugs/gap-beside-live-boxes.md`.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow"]
async fn a_restarted_box_makes_no_gap_while_one_that_is_paused_or_cut_off_has_the_events() {
    let rig = Rig::with_charter(|it| Charter {
        block_facts: 16,
        ..it
    })
    .await;
    let file = rig.folder().fleet_file().unwrap();
    let all = lines(&rig, &["--after", "start"]);
    let cursor =
        Cursor::parse(all.last().unwrap()["cursor"].as_str().unwrap(), file.fleet).unwrap();
    rig.people().enroll(0..1);
    let key = || files::read(&rig.folder().path().join("reader.key")).unwrap();
    let (near, far) = (&rig.boxes()[0], &rig.boxes()[1]);
    eventually("box 0 lacks the event", async || {
        // That rewrites every file, and the block that has the enrollment leaves the disk.
        succeed(hushvault(["rotate", "--dir"]).arg(rig.folder().path()), "");
        near.kill();
        near.restart().unwrap();
        rig.all_seated().await;
        let mut alone = Reader::new(&file, vec![near.admin.clone()], key()).unwrap();
        (alone.read_current(cursor).await).is_ok_and(|it| it.gap && it.events.is_empty())
    })
    .await;

    // A tunnel that is down refuses connections, as a dead box does.
    rig.boxes()[2].kill();
    let boxes = vec![near.admin.clone(), rig.boxes()[2].admin.clone()];
    let refusal = Reader::new(&file, boxes, key())
        .unwrap()
        .read_current(cursor)
        .await;
    assert!(refusal.is_err_and(|it| it.to_string().contains("may have them")));

    let boxes = vec![near.admin.clone(), far.admin.clone()];
    let mut reader = Reader::new(&file, boxes, key()).unwrap();
    far.pause();
    let refusal = reader.read_current(cursor).await.unwrap_err().to_string();
    assert!(refusal.contains("may have them"), "{refusal}");
    far.resume();
    rig.cut(1).unwrap();
    eventually("box 1 is out of touch", async || {
        !far.admin.is_ready().await
    })
    .await;
    eventually("the reader is served", async || {
        let news = reader.read_current(cursor).await;
        news.inspect(|it| assert_eq!((it.gap, it.events.len()), (false, 1)))
            .is_ok()
    })
    .await;
}

/// See journal/bugs/cursor-ahead-of-the-fleet.md.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow"]
async fn a_cursor_from_a_history_that_was_undone_hears_of_a_gap_and_goes_on() {
    let rig = Rig::five().await;
    let stop = || futures_util::future::join_all(rig.boxes().iter().map(|it| it.stop()));
    let reopen = async || {
        rig.boxes().iter().for_each(|it| it.restart().unwrap());
        rig.reopen().await.unwrap();
        rig.all_seated().await;
    };
    let cursor = |lines: &[Value]| lines.last().unwrap()["cursor"].as_str().unwrap().to_owned();
    stop().await;
    let machines = Vec::from_iter(rig.boxes().iter().map(|it| {
        let chip = Copied::chip(rig.folder(), it.number);
        (it, it.image().unwrap(), chip)
    }));
    // The second era puts the cursor ahead of all that the restored machines will commit.
    reopen().await;
    stop().await;
    reopen().await;
    let ahead = cursor(&lines(&rig, &["--after", "start"]));
    stop().await;
    for (one, disk, chip) in machines {
        one.restore(&disk).unwrap();
        chip.put(rig.folder(), one.number);
    }
    reopen().await;

    let first = lines(&rig, &["--after", &ahead]);
    assert_eq!(first[0]["gap"], true, "{first:?}");
    rig.people().enroll(0..1);
    let rest = lines(&rig, &["--after", &cursor(&first)]);
    assert_eq!((told(&rest), rest.len()), (vec!["enrolled 10".into()], 2));
}

#[tokio::test]
#[ignore = "slow"]
async fn so_does_one_from_another_opening_of_the_same_era() {
    let rig = Rig::five().await;
    let before = crate::rollbacks::Machines::copy(&rig).await;
    rig.people().enroll(0..1);
    let undone = lines(&rig, &["--after", "start"]);
    before.put_back(&rig).await;
    rig.people().enroll(1..20);
    let cursor = undone.last().unwrap()["cursor"].as_str().unwrap();
    let first = lines(&rig, &["--after", cursor]);
    assert_eq!(first[0]["gap"], true, "{first:?}");
}

#[test]
fn asking_for_an_alias_with_no_box_named_is_told_to_name_one() {
    let line = "events --fleet fleet.json --key reader.key --alias-of ana";
    let said = run(&mut hushvault(line.split(' ')), "").stderr;
    let said = String::from_utf8_lossy(&said);
    assert!(said.contains("provided:\n  --admins"), "{said}");
}
