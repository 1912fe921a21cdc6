//! The runbook's answer to a theft. `hostile/epochs.rs` has the thief's side.

use super::*;

#[tokio::test]
#[ignore = "slow"]
async fn a_stolen_box_is_retired_and_every_disk_is_rewritten_under_a_key_that_it_lacks() {
    let rig = Rig::on_files().await;
    let (folder, one, admins) = (rig.folder(), &rig.boxes()[4], admins(&rig));
    // In the fleet's own folder, `gateways` is no list.
    let home = folder.path().join("desk");
    fs::create_dir(&home).unwrap();
    let desk = Desk::at(&home);
    stdout_of(desk.run("ln -s ../fleet.json ../factory.key ."));
    let new = desk.machine("new");
    rig.people().enroll(0..5);
    one.wipe().unwrap();

    let follow = |words| {
        let lines = step("A stolen box", words);
        stdout_of(desk.run(&format!(
            "export ADMINS={admins} SEAT=4 NEW=new\ntimeout 300 sh <<'END'\n{lines}END"
        )))
    };
    let hosts = "echo - - - - new > hosts && touch gateways";
    stdout_of(desk.run(hosts));
    follow("new-chip");
    // Only the lower seat of a pair dials, so the last seat gets no link until the others have its address.
    assert_says(&stdout_of(desk.run("cat config.toml")), "new:7001");
    fs::rename(new.join(CHIP), folder.chip(4)).unwrap();
    one.restart().unwrap();
    for custodian in FOUNDERS {
        let sign = "order sign --yes --fleet fleet.json desk/order.json --key";
        say(&rig, &format!("{sign} custodians/{custodian}.key"));
    }
    stdout_of(submit(&rig, "desk/order.json"));
    follow("until");

    let files = rig.boxes().iter().flat_map(crate::disks::files);
    let name = |path: PathBuf| hushvault_kernel::segments::Name::parse(path.file_name()?.to_str()?);
    let oldest = files.filter_map(name).map(|it| it.epoch.number()).min();
    assert!(oldest > Some(0));
    rig.people().recover(0..5, 10, Some(4));
}
