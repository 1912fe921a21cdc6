//! The two halves of a move between fleets, each on a box of its own.

use hushvault_protocol::fleet::RootKey;
use hushvault_protocol::moving::{Destination, Identity, Predecessor, RecordName, Whereabouts};
use hushvault_protocol::pepper::PepperCheck;
use hushvault_protocol::reset::ResetSecret;
use hushvault_protocol::{EnrollmentId, FleetId, GUESSES};

use super::*;
use crate::base::hardware::Position;
use crate::base::tuning::MAX_SECONDS_ABOVE;
use crate::calls::requests::{Asked, Closing, Moving, name_a_copy};
use crate::governance::Charter;
use crate::governance::amendment::{Amendment, CharterCommand, Inheritance, Provision};
use crate::governance::budget::Budget;
use crate::governance::keys::Lineage;
use crate::governance::order::Signed;
use crate::governance::releases::{Approvals, TpmTerms};
use crate::ledger::feed::Kind;
use crate::ledger::moves::{Move, Parking, Step, Transit};
use crate::ledger::record::Sealed;
use crate::ledger::rulings::NoRecord;
use crate::ledger::stamps::Stamp;
use crate::store::Sizes;
use crate::store::segments::{self, Key, Row};

const TO: Destination = Destination([7; _]);
const FROM: Lineage = Lineage([8; _]);

fn taking(step: Step) -> Operation {
    Operation::Move(Moving {
        asked: Asked::Step(step),
        may_lock: true,
        ..Moving::default()
    })
}

impl Bench {
    fn parking(&self, to: Destination) -> Step {
        let Operation::Enroll(Enrollment { record, .. }) = self.enrolling() else {
            unreachable!()
        };
        let (voucher, version) = ((FROM, to), 1);
        Step::Park(Parking { voucher, version }, record)
    }
}

fn arriving(record: Option<Destination>, from: Lineage) -> Operation {
    taking(Step::Arrive {
        record,
        from,
        guesses_left: GUESSES,
    })
}

fn scoped(mut write: Operation, may_evict: bool) -> Operation {
    match &mut write {
        Operation::Enroll(it) => it.may_evict = may_evict,
        Operation::Move(it) => it.may_evict = may_evict,
        _ => unreachable!(),
    }
    write
}

/// For a write on a name whose record is parked: its answer, whether that record still arrives, and the first event.
fn intrude(write: Operation, may_evict: bool) -> (Decision, (bool, Option<Kind>)) {
    let mut bench = Bench::empty();
    bench.serve(taking(bench.parking(TO)));
    bench.shed();
    let heard = bench.serve(scoped(write, may_evict));
    bench.serve(arriving(Some(TO), FROM));
    let feed = bench.logs[HOME].ledger.events_after(Position::GENESIS);
    let first = feed.events.first().map(|(_, events)| events[0].kind);
    (heard, (bench.head().in_force() == Ok(1), first))
}

#[test]
fn only_a_token_that_could_lock_the_account_evicts_a_parked_record() {
    let bench = Bench::empty();
    let later_copy = taking(bench.parking(Destination([1; _])));
    for write in [bench.enrolling(), later_copy, arriving(None, FROM)] {
        assert_eq!(
            intrude(write.clone(), false).1,
            (true, Some(Kind::Enrolled))
        );
        let (_, (arrives, event)) = intrude(write, true);
        assert!(!arrives && event != Some(Kind::Erased));
    }
}

/// See journal/bugs/parked-copy-is-evicted.md.
#[test]
fn a_move_that_was_cut_off_outlasts_every_app_that_does_not_name_its_predecessor() {
    let (bench, other) = (Bench::empty(), Lineage([9; _]));
    let (Operation::Enroll(mut enrollment), Step::Park(mut parking, record)) =
        (bench.enrolling(), bench.parking(Destination([1; _])))
    else {
        unreachable!()
    };
    let mut other_key = record.open_proposed(&bench.cx.keys, account()).unwrap();
    other_key.body.reset_check = ResetSecret::new([1; _]).check();
    *enrollment.record = other_key.seal_proposed(&bench.cx.keys, account());
    parking.voucher.0 = other;
    let onwards = Step::Leave {
        to: TO,
        from: 0,
        enrollment: None,
    };
    for write in [
        Operation::Enroll(enrollment),
        taking(onwards),
        taking(Step::Park(parking, record)),
        arriving(None, other),
    ] {
        let (heard, left) = intrude(write, true);
        assert_eq!(left, (true, Some(Kind::Enrolled)));
        assert!(matches!(
            heard,
            Decision::Answer(Answer::Invalid(Objection::Parked))
        ));
    }
}

