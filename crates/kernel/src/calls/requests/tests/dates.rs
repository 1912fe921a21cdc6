//! A host whose clock is false, and so lets any token through.

use hushvault_edge::token::Issuer;
use hushvault_protocol::token::{Denial, IssuerName};

use super::*;
use crate::base::tuning::{
    DATE_WITNESSES, {COMMAND_BYTES, MAX_BATCH_BYTES},
};
use crate::calls::requests::Grant;
use crate::ledger::dates::{Date, Dateline};

const DAY: u64 = 24 * 3600;

/// A token that is valid for that day.
fn token_of(day: u64) -> Grant {
    let key = Issuer::from_seed([9; 32]).public_key();
    let date = Date {
        seconds: day * DAY,
        issuer: IssuerName(*key.0.first_chunk().unwrap()),
    };
    Grant {
        date,
        expiry: (day + 1) * DAY,
        is_ticket: false,
    }
}

impl Bench {
    fn request_with(&mut self, grant: Grant, of: AccountHash, it: Operation) -> Option<Decision> {
        self.last_id += 1;
        let mut request;
        (request, self.last_receipt) = self.new_request(of, it);
        request.grant = Some(grant);
        (self.requests).request(&mut self.cx, &mut self.logs, self.last_id, request);
        self.outcome()
    }

    fn hear_the_date_of(&mut self, Grant { date, expiry, .. }: Grant) {
        let date = Some(date);
        let of_another_box = Command::Dateline(Dateline { date, expiry });
        (self.logs[HOME].ledger).assume(of_another_box, &self.cx.keys);
    }

    fn denies(&mut self, grant: Grant, of: AccountHash) -> bool {
        let at_once = self.request_with(grant, of, Operation::Read(Read::Status));
        let decision = at_once.or_else(|| self.commit(of.home())).unwrap();
        matches!(decision, Decision::Answer(Answer::Denied(Denial::Expired)))
    }
}

#[test]
fn a_date_from_one_lane_outlasts_a_restart_and_ends_tokens_and_tickets_in_every_log() {
    let mut bench = Bench::enrolled();
    bench.request_with(token_of(5), account(), trying(RIGHT));
    assert!(matches!(bench.commit(HOME), Some(Decision::Right { .. })));
    (bench.requests, bench.cx.date) = Default::default();

    assert!((0..LOGS).all(|log| bench.denies(token_of(4), AccountHash::unused(log))));
    let ticket = Grant {
        is_ticket: true,
        ..token_of(4)
    };
    let decision = bench.request_with(ticket, account(), Operation::Delete);
    assert!(matches!(decision, Some(Decision::Hint(Hint::GaveUp))));
    assert!(!bench.denies(token_of(5), account()));
}

#[test]
fn a_deletion_that_is_held_back_until_its_log_has_a_later_date_does_nothing() {
    let mut bench = Bench::enrolled();
    bench.request_with(token_of(4), account(), Operation::Delete);
    bench.hear_the_date_of(token_of(5));

    let decision = bench.commit(HOME);
    assert_eq!(bench.logs[HOME].ledger.standing(account()), Ok(10));
    assert!(matches!(
        decision,
        Some(Decision::Answer(Answer::Denied(_)))
    ));
}

#[test]
fn a_write_that_is_held_back_until_its_log_has_a_later_date_does_nothing() {
    let mut bench = Bench::enrolled();
    bench.request_with(token_of(4), account(), bench.writing(1, RIGHT));
    bench.hear_the_date_of(token_of(5));

    assert!(bench.commit(HOME).is_some());
    assert_eq!(bench.logs[HOME].ledger.standing(account()), Ok(10));
}

/// A host can fill a batch so that it ends between a reset's two commands.
#[test]
fn a_reset_that_is_held_back_until_its_log_has_a_later_date_does_nothing_and_ends() {
    let most = MAX_BATCH_BYTES / COMMAND_BYTES;
    for others in (most - 4..most).chain([0]) {
        let mut bench = Bench::enrolled();
        for _ in 0..others {
            let other = Command::Refill(u64::MAX);
            bench.logs[HOME].proposer.commit(&bench.cx, None, other);
        }
        bench.request_with(token_of(4), account(), bench.resetting(1));
        bench.hear_the_date_of(token_of(5));

        let decision = bench.commit(HOME);
        assert_eq!(bench.logs[HOME].ledger.standing(account()), Ok(10));
        // If it went round again, it would void the commands of others with it.
        assert!(decision.is_some() && bench.logs[HOME].proposer.is_idle());
    }
}

#[test]
fn tokens_from_the_future_deny_nobody_until_enough_accounts_have_shown_them() {
    let mut bench = Bench::enrolled();
    bench.cx.situation.charter = context(45).situation.charter;
    for number in 1..=DATE_WITNESSES as u8 {
        assert!(!bench.denies(token_of(4), account()));
        for day in 900..920 {
            bench.denies(token_of(day), AccountHash([number; _]));
        }
    }
    assert!(bench.denies(token_of(4), account()));
}

#[test]
fn a_box_that_has_had_no_calls_still_knows_how_much_time_may_have_passed() {
    let mut bench = Bench::enrolled();
    bench.hear_the_date_of(token_of(4));
    bench.requests.tick(&mut bench.cx, &mut bench.logs);
    bench.cx.now += Duration::from_secs(DAY);
    assert!(!bench.denies(token_of(5), account()));
    assert!(bench.denies(token_of(4), account()));
}

/// See `journal/bugs/clock-set-back-revives-tokens.md`.
#[test]
fn a_host_that_slows_the_monotonic_clock_keeps_no_token_alive() {
    let mut bench = Bench::enrolled();
    assert!(!bench.denies(token_of(4), account()));
    bench.cx.now += Duration::from_secs(DAY / 4);
    assert!(!bench.denies(token_of(5), account()));
    assert!(bench.denies(token_of(4), account()));
}
