//! Owners and attackers. Both retry with the same id or share, hedge at several boxes and vanish.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use hushvault_core::Request;
use hushvault_protocol::exchange::{Binding, ClientExchange, Share, Try};
use hushvault_protocol::password::{BackupKey, Stretched};
use hushvault_protocol::wire::{Begin, Change, Enroll, Finish, Response};
use hushvault_protocol::{AccountId, EnrollmentId, Version};

use super::agenda::{millis, seconds};
use super::changers::{Beliefs, Deed};
use super::machine::Address;
use super::process::Input;
use super::world::{Checked, Happening, World};
use crate::history::{self, Got, Line};

/// Passwords are numbers, and every account is enrolled with this one.
pub const RIGHT: u32 = 0;

pub struct Clients {
    pub calls: Vec<Call>,
    pub connections: Vec<Connection>,
    pub history: Vec<Line>,
    stretched: BTreeMap<u32, Rc<Stretched>>,
    /// How many accounts someone has set out to enroll.
    enrolling: usize,
    /// How many clients have yet to arrive.
    pub expected: usize,
    pub beliefs: Beliefs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Enroll,
    Status,
    Try(Guess),
    /// A try with this password, on an account that changes.
    Owner(u32, Deed),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guess {
    Right,
    Wrong,
    /// A proof from another wrong password on each connection, all under one share.
    Several,
    /// The right password, under the share of a try that was answered `wrong`. No history can express this.
    RightUnderSpentId,
}

/// How a client behaves. The default is patient and honest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Manner {
    pub only_at: Option<usize>,
    /// How many boxes it asks at once, besides the first.
    hedges: usize,
    /// It sends `w0′·M` as its share, which makes Z the identity exactly when its guess is right.
    identity_share: bool,
    /// It takes each box's share and sends no proof.
    abandons: bool,
}

pub struct Call {
    pub account: usize,
    pub op: Op,
    pub share: Share,
    password: u32,
    entropy: [u8; 64],
    pub result: Option<Got>,
    manner: Manner,
    enrollment_id: EnrollmentId,
    key: [u8; 32],
    start: Duration,
    /// Proofs and enrollments that were sent and not refused.
    in_doubt: usize,
    /// Until then it loses every answer that would end it.
    pub deaf_until: Duration,
    /// The latest that a box has shown.
    version: Version,
}

pub struct Connection {
    pub call: usize,
    pub password: u32,
    to: Address,
    exchange: Option<ClientExchange>,
    /// The version that its proof or enrollment was for.
    sent_for: Option<Version>,
}

pub enum ClientEvent {
    Arrive,
    Changer(usize),
    Retry(usize),
    Reply(usize, Box<Response>),
    GiveUp(usize),
}

pub fn account_id(account: usize) -> AccountId {
    AccountId::new(format!("account {account}")).expect("the name is short")
}

impl Clients {
    pub fn new() -> Self {
        let history = vec![Line::Clock { slack_us: 0 }];
        Self {
            calls: Vec::new(),
            connections: Vec::new(),
            history,
            stretched: BTreeMap::new(),
            enrolling: 0,
            expected: 0,
            beliefs: Beliefs::default(),
        }
    }

    pub fn all_concluded(&self) -> bool {
        self.expected == 0 && self.calls.iter().all(|call| call.result.is_some())
    }

    fn typed(&mut self, password: u32, entropy: &[u8; 64]) -> Try {
        Try::new((*self.stretched(password)).clone(), entropy)
    }

    /// Only the phone stretches, so a simulation skips that.
    fn stretched(&mut self, password: u32) -> Rc<Stretched> {
        let output = || std::array::from_fn(|at| password.to_le_bytes()[at % 4]);
        self.stretched.entry(password).or_insert_with(|| Rc::new(Stretched::from_output(&output()))).clone()
    }
}

impl Manner {
    pub fn only_at(machine: usize) -> Self {
        Self { only_at: Some(machine), ..Self::default() }
    }
}

impl World {
    pub fn schedule_calls(&mut self, calls: usize, within: Duration) {
        self.clients.expected += calls;
        for _ in 0..calls {
            let delay = self.dice.up_to(within);
            self.agenda.after(delay, Happening::Client(ClientEvent::Arrive));
        }
    }

