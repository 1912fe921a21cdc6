//! A custodian's signing key.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use hushvault_kernel::charter::{PublicKey, Signature};
use hushvault_kernel::order::{Order, Signed};
use hushvault_protocol::secret_bytes;

secret_bytes! {
    /// One custodian's Ed25519 key, as its seed. It signs orders and decrypts nothing.
    Custodian, 32
}

impl Custodian {
    pub fn generate() -> Self {
        Self::new(rand::random())
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(
            self.pair()
                .public_key()
                .as_ref()
                .try_into()
                .expect("an Ed25519 key has 32 bytes"),
        )
    }

    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        let signature = self.pair().sign(digest);
        Signature(
            signature
                .as_ref()
                .try_into()
                .expect("an Ed25519 signature has 64 bytes"),
        )
    }

    fn pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(self.expose()).expect("any 32 bytes are a key")
    }
}

/// Has each of `custodians` sign `order`.
pub fn sign<T: Order>(order: T, custodians: &[Custodian]) -> Signed<T> {
    let signatures = custodians
        .iter()
        .map(|one| (one.public_key(), one.sign(&order.digest())))
        .collect();
    Signed { order, signatures }
}
