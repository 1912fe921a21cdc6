//! What the solver is asked.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use super::super::vector::{CUT, FACTORS, LEAST_LOW, PRODUCTS, V, VALUES, halves, value};
use super::super::words::Words;
use super::{Bound, Fe, Negatable, Negated, Product, Sum, Tight};

const P: &str = "57896044618658097711785492504343953926634992332820282019728792003956564819949";

/// Whole numbers, which equal the processor's for as long as nothing overflows. Each lemma claims that too.
const INTEGERS: &str = "(define-sort Cell () Int)
(define-fun constant ((n Int)) Cell n)
(define-fun at-most ((a Cell) (b Cell)) Bool (<= 0 a b))
(define-fun add ((a Cell) (b Cell)) Cell (+ a b))
(define-fun sub ((a Cell) (b Cell)) Cell (- a b))
(define-fun times ((a Cell) (b Cell)) Cell (* a b))
(define-fun quotient ((a Cell) (b Cell)) Cell (div a b))
(define-fun remainder ((a Cell) (b Cell)) Cell (- a (* b (div a b))))
(declare-fun low (Cell Cell) Cell)
(declare-fun high (Cell Cell) Cell)";

/// For code that shifts bits out on purpose.
const BITS: &str = "(define-sort Cell () (_ BitVec 64))
(define-fun constant ((n Int)) Cell ((_ int2bv 64) n))
(define-fun at-most ((a Cell) (b Cell)) Bool (bvule a b))
(define-fun add ((a Cell) (b Cell)) Cell (bvadd a b))
(define-fun times ((a Cell) (b Cell)) Cell (bvmul a b))
(define-fun quotient ((a Cell) (b Cell)) Cell (bvudiv a b))
(define-fun remainder ((a Cell) (b Cell)) Cell (bvurem a b))";

#[derive(Clone, Copy)]
struct UpTo<const MAX: u64>;

impl<const MAX: u64> Bound for UpTo<MAX> {
    const MAX: u64 = MAX;
}

pub fn print() {
    arithmetic("product", |given| {
        let (a, b) = (given.any::<Tight>(), given.any::<Tight>());
        (a * b, product(a, &b.0))
    });
    arithmetic("square", |given| {
        let a = given.any::<Tight>();
        (a.square(), product(a, &a.0))
    });
    // The solver does not see into these products, so one multiplier stands for all.
    arithmetic("product with a small number", |given| {
        let a = given.any::<Tight>();
        let n = V::splat(a.cpu(), u32::MAX.into());
        (a.times(u32::MAX), product(a, &[n]))
    });
    // Every bound is within this one, and the code is the same for all.
    arithmetic("carry", |given| {
        let a = given.any::<UpTo<{ u64::MAX }>>();
        (a.carry(), number(a))
    });
    negation::<Tight>("negation of a tight element");
    negation::<Product>("negation of a product");
    sum::<Sum<Product, Product>, Sum<Product, Negated<Product>>>("a sum of products");
    sum::<UpTo<{ 1 << 63 }>, UpTo<{ u64::MAX >> 1 }>>("the largest sum that compiles");

    let mut given = Given::default();
    let a = given.any::<Tight>();
    let (before, after) = (wide(&a.0, 51), wide(&a.words().0, 64));
    let p = format!("(_ bv{P} 320)");
    let claims = vec![
        format!("(bvult {after} {p})"),
        format!("(or (= {before} {after}) (= {before} (bvadd {after} {p})))"),
    ];
    given.claim("final reduction", BITS, claims);

    let words = Words([(); 4].map(|()| value(None)));
    let a = Fe::from_words(&words);
    let low = format!(
        "((_ zero_extend 65) ((_ extract 254 0) {}))",
        wide(&words.0, 64)
    );
    let claims = vec![within(a), format!("(= {low} {})", wide(&a.0, 51))];
    Given::default().claim("cutting into limbs", BITS, claims);
}

fn negation<B: Negatable>(name: &str) {
    arithmetic(name, |given| {
        let a = given.any::<B>();
        (-a, format!("(- {})", number(a)))
    });
}