#[test]
fn an_enrollment_of_the_parked_key_that_is_held_back_evicts_no_later_copy() {
    let mut bench = Bench::empty();
    let later = Destination([1; _]);
    bench.serve(taking(bench.parking(TO)));
    let Operation::Enroll(held_back) = scoped(bench.enrolling(), true) else {
        unreachable!()
    };
    bench.serve(scoped(taking(bench.parking(later)), true));
    bench.commit_alone(HOME, Command::Enroll(held_back));
    assert!(bench.head().is_parked());
}

#[test]
fn a_voucher_counts_the_tries_that_lanes_judge_until_they_are_fenced() {
    let mut bench = Bench::enrolled();
    bench.hold(1, 1);
    let step = Step::Leave {
        to: TO,
        from: 1,
        enrollment: Some(TryId([9; _])),
    };
    let (account, order) = (account(), [0, 1, 2, 3, 4]);
    bench.commit_alone(
        HOME,
        Command::Move(Move {
            account,
            step,
            may_evict: false,
            order,
        }),
    );
    bench.hold(2, 2);
    let heard = bench.serve(Operation::Move(Moving::default()));
    assert!(matches!(heard, Decision::Left(TO, 8)));
}

#[test]
fn a_record_that_arrives_gets_exactly_the_guesses_of_its_voucher() {
    for guesses_left in 1..=GUESSES {
        let mut bench = Bench::empty();
        bench.serve(taking(bench.parking(TO)));
        bench.shed();
        bench.serve(taking(Step::Arrive {
            record: Some(TO),
            from: FROM,
            guesses_left,
        }));
        bench.shed();
        let is_free = |lane: &usize| bench.head().pardon(*lane, |_| Default::default()).is_ok();
        assert_eq!(
            (0..LOGS).filter(is_free).count(),
            LOGS.min(guesses_left.into())
        );
        for left in (0..guesses_left).rev() {
            assert!(matches!(bench.serve(trying(RIGHT)), Decision::Right { .. }));
            let heard = bench.serve(trying(left));
            assert!(
                matches!(heard, Decision::Answer(Answer::Wrong { guesses_left }) if guesses_left == left)
            );
        }
        assert!(matches!(
            bench.serve(trying(RIGHT)),
            Decision::Answer(Answer::Locked)
        ));
    }
}

#[test]
fn a_count_that_arrives_alone_is_charged_to_the_allowance_once() {
    let mut bench = Bench::empty();
    for _ in 0..2 {
        bench.serve(taking(Step::Arrive {
            record: None,
            from: FROM,
            guesses_left: 3,
        }));
    }
    let spent = bench.logs[HOME].ledger.standing.totals.spent;
    assert_eq!(
        [Budget::Allowance, Budget::Writes].map(|it| spent[it as usize]),
        [7, 1]
    );
    assert_eq!(bench.head().guesses_left(), 3);
}

fn asking(asked: Asked, from: Lineage, may_lock: bool) -> Operation {
    Operation::Move(Moving {
        asked,
        from: Some(from),
        may_lock,
        ..Moving::default()
    })
}

impl Bench {
    fn has_arrived_from(&mut self, from: Lineage) -> bool {
        let heard = self.serve(asking(Asked::Whereabouts, from, false));
        matches!(
            heard,
            Decision::Answer(Answer::Whereabouts(Whereabouts::Arrived))
        )
    }

    pub(super) fn amend(&mut self, change: Provision, edit: impl FnOnce(&mut Charter)) {
        let home = &mut self.logs[HOME].ledger;
        let order = Amendment {
            fleet: home.in_force().fleet,
            serial: 1,
            nonce: 0,
            change,
        };
        let (mut charter, signatures) = (home.in_force().charter.clone(), Vec::new());
        edit(&mut charter);
        home.forge(charter, CharterCommand::Amend(Signed { order, signatures }));
    }

    fn deletions(&self) -> u64 {
        self.logs[HOME].ledger.standing.totals.spent[Budget::Deletions as usize]
    }

    fn feed(&self) -> Vec<(Kind, u8)> {
        let feed = self.logs[HOME].ledger.events_after(Position::GENESIS);
        let events = feed.events.iter().flat_map(|(_, events)| events.iter());
        events.map(|it| (it.kind, it.guesses_left)).collect()
    }

    fn parking_another_key(&self) -> Operation {
        let Step::Park(mut parking, record) = self.parking(Destination([1; _])) else {
            unreachable!()
        };
        let mut record = record.open_proposed(&self.cx.keys, account()).unwrap();
        (parking.version, record.body.reset_check) =
            (Version::MAX, ResetSecret::new([1; _]).check());
        let record = record.seal_proposed(&self.cx.keys, account()).into();
        scoped(taking(Step::Park(parking, record)), true)
    }
}

