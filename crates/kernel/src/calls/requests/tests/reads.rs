//! Requests on an account that is only on the disk.

use super::rollback::guesses_left;
use super::*;

impl Bench {
    fn send(&mut self, (request, receipt): (Request, Receipt)) -> Option<Decision> {
        (self.last_id, self.last_receipt) = (self.last_id + 1, receipt);
        (self.requests).request(&mut self.cx, &mut self.logs, self.last_id, request);
        self.outcome()
    }

    /// A `finish` that reads nothing.
    fn under_a_ticket(&mut self, operation: Operation) -> Option<(Request, Receipt)> {
        let Decision::Located(found) = self.serve(Operation::Read(Read::Locate)) else {
            panic!("no exchange began")
        };
        let stored = found.head.as_if_read(0, account(), operation.write())?;
        Some(Request::new(stored, operation))
    }
}

#[test]
fn a_tickets_head_serves_until_memory_drops_a_change_that_it_lacks() {
    let mut bench = Bench::enrolled();
    bench.serve(trying(1));
    bench.shed();
    let [first, second] = [(); 2].map(|()| bench.under_a_ticket(trying(RIGHT)).unwrap());
    bench.serve(trying(2));
    bench.send(first);
    assert_eq!(bench.commit(HOME).and_then(guesses_left), Some(8));
    bench.shed();
    assert!(matches!(bench.send(second), Some(Decision::Unread)));
    assert!(bench.logs.iter().all(|it| it.proposer.is_idle()));
}

#[test]
fn a_write_that_is_done_is_never_charged_however_many_have_followed_it() {
    let mut bench = Bench::enrolled();
    for version in 1..6 {
        bench.serve(bench.resetting(version));
        bench.tidy_up();
        bench.shed();
        assert_eq!(bench.under_a_ticket(trying(RIGHT)).is_some(), version < 3);
        let retry = bench.serve(trying_at(version + 1, 201));
        assert!(matches!(retry, Decision::Answer(Answer::Changed)));
    }
    assert_eq!(bench.head().guesses_left(), 10);
}

#[test]
fn a_right_try_waits_for_the_tally_of_a_hold_that_a_lane_has_forgotten() {
    let mut bench = Bench::worn();
    let mut floors = bench.logs.each_ref().map(|it| it.ledger.stamp());
    floors[HOME].index += 1;
    let (through, keep) = (bench.logs[4].ledger.through(), Vec::new());
    let forget = crate::ledger::command::Forget {
        through,
        floors,
        keep,
    };
    bench.commit_alone(4, Command::Forget(forget.into()));
    bench.request(trying(RIGHT));
    assert!(bench.commit(1).is_none());
    bench.logs[HOME].proposer.barrier(None);
    assert_eq!(bench.commit(HOME).and_then(guesses_left), Some(4));
}

#[test]
fn the_read_of_a_request_that_waits_never_gets_as_old_as_the_window() {
    let mut bench = Bench::enrolled();
    bench.request(trying(RIGHT));
    let window = crate::store::Sizes::of(&bench.cx.charter).window;
    for _ in 0..3 * window {
        let home = &mut bench.logs[HOME].ledger;
        home.begin_next_entry();
        home.end_entry();
        let read = &bench.requests.open[&bench.last_id].request.stored;
        assert!(home.through() - read.as_of.index <= window * 7 / 8);
        bench.requests.tick(&mut bench.cx, &mut bench.logs);
    }
}

#[test]
fn a_tickets_head_that_is_old_when_it_comes_outlasts_the_wait_for_its_commit() {
    let mut bench = Bench::enrolled();
    let finish = bench.under_a_ticket(trying(RIGHT)).unwrap();
    bench.serve(trying(1));
    for _ in 0..crate::store::Sizes::of(&bench.cx.charter).window {
        bench.logs[HOME].ledger.begin_next_entry();
        bench.logs[HOME].ledger.end_entry();
    }
    bench.tick();
    assert!(bench.send(finish).is_none() && bench.tick().is_none());
    let home = &bench.logs[HOME].ledger;
    assert!(!home.is_ageing(&bench.requests.open[&bench.last_id].request.stored));
    assert_eq!(bench.commit(HOME).and_then(guesses_left), Some(9));
}
