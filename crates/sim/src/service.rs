//! The account service, the time of day that its tokens go by, and the `Open`s that are sealed around them.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hushvault_client::pepper::{Pepper, PepperSecret};
use hushvault_edge::envelope::{Recipient, SealedCall};
use hushvault_edge::pass::{Credentials, Pass, PassSecret};
use hushvault_edge::token::Issuer;
use hushvault_kernel::keys::Keys;
use hushvault_protocol::FleetId;
use hushvault_protocol::scope::Scope;
use hushvault_protocol::token::{IssuerKey, Issuers, MAX_LIFETIME};
use hushvault_protocol::wire::{Open, Purpose};

use super::agenda::seconds;
use super::clients::account_id;
use super::dice::Dice;
use super::world::World;

/// Every run begins at this time of day, and every token expires well after the run's end.
const START: Duration = seconds(1_800_000_000);
const EXPIRY: Duration = seconds(1_800_000_000 + 12 * 3600);
/// Longer than a ticket lives.
const LEAP: Duration = seconds(700);
const MOST_LEAPS: Duration = seconds(6 * 3600);

pub struct AccountService {
    /// Every issuer that an amendment has named, and which of them signs now.
    issuers: Vec<Issuer>,
    signing: usize,
    fleet: FleetId,
    recipient: Recipient,
    opens: BTreeMap<(usize, Vec<u8>, Token), Rc<SealedCall>>,
    /// The time of day is this far ahead of the run's own time.
    leaps: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Token {
    #[default]
    Own,
    /// Genuine, but for another account.
    Borrowed,
    /// From an issuer that no charter has named.
    Forged,
}

/// It takes no dice, since no run depends on its value.
pub fn pepper_secret() -> PepperSecret {
    PepperSecret::new([1; 32])
}

impl AccountService {
    pub fn new(issuer: Issuer, keys: &Keys) -> Self {
        let recipient =
            Recipient::new(keys.fleet(), &keys.public_key()).expect("the fleet has a key");
        let (issuers, opens) = (vec![issuer], BTreeMap::new());
        Self {
            issuers,
            signing: 0,
            fleet: keys.fleet(),
            recipient,
            opens,
            leaps: Duration::ZERO,
        }
    }

    pub fn issuer(&self) -> IssuerKey {
        self.issuers[self.signing].public_key()
    }

    /// Makes a new key, and names it with or without the present one.
    pub fn next_issuers(&mut self, dice: &mut Dice) -> Issuers {
        let heir = Issuer::from_seed(dice.bytes());
        let keys = dice
            .chance(0.5)
            .then(|| self.issuer())
            .into_iter()
            .chain([heir.public_key()]);
        self.issuers.push(heir);
        keys.collect::<Vec<_>>()
            .try_into()
            .expect("the keys are sound")
    }

    /// Likewise, always without.
    pub fn only_a_new_issuer(&mut self, dice: &mut Dice) -> Issuers {
        self.issuers.push(Issuer::from_seed(dice.bytes()));
        (&self.issuers[self.issuers.len() - 1]).into()
    }

    /// Signs with the newest key that the fleet is known to accept.
    pub fn follow(&mut self, in_force: &Issuers) {
        let named = |issuer: &Issuer| in_force.keys().any(|key| key == issuer.public_key());
        let newest = self.issuers.iter().rposition(named).unwrap_or(self.signing);
        if std::mem::replace(&mut self.signing, newest) != newest {
            self.opens.clear();
        }
    }

    pub fn credentials(&self, account: usize, dice: &mut Dice) -> Credentials {
        let pass = Pass::new(EXPIRY.as_secs(), dice.bytes());
        Credentials {
            pepper: Some(self.pepper(account)),
            ..PassSecret::new([0; 32]).credentials(pass, self.mint(account, Token::Own, dice))
        }
    }

    pub fn pepper(&self, account: usize) -> Pepper {
        pepper_secret().pepper_of(&self.fleet, &account_id(account))
    }

    /// Sealing is dear, so calls share these bytes, which a box must serve however often they come. Each call
    /// hears only the answers to its own deliveries, just as if it had sealed its own.
    pub fn sealed_open(
        &mut self,
        account: usize,
        purpose: Purpose,
        token: Token,
        dice: &mut Dice,
    ) -> Rc<SealedCall> {
        let key = (
            account,
            postcard::to_allocvec(&purpose).expect("it encodes"),
            token,
        );
        if !self.opens.contains_key(&key) {
            let open = Open {
                account: account_id(account),
                token: self.mint(account, token, dice),
                purpose,
            };
            self.opens.insert(
                key.clone(),
                Rc::new(self.recipient.seal(&open, &mut dice.generator())),
            );
        }
        self.opens[&key].clone()
    }

    fn mint(&self, account: usize, token: Token, dice: &mut Dice) -> String {
        let forger = (token == Token::Forged).then(|| Issuer::from_seed(dice.bytes()));
        let subject = account_id(account + usize::from(token == Token::Borrowed));
        forger
            .as_ref()
            .unwrap_or(&self.issuers[self.signing])
            .mint_scoped(
                &self.fleet,
                &subject,
                EXPIRY - MAX_LIFETIME..EXPIRY,
                dice.bytes(),
                Scope::UNSTATED,
                Some(pepper_secret().tag_of(&self.fleet, &subject)),
            )
    }
}

impl World {
    /// By this machine's clock.
    pub fn time_of_day(&self, machine: usize) -> SystemTime {
        let (right, error) = (
            UNIX_EPOCH + START + self.service.leaps + self.now(),
            self.machines[machine].clock_error_s,
        );
        if error < 0 {
            right - seconds(error.unsigned_abs())
        } else {
            right + seconds(error.unsigned_abs())
        }
    }

    /// Whether this machine's clock is right enough to take the tokens of this run.
    pub fn takes_tokens(&self, machine: usize) -> bool {
        let expiry = UNIX_EPOCH + EXPIRY;
        (expiry - MAX_LIFETIME..expiry).contains(&self.time_of_day(machine))
    }

    /// Simulating ten idle minutes would show nothing, so the time of day leaps over them.
    pub fn let_tickets_expire(&mut self) {
        self.service.leaps = MOST_LEAPS.min(self.service.leaps + LEAP);
    }
}
