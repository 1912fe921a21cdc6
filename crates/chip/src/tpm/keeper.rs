//! The *last write*, which makes a TPM's marks exact, and the *keeper*, which makes it.
//!
//! The marks rise too often for the TPM, and a file can be put back. So the box tells each rise to the keeper, a second
//! process, before it acknowledges. Their connection ends as the box does, however that happens, and only then does the
//! keeper give the TPM the last marks. Like a copy in the file, they carry a count, and the next start takes the
//! counter past it before the marks rise again.
//!
//! So a last write that is believed covers all that the box ever acknowledged. After a power cut with no warning there
//! is none, and the chip has only its file.

use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use super::bus::Tpm;
use super::{Root, connect, the_hosts_own};
use crate::error::{ChipError, Result};
use crate::files::{pack, unpack};
use crate::marks::MarksCopy;

/// The box's program is the keeper if it is given this word.
pub const KEEPER_FLAG: &str = "--keep-marks";

/// In the TPM, after the two copies of the promises. One is enough: a write that is torn leaves the file.
const PLACE: u8 = 2;

/// Every message has this size, which a local socket takes whole or not at all.
const MESSAGE: usize = 256;

/// The key to the last write's place, which is all that a keeper knows.
pub(super) struct LastWrite(Zeroizing<[u8; 32]>);

impl LastWrite {
    pub fn of(root: &Root) -> Self {
        Self(root.derive("hushvault 1 tpm last write"))
    }

    /// If the TPM's owner has taken the place away, it is made anew and empty.
    pub fn read(&self, tpm: &mut dyn Tpm) -> Result<Option<MarksCopy>> {
        match tpm.read_keyed(PLACE, &self.0)? {
            Some(bytes) => Ok(unpack(&self.0, &bytes).map(|(copy, _)| copy)),
            None => tpm.write_keyed(PLACE, &self.0, &[], true).map(|()| None),
        }
    }

    pub fn make(&self, tpm: &mut dyn Tpm, copy: &MarksCopy, anew: bool) -> Result<()> {
        tpm.write_keyed(PLACE, &self.0, &pack(&self.0, copy), anew)
    }
}

/// The box's end.
pub(super) struct Keeper {
    process: Child,
    /// Not a pipe, whose other end any process of the same user can open through `/proc` until the keeper has hardened.
    socket: Option<UnixStream>,
}

impl Keeper {
    /// Returns once the keeper has shown that it can reach the place.
    pub fn start(program: &Path, connection: &str, place: &LastWrite) -> Result<Self> {
        let (ours, theirs) = UnixStream::pair().map_err(ChipError::at(program))?;
        // In a group of its own, it is spared a signal that is sent to the box's.
        let process = Command::new(program)
            .arg(KEEPER_FLAG)
            .process_group(0)
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::piped())
            .spawn();
        let mut keeper = Self {
            process: process.map_err(ChipError::at(program))?,
            socket: Some(ours),
        };
        let mut answers = keeper.process.stdout.take().expect("it is piped");
        let mut answer = || answers.read_exact(&mut [0]).or(Err(ChipError::NoKeeper));
        // It gets the key only once it has made its memory private.
        answer()?;
        keeper.tell(&(connection, &*place.0))?;
        answer().map(|()| keeper)
    }

    /// When it returns, the message will outlive this process. Once it has failed, the keeper has ended.
    pub fn tell(&mut self, message: &impl Serialize) -> Result<()> {
        let mut bytes = Zeroizing::new([0; MESSAGE]);
        let told = postcard::to_slice(message, &mut bytes[..]).is_ok()
            && (self.socket.as_mut()).is_some_and(|it| it.write_all(&bytes[..]).is_ok());
        if !told {
            self.end();
        }
        told.then_some(()).ok_or(ChipError::NoKeeper)
    }

    /// Once this has failed, it always does.
    pub fn check(&mut self) -> Result<()> {
        match self.process.try_wait() {
            Ok(None) => Ok(()),
            _ => {
                self.socket = None;
                Err(ChipError::NoKeeper)
            }
        }
    }

    /// Waits for it to end, and says whether it did its work. One that is dying looks alive until then.
    pub fn end(&mut self) -> bool {
        self.socket = None;
        self.process.wait().is_ok_and(|status| status.success())
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.end();
    }
}

/// The keeper's whole life. Its process must be hardened, and deaf to the signals that stop a box.
pub fn keep_marks() -> Result<()> {
    let answer = || io::stdout().write_all(b"\n").or(Err(ChipError::NoKeeper));
    answer()?;
    let Some((connection, key)) = hear::<(String, [u8; 32])>()? else {
        return Ok(());
    };
    let place = LastWrite(Zeroizing::new(key));
    let mut tpm = match cfg!(feature = "lab") {
        true => connect(&connection)?,
        false => connect(&the_hosts_own())?,
    };
    tpm.begin_keyed_session()?;
    let found = tpm.read_keyed(PLACE, &place.0)?;
    found.ok_or(ChipError::Disturbed("marks"))?;
    // A session that idles falls behind the box's, and at the TPM's context gap the box's commands would fail.
    tpm.end_session()?;
    answer()?;
    let mut last = None;
    while let Some(copy) = hear()? {
        last = Some(copy);
    }
    let Some(last) = last else { return Ok(()) };
    // Only two commands are left, since the supply may be failing.
    tpm.begin_keyed_session()?;
    place.make(&mut *tpm, &last, false)
}

/// `None` once the box has ended. After any other failure the box may live, so nothing must be written.
fn hear<T: DeserializeOwned>() -> Result<Option<T>> {
    let mut bytes = Zeroizing::new([0; MESSAGE]);
    match io::stdin().read_exact(&mut bytes[..]) {
        Ok(()) => postcard::from_bytes(&bytes[..])
            .map(Some)
            .or(Err(ChipError::NoKeeper)),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        Err(_) => Err(ChipError::NoKeeper),
    }
}
