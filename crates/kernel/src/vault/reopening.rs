//! How a box goes from one era to the next: freeze first, then choose.
//!
//! 1. A box that has a reason says that it is *willing*. As with Raft's pre-vote, that binds it to nothing.
//! 2. Once a majority could open the vault, its chip *promises* the era. Its marks and copies then stand still.
//! 3. One box drafts a ballot from the promises. Each chip *accepts* one, and `consensus/raft/opening.rs` counts them.
//!
//! If the vault does not serve in time, the boxes try again in the next era. Safety rests on the chip's two steps, on the
//! opener's checks, and here on `follow` alone. `docs/proofs.md` has the argument.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Vault;
use super::canvass::{Canvass, draft, freshest};
use crate::base::hardware::{Position, Recall};
use crate::base::tuning::{
    ANNOUNCE_TICKS, BALLOT_TICKS, DRAFT_TICKS, ERAS_AHEAD, HURRYING_ORDERS, ORDER_TICKS,
    SILENT_VOTER_TICKS,
};
use crate::base::{LOGS, Seat, Signature};
use crate::consensus::context::host::Host;
use crate::consensus::frames::{Frame, Stance, Support};
use crate::consensus::journal::{Job, LogCopy};
use crate::consensus::raft::opening::Opening;
use crate::consensus::replica::Reopened;
use crate::governance::ballot::{Ballot, Warrant, vouch};
use crate::governance::operator::Notice;
use crate::governance::order::{Incarnation, Order, OrderError, Reopening, SignedOrder};

#[derive(Default)]
pub(super) enum Phase {
    #[default]
    Unbound,
    /// Its chip has promised the box's era, and it has no ballot yet.
    Promised(Box<Stance>),
    Following(Box<Opening>),
}

#[derive(Default)]
pub(super) struct Reopener {
    pub phase: Phase,
    /// The custodians' latest order, and when it came.
    order: Option<(SignedOrder, Duration)>,
    /// Why this box's chip could not accept it.
    pub refusal: Option<OrderError>,
    /// The digests of those that it has taken since it last served.
    known_orders: BTreeSet<[u8; 32]>,
    /// Whether the standing permit seems usable. A ledger may lack the latest amendments, so a journal is asked.
    has_permit: Option<bool>,
    /// It has had a vote in every log since it started, with exact marks.
    pub has_served: bool,
    /// Since it started.
    entered: BTreeSet<u32>,
    /// When it last served, or started.
    served_at: Option<Duration>,
    /// For each log that is led and has more to commit, its commit, and since when that has stood still.
    awaited: [Option<(u64, Duration)>; LOGS],
    /// The ballots with substitutes that it has accepted.
    pinned: Vec<Ballot>,
    /// What it had applied when it last served.
    pub served_through: [Position; LOGS],
    /// The eras that it has entered since it last served, and until when it waits for the last to open.
    attempts: Option<(u32, Duration)>,
    canvass: Canvass,
    /// The step that it last announced, and since when a majority could have taken the next.
    step: Option<((u32, bool), Option<Duration>)>,
    next_announcement: Duration,
    /// For the journal.
    job: Option<Job>,
}

impl<H: Host> Vault<H> {
    /// Takes an order. `Ok` means that it is well signed; `status` then shows what came of it.
    pub fn submit(&mut self, signed: SignedOrder) -> Result<(), OrderError> {
        // Whoever opens a log checks the order again, against its copy.
        signed.verify(self.in_force(), &self.cx.keys.roster_key())?;
        if self.cx.keys.would_skip_eras(&signed.order) {
            return Err(OrderError::SkipsEras);
        }
        if self.serves() {
            signed.check_office(self.in_force())?;
        }
        let (found, named) = (&self.journal.found, &signed.order.incarnations);
        // Its chip accepts no ballot under such an order. But it may alone have a copy that a majority still waits for.
        let waiting = (self.joiners.incarnations(&self.cx)).filter(|it| named.contains(it));
        let may_supply =
            waiting.count() >= self.cx.charter.majority() && !named.contains(&self.cx.me);
        if found.recall != Recall::Lost
            && signed.order.is_spent_by(&found.marks.logs)
            && !may_supply
        {
            return Err(OrderError::Spent);
        }
        self.may_act_on(&signed.order)?;
        let mut running = self.joiners.incarnations(&self.cx).chain([self.cx.me]);
        if !running.any(|it| signed.order.incarnations.contains(&it)) {
            return Err(OrderError::NotNamed);
        }
        drop(running);
        self.hold(signed);
        Ok(())
    }

