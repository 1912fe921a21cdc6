mod reopening;

use std::cell::Cell;
use std::rc::Rc;

use super::*;
use crate::base::hardware::{Marks, Position};
use crate::base::{PublicKey, Signature};
use crate::consensus::frames::{Checkpoint, Kind, RaftFrame, Snapshot};
use crate::consensus::journal::{Done, Job, JournalJob, LogCopy};
use crate::consensus::raft::opening::Opening;
use crate::fixtures::{ballot, carried, context, incarnation};
use crate::governance::amendment::{Amendment, CharterCommand, Provision};
use crate::governance::ballot::Ballot;
use crate::governance::order::{Order, OrderId, Signed};
use crate::ledger::Committed;
use crate::ledger::command::Command;
use crate::ledger::history::Tip;
use crate::policy::Policy;
use crate::releases::{Approvals, TpmTerms};
use crate::vault::reopening::Phase;

const NAMED: Position = Position { term: 1, index: 9 };

pub(super) fn start(keys: Arc<Keys>, own: Position, clock: Rc<Cell<Duration>>) -> Start {
    let found = Found {
        checkpoints: Default::default(),
        era_ends: Default::default(),
        salvage: Default::default(),
        recall: Default::default(),
        marks: Marks::default(),
        copies: [own; LOGS],
        committed: Default::default(),
    };
    let ledgers = Ledger::for_each_log(&keys);
    Start {
        keys,
        tenure: Tenure::default(),
        entropy: [0; 32],
        clock: Box::new(move || clock.get()),
        tuning: Tuning::default(),
        found: found.clone(),
        ledgers,
        shelf: Arc::default(),
    }
}

/// Box 0 of three, with a ballot for the named copies.
fn box_with(own: Position, clock: Rc<Cell<Duration>>) -> (Vault<Policy>, Ballot, Found) {
    let cx = context(3);
    let start = start(cx.keys.clone(), own, clock);
    let found = start.found.clone();
    let vault = Vault::new(start, context(3).host);
    (vault, ballot(&cx, [NAMED; LOGS]), found)
}

/// Each sync with a log's first base takes an advance, and the test of a TPM's wear counts on this.
#[test]
fn on_a_tpm_the_logs_of_a_box_that_joins_begin_in_four_syncs_however_far_apart_they_come() {
    assert_eq!(bases_in_each_sync(false), [2, 1, 1, 1]);
}

/// The others may get no leader until it has. The test of a TPM's wear pays for that.
#[test]
fn in_a_reopening_a_box_on_a_tpm_syncs_its_first_log_at_once() {
    assert_eq!(bases_in_each_sync(true), [1; LOGS]);
}

/// The logs that it still follows need an advance about as often as time repays one.
#[test]
fn a_tpms_rest_from_one_log_ends_though_the_others_go_on_advancing() {
    let clock = Rc::<Cell<Duration>>::default();
    let (mut vault, ..) = box_with(Position::GENESIS, clock);
    vault.note_wear(crate::base::tuning::SPARE_ADVANCES + 2);
    let rests = [(); 3].map(|()| {
        vault.cx.situation.now += vault.cx.tuning.rollback * 23 / 25;
        let rests = vault.rests_its_tpm(0);
        vault.note_wear(1);
        rests
    });
    assert_eq!(rests, [true, true, false]);
}

/// See `journal/bugs/rested-tpm-never-returns.md`.
#[test]
fn the_advance_for_a_snapshot_does_not_end_the_return_that_it_is_part_of() {
    let (mut vault, ..) = box_with(Position::GENESIS, Rc::default());
    vault.note_wear(crate::base::tuning::SPARE_ADVANCES + 1);
    vault.cx.situation.now += vault.cx.tuning.rollback;
    assert!(!vault.rests_its_tpm(0));
    vault.note_wear(1);
    for (seconds, rests) in [(10, false), (60, true)] {
        vault.cx.situation.now += Duration::from_secs(seconds);
        assert_eq!(vault.rests_its_tpm(0), rests);
    }
}

