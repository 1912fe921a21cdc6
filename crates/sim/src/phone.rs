//! How a call travels: it opens for a ticket, finishes under that, and sends either again until it hears.

use std::rc::Rc;

use hushvault_check::history::Got;
use hushvault_client::pepper;
use hushvault_edge::envelope::{SealedCall, TicketExt};
use hushvault_edge::exchange;
use hushvault_edge::exchange::ClientExchange;
use hushvault_edge::password::{BackupKey, NewRecordExt};
use hushvault_kernel::formats::AFTER_0_3_0;
use hushvault_protocol::Version;
use hushvault_protocol::envelope::Ticket;
use hushvault_protocol::exchange::{Binding, Proof, Share};
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::reset::ResetId;
use hushvault_protocol::token::IssuerKey;
use hushvault_protocol::wire::{
    Aim, Answer, Enroll, Finish, NewRecord, Purpose, Reply, Reset, Try,
};

use super::agenda::millis;
use super::changers::Deed;
use super::clients::{Call, ClientEvent, Guess, Op, RIGHT, account_id, stretch};
use super::service::Token;
use super::watch::broken;
use super::world::{Checked, Happening, World};

/// After this many tickets that were out of date, a call opens again only when its timer says so.
const EAGER_REOPENINGS: u8 = 3;

/// One `Open` or `Finish`, as a phone sealed it. A gateway may deliver it any number of times.
pub struct Envelope {
    pub call: usize,
    pub sealed: Rc<SealedCall>,
    /// Who signed the token in an `Open`, if it is a sound one for that account.
    pub issuer: Option<IssuerKey>,
    /// The version of the record that a `Finish` is for. An `Open` has none.
    pub version: Option<Version>,
    pub guess: Option<Proven>,
}

pub struct Proven {
    pub password: u32,
    pub share: Share,
    pub proof: Proof,
    pub exchange: Option<ClientExchange>,
}

/// What a box answered to an `Open` for an exchange.
pub struct Opened {
    ticket: Box<Ticket>,
    share: Share,
    version: Version,
}

/// How far a call has come.
#[derive(Default)]
pub struct Progress {
    /// A proof or an enrollment has left. No refusal clears this, since a gateway may deliver a copy later.
    pub in_doubt: bool,
    /// The latest that a box has shown.
    version: Version,
    open: Option<usize>,
    /// The latest `Finish`.
    finish: Option<usize>,
    /// For an enrollment or a deletion.
    ticket: Option<Box<Ticket>>,
    reopenings: u8,
    /// If it is retyped, each `Finish` of the first tab with that of the second.
    tabs: Vec<[usize; 2]>,
    /// Which of those tabs have heard `locked`.
    are_locked: [bool; 2],
}

impl World {
    /// A prepared phone has a ticket already, which may be as old as the run.
    pub fn dial(&mut self, index: usize) -> Checked {
        let call = &self.clients.calls[index];
        let prepared = self
            .clients
            .tickets
            .get(&call.account)
            .filter(|_| call.is_prepared())
            .cloned();
        match prepared {
            Some(opened) => {
                self.prove(index, &opened)?;
                self.retry_later(index);
            }
            None => self.retry(index),
        }
        Ok(())
    }

    pub fn retry(&mut self, index: usize) {
        let Call {
            result: None,
            manner,
            ..
        } = self.clients.calls[index]
        else {
            return;
        };
        for _ in 0..=manner.hedges {
            match self.clients.calls[index]
                .progress
                .finish
                .filter(|_| self.dice.chance(0.6))
            {
                Some(finish) => self.post(finish),
                None => self.open(index),
            }
        }
        self.retry_later(index);
    }

    fn retry_later(&mut self, index: usize) {
        let pause = millis(400) + self.dice.up_to(millis(800));
        self.agenda
            .after(pause, Happening::Client(ClientEvent::Retry(index)));
    }

