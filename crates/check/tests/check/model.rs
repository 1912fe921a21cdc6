//! The sequential specification, a maker of histories that keep it, and a brute-force checker.
//! None of it shares an idea with the real checker beyond the definition of linearizability.

use std::collections::HashSet;

use hushvault_check::history::{Call, Got, Line};
use rand::RngExt;
use rand::rngs::StdRng;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Spec {
    /// The password and the key.
    record: Option<(String, String)>,
    wrong: u8,
    /// How many enrollments, changes and erasures there have been.
    version: u32,
}

impl Spec {
    /// Serves the request in `line`, and writes the answer into it.
    pub fn serve(&mut self, line: &mut Line) {
        let left = 10 - self.wrong;
        let (result, guesses_left) = match (&mut *line, &self.record) {
            (Line::Delete(_), _) => {
                (self.record, self.wrong) = (Some(Default::default()), 10);
                (Got::Locked, None)
            }
            (Line::Enroll(call), None) => {
                self.record = call.password.clone().zip(call.key.clone());
                self.version += 1;
                (Got::Enrolled, None)
            }
            (Line::Enroll(_), Some(_)) => (Got::Exists, None),
            (_, None) => (Got::NoAccount, None),
            _ if left == 0 => (Got::Locked, None),
            (Line::Recover(call), Some((password, key)))
                if call.password.as_ref() == Some(password) =>
            {
                call.key = Some(key.clone());
                (Got::Key, Some(left))
            }
            (Line::Change(call), Some((password, key)))
                if call.password.as_ref() == Some(password) =>
            {
                let password = call.new_password.as_ref().unwrap_or(password).clone();
                self.record = Some((password, call.key.as_ref().unwrap_or(key).clone()));
                self.version += 1;
                (Got::Changed, None)
            }
            (Line::Erase(call), Some((password, _)))
                if call.password.as_ref() == Some(password) =>
            {
                self.record = None;
                self.version += 1;
                (Got::Erased, None)
            }
            (Line::Reset(call), Some((_, key))) if call.key.as_ref() == Some(key) => {
                self.record = call.new_password.clone().zip(call.key.clone());
                self.version += 1;
                (Got::Changed, None)
            }
            (Line::Reset(_), _) => (Got::Invalid, None),
            (Line::Recover(_) | Line::Change(_) | Line::Erase(_), _) => {
                self.wrong += 1;
                (Got::Wrong, Some(left - 1))
            }
            _ => (Got::Active, Some(left)),
        };
        let call = call_mut(line);
        (call.result, call.guesses_left) = (result, guesses_left);
    }

    /// Whether this version, unlike that of `earlier`, is one that a client must have heard of to act on it.
    fn supersedes(&self, earlier: &Self) -> bool {
        self.version > earlier.version.max(1)
    }

    /// The state after `line` takes effect now, if that fits its answer.
    pub fn after(&self, line: &Line) -> Option<Self> {
        let (mut next, mut served) = (self.clone(), line.clone());
        answer_with(&mut served, Got::Unknown);
        next.serve(&mut served);
        let (got, due) = (call(line), call(&served));
        let same_result = got.result == due.result
            || (got.result, due.result, self.wrong) == (Got::Locked, Got::Exists, 10);
        let same_count = got.guesses_left.is_none() || got.guesses_left == due.guesses_left;
        (got.result == Got::Unknown || (same_result && same_count && got.key == due.key))
            .then_some(next)
    }
}

pub fn call(line: &Line) -> &Call {
    let (Line::Enroll(call)
    | Line::Recover(call)
    | Line::Status(call)
    | Line::Change(call)
    | Line::Erase(call)
    | Line::Reset(call)
    | Line::Delete(call)) = line
    else {
        panic!("not a call")
    };
    call
}

pub fn call_mut(line: &mut Line) -> &mut Call {
    let (Line::Enroll(call)
    | Line::Recover(call)
    | Line::Status(call)
    | Line::Change(call)
    | Line::Erase(call)
    | Line::Reset(call)
    | Line::Delete(call)) = line
    else {
        panic!("not a call")
    };
    call
}

/// Replaces the answer with a bare result.
pub fn answer_with(line: &mut Line, result: Got) {
    if let Line::Recover(call) = line {
        call.key = None;
    }
    let call = call_mut(line);
    (call.result, call.guesses_left) = (result, None);
}

/// What kind of history to make. Calls take effect 10 µs apart.
#[derive(Clone, Copy)]
pub struct Shape {
    pub calls: u64,
    /// How far a call may reach before and after its effect.
    pub spread: u64,
    /// How far a recording clock may be ahead.
    pub slack: u64,
    /// The chances that a try is a guess at random, that an answer is lost, and that it lacks `guesses_left`.
    pub guess: f64,
    pub lost: f64,
    pub bare: f64,
    /// The chance that a try is a change or an erasure.
    pub changes: f64,
    /// The chance that a call is a reset or, less often, a deletion.
    pub resets: f64,
}

