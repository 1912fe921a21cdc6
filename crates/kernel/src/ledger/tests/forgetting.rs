//! What a lane does once it has forgotten. `calls/requests/tests/orphans.rs` has what earns that.

use super::*;
use crate::base::keyring::Epoch;
use crate::base::tuning::{CHARGES_PER_GENERATION, MAX_LANE_ROWS};
use crate::governance::amendment::CharterCommand;
use crate::governance::epochs::Rotation;
use crate::ledger::Committed;
use crate::ledger::command::Forget;
use crate::ledger::lanes::{LaneChange, Lanes};
use crate::ledger::stamps::Stamps;

/// It is not the account's home.
const LANE: usize = 4;

impl Ledgers {
    fn stamps(&self) -> Stamps {
        self.logs.each_ref().map(Ledger::stamp)
    }

    /// Of all that the lane has now, but for these accounts.
    fn forgetting(&self, lane: usize, keep: &[AccountHash]) -> Command {
        let ledger = &self.logs[lane];
        Command::Forget(Box::new(Forget {
            through: ledger.through(),
            floors: self.stamps(),
            keep: keep
                .iter()
                .map(|it| *ledger.lanes.get(*it).unwrap())
                .collect(),
        }))
    }

    fn forget(&mut self, lane: usize) {
        self.commit(lane, self.forgetting(lane, &[]));
    }
}

#[test]
fn a_lane_that_has_forgotten_takes_nothing_from_a_box_that_has_not_seen_why() {
    let mut ledgers = Ledgers::new();
    let (before, attempt) = (ledgers.stamps(), ledgers.attempt(LANE, 0));
    ledgers.guess(LANE, 0);
    ledgers.forget(LANE);
    assert_eq!(ledgers.logs[LANE].held(ledgers.account), None);
    for command in [Command::Attempt(attempt), ledgers.fence(2)] {
        let ruling = ledgers.logs[LANE].assume_stamped((command, None), before, &ledgers.keys);
        assert!(matches!(ruling, Ruling::Void));
    }
    let (now, right) = (
        ledgers.stamps(),
        Command::Attempt(ledgers.attempt(LANE, RIGHT)),
    );
    let ruling = ledgers.logs[LANE].assume_stamped((right, None), now, &ledgers.keys);
    assert!(matches!(ruling, Ruling::Right(_)));
}

#[test]
fn a_row_stays_if_it_is_listed_or_has_changed_since_and_a_late_forget_does_nothing() {
    let mut ledgers = Ledgers::new();
    let [listed, changed, gone] = [1, 2, 3].map(account);
    for account in [listed, changed, gone] {
        ledgers.account = account;
        ledgers.judge(LANE, 0);
    }
    let [first, late] = [&[listed][..], &[gone]].map(|keep| ledgers.forgetting(LANE, keep));
    ledgers.account = changed;
    ledgers.commit(LANE, ledgers.fence(2));
    for forget in [first, late] {
        ledgers.commit(LANE, forget);
        let holds = [listed, changed, gone].map(|it| ledgers.logs[LANE].held(it));
        assert_eq!(holds, [Some(id(0)), Some(id(0)), None]);
    }
}

#[test]
fn a_floor_past_its_tally_shuts_a_named_lane_unless_that_holds_a_try_which_is_not_tallied() {
    for races in [false, true] {
        let mut ledgers = Ledgers::new();
        ledgers.guess_five_times();
        ledgers.forget(LANE);
        if races {
            ledgers.judge(LANE, 6);
        }
        ledgers.judge(0, 5);
        ledgers.tally_shutting(0, 5, [4, 3, 2, 1, 0]);
        assert_eq!(ledgers.pardon(0), Err(NoPardon::NotYetShut));
        let keep = Vec::from_iter(races.then_some(ledgers.account));
        ledgers.commit(LANE, ledgers.forgetting(LANE, &keep));
        assert_eq!(ledgers.pardon(0).is_ok(), !races);
        assert_eq!(ledgers.pardon(LANE), Err(NoPardon::Final));
    }
}

#[test]
fn a_typo_is_refunded_after_its_hold_is_forgotten_but_not_two_generations_later() {
    let mut ledgers = Ledgers::new();
    (0..3).for_each(|number| ledgers.guess(0, number));
    ledgers.forget(0);
    for (number, spent) in [(0, 2), (1, 1), (2, 1)] {
        ledgers.refund(0, number);
        assert_eq!(ledgers.spent()[0], spent);
        (0..2).for_each(|_| _ = ledgers.commit(0, Command::EndGeneration(number)));
    }
    assert_eq!(ledgers.logs[0].lanes_need_chain_after(), u64::MAX);
}

#[test]
fn a_lane_that_has_forgotten_a_fence_counts_only_the_writes_since() {
    let mut ledgers = Ledgers::new();
    for from in 1..12 {
        assert!(ledgers.change(from));
        let mut head = ledgers.home().head_of(ledgers.account);
        head.past.as_mut().unwrap().fenced = from;
        ledgers.commit(LANE, Command::Fence(head.fence(from + 1)));
        ledgers.forget(LANE);
        assert_eq!(
            ledgers.home().head_of(ledgers.account).fence(0).after,
            from + 1
        );
    }
    assert_eq!(ledgers.logs[LANE].standing.totals.extra_writes_elsewhere, 4);
}

