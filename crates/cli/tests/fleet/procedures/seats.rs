//! Changing the seats, by `resize` and by the runbook, while people call and the power fails.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hushvault_lab::files;
use hushvault_lab::folder::{Folder, Place};
use hushvault_lab::local::Listing;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{CHIP, Desk, admins, repository, step};
use crate::custodians::{FOUNDERS, assert_says, command, order, power_cut, say, statement};
use crate::rig::*;

/// People who have mistyped once, before anything changes.
const OLD_HANDS: std::ops::Range<usize> = 0..20;

/// `up`, with the people that it has enrolled.
struct Running<'a> {
    dir: &'a Path,
    up: Option<Started>,
    enrolled: usize,
}

impl<'a> Running<'a> {
    fn new(dir: &'a Path, per_site: usize) -> Self {
        let mut fleet = Self {
            dir,
            up: None,
            enrolled: OLD_HANDS.end,
        };
        fleet.start(per_site);
        People(dir).enroll(OLD_HANDS);
        People(dir).mistype(OLD_HANDS, 9);
        fleet
    }

    fn start(&mut self, per_site: usize) {
        let line = format!("up --cheap-stretching --rtt-ms 20 --boxes-per-site {per_site} --dir");
        let up = (self.up).insert(Started::quietly(hushvault(line.split(' ')).arg(self.dir)));
        let mut lines = BufReader::new(up.0.stdout.take().unwrap()).lines();
        assert!(lines.next().unwrap().unwrap().starts_with("ready"));
    }

    /// Every box dies with `up`.
    fn cut_power(&mut self) {
        self.up = None;
        self.start(0);
        self.check_everyone();
    }

    fn check_everyone(&self) {
        People(self.dir).recover(OLD_HANDS, 9, None);
        People(self.dir).recover(OLD_HANDS.end..self.enrolled, 9, None);
    }

    fn run(&self, line: &str) -> std::process::Output {
        run(hushvault(line.split(' ')).current_dir(self.dir), "")
    }

    fn resize(&mut self, per_site: usize) -> Vec<Listing> {
        let (dir, line) = (
            self.dir,
            format!("resize --dir . --boxes-per-site {per_site}"),
        );
        let resize = || succeed(hushvault(line.split(' ')).current_dir(dir), "");
        under_load(dir, &mut self.enrolled, resize);
        let boxes: Vec<Listing> = files::read(&self.dir.join("boxes.json")).unwrap();
        let in_site = |site| boxes.iter().filter(|it| it.site == site).count();
        assert_eq!([0, 1, 2, 3, 4].map(in_site), [per_site; 5]);
        assert_eq!(self.standing()["majority"], 5 * per_site / 2 + 1);
        // Through its own gateway, which has not been restarted.
        for listing in &boxes {
            People(self.dir).recover(0..2, 9, Some(listing.number));
        }
        boxes
    }

    fn standing(&self) -> Value {
        serde_json::from_str(&stdout_of(self.run("fleet status --dir . --json"))).unwrap()
    }
}

/// People enroll, mistype and recover throughout, with the usual deadline, and no call may fail.
fn under_load<T>(dir: &Path, enrolled: &mut usize, work: impl FnOnce() -> T) -> T {
    struct End<'a>(&'a AtomicBool);
    impl Drop for End<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let has_ended = AtomicBool::new(false);
    let calls = || {
        while !has_ended.load(Relaxed) {
            let new = *enrolled..*enrolled + 10;
            let ask = |request: fn(usize) -> Value| {
                People(dir).ask(
                    new.clone()
                        .map(|it| with(request(it), "deadline_ms", 10_000)),
                )
            };
            assert_eq!(
                ask(enroll),
                vec![json!({"result": "enrolled", "guesses_left": 10}); 10]
            );
            assert_eq!(
                ask(guess),
                vec![json!({"result": "wrong", "guesses_left": 9}); 10]
            );
            assert_eq!(
                ask(recover),
                Vec::from_iter(new.clone().map(|it| key_answer(it, 9)))
            );
            *enrolled = new.end;
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(calls);
        let _end = End(&has_ended);
        work()
    })
}

