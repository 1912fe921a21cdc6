//! A fleet reduced to one box with one account, which answers at once and says how long it would have taken.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use hushvault_client::pepper::{Pepper, check};
use hushvault_client::{AccountId, BackupKey, Password, Stretching};
use hushvault_edge::password::NewRecordExt;
use hushvault_protocol::envelope::{Envelope, TicketKey, Unsealer};
use hushvault_protocol::exchange::{Binding, BoxExchange, Proof, Share};
use hushvault_protocol::pace::{Pace, QuickSites};
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::token::Denial;
use hushvault_protocol::wire::{
    Aim, Answer, Finish, Hint, NewRecord, Objection, Purpose, Reply, Try,
};
use hushvault_protocol::{FleetId, GUESSES, Version};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const FLEET: FleetId = FleetId([7; 32]);
pub const KEY: [u8; 32] = [5; 32];
pub const PASSWORD: &str = "plum-tree-41";
pub const COMMIT: Duration = Duration::from_millis(95);
pub const WRONG: Duration = Duration::from_millis(500);

/// The era, the version and the exchange.
type Contents = (u8, Version, Option<BoxExchange>);

pub struct Vault {
    pub unsealer: Unsealer,
    random: StdRng,
    pub record: Option<NewRecord>,
    pub version: Version,
    /// Raising it puts every ticket out of date.
    pub era: u8,
    pub locked: bool,
    pub wrong: HashSet<Share>,
    /// The count that each wrong try left.
    left: HashMap<Share, u8>,
    tags: HashSet<(Version, [u8; 32])>,
    pub knows_no_anchors: bool,
    /// A box of 0.3.0 cannot say.
    pub has_arrived: Option<bool>,
    pub changed: HashSet<Share>,
    pub last_change: Option<Share>,
    /// The ids of the enrollments and the resets that have taken effect.
    done: HashSet<[u8; 16]>,
    /// By version.
    pub records: Vec<Option<NewRecord>>,
    /// Said to the next call in place of the truth, which is then not carried out.
    pub say: Option<Answer>,
    /// For want of allowance.
    pub refuses: &'static [Purpose],
    pub forges_its_proof: bool,
    /// What it tells phones. A test that sets this also makes the answers take so long.
    pub pace: Pace,
    pub quick_sites: QuickSites,
    pub opens: usize,
    pub tries: Vec<Try>,
}

pub fn binding() -> Binding {
    Binding {
        fleet: FLEET,
        account: AccountId::new("ana").unwrap(),
    }
}

pub fn record(password: &str, cost: Stretching, key: [u8; 32]) -> NewRecord {
    record_with(Some(&pepper()), password, cost, key)
}

pub fn pepper() -> Pepper {
    Pepper::new([0xa7; 32])
}

pub fn record_with(
    pepper: Option<&Pepper>,
    password: &str,
    cost: Stretching,
    key: [u8; 32],
) -> NewRecord {
    let password = Password::new(password)
        .stretch(&FLEET, &binding().account, pepper, cost)
        .unwrap();
    NewRecord::new(
        &binding(),
        &password,
        cost,
        pepper.map(|it| check(it, &FLEET, &binding().account)),
        &BackupKey::new(key),
    )
}

pub fn unsealer(seed: u8) -> Unsealer {
    Unsealer::new(FLEET, &[seed; 32], [seed; 32].into())
}

/// What stands for a reset among the shares of the writes.
pub fn name_of(id: &ResetId) -> Share {
    Share(std::array::from_fn(|at| id.0[at / 2]))
}

pub fn denied() -> Answer {
    Answer::Denied(Denial::Expired)
}

impl Vault {
    pub fn enrolled(seed: u64) -> Self {
        let record = Some(record(PASSWORD, Stretching::CHEAP, KEY));
        Self {
            unsealer: unsealer(1),
            random: StdRng::seed_from_u64(seed),
            records: vec![None, record.clone()],
            record,
            version: 1,
            era: 0,
            locked: false,
            wrong: HashSet::new(),
            left: HashMap::new(),
            tags: HashSet::new(),
            knows_no_anchors: false,
            has_arrived: Some(false),
            changed: HashSet::new(),
            last_change: None,
            done: HashSet::new(),
            say: None,
            refuses: &[],
            forges_its_proof: false,
            pace: Pace::default(),
            quick_sites: QuickSites::default(),
            opens: 0,
            tries: Vec::new(),
        }
    }

    pub fn write(&mut self, record: Option<NewRecord>) {
        self.records.push(record.clone());
        (self.record, self.version) = (record, self.version + 1);
    }

