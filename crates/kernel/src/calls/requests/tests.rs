//! Each kind of request, on one box whose logs commit only when the test says so.

mod allowance;
mod dates;
mod distances;
mod horizons;
mod moves;
mod orphans;
mod races;
mod reads;
mod retyping;
mod rewriting;
mod rollback;
mod turns;
mod wear;
mod writes;

use std::time::Duration;

use hushvault_protocol::Version;
use hushvault_protocol::exchange::Proof;
use hushvault_protocol::wire::{Answer, Hint, Objection};

use super::{Forgetting, Operation, Read, Recovering, Request, Requests, Resetting};
use crate::base::tuning::{LONGEST_WAIT_WHEN_LEAVING, OUTCOME_TICKS, PATIENCE_TICKS};
use crate::base::{LOGS, RequestId};
use crate::consensus::context::{Decision, Receipt};
use crate::consensus::frames::Batch;
use crate::consensus::replica::{Replica, Rulings};
use crate::fixtures::{MemoryDisk, TestContext, context};
use crate::governance::keys::{AccountHash, TryId};
use crate::ledger::command::{Attempt, Command, Enrollment, Fence, Milestone};
use crate::ledger::head::Head;
use crate::ledger::record::Record;
use crate::ledger::{Committed, Ledger};
use crate::policy::Effect;

const HOME: usize = 0;
/// The try with the right password. Every other number is a wrong one.
const RIGHT: u8 = 100;

fn account() -> AccountHash {
    AccountHash::unused(HOME)
}

fn trying(number: u8) -> Operation {
    trying_at(1, number)
}

fn trying_at(version: Version, number: u8) -> Operation {
    let (expected, presented) = (Proof::new([RIGHT; _]), Proof::new([number; _]));
    let attempt = Attempt::new(
        &context(1).keys,
        (account(), version, TryId([number; _])),
        &expected,
        &presented,
    );
    Operation::of_a_try(attempt, None, Vec::new())
}

fn fence(version: Version) -> Command {
    let (account, after) = (account(), 0);
    let change = Milestone { account, version };
    Command::Fence(Fence { change, after })
}

impl Request {
    pub(crate) fn move_to(&mut self, account: AccountHash) {
        self.account = account;
        std::sync::Arc::make_mut(&mut self.stored).account = account;
    }
}

struct Bench {
    cx: TestContext,
    logs: [Replica; LOGS],
    disk: MemoryDisk,
    shelf: std::sync::Arc<crate::store::Shelf>,
    requests: Requests,
    forgetting: Forgetting,
    last_id: RequestId,
    last_receipt: Receipt,
}

impl Bench {
    fn empty() -> Self {
        let mut cx = context(1);
        let ledgers = Ledger::for_each_log(&cx.keys);
        let shelf = Default::default();
        let logs = ledgers.map(|ledger| Replica::new(&mut cx, 1, ledger, &shelf));
        Self {
            cx,
            logs,
            disk: MemoryDisk::default(),
            shelf,
            requests: Requests::default(),
            forgetting: Forgetting::default(),
            last_id: 0,
            last_receipt: Receipt::default(),
        }
    }

    fn enrolled() -> Self {
        let mut bench = Self::empty();
        bench.request(bench.enrolling());
        assert!(bench.commit(HOME).is_some());
        bench
    }

    fn enrolling(&self) -> Operation {
        let record: Record = postcard::from_bytes(&[0; 200]).unwrap();
        let record = record.seal_proposed(&self.cx.keys, account()).into();
        Operation::Enroll(Enrollment {
            account: account(),
            id: (self.cx.keys).enrollment(account(), &hushvault_protocol::EnrollmentId([0; _])),
            version: 0,
            record,
            may_evict: false,
        })
    }

    /// As a call makes it, after its read.
    fn new_request(&self, of: AccountHash, operation: Operation) -> (Request, Receipt) {
        let home = &self.logs[of.home()].ledger;
        Request::new(home.read(&self.disk, of, operation.write()), operation)
    }

