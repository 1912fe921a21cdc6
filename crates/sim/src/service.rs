//! The account service, and the `Open`s that are sealed around its tokens.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hushvault_core::keys::Keys;
use hushvault_protocol::FleetId;
use hushvault_protocol::envelope::{Recipient, SealedCall};
use hushvault_protocol::token::Issuer;
use hushvault_protocol::wire::{Open, Purpose};

use super::agenda::seconds;
use super::clients::account_id;
use super::dice::Dice;

/// Every run begins at this time of day.
const START: Duration = seconds(1_800_000_000);
/// Longer than any run.
const TOKEN_LIFETIME: Duration = seconds(12 * 3600);

pub struct AccountService {
    issuer: Issuer,
    fleet: FleetId,
    recipient: Recipient,
    opens: BTreeMap<(usize, u8), Rc<SealedCall>>,
}

/// The true time of day, so long into a run.
pub fn time_of_day(now: Duration) -> SystemTime {
    UNIX_EPOCH + START + now
}

impl AccountService {
    pub fn new(issuer: Issuer, keys: &Keys) -> Self {
        let recipient = Recipient::new(keys.fleet(), &keys.public_key()).expect("the fleet has a key");
        Self { issuer, fleet: keys.fleet(), recipient, opens: BTreeMap::new() }
    }

    /// Sealing is dear, so calls share these bytes, which a box must serve however often they come. Each call
    /// hears only the answers to its own deliveries, just as if it had sealed its own.
    pub fn sealed_open(&mut self, number: usize, purpose: Purpose, dice: &mut Dice) -> Rc<SealedCall> {
        let seal = || {
            let account = account_id(number);
            let token = self.issuer.mint_with_id(&self.fleet, &account, START + TOKEN_LIFETIME, dice.bytes());
            Rc::new(self.recipient.seal(&Open { account, token, purpose }, &mut dice.generator()))
        };
        self.opens.entry((number, purpose as u8)).or_insert_with(seal).clone()
    }
}