    fn open(&mut self, index: usize) {
        let Call {
            account,
            op,
            manner,
            ref progress,
            ..
        } = self.clients.calls[index];
        let envelope = progress.open.unwrap_or_else(|| {
            let purpose = match op {
                Op::Status => Purpose::Status,
                Op::Enroll | Op::Delete => Purpose::Write,
                Op::Try(_) | Op::Owner(..) => Purpose::Exchange,
                Op::Reset(_) => Purpose::Reset,
            };
            let sealed = self
                .service
                .sealed_open(account, purpose, manner.token, &mut self.dice);
            let issuer = (manner.token == Token::Own).then(|| self.service.issuer());
            self.clients.envelopes.push(Envelope {
                call: index,
                sealed,
                issuer,
                version: None,
                guess: None,
            });
            self.clients.envelopes.len() - 1
        });
        self.clients.calls[index].progress.open = Some(envelope);
        self.post(envelope);
    }

    fn prove(&mut self, index: usize, opened: &Opened) -> Checked {
        let mut tabs = [false, true]
            .into_iter()
            .take(1 + usize::from(self.is_retyped(index)));
        tabs.try_for_each(|is_retyped| self.prove_in_one_tab(index, opened, is_retyped))
    }

    fn prove_in_one_tab(&mut self, index: usize, opened: &Opened, is_retyped: bool) -> Checked {
        let call = &mut self.clients.calls[index];
        let anchor = call.anchor();
        if call.result.is_some() || call.manner.abandons || opened.version < call.progress.version {
            return Ok(());
        }
        call.progress.version = opened.version;
        let Call {
            account,
            op,
            share,
            mut entropy,
            password,
            enrollment_id,
            key,
            ..
        } = *call;
        if let Op::Reset(new) = op {
            let secret = BackupKey::new(key).reset_secret(&self.binding(index));
            let reset = Reset {
                id: ResetId(enrollment_id.0),
                secret,
                record: self.new_record(index, new),
            };
            self.finish(index, &opened.ticket, &Finish::Reset(reset), None);
            return Ok(());
        }
        let password = match op {
            Op::Try(Guess::Several) => u32::MAX - self.clients.envelopes.len() as u32,
            _ => password,
        };
        let binding = self.binding(index);
        entropy[63] ^= u8::from(is_retyped);
        let prover = exchange::Prover::new(stretch(password), &entropy);
        let proved = prover.prove(&binding, &opened.share);
        let (exchange, proof) = proved.map_err(|_| "a box sent a share that is no point")?;
        let aim = match op {
            Op::Owner(_, Deed::Change(new)) => Aim::Change(self.new_record(index, new)),
            Op::Owner(_, Deed::Erase) => Aim::Erase,
            _ => Aim::Recover,
        };
        self.wiretap.expect(&proof, index, account, (share, None));
        let earlier = self.earlier_shares(index);
        if password == RIGHT && op != Op::Try(Guess::RightUnderSpentId) {
            self.wiretap
                .typos
                .extend(earlier.iter().map(|share| (account, *share)));
        }
        let typed = Try {
            account: binding.account,
            share: if is_retyped { prover.share() } else { share },
            proof: proof.clone(),
            aim,
            earlier,
        };
        let guess = Proven {
            password,
            share,
            proof,
            exchange: Some(exchange),
        };
        let finish = match anchor {
            Some(anchor) => Finish::AnchoredTry(typed, prover.offset_from(&anchor)),
            None => Finish::Try(typed),
        };
        if is_retyped {
            let next = self.clients.envelopes.len();
            (self.clients.calls[index].progress.tabs).push([next - 1, next]);
        }
        self.finish(index, &opened.ticket, &finish, Some(guess));
        Ok(())
    }

    /// Whether another tab types the same typo at the same time. Every check takes its try for a retry of the call's own.
    pub fn is_retyped(&self, index: usize) -> bool {
        let call = &self.clients.calls[index];
        call.op == Op::Try(Guess::Wrong)
            && call.anchor().is_some_and(|it| it[1] % 2 == 1)
            && self.plan.format >= AFTER_0_3_0
    }