/// See journal/bugs/sign-in-parks-over-a-copy.md.
#[test]
fn no_token_parks_another_key_over_a_copy_even_if_its_host_holds_the_command_back() {
    for is_held_back in [false, true] {
        let mut bench = Bench::empty();
        let owners = Command::Move(Move {
            account: account(),
            step: bench.parking(TO),
            may_evict: false,
            order: [0, 1, 2, 3, 4],
        });
        let mut held_back = Vec::new();
        if is_held_back {
            let mut host = Bench::empty();
            host.request(host.parking_another_key());
            host.commit(HOME);
            host.cx.situation.now += host.cx.tuning.batch;
            let proposer = &mut host.logs[HOME].proposer;
            proposer.close_if_due(&mut host.cx);
            for bytes in proposer.unsent(&host.cx, 1) {
                held_back.extend(postcard::from_bytes::<Batch>(&bytes).unwrap().commands);
            }
            assert!(matches!(held_back[..], [Command::Move(_)]));
        }
        bench.commit_alone(HOME, owners);
        match held_back.pop() {
            Some(command) => bench.commit_alone(HOME, command),
            None => drop(bench.serve(bench.parking_another_key())),
        }
        bench.serve(arriving(Some(TO), FROM));
        assert_eq!(bench.head().in_force(), Ok(1));
    }
}

/// An offer of a copy of the record with this name and version, or of none, with an identity that names `over`.
fn offering(
    bench: &Bench,
    (name, version): (u8, Version),
    over: u8,
    has_a_copy: bool,
) -> Operation {
    let Step::Park(mut parking, record) = bench.parking(TO) else {
        unreachable!()
    };
    let mut record = record.open_proposed(&bench.cx.keys, account()).unwrap();
    (parking.version, record.enrollment_id.0) = (version, [name; _]);
    let copy = (
        parking,
        record.seal_proposed(&bench.cx.keys, account()).into(),
    );
    let identity = Identity {
        version,
        record: RecordName([name; _]),
        copy: RecordName([over; _]),
        signature: [0; _],
    };
    scoped(
        asking(
            Asked::Offer(identity.into(), has_a_copy.then_some(copy)),
            FROM,
            true,
        ),
        true,
    )
}

impl Bench {
    fn hears(&mut self, operation: Operation) -> Whereabouts {
        match self.serve(operation) {
            Decision::Answer(Answer::Whereabouts(heard)) => heard,
            _ => panic!("it heard no whereabouts"),
        }
    }

    fn on_tpms(mut self) -> Self {
        let approvals = Approvals {
            least_version: 0,
            releases: Vec::new(),
        };
        let makers = Vec::new();
        self.amend(NO_CHANGE, |it| {
            it.tpm = Some(TpmTerms { makers, approvals })
        });
        self
    }

    /// Home's entries so far fall below the floors, and no later one does.
    fn wait_for_the_floors(&mut self) {
        let home = &mut self.logs[HOME];
        for second in 0..=MAX_SECONDS_ABOVE + 1 {
            home.lasting.note(home.ledger.through() + second, 1);
        }
    }

    /// A released app's copy, with this name.
    fn copy_named(&self, name: EnrollmentId) -> (Parking, Box<Sealed>) {
        let Step::Park(parking, record) = self.parking(TO) else {
            unreachable!()
        };
        let mut record = record.open_proposed(&self.cx.keys, account()).unwrap();
        record.enrollment_id = name;
        let record = record.seal_proposed(&self.cx.keys, account());
        (parking, record.into())
    }

    /// Where home stands for a ticket that is issued now.
    fn ticket(&mut self) -> Stamp {
        let Decision::Funds(_, index) = self.serve(Operation::Read(Read::Funds)) else {
            panic!("it gets no ticket")
        };
        Stamp {
            index,
            ..self.logs[HOME].ledger.stamp()
        }
    }

    /// Whether the app that parks a copy under that ticket may leave.
    fn may_leave(&mut self, ticket: Stamp) -> bool {
        self.may_leave_for(name_a_copy([self.last_id as u8; _], ticket))
    }

    fn may_leave_for(&mut self, name: EnrollmentId) -> bool {
        let (parking, record) = self.copy_named(name);
        match self.serve(scoped(taking(Step::Park(parking, record)), true)) {
            Decision::Answer(Answer::Whereabouts(Whereabouts::Parked)) => true,
            Decision::Answer(Answer::AllowanceSpent) => false,
            _ => panic!("it heard something else"),
        }
    }
}

