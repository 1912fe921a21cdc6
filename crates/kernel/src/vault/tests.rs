use std::cell::Cell;
use std::rc::Rc;

use super::*;
use crate::base::hardware::{Marks, Position};
use crate::base::{PublicKey, Signature};
use crate::charter::amendment::{Amendment, CharterCommand, Provision};
use crate::charter::order::{OrderId, SignedOrder};
use crate::consensus::opening::Opening;
use crate::disk::journal::{Done, Job, JournalJob, LogCopy};
use crate::fixtures::{context, incarnation, order};
use crate::frames::{Checkpoint, Kind, RaftFrame, Snapshot};
use crate::ledger::Committed;
use crate::ledger::command::Command;
use crate::ledger::history::Tip;
use crate::policy::Policy;
use crate::releases::{Approvals, TpmTerms};

const NAMED: Position = Position { term: 1, index: 9 };

/// Box 0 of three, with an order for the named copies.
fn box_with(own: Position, clock: Rc<Cell<Duration>>) -> (Vault<Policy>, SignedOrder, Found) {
    let (cx, found) = (
        context(3),
        Found {
            salvage: Default::default(),
            recall: Default::default(),
            marks: Marks::default(),
            copies: [own; LOGS],
            committed: Default::default(),
        },
    );
    let (keys, ledgers) = (cx.keys.clone(), Ledger::for_each_log(&cx.keys));
    let start = Start {
        keys,
        tenure: Tenure::default(),
        entropy: [0; 32],
        clock: Box::new(move || clock.get()),
        tuning: Tuning::default(),
        found: found.clone(),
        ledgers,
        shelf: Arc::default(),
    };
    let vault = Vault::new(start, context(3).host);
    (vault, order(&cx, [NAMED; LOGS]), found)
}

/// Which copy a box asks its journal for, once the other two chips have accepted an order that its own refused.
fn copy_read(own: Position) -> Option<Position> {
    let (mut vault, signed, found) = box_with(own, Rc::default());
    vault.canvass.begin(signed.clone());
    vault.poll();
    let id = signed.order.id();
    let result = Ok(Done::Refused(signed.into(), OrderError::MarkAhead(1)));
    vault.handle(Event::Journal(JournalDone { result, found }));
    (1..3).for_each(|seat| vault.count_acceptance(id, seat, Signature([0; 64])));
    vault.poll();
    vault
        .cx
        .host
        .take_effects()
        .into_iter()
        .find_map(|effect| match effect {
            crate::policy::Effect::Journal(JournalJob(Job::Read { at, .. })) => Some(at),
            _ => None,
        })
}

/// It may be the only box that has it.
#[test]
fn a_box_opens_the_named_copy_though_its_own_chip_refused_the_order() {
    assert_eq!(copy_read(Position { index: 12, ..NAMED }), Some(NAMED));
}

/// It may hold a key that the freshest box has lost to damage.
#[test]
fn a_box_that_lacks_the_named_copy_opens_its_older_one() {
    let older = Position { index: 5, ..NAMED };
    assert_eq!(copy_read(older), Some(older));
}

#[test]
fn an_order_that_has_lapsed_does_not_hide_the_next_of_its_era_and_one_that_has_carried_stays() {
    let (mut vault, next, _) = box_with(NAMED, Rc::default());
    let lapsed = order(&vault.cx, [Position { index: 5, ..NAMED }; LOGS]);
    let id = next.order.id();
    vault.follow(lapsed.clone());
    vault.follow(next.clone());
    vault.count_acceptance(id, 1, Signature([0; 64]));
    vault.follow(next);
    vault.count_acceptance(id, 2, Signature([0; 64]));
    vault.follow(lapsed);
    assert_eq!(vault.following.carried.unwrap().id, id);
}