    pub fn count(&mut self, wrong: Share) {
        self.wrong.insert(wrong);
        self.left.insert(wrong, self.guesses_left());
        self.locked = self.guesses_left() == 0;
    }

    pub fn finish_in(&self, call: &[u8]) -> Option<Finish> {
        let Envelope::Finish(envelope) = Envelope::of(call)? else {
            return None;
        };
        self.unsealer.finish(envelope, key_in)?.1.message
    }

    /// `None` unless it is a `Finish`.
    pub fn try_in(&self, call: &[u8]) -> Option<Option<Try>> {
        match self.finish_in(call)? {
            Finish::Try(tried) => Some(Some(tried)),
            _ => Some(None),
        }
    }

    pub fn shares(&self) -> HashSet<Share> {
        self.tries.iter().map(|tried| tried.share).collect()
    }

    /// `None` for a `Finish`.
    pub fn purpose_of(&self, call: &[u8]) -> Option<Purpose> {
        let Envelope::Open(envelope) = Envelope::of(call)? else {
            return None;
        };
        Some(self.unsealer.open(envelope)?.message?.purpose)
    }

    pub fn serve(&mut self, call: &[u8]) -> (Duration, Reply) {
        let served = match Envelope::of(call) {
            Some(Envelope::Open(envelope)) => self.unsealer.open(envelope).map(|open| {
                self.opens += 1;
                let purpose = match open.message.unwrap().purpose {
                    Purpose::Reset => Purpose::Exchange,
                    other => other,
                };
                if self.refuses.contains(&purpose) {
                    self.say = Some(Answer::AllowanceSpent);
                }
                (
                    self.say.take().unwrap_or_else(|| self.open(purpose)),
                    open.answers,
                )
            }),
            Some(Envelope::Finish(envelope)) => {
                self.unsealer
                    .finish(envelope, key_in)
                    .map(|((_, contents), finish)| {
                        let message = finish.message.unwrap();
                        if let Finish::Try(tried) = &message {
                            self.tries.push(tried.clone());
                        }
                        (
                            self.say
                                .take()
                                .unwrap_or_else(|| self.finish(contents, message)),
                            finish.answers,
                        )
                    })
            }
            None => None,
        };
        let Some((answer, key)) = served else {
            return (Duration::ZERO, Reply::Hint(Hint::Unreadable));
        };
        let takes = match answer {
            Answer::Exchange { .. } | Answer::Ticket(_) => Duration::from_millis(1),
            Answer::Wrong { .. } => WRONG,
            _ => COMMIT,
        };
        let mut salt: [u8; 16] = self.random.random();
        salt[..3].copy_from_slice(&self.pace.to_bytes());
        self.quick_sites.hide_in(&mut salt, &answer);
        (takes, Reply::Answer(key.seal(&answer, salt).into()))
    }

    pub fn guesses_left(&self) -> u8 {
        GUESSES - self.wrong.len() as u8
    }

    pub fn open(&mut self, purpose: Purpose) -> Answer {
        let (key, entropy) = self.random.random();
        let check = self.record.as_ref().and_then(|it| it.pepper_check);
        let issue = |exchange: Option<BoxExchange>| {
            Box::new(self.unsealer.issue(
                &(key, (self.era, self.version, exchange)),
                TicketKey::new(key),
                check,
                0,
            ))
        };
        match (purpose, &self.record) {
            (Purpose::Marks, _) => Answer::Invalid(Objection::Malformed),
            (Purpose::Origin, _) => match self.has_arrived {
                Some(true) => Answer::Whereabouts(hushvault_protocol::moving::Whereabouts::Arrived),
                Some(false) => Answer::Active { guesses_left: 10 },
                None => Answer::Invalid(Objection::Malformed),
            },
            (Purpose::Whereabouts(_) | Purpose::Move, _) => {
                unreachable!("this fleet has no predecessor")
            }
            (Purpose::Recall(share), _) if self.wrong.contains(&share) => Answer::Wrong {
                guesses_left: self.guesses_left(),
            },
            (Purpose::Recall(share), _) if self.changed.contains(&share) => Answer::Changed,
            (Purpose::RecallReset(id), _) if self.done.contains(&id.0) => Answer::Changed,
            _ if self.locked => Answer::Locked,
            (Purpose::Recall(_) | Purpose::RecallReset(_), _) => Answer::Unseen {
                version: self.version,
            },
            (Purpose::Write, _) => Answer::Ticket(issue(None)),
            (_, None) => Answer::NoAccount,
            (Purpose::Status, Some(_)) => Answer::Active {
                guesses_left: self.guesses_left(),
            },
            (Purpose::Exchange | Purpose::CurrentExchange | Purpose::Reset, Some(record)) => {
                let exchange = BoxExchange::open(record.verifier.clone(), &entropy);
                let (share, version, cost) = (exchange.share(), self.version, record.cost);
                Answer::Exchange {
                    ticket: issue(Some(exchange)),
                    share,
                    version,
                    cost,
                }
            }
        }
    }

