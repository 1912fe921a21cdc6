//! A chip made of a TPM 2.0 and two files. `docs/tpm.md` says what it protects, and what it does not.
//!
//! | where | what | start reading at |
//! |---|---|---|
//! | the TPM's registers | what has booted | `boot` |
//! | the TPM | the *root*, a key that only an approved release can read; the era; the approvals; a counter | `anchor` |
//! | the file `chip` | the device's keys and the membership, encrypted under the root | here |
//! | the file `chip.marks` | the marks, authenticated under the root and tied to the counter | `../marks.rs` |
//! | the files `chip.keys-*` | the epochs' keys, under a secret in the TPM that each change replaces | `keyring` |
//! | the TPM, once a box has ended | the *last write*: marks that no file can turn back | `keeper` |
//!
//! A chip that has joined no fleet keeps nothing, because an operator could have planted whatever it found. It
//! derives its identity anew at each boot, proves that to others (`evidence`), and makes its root as it joins.

mod anchor;
mod boot;
mod bus;
#[cfg(feature = "tpm")]
mod esapi;
pub mod evidence;
mod keeper;
mod keyring;

use std::mem::ManuallyDrop;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::Duration;
use std::{fs, io};

use hushvault_kernel::encode;
use hushvault_kernel::governance::PublicKey;
use hushvault_kernel::keys::{Membership, Sealer, TAG};
use hushvault_kernel::releases::{DatedApprovals, Measurement};
use hushvault_protocol::secret_bytes;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use zeroize::Zeroizing;

pub use self::anchor::Anchor;
pub use self::boot::{Boot, DRIVERS_PCR, PCR, extended};
use self::boot::{Demand, Registers};
use self::bus::Tpm;
#[cfg(not(feature = "tpm"))]
use self::bus::connect;
pub use self::bus::{DEVICE, TpmConfig, the_hosts_own};
#[cfg(feature = "tpm")]
use self::esapi::connect;
use self::evidence::{Answer, Challenge, Claim, Evidence};
pub use self::keeper::{KEEPER_FLAG, keep_marks};
use crate::certificates::SigningKey;
use crate::error::{ChipError, Result};
use crate::files::{CHECKSUM, create_private, pack, read_plain, unpack};
use crate::{Device, HeldChip, Kind, OurFormat, lock};

/// Whether this build can reach a TPM.
pub const BUILT: bool = cfg!(feature = "tpm");

secret_bytes! {
    /// Made in the boot in which a chip joins its fleet. Everything that the chip keeps depends on it.
    Root, 32
}

impl Root {
    fn derive(&self, purpose: &str) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(blake3::derive_key(purpose, self.expose()))
    }

    fn sealer(&self) -> Sealer {
        Sealer::new(&self.derive("hushvault 1 tpm chip file"))
    }
}

/// A key seals only one text, so the nonce can be fixed.
const NONCE: [u8; 12] = [0; 12];

/// The file `chip`.
#[derive(Serialize, Deserialize)]
struct Stored {
    format: OurFormat,
    /// Tells a join that a power cut interrupted from a TPM that has lost its chip.
    identity: PublicKey,
    sealed: Vec<u8>,
}

/// One boot's connection to the TPM, which one thread at a time may use.
struct Bus {
    tpm: Mutex<Box<dyn Tpm>>,
    /// The release that has booted.
    running: Demand,
    /// Of the file `chip`.
    path: PathBuf,
    /// The keeper's program, and its way to the TPM.
    keeper: PathBuf,
    connection: String,
}

/// The parts of a chip that the box's other threads use, while the journal's thread has the chip itself.
pub struct TpmHandle {
    bus: Arc<Bus>,
    /// With the witness's key, if the chip was blank as this boot began.
    evidence: Option<(Evidence, SigningKey)>,
    anchor: OnceLock<Anchor>,
}

impl HeldChip {
    /// This works once for each boot of the machine, so two boxes can never share a chip.
    /// `keeper` is a box's program, which is given a key to the marks.
    pub fn on_tpm(path: &Path, config: &TpmConfig, keeper: &Path) -> Result<Self> {
        let mut tpm = connect(&config.connection)?;
        let boot = tpm.boot()?;
        let found = look(&mut *tpm, path, config, boot);
        tpm.cap(boot)?;
        let (running, found) = found?;
        let bus = Arc::new(Bus {
            tpm: tpm.into(),
            running,
            path: path.into(),
            keeper: keeper.into(),
            connection: config.connection.clone(),
        });
        let mut handle = TpmHandle {
            bus: bus.clone(),
            evidence: None,
            anchor: OnceLock::new(),
        };
        let (device, membership) = match found {
            Found::Blank(evidence, key, witness) => {
                handle.evidence = Some((*evidence, witness));
                // TLS between boxes wants a certificate from a common root. No factory vouches for these keys, so
                // that root's key is public, and the certificate proves nothing. The charter names the key, and
                // `evidence` vouches for it.
                (Device::new(key, &SigningKey::new([0; 32])), None)
            }
            Found::Member(root) => {
                let opened = Stored::read(path)?.and_then(|stored| stored.open(&root));
                let (device, membership) =
                    opened.ok_or_else(|| ChipError::Unopened(path.into()))?;
                handle.anchor = Anchor::resume(bus, root)?.into();
                (device, Some(membership))
            }
        };
        Ok(Self {
            device,
            path: path.into(),
            membership,
            kind: Kind::Tpm(handle.into()),
        })
    }
}

