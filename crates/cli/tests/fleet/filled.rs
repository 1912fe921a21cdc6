//! Fleets that `fill` made, with segments that take several fetches to copy.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use hushvault_kernel::LOGS;
use hushvault_kernel::segments::{Name, PAGE};
use hushvault_lab::local::{LocalBox, LocalFleet, Options};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::rig::{PATIENCE, PROGRAM, assert_fails, eventually, hushvault, run, succeed, turn};

pub const WORKLOAD: &str =
    "seed = 1\naccounts = 200\nphase = [{ name = 'a', seconds = 1, recoveries = 20 }]";

pub fn within(dir: &TempDir, arguments: &str) -> Command {
    let mut command = hushvault(arguments.split(' '));
    command.current_dir(dir);
    command
}

pub fn laid_out() -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("workload.toml"), WORKLOAD).unwrap();
    succeed(
        &mut within(
            &dir,
            "lay-out --dir fleet --site 127.0.0.1,127.0.0.1,127.0.0.1",
        ),
        "",
    );
    dir
}

fn filled(accounts: u32) -> TempDir {
    let dir = laid_out();
    succeed(
        &mut within(
            &dir,
            &format!("fill workload.toml --dir fleet --accounts {accounts}"),
        ),
        "",
    );
    dir
}

/// The old segments that `fill` wrote, by name.
fn segments(one: &LocalBox) -> Vec<(String, Vec<u8>)> {
    let files = crate::disks::files_named(one, "segment-").into_iter();
    let named = files.map(|it| (it.file_name().unwrap().to_string_lossy().into_owned(), it));
    // The first era begins by folding each log's first partition.
    let is_kept = |it: Name| it.cut.index == 2 && it.partition.is_some_and(|it| it.number() > 0);
    let filled = named.filter(|(name, _)| Name::parse(name).is_some_and(is_kept));
    filled
        .map(|(name, it)| (name, fs::read(it).unwrap()))
        .collect()
}

/// Its newest old segment.
fn first_partition(one: &LocalBox, log: u8) -> Option<Vec<u8>> {
    let files = crate::disks::files_named(one, "segment-").into_iter();
    let names = files.filter_map(|it| Name::parse(it.file_name()?.to_str()?));
    let is_first = |it: &Name| it.partition.is_some_and(|it| it.number() == 0);
    let old = names.filter(|it| it.log == log && it.is_old() && is_first(it));
    fs::read(one.disk().join(old.max_by_key(|it| it.cut)?.to_string())).ok()
}

#[tokio::test]
#[ignore = "slow"]
async fn filled_accounts_give_their_keys_and_an_opened_fleet_cannot_be_filled() {
    let _turn = turn(3).await;
    let dir = filled(20_000);
    succeed(
        &mut within(&dir, "bench workload.toml --dir fleet --out out"),
        "",
    );
    let report: Value =
        serde_json::from_slice(&fs::read(dir.path().join("out/report.json")).unwrap()).unwrap();
    assert_eq!(
        (&report["violations"], &report["audit"]["sampled"]),
        (&json!([]), &json!(200))
    );

    // The command serves it from its folder, but an app that was given its file refuses.
    let token = succeed(&mut within(&dir, "token --dir fleet ana"), "");
    let ask = |file| {
        run(
            within(
                &dir,
                &format!("status --fleet {file} --account ana --deadline-ms 1"),
            )
            .env("HUSHVAULT_TOKEN", &token),
            "",
        )
    };
    fs::copy(
        dir.path().join("fleet/fleet.json"),
        dir.path().join("shipped.json"),
    )
    .unwrap();
    assert_fails(&ask("shipped.json"), "secrets are public");
    assert!(
        String::from_utf8_lossy(&ask("fleet/fleet.json").stderr)
            .to_lowercase()
            .contains("refused")
    );

    let again = run(
        &mut within(&dir, "fill workload.toml --dir fleet --accounts 20000"),
        "",
    );
    assert_fails(&again, "only a new one can be filled");
}

#[tokio::test]
#[ignore = "slow"]
async fn a_rebuild_survives_an_interruption_and_damage_at_its_source() {
    let _turn = turn(3).await;
    let dir = filled(1_800_000);
    let fleet = LocalFleet::start(&Options::new(PROGRAM, dir.path().join("fleet")))
        .await
        .unwrap();
    let [first, second, rebuilt] = fleet.boxes() else {
        panic!("three boxes were laid out")
    };
    let sound = segments(first);
    // Whichever peer is the source, it has a bad page that the other must supply.
    for (source, offset) in [(first, 100 * PAGE), (second, 200 * PAGE)] {
        let file = fs::File::options()
            .write(true)
            .open(source.disk().join(&sound[0].0))
            .unwrap();
        file.write_all_at(b"damage", offset as u64).unwrap();
    }

    rebuilt.wipe().unwrap();
    rebuilt.restart().unwrap();
    eventually("a segment has begun", async || {
        rebuilt.disk().join(&sound[0].0).exists()
    })
    .await;
    rebuilt.restart().unwrap();
    fleet.wait_until_ready(PATIENCE).await.unwrap();
    assert!(sound.len() == 15 && segments(rebuilt) == sound);
    for log in 0..LOGS as u8 {
        eventually("it has the first partition as its peers do", async || {
            let own = first_partition(rebuilt, log);
            own.is_some() && own == first_partition(first, log)
        })
        .await;
    }
}

/// Opening a segment reads its first page and its last, so only the scrub finds this.
#[tokio::test]
#[ignore = "slow"]
async fn a_box_is_ready_only_once_it_has_mended_a_page_in_the_middle_of_each_segment() {
    restart_with_damaged_segments(false).await;
}