/// See journal/bugs/stale-copy-arrives.md and journal/bugs/copy-blocks-a-move.md.
#[test]
fn a_named_copy_gives_way_only_to_an_identity_that_names_it_and_the_feed_shows_nothing() {
    use Whereabouts::{InTheWay, Parked, Vacant};
    let mut bench = Bench::empty();
    let in_the_way = |name| InTheWay(RecordName([name; _]));
    for (record, over, has_a_copy, heard, deletions) in [
        ((1, 5), 0, true, Parked, 0),
        ((1, 5), 1, true, Parked, 0),
        // The old fleet has gone back, to an earlier version and then to another record of this one.
        ((2, 4), 0, true, in_the_way(1), 0),
        ((2, 4), 1, true, Parked, 1),
        ((3, 4), 2, false, Vacant(4), 1),
        ((3, 4), 2, true, Parked, 2),
        // Replays.
        ((1, 5), 0, true, in_the_way(3), 2),
        ((2, 4), 1, true, in_the_way(3), 2),
        ((4, 9), 2, false, in_the_way(3), 2),
    ] {
        assert_eq!(
            bench.hears(offering(&bench, record, over, has_a_copy)),
            heard
        );
        assert_eq!(bench.deletions(), deletions);
    }
    let Step::Park(mut later, record) = bench.parking(Destination([1; _])) else {
        unreachable!()
    };
    later.version = 9;
    let steps = [
        Step::Park(later, record.clone()),
        Step::ParkNamed(later, record.clone(), None),
        Step::ParkNamed(later, record, Some(0)),
        Step::DiscardAt(0),
        Step::Discard {
            from: FROM,
            below: Some(9),
        },
    ];
    for step in steps {
        let held_back = Move {
            account: account(),
            step,
            may_evict: true,
            order: [0, 1, 2, 3, 4],
        };
        bench.commit_alone(HOME, Command::Move(held_back));
        assert_eq!(bench.deletions(), 2);
    }
    bench.serve(offering(&bench, (4, 9), 3, false));
    assert!(!bench.head().is_parked() && bench.feed().is_empty());
}

/// See journal/bugs/successor-is-rolled-back.md.
#[test]
fn on_tpms_no_app_hears_parked_until_the_copy_is_below_the_floor() {
    for is_named in [false, true] {
        let mut bench = Bench::empty().on_tpms();
        let park = |bench: &mut Bench| match is_named {
            true => bench.serve(offering(bench, (1, 1), 0, true)),
            false => bench.serve(scoped(taking(bench.parking(TO)), true)),
        };
        let is_early = |heard| match heard {
            Decision::Answer(Answer::Whereabouts(Whereabouts::Parked)) => false,
            Decision::Answer(Answer::Whereabouts(Whereabouts::Early)) if is_named => true,
            Decision::Answer(Answer::AllowanceSpent) if !is_named => true,
            _ => panic!("it heard something else"),
        };
        assert!(is_early(park(&mut bench)));
        let parked_by = bench.logs[HOME].ledger.through();
        for second in 0..=MAX_SECONDS_ABOVE {
            bench.logs[HOME].lasting.note(parked_by + second, 1);
        }
        assert!(is_early(park(&mut bench)));
        bench.logs[HOME].lasting.note(u64::MAX, 1);
        assert!(!is_early(park(&mut bench)));
        assert_eq!(bench.deletions(), 0);
    }
}

/// See journal/bugs/stale-copy-arrives.md.
#[test]
fn a_copy_gives_way_to_a_later_tickets_and_never_to_a_retry_or_a_replay() {
    for format in [6, 7] {
        let (mut bench, mut tickets) = (Bench::empty(), Vec::new());
        bench.amend(Provision::Format { format }, |_| ());
        for replaced in 0..3 {
            let ticket = bench.ticket();
            tickets.push(ticket);
            for again in tickets.iter().chain(&tickets) {
                assert!(bench.may_leave(*again));
            }
            let (parking, record) = bench.copy_named(name_a_copy([0; _], ticket));
            let held_back = Move {
                account: account(),
                step: Step::ParkAgain(parking, record, if replaced == 0 { 1 } else { 0 }),
                may_evict: true,
                order: [0, 1, 2, 3, 4],
            };
            bench.commit_alone(HOME, Command::Move(held_back));
            let copies = bench.logs[HOME].ledger.standing.totals.enrollments;
            assert_eq!(copies, replaced + 1);
            assert_eq!(bench.deletions(), if format == 6 { replaced } else { 0 });
        }
        bench.serve(arriving(Some(TO), FROM));
        assert!(bench.head().in_force().is_ok());
    }
}

#[test]
fn so_does_one_that_0_3_0_has_named_by_a_time() {
    let mut bench = Bench::empty();
    let by_time = EnrollmentId((1_800_000_000_u128 << 48).to_be_bytes());
    assert!(bench.may_leave_for(by_time));
    let ticket = bench.ticket();
    assert!(bench.may_leave(ticket) && bench.may_leave(ticket));
    assert_eq!(bench.logs[HOME].ledger.standing.totals.enrollments, 2);
}

