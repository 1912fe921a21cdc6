//! The password exchange: SPAKE2+ (RFC 9383) on ristretto255, with the client's proof first.
//!
//! The box's side never compares anything. It hands out the proof that it expects, and the log does the rest.
//! The masks and the transcript are public for the phone's side, which is in `hushvault-edge`.

use std::sync::LazyLock;

use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256, Sha512};
use zeroize::Zeroizing;

use crate::symmetric::{Key, Root, mac};
use crate::{AccountId, FleetId, public_bytes, secret_bytes};

public_bytes! {
    /// One side's public share: an encoded ristretto255 point.
    Share, 32
}

secret_bytes! {
    /// A key confirmation. It has no `==`: in a box, only a committed command compares two.
    Proof, 32
}

secret_bytes! {
    /// What a box checks a password against: the scalar `w0`, then the point `L`.
    Verifier, 64
}

secret_bytes! {
    /// The backup key, encrypted under a key that only the password gives.
    WrappedKey, 48
}

secret_bytes! {
    /// A wrapped key, encrypted once more under the exchange's key.
    Parcel, 64
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a valid ristretto255 encoding, or the identity")]
pub struct BadPoint;

impl Share {
    /// RFC 9383 refuses the identity as a share. The share is public, so that tells its sender nothing.
    fn point(&self) -> Result<RistrettoPoint, BadPoint> {
        CompressedRistretto(self.0)
            .decompress()
            .filter(|_| self.0 != [0; 32])
            .ok_or(BadPoint)
    }
}

impl Verifier {
    /// Checks both encodings. Enrollment refuses a verifier that fails.
    pub fn validate(&self) -> Result<(), BadPoint> {
        let canonical = Scalar::from_canonical_bytes(*self.half(0)).is_some();
        if canonical.into() && self.l().is_some() {
            Ok(())
        } else {
            Err(BadPoint)
        }
    }

    fn w0(&self) -> Zeroizing<Scalar> {
        Zeroizing::new(Scalar::from_bytes_mod_order(*self.half(0)))
    }

    fn l(&self) -> Option<RistrettoPoint> {
        CompressedRistretto(*self.half(1)).decompress()
    }

    fn half(&self, which: usize) -> &[u8; 32] {
        &self.0.as_chunks().0[which]
    }
}

/// What both sides bind into the transcript.
#[derive(Clone)]
pub struct Binding {
    pub fleet: FleetId,
    pub account: AccountId,
}

secret_bytes! {
    /// The box's scalar `y`.
    BoxScalar, 32
}

/// The box's side. It travels in a ticket, so any box can finish what another has opened.
///
/// It keeps its verifier, so one `y` meets one record. The shares of one `y` for two records would differ by
/// `(w0 − w0′)·N`, against which pairs of passwords can be tested offline.
#[derive(Clone, Serialize, Deserialize)]
pub struct BoxExchange {
    verifier: Verifier,
    y: BoxScalar,
    share: Share,
}

impl BoxExchange {
    /// The entropy must be the box's own, and fresh. Were it derived from the request, a gateway could replay
    /// that across a change of password, and get the same `y` for both records.
    pub fn open(verifier: Verifier, entropy: &[u8; 64]) -> Self {
        let y = Zeroizing::new(Scalar::from_bytes_mod_order_wide(entropy));
        Self {
            share: N.share(&y, &verifier.w0()),
            y: BoxScalar(y.to_bytes()),
            verifier,
        }
    }

    /// Uniformly random whatever the password, so sending it costs no guess.
    pub fn share(&self) -> Share {
        self.share
    }

    /// Gives the proof that the right password would make with this share of the client's. Only that share,
    /// which is the client's own choice, can make this fail.
    pub fn finish(
        &self,
        binding: &Binding,
        client_share: &Share,
    ) -> Result<(Proof, BoxReply), BadPoint> {
        let w0 = self.verifier.w0();
        let half_y = Zeroizing::new(Scalar::from_bytes_mod_order(self.y.0).div_by_2());
        let (blinded, blind) = self.blinded(client_share)?;
        // A client that sends w0′·M makes this the identity exactly when its guess is right. Refusing the
        // identity, as other implementations do, would be a verdict that nobody counted.
        let half_z = Zeroizing::new(*blinded * *half_y - &M.table * &(*blind * *half_y));
        // Enrollment validated L. Should it fail to decode all the same, nobody knows the logarithm of N.
        let l = Zeroizing::new(self.verifier.l().unwrap_or_else(|| N.table.basepoint()));
        let transcript = Transcript {
            binding,
            client_share,
            box_share: &self.share,
            halves: Zeroizing::new([*half_z, *l * *half_y]),
            w0: &w0,
        };
        let (expected, agreed) = transcript.conclude();
        Ok((expected, BoxReply(agreed)))
    }

    /// `X − w0·M + r·M`, and the secret `r`. Without it a right guesser would choose the point that the box multiplies,
    /// and could make it one that draws less power, which a processor turns into speed.
    fn blinded(
        &self,
        client_share: &Share,
    ) -> Result<(Zeroizing<RistrettoPoint>, Zeroizing<Scalar>), BadPoint> {
        let hash = Sha512::new_with_prefix(b"hushvault blind")
            .chain_update(self.y.0)
            .chain_update(client_share.0);
        let wide = Zeroizing::new(hash.finalize().into());
        let blind = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&wide));
        let mask = Zeroizing::new(*self.verifier.w0() - *blind);
        Ok((Zeroizing::new(M.remove(client_share, &mask)?), blind))
    }
}

