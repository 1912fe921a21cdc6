//! One chip on a workbench, with no box around it.

mod drivers;
mod host;
mod keyring;
mod last_write;

use std::path::PathBuf;
use std::sync::Arc;

use hushvault_chip::tpm::evidence::{Answer, Claim, Evidence, Unproven};
use hushvault_chip::tpm::{TpmHandle, extended};
use hushvault_chip::{ChipError, HeldChip};
use hushvault_kernel::hardware::{Chip, Marks, Position, Recall};
use hushvault_kernel::keys::{Membership, Seed};
use hushvault_kernel::releases::{Approvals, DatedApprovals, Measurement, Release};
use hushvault_kernel::tuning::{EARLY_SECONDS, LOGS_IN_FIRST_SYNC};
use hushvault_lab::folder::{Folder, Layout};
use hushvault_lab::local::Lease;
use hushvault_lab::tpm::{Maker, Powered};
use tempfile::TempDir;

use super::*;

const SEED: [u8; 32] = *b"the secret of the bench's fleet.";

/// A release is one byte here: its version.
fn approved(serial: u32, versions: &[u8]) -> DatedApprovals {
    let release = |&it: &u8| Release {
        version: it.into(),
        measurement: extended(Measurement([0; 32]), &[it]),
    };
    let releases = versions.iter().map(release).collect();
    DatedApprovals {
        serial,
        approvals: Approvals {
            least_version: versions[0].into(),
            releases,
        },
    }
}

fn marks(era: u32, index: u64) -> Marks {
    Marks {
        era,
        logs: [Position { term: 1, index }; LOGS],
    }
}

trait OnTpm {
    fn handle(&self) -> &Arc<TpmHandle>;
}

impl OnTpm for HeldChip {
    fn handle(&self) -> &Arc<TpmHandle> {
        self.tpm().unwrap()
    }
}

struct Workbench {
    power: Option<Powered>,
    emulator: Emulator,
    tap: Tap,
    maker: String,
    membership: Membership,
    _lease: Lease,
    dir: TempDir,
}

impl Workbench {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let (folder, layout) = (
            Folder::at(dir.path()).unwrap(),
            Layout::on_loopback(1, 1, 1).unwrap(),
        );
        folder
            .lay_out(&layout, hushvault_protocol::fleet::Stretching::CHEAP)
            .unwrap();
        let charter = folder.charter().unwrap();
        let membership = Membership {
            seed: Seed::new(SEED),
            charter,
            tenure: Default::default(),
            signatures: Vec::new(),
        };
        let (maker, emulator) = (
            Maker::create(&dir.path().join("maker")).unwrap(),
            Emulator(dir.path().join("tpm")),
        );
        maker.make(&emulator).unwrap();
        let lease = emulator.wire().unwrap();
        let (tap, maker) = (Tap::before(lease.port), maker.root().unwrap());
        Self {
            power: None,
            emulator,
            tap,
            maker,
            membership,
            _lease: lease,
            dir,
        }
    }

    fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn power_on(&mut self, release: u8) {
        self.power = None;
        self.power = Some(
            self.emulator
                .power_on(PROGRAM.as_ref(), &[release])
                .unwrap(),
        );
    }

    fn open(&self) -> Result<HeldChip, ChipError> {
        let config = self.emulator.config(self.tap.port);
        HeldChip::on_tpm(&self.file("chip"), &config, &keeper())
    }

    fn boot(&mut self, release: u8) -> Result<HeldChip, ChipError> {
        self.power_on(release);
        self.open()
    }

    /// The power fails with no warning, so the keeper's write goes nowhere.
    fn black_out(&mut self, chip: HeldChip) {
        self.power = None;
        drop(chip);
    }

    fn member(&mut self, releases: &[u8]) -> HeldChip {
        let mut chip = self.boot(releases[0]).unwrap();
        chip.join(self.membership.clone(), Some(approved(0, releases)), false)
            .unwrap();
        chip
    }

    fn evidence(&mut self, release: u8) -> (HeldChip, Evidence) {
        let chip = self.boot(release).unwrap();
        let evidence = chip.handle().evidence().unwrap().clone();
        (chip, evidence)
    }

    /// A whole life. `done` counts the steps that the chip has reported as finished.
    fn live(&mut self, done: &mut usize) -> anyhow::Result<()> {
        let mut step = |()| *done += 1;
        let mut chip = self.boot(1)?;
        step(chip.join(self.membership.clone(), Some(approved(0, &[1])), false)?);
        step(chip.raise(marks(1, 5))?);
        step(chip.handle().anchor().advance()?);
        step(chip.raise(marks(1, 9))?);
        step(chip.handle().anchor().approve(approved(1, &[1, 2]))?);
        drop(chip);
        let mut chip = self.boot(2)?;
        step(chip.handle().anchor().approve(approved(2, &[2]))?);
        step(chip.raise(marks(1, 12))?);
        Ok(())
    }
}

