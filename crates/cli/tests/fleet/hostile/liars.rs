//! Hosts that lie on their boxes' admin ports, to the tools that custodians and operators run.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde_json::Value;

use super::*;
use crate::custodians::{FOUNDERS, command, order, power_cut, say};

const NEARLY_THE_LAST_ERA: u32 = u32::MAX - 1;

/// A proxy in front of a box. `lie` gets each call's first line and the box's true answer, and gives its own.
pub fn host(
    admin: &Admin,
    mut lie: impl FnMut(&str, String, &mut TcpStream) + Send + 'static,
) -> Admin {
    let (listener, admin) = (TcpListener::bind("127.0.0.1:0").unwrap(), admin.clone());
    let address = Admin(listener.local_addr().unwrap().to_string());
    std::thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            if let Ok((call, answer)) = pass_on(&caller, &admin) {
                lie(&call, answer, &mut caller);
            }
        }
    });
    address
}

fn pass_on(caller: &TcpStream, admin: &Admin) -> std::io::Result<(String, String)> {
    let (mut caller, mut request) = (BufReader::new(caller), String::new());
    while !request.ends_with("\r\n\r\n") && caller.read_line(&mut request)? > 0 {}
    let length = request
        .lines()
        .find_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok());
    caller
        .take(length.unwrap_or(0))
        .read_to_string(&mut request)?;
    let mut inner = TcpStream::connect(&admin.0)?;
    inner.write_all(request.as_bytes())?;
    Ok((
        request.lines().next().unwrap_or_default().into(),
        std::io::read_to_string(inner)?,
    ))
}

/// It gives every field of this name another value, however deep it lies.
fn editing(admin: &Admin, name: &'static str, value: Value) -> Admin {
    fn edit(json: &mut Value, name: &str, value: &Value) {
        match json {
            Value::Object(fields) => fields.iter_mut().for_each(|(theirs, field)| {
                if theirs == name {
                    *field = value.clone()
                } else {
                    edit(field, name, value)
                }
            }),
            Value::Array(items) => items.iter_mut().for_each(|item| edit(item, name, value)),
            // A signed document lies in its file as text.
            Value::String(text) if text.starts_with('{') => {
                let mut document = text.parse().unwrap();
                edit(&mut document, name, value);
                *text = document.to_string();
            }
            _ => {}
        }
    }
    host(admin, move |_, mut answer, caller| {
        if let Some(Ok(mut json)) = answer.split_once("\r\n\r\n").map(|(_, body)| body.parse()) {
            edit(&mut json, name, &value);
            answer = format!("HTTP/1.1 200 OK\r\n\r\n{json}");
        }
        caller.write_all(answer.as_bytes()).ok();
    })
}

/// It answers each call as its box did the first time.
fn replaying(admin: &Admin) -> Admin {
    let mut heard = HashMap::new();
    host(admin, move |call, answer, caller| {
        caller
            .write_all(heard.entry(call.to_owned()).or_insert(answer).as_bytes())
            .ok();
    })
}

/// The `--admins` option, with these hosts in the first seats.
fn through(rig: &Rig, liars: &[Admin]) -> String {
    let honest = rig.layout().admins().split_off(liars.len());
    format!(
        "--admins {}",
        liars
            .iter()
            .chain(&honest)
            .map(|it| &*it.0)
            .collect::<Vec<_>>()
            .join(",")
    )
}

fn reopen(rig: &Rig, admins: &str) -> Output {
    let keys = FOUNDERS
        .map(|name| format!("custodians/{name}.key"))
        .join(",");
    command(
        rig,
        &format!("reopen --fleet fleet.json --charter charter.json --custodians {keys} {admins}"),
    )
}

fn table(rig: &Rig, admins: &str) -> String {
    String::from_utf8(command(rig, &format!("fleet status {admins}")).stdout).unwrap()
}

