//! Gets one sealed call to a box and its answer back, by racing datagrams against HTTPS.
//!
//! Everything here acts on what gateways say in the clear, which anyone can forge. So it may choose where and
//! when to send the same bytes again, and give a reason for a failure. It can conclude nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hushvault_edge::envelope::SealedCall;
use hushvault_edge::packet::{CallId, LONG_WAIT, Packer, RETURNED, ReplyExt};
use hushvault_protocol::envelope::Envelope;
use hushvault_protocol::pace::{Pace, QuickSites};
use hushvault_protocol::wire::{Answer, Hint, Reply};

use super::datagrams::Datagrams;
use super::https::Https;
use super::lookout::Lookout;
use super::timing::{Distances, WAIT_WORTH_TELLING, Work};
use super::tour::{Setback, Tour};
use super::{Event, Failure, Fleet, GatewayId, Turn, earliest};
use crate::{Credentials, Obstacle, Options};

/// One site may be misconfigured or hostile. When this many agree that a call is no good, waiting will not help.
const SITES_TO_GIVE_UP: usize = 3;

/// A call on its way. Every copy of it has the same bytes, so a gateway does its work once.
pub struct Call {
    sealed: SealedCall,
    credentials: Arc<Credentials>,
    only_box: Option<u8>,
    id: CallId,
    probe_id: CallId,
    /// What a box should take over it, and what it may.
    pub due: Duration,
    pub work: Duration,
    pub distances: Distances,
    pub sent_at: Duration,
    /// The longest that a gateway has told it to wait. From then on its packets say so, and let new calls go first.
    told_to_wait: Option<Duration>,
    /// The sites that have said so of this call.
    without_majority: BTreeSet<usize>,
    overloaded: BTreeSet<usize>,
    against_the_pass: BTreeMap<usize, Obstacle>,
}

/// A reply, as far as it matters to the choice of gateway.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    Answer,
    /// The gateway has the call.
    Working,
    /// A probe has found that the gateway would serve the call.
    Ready,
    Setback(Setback),
}

impl Call {
    pub fn datagrams(&self) -> Vec<Vec<u8>> {
        self.packer(self.id).datagrams(&self.sealed.bytes)
    }

    pub fn whole(&self) -> Vec<u8> {
        self.packer(self.id).whole(&self.sealed.bytes)
    }

    pub fn probe(&self) -> Vec<u8> {
        self.packer(self.probe_id).whole(&[])
    }

    pub fn has_returned(&self) -> bool {
        self.told_to_wait.is_some()
    }

    pub fn has_met_overload(&self) -> bool {
        !self.overloaded.is_empty()
    }

    pub fn must_wait_long(&self) -> bool {
        self.told_to_wait >= Some(WAIT_WORTH_TELLING)
    }

    /// If gateways may ignore this call for lack of room, the wait that their silence stands for.
    pub fn wait_in_silence(&self) -> Option<Duration> {
        (self.told_to_wait).filter(|wait| *wait >= LONG_WAIT && !self.is_finish())
    }

    /// Gateways acknowledge these at once.
    pub fn is_finish(&self) -> bool {
        matches!(Envelope::of(&self.sealed.bytes), Some(Envelope::Finish(_)))
    }

    /// An answer that has waited for a commit says little about the round trip.
    pub fn times_the_link(&self, heard: Heard) -> bool {
        heard != Heard::Answer || self.work.is_zero()
    }

    fn packer(&self, id: CallId) -> Packer<'_> {
        Packer {
            credentials: &self.credentials,
            id,
            only_box: self.only_box.or(self.has_returned().then_some(RETURNED)),
        }
    }
}

pub struct Courier {
    datagrams: Option<Datagrams>,
    https: Https,
    /// Whether HTTPS has a part in this call at present.
    by_https: bool,
    /// The site that the app or the fleet file has named.
    home: Option<usize>,
    only_box: Option<u8>,
    /// As the last answer told them.
    distances: Distances,
    quick_sites: Option<QuickSites>,
    call: Option<Call>,
    /// The gravest, but for a lost majority.
    obstacle: Obstacle,
    /// The sites that have found the pass or the seal bad.
    rejected_by: Vec<usize>,
    /// How many have gateways.
    sites: usize,
    /// The file's `nearest` leads to one of its sites, so it is no further witness, unless there is no other.
    no_witness: Option<usize>,
}

