//! A box dies between a lane's ruling and the tally. This one leads no log.

use super::*;
use crate::base::tuning::ORPHAN_TICKS;
use crate::ledger::rulings::NoRecord;
use crate::requests::Orphans;

/// A lane holds the tenth wrong try, and nobody has tallied it.
fn abandoned() -> Bench {
    let mut bench = Bench::enrolled();
    (1..10).for_each(|number| _ = bench.serve(trying(number)));
    bench.request(trying(10));
    bench.requests.dismiss(&mut bench.cx);
    bench.outcome();
    (0..LOGS).for_each(|log| _ = bench.commit(log));
    assert_eq!(bench.logs[HOME].ledger.standing(account()), Ok(1));
    bench
}

impl Bench {
    fn look_back(&mut self, orphans: &mut Orphans) {
        (0..=ORPHAN_TICKS).for_each(|_| orphans.tick(&self.cx, &mut self.logs));
    }

    fn is_erased_by(&mut self, orphans: &mut Orphans) -> bool {
        self.look_back(orphans);
        self.commit(HOME);
        self.logs[HOME].ledger.standing(account()) == Err(NoRecord::Locked)
    }
}

#[test]
fn a_tenth_guess_erases_the_record_though_its_first_tallies_are_lost() {
    let (mut bench, orphans) = (abandoned(), &mut Orphans::default());
    for _ in 0..3 {
        bench.look_back(orphans);
        bench.logs[HOME].proposer.forget();
    }
    assert!(bench.is_erased_by(orphans));
}

#[test]
fn a_box_that_starts_from_saved_tables_still_knows_of_it() {
    let (mut bench, orphans) = (abandoned(), &mut Orphans::default());
    orphans.tick(&bench.cx, &mut bench.logs);
    orphans.hand_back(&mut bench.logs);
    assert!(bench.is_erased_by(&mut Orphans::default()));
}

#[test]
fn tries_that_are_on_the_count_or_of_a_closed_account_are_let_go() {
    let (mut bench, orphans) = (abandoned(), &mut Orphans::default());
    let (account, version) = (account(), crate::ledger::CLOSED);
    assert!(bench.is_erased_by(orphans));
    bench.commit_alone(HOME, Command::Fence(Milestone { account, version }));
    bench.look_back(orphans);
    orphans.hand_back(&mut bench.logs);
    assert!(bench.logs.iter().all(|it| it.ledger.newly_held.is_empty()));
}