#[test]
fn the_changes_since_the_entry_that_a_lane_names_or_a_restatement_give_that_lane() {
    let (mut ledgers, mut changes) = (Ledgers::new(), Vec::new());
    let sorted = |lanes: &Lanes| {
        let mut all = Vec::from_iter(lanes.restate().iter().map(crate::base::encode));
        all.sort();
        all
    };
    for step in 0..400 {
        let [who, what, ..] = account(step).0;
        ledgers.account = account(u64::from(who % 16));
        let held = Vec::from_iter(ledgers.logs[LANE].lanes.rows().map(|it| it.account).take(1));
        let command = match what % 16 {
            0 | 1 => ledgers.forgetting(LANE, &[]),
            2 => ledgers.forgetting(LANE, &held),
            3..6 => ledgers.fence(1),
            _ => Command::Attempt(ledgers.attempt(LANE, step)),
        };
        let (lane, keys) = (&mut ledgers.logs[LANE], &ledgers.keys);
        lane.begin_next_entry();
        lane.batch.stamps = [crate::base::hardware::Position::UNKNOWN.into(); LOGS];
        lane.rule_on(Committed::assumed(command), &mut std::iter::empty(), keys);
        let index = lane.through();
        changes.extend(lane.lanes.take_changes().map(|it| (index, it)));

        let (mut replayed, after) = (Lanes::default(), lane.lanes_need_chain_after());
        (changes.iter().filter(|(at, _)| *at > after)).for_each(|(_, it)| replayed.learn(it));
        assert_eq!(sorted(&replayed), sorted(&lane.lanes));
        changes
            .iter()
            .take(50)
            .for_each(|(_, it)| replayed.learn(it));
        lane.lanes
            .restate()
            .iter()
            .for_each(|it| replayed.learn(it));
        assert_eq!(sorted(&replayed), sorted(&lane.lanes));
    }
}

/// See `journal/bugs/rotation-waits-for-old-typos.md`.
#[test]
fn the_window_after_a_switch_has_every_charge_though_another_switch_and_refunds_come_meanwhile() {
    let (mut ledgers, mut changes) = (Ledgers::new(), Vec::new());
    ledgers.judge(LANE, 1);
    ledgers.forget(LANE);
    let charge = |number, stands| LaneChange::first_charge(account(number), id(2), stands);
    (0..50_000).for_each(|it| ledgers.logs[LANE].lanes.learn(&charge(it, true)));
    let (lane, keys) = (&mut ledgers.logs[LANE], &ledgers.keys);
    let (switch, window) = (lane.through() + 1, lane.sizes.window);
    for entry in 0..=window {
        assert!(lane.lanes_need_chain_after() < switch);
        lane.begin_next_entry();
        if [0, window / 3].contains(&entry) {
            let step = Rotation::Switched(Epoch((entry + 1) << 32));
            let after = lane.in_force().decisions;
            let switch = Command::Enact(CharterCommand::Rotation { after, step }.into());
            lane.rule_on(Committed::assumed(switch), &mut std::iter::empty(), keys);
        }
        lane.lanes.change(charge(entry, false));
        let own = Vec::from_iter(lane.lanes.take_changes());
        assert!(
            own.len() as u64 <= 2 * 50_000 / window,
            "no entry has much to do"
        );
        changes.extend(own.into_iter().filter(|_| entry > 0));
    }
    assert_eq!(lane.lanes_need_chain_after(), switch);
    let mut replayed = Lanes::default();
    changes.iter().for_each(|it| replayed.learn(it));
    assert!(replayed.restate() == lane.lanes.restate());
    assert!(lane.is_charged(ledgers.account, id(1)));
}

#[test]
#[ignore = "slow"]
fn a_lane_that_is_kept_from_forgetting_stops_growing_and_goes_on_once_it_forgets() {
    let (mut ledgers, mut accounts) = (Ledgers::new(), (1..).map(account));
    ledgers.commit(LANE, ledgers.fence(1));
    // All in one entry, since nothing merges here.
    let mut is_taken = |ledgers: &mut Ledgers, is_fence: bool| {
        ledgers.account = accounts.next().unwrap();
        let command = match is_fence {
            true => ledgers.fence(2),
            false => Command::Attempt(ledgers.attempt(LANE, 0)),
        };
        let (command, heads) = (Committed::assumed(command), &mut std::iter::empty());
        let ruling = ledgers.logs[LANE].rule_on(command, heads, &ledgers.keys);
        matches!(ruling, Ruling::Held | Ruling::Passed)
    };
    for _ in 0..3 {
        ledgers.forget(LANE);
        ledgers.logs[LANE].batch.stamps = ledgers.stamps();
        for is_fence in [false, true] {
            let taken = (0..=MAX_LANE_ROWS).take_while(|_| is_taken(&mut ledgers, is_fence));
            assert_eq!(taken.count(), MAX_LANE_ROWS / 2);
        }
        _ = ledgers.logs[LANE].lanes.take_changes();
    }
    let lane = ledgers.logs[LANE].lanes.restate();
    let charges = (lane.iter()).filter(|it| matches!(it, LaneChange::Charge { .. }));
    assert_eq!(charges.count(), 2 * CHARGES_PER_GENERATION as usize);
}

/// See `journal/bugs/late-typo-is-not-refunded.md`.
#[test]
#[should_panic(expected = "known issue")]
fn a_typo_is_refunded_however_late_the_right_password_comes() {
    let mut ledgers = Ledgers::new();
    ledgers.guess(0, 0);
    ledgers.forget(0);
    (0..2).for_each(|number| _ = ledgers.commit(0, Command::EndGeneration(number)));
    assert_eq!(ledgers.spent()[0], 1);
    ledgers.refund(0, 0);
    assert_eq!(ledgers.spent()[0], 0, "known issue: it stays charged");
}
