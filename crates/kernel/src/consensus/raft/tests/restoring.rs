//! A box that waits for a snapshot or a copy. Only one seed in many thousands reaches each of these cases.

use std::time::Duration;

use crate::base::LOGS;
use crate::base::hardware::{Position, first_term};
use crate::base::tuning::{MAX_LOG_BYTES, SPARE_ENTRIES};
use crate::consensus::context::Context;
use crate::consensus::context::host::Effect;
use crate::consensus::frames::{Checkpoint, Entry, Kind, LogFrame, Payload, RaftFrame, Snapshot};
use crate::consensus::journal::LogCopy;
use crate::consensus::replica::{Reopened, Replica};
use crate::fixtures::{TestContext, ballot, context, incarnation, policy, renew_policy};
use crate::governance::order::OrderId;
use crate::ledger::Ledger;
use crate::ledger::history::Tip;

const AT: Position = Position { term: 1, index: 9 };

fn empty() -> (TestContext, Replica) {
    let mut cx = context(3);
    let [ledger, ..] = Ledger::for_each_log(&cx.keys);
    let log = Replica::new(&mut cx, 0, ledger, &Default::default());
    (cx, log)
}

/// It may stand on blocks which nobody will send.
fn checkpoint(lacks_blocks: bool) -> Checkpoint {
    let mut tip = Tip::genesis();
    tip.through.index = if lacks_blocks { AT.index } else { 0 };
    Checkpoint { at: AT, tip }
}

fn snapshot(lacks_blocks: bool) -> Kind {
    let voters = (0..3)
        .map(|seat| incarnation(seat, 0, 0).raft_id())
        .collect();
    let checkpoint = checkpoint(lacks_blocks);
    Kind::Snapshot(
        Snapshot {
            checkpoint,
            empty_entries: 0,
            voters,
            outgoing: vec![],
            learners: vec![],
        }
        .into(),
    )
}

fn frame(cx: &Context, term: u64, kind: Kind) -> LogFrame {
    let (from, to, order) = (incarnation(1, 0, 0), cx.me, OrderId([0; _]));
    let (at, commit) = Default::default();
    LogFrame::Raft(RaftFrame {
        era: 0,
        order,
        from,
        to,
        term,
        at,
        commit,
        backed: true,
        saved: 0,
        kind,
    })
}

fn hear(cx: &mut Context, log: &mut Replica, term: u64, kind: Kind) {
    let frame = frame(cx, term, kind);
    log.receive(cx, 1, frame);
    log.poll(cx, true, &mut Vec::new());
}

#[test]
fn only_a_later_leaders_snapshot_replaces_one_whose_blocks_have_not_come() {
    let (mut cx, mut log) = empty();
    hear(&mut cx, &mut log, 2, snapshot(true));
    hear(&mut cx, &mut log, 2, snapshot(false));
    assert_ne!(log.consensus.view().applied, AT);
    hear(&mut cx, &mut log, 3, snapshot(false));
    assert_eq!(log.consensus.view().applied, AT);
}

/// A base with no such count takes an advance of a TPM, and the test of its wear counts on one for each log in a start.
#[test]
fn only_the_first_snapshot_of_a_start_or_an_era_stands_for_any_length_of_time() {
    let (mut cx, mut log) = empty();
    let mut skipped = |log: &mut Replica, era, index, empty_entries| {
        let (mut offered, term) = (snapshot(false), first_term(era) + 2);
        if let Kind::Snapshot(snapshot) = &mut offered {
            snapshot.checkpoint.at = Position { term, index };
            snapshot.empty_entries = empty_entries;
        }
        if log.consensus.view().era != era {
            log.enter(&cx, era);
        }
        hear(&mut cx, log, term, offered);
        let mut edits = Vec::new();
        let made = log.consensus.take_edits(&mut edits);
        log.synced(&mut cx, made);
        assert!(edits[0].base.is_some());
        edits[0].skipped
    };
    assert_eq!(skipped(&mut log, 1, 100, 20), None);
    assert_eq!(skipped(&mut log, 1, 5000, 26), Some(6));
    assert_eq!(skipped(&mut log, 1, 6000, 26), Some(0));
    assert_eq!(skipped(&mut log, 1, 7000, 25), None, "no leader says that");
    assert_eq!(skipped(&mut log, 2, 8000, 30), None);
}

