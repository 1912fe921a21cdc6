//! Boxes that have started on a rotten page, and take minutes to read their disks. See `journal/presence.md`.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use hushvault_kernel::{State, mark_of_doubt};
use hushvault_lab::local::{Hosts, LocalBox, LocalFleet, Options};
use tempfile::TempDir;
use tokio::sync::SemaphorePermit;

use crate::disks::files_named;
use crate::filled::{WORKLOAD, folded_segments_of_log_3, within};
use crate::rig::*;

pub struct Unread {
    pub fleet: LocalFleet,
    pub dir: TempDir,
    /// Each box's copy of one segment.
    copies: Vec<PathBuf>,
    sound: Vec<u8>,
    _turn: SemaphorePermit<'static>,
}

impl Unread {
    /// Five boxes, which are whole at first.
    pub async fn fleet() -> Self {
        let (_turn, dir) = (turn(5).await, TempDir::new().unwrap());
        fs::write(dir.path().join("workload.toml"), WORKLOAD).unwrap();
        let sites = " --site 127.0.0.1".repeat(5);
        let lay_out = format!("lay-out --dir fleet --cheap-stretching{sites}");
        succeed(&mut within(&dir, &lay_out), "");
        let fill = "fill workload.toml --dir fleet --accounts 200000";
        succeed(&mut within(&dir, fill), "");
        let options = Options {
            hosts: Hosts::Bad,
            ..Options::new(PROGRAM, dir.path().join("fleet"))
        };
        let fleet = LocalFleet::start(&options).await.unwrap();
        let copies = folded_segments_of_log_3(&fleet).await;
        // A box would mend itself from the segment that this one has replaced.
        let has_one = |one: &LocalBox| files_named(one, "segment-3-").len() == 1;
        eventually("it is alone", async || fleet.boxes().iter().all(has_one)).await;
        Self {
            fleet,
            dir,
            sound: fs::read(&copies[0]).unwrap(),
            copies,
            _turn,
        }
    }

    /// Kills the box, spoils a page in the middle of its copy, and slows its next check.
    pub fn rot(&self, one: &LocalBox) {
        one.kill();
        let mut rotten = self.sound.clone();
        rotten[self.sound.len() / 2] ^= 1;
        fs::write(&self.copies[one.number], rotten).unwrap();
        one.host().unwrap().set_scan_ms(1000).unwrap();
    }

    pub fn sound_copies(&self) -> usize {
        let is_sound = |copy: &&PathBuf| fs::read(copy).is_ok_and(|it| it == self.sound);
        self.copies.iter().filter(is_sound).count()
    }

    pub async fn is_present(one: &LocalBox) -> bool {
        (one.status().await).is_ok_and(|it| it.state == Some(State::Present))
    }
}

/// See `journal/bugs/doubt-ends-before-the-reading.md`.
#[tokio::test]
#[ignore = "slow"]
async fn a_box_that_died_in_mid_fetch_has_no_vote_at_any_start_until_it_has_read_that_log() {
    let unread = Unread::fleet().await;
    let one = &unread.fleet.boxes()[0];
    let mark = one.disk().join(mark_of_doubt(3));
    unread.rot(one);
    fs::write(&mark, "").unwrap();
    for start in 1..=2 {
        one.restart().unwrap();
        eventually("it answers", async || one.status().await.is_ok()).await;
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(8) {
            let votes = one.status().await.is_ok_and(|it| it.ready);
            assert!(!votes, "it votes after start {start}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    one.host().unwrap().set_scan_ms(0).unwrap();
    unread.fleet.wait_until_ready(PATIENCE).await.unwrap();
    assert_eq!(unread.sound_copies(), 5);
    eventually("the mark is gone", async || !mark.exists()).await;
}