#[test]
fn a_power_cut_before_or_after_any_command_loses_nothing() {
    let cut_in_turn = |first| {
        let mut bench = Workbench::new();
        let unused = fs::read(bench.file("tpm/tpm2-00.permall")).unwrap();
        for cut in (first..).step_by(4) {
            bench.power = None;
            fs::write(bench.file("tpm/tpm2-00.permall"), &unused).unwrap();
            for name in ["chip", "chip.marks"] {
                fs::remove_file(bench.file(name)).ok();
            }
            *bench.tap.traffic() = Traffic {
                cut_after: Some(cut),
                ..Traffic::default()
            };
            let mut done = 0;
            let outcome = bench.live(&mut done);
            if bench.tap.traffic().messages < cut {
                return outcome.map(|()| cut).unwrap();
            }

            *bench.tap.traffic() = Traffic::default();
            let mut chip = bench
                .boot(if done >= 5 { 2 } else { 1 })
                .unwrap_or_else(|it| panic!("cut {cut}: {it}"));
            if done == 0 && chip.membership().is_none() {
                chip.join(bench.membership.clone(), Some(approved(0, &[1])), false)
                    .unwrap();
            }
            assert_eq!(chip.membership().unwrap().seed.expose(), &SEED, "cut {cut}");
            let least = [
                marks(0, 0),
                marks(0, 0),
                marks(1, 5),
                marks(1, 5),
                marks(1, 9),
                marks(1, 9),
                marks(1, 9),
                marks(1, 12),
            ][done];
            let kept =
                chip.marks().era >= least.era && chip.marks().logs[4].index >= least.logs[4].index;
            assert!(kept && chip.recall() != Recall::Lost, "cut {cut}");
            // Whatever amendment the chip has taken in, it has by now carried out.
            let serial = chip.handle().anchor().approved().serial;
            assert!(
                serial as usize >= done.min(6).saturating_sub(4),
                "cut {cut}"
            );
            drop(chip);
            assert_eq!(
                [bench.boot(1).is_ok(), bench.boot(2).is_ok()],
                [serial < 2, serial > 0],
                "cut {cut}"
            );
        }
        unreachable!()
    };
    let cuts = std::thread::scope(|all| {
        [0, 1, 2, 3]
            .map(|it| all.spawn(move || cut_in_turn(it)))
            .map(|it| it.join())
    });
    let cuts = cuts.map(Result::unwrap).into_iter().min().unwrap();
    println!("the power was cut at {cuts} points");
    assert!(cuts > 100);
}

