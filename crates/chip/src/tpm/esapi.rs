//! The TPM's commands, through the TSS's Enhanced System API. The owner's and the endorsement hierarchy's
//! passwords must be empty, and nothing relies on them: the operator can remove whatever we put in the TPM.

use std::collections::HashMap;
use std::mem::ManuallyDrop;
use std::time::Instant;

use hushvault_kernel::governance::Signature;
use hushvault_kernel::releases::Measurement;
use hushvault_kernel::tuning::{TPM_AGAIN, TPM_PATIENCE};
use tss_esapi::abstraction::{AsymmetricAlgorithmSelection, ek};
use tss_esapi::attributes::{
    NvIndexAttributes, NvIndexAttributesBuilder, ObjectAttributesBuilder, SessionAttributesBuilder,
};
use tss_esapi::constants::{CapabilityType, NvIndexType, SessionType, Tss2ResponseCodeKind};
use tss_esapi::handles::{
    AuthHandle, KeyHandle, NvIndexHandle, ObjectHandle, PcrHandle, SessionHandle,
};
use tss_esapi::interface_types::algorithm::{HashingAlgorithm::Sha256, PublicAlgorithm};
use tss_esapi::interface_types::ecc::EccCurve;
use tss_esapi::interface_types::key_bits::RsaKeyBits;
use tss_esapi::interface_types::resource_handles::{Hierarchy, NvAuth, Provision};
use tss_esapi::interface_types::session_handles::AuthSession;
use tss_esapi::structures::{
    self, Auth, CapabilityData, DigestValues, KeyedHashScheme, NvPublic, PcrSelectionList, PcrSlot,
    Public, PublicKeyedHashParameters, SignatureScheme, SymmetricDefinition,
};
use tss_esapi::traits::{Marshall, UnMarshall};
use tss_esapi::{Context, Error};
use zeroize::Zeroizing;

use super::Root;
use super::boot::{Boot, DRIVERS_PCR, Demand, PCR, extended};
use super::bus::{RootSlot, SLOTS, Tpm, sha256};
use super::evidence::{ATTESTATION_KEY, AttestationKey, Challenge, Opened, Quote};
use crate::error::{ChipError, Result};

/// Our places in the TPM's non-volatile memory, in the range that is the owner's.
const COUNTER: u32 = 0x0148_5600;
const FIRST_KEYED: u32 = COUNTER + 1;
const FIRST_SLOT: u32 = COUNTER + 0x10;
const KEYED_BYTES: usize = 192;
const RSA: AsymmetricAlgorithmSelection = AsymmetricAlgorithmSelection::Rsa(RsaKeyBits::Rsa2048);
const ECC: AsymmetricAlgorithmSelection = AsymmetricAlgorithmSelection::Ecc(EccCurve::NistP256);
const CAP: &[u8] = b"hushvault: a box has started";
const PASSWORD: Option<AuthSession> = Some(AuthSession::Password);

impl From<Error> for ChipError {
    fn from(error: Error) -> Self {
        Self::Failed(error.to_string())
    }
}

trait Command<T>: Fn(&mut Context) -> tss_esapi::Result<T> {}
impl<T, F: Fn(&mut Context) -> tss_esapi::Result<T>> Command<T> for F {}

/// The warnings that say "not now" (TPM 2.0 Library, part 2, section 6.6.3). Memory and handles come free when the
/// TPM's other users are done. The rest tell of a wrong command, or of a lockout, which waiting does not mend.
fn is_transient(error: Error) -> bool {
    use Tss2ResponseCodeKind::*;
    let Error::Tss2Error(code) = error else {
        return false;
    };
    matches!(
        code.kind(),
        Some(Retry | Yielded | Canceled | Testing | NvRate | NvUnavailable)
            | Some(ContextGap | Memory | ObjectMemory | SessionMemory)
            | Some(ObjectHandles | SessionHandles)
    )
}

struct Esapi {
    /// A TPM is opened once for each boot, and never closed.
    context: ManuallyDrop<Context>,
    writes: u64,
    private: Option<AuthSession>,
    indices: HashMap<u32, NvIndexHandle>,
    /// A blank chip keeps both keys loaded. Making one can take a real TPM far longer than a peer would wait.
    endorsement: Option<KeyHandle>,
    attestation: Option<KeyHandle>,
}

