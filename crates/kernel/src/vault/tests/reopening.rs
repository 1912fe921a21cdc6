//! One box's part in a reopening. The test speaks for its two peers and its journal.

use super::*;
use crate::base::hardware::Recall;
use crate::consensus::frames::{Stance, Support};
use crate::fixtures::order;
use crate::governance::ballot::Warrant;
use crate::governance::order::{Order, OrderError, SignedOrder};
use crate::governance::permit::Permit;
use crate::vault::canvass::{Canvass, draft};

const OLDER: Position = Position { index: 5, ..NAMED };

fn stance(seat: Seat, era: u32, is_promised: bool) -> Stance {
    Stance {
        incarnation: incarnation(seat, 0, 0),
        era,
        is_promised,
        has_served: true,
        marks: [OLDER; LOGS],
        recall: Recall::Exact,
        copies: [NAMED; LOGS],
    }
}

fn support(ballot: &Ballot, seat: Seat) -> Frame {
    let support = Support {
        ballot: ballot.clone(),
        seat,
        acceptance: Some(Signature([0; 64])),
        voters: Default::default(),
    };
    Frame::Support(support.into())
}

fn tpm_terms() -> TpmTerms {
    TpmTerms {
        makers: Vec::new(),
        approvals: Approvals {
            least_version: 0,
            releases: Vec::new(),
        },
    }
}

struct Scene {
    vault: Vault<Policy>,
    ballot: Ballot,
    found: Found,
    clock: Rc<Cell<Duration>>,
}

impl Scene {
    fn new(own: Position) -> Self {
        let clock = Rc::<Cell<Duration>>::default();
        let (vault, mut ballot, found) = box_with(own, clock.clone());
        ballot.incarnations[0] = vault.cx.me;
        if let Warrant::Order(signed) = &mut ballot.warrant {
            signed.order.incarnations[0] = vault.cx.me;
        }
        Self {
            vault,
            ballot,
            found,
            clock,
        }
    }

    /// It has served, and box 2 is in a later era.
    fn hear_a_stranded_box(&mut self) {
        self.vault.reopener.has_served = true;
        let join = Join {
            incarnation: incarnation(2, 0, 0),
            era: 1,
            fit: [false; LOGS],
        };
        self.vault.receive(2, Frame::Join(join));
    }

    /// The jobs that it asks for in 0.8 s. Its chip promises, and refuses every ballot.
    fn jobs(&mut self) -> Vec<Job> {
        let mut jobs = Vec::new();
        for _ in 0..40 {
            self.clock.update(|now| now + self.vault.cx.ticks(1));
            self.vault.poll();
            for effect in self.vault.cx.host.take_effects() {
                let crate::policy::Effect::Journal(JournalJob(job)) = effect else {
                    continue;
                };
                let result = Ok(match &job {
                    Job::Promise(era) => Done::Promised(Some(*era)),
                    Job::Accept(it) => Done::Accepted(it.era, Err(OrderError::MarkAhead(1))),
                    &Job::Read { log, at } => Done::Read {
                        log,
                        at,
                        copy: None,
                    },
                    _ => Done::Written {
                        segment_bytes: 0,
                        advances: 0,
                    },
                });
                let found = self.found.clone();
                (self.vault).handle(Event::Journal(JournalDone { result, found }));
                jobs.push(job);
            }
        }
        jobs
    }

    /// It has promised era 1, and is sent these ballots.
    fn jobs_for(&mut self, ballots: &[Ballot]) -> Vec<Job> {
        self.vault.promised(1);
        (ballots.iter()).for_each(|it| self.vault.receive(1, support(it, 1)));
        self.jobs()
    }
}

/// It may be the only box with the named copy. An older one may hold a key that the freshest box has lost to damage.
#[test]
fn a_box_reads_the_named_copy_or_its_older_one_though_its_own_chip_refused_the_ballot() {
    for (own, expected) in [(Position { index: 12, ..NAMED }, NAMED), (OLDER, OLDER)] {
        let mut scene = Scene::new(own);
        let jobs = scene.jobs_for(&[scene.ballot.clone()]);
        let is_read = |job: &&Job| matches!(job, Job::Read { at, .. } if *at == expected);
        assert_eq!(jobs.iter().filter(is_read).count(), LOGS);
    }
}

