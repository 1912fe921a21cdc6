//! A reader's key, and its side of the sealed exchange in the kernel's `calls/events.rs`.

use ed25519_dalek::{Signer, SigningKey};
use hushvault_edge::envelope::Recipient;
use hushvault_kernel::events::{Page, Question, SignedQuestion};
use hushvault_kernel::governance::{PublicKey, Signature};
use hushvault_protocol::{FleetId, secret_bytes};

secret_bytes! {
    /// A reader's Ed25519 key, as its seed. It signs questions, and is good for nothing else.
    ReaderKey, 32
}

impl ReaderKey {
    pub fn generate() -> Self {
        Self::new(rand::random())
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(
            SigningKey::from_bytes(self.expose())
                .verifying_key()
                .to_bytes(),
        )
    }

    /// The body of `POST /events`.
    pub fn seal(&self, question: &Question, fleet: FleetId, to: &Recipient) -> Vec<u8> {
        let signature = SigningKey::from_bytes(self.expose()).sign(&question.digest(fleet));
        let signed: SignedQuestion = (
            question.clone(),
            self.public_key(),
            Signature(signature.to_bytes()),
        );
        to.seal_letter(&Question::info(fleet), &signed, &mut rand::rng())
    }
}

/// The page, if a box of the fleet made it for this very question.
pub fn open_page(question: &Question, sealed: &[u8]) -> Option<Page> {
    let (salt, sealed) = sealed.split_first_chunk()?;
    postcard::from_bytes(&question.key.salted(salt).open_copy(&[], sealed)?).ok()
}
