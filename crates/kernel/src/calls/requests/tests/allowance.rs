//! The allowance in virtual time. It and every rate are a ten-thousandth of the real ones.

use std::sync::Arc;

use hushvault_protocol::GUESSES;

use super::*;
use crate::base::tuning::{LOOK_TICKS, ORPHAN_TICKS, REFILL_STEPS, REFILL_TIME};
use crate::calls::requests::Refilling;
use crate::calls::requests::lanes::spare_the_depleted;
use crate::consensus::raft::Reach;
use crate::governance::Charter;
use crate::governance::amendment::{Provision, Tenure};
use crate::governance::budget::Budget;
use crate::governance::keys::{Keys, Membership, Seed};
use crate::ledger::command::Refund;
use crate::ledger::moves::Step;
use crate::ledger::rulings::Ruling;

const SCALE: u64 = 10_000;
const LANES_PART: u64 = Charter::ALLOWANCE / SCALE / LOGS as u64;
/// Peak's hostile guesses and typos in a second. Here no typo is refunded.
const PEAK: u64 = 1000 + 3334;
const HOUR: u64 = 3600;

struct Siege {
    bench: Bench,
    refilling: Refilling,
    strangers: u64,
}

impl Siege {
    fn new() -> Self {
        let mut bench = Bench::empty();
        let mut charter = bench.cx.charter.clone();
        charter.allowance /= SCALE;
        charter.deletions = DELETIONS * LOGS as u64;
        let (seed, tenure) = (Seed::new([0; 32]), Tenure::default());
        bench.cx.keys = Arc::new(Keys::new(&Membership {
            seed,
            charter,
            tenure,
            signatures: Vec::new(),
        }));
        for (log, ledger) in bench
            .logs
            .iter_mut()
            .zip(Ledger::for_each_log(&bench.cx.keys))
        {
            log.ledger = ledger;
        }
        bench.serve(bench.enrolling());
        Self {
            bench,
            refilling: Refilling::default(),
            strangers: 0,
        }
    }

    fn rule_on(&mut self, lane: usize, command: Command) -> Ruling {
        (self.bench.logs[lane].ledger).assume(command, &self.bench.cx.keys)
    }

    fn attempt(&self, stranger: u64, number: u8) -> Attempt {
        let hash = blake3::hash(&stranger.to_le_bytes());
        let account = AccountHash(std::array::from_fn(|at| hash.as_bytes()[at]));
        let (expected, presented) = (Proof::new([RIGHT; _]), Proof::new([number; _]));
        Attempt::new(
            &self.bench.cx.keys,
            (account, 1, TryId([number; _])),
            &expected,
            &presented,
        )
    }

    /// At one more stranger's account. Says whether the lane judged it.
    fn guess(&mut self, lane: usize) -> bool {
        self.strangers += 1;
        let attempt = self.attempt(self.strangers, 1);
        matches!(self.rule_on(lane, Command::Attempt(attempt)), Ruling::Held)
    }

    /// At one more stranger's account, through the box. Gives the number that were judged.
    fn guess_until_refused(&mut self, most: u8) -> u64 {
        self.strangers += 1;
        let stranger = self.attempt(self.strangers, 1).account;
        let Operation::Enroll(mut enrollment) = self.bench.enrolling() else {
            unreachable!()
        };
        let record: Record = postcard::from_bytes(&[0; 200]).unwrap();
        enrollment.account = stranger;
        enrollment.record = record.seal_proposed(&self.bench.cx.keys, stranger).into();
        self.bench
            .serve_for(stranger, Operation::Enroll(enrollment));
        let is_judged = |number: &u8| {
            let guess =
                Operation::of_a_try(self.attempt(self.strangers, *number), None, Vec::new());
            let decision = self.bench.serve_for(stranger, guess);
            !matches!(decision, Decision::Answer(Answer::AllowanceSpent))
        };
        (1..=most).take_while(is_judged).count() as u64
    }

    fn drain(&mut self, lane: usize) -> u64 {
        (0..).take_while(|_| self.guess(lane)).count() as u64
    }

    fn pass_a_second(&mut self) {
        let bench = &mut self.bench;
        let then = bench.cx.now + Duration::from_secs(1);
        self.refilling
            .tick(&bench.cx, &mut bench.logs, [true; LOGS]);
        for log in 0..LOGS {
            if !bench.logs[log].proposer.is_idle() {
                bench.commit(log);
            }
        }
        bench.cx.situation.now = then;
    }