    pub(super) fn hold(&mut self, signed: SignedOrder) {
        let (own, now) = (&mut self.reopener, self.cx.now);
        if (own.order.as_ref()).is_none_or(|(held, _)| held.order != signed.order) {
            // A new order may mend what keeps a ballot from carrying. Two that take turns must not end every ballot.
            if own.known_orders.len() < HURRYING_ORDERS
                && own.known_orders.insert(signed.order.digest())
            {
                own.attempts = own.attempts.map(|_| (0, now));
            }
            (own.order, own.refusal) = (Some((signed, now)), None);
        }
    }

    /// An order is for one closing. It ends for this box once the box has served beyond its copies.
    fn may_act_on(&self, order: &Reopening) -> Result<(), OrderError> {
        if order.incarnations.is_empty() {
            Err(OrderError::NamesNobody)
        } else if order.without.contains(&self.cx.me.seat()) {
            Err(OrderError::NotNamed)
        } else if (0..LOGS).any(|log| self.reopener.served_through[log] > order.copies[log]) {
            Err(OrderError::Spent)
        } else {
            Ok(())
        }
    }

    /// An incarnation enters an era at most once, so it never forgets a vote that it gave there.
    pub(super) fn enter(&mut self, era: u32) {
        self.has_joined = true;
        if era > self.era {
            self.era = era;
            let own = &mut self.reopener;
            own.entered.insert(era);
            let failed = own.attempts.map_or(0, |(count, _)| count);
            // Boxes may be fetching a large copy, and each attempt wears a TPM.
            let patience = self.cx.ticks(BALLOT_TICKS << failed.min(20));
            own.attempts = Some((failed + 1, self.cx.now + patience));
            (own.phase, own.job) = (Phase::Unbound, None);
            self.logs
                .iter_mut()
                .for_each(|log| log.enter(&self.cx, era));
            self.requests.dismiss(&mut self.cx);
            // Both have acted on what a rollback may have undone.
            self.closing = Default::default();
            self.forgetting.begin_anew();
            self.cx.notice(Notice::Entered(era));
        }
    }

    /// Whether a log has had a leader for as long as a ballot may take, and has committed nothing that it should.
    fn is_stuck(&self) -> bool {
        let mut awaited = self.reopener.awaited.iter().flatten();
        awaited.any(|(_, since)| !self.cx.within(BALLOT_TICKS, *since))
    }

    /// Boxes that seem whole and lack a vote. It takes a commit to give them one, or else a ballot.
    fn latecomers(&self) -> impl Iterator<Item = Incarnation> {
        self.joiners.incarnations(&self.cx).filter(|one| {
            self.in_force().counts(one.tenure())
                && self.has_full_stock(*one)
                && !self.logs.iter().all(|log| log.consensus.is_voter(*one))
        })
    }

    fn watch_the_logs(&mut self) {
        let (own, found, now) = (&mut self.reopener, &self.journal.found, self.cx.now);
        for (log, awaited) in self.logs.iter().zip(&mut own.awaited) {
            let view = log.consensus.view();
            let same = awaited.filter(|(committed, _)| *committed == view.committed);
            let waits =
                view.leader.is_some() && (view.committed < view.last_index || !view.is_current);
            *awaited = waits.then(|| same.unwrap_or((view.committed, now)));
        }
        let has_voted = |log: usize| {
            self.logs[log].consensus.is_voter(self.cx.me) && found.marks.logs[log].era() == self.era
        };
        own.has_served |= found.recall == Recall::Exact && (0..LOGS).all(has_voted);
        own.served_at.get_or_insert(now);
    }

