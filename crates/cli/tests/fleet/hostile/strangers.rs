//! Boxes and fleets of the operator's own making.

use std::fs;
use std::path::Path;
use std::time::Duration;

use hushvault_box::Config;
use hushvault_chip::HeldChip;
use hushvault_client::{Client, Credentials, Obstacle, Outcome, Password};
use hushvault_lab::admin::AdminError;
use hushvault_lab::folder::{Folder, Layout};
use hushvault_lab::local::{Lease, LocalFleet, Options};
use hushvault_lab::tpm::{self, Emulator};
use hushvault_ops::factory::Factory;
use hushvault_protocol::fleet::{FleetFile, Stretching};
use tempfile::{TempDir, tempdir};
use tokio::sync::SemaphorePermit;

use super::*;
use crate::chips::{Copied, by_hand};
use crate::custodians::FOUNDERS;

fn start_box(config: &Config, home: &Path) -> Started {
    let path = home.join("by-hand.toml");
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    Started::quietly(by_hand(home).arg("--config").arg(path))
}

fn has_the_secrets(chip: &Path) -> bool {
    HeldChip::stand_in(chip, None, PATIENCE)
        .unwrap()
        .membership()
        .is_some()
}

#[tokio::test]
#[ignore = "slow"]
async fn only_a_chip_that_is_certified_and_seated_is_given_the_secrets() {
    let (_turn, dir) = (turn(5).await, tempdir().unwrap());
    let folder = Folder::at(dir.path()).unwrap();
    let mut layout = Layout::on_loopback(1, 5, 1).unwrap();
    let _leases = lease_ports(&mut layout);
    folder.lay_out(&layout, Stretching::CHEAP).unwrap();
    let swap_chip = |number, factory: Factory| {
        fs::remove_file(folder.chip(number)).unwrap();
        factory.make_chip(&folder.chip(number)).unwrap()
    };
    // Box 3 has a seat but a counterfeit chip, and box 4 a genuine chip but no seat.
    let mut charter = folder.charter().unwrap();
    charter.seats[3].chip = swap_chip(3, Factory::generate());
    folder.write_charter(charter).unwrap();
    swap_chip(4, Factory::load(&dir.path().join("factory.key")).unwrap());

    let config = |number| Config {
        gateways: folder.gateway_ids(&layout).unwrap(),
        ..layout.config(number)
    };
    let start = |number| start_box(&config(number), &folder.home(number));
    let (mut running, admins) = (Vec::from_iter((0..3).map(start)), layout.admins());
    let _gateway = start_gateway(&folder, &layout, 0);
    succeed(hushvault(["found", "--dir"]).arg(dir.path()), "");
    People(dir.path()).enroll(0..1);
    for stranger in 3..5 {
        let before = metric(&admins[0], "peer_failed_handshakes").await;
        let trying = start(stranger);
        let turned_away =
            async || metric(&admins[0], "peer_failed_handshakes").await >= before + 10;
        eventually(
            "the stranger has been turned away again and again",
            turned_away,
        )
        .await;
        assert!(
            admins[stranger]
                .fleet()
                .await
                .unwrap_err()
                .to_string()
                .contains("unfounded")
        );
        drop(trying);
    }
    People(dir.path()).recover(0..1, 10, None);
    running.clear();
    let members: Vec<_> = (0..5)
        .map(|number| has_the_secrets(&folder.chip(number)))
        .collect();
    assert_eq!(members, [true, true, true, false, false]);
}

