//! The password exchange: SPAKE2+ (RFC 9383) on ristretto255, with the client's proof first.
//!
//! The box's side never compares anything. It hands out the proof that it expects, and the log does the rest.

use std::sync::LazyLock;

use aws_lc_rs::{digest, hmac};
use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::password::Stretched;
use crate::symmetric::{Key, Root};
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

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the box could not prove that it holds this account's record")]
pub struct BadReply;

impl Share {
    /// RFC 9383 refuses the identity as a share. The share is public, so that tells its sender nothing.
    fn point(&self) -> Result<RistrettoPoint, BadPoint> {
        CompressedRistretto(self.0).decompress().filter(|_| self.0 != [0; 32]).ok_or(BadPoint)
    }
}

impl Verifier {
    pub(crate) fn of(w0: &Scalar, w1: &Scalar) -> Self {
        let mut verifier = Self([0; 64]);
        verifier.0[..32].copy_from_slice(w0.as_bytes());
        verifier.0[32..].copy_from_slice(RistrettoPoint::mul_base(w1).compress().as_bytes());
        verifier
    }

    /// Checks both encodings. Enrollment refuses a verifier that fails.
    pub fn validate(&self) -> Result<(), BadPoint> {
        let canonical = Scalar::from_canonical_bytes(*self.half(0)).is_some();
        if canonical.into() && self.l().is_some() { Ok(()) } else { Err(BadPoint) }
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

/// The box's side, after it has sent its share.
pub struct BoxExchange {
    binding: Binding,
    verifier: Verifier,
    y: Zeroizing<Scalar>,
    client: (Share, RistrettoPoint),
    share: Share,
}

impl BoxExchange {
    /// The box's share is uniformly random whatever the password, so sending it costs no guess. Only the
    /// client's share, which is public, can make this fail.
    pub fn begin(
        binding: Binding,
        verifier: &Verifier,
        client: Share,
        entropy: &[u8; 64],
    ) -> Result<(Self, Share), BadPoint> {
        let client = (client, client.point()?);
        let y = Zeroizing::new(Scalar::from_bytes_mod_order_wide(entropy));
        let share = N.share(&y, &verifier.w0());
        Ok((Self { binding, verifier: verifier.clone(), y, client, share }, share))
    }

    /// Gives the proof that the right password would make. It cannot fail.
    ///
    /// It consumes the exchange, so one share of the box's meets one proof.
    pub fn finish(self) -> (Proof, BoxReply) {
        let w0 = self.verifier.w0();
        // A client that sends w0′·M makes this the identity exactly when its guess is right. Refusing the
        // identity, as other implementations do, would be a verdict that nobody counted.
        let unmasked = Zeroizing::new(self.client.1 - &M.table * &*w0);
        // Enrollment validated L. Should it fail to decode all the same, nobody knows the logarithm of N.
        let l = Zeroizing::new(self.verifier.l().unwrap_or_else(|| N.table.basepoint()));
        let transcript = Transcript {
            binding: &self.binding,
            client_share: &self.client.0,
            box_share: &self.share,
            z: Zeroizing::new(*unmasked * *self.y),
            v: Zeroizing::new(*l * *self.y),
            w0: &w0,
        };
        let (expected, agreed) = transcript.conclude();
        (expected, BoxReply(agreed))
    }
}

/// What the box may say once a committed command has found that the proofs match.
pub struct BoxReply(Agreed);

impl BoxReply {
    pub fn release(self, key: &WrappedKey) -> (Proof, Parcel) {
        (self.0.box_proof, Parcel(self.0.key.seal(key.expose())))
    }
}

/// One typed password. Every retry sends its one share, and that is how the fleet knows them for one guess:
/// nobody can finish an exchange from the same share with two passwords.
pub struct Try {
    password: Stretched,
    x: Zeroizing<Scalar>,
    share: Share,
}

impl Try {
    pub fn new(password: Stretched, entropy: &[u8; 64]) -> Self {
        let x = Zeroizing::new(Scalar::from_bytes_mod_order_wide(entropy));
        Self { share: M.share(&x, &password.w0), password, x }
    }

    pub fn share(&self) -> Share {
        self.share
    }

    pub fn password(&self) -> &Stretched {
        &self.password
    }

    /// Answers a box's share with the client's proof.
    ///
    /// Whoever chose `box_share` can test passwords against the proof, so send it only to a box of the fleet.
    pub fn prove(&self, binding: &Binding, box_share: &Share) -> Result<(ClientExchange, Proof), BadPoint> {
        let unmasked = Zeroizing::new(box_share.point()? - &N.table * &self.password.w0);
        let transcript = Transcript {
            binding,
            client_share: &self.share,
            box_share,
            z: Zeroizing::new(*unmasked * *self.x),
            v: Zeroizing::new(*unmasked * self.password.w1),
            w0: &self.password.w0,
        };
        let (proof, agreed) = transcript.conclude();
        Ok((ClientExchange(agreed), proof))
    }
}

/// The client's side, after it has made its proof.
pub struct ClientExchange(Agreed);

impl ClientExchange {
    /// Checks the box's proof, then opens its parcel.
    pub fn open(self, box_proof: &Proof, parcel: &Parcel) -> Result<WrappedKey, BadReply> {
        if !bool::from(self.0.box_proof.0.ct_eq(&box_proof.0)) {
            return Err(BadReply);
        }
        self.0.key.open(parcel.expose()).map(WrappedKey).ok_or(BadReply)
    }
}

/// One of the two points that hide a share. They come from hashing, so nobody knows their logarithms.
struct Mask {
    encoding: [u8; 32],
    table: RistrettoBasepointTable,
}

static M: LazyLock<Mask> = LazyLock::new(|| Mask::from_label(b"M SPAKE2 ristretto255"));
static N: LazyLock<Mask> = LazyLock::new(|| Mask::from_label(b"N SPAKE2 ristretto255"));

impl Mask {
    fn from_label(label: &[u8]) -> Self {
        let mut hash = [0; 64];
        hash.copy_from_slice(digest::digest(&digest::SHA512, label).as_ref());
        let point = RistrettoPoint::from_uniform_bytes(&hash);
        Self { encoding: point.compress().0, table: RistrettoBasepointTable::create(&point) }
    }

    fn share(&self, ephemeral: &Scalar, w0: &Scalar) -> Share {
        Share((RistrettoPoint::mul_base(ephemeral) + &self.table * w0).compress().0)
    }
}

/// RFC 9383's `TT`.
struct Transcript<'a> {
    binding: &'a Binding,
    client_share: &'a Share,
    box_share: &'a Share,
    z: Zeroizing<RistrettoPoint>,
    v: Zeroizing<RistrettoPoint>,
    w0: &'a Scalar,
}

/// What both sides hold after the client's proof, if they used the same password.
struct Agreed {
    box_proof: Proof,
    key: Key,
}

impl Transcript<'_> {
    /// The key schedule of RFC 9383, section 3.4. The first result is the client's proof.
    fn conclude(self) -> (Proof, Agreed) {
        let root = Root::extract(self.hash().as_ref());
        let keys = root.expand::<64>(b"ConfirmationKeys");
        let box_proof = confirm(&keys[32..], self.client_share);
        (confirm(&keys[..32], self.box_share), Agreed { box_proof, key: root.key(b"SharedKey") })
    }

    fn hash(&self) -> digest::Digest {
        let (z, v) = (Zeroizing::new(self.z.compress()), Zeroizing::new(self.v.compress()));
        let fields: [&[u8]; 10] = [
            b"hushvault v1 exchange",
            self.binding.account.as_str().as_bytes(),
            &self.binding.fleet.0,
            &M.encoding,
            &N.encoding,
            &self.client_share.0,
            &self.box_share.0,
            z.as_bytes(),
            v.as_bytes(),
            self.w0.as_bytes(),
        ];
        let mut hash = digest::Context::new(&digest::SHA256);
        for field in fields {
            hash.update(&(field.len() as u64).to_le_bytes());
            hash.update(field);
        }
        hash.finish()
    }
}

fn confirm(key: &[u8], peer: &Share) -> Proof {
    let mut proof = Proof([0; 32]);
    proof.0.copy_from_slice(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), &peer.0).as_ref());
    proof
}