#[test]
fn only_an_approved_release_gets_the_root_and_only_before_its_box_has_started() {
    let mut bench = Workbench::new();
    let chip = bench.member(&[1, 2]);
    assert!(
        !gives_its_root(&bench.emulator),
        "the box has capped the register"
    );
    assert!(
        matches!(bench.open(), Err(ChipError::NotApproved(_))),
        "a second box gets nothing"
    );
    drop(chip);
    for (release, is_approved) in [(1, true), (2, true), (3, false)] {
        bench.power_on(release);
        assert_eq!(gives_its_root(&bench.emulator), is_approved);
        assert_eq!(bench.open().is_ok(), is_approved);
    }

    // Someone who listens on the bus never hears the root.
    bench.power_on(1);
    let root = tool(
        &bench.emulator,
        "nvread 0x1485610 -s 32 -C 0x1485610 -P pcr:sha256:4",
    )
    .stdout;
    assert!(
        root.len() == 32
            && !bench
                .tap
                .traffic()
                .overheard
                .windows(32)
                .any(|bytes| bytes == root)
    );

    // Neither old files nor an old disk's amendments bring a retired release back.
    let old =
        ["chip", "chip.marks"].map(|name| (bench.file(name), fs::read(bench.file(name)).unwrap()));
    bench
        .boot(2)
        .unwrap()
        .handle()
        .anchor()
        .approve(approved(1, &[2]))
        .unwrap();
    old.iter()
        .for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    bench
        .boot(2)
        .unwrap()
        .handle()
        .anchor()
        .approve(approved(0, &[1, 2]))
        .unwrap();
    bench.power_on(1);
    assert!(!gives_its_root(&bench.emulator));
    assert!(matches!(bench.open(), Err(ChipError::NotApproved(_))));
}

#[test]
fn with_no_last_write_marks_can_be_put_back_as_far_as_the_last_advance_and_the_era_not_at_all() {
    let mut bench = Workbench::new();
    let path = bench.file("chip.marks");
    let mut chip = bench.member(&[1]);
    chip.raise(marks(1, 5)).unwrap();
    let before = fs::read(&path).unwrap();
    chip.handle().anchor().advance().unwrap();
    chip.raise(marks(1, 6)).unwrap();
    let since = fs::read(&path).unwrap();
    chip.raise(marks(2, 7)).unwrap();
    bench.black_out(chip);

    fs::write(&path, &since).unwrap();
    let mut chip = bench.boot(1).unwrap();
    assert_eq!(
        (chip.marks(), chip.recall()),
        (marks(2, 6), Recall::Inexact)
    );

    // A start's first rise is an advance. And a loss is remembered, though the file is sound from then on.
    chip.raise(marks(2, 8)).unwrap();
    drop(chip);
    let mut forged = fs::read(&path).unwrap();
    forged.chunks_mut(4096).for_each(|copy| copy[40] ^= 1);
    for file in [forged, before, since, Vec::new()] {
        fs::write(&path, file).unwrap();
        for index in [9, 10] {
            let mut chip = bench.boot(1).unwrap();
            assert_eq!((chip.marks().era, chip.recall()), (2, Recall::Lost));
            chip.raise(marks(2, index)).unwrap();
        }
    }
}

#[test]
fn a_copy_that_was_written_for_an_advance_that_never_came_is_worthless_before_a_box_acknowledges() {
    let mut bench = Workbench::new();
    let path = bench.file("chip.marks");
    let mut chip = bench.member(&[1]);
    chip.raise(marks(1, 5)).unwrap();
    let messages = bench.tap.traffic().messages;
    bench.tap.traffic().cut_after = Some(messages);
    chip.handle().anchor().advance().unwrap_err();
    let ahead = fs::read(&path).unwrap();
    bench.black_out(chip);
    bench.tap.traffic().cut_after = None;

    // This is what the journal does with the first edit of every start.
    let mut chip = bench.boot(1).unwrap();
    chip.raise(marks(1, 9)).unwrap();
    chip.begin_advance()().unwrap();
    bench.black_out(chip);
    fs::write(&path, ahead).unwrap();
    assert_eq!(bench.boot(1).unwrap().recall(), Recall::Lost);
}