/// See journal/bugs/a-second-park-ends-the-wait.md.
#[test]
fn on_tpms_a_copy_that_replaces_its_like_waits_as_long_as_that_would_have_and_needs_no_deletion() {
    let mut bench = Bench::empty().on_tpms();
    bench.amend(NO_CHANGE, |it| it.deletions = 0);
    for is_lasting in [false, false, true] {
        if is_lasting {
            bench.wait_for_the_floors();
        }
        let ticket = bench.ticket();
        assert_eq!(bench.may_leave(ticket), is_lasting);
    }
    let totals = &bench.logs[HOME].ledger.standing.totals;
    assert_eq!(
        (totals.enrollments, totals.parked, bench.deletions()),
        (3, 1, 0)
    );
}

/// See journal/bugs/vouchers-outlive-a-rollback.md. A closed account's notice is signed at once.
#[test]
fn on_tpms_a_locked_account_is_closed_only_once_no_order_can_undo_its_lock() {
    let (mut bench, mut closing) = (Bench::enrolled().on_tpms(), Closing::default());
    (0..GUESSES).for_each(|number| drop(bench.serve(trying(number))));
    bench.cx.tuning.close_after = Duration::ZERO;
    for is_lasting in [false, true] {
        closing.tick(&bench.cx, &mut bench.logs);
        assert_eq!(closing.accounts.is_empty(), is_lasting);
        let heard = bench.serve(asking(Asked::Notice(None), FROM, false));
        assert_eq!(matches!(heard, Decision::Stayed(None)), is_lasting);
        bench.wait_for_the_floors();
    }
}

/// A box of 0.3.0 would enroll it, and `invalid` says that no copy of the call can take effect.
#[test]
fn only_in_format_7_does_an_order_that_may_have_undone_a_leaving_bar_unused_names() {
    for format in [6, 7] {
        let (mut bench, fleet) = (Bench::empty(), NEIGHBOUR.fleet);
        bench.amend(Provision::Format { format }, |_| ());
        bench.amend(Provision::Successor { fleet }, |_| ());
        let home = &mut bench.logs[HOME].ledger;
        let charter = home.in_force().charter.clone();
        home.forge(charter, CharterCommand::ReopenedInexactly(1));
        bench.serve(bench.enrolling());
        assert_eq!(bench.head().is_unused(), format == 7);
    }
}

#[test]
fn a_park_under_another_pepper_neither_replaces_a_copy_nor_hears_that_it_is_parked() {
    for format in [5, 6, 7] {
        let mut bench = Bench::empty();
        bench.amend(Provision::Format { format }, |_| ());
        bench.serve(taking(bench.parking(TO)));
        bench.shed();
        let Step::Park(parking, record) = bench.parking(TO) else {
            unreachable!()
        };
        let mut record = record.open_proposed(&bench.cx.keys, account()).unwrap();
        record.body.pepper_check = Some(PepperCheck([9; _]));
        let record = Box::new(record.seal_proposed(&bench.cx.keys, account()));
        let heard = bench.serve(scoped(taking(Step::Park(parking, record)), true));
        assert!(matches!(
            heard,
            Decision::Answer(Answer::Whereabouts(Whereabouts::Vacant(1)))
        ));
        bench.serve(arriving(Some(TO), FROM));
        assert_eq!(bench.head().in_force(), Ok(1));
    }
}

/// See journal/bugs/refused-move-leaves-a-copy.md.
#[test]
fn a_copy_is_discarded_only_once_its_own_predecessor_is_past_it() {
    for (from, version, stays) in [
        (FROM, Some(1), true),
        (Lineage([9; _]), Some(2), true),
        (Lineage([9; _]), None, true),
        (FROM, Some(2), false),
        (FROM, None, false),
    ] {
        let mut bench = Bench::empty();
        bench.serve(taking(bench.parking(TO)));
        bench.shed();
        bench.serve(asking(Asked::Heed(version), from, stays));
        assert_eq!(bench.head().is_parked(), stays);
        assert!(!bench.head().has_left());
    }
}

/// See journal/bugs/lock-stays-behind.md.
#[test]
fn a_predecessors_lock_takes_a_free_name_or_a_copy_and_never_a_record() {
    let locking = || asking(Asked::Heed(None), FROM, true);
    let mut bench = Bench::empty();
    bench.serve(taking(bench.parking(TO)));
    bench.serve(locking());
    bench.shed();
    let reads = [Read::Status, Read::Locate, Read::Fate(TryId([1; _]))].map(Operation::Read);
    for call in reads
        .into_iter()
        .chain([bench.enrolling(), Operation::Delete])
    {
        assert!(matches!(
            bench.serve(call),
            Decision::Answer(Answer::Locked)
        ));
    }
    assert!(bench.has_arrived_from(FROM) && !bench.has_arrived_from(Lineage([9; _])));
    let onwards = bench.serve(asking(Asked::Notice(None), FROM, false));
    assert!(matches!(onwards, Decision::Stayed(None)));
    assert_eq!(bench.feed(), [(Kind::Locked, 0)]);

    let mut bench = Bench::enrolled();
    bench.serve(locking());
    assert_eq!(bench.head().in_force(), Ok(1));
}

