//! Rules about retired chips and reopenings, whose breach takes more coincidences than the simulator finds.

use raft::eraftpb::{ConfState, Message, MessageType};

use crate::base::hardware::first_term;
use crate::base::{LOGS, PublicKey};
use crate::consensus::frames::{Checkpoint, Join, Support};
use crate::consensus::journal::LogCopy;
use crate::consensus::raft::message::frame_of;
use crate::consensus::raft::opening::Opening;
use crate::consensus::raft::*;
use crate::consensus::replica::{Reopened, Replica};
use crate::fixtures::{ballot, carried, context, incarnation};
use crate::governance::amendment::{Amendment, Provision};
use crate::governance::ballot::Ballot;
use crate::governance::order::Incarnation;
use crate::ledger::Ledger;

fn founders() -> Vec<Incarnation> {
    (0..3).map(|seat| incarnation(seat, 0, 0)).collect()
}

/// Log 0's leader, and the request of a box for seat 1.
fn leader_with_a_joiner(cx: &Context, generation: u8) -> (Node, Joiners) {
    let voters = founders().into_iter().map(Incarnation::raft_id).collect();
    let mut node = Node::new(
        cx,
        0,
        0,
        MemoryLog::at(
            Position::GENESIS,
            ConfState {
                voters,
                ..ConfState::default()
            },
        ),
    );
    node.raw.raft.become_candidate();
    node.raw.raft.become_leader();
    let mut joiners = Joiners::default();
    joiners.heard(
        cx,
        Join {
            incarnation: incarnation(1, generation, 1),
            era: 0,
            fit: [true; LOGS],
        },
    );
    (node, joiners)
}

/// Whether a leader begins to seat a box that asks for seat 1, once that seat has been given to a new chip.
fn is_let_in(generation: u8) -> bool {
    let mut cx = context(3);
    let change = Provision::NewChip {
        seat: 1,
        chip: PublicKey([7; 32]),
    };
    let in_force = cx
        .keys
        .founding()
        .preview(&Amendment {
            fleet: cx.keys.fleet(),
            serial: 1,
            nonce: 0,
            change,
        })
        .unwrap();
    let (mut node, joiners) = leader_with_a_joiner(&cx, generation);
    Leader::new(&mut cx, 0, node.raw.raft.term).tick(
        &mut cx,
        &mut node,
        &joiners,
        Some(&in_force),
        u32::MAX,
    );
    node.raw.raft.has_pending_conf()
}

#[test]
fn a_leader_seats_only_the_chip_that_its_log_gives_the_seat_to() {
    assert_eq!([0, 1, 2].map(is_let_in), [false, true, false]);
}

/// The ledger may have missed that chip's retirement.
#[test]
fn a_leader_seats_nobody_while_its_host_keeps_its_ledger_loading() {
    let lets_in = |is_loading| {
        let mut cx = context(3);
        let [ledger, ..] = Ledger::for_each_log(&cx.keys);
        let mut log = Replica::new(&mut cx, 0, ledger, &Default::default());
        let (node, joiners) = leader_with_a_joiner(&cx, 0);
        log.consensus.node = node;
        if is_loading {
            assert!(log.files().load().is_some());
        }
        log.tick(&mut cx, &joiners, u32::MAX, &mut Default::default());
        log.consensus.node.raw.raft.has_pending_conf()
    };
    assert_eq!([false, true].map(lets_in), [true, false]);
}

fn opening(cx: &Context, incarnations: Vec<Incarnation>) -> Opening {
    carried(Ballot {
        incarnations,
        ..ballot(cx, [Position { term: 1, index: 9 }; LOGS])
    })
}

/// How many voters a box with an older copy takes from the ballot that it accepted, before and after
/// another box has opened under the ballot that names `spoken`.
fn voters_taken(accepted: Vec<Incarnation>, spoken: Vec<Incarnation>, start: u64) -> [usize; 2] {
    let mut cx = context(3);
    let [ledger, ..] = Ledger::for_each_log(&cx.keys);
    let mut log = Replica::new(&mut cx, 1, ledger, &Default::default());
    let copy = LogCopy {
        base: Checkpoint {
            at: Position {
                term: 1,
                index: start,
            },
            tip: Tip::genesis(),
        },
        entries: Vec::new(),
    };
    let mut own = Opening::new(opening(&cx, accepted).ballot);
    let reopened = Reopened {
        copy,
        ballot: own.ballot.clone(),
        named: false,
    };
    log.judge_copy(&mut cx, reopened.into());
    log.open_if_carried(&mut cx, &mut own);
    let before = log.consensus.node.memory().seats.voters.len();

    let Opening { ballot, voters, .. } = opening(&cx, spoken);
    own.hear(Support {
        ballot,
        seat: 2,
        acceptance: None,
        voters,
    });
    log.open_if_carried(&mut cx, &mut own);
    [before, log.consensus.node.memory().seats.voters.len()]
}

