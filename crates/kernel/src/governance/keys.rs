//! The fleet's secrets. All but the epochs' keys come from one seed, which is made inside a box at founding.

use std::collections::BTreeSet;
use std::sync::{Arc, PoisonError, RwLock};

use crate::governance::order::OrderId;
use aes::Aes256Enc;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use ed25519_dalek::SigningKey;
use hushvault_protocol::envelope::{FleetKey, TicketKey, Unsealer};
use hushvault_protocol::exchange::{Proof, Share};
use hushvault_protocol::moving::{Predecessor, RecordName};
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::wire::NewRecord;
use hushvault_protocol::{AccountId, EnrollmentId, FleetId, Version, public_bytes, secret_bytes};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::base::keyring::{Epoch, EpochKey, Keyring};
use crate::base::{LOGS, NeedsWitness, PublicKey, Signature};
use crate::governance::Charter;
use crate::governance::amendment::{InForce, Tenure};
use crate::governance::order::{EraProof, Reopening, Signed};

secret_bytes! {
    /// The root of all the fleet's secrets.
    Seed, 32
}

/// The epochs' keys that this box's chip has durably. Only the journal sets them.
#[derive(Clone, Default)]
pub(crate) struct SharedKeyring(Arc<RwLock<Arc<Keyring>>>);

impl SharedKeyring {
    pub fn get(&self) -> Arc<Keyring> {
        self.0
            .read()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    pub fn set(&self, keyring: Keyring) {
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = keyring.into();
    }
}

/// What a chip keeps once it belongs to a fleet. It passes only to a certified chip that holds a seat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Membership {
    pub seed: Seed,
    /// As at founding.
    pub charter: Charter,
    pub tenure: Tenure,
    /// The founders', on the charter. They show a blank chip whose fleet this is.
    pub signatures: Vec<(PublicKey, Signature)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a charter must be marked as a test fleet's if its seed is the public one, and only then")]
pub struct FalseMark;

impl Seed {
    /// Every test fleet's. A tool that needs a fleet's keys uses these, and so never takes any from a chip.
    pub fn public_for_tests() -> Self {
        Self::new(*b"a public seed, for testing only.")
    }
}

impl Membership {
    /// Whether these were the first custodians, and all of them signed the charter.
    pub fn is_founded_by(&self, founders: &[PublicKey]) -> bool {
        let signed = Signed {
            order: self.charter.clone(),
            signatures: self.signatures.clone(),
        };
        BTreeSet::from_iter(founders) == BTreeSet::from_iter(&self.charter.custodians)
            && signed.check_heirs(&[], &self.charter).is_ok()
    }