pub(super) fn connect(connection: &str) -> Result<Box<dyn Tpm>> {
    // With `TSS2_LOG` the TSS prints the root, and `OPENSSL_CONF` chooses the code that encrypts it.
    for (name, _) in std::env::vars_os() {
        let name = name.to_string_lossy();
        if name.starts_with("TSS2_") || name.starts_with("OPENSSL_") {
            return Err(ChipError::Variable(name.into()));
        }
    }
    let context = connection.parse().and_then(Context::new);
    let context = context.map_err(|_| ChipError::Missing(connection.into()))?;
    Ok(Box::new(Esapi {
        context: ManuallyDrop::new(context),
        writes: 0,
        private: None,
        indices: HashMap::new(),
        endorsement: None,
        attestation: None,
    }))
}

impl Esapi {
    /// Every command goes through here. A TPM that puts one off has done nothing, and is asked again.
    fn under<T>(
        &mut self,
        (first, second): (Option<AuthSession>, Option<AuthSession>),
        command: impl Command<T>,
    ) -> tss_esapi::Result<T> {
        let deadline = Instant::now() + TPM_PATIENCE;
        loop {
            self.context.set_sessions((first, second, None));
            match command(&mut self.context) {
                Err(error) if is_transient(error) && Instant::now() < deadline => {
                    std::thread::sleep(TPM_AGAIN)
                }
                done => return done,
            }
        }
    }

    fn plainly<T>(&mut self, command: impl Command<T>) -> Result<T> {
        Ok(self.under((None, None), command)?)
    }

    fn by_password<T>(&mut self, command: impl Command<T>) -> Result<T> {
        Ok(self.under((PASSWORD, None), command)?)
    }

    /// The one session of this boot encrypts the command and authenticates the answer. Only the TPM that it
    /// began with has its key, so one that is swapped in later learns no secret, and can fake no count.
    fn privately<T>(&mut self, command: impl Command<T>) -> Result<T> {
        let private = self.private()?;
        Ok(self.under((private, None), command)?)
    }

    /// Every command that wears the TPM goes through here.
    fn writing<T>(&mut self, command: impl Command<T>) -> Result<T> {
        self.writes += 1;
        self.privately(command)
    }

    fn start(&mut self, kind: SessionType, salt: Option<KeyHandle>) -> Result<AuthSession> {
        let cipher = SymmetricDefinition::AES_128_CFB;
        self.plainly(|tpm| tpm.start_auth_session(salt, None, None, kind, cipher, Sha256))?
            .ok_or_else(garbled)
    }

    fn begin_private(&mut self, salt: Option<KeyHandle>) -> Result<()> {
        let session = self.start(SessionType::Hmac, salt)?;
        let both = SessionAttributesBuilder::new()
            .with_decrypt(true)
            .with_encrypt(true);
        let (attributes, mask) = both.with_continue_session(true).build();
        self.private = Some(session);
        Ok(self
            .context
            .tr_sess_set_attributes(session, attributes, mask)?)
    }

    /// A blank chip's session began in `endorse`. A member's TPM proves itself by unsealing the root in it.
    fn private(&mut self) -> Result<Option<AuthSession>> {
        if self.private.is_none() {
            let template = ek::create_ek_public_from_default_template_2(ECC, None)?;
            let salt = self.primary(Hierarchy::Null, template)?.0;
            self.begin_private(Some(salt))?;
            self.flush(salt)?;
        }
        Ok(self.private)
    }

    /// Runs one command as the running release, with its answer encrypted.
    fn as_release<T>(&mut self, running: Demand, command: impl Command<T>) -> Result<T> {
        let (private, session) = (self.private()?, self.start(SessionType::Policy, None)?);
        let (value, register) = (
            digest(running.digest())?,
            registers(running.registers.numbers())?,
        );
        self.plainly(|tpm| tpm.policy_pcr(session.try_into()?, value.clone(), register.clone()))?;
        let answer = self.under((Some(session), private), command)?;
        self.flush(SessionHandle::from(session)).map(|()| answer)
    }

    fn primary(&mut self, hierarchy: Hierarchy, template: Public) -> Result<(KeyHandle, Public)> {
        let made = self.by_password(|tpm| {
            tpm.create_primary(hierarchy, template.clone(), None, None, None, None)
        })?;
        Ok((made.key_handle, made.out_public))
    }

    fn flush(&mut self, handle: impl Into<ObjectHandle>) -> Result<()> {
        let handle = handle.into();
        self.plainly(|tpm| tpm.flush_context(handle))
    }

