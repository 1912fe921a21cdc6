//! A log's part in the custodians' orders: opening from a copy, and carrying out amendments.

use std::time::Duration;

use super::Replica;
use crate::base::encode;
use crate::base::tuning::{CHARTER_COMMAND_TICKS, ORDER_TICKS, PERMIT_REST};
use crate::consensus::context::{Context, Situation};
use crate::consensus::frames::Batch;
use crate::consensus::journal::LogCopy;
use crate::consensus::raft::opening::{Opening, counted};
use crate::governance::amendment::{CharterCommand, InForce};
use crate::governance::ballot::Ballot;
use crate::governance::operator::{Notice, RefusedCopy};
use crate::governance::order::{Order, OrderError, OrderId};
use crate::governance::permit::Permit;
use crate::governance::seating::Step;
use crate::ledger::command::Command;

/// What a node starts a new era with.
pub(crate) struct Reopened {
    pub copy: LogCopy,
    pub ballot: Ballot,
    /// Whether it is the copy that the ballot names, rather than an older one.
    pub named: bool,
}

/// What has become of this disk's copy of the log in the box's era.
pub(crate) enum OwnCopy {
    /// The box entered the era then, and has no ballot.
    Awaited(Duration),
    ToRead,
    Reading,
    /// It has waited since then for a majority. Only the named copy can count one, by what is in force at its end.
    Judged {
        since: Duration,
        copy: Box<LogCopy>,
        named: Option<Box<InForce>>,
        /// How many acceptances there were at the last count.
        counted: usize,
    },
    /// It is open, of no use, or with the store until that holds what it stands on.
    Done,
}

impl OwnCopy {
    pub fn name(&mut self) {
        if matches!(self, Self::Awaited(_)) {
            *self = Self::ToRead;
        }
    }

    pub fn begin_read(&mut self) -> bool {
        let is_due = matches!(self, Self::ToRead);
        is_due.then(|| *self = Self::Reading).is_some()
    }

    pub fn end_read(&mut self) -> bool {
        let is_wanted = matches!(self, Self::Reading);
        is_wanted.then(|| *self = Self::Done).is_some()
    }

    /// Whether it is worth waiting for. One that `is_needed` is waited for without end.
    pub fn may_open(&self, cx: &Situation, is_needed: bool) -> bool {
        match self {
            Self::Awaited(since) | Self::Judged { since, .. } => {
                is_needed || cx.within(ORDER_TICKS, *since)
            }
            Self::ToRead | Self::Reading => true,
            Self::Done => false,
        }
    }
}

impl Replica {
    /// The ledger must reach the copy's checkpoint.
    pub fn judge_copy(&mut self, cx: &mut Context, reopened: Box<Reopened>) {
        let Reopened {
            copy,
            ballot,
            named,
        } = *reopened;
        // Raft takes a copy's start for committed, and acknowledges it to any leader. Past the named copy's end it
        // must be of an abandoned fork, and would count toward this era's entries, which this box does not have.
        if copy.base.at.index > ballot.copies[self.log].index {
            return;
        }
        let named = match named.then(|| self.in_force_after(&copy, cx)) {
            Some(None) => return cx.notice(Notice::BadEntry(self.log)),
            in_force => in_force.flatten().map(Box::new),
        };
        if let Some(in_force) = &named {
            let objection = |error: OrderError, order| RefusedCopy {
                era: ballot.era,
                order,
                why: error.to_string(),
                counted: in_force.counted().collect(),
            };
            if let Err(error) = self.check(cx, &copy, &ballot, in_force) {
                let order = ballot
                    .warrant
                    .order()
                    .map(|it| OrderId::of(it.order.digest()));
                self.objection = Some(objection(error, order));
                return cx.notice(Notice::RefusedOrder(error));
            }
            // Such a box cannot lead, and its acceptance is no help. If this ballot fails, the next order must allow for that.
            if (ballot.incarnations.iter()).any(|it| !in_force.counts(it.tenure())) {
                self.objection = Some(objection(OrderError::Uncounted, None));
            }
        }
        self.own_copy = OwnCopy::Judged {
            since: cx.now,
            copy: copy.into(),
            named,
            counted: 0,
        };
    }