    /// Without the mark, a fleet whose keys anyone knows could pass for one that apps may use.
    pub fn check_mark(&self) -> Result<(), FalseMark> {
        let public: bool = self
            .seed
            .expose()
            .ct_eq(Seed::public_for_tests().expose())
            .into();
        if public == self.charter.test_fleet {
            Ok(())
        } else {
            Err(FalseMark)
        }
    }
}

public_bytes! {
    /// A keyed hash of an account's name. Without the fleet's secrets nobody can aim for a collision.
    AccountHash, 12
}

public_bytes! {
    /// Names one typed password, through all its retries: a keyed hash of the client's share.
    ///
    /// A share commits its sender to one password, so however often an id is compared, it is one guess.
    TryId, 8
}

public_bytes! {
    /// Names the fleet that an account has come from. It is keyed for each account and set once, so a forger has one try.
    Lineage, 4
}

/// Of a proof.
type Half = [u8; 16];

pub struct Keys {
    seed: Seed,
    root: PublicKey,
    founding: InForce,
    accounts: Zeroizing<[u8; 32]>,
    tries: Zeroizing<[u8; 32]>,
    typings: Zeroizing<[u8; 32]>,
    calls: Zeroizing<[u8; 32]>,
    ticket_keys: Zeroizing<[u8; 32]>,
    entropy: Zeroizing<[u8; 32]>,
    proofs: Aes256Enc,
    pub(crate) envelopes: Unsealer,
    pub(crate) records: Sealer,
    first_epoch: EpochKey,
    pub(crate) keyring: SharedKeyring,
    /// Opens the ledger files of release 0.1.0.
    pub(crate) released_blocks: Sealer,
}

impl Keys {
    pub fn new(membership: &Membership) -> Self {
        let seed = membership.seed.clone();
        let root = SigningKey::from_bytes(&derive(ROOT, &seed)).verifying_key();
        let root = PublicKey(root.to_bytes());
        let fleet = fleet_id(&root, &membership.charter);
        // Test fleets share one seed, and even they must not take each other's tickets.
        let tickets = blake3::keyed_hash(&derive("hushvault 2 tickets", &seed), &fleet.0);
        Self {
            founding: InForce::at_founding(fleet, membership.charter.clone()),
            envelopes: Unsealer::new(
                fleet,
                &derive("hushvault 2 fleet key", &seed),
                Zeroizing::new(tickets.into()),
            ),
            calls: derive("hushvault 2 call name", &seed),
            ticket_keys: derive("hushvault 1 ticket keys", &seed),
            entropy: derive("hushvault 1 entropy of a call", &seed),
            accounts: derive("hushvault 1 account hash", &seed),
            tries: derive("hushvault 1 try id", &seed),
            typings: derive("hushvault 7 typing", &seed),
            proofs: Aes256Enc::new((&*derive("hushvault 1 expected proof", &seed)).into()),
            records: Sealer::new(&derive("hushvault 1 records", &seed)),
            released_blocks: Sealer::new(&derive("hushvault 1 ledger blocks", &seed)),
            first_epoch: EpochKey::new(*derive("hushvault 1 first epoch", &seed)),
            keyring: SharedKeyring::default(),
            seed,
            root,
        }
    }

    /// For reading a disk with no journal.
    pub fn with_keyring(self, keyring: Keyring) -> Self {
        self.keyring.set(keyring);
        self
    }

    pub(crate) fn keyring(&self) -> Arc<Keyring> {
        self.keyring.get()
    }

    pub fn fleet(&self) -> FleetId {
        self.founding.fleet
    }

    /// What is in force before any amendment.
    pub fn founding(&self) -> &InForce {
        &self.founding
    }

    /// Each file has a key of its own, so that no page opens under another name. `None` if this box lacks the epoch's.
    pub(crate) fn file_sealer(&self, epoch: Epoch, file: &str) -> Option<Sealer> {
        let keyring = self.keyring();
        let key = match epoch {
            Epoch::FOUNDING => &self.first_epoch,
            _ => keyring.keys.get(&epoch)?,
        };
        let key = blake3::keyed_hash(key.expose(), file.as_bytes());
        Some(Sealer::new(&Zeroizing::new(key.into())))
    }

    /// What phones seal their calls to.
    pub fn public_key(&self) -> FleetKey {
        self.envelopes.public_key()
    }

    /// Whether it names this fleet, with a root that will sign none of its vouchers.
    pub(crate) fn is_misnamed_by(&self, from: &Predecessor) -> bool {
        from.fleet == self.fleet() && from.root.0 != self.root.0
    }

    /// The Ed25519 seed of the root, which signs for the whole fleet.
    pub fn root_seed(&self) -> Zeroizing<[u8; 32]> {
        derive(ROOT, &self.seed)
    }

    /// Shows a peer that `chip` holds this fleet's secrets. `channel` is exported from their TLS session,
    /// so the proof is worthless on any other. The result compares in constant time.
    pub fn link_proof(&self, channel: &[u8; 32], chip: &PublicKey) -> blake3::Hash {
        let key = derive("hushvault 1 link proof", &self.seed);
        blake3::Hasher::new_keyed(&key)
            .update(channel)
            .update(&chip.0)
            .finalize()
    }

    /// A box must give out none for an era that it has not reached.
    pub fn era_proof(&self, era: u32) -> EraProof {
        EraProof(
            blake3::keyed_hash(
                &derive("hushvault 1 era proof", &self.seed),
                &era.to_be_bytes(),
            )
            .into(),
        )
    }

    /// Makes the aliases and ids in the feed of events.
    pub(crate) fn event_key(&self) -> Zeroizing<[u8; 32]> {
        derive("hushvault 1 names in events", &self.seed)
    }

