//! Everything between a phone and a box. In most seeds it is hostile while the storm lasts.
//!
//! It keeps every envelope. It loses, delays, repeats and splices them, replays them long afterwards, gives an
//! answer to the wrong caller, and makes up hints.

use std::ops::Range;
use std::time::Duration;

use hushvault_protocol::envelope::{Salt, SealedTicket};
use hushvault_protocol::wire::{Hint, Reply};

use super::agenda::{millis, seconds};
use super::clients::ClientEvent;
use super::process::Input;
use super::watch::broken;
use super::world::{Checked, Happening, World};

/// Where the parts of a `Finish` lie.
const TICKET: Range<usize> = 1..1 + size_of::<SealedTicket>();
const SALT: Range<usize> = TICKET.end..TICKET.end + size_of::<Salt>();

const LIES: [Hint; 7] = {
    use Hint::*;
    [
        Working, NoMajority, Overload, GaveUp, Unreadable, BadPass, NoBox,
    ]
};

#[derive(Default)]
pub struct Gateway {
    pub deliveries: Vec<Delivery>,
    /// The sum of all delays that were drawn for the way between a phone and a box.
    pub travel: Duration,
}

/// One copy of an envelope, given to one box.
pub struct Delivery {
    pub envelope: usize,
    /// What the box gets instead.
    pub altered: Option<Vec<u8>>,
}

impl World {
    /// Each envelope goes to a box of its own, so most calls finish at another box than they opened at.
    pub fn post(&mut self, envelope: usize) {
        if self.misbehaves() && !self.abuse(envelope) {
            return;
        }
        let only_at = self.clients.calls[self.clients.envelopes[envelope].call]
            .manner
            .only_at;
        self.hand_over(
            Delivery {
                envelope,
                altered: None,
            },
            only_at,
        );
    }

    /// Says whether the envelope is also delivered as it should be.
    fn abuse(&mut self, envelope: usize) -> bool {
        match self.dice.below(7) {
            0 => return false,
            1 => (0..self.dice.within(1..=self.plan.boxes.min(8)))
                .for_each(|_| self.replay(envelope)),
            2 => self.replay_later(envelope),
            3 => {
                self.note("a gateway claimed a refusal, and delivered later");
                (0..3).for_each(|_| self.lie_about(envelope));
                self.replay_later(envelope);
                return false;
            }
            4 => self.lie_about(envelope),
            5 => self.alter(envelope),
            _ => self.replay_the_past(envelope),
        }
        true
    }

    fn misbehaves(&mut self) -> bool {
        self.operator.at_large && self.dice.chance(self.plan.hostility)
    }

    pub fn replay(&mut self, envelope: usize) {
        self.hand_over(
            Delivery {
                envelope,
                altered: None,
            },
            None,
        );
    }

    fn replay_later(&mut self, envelope: usize) {
        let delay = self.dice.any_scale_up_to(seconds(30));
        self.agenda.after(delay, Happening::Replay(envelope));
    }

    /// Replays a few old envelopes of the same account, whose record may have changed since.
    fn replay_the_past(&mut self, envelope: usize) {
        for old in self.dice.sample(self.kin_of(envelope), 3) {
            self.replay(old);
        }
    }

    /// When the storm and any reopening are over, the gateway delivers some of all that it has kept.
    pub fn spill_the_hoard(&mut self) -> Checked {
        if self.plan.hostility > 0.0 {
            if self.dice.chance(0.3) {
                self.let_tickets_expire();
            }
            for old in self.dice.sample(0..self.clients.envelopes.len(), 20) {
                self.replay(old);
            }
            self.run_for(millis(300))?;
        }
        Ok(())
    }

    /// The other envelopes for the same account, oldest first, but for those with the same bytes.
    fn kin_of(&self, envelope: usize) -> Vec<usize> {
        let envelopes = &self.clients.envelopes;
        let account = |one: usize| self.clients.calls[envelopes[one].call].account;
        let differs =
            |other: usize| envelopes[other].sealed.bytes != envelopes[envelope].sealed.bytes;
        (0..envelopes.len())
            .filter(|other| account(*other) == account(envelope) && differs(*other))
            .collect()
    }

