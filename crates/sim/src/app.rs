//! Phones that run the real client's state machine, so that its rules meet real faults and a hostile gateway.
//!
//! A person keeps a phone across calls. After `unknown` they type the same again, which is still one try, or else
//! give the phone up.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hushvault_check::history::Got;
use hushvault_client::machine::{
    AppRequest, ConnectionId, Effect, Event, Fleet, GatewayId, Session,
};
use hushvault_client::{BackupKey, FleetFile, Gateway, Obstacle, Options, Outcome, Stretching};
use hushvault_edge::envelope::SealedCall;
use hushvault_edge::packet::{CallId, Packet, ReplyExt};
use hushvault_kernel::keys::Keys;
use hushvault_protocol::Version;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::token::IssuerKey;
use hushvault_protocol::wire::{Aim, Answer, Finish, Hint, Purpose, Reply, Try};
use hushvault_twin::inside::{Asking, look_inside};
use rand::rngs::StdRng;

use super::agenda::{millis, seconds};
use super::changers::Deed;
use super::clients::{Call, Op, RIGHT, account_id, stretch};
use super::phone::{Envelope, Proven};
use super::sites::Sites;
use super::watch::broken;
use super::world::{Checked, Happening, World};

/// A false box gets an uncounted guess for each proof, so one request makes no more than this.
const MOST_PROOFS: u8 = 4;

pub struct Apps {
    fleet: Arc<Fleet>,
    phones: Vec<Phone>,
    /// For each envelope that an app has sent, the phone and the way back.
    senders: BTreeMap<usize, (usize, CallId, Option<Way>)>,
    /// For each envelope that is a recall, the share that it asks about.
    recalls: BTreeMap<usize, Share>,
    /// The envelopes that ask what became of a reset.
    pub reset_recalls: BTreeSet<usize>,
    /// The tries of which an app has heard that they had no effect, each with the last version for which that holds.
    /// One that has lost a race goes on to a later version, where it may be wrong.
    dead: BTreeMap<Share, Version>,
    /// If so, calls go through these, and not through the usual gateway.
    pub sites: Option<Sites>,
}

struct Phone {
    session: Session,
    random: StdRng,
    account: usize,
    issuer: IssuerKey,
    state: State,
    wake_at: Option<Duration>,
    sent: BTreeMap<CallId, Sent>,
    /// In the present request since its last key, under whatever `x`, and whether the last was to recover.
    proofs: (u8, bool),
    /// The version that its last proof was for.
    proved: Option<Version>,
    /// The envelopes with this call's `Finish`es, of which a copy might still take effect for all that it has heard.
    unsettled: BTreeSet<usize>,
    /// It has heard that none of them had an effect, or ever will.
    is_cleared: bool,
    /// It has heard `wrong` from a recall, whose count is the present one and not that which the try left.
    recalled_wrong: bool,
    /// The passwords that it has heard to be wrong, and how many calls had been made by then.
    typos: BTreeMap<u32, usize>,
}

#[derive(Default)]
struct Sent {
    pieces: BTreeMap<u8, Vec<u8>>,
    /// Once all the pieces have come.
    envelope: Option<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Idle,
    Calling { call: usize, again: bool },
    GivenUp,
}

#[derive(Clone, Copy)]
pub enum Way {
    Datagram(GatewayId),
    Post(ConnectionId),
}

pub enum AppEvent {
    Prepare,
    Start,
    Timer,
    Connected(ConnectionId),
    Acknowledged(ConnectionId),
    Heard(Way, Vec<u8>),
}

impl Apps {
    pub fn new(keys: &Keys) -> Self {
        let gateway = Gateway {
            url: "https://gateway".into(),
            datagrams: Some("gateway:443".into()),
            addresses: Vec::new(),
        };
        let file = FleetFile {
            version: Default::default(),
            fleet: keys.fleet(),
            root: None,
            serial: 0,
            key: keys.public_key(),
            stretching: Stretching::CHEAP,
            least_stretching: Stretching::CHEAP,
            pepper: keys.founding().charter.pepper,
            test_fleet: false,
            sites: vec![vec![gateway]; 2],
            nearest: None,
            gateway_roots: None,
            predecessor: None,
        };
        let fleet = Arc::new(Fleet::new(file).expect("the file is sound"));
        Self {
            fleet,
            phones: Vec::new(),
            senders: BTreeMap::new(),
            recalls: BTreeMap::new(),
            reset_recalls: BTreeSet::new(),
            dead: BTreeMap::new(),
            sites: None,
        }
    }