/// See journal/bugs/receipt-of-a-dropped-fleet.md.
#[test]
fn a_name_says_that_it_has_arrived_to_a_caller_who_knows_no_predecessor() {
    let origin = |bench: &mut Bench| match bench.serve(Operation::Read(Read::Origin)) {
        Decision::Answer(answer) => answer,
        _ => panic!("it is answered at once"),
    };
    assert!(matches!(
        origin(&mut Bench::enrolled()),
        Answer::Active { .. }
    ));
    let mut bench = Bench::empty();
    assert!(matches!(origin(&mut bench), Answer::NoAccount));
    bench.serve(arriving(None, FROM));
    assert!(matches!(
        origin(&mut bench),
        Answer::Whereabouts(Whereabouts::Arrived)
    ));
}

/// See journal/bugs/moved-and-locked.md.
#[test]
fn a_name_that_is_locked_after_it_arrived_says_so_for_good() {
    let mut bench = Bench::empty();
    bench.serve(arriving(None, FROM));
    for call in [Operation::Delete, Operation::Read(Read::Status)] {
        assert!(matches!(
            bench.serve(call),
            Decision::Answer(Answer::Locked)
        ));
    }
    assert_eq!(bench.head().in_force(), Err(NoRecord::Locked));
    assert!(bench.has_arrived_from(FROM) && bench.head().closure().is_none());
}

/// See journal/bugs/self-signed-voucher.md.
#[test]
fn a_strangers_voucher_needs_a_token_that_could_lock_the_name_and_shows_in_the_feed() {
    let count = Asked::Step(Step::Arrive {
        record: None,
        from: FROM,
        guesses_left: 1,
    });
    for (asked, event) in [
        (count, (Kind::Wrong, 1)),
        (Asked::Heed(None), (Kind::Locked, 0)),
    ] {
        let mut bench = Bench::empty();
        bench.serve(asking(asked.clone(), FROM, false));
        assert_eq!(
            (bench.head().transit, bench.head().guesses_left()),
            (None, 10)
        );
        bench.serve(asking(asked, FROM, true));
        assert_eq!(bench.feed(), [event]);
    }
}

#[test]
fn in_format_5_a_notice_leaves_nothing_that_the_last_release_would_misread() {
    let mut bench = Bench::empty();
    bench.amend(Provision::Format { format: 5 }, |_| ());
    bench.serve(asking(Asked::Heed(None), FROM, true));
    assert_eq!(bench.head().transit, None);
}

const NO_CHANGE: Provision = Provision::TopUp { guesses: 0 };
const NEIGHBOUR: Predecessor = Predecessor {
    fleet: FleetId([3; _]),
    root: RootKey([4; _]),
};

fn leaving(to: Destination) -> Step {
    Step::Leave {
        to,
        from: 0,
        enrollment: None,
    }
}

/// See journal/bugs/inherited-lock-is-free.md and journal/bugs/token-with-no-scope.md.
#[test]
fn a_lock_from_a_fleet_that_nobody_named_or_a_move_to_one_costs_a_deletion() {
    for ending in [asking(Asked::Heed(None), FROM, true), taking(leaving(TO))] {
        let mut bench = Bench::empty();
        for _ in 0..2 {
            bench.serve(ending.clone());
            assert_eq!((bench.head().has_left(), bench.deletions()), (true, 1));
        }

        let mut bench = Bench::empty();
        bench.amend(NO_CHANGE, |it| it.deletions = 0);
        let heard = bench.serve(ending);
        assert!(matches!(heard, Decision::Answer(Answer::AllowanceSpent)));
        // A host may have held the command back.
        for step in [leaving(TO), bench.head().inherit_a_lock(FROM)] {
            let held_back = Move {
                account: account(),
                step,
                may_evict: false,
                order: [0, 1, 2, 3, 4],
            };
            bench.commit_alone(HOME, Command::Move(held_back));
        }
        assert!(!bench.head().has_left());
    }
}

#[test]
fn in_format_5_a_name_leaves_at_no_deletion() {
    let mut bench = Bench::empty();
    bench.amend(Provision::Format { format: 5 }, |it| it.deletions = 0);
    bench.serve(taking(leaving(TO)));
    assert_eq!((bench.head().has_left(), bench.deletions()), (true, 0));
}

#[test]
fn a_production_fleet_lets_a_name_leave_only_for_the_successor_that_its_custodians_named() {
    let (mut bench, fleet) = (Bench::empty(), NEIGHBOUR.fleet);
    let to = Destination::new(&fleet, None);
    bench.amend(NO_CHANGE, |it| it.production = true);
    let heard = bench.serve(taking(leaving(to)));
    assert!(matches!(
        heard,
        Decision::Answer(Answer::Invalid(Objection::Voucher))
    ));
    bench.amend(Provision::Successor { fleet }, |_| ());
    bench.serve(taking(leaving(TO)));
    assert!(!bench.head().has_left());
    assert!(matches!(
        bench.serve(taking(leaving(to))),
        Decision::Left(..)
    ));
    assert_eq!(bench.deletions(), 0);
}