/// It starts with no ledger, and comes to stand on its segments only once it has a peer's blocks.
#[tokio::test]
#[ignore = "slow"]
async fn a_box_whose_blocks_are_damaged_too_still_reads_its_segments_before_it_is_ready() {
    restart_with_damaged_segments(true).await;
}

async fn restart_with_damaged_segments(and_blocks: bool) {
    let _turn = turn(3).await;
    let dir = filled(1_800_000);
    let fleet = LocalFleet::start(&Options::new(PROGRAM, dir.path().join("fleet")))
        .await
        .unwrap();
    let one = &fleet.boxes()[2];
    let sound = segments(one);
    one.kill();
    for (name, bytes) in &sound {
        let file = fs::File::options().write(true).open(one.disk().join(name));
        let middle = bytes.len() as u64 / 2;
        file.unwrap().write_all_at(b"damage", middle).unwrap();
    }
    for file in fs::read_dir(one.disk()).unwrap().map(Result::unwrap) {
        if and_blocks && file.file_name().to_string_lossy().starts_with("block-") {
            fs::write(file.path(), "damage").unwrap();
        }
    }
    one.restart().unwrap();
    fleet.wait_until_ready(PATIENCE).await.unwrap();
    one.pause();
    assert!(sound.len() == 15 && segments(one) == sound);
}

/// See `journal/bugs/last-copy-never-offered.md`.
#[tokio::test]
#[ignore = "slow"]
async fn a_segment_that_has_lost_its_first_page_still_lends_the_last_copy_of_another() {
    let _turn = turn(3).await;
    let dir = filled(20_000);
    let files = fs::read_dir(dir.path().join("fleet/boxes/0/disk")).unwrap();
    let mut paths = files.map(|it| it.unwrap().path());
    let older = (paths.find(|it| it.to_string_lossy().contains("segment-3-"))).unwrap();
    let mut spoiled = fs::read(&older).unwrap();
    let middle = spoiled.len() / PAGE / 2 * PAGE;
    spoiled[middle - 9 * PAGE..middle + 9 * PAGE].fill(0);

    let fleet = LocalFleet::start(&Options::new(PROGRAM, dir.path().join("fleet")))
        .await
        .unwrap();
    let newer = folded_segments_of_log_3(&fleet).await;
    fleet.boxes().iter().for_each(LocalBox::kill);
    let sound = fs::read(&newer[0]).unwrap();
    // Box 0 falls back on the older segment.
    fs::write(older, spoiled).unwrap();
    for ((one, path), offset) in fleet.boxes().iter().zip(&newer).zip([0, middle, middle]) {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(b"damage", offset as u64).unwrap();
        one.restart().unwrap();
    }
    succeed(&mut within(&dir, "reopen --dir fleet"), "");
    fleet.wait_until_ready(PATIENCE).await.unwrap();
    assert!(newer.iter().all(|path| fs::read(path).unwrap() == sound));
}

/// One for each box, once the first fold has replaced the filled one.
pub async fn folded_segments_of_log_3(fleet: &LocalFleet) -> Vec<PathBuf> {
    let mut found = Vec::new();
    eventually("every box has folded log 3", async || {
        found = Vec::from_iter(fleet.boxes().iter().flat_map(crate::disks::segments));
        found.retain(|(it, _)| it.log == 3);
        found.len() == fleet.boxes().len() && found.iter().all(|(it, _)| it.cut.index > 2)
    })
    .await;
    found.into_iter().map(|(_, path)| path).collect()
}

/// These rows were never in memory, so only a peer has the page.
#[tokio::test]
#[ignore = "slow"]
async fn the_scrub_repairs_pages_that_nobody_has_asked_for() {
    let _turn = turn(3).await;
    let dir = filled(20_000);
    let fleet = LocalFleet::start(&Options::new(PROGRAM, dir.path().join("fleet")))
        .await
        .unwrap();
    let one = &fleet.boxes()[2];
    let path = folded_segments_of_log_3(&fleet).await.remove(2);
    let (sound, same_file) = (fs::read(&path).unwrap(), dir.path().join("link"));
    fs::hard_link(&path, &same_file).unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    (file.write_all_at(b"damage", sound.len() as u64 / 2)).unwrap();
    eventually("the damage is gone", async || {
        fs::read(&path).unwrap() == sound
    })
    .await;
    assert!(fs::read(same_file).unwrap() == sound, "it was replaced");
    assert!(one.log().contains("segments of log 3 are damaged"));
}

#[tokio::test]
#[ignore = "slow"]
async fn boxes_that_share_one_copy_of_their_segments_serve_from_it() {
    use std::os::unix::fs::MetadataExt;

    let _turn = turn(3).await;
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("workload.toml"), WORKLOAD).unwrap();
    for command in [
        "lay-out --dir fleet --site 127.0.0.1,127.0.0.1,127.0.0.1",
        "fill workload.toml --dir fleet --accounts 20000 --records 9000 --young 0.3 --bare 0.5 --shared",
    ] {
        succeed(&mut within(&dir, command), "");
    }
    let files = fs::read_dir(dir.path().join("fleet/boxes/2/disk")).unwrap();
    let links = files.map(|it| it.unwrap().metadata().unwrap().nlink());
    // Each log has an old segment and a young one, its first block and a lap of one more.
    assert_eq!(links.filter(|links| *links == 3).count(), 4 * LOGS);
    succeed(
        &mut within(&dir, "bench workload.toml --dir fleet --out out"),
        "",
    );
}