    /// Each of these lanes gets the whole rate. Gives the number of guesses that they declined.
    fn endure(&mut self, lanes: &[usize], per_s: u64, seconds: u64) -> usize {
        let mut declined = 0;
        for second in 0..seconds {
            self.pass_a_second();
            for _ in second * per_s / SCALE..(second + 1) * per_s / SCALE {
                declined += lanes.iter().filter(|lane| !self.guess(**lane)).count();
            }
        }
        declined
    }

    fn gives_the_key(&mut self) -> bool {
        matches!(self.bench.serve(trying(RIGHT)), Decision::Right { .. })
    }
}

#[test]
fn peaks_guesses_and_a_flood_of_a_million_accounts_spend_no_lane_however_long_they_last() {
    for lanes in [&[3][..], &[0, 1, 2, 3, 4]] {
        let mut siege = Siege::new();
        for _ in 0..2 {
            assert!((0..10 * 1_000_000 / SCALE).all(|_| siege.guess(3)));
            assert_eq!(siege.endure(lanes, PEAK, 24 * HOUR), 0);
            // It has made up for the flood as well, so this could go on for ever.
            let spent =
                siege.bench.logs[3].ledger.standing.totals.spent[Budget::Allowance as usize];
            assert!(spent < LANES_PART / 100, "{spent}");
        }
        (1..10).for_each(|number| _ = siege.bench.serve(trying(number)));
        assert!(siege.gives_the_key());
    }
}

/// They all call at the site of lane 3. One guess in five has no other lane left.
#[test]
fn a_storm_of_forgotten_passwords_at_one_site_spends_no_lane_however_long_it_lasts() {
    let mut siege = Siege::new();
    for second in 0..24 * HOUR {
        siege.pass_a_second();
        for guess in second * 11_000 / SCALE..(second + 1) * 11_000 / SCALE {
            let mut lanes = [3, 4, 0, 1, 2];
            if guess % 5 > 0 {
                spare_the_depleted(&mut lanes, &siege.bench.logs, [Reach::LedElsewhere; LOGS]);
            }
            assert!(siege.guess(lanes[0]), "after {second} s");
        }
    }
}

#[test]
fn a_try_passes_over_a_lane_that_is_half_spent_unless_it_has_no_other() {
    let (mut siege, mut charges) = (Siege::new(), Vec::new());
    assert!((0..LANES_PART / 2).all(|_| siege.guess(HOME)));
    for number in 1..10 {
        let spent = |siege: &Siege| {
            siege.bench.logs[HOME].ledger.standing.totals.spent[Budget::Allowance as usize]
        };
        let before = spent(&siege);
        siege.bench.serve(trying(number));
        charges.push(spent(&siege) - before);
    }
    assert!(
        charges[..4] == [0; 4] && charges.iter().sum::<u64>() <= 1,
        "{charges:?}"
    );
    assert!(siege.gives_the_key());
}

/// See `journal/bugs/guessing-outruns-the-refills.md`.
#[test]
fn strangers_who_use_up_their_accounts_faster_than_the_refills_get_no_bystander_refused() {
    let mut siege = Siege::new();
    let (mut judged, mut refused) = (0, 0);
    for stranger in 0..4000 {
        siege.pass_a_second();
        let wrong = siege.guess_until_refused(GUESSES);
        (judged, refused) = (judged + wrong, refused + u64::from(GUESSES) - wrong);
        assert!(siege.gives_the_key(), "after {stranger}");
    }
    let refills = siege.bench.cx.now.div_duration_f64(REFILL_TIME);
    let cap = LOGS as u64 * (LANES_PART as f64 * (1.0 + refills)) as u64;
    assert!(judged <= cap && refused > 1000, "{judged}, {refused}");
    siege.bench.serve(trying(1));
    assert_eq!(siege.bench.logs[HOME].ledger.standing(account()), Ok(9));
    assert!(siege.gives_the_key(), "after a typo");
}

#[test]
fn the_reserve_gives_an_insider_no_guess_beyond_the_allowance() {
    let mut siege = Siege::new();
    let cap = LOGS as u64 * LANES_PART;
    let most = |account| if account < cap / 10 { GUESSES } else { 1 };
    let judged = (0..cap / 2).map(|it| siege.guess_until_refused(most(it)));
    assert_eq!(judged.sum::<u64>(), cap);
}

