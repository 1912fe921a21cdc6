//! A box that panics. It is a program of its own, since taking a chip takes over the process.

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use hushvault_platform::Platform;
use rustix::process::Signal;

const IN_THE_CHILD: &str = "HUSHVAULT_TEST_PANICS";

#[test]
fn a_box_that_panics_ends_though_nobody_reads_its_log() {
    if std::env::var_os(IN_THE_CHILD).is_some() {
        assert!(Platform::take(Path::new("/no/such/chip"), None, None).is_err());
        panic!("{}", "more than a pipe holds ".repeat(100_000));
    }
    let mut child = Command::new(std::env::current_exe().unwrap())
        .arg("--nocapture")
        .env(IN_THE_CHILD, "yes")
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(50));
    }
    child.kill().unwrap();
    let ended = child.wait().unwrap();
    assert_eq!(ended.signal(), Some(Signal::ABORT.as_raw()));
}
