//! The stand-in. The TPM's tests need the lab's emulator, and are in `crates/cli/tests/fleet/hostile/tpm`.

mod cuts;
pub mod fixtures;
mod marks;

use std::fs;
use std::time::Duration;

use hushvault_kernel::hardware::Position;
use hushvault_kernel::keys::Seed;
use hushvault_ops::factory::Factory;

use self::fixtures::{TestChip, membership};
use super::*;
use crate::files::{CHECKSUM, pack};
use crate::marks::BLOCK;
use crate::stand_in::TWINS;

const COPIES: [usize; 4] = [0, BLOCK, TWINS, TWINS + BLOCK];

/// A copy as every release has it: its writes, its count, whether it is lost, and the marks.
type Released = (u64, u64, bool, Marks);

/// The places that one sync covers, and the bytes that each got.
type Sync = (Vec<usize>, Vec<u8>);

thread_local! {
    /// Those that this thread has begun, of any file of marks.
    static SYNCS: std::cell::RefCell<Vec<Sync>> = Default::default();
}

pub fn note_sync(places: &[usize], bytes: &[u8]) {
    SYNCS.with_borrow_mut(|all| all.push((places.into(), bytes.into())));
}

fn marks(era: u32, index: u64) -> Marks {
    Marks {
        era,
        logs: std::array::from_fn(|_| Position { term: 1, index }),
    }
}

#[test]
fn marks_survive_a_restart_and_never_go_down() {
    let chip = TestChip::new(&Factory::generate());
    chip.hold().unwrap().raise(marks(2, 9)).unwrap();
    chip.hold().unwrap().raise(marks(3, 4)).unwrap();
    assert_eq!(chip.hold().unwrap().marks(), marks(3, 9));
}

#[test]
fn a_torn_change_of_keys_leaves_the_old_or_the_new_and_a_whole_one_leaves_no_trace() {
    use hushvault_kernel::keyring::{Epoch, EpochKey};
    let most = hushvault_kernel::tuning::MAX_EPOCH_KEYS as u64;
    let keyring = |count: u64, byte| Keyring {
        keys: ((0..count).map(|it| (Epoch(!it), EpochKey::new([byte; 32])))).collect(),
        ..Keyring::default()
    };
    let chip = TestChip::new(&Factory::generate());
    let (read, held) = (|| fs::read(&chip.path).unwrap(), || chip.hold().unwrap());
    held().keep(&keyring(most, 0xaa)).unwrap();
    let before = read();
    held().keep(&keyring(1, 0xbb)).unwrap();
    let after = read();
    for tear in stand_in::KEYRINGS
        .map(|at| [at, at + 40, at + BLOCK])
        .concat()
    {
        fs::write(&chip.path, [&after[..tear], &before[tear..]].concat()).unwrap();
        let left = held().keyring().keys.len() as u64;
        let has_a_trace = read().array_windows().any(|it| *it == [0xaa; 32]);
        assert_eq!(left, if has_a_trace { most } else { 1 });
        assert_eq!(has_a_trace, tear < stand_in::KEYRINGS[0] + BLOCK);
    }
}

#[test]
fn a_file_that_is_cut_short_does_not_bring_back_the_keyring_of_a_new_chip() {
    let chip = TestChip::member();
    let mut keyring = Keyring::default();
    keyring.erased.below = 3;
    chip.hold().unwrap().keep(&keyring).unwrap();
    let sound = fs::read(&chip.path).unwrap();
    let [first, second] = stand_in::KEYRINGS;
    for length in [3 * BLOCK, TWINS, first, first + 9] {
        fs::write(&chip.path, &sound[..length]).unwrap();
        for _ in 0..2 {
            assert!(matches!(chip.hold(), Err(ChipError::Damaged(_))));
        }
    }
    fs::write(&chip.path, &sound[..second]).unwrap();
    assert_eq!(chip.hold().unwrap().keyring().erased, keyring.erased);
}

#[test]
fn one_process_at_a_time_holds_a_chip() {
    let chip = TestChip::new(&Factory::generate());
    let holder = chip.hold().unwrap();
    assert!(matches!(chip.hold(), Err(ChipError::Held(_))));
    assert_eq!(holder.device.key.public(), chip.identity);
    let path = chip.path.clone();
    let successor = std::thread::spawn(move || {
        HeldChip::stand_in(&path, None, Duration::from_secs(60)).is_ok()
    });
    std::thread::sleep(Duration::from_millis(50));
    drop(holder);
    assert!(successor.join().unwrap());
}

