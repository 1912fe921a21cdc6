//! What the vector code leaves on the stack. Unit tests cannot show it, since theirs has a hook in each instruction.

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;

use curve25519_dalek::Scalar;
use hushvault_curves::unchecked_vectors;
use hushvault_protocol::arithmetic::{Arithmetic, Terms};
use hushvault_protocol::exchange::{M, N};

/// Four times the most that the code clears.
const SEEN: usize = 384 << 10;
const PAINT: u8 = 0xa5;

#[inline(never)]
fn paint() {
    black_box(&mut [PAINT; SEEN + 4096]);
}

/// Runs the work deep enough that reading the stack afterwards overwrites nothing of it.
#[inline(never)]
fn deeper(work: &dyn Fn()) {
    let mut gap = [PAINT; 4096];
    black_box(&mut gap);
    work();
    black_box(&mut gap);
}

/// What the work leaves on this thread's stack, deepest first.
#[inline(never)]
fn left_by(work: &dyn Fn()) -> Vec<u8> {
    let (memory, mut stack) = (File::open("/proc/self/mem").unwrap(), vec![0; SEEN]);
    let bottom = (&raw const memory).addr() - SEEN;
    paint();
    deeper(work);
    memory.read_exact_at(&mut stack, bottom as u64).unwrap();
    stack
}

#[test]
fn no_operation_leaves_its_secrets_on_the_stack() {
    unchecked_vectors().for_each(|(_, vectors)| leaves_nothing(&*vectors));
}

fn leaves_nothing(vectors: &dyn Arithmetic) {
    let y = Scalar::from_bytes_mod_order_wide(&[7; 64]);
    let terms = Terms {
        y,
        before: y,
        after: y,
        offset: y,
        x: M.encoding,
        l: N.encoding,
    };
    for calls in [1, 2, 4, 5, 9, 33] {
        let (points, scalars) = (vec![[9; 32]; calls], vec![[y, y]; calls]);
        let terms = vec![terms.clone(); calls];
        let operations: [&dyn Fn(); 3] = [
            &|| drop(black_box(vectors.x25519(y.as_bytes(), &points))),
            &|| drop(black_box(vectors.shares(&scalars))),
            &|| drop(black_box(vectors.z_and_v(&terms))),
        ];
        for operation in operations {
            let stack = left_by(operation);
            let is_left = |byte: &u8| ![0, PAINT].contains(byte);
            // The callers' small frames hold addresses and lengths. One field element would be 280 bytes more.
            let left = stack.iter().copied().filter(is_left).count();
            assert!(left < 280, "{left} bytes are left of {calls} calls");
            assert!(!stack.windows(8).any(|it| it == &y.as_bytes()[8..16]));
        }
    }
}