/// Files of epoch 0 always open, so the seed is enough to write such a ledger.
#[test]
fn a_ledger_whose_approvals_no_custodian_signed_changes_no_tpm() {
    use crate::releases::{Measurement, Release};
    let (mut vault, ..) = box_with(NAMED, Rc::default());
    let (version, measurement) = (0, Measurement([1; 32]));
    let approvals = Approvals {
        least_version: 0,
        releases: vec![Release {
            version,
            measurement,
        }],
    };
    let mut charter = vault.in_force().charter.clone();
    let pair = ed25519_dalek::SigningKey::from_bytes(&[66; 32]);
    let forger = PublicKey(pair.verifying_key().to_bytes());
    (charter.custodians, charter.threshold) = (vec![forger], 1);
    charter.tpm = Some(TpmTerms {
        makers: Vec::new(),
        approvals: approvals.clone(),
    });
    let order = Amendment {
        fleet: vault.cx.keys.fleet(),
        serial: 1,
        nonce: 0,
        change: Provision::Releases(approvals),
    };
    let signature = Signature(ed25519_dalek::Signer::sign(&pair, &order.digest()).to_bytes());
    let signatures = vec![(forger, signature)];
    let ledger = &mut vault.logs[0].ledger;
    ledger.forge(charter, CharterCommand::Amend(Signed { order, signatures }));
    assert_eq!(vault.in_force().approvals().unwrap().serial, 1);
    vault.tick_keys();
    assert_eq!(vault.approvals(), None);
}

/// Of a box on a TPM, which gets one log's snapshot each minute.
fn bases_in_each_sync(has_an_order: bool) -> Vec<usize> {
    let clock = Rc::<Cell<Duration>>::default();
    let (mut vault, signed, found) = box_with(Position::GENESIS, clock.clone());
    if has_an_order {
        vault.reopener.phase = super::reopening::Phase::Following(Opening::new(signed).into());
    }
    vault.cx.charter.tpm = Some(TpmTerms {
        makers: Vec::new(),
        approvals: Approvals {
            least_version: 0,
            releases: Vec::new(),
        },
    });
    let (leader, me) = (incarnation(1, 0, 0), vault.cx.me);
    let mut bases = Vec::new();
    for log in 0..LOGS as u8 {
        // So the store holds all that it stands on.
        let mut tip = Tip::genesis();
        tip.through.index = 0;
        let snapshot = Snapshot {
            checkpoint: Checkpoint { at: NAMED, tip },
            empty_entries: 0,
            voters: vec![leader.raft_id()],
            outgoing: Vec::new(),
            learners: vec![me.raft_id()],
        };
        let frame = RaftFrame {
            era: 0,
            order: OrderId([0; _]),
            from: leader,
            to: me,
            term: 1,
            at: Position::default(),
            commit: Position::default(),
            backed: true,
            saved: 0,
            kind: Kind::Snapshot(snapshot.into()),
        };
        vault.receive(1, Frame::Log(log, LogFrame::Raft(frame)));
        for _ in 0..60 {
            clock.update(|now| now + Duration::from_secs(1));
            vault.poll();
            for effect in vault.cx.host.take_effects() {
                if let crate::policy::Effect::Journal(JournalJob(Job::Write { edits, .. })) = effect
                {
                    bases.push(edits.iter().filter(|it| it.base.is_some()).count());
                    let result = Ok(Done::Written {
                        segment_bytes: 0,
                        advances: 0,
                    });
                    let found = found.clone();
                    vault.handle(Event::Journal(JournalDone { result, found }));
                }
            }
        }
    }
    bases.retain(|count| *count > 0);
    bases
}

/// A host can keep any frame, and send it on a detour in any seat's name.
fn hear_by_detour(vault: &mut Vault<Policy>, frame: &Wire, from: Seat) {
    vault.handle(Event::Frame(2, frame.clone().detour(from, 0)));
}