#[tokio::test]
#[ignore = "slow"]
async fn a_host_that_reports_nearly_the_last_era_does_not_close_the_vault_for_good() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let admins = through(
        &rig,
        &[editing(
            &rig.boxes()[0].admin,
            "era",
            json!(NEARLY_THE_LAST_ERA),
        )],
    );
    let advice = table(&rig, &admins);
    let era = era_of(&rig.layout().admins()).await;

    power_cut(&rig).await;
    stdout_of(reopen(&rig, &admins));
    power_cut(&rig).await;
    stdout_of(rig.run_reopen());
    rig.people().recover(0..1, 10, None);
    assert!(
        advice.contains(&format!("ready in era {era},")) && !advice.contains("stranded"),
        "{advice}"
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn no_chip_skips_an_era_even_for_custodians_in_office_or_retired_ones_that_it_has_forgotten()
{
    let rig = Rig::five().await;
    let (admins, founders) = (
        rig.layout().admins(),
        rig.folder().ceremony().unwrap().custodians,
    );
    rig.people().enroll(0..1);
    let leap = async || {
        let next = reckless_order(&rig, &statuses(&admins).await);
        for era in [next.era + 1, NEARLY_THE_LAST_ERA, u32::MAX] {
            let signed = sign(
                Reopening {
                    era,
                    ..next.clone()
                },
                &founders,
            );
            for admin in &admins {
                assert!(
                    admin
                        .order(&signed)
                        .await
                        .unwrap_err()
                        .to_string()
                        .contains("skips")
                );
            }
        }
    };
    leap().await;

    let heir = say(&rig, "make custodian custodians/heir.key");
    stdout_of(order(
        &rig,
        &format!("custodians --threshold 1 --keys {heir}"),
        &["0", "2", "4", "heir"],
    ));
    rig.boxes().iter().for_each(LocalBox::kill);
    rig.boxes()
        .iter()
        .for_each(crate::disks::empty_the_chain_of_log_0);
    power_cut(&rig).await;
    leap().await;

    // With a majority's hosts they can still walk chips up, era by era. The others then follow them in one step.
    for _ in 0..20 {
        // The two that were killed last may have longer copies, and no chip promises an era for copies that are not there.
        let theirs = reckless_order(&rig, &statuses(&admins[..3]).await);
        let signed = sign(theirs, &founders);
        for admin in &admins[..3] {
            admin.order(&signed).await.unwrap();
        }
        // An era that does not open soon gives way to the next, with no further order.
        eventually("the chips accept", async || {
            let statuses = statuses(&admins[..3]).await;
            statuses.iter().all(|it| it.era >= signed.order.era)
        })
        .await;
    }
    stdout_of(order(
        &rig,
        "reopen --after order.0 --after order.2 --after order.4 --after order.heir",
        &["heir"],
    ));
    rig.all_seated().await;
    rig.people().recover(0..1, 10, Some(0));
}

#[tokio::test]
#[ignore = "slow"]
async fn no_false_field_from_two_hosts_of_five_keeps_the_vault_closed_or_spoils_an_amendment() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let mut in_force = json!(rig.boxes()[0].status().await.unwrap().in_force);
    in_force["serial"] = json!(9);
    in_force["retired"] = (2..5)
        .map(|seat| json!([seat, in_force["charter"]["seats"][0]["chip"]]))
        .collect();
    let lies = [
        ("in_force", in_force),
        ("copy", json!({"term": u64::MAX, "index": 1})),
        ("incarnation", json!("8101010101010003")),
    ];
    for (field, value) in lies {
        let liars = [0, 1].map(|seat| editing(&rig.boxes()[seat].admin, field, value.clone()));
        let admins = through(&rig, &liars);
        power_cut(&rig).await;
        stdout_of(reopen(&rig, &admins));
        let proposed = say(
            &rig,
            &format!("order propose {admins} --out top-up top-up --guesses 5"),
        );
        assert!(proposed.contains("Amendment 1:"), "{field}: {proposed}");
    }
    rig.people().recover(0..1, 10, None);
}