#[tokio::test]
#[ignore = "slow"]
async fn no_edit_of_a_config_or_the_charters_file_shrinks_the_quorum_or_lifts_the_limit() {
    let rig = Rig::five().await;
    let (people, folder, admins) = (rig.people(), rig.folder(), rig.layout().admins());
    people.enroll(0..1);
    people.mistype(0..1, 9);
    rig.boxes().iter().for_each(LocalBox::kill);

    let honest = Config::load(&folder.config(0)).unwrap();
    let run_with = |text: String| {
        let path = folder.home(0).join("edited.toml");
        fs::write(&path, text).unwrap();
        run(by_hand(&folder.home(0)).arg("--config").arg(path), "")
    };
    for line in [
        "guesses = 1000",
        "quorum = 1",
        "threshold = 0",
        "custodians = []",
    ] {
        assert_fails(
            &run_with(format!("{line}\n{}", honest.to_toml().unwrap())),
            "unknown field",
        );
    }
    let alone = Config {
        peers: honest.peers[..1].into(),
        ..honest.clone()
    };
    assert_fails(&run_with(alone.to_toml().unwrap()), "the fleet has 5 seats");

    // Boxes 0 and 1 are told that each other, and themselves, are all five.
    let mirrors: Vec<_> = (0..5)
        .map(|seat| rig.layout().boxes[seat % 2].peers())
        .collect();
    let mirrored = |number| Config {
        peers: mirrors.clone(),
        ..Config::load(&folder.config(number)).unwrap()
    };
    let pair = [0, 1].map(|number| start_box(&mirrored(number), &folder.home(number)));
    let order = reckless_order(&rig, &statuses(&admins[..2]).await);
    let signed = sign(order, &folder.ceremony().unwrap().custodians);
    let mut small = folder.charter().unwrap();
    small.seats.truncate(2);
    let small = sign(small, &folder.custodians().unwrap());
    for admin in &admins[..2] {
        admin.order(&signed).await.unwrap();
        assert!(
            admin
                .found(&small)
                .await
                .unwrap_err()
                .to_string()
                .contains("another charter")
        );
    }
    assert_closed(&people);
    drop(pair);

    rig.boxes().iter().for_each(|one| one.restart().unwrap());
    stdout_of(rig.run_reopen());
    people.mistype(0..1, 8);
}

/// A folder with new chips, custodians and ports, and all else that can be copied from the rig's.
fn copy_of_disks(rig: &Rig) -> (TempDir, Folder) {
    let dir = tempdir().unwrap();
    let copy = Folder::at(dir.path()).unwrap();
    copy.lay_out(rig.layout(), Stretching::CHEAP).unwrap();
    for one in rig.boxes() {
        for file in crate::disks::files(one) {
            fs::copy(&file, copy.disk(one.number).join(file.file_name().unwrap())).unwrap();
        }
    }
    (dir, copy)
}

#[tokio::test]
#[ignore = "slow"]
async fn a_second_fleet_on_copied_disks_knows_no_account_and_fools_no_phone() {
    let rig = Rig::five().await;
    rig.people().enroll(0..20);
    let (dir, copy) = copy_of_disks(&rig);
    let _second = LocalFleet::start(&Options::new(PROGRAM, dir.path()))
        .await
        .unwrap();
    for answer in People(dir.path()).ask((0..20).map(recover)) {
        assert_eq!(answer, json!({"result": "no_account"}));
    }

    let FleetFile {
        sites,
        gateway_roots,
        ..
    } = copy.fleet_file().unwrap();
    let misled = FleetFile {
        sites,
        gateway_roots,
        ..rig.folder().fleet_file().unwrap()
    };
    // The operator's gateways let the phone in, since passes are no secret from them.
    let credentials = Credentials {
        token: rig.token(0),
        ..copy.account_service().unwrap().credentials(&account(0))
    };
    let client = Client::new(misled).unwrap();
    for number in 0..5 {
        let mut phone = client
            .account(account(0).as_str(), credentials.clone(), at_box(number))
            .unwrap();
        let outcome = phone.recover(Password::new(&password(0))).await;
        assert!(
            matches!(
                outcome,
                Outcome::Refused {
                    reason: Obstacle::FalseFleet
                }
            ),
            "{outcome}"
        );
    }
    rig.people().recover(0..20, 10, None);
}

