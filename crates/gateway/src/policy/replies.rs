//! The way back: what a box says, and what happens to its calls when it says nothing.
//!
//! Any call may be sent any number of times to any box, so sending one again is never a matter of safety.

use std::time::{Duration, Instant};

use hushvault_edge::packet::{CallId, LONG_WAIT};
use hushvault_link::queue::Rank;
use hushvault_link::{Blame, Room, ToGateway};
use hushvault_protocol::wire::{Hint, Reply};

use super::health::Health;
use super::tables::{Key, shrink};
use super::tuning::*;
use super::{Caller, Event, Policy, Seat, UnderWay, WayBack};

impl<W: WayBack> Policy<W> {
    pub fn link_up(&mut self, seat: Seat, now: Instant) {
        self.boxes.set(seat, Some(Health::new(now)));
    }

    pub fn link_down(&mut self, seat: Seat, now: Instant) {
        self.counts.add(Event::LinkLost);
        self.boxes.set(seat, None);
        self.move_calls(seat, Some(Hint::NoBox), now);
    }

    pub fn hear(&mut self, seat: Seat, frame: ToGateway, now: Instant) {
        let Some(health) = self.boxes.get_mut(seat) else {
            return;
        };
        health.hear(now);
        match frame {
            ToGateway::Speaks(_) => {}
            ToGateway::Reply {
                number,
                reply,
                blame,
            } => {
                health.hear_reply(&reply, now);
                self.hear_reply(seat, number, reply, blame, now);
                self.work_gate(now);
            }
            ToGateway::State { ping, state } => {
                let is_news = health.state.is_none_or(|before| before.room != state.room);
                health.hear_state(ping, state, now);
                if is_news && !state.room.takes_calls() {
                    self.move_calls(seat, None, now);
                    self.withdrawn.insert(seat);
                }
            }
        }
    }

    pub fn next_tick(&self) -> Instant {
        self.ticked
            + if !self.withdrawn.is_empty() {
                Duration::ZERO
            } else if self.has_calls_under_way() {
                BUSY_TICK
            } else {
                IDLE_TICK
            }
    }

    /// Call it only once all that the boxes have sent is heard, or our own delays would be taken for their
    /// silence. Gives the links to hang up, for each of which [`Self::link_down`] is then due.
    pub fn tick(&mut self, now: Instant) -> Vec<Seat> {
        self.ticked = now;
        self.release(now);
        self.suspects.tick(now);
        self.gate.tick(now);
        self.incomplete.expire(now);
        self.answers.expire(now);
        for seat in std::mem::take(&mut self.withdrawn) {
            self.move_calls(seat, Some(Hint::NoMajority), now);
        }
        for seat in self.boxes.tick(now) {
            self.counts.add(Event::BoxFellSilent);
            // A call that no other box can take stays, since this one may yet answer it.
            self.move_calls(seat, None, now);
        }
        if now - self.swept >= Duration::from_millis(500) {
            self.swept = now;
            let overdue = self
                .under_way
                .iter()
                .filter(|(_, call)| now - call.since >= GIVE_UP && !call.tried.is_empty());
            for key in Vec::from_iter(overdue.map(|(key, _)| *key)) {
                self.end(&key, Reply::Hint(Hint::GaveUp), now);
            }
            self.incomplete.shrink();
            self.answers.shrink();
            shrink(&mut self.under_way);
            shrink(&mut self.keys);
        }
        let is_dead = |seat: &Seat| {
            self.boxes
                .get(*seat)
                .is_some_and(|health| health.lateness(now) >= HANG_UP)
        };
        self.boxes.seats().filter(is_dead).collect()
    }

    fn hear_reply(&mut self, seat: Seat, number: u64, reply: Reply, blame: Blame, now: Instant) {
        let Some(&key) = self.keys.get(&number) else {
            return;
        };
        let call = &self.under_way[&key];
        let flagged = blame != Blame::Nobody;
        self.suspects.blame(key.pass, call.standing, blame, now);
        let is_gated = call.is_inside && key.only_box.is_none();
        if is_gated && matches!(reply, Reply::Answer(_)) {
            self.gate.note_answer();
        }
        let is_final = match reply {
            Reply::Answer(_) | Reply::Hint(Hint::Unreadable) => true,
            // The call has already moved on from this box.
            Reply::Hint(_) if call.tried.last() != Some(&seat) => false,
            Reply::Hint(Hint::Overload) if call.standing.suspect || flagged => {
                self.suspects.refuse(&key, now);
                true
            }
            Reply::Hint(Hint::Overload) => {
                self.suspects.shed(&key, now);
                let is_final = !self.resend(&key, true, now);
                if is_final && is_gated {
                    self.gate.note_refusal(now);
                }
                is_final
            }
            Reply::Hint(_) => !self.resend(&key, false, now),
        };
        if is_final {
            self.end(&key, reply, now);
        }
    }