#[test]
fn of_two_orders_for_one_era_a_box_follows_the_one_that_carries_though_the_other_came_last() {
    let (mut vault, winner, _) = box_with(NAMED, Rc::default());
    let loser = order(&vault.cx, [Position { index: 5, ..NAMED }; LOGS]);
    let (id, other) = (winner.order.id(), loser.order.id());
    vault.follow(winner);
    vault.follow(loser);
    for (order, seat) in [(id, 1), (other, 0), (id, 2), (other, 0)] {
        vault.count_acceptance(order, seat, Signature([0; 64]));
    }
    assert_eq!(vault.following.carried.unwrap().id, id);
}

/// The winner comes after what `before` does and ahead of so many losers.
fn assert_follows_the_winner(before: impl Fn(&mut Vault<Policy>, SignedOrder), losers: u64) {
    let (mut vault, winner, _) = box_with(NAMED, Rc::default());
    let loser =
        |vault: &Vault<Policy>, index| order(&vault.cx, [Position { index, ..NAMED }; LOGS]);
    let (id, first) = (winner.order.id(), loser(&vault, 0));
    before(&mut vault, first);
    vault.follow(winner);
    (1..=losers).for_each(|index| vault.follow(loser(&vault, index)));
    (1..3).for_each(|seat| vault.count_acceptance(id, seat, Signature([0; 64])));
    assert_eq!(vault.following.carried.unwrap().id, id);
}

#[test]
fn a_box_whose_chip_accepted_a_losing_order_follows_the_winner() {
    let accept = |vault: &mut Vault<Policy>, loser| {
        vault.following.follow(&vault.cx, loser).own = Some(Signature([0; 64]));
    };
    assert_follows_the_winner(accept, 0);
}

#[test]
fn of_three_orders_for_one_era_a_box_follows_the_first_if_that_carries() {
    assert_follows_the_winner(|_, _| (), 2);
}

#[test]
fn an_order_that_a_chip_has_accepted_outlasts_any_number_that_none_has() {
    let (mut vault, winner, _) = box_with(NAMED, Rc::default());
    let id = winner.order.id();
    vault.follow(winner);
    vault.count_acceptance(id, 1, Signature([0; 64]));
    for index in 10..100 {
        vault.follow(order(&vault.cx, [Position { index, ..NAMED }; LOGS]));
    }
    vault.count_acceptance(id, 2, Signature([0; 64]));
    assert_eq!(vault.following.carried.unwrap().id, id);
}

/// Retired chips can make up a second majority. To open again would forget the votes of this era.
#[test]
fn only_the_first_order_of_an_era_to_carry_has_copies_read() {
    let (mut vault, first, _) = box_with(NAMED, Rc::default());
    let second = order(&vault.cx, [Position { index: 5, ..NAMED }; LOGS]);
    let ids = [&first, &second].map(|it| it.order.id());
    [first, second].into_iter().for_each(|it| vault.follow(it));
    for id in ids {
        vault.following.to_open.clear();
        (1..3).for_each(|seat| vault.count_acceptance(id, seat, Signature([0; 64])));
    }
    assert!(vault.following.to_open.is_empty());
    assert_eq!(vault.following.carried.unwrap().id, ids[0]);
}