    /// Any try may list anything: the wrong tries on its own account, some more than once, and those on others.
    fn earlier_shares(&mut self, index: usize) -> Vec<Share> {
        let Call { account, op, .. } = self.clients.calls[index];
        if !self.plan.lists_typos || !matches!(op, Op::Try(_)) {
            return Vec::new();
        }
        let wrong = self
            .clients
            .calls
            .iter()
            .filter(|call| call.op == Op::Try(Guess::Wrong));
        let (own, others): (Vec<_>, Vec<_>) = wrong.partition(|call| call.account == account);
        let count = self.dice.pick(&[0, 1, 1, 2, 4]);
        let (own, others) = (self.dice.sample(own, count), self.dice.sample(others, 1));
        own.iter()
            .chain(own.first())
            .chain(&others)
            .map(|call| call.share)
            .collect()
    }

    /// Sends an enrollment or a deletion.
    fn write(&mut self, index: usize) {
        let Call {
            result: None,
            enrollment_id: id,
            op,
            ref progress,
            ..
        } = self.clients.calls[index]
        else {
            return;
        };
        let (version, Some(ticket)) = (progress.version, progress.ticket.clone()) else {
            return;
        };
        if op == Op::Delete {
            return self.finish(index, &ticket, &Finish::Delete, None);
        }
        let record = self.new_record(index, RIGHT);
        self.finish(
            index,
            &ticket,
            &Finish::Enroll(Enroll {
                id,
                version,
                record,
            }),
            None,
        );
    }

    fn finish(&mut self, index: usize, ticket: &Ticket, finish: &Finish, guess: Option<Proven>) {
        let (envelope, progress) = (
            self.clients.envelopes.len(),
            &mut self.clients.calls[index].progress,
        );
        (progress.in_doubt, progress.finish) = (true, Some(envelope));
        let sealed = Rc::new(ticket.seal(finish, self.dice.bytes()));
        self.clients.envelopes.push(Envelope {
            call: index,
            sealed,
            issuer: None,
            version: Some(progress.version),
            guess,
        });
        self.post(envelope);
    }

    fn binding(&self, index: usize) -> Binding {
        Binding {
            fleet: self.keys.fleet(),
            account: account_id(self.clients.calls[index].account),
        }
    }

    fn new_record(&self, index: usize, password: u32) -> NewRecord {
        let key = BackupKey::new(self.clients.calls[index].key);
        let binding = self.binding(index);
        NewRecord::new(
            &binding,
            &stretch(password),
            Stretching::CHEAP,
            Some(pepper::check(
                &self.service.pepper(self.clients.calls[index].account),
                &binding.fleet,
                &binding.account,
            )),
            &key,
        )
    }

    /// The history checker takes `invalid` for no answer, so it would miss a reset that was refused its right key.
    fn note_key(&mut self, envelope: usize, key: [u8; 32], held: bool) -> Checked {
        let Envelope {
            call,
            version: Some(version),
            ..
        } = self.clients.envelopes[envelope]
        else {
            return Ok(());
        };
        let record = (self.clients.calls[call].account, version, key);
        if self.clients.holds_key.insert(record, held) == Some(!held) {
            return Err(broken(
                2,
                "a reset was refused for a key that its record gave out",
            ));
        }
        Ok(())
    }

