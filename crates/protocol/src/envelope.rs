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
//!
//! The phone's side is in `hushvault-edge`. It takes every label and the padding from here.

use hpke::HpkeError;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::arithmetic::{Arithmetic, Library, only};
use crate::bytes::encoded_size;
use crate::kem::{self, Info};
use crate::pepper::PepperCheck;
use crate::symmetric::{Key, Root, TAG};
use crate::wire::{Answer, Finish, Open};
use crate::{FleetId, public_bytes, secret_bytes};

/// The most bytes in a call: an `open` with the longest name and a token of 1,500 bytes fits.
pub const MAX_CALL: usize = 3200;

pub const OPEN: u8 = 1;
pub const FINISH: u8 = 2;
const SALT: usize = 16;
const TICKET: usize = 320;
/// How much of that is the box's to fill.
pub const TICKET_ROOM: usize = TICKET - SALT - TAG - 1;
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
    /// For an `open`, from the exporter of its HPKE context.
    pub fn exported(export: impl FnOnce(&[u8], &mut [u8]) -> Result<(), HpkeError>) -> Self {
        let mut key = Zeroizing::new([0; 32]);
        export(ANSWERS, &mut *key).expect("HPKE exports 32 bytes");
        Self(key)
    }

    pub fn seal(&self, mut answer: &Answer, mut salt: Salt) -> SealedAnswer {
        if let Answer::Barred = answer {
            salt = self.barred(salt);
            answer = &Answer::AllowanceSpent;
        }
        SealedAnswer(seal_padded(&*self.0, salt, b"hushvault v2 answer", answer))
    }

    /// Marks the salt of an [`Answer::Barred`], in a way that only its caller can see.
    fn barred(&self, mut salt: Salt) -> Salt {
        let mark = Root::salted(&salt[..8], &*self.0).expand::<8>(b"hushvault v6 barred");
        salt[8..].copy_from_slice(&*mark);
        salt
    }

    pub fn open(&self, sealed: &SealedAnswer) -> Option<Answer> {
        let salt = *sealed.0.first_chunk()?;
        match open_padded(&*self.0, &sealed.0, b"hushvault v2 answer")? {
            Answer::AllowanceSpent if salt == self.barred(salt) => Some(Answer::Barred),
            answer => Some(answer),
        }
    }
}

impl TicketKey {
    /// The keys of one `finish`: for the call, and for its answers.
    pub fn for_call(&self, salt: &Salt) -> (Key, AnswerKey) {
        let root = Root::salted(salt, &self.0);
        (root.key(FINISHES), AnswerKey(root.expand(ANSWERS)))
    }

    /// An answer has no room for the record's pepper check, so the ticket's salt shows it to whoever has the key.
    fn ticket_salt(&self, check: Option<PepperCheck>) -> Salt {
        let check = check.as_ref().map_or(&[][..], |check| &check.0);
        *Root::salted(check, &self.0).expand(b"hushvault v4 ticket salt")
    }
}

impl Ticket {
    /// Whether the record that it was issued for has this check.
    pub fn shows(&self, check: Option<PepperCheck>) -> bool {
        self.sealed.0.starts_with(&self.key.ticket_salt(check))
    }
}

const FINISHES: &[u8] = b"hushvault v2 finish";
const ANSWERS: &[u8] = b"hushvault v2 answers";
const TICKETS: &[u8] = b"hushvault v2 ticket";

/// HPKE's `info`.
pub fn open_info(fleet: &FleetId) -> Vec<u8> {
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

    /// The end of its seal. No other call that opens has the same.
    pub fn tag(&self) -> &'a [u8] {
        let (Self::Open(OpenEnvelope { sealed, .. }) | Self::Finish(FinishEnvelope { sealed, .. })) =
            self;
        &sealed[sealed.len() - TAG..]
    }
}

/// A call that a box has opened. It has no `message` if the sender sealed something that does not decode.
pub struct Unsealed<T> {
    pub message: Option<T>,
    pub answers: AnswerKey,
}

/// The fleet's side of every envelope. Only boxes have it.
pub struct Unsealer {
    opens: Info,
    key: kem::PrivateKey,
    tickets: Zeroizing<[u8; 32]>,
}