/// A linearizable history of one account, in the order in which its calls took effect.
pub fn history(rng: &mut StdRng, account: &str, shape: Shape) -> Vec<Line> {
    let (mut spec, mut version_began) = (Spec::default(), 0);
    let make = |index| {
        let at = shape.spread + 10 * index + rng.random_range(0..=shape.slack);
        let mut line = request(rng, &spec, shape);
        let (lost, before) = (rng.random_bool(shape.lost), spec.clone());
        if !lost || rng.random() {
            spec.serve(&mut line);
        } else if rng.random() {
            answer_with(&mut line, Got::Refused);
        }
        if lost && call(&line).result != Got::Refused {
            answer_with(&mut line, Got::Unknown);
        } else if call(&line).result == Got::Exists && spec.wrong == 10 && rng.random() {
            answer_with(&mut line, Got::Locked);
        }
        let call = call_mut(&mut line);
        call.account = account.into();
        call.guesses_left = call.guesses_left.filter(|_| !rng.random_bool(shape.bare));
        call.start_us = at - rng.random_range(0..=shape.spread);
        // A client may give up before its call takes effect.
        call.end_us = if lost { call.start_us } else { at } + rng.random_range(0..=shape.spread);
        call.end_us = call.end_us.max(version_began);
        if spec.supersedes(&before) {
            version_began = shape.spread + 10 * index;
        }
        line
    };
    (0..shape.calls).map(make).collect()
}

fn request(rng: &mut StdRng, spec: &Spec, shape: Shape) -> Line {
    // Few passwords and keys, so that rival enrollments and guesses often share them.
    let mut password = Some(format!("plum-{}", rng.random_range(0..4)));
    if rng.random_bool(if spec.record.is_none() { 0.7 } else { 0.05 }) {
        let key = Some(format!("{:064x}", rng.random_range(0..3)));
        return Line::Enroll(Call {
            password,
            key,
            ..Call::default()
        });
    }
    if shape.resets > 0.0 && rng.random_bool(shape.resets) {
        return reset_or_deletion(rng, spec);
    }
    if rng.random_bool(0.1) {
        return Line::Status(Call::default());
    }
    if let Some((right, _)) = spec
        .record
        .as_ref()
        .filter(|_| !rng.random_bool(shape.guess))
    {
        password = Some(right.clone());
    }
    let call = Call {
        password,
        ..Call::default()
    };
    if shape.changes > 0.0 && rng.random_bool(shape.changes) {
        change(rng, call)
    } else {
        Line::Recover(call)
    }
}

fn reset_or_deletion(rng: &mut StdRng, spec: &Spec) -> Line {
    if rng.random_bool(0.2) {
        return Line::Delete(Call::default());
    }
    let held = spec
        .record
        .as_ref()
        .map(|(_, key)| key.clone())
        .filter(|_| rng.random_bool(0.8));
    let key = Some(held.unwrap_or_else(|| format!("{:064x}", rng.random_range(0..6))));
    Line::Reset(Call {
        key,
        new_password: Some(format!("plum-{}", rng.random_range(0..4))),
        ..Call::default()
    })
}

fn change(rng: &mut StdRng, call: Call) -> Line {
    let new_password = Some(format!("plum-{}", rng.random_range(0..4)));
    let key = Some(format!("{:064x}", rng.random_range(0..6)));
    match rng.random_range(0..4) {
        0 => Line::Erase(call),
        1 => Line::Change(Call {
            new_password,
            ..call
        }),
        2 => Line::Change(Call { key, ..call }),
        _ => Line::Change(Call {
            new_password,
            key,
            ..call
        }),
    }
}

/// Tries every order of up to 32 calls that real time allows, each call at its earliest moment. No call but a deletion
/// acts on a version that began after its client had left.
pub fn linearizable(lines: &[Line], slack: u64) -> bool {
    // An enrollment or a reset that found the account locked may have taken effect, in an attempt whose answer was lost.
    let overtaken = |line: &&Line| matches!(line, Line::Enroll(call) | Line::Reset(call) if call.result == Got::Locked);
    let mut attempts: Vec<_> = lines.iter().filter(overtaken).cloned().collect();
    attempts
        .iter_mut()
        .for_each(|line| answer_with(line, Got::Unknown));
    let lines: Vec<_> = lines
        .iter()
        .chain(&attempts)
        .filter(|line| call(line).result != Got::Refused)
        .collect();
    let mut seen = HashSet::new();
    let mut open = vec![(0u64, Spec::default(), 0, 0)];
    while let Some((done, spec, now, version_began)) = open.pop() {
        let waiting = || {
            lines
                .iter()
                .enumerate()
                .filter(|(index, _)| done & 1 << index == 0)
        };
        let answered = waiting()
            .map(|(_, line)| call(line))
            .filter(|call| call.result != Got::Unknown);
        let Some(deadline) = answered.map(|call| call.end_us + slack).min() else {
            return true;
        };
        for (index, line) in waiting().filter(|(_, line)| call(line).start_us <= deadline) {
            let now = call(line).start_us.max(now);
            let in_time =
                matches!(line, Line::Delete(_)) || version_began <= call(line).end_us + slack;
            let next = spec.after(line).filter(|_| in_time).map(|next| {
                let version_began = if next.supersedes(&spec) {
                    now
                } else {
                    version_began
                };
                (done | 1 << index, next, now, version_began)
            });
            open.extend(next.filter(|next| seen.insert(next.clone())));
        }
    }
    false
}
