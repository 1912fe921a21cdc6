//! A chip made of a TPM 2.0 and two files. `docs/tpm.md` says what it protects, and what it does not.
//!
//! | where | what | start reading at |
//! |---|---|---|
//! | the TPM | the *root*, a key that only an approved release can read; the era; the approvals; a counter | `anchor` |
//! | the file `chip` | the device's keys and the membership, encrypted under the root | here |
//! | the file `chip.marks` | the marks, authenticated under the root and tied to the counter | `marks` |
//!
//! A chip that has joined no fleet keeps nothing, because an operator could have planted whatever it found. It
//! derives its identity anew at each boot, proves that to others (`evidence`), and makes its root as it joins.

mod anchor;
mod bus;
#[cfg(feature = "tpm")]
mod esapi;
pub mod evidence;
mod keeper;
mod marks;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use hushvault_kernel::amendment::{Amendment, Provision};
use hushvault_kernel::charter::{Charter, PublicKey, Signature};
use hushvault_kernel::encode;
use hushvault_kernel::hardware::{Advance, Chip, Marks, SealingKey};
use hushvault_kernel::keys::Membership;
use hushvault_kernel::releases::{DatedApprovals, Measurement};
use hushvault_protocol::secret_bytes;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub use self::anchor::Anchor;
use self::bus::{Bus, Tpm};
pub use self::bus::{DEVICE, PCR, TpmConfig, extended};
use self::evidence::{Answer, Challenge, Claim, Evidence};
pub(crate) use self::keeper::keep;
use crate::certificates::{Authority, SigningKey, forever};
use crate::chip::{CHIP_NAME, Device, OurFormat, create_private, pack, unpack};
use crate::disk::read_plain;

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
}

#[derive(Debug, thiserror::Error)]
pub enum TpmError {
    #[error("this program was built without TPM support; build it with `--features tpm`")]
    NotBuilt,
    #[error("no TPM answers at `{0}`; check that the firmware has the TPM switched on")]
    Missing(String),
    #[error("this host has a TPM, so the box takes no stand-in chip; add `[tpm]` to the config")]
    Unused,
    #[error("the variable {0} could make the TPM's library give secrets away; unset it")]
    Variable(String),
    #[error("the certificate is for another endorsement key than this TPM has; get this TPM's own")]
    OtherKey,
    #[error(
        "the TPM is locked out after failed authorizations; find out who tried, then reset its lockout"
    )]
    LockedOut,
    #[error(
        "the TPM no longer holds this chip: it was cleared, or is another machine's. If it is gone for good, \
         remove {0}, and have the custodians seat the new chip that the box then makes"
    )]
    Cleared(PathBuf),
    #[error(
        "the TPM unseals nothing for the measurement {0}: this is not a release that the custodians approve, or a \
         box has already run since the machine booted. Boot an approved release"
    )]
    NotApproved(Measurement),
    #[error("the custodians have retired this release, {0}; boot one that they approve")]
    Retired(Measurement),
    #[error(
        "{0} is missing, damaged or another TPM's; put back a copy of this chip's own, which never changes"
    )]
    Damaged(PathBuf),
    #[error("only a blank TPM chip gives evidence, and a fleet's founder until it restarts")]
    NotBlank,
    #[error("another program has changed the TPM's {0}; reboot this machine")]
    Disturbed(&'static str),
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("the TPM failed: {0}")]
    Failed(String),
}

/// The file `chip`.
#[derive(Serialize, Deserialize)]
struct Stored {
    format: OurFormat,
    /// Tells a join that a power cut interrupted from a TPM that has lost its chip.
    identity: PublicKey,
    sealed: Vec<u8>,
}

pub struct TpmChip {
    device: Device,
    membership: Option<Membership>,
    handle: Arc<TpmHandle>,
}

/// The parts of a chip that the box's other threads use, while the journal's thread has the chip itself.
pub struct TpmHandle {
    bus: Arc<Bus>,
    path: PathBuf,
    /// Of the running release.
    measurement: Measurement,
    /// With the witness's key, if the chip was blank as this boot began.
    evidence: Option<(Evidence, SigningKey)>,
    anchor: std::sync::OnceLock<Anchor>,
}

