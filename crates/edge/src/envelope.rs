//! The phone's side of the envelopes. Their layout, their keys and the box's side are in `hushvault-protocol`.

#[cfg(feature = "load-tests")]
use std::sync::Arc;

use hpke::aead::{AeadCtxS, AesGcm256};
use hpke::kdf::HkdfSha256;
use hpke::kem::XWing;
use hpke::{Deserializable, Kem, OpModeS, Serializable};
use hushvault_protocol::FleetId;
use hushvault_protocol::envelope::{
    AnswerKey, FINISH, FleetKey, OPEN, Salt, Ticket, open_info, padded,
};
use hushvault_protocol::symmetric::TAG;
use hushvault_protocol::wire::{Finish, Open};
use rand_core::CryptoRng;

#[cfg(feature = "load-tests")]
use crate::shortcuts::Capsules;

/// An encapsulated key, and the context that seals one call under it.
pub(crate) type Capsule = (
    <XWing as Kem>::EncappedKey,
    AeadCtxS<AesGcm256, HkdfSha256, XWing>,
);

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
    #[cfg(feature = "load-tests")]
    capsules: Option<Arc<Capsules>>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fleet file's key is not an X-Wing public key; get the file again")]
pub struct BadFleetKey;

impl Recipient {
    pub fn new(fleet: FleetId, key: &FleetKey) -> Result<Self, BadFleetKey> {
        Ok(Self {
            fleet,
            key: Deserializable::from_bytes(&key.0).map_err(|_| BadFleetKey)?,
            #[cfg(feature = "load-tests")]
            capsules: None,
        })
    }

    /// They must have been made for this fleet.
    #[cfg(feature = "load-tests")]
    pub fn draw_on(&mut self, capsules: Arc<Capsules>) {
        self.capsules = Some(capsules);
    }

    pub(crate) fn encapsulate(&self, random: &mut impl CryptoRng) -> Capsule {
        #[cfg(feature = "load-tests")]
        if let Some(capsule) = self.capsules.as_ref().and_then(|it| it.take()) {
            return capsule;
        }
        self.encapsulate_for(&open_info(&self.fleet), random)
    }

    fn encapsulate_for(&self, info: &[u8], random: &mut impl CryptoRng) -> Capsule {
        hpke::setup_sender_with_rng(&OpModeS::Base, &self.key, info, random)
            .expect("X-Wing encapsulates to any key that decodes")
    }

    /// For what is no call. Its `info` says what it is.
    pub fn seal_letter(
        &self,
        info: &[u8],
        letter: &impl serde::Serialize,
        random: &mut impl CryptoRng,
    ) -> Vec<u8> {
        let (encapsulated, mut context) = self.encapsulate_for(info, random);
        let sealed = context.seal(&padded(letter), &[]);
        let sealed = sealed.expect("this is the context's first message");
        [&encapsulated.to_bytes()[..], &sealed].concat()
    }

    pub fn seal(&self, open: &Open, random: &mut impl CryptoRng) -> SealedCall {
        let (encapsulated, mut context) = self.encapsulate(random);
        let sealed = context
            .seal(&padded(open), &[])
            .expect("this is the context's first message");
        SealedCall {
            bytes: [&[OPEN], &encapsulated.to_bytes()[..], &sealed].concat(),
            answers: AnswerKey::exported(|label, key| context.export(label, key)),
        }
    }
}

/// Seals the second call under the ticket that the first has earned.
pub trait TicketExt {
    fn seal(&self, finish: &Finish, salt: Salt) -> SealedCall;
}

impl TicketExt for Ticket {
    fn seal(&self, finish: &Finish, salt: Salt) -> SealedCall {
        let (key, answers) = self.key.for_call(&salt);
        let mut sealed = [&padded(finish)[..], &[0; TAG]].concat();
        key.seal_in_place(&self.sealed.0, &mut sealed);
        SealedCall {
            bytes: [&[FINISH], &self.sealed.0[..], &salt, &sealed].concat(),
            answers,
        }
    }
}