/// To open again would forget the votes of this era.
#[test]
fn a_box_follows_only_the_first_ballot_that_names_it() {
    let mut scene = Scene::new(NAMED);
    let mut ballots = [(); 4].map(|()| scene.ballot.clone());
    ballots[0].incarnations[0] = incarnation(0, 0, 1);
    ballots[1].era = 2;
    ballots[3].copies = [OLDER; LOGS];
    let jobs = scene.jobs_for(&ballots);
    assert!(matches!(&jobs[0], Job::Accept(it) if **it == ballots[2]));
    assert_eq!(jobs.len(), 1 + LOGS);
}

#[test]
fn only_a_box_that_has_served_accepts_a_ballot_with_no_order() {
    for has_served in [false, true] {
        let mut scene = Scene::new(NAMED);
        scene.vault.reopener.has_served = has_served;
        scene.ballot.warrant = Warrant::Served;
        let jobs = scene.jobs_for(&[scene.ballot.clone()]);
        assert_eq!(
            jobs.iter().any(|it| matches!(it, Job::Accept(_))),
            has_served
        );
    }
}

#[test]
fn a_box_acts_on_no_order_that_was_drafted_before_all_started_or_it_last_served() {
    let acts = |change: fn(&mut Scene, &mut SignedOrder)| {
        let mut scene = Scene::new(NAMED);
        let mut signed = scene.ballot.warrant.order().unwrap().clone();
        change(&mut scene, &mut signed);
        scene.ballot.warrant = Warrant::Order(signed.into());
        !scene.jobs_for(&[scene.ballot.clone()]).is_empty()
    };
    assert!(acts(
        |scene, _| scene.vault.reopener.served_through = [NAMED; LOGS]
    ));
    assert!(!acts(
        |scene, _| scene.vault.reopener.served_through[3] = Position { index: 10, ..NAMED }
    ));
    assert!(!acts(
        |_, it| it.order.incarnations = [0, 1, 2].map(|seat| incarnation(seat, 0, 1)).into()
    ));
    assert!(!acts(|_, it| it.order.incarnations.clear()));
    assert!(!acts(|_, it| it.order.without.push(0)));
}

#[test]
fn a_box_drafts_no_ballot_under_an_order_that_does_not_name_it() {
    for is_named in [false, true] {
        let mut scene = Scene::new(NAMED);
        let mut signed = scene.ballot.warrant.order().unwrap().clone();
        // Box 1 alone is then most of those named, so a ballot with two substitutes would carry.
        signed.order.incarnations.truncate(2);
        if !is_named {
            signed.order.incarnations.remove(0);
        }
        scene.vault.cx.charter.tpm = Some(tpm_terms());
        scene.vault.hold(signed);
        scene.vault.promised(3);
        for seat in [1, 2] {
            (scene.vault).receive(seat, Frame::Stance(stance(seat, 3, true).into()));
        }
        let drafts = scene.jobs().iter().any(|it| matches!(it, Job::Accept(_)));
        assert_eq!(drafts, is_named);
    }
}

/// See `journal/bugs/renewal-returns-to-an-abandoned-history.md`.
#[test]
fn with_no_order_a_box_neither_drafts_nor_accepts_a_copy_of_an_era_that_it_had_no_part_in() {
    let later = [Position {
        term: 3 << 32,
        index: 20,
    }; LOGS];
    let accepted = |jobs: Vec<Job>| {
        jobs.into_iter().find_map(|job| match job {
            Job::Accept(ballot) => Some(ballot.copies),
            _ => None,
        })
    };
    for (had_a_part, drafts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scene = Scene::new(NAMED);
        scene.vault.reopener.has_served = true;
        scene.vault.enter(1);
        scene.vault.enter(if had_a_part { 3 } else { 2 });
        scene.vault.promised(6);
        if drafts {
            let returning = Stance {
                marks: later,
                copies: later,
                ..stance(2, 6, true)
            };
            (scene.vault).receive(1, Frame::Stance(stance(1, 6, true).into()));
            scene.vault.receive(2, Frame::Stance(returning.into()));
        } else {
            (scene.ballot.era, scene.ballot.warrant, scene.ballot.copies) =
                (6, Warrant::Served, later);
            scene.vault.receive(2, support(&scene.ballot, 2));
        }
        let expected = had_a_part
            .then_some(later)
            .or(drafts.then_some([NAMED; LOGS]));
        assert_eq!(accepted(scene.jobs()), expected);
    }
}