impl TpmChip {
    /// This works once for each boot of the machine, so two boxes can never share a chip.
    pub fn open(path: &Path, config: &TpmConfig) -> Result<Self, TpmError> {
        let bus = Arc::new(Bus::open(config)?);
        let (measurement, found) = bus.with(|tpm| {
            let measurement = tpm.measurement()?;
            let found = look(tpm, path, config, measurement);
            tpm.cap(measurement)
                .and(found)
                .map(|found| (measurement, found))
        })?;
        let mut handle = TpmHandle {
            bus: bus.clone(),
            path: path.into(),
            measurement,
            evidence: None,
            anchor: Default::default(),
        };
        let (device, membership) = match found {
            Found::Blank(device, evidence, witness) => {
                handle.evidence = Some((*evidence, witness));
                (*device, None)
            }
            Found::Member(root) => {
                let (device, membership) =
                    read(path, &root).ok_or_else(|| TpmError::Damaged(path.into()))?;
                handle.anchor = Anchor::resume(bus, path, root, measurement)?.into();
                (device, Some(membership))
            }
        };
        Ok(Self {
            device,
            membership,
            handle: Arc::new(handle),
        })
    }

    pub fn handle(&self) -> &Arc<TpmHandle> {
        &self.handle
    }

    pub(crate) fn device(&self) -> &Device {
        &self.device
    }

    pub fn membership(&self) -> Option<&Membership> {
        self.membership.as_ref()
    }

    /// The chip must be blank, and `approvals` must cover this release. A power cut leaves it blank or a member.
    pub fn join(
        &mut self,
        membership: Membership,
        approvals: DatedApprovals,
    ) -> Result<(), TpmError> {
        let TpmHandle {
            bus,
            path,
            measurement,
            anchor,
            ..
        } = &*self.handle;
        assert!(self.membership.is_none(), "a chip joins one fleet, once");
        let root = Root::new(crate::random());
        write(path, &root, &self.device, &membership)?;
        let begun = Anchor::begin(bus.clone(), path, root, *measurement, approvals)?;
        anchor.set(begun).ok();
        self.membership = Some(membership);
        Ok(())
    }

    fn anchor(&self) -> &Anchor {
        self.handle
            .anchor()
            .expect("only a member's journal asks for marks")
    }
}

impl Chip for TpmChip {
    fn sealing_key(&self) -> SealingKey {
        self.device.sealing_key.clone()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.device.key.sign(message)
    }

    fn marks(&self) -> Marks {
        self.anchor().marks()
    }

    fn has_lost_marks(&self) -> bool {
        self.anchor().has_lost_marks()
    }

    fn raise(&mut self, marks: Marks) -> io::Result<()> {
        self.anchor().raise(marks).map_err(io::Error::other)
    }

    fn begin_advance(&self) -> Advance {
        let tpm = self.handle.clone();
        let advance = move || tpm.anchor().expect("only a member has marks").advance();
        let thread = std::thread::spawn(move || advance().map_err(io::Error::other));
        Box::new(|| thread.join().expect("an advance does not panic"))
    }
}

impl TpmHandle {
    /// `None` until the chip has joined a fleet.
    pub fn anchor(&self) -> Option<&Anchor> {
        self.anchor.get()
    }

    pub fn measurement(&self) -> Measurement {
        self.measurement
    }

    /// Only a chip that booted blank has any.
    pub fn evidence(&self) -> Option<&Evidence> {
        self.evidence.as_ref().map(|(evidence, _)| evidence)
    }

    /// The caller answers for the truth of a `Claim::Founded`.
    pub async fn answer(&self, challenge: Challenge, claim: Claim) -> Result<Answer, TpmError> {
        let is_true = matches!(claim, Claim::Founded(_)) || self.anchor().is_none();
        let (_, witness) = self
            .evidence
            .as_ref()
            .filter(|_| is_true)
            .ok_or(TpmError::NotBlank)?;
        let bus = self.bus.clone();
        let opened =
            tokio::task::spawn_blocking(move || bus.try_with(|tpm| tpm.activate(&challenge)));
        let opened = opened
            .await
            .map_err(|error| TpmError::Failed(error.to_string()))??;
        Ok(Answer {
            opened,
            signature: witness.sign(&claim.digest(&opened)),
        })
    }

    /// How often this process has written the TPM's non-volatile memory, which wears out.
    pub fn writes(&self) -> u64 {
        self.bus.writes()
    }
}

