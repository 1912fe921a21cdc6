//! The feed of events: a reader's question, and the page that answers it.
//!
//! A question is signed by a reader that the custodians have named, and sealed to the fleet's key. It brings a fresh key
//! for its page. So a host can neither read nor make a page, nor pass off an old one. A page states which entries it
//! covers, so nothing can be left out. Events have one size, and pages are padded.
//!
//! The logs hold no names. An event has the account's [`Alias`], and a reader asks for the aliases of names that it knows.

use std::iter::zip;
use std::sync::Arc;

use hushvault_curves::arithmetic;
use hushvault_protocol::envelope::Salt;
use hushvault_protocol::symmetric::{Key, Root, TAG};
use hushvault_protocol::{AccountId, FleetId, public_bytes, secret_bytes};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::base::hardware::Position;
use crate::base::tuning::FEED_PADDING;
use crate::base::{LOGS, PublicKey, Signature, encode};
use crate::calls::requests::Request;
use crate::consensus::context::{Outcome, Receipt};
use crate::consensus::replica::Logs;
use crate::governance::amendment::InForce;
use crate::governance::keys::{AccountHash, Keys};
use crate::ledger::feed::{Entry, Happening};
pub use crate::ledger::feed::{Kind, Part};

public_bytes! {
    /// Stands for one account, for the life of the fleet. It shows nothing of the name, or of its place in the store.
    Alias, 16
}

public_bytes! {
    /// The same at every box, and for all retries of one try.
    EventId, 12
}

secret_bytes! {
    /// A reader makes one for each question.
    PageKey, 32
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    /// Asks for each log's events after this entry.
    pub after: [Position; LOGS],
    /// The box must first have applied all that was committed before the question, and seen those writes settled.
    pub is_current: bool,
    /// Asks for their aliases.
    pub names: Vec<AccountId>,
    pub key: PageKey,
}

/// What a reader seals.
pub type SignedQuestion = (Question, PublicKey, Signature);

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub aliases: Vec<Alias>,
    pub logs: [Part<Event>; LOGS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub id: EventId,
    pub alias: Alias,
    pub kind: Kind,
    guesses_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unanswered {
    #[error("the question does not open; check the fleet file")]
    Unreadable,
    #[error("the charter does not name this reader; the custodians must order `readers`")]
    Stranger,
    #[error("no majority confirms that this box is up to date")]
    NoMajority,
}

impl Question {
    /// HPKE's `info`. Under it no phone's call opens.
    pub fn info(fleet: FleetId) -> Vec<u8> {
        [b"hushvault v1 events", &fleet.0[..]].concat()
    }

    /// What the reader signs.
    pub fn digest(&self, fleet: FleetId) -> [u8; 32] {
        let text = Zeroizing::new(encode(&(fleet, self)));
        blake3::derive_key("hushvault 1 question for events", &text)
    }
}

impl PageKey {
    /// A page is its salt, and then its encoding with zeros after it, sealed under this.
    pub fn salted(&self, salt: &Salt) -> Key {
        Root::salted(salt, self.expose()).key(b"hushvault v1 page of events")
    }
}

impl Event {
    /// As the event left them. A recovery has no count.
    pub fn guesses_left(&self) -> Option<u8> {
        (self.kind != Kind::Recovered).then_some(self.guesses_left)
    }
}

/// A question that a reader has signed.
pub struct Inquiry {
    keys: Arc<Keys>,
    reader: PublicKey,
    question: Question,
    barriers: Vec<Receipt>,
    salt: Salt,
}

/// A page that is yet to be sealed, away from the vault's thread.
pub struct Excerpt(Inquiry, [Part<Entry>; LOGS]);

impl Inquiry {
    /// The vault must answer the requests first.
    pub fn unseal(
        keys: &Arc<Keys>,
        in_force: &InForce,
        sealed: &[u8],
        salt: Salt,
    ) -> Result<(Self, Vec<Request>), Unanswered> {
        let fleet = keys.fleet();
        let opened = (keys.envelopes).open_letter(arithmetic(), &Question::info(fleet), sealed);
        let (question, reader, signature): SignedQuestion = opened.ok_or(Unanswered::Unreadable)?;
        if !in_force.readers.contains(&reader)
            || !reader.signed(&question.digest(fleet), &signature)
        {
            return Err(Unanswered::Stranger);
        }
        let barriers = question.is_current.then(Request::barriers);
        let (requests, barriers) = barriers.into_iter().flatten().unzip();
        let inquiry = Self {
            keys: keys.clone(),
            reader,
            question,
            barriers,
            salt,
        };
        Ok((inquiry, requests))
    }

    pub(crate) fn read(
        mut self,
        logs: &Logs,
        outcomes: Vec<Outcome>,
    ) -> Result<Excerpt, Unanswered> {
        let barriers = std::mem::take(&mut self.barriers);
        if barriers.len() != outcomes.len()
            || !zip(barriers, outcomes).all(|(receipt, outcome)| receipt.passed_barrier(outcome))
        {
            return Err(Unanswered::NoMajority);
        }
        // Each log for itself, or a host could hold one back, and a retired reader go on with the others.
        if !(logs.iter()).all(|log| log.ledger.in_force().readers.contains(&self.reader)) {
            return Err(Unanswered::Stranger);
        }
        let after = self.question.after;
        let parts = std::array::from_fn(|log| logs[log].ledger.events_after(after[log]));
        Ok(Excerpt(self, parts))
    }
}

impl Excerpt {
    pub fn seal(self) -> Vec<u8> {
        let Self(
            Inquiry {
                keys,
                question,
                salt,
                ..
            },
            parts,
        ) = self;
        let namer = Namer(keys.event_key());
        let page = Page {
            aliases: Vec::from_iter(question.names.iter().map(|it| namer.alias(keys.hash(it)))),
            logs: parts.map(|part| Part {
                gap: part.gap,
                events: part.events.iter().flat_map(|it| namer.events(it)).collect(),
                through: part.through,
                has_more: part.has_more,
            }),
        };
        let mut sealed = encode(&(salt, page));
        sealed.resize(sealed.len().next_multiple_of(FEED_PADDING) + TAG, 0);
        (question.key.salted(&salt)).seal_in_place(&[], &mut sealed[salt.len()..]);
        sealed
    }
}

struct Namer(Zeroizing<[u8; 32]>);

impl Namer {
    fn name<const N: usize>(&self, of: &impl Serialize) -> [u8; N] {
        let mut block = [0; blake3::BLOCK_LEN];
        let text = postcard::to_slice(of, &mut block).expect("an event and its entry are short");
        let hash = blake3::keyed_hash(&self.0, text);
        std::array::from_fn(|at| hash.as_bytes()[at])
    }

    fn alias(&self, account: AccountHash) -> Alias {
        Alias(self.name(&account))
    }

    /// A right try is judged again at each retry, in any lane. All else happens once, in one entry of the home log.
    fn events(&self, (at, events): &Entry) -> impl Iterator<Item = Event> {
        events.iter().map(move |it: &Happening| Event {
            id: EventId(self.name(&(it, (it.kind != Kind::Recovered).then_some(at)))),
            alias: self.alias(it.account),
            kind: it.kind,
            guesses_left: it.guesses_left,
        })
    }
}
