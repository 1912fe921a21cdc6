//! Nothing here depends on a clock.

use super::*;

/// Two fleets from one seed differ in one password, after so many wrong ones.
fn compare_twins(earlier: u64, blinding: Blinding, aim: fn(&Phone) -> Aim) {
    let [right, wrong] = [true, false].map(|right| {
        let mut dice = Dice::new(earlier);
        let mut fleet = Fleet::found(&mut dice);
        let phone = Phone::enroll(&mut fleet, 0, &mut dice);
        for _ in 0..earlier {
            fleet.call(&phone.finish(false, blinding, Aim::Recover, &mut dice));
        }
        let call = phone.finish(right, blinding, aim(&phone), &mut dice);
        let (waiting, _) = fleet.until_the_commit(&call, Stopwatch::default());
        let before = (call.bytes.len(), fleet.seen.clone());
        let answer = fleet.commit(&call, waiting);
        assert_eq!(
            matches!(answer, Answer::Key { .. } | Answer::Changed),
            right,
            "{answer:?}"
        );
        (before, fleet.seen)
    });
    assert_eq!(
        right.0, wrong.0,
        "{blinding:?}, after {earlier} wrong tries"
    );
    assert_ne!(
        right.1, wrong.1,
        "after the commit the twins must differ, or this test sees nothing"
    );
}

#[test]
#[ignore = "slow"]
fn until_the_commit_every_frame_and_disk_write_is_the_same_for_a_right_and_a_wrong_password() {
    for earlier in 0..10 {
        for blinding in [Blinding::Honest, Blinding::Zero] {
            for aim in [
                |_: &Phone| Aim::Recover,
                |_: &Phone| Aim::Erase,
                Phone::change,
            ] {
                compare_twins(earlier, blinding, aim);
            }
        }
    }
}

#[test]
#[ignore = "slow"]
fn until_the_commit_nothing_shows_whether_a_try_repeats_the_typo_of_its_memo() {
    for (seed, has_arrived) in (0..6).zip([false, true].into_iter().cycle()) {
        let [same, other, right] = [0, 1, 2].map(|choice| {
            let dice = &mut Dice::new(seed);
            let mut fleet = Fleet::found(dice);
            let mut phone = Phone::enroll(&mut fleet, 0, dice);
            let passwords = [false, false, true].map(|right| phone.password(right, dice));
            let typo = Blinding::Honest.of(&passwords[0], dice);
            if has_arrived {
                fleet.call(&phone.send(&typo, Aim::Recover, dice));
            }
            phone.keep_memo(&typo, dice);
            let aim = [Aim::Recover, Aim::Erase, phone.change()][seed as usize % 3].clone();
            let call = phone.send(&Blinding::Honest.of(&passwords[choice], dice), aim, dice);
            let (waiting, _) = fleet.until_the_commit(&call, Stopwatch::default());
            let before = (call.bytes.len(), fleet.seen.clone());
            (before, fleet.commit(&call, waiting))
        });
        assert!(same.0 == other.0 && same.0 == right.0, "seed {seed}");
        assert!(matches!(same.1, Answer::Retyped { .. }), "{:?}", same.1);
        assert!(matches!(other.1, Answer::Wrong { .. }), "{:?}", other.1);
        assert!(matches!(right.1, Answer::Key { .. } | Answer::Changed));
    }
}

#[test]
fn until_the_commit_nothing_shows_whether_a_try_has_the_tag_of_a_tally() {
    for (seed, typos) in (0..3).zip([1, 9, 6]) {
        let [same, other, right] = [0, 1, 2].map(|choice| {
            let dice = &mut Dice::new(seed);
            let mut fleet = Fleet::found(dice);
            let mut phone = Phone::enroll(&mut fleet, 0, dice);
            phone.anchor = Some(dice.bytes());
            let passwords = [false, false, true].map(|right| phone.password(right, dice));
            fleet.call(&phone.send(
                &Blinding::Honest.of(&passwords[0], dice),
                Aim::Recover,
                dice,
            ));
            for _ in 1..typos {
                fleet.call(&phone.finish(false, Blinding::Honest, Aim::Recover, dice));
            }
            let aim = [Aim::Recover, Aim::Erase, phone.change()][seed as usize].clone();
            let call = phone.send(&Blinding::Honest.of(&passwords[choice], dice), aim, dice);
            let (waiting, _) = fleet.until_the_commit(&call, Stopwatch::default());
            let before = (call.bytes.len(), fleet.seen.clone());
            (before, fleet.commit(&call, waiting))
        });
        assert!(same.0 == other.0 && same.0 == right.0, "seed {seed}");
        assert!(matches!(same.1, Answer::Repeated { .. }), "{:?}", same.1);
        assert!(matches!(other.1, Answer::Wrong { .. }), "{:?}", other.1);
        assert!(matches!(right.1, Answer::Key { .. } | Answer::Changed));
    }
}

#[test]
fn the_statistics_find_a_small_shift_under_drift_and_interruptions_and_nothing_in_the_control() {
    let mut dice = Dice::new(0);
    let [leak, control] = [(); 2].map(|()| Vec::from_iter((0..20_000).map(|_| dice.chance(0.5))));
    let time = |(at, &leaks): (usize, &bool)| {
        let interruption = if dice.chance(0.02) { 1_000_000 } else { 0 };
        (at + dice.below(500) + dice.below(500) + interruption + 50 * usize::from(leaks)) as f64
    };
    let comparison = Comparison::new(vec![leak.iter().enumerate().map(time).collect()]);
    assert!(comparison.between(&leak).is_noticed());
    assert!(!comparison.between(&control).is_noticed());
}