    /// `otherwise` ends the calls that no other box can take.
    fn move_calls(&mut self, seat: Seat, otherwise: Option<Hint>, now: Instant) {
        let waiting = self
            .under_way
            .iter()
            .filter(|(_, call)| call.tried.last() == Some(&seat));
        for key in Vec::from_iter(waiting.map(|(key, _)| *key)) {
            if !self.resend(&key, false, now)
                && let Some(hint) = otherwise
            {
                self.end(&key, Reply::Hint(hint), now);
            }
        }
    }

    /// Says whether another box has got the call.
    fn resend(&mut self, key: &Key, was_shed: bool, now: Instant) -> bool {
        let UnderWay { tried, rank, .. } = self.under_way[key];
        if key.only_box.is_some() || tried.len() == MAX_BOXES_TRIED {
            return false;
        }
        let Ok(seat) = self.boxes.cheapest(&tried, rank, now) else {
            return false;
        };
        let seat = self.counter_or(key, seat, was_shed, now);
        // Only a `finish` is worth a place in a second queue.
        let has_room = rank == Rank::Opening && self.boxes.has_room(seat);
        if was_shed && !has_room && rank != Rank::Finishing {
            return false;
        }
        if !self.retries.spend(now) {
            self.counts.add(Event::RetryBudgetSpent);
            return false;
        }
        self.counts.add(Event::Resent);
        self.send(key, seat, now);
        true
    }

    /// Whether another box seems to have a majority, unless too many have told this call that they lack one.
    fn others_serve(&mut self, key: &Key, call: &UnderWay<W>, now: Instant) -> bool {
        let except = match &call.tried[..] {
            [.., last] if self.suspects.was_shed(key, now) => &[*last],
            tried if tried.len() == MAX_BOXES_TRIED => return false,
            tried => tried,
        };
        key.only_box.is_none() && self.boxes.cheapest(except, call.rank, now).is_ok()
    }

    pub(super) fn take(&mut self, key: &Key) -> Option<UnderWay<W>> {
        let call = self.under_way.remove(key)?;
        self.keys.remove(&call.number);
        if call.is_inside {
            self.gate.leave();
        }
        Some(call)
    }

    pub(super) fn end(&mut self, key: &Key, reply: Reply, now: Instant) {
        let Some(call) = self.take(key) else {
            return;
        };
        self.call_seconds.observe((now - call.since).as_secs_f64());
        let (is_finish, earlier) = (call.is_finish, self.deliveries.len());
        match reply {
            // That was one box's word, and the others had no time for the call, or were not asked.
            Reply::Hint(Hint::NoMajority) if self.others_serve(key, &call, now) => {
                self.end_with_hint(call.callers, key.id, Hint::Overload)
            }
            // A box says this whenever it does not serve, whatever the cause.
            Reply::Hint(Hint::NoMajority) => {
                let hint = self.boxes.why_not(Some(Room::NoMajority), now);
                self.end_with_hint(call.callers, key.id, hint)
            }
            // A hint is not kept: the next copy of the call may fare better.
            Reply::Hint(hint) => self.end_with_hint(call.callers, key.id, hint),
            Reply::Answer(ref answer) => {
                self.counts.add(Event::Answered);
                self.answers.insert(*key, **answer, now);
                self.deliver(call.callers, key.id, &reply);
            }
        }
        // Opens set the wait. A `finish` goes before them when it returns, and ends `unknown` if it has no time left to.
        if is_finish {
            (self.deliveries[earlier..].iter_mut()).for_each(|it| it.wait = it.wait.min(LONG_WAIT));
        }
    }

    pub(super) fn end_with_hint(
        &mut self,
        callers: impl IntoIterator<Item = Caller<W>>,
        id: CallId,
        hint: Hint,
    ) {
        self.counts.add(match hint {
            Hint::NoMajority => Event::NoMajority,
            Hint::NoBox => Event::NoBox,
            Hint::Overload => Event::Overload,
            Hint::Unreadable => Event::Unreadable,
            Hint::GaveUp | Hint::Working | Hint::BadPass | Hint::ExpiredPass => Event::GaveUp,
        });
        self.deliver(callers, id, &Reply::Hint(hint));
    }
}
