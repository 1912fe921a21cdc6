//! Reads a password from the terminal key by key, so that it can be stretched while it is typed.

use std::fs::File;
use std::io::{Read, Write};

use anyhow::{Context, Result, bail, ensure};
use hushvault_client::{Field, Password, Typing};
use rustix::process::{Signal, getpgrp, getpid, kill_process};
use rustix::termios::{
    InputModes, LocalModes, OptionalActions, QueueSelector, SpecialCodeIndex, Termios, tcflush,
    tcgetattr, tcgetpgrp, tcsetattr,
};
use zeroize::Zeroizing;

pub const MAX_PASSWORD_BYTES: usize = 4096;

const CTRL_C: char = '\x03';
const CTRL_D: char = '\x04';
const BACKSPACE: char = '\x08';
const CTRL_U: char = '\x15';
const CTRL_W: char = '\x17';
const DELETE: char = '\x7f';

/// Which password is asked for, and by what name.
pub type Question = (Field, &'static str);

pub fn ask(
    mut terminal: Terminal,
    questions: &[Question],
    typing: &Typing,
) -> Result<Vec<Password>> {
    let mut passwords = Vec::new();
    for (field, name) in questions {
        let password = terminal.ask(name, |text| typing.typed(*field, text))?;
        // A slip of the finger in a new password would lose the key.
        if *field == Field::New {
            let again = terminal.ask(&format!("{name} again"), |_| ())?;
            ensure!(
                again.expose() == password.expose(),
                "the two passwords differ, so nothing was stored"
            );
        }
        passwords.push(password);
    }
    Ok(passwords)
}

/// It shows nothing that is typed, until it is dropped.
pub struct Terminal {
    device: File,
    usual: Termios,
    /// Keys were waiting when it was opened. They may be stray, or the start of the password, so neither to keep
    /// them nor to drop them is safe.
    has_early_keys: bool,
}

impl Terminal {
    pub fn open() -> Result<Self> {
        let device = File::options()
            .read(true)
            .write(true)
            .open("/dev/tty")
            .context(
                "cannot ask for the password on a terminal; pipe it in and add --password-stdin",
            )?;
        let usual = tcgetattr(&device)?;
        let mut quiet = usual.clone();
        // Ctrl-C comes as a key, since its signal would end the program with the echo still off.
        quiet.local_modes -=
            LocalModes::ECHO | LocalModes::ECHONL | LocalModes::ICANON | LocalModes::ISIG;
        // With these the terminal itself would swallow or alter keys.
        quiet.local_modes -= LocalModes::IEXTEN;
        quiet.input_modes -= InputModes::IXON | InputModes::ISTRIP;
        quiet.special_codes[SpecialCodeIndex::VMIN] = 1;
        quiet.special_codes[SpecialCodeIndex::VTIME] = 0;
        tcsetattr(&device, OptionalActions::Now, &quiet)?;
        let has_early_keys = rustix::io::ioctl_fionread(&device).is_ok_and(|keys| keys > 0);
        Ok(Self {
            device,
            usual,
            has_early_keys,
        })
    }

    /// `typed` hears the whole text after each key.
    fn ask(&mut self, question: &str, typed: impl FnMut(&str)) -> Result<Password> {
        write!(self.device, "{question}: ")?;
        let password = read_line(&mut self.device, typed);
        writeln!(self.device)?;
        let password = password?.with_context(|| {
            self.restore();
            let _ = kill_process(getpid(), Signal::INT);
            "interrupted, so nothing was tried or stored"
        })?;
        ensure!(
            !self.has_early_keys,
            "keys were pressed before the prompt, so nothing was tried or stored; run this again, and wait for the prompt"
        );
        Ok(password)
    }

    fn restore(&self) {
        drop_waiting_keys();
        let _ = tcsetattr(&self.device, OptionalActions::Now, &self.usual);
    }
}

/// They may be a password, which the shell would show, run and keep in its history. A background job has none.
pub fn drop_waiting_keys() {
    if let Ok(device) = File::open("/dev/tty")
        && tcgetpgrp(&device) == Ok(getpgrp())
    {
        let _ = tcflush(&device, QueueSelector::IFlush);
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.restore();
    }
}

/// `None` after Ctrl-C. Only Enter ends a password: half of one, from a terminal that has closed, would cost a guess.
fn read_line(keys: &mut impl Read, mut typed: impl FnMut(&str)) -> Result<Option<Password>> {
    // A string that grew would leave copies behind.
    let mut text = Zeroizing::new(String::with_capacity(MAX_PASSWORD_BYTES + 4));
    // After an arrow, say, the text is not what the person believes, and would cost a guess. The line is still read
    // to its end, or the rest of the password would go to the shell.
    let mut is_spoiled = false;
    loop {
        match read_key(keys)? {
            '\r' | '\n' if is_spoiled => bail!(
                "Escape, an arrow or another control key was pressed, so nothing was tried or stored; \
                 type the password again, or use --password-stdin if it holds such a character"
            ),
            '\r' | '\n' => return Ok(Some(Password::new(&text))),
            CTRL_C => return Ok(None),
            CTRL_D if text.is_empty() => bail!("no password was typed"),
            BACKSPACE | DELETE => _ = text.pop(),
            CTRL_U => {
                text.clear();
                is_spoiled = false;
            }
            CTRL_W => {
                let last_word = text.trim_end().rfind(' ').map_or(0, |space| space + 1);
                text.truncate(last_word);
            }
            key if key.is_control() && key != '\t' => is_spoiled = true,
            key => text.push(key),
        }
        ensure!(
            text.len() < MAX_PASSWORD_BYTES,
            "the password must be shorter than {MAX_PASSWORD_BYTES} bytes"
        );
        typed(&text);
    }
}

fn read_key(keys: &mut impl Read) -> Result<char> {
    let mut bytes = Zeroizing::new([0; 4]);
    for length in 1..=bytes.len() {
        keys.read_exact(&mut bytes[length - 1..length])
            .context("the terminal has closed")?;
        match str::from_utf8(&bytes[..length]) {
            Ok(key) => return Ok(key.parse()?),
            Err(error) if error.error_len().is_some() => break,
            Err(_) => {}
        }
    }
    bail!("cannot read the password as UTF-8; set the terminal to it")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn editing_keys_edit_and_the_last_text_heard_is_the_password() {
        for keys in [
            "plum tré\r",
            "plux\x7fm tréé\x08\n",
            "pear\x15plum bush \x17tré\r",
            "plum\x1b[D\x15plum tré\rnext line",
        ] {
            let mut heard = String::new();
            let password = read_line(&mut keys.as_bytes(), |text| heard = text.into());
            assert_eq!(password.unwrap().unwrap().expose(), "plum tré", "{keys:?}");
            assert_eq!(heard, "plum tré");
        }
    }

    #[test]
    fn a_tab_is_part_of_the_password() {
        let password = read_line(&mut &b"plum\ttree\r"[..], |_| ());
        let spelling = hushvault_client::Spelling::Nfkc;
        assert_eq!(password.unwrap().unwrap().spelt(spelling), "plum\ttree");
    }

    #[test]
    fn a_line_with_a_key_that_cannot_be_followed_is_read_to_its_end_and_is_no_password() {
        for key in [
            "\x1b", "\x1b[D", "\x1b[3~", "\x1bOP", "\x01", "\x04", "\u{85}",
        ] {
            for line in [format!("plum{key}tree\rnext"), format!("plum{key}\rnext")] {
                let mut keys = line.as_bytes();
                assert!(read_line(&mut keys, |_| ()).is_err(), "{line:?}");
                assert_eq!(keys, b"next");
            }
        }
    }

    #[test]
    fn without_enter_there_is_no_password() {
        assert!(
            read_line(&mut &b"plum\x03\r"[..], |_| ())
                .unwrap()
                .is_none()
        );
        let long = format!("{}\r", "x".repeat(MAX_PASSWORD_BYTES));
        for keys in [&b"plum"[..], b"\x04\r", b"plum\xff\r", long.as_bytes()] {
            assert!(read_line(&mut &*keys, |_| ()).is_err());
        }
    }
}