#[test]
fn an_older_copy_opens_only_once_another_has_under_its_own_ballot() {
    let rival = vec![founders()[0], incarnation(1, 1, 1), founders()[2]];
    assert_eq!(voters_taken(founders(), founders(), 1), [0, 3]);
    assert_eq!(voters_taken(founders(), rival, 1), [0, 0]);
}

#[test]
fn an_older_copy_that_starts_past_the_named_one_is_of_an_abandoned_fork_and_does_not_open() {
    assert_eq!(voters_taken(founders(), founders(), 9), [0, 3]);
    assert_eq!(voters_taken(founders(), founders(), 10), [0, 0]);
}

/// Where a box's log ends, and whether it is seated, if its older copy starts at index 5 in this term. The leader has
/// term 2 there, and sends all that it has committed.
fn after_a_leaders_entries(term: u64) -> (u64, bool) {
    let mut cx = context(3);
    let [ledger, ..] = Ledger::for_each_log(&cx.keys);
    let mut log = Replica::new(&mut cx, 1, ledger, &Default::default());
    let mut opening = opening(&cx, founders());
    let leaders_term = opening.term() + 1;
    let entry = |index| raft::eraftpb::Entry {
        term: if index <= 9 { 2 } else { leaders_term },
        index,
        ..Default::default()
    };
    let append = Message {
        msg_type: MessageType::MsgAppend,
        from: founders()[2].raft_id(),
        to: cx.me.raft_id(),
        term: leaders_term,
        log_term: 2,
        index: 3,
        entries: (4..=10).map(entry).collect(),
        commit: 10,
        commit_term: leaders_term,
        ..Message::default()
    };
    let frame = frame_of(1, opening.id, true, append, &Tip::genesis()).unwrap();
    let base = Checkpoint {
        at: Position { term, index: 5 },
        tip: Tip::genesis(),
    };
    let entries = Vec::new();
    let reopened = Reopened {
        copy: LogCopy { base, entries },
        ballot: opening.ballot.clone(),
        named: false,
    };
    log.judge_copy(&mut cx, reopened.into());
    log.open_if_carried(&mut cx, &mut opening);
    log.receive(&mut cx, 2, LogFrame::Raft(frame));
    for _ in 0..2 {
        log.consensus.advance(&mut cx, &Tip::genesis());
        let edits = log.consensus.node.edits_made;
        log.synced(&mut cx, edits);
        log.consensus.hear_of_commit(Position {
            term: leaders_term,
            index: 10,
        });
    }
    let last = log.consensus.node.memory().last().index;
    (last, log.consensus.is_seated())
}

/// Its ledger agrees with its own copy, so with a seat it would give out tickets for the abandoned records.
#[test]
fn a_forks_copy_that_starts_within_the_named_one_takes_no_entry_and_no_seat() {
    assert_eq!(after_a_leaders_entries(2), (10, true));
    assert_eq!(after_a_leaders_entries(1), (5, false));
}

/// On 45 machines such a box was 35th in the succession, and the vault stayed closed for five seconds more.
#[test]
fn the_only_box_with_the_named_copy_does_not_wait_for_the_turns_of_the_others() {
    let mut cx = context(45);
    let last = *crate::policy::succession(&cx.charter, 0).last().unwrap();
    cx.me = incarnation(last, 0, 0);
    cx.linked = (0..45).filter(|seat| *seat != last).collect();
    let opening = opening(&cx, (0..45).map(|seat| incarnation(seat, 0, 0)).collect());
    let base = Checkpoint {
        at: opening.ballot.copies[0],
        tip: Tip::genesis(),
    };
    let (mut log, entries) = (Consensus::new(&cx, 0, 1), Vec::new());
    log.open(&mut cx, LogCopy { base, entries }, &opening, true);
    let ticks = (log.node).wait_to_stand(&mut cx, &Joiners::default(), None);
    assert_eq!(ticks, 1);
}

/// A host can keep that news from before a rollback. The box would then acknowledge its abandoned tail to the new
/// leader, which would count it toward other entries at those indexes.
#[test]
fn news_of_an_earlier_eras_commit_does_not_commit_the_tail_of_a_copy() {
    let mut cx = context(3);
    let at = |index| Position { term: 1, index };
    let base = Checkpoint {
        at: at(5),
        tip: Tip::genesis(),
    };
    let entry = |index| Entry {
        at: at(index),
        payload: crate::consensus::frames::Payload::Batches(Bytes::new()),
    };
    let (mut log, entries) = (Consensus::new(&cx, 0, 1), (6..=20).map(entry).collect());
    let opening = opening(&cx, founders());
    log.open(&mut cx, LogCopy { base, entries }, &opening, false);
    log.hear_of_commit(at(20));
    assert_eq!(log.view().committed, 5);
}

