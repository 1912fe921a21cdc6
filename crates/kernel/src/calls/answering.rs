//! A call's request, and what it makes of the vault's decision.

use hushvault_protocol::arithmetic::only;
use hushvault_protocol::reset::ResetCheck;
use hushvault_protocol::wire::{Answer, Hint, Objection};
use hushvault_protocol::{AccountId, EnrollmentId};

use super::finish::Unjudged;
use super::{Line, Precedence, Step, Ticket, moving, open};
use crate::calls::requests::{Operation, Request};
use crate::consensus::context::{Decision, Outcome, Receipt};
use crate::governance::keys::AccountHash;
use crate::ledger::rows::Found;
use crate::store::Stored;

/// A call that waits for the vault.
pub struct Requesting(Receipt, Box<Asked>);

struct Asked {
    line: Line,
    /// In case it must read the account, and ask again.
    request: (AccountHash, Operation),
    waiting: Waiting,
}

pub(super) enum Waiting {
    /// For an answer that it only has to pass on.
    Answer,
    /// A try or a reset. If another write overtakes it, it may get its ticket back for the next record, with no
    /// more time to live.
    Finish {
        ticket: Ticket,
        /// Only a recovery has one.
        verdict: Option<Unjudged>,
        /// Only a change that keeps the key has one.
        kept_key: Option<ResetCheck>,
    },
    /// A reset with this key, which its ticket's record does not hold. It may need the record that has replaced that.
    Mismatch(ResetCheck),
    /// For an answer, or else for the account's record.
    Record(Ticket),
    /// For what this ticket must know of the budgets.
    Funds(Ticket),
    /// A write whose ticket lacks the funds. It may have been counted or done under an earlier one.
    Barred,
    /// For an answer, or else for the record that was there first.
    Enrollment(EnrollmentId),
    /// For an answer, or else for word that this account has left or stayed.
    Whereabouts(AccountId),
}

enum Answered {
    Step(Step),
    /// It is to open an exchange. Those of a batch share their curve operations.
    Offer(Box<(Line, Ticket)>, Box<Found>, Option<ResetCheck>),
}

impl Line {
    pub(super) fn request_with(
        self,
        stored: Stored,
        operation: Operation,
        waiting: Waiting,
    ) -> Step {
        let again = (stored.account, operation.clone());
        let (mut request, receipt) = Request::new(stored, operation);
        request.opening = Some(self.opening.clone());
        (request.grant, request.funds) = (self.grant, self.funds);
        (request.goes_first, request.has_waited) = (self.goes_first, self.has_waited);
        let asked = Asked {
            line: self,
            request: again,
            waiting,
        };
        Step::Request(request, Requesting(receipt, asked.into()))
    }
}

impl Requesting {
    pub fn answered_all(calls: Vec<(Self, Outcome)>) -> Vec<Step> {
        let take = |(Self(receipt, asked), outcome): (Self, _)| asked.take(receipt.redeem(outcome));
        let answered = Vec::from_iter(calls.into_iter().map(take));
        let offers = answered.iter().filter_map(|it| match it {
            Answered::Step(_) => None,
            Answered::Offer(call, found, _) => Some((&call.0, &**found)),
        });
        let mut exchanges = open::exchanges(offers).into_iter();
        let go_on = |answered| match answered {
            Answered::Step(step) => step,
            Answered::Offer(call, mut found, kept_key) => {
                let exchange = exchanges.next().expect("each offer has an exchange");
                open::offer(call.0, call.1, &mut found, exchange, kept_key)
            }
        };
        answered.into_iter().map(go_on).collect()
    }

    pub fn answered(self, outcome: Outcome) -> Step {
        only(Self::answered_all(vec![(self, outcome)]).into_iter())
    }
}

impl Asked {
    fn take(self, decision: Decision) -> Answered {
        let (line, (account, operation)) = (self.line, self.request);
        let offer = |line, ticket, precedence, found, kept_key| {
            let mut ticket: Ticket = ticket;
            ticket.precedence = precedence;
            Answered::Offer(Box::new((line, ticket)), found, kept_key)
        };
        let answer = match (self.waiting, decision) {
            (
                Waiting::Finish {
                    verdict: Some(unjudged),
                    ..
                },
                Decision::Right {
                    matched,
                    guesses_left,
                },
            ) => unjudged.release(matched, guesses_left),
            (Waiting::Record(ticket), Decision::Located(found)) => {
                return offer(line, ticket, Precedence::None, found, None);
            }
            (Waiting::Record(ticket), Decision::Settled(found)) => {
                return offer(line, ticket, Precedence::HasWaited, found, None);
            }
            (
                Waiting::Finish {
                    ticket, kept_key, ..
                },
                Decision::Next { at, has_turn },
            ) => {
                let precedence = match has_turn {
                    true => Precedence::HasTurn,
                    false => Precedence::HandedOn,
                };
                return offer(line, ticket, precedence, at, kept_key);
            }
            (Waiting::Funds(mut ticket), Decision::Funds(funds, index)) => {
                (ticket.funds, ticket.head.index) = (funds, index);
                open::bare_ticket(&line, ticket)
            }
            (Waiting::Barred, Decision::Answer(Answer::Again)) => Answer::Barred,
            // Comparing verifiers instead of ids would be a guess that nobody counts.
            (Waiting::Enrollment(id), Decision::Taken(first, guesses_left))
                if id == first.record.enrollment_id =>
            {
                Answer::Enrolled { guesses_left }
            }
            (Waiting::Enrollment(_), Decision::Taken(..)) => Answer::Exists,
            (Waiting::Mismatch(key), Decision::Replaced(by))
                if key.is(&by.record.body.reset_check) =>
            {
                Answer::Again
            }
            // This record was in force after the call came. The reset was not done then, and no copy of it can be now.
            (Waiting::Mismatch(_), Decision::Replaced(_)) => Answer::Invalid(Objection::OtherKey),
            (Waiting::Whereabouts(name), Decision::Left(to, guesses_left)) => {
                moving::vouch(&line.keys, &name, to, guesses_left)
            }
            (Waiting::Whereabouts(name), Decision::Stayed(version)) => {
                moving::give_notice(&line, &name, version, &operation)
            }
            (_, Decision::Answer(answer)) => answer,
            (waiting, Decision::Unread) => {
                return Answered::Step(line.request(account, operation, waiting));
            }
            (_, Decision::Hint(hint)) => return Answered::Step(Step::End(hint.into())),
            // Each of the others is for a kind of call that did not ask.
            _ => return Answered::Step(Step::End(Hint::GaveUp.into())),
        };
        Answered::Step(line.answer(answer))
    }
}