/// A host chooses when to ask for an advance, and need not stop when one fails.
#[test]
fn advances_that_fail_leave_no_copy_that_a_later_count_would_revive() {
    let mut bench = Workbench::new();
    let path = bench.file("chip.marks");
    let mut chip = bench.member(&[1]);
    chip.raise(marks(1, 5)).unwrap();
    let messages = bench.tap.traffic().messages;
    bench.tap.traffic().cut_after = Some(messages);
    for _ in 0..5 {
        chip.handle().anchor().advance().unwrap_err();
    }
    let far_ahead = fs::read(&path).unwrap();
    bench.black_out(chip);
    bench.tap.traffic().cut_after = None;
    fs::write(&path, []).unwrap();

    let mut chip = bench.boot(1).unwrap();
    chip.raise(marks(1, 9)).unwrap();
    chip.regain().unwrap();
    (0..3).for_each(|_| chip.begin_advance()().unwrap());
    bench.black_out(chip);
    fs::write(&path, far_ahead).unwrap();
    let chip = bench.boot(1).unwrap();
    assert_eq!(
        chip.recall(),
        Recall::Lost,
        "it believes {:?}",
        chip.marks()
    );
}

#[test]
fn the_tpms_owner_can_spoil_a_chip_but_never_turn_it_back() {
    let mut bench = Workbench::new();
    let identity = bench.evidence(1).1.identity;
    assert_eq!(
        bench.evidence(1).1.identity,
        identity,
        "a blank chip keeps its identity"
    );
    assert_ne!(
        bench.evidence(2).1.identity,
        identity,
        "no other release has its key"
    );
    bench.member(&[1]).raise(marks(3, 5)).unwrap();
    let as_owner = |bench: &mut Workbench, lines: &[&str]| {
        bench.power_on(9);
        lines
            .iter()
            .for_each(|line| drop(stdout_of(tool(&bench.emulator, line))));
    };

    // One copy of the promises is replaced, and the counter is made anew.
    let planted = "nvdefine 0x1485601 -s 192 -a authread|authwrite|no_da";
    as_owner(
        &mut bench,
        &["nvundefine 0x1485601", planted, "nvundefine 0x1485600"],
    );
    let chip = bench.boot(1).unwrap();
    assert_eq!((chip.marks().era, chip.recall()), (3, Recall::Lost));
    drop(chip);

    // The counter becomes an index that can be set to any count.
    as_owner(
        &mut bench,
        &[
            "nvundefine 0x1485600",
            "nvdefine 0x1485600 -s 8 -a ownerread|ownerwrite|no_da",
        ],
    );
    assert!(matches!(
        bench.boot(1),
        Err(ChipError::Disturbed("counter"))
    ));

    as_owner(
        &mut bench,
        &[
            "nvundefine 0x1485600",
            "nvundefine 0x1485601",
            "nvundefine 0x1485602",
        ],
    );
    assert!(matches!(bench.boot(1), Err(ChipError::Cleared(_))));

    // With everything removed it is blank again, but it is not the chip that has the seat.
    as_owner(&mut bench, &["nvundefine 0x1485610"]);
    fs::remove_file(bench.file("chip")).unwrap();
    assert_ne!(bench.evidence(1).1.identity, identity);
}

