//! What a box's end leaves in its TPM.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};

use super::*;

impl Workbench {
    /// Returns the file of marks as it was before the last rise, which is to index 9.
    fn rise_twice(&mut self) -> (HeldChip, Vec<u8>) {
        let mut chip = self.member(&[1]);
        chip.raise(marks(1, 5)).unwrap();
        let old = fs::read(self.file("chip.marks")).unwrap();
        chip.raise(marks(1, 9)).unwrap();
        (chip, old)
    }

    /// What a start finds with that file.
    fn finds_with(&mut self, file: &[u8]) -> (u64, Recall) {
        fs::write(self.file("chip.marks"), file).unwrap();
        let chip = self.boot(1).unwrap();
        let found = (chip.marks().logs[0].index, chip.recall());
        self.black_out(chip);
        found
    }
}

#[test]
fn after_a_last_write_no_file_and_no_idle_start_changes_the_marks() {
    let mut bench = Workbench::new();
    let (chip, old) = bench.rise_twice();
    drop(chip);
    let writes = bench.tap.traffic().writes;
    for file in [&old[..], &[], &old] {
        assert_eq!(bench.finds_with(file), (9, Recall::Exact));
    }
    assert_eq!(bench.tap.traffic().writes, writes);

    // Once the marks rise, that write is worthless. And marks that are inexact get none.
    let mut chip = bench.boot(1).unwrap();
    chip.raise(marks(1, 10)).unwrap();
    bench.black_out(chip);
    for index in [11, 12] {
        let mut chip = bench.boot(1).unwrap();
        assert_eq!(chip.recall(), Recall::Inexact);
        chip.raise(marks(1, index)).unwrap();
    }
    bench.boot(1).unwrap().regain().unwrap();
    assert_eq!(bench.finds_with(&old), (12, Recall::Exact));
}

/// The box ends while its journal syncs index 12, with or without a last write.
#[test]
fn an_intent_reaches_no_keeper_and_is_believed_only_if_both_final_copies_are_spoiled() {
    for (has_last_write, recall) in [(true, Recall::Exact), (false, Recall::Inexact)] {
        let mut bench = Workbench::new();
        let (mut chip, _) = bench.rise_twice();
        chip.intend(marks(1, 10));
        chip.raise(marks(1, 10)).unwrap();
        chip.intend(marks(1, 12));
        match has_last_write {
            true => drop(chip),
            false => bench.black_out(chip),
        }
        let left = fs::read(bench.file("chip.marks")).unwrap();
        let spoiled = |file: &[u8], blocks: &[usize]| {
            let mut file = file.to_vec();
            blocks.iter().for_each(|it| file[it * 4096 + 40] ^= 1);
            file
        };
        // See `journal/bugs/an-intent-outbids-a-last-write.md`.
        let index = if has_last_write { 10 } else { 12 };
        assert_eq!(bench.finds_with(&spoiled(&left, &[0, 1])), (index, recall));
        for blocks in [&[0][..], &[1], &[0, 2], &[1, 2], &[]] {
            assert_eq!(bench.finds_with(&spoiled(&left, blocks)), (10, recall));
        }
        // That start has overwritten the intent.
        let mended = fs::read(bench.file("chip.marks")).unwrap();
        assert_eq!(bench.finds_with(&spoiled(&mended, &[0, 1])), (10, recall));
    }
}

#[test]
fn an_advance_between_an_intent_and_its_rise_leaves_no_lower_marks_in_any_block() {
    let mut bench = Workbench::new();
    let (mut chip, _) = bench.rise_twice();
    chip.intend(marks(1, 10));
    chip.begin_advance()().unwrap();
    chip.raise(marks(1, 10)).unwrap();
    bench.black_out(chip);
    let left = fs::read(bench.file("chip.marks")).unwrap();
    for kept in 0..3 {
        let mut file = left.clone();
        for block in (0..3).filter(|it| *it != kept) {
            file[block * 4096 + 40] ^= 1;
        }
        assert_eq!(bench.finds_with(&file), (10, Recall::Inexact));
    }
}

