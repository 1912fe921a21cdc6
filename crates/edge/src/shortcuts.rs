//! What lets one machine play many phones: public-key work that is done ahead of time, or cut short.
//!
//! A box gets calls that are as valid, and as different from each other, as any phone's. But a password with a
//! [`Shortcut`] is no longer safe from a false box. So only the feature `load-tests` has this, and no app may.

use std::iter::successors;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use curve25519_dalek::constants::{RISTRETTO_BASEPOINT_COMPRESSED, RISTRETTO_BASEPOINT_POINT as G};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use hushvault_protocol::arithmetic::encode_doubles;
use hushvault_protocol::exchange::{BadPoint, M, Mask, N, Share, Verifier};
use zeroize::Zeroizing;

use crate::envelope::{Capsule, Recipient};

/// A password that is used again and again makes up to this many shares at once, with one inversion.
const MOST_SHARES: usize = 64;

/// Encapsulations to one fleet's key. Each seals one `open`. When none is left, a phone makes its own.
#[derive(Default)]
pub struct Capsules(Mutex<Vec<Capsule>>);

impl Capsules {
    pub const BYTES_EACH: usize = size_of::<Capsule>();

    pub fn add_one(&self, recipient: &Recipient) {
        let capsule = recipient.encapsulate(&mut rand::rng());
        self.all().push(capsule);
    }

    pub fn left(&self) -> usize {
        self.all().len()
    }

    pub(crate) fn take(&self) -> Option<Capsule> {
        self.all().pop()
    }

    fn all(&self) -> MutexGuard<'_, Vec<Capsule>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The points that follow from one password alone.
pub(crate) struct Shortcut {
    half_w0_m: RistrettoPoint,
    w0_n: RistrettoPoint,
    shares: Mutex<Shares>,
    pub verifier: OnceLock<Verifier>,
}

struct Shares {
    /// Each with its `x`.
    unused: Vec<(u64, Share)>,
    next_batch: usize,
}

impl Shortcut {
    pub fn new(w0: &Scalar) -> Self {
        let g = Share(RISTRETTO_BASEPOINT_COMPRESSED.0);
        let masked = |mask: &Mask, w0| G - mask.remove(&g, w0).expect("G is a point");
        let (half_w0, w0_n) = (w0.div_by_2(), masked(&N, w0));
        Self {
            half_w0_m: masked(&M, &half_w0),
            shares: Mutex::new(Shares {
                unused: Vec::new(),
                next_batch: 1,
            }),
            w0_n,
            verifier: OnceLock::new(),
        }
    }

    /// An `x` of 41 bits, which is enough that no two tries on an account have the same, and its share.
    pub fn share(&self) -> (Scalar, Share) {
        let mut shares = self.shares.lock().unwrap_or_else(PoisonError::into_inner);
        if shares.unused.is_empty() {
            let first = rand::random::<u64>() >> 24;
            let half = times(&first.into(), &G) + self.half_w0_m;
            let halves: Vec<_> = successors(Some(half), |half| Some(half + G))
                .take(shares.next_batch)
                .collect();
            let encoded = RistrettoPoint::double_and_compress_batch(&halves);
            shares.unused.extend(
                (first..)
                    .zip(encoded)
                    .map(|(half_x, share)| (2 * half_x, Share(share.0))),
            );
            shares.next_batch = MOST_SHARES.min(4 * shares.next_batch);
        }
        let (x, share) = shares.unused.pop().expect("no batch is empty");
        (x.into(), share)
    }

    pub fn z_and_v(
        &self,
        box_share: &Share,
        x: &Scalar,
        w1: &Scalar,
    ) -> Result<Zeroizing<[[u8; 32]; 2]>, BadPoint> {
        let theirs = CompressedRistretto(box_share.0).decompress();
        let unmasked = theirs.filter(|_| box_share.0 != [0; 32]).ok_or(BadPoint)? - self.w0_n;
        Ok(encode_doubles(
            [x, w1]
                .map(|scalar| times(&scalar.div_by_2(), &unmasked))
                .into(),
        ))
    }
}

/// Its time grows with the length of the scalar.
fn times(scalar: &Scalar, point: &RistrettoPoint) -> RistrettoPoint {
    RistrettoPoint::vartime_double_scalar_mul_basepoint(scalar, point, &Scalar::ZERO)
}