/// Relays reorder appends, so one may come after a snapshot that includes it. No peer lends this box anything.
#[test]
fn a_box_applies_an_entry_that_it_acknowledged_while_a_snapshot_waited_and_no_rival() {
    for (committed_term, is_applied) in [(2, true), (3, false)] {
        let (mut cx, mut log) = empty();
        hear(&mut cx, &mut log, 2, snapshot(false));
        let [mut leaders, ..] = Ledger::for_each_log(&cx.keys);
        let step = |ledger: &mut Ledger, term, index| {
            ledger.begin_entry(Position { term, index });
            ledger.end_entry();
        };
        for ledger in [&mut leaders, &mut log.ledger] {
            (ledger.through() + 1..=AT.index).for_each(|index| step(ledger, AT.term, index));
        }
        let (term, index) = (2, AT.index + 1);
        step(&mut leaders, committed_term, index);
        let mut offered = snapshot(true);
        if let Kind::Snapshot(snapshot) = &mut offered {
            let tip = leaders.tip().clone();
            let at = tip.through;
            snapshot.checkpoint = Checkpoint { at, tip };
        }
        hear(&mut cx, &mut log, committed_term, offered);

        let (at, payload) = (
            Position { term, index },
            Payload::Batches(Default::default()),
        );
        let mut append = frame(&cx, term, Kind::Append(vec![Entry { at, payload }]));
        if let LogFrame::Raft(append) = &mut append {
            append.at = AT;
        }
        log.receive(&mut cx, 1, append);
        log.poll(&mut cx, true, &mut Default::default());
        assert_eq!(log.consensus.view().last_index, index);
        assert_eq!(log.ledger.through() == index, is_applied);
    }
}

#[test]
fn a_box_keeps_what_a_majority_has_yet_to_store_but_never_chokes_on_it() {
    let (mut cx, mut log) = empty();
    hear(&mut cx, &mut log, 2, snapshot(false));
    let (node, megabyte) = (
        &mut log.consensus.node,
        bytes::Bytes::from(vec![0; 1 << 20]),
    );
    let last = AT.index + (MAX_LOG_BYTES >> 20) as u64;
    for index in AT.index + 1..=last {
        let at = Position { term: 2, index };
        let payload = Payload::Batches(megabyte.clone());
        node.raw.mut_store().push(Entry { at, payload }.into());
    }
    node.saved.as_mut().unwrap().at.index = last;
    assert!(node.is_choked());
    node.trim(0);
    assert!(!node.is_choked() && node.memory().bytes > MAX_LOG_BYTES / 2);
    node.widely_saved = last - 1;
    node.trim(0);
    assert_eq!(node.memory().after(0).count(), 1);
}

#[test]
fn a_box_keeps_only_so_many_spare_entries_however_small_they_are() {
    let (mut cx, mut log) = empty();
    hear(&mut cx, &mut log, 2, snapshot(false));
    let (node, mut at) = (&mut log.consensus.node, AT);
    for _ in 0..3 * SPARE_ENTRIES {
        at.index += 1;
        let payload = Payload::Batches(Default::default());
        node.raw.mut_store().push(Entry { at, payload }.into());
    }
    (
        node.saved.as_mut().unwrap().at,
        node.raw.mut_store().applied,
    ) = (at, at);
    for (widely_saved, kept) in [(AT.index, 3 * SPARE_ENTRIES), (at.index, SPARE_ENTRIES)] {
        node.widely_saved = widely_saved;
        node.trim(usize::MAX);
        assert_eq!(node.memory().after(0).count() as u64, kept);
    }
}

#[test]
fn a_handover_is_ignored_until_the_heirs_snapshot_is_on_its_disk() {
    let (mut cx, mut log) = empty();
    hear(&mut cx, &mut log, 2, snapshot(false));
    hear(&mut cx, &mut log, 2, Kind::TimeoutNow);
    assert_eq!(log.consensus.view().term, 2);
    let edits = log.consensus.take_edits(&mut Vec::new());
    log.synced(&mut cx, edits);
    hear(&mut cx, &mut log, 2, Kind::TimeoutNow);
    assert_eq!(log.consensus.view().term, 3);
}

#[test]
fn a_copy_whose_blocks_are_gone_is_not_offered_for_the_next_order() {
    let offered = |lacks_blocks| {
        let (cx, mut log) = empty();
        let copy = LogCopy {
            base: checkpoint(lacks_blocks),
            entries: Vec::new(),
        };
        log.open(Reopened {
            copy,
            ballot: ballot(&cx, [AT; LOGS]),
            named: true,
        });
        log.status(&cx, Duration::ZERO, AT).copy
    };
    assert_eq!([false, true].map(offered), [AT, Position::GENESIS]);
}

/// The relay may have halted, which leaves its links up. The leader sends no append until it has one of these answers,
/// so the follower would never learn of another way.
#[test]
fn what_came_straight_from_the_leader_is_not_answered_through_the_relay_of_the_last_append() {
    let (leader, relay) = (1, 2);
    for (term, kind) in [(3, snapshot(false)), (2, Kind::Heartbeat)] {
        let (mut cx, mut log) = empty();
        cx.charter.seats[usize::from(relay)].site = 0;
        renew_policy(&mut cx);
        let append = frame(&cx, 3, Kind::Append(Vec::new()));
        let mut answered = |sender, frame| {
            log.receive(&mut cx, sender, frame);
            log.poll(&mut cx, true, &mut Vec::new());
            let edits = log.consensus.take_edits(&mut Vec::new());
            log.synced(&mut cx, edits);
            cx.tell(Effect::Polled);
            let to = |effect| match effect {
                policy::Effect::Send(to, _) => Some(to),
                _ => None,
            };
            Vec::from_iter(cx.host.take_effects().into_iter().filter_map(to))
        };
        assert_eq!(answered(relay, append), [relay]);
        assert_eq!(answered(leader, frame(&context(3), term, kind)), [leader]);
    }
}