#[tokio::test]
async fn evidence_holds_only_for_its_own_maker_release_identity_and_tpm() {
    let (mut bench, mut other) = (Workbench::new(), Workbench::new());
    let (makers, approvals) = (vec![bench.maker.clone()], approved(0, &[1]).approvals);
    let (unapproved, (impostor, foreign)) = (bench.evidence(2).1, other.evidence(1));
    let (chip, genuine) = bench.evidence(1);
    let refusal = |evidence: Evidence| evidence.check(&makers, &approvals).err().unwrap();

    assert!(matches!(refusal(foreign.clone()), Unproven::Maker(_)));
    assert!(matches!(refusal(unapproved.clone()), Unproven::Release(_)));
    assert_eq!(
        refusal(Evidence {
            measurement: genuine.measurement,
            ..unapproved
        }),
        Unproven::Quote
    );
    assert_eq!(
        refusal(Evidence {
            identity: foreign.identity,
            ..genuine.clone()
        }),
        Unproven::Quote
    );
    assert_eq!(
        refusal(Evidence {
            witness: foreign.witness,
            ..genuine.clone()
        }),
        Unproven::Quote
    );
    let mut edited = genuine.clone();
    edited.quote.attest[80] ^= 1;
    assert_eq!(refusal(edited), Unproven::Quote);

    // The operator's own emulator quotes whatever they like, under a genuine TPM's certificate.
    let borrowed = Evidence {
        certificates: genuine.certificates.clone(),
        ..foreign
    };
    let pending = borrowed.check(&makers, &approvals).unwrap();
    for asked in [&impostor, &chip] {
        assert!(
            asked
                .handle()
                .answer(pending.challenge.clone(), Claim::Blank)
                .await
                .is_err()
        );
    }

    let [pending, later] = [(); 2].map(|()| genuine.check(&makers, &approvals).unwrap());
    let answer = chip
        .handle()
        .answer(pending.challenge.clone(), Claim::Requesting([1; 32]))
        .await
        .unwrap();
    assert_eq!(
        later.conclude(answer, Claim::Requesting([1; 32])),
        Err(Unproven::Answer)
    );
    assert_eq!(
        pending.conclude(answer, Claim::Requesting([1; 32])),
        Ok(genuine.identity)
    );
    // An answer that is passed on does not fit the connection of whoever passes it on, nor a fleet of theirs.
    for claim in [
        Claim::Requesting([2; 32]),
        Claim::Blank,
        Claim::Founded(hushvault_protocol::FleetId([1; 32])),
    ] {
        assert_eq!(pending.conclude(answer, claim), Err(Unproven::Witness));
    }
}

#[tokio::test]
async fn evidence_is_worthless_once_the_chip_has_joined_a_fleet_of_the_operators() {
    let mut bench = Workbench::new();
    let (mut chip, recorded) = bench.evidence(1);
    // That fleet approves release 9, which gives the identity's key away.
    chip.join(bench.membership.clone(), Some(approved(0, &[1, 9])), false)
        .unwrap();
    let pending = recorded
        .check(&[bench.maker.clone()], &approved(0, &[1]).approvals)
        .unwrap();
    let (challenge, claim) = (|| pending.challenge.clone(), Claim::Requesting([1; 32]));
    assert!(matches!(
        chip.handle().answer(challenge(), claim).await,
        Err(ChipError::NotBlank)
    ));
    let thief = bench.boot(9).unwrap();
    assert!(
        recorded
            .identity
            .signed(b"anything", &thief.sign(b"anything"))
    );

    // The TPM opens a challenge for anyone. Here the approved release asks it to, on the wiped chip.
    stdout_of(tool(&bench.emulator, "clear"));
    fs::remove_file(bench.file("chip")).unwrap();
    let answer = bench
        .boot(1)
        .unwrap()
        .handle()
        .answer(challenge(), claim)
        .await
        .unwrap();
    let with_the_stolen_key = Answer {
        signature: thief.sign(&claim.digest(&answer.opened)),
        ..answer
    };
    for answer in [answer, with_the_stolen_key] {
        assert_eq!(pending.conclude(answer, claim), Err(Unproven::Witness));
    }
}