    /// Makes and checks the proofs in rosters.
    pub fn roster_key(&self) -> Zeroizing<[u8; 32]> {
        derive("hushvault 1 roster proof", &self.seed)
    }

    /// A chip's era never goes down, so one leap to the last would close the vault for good at the next power
    /// cut. Signatures cannot prevent that: custodians sign what they are handed, and a box with an old disk still
    /// obeys retired ones.
    pub(crate) fn would_skip_eras(&self, order: &Reopening) -> bool {
        // Hashes compare in constant time.
        order
            .era
            .checked_sub(1)
            .is_none_or(|era| blake3::Hash::from(self.era_proof(era).0) != order.previous.0)
    }

    /// The key matters: whoever could search offline for two shares with one id would have a free guess.
    pub fn try_id(&self, account: AccountHash, share: &Share) -> TryId {
        self.name(account, &share.0)
    }

    /// Names an enrollment among the tries, so that one list can hold both.
    pub(crate) fn enrollment(&self, account: AccountHash, id: &EnrollmentId) -> TryId {
        self.name(account, &id.0)
    }

    /// Likewise for a reset. The label keeps it apart from an enrollment with the same id.
    pub(crate) fn reset(&self, account: AccountHash, id: &ResetId) -> TryId {
        self.name(account, &[b"reset", &id.0[..]].concat())
    }

    /// All of a reset's record that decides which resets may follow it: its key, its pepper and its cost.
    pub(crate) fn reset_key(&self, account: AccountHash, new: &NewRecord) -> TryId {
        let terms = ("reset key", &new.reset_check, new.pepper_check, new.cost);
        self.name(account, &Zeroizing::new(crate::base::encode(&terms)))
    }

    pub(crate) fn lineage(&self, account: AccountHash, from: &Predecessor) -> Lineage {
        let name = self.name(account, &crate::base::encode(&("lineage", from)));
        Lineage(std::array::from_fn(|at| name.0[at]))
    }

    /// A caller chooses the typing, so without the key he could search for two that begin alike.
    pub(crate) fn typing(&self, account: AccountHash, version: Version, typing: &Proof) -> Proof {
        let mut hasher = blake3::Hasher::new_keyed(&self.typings);
        hasher.update(&account.0).update(&version.to_le_bytes());
        Proof::new(hasher.update(typing.expose()).finalize().into())
    }

    /// Within one opening of the vault, a version stands for one record.
    pub(crate) fn record_name(
        &self,
        account: AccountHash,
        ballot: OrderId,
        version: Version,
    ) -> RecordName {
        let half = |half: u8| {
            self.name(
                account,
                &crate::base::encode(&("record", ballot, version, half)),
            )
            .0
        };
        let halves = [0, 1].map(half);
        RecordName(std::array::from_fn(|at| halves.as_flattened()[at]))
    }

    fn name(&self, account: AccountHash, bytes: &[u8]) -> TryId {
        let hash = blake3::Hasher::new_keyed(&self.tries)
            .update(&account.0)
            .update(bytes)
            .finalize();
        TryId(std::array::from_fn(|at| hash.as_bytes()[at]))
    }

    /// A cloned machine repeats its entropy, and a broken one lets it be guessed. Even then, nobody without the
    /// fleet's secrets can tell what this gives, and it is the same only for the same call.
    /// A batch shares its entropy, so a call's place tells it from its copies.
    pub(crate) fn harden(
        &self,
        entropy: &[u8; 32],
        place: usize,
        call: &[u8],
    ) -> Zeroizing<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_keyed(&self.entropy);
        hasher.update(entropy).update(&place.to_le_bytes());
        Zeroizing::new(hasher.update(call).finalize().into())
    }

    /// A ticket has no room for its own key. Its contents include fresh randomness.
    pub(crate) fn ticket_key(&self, contents: &[u8]) -> TicketKey {
        TicketKey::new(blake3::keyed_hash(&self.ticket_keys, contents).into())
    }

    /// For `ledger/rule/attempt.rs` alone. It is one block of AES, since every box does it for every attempt.
    pub(crate) fn encrypt_proof(&self, proof: Half, _: <Self as NeedsWitness>::Witness) -> Half {
        let mut block = proof.into();
        self.proofs.encrypt_block(&mut block);
        block.into()
    }