    /// Those of `count` handles from `first` that exist.
    fn existing(&mut self, first: u32, count: u32) -> Result<Vec<u32>> {
        let (CapabilityData::Handles(found), _) =
            self.plainly(|tpm| tpm.get_capability(CapabilityType::Handles, first, count))?
        else {
            return Err(garbled());
        };
        Ok(found
            .iter()
            .map(|handle| u32::from(*handle))
            .filter(|handle| *handle < first + count)
            .collect())
    }

    /// The TSS would make a new handle each time, and keep them all.
    fn handle(&mut self, number: u32) -> Result<NvIndexHandle> {
        if !self.indices.contains_key(&number) {
            let index = self.plainly(|tpm| tpm.tr_from_tpm_public(number.try_into()?))?;
            self.indices.insert(number, index.into());
        }
        Ok(self.indices[&number])
    }

    fn describe(&mut self, number: u32) -> Result<(NvIndexHandle, NvPublic)> {
        let index = self.handle(number)?;
        Ok((index, self.plainly(|tpm| tpm.nv_read_public(index))?.0))
    }

    fn define(
        &mut self,
        number: u32,
        attributes: NvIndexAttributes,
        size: usize,
        policy: &[u8],
        key: Option<Auth>,
    ) -> Result<NvIndexHandle> {
        let public = NvPublic::builder()
            .with_nv_index(number.try_into()?)
            .with_index_name_algorithm(Sha256)
            .with_index_attributes(attributes)
            .with_index_auth_policy(policy.try_into()?)
            .with_data_area_size(size)
            .build()?;
        let index =
            self.writing(|tpm| tpm.nv_define_space(Provision::Owner, key.clone(), public.clone()))?;
        self.indices.insert(number, index);
        Ok(index)
    }

    fn undefine(&mut self, number: u32) -> Result<()> {
        let index = self.handle(number)?;
        self.indices.remove(&number);
        self.writing(|tpm| tpm.nv_undefine_space(Provision::Owner, index))
    }

    /// The index with whether it has a value. An ordinary index in its place could be set to any count.
    fn counter_index(&mut self) -> Result<(NvIndexHandle, bool)> {
        let ours = |written| {
            let owners = attributes().with_owner_read(true).with_owner_write(true);
            owners
                .with_nv_index_type(NvIndexType::Counter)
                .with_written(written)
                .build()
        };
        if self.existing(COUNTER, 1)?.is_empty() {
            return Ok((self.define(COUNTER, ours(false)?, 8, &[], None)?, false));
        }
        let (index, public) = self.describe(COUNTER)?;
        let written = public.attributes().written();
        if public.attributes() == ours(written)? {
            Ok((index, written))
        } else {
            Err(ChipError::Disturbed("counter"))
        }
    }

    fn count(&mut self, index: NvIndexHandle, increment: bool) -> Result<u64> {
        if increment {
            self.writing(|tpm| tpm.nv_increment(NvAuth::Owner, index))?;
        }
        let count = self.privately(|tpm| tpm.nv_read(NvAuth::Owner, index, 8, 0))?;
        exactly(&count).map(u64::from_be_bytes)
    }
}

impl Tpm for Esapi {
    fn writes(&self) -> u64 {
        self.writes
    }

    fn boot(&mut self) -> Result<Boot> {
        let both = registers(&[DRIVERS_PCR, PCR])?;
        let (_, _, values) = self.plainly(|tpm| tpm.pcr_read(both.clone()))?;
        let [drivers, program] = values.value() else {
            return Err(garbled());
        };
        Ok(Boot {
            drivers: Measurement(exactly(drivers)?),
            program: Measurement(exactly(program)?),
        })
    }

    fn cap(&mut self, boot: Boot) -> Result<()> {
        let mut event = DigestValues::new();
        event.set(Sha256, digest(sha256(&[CAP]))?);
        self.by_password(|tpm| {
            tpm.pcr_extend(PcrHandle::try_from(u32::from(PCR))?, event.clone())
        })?;
        // Of two boxes that started at once, at most one sees this.
        if self.boot()?.program == extended(boot.program, CAP) {
            Ok(())
        } else {
            Err(ChipError::Disturbed("register"))
        }
    }

