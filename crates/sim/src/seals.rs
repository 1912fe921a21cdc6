//! What must never be used twice: a scalar of the exchange, or a key with its nonce.
//!
//! No answer is wrong when one is, so no history could show it. But passwords could then be tested offline.

use std::collections::{BTreeMap, BTreeSet};

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use hushvault_edge::exchange::Prover;
use hushvault_edge::password::Stretched;
use hushvault_protocol::envelope::SealedAnswer;
use hushvault_protocol::exchange::{BoxExchange, Share};
use hushvault_protocol::wire::Answer;

use super::changers::PASSWORDS;
use super::clients::stretch;
use super::watch::{Kept, rule};

type Tag = [u8; 16];

pub struct Seals {
    /// AES-GCM-SIV gives the same tag exactly when key, nonce and text are the same.
    tags: BTreeSet<Tag>,
    ticket_keys: BTreeSet<[u8; 32]>,
    /// `w0·N` for each password that a record can have.
    masks: [RistrettoPoint; PASSWORDS.len()],
    /// Every box's share with each of those masks taken off, so one of them is its `y·G`.
    ys: BTreeSet<[u8; 32]>,
    xs: BTreeSet<[u8; 32]>,
    /// How often each call's bytes have reached a box.
    deliveries: BTreeMap<Vec<u8>, u64>,
}

impl Seals {
    pub fn new() -> Self {
        let masks = PASSWORDS.map(|password| {
            point(BoxExchange::open(stretch(password).verifier(), &[0; 64]).share())
        });
        let (tags, ticket_keys, ys, xs) = Default::default();
        Self {
            tags,
            ticket_keys,
            masks,
            ys,
            xs,
            deliveries: BTreeMap::new(),
        }
    }

    /// It differs only between copies of one call, whose answers may be equal if nothing else differs.
    pub fn repeated_entropy(&mut self, call: &[u8]) -> [u8; 32] {
        let count = self.deliveries.entry(call.to_vec()).or_default();
        *count += 1;
        std::array::from_fn(|at| count.to_le_bytes()[at % 8])
    }

    /// Only an account that `changes` can have any password but the first.
    pub fn check_answer(&mut self, sealed: &SealedAnswer, answer: &Answer, changes: bool) -> Kept {
        rule(
            8,
            self.tags.insert(tag(&sealed.0)),
            "under a key and nonce that were used before",
        )?;
        let (Answer::Exchange { ticket, .. }
        | Answer::SameKey { ticket, .. }
        | Answer::Ticket(ticket)) = answer
        else {
            return Ok(());
        };
        rule(
            8,
            self.ticket_keys.insert(*ticket.key.expose()),
            "with the key of an earlier ticket",
        )?;
        rule(
            8,
            self.tags.insert(head(&ticket.sealed.0)),
            "with a ticket whose salt was used before",
        )?;
        let (Answer::Exchange { share, .. } | Answer::SameKey { share, .. }) = answer else {
            return Ok(());
        };
        let fresh = if changes {
            let share = point(*share);
            self.masks
                .iter()
                .all(|mask| self.ys.insert((share - mask).compress().0))
        } else {
            self.ys.insert(share.0)
        };
        rule(
            8,
            fresh,
            "with a `y` that was used before, so a change of password can be attacked offline",
        )
    }

    /// Whether a phone has taken a new `x` for the password that it has just been given.
    pub fn is_fresh_x(&mut self, share: Share, password: Stretched) -> bool {
        self.xs.insert(
            (point(share) - point(Prover::new(password, &[0; 64]).share()))
                .compress()
                .0,
        )
    }
}

fn point(share: Share) -> RistrettoPoint {
    CompressedRistretto(share.0)
        .decompress()
        .expect("honest code makes valid shares")
}

fn head(sealed: &[u8]) -> Tag {
    *sealed.first_chunk().expect("a salt comes first")
}

fn tag(sealed: &[u8]) -> Tag {
    *sealed.last_chunk().expect("a tag comes last")
}