#[test]
fn a_box_of_a_rival_opening_does_not_keep_the_others_from_a_ballot() {
    let mut scene = Scene::new(NAMED);
    scene.vault.reopener.has_served = true;
    scene.vault.promised(6);
    let rival = [Position {
        term: 1 << 30,
        index: 20,
    }; LOGS];
    let returning = Stance {
        marks: rival,
        copies: rival,
        ..stance(2, 6, true)
    };
    (scene.vault).receive(1, Frame::Stance(stance(1, 6, true).into()));
    scene.vault.receive(2, Frame::Stance(returning.into()));
    assert!(matches!(&scene.jobs()[..], [Job::Accept(it), ..] if it.copies == [NAMED; LOGS]));
}

/// See `journal/bugs/abandoned-boxes-pass-for-ready.md`.
#[test]
fn a_box_takes_nothing_from_another_opening_of_its_era_and_halts_if_that_has_a_majority() {
    use crate::consensus::frames::{Kind, RaftFrame};
    let mut vault = Scene::new(NAMED).vault;
    for (opening, backed, after_s, halts) in [
        (1, true, 0, false),
        (2, true, 0, false),
        (2, false, 1, false),
        (2, true, 0, true),
    ] {
        vault.cx.now += std::time::Duration::from_secs(after_s);
        let frame = RaftFrame {
            era: 1,
            order: OrderId([opening; _]),
            from: incarnation(opening, 0, 0),
            to: vault.cx.me,
            term: 1 << 32 | u64::from(opening),
            at: Position::default(),
            commit: Position::default(),
            backed,
            saved: 0,
            kind: Kind::Heartbeat,
        };
        vault.receive(opening, Frame::Log(0, LogFrame::Raft(frame)));
        assert_eq!(vault.logs[0].consensus.view().leader, Some(1));
        assert_eq!(vault.has_halted(), halts);
    }
}

/// See `journal/bugs/abandoned-marks-never-fall.md`.
#[test]
fn a_box_follows_no_leader_whose_opening_is_below_its_marks_and_asks_for_a_new_chip() {
    use crate::consensus::frames::{Kind, RaftFrame};
    let abandoned = [Position {
        term: 1 << 32 | 1 << 30,
        index: 20,
    }; LOGS];
    for is_emptied in [false, true] {
        let mut scene = Scene::new(Position::GENESIS);
        let vault = &mut scene.vault;
        vault.journal.found.marks.logs = abandoned;
        if !is_emptied {
            vault.journal.found.copies = abandoned;
        }
        let frame = RaftFrame {
            era: 1,
            order: OrderId([1; _]),
            from: incarnation(1, 0, 0),
            to: vault.cx.me,
            term: 1 << 32 | 1,
            at: Position::default(),
            commit: Position::default(),
            backed: true,
            saved: 0,
            kind: Kind::Heartbeat,
        };
        vault.receive(1, Frame::Log(0, LogFrame::Raft(frame)));
        assert_eq!(vault.logs[0].consensus.view().leader, None);
        assert!(vault.status().halted.unwrap().contains("a new chip"));
        assert!(
            scene.jobs().is_empty(),
            "a new era could revive that history"
        );
    }
}

/// See `journal/bugs/second-signing.md`.
#[test]
fn substitutes_count_only_on_tpms_beside_most_of_those_named_and_on_the_copies_that_were_shown() {
    let cx = context(5);
    let mut signed = order(&cx, [OLDER; LOGS]);
    signed.order.incarnations.truncate(3);
    let mut on_tpms = cx.charter.clone();
    on_tpms.tpm = Some(tpm_terms());
    let carries_in = |charter, copy, starts: &[u8]| {
        let warrant = Warrant::Order(signed.clone().into());
        let acceptors = (0..)
            .zip(starts)
            .map(|(seat, it)| incarnation(seat, 0, *it));
        Ballot {
            warrant,
            ..ballot(&cx, [copy, OLDER, OLDER, OLDER, OLDER])
        }
        .is_carried_by(charter, |_| true, acceptors)
    };
    assert!(carries_in(&cx.charter, OLDER, &[0, 0, 0]));
    assert!(!carries_in(&cx.charter, OLDER, &[0, 0, 1, 1, 1]));
    let carries = |copy, starts| carries_in(&on_tpms, copy, starts);
    assert!(carries(NAMED, &[0, 0, 0]) && carries(OLDER, &[0, 0, 1]));
    assert!(!carries(NAMED, &[0, 0, 1]), "the vault may have gone on");
    assert!(!carries(OLDER, &[0, 1, 1, 1, 1]), "so could the other two");
    assert!(!carries(OLDER, &[0, 0]));
}

