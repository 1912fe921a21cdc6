//! An honest gateway in each site, for tests of how long an app waits. It merges copies, and lags as its boxes do.

use std::collections::BTreeMap;
use std::time::Duration;

use hushvault_client::Options;
use hushvault_client::machine::{ConnectionId, Effect};
use hushvault_edge::packet::{CallId, ReplyExt};
use hushvault_protocol::wire::{Hint, Reply};

use super::agenda::millis;
use super::app::{AppEvent, Way};
use super::clients::ClientEvent;
use super::gateway::Delivery;
use super::process::Input;
use super::world::{Happening, World};

/// Between a phone and any gateway.
const ROUND_TRIP: Duration = millis(70);

#[derive(Default)]
pub struct Sites {
    /// For new phones.
    pub options: Options,
    /// The site at the end of each phone's connections.
    connections: Vec<((usize, ConnectionId), usize)>,
    /// By their deliveries.
    under_way: BTreeMap<usize, UnderWay>,
}

struct UnderWay {
    envelope: usize,
    site: usize,
    ways_back: Vec<Way>,
}

impl World {
    pub fn connects_to_a_site(&mut self, phone: usize, effect: &Effect) -> bool {
        let (
            Some(sites),
            &Effect::Connect {
                connection,
                gateway,
            },
        ) = (&mut self.apps.sites, effect)
        else {
            return false;
        };
        sites.connections.push(((phone, connection), gateway.site));
        let connected = Happening::App(phone, AppEvent::Connected(connection));
        self.agenda.after(ROUND_TRIP, connected);
        true
    }

    /// What a gateway says without asking a box.
    pub fn acknowledge(&mut self, phone: usize, way: Way, event: AppEvent) {
        let delay = match self.site_behind(phone, way) {
            Some(site) => ROUND_TRIP + self.lag_of(site),
            None => self.client_delay(),
        };
        self.agenda.after(delay, Happening::App(phone, event));
    }

    pub fn take_at_its_site(&mut self, phone: usize, (envelope, id): (usize, CallId), way: Way) {
        let site = self.site_behind(phone, way).expect("it is connected");
        if self.clients.envelopes[envelope].version.is_some() {
            let event = match way {
                Way::Post(connection) => AppEvent::Acknowledged(connection),
                Way::Datagram(_) => AppEvent::Heard(way, Reply::Hint(Hint::Working).encode(id)),
            };
            self.acknowledge(phone, way, event);
        }
        let (machine, lag) = (self.dice.pick(&self.boxes_in(site)), self.lag_of(site));
        let (Some(to), Some(sites)) = (self.address(machine), &mut self.apps.sites) else {
            return;
        };
        let mut calls = sites.under_way.values_mut();
        if let Some(call) = calls.find(|it| (it.envelope, it.site) == (envelope, site)) {
            return call
                .ways_back
                .extend(matches!(way, Way::Post(_)).then_some(way));
        }
        let (delivery, ways_back, altered) = (self.gateway.deliveries.len(), vec![way], None);
        sites.under_way.insert(
            delivery,
            UnderWay {
                envelope,
                site,
                ways_back,
            },
        );
        self.gateway.deliveries.push(Delivery { envelope, altered });
        self.agenda
            .after(lag, Happening::Input(to, Input::Call(delivery)));
        let call = self.clients.envelopes[envelope].call;
        self.trace(format_args!(
            "call {call} sends envelope {envelope} to box {machine}"
        ));
    }

    pub fn replies_through_a_site(&mut self, delivery: usize, reply: &Reply) -> bool {
        let Some(call) = (self.apps.sites.as_mut()).and_then(|it| it.under_way.remove(&delivery))
        else {
            return false;
        };
        for way in call.ways_back {
            let event = ClientEvent::ReplyBy(way, call.envelope, reply.clone());
            self.agenda.after(
                ROUND_TRIP + 2 * self.lag_of(call.site),
                Happening::Client(event),
            );
        }
        true
    }

    fn site_behind(&self, phone: usize, way: Way) -> Option<usize> {
        let sites = self.apps.sites.as_ref()?;
        match way {
            Way::Datagram(gateway) => Some(gateway.site),
            Way::Post(connection) => (sites.connections.iter())
                .find_map(|&(it, site)| (it == (phone, connection)).then_some(site)),
        }
    }

    pub fn boxes_in(&self, site: usize) -> Vec<usize> {
        (0..self.plan.boxes)
            .filter(|it| self.site_of(*it) == site)
            .collect()
    }

    fn lag_of(&self, site: usize) -> Duration {
        let lags = self
            .boxes_in(site)
            .into_iter()
            .map(|it| self.network.lags[it]);
        lags.min().unwrap_or_default()
    }
}
