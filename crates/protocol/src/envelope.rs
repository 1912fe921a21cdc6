//! Envelopes: the secure channel between phone and box, carried in each message.
//!
//! ```text
//! open     1 ‖ HPKE to the fleet's key
//! finish   2 ‖ ticket ‖ salt ‖ sealed under the ticket's key and the salt
//! answer   salt ‖ sealed under a secret of that one call and the salt
//! ```
//!
//! A gateway may replay anything, so every key here is derived from a fresh salt, as in RFC 9458. None is
//! derived from a password: a failure to open would be a verdict that nobody counted.

use hpke::aead::AesGcm256;
use hpke::kdf::HkdfSha256;
use hpke::kem::XWing;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand_core::CryptoRng;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::bytes::encoded_size;
use crate::kem::{self, ExpandedXWing};
use crate::symmetric::{Root, TAG};
use crate::wire::{Answer, Finish, Open};
use crate::{FleetId, public_bytes, secret_bytes};

/// The most bytes in a call: an `open` with the longest name and a token of 1,500 bytes fits.
pub const MAX_CALL: usize = 3200;

const OPEN: u8 = 1;
const FINISH: u8 = 2;
const SALT: usize = 16;
const TICKET: usize = 320;
const ANSWER: usize = 432;
/// Calls are padded to a multiple of this, which hides the operation and the length of most names.
const PADDING: usize = 256;

/// Fresh randomness for one envelope.
pub type Salt = [u8; SALT];

public_bytes! {
    /// The fleet's X-Wing public key: ML-KEM-768, then X25519.
    FleetKey, 1216
}

public_bytes! {
    /// A box's half of an exchange, sealed so that only boxes can read it.
    SealedTicket, TICKET
}

secret_bytes! {
    /// Seals the calls that one ticket is sent with.
    ///
    /// Each ticket has its own. Otherwise a gateway could replay an `open` and splice the second ticket into
    /// the phone's `finish`, whose right password would then be counted wrong.
    TicketKey, 32
}

public_bytes! {
    /// Every answer has this one size.
    SealedAnswer, ANSWER
}

/// A ticket as the phone holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ticket {
    pub sealed: SealedTicket,
    pub key: TicketKey,
}

/// Seals and opens the answers to one call, and to no other.
#[derive(Clone)]
pub struct AnswerKey(Zeroizing<[u8; 32]>);

impl AnswerKey {
    pub fn seal(&self, answer: &Answer, salt: Salt) -> SealedAnswer {
        SealedAnswer(seal_padded(&*self.0, salt, b"hushvault v2 answer", answer))
    }

    pub fn open(&self, sealed: &SealedAnswer) -> Option<Answer> {
        open_padded(&*self.0, &sealed.0, b"hushvault v2 answer")
    }
}

/// A call as the phone has sealed it. Send the same bytes in every retry.
#[derive(Clone)]
pub struct SealedCall {
    pub bytes: Vec<u8>,
    pub answers: AnswerKey,
}

/// The fleet's key, checked and ready to seal to.
#[derive(Clone)]
pub struct Recipient {
    fleet: FleetId,
    key: <XWing as Kem>::PublicKey,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fleet file's key is not an X-Wing public key; get the file again")]
pub struct BadFleetKey;

impl Recipient {
    pub fn new(fleet: FleetId, key: &FleetKey) -> Result<Self, BadFleetKey> {
        Ok(Self {
            fleet,
            key: Deserializable::from_bytes(&key.0).map_err(|_| BadFleetKey)?,
        })
    }

    pub fn seal(&self, open: &Open, random: &mut impl CryptoRng) -> SealedCall {
        let (encapsulated, mut context) =
            hpke::setup_sender_with_rng::<AesGcm256, HkdfSha256, XWing>(
                &OpModeS::Base,
                &self.key,
                &open_info(&self.fleet),
                random,
            )
            .expect("X-Wing encapsulates to any key that decodes");
        let sealed = context
            .seal(&padded(open), &[])
            .expect("this is the context's first message");
        let mut answers = AnswerKey(Zeroizing::default());
        context
            .export(ANSWERS, &mut *answers.0)
            .expect("HPKE exports 32 bytes");
        SealedCall {
            bytes: [&[OPEN], &encapsulated.to_bytes()[..], &sealed].concat(),
            answers,
        }
    }
}

impl Ticket {
    pub fn seal(&self, finish: &Finish, salt: Salt) -> SealedCall {
        let root = Root::salted(&salt, self.key.expose());
        let mut bytes = [
            &[FINISH],
            &self.sealed.0[..],
            &salt,
            &padded(finish),
            &[0; TAG],
        ]
        .concat();
        root.key(FINISHES)
            .seal_in_place(&self.sealed.0, &mut bytes[1 + TICKET + SALT..]);
        SealedCall {
            bytes,
            answers: AnswerKey(root.expand(ANSWERS)),
        }
    }
}

const FINISHES: &[u8] = b"hushvault v2 finish";
const ANSWERS: &[u8] = b"hushvault v2 answers";
const TICKETS: &[u8] = b"hushvault v2 ticket";

fn open_info(fleet: &FleetId) -> Vec<u8> {
    [b"hushvault v2 open", &fleet.0[..]].concat()
}

/// The outside of a call, which anyone can take apart.
#[derive(Clone, Copy)]
pub enum Envelope<'a> {
    Open(OpenEnvelope<'a>),
    Finish(FinishEnvelope<'a>),
}

#[derive(Clone, Copy)]
pub struct OpenEnvelope<'a> {
    encapsulated: &'a [u8; kem::CIPHERTEXT],
    sealed: &'a [u8],
}

#[derive(Clone, Copy)]
pub struct FinishEnvelope<'a> {
    ticket: &'a [u8; TICKET],
    salt: &'a Salt,
    sealed: &'a [u8],
}