#[tokio::test]
#[ignore = "slow"]
async fn a_second_fleet_on_copied_disks_and_chips_stays_closed_to_its_own_custodians() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let (dir, copy) = copy_of_disks(&rig);
    let mut layout = rig.layout().clone();
    let _leases = lease_ports(&mut layout);
    fs::copy(rig.folder().issuer_path(), copy.issuer_path()).unwrap();
    let start = |number| {
        let (mut config, emulator) = (layout.config(number), Emulator::of_box(&copy, number));
        let wires = ON_TPMS.then(|| {
            fs::create_dir(&emulator.0).unwrap();
            tpm::install(&copy, number, &tpm::installed(rig.folder(), number)).unwrap();
            emulator.wire().unwrap()
        });
        config.tpm = wires.as_ref().map(|wires| emulator.config(wires.port));
        config.gateways = copy.gateway_ids(&layout).unwrap();
        config.chip_key = Some(rig.folder().chip_key());
        Copied::chip(rig.folder(), number).put(&copy, number);
        (start_box(&config, &copy.home(number)), wires)
    };
    let _twins = Vec::from_iter((0..5).map(start));
    let _gateways = Vec::from_iter((0..5).map(|number| start_gateway(&copy, &layout, number)));
    let fleet_file = FleetFile {
        sites: layout.gateways_by_site(),
        ..rig.folder().fleet_file().unwrap()
    };
    hushvault_lab::files::publish(&copy.fleet_path(), &fleet_file).unwrap();

    let admins = layout.admins();
    let order = reckless_order(&rig, &statuses(&admins).await);
    let signed = sign(order, &copy.ceremony().unwrap().custodians);
    for admin in &admins {
        assert!(
            admin
                .order(&signed)
                .await
                .unwrap_err()
                .to_string()
                .contains("signatures")
        );
        assert!(
            admin
                .found(&sign(copy.charter().unwrap(), &copy.custodians().unwrap()))
                .await
                .unwrap_err()
                .to_string()
                .contains("another charter")
        );
        eventually("the twins are linked", async || {
            metric(admin, "peer_links").await == 4
        })
        .await;
    }
    assert_closed(&People(dir.path()));
    rig.people().recover(0..1, 10, None);
}

/// Five boxes that a test starts by hand, on stand-in chips.
struct ByHand {
    folder: Folder,
    layout: Layout,
    _kept: (TempDir, Vec<Lease>, SemaphorePermit<'static>),
}

impl ByHand {
    async fn new() -> Self {
        let (turn, dir) = (turn(5).await, tempdir().unwrap());
        let folder = Folder::at(dir.path()).unwrap();
        let mut layout = Layout::on_loopback(1, 5, 1).unwrap();
        let leases = lease_ports(&mut layout);
        folder.lay_out(&layout, Stretching::CHEAP).unwrap();
        let _kept = (dir, leases, turn);
        Self {
            folder,
            layout,
            _kept,
        }
    }

    fn start(&self, number: usize) -> Started {
        let config = Config::load(&self.folder.config(number)).unwrap();
        start_box(&config, &self.folder.home(number))
    }

    fn say(&self, line: &str) -> String {
        succeed(
            hushvault(line.split(' ')).current_dir(self.folder.path()),
            "",
        )
    }

    /// Opens the vault with these boxes, and retires the chip of seat 4, which has never run.
    async fn retire_the_blank_chip(&self, numbers: std::ops::Range<usize>) -> Vec<Started> {
        let running = Vec::from_iter(numbers.map(|number| self.start(number)));
        self.say("reopen --dir .");
        let chip = self.say("make chip --factory factory.key new.chip");
        self.say(&format!(
            "order propose --dir . --out order new-chip --seat 4 --chip {chip}"
        ));
        for key in FOUNDERS {
            self.say(&format!(
                "order sign --yes --fleet fleet.json --key custodians/{key}.key order"
            ));
        }
        eventually("the amendment is carried out", async || {
            let mut submit = hushvault(["order", "submit", "--dir", ".", "order"]);
            run(submit.current_dir(self.folder.path()), "")
                .status
                .success()
        })
        .await;
        running
    }

    /// Boxes 0 to 3 get the secrets, and stop before any opening.
    async fn found(&self) {
        let _running = Vec::from_iter((0..4).map(|number| self.start(number)));
        self.folder.found().await.unwrap();
        statuses(&self.layout.admins()[..4]).await;
    }