impl Courier {
    pub fn new(fleet: &Fleet, options: &Options, turn: &mut Turn) -> Self {
        let file = fleet.file();
        let sites: Vec<_> = (0..file.sites.len())
            .filter(|site| !fleet.site(*site).is_empty())
            .collect();
        let named = options.site.filter(|site| sites.contains(site));
        let known = named.or(file.nearest.as_ref().map(|_| file.sites.len()));
        let home = known.unwrap_or_else(|| sites[turn.below(sites.len())]);
        // Both ways take the gateways in one order, so that what HTTPS finds out is of use to the datagrams.
        let lot = turn.below(1 << 16);
        let datagrams = (!options.https_only)
            .then(|| Tour::new(fleet, home, |gateway| gateway.datagrams.is_some(), lot))
            .flatten();
        let https = Tour::new(fleet, home, |_| true, lot).expect("the home site has a gateway");
        Self {
            datagrams: datagrams.map(|tour| {
                Datagrams::new(
                    tour,
                    options.copies.clamp(1, 4),
                    known.is_none(),
                    https.gateways(),
                )
            }),
            https: Https::new(https, known.is_none()),
            by_https: false,
            home: known,
            only_box: options.only_box,
            distances: Distances::new(Pace::default()),
            quick_sites: None,
            call: None,
            obstacle: Obstacle::Unreachable,
            rejected_by: Vec::new(),
            sites: sites.len(),
            no_witness: (!sites.is_empty()).then_some(file.sites.len()),
        }
    }

    /// Takes the place of any earlier call.
    pub fn send(
        &mut self,
        sealed: SealedCall,
        work: Work,
        credentials: Arc<Credentials>,
        turn: &mut Turn,
    ) {
        let (id, probe_id) = (CallId::taking_waits(turn.bytes()), CallId(turn.bytes()));
        let call = Call {
            sealed,
            credentials,
            only_box: self.only_box,
            id,
            probe_id,
            due: self.distances.time_for(work),
            work: self.distances.most_for(work),
            distances: self.distances,
            sent_at: turn.now,
            told_to_wait: None,
            without_majority: BTreeSet::new(),
            overloaded: BTreeSet::new(),
            against_the_pass: BTreeMap::new(),
        };
        if let Some(datagrams) = &mut self.datagrams {
            datagrams.begin(&call, turn);
        }
        (self.call, self.by_https, self.obstacle) = (Some(call), false, Obstacle::Unreachable);
        self.rejected_by.clear();
        self.advance(turn);
    }

    pub fn stop(&mut self) {
        self.call = None;
    }

    /// Probes the gateway until the next call.
    pub fn look_out(&mut self, credentials: &Credentials, turn: &mut Turn) {
        if let Some(datagrams) = self.datagrams.as_mut().filter(|it| it.suffice()) {
            datagrams.lookout = Some(Lookout::new(credentials, self.only_box, turn));
        }
    }

    /// While the person is still typing, a lost packet costs no wait.
    pub fn set_preparing(&mut self, is_preparing: bool) {
        self.https.is_preparing = is_preparing;
        (self.datagrams.iter_mut()).for_each(|it| it.is_preparing = is_preparing);
    }

    /// Sends the next call to another site.
    pub fn move_on(&mut self) {
        self.datagrams.iter_mut().for_each(|it| it.tour.move_on());
        self.https.tour.move_on();
    }

    pub fn call(&self) -> Option<&Call> {
        self.call.as_ref()
    }

    /// The best reason so far why the last call has no answer.
    ///
    /// A site that is cut off says `no_majority` too, and silent ones may be serving others. So most must say it.
    /// And if most turn the pass down, no other site's word may keep the app from renewing it.
    pub fn obstacle(&self) -> Obstacle {
        let Some(call) = &self.call else {
            return self.obstacle;
        };
        match call.against_the_pass.values().max() {
            Some(it) if self.are_most(call.against_the_pass.keys()) || self.is_hopeless() => *it,
            _ if self.are_most(call.without_majority.iter()) => Obstacle::NoMajority,
            _ => self.obstacle,
        }
    }