impl<'a> Envelope<'a> {
    /// `None` if the bytes do not have the shape of a call.
    pub fn of(call: &'a [u8]) -> Option<Self> {
        let is_padded = |sealed: &[u8]| sealed.len() > TAG && sealed.len() % PADDING == TAG;
        match call.split_first().filter(|_| call.len() <= MAX_CALL)? {
            (&OPEN, rest) => {
                let (encapsulated, sealed) = rest.split_first_chunk()?;
                is_padded(sealed).then_some(Self::Open(OpenEnvelope {
                    encapsulated,
                    sealed,
                }))
            }
            (&FINISH, rest) => {
                let (ticket, rest) = rest.split_first_chunk()?;
                let (salt, sealed) = rest.split_first_chunk()?;
                is_padded(sealed).then_some(Self::Finish(FinishEnvelope {
                    ticket,
                    salt,
                    sealed,
                }))
            }
            _ => None,
        }
    }
}

/// A call that a box has opened. It has no `message` if the sender sealed something that does not decode.
pub struct Unsealed<T> {
    pub message: Option<T>,
    pub answers: AnswerKey,
}

/// The fleet's side of every envelope. Only boxes have it.
pub struct Unsealer {
    fleet: FleetId,
    key: kem::PrivateKey,
    tickets: Zeroizing<[u8; 32]>,
}

impl Unsealer {
    /// `seed` is an X-Wing private key. `tickets` is a secret of this fleet alone, so no other's tickets open.
    pub fn new(fleet: FleetId, seed: &[u8; 32], tickets: Zeroizing<[u8; 32]>) -> Self {
        Self {
            fleet,
            key: kem::PrivateKey::expand(seed),
            tickets,
        }
    }

    pub fn public_key(&self) -> FleetKey {
        FleetKey(ExpandedXWing::sk_to_pk(&self.key).to_bytes().into())
    }

    pub fn open(&self, envelope: OpenEnvelope) -> Option<Unsealed<Open>> {
        let encapsulated = Deserializable::from_bytes(envelope.encapsulated).ok()?;
        let mut context = hpke::setup_receiver::<AesGcm256, HkdfSha256, ExpandedXWing>(
            &OpModeR::Base,
            &self.key,
            &encapsulated,
            &open_info(&self.fleet),
        )
        .ok()?;
        let plain = Zeroizing::new(context.open(envelope.sealed, &[]).ok()?);
        let mut answers = AnswerKey(Zeroizing::default());
        context.export(ANSWERS, &mut *answers.0).ok()?;
        Some(Unsealed {
            message: unpadded(&plain),
            answers,
        })
    }

    /// Seals what the box would otherwise have to remember. `key` must be fresh randomness, as `salt` is.
    pub fn issue(&self, contents: &impl Serialize, key: TicketKey, salt: Salt) -> Ticket {
        Ticket {
            sealed: SealedTicket(seal_padded(
                &*self.tickets,
                salt,
                TICKETS,
                &(&key, contents),
            )),
            key,
        }
    }

    /// Gives what was put into the ticket, and the call that was sealed under it.
    pub fn finish<T: DeserializeOwned>(
        &self,
        envelope: FinishEnvelope,
    ) -> Option<(T, Unsealed<Finish>)> {
        let (key, contents): (TicketKey, T) =
            open_padded(&*self.tickets, envelope.ticket, TICKETS)?;
        let root = Root::salted(envelope.salt, key.expose());
        let plain = root
            .key(FINISHES)
            .open_copy(envelope.ticket, envelope.sealed)?;
        Some((
            contents,
            Unsealed {
                message: unpadded(&plain),
                answers: AnswerKey(root.expand(ANSWERS)),
            },
        ))
    }
}

/// The salt, then the value with zeros after it, sealed.
fn seal_padded<const N: usize>(
    secret: &[u8],
    salt: Salt,
    label: &[u8],
    value: &impl Serialize,
) -> [u8; N] {
    let mut sealed = [0; N];
    sealed[..SALT].copy_from_slice(&salt);
    postcard::to_slice(value, &mut sealed[SALT..N - TAG])
        .expect("tests show that the largest fits");
    Root::salted(&salt, secret)
        .key(label)
        .seal_in_place(&[], &mut sealed[SALT..]);
    sealed
}

fn open_padded<T: DeserializeOwned>(secret: &[u8], sealed: &[u8], label: &[u8]) -> Option<T> {
    let (salt, sealed) = sealed.split_first_chunk::<SALT>()?;
    unpadded(
        &Root::salted(salt, secret)
            .key(label)
            .open_copy(&[], sealed)?,
    )
}

fn padded(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let mut plain = Zeroizing::new(vec![0; encoded_size(value).next_multiple_of(PADDING)]);
    postcard::to_slice(value, &mut plain).expect("the buffer was made to fit");
    plain
}

fn unpadded<T: DeserializeOwned>(plain: &[u8]) -> Option<T> {
    let (value, padding) = postcard::take_from_bytes(plain).ok()?;
    padding.iter().all(|byte| *byte == 0).then_some(value)
}