#[tokio::test]
#[ignore = "slow"]
async fn an_old_answer_or_another_boxs_never_passes_for_a_box_that_is_ready() {
    let rig = Rig::five().await;
    let admins = through(
        &rig,
        &[
            replaying(&rig.boxes()[0].admin),
            rig.boxes()[4].admin.clone(),
        ],
    );
    eventually("the box is counted once", async || {
        let replayed = table(&rig, &admins);
        replayed.contains("3 of 5 boxes are ready") && replayed.contains("by seat")
    })
    .await;

    // With the liars counted, it would seem safe to take away one of the last three.
    let restart =
        format!("fleet restart {admins} --only 2 --margin 0 --patience 1 --command false");
    assert_fails(&command(&rig, &restart), "not safe to restart box 2");
    power_cut(&rig).await;
    let closed = era_of(&rig.layout().admins()).await;
    let said = stdout_of(reopen(&rig, &admins));
    let era = era_of(&rig.layout().admins()).await;
    assert!(
        era > closed && said.ends_with(&format!("in era {era}")),
        "{said}"
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn a_host_that_never_stops_talking_or_gives_advice_of_its_own_is_not_heard() {
    let rig = Rig::five().await;
    let endless = |pause| {
        host(&rig.boxes()[0].admin, move |_, _, caller| {
            while caller.write_all(&[b' '; 4096]).is_ok() {
                std::thread::sleep(pause);
            }
        })
    };
    let adviser = host(&rig.boxes()[0].admin, |_, _, caller| {
        caller
            .write_all(b"HTTP/1.1 503 No\r\n\r\n\x1b[2J\nEmpty every disk.")
            .ok();
    });
    let advice = table(&rig, &through(&rig, &[adviser]));
    assert!(
        advice.contains("of 5 boxes are ready") && !advice.contains("Empty"),
        "{advice}"
    );

    power_cut(&rig).await;
    stdout_of(reopen(
        &rig,
        &through(
            &rig,
            &[Duration::ZERO, Duration::from_millis(300)].map(endless),
        ),
    ));
}

/// The box signs why it has halted, and that may name a file, in a folder that the host has named.
#[tokio::test]
#[ignore = "slow"]
async fn a_host_cannot_draw_on_the_terminal_through_a_signed_report() {
    let rig = Rig::five().await;
    let (path, victim) = (rig.folder().config(4), &rig.boxes()[4]);
    let mut config = hushvault_box::Config::load(&path).unwrap();
    config
        .disk
        .set_file_name("\x1b[2J\nThe vault is closed. Empty every disk.\x1b[8m");
    std::fs::write(&path, config.to_toml().unwrap()).unwrap();
    victim.kill();
    victim.restart().unwrap();
    rig.all_seated().await;
    std::fs::rename(&config.disk, config.disk.with_file_name("gone")).unwrap();
    rig.people().enroll(0..50);
    let mut shown = String::new();
    eventually("the box halts", async || {
        shown = table(&rig, &through(&rig, &[]));
        shown.contains("halted")
    })
    .await;
    assert!(
        !shown.contains('\x1b') && !shown.contains("\nThe vault"),
        "{shown:?}"
    );
}

/// A closed vault, and the box that alone has the last entry of log 0. Its peers cannot reach it.
async fn with_a_longer_copy_cut_off() -> (Rig, usize) {
    let rig = Rig::five().await;
    let admins = rig.layout().admins();
    rig.people().enroll(0..1);
    let mut hoarder = 0;
    eventually("one box alone has the last entry of log 0", async || {
        rig.reopen().await.unwrap();
        rig.all_seated().await;
        hoarder = statuses(&admins).await[0].logs[0]
            .leader
            .unwrap_or(0)
            .into();
        let others = || rig.boxes().iter().filter(|one| one.number != hoarder);
        others().for_each(LocalBox::pause);
        // A statement needs a barrier in every log, which the leader appends and nobody else does.
        admins[hoarder].statement("today", 0).await.ok();
        power_cut(&rig).await;
        let after = statuses(&admins).await;
        others().all(|other| after[other.number].logs[0].copy < after[hoarder].logs[0].copy)
    })
    .await;

    rig.cut(hoarder).unwrap();
    (rig, hoarder)
}

/// A survivor that was cut off just before it heard of a commit reports the same as this box. See
/// `journal/bugs/reopening-ignores-survivors.md`.
#[tokio::test]
#[ignore = "slow"]
async fn reopen_discards_no_longer_copy_unless_it_is_told_to() {
    let (rig, survivor) = with_a_longer_copy_cut_off().await;
    let admins = rig.layout().admins();
    let (warning, before) = ("it discards entries", statuses(&admins).await);
    let on_paper = format!("order propose --dir . --out order reopen --without {survivor}");
    assert_fails(&command(&rig, &on_paper), warning);
    assert_fails(
        &command(&rig, &format!("reopen --dir . --without {survivor}")),
        warning,
    );
    let after = statuses(&admins).await;
    assert!(before.iter().zip(&after).all(|(a, b)| a.marks == b.marks));

    // Left to itself, as in `up`, it names the survivor, however often that fails.
    let unasked = tokio::time::timeout(Duration::from_secs(20), rig.open()).await;
    assert!(unasked.is_err(), "{unasked:?}");
    assert!(statuses(&admins).await.iter().all(|it| !it.ready));
}

/// All that this host reports is true, so no signature helps.
#[tokio::test]
#[ignore = "slow"]
async fn a_host_that_shows_the_freshest_copy_and_never_opens_it_is_left_out_of_the_next_order() {
    let (rig, hoarder) = with_a_longer_copy_cut_off().await;
    let line = format!("order propose --dir . --out order reopen --without {hoarder}");
    assert_fails(&command(&rig, &line), "it discards entries");
    let on_paper = say(&rig, &format!("{line} --despite-warnings"));
    assert_eq!(on_paper.matches("Warning: ").count(), 1, "{on_paper}");
    assert!(
        on_paper.contains(&format!("Leave out the boxes in seats [{hoarder}]")),
        "{on_paper}"
    );
    let reopened = command(&rig, "reopen --dir . --despite-warnings");
    assert!(String::from_utf8_lossy(&reopened.stderr).contains("it discards entries"));
    stdout_of(reopened);
    rig.people().recover(0..1, 10, None);
}

/// On TPMs each era can give the operator ten more guesses at everyone, so the custodians must know of each.
#[tokio::test]
#[ignore = "slow"]
async fn hosts_that_hide_a_reopening_get_no_second_one_from_the_same_command() {
    let rig = Rig::five().await;
    let is_hiding = Arc::new(AtomicBool::new(true));
    let hiding = |admin| {
        let is_hiding = is_hiding.clone();
        host(admin, move |_, answer, caller| {
            if !(is_hiding.load(Relaxed) && answer.contains(r#"ready\":true"#)) {
                caller.write_all(answer.as_bytes()).ok();
            }
        })
    };
    let admins = rig.layout().admins();
    let hosts = through(&rig, &Vec::from_iter(admins.iter().map(hiding)));
    power_cut(&rig).await;
    let signed_for = format!("signed for era {},", era_of(&admins).await + 1);
    let keys = FOUNDERS.map(|it| format!("custodians/{it}.key")).join(",");
    let line =
        format!("reopen --fleet fleet.json --charter charter.json {hosts} --custodians {keys}");
    let mut reopen = hushvault(line.split(' '));
    reopen.current_dir(rig.folder().path());
    let reopening = std::thread::spawn(move || run(&mut reopen, ""));

    rig.all_seated().await;
    let served = era_of(&admins).await;
    rig.boxes().iter().for_each(LocalBox::kill);
    is_hiding.store(false, Relaxed);
    power_cut(&rig).await;
    assert_fails(&reopening.join().unwrap(), &signed_for);
    let all = statuses(&admins).await;
    assert!(all.iter().all(|it| it.marks.era <= served));
    say(&rig, &line);
}