#[test]
fn a_start_without_the_file_of_marks_leaves_the_true_file_its_worth() {
    let mut bench = Workbench::new();
    let (chip, _) = bench.rise_twice();
    bench.black_out(chip);
    let latest = fs::read(bench.file("chip.marks")).unwrap();
    for _ in 0..3 {
        assert_eq!(bench.finds_with(&[]).1, Recall::Lost);
    }
    assert_eq!(bench.finds_with(&latest), (9, Recall::Inexact));
}

#[test]
fn the_tpms_owner_can_take_the_last_write_away_but_never_plant_one() {
    let mut bench = Workbench::new();
    let (chip, old) = bench.rise_twice();
    drop(chip);
    bench.power_on(9);
    for line in [
        "nvundefine 0x1485603",
        "nvdefine 0x1485603 -s 192 -a authread|authwrite|no_da",
    ] {
        stdout_of(tool(&bench.emulator, line));
    }
    assert_eq!(bench.finds_with(&old), (5, Recall::Inexact));
    bench.boot(1).unwrap().regain().unwrap();
    assert_eq!(bench.finds_with(&[]), (5, Recall::Exact));
}

/// Whoever had that end could read the key to the last write, or keep the last rises from the keeper.
#[test]
fn no_other_process_can_open_a_keepers_input_before_it_has_hardened() {
    let mut bench = Workbench::new();
    drop(bench.member(&[1]));
    let (text, slow) = (bench.file("text"), bench.file("keeper"));
    let script = format!(
        "#!/bin/sh\ntouch \"$0.ran\"\n(: </proc/$$/fd/0) 2>/dev/null && touch \"$0.opened\"\nexec '{}' \"$@\"\n",
        keeper().display()
    );
    fs::write(&text, script).unwrap();
    // A file that this process has written may still be open in another test's child, and could not be run.
    stdout_of(run(Command::new("install").args([&text, &slow]), ""));
    bench.power_on(1);
    let config = bench.emulator.config(bench.tap.port);
    drop(HeldChip::on_tpm(&bench.file("chip"), &config, &slow).unwrap());
    assert!(bench.file("keeper.ran").exists() && !bench.file("keeper.opened").exists());
}

/// A TPM numbers the sessions that it swaps out, and some have only a byte for the distance between two.
#[test]
fn a_keeper_that_has_long_been_idle_neither_stops_its_box_nor_misses_the_last_write() {
    let mut bench = Workbench::new();
    let (mut chip, old) = bench.rise_twice();
    bench.tap.traffic().context_gap = Some(255);
    // Each takes two commands.
    (0..130).for_each(|_| chip.begin_advance()().unwrap());
    chip.raise(marks(1, 10)).unwrap();
    drop(chip);
    bench.tap.traffic().context_gap = None;
    assert_eq!(bench.finds_with(&old), (10, Recall::Exact));
}

/// Its session begins only then, and has no salt.
#[test]
fn a_last_write_waits_for_a_free_session_and_can_be_neither_read_nor_replayed() {
    let mut bench = Workbench::new();
    let (chip, old) = bench.rise_twice();
    // `TPM_RC_SESSION_MEMORY` and `TPM_RC_SESSION_HANDLES`.
    bench.tap.traffic().warnings = vec![Some(0x903), Some(0x905)];
    drop(chip);
    assert_eq!(bench.finds_with(&old), (9, Recall::Exact));

    let mut live_to = |index| {
        let mut chip = bench.boot(1).unwrap();
        chip.raise(marks(1, index)).unwrap();
        bench.tap.traffic().overheard.clear();
        drop(chip);
        bench.tap.traffic().overheard.clone()
    };
    let (overheard, _) = (live_to(10), live_to(11));
    // In the clear, zeros would fill the place.
    assert!(!overheard.windows(16).any(|bytes| bytes == [0; 16]));
    let mut rest = &overheard[..];
    let [begin, _, write, _] = [(); 4].map(|()| {
        let size = u32::from_be_bytes(rest[2..6].try_into().unwrap());
        rest.split_off(..size as usize).unwrap()
    });
    let answers = [begin, write].map(|command| {
        let mut tpm = TcpStream::connect((Ipv4Addr::LOCALHOST, bench.tap.port)).unwrap();
        let mut answer = Vec::new();
        tpm.write_all(command).unwrap();
        tpm.read_to_end(&mut answer).unwrap();
        u32::from_be_bytes(answer[6..10].try_into().unwrap())
    });
    assert_eq!(answers[0], 0);
    assert_ne!(answers[1], 0);
    assert_eq!(bench.finds_with(&old), (11, Recall::Exact));
}