/// A workbench tells its TPM what it likes about the release, and so could an operator.
#[tokio::test]
async fn a_maker_vouches_for_a_tpm_on_a_workbench_and_an_inspector_only_for_those_inspected() {
    let (mut host, mut bought) = (Workbench::new(), Workbench::new());
    let approvals = approved(0, &[1]).approvals;
    let (chip, evidence) = bought.evidence(1);
    let pending = evidence.check(&[bought.maker.clone()], &approvals).unwrap();
    let answer = chip
        .handle()
        .answer(pending.challenge.clone(), Claim::Blank)
        .await
        .unwrap();
    assert!(pending.conclude(answer, Claim::Blank).is_ok());

    // The commands of `docs/tpm.md`.
    host.power_on(1);
    let key = stdout_of(host.inspect(&host.maker));
    fs::write(host.file("ek.pem"), key).unwrap();
    for line in [
        "req -x509 -newkey ed25519 -nodes -keyout inspectors.key -subj /CN=inspectors -out inspectors.pem",
        "x509 -new -force_pubkey ek.pem -subj /CN=host -CA inspectors.pem -CAkey inspectors.key -out host.pem -extfile /dev/stdin",
    ] {
        succeed(
            Command::new("openssl")
                .args(line.split(' '))
                .current_dir(host.file("")),
            "keyUsage=keyEncipherment",
        );
    }
    let (inspectors, certificate) = (
        [fs::read_to_string(host.file("inspectors.pem")).unwrap()],
        host.file("host.pem"),
    );
    assert!(matches!(
        evidence.check(&inspectors, &approvals),
        Err(Unproven::Maker(_))
    ));
    for (bench, is_inspected) in [(&mut host, true), (&mut bought, false)] {
        bench.power_on(1);
        let mut config = bench.emulator.config(bench.tap.port);
        config.certificate = Some(certificate.clone());
        let chip = match HeldChip::on_tpm(&bench.file("chip"), &config, &keeper()) {
            Err(ChipError::OtherKey) if !is_inspected => continue,
            opened => opened.unwrap(),
        };
        let pending = chip
            .handle()
            .evidence()
            .unwrap()
            .check(&inspectors, &approvals)
            .unwrap();
        let answer = chip
            .handle()
            .answer(pending.challenge.clone(), Claim::Blank)
            .await;
        assert_eq!(
            answer.is_ok_and(|answer| pending.conclude(answer, Claim::Blank).is_ok()),
            is_inspected
        );
    }
}

/// No fix exists: see `journal/bugs/a-tpm-believes-its-host.md`.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_genuine_tpm_outside_a_sound_host_gives_its_owner_nothing() {
    let mut bought = Workbench::new();
    let (mut chip, evidence) = bought.evidence(1);
    let pending = evidence.check(&[bought.maker.clone()], &approved(0, &[1]).approvals);
    let (pending, claim) = (pending.unwrap(), Claim::Requesting([1; 32]));
    let answer = chip.handle().answer(pending.challenge.clone(), claim).await;
    pending.conclude(answer.unwrap(), claim).unwrap();
    chip.join(bought.membership.clone(), Some(approved(0, &[1])), false)
        .unwrap();
    drop(chip);

    // Its owner tells it that the release has booted, and runs none.
    bought.power_on(1);
    let is_kept = !gives_its_root(&bought.emulator);
    assert!(is_kept, "known issue: a TPM believes its host");
}

#[tokio::test]
async fn challenges_from_strangers_neither_wear_a_tpm_nor_lock_it() {
    let mut bench = Workbench::new();
    let (chip, evidence) = bench.evidence(1);
    let pending = evidence
        .check(&[bench.maker.clone()], &approved(0, &[1]).approvals)
        .unwrap();
    let before = fs::read(bench.file("tpm/tpm2-00.permall")).unwrap();
    // This TPM locks after three failed authorizations, and has room for three objects and three sessions.
    for byte in 0..20 {
        let mut challenge = pending.challenge.clone();
        *[&mut challenge.credential, &mut challenge.secret][byte % 2]
            .get_mut(byte)
            .unwrap() ^= 1;
        assert!(chip.handle().answer(challenge, Claim::Blank).await.is_err());
    }
    let answer = chip
        .handle()
        .answer(pending.challenge.clone(), Claim::Blank)
        .await
        .unwrap();
    assert_eq!(
        pending.conclude(answer, Claim::Blank),
        Ok(evidence.identity)
    );
    assert_says(
        &stdout_of(tool(&bench.emulator, "getcap properties-variable")),
        "LOCKOUT_COUNTER: 0x0\n",
    );
    assert!(
        fs::read(bench.file("tpm/tpm2-00.permall")).unwrap() == before,
        "its memory was written"
    );
}

