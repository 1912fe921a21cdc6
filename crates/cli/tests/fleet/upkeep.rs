//! What the runbook relies on: `fleet status`, graceful stops, rolling restarts and versions.

use std::fs;
use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use hushvault_box::Config;
use hushvault_lab::files;
use hushvault_lab::local::{Lease, LocalBox};
use hushvault_link::{self as link, GREETING, Room, State, ToBox, ToGateway};
use hushvault_protocol::wire::{Answer, Purpose, Reply};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::by_hand::{Link, opening};
use crate::custodians::{FOUNDERS, order, power_cut, say};
use crate::operator::up;
use crate::rig::*;

fn fleet(rig: &Rig, arguments: &[&str]) -> Output {
    run(
        hushvault(["fleet"])
            .args(arguments)
            .arg("--dir")
            .arg(rig.folder().path()),
        "",
    )
}

fn standing(rig: &Rig) -> Value {
    serde_json::from_slice(&fleet(rig, &["status", "--json"]).stdout).unwrap()
}

#[tokio::test]
async fn status_counts_down_the_boxes_that_may_be_lost_and_fails_without_a_majority() {
    let rig = Rig::five().await;
    for (lost, one) in rig.boxes()[..3].iter().enumerate() {
        eventually("the rest serve", async || {
            standing(&rig)["spare"] == 2 - lost
        })
        .await;
        one.kill();
    }
    let closed = fleet(&rig, &["status"]);
    assert_eq!(closed.status.code(), Some(1));
    let table = String::from_utf8_lossy(&closed.stdout);
    assert!(
        table.matches("it is down").count() == 3 && table.contains("does not serve"),
        "{table}"
    );

    let twice = [3, 3, 3, 4, 4]
        .map(|number| rig.boxes()[number].admin.0.clone())
        .join(",");
    let muddled = run(
        hushvault(["fleet", "status", "--admins", &twice]).current_dir(rig.folder().path()),
        "",
    );
    let table = String::from_utf8_lossy(&muddled.stdout);
    assert!(
        muddled.status.code() == Some(1) && table.matches("by seat").count() == 4,
        "{muddled:?}"
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn status_calls_the_vault_closed_after_a_power_cut_but_not_for_a_broken_network() {
    let rig = Rig::five().await;
    let table = || String::from_utf8_lossy(&fleet(&rig, &["status"]).stdout).into_owned();
    let shows = async |words: &str, times: usize| {
        eventually(words, async || table().matches(words).count() == times).await;
    };

    // A minority restarts, and no box reaches another. Three votes are left, and they are enough.
    (0..5).for_each(|number| rig.cut(number).unwrap());
    for one in &rig.boxes()[..2] {
        one.restart().unwrap();
    }
    shows("has no vote", 2).await;
    shows("has its vote", 3).await;
    assert_eq!(standing(&rig)["closed"], false);
    assert!(table().contains("restart none"), "{}", table());
    (0..5).for_each(|number| rig.heal(number).unwrap());
    rig.all_seated().await;

    // A box that is down signs nothing, so it might be running behind a firewall.
    rig.boxes().iter().for_each(LocalBox::kill);
    for one in &rig.boxes()[..2] {
        one.restart().unwrap();
    }
    shows("has no vote", 2).await;
    assert_eq!(standing(&rig)["closed"], false);

    rig.boxes()[2].restart().unwrap();
    shows("the vault is closed", 1).await;
    assert!(table().contains("hushvault reopen --dir"), "{}", table());
    stdout_of(rig.run_reopen());
    assert_eq!(standing(&rig)["closed"], false);
}

#[tokio::test]
#[ignore = "slow"]
async fn status_counts_no_vote_for_a_chip_that_never_heard_of_its_retirement() {
    let rig = Rig::on_files().await;
    let table = || String::from_utf8_lossy(&fleet(&rig, &["status"]).stdout).into_owned();
    rig.all_seated().await;
    rig.boxes()[4].pause();
    eventually("the rest serve", async || standing(&rig)["ready"] == 4).await;
    let chip = say(&rig, "make chip --factory factory.key new-chip");
    let seating = format!("new-chip --seat 4 --chip {chip}");
    stdout_of(order(&rig, &seating, &FOUNDERS));
    rig.cut(4).unwrap();
    rig.boxes()[4].resume();
    eventually("it is called retired", async || {
        table().matches("its chip is retired").count() == 1
    })
    .await;
    assert_eq!(standing(&rig)["boxes"][4]["has_vote"], false);

    rig.boxes()[..2].iter().for_each(LocalBox::kill);
    (rig.boxes()[..2].iter()).for_each(|one| one.restart().unwrap());
    eventually("the vault is called closed", async || {
        table().contains("the vault is closed")
    })
    .await;
}

#[tokio::test]
async fn a_stopping_box_hands_over_its_logs_before_it_goes() {
    let rig = Rig::five().await;
    let leader = standing(&rig)["boxes"]
        .as_array()
        .unwrap()
        .iter()
        .position(|one| one["leads"] != json!([]));
    let leader = &rig.boxes()[leader.unwrap()];
    leader.stop().await;
    let log = leader.log();
    let (_, last_words) = log.split_once("stopping on SIGTERM").unwrap();
    assert!(
        last_words.contains("handing log") && last_words.contains("in_time=true"),
        "{last_words}"
    );
}

#[tokio::test]
async fn a_stopping_box_takes_no_new_link_and_goes_though_calls_keep_coming() {
    let rig = Rig::five().await;
    let (first, mut link) = (&rig.boxes()[0], Link::to(&rig, 0).await);
    let status = opening(&rig, rig.token(0), Purpose::Status);
    link.ask(&status).await;
    let mut frame = Vec::new();
    link::write(
        &ToBox::Call {
            number: 0,
            call: &status.bytes,
            report: Default::default(),
        },
        &mut frame,
    );

    let takes_a_link = async || {
        let Ok(mut newcomer) = TcpStream::connect(rig.layout().boxes[0].calls()).await else {
            return false;
        };
        newcomer.write_all(GREETING).await.is_ok() && newcomer.read_u8().await.is_ok()
    };
    assert!(takes_a_link().await, "a box that serves speaks first");

    // Each call waits for a barrier in other sites, and the next is sent long before that is back.
    kill_process(Pid::from_raw(first.pid() as i32).unwrap(), Signal::TERM).unwrap();
    let (deadline, mut was_warned) = (Instant::now() + PATIENCE, false);
    // Reading goes on after the box has hung up, so a test that has fallen behind still finds the warning.
    loop {
        link.write_all(&frame).await.ok();
        assert!(
            Instant::now() < deadline,
            "one link keeps the box from stopping"
        );
        match timeout(Duration::from_millis(5), link.hear()).await {
            Ok(None) => break,
            Ok(Some(ToGateway::State { state, .. })) if state.room == Room::Leaving => {
                was_warned = true;
                assert!(
                    !takes_a_link().await,
                    "a box that is leaving took a new link"
                );
            }
            _ => {}
        }
    }
    assert!(
        was_warned,
        "the box went without a warning, so nothing was checked"
    );
    eventually("the box has gone", async || !first.is_alive()).await;
}

#[tokio::test]
async fn a_stopping_box_warns_its_gateways_and_answers_the_calls_that_it_has() {
    let rig = Rig::five().await;
    rig.boxes()[0].kill();
    let mut command = crate::chips::by_hand(&rig.folder().home(0));
    command.args(["--log-json", "--config"]);
    let mut started = Started(
        command
            .arg(rig.folder().config(0))
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    rig.all_seated().await;
    let (mut link, status) = (
        Link::to(&rig, 0).await,
        opening(&rig, rig.token(0), Purpose::Status),
    );
    assert!(matches!(link.ask(&status).await, Answer::NoAccount));

    // Both the call and the signal wait for the box, so it has the call when it begins to stop.
    let pid = Pid::from_child(&started.0);
    kill_process(pid, Signal::STOP).unwrap();
    let status = opening(&rig, rig.token(0), Purpose::Status);
    link.send(&status.bytes).await;
    [Signal::TERM, Signal::CONT]
        .into_iter()
        .for_each(|signal| kill_process(pid, signal).unwrap());
    let (mut warned, mut answered) = (false, false);
    while let Some(frame) = link.hear().await {
        warned |= matches!(
            frame,
            ToGateway::State {
                state: State {
                    room: Room::Leaving,
                    ..
                },
                ..
            }
        );
        answered |= matches!(
            frame,
            ToGateway::Reply {
                reply: Reply::Answer(_),
                ..
            }
        );
    }
    assert!(warned && answered);
    let log = std::io::read_to_string(started.0.stderr.take().unwrap()).unwrap();
    assert!(started.0.wait().unwrap().success());
    let lines: Vec<Value> = log
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    assert!(
        lines
            .iter()
            .any(|line| line["message"] == "stopped" && line["in_time"] == true),
        "{log}"
    );
}

#[tokio::test]
async fn restarting_every_box_fails_no_recovery_and_needs_no_custodian() {
    let (_turn, dir) = (turn(5).await, tempfile::tempdir().unwrap());
    let (people, (_up, before)) = (People(dir.path()), up(dir.path()));
    people.enroll(0..50);
    people.mistype(0..50, 9);
    let over = AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !over.load(Ordering::Relaxed) {
                let answers =
                    people.ask((0..50).map(|one| with(recover(one), "deadline_ms", 10_000)));
                assert_eq!(
                    answers,
                    (0..50).map(|one| key_answer(one, 9)).collect::<Vec<_>>()
                );
            }
        });
        let output = run(
            hushvault(["fleet", "restart", "--patience", "90", "--dir"]).arg(dir.path()),
            "",
        );
        over.store(true, Ordering::Relaxed);
        output
    });
    assert_eq!(stdout_of(output).lines().count(), 5);
    let after: Vec<hushvault_lab::local::Listing> =
        files::read(&dir.path().join("boxes.json")).unwrap();
    assert!(
        before
            .iter()
            .zip(after)
            .all(|(before, after)| before.pid != after.pid)
    );
}

