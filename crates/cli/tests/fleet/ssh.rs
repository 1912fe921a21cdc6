//! Custodians with OpenSSH keys, through OpenSSH's own programs. `.ci/operations` runs this.

use std::io::{Read, Write};
use std::process::{Child, Command, Output, Stdio};

use crate::custodians::{FOUNDERS, assert_says, command, power_cut, say};
use crate::rig::*;

const PASSPHRASE: &str = "plum tree in the yard";

struct Agent(Child);

impl Drop for Agent {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn program(rig: &Rig, name: &str) -> Command {
    let mut command = Command::new(name);
    let folder = rig.folder().path();
    command
        .current_dir(folder)
        .env("SSH_AUTH_SOCK", folder.join("agent"));
    command
}

fn signing(key: &str) -> String {
    format!("order sign --yes --fleet fleet.json --key {key} order")
}

/// Runs a command on a terminal, and types the passphrase once it is asked for. Returns all that the terminal showed.
fn typing(rig: &Rig, line: &str, passphrase: &str) -> String {
    let mut terminal = program(rig, "script")
        .args(["--quiet", "--command", line, "/dev/null"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut screen = terminal.stdout.take().unwrap();
    let mut shown = Vec::new();
    while !shown.ends_with(b"assphrase for") {
        let mut letter = [0];
        screen.read_exact(&mut letter).expect("it asks");
        shown.extend(letter);
    }
    // As a person would, and so after the terminal has stopped echoing.
    std::thread::sleep(std::time::Duration::from_secs(1));
    writeln!(terminal.stdin.as_ref().unwrap(), "{passphrase}").unwrap();
    screen.read_to_end(&mut shown).unwrap();
    terminal.wait().unwrap();
    String::from_utf8(shown).unwrap()
}

#[tokio::test]
#[ignore = "needs ssh-keygen, ssh-agent, ssh-add and script"]
async fn custodians_take_office_and_reopen_with_a_passphrase_and_through_an_agent() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    for (name, kind, passphrase) in [
        ("ann", "ed25519", PASSPHRASE),
        ("bo", "ed25519", ""),
        ("cy", "ed25519", ""),
        ("other", "ecdsa", ""),
    ] {
        succeed(
            program(&rig, "ssh-keygen").args(["-t", kind, "-N", passphrase, "-f", name]),
            "",
        );
    }
    assert_fails(
        &command(&rig, "make custodian --existing other.pub"),
        "-t ed25519",
    );
    let keys =
        ["ann", "bo.pub", "cy"].map(|file| say(&rig, &format!("make custodian --existing {file}")));
    let propose = |what: &str| say(&rig, &format!("order propose --dir . --out order {what}"));
    let sign =
        |key: &str| -> Output { run(program(&rig, PROGRAM).args(signing(key).split(' ')), "") };
    let ann_types =
        |passphrase| typing(&rig, &format!("'{PROGRAM}' {}", signing("ann")), passphrase);

    propose(&format!(
        "custodians --threshold 2 --keys {}",
        keys.join(",")
    ));
    assert_fails(&sign("bo.pub"), "ssh-agent did not sign");
    let mut agent = program(&rig, "ssh-agent");
    let _agent = Agent(
        agent
            .args(["-D", "-a", "agent"])
            .stdout(Stdio::null())
            .spawn()
            .unwrap(),
    );
    eventually("the agent takes a key", async || {
        run(program(&rig, "ssh-add").arg("bo"), "").status.success()
    })
    .await;
    // From here on only the agent has it.
    std::fs::remove_file(rig.folder().path().join("bo")).unwrap();
    assert_fails(&sign("cy.pub"), "does not hold the key");
    assert_says(&ann_types("plum tree"), "the passphrase is wrong");
    assert_says(&say(&rig, "order inspect order"), "Signatures so far: 0");

    assert!(!ann_types(PASSPHRASE).contains(PASSPHRASE));
    let founders = FOUNDERS.map(|name| format!("custodians/{name}.key"));
    for key in founders.iter().map(String::as_str).chain(["bo.pub", "cy"]) {
        stdout_of(sign(key));
    }
    say(&rig, "order submit --dir . order");

    power_cut(&rig).await;
    propose("reopen");
    ann_types(PASSPHRASE);
    stdout_of(sign("bo.pub"));
    say(&rig, "order submit --dir . order");
    rig.people().recover(0..1, 10, None);
}