/// Whether a chip can found a fleet on this charter. The kind of chip is the founders' choice, for all seats.
pub(crate) fn can_found(tpm: Option<&TpmHandle>, charter: &Charter) -> Result<(), String> {
    match (tpm, &charter.tpm) {
        (None, None) => Ok(()),
        (Some(tpm), Some(terms)) if terms.approvals.cover(tpm.measurement) => Ok(()),
        (Some(tpm), Some(_)) => Err(format!(
            "the charter does not approve this release, {}",
            tpm.measurement
        )),
        _ => Err("the charter is for another kind of chip than this box has".into()),
    }
}

/// An amendment must come through a box whose release it keeps. So some box is known to run what is left.
pub(crate) fn can_amend(tpm: Option<&TpmHandle>, amendment: &Amendment) -> Result<(), String> {
    match (tpm, &amendment.change) {
        (Some(tpm), Provision::Releases(approvals)) if !approvals.cover(tpm.measurement) => Err(
            "the amendment retires the release that this box runs; upgrade the boxes first".into(),
        ),
        _ => Ok(()),
    }
}

enum Found {
    Blank(Box<Device>, Box<Evidence>, SigningKey),
    Member(Root),
}

/// All that needs the release's measurement to be in the TPM's register.
fn look(
    tpm: &mut dyn Tpm,
    path: &Path,
    config: &TpmConfig,
    running: Measurement,
) -> Result<Found, TpmError> {
    if tpm.is_locked_out()? {
        return Err(TpmError::LockedOut);
    }
    let slots: Vec<_> = tpm
        .slots()?
        .into_iter()
        .filter(|slot| slot.written)
        .collect();
    if !slots.is_empty() {
        let ours = slots
            .iter()
            .find(|slot| slot.is_for(running))
            .ok_or(TpmError::NotApproved(running))?;
        return Ok(Found::Member(tpm.unseal(ours.number, running)?));
    }
    let certificates = evidence::endorsement(tpm, config)?;
    // Joining advances the counter, which never goes back. So an operator who wipes a member's slots gets a new
    // identity with no seat, and not the old one with blank marks.
    let count = tpm.counter()?;
    let device = device(SigningKey::new(*tpm.secret_of_release(running, count)?));
    let identity = device.key.public();
    if stored(path).is_some_and(|stored| stored.identity != identity) {
        return Err(TpmError::Cleared(path.into()));
    }
    let witness = SigningKey::generate();
    let evidence = Evidence::gather(tpm, identity, witness.public(), running, certificates)?;
    Ok(Found::Blank(device.into(), evidence.into(), witness))
}

/// TLS between boxes wants a certificate from a common root. No factory vouches for these keys, so that root's
/// key is public, and the certificate proves nothing. The charter names the key, and `evidence` vouches for it.
fn device(key: SigningKey) -> Device {
    let anyone = Authority::new(SigningKey::new([0; 32]), "Anyone");
    Device {
        format: OurFormat::default(),
        certificate: anyone.certify(&key, CHIP_NAME, forever()).to_vec(),
        factory_root: anyone.certificate().der().to_vec(),
        sealing_key: SealingKey::new(crate::random()),
        key,
    }
}

/// A root seals one file, once, so the nonce can be fixed.
fn cipher(root: &Root) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM_SIV, &*root.derive("hushvault 1 tpm chip file"));
    (
        LessSafeKey::new(key.expect("the key has 32 bytes")),
        Nonce::assume_unique_for_key([0; 12]),
    )
}

fn stored(path: &Path) -> Option<Stored> {
    Some(unpack(&read_plain(path).ok()?)?.0)
}

fn read(path: &Path, root: &Root) -> Option<(Device, Membership)> {
    let (mut sealed, (key, nonce)) = (Zeroizing::new(stored(path)?.sealed), cipher(root));
    postcard::from_bytes(key.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?).ok()
}

fn write(
    path: &Path,
    root: &Root,
    device: &Device,
    membership: &Membership,
) -> Result<(), TpmError> {
    let (mut text, (key, nonce)) = (Zeroizing::new(encode(&(device, membership))), cipher(root));
    let tag = key
        .seal_in_place_separate_tag(nonce, Aad::empty(), &mut text)
        .expect("a charter is small");
    let sealed = [&text, tag.as_ref()].concat();
    let stored = Stored {
        format: OurFormat::default(),
        identity: device.key.public(),
        sealed,
    };
    // Only an unfinished join can have left one.
    fs::remove_file(path).ok();
    create_private(path, &pack(&stored)).map_err(|error| TpmError::Io(path.into(), error))
}