    pub fn client_event(&mut self, event: ClientEvent) -> Checked {
        match event {
            ClientEvent::Arrive => self.arrive(),
            ClientEvent::Changer(account) => self.changer_arrives(account),
            ClientEvent::Retry(call) => self.retry(call),
            ClientEvent::Reply(connection, response) => return self.hear(connection, *response),
            ClientEvent::GiveUp(call) => {
                let got = if self.clients.calls[call].in_doubt > 0 { Got::Unknown } else { Got::Refused };
                self.conclude(call, got, None, None);
            }
        }
        Ok(())
    }

    fn arrive(&mut self) {
        self.clients.expected -= 1;
        let known = self.clients.enrolling;
        // Low numbers are favoured, so that some accounts are driven to their limit.
        let bound = self.dice.within(1..=known.max(1));
        let account = self.dice.below(bound);
        match self.dice.below(20) {
            roll if known < self.plan.accounts && (known == 0 || roll < 6) => self.enroll_next(),
            0 => self.call_somehow(account, Op::Enroll),
            1..3 => self.call_somehow(known, Op::Status),
            3..8 => self.call_somehow(account, Op::Status),
            8..12 => self.call_somehow(account, Op::Try(Guess::Right)),
            12 => self.call_somehow(known, Op::Try(Guess::Right)),
            13 => self.call_somehow(account, Op::Try(Guess::Several)),
            14 if self.dice.chance(0.3) => {
                (0..self.dice.within(3..=12)).for_each(|_| self.call_somehow(account, Op::Try(Guess::Wrong)));
            }
            _ => self.call_somehow(account, Op::Try(Guess::Wrong)),
        }
    }

    /// Sometimes two phones race to enroll the same account.
    fn enroll_next(&mut self) {
        let account = self.clients.enrolling;
        self.clients.enrolling += 1;
        (0..self.dice.pick(&[1, 1, 1, 2])).for_each(|_| self.call_somehow(account, Op::Enroll));
    }

    pub fn call_somehow(&mut self, account: usize, op: Op) {
        let manner = Manner {
            only_at: self.dice.chance(0.2).then(|| self.dice.below(self.machines.len())),
            hedges: self.dice.pick(&[0, 0, 0, 0, 0, 0, 1, 2]),
            identity_share: self.dice.chance(0.15),
            abandons: self.dice.chance(0.03),
        };
        let vanishes = self.dice.chance(0.15);
        let patience = if vanishes { self.dice.any_scale_up_to(millis(500)) } else { seconds(3) };
        self.call(account, op, manner, patience);
    }

    pub fn call(&mut self, account: usize, op: Op, manner: Manner, patience: Duration) -> usize {
        let call = self.clients.calls.len();
        let probed = matches!(op, Op::Try(Guess::Right | Guess::Wrong))
            && self.watch.probe.chooses(call, self.agenda.now());
        let wrong =
            matches!(op, Op::Try(Guess::Wrong | Guess::Several)) != (probed && self.watch.probe.flips);
        let password = match op {
            Op::Owner(password, _) => password,
            _ if wrong => 1 + call as u32,
            _ => RIGHT,
        };
        // A zero scalar leaves just the mask as the share. Owners repeat passwords, so it would make their tries one.
        let entropy =
            if manner.identity_share && !matches!(op, Op::Owner(..)) { [0; 64] } else { self.dice.bytes() };
        let share = if let Op::Try(_) | Op::Owner(..) = op {
            self.clients.typed(password, &entropy).share()
        } else {
            Share([0; 32])
        };
        self.clients.calls.push(Call {
            account,
            op,
            share,
            password,
            entropy,
            result: None,
            manner,
            enrollment_id: EnrollmentId(self.dice.bytes()),
            key: self.dice.bytes(),
            start: self.now(),
            in_doubt: 0,
            deaf_until: Duration::ZERO,
            version: 0,
        });
        self.trace(format_args!("call {call}: {op:?} on account {account}, {manner:?}"));
        self.agenda.after(Duration::ZERO, Happening::Client(ClientEvent::Retry(call)));
        self.agenda.after(patience, Happening::Client(ClientEvent::GiveUp(call)));
        call
    }