    pub(super) fn tick_reopening(&mut self) {
        self.watch_the_logs();
        if self.serves() {
            let has_permit = self.in_force().permit.is_usable();
            let own = &mut self.reopener;
            (own.phase, own.attempts) = (Phase::Unbound, None);
            (own.has_permit, own.refusal) = (Some(has_permit), None);
            own.has_served |= self.journal.found.recall == Recall::Exact;
            (own.served_through, own.served_at) = (self.cx.seen, Some(self.cx.now));
            own.known_orders.clear();
            // A box that has just resumed seems to serve, by the frames that waited for it.
            (own.order).take_if(|(_, at)| !self.cx.within(ORDER_TICKS, *at));
        }
        if (self.reopener.order.as_ref()).is_some_and(|(it, _)| self.may_act_on(&it.order).is_err())
        {
            self.reopener.order = None;
        }
        // The era has leaders, and waits only for boxes to read or fetch their records. Another would be no help.
        let is_led = (self.logs.iter()).all(|log| log.consensus.view().leader.is_some());
        if is_led
            && self.abstains()
            && self.latecomers().next().is_none()
            && let Some((_, until)) = &mut self.reopener.attempts
            && self.cx.now < *until
        {
            *until = (*until).max(self.cx.now + self.cx.ticks(BALLOT_TICKS));
        }
        let stance = self.stance();
        let own = &mut self.reopener;
        let step = stance.as_ref().map(Stance::step);
        let is_new = step != own.step.map(|(step, _)| step);
        if is_new {
            own.step = step.map(|step| (step, None));
        }
        if is_new || self.cx.now >= own.next_announcement {
            own.next_announcement = self.cx.now + self.cx.ticks(ANNOUNCE_TICKS);
            if let Phase::Following(opening) = &own.phase {
                opening.announce(&mut self.cx);
            }
            if let Some(stance) = &stance {
                self.cx.broadcast(&Frame::Stance(stance.clone().into()));
            }
        }
        if let Some(stance) = stance {
            self.take_next_step(stance);
        }
    }

    /// What this box has to say, if it has a reason to want a new era.
    fn stance(&self) -> Option<Stance> {
        let (own, cx) = (&self.reopener, &self.cx);
        // One broken box must not use up the eras.
        let order = own.order.as_ref().map(|(signed, _)| signed.order.era);
        let next = self.era.checked_add(1)?.max(order.unwrap_or(0));
        let is_near = |era: &u32| *era > self.era && era.saturating_sub(next) <= ERAS_AHEAD;
        let heard = || own.canvass.recent(cx).filter(|it| is_near(&it.era));
        let is_patient = own.attempts.is_some_and(|(_, until)| cx.now < until);
        if is_patient && !heard().any(|it| it.is_promised) {
            return match &own.phase {
                Phase::Promised(stance) => Some(Stance::clone(stance)),
                Phase::Unbound | Phase::Following(_) => None,
            };
        }
        let has_warrant = order.is_some() || own.has_permit == Some(true);
        if !self.wants_renewal() && (!has_warrant || (self.serves() && !self.is_stuck())) {
            return None;
        }
        // A box that is stranded and says nothing can follow only into a later era than its own.
        let silent =
            (self.joiners.eras(cx)).filter(|(seat, _)| own.canvass.of(cx, *seat).is_none());
        let beyond = silent.map(|(_, era)| era).filter(is_near);
        let eras = (beyond.map(|era| era.saturating_add(1))).chain(heard().map(|it| it.era));
        Some(self.describe(eras.fold(next, u32::max), false))
    }