#[tokio::test]
#[ignore = "slow"]
async fn a_fleet_goes_from_15_boxes_to_45_and_back_with_no_failed_call() {
    let (_turn, dir) = (turn(45).await, TempDir::new().unwrap());
    let mut fleet = Running::new(dir.path(), 3);
    let file = fs::read(dir.path().join("fleet.json")).unwrap();
    fleet.resize(9);
    fleet.resize(3);
    fleet.check_everyone();
    assert_eq!(fs::read(dir.path().join("fleet.json")).unwrap(), file);
}

#[tokio::test]
#[ignore = "slow"]
async fn a_fleet_shrinks_below_its_founders_and_takes_new_chips_in_their_seats() {
    let (_turn, dir) = (turn(15).await, TempDir::new().unwrap());
    let mut fleet = Running::new(dir.path(), 3);
    let seats = Vec::from_iter(fleet.resize(1).iter().map(|it| it.number));
    assert_eq!(seats, [0, 3, 6, 9, 12]);
    fleet.cut_power();
    stdout_of(fleet.run("fleet restart --dir . --only 12"));
    fleet.resize(2);
    fleet.cut_power();
}

#[tokio::test]
#[ignore = "slow"]
async fn a_resizing_goes_on_after_a_power_cut_at_each_step() {
    let (_turn, dir) = (turn(10).await, TempDir::new().unwrap());
    let mut fleet = Running::new(dir.path(), 1);
    for per_site in ["2", "1"] {
        let mut cuts = 0;
        loop {
            let mut resize = hushvault(["resize", "--boxes-per-site", per_site, "--dir"]);
            let mut resize = Started::quietly(resize.arg(dir.path()));
            // The first line is how it stands, and the second a step.
            let mut lines = BufReader::new(resize.0.stdout.take().unwrap()).lines();
            if !lines
                .nth(1)
                .is_some_and(|it| it.unwrap().starts_with("Seats"))
            {
                break;
            }
            drop(resize);
            fleet.cut_power();
            cuts += 1;
        }
        assert!(cuts > 0);
        fleet.resize(per_site.parse().unwrap());
    }
    fleet.check_everyone();
}

/// Three custodians sign `order.json`, into the folder `signed`.
const SIGN: &str = "mkdir -p signed && for who in 0 2 4; do cp order.json signed/$who &&
    hushvault order sign --yes --fleet fleet.json --key custodians/$who.key signed/$who || exit; done";