impl TpmHandle {
    pub(crate) fn join(
        &self,
        device: &Device,
        membership: &Membership,
        approved: DatedApprovals,
    ) -> Result<()> {
        let path = &self.bus.path;
        let root = Root::new(crate::random());
        let stored = Stored::seal(&root, device, membership);
        // Only an unfinished join can have left one.
        fs::remove_file(path).ok();
        create_private(path, &pack(CHECKSUM, &stored)).map_err(ChipError::at(path))?;
        let begun = Anchor::begin(self.bus.clone(), root, approved)?;
        self.anchor.set(begun).ok();
        Ok(())
    }

    /// Of the running release.
    pub fn measurement(&self) -> Measurement {
        self.bus.running.release
    }

    /// The chip must have joined a fleet.
    pub fn anchor(&self) -> &Anchor {
        self.anchor.get().expect("only a member has an anchor")
    }

    /// Only a chip that booted blank has any.
    pub fn evidence(&self) -> Option<&Evidence> {
        self.evidence.as_ref().map(|(evidence, _)| evidence)
    }

    /// The caller answers for the truth of a `Claim::Founded`.
    pub async fn answer(&self, challenge: Challenge, claim: Claim) -> Result<Answer> {
        let is_true = matches!(claim, Claim::Founded(_)) || self.anchor.get().is_none();
        let (_, witness) = self
            .evidence
            .as_ref()
            .filter(|_| is_true)
            .ok_or(ChipError::NotBlank)?;
        let bus = self.bus.clone();
        // Strangers can ask for this, so it must not queue without bound.
        let busy = || ChipError::Failed("it is busy; try again".into());
        let activate = move || bus.tpm.try_lock().map_err(|_| busy())?.activate(&challenge);
        let opened = spawn_blocking(activate).await.map_err(|_| busy())??;
        Ok(Answer {
            opened,
            signature: witness.sign(&claim.digest(&opened)),
        })
    }

    /// Takes the bus for good. OpenSSL frees its state as the process exits, and a command under way would crash it.
    ///
    /// It waits for the keeper's last write, and makes that itself if the keeper dies first.
    pub fn leave(self: Arc<Self>, patience: Duration) {
        let (taken, is_taken) = mpsc::channel();
        let leaving = std::thread::spawn(move || {
            let mut tpm = ManuallyDrop::new(lock(&self.bus.tpm));
            // A keeper or a sync that is stuck holds this up, so it too has only the patience.
            let orphaned = self.anchor.get().filter(|it| !it.dismiss_keeper());
            taken.send(()).ok();
            if let Some(anchor) = orphaned {
                // The next start reports a failure, as it does the keeper's.
                anchor.write_for_a_dead_keeper(&mut ***tpm).ok();
            }
        });
        if is_taken.recv_timeout(patience).is_ok() {
            leaving.join().ok();
        }
    }

    /// How often this process has written the TPM's non-volatile memory, which wears out.
    pub fn writes(&self) -> u64 {
        lock(&self.bus.tpm).writes()
    }
}

enum Found {
    /// With the identity's key, and the witness's.
    Blank(Box<Evidence>, SigningKey, SigningKey),
    Member(Root),
}

/// All that needs the release's measurement to be in the TPM's registers.
fn look(tpm: &mut dyn Tpm, path: &Path, config: &TpmConfig, boot: Boot) -> Result<(Demand, Found)> {
    let mut slots = tpm.slots()?;
    slots.retain(|slot| slot.written);
    if !slots.is_empty() {
        for running in Registers::ALL.map(|it| boot.read_as(it)) {
            if let Some(ours) = slots.iter().find(|slot| slot.is_for(running)) {
                return Ok((running, Found::Member(tpm.unseal(ours.number, running)?)));
            }
        }
        return Err(ChipError::NotApproved(boot.measurement()));
    }
    let running = boot.for_a_blank_chip();
    let certificates = evidence::endorsement(tpm, config)?;
    // Joining advances the counter, which never goes back. So an operator who wipes a member's slots gets a new
    // identity with no seat, and not the old one with blank marks.
    let count = tpm.counter()?;
    let key = SigningKey::new(*tpm.secret_of_release(running, count)?);
    let identity = key.public();
    if Stored::read(path)?.is_some_and(|stored| stored.identity != identity) {
        return Err(ChipError::Cleared(path.into()));
    }
    let witness = SigningKey::generate();
    let evidence = Evidence {
        identity,
        witness: witness.public(),
        measurement: running.release,
        certificates,
        quote: tpm.quote(running, &evidence::subject(&identity, &witness.public()))?,
    };
    Ok((running, Found::Blank(evidence.into(), key, witness)))
}

impl Stored {
    /// `None` if the file is missing or damaged.
    fn read(path: &Path) -> Result<Option<Self>> {
        match read_plain(path) {
            Ok(bytes) => Ok(unpack(CHECKSUM, &bytes).map(|(stored, _)| stored)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(ChipError::Io(path.into(), error)),
        }
    }

    fn seal(root: &Root, device: &Device, membership: &Membership) -> Self {
        let mut sealed = encode(&(device, membership, [0_u8; TAG]));
        root.sealer().seal(NONCE, &[], &mut sealed);
        Self {
            format: OurFormat::default(),
            identity: device.key.public(),
            sealed,
        }
    }

    fn open(self, root: &Root) -> Option<(Device, Membership)> {
        let mut sealed = Zeroizing::new(self.sealed);
        postcard::from_bytes(root.sealer().open(NONCE, &[], &mut sealed)?).ok()
    }
}