    /// For admission, of a token or an account. Nobody can aim one at another's name.
    pub(crate) fn short_name(&self, bytes: &[u8]) -> [u8; 5] {
        let hash = blake3::keyed_hash(&self.calls, bytes);
        std::array::from_fn(|at| hash.as_bytes()[at])
    }

    /// An account's name in the ledgers.
    pub fn hash(&self, account: &AccountId) -> AccountHash {
        let hash = blake3::keyed_hash(&self.accounts, account.as_str().as_bytes());
        AccountHash(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}

impl AccountHash {
    /// One with this home that no name hashes to, but by a chance of one in 2^96.
    pub(crate) fn unused(home: usize) -> Self {
        Self(std::array::from_fn(
            |at| if at == 8 { home as u8 } else { 0 },
        ))
    }

    /// For hash tables. A host sees which page a name reads, and so can aim the first bytes, but not these.
    pub(crate) fn spread(self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|at| self.0[4 + at]))
    }

    /// The log that keeps the account's record and its count.
    pub fn home(self) -> usize {
        usize::from(u16::from_le_bytes([self.0[8], self.0[9]])) % LOGS
    }
}

const ROOT: &str = "hushvault 1 root key";

/// Whoever knows the root key and the founding charter can check that they are the fleet's.
pub fn fleet_id(root: &PublicKey, charter: &Charter) -> FleetId {
    FleetId(blake3::derive_key(
        "hushvault 1 fleet id",
        &crate::base::encode(&(root, charter)),
    ))
}

fn derive(purpose: &str, seed: &Seed) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(blake3::derive_key(purpose, seed.expose()))
}

/// AES-256-GCM-SIV. No rollback can make it unsafe: a repeated nonce reveals only a repeated message.
///
/// Every box opens each enrollment, and its scrub each page. `aes-gcm-siv` takes several times as long for that.
pub struct Sealer(LessSafeKey);

pub const TAG: usize = 16;

impl Sealer {
    pub fn new(key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, key);
        Self(LessSafeKey::new(key.expect("that is its length")))
    }

    /// Encrypts all but the last `TAG` bytes in place, and puts the tag in those.
    pub fn seal(&self, nonce: [u8; 12], context: &[u8], buffer: &mut [u8]) {
        let (text, room) = buffer.split_at_mut(buffer.len() - TAG);
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = (self.0).seal_in_place_separate_tag(nonce, Aad::from(context), text);
        let tag = tag.expect("nothing sealed is near the cipher's size limit");
        room.copy_from_slice(tag.as_ref());
    }

    /// A buffer that fails to open is wiped.
    pub fn open<'a>(
        &self,
        nonce: [u8; 12],
        context: &[u8],
        buffer: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let nonce = Nonce::assume_unique_for_key(nonce);
        let text = (self.0).open_in_place(nonce, Aad::from(context), buffer);
        Some(text.ok()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sealer_agrees_with_the_library_of_earlier_releases_and_shows_nothing_of_a_forgery() {
        use aes_gcm_siv::AeadInOut;
        let (ours, nonce) = (Sealer::new(&[7; 32]), [9; 12]);
        let theirs = hushvault_protocol::symmetric::Aes256GcmSiv::new(&[7; 32].into());
        for len in (0..300).chain([4080, 70_001]) {
            let text = Vec::from_iter((0..len).map(|at| (at % 251) as u8 + 1));
            let (mut expected, context) = (text.clone(), &text[..len % 40]);
            let tag =
                theirs.encrypt_inout_detached(&nonce.into(), context, (&mut *expected).into());
            expected.extend(tag.unwrap());
            let mut sealed = [&text[..], &[0; TAG]].concat();
            ours.seal(nonce, context, &mut sealed);
            assert_eq!(sealed, expected);
            assert_eq!(ours.open(nonce, context, &mut sealed), Some(&text[..]));
            expected[len / 2] ^= 1;
            assert_eq!(ours.open(nonce, context, &mut expected), None);
            assert!(expected[..len].iter().all(|it| *it == 0));
            assert_eq!(ours.open(nonce, context, &mut sealed[..len % TAG]), None);
        }
    }
}