fn sum<A: Bound, B: Bound>(name: &str) {
    arithmetic(name, |given| {
        let (a, b) = (given.any::<A>(), given.any::<B>());
        (a + b, format!("(+ {} {})", number(a), number(b)))
    });
}

/// `run` gives the code's result, and the number that it should equal modulo p.
fn arithmetic<B: Bound>(name: &str, run: impl FnOnce(&mut Given) -> (Fe<B>, String)) {
    let mut given = Given::default();
    let (result, expected) = run(&mut given);
    let is_right = format!("(= 0 (mod (- {} {expected}) {P}))", number(result));
    given.claim(name, INTEGERS, vec![within(result), is_right]);
}

/// A lemma's premises.
#[derive(Default)]
struct Given(Vec<String>);

impl Given {
    fn any<B: Bound>(&mut self) -> Fe<B> {
        let element = Fe([(); 5].map(|()| value(None)), PhantomData);
        self.0.push(within(element));
        element
    }

    fn claim(self, name: &str, theory: &str, mut claims: Vec<String>) {
        let fits = |cell: &str, most: u64| format!("(at-most {cell} (constant {most}))");
        let mut facts = vec![theory.to_owned()];
        let mut no_overflow = Vec::new();
        for (n, definition) in VALUES.take().into_iter().enumerate() {
            facts.push(match definition {
                Some(definition) => format!("(define-fun v{n} () Cell {definition})"),
                None => format!("(declare-const v{n} Cell)"),
            });
            no_overflow.push(fits(&format!("v{n}"), u64::MAX));
        }
        no_overflow.extend(
            FACTORS
                .take()
                .iter()
                .map(|(it, most)| fits(&it.to_string(), *most)),
        );
        claims.push(format!("(and {})", no_overflow.join(" ")));
        let halves = BTreeSet::from_iter(PRODUCTS.take())
            .into_iter()
            .flat_map(|of| {
                let (below, most) = (-LEAST_LOW, (1u64 << CUT) - 1);
                [
                    format!("(<= (- {below}) (low {of}) {most})"),
                    fits(&format!("(high {of})"), (1 << 52) - 1),
                ]
            });
        facts.extend(halves.chain(self.0).map(|it| format!("(assert {it})")));

        let facts = facts.join("\n");
        let ask = |answer: &str, question: &str| {
            println!("(reset)\n{facts}\n(assert {question})");
            println!("(echo \"{answer} expected: {name}, cut at bit {CUT}\")\n(check-sat)");
        };
        // Premises that contradicted each other would prove anything.
        ask("sat", "true");
        for claim in claims {
            ask("unsat", &format!("(not {claim})"));
        }
    }
}

fn within<B: Bound>(a: Fe<B>) -> String {
    let limbs =
        a.0.map(|limb| format!("(at-most {limb} (constant {}))", B::MAX));
    format!("(and {})", limbs.join(" "))
}

/// The term times 2^(51·limb).
fn weighted(limb: usize, term: &str) -> String {
    format!("(* 1{} {term})", format!(" {}", 1u64 << 51).repeat(limb))
}

fn number<B>(a: Fe<B>) -> String {
    let terms = (0..5).map(|i| weighted(i, &a.0[i].to_string()));
    format!("(+ {})", terms.collect::<String>())
}

/// By the definition, with no reduction.
fn product(a: Fe, b: &[V]) -> String {
    let terms = (0..5 * b.len()).map(|n| (n % 5, n / 5)).map(|(i, j)| {
        let [low, high] = halves(a.0[i], b[j]);
        weighted(i + j, &format!("(+ {low} (* {} {high}))", 1u64 << CUT))
    });
    format!("(+ {})", terms.collect::<String>())
}

/// The sum of digits that are `bits` apart, in 320 bits, where it cannot overflow.
fn wide(digits: &[V], bits: usize) -> String {
    let terms = digits.iter().enumerate().map(|(i, digit)| {
        format!(
            "(bvshl ((_ zero_extend 256) {digit}) (_ bv{} 320))",
            i * bits
        )
    });
    format!("(bvadd {})", terms.collect::<Vec<_>>().join(" "))
}