/// See `journal/bugs/reserve-outlasts-the-attack.md`.
#[test]
fn every_account_is_served_a_minute_after_the_guessing_ends() {
    for wrong in 0..GUESSES {
        let mut siege = Siege::new();
        (1..=wrong).for_each(|number| _ = siege.bench.serve(trying(number)));
        (0..LOGS).for_each(|lane| _ = siege.drain(lane));
        assert!(!siege.gives_the_key());
        // At this scale a refill is rounded up, and takes 60.5 s.
        siege.endure(&[], 0, 62);
        // Peak's wrong guesses go on meanwhile, each site's in its own lane.
        for _ in 0..100 {
            assert!(siege.gives_the_key(), "after {wrong} wrong guesses");
            siege.endure(&[0, 1, 2, 3, 4], PEAK / LOGS as u64, 12);
        }
    }
}

#[test]
fn a_worn_account_is_served_again_however_many_top_ups_were_spent() {
    let mut siege = Siege::new();
    (1..6).for_each(|number| _ = siege.bench.serve(trying(number)));
    let guesses = 3 * LOGS as u64 * LANES_PART;
    (siege.bench).amend(Provision::TopUp { guesses }, |it| it.allowance += guesses);
    assert!(siege.drain(HOME) > 3 * LANES_PART);
    for (seconds, is_served) in [(0, false), (HOUR * 11 / 10, true)] {
        siege.endure(&[], 0, seconds);
        (HOME + 1..LOGS).for_each(|lane| _ = siege.drain(lane));
        // Or the last refill alone would let it in.
        (0..LANES_PART / REFILL_STEPS).for_each(|_| _ = siege.guess(HOME));
        assert_eq!(siege.gives_the_key(), is_served);
    }
}

#[test]
fn a_count_that_arrives_has_as_much_of_the_reserve_as_its_account_would() {
    let mut siege = Siege::new();
    assert!((0..LANES_PART * 3 / 4).all(|_| siege.guess(HOME)));
    let can_arrive = |guesses_left| {
        let (record, from) = (None, postcard::from_bytes(&[0; 64]).unwrap());
        let step = Step::Arrive {
            record,
            from,
            guesses_left,
        };
        siege.bench.logs[HOME]
            .ledger
            .can_take(&siege.bench.head(), &step)
    };
    assert_eq!([9, 5].map(can_arrive), [true, false]);
}

/// Each guess is another account's first, as the bystander's try is.
#[test]
#[should_panic(expected = "known issue")]
fn a_right_password_is_judged_while_guesses_outrun_the_refills() {
    let mut siege = Siege::new();
    assert!(siege.gives_the_key());
    siege.endure(&[0, 1, 2, 3, 4], 10 * PEAK, 40 * 60);
    assert!(
        siege.gives_the_key(),
        "known issue: strangers have spent the allowance"
    );
}

#[test]
fn an_insider_gets_one_burst_and_then_the_refills_whatever_hosts_repeat_or_set() {
    let mut siege = Siege::new();
    siege.bench.cx.tuning.tick = Duration::from_secs(1);
    siege.endure(&[], 0, HOUR);
    assert_eq!(siege.drain(0), LANES_PART, "a quiet time saves nothing up");
    let (mut other_box, mut judged) = (Refilling::default(), 0);
    for _ in 0..REFILL_TIME.as_secs() {
        let bench = &mut siege.bench;
        other_box.tick(&bench.cx, &mut bench.logs, [true; LOGS]);
        Refilling::default().tick(&bench.cx, &mut bench.logs, [true; LOGS]);
        siege.pass_a_second();
        if let Some(last) = siege.bench.logs[0]
            .ledger
            .standing
            .totals
            .refills
            .checked_sub(1)
        {
            siege.rule_on(0, Command::Refill(last));
        }
        judged += siege.drain(0);
    }
    assert!(
        (LANES_PART * 9 / 10..=LANES_PART).contains(&judged),
        "{judged}"
    );
}

#[test]
fn typos_that_were_saved_up_through_refills_do_not_lengthen_a_burst() {
    let mut siege = Siege::new();
    let typos = siege.drain(0);
    siege.endure(&[], 0, 4 * HOUR);
    let mut burst = siege.drain(0);
    for stranger in 1..=typos {
        let right = siege.attempt(stranger, RIGHT);
        let Ruling::Right(matched) = siege.rule_on(1, Command::Attempt(right.clone())) else {
            panic!("lane 1 is not free")
        };
        siege.rule_on(
            0,
            Command::Refund(Refund::new(&right, &matched, TryId([1; _]))),
        );
        burst += siege.drain(0);
    }
    assert!(
        (LANES_PART..LANES_PART * 101 / 100).contains(&burst),
        "{burst}"
    );
}