    /// Puts the ticket or the salt of another `Finish` into this one, or else flips a bit.
    fn alter(&mut self, envelope: usize) {
        let envelopes = &self.clients.envelopes;
        let finishes = |one: &usize| envelopes[*one].version.is_some();
        let donor = self
            .kin_of(envelope)
            .into_iter()
            .rfind(finishes)
            .filter(|_| finishes(&envelope));
        let (part, mut bytes) = (
            if self.dice.chance(0.8) { TICKET } else { SALT },
            envelopes[envelope].sealed.bytes.clone(),
        );
        match donor.map(|donor| &envelopes[donor].sealed.bytes[part.clone()]) {
            Some(other) if *other != bytes[part.clone()] => {
                bytes[part].copy_from_slice(other);
                self.note("a gateway spliced two calls");
            }
            _ => {
                let at = self.dice.below(bytes.len());
                bytes[at] ^= 1 << self.dice.below(8);
            }
        }
        self.hand_over(
            Delivery {
                envelope,
                altered: Some(bytes),
            },
            None,
        );
    }

    fn lie_about(&mut self, envelope: usize) {
        let lie = Reply::Hint(self.dice.pick(&LIES));
        self.hand_back(envelope, lie);
    }

    fn hand_over(&mut self, delivery: Delivery, only_at: Option<usize>) {
        let machine = only_at.unwrap_or_else(|| self.dice.below(self.machines.len()));
        let Some(to) = self.address(machine) else {
            return;
        };
        let (number, delay) = (self.gateway.deliveries.len(), self.client_delay());
        self.gateway.deliveries.push(delivery);
        self.agenda
            .after(delay, Happening::Input(to, Input::Call(number)));
    }

    pub fn reply(&mut self, delivery: usize, reply: Reply) -> Checked {
        if self.replies_through_a_site(delivery, &reply) {
            return Ok(());
        }
        let envelope = self.gateway.deliveries[delivery].envelope;
        if self.misbehaves() {
            match self.dice.below(4) {
                0 => {
                    self.lie_about(envelope);
                    return Ok(());
                }
                1 => {
                    let delay = self.dice.any_scale_up_to(seconds(5));
                    self.agenda.after(
                        delay,
                        Happening::Client(ClientEvent::Reply(envelope, reply.clone())),
                    );
                }
                2 => self.replay_the_past(envelope),
                _ => self.misdeliver(envelope, &reply)?,
            }
        }
        if !(self.operator.at_large && self.dice.chance(0.05)) {
            self.hand_back(envelope, reply);
        }
        Ok(())
    }

    /// If the answer to a typo opened for the next try under that ticket, a right password would hear `wrong`.
    fn misdeliver(&mut self, envelope: usize, reply: &Reply) -> Checked {
        for other in self.kin_of(envelope).into_iter().rev().take(4) {
            if matches!(reply, Reply::Answer(sealed) if self.clients.envelopes[other].sealed.answers.open(sealed).is_some())
            {
                return Err(broken(
                    2,
                    "an answer opened for another call than the one that it answers",
                ));
            }
            self.hand_back(other, reply.clone());
        }
        Ok(())
    }

    fn hand_back(&mut self, envelope: usize, reply: Reply) {
        let delay = self.client_delay();
        self.agenda.after(
            delay,
            Happening::Client(ClientEvent::Reply(envelope, reply)),
        );
    }

    pub fn client_delay(&mut self) -> Duration {
        let stalls = self.operator.at_large && self.dice.chance(0.05);
        let longest = if stalls { seconds(3) } else { millis(40) };
        let delay = Duration::from_micros(10) + self.dice.any_scale_up_to(longest);
        self.gateway.travel += delay;
        delay
    }
}