#[tokio::test]
#[ignore = "slow"]
async fn the_runbook_leaves_one_data_centre_for_another() {
    let (_turn, dir) = (turn(10).await, TempDir::new().unwrap());
    let mut fleet = Running::new(dir.path(), 1);
    let (home, folder) = (dir.path().join("desk"), Folder::at(dir.path()).unwrap());
    fs::create_dir(&home).unwrap();
    let desk = Desk::at(&home);
    stdout_of(desk.run("ln -s ../fleet.json ../factory.key ../custodians ."));
    let machines = ["a", "b", "c", "d", "e", "f1", "f2"].map(|it| desk.machine(it));
    let gateway = desk.machine("g/etc/hushvault-gateway").join("gateway.toml");
    let shipped = repository("deploy/five-sites");
    for to in [&home.join("gateway.toml"), &gateway] {
        fs::copy(shipped.join("gateway.toml"), to).unwrap();
    }
    fs::copy(shipped.join("config.toml"), home.join("config.toml")).unwrap();
    stdout_of(desk.run("echo g > gateways && printf 'a b c d e\\r\\nf1 f2' > hosts"));
    let follow = |words: &str| {
        let admins = Vec::from_iter(folder.layout().unwrap().admins().into_iter().map(|it| it.0));
        let variables = format!("ADMINS={} OLD=0 NEW='5:0:f1 6:0:f2'", admins.join(","));
        stdout_of(desk.run(&format!(
            "{variables}\n{}",
            step("Changing the seats", words)
        )))
    };
    let ask_up = |change: &dyn Fn(&mut hushvault_lab::folder::Layout)| {
        let (mut layout, request) = (
            folder.layout().unwrap(),
            dir.path().join("next-layout.json"),
        );
        change(&mut layout);
        files::publish(&request, &layout).unwrap();
        while request.exists() {
            std::thread::sleep(Duration::from_millis(50));
        }
    };

    let proposed = under_load(dir.path(), &mut fleet.enrolled, || follow("provision"));
    assert_says(&proposed, "Seats to add: 5-6; to remove: 0.");
    assert_says(
        &proposed,
        "survive the loss of any 2 boxes, such as any site and 0 more",
    );
    for (seat, machine) in [5, 6].into_iter().zip(&machines[5..]) {
        fs::create_dir_all(folder.disk(seat)).unwrap();
        fs::rename(machine.join(CHIP), folder.chip(seat)).unwrap();
    }
    let (site, host, port) = (0, "127.0.0.1".into(), 0);
    let place = Place { site, host, port };
    ask_up(&|layout| layout.boxes.resize(7, place.clone()));
    stdout_of(desk.run(SIGN));
    fleet.cut_power();
    stdout_of(fleet.run("order submit --dir . desk/signed/0 desk/signed/2 desk/signed/4"));
    fleet.cut_power();
    let submitted = under_load(dir.path(), &mut fleet.enrolled, || follow("--wait"));
    assert_says(&submitted, "the order is carried out");

    // The founder still runs, and has no say.
    fleet.cut_power();
    let standing = fleet.standing();
    assert_eq!(standing["boxes"][0]["state"], "the seat is vacant");
    assert_eq!([&standing["ready"], &standing["majority"]], [6, 4]);
    ask_up(&|layout| layout.vacant = [0].into());
    stdout_of(desk.run("sed -i s/^a/-/ hosts && hushvault config list-boxes"));
    let listed = |port| ["b", "c", "d", "e", "f1", "f2"].map(|it| format!("{it}:{port}"));
    let config = hushvault_box::Config::load(&machines[6].join("etc/hushvault/config.toml"));
    assert_eq!(
        config.unwrap().peers,
        [&["-".into()], &listed(7001)[..]].concat()
    );
    let config = hushvault_gateway::Config::load(&gateway);
    assert_eq!(
        config.unwrap().boxes,
        [&["-".into()], &listed(7000)[..]].concat()
    );
    fleet.cut_power();
}

#[tokio::test]
#[ignore = "slow"]
async fn one_order_replaces_most_of_the_chips_as_the_runbook_says() {
    let rig = Rig::on_files().await;
    let (dir, mut enrolled) = (rig.folder().path(), 0);
    let desk = Desk::at(dir);
    let machines = ["a", "b", "c", "d", "e"].map(|it| desk.machine(it));
    stdout_of(desk.run("echo a b c d e > hosts; for it in a b c d e; do ./provision $it; done"));
    let follow = |seats: &str, words| {
        let lines = step("Replacing many chips", words);
        stdout_of(desk.run(&format!("ADMINS={} SEATS={seats}\n{lines}", admins(&rig))))
    };
    // A box follows what is done to its machine.
    let replace = |seats: &[usize]| {
        let chip_of = |seat: usize| fs::read(machines[seat].join(CHIP)).ok();
        let old = Vec::from_iter(seats.iter().map(|seat| (*seat, chip_of(*seat))));
        let list = Vec::from_iter(seats.iter().map(usize::to_string)).join(",");
        std::thread::scope(|scope| {
            let run = scope.spawn(|| follow(&list, "shred"));
            for (seat, old) in old {
                let has_begun = |it: &Option<Vec<u8>>| it.is_some() && *it != old;
                let is_staged = || dir.join(format!("{}.chip", ["a", "b", "c", "d", "e"][seat]));
                while (is_staged().exists() || !has_begun(&chip_of(seat))) && !run.is_finished() {
                    std::thread::sleep(Duration::from_millis(20));
                }
                rig.boxes()[seat].wipe().unwrap();
                fs::copy(machines[seat].join(CHIP), rig.folder().chip(seat)).unwrap();
                rig.boxes()[seat].restart().unwrap();
            }
        })
    };
    let cut_power = async |enrolled| {
        power_cut(&rig).await;
        stdout_of(rig.run_reopen());
        rig.all_seated().await;
        rig.people().recover(0..enrolled, 9, None);
    };

    let proposed = under_load(dir, &mut enrolled, || follow("0,1,3,4", "propose"));
    assert_says(&proposed, "waiting for their new chips: 0-1, 3-4.");
    stdout_of(desk.run(SIGN));
    cut_power(enrolled).await;
    say(&rig, "order submit --dir . signed/0 signed/2 signed/4");
    cut_power(enrolled).await;
    under_load(dir, &mut enrolled, || replace(&[0]));
    cut_power(enrolled).await;
    assert_says(
        &say(&rig, "fleet status --dir ."),
        "waiting for their new chips: 1, 3-4.",
    );
    under_load(dir, &mut enrolled, || replace(&[1, 3, 4]));
    cut_power(enrolled).await;
    let statement = statement(&rig, 0);
    assert_says(&statement, "Amendments carried out: 1\n");
    assert!(!statement.contains("waiting") && !statement.contains("swapped"));
}

