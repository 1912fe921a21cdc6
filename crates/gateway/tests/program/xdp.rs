//! The gateway with its program in a network driver.

use std::fs::{File, read_dir, read_to_string};
use std::process::Command;

use rustix::thread::CapabilitySet;

use crate::rig::*;

/// Starts the rig's gateway again after these words, and gives its log once it listens.
async fn restart(rig: &mut Rig, before: &[&str], interface: &str) -> String {
    rig.process.0.kill().unwrap();
    rig.process.0.wait().unwrap();
    let log = rig.folder.path().join("log");
    let mut command = Command::new("env");
    (command.args(before))
        .arg(env!("CARGO_BIN_EXE_hushvault-gateway"))
        .args(["--xdp", interface, "--config"])
        .arg(rig.folder.path().join("gateway.toml"))
        .stderr(File::create(&log).unwrap());
    rig.process = Process(command.spawn().unwrap());
    until(async || read_to_string(&log).unwrap().contains("listening")).await;
    read_to_string(&log).unwrap()
}

fn assert_no_thread_is_privileged(rig: &Rig) {
    let privileges = CapabilitySet::BPF | CapabilitySet::PERFMON | CapabilitySet::NET_ADMIN;
    for thread in read_dir(format!("/proc/{}/task", rig.process.0.id())).unwrap() {
        // A thread that has ended has none.
        let Ok(status) = read_to_string(thread.unwrap().path().join("status")) else {
            continue;
        };
        let permitted = status.lines().find_map(|it| it.strip_prefix("CapPrm:\t"));
        let permitted = u64::from_str_radix(permitted.unwrap(), 16).unwrap();
        assert_eq!(permitted & privileges.bits(), 0);
    }
}

#[tokio::test]
async fn a_gateway_that_gets_into_no_driver_says_so_and_serves() {
    let mut rig = Rig::start().await;
    let log = restart(&mut rig, &[], "no-such-card").await;
    assert!(log.contains("driver will refuse no call"), "{log}");
    until(async || rig.admin("/ready").await.is_some_and(|page| page.0 == 200)).await;
    assert_no_thread_is_privileged(&rig);
}

#[tokio::test]
#[ignore = "root"]
async fn a_gateway_leaves_its_program_in_the_driver_and_keeps_no_privilege() {
    let mut rig = Rig::start().await;
    let own_network = [
        "unshare",
        "-n",
        "sh",
        "-c",
        r#"ip link set lo up && exec "$@""#,
        "sh",
    ];
    let log = restart(&mut rig, &own_network, "lo").await;
    let pid = rig.process.0.id().to_string();
    let link = Command::new("nsenter")
        .args(["--net", "--target", &pid, "ip", "link"])
        .output();
    let link = String::from_utf8(link.unwrap().stdout).unwrap();
    assert!(link.contains("xdp"), "{link}{log}");
    assert_no_thread_is_privileged(&rig);
}