/// The box's end leaves its keeper the power, and a power cut does not.
#[test]
fn a_box_or_its_power_can_end_at_any_command_and_marks_that_pass_for_exact_are() {
    let mut bench = Workbench::new();
    drop(bench.member(&[1]));
    let mut index = 0;
    for has_power in [true, false] {
        // Three advances take 12 messages, and the last write four.
        for cut in 0..=16 {
            let mut chip = bench.boot(1).unwrap();
            chip.regain().unwrap();
            drop(chip);
            let mut chip = bench.boot(1).unwrap();
            let (old, messages) = (
                fs::read(bench.file("chip.marks")).unwrap(),
                bench.tap.traffic().messages,
            );
            bench.tap.traffic().cut_after = Some(messages + cut);
            let mut life = || {
                for _ in 0..2 {
                    chip.raise(marks(0, index + 1)).ok()?;
                    index += 1;
                    chip.begin_advance()().ok()?;
                }
                Some(())
            };
            life();
            if has_power {
                bench.tap.traffic().cut_after = None;
            }
            drop(chip);
            assert!(cut < 16 || bench.tap.traffic().messages == messages + cut);
            bench.tap.traffic().cut_after = None;

            let latest = fs::read(bench.file("chip.marks")).unwrap();
            for file in [&old, &latest] {
                let (found, recall) = bench.finds_with(file);
                assert!(recall == Recall::Exact || !has_power, "cut {cut}");
                assert!(recall != Recall::Exact || found == index, "cut {cut}");
                assert!(
                    file == &old || (found == index && recall != Recall::Lost),
                    "cut {cut}"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_command_is_sent_again_after_any_warning_that_passes() {
    // All that the specification has, but for a lockout, a locality and a handle that is not loaded.
    let codes = [
        0x901, 0x902, 0x903, 0x904, 0x905, 0x906, 0x908, 0x909, 0x90a, 0x920, 0x922, 0x923,
    ];
    let mut bench = Workbench::new();
    // The TSS itself repeats three of them, five times.
    let run = |code| {
        vec![
            Some(code);
            if [0x908, 0x90a, 0x922].contains(&code) {
                6
            } else {
                1
            }
        ]
    };
    // Reading the certificate takes several commands, and begins again after a warning, so some pass unhindered.
    let each = codes
        .into_iter()
        .flat_map(|code| run(code).into_iter().chain([None]));
    let round = Vec::from_iter(each);
    let rounds = |count| round.iter().copied().cycle().take(count * round.len());
    bench.tap.traffic().warnings = rounds(100).chain([None; 40]).chain(rounds(2)).collect();
    let (chip, evidence) = bench.evidence(1);
    let pending = evidence.check(&[bench.maker.clone()], &approved(0, &[1]).approvals);
    let challenge = pending.unwrap().challenge;
    chip.handle().answer(challenge, Claim::Blank).await.unwrap();
    drop(chip);
    bench.live(&mut 0).unwrap();
    let chip = bench.boot(2).unwrap();
    assert_eq!((chip.marks(), chip.recall()), (marks(1, 12), Recall::Exact));
}