    #[cfg(test)]
    pub fn give_each_site_a_gateway(&mut self) {
        let mut file = FleetFile::clone(self.fleet.file());
        file.sites = vec![file.sites[0].clone(); 5];
        self.fleet = Arc::new(Fleet::new(file).expect("the file is sound"));
        self.sites = Some(Sites::default());
    }

    pub fn recalled(&self, envelope: usize) -> Option<Share> {
        self.recalls.get(&envelope).copied()
    }

    /// Whether a proof with this share, for this version, can never count.
    pub fn is_dead(&self, share: Share, version: Option<Version>) -> bool {
        (self.dead.get(&share)).is_some_and(|through| version <= Some(*through))
    }

    pub fn has_sent(&self, envelope: usize) -> bool {
        self.senders.contains_key(&envelope)
    }
}

impl World {
    pub fn start_app(&mut self, call: usize) {
        let account = self.clients.calls[call].account;
        let idle = self
            .apps
            .phones
            .iter()
            .position(|one| one.account == account && one.state == State::Idle);
        let phone = idle
            .filter(|_| self.dice.chance(0.8) && self.apps.sites.is_none())
            .unwrap_or_else(|| self.new_phone(account));
        let own = &mut self.apps.phones[phone];
        own.state = State::Calling { call, again: false };
        (own.is_cleared, own.recalled_wrong) = (false, false);
        own.unsettled.clear();
        // A write that began after a verdict, and has been acknowledged, has put that verdict out of date.
        own.typos.retain(|_, since| {
            !self.clients.calls[*since..].iter().any(|it| {
                let has_written = matches!(it.result, Some(Got::Changed | Got::Erased));
                it.account == account && matches!(it.op, Op::Owner(..)) && has_written
            })
        });
        self.agenda
            .after(Duration::ZERO, Happening::App(phone, AppEvent::Start));
    }

    fn new_phone(&mut self, account: usize) -> usize {
        let options = Options {
            site: self.dice.pick(&[Some(0), Some(0), Some(1), None]),
            deadline: self.dice.pick(&[millis(150), seconds(1), seconds(3)]),
            https_only: self.dice.chance(0.2),
            copies: 1,
            ..Options::default()
        };
        let options = (self.apps.sites.as_ref()).map_or(options, |it| it.options.clone());
        let (credentials, mut random) = (
            self.service.credentials(account, &mut self.dice),
            self.dice.generator(),
        );
        let session = Session::new(
            self.apps.fleet.clone(),
            account_id(account).as_str(),
            credentials,
            options,
            &mut random,
        );
        let (mut session, sent) = (session.expect("the credentials are sound"), BTreeMap::new());
        session.on_receipt(|_| true);
        let phone = Phone {
            session,
            random,
            account,
            issuer: self.service.issuer(),
            state: State::Idle,
            wake_at: None,
            sent,
            proofs: (0, false),
            proved: None,
            unsettled: BTreeSet::new(),
            is_cleared: false,
            recalled_wrong: false,
            typos: BTreeMap::new(),
        };
        self.apps.phones.push(phone);
        self.apps.phones.len() - 1
    }

    pub fn app_event(&mut self, index: usize, event: AppEvent) -> Checked {
        let (now, phone) = (self.agenda.now(), &mut self.apps.phones[index]);
        let event = match (&event, phone.state) {
            (_, State::GivenUp) => return Ok(()),
            (AppEvent::Prepare, State::Idle) => Event::Start(AppRequest::Prepare),
            (AppEvent::Start, State::Calling { call, .. }) => {
                phone.proofs.0 = 0;
                Event::Start(request(&self.clients.calls[call]))
            }
            (AppEvent::Timer, _) if phone.wake_at.take_if(|due| *due <= now).is_some() => {
                Event::Timer
            }
            (AppEvent::Prepare | AppEvent::Start | AppEvent::Timer, _) => return Ok(()),
            (&AppEvent::Connected(connection), _) => Event::Connected {
                connection,
                timed: true,
            },
            (&AppEvent::Acknowledged(connection), _) => Event::Acknowledged(connection),
            (&AppEvent::Heard(Way::Datagram(gateway), ref bytes), _) => {
                Event::Datagram { gateway, bytes }
            }
            (&AppEvent::Heard(Way::Post(connection), ref bytes), _) => {
                Event::Response { connection, bytes }
            }
        };
        phone.session.handle(now, event, &mut phone.random);
        while let Some(effect) = self.apps.phones[index].session.next_effect() {
            if self.connects_to_a_site(index, &effect) {
                continue;
            }
            match effect {
                Effect::Datagram { gateway, bytes } => {
                    self.take_packet(index, Way::Datagram(gateway), &bytes)?
                }
                Effect::Post { connection, bytes } => {
                    self.take_packet(index, Way::Post(connection), &bytes)?
                }
                Effect::Connect { connection, .. } => {
                    self.tell_app(index, AppEvent::Connected(connection))
                }
                Effect::Done(outcome) => self.app_is_done(index, outcome)?,
                _ => {}
            }
        }
        let phone = &mut self.apps.phones[index];
        let wanted = phone
            .session
            .wake_at()
            .map(|due| due.max(now) + Duration::from_micros(1));
        let wanted = wanted.map(|due| Duration::from_micros(due.as_micros() as u64));
        if let Some(wanted) = wanted.filter(|wanted| phone.wake_at.is_none_or(|due| *wanted < due))
        {
            phone.wake_at = Some(wanted);
            self.agenda
                .after(wanted - now, Happening::App(index, AppEvent::Timer));
        }
        Ok(())
    }

