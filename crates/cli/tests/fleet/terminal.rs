//! The password prompt, on a pseudo-terminal.

use std::fs::File;
use std::io::{Read, Write};
use std::process::{Child, ExitStatus};

use hushvault_kernel::governance::Charter;
use hushvault_protocol::fleet::Stretching;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{LocalModes, tcgetattr};

use crate::rig::*;

const FLAGS: OpenptFlags = OpenptFlags::RDWR
    .union(OpenptFlags::NOCTTY)
    .union(OpenptFlags::CLOEXEC);

struct Screen {
    terminal: File,
    program: Child,
    shown: String,
}

impl Screen {
    fn run(rig: &Rig, command: &str) -> Self {
        Self::run_after("", rig, command)
    }

    /// These keys are waiting when the program starts.
    fn run_after(keys: &str, rig: &Rig, command: &str) -> Self {
        let mut terminal = File::from(openpt(FLAGS).unwrap());
        unlockpt(&terminal).unwrap();
        let its_end = ioctl_tiocgptpeer(&terminal, FLAGS).unwrap();
        let its_end = || its_end.try_clone().unwrap();
        // Their echo shows that they have arrived.
        terminal.write_all(keys.as_bytes()).unwrap();
        terminal.read_exact(&mut vec![0; keys.len()]).unwrap();
        let program = with_own_state("setsid")
            .args(["--ctty", PROGRAM])
            .args(command.split(' '))
            .args(["--account", account(0).as_str()])
            .args(["--deadline-ms", &PATIENCE.as_millis().to_string(), "--dir"])
            .arg(rig.folder().path())
            .stdin(its_end())
            .stdout(its_end())
            .stderr(its_end())
            .spawn()
            .unwrap();
        Self {
            terminal,
            program,
            shown: String::new(),
        }
    }

    fn answer(mut self, question: &str, keys: &str) -> Self {
        while !self.shown.ends_with(question) {
            let mut byte = [0];
            self.terminal.read_exact(&mut byte).expect(&self.shown);
            self.shown.push(byte[0].into());
        }
        self.terminal.write_all(keys.as_bytes()).unwrap();
        self
    }

    /// Nothing that was typed has been shown or is left for the shell, and the terminal is as it was.
    fn end(mut self) -> (ExitStatus, String) {
        // It ends with an error, once the program has closed its end.
        let _ = self.terminal.read_to_string(&mut self.shown);
        assert!(!self.shown.contains("plum"), "{}", self.shown);
        let shells = ioctl_tiocgptpeer(&self.terminal, FLAGS).unwrap();
        assert_eq!(rustix::io::ioctl_fionread(shells), Ok(0), "keys are left");
        let modes = tcgetattr(&self.terminal).unwrap().local_modes;
        assert!(modes.contains(LocalModes::ECHO | LocalModes::ICANON | LocalModes::ISIG));
        (self.program.wait().unwrap(), self.shown)
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_person_enrolls_changes_and_recovers_at_the_prompt_and_only_enter_costs_a_guess() {
    let stretching = Stretching {
        memory_kib: 1024,
        passes: 1,
        lanes: 4,
    };
    let rig = Rig::with_charter(|charter| Charter {
        stretching,
        ..charter
    })
    .await;
    let enroll = |again| {
        let screen = Screen::run(&rig, "enroll").answer("Password: ", "plum-tree-41\r");
        screen.answer("Password again: ", again).end()
    };
    assert!(
        enroll("plum-tree-14\r")
            .1
            .contains("the two passwords differ")
    );
    let (status, shown) = enroll("plum-tree-41\r");
    assert!(status.success(), "{shown}");
    let key = shown.split_whitespace().last().unwrap();

    let (status, _) = Screen::run(&rig, "recover")
        .answer("Password: ", "plum-tr\x03")
        .end();
    assert!(!status.success());

    let (status, shown) = Screen::run(&rig, "change-password")
        .answer("Password: ", "plum-tree-14\x7f\x7f41\r")
        .answer("New password: ", "plum-bush-52\r")
        .answer("New password again: ", "plum-bush-52\r")
        .end();
    assert!(status.success(), "{shown}");
    let (_, shown) = Screen::run(&rig, "recover")
        .answer("Password: ", "plum-bush-52\r")
        .end();
    assert!(shown.contains(key), "{shown}");
    assert_eq!(
        rig.people().ask_one(crate::rig::status(0))["guesses_left"],
        10
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn keys_from_before_the_prompt_cost_no_guess() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    for (before, after) in [
        ("x", format!("{}\r", password(0))),
        ("ls\r", String::new()),
        ("x", "one password\ranother\r".into()),
    ] {
        let screen = Screen::run_after(before, &rig, "recover");
        let (status, shown) = screen.answer("Password: ", &after).end();
        assert!(
            !status.success() && shown.contains("nothing was tried"),
            "{shown}"
        );
    }
    assert_eq!(rig.people().ask_one(status(0))["guesses_left"], 10);
}

#[tokio::test]
async fn a_run_that_ends_before_its_prompt_leaves_no_password_for_the_shell() {
    let rig = Rig::five().await;
    for command in ["erase --after damaged", "recover --site 7"] {
        let (status, shown) = Screen::run_after("a password\r", &rig, command).end();
        assert_eq!(status.code(), Some(17), "{shown}");
    }
    for command in ["enroll --key-file /none", "repair --key-file /none"] {
        let (_, shown) = Screen::run_after("a password\r", &rig, command).end();
        assert!(shown.contains("cannot read the key file"), "{shown}");
    }
}