    /// A primary key follows from the owner's seed and its whole template. This one's policy is the only way to use it.
    fn secret_of_release(&mut self, running: Demand, salt: u64) -> Result<Zeroizing<[u8; 32]>> {
        let fixed = ObjectAttributesBuilder::new()
            .with_fixed_tpm(true)
            .with_fixed_parent(true)
            .with_no_da(true);
        let signing = fixed
            .with_sensitive_data_origin(true)
            .with_admin_with_policy(true)
            .with_sign_encrypt(true);
        let template = Public::builder()
            .with_public_algorithm(PublicAlgorithm::KeyedHash)
            .with_name_hashing_algorithm(Sha256)
            .with_object_attributes(signing.build()?)
            .with_auth_policy(digest(running.policy())?)
            .with_keyed_hash_parameters(PublicKeyedHashParameters::new(
                KeyedHashScheme::HMAC_SHA_256,
            ))
            .with_keyed_hash_unique_identifier(Default::default());
        let key = self.primary(Hierarchy::Owner, template.build()?)?.0;
        let secret = self.as_release(running, |tpm| {
            tpm.hmac(key.into(), salt.to_be_bytes()[..].try_into()?, Sha256)
        })?;
        self.flush(key)?;
        exactly(&secret).map(Zeroizing::new)
    }

    fn counter(&mut self) -> Result<u64> {
        let (index, written) = self.counter_index()?;
        self.count(index, !written)
    }

    fn increment(&mut self) -> Result<u64> {
        let index = self.handle(COUNTER)?;
        self.count(index, true)
    }

    fn slots(&mut self) -> Result<Vec<RootSlot>> {
        let numbers = self.existing(FIRST_SLOT, SLOTS.into())?;
        let describe = |number: u32| {
            let public = self.describe(number)?.1;
            Ok(RootSlot {
                number: (number - FIRST_SLOT) as u8,
                policy: public.authorization_policy().to_vec(),
                written: public.attributes().written(),
            })
        };
        numbers.into_iter().map(describe).collect()
    }

    fn seal(&mut self, slot: u8, release: Demand, root: &Root) -> Result<()> {
        let by_policy_alone = attributes()
            .with_policy_read(true)
            .with_owner_write(true)
            .with_write_all(true);
        let index = self.define(
            FIRST_SLOT + u32::from(slot),
            by_policy_alone.build()?,
            32,
            &release.policy(),
            None,
        )?;
        self.writing(|tpm| tpm.nv_write(NvAuth::Owner, index, root.expose()[..].try_into()?, 0))
    }

    fn unseal(&mut self, slot: u8, running: Demand) -> Result<Root> {
        let index = self.handle(FIRST_SLOT + u32::from(slot))?;
        exactly(&self.as_release(running, |tpm| {
            tpm.nv_read(NvAuth::NvIndex(index), index, 32, 0)
        })?)
        .map(Root::new)
    }

    fn remove(&mut self, slot: u8) -> Result<()> {
        self.undefine(FIRST_SLOT + u32::from(slot))
    }

