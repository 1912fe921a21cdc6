//! Ranks the requests of one connection, and says what the fleet should hear of them.

use std::time::Duration;

use hushvault_protocol::token::Fingerprint;
use hushvault_protocol::wire::{Refusal, Response};

use super::recent::Name;
use super::{Rank, Recent, Sighting};
use crate::keys::AccountHash;

/// A person needs a token for a few tries.
const REPEATED_USES: u16 = 4;
const HOSTILE_USES: u16 = 8;
const BUSY_COMPARISONS: u16 = 3;
/// A phone makes one call on a connection. Each call is a strike, and one that no phone makes is this many.
const HOSTILE_STRIKES: u8 = 3;
/// After this an exchange loses its right to finish, or thousands could be saved up and finished at once.
const PROMPT_FINISH: Duration = Duration::from_secs(2);
const PROMPT_HOSTILE_FINISH: Duration = Duration::from_millis(200);

/// Who sent a request, as far as a valid token says.
#[derive(Clone, Copy)]
pub struct Caller {
    token: Name,
    account: Name,
}

impl Caller {
    pub fn new(token: Fingerprint, account: AccountHash) -> Self {
        Self {
            token: std::array::from_fn(|at| token.0[at]),
            account: std::array::from_fn(|at| account.0[at]),
        }
    }
}

#[derive(Default)]
pub struct Visit {
    strikes: u8,
    state: State,
    sightings: Vec<Sighting>,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Idle,
    Asking(Caller),
    Begun(Caller, Duration),
    Finishing(Caller),
}

impl Visit {
    /// Ranks a request that bears a token. `None` is the best: nothing speaks against it.
    pub fn ask(&mut self, now: Duration, recent: &Recent, caller: Caller) -> Option<Rank> {
        self.abandon();
        let uses = recent.uses(now, caller.token);
        let hostile = self.is_hostile();
        if hostile && uses < HOSTILE_USES {
            self.sightings.push(Sighting::HostileToken(caller.token));
        }
        self.state = State::Asking(caller);
        if hostile || uses >= HOSTILE_USES {
            self.strikes = HOSTILE_STRIKES;
            Some(Rank::Hostile)
        } else if self.strikes > 0 || uses >= REPEATED_USES {
            Some(Rank::Repeated)
        } else {
            // The owner of a flooded account has a fresh token, and so comes before those who flood it.
            (recent.comparisons(now, caller.account) >= BUSY_COMPARISONS).then_some(Rank::BusyAccount)
        }
    }

    /// Ranks a `finish`, `change` or `erase`. Refusing one would waste all that its exchange has cost.
    pub fn finish(&mut self, now: Duration) -> Option<Rank> {
        let State::Begun(caller, since) = self.state else { return None };
        self.state = State::Finishing(caller);
        let hostile = self.strikes >= HOSTILE_STRIKES;
        let (prompt, rank) =
            if hostile { (PROMPT_HOSTILE_FINISH, Rank::Hostile) } else { (PROMPT_FINISH, Rank::Repeated) };
        (now > since + prompt).then_some(rank)
    }

    /// Call with every response, those to requests that were never ranked included.
    pub fn answered(&mut self, now: Duration, response: &Response) {
        match (response, std::mem::take(&mut self.state)) {
            (Response::Share { .. }, State::Asking(caller)) => self.state = State::Begun(caller, now),
            (Response::Denied { .. } | Response::Invalid { .. }, state) => {
                self.strikes = HOSTILE_STRIKES;
                if let State::Asking(caller) | State::Begun(caller, _) | State::Finishing(caller) = state {
                    self.sightings.push(Sighting::HostileToken(caller.token));
                }
            }
            (Response::Refused { reason: Refusal::Overload, .. }, _) => {
                self.strikes = self.strikes.saturating_add(1)
            }
            // The fleet's own failings count against no token, or an outage would turn everyone hostile.
            (Response::Refused { .. } | Response::Unknown, _) => self.strikes = self.strikes.max(1),
            // Whoever moves accounts into the fleet enrolls many on one connection, but each with its own token.
            (Response::Enrolled, State::Asking(caller)) => {
                self.strikes = 0;
                self.served(caller, 1);
            }
            (_, State::Finishing(caller)) => {
                self.sightings.push(Sighting::Comparison(caller.account));
                self.served(caller, 1);
            }
            (_, State::Asking(caller)) => self.served(caller, 1),
            (_, State::Idle | State::Begun(..)) => {}
        }
    }

    /// Call when the connection ends. An unfinished exchange counts against its token, never its account.
    pub fn abandon(&mut self) {
        if let State::Begun(caller, _) = std::mem::take(&mut self.state) {
            self.served(caller, HOSTILE_STRIKES);
        }
    }

    /// Whether the connection has shown itself hostile, and has no exchange to finish.
    pub fn is_hostile(&self) -> bool {
        self.strikes >= HOSTILE_STRIKES && self.is_idle()
    }

