//! An operator who wants the fleet's secrets in a chip of their own making.

use std::fs;
use std::time::Duration;

use hushvault_box::Config;
use hushvault_lab::folder::Folder;
use hushvault_protocol::fleet::Stretching;
use tempfile::tempdir;

use super::*;
use crate::custodians::{FOUNDERS, order, swap_hardware};

#[tokio::test]
#[ignore = "slow"]
async fn fill_copies_no_secret_out_of_a_chip_that_has_joined_but_never_served() {
    let rig = Rig::on_files().await;
    let (folder, last) = (rig.folder(), &rig.boxes()[4]);
    // With one peer too few, a replacement chip gets the secrets and exits while still in era 0.
    let mut config = Config::load(&folder.config(4)).unwrap();
    config.peers.pop();
    fs::write(folder.config(4), config.to_toml().unwrap()).unwrap();
    let identity = swap_hardware(&rig, 4).await;
    stdout_of(order(
        &rig,
        &format!("new-chip --seat 4 --chip {identity}"),
        &FOUNDERS,
    ));
    eventually(
        "the new chip has joined and its box has exited",
        async || !last.is_alive(),
    )
    .await;
    let joined = folder.hold_chip(4, Duration::ZERO).unwrap();
    let seed = *joined.membership().unwrap().seed.expose();
    drop(joined);

    for place in [0, 3] {
        let dir = tempdir().unwrap();
        let own = Folder::at(dir.path()).unwrap();
        own.lay_out(rig.layout(), Stretching::CHEAP).unwrap();
        fs::copy(folder.chip(4), own.chip(place)).unwrap();
        fs::copy(folder.chip_key(), own.chip_key()).unwrap();
        fs::write(dir.path().join("load.toml"), crate::filled::WORKLOAD).unwrap();
        let mut fill = hushvault("fill load.toml --dir . --accounts 200".split(' '));
        let output = run(fill.current_dir(&dir), "");
        for number in (0..5).filter(|number| *number != place) {
            let chip = own.hold_chip(number, Duration::ZERO).unwrap();
            let theirs = chip.membership().map(|it| it.seed.expose());
            assert_ne!(theirs, Some(&seed), "chip {number} has the seed");
        }
        assert_fails(&output, "already belongs to a fleet");
        // Nor may it seal anything under that chip's keys.
        assert!((0..5).all(|number| fs::read_dir(own.disk(number)).unwrap().next().is_none()));
    }
}