    fn tell_app(&mut self, index: usize, event: AppEvent) {
        let delay = self.client_delay();
        self.agenda.after(delay, Happening::App(index, event));
    }

    fn take_packet(&mut self, index: usize, way: Way, bytes: &[u8]) -> Checked {
        let packet = Packet::decode(bytes).ok_or("the client sent something that is no packet")?;
        let id = packet.label.id;
        if packet.piece.is_empty() {
            self.acknowledge(
                index,
                way,
                AppEvent::Heard(way, Reply::Hint(Hint::Working).encode(id)),
            );
            return Ok(());
        }
        let Sent { pieces, envelope } = self.apps.phones[index].sent.entry(id).or_default();
        pieces.insert(packet.index, packet.piece.into());
        let envelope = match *envelope {
            _ if packet.index + 1 < packet.count => return Ok(()),
            Some(envelope) => envelope,
            None => {
                let bytes = std::mem::take(pieces).into_values().flatten().collect();
                let envelope = self.open_envelope(index, bytes)?;
                self.apps.phones[index].sent.entry(id).or_default().envelope = Some(envelope);
                envelope
            }
        };
        self.apps.senders.insert(envelope, (index, id, Some(way)));
        match self.apps.sites {
            Some(_) => self.take_at_its_site(index, (envelope, id), way),
            None => self.post(envelope),
        }
        Ok(())
    }

    /// The watch follows every proof, so it looks into what the client has sealed.
    fn open_envelope(&mut self, index: usize, bytes: Vec<u8>) -> Checked<usize> {
        let (answers, asking) =
            look_inside(&self.twin_keys, &bytes).ok_or("the client's call does not open")?;
        let Phone {
            state,
            account,
            issuer,
            ..
        } = self.apps.phones[index];
        // An `Open` that only prepares is put down to any call on its account.
        let any = || {
            self.clients
                .calls
                .iter()
                .rposition(|call| call.account == account && call.manner.real)
        };
        let call = if let State::Calling { call, .. } = state {
            call
        } else {
            any().expect("a call made the phone")
        };
        let is_open = matches!(asking, Asking::Open(_));
        let (version, issuer) = ((!is_open).then_some(0), is_open.then_some(issuer));
        let guess = match asking {
            Asking::Finish(ref finish, version) if let Finish::Try(typed) = &**finish => {
                self.apps.phones[index].proved = version;
                Some(self.follow_try(index, call, typed.clone())?)
            }
            Asking::Open(Purpose::RecallReset(_)) => {
                self.apps.reset_recalls.insert(self.clients.envelopes.len());
                None
            }
            Asking::Open(Purpose::Recall(share)) => {
                let envelope = self.clients.envelopes.len();
                self.apps.recalls.insert(envelope, share);
                None
            }
            _ => None,
        };
        if !is_open {
            let phone = &mut self.apps.phones[index];
            phone.unsettled.insert(self.clients.envelopes.len());
            phone.is_cleared = false;
        }
        let sealed = Rc::new(SealedCall { bytes, answers });
        self.clients.envelopes.push(Envelope {
            call,
            sealed,
            issuer,
            version,
            guess,
        });
        Ok(self.clients.envelopes.len() - 1)
    }