    fn head(&self) -> Head {
        let home = &self.logs[HOME].ledger;
        home.head_from(&home.read(&self.disk, account(), None))
            .unwrap()
    }

    /// Long after the account's last change.
    fn shed(&mut self) {
        let home = &mut self.logs[HOME].ledger;
        home.shed_everything(&mut self.disk, &self.cx.keys);
        self.cx.seen[HOME] = home.tip().through;
    }

    /// So many ticks of looking through the lanes. Nothing commits meanwhile.
    fn look_back(&mut self, ticks: u64) {
        for _ in 0..ticks {
            for read in self.forgetting.tick(&self.cx, &mut self.logs) {
                self.forgetting.looked_up(read.finish(&self.disk));
            }
        }
    }

    fn are_lanes_empty(&self) -> bool {
        (self.logs.iter()).all(|it| it.ledger.lanes.rows().next().is_none())
    }

    /// Until the lanes have had time to forget everything.
    fn tidy_up(&mut self) {
        for _ in 0..1000 {
            self.look_back(1);
            self.commit_everywhere_and_tick();
        }
        assert!(self.are_lanes_empty());
    }

    /// This and the next three return the outcome of the last request, if it has just come.
    fn request(&mut self, operation: Operation) -> Option<Decision> {
        self.request_for(account(), operation)
    }

    fn request_for(&mut self, of: AccountHash, operation: Operation) -> Option<Decision> {
        self.last_id += 1;
        let request;
        (request, self.last_receipt) = self.new_request(of, operation);
        self.requests
            .request(&mut self.cx, &mut self.logs, self.last_id, request);
        self.outcome()
    }

    fn tick(&mut self) -> Option<Decision> {
        self.cx.situation.now += self.cx.tuning.tick;
        self.requests.tick(&mut self.cx, &mut self.logs);
        self.outcome()
    }

    fn commit(&mut self, log: usize) -> Option<Decision> {
        self.apply(log);
        self.outcome()
    }

    /// Commits and applies all that has been proposed in one log.
    fn apply(&mut self, log: usize) {
        let (
            cx,
            Replica {
                proposer, ledger, ..
            },
        ) = (&mut self.cx, &mut self.logs[log]);
        let mut ruled: [Rulings; LOGS] = Default::default();
        cx.situation.now += cx.tuning.batch;
        proposer.close_if_due(cx);
        for bytes in proposer.unsent(cx, 1) {
            let batch: Batch = postcard::from_bytes(&bytes).unwrap();
            ledger.begin_next_entry();
            ledger.begin_batch(batch.seen, batch.stamps);
            let heads = &mut batch.heads.iter();
            let commands = batch.commands.into_iter().map(Committed::assumed);
            let rulings = commands.map(|command| ledger.rule_on(command, heads, &cx.keys));
            ruled[log].extend(proposer.committed(cx.now, batch.number, rulings.collect()));
            ledger.end_entry();
            cx.seen[log] = ledger.tip().through;
        }
        self.requests.poll(cx, &mut self.logs, ruled);
    }

    fn commit_everywhere_and_tick(&mut self) {
        let ends = self.cx.now + self.cx.tuning.tick;
        for log in 0..LOGS {
            self.cx.situation.now = ends - self.cx.tuning.batch;
            self.apply(log);
        }
        self.requests.tick(&mut self.cx, &mut self.logs);
    }

    /// Makes a request, and commits in every log until it has an outcome.
    fn serve(&mut self, operation: Operation) -> Decision {
        self.serve_for(account(), operation)
    }

    fn serve_for(&mut self, of: AccountHash, operation: Operation) -> Decision {
        let at_once = self.request_for(of, operation);
        let round = |_| {
            (0..LOGS)
                .find_map(|log| self.commit(log))
                .or_else(|| self.tick())
        };
        at_once
            .or_else(|| (0..OUTCOME_TICKS).find_map(round))
            .unwrap()
    }