    /// A box in a later era is stranded: its chip acknowledges nothing of this one. So the others join it. Likewise they
    /// bring in a latecomer that a stuck log cannot seat.
    fn wants_renewal(&self) -> bool {
        let is_ahead =
            |(_, era): (_, u32)| (1..=ERAS_AHEAD).contains(&era.saturating_sub(self.era));
        let own = &self.reopener;
        own.has_served
            && (own.attempts.is_some()
                || self.joiners.eras(&self.cx).any(is_ahead)
                || (self.is_stuck() && self.latecomers().next().is_some()))
    }

    fn describe(&self, era: u32, is_promised: bool) -> Stance {
        let found = &self.journal.found;
        Stance {
            incarnation: self.cx.me,
            era,
            is_promised,
            has_served: self.reopener.has_served,
            marks: found.marks.logs,
            recall: found.recall,
            copies: std::array::from_fn(|log| self.logs[log].openable(found.copies[log])),
        }
    }

    fn take_next_step(&mut self, mine: Stance) {
        let (era, is_promised) = mine.step();
        let (cx, canvass) = (&self.cx, &self.reopener.canvass);
        let others = canvass.recent(cx).filter(|it| it.era == era);
        let mut all = Vec::from_iter(others.chain([&mine]));
        all.sort_by_key(|it| it.incarnation.seat());
        let level = Vec::from_iter(
            all.iter()
                .copied()
                .filter(|it| it.is_promised >= is_promised),
        );
        let ballot = self.draft(era, &level);
        let refusal = self.refusal(&mine, &all).filter(|_| ballot.is_none());
        // All wait one turn for stragglers. Then boxes draft one after another, and each era has another go first.
        let is_whole =
            level.len() >= [cx.charter.all_seats().count(), all.len()][usize::from(is_promised)];
        let place = all.iter().position(|it| it.incarnation == cx.me);
        let place = (place.unwrap_or_default() + era as usize) % all.len();
        // The charter names the first. Boxes that are still linking have heard different peers, and would draft rivals.
        let first = era as usize % cx.charter.all_seats().count().max(1);
        let waits = is_promised && cx.charter.all_seats().nth(first) != Some(cx.me.seat());
        let turns = u32::from(!is_whole) + if waits { 1 + place as u32 } else { 0 };
        // That box has seen a majority, and may know the seats better than this one.
        let is_led = !is_promised && all.iter().any(|it| it.is_promised);

        let (own, now) = (&mut self.reopener, self.cx.now);
        let since = own.step.and_then(|(_, since)| since).unwrap_or(now);
        own.step = Some((mine.step(), ballot.is_some().then_some(since)));
        if let Some(refusal) = refusal.filter(|it| own.refusal.replace(*it) != Some(*it)) {
            self.cx.notice(Notice::RefusedOrder(refusal));
        }
        match ballot.filter(|_| now >= since + self.cx.ticks(turns * DRAFT_TICKS)) {
            Some(ballot) if is_promised => self.follow(ballot, false),
            Some(_) => self.reopener.job = Some(Job::Promise(era)),
            None if is_led => self.reopener.job = Some(Job::Promise(era)),
            None => {}
        }
    }