    /// Anyone can forge a hint, so a phone here ignores them all.
    pub fn hear(&mut self, envelope: usize, reply: &Reply) -> Checked {
        let Envelope {
            call: index,
            ref sealed,
            version: sent_for,
            ..
        } = self.clients.envelopes[envelope];
        let Reply::Answer(answer) = reply else {
            return Ok(());
        };
        let Some(answer) = sealed.answers.open(answer) else {
            return Ok(());
        };
        let Call {
            account,
            op,
            result,
            deaf_until,
            ref mut progress,
            ..
        } = self.clients.calls[index];
        let tab = (progress.tabs.iter()).find_map(|pair| {
            let at = pair.iter().position(|it| *it == envelope)?;
            Some((at, pair[1 - at]))
        });
        let other_tab = tab.map(|(_, other)| other);
        match answer {
            Answer::Exchange {
                ticket,
                share,
                version,
                ..
            }
            | Answer::SameKey {
                ticket,
                share,
                version,
                ..
            } => {
                let opened = Rc::new(Opened {
                    ticket,
                    share,
                    version,
                });
                // A ticket that was opened for a reset serves that reset alone.
                if !matches!(op, Op::Reset(_)) || sent_for.is_some() {
                    self.clients.tickets.insert(account, opened.clone());
                }
                return self.prove(index, &opened);
            }
            _ if result.is_some() => {}
            Answer::Ticket(ticket) => {
                progress.ticket = Some(ticket);
                self.write(index);
            }
            Answer::Vacant { version } if version > progress.version => {
                progress.version = version;
                self.write(index);
            }
            Answer::Again
                if progress.finish == Some(envelope) && progress.reopenings < EAGER_REOPENINGS =>
            {
                progress.reopenings += 1;
                self.open(index);
            }
            Answer::Vacant { .. } | Answer::Again | Answer::AllowanceSpent | Answer::Barred => {}
            // Only the real client recalls a try.
            Answer::Unseen { .. } => {}
            // Its issuer may have been retired, so the next `Open` takes a new token.
            Answer::Denied(_) => progress.open = None,
            _ if self.agenda.now() < deaf_until => {}
            // A later `Finish` has left, which may yet be judged against the next record.
            _ if sent_for.is_some_and(|version| version < progress.version) => {}
            // An `Open` knows nothing of the proof that has left, which may have been the tenth wrong one.
            _ if sent_for.is_none() && progress.in_doubt => {}
            Answer::Key {
                proof,
                parcel,
                guesses_left,
            } => {
                let guess = self.clients.envelopes[envelope]
                    .guess
                    .as_mut()
                    .ok_or("a key came unasked")?;
                let (password, exchange) = (guess.password, guess.exchange.take());
                let wrapped = exchange.and_then(|exchange| exchange.open(&proof, &parcel).ok());
                let key = wrapped.and_then(|wrapped| stretch(password).unwrap(&wrapped).ok());
                let key =
                    key.ok_or_else(|| format!("call {index} got a parcel that does not open"))?;
                self.note_key(envelope, *key.expose(), true)?;
                self.conclude(index, Got::Key, Some(guesses_left), Some(*key.expose()));
            }
            Answer::Changed if matches!(op, Op::Owner(_, Deed::Erase)) => {
                self.conclude(index, Got::Erased, None, None)
            }
            // The watch lets this through only for a reset with another key.
            Answer::Invalid(_) => {
                self.note_key(envelope, self.clients.calls[index].key, false)?;
                self.conclude(index, Got::Invalid, None, None);
            }
            Answer::Changed => self.conclude(index, Got::Changed, None, None),
            Answer::Wrong { guesses_left } => {
                self.conclude(index, Got::Wrong, Some(guesses_left), None)
            }
            Answer::Active { guesses_left } => {
                self.conclude(index, Got::Active, Some(guesses_left), None)
            }
            Answer::Enrolled { guesses_left } => {
                self.conclude(index, Got::Enrolled, Some(guesses_left), None)
            }
            Answer::Exists => self.conclude(index, Got::Exists, None, None),
            // The other tab's try may have been the tenth.
            Answer::Locked
                if let Some((at, other)) = tab
                    && !progress.are_locked[1 - at] =>
            {
                progress.are_locked[at] = true;
                self.post(other);
            }
            Answer::Locked => self.conclude(index, Got::Locked, None, None),
            // The other tab's try is the one that is counted, and hears the count that it left.
            Answer::Repeated { .. } => other_tab.into_iter().for_each(|it| self.post(it)),
            Answer::Retyped { .. } => {
                unreachable!("this phone keeps no memos")
            }
            Answer::Whereabouts(_) => unreachable!("this phone knows one fleet"),
            Answer::Marked { .. } => unreachable!("this phone has no `Backup`"),
            Answer::NoAccount => self.conclude(index, Got::NoAccount, None, None),
        }
        Ok(())
    }
}