    fn follow_try(
        &mut self,
        index: usize,
        call: usize,
        Try {
            share,
            proof,
            aim,
            earlier,
            ..
        }: Try,
    ) -> Checked<Proven> {
        let is_cleared = std::mem::take(&mut self.apps.phones[index].is_cleared);
        let (own, proofs) = (
            &mut self.clients.calls[call],
            &mut self.apps.phones[index].proofs,
        );
        let recovers = matches!(aim, Aim::Recover | Aim::RecoverAgain);
        if is_cleared && own.share != share {
            self.apps.dead.insert(own.share, Version::MAX);
        }
        // A change of password is two tries, of which the first recovers the key.
        let has_key = own.progress.in_doubt && proofs.1 && !recovers;
        if has_key {
            proofs.0 = 0;
        }
        if !own.progress.in_doubt || has_key || is_cleared && own.share != share {
            (own.progress.in_doubt, own.share, proofs.1) = (true, share, recovers);
            if !self.watch.seals.is_fresh_x(share, stretch(own.password)) {
                return Err(broken(
                    8,
                    format!("the client used an earlier `x` for call {call}"),
                ));
            }
        }
        proofs.0 += 1;
        if own.share != share {
            return Err(broken(
                2,
                format!("the client took a second `x` for call {call}, whose proof had left"),
            ));
        }
        if proofs.0 > MOST_PROOFS {
            return Err(broken(
                8,
                format!("the client made too many proofs for call {call}"),
            ));
        }
        let version = self.apps.phones[index].proved;
        self.wiretap
            .expect(&proof, call, own.account, (share, version));
        // Nobody knows which of an owner's passwords is right.
        if own.password == RIGHT || matches!(own.op, Op::Owner(..)) {
            self.wiretap
                .typos
                .extend(earlier.into_iter().map(|share| (own.account, share)));
        }
        Ok(Proven {
            password: own.password,
            share,
            proof,
            exchange: None,
        })
    }

    pub fn app_hears_by(&mut self, way: Way, envelope: usize, reply: &Reply) -> Checked {
        self.apps
            .senders
            .entry(envelope)
            .and_modify(|it| it.2 = Some(way));
        self.app_hears(envelope, reply)
    }

    /// A post gets one response. A datagram may get any number.
    pub fn app_hears(&mut self, envelope: usize, reply: &Reply) -> Checked {
        let Some((index, id, way)) = self.apps.senders.get_mut(&envelope) else {
            return Ok(());
        };
        let Some(back) = way.take_if(|way| matches!(way, Way::Post(_))).or(*way) else {
            return Ok(());
        };
        let (index, bytes) = (*index, reply.encode(*id));
        let Envelope {
            call,
            sealed,
            guess,
            ..
        } = &self.clients.envelopes[envelope];
        let recalled = self.apps.recalled(envelope);
        if let Reply::Answer(answer) = reply
            && let phone = &mut self.apps.phones[index]
            && match recalled.or(guess.as_ref().map(|it| it.share)) {
                Some(share) => share == self.clients.calls[*call].share,
                None => phone.unsettled.contains(&envelope),
            }
            && matches!(phone.state, State::Calling { call: own, .. } if own == *call)
        {
            match sealed.answers.open(answer) {
                // It speaks for this `Finish` alone.
                Some(Answer::Barred) if phone.unsettled.remove(&envelope) => {
                    phone.is_cleared = phone.unsettled.is_empty()
                }
                // The earlier ones named no later version.
                Some(Answer::Vacant { .. }) => phone.unsettled.retain(|it| *it > envelope),
                _ if recalled.is_none() && guess.is_none() => {}
                Some(Answer::Unseen { version }) if Some(version) > phone.proved => {
                    phone.unsettled.clear();
                    phone.is_cleared = true;
                    let through = phone.proved.unwrap_or(Version::MAX);
                    self.apps.dead.extend(recalled.map(|it| (it, through)));
                }
                // The next ticket says as much, but the phone may go on with the same `x`.
                Some(Answer::Exchange { version, .. } | Answer::SameKey { version, .. })
                    if Some(version) > phone.proved =>
                {
                    phone.unsettled.clear();
                    phone.is_cleared = true
                }
                Some(Answer::Wrong { .. }) if recalled.is_some() => phone.recalled_wrong = true,
                _ => {}
            }
        }
        self.app_event(index, AppEvent::Heard(back, bytes))
    }