#[test]
fn a_production_fleet_takes_only_the_word_of_the_predecessor_that_its_custodians_named() {
    let mut bench = Bench::empty();
    let named = bench.cx.keys.lineage(account(), &NEIGHBOUR);
    let count = Asked::Step(Step::Arrive {
        record: None,
        from: FROM,
        guesses_left: 1,
    });
    let (from, is_gone) = (NEIGHBOUR, true);
    for order in [
        NO_CHANGE,
        Provision::Predecessor(Inheritance { from, is_gone }),
    ] {
        bench.amend(order, |it| it.production = true);
        for strangers in [
            taking(bench.parking(TO)),
            asking(count.clone(), FROM, true),
            asking(Asked::Heed(None), FROM, true),
            taking(bench.head().inherit_a_lock(named)),
        ] {
            let heard = bench.serve(strangers);
            assert!(matches!(
                heard,
                Decision::Answer(Answer::Invalid(Objection::Voucher))
            ));
        }
    }
    bench.serve(asking(Asked::Heed(None), named, true));
    assert_eq!((bench.head().has_left(), bench.deletions()), (true, 0));
}

const SECRET: [u8; 32] = [1; _];
const WRITES: [fn(&Bench) -> Operation; 2] = [|it| it.writing(1, RIGHT), |it| it.resetting(1)];

fn leaving_with_its_record() -> Operation {
    Operation::Move(Moving {
        asked: Asked::Step(Step::Leave {
            to: TO,
            from: 1,
            enrollment: None,
        }),
        secret: Some(ResetSecret::new(SECRET)),
        names_the_record: true,
        ..Moving::default()
    })
}

fn is_put_off(heard: Decision) -> bool {
    matches!(heard, Decision::Answer(Answer::AllowanceSpent))
}

fn command_to(step: Step) -> Command {
    Command::Move(Move {
        account: account(),
        step,
        may_evict: false,
        order: [0, 1, 2, 3, 4],
    })
}

impl Bench {
    fn window(&self) -> u64 {
        Sizes::of(&self.logs[HOME].ledger.in_force().charter).window
    }

    fn through(&self) -> u64 {
        self.logs[HOME].ledger.through()
    }

    /// Home commits so many empty entries, ahead of whatever this box has proposed.
    fn pass_entries(&mut self, entries: u64) {
        let home = &mut self.logs[HOME].ledger;
        for _ in 0..entries {
            home.begin_next_entry();
            home.end_entry();
        }
        self.cx.seen[HOME] = home.tip().through;
    }
}

/// The old fleet, once home has so many entries of a leaving. Nothing else has heard of it.
fn with_entries_of_a_leaving(entries: usize) -> Bench {
    let (mut bench, secret) = (Bench::empty(), ResetSecret::new(SECRET));
    let Operation::Enroll(mut enrollment) = bench.enrolling() else {
        unreachable!()
    };
    let keys = &bench.cx.keys;
    let mut record = enrollment.record.open_proposed(keys, account()).unwrap();
    record.body.reset_check = secret.check();
    *enrollment.record = record.seal_proposed(keys, account());
    bench.serve(Operation::Enroll(enrollment));
    bench.request(leaving_with_its_record());
    (0..entries).for_each(|_| bench.apply(HOME));
    bench.requests.dismiss(&mut bench.cx);
    bench.outcome();
    // What it had proposed next dies with it.
    bench.logs[HOME].proposer = Bench::empty().logs.into_iter().next().unwrap().proposer;
    bench
}

/// The leader logs the entry that erases the record, and is cut off. An order may open the vault from its copy.
/// See journal/bugs/a-leaving-comes-back.md.
#[test]
fn no_copy_is_ended_while_an_order_could_bring_its_uncommitted_leaving_back() {
    let has_left = |entries: &usize| with_entries_of_a_leaving(*entries).head().has_left();
    let committed = (1..10).find(has_left).unwrap() - 1;
    let fates: [fn(&mut Bench); 4] = [
        |old| drop(old.serve(old.writing(1, RIGHT))),
        |old| drop(old.serve(old.resetting(1))),
        |old| drop(old.serve(Operation::Delete)),
        |old| (0..GUESSES).for_each(|number| drop(old.serve(trying(number)))),
    ];
    for (number, fate) in fates.into_iter().enumerate() {
        let (mut old, mut new) = (
            with_entries_of_a_leaving(committed).on_tpms(),
            Bench::empty(),
        );
        assert_eq!(
            new.hears(offering(&new, (1, 1), 0, true)),
            Whereabouts::Parked
        );
        fate(&mut old);
        let identify = Asked::Notice(Some(RecordName([1; _])));
        if let Decision::Stayed(Some(version)) = old.serve(asking(identify, FROM, false)) {
            new.serve(offering(&new, (2, version), 1, false));
        }
        new.serve(arriving(Some(TO), FROM));
        assert_eq!(new.head().in_force(), Ok(1), "fate {number} loses the key");
    }
}