/// Otherwise one host could keep any box that has restarted from its seat.
#[test]
fn an_old_request_to_join_that_comes_by_a_detour_does_not_displace_the_boxs_own() {
    let clock = Rc::<Cell<Duration>>::default();
    let (mut vault, ..) = box_with(NAMED, clock.clone());
    let join = Frame::Join(Join {
        incarnation: incarnation(1, 0, 0),
        era: 0,
        fit: [false; LOGS],
    });
    vault.handle(Event::Frame(1, join.encode()));
    let is_heard_at = |vault: &mut Vault<Policy>, millis| {
        clock.set(Duration::from_millis(millis));
        hear_by_detour(vault, &join.encode(), 1);
        vault.joiners.last_heard(1) == Some(clock.get())
    };
    assert!(!is_heard_at(&mut vault, 100));
    assert!(is_heard_at(&mut vault, 5000), "its own link has gone quiet");
    assert!(is_heard_at(&mut vault, 5100));
}

#[test]
fn a_frame_on_a_detour_is_passed_on_only_as_it_comes_from_its_first_box() {
    let (mut vault, ..) = box_with(NAMED, Rc::default());
    vault.handle(Event::Linked(1));
    let frame = Frame::Halted(2).encode().detour(2, 1);
    let sent = [2, 1].map(|sender| {
        vault.cx.host.take_effects();
        vault.handle(Event::Frame(sender, frame.clone()));
        vault.cx.host.take_effects().len()
    });
    assert_eq!(sent, [1, 0]);
}

impl<H: Host> Vault<H> {
    pub(crate) fn first_ledger(&mut self) -> &mut Ledger {
        &mut self.logs[0].ledger
    }
}

fn enact(vault: &mut Vault<Policy>, command: CharterCommand) {
    let command = Committed::assumed(Command::Enact(command.into()));
    (vault.logs[0].ledger).rule_on(command, &mut std::iter::empty(), &vault.cx.keys);
}

const SEAT_1: Tenure = Tenure {
    seat: 1,
    generation: 0,
};

#[test]
fn a_chip_is_admitted_only_on_the_first_claim_that_is_committed_for_it() {
    let (mut vault, ..) = box_with(NAMED, Rc::default());
    let claims = [1, 2].map(|byte| PublicKey([byte; 32]));
    assert_eq!(vault.admit(SEAT_1, claims[0]), Ok(()), "it is the founder");
    vault.enter(1);
    assert_eq!(vault.admit(SEAT_1, claims[0]), Err(Unwelcome::OutOfDate));

    let rulings = |vault: &mut Vault<Policy>| claims.map(|it| vault.admit_by_log(SEAT_1, it));
    let other = Tenure {
        generation: 1,
        ..SEAT_1
    };
    enact(&mut vault, CharterCommand::Claimed(other, claims[1]));
    assert_eq!(vault.logs[0].ledger.claim(other), None, "it holds no seat");
    assert_eq!(rulings(&mut vault), [Err(Unwelcome::NotYet); 2]);
    for claim in claims {
        enact(&mut vault, CharterCommand::Claimed(SEAT_1, claim));
        assert_eq!(rulings(&mut vault), [Ok(()), Err(Unwelcome::NotAwaited)]);
    }
}

#[test]
fn a_stand_in_is_not_awaited_once_it_votes_nor_after_a_reopening_unless_its_seat_changes_hands() {
    let (mut vault, mut signed, _) = box_with(NAMED, Rc::default());
    let claim = PublicKey([1; 32]);
    vault.enter(1);
    enact(&mut vault, CharterCommand::Claimed(SEAT_1, claim));
    assert_eq!(vault.admit_by_log(SEAT_1, claim), Ok(()));
    signed.incarnations = vec![vault.cx.me, incarnation(1, 0, 0)];
    let base = Checkpoint {
        at: NAMED,
        tip: Tip::genesis(),
    };
    let copy = LogCopy {
        base,
        entries: Vec::new(),
    };
    (vault.logs[0].consensus).open(&mut vault.cx, copy, &carried(signed), true);
    assert_eq!(
        vault.admit_by_log(SEAT_1, claim),
        Err(Unwelcome::NotAwaited)
    );

    vault.enter(2);
    assert_eq!(
        vault.admit_by_log(SEAT_1, claim),
        Err(Unwelcome::NotAwaited)
    );
    let (seat, chip) = (1, PublicKey([7; 32]));
    vault.logs[0].ledger.assume_amended(&Amendment {
        fleet: vault.cx.keys.fleet(),
        serial: 1,
        nonce: 0,
        change: Provision::NewChip { seat, chip },
    });
    let new = vault.in_force().tenure(seat);
    enact(&mut vault, CharterCommand::Claimed(new, claim));
    assert_eq!(vault.admit_by_log(new, claim), Ok(()));
}