#[test]
fn a_box_that_has_accepted_a_substitute_takes_no_other_in_that_seat_under_that_order() {
    let mut scene = Scene::new(NAMED);
    for (era, (start, accepts)) in
        (1..).zip([(0, true), (1, true), (2, false), (0, false), (1, true)])
    {
        (scene.ballot.era, scene.ballot.incarnations[2]) = (era, incarnation(2, 0, start));
        scene.vault.promised(era);
        let jobs = scene.jobs_for(&[scene.ballot.clone()]);
        assert_eq!(jobs.iter().any(|it| matches!(it, Job::Accept(_))), accepts);
        scene.vault.accepted(era, Ok(Signature([0; 64])));
    }
    (scene.ballot.era, scene.ballot.incarnations[2]) = (6, incarnation(2, 0, 2));
    if let Warrant::Order(anew) = &mut scene.ballot.warrant {
        anew.order.incarnations = scene.ballot.incarnations.clone();
    }
    scene.vault.promised(6);
    let jobs = scene.jobs_for(&[scene.ballot.clone()]);
    assert!(
        matches!(jobs[..], [Job::Accept(_), ..]),
        "it is another order"
    );
}

#[test]
fn release_0_2_0_reads_all_of_an_order_and_so_checks_the_same_signatures() {
    use crate::governance::order::{EraProof, Reopening, Roster};
    type Terms = (hushvault_protocol::FleetId, u32, EraProof, [Position; LOGS]);
    type Released = (
        Terms,
        Vec<Seat>,
        bool,
        Option<Roster>,
        Vec<Signed<Amendment>>,
    );

    let cx = context(3);
    let mut order = order(&cx, [NAMED; LOGS]).order;
    let mut digests = BTreeSet::new();
    for count in [3, 1, 0] {
        order.incarnations.truncate(count);
        let bytes = crate::encode(&order);
        let released: Released = postcard::from_bytes(&bytes).unwrap();
        assert_eq!(crate::encode(&released), bytes);
        let founding = cx.keys.founding();
        assert_eq!(founding.after(None, &released.4), founding.charter);
        assert_eq!(postcard::from_bytes::<Reopening>(&bytes).unwrap(), order);
        assert!(digests.insert(order.digest()));
    }
}

#[test]
fn a_chip_promises_only_while_a_majority_are_willing() {
    let mut scene = Scene::new(NAMED);
    let promises = |scene: &mut Scene, from, stance: Stance| {
        scene.hear_a_stranded_box();
        hear_by_detour(
            &mut scene.vault,
            &Frame::Stance(stance.into()).encode(),
            from,
        );
        matches!(scene.jobs()[..], [Job::Promise(2)])
    };
    (scene.vault).receive(1, Frame::Stance(stance(1, 2, false).into()));
    scene.clock.set(Duration::from_secs(60));
    assert!(
        !promises(&mut scene, 1, stance(1, 1, false)),
        "that is an old era"
    );
    assert!(
        !promises(&mut scene, 1, stance(0, 2, false)),
        "that is its own word, sent back"
    );
    assert!(!promises(&mut scene, 0, stance(0, 2, false)), "so is that");
    assert!(promises(&mut scene, 1, stance(1, 2, false)));
}

/// See `journal/bugs/retired-chip-hides-a-promise.md`.
#[test]
fn a_retired_chip_that_still_runs_does_not_hide_the_promise_of_its_successor() {
    let (cx, retired) = (context(3), stance(1, 5, false));
    let successor = Stance {
        incarnation: incarnation(1, 1, 0),
        ..stance(1, 4, true)
    };
    for stances in [[&retired, &successor], [&successor, &retired]] {
        let mut canvass = Canvass::default();
        for stance in stances {
            canvass.heard(&cx, stance.clone());
        }
        let heard = canvass.of(&cx, 1).map(|it| it.incarnation);
        assert_eq!(heard, Some(successor.incarnation));
    }
}

#[test]
fn two_orders_that_are_offered_in_turn_end_no_ballot_once_both_are_known() {
    let mut scene = Scene::new(NAMED);
    let first = scene.ballot.warrant.order().unwrap().clone();
    let mut second = first.clone();
    second.order.incarnations.pop();
    for era in 1..=2 {
        scene.vault.promised(era);
        for signed in [&first, &second] {
            scene.vault.hold(signed.clone());
        }
        (scene.vault).receive(1, Frame::Stance(stance(1, era + 1, false).into()));
        let gives_up = scene.jobs().iter().any(|it| matches!(it, Job::Promise(_)));
        assert_eq!(gives_up, era == 1);
    }
}

