//! [`Arithmetic`] on vectors. It is compiled twice: within `ifma` and within `avx2`. Read from `vector` upwards:
//! `words`, `field`, then `ladder` or `point`, `table`, `encoding` and `lone`.
//!
//! No branch and no address depends on a secret. Secrets live only on the stack, which [`wiped`] clears, and in the results.

mod encoding;
mod field;
mod ladder;
mod lone;
#[cfg(feature = "load-tests")]
pub mod phones;
mod point;
mod table;
#[cfg(all(test, target_os = "linux"))]
mod tests;
pub(super) mod vector;
mod words;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::scalar::{Scalar, clamp_integer};
use hushvault_protocol::arithmetic::{Arithmetic, Bytes, Secrets};
use hushvault_protocol::signature::Signer;

use self::encoding::{decode_edwards, encode_edwards};
use self::table::{Table, sums, table};
use self::vector::{CELLS, Cpu, detect};
use self::words::Words;

/// More than any operation uses of the stack, which a test checks.
const STACK: usize = 64 << 10;
/// Tables kept for issuers, at 160 kB each. Only a charter names issuers, eight at most, so no caller can push one out.
const SIGNERS: usize = 64;

pub struct Vectors {
    cpu: Cpu,
    g: Table,
    /// The multiples of each key's negative, newest first.
    signers: Mutex<VecDeque<(Bytes, Arc<Table>)>>,
}

impl Vectors {
    pub fn new() -> Option<Self> {
        let cpu = detect()?;
        let g = decode_edwards(
            cpu,
            &Words::new(cpu, &[ED25519_BASEPOINT_COMPRESSED.0; CELLS]),
        );
        Some(Self {
            cpu,
            g: table(cpu, &g),
            signers: Mutex::default(),
        })
    }

    fn table_of(&self, signer: &Signer) -> Arc<Table> {
        let (cpu, key) = (self.cpu, signer.key().to_bytes());
        let mut signers = self.signers.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, table)) = signers.iter().find(|(known, _)| *known == key) {
            return table.clone();
        }
        let negative = (-signer.key().to_edwards()).compress().0;
        let negative = decode_edwards(cpu, &Words::new(cpu, &[negative; CELLS]));
        let table = Arc::new(table(cpu, &negative));
        signers.push_front((key, table.clone()));
        signers.truncate(SIGNERS);
        table
    }
}

impl Arithmetic for Vectors {
    fn x25519(&self, key: &Bytes, points: &[Bytes]) -> Secrets<Option<Bytes>> {
        Secrets::new(wiped(points, |points| {
            ladder::x25519(self.cpu, &clamp_integer(*key), points)
        }))
    }

    fn commitments(&self, signer: &Signer, scalars: &[[Scalar; 2]]) -> Vec<Bytes> {
        let negative = self.table_of(signer);
        in_groups(scalars, |scalars| {
            encode_edwards(self.cpu, &sums(self.cpu, [&self.g, &negative], scalars))
        })
    }
}

/// [`in_groups`], and then clears the stack that it used. The compiler spills secrets where no variable names them.
fn wiped<const N: usize, T, R>(calls: &[T], group: impl Fn(&[T]) -> [R; N]) -> Vec<R> {
    let results = in_groups(calls, group);
    zeroize::zeroize_stack::<STACK>();
    results
}

/// Gives `group` 1 to `N` calls at a time. Were this inlined, its frame would lie above what is cleared.
#[inline(never)]
fn in_groups<const N: usize, T, R>(calls: &[T], group: impl Fn(&[T]) -> [R; N]) -> Vec<R> {
    let mut results = Vec::with_capacity(calls.len());
    for calls in calls.chunks(N) {
        results.extend(group(calls).into_iter().take(calls.len()));
    }
    results
}
