//! What lets a device check the password by itself: Argon2id under a random salt, which shares nothing with the record.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::argon2id::{self, Memory, Pace};
use crate::{Password, Spelling, Stretching};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Check {
    #[serde(with = "hushvault_protocol::bytes")]
    salt: [u8; 32],
    #[serde(deserialize_with = "valid")]
    cost: Stretching,
    /// The record's spelling, or the check could approve a text that the vault would count wrong.
    folded: bool,
    #[serde(with = "hushvault_protocol::bytes")]
    hash: [u8; 32],
}

impl Check {
    pub async fn of(password: &Password, spelling: Spelling, cost: Stretching) -> Self {
        let mut check = Self {
            salt: rand::random(),
            cost,
            folded: spelling == Spelling::Folded,
            hash: [0; 32],
        };
        check.hash = *check.hash_of(password).await;
        check
    }

    pub async fn approves(&self, password: &Password) -> bool {
        self.hash_of(password).await.ct_eq(&self.hash).into()
    }

    async fn hash_of(&self, password: &Password) -> Zeroizing<[u8; 32]> {
        let (password, salt, cost) = (password.clone(), self.salt, self.cost);
        let spelling = match self.folded {
            true => Spelling::Folded,
            false => Spelling::Nfkc,
        };
        let hash = tokio::task::spawn_blocking(move || {
            let (text, mut memory) = (password.spelt(spelling).as_bytes(), Memory::default());
            let helpers =
                argon2id::helpers_on(std::thread::available_parallelism().map_or(1, usize::from));
            let pace = Pace {
                helpers: helpers.as_ref(),
                is_awaited: &|| true,
                ..Pace::ALONE
            };
            let hash =
                argon2id::wiping_stack(|| argon2id::hash(text, &salt, cost, &mut memory, pace));
            memory.wipe(helpers.as_ref());
            hash.expect("nothing stops it")
        });
        hash.await.expect("there is memory for stretching")
    }
}

fn valid<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Stretching, D::Error> {
    let cost = Stretching::deserialize(from)?;
    cost.validate().map_err(serde::de::Error::custom)?;
    Ok(cost)
}