/// A leader that is cut off can log both, and the other boxes then go on with neither.
#[test]
fn a_write_that_was_proposed_before_the_announcement_was_committed_does_nothing() {
    for write in WRITES {
        let mut bench = with_entries_of_a_leaving(0).on_tpms();
        let announcement = command_to(Step::Announce(1));
        bench.propose(HOME, announcement);
        assert!(is_put_off(bench.serve(write(&bench))));
        assert_eq!(bench.head().in_force(), Ok(1));
    }
}

#[test]
fn an_announced_record_is_served_and_the_feed_shows_nothing() {
    let mut bench = with_entries_of_a_leaving(2).on_tpms();
    assert!(bench.head().announced().is_some());
    assert!(matches!(bench.serve(trying(RIGHT)), Decision::Right { .. }));
    let enrollments = bench.feed().into_iter().filter(|it| it.0 == Kind::Enrolled);
    assert_eq!(enrollments.count(), 1);
}

/// The box and the phone die after the announcement. By the next write the new fleet may have been given up.
#[test]
fn a_move_that_was_cut_off_long_ago_is_finished_by_no_write() {
    for (write, on_tpms) in WRITES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = with_entries_of_a_leaving(2);
        if on_tpms {
            bench = bench.on_tpms();
            bench.pass_entries(2 * bench.window());
            bench.wait_for_the_floors();
        }
        let heard = bench.serve(write(&bench));
        assert!(matches!(heard, Decision::Answer(Answer::Changed)));
        let heard = bench.hears(Operation::Move(Moving::default()));
        assert_eq!((heard, bench.head().transit), (Whereabouts::Here(2), None));
    }
}

/// A host holds back the last `Leave` that any box would propose. The write waits for every entry that could take that.
#[test]
fn on_tpms_a_write_waits_until_no_order_can_undo_the_last_entry_that_a_leaving_could_take() {
    let leaves_in = |late: u64| {
        let mut bench = with_entries_of_a_leaving(2).on_tpms();
        let announced = bench.head().announced().unwrap();
        bench.pass_entries(announced + bench.window() - 1 - bench.through());
        bench.request(leaving_with_its_record());
        bench.apply(HOME);
        bench.requests.dismiss(&mut bench.cx);
        bench.outcome();
        bench.pass_entries(announced + late - 1 - bench.through());
        bench.apply(HOME);
        assert_eq!(bench.through(), announced + late);
        bench.head().has_left()
    };
    let last = 2 * Bench::empty().window();
    assert!(leaves_in(last) && !leaves_in(last + 1));

    for (write, late) in WRITES
        .into_iter()
        .flat_map(|it| [(it, last - 1), (it, last)])
    {
        let mut bench = with_entries_of_a_leaving(2).on_tpms();
        bench.pass_entries(bench.head().announced().unwrap() + late - bench.through());
        bench.wait_for_the_floors();
        assert_eq!(is_put_off(bench.serve(write(&bench))), late < last);
    }
}

#[test]
fn a_late_move_is_announced_anew_and_no_withdrawal_of_the_earlier_announcement_ends_that() {
    let mut bench = with_entries_of_a_leaving(2).on_tpms();
    let earlier = bench.head().announced().unwrap();
    bench.pass_entries(earlier + bench.window() - bench.through());
    bench.request(leaving_with_its_record());
    (0..2).for_each(|_| bench.apply(HOME));
    assert_eq!(bench.head().announced(), Some(bench.through()));
    let withdrawal = Step::Withdraw(earlier);
    assert!(!bench.head().is_due(&withdrawal, false));
    bench.apply(HOME);
    assert!(bench.head().has_left());
}

#[test]
fn a_withdrawal_loses_no_origin_and_the_feed_shows_nothing_of_it() {
    let mut bench = with_entries_of_a_leaving(2);
    let mut head = bench.head();
    head.transit = Some(Transit::Announced(1, Some(FROM)));
    let bytes = head.to_bytes();
    let row = Row::new(Key::of(account()), &bytes, segments::Record::AsBefore);
    bench.logs[HOME].ledger.store.put(row);
    assert!(bench.has_arrived_from(FROM));
    let feed = bench.feed();
    bench.commit_alone(HOME, command_to(Step::Withdraw(1)));
    assert_eq!(bench.head().transit, Some(Transit::Arrived(FROM)));
    assert_eq!(bench.feed(), feed);
}