    /// As another box would have.
    fn commit_alone(&mut self, log: usize, command: Command) {
        self.propose(log, command);
        self.commit(log);
    }

    fn propose(&mut self, log: usize, command: Command) {
        let (head, proposer) = (self.head(), &mut self.logs[log].proposer);
        match command.needs_head() {
            Some(_) => proposer.commit_with(&self.cx, None, (command, &head)),
            None => proposer.commit(&self.cx, None, command),
        }
    }

    fn outcome(&mut self) -> Option<Decision> {
        let effects = self.cx.host.take_effects().into_iter();
        let mut outcomes = effects.filter_map(|effect| match effect {
            Effect::Outcome(id, outcome) => Some((id, outcome)),
            _ => None,
        });
        let (id, outcome) = outcomes.next()?;
        assert!(id == self.last_id && outcomes.next().is_none());
        Some(self.last_receipt.clone().redeem(outcome))
    }
}

#[test]
fn a_right_try_needs_one_commit_and_hears_nothing_before_it() {
    let mut bench = Bench::enrolled();
    assert!(bench.request(trying(RIGHT)).is_none());
    assert!((1..LOGS).all(|other| bench.commit(other).is_none()));
    assert!(matches!(
        bench.commit(HOME),
        Some(Decision::Right {
            guesses_left: 10,
            ..
        })
    ));
}

#[test]
fn a_wrong_try_is_answered_only_once_it_is_tallied_and_every_lane_has_heard_of_that() {
    let mut bench = Bench::enrolled();
    bench.request(trying(1));
    let (held, tallied) = (bench.commit(HOME), bench.commit(HOME));
    assert!(held.is_none() && tallied.is_none() && bench.tick().is_none());
    assert!((1..LOGS - 1).all(|lane| bench.commit(lane).is_none()));
    assert!(matches!(
        bench.commit(LOGS - 1),
        Some(Decision::Answer(Answer::Wrong { guesses_left: 9 }))
    ));
}

#[test]
fn a_right_try_reads_the_count_only_once_this_box_has_reached_its_lanes_horizon() {
    let mut bench = Bench::enrolled();
    let home = &mut bench.logs[HOME].ledger;
    let mut horizon = home.tip().through;
    horizon.index += 2;
    home.begin_batch([horizon; LOGS], Default::default());
    bench.request(trying(RIGHT));
    assert!(bench.commit(HOME).is_none());
    bench.logs[HOME].proposer.barrier(None);
    assert!(matches!(bench.commit(HOME), Some(Decision::Right { .. })));
}

#[test]
fn only_a_barrier_lets_a_box_say_that_there_is_no_account_but_a_record_is_found_at_once() {
    for read in [Read::Locate, Read::Status, Read::Recall(TryId([1; _]))] {
        let mut bench = Bench::empty();
        assert!(bench.request(Operation::Read(read)).is_none());
        assert!(matches!(
            bench.commit(HOME),
            Some(Decision::Answer(Answer::NoAccount))
        ));
    }
    assert!(matches!(
        Bench::enrolled().request(Operation::Read(Read::Locate)),
        Some(Decision::Located(_))
    ));
}

#[test]
fn only_a_barrier_lets_a_box_say_which_record_is_current() {
    let mut bench = Bench::enrolled();
    let read = Operation::Read(Read::LocateCurrent);
    assert!(bench.request(read).is_none());
    assert!(matches!(bench.commit(HOME), Some(Decision::Located(_))));
}