    fn finish(&mut self, (era, version, exchange): Contents, finish: Finish) -> Answer {
        let is_current = era == self.era && version == self.version;
        match finish {
            Finish::Move(..) => unreachable!("this fleet has no predecessor"),
            Finish::Memo(..) | Finish::TryAfter(..) => unreachable!("only older apps send memos"),
            Finish::AnchoredTry(..) if self.knows_no_anchors => {
                Answer::Invalid(Objection::Malformed)
            }
            Finish::AnchoredTry(tried, offset) => {
                let typing = exchange.as_ref().unwrap().typing(&tried.share, &offset);
                let (tag, share) = ((version, *typing.unwrap().expose()), tried.share);
                if is_current
                    && !self.locked
                    && !self.wrong.contains(&share)
                    && self.tags.contains(&tag)
                {
                    let guesses_left = self.guesses_left();
                    return Answer::Repeated { guesses_left };
                }
                let before = self.wrong.len();
                let answer = self.finish((era, version, exchange), Finish::Try(tried));
                self.tags.extend((self.wrong.len() > before).then_some(tag));
                answer
            }
            Finish::Try(tried) if self.wrong.contains(&tried.share) => Answer::Wrong {
                guesses_left: self.left[&tried.share],
            },
            Finish::Try(tried) if self.changed.contains(&tried.share) => Answer::Changed,
            _ if self.locked => Answer::Locked,
            Finish::Try(tried) if is_current => self.judge(&exchange.unwrap(), tried),
            Finish::Enroll(enroll) if self.done.contains(&enroll.id.0) => Answer::Enrolled {
                guesses_left: self.guesses_left(),
            },
            Finish::Enroll(_) if self.record.is_some() => Answer::Exists,
            Finish::Enroll(enroll) if enroll.version != self.version => Answer::Vacant {
                version: self.version,
            },
            Finish::Enroll(enroll) => {
                self.write(Some(enroll.record));
                self.done.insert(enroll.id.0);
                Answer::Enrolled {
                    guesses_left: self.guesses_left(),
                }
            }
            Finish::Reset(reset) if self.done.contains(&reset.id.0) => Answer::Changed,
            Finish::Reset(reset) if is_current => {
                if !self
                    .record
                    .as_ref()
                    .unwrap()
                    .reset_check
                    .accepts(&reset.secret)
                {
                    return Answer::Invalid(Objection::OtherKey);
                }
                self.write(Some(reset.record));
                self.done.insert(reset.id.0);
                self.changed
                    .insert(*self.last_change.insert(name_of(&reset.id)));
                Answer::Changed
            }
            Finish::Delete => {
                self.locked = true;
                Answer::Locked
            }
            Finish::Try(_) | Finish::Reset(_) if self.record.is_none() => Answer::NoAccount,
            Finish::Try(_) | Finish::Reset(_) => Answer::Again,
        }
    }

    fn judge(&mut self, exchange: &BoxExchange, tried: Try) -> Answer {
        let (expected, reply) = exchange.finish(&binding(), &tried.share).unwrap();
        if expected.expose() != tried.proof.expose() {
            self.count(tried.share);
            return Answer::Wrong {
                guesses_left: self.guesses_left(),
            };
        }
        match tried.aim {
            Aim::Recover | Aim::RecoverAgain => {
                let (proof, parcel) = reply.release(&self.record.as_ref().unwrap().wrapped_key);
                let proof = if self.forges_its_proof {
                    Proof::new([0; 32])
                } else {
                    proof
                };
                return Answer::Key {
                    proof,
                    parcel,
                    guesses_left: self.guesses_left(),
                };
            }
            Aim::Change(record) => self.write(Some(record)),
            Aim::Erase => self.write(None),
        }
        self.changed.insert(tried.share);
        self.last_change = Some(tried.share);
        Answer::Changed
    }
}

fn key_in((key, _): &([u8; 32], Contents)) -> TicketKey {
    TicketKey::new(*key)
}