#[test]
fn a_log_that_falls_quiet_has_its_last_commit_journaled_once() {
    let mut cx = context(3);
    let at = Position {
        term: first_term(1) + 1,
        index: 6,
    };
    let base = Checkpoint {
        at: Position { index: 5, ..at },
        tip: Tip::genesis(),
    };
    let payload = crate::consensus::frames::Payload::Batches(Bytes::new());
    let (mut log, entries) = (Consensus::new(&cx, 0, 1), vec![Entry { at, payload }]);
    let opening = opening(&cx, founders());
    log.open(&mut cx, LogCopy { base, entries }, &opening, false);
    log.take_edits(&mut Vec::new());
    let mut noted = |log: &mut Consensus| {
        log.end_tick(&mut cx);
        let (is_due, mut edits) = (log.sync_at(&cx) == Some(cx.now), Vec::new());
        log.take_edits(&mut edits);
        assert_eq!(is_due, !edits.is_empty());
        Vec::from_iter(edits.iter().map(|edit| edit.committed))
    };
    assert_eq!(noted(&mut log), []);
    log.hear_of_commit(at);
    assert_eq!(noted(&mut log), [at]);
    assert_eq!(noted(&mut log), []);
}

/// Since chips ask each other first, no fleet in a test has a minority accept, or a false acceptance counted.
#[test]
fn a_copy_opens_only_on_the_true_acceptances_of_a_majority() {
    use ed25519_dalek::{Signer, SigningKey};

    use crate::base::Signature;

    let cx = context(3);
    let key = |number| SigningKey::from_bytes(&[number; 32]);
    let public = |number| PublicKey(key(number).verifying_key().to_bytes());
    let sign = |number, digest: [u8; 32]| Signature(key(number).sign(&digest).to_bytes());
    let mut in_force = cx.keys.founding().clone();
    (in_force.charter.seats.iter_mut().zip(0..)).for_each(|(it, seat)| it.chip = public(seat));
    let voters = |in_force: &InForce, first_copy, acceptances: &[(Seat, u8)]| {
        let mut opening = opening(&cx, founders());
        opening.ballot.copies[0] = first_copy;
        for &(seat, chip) in acceptances {
            (opening.accepted).insert(seat, sign(chip, opening.ballot.acceptance()));
        }
        opening.count(in_force)
    };
    let copy = Position { term: 1, index: 9 };
    let opens = |acceptances: &_| voters(&in_force, copy, acceptances).is_some();
    assert!(!opens(&[(0, 0), (0, 0)]) && !opens(&[(0, 0), (1, 0)]));
    assert!(opens(&[(0, 0), (1, 1)]) && opens(&[(1, 1), (2, 2)]));

    // Log 0 begins only with the founder's.
    let first = |acceptances: &_| voters(&in_force, Position::GENESIS, acceptances).is_some();
    assert!(!first(&[(1, 1), (2, 2)]) && !first(&[(1, 1), (2, 2), (0, 1)]));
    assert!(first(&[(1, 1), (2, 2), (0, 0)]));

    // A chip that has no say spoils nothing, and gets no vote.
    in_force.changing_hands.push(1);
    assert_eq!(voters(&in_force, copy, &[(0, 0), (1, 1)]), None);
    let expected = vec![founders()[0], Incarnation::vacancy(1), founders()[2]];
    assert_eq!(
        voters(&in_force, copy, &[(0, 0), (1, 1), (2, 2)]),
        Some(expected)
    );
}

/// Otherwise the ceremony would count that chip among the exact ones, and draft the same vain order for ever.
#[test]
fn a_box_with_the_named_copy_reports_that_another_in_the_ballot_has_no_say() {
    let objects = |generation| {
        let mut cx = context(3);
        let [_, ledger, ..] = Ledger::for_each_log(&cx.keys);
        let base = Checkpoint {
            at: Position::GENESIS,
            tip: ledger.tip().clone(),
        };
        let mut ballot = ballot(&cx, [base.at; LOGS]);
        ballot.warrant = crate::governance::ballot::Warrant::Served;
        ballot.incarnations[2] = incarnation(2, generation, 0);
        let (entries, named) = (Vec::new(), true);
        let reopened = Reopened {
            copy: LogCopy { base, entries },
            ballot,
            named,
        };
        let mut log = Replica::new(&mut cx, 1, ledger, &Default::default());
        log.judge_copy(&mut cx, reopened.into());
        (log.status(&cx, cx.now, Position::GENESIS).objection).is_some()
    };
    assert_eq!([0, 1].map(objects), [false, true]);
}
