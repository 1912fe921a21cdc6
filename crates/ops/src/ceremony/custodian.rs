//! A custodian's signing key.

use ed25519_dalek::{Signer, SigningKey};
use hushvault_kernel::governance::{PublicKey, Signature};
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
        PublicKey(self.pair().verifying_key().to_bytes())
    }

    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        Signature(self.pair().sign(digest).to_bytes())
    }

    fn pair(&self) -> SigningKey {
        SigningKey::from_bytes(self.expose())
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
