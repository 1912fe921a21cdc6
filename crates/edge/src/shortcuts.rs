//! What lets one machine play many phones: public-key work that is done ahead of time, or cut short.
//!
//! A box gets calls that are as valid, and as different from each other, as any phone's. But a password with a
//! [`Shortcut`] is no longer safe from a false box. So only the feature `load-tests` has this, and no app may.

use std::cell::RefCell;
use std::iter::successors;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use curve25519_dalek::constants::{RISTRETTO_BASEPOINT_COMPRESSED, RISTRETTO_BASEPOINT_POINT as G};
use curve25519_dalek::{RistrettoPoint, Scalar};
use hushvault_curves::phones::{Call, Products, products};
use hushvault_protocol::arithmetic::Bytes;
use hushvault_protocol::exchange::{BadPoint, M, Mask, N, Share, Verifier};

use crate::envelope::{Capsule, Recipient};

/// A password that is used again and again makes this many shares at once, with one inversion.
const SHARES_AT_ONCE: usize = 16;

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
    minus_w0_n: Bytes,
    /// Those not yet used, each with its `x`.
    shares: Mutex<Vec<(u64, Share)>>,
    pub verifier: OnceLock<Verifier>,
}

impl Shortcut {
    pub fn new(w0: &Scalar) -> Self {
        let g = Share(RISTRETTO_BASEPOINT_COMPRESSED.0);
        let masked = |mask: &Mask, w0| G - mask.remove(&g, w0).expect("G is a point");
        let (half_w0, w0_n) = (w0.div_by_2(), masked(&N, w0));
        Self {
            half_w0_m: masked(&M, &half_w0),
            shares: Mutex::default(),
            minus_w0_n: (-w0_n).compress().0,
            verifier: OnceLock::new(),
        }
    }

    /// An `x` of 41 bits, which is enough that no two tries on an account have the same, and its share.
    pub fn share(&self) -> (Scalar, Share) {
        let mut shares = self.shares.lock().unwrap_or_else(PoisonError::into_inner);
        if shares.is_empty() {
            let first = rand::random::<u64>() >> 24;
            let half = RistrettoPoint::vartime_double_scalar_mul_basepoint(
                &Scalar::ONE,
                &self.half_w0_m,
                &first.into(),
            );
            let halves: Vec<_> = successors(Some(half), |half| Some(half + G))
                .take(SHARES_AT_ONCE)
                .collect();
            let encoded = RistrettoPoint::double_and_compress_batch(&halves);
            shares.extend(
                (first..)
                    .zip(encoded)
                    .map(|(half_x, share)| (2 * half_x, Share(share.0))),
            );
        }
        let (x, share) = shares.pop().expect("no batch is empty");
        (x.into(), share)
    }

    /// Asks for `Z` and `V`.
    pub fn order(&self, box_share: &Share, x: &Scalar, w1: &Scalar) -> Arc<Order> {
        let order = Arc::new(Order {
            call: Call {
                points: [box_share.0, self.minus_w0_n],
                scalars: [*x, *w1],
            },
            products: OnceLock::new(),
        });
        ORDERS.with_borrow_mut(|orders| orders.push(order.clone()));
        order
    }
}

thread_local! {
    /// Those that this thread's phones have placed since one was last collected.
    static ORDERS: RefCell<Vec<Arc<Order>>> = RefCell::default();
}

/// One phone's part of a batch of arithmetic.
pub(crate) struct Order {
    call: Call,
    products: OnceLock<Products>,
}

impl Order {
    pub fn is_for(&self, box_share: &Share) -> bool {
        self.call.points[0] == box_share.0
    }

    /// The first phone to come for its results computes those of the whole batch.
    pub fn collect(&self) -> Result<[Bytes; 2], BadPoint> {
        if self.products.get().is_none() {
            let orders = ORDERS.take();
            let calls = Vec::from_iter(orders.iter().map(|order| order.call));
            for (order, products) in orders.iter().zip(products(&calls)) {
                order.products.get_or_init(|| products);
            }
        }
        // It may have been placed on another thread.
        let products = self.products.get_or_init(|| products(&[self.call])[0]);
        let is_identity = self.is_for(&Share([0; 32]));
        products.filter(|_| !is_identity).ok_or(BadPoint)
    }
}