    fn check(
        &self,
        cx: &Context,
        copy: &LogCopy,
        ballot: &Ballot,
        in_force: &InForce,
    ) -> Result<(), OrderError> {
        ballot.check_warrant(self.log, in_force, &cx.keys.roster_key())?;
        // An order for a distant era would never be spent.
        if ballot
            .warrant
            .order()
            .is_some_and(|it| cx.keys.would_skip_eras(&it.order))
        {
            return Err(OrderError::SkipsEras);
        }
        let all = counted(ballot, in_force);
        if !ballot.is_carried_by(&in_force.charter, |it| in_force.counts(it), all) {
            return Err(OrderError::Uncounted);
        }
        // The custodians and chips in force came from the ledger, so it must be of the copy's own history.
        match copy.includes(self.ledger.tip().through) {
            true => Ok(()),
            false => Err(OrderError::LedgerAhead(self.log)),
        }
    }

    /// An older copy cannot tell whether the ballot is good, nor who votes. It takes the word of a box that can.
    pub fn open_if_carried(&mut self, cx: &mut Context, opening: &mut Opening) {
        let OwnCopy::Judged { named, counted, .. } = &mut self.own_copy else {
            return;
        };
        let heard = opening.accepted.len();
        if let Some(in_force) = named
            && heard >= in_force.charter.majority()
            && heard > std::mem::replace(counted, heard)
            && let Some(voters) = opening.count(in_force)
        {
            opening.voters[self.log] = Some(voters);
            opening.announce(cx);
        }
        if opening.voters[self.log].is_some()
            && let OwnCopy::Judged {
                mut copy, named, ..
            } = std::mem::replace(&mut self.own_copy, OwnCopy::Done)
        {
            let first = opening.first_entry(self.log).filter(|_| named.is_some());
            copy.entries.extend(first);
            self.consensus.open(cx, *copy, opening, named.is_some());
        }
    }

    /// As leader, takes what is `decided` next, and records finished swaps and steps, and the permit's rests.
    pub fn carry_out(&mut self, cx: &Context, decided: Option<CharterCommand>) {
        let rested = self.rest_of(cx, self.ledger.in_force().permit);
        let (view, in_force) = (self.consensus.view(), self.ledger.in_force());
        if !self.consensus.leads()
            || !view.is_current
            || (view.term, in_force.revision, cx.now) < self.next_charter_commands
        {
            return;
        }
        let tenures = in_force
            .changing_hands
            .iter()
            .map(|seat| in_force.tenure(*seat));
        let swapped = tenures
            .filter(|tenure| self.consensus.has_voter(*tenure))
            .map(CharterCommand::Swapped);
        let is_taken = |_: &Step| {
            let next = in_force
                .stepped()
                .map(|it| it.charter.all_seats().collect());
            next.is_some_and(|seats| self.consensus.has_seats(&seats))
        };
        let stepped =
            (in_force.stepping.filter(is_taken)).map(|it| CharterCommand::Stepped(it.number));
        let mut batch = Batch::enacting(
            cx.me,
            cx.seen,
            swapped.chain(stepped).chain(decided).chain(rested),
        );
        if self.ledger.tip().through.term == view.term {
            batch.commands.extend(self.ledger.next_takeover());
        }
        if !batch.commands.is_empty() {
            let again = cx.now + cx.ticks(CHARTER_COMMAND_TICKS);
            self.next_charter_commands = (view.term, in_force.revision, again);
            // Charter commands go into this term's log or nowhere: a proposer might resend them to a leader with an older log.
            self.consensus
                .propose(cx, cx.me.seat(), encode(&batch).into());
        }
    }

    /// A use is made up for once this box has seen the permit unchanged for hours, by its own clock.
    pub fn rest_of(&mut self, cx: &Situation, permit: Permit) -> Option<CharterCommand> {
        if self.permit_seen.0 != permit {
            self.permit_seen = (permit, cx.now);
        }
        let is_due = permit.rested < permit.uses && cx.now >= self.permit_seen.1 + PERMIT_REST;
        is_due.then(|| CharterCommand::PermitRested(permit.rested + 1))
    }

    /// What is in force at the end of a copy. The ledger supplies only what precedes its checkpoint.
    pub fn in_force_after(&self, copy: &LogCopy, cx: &Context) -> Option<InForce> {
        let mut in_force = cx.keys.founding().clone();
        self.ledger
            .charter_commands_through(copy.base.at.index)
            .for_each(|command| in_force.apply(command));
        for entry in &copy.entries {
            for command in Batch::all_in(entry)?
                .into_iter()
                .flat_map(|batch| batch.commands)
            {
                if let Command::Enact(command) = command
                    && in_force.allows(&command)
                {
                    in_force.apply(&command);
                }
            }
        }
        Some(in_force)
    }
}