    fn retry(&mut self, call: usize) {
        let Call { result: None, manner, .. } = self.clients.calls[call] else { return };
        for _ in 0..=manner.hedges {
            let machine = manner.only_at.unwrap_or_else(|| self.dice.below(self.machines.len()));
            if let Some(to) = self.address(machine) {
                self.connect(call, to);
            }
        }
        let pause = millis(400) + self.dice.up_to(millis(800));
        self.agenda.after(pause, Happening::Client(ClientEvent::Retry(call)));
    }

    fn connect(&mut self, index: usize, to: Address) {
        let right = self.clients.stretched(RIGHT);
        let connection = self.clients.connections.len();
        let call = &mut self.clients.calls[index];
        let account = account_id(call.account);
        let request = match call.op {
            Op::Status => Request::Status(account),
            Op::Try(_) | Op::Owner(..) => Request::Begin(account, Begin { share: call.share }),
            Op::Enroll => {
                call.in_doubt += 1;
                let (verifier, wrapped_key) = (right.verifier(), right.wrap(&BackupKey::new(call.key)));
                Request::Enroll(
                    account,
                    Enroll {
                        enrollment_id: call.enrollment_id,
                        verifier,
                        wrapped_key,
                        version: call.version,
                    },
                )
            }
        };
        let password = match call.op {
            Op::Try(Guess::Several) => u32::MAX - connection as u32,
            _ => call.password,
        };
        let sent_for = (call.op == Op::Enroll).then_some(call.version);
        self.clients.connections.push(Connection { call: index, password, to, exchange: None, sent_for });
        self.send_request(connection, request);
    }

    fn send_request(&mut self, connection: usize, request: Request) {
        let (to, delay) = (self.clients.connections[connection].to, self.client_delay());
        self.agenda.after(delay, Happening::Input(to, Input::Request(connection, Box::new(request))));
    }

    pub fn reply(&mut self, connection: usize, response: Response) {
        if !(self.operator.at_large && self.dice.chance(0.05)) {
            let delay = self.client_delay();
            self.agenda.after(delay, Happening::Client(ClientEvent::Reply(connection, Box::new(response))));
        }
    }

    fn client_delay(&mut self) -> Duration {
        let stalls = self.operator.at_large && self.dice.chance(0.05);
        Duration::from_micros(10) + self.dice.any_scale_up_to(if stalls { seconds(3) } else { millis(40) })
    }

    fn hear(&mut self, connection: usize, response: Response) -> Checked {
        let Connection { call: index, password, ref mut exchange, sent_for, to } =
            self.clients.connections[connection];
        let (exchange, call) = (exchange.take(), &mut self.clients.calls[index]);
        if let Response::Share { version, .. } | Response::Vacant { version } = response
            && version > call.version
        {
            (call.version, call.in_doubt) = (version, 0);
        }
        match response {
            Response::Share { share, version } if version == call.version => {
                return self.prove(connection, &share);
            }
            Response::Vacant { .. } if call.result.is_none() => self.connect(index, to),
            Response::Share { .. } | Response::Vacant { .. } => {}
            _ if self.agenda.now() < call.deaf_until => {}
            _ if sent_for.is_some_and(|version| version < call.version) => {}
            Response::Changed if matches!(call.op, Op::Owner(_, Deed::Erase)) => {
                self.conclude(index, Got::Erased, None, None)
            }
            Response::Changed => self.conclude(index, Got::Changed, None, None),
            Response::Refused { .. } => {
                call.in_doubt -= usize::from(exchange.is_some() || call.op == Op::Enroll)
            }
            Response::Unknown | Response::Denied { .. } | Response::Invalid { .. } => {}
            Response::Key { proof, parcel, guesses_left } => {
                let wrapped = exchange.and_then(|exchange| exchange.open(&proof, &parcel).ok());
                let key = wrapped.and_then(|wrapped| self.clients.stretched(password).unwrap(&wrapped).ok());
                let key = key.ok_or_else(|| format!("call {index} got a parcel that does not open"))?;
                self.conclude(index, Got::Key, Some(guesses_left), Some(*key.expose()));
            }
            Response::Wrong { guesses_left } => self.conclude(index, Got::Wrong, Some(guesses_left), None),
            Response::Active { guesses_left } => self.conclude(index, Got::Active, Some(guesses_left), None),
            Response::Enrolled => self.conclude(index, Got::Enrolled, None, None),
            Response::Exists => self.conclude(index, Got::Exists, None, None),
            Response::Locked => self.conclude(index, Got::Locked, None, None),
            // A hedge has already sent a proof, so the account has appeared since, and this try may count.
            Response::NoAccount if call.in_doubt > 0 => {}
            Response::NoAccount => self.conclude(index, Got::NoAccount, None, None),
        }
        Ok(())
    }

