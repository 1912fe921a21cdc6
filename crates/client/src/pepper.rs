//! The pepper, from the account service's secret to the stretched password. It keeps one broken box from testing
//! passwords, since none of this ever reaches a box but for a MAC under it.
//!
//! Every step is frozen by `docs/vectors.json`: a change would make right passwords wrong.

use hmac::{Hmac, KeyInit, Mac};
pub use hushvault_edge::password::Pepper;
use hushvault_protocol::envelope::Ticket;
use hushvault_protocol::exchange::Binding;
pub use hushvault_protocol::pepper::{PepperCheck, PepperFingerprint};
use hushvault_protocol::token::claimed_pepper_tag;
use hushvault_protocol::{AccountId, FleetId, secret_bytes};
use sha2::Sha256;

use crate::{Credentials, FleetFile, Obstacle, Outcome, Spelling};

const UNTAGGED: &str =
    "a move or a repair needs a token with the claim pepper_tag; update the account service";

secret_bytes! {
    /// The account service's, and never an app's. It cannot be changed, and losing it loses every key.
    PepperSecret, 32
}

impl PepperSecret {
    /// What the charter and the fleet file name it by.
    pub fn fingerprint(&self) -> PepperFingerprint {
        PepperFingerprint(mac(&self.0, &[b"hushvault v3 fingerprint"]))
    }

    /// Give it only for a sign-in, and never for a token or a pass, which a broken box can read.
    pub fn pepper_of(&self, fleet: &FleetId, account: &AccountId) -> Pepper {
        let account = account.as_str().as_bytes();
        Pepper::new(mac(&self.0, &[b"hushvault v3 pepper", &fleet.0, account]))
    }

    /// For the claim `pepper_tag` of that account's tokens.
    pub fn tag_of(&self, fleet: &FleetId, account: &AccountId) -> String {
        tag(
            &self.pepper_of(fleet, account),
            &self.fingerprint(),
            fleet,
            account,
        )
    }
}

/// The account service's word that this pepper is that account's, and comes from the secret with this fingerprint.
pub fn tag(
    pepper: &Pepper,
    secret: &PepperFingerprint,
    fleet: &FleetId,
    account: &AccountId,
) -> String {
    let account = account.as_str().as_bytes();
    let mac = mac(
        pepper.expose(),
        &[b"hushvault v6 tag", &secret.0, &fleet.0, account],
    );
    hex::encode(&mac[..8])
}

/// What a wrong pepper would spoil.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stake {
    /// The account service's own check of its secret will do, as it did before tokens had tags.
    NewRecord,
    /// The write gives up a record that may be good, so the token must vouch for the pepper.
    StoredKey,
}

/// For a write that no earlier record guards against a wrong pepper.
pub(crate) fn check_tag(
    credentials: &Credentials,
    file: &FleetFile,
    account: &AccountId,
    stake: Stake,
) -> Result<(), Outcome> {
    let (Some(pepper), Some(secret)) = (&credentials.pepper, &file.pepper) else {
        return Ok(());
    };
    let reason = match claimed_pepper_tag(&credentials.token) {
        Ok(Some(claimed)) if claimed == tag(pepper, secret, &file.fleet, account) => return Ok(()),
        Ok(None) if stake == Stake::NewRecord => return Ok(()),
        Ok(None) => UNTAGGED.into(),
        _ => Obstacle::OtherPepper.to_string(),
    };
    Err(Outcome::Denied { reason })
}

/// What a new record keeps.
pub fn check(pepper: &Pepper, fleet: &FleetId, account: &AccountId) -> PepperCheck {
    check_for(Spelling::Folded, pepper, fleet, account)
}

/// The name is in it, so that two peppers with one check would serve against one account only.
fn check_for(
    spelling: Spelling,
    pepper: &Pepper,
    fleet: &FleetId,
    account: &AccountId,
) -> PepperCheck {
    let label = match spelling {
        Spelling::Nfkc => b"hushvault v4 check",
        Spelling::Folded => b"hushvault v5 check",
    };
    let account = account.as_str().as_bytes();
    let mac = mac(pepper.expose(), &[label, &fleet.0, account]);
    PepperCheck(std::array::from_fn(|at| mac[at]))
}

/// The checks that one account's record may have with one pepper, or with none.
///
/// Each spelling has its own. So a ticket shows the record's spelling before any proof is made, and a library that
/// does not know that spelling sends none.
#[derive(Clone, Copy)]
pub struct Checks {
    nfkc: Option<PepperCheck>,
    folded: PepperCheck,
}

impl Checks {
    pub fn new(pepper: Option<&Pepper>, Binding { fleet, account }: &Binding) -> Self {
        let check = |spelling| pepper.map(|it| check_for(spelling, it, fleet, account));
        Self {
            nfkc: check(Spelling::Nfkc),
            folded: check(Spelling::Folded).unwrap_or(PepperCheck::NO_PEPPER),
        }
    }

    pub fn of(&self, spelling: Spelling) -> Option<PepperCheck> {
        match spelling {
            Spelling::Nfkc => self.nfkc,
            Spelling::Folded => Some(self.folded),
        }
    }

    /// The spelling of the ticket's record, unless that was made with another pepper.
    pub fn shown_by(&self, ticket: &Ticket) -> Option<Spelling> {
        [Spelling::Folded, Spelling::Nfkc]
            .into_iter()
            .find(|it| ticket.shows(self.of(*it)))
    }
}

/// With a secret salt, whoever hopes to get the pepper later cannot stretch a dictionary beforehand. The name is in
/// it once more, or an account service that gave everyone one pepper would have given them one salt.
pub(crate) fn salt(pepper: &Pepper, fleet: &FleetId, account: &AccountId) -> [u8; 32] {
    let account = account.as_str().as_bytes();
    mac(pepper.expose(), &[b"hushvault v3 salt", &fleet.0, account])
}

/// Argon2id does not promise to keep its salt secret, so the pepper's protection rests on this step instead.
pub(crate) fn mix(pepper: &Pepper, stretched: &[u8; 32]) -> [u8; 32] {
    mac(pepper.expose(), &[b"hushvault v3 stretched", stretched])
}

fn mac(key: &[u8; 32], parts: &[&[u8]]) -> [u8; 32] {
    let mut mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    parts.iter().for_each(|part| mac.update(part));
    mac.finalize().into_bytes().into()
}