#[test]
fn a_box_with_no_reason_promises_nothing_whatever_its_peers_do() {
    let mut scene = Scene::new(NAMED);
    (1..3)
        .for_each(|seat| (scene.vault).receive(seat, Frame::Stance(stance(seat, 1, true).into())));
    assert!(scene.jobs().is_empty());
}

#[test]
fn a_lean_ballot_does_without_a_tail_that_a_majority_can_spare_unless_the_custodians_saw_it() {
    let cx = context(3);
    let mut stances = [0, 1, 2].map(|seat| stance(seat, 1, true));
    let tail = Position { index: 12, ..NAMED };
    (stances[0].copies[3], stances[0].marks[3]) = (tail, tail);
    (stances[1].copies[3], stances[2].marks[3]) = (OLDER, NAMED);
    let copy = |warrant, lean| {
        let ballot = draft(&cx.charter, 1, warrant, &stances.each_ref(), lean);
        ballot.map(|it| it.copies[3])
    };
    assert_eq!(copy(Warrant::Served, false), Some(tail));
    assert_eq!(copy(Warrant::Served, true), Some(NAMED));
    let seen = |end| {
        let mut copies = [OLDER; LOGS];
        copies[3] = end;
        Warrant::Order(order(&cx, copies).into())
    };
    assert_eq!(copy(seen(tail), true), Some(tail));
    assert_eq!(copy(seen(Position { index: 13, ..NAMED }), true), None);
}

#[test]
fn chips_of_one_opening_of_an_era_accept_no_copy_of_another() {
    let mut stances = [0, 1, 2].map(|seat| stance(seat, 1, true));
    let abandoned = Position {
        term: 1 << 30,
        index: 12,
    };
    (stances[2].marks, stances[2].copies) = ([abandoned; LOGS], [abandoned; LOGS]);
    let ballot = draft(
        &context(3).charter,
        1,
        Warrant::Served,
        &stances.each_ref(),
        false,
    );
    assert_eq!(ballot.map(|it| it.copies), None);
}

fn signed_by_custodian_9(
    mut signed: SignedOrder,
    in_force: &mut crate::amendment::InForce,
) -> Warrant {
    use ed25519_dalek::{Signer, SigningKey};

    let key = SigningKey::from_bytes(&[9; 32]);
    let public = PublicKey(key.verifying_key().to_bytes());
    in_force.charter.custodians = vec![public];
    signed.signatures = vec![(
        public,
        Signature(key.sign(&signed.order.digest()).to_bytes()),
    )];
    Warrant::Order(signed.into())
}

#[test]
fn an_opener_takes_an_order_until_every_log_has_begun_an_era_since_and_never_for_older_copies() {
    let cx = context(3);
    let mut in_force = cx.keys.founding().clone();
    let mut ballot = ballot(&cx, [NAMED; LOGS]);
    let check = |it: &Ballot, in_force: &_| it.check_warrant(3, in_force, &cx.keys.roster_key());
    assert_eq!(
        check(&ballot, &in_force),
        Err(OrderError::TooFewSignatures(1))
    );
    ballot.warrant = signed_by_custodian_9(order(&cx, [NAMED; LOGS]), &mut in_force);
    let begun = Position {
        term: 1 << 32,
        index: 10,
    };
    (ballot.era, ballot.copies) = (7, [begun; LOGS]);
    assert_eq!(check(&ballot, &in_force), Err(OrderError::Spent));
    ballot.copies[0] = NAMED;
    assert_eq!(check(&ballot, &in_force), Ok(()));
    ballot.copies[0] = OLDER;
    assert_eq!(check(&ballot, &in_force), Err(OrderError::TooOld));
}

#[test]
fn an_order_that_gives_up_exactness_lapses_once_every_log_has_outgrown_it() {
    let mut order = order(&context(3), [OLDER; LOGS]).order;
    assert_eq!(order.allows(1, &[NAMED; LOGS]), Ok(()));
    order.inexact = true;
    let mut copies = [NAMED; LOGS];
    assert_eq!(order.allows(1, &copies), Err(OrderError::Spent));
    copies[2] = OLDER;
    assert_eq!(order.allows(1, &copies), Ok(()));
}

