//! Stands in for `src/vectors/vector.rs`. In place of running an instruction, it writes it down for the solver.
//! No arithmetic crosses cells, so one cell stands for all eight.

use std::cell::RefCell;
use std::fmt;

pub use super::multiplier::*;

thread_local! {
    /// Each value's definition, or `None` for an input.
    pub static VALUES: RefCell<Vec<Option<String>>> = const { RefCell::new(Vec::new()) };
    /// All that went into a multiplier, with the most that it takes.
    pub static FACTORS: RefCell<Vec<(V, u64)>> = const { RefCell::new(Vec::new()) };
    /// The unknown factors that were multiplied together.
    pub static PRODUCTS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cpu;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct V(pub Cpu, Value);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Value {
    Constant(u64),
    Numbered(usize),
}

#[derive(Clone, Copy)]
pub struct Mask;

macro_rules! kernel {
    ($function:item) => {
        $function
    };
}
pub(crate) use kernel;

impl fmt::Display for V {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.1 {
            Value::Constant(n) => write!(f, "(constant {n})"),
            Value::Numbered(n) => write!(f, "v{n}"),
        }
    }
}

pub fn value(definition: impl Into<Option<String>>) -> V {
    VALUES.with_borrow_mut(|values| {
        values.push(definition.into());
        V(Cpu, Value::Numbered(values.len() - 1))
    })
}

/// The low and high halves of a product. They are any numbers within their bounds that depend on the factors alone,
/// which includes the true ones and keeps the problem linear.
pub fn halves(a: V, b: V) -> [String; 2] {
    let factors = format!("{} {}", a.min(b), a.max(b));
    PRODUCTS.with_borrow_mut(|products| products.push(factors.clone()));
    ["low", "high"].map(|half| format!("({half} {factors})"))
}

impl V {
    pub fn splat(cpu: Cpu, n: u64) -> V {
        V(cpu, Value::Constant(n))
    }

    pub fn add(self, b: V) -> V {
        value(format!("(add {self} {b})"))
    }

    pub fn sub(self, b: V) -> V {
        value(format!("(sub {self} {b})"))
    }

    pub fn or(self, b: V) -> V {
        value(format!("(bvor {self} {b})"))
    }

    pub fn times(self, n: u8) -> V {
        value(format!("(times {self} (constant {n}))"))
    }

    pub fn shl(self, n: usize) -> V {
        value(format!("(times {self} (constant {}))", 1u128 << n))
    }

    pub fn shr(self, n: usize) -> V {
        value(format!("(quotient {self} (constant {}))", 1u64 << n))
    }

    pub fn low_bits(self, n: usize) -> V {
        value(format!("(remainder {self} (constant {}))", 1u64 << n))
    }

    pub fn add_small(self, b: V, c: V) -> V {
        FACTORS.with_borrow_mut(|factors| factors.extend([b, c].map(|it| (it, (1 << 26) - 1))));
        value(format!("(add {self} (times {b} {c}))"))
    }

    pub fn add_low(self, b: V, c: V) -> V {
        self.add_half(b, c, 0)
    }

    pub fn add_high(self, b: V, c: V) -> V {
        self.add_half(b, c, 1)
    }

    fn add_half(self, b: V, c: V, half: usize) -> V {
        FACTORS.with_borrow_mut(|factors| factors.extend([(b, MAX_FACTOR), (c, MAX_FACTOR)]));
        value(format!("(add {self} {})", halves(b, c)[half]))
    }
}

/// These move or compare whole limbs, which changes no bound. A lemma that reached one would stop the proof.
macro_rules! outside_the_proof {
    ($($type:ident::$name:ident($($argument:tt)*) -> $result:ty;)*) => {$(
        impl $type {
            pub fn $name($($argument)*) -> $result {
                panic!("the proof has no model of {}", stringify!($name))
            }
        }
    )*};
}

outside_the_proof! {
    V::new(_: Cpu, _: [u64; CELLS]) -> V;
    V::cells(self) -> [u64; CELLS];
    V::permute(self, _: V, _: V) -> V;
    V::is(self, _: u64) -> Mask;
    Mask::choose(self, _: V, _: V) -> V;
    Mask::or(self, _: Mask) -> Mask;
}