#[test]
fn a_chip_joins_one_fleet_for_good_and_is_never_made_anew() {
    let chip = TestChip::new(&Factory::generate());
    let first = membership(&[&chip]);
    chip.hold()
        .unwrap()
        .join(first.clone(), None, false)
        .unwrap();
    assert!(matches!(
        chip.hold().unwrap().join(membership(&[&chip]), None, false),
        Err(ChipError::AlreadyMember(_))
    ));
    assert!(Factory::generate().make_chip(&chip.path).is_err());
    assert_eq!(
        chip.hold().unwrap().membership().unwrap().seed.expose(),
        first.seed.expose()
    );
}

#[test]
fn a_charter_whose_mark_and_seed_disagree_is_neither_joined_nor_loaded() {
    let chip = TestChip::new(&Factory::generate());
    let mut marked = membership(&[&chip]);
    marked.charter.test_fleet = true;
    let unmarked = Membership {
        seed: Seed::public_for_tests(),
        ..membership(&[&chip])
    };
    let blank = fs::read(&chip.path).unwrap();
    for membership in [marked, unmarked] {
        let mut held = chip.hold().unwrap();
        assert!(matches!(
            held.join(membership.clone(), None, false),
            Err(ChipError::FalseMark(..))
        ));
        let Kind::StandIn(file) = &mut held.kind else {
            unreachable!()
        };
        file.join(&membership, false).unwrap();
        drop(held);
        assert!(matches!(chip.hold(), Err(ChipError::FalseMark(..))));
        fs::write(&chip.path, &blank).unwrap();
    }
}

#[test]
fn a_power_cut_while_joining_leaves_the_chip_free_to_join() {
    let chip = TestChip::new(&Factory::generate());
    let half = pack(CHECKSUM, &membership(&[&chip]))[..50].to_vec();
    fs::write(&chip.path, [fs::read(&chip.path).unwrap(), half].concat()).unwrap();
    chip.hold()
        .unwrap()
        .join(membership(&[&chip]), None, false)
        .unwrap();
    assert!(chip.hold().unwrap().membership().is_some());
}

#[test]
fn a_chip_that_joins_late_has_lost_its_marks_until_it_regains_them() {
    let chip = TestChip::new(&Factory::generate());
    let joined = (chip.hold().unwrap()).join(membership(&[&chip]), None, true);
    joined.unwrap();
    chip.hold().unwrap().raise(marks(1, 9)).unwrap();
    assert_eq!(chip.hold().unwrap().recall(), Recall::Lost);
    chip.hold().unwrap().regain().unwrap();
    assert_eq!(chip.hold().unwrap().recall(), Recall::Exact);
}

#[test]
fn a_copy_of_a_chip_is_inexact_until_it_has_served_and_one_that_is_renamed_is_not() {
    let chip = TestChip::member();
    chip.hold().unwrap().raise(marks(1, 9)).unwrap();
    let [copy, renamed] = ["copy", "renamed"].map(|it| chip.path.with_file_name(it));
    let hold = |path| HeldChip::stand_in(path, None, Duration::ZERO).unwrap();
    fs::copy(&chip.path, &copy).unwrap();
    fs::rename(&chip.path, &renamed).unwrap();
    assert_eq!(hold(&renamed).recall(), Recall::Exact);
    hold(&copy).raise(marks(2, 9)).unwrap();
    assert_eq!(hold(&copy).recall(), Recall::Inexact);
    hold(&copy).regain().unwrap();
    assert_eq!(hold(&copy).recall(), Recall::Exact);
}

#[test]
fn a_sealed_chip_shows_no_secret_and_opens_only_under_its_key() {
    for joins_in_the_clear in [false, true] {
        let chip = TestChip::new(&Factory::generate());
        let hold_under = |byte| {
            let path = chip.path.with_file_name("key");
            fs::write(&path, [byte; 32]).unwrap();
            HeldChip::stand_in(&chip.path, Some(ChipKey::read(&path)?), Duration::ZERO)
        };
        let fleet = membership(&[&chip]);
        let held = if joins_in_the_clear {
            chip.hold()
        } else {
            hold_under(1)
        };
        let mut held = held.unwrap();
        held.join(fleet.clone(), None, false).unwrap();
        held.raise(marks(1, 9)).unwrap();
        drop(held);

        let held = hold_under(1).unwrap();
        assert_eq!(
            held.membership().unwrap().seed.expose(),
            fleet.seed.expose()
        );
        assert_eq!(
            (held.device.key.public(), held.marks()),
            (chip.identity, marks(1, 9))
        );
        assert!(matches!(hold_under(1), Err(ChipError::Held(_))));
        let (file, signing_key) = (
            fs::read(&chip.path).unwrap(),
            hushvault_kernel::encode(&held.device.key),
        );
        for secret in [
            &fleet.seed.expose()[..],
            held.sealing_key().expose(),
            &signing_key,
        ] {
            assert!(!file.windows(secret.len()).any(|bytes| bytes == secret));
        }
        drop(held);
        for refusal in [chip.hold(), hold_under(2)] {
            assert!(matches!(refusal, Err(ChipError::OtherChipKey(_))));
        }
    }
}