    fn prove(&mut self, connection: usize, box_share: &Share) -> Checked {
        let Connection { call, password, .. } = self.clients.connections[connection];
        let call = &mut self.clients.calls[call];
        if call.result.is_some() || call.manner.abandons {
            return Ok(());
        }
        call.in_doubt += 1;
        let (op, key, version) = (call.op, BackupKey::new(call.key), call.version);
        let (binding, entropy) =
            (Binding { fleet: self.keys.fleet(), account: account_id(call.account) }, call.entropy);
        let proved = self.clients.typed(password, &entropy).prove(&binding, box_share);
        let (exchange, proof) = proved.map_err(|_| "a box sent a share that is no point")?;
        self.wiretap.expect(&proof, connection);
        self.clients.connections[connection].exchange = Some(exchange);
        self.clients.connections[connection].sent_for = Some(version);
        let request = match op {
            Op::Owner(_, Deed::Change(new)) => {
                let new = self.clients.stretched(new);
                Request::Change(Change { proof, verifier: new.verifier(), wrapped_key: new.wrap(&key) })
            }
            Op::Owner(_, Deed::Erase) => Request::Erase(Finish { proof }),
            _ => Request::Finish(Finish { proof }),
        };
        self.send_request(connection, request);
        Ok(())
    }

    /// The first result of a call is the one that goes into the history.
    fn conclude(&mut self, index: usize, result: Got, guesses_left: Option<u8>, key: Option<[u8; 32]>) {
        let now = self.now();
        let call = &mut self.clients.calls[index];
        if call.result.is_some() {
            return;
        }
        call.result = Some(result);
        let (account, op, share) = (call.account, call.op, call.share);
        let record = |password: Option<usize>, key: Option<[u8; 32]>| history::Call {
            account: account_id(account).as_str().to_owned(),
            start_us: call.start.as_micros() as u64,
            end_us: now.as_micros() as u64,
            password: password.map(|number| number.to_string()),
            new_password: if let Op::Owner(_, Deed::Change(new)) = op { Some(new.to_string()) } else { None },
            key: key.map(hex::encode),
            result,
            guesses_left,
            forged: false,
        };
        self.clients.history.extend(match op {
            Op::Enroll => Some(Line::Enroll(record(Some(0), Some(call.key)))),
            Op::Status => Some(Line::Status(record(None, None))),
            Op::Try(Guess::Right) => Some(Line::Recover(record(Some(0), key))),
            Op::Try(Guess::Wrong | Guess::Several) => Some(Line::Recover(record(Some(1 + index), key))),
            Op::Try(Guess::RightUnderSpentId) => None,
            Op::Owner(typed, Deed::Recover) => Some(Line::Recover(record(Some(typed as usize), key))),
            Op::Owner(typed, Deed::Change(_)) => {
                Some(Line::Change(record(Some(typed as usize), Some(call.key))))
            }
            Op::Owner(typed, Deed::Erase) => Some(Line::Erase(record(Some(typed as usize), None))),
        });
        self.clients.beliefs.learn(account, op, result);
        self.trace(format_args!("call {index} ends: {result:?} {guesses_left:?}"));
        if op == Op::Try(Guess::Several) && result == Got::Wrong {
            let again = self.call(account, Op::Try(Guess::RightUnderSpentId), Manner::default(), seconds(2));
            self.clients.calls[again].share = share;
        }
    }
}