/// What the box may say once a committed command has found that the proofs match.
pub struct BoxReply(Agreed);

impl BoxReply {
    pub fn release(self, key: &WrappedKey) -> (Proof, Parcel) {
        (self.0.box_proof, Parcel(self.0.key.seal(key.expose())))
    }
}

/// One of the two points that hide a share. They come from hashing, so nobody knows their logarithms.
pub struct Mask {
    encoding: [u8; 32],
    table: RistrettoBasepointTable,
}

pub static M: LazyLock<Mask> = LazyLock::new(|| Mask::from_label(b"M SPAKE2 ristretto255"));
pub static N: LazyLock<Mask> = LazyLock::new(|| Mask::from_label(b"N SPAKE2 ristretto255"));

impl Mask {
    fn from_label(label: &[u8]) -> Self {
        let point = RistrettoPoint::from_uniform_bytes(&Sha512::digest(label).into());
        Self {
            encoding: point.compress().0,
            table: RistrettoBasepointTable::create(&point),
        }
    }

    pub fn share(&self, ephemeral: &Scalar, w0: &Scalar) -> Share {
        let share = RistrettoPoint::mul_base(ephemeral) + &self.table * w0;
        Share(share.compress().0)
    }

    /// Takes the mask off the other side's share. The result may be the identity.
    pub fn remove(&self, share: &Share, w0: &Scalar) -> Result<RistrettoPoint, BadPoint> {
        Ok(share.point()? - &self.table * w0)
    }
}

/// RFC 9383's `TT`.
pub struct Transcript<'a> {
    pub binding: &'a Binding,
    pub client_share: &'a Share,
    pub box_share: &'a Share,
    /// Half of `Z` and half of `V`. Encoding two doubles takes one inversion, where two points take two square roots.
    pub halves: Zeroizing<[RistrettoPoint; 2]>,
    pub w0: &'a Scalar,
}

/// What both sides hold after the client's proof, if they used the same password.
pub struct Agreed {
    pub box_proof: Proof,
    pub key: Key,
}

impl Transcript<'_> {
    /// The key schedule of RFC 9383, section 3.4. The first result is the client's proof.
    pub fn conclude(self) -> (Proof, Agreed) {
        let root = Root::extract(&*self.hash());
        let keys = root.expand::<64>(b"ConfirmationKeys");
        let client_proof = Proof(mac(&keys[..32], &[&self.box_share.0]));
        let box_proof = Proof(mac(&keys[32..], &[&self.client_share.0]));
        let key = root.key(b"SharedKey");
        (client_proof, Agreed { box_proof, key })
    }

    fn hash(&self) -> Zeroizing<[u8; 32]> {
        // This takes the same time for the identity as for any other point.
        let z_and_v = Zeroizing::new(RistrettoPoint::double_and_compress_batch(&*self.halves));
        let fields: [&[u8]; 10] = [
            b"hushvault v1 exchange",
            self.binding.account.as_str().as_bytes(),
            &self.binding.fleet.0,
            &M.encoding,
            &N.encoding,
            &self.client_share.0,
            &self.box_share.0,
            z_and_v[0].as_bytes(),
            z_and_v[1].as_bytes(),
            self.w0.as_bytes(),
        ];
        let mut hash = Sha256::new();
        for field in fields {
            hash.update((field.len() as u64).to_le_bytes());
            hash.update(field);
        }
        Zeroizing::new(hash.finalize().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_right_guess_does_not_choose_the_point_that_a_box_multiplies() {
        let verifier = Verifier::new([1; _]);
        let w0 = verifier.w0();
        let exchange = BoxExchange::open(verifier, &[2; 64]);
        let offsets = [Scalar::ZERO, Scalar::ONE].map(|x| {
            let (point, _) = exchange.blinded(&M.share(&x, &w0)).unwrap();
            *point - RistrettoPoint::mul_base(&x)
        });
        assert!(!offsets.contains(&RistrettoPoint::default()) && offsets[0] != offsets[1]);
    }
}