#[test]
fn a_chip_in_an_earlier_or_later_format_is_not_called_damaged() {
    let chip = TestChip::new(&Factory::generate());
    for format in [1_u16, 0x8001, 3, 0x8003] {
        let device = pack(CHECKSUM, &(format, "other things"));
        fs::write(&chip.path, [&[0; 2 * BLOCK][..], &device].concat()).unwrap();
        assert!(matches!(chip.hold(), Err(ChipError::Format(..))));
    }
}

#[test]
fn a_damaged_chip_is_an_error_and_never_a_blank_one() {
    let chip = TestChip::new(&Factory::generate());
    chip.hold()
        .unwrap()
        .join(membership(&[&chip]), None, false)
        .unwrap();
    let sound = fs::read(&chip.path).unwrap();
    let flipped = |places: &[usize]| {
        let mut bytes = sound.clone();
        places.iter().for_each(|at| bytes[*at] ^= 1);
        bytes
    };
    let last = sound[..TWINS].iter().rposition(|it| *it != 0).unwrap();
    for bytes in [
        flipped(&[9, BLOCK + 9, TWINS + 9]),
        flipped(&[2 * BLOCK + 50]),
        flipped(&[last]),
        sound[..last].into(),
        vec![],
    ] {
        fs::write(&chip.path, bytes).unwrap();
        assert!(matches!(chip.hold(), Err(ChipError::Damaged(_))));
    }
}

#[test]
fn a_blank_chip_keeps_its_claim_through_damage_and_no_earlier_copy_has_it() {
    let chip = TestChip::new(&Factory::generate());
    let claim = || chip.hold().unwrap().claimant().unwrap().public();
    let leftover = fs::read(&chip.path).unwrap();
    let first = claim();
    for copy in [0, BLOCK] {
        let mut bytes = fs::read(&chip.path).unwrap();
        bytes[copy..][..BLOCK].fill(0x55);
        fs::write(&chip.path, bytes).unwrap();
        assert_eq!(claim(), first);
    }
    fs::write(&chip.path, leftover).unwrap();
    assert_ne!(claim(), first);
}

/// The salt lies in the clear, so a copy of the box's files has it.
#[test]
fn the_factorys_file_and_the_salt_give_no_claim_without_the_chips_key() {
    let chip = TestChip::new(&Factory::generate());
    let claim_under = |byte| {
        let key = chip.path.with_file_name("key");
        fs::write(&key, [byte; 32]).unwrap();
        let held = HeldChip::stand_in(&chip.path, ChipKey::read(&key).ok(), Duration::ZERO);
        held.unwrap().claimant().unwrap().public()
    };
    let mut spliced = fs::read(&chip.path).unwrap();
    let first = claim_under(1);
    spliced[..2 * BLOCK].copy_from_slice(&fs::read(&chip.path).unwrap()[..2 * BLOCK]);
    for (key, is_the_same) in [(2, false), (1, true)] {
        fs::write(&chip.path, &spliced).unwrap();
        assert_eq!(claim_under(key) == first, is_the_same);
    }
}

#[test]
fn a_founder_keeps_each_seats_first_claim_though_it_is_sealed_later_or_damaged() {
    let chip = TestChip::new(&Factory::generate());
    let joined = (chip.hold().unwrap()).join(membership(&[&chip]), None, false);
    joined.unwrap();
    let mut claims = chip.hold().unwrap().claims().unwrap();
    let mut keep = |seat, byte| {
        let claim = hushvault_kernel::governance::PublicKey([byte; 32]);
        claims.keep(seat, claim).unwrap()
    };
    assert!(keep(254, 1) && keep(1, 2));

    let key = chip.path.with_file_name("key");
    fs::write(&key, [1; 32]).unwrap();
    HeldChip::stand_in(&chip.path, ChipKey::read(&key).ok(), Duration::ZERO).unwrap();
    assert!(!keep(254, 2) && !keep(1, 1) && keep(254, 1) && keep(1, 2));

    let mut bytes = fs::read(&chip.path).unwrap();
    bytes[stand_in::CLAIMS + BLOCK..][..BLOCK].fill(0x55);
    fs::write(&chip.path, bytes).unwrap();
    assert!(!keep(1, 3) && keep(2, 3));
}