    fn draft(&self, era: u32, stances: &[&Stance]) -> Option<Ballot> {
        let own = &self.reopener;
        let lean = own.attempts.is_some_and(|(count, _)| count % 2 == 0);
        let under = |warrant: Warrant| {
            let is_named =
                |one| (warrant.order()).is_some_and(|it| it.order.incarnations.contains(one));
            let mut stances = stances.to_vec();
            stances.retain(|it| self.knows_the_eras_of(&it.copies) || is_named(&it.incarnation));
            draft(&self.cx.charter, era, warrant, &stances, lean)
        };
        let renewal = under(Warrant::Served);
        if let Some(mut ballot) = renewal.clone().filter(|_| self.wants_renewal()) {
            let is_whole = |one: &&Incarnation| match **one == self.cx.me {
                true => !self.abstains(),
                false => self.has_full_stock(**one),
            };
            let whole = ballot.incarnations.iter().filter(is_whole).count();
            for one in (self.latecomers()).filter(|_| whole < self.cx.charter.majority()) {
                if !ballot.incarnations.iter().any(|it| it.seat() == one.seat()) {
                    ballot.incarnations.push(one);
                }
            }
            return Some(ballot);
        }
        // A substitute does not know whom the others have pinned.
        let order =
            (own.order.clone()).filter(|(it, _)| it.order.incarnations.contains(&self.cx.me));
        let by_order = order.and_then(|(it, _)| under(Warrant::Order(it.into())));
        let by_order = by_order.filter(|it| self.may_accept(it));
        // A majority that has served was only cut off, and will elect leaders. Silent boxes may belong to one.
        let charter = &self.cx.charter;
        let has_restarted = |seat: &Seat| {
            (stances.iter()).any(|it| it.incarnation.seat() == *seat && !it.has_served)
        };
        let may_vote = charter.all_seats().filter(|it| !has_restarted(it)).count();
        let is_awaited = may_vote >= charter.majority()
            && (own.served_at).is_some_and(|at| self.cx.within(SILENT_VOTER_TICKS, at))
            && !stances.iter().any(|it| it.is_promised);
        let is_closed = renewal.is_none() && !is_awaited && own.has_permit == Some(true);
        by_order.or_else(|| under(Warrant::StandingPermit).filter(|_| is_closed))
    }

    /// Why this box's chip would refuse even the freshest copies, once all have had time to show theirs.
    fn refusal(&self, mine: &Stance, all: &[&Stance]) -> Option<OrderError> {
        let (signed, at) = self.reopener.order.as_ref()?;
        let refusal = vouch(
            &mine.marks,
            mine.recall,
            &freshest(all),
            signed.order.inexact,
        )
        .err();
        refusal.filter(|_| !self.cx.within(DRAFT_TICKS, *at))
    }

    pub(super) fn hear_stance(&mut self, stance: Stance) {
        if stance.incarnation.seat() != self.cx.me.seat() {
            self.reopener.canvass.heard(&self.cx, stance);
        }
    }

    pub(super) fn hear_support(&mut self, support: Support) {
        (self.reopener.canvass).has_ballot(support.seat, support.ballot.era);
        let has_carried = support.voters.iter().any(Option::is_some);
        let awaits_a_ballot = match self.reopener.phase {
            Phase::Promised(_) => true,
            Phase::Unbound => self.reopener.attempts.is_some(),
            Phase::Following(_) => false,
        };
        if awaits_a_ballot {
            self.follow(support.ballot.clone(), has_carried);
        }
        if let Phase::Following(opening) = &mut self.reopener.phase
            && support.seat != self.cx.me.seat()
        {
            opening.hear(support);
        }
    }

    /// A box follows the first ballot that names it, whatever its chip makes of that: it may alone have a named copy.
    /// One that may not accept, such as a latecomer, takes up its vote once the ballot has carried.
    fn follow(&mut self, ballot: Ballot, has_carried: bool) {
        if ballot.era != self.era || !ballot.incarnations.contains(&self.cx.me) {
            return;
        }
        if self.may_accept(&ballot) && matches!(self.reopener.phase, Phase::Promised(_)) {
            self.reopener.job = Some(Job::Accept(ballot.clone().into()));
        } else if ballot.warrant != Warrant::Served || !has_carried {
            return;
        }
        self.reopener.phase = Phase::Following(Opening::new(ballot).into());
        self.logs.iter_mut().for_each(|log| log.own_copy.name());
    }

    fn may_accept(&self, ballot: &Ballot) -> bool {
        match &ballot.warrant {
            Warrant::Order(signed) => {
                let order = &signed.order;
                self.may_act_on(order).is_ok()
                    && ballot
                        .incarnations
                        .iter()
                        .any(|one| order.incarnations.contains(one))
                    && !self
                        .reopener
                        .pinned
                        .iter()
                        .any(|it| ballot.displaces_a_voter_of(it))
            }
            Warrant::StandingPermit => true,
            Warrant::Served => self.reopener.has_served && self.knows_the_eras_of(&ballot.copies),
        }
    }