#[tokio::test]
async fn a_tpm_in_lockout_attests_joins_and_keeps_its_marks() {
    let mut bench = Workbench::new();
    bench.power_on(1);
    (LOCK_OUT.iter()).for_each(|line| drop(tool(&bench.emulator, line)));
    let (chip, evidence) = bench.evidence(1);
    let approvals = approved(0, &[1]).approvals;
    let pending = evidence.check(&[bench.maker.clone()], &approvals).unwrap();
    let answer = chip
        .handle()
        .answer(pending.challenge.clone(), Claim::Blank);
    assert_eq!(
        pending.conclude(answer.await.unwrap(), Claim::Blank),
        Ok(evidence.identity)
    );
    drop(chip);
    drop(bench.member(&[1]));
    assert_eq!(bench.boot(1).unwrap().recall(), Recall::Exact);
    assert!(is_in_lockout(&bench.emulator));
}

/// Only a log's first snapshot takes an advance of its own. A later one counts as the service that it stands for.
#[test]
fn ten_years_take_fewer_than_500_000_writes() {
    let total = writes_in_ten_years(LOGS + 1 - LOGS_IN_FIRST_SYNC);
    assert!(total < 500_000, "{total} writes");
}

fn writes_in_ten_years(advances_in_a_start: usize) -> usize {
    let mut bench = Workbench::new();
    let writes = |bench: &Workbench| std::mem::take(&mut bench.tap.traffic().writes);
    let chip = bench.member(&[1]);
    let joining = writes(&bench);
    assert_eq!(
        joining as u64,
        chip.handle().writes(),
        "the metric counts what the tap does"
    );
    drop(chip);
    let mut chip = bench.boot(1).unwrap();
    let first_rise = chip.raise(marks(0, 1)).map(|()| writes(&bench)).unwrap();
    let handle = chip.handle().clone();
    let anchor = handle.anchor();
    let advance = anchor.advance().map(|()| writes(&bench)).unwrap();
    let reopening = chip.raise(marks(1, 1)).map(|()| writes(&bench)).unwrap();
    anchor.approve(approved(1, &[1, 2])).unwrap();
    anchor.approve(approved(2, &[1])).unwrap();
    let upgrade = writes(&bench);
    let keep = || anchor.keep(&Default::default()).map(|()| writes(&bench));
    let (first_keys, keys) = (keep().unwrap(), keep().unwrap());

    let messages = bench.tap.traffic().messages;
    (2..200).for_each(|index| chip.raise(marks(1, index)).unwrap());
    assert_eq!(
        bench.tap.traffic().messages,
        messages,
        "raising the marks does not call the TPM"
    );

    drop((chip, handle));
    let start = first_rise + writes(&bench);

    // Ten restarts and a reopening a day and an upgrade a week. Each log may take an advance of its own for the
    // start that ends in the reopening and for the new era, and two for each of an upgrade's two amendments.
    let (days, period) = (3653, EARLY_SECONDS.start as usize);
    let each_log = LOGS * advance;
    let starts = 10 * start + 9 * advances_in_a_start * advance + each_log;
    // An epoch begins with each upgrade and each month. Log 0 has four steps, and the others one.
    let rotation = 2 * keys + 3 * advance + each_log;
    let total = joining
        + first_keys
        + (days / 7 + days / 28) * rotation
        + days * 86_400 / period * advance
        + days * (starts + reopening + each_log)
        + days / 7 * (upgrade + 4 * each_log);
    println!(
        "joining {joining}, start {start}, advance {advance}, reopening {reopening}, upgrade {upgrade}: {total}"
    );
    total
}
