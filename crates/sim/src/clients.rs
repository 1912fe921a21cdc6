//! Owners and attackers. Both retry with the same id or share, hedge at several boxes and vanish.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use hushvault_edge::exchange::Prover;
use hushvault_edge::password::Stretched;
use hushvault_protocol::Version;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::wire::Reply;
use hushvault_protocol::{AccountId, EnrollmentId};

use super::agenda::{millis, seconds};
use super::app::Way;
use super::changers::{Beliefs, Deed};
use super::phone::{Envelope, Opened, Progress};
use super::service::Token;
use super::world::{Checked, Happening, World};
use hushvault_check::history::{self, Got, Line};

/// Passwords are numbers, and every account is enrolled with this one.
pub const RIGHT: u32 = 0;

pub struct Clients {
    pub calls: Vec<Call>,
    pub envelopes: Vec<Envelope>,
    /// For each account, the last ticket that any phone got.
    pub tickets: BTreeMap<usize, Rc<Opened>>,
    pub history: Vec<Line>,
    /// How many accounts someone has set out to enroll.
    enrolling: usize,
    /// How many clients have yet to arrive.
    pub expected: usize,
    pub beliefs: Beliefs,
    /// Whether the record of an account, at a version, holds a backup key, as far as boxes have said.
    pub holds_key: BTreeMap<(usize, Version, [u8; 32]), bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Enroll,
    Status,
    Try(Guess),
    /// A try with this password, on an account that changes.
    Owner(u32, Deed),
    /// To this password.
    Reset(u32),
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guess {
    Right,
    Wrong,
    /// A proof from another wrong password in each `Finish`, all under one share.
    Several,
    /// The right password, under the share of a try that was answered `wrong`. No history can express this.
    RightUnderSpentId,
}

/// How a client behaves. The default is patient and honest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Manner {
    pub only_at: Option<usize>,
    /// How many boxes it asks at once, besides the first.
    pub hedges: usize,
    /// It begins with a ticket from an earlier call, if there is one.
    prepared: bool,
    /// It sends `w0′·M` as its share, which makes Z the identity exactly when its guess is right.
    identity_share: bool,
    /// It takes each box's share and sends no proof.
    pub abandons: bool,
    pub token: Token,
    /// The real client makes the call, in whatever manner it likes.
    pub real: bool,
}

pub struct Call {
    pub account: usize,
    pub op: Op,
    pub share: Share,
    pub password: u32,
    pub entropy: [u8; 64],
    pub result: Option<Got>,
    pub manner: Manner,
    pub enrollment_id: EnrollmentId,
    pub key: [u8; 32],
    start: Duration,
    /// Until then it loses every answer that would end it.
    pub deaf_until: Duration,
    pub progress: Progress,
}

pub enum ClientEvent {
    Arrive,
    Changer(usize),
    Dial(usize),
    Retry(usize),
    /// To this envelope.
    Reply(usize, Reply),
    /// The same, to an app by this way.
    ReplyBy(Way, usize, Reply),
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
            envelopes: Vec::new(),
            tickets: BTreeMap::new(),
            history,
            enrolling: 0,
            expected: 0,
            beliefs: Beliefs::default(),
            holds_key: BTreeMap::new(),
        }
    }

    pub fn all_concluded(&self) -> bool {
        self.expected == 0 && self.calls.iter().all(|call| call.result.is_some())
    }
}

/// Only the phone stretches, so a simulation skips that.
pub fn stretch(password: u32) -> Stretched {
    Stretched::from_output(&std::array::from_fn(|at| password.to_le_bytes()[at % 4]))
}

impl Call {
    /// Three phones in four keep one.
    pub fn anchor(&self) -> Option<[u8; 32]> {
        (self.entropy.first_chunk().copied()).filter(|it| it[0] % 4 > 0 && !self.manner.real)
    }