    /// Stand-ins that were put back forget their era. So a copy from an opening that this box had no part in may be
    /// of the history that was abandoned then. Only custodians may choose that.
    fn knows_the_eras_of(&self, copies: &[Position; LOGS]) -> bool {
        let mut ends = copies.iter().zip(&self.journal.found.marks.logs);
        self.cx.charter.tpm.is_some()
            || ends.all(|(end, own)| {
                (end.era() <= own.era() || self.reopener.entered.contains(&end.era()))
                    && !own.is_of_a_rival_opening(*end)
            })
    }

    /// Substitutes may serve with no word to this box, and then be put back. So under that order it accepts no others in
    /// those seats, and any later majority includes one that remembers. TPMs remember by themselves.
    fn pin_substitutes(&mut self, ballot: Ballot) {
        if let Some(SignedOrder { order, .. }) = ballot.warrant.order()
            && self.cx.charter.tpm.is_none()
            && !(ballot.incarnations.iter()).all(|it| order.incarnations.contains(it))
        {
            self.reopener.pinned.push(ballot);
        }
    }

    pub(super) fn next_reopening_job(&mut self) -> Option<Job> {
        let (own, copies) = (&mut self.reopener, self.journal.found.copies);
        if let Some(job) = own.job.take() {
            return Some(job);
        }
        if let Phase::Following(opening) = &own.phase {
            let log = self
                .logs
                .iter_mut()
                .position(|it| it.own_copy.begin_read())?;
            // An older copy matters too: it may hold enrollments that only a damaged store has taken in.
            let at = opening.ballot.copies[log].min(copies[log]);
            return Some(Job::Read { log, at });
        }
        let is_in_doubt = own.has_permit.is_none() && self.cx.charter.tpm.is_some();
        (is_in_doubt && self.joiners.make_a_majority_with_us(&self.cx)).then(|| {
            own.has_permit = Some(false);
            let (log, at) = (0, copies[0]);
            Job::Read { log, at }
        })
    }

    pub(super) fn promised(&mut self, era: u32) {
        if era > self.era {
            let stance = self.describe(era, true);
            self.enter(era);
            self.reopener.phase = Phase::Promised(stance.into());
        }
    }

    pub(super) fn accepted(&mut self, era: u32, verdict: Result<Signature, OrderError>) {
        if let Phase::Following(opening) = &mut self.reopener.phase
            && opening.ballot.era == era
        {
            (opening.accepted).extend(verdict.ok().map(|it| (self.cx.me.seat(), it)));
            opening.announce(&mut self.cx);
            if verdict.is_ok() {
                let ballot = opening.ballot.clone();
                self.pin_substitutes(ballot);
            }
            self.reopener.refusal = verdict.err();
            (self.cx).notice(verdict.map_or_else(Notice::RefusedOrder, |_| Notice::Accepted(era)));
        }
    }

    pub(super) fn copy_read(&mut self, log: usize, at: Position, copy: Option<Box<LogCopy>>) {
        if let Some(copy) = copy.as_ref().filter(|_| log == 0) {
            let in_force = self.logs[0].in_force_after(copy, &self.cx);
            self.reopener.has_permit = Some(in_force.is_some_and(|it| it.permit.is_usable()));
        }
        if let Phase::Following(opening) = &self.reopener.phase
            && self.logs[log].own_copy.end_read()
        {
            let named = at == opening.ballot.copies[log];
            match copy {
                Some(copy) => self.logs[log].open(Reopened {
                    copy: *copy,
                    ballot: opening.ballot.clone(),
                    named,
                }),
                None if named => self.cx.notice(Notice::CopyGone(log)),
                None => {}
            }
        }
    }

    pub(super) fn open_what_has_carried(&mut self) {
        if let Phase::Following(opening) = &mut self.reopener.phase {
            (self.logs.iter_mut()).for_each(|log| log.open_if_carried(&mut self.cx, opening));
        }
    }
}