/// Its links stay up, so a new chip's order would count on its vote.
#[test]
fn a_box_that_halts_says_so_on_every_link_old_or_new() {
    let clock = Rc::<Cell<Duration>>::default();
    let [(mut halted, ..), (mut peer, ..)] = [(); 2].map(|()| box_with(NAMED, clock.clone()));
    halted.cx.me = incarnation(1, 0, 0);
    halted.handle(Event::Linked(0));
    for event in [Event::Failed(std::io::Error::other("")), Event::Linked(0)] {
        link_box_1_and_wait(&mut peer, &clock);
        assert!(peer.seems_to_vote(1));
        halted.handle(event);
        for effect in halted.cx.host.take_effects() {
            if let crate::policy::Effect::Send(0, frame) = effect {
                peer.handle(Event::Frame(1, frame));
            }
        }
        assert!(!peer.seems_to_vote(1));
    }
}

fn link_box_1_and_wait(vault: &mut Vault<Policy>, clock: &Cell<Duration>) {
    vault.handle(Event::Linked(1));
    assert!(!vault.seems_to_vote(1), "it may yet ask to join");
    clock.update(|now| now + Duration::from_secs(2));
    vault.poll();
}

/// Otherwise one host could have every box refuse every new chip, and so keep its own from being retired.
#[test]
fn no_old_frame_on_a_detour_makes_a_box_seem_to_have_no_vote() {
    let join = Frame::Join(Join {
        incarnation: incarnation(1, 0, 0),
        era: 0,
        fit: [false; LOGS],
    });
    let votes = [join, Frame::Halted(1)].map(|frame| {
        let clock = Rc::<Cell<Duration>>::default();
        let (mut vault, ..) = box_with(NAMED, clock.clone());
        link_box_1_and_wait(&mut vault, &clock);
        hear_by_detour(&mut vault, &frame.encode(), 1);
        let after_the_detour = vault.seems_to_vote(1);
        vault.handle(Event::Frame(1, frame.encode()));
        (after_the_detour, vault.seems_to_vote(1))
    });
    assert_eq!(votes, [(true, false); 2]);
}

fn founded(amend: impl FnOnce(&mut crate::governance::Charter)) -> Vault<Policy> {
    let (mut vault, ..) = box_with(NAMED, Rc::default());
    let mut charter = vault.cx.charter.clone();
    amend(&mut charter);
    vault.cx.keys = Arc::new(crate::governance::keys::Keys::new(
        &crate::governance::keys::Membership {
            seed: crate::governance::keys::Seed::new([0; 32]),
            charter,
            tenure: Tenure::default(),
            signatures: Vec::new(),
        },
    ));
    [vault.logs[0].ledger, ..] = Ledger::for_each_log(&vault.cx.keys);
    vault
}