    /// Two calls with no `x` would make the same proof under one ticket, and the wiretap could not tell them apart.
    pub fn is_prepared(&self) -> bool {
        let Manner {
            prepared,
            identity_share,
            token,
            ..
        } = self.manner;
        prepared
            && !identity_share
            && token == Token::Own
            && matches!(self.op, Op::Try(_) | Op::Owner(..) | Op::Reset(_))
    }
}

impl Manner {
    pub fn only_at(machine: usize) -> Self {
        Self {
            only_at: Some(machine),
            ..Self::default()
        }
    }
}

impl World {
    pub fn schedule_calls(&mut self, calls: usize, within: Duration) {
        self.clients.expected += calls;
        for _ in 0..calls {
            let delay = self.dice.up_to(within);
            self.agenda
                .after(delay, Happening::Client(ClientEvent::Arrive));
        }
    }

    pub fn client_event(&mut self, event: ClientEvent) -> Checked {
        match event {
            ClientEvent::Arrive => self.arrive(),
            ClientEvent::Changer(account) => self.changer_arrives(account),
            ClientEvent::Dial(call) => return self.dial(call),
            ClientEvent::Retry(call) => self.retry(call),
            ClientEvent::Reply(envelope, reply) if self.apps.has_sent(envelope) => {
                return self.app_hears(envelope, &reply);
            }
            ClientEvent::Reply(envelope, reply) => return self.hear(envelope, &reply),
            ClientEvent::ReplyBy(way, envelope, reply) => {
                return self.app_hears_by(way, envelope, &reply);
            }
            ClientEvent::GiveUp(call) => {
                let got = if self.clients.calls[call].progress.in_doubt {
                    Got::Unknown
                } else {
                    Got::Refused
                };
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
                (0..self.dice.within(3..=12))
                    .for_each(|_| self.call_somehow(account, Op::Try(Guess::Wrong)));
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
        if op != Op::Try(Guess::Several) && self.dice.chance(self.plan.real_clients) {
            self.call(
                account,
                op,
                Manner {
                    real: true,
                    ..Manner::default()
                },
                Duration::MAX,
            );
            return;
        }
        let manner = Manner {
            only_at: self
                .dice
                .chance(0.2)
                .then(|| self.dice.below(self.machines.len())),
            hedges: self.dice.pick(&[0, 0, 0, 0, 0, 0, 1, 2]),
            prepared: self.dice.chance(0.4),
            identity_share: self.dice.chance(0.15),
            abandons: self.dice.chance(0.03),
            token: if self.dice.chance(0.02) {
                self.dice.pick(&[Token::Borrowed, Token::Forged])
            } else {
                Token::Own
            },
            real: false,
        };
        let vanishes = self.dice.chance(0.15);
        let patience = if vanishes {
            self.dice.any_scale_up_to(millis(500))
        } else {
            seconds(3)
        };
        self.call(account, op, manner, patience);
    }

    pub fn call(&mut self, account: usize, op: Op, manner: Manner, patience: Duration) -> usize {
        let call = self.clients.calls.len();
        let probed = matches!(op, Op::Try(Guess::Right | Guess::Wrong))
            && self.watch.probe.chooses(call, self.agenda.now());
        let wrong = matches!(op, Op::Try(Guess::Wrong | Guess::Several))
            != (probed && self.watch.probe.flips);
        let password = match op {
            Op::Owner(password, _) => password,
            _ if wrong => 1 + call as u32,
            _ => RIGHT,
        };
        // A zero scalar leaves just the mask as the share. Owners repeat passwords, so it would make their tries one.
        let entropy = if manner.identity_share && !matches!(op, Op::Owner(..)) {
            [0; 64]
        } else {
            self.dice.bytes()
        };
        let share = if let Op::Try(_) | Op::Owner(..) = op {
            Prover::new(stretch(password), &entropy).share()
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
            deaf_until: Duration::ZERO,
            progress: Progress::default(),
        });
        self.trace(format_args!(
            "call {call}: {op:?} on account {account}, {manner:?}"
        ));
        if manner.real {
            self.start_app(call);
        } else {
            self.agenda
                .after(Duration::ZERO, Happening::Client(ClientEvent::Dial(call)));
            self.agenda
                .after(patience, Happening::Client(ClientEvent::GiveUp(call)));
        }
        call
    }

    /// The first result of a call is the one that goes into the history.
    pub fn conclude(
        &mut self,
        index: usize,
        result: Got,
        guesses_left: Option<u8>,
        key: Option<[u8; 32]>,
    ) {
        let now = self.now();
        let call = &mut self.clients.calls[index];
        if call.result.is_some() {
            return;
        }
        call.result = Some(result);
        let (account, op, share) = (call.account, call.op, call.share);
        // A try that was counted, and retried until its account had been closed, hears `locked`.
        let was_forgotten = result == Got::Locked
            && matches!(op, Op::Try(Guess::Wrong | Guess::Several) | Op::Owner(..))
            && now - call.start >= self.plan.tuning.close_after
            && self
                .wiretap
                .closed
                .contains(&self.keys.hash(&account_id(account)).0);
        let record = |password: Option<usize>, key: Option<[u8; 32]>| history::Call {
            account: account_id(account).as_str().to_owned(),
            start_us: call.start.as_micros() as u64,
            end_us: now.as_micros() as u64,
            password: password.map(|number| number.to_string()),
            new_password: if let Op::Owner(_, Deed::Change(new)) | Op::Reset(new) = op {
                Some(new.to_string())
            } else {
                None
            },
            key: key.map(hex::encode),
            result: if was_forgotten { Got::Unknown } else { result },
            guesses_left,
            forged: false,
            malformed: false,
        };
        // Only what became of the try is unknown. The account must still have been locked when it heard so.
        self.clients.history.extend(was_forgotten.then(|| {
            Line::Status(history::Call {
                result,
                new_password: None,
                ..record(None, None)
            })
        }));
        self.clients.history.extend(match op {
            Op::Enroll => Some(Line::Enroll(record(Some(0), Some(call.key)))),
            Op::Status => Some(Line::Status(record(None, None))),
            Op::Try(Guess::Right) => Some(Line::Recover(record(Some(0), key))),
            Op::Try(Guess::Wrong | Guess::Several) => {
                Some(Line::Recover(record(Some(1 + index), key)))
            }
            Op::Try(Guess::RightUnderSpentId) => None,
            Op::Owner(typed, Deed::Recover) => {
                Some(Line::Recover(record(Some(typed as usize), key)))
            }
            // The real client changes either the password or the key.
            Op::Owner(typed, Deed::Change(new)) if call.manner.real && new != typed => {
                Some(Line::Change(record(Some(typed as usize), None)))
            }
            Op::Owner(typed, Deed::Change(_)) => {
                Some(Line::Change(record(Some(typed as usize), Some(call.key))))
            }
            Op::Owner(typed, Deed::Erase) => Some(Line::Erase(record(Some(typed as usize), None))),
            Op::Reset(_) => Some(Line::Reset(record(None, Some(call.key)))),
            Op::Delete => Some(Line::Delete(record(None, None))),
        });
        self.clients
            .beliefs
            .learn(account, op, result, key.unwrap_or(call.key));
        match (op, result) {
            (Op::Reset(_), Got::Changed) => self.note("a password was reset"),
            (Op::Delete, Got::Locked) => self.note("an account was deleted"),
            _ => {}
        }
        self.trace(format_args!(
            "call {index} ends: {result:?} {guesses_left:?}"
        ));
        if op == Op::Try(Guess::Several) && result == Got::Wrong {
            let again = self.call(
                account,
                Op::Try(Guess::RightUnderSpentId),
                Manner::default(),
                seconds(2),
            );
            self.clients.calls[again].share = share;
        }
    }
}