#[test]
fn a_recall_waits_for_a_barrier_and_hears_the_present_count_or_version() {
    let end = |bench: &mut Bench, operation| {
        assert!(bench.request(operation).is_none());
        let outcome = (0..OUTCOME_TICKS).find_map(|_| {
            let committed = (0..LOGS).find_map(|log| bench.commit(log));
            committed.or_else(|| bench.tick())
        });
        let Some(Decision::Answer(answer)) = outcome else {
            panic!("there is no answer")
        };
        format!("{answer:?}")
    };
    let recall = |number| Operation::Read(Read::Fate(TryId([number; _])));
    assert_eq!(end(&mut Bench::empty(), recall(1)), "Unseen { version: 0 }");
    let bench = &mut Bench::enrolled();
    for (operation, answer) in [
        (recall(1), "Unseen { version: 1 }"),
        (trying(1), "Wrong { guesses_left: 9 }"),
        (trying(2), "Wrong { guesses_left: 8 }"),
        (recall(1), "Wrong { guesses_left: 8 }"),
        (Operation::Delete, "Locked"),
        (recall(1), "Locked"),
        (recall(3), "Locked"),
    ] {
        assert_eq!(end(bench, operation), answer);
    }
}

#[test]
fn a_second_enrollment_is_sent_to_look_at_the_first() {
    let mut bench = Bench::empty();
    assert!(bench.request(bench.enrolling()).is_none());
    assert!(matches!(
        bench.commit(HOME),
        Some(Decision::Answer(Answer::Enrolled { guesses_left: 10 }))
    ));
    bench.request(bench.enrolling());
    assert!(matches!(bench.commit(HOME), Some(Decision::Taken(_, 10))));
}

#[test]
fn a_reset_with_another_key_is_refused_only_after_a_barrier() {
    let (mut bench, of) = (
        Bench::enrolled(),
        Milestone {
            account: account(),
            version: 1,
        },
    );
    assert!(
        bench
            .request(Operation::Reset(Resetting {
                key: None,
                earliest: 2,
                of,
                id: TryId([1; _]),
                change: None
            }))
            .is_none()
    );
    assert!(matches!(
        bench.commit(HOME),
        Some(Decision::Answer(Answer::Invalid(Objection::OtherKey)))
    ));
}

#[test]
fn a_deletion_is_answered_only_once_every_lane_is_fenced() {
    for slow in 1..LOGS {
        let mut bench = Bench::enrolled();
        bench.request(Operation::Delete);
        let rounds = || (0..5).flat_map(|_| 0..LOGS);
        assert!(
            rounds()
                .filter(|log| *log != slow)
                .all(|log| bench.commit(log).is_none())
        );
        let outcome = rounds().find_map(|log| bench.commit(log));
        assert!(matches!(outcome, Some(Decision::Answer(Answer::Locked))));
    }
}

#[test]
fn a_request_that_is_given_up_or_dismissed_gets_no_second_outcome_when_it_commits() {
    let mut bench = Bench::enrolled();
    bench.request(trying(RIGHT));
    assert!((0..PATIENCE_TICKS).all(|_| bench.tick().is_none()));
    let outcome = (PATIENCE_TICKS..OUTCOME_TICKS).find_map(|_| bench.tick());
    assert!(matches!(outcome, Some(Decision::Hint(Hint::GaveUp))));
    assert!(bench.commit(HOME).is_none());

    bench.request(trying(RIGHT));
    bench.requests.dismiss(&mut bench.cx);
    assert!(matches!(
        bench.outcome(),
        Some(Decision::Hint(Hint::NoMajority))
    ));
    assert!(bench.commit(HOME).is_none());
}

#[test]
fn a_box_that_is_leaving_ends_its_requests_in_time_with_any_tick_that_a_config_allows() {
    for tick_ms in [1, 20, 22, 40, 333, 1000] {
        let mut bench = Bench::enrolled();
        (bench.cx.tuning.tick, bench.cx.leaving) = (Duration::from_millis(tick_ms), true);
        bench.request(trying(RIGHT));
        let began = bench.cx.now;
        while bench.tick().is_none() {}
        assert!(
            bench.cx.now - began <= LONGEST_WAIT_WHEN_LEAVING,
            "{tick_ms} ms"
        );
    }
}