/// See `journal/bugs/former-custodians-approve-a-release.md`.
#[test]
fn custodians_who_have_left_office_approve_no_release() {
    use crate::releases::{Measurement, Release, SignedApprovals};
    let [founder, heir] = [1, 66].map(|it| ed25519_dalek::SigningKey::from_bytes(&[it; 32]));
    let [founders, heirs] = [&founder, &heir].map(|it| PublicKey(it.verifying_key().to_bytes()));
    let mut vault = founded(|it| (it.custodians, it.threshold) = (vec![founders], 1));
    let fleet = vault.cx.keys.fleet();
    let amendment = |serial, change| Amendment {
        fleet,
        serial,
        nonce: 0,
        change,
    };
    assert_eq!(vault.in_force().charter.custodians, [founders]);
    let succession = Provision::Custodians {
        custodians: vec![heirs],
        threshold: 1,
    };
    (vault.logs[0].ledger).assume_amended(&amendment(1, succession));
    assert_eq!(vault.in_force().charter.custodians, [heirs]);

    let releases = vec![Release {
        version: 0,
        measurement: Measurement([1; 32]),
    }];
    let approvals = Approvals {
        least_version: 0,
        releases,
    };
    let order = amendment(2, Provision::Releases(approvals));
    let signature = Signature(ed25519_dalek::Signer::sign(&founder, &order.digest()).to_bytes());
    let signatures = vec![(founders, signature)];
    let signed = SignedApprovals::among([Signed { order, signatures }].iter()).unwrap();
    vault.hear_key_frame(1, crate::consensus::frames::KeyFrame::Approvals(signed));
    vault.tick_keys();
    assert_eq!(vault.approvals(), None);
}

/// See `journal/bugs/blank-chip-is-admitted-late.md`.
#[test]
fn a_blank_chip_that_loses_its_seat_during_its_hello_is_not_admitted() {
    for is_replaced in [true, false] {
        let mut vault = founded(|charter| {
            charter.seats.push(charter.seats[1]);
            for (holder, byte) in charter.seats.iter_mut().zip(11..) {
                holder.chip = PublicKey([byte; 32]);
            }
        });
        let claim = PublicKey([1; 32]);
        vault.enter(1);
        enact(&mut vault, CharterCommand::Claimed(SEAT_1, claim));
        let mut target = vault.in_force().target.clone();
        let old = std::mem::replace(&mut target.0[1].as_mut().unwrap().chip, PublicKey([7; 32]));
        target.0[1].take_if(|_| !is_replaced);
        vault.logs[0].ledger.assume_amended(&Amendment {
            fleet: vault.cx.keys.fleet(),
            serial: 1,
            nonce: 0,
            change: Provision::Seats(target),
        });
        // The platform checks this as the hello begins, and only the serial as it ends.
        assert_eq!(vault.in_force().tenure_of(&old), Some(SEAT_1));
        assert_eq!(vault.admit_by_log(SEAT_1, claim), Ok(()));
        let (after, seat) = (vault.in_force().decisions, 1);
        let loss = match is_replaced {
            true => CharterCommand::HandedOver { after, seat },
            false => CharterCommand::StepBegun { after, seat },
        };
        enact(&mut vault, loss);
        assert_eq!(vault.in_force().is_retired(SEAT_1), is_replaced);
        assert_eq!(vault.in_force().serial(), 1);
        assert_eq!(vault.admit_by_log(SEAT_1, claim), Err(Unwelcome::Retired));
    }
}

/// See `journal/bugs/detours-speak-for-any-seat.md`.
#[test]
fn an_acceptance_that_is_sent_on_in_another_seats_name_counts_for_no_other_seat() {
    let (mut vault, ballot, _) = box_with(NAMED, Rc::default());
    vault.reopener.phase = Phase::Following(Opening::new(ballot.clone()).into());
    let signature = |seat| Signature([seat; 64]);
    for (seat, from) in [(2, 2), (1, 2), (1, 0), (1, 9), (1, 1)] {
        let support = crate::consensus::frames::Support {
            ballot: ballot.clone(),
            seat,
            acceptance: Some(signature(seat)),
            voters: Default::default(),
        };
        let frame = Frame::Support(support.into()).encode().0;
        vault.receive(1, Frame::Detour { from, to: 0, frame });
    }
    let Phase::Following(opening) = vault.reopener.phase else {
        panic!("it has left the ballot")
    };
    assert_eq!(
        opening.accepted,
        [1, 2].map(|it| (it, signature(it))).into()
    );
}