impl Unsealer {
    /// `seed` is an X-Wing private key. `tickets` is a secret of this fleet alone, so no other's tickets open.
    pub fn new(fleet: FleetId, seed: &[u8; 32], tickets: Zeroizing<[u8; 32]>) -> Self {
        Self {
            opens: Info::new(&open_info(&fleet)),
            key: kem::PrivateKey::expand(seed),
            tickets,
        }
    }

    pub fn public_key(&self) -> FleetKey {
        FleetKey(self.key.public_key())
    }

    /// An envelope that does not open gets `None`, and makes no difference to the others.
    pub fn open_all(
        &self,
        arithmetic: &dyn Arithmetic,
        envelopes: &[OpenEnvelope],
    ) -> impl Iterator<Item = Option<Unsealed<Open>>> {
        let ciphertexts = envelopes.iter().map(|envelope| envelope.encapsulated);
        (self
            .key
            .decapsulate_all(arithmetic, ciphertexts)
            .zip(envelopes))
        .map(|(shared, envelope)| decrypt(&self.opens, &*shared?, envelope.sealed))
    }

    /// One call by the [`Library`], for tools and tests.
    pub fn open(&self, envelope: OpenEnvelope) -> Option<Unsealed<Open>> {
        only(self.open_all(&Library, &[envelope]))
    }

    /// What is sealed to the fleet's key and is no call. Its `info` says what it is.
    pub fn open_letter<T: DeserializeOwned>(
        &self,
        arithmetic: &dyn Arithmetic,
        info: &[u8],
        letter: &[u8],
    ) -> Option<T> {
        let (encapsulated, sealed) = letter.split_first_chunk()?;
        let shared = only(
            self.key
                .decapsulate_all(arithmetic, [encapsulated].into_iter()),
        )?;
        decrypt(&Info::new(info), &shared, sealed)?.message
    }

    /// Seals what the box would otherwise have to remember. `key` must be new, and follow from the contents.
    pub fn issue(
        &self,
        contents: &impl Serialize,
        key: TicketKey,
        check: Option<PepperCheck>,
        mark: u8,
    ) -> Ticket {
        let (salt, label) = (key.ticket_salt(check), ticket_label(mark));
        let rest: [u8; TICKET - 1] = seal_padded(&*self.tickets, salt, &label, contents);
        let mut sealed = SealedTicket([mark; TICKET]);
        sealed.0[..rest.len()].copy_from_slice(&rest);
        Ticket { sealed, key }
    }

    /// Gives what was put into the ticket, and the call that was sealed under it.
    pub fn finish<T: DeserializeOwned>(
        &self,
        envelope: FinishEnvelope,
        key_of: impl FnOnce(&T) -> TicketKey,
    ) -> Option<(T, Unsealed<Finish>)> {
        let [rest @ .., mark] = envelope.ticket;
        let contents: T = open_padded(&*self.tickets, rest, &ticket_label(*mark))?;
        let (key, answers) = key_of(&contents).for_call(envelope.salt);
        let message = unpadded(&key.open_copy(envelope.ticket, envelope.sealed)?);
        Some((contents, Unsealed { message, answers }))
    }
}

fn decrypt<T: DeserializeOwned>(
    info: &Info,
    shared: &[u8; 32],
    sealed: &[u8],
) -> Option<Unsealed<T>> {
    let (plain, exported) = info.open(shared, sealed, ANSWERS)?;
    Some(Unsealed {
        message: unpadded(&plain),
        answers: AnswerKey(exported),
    })
}

/// A ticket ends with one byte in the clear. With another it does not open.
fn ticket_label(mark: u8) -> Vec<u8> {
    [TICKETS, &[mark]].concat()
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

/// The plain text of a call.
pub fn padded(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let mut plain = Zeroizing::new(vec![0; encoded_size(value).next_multiple_of(PADDING)]);
    postcard::to_slice(value, &mut plain).expect("the buffer was made to fit");
    plain
}

fn unpadded<T: DeserializeOwned>(plain: &[u8]) -> Option<T> {
    let (value, padding) = postcard::take_from_bytes(plain).ok()?;
    (padding.iter().fold(0, |all, byte| all | byte) == 0).then_some(value)
}
