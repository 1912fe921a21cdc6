//! Accounts whose record may have been changed, erased or deleted. Their steps have no fixed order, so this searches
//! for one: every answer must be what the specification, [`State`], gives at some moment within its call.
//!
//! A proof or an enrollment holds for one version of the account. So a call in doubt may take effect long after
//! its client left, but not on a version that began after that. A deletion names no version, and may come at any time.

use std::collections::{BTreeSet, HashMap};

use super::account::Account;
use super::entry::{Entry, Fingerprint, GUESSES, Op};
use super::findings::{Rule, Violation};
use crate::history::Got;

/// Calls looked at, over all the orders tried. A history that needs more fails: it is never waved through.
const MOST_WORK: usize = 50_000_000;

pub fn may_have_changed(account: &Account) -> bool {
    let changes = |call: &Entry| {
        [Op::Change, Op::Erase, Op::Reset, Op::Delete]
            .into_iter()
            .any(|op| call.is_in_doubt(op))
            || (matches!(call.op, Op::Reset | Op::Delete) && call.result == Got::Locked)
            || call.heard_of_another_key()
    };
    account
        .calls
        .iter()
        .any(|call| matches!(call.result, Got::Changed | Got::Erased) || changes(call))
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Record {
    password: Option<Fingerprint>,
    key: Option<Fingerprint>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    record: Option<Record>,
    wrong: usize,
    ever_enrolled: bool,
}

impl State {
    /// The specification: what a call gets, and what it leaves. Nothing ever lowers the count.
    fn after(self, call: &Entry) -> (Got, Self) {
        let with = |record| Self {
            record,
            ever_enrolled: true,
            ..self
        };
        match (call.op, self.record) {
            _ if self.wrong == GUESSES => (Got::Locked, self),
            (Op::Delete, _) => (
                Got::Locked,
                Self {
                    record: None,
                    wrong: GUESSES,
                    ..self
                },
            ),
            (Op::Enroll, None) => (
                Got::Enrolled,
                with(Some(Record {
                    password: call.password,
                    key: call.key,
                })),
            ),
            (Op::Enroll, Some(_)) => (Got::Exists, self),
            (Op::Count, _) => (Got::Active, self),
            (_, None) => (Got::NoAccount, self),
            (Op::Status, _) => (Got::Active, self),
            (Op::Reset, Some(old)) if old.key != call.key => (Got::Invalid, self),
            (Op::Reset, Some(old)) => (
                Got::Changed,
                with(Some(Record {
                    password: call.new_password,
                    ..old
                })),
            ),
            (_, Some(old)) if old.password != call.password => (
                Got::Wrong,
                Self {
                    wrong: self.wrong + 1,
                    ..self
                },
            ),
            (Op::Recover, _) => (Got::Key, self),
            (Op::Change, Some(old)) => {
                let new = Record {
                    password: call.new_password.or(old.password),
                    key: call.key.or(old.key),
                };
                (Got::Changed, with(Some(new)))
            }
            (Op::Erase, _) => (Got::Erased, with(None)),
        }
    }

    fn explains(self, call: &Entry) -> bool {
        let (due, next) = self.after(call);
        let result = call.result == due || (call.result, due) == (Got::Exists, Got::Locked);
        let key = due != Got::Key || self.record.is_some_and(|record| record.key == call.key);
        let count = call.guesses_left.is_none_or(|left| match due {
            // `Op::Count` finds the moment at which it is exact.
            Got::Enrolled => usize::from(left) <= GUESSES - next.wrong,
            _ => usize::from(left) == GUESSES - next.wrong,
        });
        result && key && count
    }
}

/// A state, and the calls that have yet to take effect, by index and so in order of their start.
#[derive(Clone)]
struct Point {
    state: State,
    /// The latest start of a call that has taken effect. Nothing further can happen before then.
    now: u64,
    answered: Vec<usize>,
    in_doubt: Vec<usize>,
}

struct Search<'s, 'a> {
    account: &'s Account<'a>,
    /// Every password that a record may have had. All others are alike.
    chosen: BTreeSet<Fingerprint>,
}

pub fn check(account: &Account) -> Option<Violation> {
    let calls = &with_unseen_keys_alike(account)[..];
    let account = &Account { calls, ..*account };
    let those =
        |wanted: fn(&Entry) -> bool| (0..calls.len()).filter(|at| wanted(&calls[*at])).collect();
    let chooses = |call: &Entry| {
        if call.op == Op::Enroll {
            call.password
        } else {
            call.new_password
        }
    };
    let search = Search {
        account,
        chosen: calls.iter().filter_map(chooses).collect(),
    };
    let (answered, in_doubt) = (those(Entry::is_answered), those(is_loose));
    let start = Point {
        state: State::default(),
        now: 0,
        answered,
        in_doubt,
    };
    let mut furthest = start.answered.clone();
    let (mut stack, mut seen, mut work) = (vec![start], Seen::default(), 0);
    while let Some(mut point) = stack.pop() {
        search.take_lookers(&mut point);
        if point.answered.is_empty() {
            return None;
        }
        if point.answered.len() < furthest.len() {
            furthest.clone_from(&point.answered);
        }
        work += point.answered.len() + point.in_doubt.len();
        if work > MOST_WORK {
            return Some(account.violation(
                Rule::Linearizable,
                "its changes are too tangled to decide",
                [],
            ));
        }
        if !search.has_overspent(&point) && seen.is_news(&point) {
            stack.extend(search.steps(&point));
        }
    }
    let what = "no order of the calls explains their answers: the best stops before these";
    Some(account.violation(
        Rule::Linearizable,
        what,
        furthest.iter().map(|at| &calls[*at]),
    ))
}

/// No answer tells apart the keys that never came back and that no reset shows, so one of them can stand for all.
fn with_unseen_keys_alike(account: &Account) -> Vec<Entry> {
    let shown = account
        .calls
        .iter()
        .filter(|call| call.result == Got::Key || call.op == Op::Reset);
    let seen: BTreeSet<_> = shown.filter_map(|call| call.key).collect();
    let mut stand_in = None;
    let mut alike = |key| {
        if seen.contains(&key) {
            key
        } else {
            *stand_in.get_or_insert(key)
        }
    };
    account
        .calls
        .iter()
        .map(|call| Entry {
            key: call.key.map(&mut alike),
            ..*call
        })
        .collect()
}

/// For each state and set of answered calls left, the moments and the calls in doubt that it was reached with.
#[derive(Default)]
struct Seen(HashMap<(State, Vec<usize>), Vec<Leeway>>);

struct Leeway {
    now: u64,
    in_doubt: Vec<usize>,
}

impl Seen {
    /// A call in doubt need never take effect, so coming later or with fewer of them left opens no new way.
    fn is_news(&mut self, point: &Point) -> bool {
        let earlier = self
            .0
            .entry((point.state, point.answered.clone()))
            .or_default();
        let covers = |had: &Leeway| {
            had.now <= point.now
                && point
                    .in_doubt
                    .iter()
                    .all(|call| had.in_doubt.binary_search(call).is_ok())
        };
        let news = !earlier.iter().any(covers);
        earlier.extend(news.then(|| Leeway {
            now: point.now,
            in_doubt: point.in_doubt.clone(),
        }));
        news
    }
}

/// Whether it may take effect unseen. An enrollment or a reset may find on its retry that its account is locked.
fn is_loose(call: &Entry) -> bool {
    call.is_in_doubt(call.op)
        || (matches!(call.op, Op::Enroll | Op::Reset) && call.result == Got::Locked && !call.forged)
}

impl Search<'_, '_> {
    /// Those of `calls` that may come next, since no answered call that is left was over before they began.
    fn due<'c>(
        &'c self,
        point: &Point,
        calls: &'c [usize],
    ) -> impl Iterator<Item = (usize, &'c Entry)> + use<'c> {
        let all = self.account.calls;
        let limit = point
            .answered
            .iter()
            .map(|at| self.account.over(&all[*at]))
            .min()
            .unwrap_or(0);
        calls
            .iter()
            .map(move |at| &all[*at])
            .enumerate()
            .take_while(move |(_, call)| call.start <= limit)
    }

    /// Whether some answer that is left shows more guesses than there are. None ever comes back.
    fn has_overspent(&self, point: &Point) -> bool {
        let mut shown = point
            .answered
            .iter()
            .filter_map(|at| self.account.calls[*at].guesses_left);
        shown.any(|left| usize::from(left) > GUESSES - point.state.wrong)
    }

    /// Up to this moment, putting off the next version ends no call in doubt that it would not end anyway.
    fn horizon(&self, point: &Point) -> u64 {
        let all = self.account.calls;
        let first_write = |calls: &[usize]| {
            calls
                .iter()
                .map(|at| &all[*at])
                .find(|call| call.may_write())
        };
        let writes = [first_write(&point.answered), first_write(&point.in_doubt)];
        let soonest = writes
            .into_iter()
            .flatten()
            .map(|call| call.start.max(point.now))
            .min();
        let ends = point.in_doubt.iter().map(|at| self.account.over(&all[*at]));
        ends.filter(|end| soonest.is_some_and(|soonest| soonest <= *end))
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Within the horizon, a call that only looks loses nothing by going as early as it can.
    fn take_lookers(&self, point: &mut Point) {
        let horizon = self.horizon(point);
        let is_locked = point.state.wrong == GUESSES;
        let looks = |call: &Entry| {
            !matches!(
                call.result,
                Got::Enrolled | Got::Wrong | Got::Changed | Got::Erased
            ) && (call.op != Op::Delete || is_locked)
        };
        loop {
            let fits = |(_, call): &(usize, &Entry)| {
                looks(call) && call.start <= horizon && point.state.explains(call)
            };
            let Some((place, call)) = self.due(point, &point.answered).find(fits) else {
                return;
            };
            point.now = point.now.max(call.start);
            point.answered.remove(place);
        }
    }

    /// Answered steps come last, so that they are tried first.
    fn steps(&self, point: &Point) -> Vec<Point> {
        let in_doubt = self.worth_trying(point).into_iter().map(|(place, call)| {
            let mut next = point.clone();
            next.in_doubt.remove(place);
            self.take_effect(next, call)
        });
        let explained = self
            .due(point, &point.answered)
            .filter(|(_, call)| point.state.explains(call));
        let answered = explained.map(|(place, call)| {
            let mut next = point.clone();
            next.answered.remove(place);
            self.take_effect(next, call)
        });
        in_doubt.chain(answered).collect()
    }

    /// The calls in doubt that would do something now. Of two that do the same, one that neither starts nor
    /// ends later is the one to spend.
    fn worth_trying<'c>(&'c self, point: &'c Point) -> Vec<(usize, &'c Entry)> {
        let acts = |(_, call): &(usize, &Entry)| point.state.after(call).1 != point.state;
        let mut calls: Vec<_> = self.due(point, &point.in_doubt).filter(acts).collect();
        calls.sort_by_key(|(_, call)| (call.start.max(point.now), call.end));
        let mut first_ends = HashMap::new();
        calls.retain(|(_, call)| {
            let may_be_right = call
                .password
                .filter(|password| self.chosen.contains(password));
            let is_no_guess = may_be_right.is_some() || matches!(call.op, Op::Reset | Op::Delete);
            let kind = is_no_guess.then_some((call.op, may_be_right, call.new_password, call.key));
            let ends_first = first_ends.get(&kind).is_none_or(|end| call.end < *end);
            first_ends.extend(ends_first.then_some((kind, call.end)));
            ends_first
        });
        calls
    }

    /// The first enrollment ends no call in doubt, as on an account that never changes.
    fn take_effect(&self, mut point: Point, call: &Entry) -> Point {
        let (got, state) = point.state.after(call);
        let now = point.now.max(call.start);
        if point.state.ever_enrolled && matches!(got, Got::Enrolled | Got::Changed | Got::Erased) {
            let lives = |call: &Entry| call.op == Op::Delete || now <= self.account.over(call);
            point.in_doubt.retain(|at| lives(&self.account.calls[*at]));
        }
        Point {
            state,
            now,
            ..point
        }
    }
}
