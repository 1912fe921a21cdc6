use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;

use super::*;

const SEEN: usize = 4 * STACK;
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
    let Some(vectors) = Vectors::new() else {
        return eprintln!("skipped: this processor lacks the instructions");
    };
    let y = Scalar::from_bytes_mod_order_wide(&[7; 64]);
    for calls in [1, 4, 9] {
        let points = vec![[9; 32]; calls];
        let stack = left_by(&|| drop(black_box(vectors.x25519(y.as_bytes(), &points))));
        let is_left = |byte: &u8| ![0, PAINT].contains(byte);
        // The callers' small frames hold addresses and lengths. One field element would be 280 bytes more.
        let left = stack.iter().copied().filter(is_left).count();
        assert!(left < 280, "{left} bytes are left of {calls} calls");
        assert!(!stack.windows(8).any(|it| it == &y.as_bytes()[8..16]));
    }
}