#[test]
fn the_standing_permit_opens_three_times_in_a_row_and_only_by_the_copys_own_charter() {
    let mut cx = context(3);
    let mut ballot = ballot(&cx, [NAMED; LOGS]);
    ballot.warrant = Warrant::StandingPermit;
    assert!(!ballot.warrant.is_inexact());
    let mut in_force = cx.keys.founding().clone();
    let permit = |granted| Amendment {
        fleet: cx.keys.fleet(),
        serial: 1,
        nonce: 0,
        change: Provision::StandingPermit { granted },
    };
    assert_eq!(
        in_force.preview(&permit(true)),
        Err(OrderError::PermitNeedsTpms)
    );

    let opens = |in_force: &mut crate::amendment::InForce| {
        let is_good = ballot
            .check_warrant(0, in_force, &cx.keys.roster_key())
            .is_ok();
        is_good
            .then(|| in_force.apply(&ballot.record(0).unwrap()))
            .is_some()
    };
    assert!(!opens(&mut in_force));
    in_force.permit = Permit {
        is_granted: true,
        ..Permit::default()
    };
    assert!(
        !in_force.allows(&CharterCommand::PermitRested(1)),
        "rests are not saved up"
    );
    assert_eq!(
        [(); 4].map(|()| opens(&mut in_force)),
        [true, true, true, false]
    );
    let rested = CharterCommand::PermitRested(1);
    assert!(in_force.allows(&rested));
    in_force.apply(&rested);
    assert!(
        !in_force.allows(&rested),
        "two leaders may have seen the same rest"
    );
    assert_eq!([(); 2].map(|()| opens(&mut in_force)), [true, false]);

    let [ledger, ..] = Ledger::for_each_log(&cx.keys);
    let mut log = Replica::new(&mut cx, 1, ledger, &Default::default());
    let mut is_due = |hours: u64, permit| {
        cx.now = Duration::from_secs(hours * 3600);
        log.rest_of(&cx, permit).is_some()
    };
    let used = |uses| Permit {
        uses,
        ..Permit::default()
    };
    let seen = [(9, 0), (10, 1), (17, 1), (18, 1), (19, 2), (26, 2), (27, 2)];
    let due = seen.map(|(hours, uses)| is_due(hours, used(uses)));
    assert_eq!(due, [false, false, false, true, false, false, true]);
}

/// See `journal/bugs/permit-is-spent-early.md`.
#[test]
fn a_voter_that_is_silent_for_six_seconds_beside_a_restart_costs_no_use_of_the_permit() {
    let begins_an_era = |granted, rounds| {
        let mut scene = Scene::new(NAMED);
        let vault = &mut scene.vault;
        let order = Amendment {
            fleet: vault.cx.keys.fleet(),
            serial: 1,
            nonce: 0,
            change: Provision::StandingPermit { granted },
        };
        let (charter, signatures) = (vault.cx.charter.clone(), Vec::new());
        (vault.logs[0].ledger).forge(charter, CharterCommand::Amend(Signed { order, signatures }));
        let base = Checkpoint {
            at: NAMED,
            tip: Tip::genesis(),
        };
        let entries = Vec::new();
        vault.copy_read(0, NAMED, Some(LogCopy { base, entries }.into()));
        vault.reopener.has_served = true;
        (0..rounds).any(|_| {
            let restarted = Stance {
                has_served: false,
                ..stance(2, 1, false)
            };
            scene.vault.receive(2, Frame::Stance(restarted.into()));
            scene.jobs().iter().any(|it| matches!(it, Job::Promise(_)))
        })
    };
    assert!(!begins_an_era(false, 30) && !begins_an_era(true, 8));
    assert!(begins_an_era(true, 30), "box 1 may be dead");
}

/// See `journal/bugs/second-signing.md`. One ballot opened all logs but the first, and the next all but the fourth.
#[test]
#[should_panic(expected = "known issue")]
fn an_order_outlasts_two_ballots_that_each_left_another_log_closed() {
    let cx = context(3);
    let drafts = |eras: [u64; LOGS]| {
        let copies = eras.map(|era| Position {
            term: era << 32 | OLDER.term,
            index: 20,
        });
        let stances = [0, 1, 2].map(|seat| Stance {
            copies,
            has_served: false,
            ..stance(seat, 3, true)
        });
        let warrant = Warrant::Order(order(&cx, [OLDER; LOGS]).into());
        draft(&cx.charter, 3, warrant, &stances.each_ref(), false).is_some()
    };
    assert!(drafts([0, 1, 1, 1, 1]));
    assert!(drafts([2, 2, 2, 1, 2]), "known issue: it is spent");
}