/// A short patience also bounds the wait for a whole fleet, which a busy machine may miss. No command has run by then.
async fn once_safe(restart: impl Fn() -> Output) -> Output {
    let mut output = None;
    eventually("a restart is safe", async || {
        !String::from_utf8_lossy(&output.insert(restart()).stderr)
            .contains("it is not safe to restart")
    })
    .await;
    output.unwrap()
}

#[tokio::test]
#[ignore = "slow"]
async fn a_restart_goes_no_further_if_a_box_is_not_back_or_the_majority_is_at_stake() {
    let rig = Rig::five().await;
    let asked = rig.folder().path().join("asked");
    let command = format!("echo $SEAT $HOST >> {}", asked.display());
    let restart = |more: &[&str]| {
        fleet(
            &rig,
            &[&["restart", "--patience", "3", "--command", &command], more].concat(),
        )
    };

    assert_fails(
        &once_safe(|| restart(&["--skip", "0"])).await,
        "box 1 was not restarted",
    );
    let kill = format!("kill -9 {}", rig.boxes()[4].pid());
    let killed = once_safe(|| {
        fleet(
            &rig,
            &[
                "restart",
                "--only",
                "4",
                "--patience",
                "3",
                "--command",
                &kill,
            ],
        )
    })
    .await;
    assert_fails(&killed, "box 4 has not come back");
    assert_fails(&restart(&[]), "not safe to restart box 0");
    rig.boxes()[3].pause();
    assert_fails(&restart(&["--margin", "0"]), "not safe to restart box 0");
    assert_eq!(fs::read_to_string(asked).unwrap(), "1 127.0.0.1\n");
}

