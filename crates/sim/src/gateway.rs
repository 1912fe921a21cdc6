//! Everything between a phone and a box.

use std::time::Duration;

use hushvault_protocol::packet::Reply;

use super::agenda::{millis, seconds};
use super::clients::ClientEvent;
use super::process::Input;
use super::world::{Happening, World};

#[derive(Default)]
pub struct Gateway {
    pub deliveries: Vec<Delivery>,
}

/// One copy of an envelope, given to one box.
pub struct Delivery {
    pub envelope: usize,
}

impl World {
    /// Each envelope goes to a box of its own, so most calls finish at another box than they opened at.
    pub fn post(&mut self, envelope: usize) {
        let only_at = self.clients.calls[self.clients.envelopes[envelope].call].manner.only_at;
        let machine = only_at.unwrap_or_else(|| self.dice.below(self.machines.len()));
        let Some(to) = self.address(machine) else { return };
        let (delivery, delay) = (self.gateway.deliveries.len(), self.client_delay());
        self.gateway.deliveries.push(Delivery { envelope });
        self.agenda.after(delay, Happening::Input(to, Input::Call(delivery)));
    }

    pub fn reply(&mut self, delivery: usize, reply: Reply) {
        if !(self.operator.at_large && self.dice.chance(0.05)) {
            let (envelope, delay) = (self.gateway.deliveries[delivery].envelope, self.client_delay());
            self.agenda.after(delay, Happening::Client(ClientEvent::Reply(envelope, reply)));
        }
    }

    fn client_delay(&mut self) -> Duration {
        let stalls = self.operator.at_large && self.dice.chance(0.05);
        Duration::from_micros(10) + self.dice.any_scale_up_to(if stalls { seconds(3) } else { millis(40) })
    }
}