#[test]
fn a_chip_accepts_an_order_only_while_a_majority_are_willing_to() {
    let clock = Rc::<Cell<Duration>>::default();
    let (mut vault, signed, found) = box_with(NAMED, clock.clone());
    let id = signed.order.id();
    // Its own chip is always willing.
    let accepts = |vault: &mut Vault<Policy>| {
        for _ in 0..3 {
            vault.poll();
            for effect in vault.cx.host.take_effects() {
                match effect {
                    crate::policy::Effect::Journal(JournalJob(Job::Accept(_))) => return true,
                    crate::policy::Effect::Journal(JournalJob(Job::Consider(signed))) => {
                        let result = Ok(Done::Willing(signed));
                        let found = found.clone();
                        vault.handle(Event::Journal(JournalDone { result, found }));
                    }
                    _ => {}
                }
            }
        }
        false
    };
    vault.receive(1, Frame::Willing(id, 1));
    clock.set(Duration::from_secs(60));
    vault.canvass.begin(signed);
    assert!(!accepts(&mut vault), "that was long ago");
    vault.receive(2, Frame::Willing(OrderId([1; 16]), 2));
    assert!(!accepts(&mut vault), "that is another order");
    vault.receive(2, Frame::Willing(id, 0));
    assert!(!accepts(&mut vault), "that is its own word, sent back");
    vault.receive(2, Frame::Willing(id, 2));
    assert!(accepts(&mut vault));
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

/// Of a box on a TPM, which gets one log's snapshot each minute.
fn bases_in_each_sync(has_an_order: bool) -> Vec<usize> {
    let clock = Rc::<Cell<Duration>>::default();
    let (mut vault, signed, found) = box_with(Position::GENESIS, clock.clone());
    if has_an_order {
        vault.follow(signed);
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
                    let result = Ok(Done::Written { segment_bytes: 0 });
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

/// The count ends at a majority, and only then are the signatures checked. The order would open nothing.
#[test]
fn one_chips_acceptance_counts_once_whichever_seats_a_host_sends_it_from() {
    let (mut vault, signed, _) = box_with(NAMED, Rc::default());
    let mut other = context(3);
    (other.me, other.linked) = (incarnation(2, 0, 0), [0].into());
    let mut accepted = Opening::new(signed.clone());
    accepted.own = Some(Signature([0; 64]));
    accepted.announce(&mut other);
    let Some(crate::policy::Effect::Send(_, frame)) = other.host.take_effects().pop() else {
        panic!("an acceptance is announced");
    };
    vault.follow(signed.clone());
    for from in [2, 1, 0, 200] {
        hear_by_detour(&mut vault, &frame, from);
    }
    assert_eq!(vault.era(), 0);
    vault.count_acceptance(signed.order.id(), 1, Signature([0; 64]));
    assert_eq!(vault.era(), signed.order.era);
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
    let frame = Frame::Willing(OrderId([1; 16]), 2).encode().detour(2, 1);
    let sent = [2, 1].map(|sender| {
        vault.cx.host.take_effects();
        vault.handle(Event::Frame(sender, frame.clone()));
        vault.cx.host.take_effects().len()
    });
    assert_eq!(sent, [1, 0]);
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
    signed.order.incarnations = vec![vault.cx.me, incarnation(1, 0, 0)];
    let base = Checkpoint {
        at: NAMED,
        tip: Tip::genesis(),
    };
    let copy = LogCopy {
        base,
        entries: Vec::new(),
    };
    (vault.logs[0].consensus).open(&mut vault.cx, copy, &Opening::new(signed), true);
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
    let [(mut halted, ..), (mut peer, ..)] = [(); 2].map(|()| box_with(NAMED, Rc::default()));
    halted.cx.me = incarnation(1, 0, 0);
    halted.handle(Event::Linked(0));
    for event in [Event::Failed(std::io::Error::other("")), Event::Linked(0)] {
        peer.handle(Event::Linked(1));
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

/// Otherwise one host could have every box refuse every new chip, and so keep its own from being retired.
#[test]
fn no_old_frame_on_a_detour_makes_a_box_seem_to_have_no_vote() {
    let join = Frame::Join(Join {
        incarnation: incarnation(1, 0, 0),
        era: 0,
        fit: [false; LOGS],
    });
    let votes = [join, Frame::Halted(1)].map(|frame| {
        let (mut vault, ..) = box_with(NAMED, Rc::default());
        vault.handle(Event::Linked(1));
        hear_by_detour(&mut vault, &frame.encode(), 1);
        let after_the_detour = vault.seems_to_vote(1);
        vault.handle(Event::Frame(1, frame.encode()));
        (after_the_detour, vault.seems_to_vote(1))
    });
    assert_eq!(votes, [(true, false); 2]);
}