#[tokio::test]
async fn an_order_on_the_seats_that_is_unsafe_or_stale_is_refused_before_anyone_signs() {
    let rig = Rig::on_files().await;
    let [x, y] = ["x", "y"].map(|it| say(&rig, &format!("make chip --factory factory.key {it}")));
    let held = rig.folder().charter().unwrap().seats[1].chip;
    let held = hushvault_lab::ceremony::KeyKind::Chip.print(&held.0);
    let assert_refused = |changes: &str, why| {
        let line = format!("order propose --dir . --out never seats {changes}");
        assert_fails(&command(&rig, &line), why);
        assert!(!rig.folder().path().join("never").exists());
    };
    for (changes, why) in [
        (
            "--despite-warnings --remove 2,3,4",
            "site 0 would have half",
        ),
        (
            "--despite-warnings --move 3:0,4:0",
            "site 0 would have half",
        ),
        ("--remove 2", "with no gap"),
        ("--remove 0,1,2,3,4", "1 to 255 seats"),
        ("--remove 4", "loss of 2 boxes now, and then of only 1"),
        ("--remove 9", "seat 9 is vacant"),
        ("--from-here", "changes no seat"),
        (&format!("--add 1:1:{x}"), "seat 1 is taken"),
        (&format!("--add 5:1:{x},6:2:{x}"), "only one seat"),
        (
            &format!("--add 5:1:{held} --remove 1"),
            "has held another place",
        ),
    ] {
        assert_refused(changes, why);
    }

    // An order whose box never comes changes no quorum, and can be withdrawn.
    let stale =
        crate::custodians::signed(&rig, "stale", &format!("seats --add 5:0:{y}"), &FOUNDERS);
    stdout_of(order(&rig, &format!("seats --add 5:0:{x}"), &FOUNDERS));
    assert_fails(
        &crate::custodians::submit(&rig, &stale),
        "propose this one again",
    );
    let waited = command(
        &rig,
        "order submit --dir . --wait 1 order.0 order.2 order.4",
    );
    assert_fails(&waited, "have not changed");
    let standing = say(&rig, "fleet status --dir .");
    assert_says(&standing, "Seats to add: 5.");
    assert_says(&standing, "and 3 are needed");
    stdout_of(order(&rig, "seats --from-here", &FOUNDERS));

    rig.boxes()[..2].iter().for_each(|one| one.kill());
    eventually("the others serve", async || {
        command(&rig, "fleet status --dir .").status.success()
    })
    .await;
    assert_refused(
        "--despite-warnings --remove 3,4",
        "seats 0-1 stay and are not ready",
    );
}