#[test]
fn a_spent_allowance_opens_the_exchange_that_a_reset_needs_and_judges_no_try() {
    let mut siege = Siege::new();
    (0..LOGS).for_each(|lane| _ = siege.drain(lane));
    let opened = siege.bench.serve(Operation::Read(Read::LocateCurrent));
    assert!(matches!(opened, Decision::Located(..)));
    for refused in [Operation::Read(Read::Locate), trying(RIGHT), trying(1)] {
        let decision = siege.bench.serve(refused);
        assert!(matches!(decision, Decision::Answer(Answer::AllowanceSpent)));
    }
}

#[test]
fn a_wrong_try_that_reaches_every_lane_stays_charged_once_though_its_first_refunds_are_lost() {
    let mut bench = Bench::enrolled();
    for lane in 0..LOGS {
        let Operation::Recover(Recovering { attempt, .. }) = trying(1) else {
            unreachable!()
        };
        bench.commit_alone(lane, Command::Attempt(attempt));
    }
    for round in 0..5 {
        bench.look_back(ORPHAN_TICKS + LOOK_TICKS);
        for log in 0..LOGS {
            match round {
                1 => bench.logs[log].proposer.forget(),
                _ => _ = bench.commit(log),
            }
        }
    }
    let spent = |log: &Replica| log.ledger.standing.totals.spent[Budget::Allowance as usize];
    assert_eq!(bench.logs.iter().map(spent).sum::<u64>(), 1);
    assert_eq!(bench.logs[HOME].ledger.standing(account()), Ok(9));
    bench.tidy_up();
    assert_eq!(bench.logs.iter().map(spent).sum::<u64>(), 1);
}

/// A log's part, which comes back at one a day.
const DELETIONS: u64 = 120;

#[test]
fn deletions_come_back_in_120_days_and_no_sooner_whatever_hosts_repeat() {
    let (mut siege, mut names) = (Siege::new(), 1_u64..);
    let mut drain = |siege: &mut Siege| {
        let mut made = 0;
        while !siege.bench.logs[0].ledger.is_spent(Budget::Deletions) {
            let mut account = crate::governance::keys::AccountHash::unused(0);
            account.0[..8].copy_from_slice(&names.next().unwrap().to_le_bytes());
            siege.rule_on(
                0,
                Command::Delete(crate::ledger::command::Deletion(account)),
            );
            made += 1;
        }
        made
    };
    let pass_days = |siege: &mut Siege, days| {
        for _ in 0..24 * days {
            siege.bench.cx.now += Duration::from_secs(3599);
            siege.pass_a_second();
            let so_far = siege.bench.logs[0]
                .ledger
                .standing
                .totals
                .refilled_deletions;
            siege.rule_on(0, Command::RefillDeletions(so_far.wrapping_sub(1)));
        }
    };
    pass_days(&mut siege, 200);
    assert_eq!(
        drain(&mut siege),
        DELETIONS,
        "a quiet time saves nothing up"
    );
    pass_days(&mut siege, 30);
    assert!((29..=31).contains(&drain(&mut siege)));
    pass_days(&mut siege, 200);
    assert_eq!(drain(&mut siege), DELETIONS);
}

#[test]
fn a_deletion_that_was_barred_is_declined_after_a_refill() {
    use crate::ledger::{command::Deletion, funds::Funds};
    let mut siege = Siege::new();
    let Funds::Round(round) = siege.bench.logs[HOME].ledger.funds(None) else {
        panic!("there are no rounds")
    };
    for number in 1..=DELETIONS {
        let mut other = account();
        other.0[..8].copy_from_slice(&number.to_le_bytes());
        siege.rule_on(HOME, Command::DeleteIn(round, Deletion(other)));
    }
    let held_back = || Command::DeleteIn(round, Deletion(account()));
    assert!(matches!(siege.rule_on(HOME, held_back()), Ruling::Passed));
    siege.rule_on(HOME, Command::RefillDeletions(0));
    assert!(!siege.bench.logs[HOME].ledger.is_spent(Budget::Deletions));
    assert!(matches!(siege.rule_on(HOME, held_back()), Ruling::Declined));
    assert_eq!(siege.bench.head().in_force(), Ok(1));
}