/// A command such as `reboot` returns while the old process still runs.
#[tokio::test]
#[ignore = "slow"]
async fn a_process_that_was_silent_before_the_command_is_not_taken_for_a_new_one() {
    let rig = Rig::five().await;
    rig.boxes()[0].pause();
    let wake = format!("kill -CONT {}", rig.boxes()[0].pid());
    let arguments = ["restart", "--only=0", "--patience=15", "--command", &wake];
    let woken = once_safe(|| fleet(&rig, &arguments)).await;
    assert_fails(&woken, "box 0 was not restarted");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_vault_that_lacks_a_record_serves_but_no_command_is_run_on_the_box_that_has_it() {
    let rig = Rig::five().await;
    rig.people().enroll(0..40);
    crate::disks::age(&rig).await;
    rig.people().recover(0..40, 10, Some(4));
    let (last, others) = rig.boxes().split_last().unwrap();
    last.stop().await;
    for one in others {
        let (_, path) = &crate::disks::old_segments(one)[0];
        let segment = fs::File::options().write(true).open(path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&segment, &[b'x'; 100], 5000).unwrap();
    }
    eventually("all the others miss it", async || {
        let recoveries = (0..40).map(|one| with(recover(one), "deadline_ms", BRIEF_MS));
        rig.people().ask(recoveries);
        let table = fleet(&rig, &["status"]).stdout;
        String::from_utf8_lossy(&table)
            .matches("lacks some of")
            .count()
            == 4
    })
    .await;
    let table = stdout_of(fleet(&rig, &["status"]));
    assert!(table.contains("the vault serves"), "{table}");
    let arguments = ["restart", "--only=4", "--patience=1", "--command=false"];
    assert_fails(&fleet(&rig, &arguments), "Start such boxes by hand");
    last.restart().unwrap();
    rig.all_seated().await;
}

#[tokio::test]
#[ignore = "slow"]
async fn blocks_that_rot_on_every_running_box_are_written_again_and_outlast_a_power_cut() {
    let rig = Rig::on_files().await;
    rig.people().enroll(0..40);
    rig.people().mistype(0..40, 9);
    // Each box's journal then stands on its blocks.
    for one in rig.boxes() {
        one.restart().unwrap();
        rig.all_seated().await;
    }
    rig.boxes()
        .iter()
        .for_each(crate::disks::empty_the_chain_of_log_0);
    for one in rig.boxes() {
        eventually("it finds the damage", async || {
            one.log().contains("a block of log 0 is damaged")
        })
        .await;
    }
    rig.all_seated().await;
    power_cut(&rig).await;
    stdout_of(rig.run_reopen());
    rig.people().recover(0..40, 9, None);
}

#[tokio::test]
async fn a_restart_says_at_once_that_a_box_was_started_by_hand() {
    let rig = Rig::five().await;
    rig.boxes()[0].kill();
    let _by_hand = Started::quietly(
        crate::chips::by_hand(&rig.folder().home(0))
            .arg("--config")
            .arg(rig.folder().config(0)),
    );
    rig.all_seated().await;
    assert_fails(
        &fleet(&rig, &["restart", "--only", "0", "--patience", "30"]),
        "box 0 was started by hand",
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn a_box_at_a_new_address_logs_why_it_has_no_seat_and_gets_one_with_no_other_restart() {
    let rig = Rig::five().await;
    let (moved, others) = rig.boxes().split_last().unwrap();
    rig.people().enroll(0..1);
    let lease = Lease::take(0).unwrap();
    let address = std::net::SocketAddr::from(([127, 0, 0, 1], lease.port));
    let tell = |number| {
        let path = rig.folder().config(number);
        let mut config = Config::load(&path).unwrap();
        config.peers[moved.number] = address.to_string();
        if number == moved.number {
            config.listen.peers = address;
        }
        fs::write(path, config.to_toml().unwrap()).unwrap();
    };
    moved.kill();
    let earlier = moved.log().len();
    tell(moved.number);
    moved.restart().unwrap();
    eventually("it says why", async || {
        moved.log()[earlier..].contains("seats=[0, 1, 2, 3]")
    })
    .await;

    others.iter().for_each(|one| tell(one.number));
    rig.all_seated().await;
    rig.people().recover(0..1, 10, Some(moved.number));
}

#[tokio::test]
async fn a_disk_or_a_fleet_file_from_a_later_release_is_refused_and_left_alone() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let one = &rig.boxes()[0];
    one.kill();
    let later = hushvault_kernel::formats::FORMATS.newest + 1;
    let words = format!("hushvault disk format {later}");
    let marker = format!(
        "{words} {}\n",
        &blake3::hash(words.as_bytes()).to_hex()[..16]
    );
    fs::write(one.disk().join("version"), marker).unwrap();
    let contents = || {
        crate::disks::files(one)
            .iter()
            .map(|file| fs::read(file).unwrap())
            .collect::<Vec<_>>()
    };
    let before = contents();
    assert_fails(
        &run(
            crate::chips::by_hand(&rig.folder().home(0))
                .arg("--config")
                .arg(rig.folder().config(0)),
            "",
        ),
        &format!("in format {later}"),
    );
    assert!(contents() == before);

    let (token, path) = (rig.credentials(0).expose(), rig.folder().fleet_path());
    files::publish(&path, &with(files::read(&path).unwrap(), "version", 5)).unwrap();
    assert_fails(
        &run(
            hushvault(["status", "--account", "person-0", "--fleet"])
                .env("HUSHVAULT_TOKEN", token)
                .arg(path),
            "",
        ),
        "in format 5",
    );
}

#[test]
fn the_five_site_example_is_a_config_that_lists_its_hosts_in_order() {
    let example = crate::monitoring::deploy("five-sites");
    let hosts = fs::read_to_string(example.join("hosts")).unwrap();
    let peers: Vec<_> = hosts
        .split_whitespace()
        .map(|host| format!("{host}:7001"))
        .collect();
    assert_eq!(
        Config::load(&example.join("config.toml")).unwrap().peers,
        peers
    );
}

#[tokio::test]
async fn a_restart_waits_while_another_run_has_yet_to_stop_its_box() {
    let rig = Rig::five().await;
    let path = |name| rig.folder().path().join(name);
    let restart = |seat, patience, command: String| {
        let options = [
            "--only",
            seat,
            "--patience",
            patience,
            "--command",
            &command,
        ];
        fleet(&rig, &[&["restart"], &options[..]].concat())
    };
    let [began, go_on, second] = ["began", "go-on", "second"].map(path);
    let slow = format!(
        "touch {began:?}; for _ in $(seq 1800); do [ -e {go_on:?} ] || sleep 0.1; done; false"
    );
    let touch = || restart("1", "1", format!("touch {second:?}; false"));
    let meanwhile = std::thread::scope(|scope| {
        let first = scope.spawn(|| restart("0", "90", slow));
        while !began.exists() && !first.is_finished() {
            std::thread::sleep(Duration::from_millis(50));
        }
        let meanwhile = touch();
        fs::write(&go_on, "").unwrap();
        meanwhile
    });
    assert_fails(&meanwhile, "not safe to restart box 1");
    assert!(began.exists() && !second.exists());
    assert_fails(&once_safe(touch).await, "the command for box 1 failed");
}