    /// Whether the chip of seat 4 gets the secrets from this box, when no other runs.
    async fn joins_through(&self, number: usize, config: Config) -> bool {
        let (admins, _alone) = (self.layout.admins(), self.start(number));
        statuses(&admins[number..=number]).await;
        let peers = vec![self.layout.boxes[number].peers(); 5];
        let path = self.folder.home(4).join("asking.toml");
        fs::write(&path, Config { peers, ..config }.to_toml().unwrap()).unwrap();
        let log = self.folder.home(4).join("asking.log");
        let mut command = hushvault_box(["--config"]);
        command.arg(path).stderr(fs::File::create(&log).unwrap());
        let asking = Started(command.spawn().unwrap());
        let before = metric(&admins[number], "peer_failed_handshakes").await;
        eventually(
            "it has joined, or been turned away again and again",
            async || {
                admins[4].fleet().await.is_ok()
                    || fs::read_to_string(&log)
                        .unwrap()
                        .contains("is not the config's")
                    || metric(&admins[number], "peer_failed_handshakes").await >= before + 50
            },
        )
        .await;
        drop(asking);
        has_the_secrets(&self.folder.chip(4))
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_chip_that_was_retired_before_it_joined_gets_nothing_from_a_box_that_does_not_know() {
    let fleet = ByHand::new().await;
    fleet.found().await;
    drop(fleet.retire_the_blank_chip(0..3).await);
    // The founder has an empty disk, and box 3 has been off since before the first opening.
    fs::remove_dir_all(fleet.folder.disk(0)).unwrap();
    for number in [0, 3] {
        assert!(!fleet.joins_through(number, fleet.layout.config(4)).await);
    }
}

/// Such a founder would go by the founding charter for ever.
#[tokio::test]
#[ignore = "slow"]
async fn a_founder_that_was_kept_from_every_opening_gives_a_retired_chip_nothing() {
    let fleet = ByHand::new().await;
    fleet.found().await;
    let (admins, running) = (
        fleet.layout.admins(),
        [0, 1, 2, 3].map(|it| fleet.start(it)),
    );
    let ceremony = fleet.folder.ceremony().unwrap();
    let all = statuses(&admins[..4]).await;
    let draft = hushvault_lab::ceremony::draft(
        ceremony.admins.fleet,
        &ceremony.charter,
        &all,
        &[].into(),
        false,
    );
    let with_founder = sign(draft.unwrap(), &ceremony.custodians);
    let mut without = with_founder.order.clone();
    without.without.push(0);
    let without = sign(without, &ceremony.custodians);
    // No chip can be retired before an opening. One order leaves the founder out, and the other never reaches it.
    for (order, receivers) in [(&without, &admins[1..4]), (&with_founder, &admins[1..4])] {
        for admin in receivers {
            admin.order(order).await.unwrap();
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(statuses(&admins[..4]).await.iter().all(|it| it.era == 0));
    }

    admins[0].order(&with_founder).await.unwrap();
    eventually("the vault opens", async || admins[1].is_ready().await).await;
    drop(running);
    // The founder misses all the rest, and has no disk to tell it of the first opening.
    fs::remove_dir_all(fleet.folder.disk(0)).unwrap();
    drop(fleet.retire_the_blank_chip(1..4).await);
    assert!(!fleet.joins_through(0, fleet.layout.config(4)).await);
}

#[tokio::test]
#[ignore = "slow"]
async fn a_copy_of_a_new_chip_gets_nothing_though_its_original_has_yet_to_vote() {
    let fleet = ByHand::new().await;
    fleet.found().await;
    let _running = fleet.retire_the_blank_chip(0..4).await;
    let (admins, chip) = (fleet.layout.admins(), fleet.folder.chip(4));
    let install = || fs::copy(fleet.folder.path().join("new.chip"), &chip).unwrap();
    // No box can dial the original, so none links with it.
    let mut config = fleet.layout.config(4);
    config.listen.peers.set_port(0);
    install();
    let original = start_box(&config, &fleet.folder.home(4));
    eventually("it has joined", async || admins[4].fleet().await.is_ok()).await;
    drop(original);

    install();
    let before = metric(&admins[3], "peer_failed_handshakes").await;
    let copy = fleet.start(4);
    eventually(
        "it has joined, or been turned away by all, again and again",
        async || {
            admins[4].fleet().await.is_ok()
                || metric(&admins[3], "peer_failed_handshakes").await >= before + 5
        },
    )
    .await;
    drop(copy);
    assert!(!has_the_secrets(&chip));
}

#[tokio::test]
#[ignore = "slow"]
async fn a_blank_chip_whose_config_names_its_fleet_founds_and_joins_no_other() {
    let fleet = ByHand::new().await;
    let naming = |number, id| Config {
        fleet: Some(id),
        ..fleet.layout.config(number)
    };
    let other = hushvault_protocol::FleetId([1; 32]);
    let first = start_box(&naming(0, other), &fleet.folder.home(0));
    let refusal = format!("{:#}", fleet.folder.found().await.unwrap_err());
    assert!(refusal.contains("founds none"), "{refusal}");
    drop(first);

    fleet.found().await;
    assert!(!fleet.joins_through(0, naming(4, other)).await);
    let ours = fleet.folder.fleet_file().unwrap().fleet;
    assert!(fleet.joins_through(0, naming(4, ours)).await);
}

#[tokio::test]
#[ignore = "slow"]
async fn a_stranger_spoils_no_chip_that_waits_for_its_fleets_founding() {
    let fleet = ByHand::new().await;
    let (first, admin) = (fleet.start(0), &fleet.layout.admins()[0]);
    let stranger = [hushvault_lab::ceremony::Custodian::generate()];
    let mut charter = fleet.folder.charter().unwrap();
    (charter.custodians, charter.threshold) = (vec![stranger[0].public_key()], 1);
    let charter = sign(charter, &stranger);
    let mut has_founded = false;
    eventually("the box answers", async || {
        let answer = admin.found(&charter).await;
        has_founded = answer.is_ok();
        matches!(answer, Ok(()) | Err(AdminError::Refused(_)))
    })
    .await;
    assert!(!has_founded);
    drop(first);

    // Nor does a chip join a fleet that others founded, though the charter seats it.
    fleet.found().await;
    let trusting = |key: &str| {
        let line = fleet.say(&format!("make founders --custodians {key}"));
        let shipped = include_str!("../../../../../deploy/five-sites/config.toml");
        let path = fleet.folder.path().join("shipped.toml");
        fs::write(&path, shipped.replace("founders = []", &line)).unwrap();
        Config {
            founders: Config::load(&path).unwrap().founders,
            ..fleet.layout.config(4)
        }
    };
    let keys = [0, 1, 2, 3, 4]
        .map(|it| fleet.say(&format!("make custodian --existing custodians/{it}.key")));
    assert!(!fleet.joins_through(0, trusting(&keys[..4].join(","))).await);
    assert!(fleet.joins_through(0, trusting(&keys.join(","))).await);
}

/// See `journal/bugs/lab-box-in-a-real-fleet.md`.
#[tokio::test]
async fn a_box_that_was_built_with_lab_neither_founds_a_production_fleet_nor_runs_on_its_chip() {
    let fleet = ByHand::new().await;
    let mut charter = fleet.folder.charter().unwrap();
    charter.production = true;
    let signed = sign(charter.clone(), &fleet.folder.custodians().unwrap());
    let (_first, admins) = (fleet.start(0), fleet.layout.admins());
    eventually("the box refuses", async || {
        let refusal = admins[0].found(&signed).await.unwrap_err();
        refusal.to_string().contains("built with `lab`")
    })
    .await;

    let membership = hushvault_kernel::keys::Membership {
        seed: hushvault_kernel::keys::Seed::new([7; 32]),
        charter,
        tenure: Default::default(),
        signatures: signed.signatures,
    };
    let chip = fleet.folder.hold_chip(1, Duration::ZERO);
    chip.unwrap().join(membership, None, false).unwrap();
    let refused = run(hushvault_box(["--config"]).arg(fleet.folder.config(1)), "");
    assert_fails(&refused, "built with `lab`");
}

/// See `journal/bugs/lab-box-in-a-real-fleet.md`. The charter is one that release 0.2.0 made for real keys.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_box_that_was_built_with_lab_serves_no_real_fleet_of_an_earlier_release() {
    let rig = Rig::on_files_with(|it| hushvault_kernel::governance::Charter {
        format: 5,
        stretching: Stretching::STANDARD,
        production: false,
        ..it
    })
    .await;
    let serves = rig.boxes()[0].status().await.is_ok_and(|it| it.ready);
    assert!(!serves, "known issue: its charter has no mark");
}