    fn are_most<'a>(&self, sites: impl Iterator<Item = &'a usize>) -> bool {
        sites.filter(|it| self.no_witness != Some(**it)).count() > self.sites / 2
    }

    pub fn is_hopeless(&self) -> bool {
        self.call.is_some() && self.rejected_by.len() >= self.sites.clamp(1, SITES_TO_GIVE_UP)
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let Some(call) = &self.call else {
            return self.datagrams.as_ref()?.lookout.as_ref()?.wake_at();
        };
        let datagrams = self
            .datagrams
            .as_ref()
            .and_then(|datagrams| datagrams.wake_at(call));
        earliest([
            datagrams,
            self.https.wake_at(call).filter(|_| self.by_https),
        ])
    }

    /// Gives the call's answer, once. Whatever else the event sets off waits for [`Self::advance`].
    pub fn handle(&mut self, event: Event, turn: &mut Turn) -> Option<Answer> {
        let mut answer = None;
        match event {
            Event::Datagram { gateway, bytes } => {
                self.datagrams
                    .as_mut()?
                    .heard_between_calls(gateway, bytes, turn.now);
                let heard = self.read(gateway, bytes, &mut answer)?;
                self.datagrams
                    .as_mut()?
                    .heard(gateway, heard, self.call.as_ref()?, turn);
            }
            Event::SocketFailed(gateway) => self.datagrams.as_mut()?.failed(gateway, turn),
            Event::Connected { connection, timed } => {
                self.https
                    .connected(connection, timed, self.call.as_ref(), turn)
            }
            Event::Acknowledged(connection) => {
                self.https.acknowledged(connection)?;
                self.obstacle = self.obstacle.max(Obstacle::NoAnswer);
            }
            Event::Response { connection, bytes } => {
                let (gateway, took) = self.https.responded(connection, turn.now)?;
                // What is no reply at all comes from something that is no gateway, such as a captive portal.
                let heard = match Reply::decode(bytes) {
                    Some(_) => self.read(gateway, bytes, &mut answer)?,
                    None => Heard::Setback(Setback::Dead),
                };
                let call = self.call.as_ref()?;
                self.https.heard(
                    gateway,
                    heard,
                    took.filter(|_| call.times_the_link(heard)),
                    turn,
                );
            }
            Event::ConnectionFailed {
                connection,
                failure,
            } => {
                if failure == Failure::BadCertificate {
                    self.obstacle = self.obstacle.max(Obstacle::Certificate);
                }
                let refused_by = self.https.failed(connection, failure, turn);
                self.datagrams
                    .as_mut()?
                    .connection_refused(refused_by?, turn);
            }
            Event::Start(_) | Event::Timer | Event::Stretched(_) => {}
        }
        if let Some(sites) = self.quick_sites.take() {
            (self.datagrams.iter_mut()).for_each(|it| it.prefer(sites, self.home));
            self.https.prefer(sites, self.home);
        }
        answer.inspect(|_| self.stop())
    }

    pub fn advance(&mut self, turn: &mut Turn) {
        match (&mut self.datagrams, &self.call) {
            (Some(datagrams), Some(call)) => datagrams.advance(call, turn),
            (Some(datagrams), None) => datagrams.look_out(turn),
            (None, _) => {}
        }
        if self.datagrams.as_ref().is_some_and(Datagrams::suffice) {
            self.by_https = false;
            self.https.disconnect(turn);
        } else if let Some(call) = &self.call {
            if !std::mem::replace(&mut self.by_https, true) {
                self.https.begin(call, self.datagrams.is_some(), turn);
            }
            self.https.advance(call, turn);
        }
    }

    /// `None` for a reply to anything but the present call or its probes.
    fn read(
        &mut self,
        from: GatewayId,
        bytes: &[u8],
        answer: &mut Option<Answer>,
    ) -> Option<Heard> {
        let (call, (id, reply)) = (self.call.as_mut()?, Reply::decode(bytes)?);
        let hint = match reply {
            Reply::Answer(sealed) if id == call.id => {
                *answer = call.sealed.answers.open(&sealed);
                if let Some((answer, salt)) = answer.as_ref().zip(sealed.0.first_chunk()) {
                    self.distances = Distances::new(Pace::from_salt(salt).unwrap_or_default());
                    self.quick_sites = QuickSites::from_salt(salt, answer);
                    return Some(Heard::Answer);
                }
                Hint::Unreadable
            }
            Reply::Hint(hint) if id == call.id || id == call.probe_id => hint,
            Reply::Answer(_) | Reply::Hint(_) => return None,
        };
        if hint == Hint::Overload || (hint == Hint::Working && id == call.probe_id) {
            call.without_majority.remove(&from.site);
        }
        let refused = Heard::Setback(Setback::Refused);
        let (obstacle, heard) = match hint {
            Hint::Working if id == call.id => (Obstacle::NoAnswer, Heard::Working),
            Hint::Working => (Obstacle::NoAnswer, Heard::Ready),
            // A gateway says this while it starts or stops, when its neighbour in the same site would serve.
            Hint::NoBox if self.only_box.is_none() => {
                (Obstacle::NoAnswer, Heard::Setback(Setback::Dead))
            }
            Hint::GaveUp | Hint::NoBox => (Obstacle::NoAnswer, refused),
            Hint::NoMajority => {
                call.without_majority.insert(from.site);
                (Obstacle::NoAnswer, refused)
            }
            Hint::Overload => {
                let wait = Reply::wait_in(bytes);
                call.told_to_wait = call.told_to_wait.max(wait);
                // One site may lie, however often it speaks. A long wait needs the word of a second.
                call.overloaded.insert(from.site);
                let is_alone = call.overloaded.len() == 1 && self.sites > 1;
                let wait = wait.map(|it| if is_alone { it.min(LONG_WAIT) } else { it });
                (
                    Obstacle::Overload,
                    Heard::Setback(Setback::Overloaded(wait)),
                )
            }
            Hint::Unreadable => (Obstacle::FalseFleet, refused),
            Hint::BadPass => (Obstacle::BadPass, refused),
            Hint::ExpiredPass => (Obstacle::Credentials, refused),
        };
        self.obstacle = self.obstacle.max(obstacle);
        if let Hint::BadPass | Hint::ExpiredPass = hint {
            call.against_the_pass.insert(from.site, obstacle);
        }
        if matches!(hint, Hint::Unreadable | Hint::BadPass | Hint::ExpiredPass)
            && self.no_witness != Some(from.site)
            && !self.rejected_by.contains(&from.site)
        {
            self.rejected_by.push(from.site);
        }
        Some(heard)
    }
}