    fn read_keyed(&mut self, place: u8, key: &[u8; 32]) -> Result<Option<Vec<u8>>> {
        let Some(number) = self.existing(FIRST_KEYED + u32::from(place), 1)?.pop() else {
            return Ok(None);
        };
        let index = self.handle(number)?;
        self.context
            .tr_set_auth(index.into(), key[..].try_into()?)?;
        let private = self.private()?;
        match self.under((private, None), |tpm| {
            tpm.nv_read(NvAuth::NvIndex(index), index, KEYED_BYTES as u16, 0)
        }) {
            Ok(bytes) => Ok(Some(bytes.to_vec())),
            Err(Error::Tss2Error(code))
                if matches!(
                    code.kind(),
                    Some(Tss2ResponseCodeKind::BadAuth | Tss2ResponseCodeKind::NvUninitialized)
                ) =>
            {
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn write_keyed(&mut self, place: u8, key: &[u8; 32], bytes: &[u8], anew: bool) -> Result<()> {
        let (number, key) = (FIRST_KEYED + u32::from(place), Auth::try_from(&key[..])?);
        let index = if anew {
            self.existing(number, 1)?
                .into_iter()
                .try_for_each(|number| self.undefine(number))?;
            let by_key_alone = attributes()
                .with_auth_read(true)
                .with_auth_write(true)
                .with_write_all(true);
            self.define(
                number,
                by_key_alone.build()?,
                KEYED_BYTES,
                &[],
                Some(key.clone()),
            )?
        } else {
            self.handle(number)?
        };
        let mut padded = bytes.to_vec();
        padded.resize(KEYED_BYTES.max(bytes.len()), 0);
        self.context.tr_set_auth(index.into(), key)?;
        self.writing(|tpm| tpm.nv_write(NvAuth::NvIndex(index), index, padded[..].try_into()?, 0))
    }

    fn begin_keyed_session(&mut self) -> Result<()> {
        self.begin_private(None)
    }

    fn end_session(&mut self) -> Result<()> {
        let session = self.private.take();
        session.map_or(Ok(()), |it| self.flush(SessionHandle::from(it)))
    }

    fn endorse(&mut self) -> Result<Vec<u8>> {
        // Never the copy at the usual persistent handle, which the TPM's owner can fill with a key of their own.
        let template = ek::create_ek_public_from_default_template_2(RSA, None)?;
        let (key, public) = self.primary(Hierarchy::Endorsement, template)?;
        self.endorsement = Some(key);
        self.begin_private(Some(key))?;
        // Anything can repeat a genuine TPM's public key. Only its holder can answer in this session.
        self.privately(|tpm| tpm.get_random(1))?;
        match public {
            // Zero stands for 65537. With an exponent of 1, anyone could read the session's salt.
            Public::Rsa {
                parameters, unique, ..
            } if parameters.exponent().value() == 0 => Ok(unique.to_vec()),
            _ => Err(garbled()),
        }
    }

    fn endorsement_certificate(&mut self) -> Result<Vec<u8>> {
        let mut der = self.plainly(|tpm| ek::retrieve_ek_pubcert(tpm, RSA))?;
        // Some makers pad the index.
        if let [0x30, 0x82, high, low, ..] = der[..] {
            der.truncate(4 + usize::from(u16::from_be_bytes([high, low])));
        }
        Ok(der)
    }

    fn quote(&mut self, running: Demand, about: &[u8; 32]) -> Result<Quote> {
        let template = Public::unmarshall(&[&ATTESTATION_KEY[..], &[0; 4]].concat())?;
        let (key, public) = self.primary(Hierarchy::Endorsement, template)?;
        self.attestation = Some(key);
        let register = registers(running.registers.numbers())?;
        let (attest, signature) = self.by_password(|tpm| {
            tpm.quote(
                key,
                about[..].try_into()?,
                SignatureScheme::Null,
                register.clone(),
            )
        })?;
        let (Public::Ecc { unique, .. }, structures::Signature::EcDsa(signature)) =
            (public, signature)
        else {
            return Err(garbled());
        };
        Ok(Quote {
            key: AttestationKey(pair(unique.x(), unique.y())?),
            attest: attest.marshall()?,
            signature: Signature(pair(signature.signature_r(), signature.signature_s())?),
        })
    }

    fn activate(&mut self, Challenge { credential, secret }: &Challenge) -> Result<Opened> {
        let (key, endorsement) = self
            .attestation
            .zip(self.endorsement)
            .ok_or(ChipError::NotBlank)?;
        let session = self.start(SessionType::Policy, None)?;
        self.by_password(|tpm| {
            let (nonce, command, reference) = Default::default();
            let hierarchy = AuthHandle::Endorsement;
            tpm.policy_secret(
                session.try_into()?,
                hierarchy,
                nonce,
                command,
                reference,
                None,
            )
        })?;
        let answer = self.under((PASSWORD, Some(session)), |tpm| {
            let (credential, secret) = (credential[..].try_into()?, secret[..].try_into()?);
            tpm.activate_credential(key, endorsement, credential, secret)
        });
        // Even after a false challenge, or strangers could fill the TPM with sessions.
        self.flush(SessionHandle::from(session))?;
        exactly(&answer?).map(Opened)
    }
}

/// Nothing of ours counts towards a lockout, because a TPM takes each power cut for a failed guess at whatever does.
/// So a TPM that is in lockout still serves a box.
fn attributes() -> NvIndexAttributesBuilder {
    NvIndexAttributesBuilder::new().with_no_da(true)
}

fn registers(numbers: &[u8]) -> Result<PcrSelectionList> {
    let slots = numbers.iter().map(|it| PcrSlot::try_from(1_u32 << it));
    Ok(PcrSelectionList::builder()
        .with_selection(Sha256, &slots.collect::<tss_esapi::Result<Vec<_>>>()?)
        .build()?)
}

fn digest(bytes: [u8; 32]) -> Result<structures::Digest> {
    Ok(bytes[..].try_into()?)
}

fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| garbled())
}

/// Two numbers of 256 bits. A TPM may leave out their leading zeros.
fn pair(first: &[u8], second: &[u8]) -> Result<[u8; 64]> {
    let zeros = |number: &[u8]| vec![0; 32_usize.saturating_sub(number.len())];
    exactly(&[&zeros(first), first, &zeros(second), second].concat())
}

fn garbled() -> ChipError {
    ChipError::Failed("its answer is not of the kind that was asked for".into())
}
