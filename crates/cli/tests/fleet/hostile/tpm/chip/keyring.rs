//! The epochs' keys on one TPM.

use hushvault_kernel::keyring::{Epoch, EpochKey, Erased, Keyring};

use super::*;

const FILES: [&str; 2] = ["chip.keys-0", "chip.keys-1"];

/// It has erased all below the first of them.
fn keyring(epochs: &[u32]) -> Keyring {
    let entry = |&number: &u32| {
        let key = EpochKey::new([number as u8; 32]);
        (Epoch::of(number, &key), key)
    };
    let (era, below) = (1, epochs[0]);
    Keyring {
        erased: Erased { era, below },
        keys: epochs.iter().map(entry).collect(),
    }
}

fn epochs(chip: &HeldChip) -> Vec<u32> {
    Vec::from_iter(chip.keyring().keys.keys().map(|it| it.number()))
}

#[test]
#[ignore = "slow"]
fn a_power_cut_before_or_after_any_command_leaves_the_old_keys_or_the_new() {
    let lives: [&[u32]; 4] = [&[], &[1], &[1, 2], &[2]];
    let mut bench = Workbench::new();
    drop(bench.member(&[1]));
    bench.power = None;
    let memory = bench.file("tpm/tpm2-00.permall");
    let before = fs::read(&memory).unwrap();
    for cut in 0.. {
        bench.power = None;
        fs::write(&memory, &before).unwrap();
        let mut chip = bench.boot(1).unwrap();
        let messages = bench.tap.traffic().messages;
        bench.tap.traffic().cut_after = Some(messages + cut);
        let changes = lives[1..].iter();
        let done = (changes.take_while(|it| chip.keep(&keyring(it)).is_ok())).count();
        bench.black_out(chip);
        bench.tap.traffic().cut_after = None;
        let found = epochs(&bench.boot(1).unwrap());
        let mut allowed = lives[done..].iter().take(2);
        assert!(allowed.any(|it| found == *it), "cut {cut}");
        if done == 3 {
            return assert!(cut > 12);
        }
    }
}

#[test]
fn a_rotation_takes_four_writes_and_no_old_file_brings_a_key_back() {
    let mut bench = Workbench::new();
    let mut chip = bench.member(&[1]);
    chip.keep(&keyring(&[1])).unwrap();
    let old = FILES.map(|it| fs::read(bench.file(it)).unwrap());
    let writes = bench.tap.traffic().writes;
    chip.keep(&keyring(&[1, 2])).unwrap();
    chip.keep(&keyring(&[2])).unwrap();
    assert_eq!(bench.tap.traffic().writes - writes, 4);
    drop(chip);

    for (name, bytes) in FILES.iter().zip(&old) {
        fs::write(bench.file(name), bytes).unwrap();
        assert_eq!(epochs(&bench.boot(1).unwrap()), [2]);
    }
    (FILES.iter().zip(&old)).for_each(|(name, bytes)| fs::write(bench.file(name), bytes).unwrap());
    let left = bench.boot(1).unwrap().keyring();
    assert_eq!((left.keys.len(), left.erased.below), (0, 2));

    // Nor can its owner make it forget what it has erased.
    bench.power_on(9);
    for place in ["0x1485604", "0x1485605"] {
        stdout_of(tool(&bench.emulator, &format!("nvundefine -C o {place}")));
    }
    assert!(matches!(bench.boot(1), Err(ChipError::Cleared(_))));
}

#[test]
fn mislaid_files_can_be_put_back_whatever_keys_peers_gave_meanwhile_until_one_is_erased() {
    let mut bench = Workbench::new();
    bench.member(&[1]).keep(&keyring(&[1, 2, 3])).unwrap();
    let paths = FILES.map(|it| bench.file(it));
    let mislaid = fs::read(&paths[0]).unwrap();
    paths.iter().for_each(|it| fs::remove_file(it).unwrap());
    for given in [&[1][..], &[1, 2]] {
        bench.boot(1).unwrap().keep(&keyring(given)).unwrap();
    }
    fs::write(&paths[0], &mislaid).unwrap();
    let mut chip = bench.boot(1).unwrap();
    assert_eq!(epochs(&chip), [1, 2, 3]);

    chip.keep(&keyring(&[3])).unwrap();
    drop(chip);
    paths.iter().for_each(|it| fs::write(it, &mislaid).unwrap());
    assert_eq!(epochs(&bench.boot(1).unwrap()), [0; 0]);
}