    fn app_is_done(&mut self, index: usize, outcome: Outcome) -> Checked {
        let State::Calling { call, again } = self.apps.phones[index].state else {
            return Ok(());
        };
        let Call {
            op,
            password,
            ref progress,
            ..
        } = self.clients.calls[call];
        let Phone {
            is_cleared,
            recalled_wrong,
            ..
        } = self.apps.phones[index];
        let in_two_tries = matches!(op, Op::Owner(typed, Deed::Change(new)) if new != typed);
        let (got, guesses_left, key) = match outcome {
            // A second reset would be another call.
            Outcome::Unknown { .. } if matches!(op, Op::Reset(_)) => (Got::Unknown, None, None),
            Outcome::Unknown { .. } if self.apps.sites.is_some() => (Got::Unknown, None, None),
            // So would these, after this. An erasure is never made anew.
            Outcome::Unknown {
                reason: Obstacle::MaybeChanged | Obstacle::OwnChange,
            } if matches!(op, Op::Enroll | Op::Owner(_, Deed::Change(_))) => {
                (Got::Unknown, None, None)
            }
            Outcome::Unknown { .. }
                if !in_two_tries && self.dice.chance(if again { 0.3 } else { 0.8 }) =>
            {
                self.note("a person typed the same again after `unknown`");
                self.apps.phones[index].state = State::Calling { call, again: true };
                let pause = self.dice.any_scale_up_to(seconds(2));
                self.agenda
                    .after(pause, Happening::App(index, AppEvent::Start));
                return Ok(());
            }
            Outcome::Unknown { .. } => (Got::Unknown, None, None),
            // These say nothing of what the first typing did.
            Outcome::Locked | Outcome::NoAccount | Outcome::Denied { .. } if again => {
                (Got::Unknown, None, None)
            }
            Outcome::Refused { .. } | Outcome::Denied { .. }
                if !is_cleared && (again || progress.in_doubt && !in_two_tries) =>
            {
                return Err(broken(
                    2,
                    format!("the client called call {call} refused, though its proof had left"),
                ));
            }
            Outcome::Refused { .. } => (Got::Refused, None, None),
            Outcome::Denied { .. } => (Got::Denied, None, None),
            Outcome::Invalid { .. } if matches!(op, Op::Reset(_)) => (Got::Invalid, None, None),
            Outcome::Invalid { reason } => {
                return Err(format!("the client found call {call} invalid: {reason}"));
            }
            Outcome::Key { key, guesses_left } => {
                (Got::Key, Some(guesses_left), Some(*key.expose()))
            }
            // It sent no proof, and repeats an earlier try's verdict. The history holds it to having had no effect.
            Outcome::Wrong { .. } if !progress.in_doubt => {
                if !self.apps.phones[index].typos.contains_key(&password) {
                    return Err(broken(
                        7,
                        format!(
                            "the client called call {call} wrong, and never tried it on this record"
                        ),
                    ));
                }
                (Got::Refused, None, None)
            }
            Outcome::Wrong { .. } if recalled_wrong => (Got::Wrong, None, None),
            Outcome::Wrong { guesses_left, .. } => (Got::Wrong, Some(guesses_left), None),
            Outcome::Active { guesses_left } => (Got::Active, Some(guesses_left), None),
            Outcome::Enrolled { guesses_left } => (Got::Enrolled, Some(guesses_left), None),
            Outcome::Exists => (Got::Exists, None, None),
            Outcome::Changed => (Got::Changed, None, None),
            Outcome::Erased => (Got::Erased, None, None),
            Outcome::Locked => (Got::Locked, None, None),
            Outcome::NoAccount => (Got::NoAccount, None, None),
        };
        self.apps.phones[index]
            .typos
            .extend((got == Got::Wrong).then_some((password, self.clients.calls.len())));
        self.apps.phones[index].state = if got == Got::Unknown {
            State::GivenUp
        } else {
            State::Idle
        };
        if self.operator.at_large && self.dice.chance(0.3) {
            let pause = self.dice.any_scale_up_to(seconds(1));
            self.agenda
                .after(pause, Happening::App(index, AppEvent::Prepare));
        }
        super::totals::count(&mut self.totals.outcomes, got.into());
        self.conclude(call, got, guesses_left, key);
        Ok(())
    }
}

fn request(call: &Call) -> AppRequest {
    let (password, key) = (stretch(call.password).into(), BackupKey::new(call.key));
    match call.op {
        Op::Enroll => AppRequest::Enroll {
            password: stretch(RIGHT).into(),
            key,
        },
        Op::Status => AppRequest::Status,
        Op::Try(_) | Op::Owner(_, Deed::Recover) => AppRequest::Recover { password },
        Op::Owner(typed, Deed::Change(new)) if new == typed => {
            AppRequest::ReplaceKey { password, key }
        }
        Op::Owner(_, Deed::Change(new)) => AppRequest::ChangePassword {
            current: password,
            new: stretch(new).into(),
        },
        Op::Owner(_, Deed::Erase) => AppRequest::Erase { password },
        Op::Reset(new) => AppRequest::ResetPassword {
            key,
            new: stretch(new).into(),
        },
        Op::Delete => AppRequest::Delete,
    }
}
