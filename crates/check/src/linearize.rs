//! Decides exactly whether an account's history is linearizable, in time linear in its length.
//!
//! An account takes at most eleven steps, in a fixed order: its enrollment and ten wrong guesses. Every other
//! call only looks. So the history is linearizable if and only if each step can be given a call and a moment
//! within that call, in order, such that every answer overlaps the stage that it claims. All the answers
//! together put one window on each step. What is left to search is which of at most ten `wrong` verdicts takes
//! which step: at most 2^10 sets, and only one when the verdicts carry `guesses_left`.

use super::account::{Account, ByStage};
use super::entry::{Claim, Entry, FRESH, GUESSES, LOCKED, Op, Stage};
use super::findings::{Rule, Violation};
use crate::history::Got;

/// Needs an account that keeps the other rules, and the enrollments that fit its verdicts.
pub fn check<'a>(account: &Account<'a>, owners: &[&'a Entry]) -> Option<Violation> {
    let search = Search {
        account,
        first_to_show: account.first_to_show(),
        last_to_miss: account.last_to_miss(),
        verdicts: account
            .claims()
            .filter(|(call, _)| call.result == Got::Wrong)
            .collect(),
        in_doubt: account
            .calls
            .iter()
            .filter(|call| call.is_in_doubt(Op::Recover))
            .collect(),
    };
    // If nothing shows that the account was ever there, it is enough that no call took effect.
    search.first_to_show[FRESH]?;
    let mut stuck_at = FRESH;
    for owner in owners {
        stuck_at = stuck_at.max(search.first_stage_out_of_reach(owner)?);
    }
    Some(search.explain(stuck_at))
}

struct Search<'s, 'a> {
    account: &'s Account<'a>,
    first_to_show: ByStage<'a>,
    last_to_miss: ByStage<'a>,
    verdicts: Vec<(&'a Entry, Claim)>,
    in_doubt: Vec<&'a Entry>,
}

/// One way to have reached a stage.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Path {
    /// A bit for each verdict that has had its step.
    placed: u16,
    /// The moment of the last step. Earlier is never worse, as it leaves more room for the next.
    at: u64,
}

impl<'a> Search<'_, 'a> {
    /// `None` if the history is linearizable with this enrollment as the winner.
    fn first_stage_out_of_reach(&self, owner: &Entry) -> Option<Stage> {
        // Tries in doubt differ only in when they may start to count, so the earliest are the best to use.
        let wrong_in_doubt = self
            .in_doubt
            .iter()
            .filter(|call| call.password != owner.password);
        let spares: Vec<_> = wrong_in_doubt.copied().take(GUESSES).collect();
        let Some(at) = self.moment(FRESH, owner, 0) else {
            return Some(FRESH);
        };
        let mut paths = vec![Path { placed: 0, at }];
        for stage in FRESH + 1..=LOCKED {
            let all_placed = paths
                .iter()
                .any(|path| path.placed.count_ones() as usize == self.verdicts.len());
            if all_placed && self.first_to_show[stage].is_none() {
                return None;
            }
            paths = paths
                .iter()
                .flat_map(|&path| self.steps(path, stage, &spares))
                .collect();
            paths.sort_unstable();
            paths.dedup_by_key(|path| path.placed);
            if paths.is_empty() {
                return Some(stage);
            }
        }
        // No verdict can wait beyond the last stage, so every path that came this far has placed them all.
        None
    }

    /// Every way to take `path` on to `stage` that leaves no verdict behind.
    fn steps(&self, path: Path, stage: Stage, spares: &[&'a Entry]) -> impl Iterator<Item = Path> {
        let spares_used = stage - FRESH - 1 - path.placed.count_ones() as usize;
        let by_spare = spares.get(spares_used).map(|&call| (0, call));
        let by_verdict = self
            .waiting(path.placed)
            .filter(move |(_, _, claim)| claim.least <= stage);
        by_verdict
            .map(|(bit, call, _)| (bit, call))
            .chain(by_spare)
            .map(move |(bit, call)| (path.placed | bit, call))
            .filter(move |&(placed, _)| {
                self.waiting(placed).all(|(_, _, claim)| claim.most > stage)
            })
            .filter_map(move |(placed, call)| {
                Some(Path {
                    placed,
                    at: self.moment(stage, call, path.at)?,
                })
            })
    }

    fn waiting(&self, placed: u16) -> impl Iterator<Item = (u16, &'a Entry, Claim)> {
        let verdicts = self
            .verdicts
            .iter()
            .enumerate()
            .map(|(index, &(call, claim))| (1 << index, call, claim));
        verdicts.filter(move |(bit, _, _)| placed & bit == 0)
    }

    /// The earliest moment, from `after` on, at which `call` can take the account to `stage`.
    fn moment(&self, stage: Stage, call: &Entry, after: u64) -> Option<u64> {
        let at = after
            .max(call.start)
            .max(self.last_to_miss[stage].map_or(0, |missed| missed.start));
        let deadlines = [
            self.first_to_show[stage],
            call.is_answered().then_some(call),
        ];
        deadlines
            .into_iter()
            .flatten()
            .all(|call| at <= self.account.over(call))
            .then_some(at)
    }

    fn explain(&self, stage: Stage) -> Violation {
        let step = match stage {
            FRESH => "the enrollment".into(),
            _ => format!("wrong guess {}", stage - FRESH),
        };
        let what =
            format!("no order of the calls explains their answers: no call can be {step} in time");
        let window = [self.last_to_miss[stage], self.first_to_show[stage]]
            .into_iter()
            .flatten();
        let steps = self
            .verdicts
            .iter()
            .map(|&(call, _)| call)
            .chain(self.in_doubt.iter().copied());
        self.account
            .violation(Rule::Linearizable, what, window.chain(steps))
    }
}