    /// Whether no request with a good token, and no exchange, is under way.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle)
    }

    pub fn sightings(&mut self) -> impl ExactSizeIterator<Item = Sighting> {
        self.sightings.drain(..)
    }

    fn served(&mut self, caller: Caller, strikes: u8) {
        self.sightings.push(Sighting::Token(caller.token));
        self.strikes = self.strikes.saturating_add(strikes);
    }
}

#[cfg(test)]
mod tests {
    use hushvault_protocol::exchange::Share;

    use super::Rank::{BusyAccount, Hostile, Repeated};
    use super::*;

    const NOW: Duration = Duration::from_secs(1);
    const WRONG: Response = Response::Wrong { guesses_left: 1 };
    const SHARE: Response = Response::Share { share: Share([0; 32]), version: 1 };

    fn caller(token: u8, account: u8) -> Caller {
        Caller { token: [token, 0, 0, 1, 1], account: [account, 1, 0, 1, 1] }
    }

    /// Begins, finishes with `ending` if there is one, and tells the fleet.
    fn exchange(
        recent: &Recent,
        visit: &mut Visit,
        caller: Caller,
        ending: Option<Response>,
    ) -> Option<Rank> {
        let rank = visit.ask(NOW, recent, caller);
        visit.answered(NOW, &SHARE);
        if let Some(response) = ending {
            assert_eq!(visit.finish(NOW), None);
            visit.answered(NOW, &response);
        }
        visit.abandon();
        visit.sightings().for_each(|sighting| recent.note(NOW, sighting));
        rank
    }

    fn on_a_new_connection(recent: &Recent, caller: Caller, ending: Option<Response>) -> Option<Rank> {
        exchange(recent, &mut Visit::default(), caller, ending)
    }

    #[test]
    fn a_token_sinks_with_use_and_the_accounts_owner_stays_above_it() {
        let recent = Recent::default();
        let ranks: Vec<_> = (0..9).map(|_| on_a_new_connection(&recent, caller(1, 1), Some(WRONG))).collect();
        assert_eq!(ranks[..5], [None, None, None, Some(BusyAccount), Some(Repeated)]);
        assert_eq!(ranks[8], Some(Hostile));
        assert_eq!(on_a_new_connection(&recent, caller(2, 1), Some(WRONG)), Some(BusyAccount));
    }

    #[test]
    fn abandoned_exchanges_count_against_the_token_and_not_the_owner() {
        let recent = Recent::default();
        let last = (0..9).map(|_| on_a_new_connection(&recent, caller(1, 1), None)).max();
        assert_eq!(last, Some(Some(Hostile)));
        assert_eq!(on_a_new_connection(&recent, caller(2, 1), None), None);
    }

    #[test]
    fn fresh_tokens_do_not_save_a_connection_that_keeps_asking() {
        let (recent, mut visit) = (Recent::default(), Visit::default());
        let ranks = [1, 2, 3, 4].map(|n| exchange(&recent, &mut visit, caller(n, n), Some(WRONG)));
        assert_eq!(ranks, [None, Some(Repeated), Some(Repeated), Some(Hostile)]);
    }

    #[test]
    fn a_token_from_a_hostile_connection_is_known_on_every_other() {
        let (recent, mut visit) = (Recent::default(), Visit::default());
        visit.answered(NOW, &Response::Denied { reason: String::new() });
        assert_eq!(exchange(&recent, &mut visit, caller(1, 1), None), Some(Hostile));
        assert_eq!(on_a_new_connection(&recent, caller(1, 1), None), Some(Hostile));
    }

    #[test]
    fn one_enrollment_sent_over_and_over_sinks_its_token_but_many_different_ones_do_not() {
        let last_rank = |token: fn(u8) -> u8| {
            let (recent, mut visit) = (Recent::default(), Visit::default());
            let ranks = (0..20).map(|n| {
                let rank = visit.ask(NOW, &recent, caller(token(n), token(n)));
                visit.answered(NOW, &Response::Enrolled);
                visit.sightings().for_each(|sighting| recent.note(NOW, sighting));
                rank
            });
            ranks.max().flatten()
        };
        assert_eq!([last_rank(|_| 1), last_rank(|n| n)], [Some(Hostile), Some(Repeated)]);
    }

    #[test]
    fn retrying_through_an_outage_costs_no_rank() {
        let recent = Recent::default();
        assert!(
            (0..50).all(|_| on_a_new_connection(&recent, caller(1, 1), Some(Response::Unknown)).is_none())
        );
    }

    #[test]
    fn an_exchange_that_was_saved_up_loses_its_right_to_finish() {
        let mut visit = Visit::default();
        visit.ask(NOW, &Recent::default(), caller(1, 1));
        visit.answered(NOW, &SHARE);
        assert_eq!(visit.finish(NOW + PROMPT_FINISH * 2), Some(Repeated));
    }

    #[test]
    fn a_hostile_exchange_cannot_be_saved_up_even_for_a_second() {
        let mut visit = Visit::default();
        visit.answered(NOW, &Response::Denied { reason: String::new() });
        visit.ask(NOW, &Recent::default(), caller(1, 1));
        visit.answered(NOW, &SHARE);
        assert_eq!(visit.finish(NOW + Duration::from_secs(1)), Some(Hostile));
    }
}
