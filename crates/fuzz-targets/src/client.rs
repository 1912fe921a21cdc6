//! What a client can send.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_lc_rs::signature::Ed25519KeyPair;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use hushvault_box::{http, parsers};
use hushvault_core::{Conversation, Request};
use hushvault_protocol::token::{Issuer, Issuers, MAX_LIFETIME};
use hushvault_protocol::wire::{MAX_REQUEST, Response};
use serde_json::{from_slice, json};

use crate::fleet::{BODY, ENROLLED, KEYS, Reused, account};
use crate::{RAW, SEAL, Target, http_request, raw_or, tagged};

const ISSUER_SEED: [u8; 32] = [9; 32];

struct AccountService {
    issuers: Issuers,
    token: String,
}

impl AccountService {
    fn at(now: SystemTime) -> Self {
        let (issuer, expiry) =
            (Issuer::from_seed(ISSUER_SEED), now.duration_since(UNIX_EPOCH).unwrap() + MAX_LIFETIME);
        Self {
            issuers: (&issuer).into(),
            token: issuer.mint_with_id(&KEYS.fleet(), &account(0), expiry, [0; 12]),
        }
    }
}

/// The bytes of a connection: HTTP, the token and the JSON body.
pub struct Requests(AccountService);

impl Default for Requests {
    fn default() -> Self {
        Self(AccountService::at(SystemTime::now()))
    }
}

impl Target for Requests {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let bearer = format!("Authorization: Bearer {}", self.0.token);
        let call = |name| http_request(&format!("POST /v1/{name}"), &bearer, &BODY);
        let last = http_request("POST /v1/finish", "Connection: close", &BODY);
        vec![call("enroll"), call("begin"), [call("status"), last.clone()].concat(), last]
    }

    fn run(&mut self, mut input: &[u8]) -> bool {
        let mut valid = false;
        while let Ok(parsed) = http::parse(input, MAX_REQUEST) {
            let Some(request) = parsed else {
                assert!(input.len() < MAX_REQUEST, "the box would wait with a full buffer");
                break;
            };
            assert!(request.len <= MAX_REQUEST && input[..request.len].ends_with(request.body));
            valid = parsers::client_call(&request, &self.0.issuers, &KEYS).is_ok();
            input = &input[request.len..];
        }
        valid
    }
}

/// A token, or a header and claims on two lines that the account service then signs.
pub struct Tokens(AccountService);

impl Default for Tokens {
    fn default() -> Self {
        Self(AccountService::at(UNIX_EPOCH))
    }
}

impl Target for Tokens {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let claims = json!({"sub": "ana", "aud": ["other", KEYS.fleet()], "exp": 2e3, "nbf": 0.5});
        let kid = &Issuer::from_seed(ISSUER_SEED).public_key().to_string()[..16];
        let header = json!({"alg": "EdDSA", "kid": kid, "crit": null});
        vec![tagged(RAW, &self.0.token), tagged(SEAL, format!("{header}\n{claims}"))]
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let Ok(token) = String::from_utf8(raw_or(input, sign)) else { return false };
        let valid = self.0.issuers.verify(&token, &KEYS.fleet(), UNIX_EPOCH + Duration::from_secs(9)).is_ok();
        assert!(!valid || input[0] % 2 == SEAL || token == self.0.token, "a token was forged or respelled");
        valid
    }
}

fn sign(lines: &[u8]) -> Vec<u8> {
    let parts: Vec<_> = lines.splitn(2, |byte| *byte == b'\n').map(|part| BASE64.encode(part)).collect();
    let signed = parts.join(".");
    let signature = Ed25519KeyPair::from_seed_unchecked(&ISSUER_SEED).unwrap().sign(signed.as_bytes());
    format!("{signed}.{}", BASE64.encode(signature)).into()
}

/// One body on a lasting connection to a live fleet. The first byte picks the call and the account.
pub struct Conversations {
    fleet: Reused,
    conversation: Conversation,
}

const CALLS: u8 = 5;

impl Default for Conversations {
    fn default() -> Self {
        Self { fleet: Reused::default(), conversation: Conversation::new(KEYS.clone()) }
    }
}

impl Target for Conversations {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let calls = (0..CALLS).chain(ENROLLED * CALLS..(ENROLLED + 1) * CALLS);
        calls.map(|call| tagged(call, &*BODY)).collect()
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let Some(requests) = requests(input) else { return false };
        let fleet = self.fleet.for_one_of(2000);
        for request in requests {
            let response = fleet.converse(&mut self.conversation, request);
            assert!(!matches!(response, Response::Key { .. }), "a key went out without its password");
        }
        true
    }
}

fn requests(input: &[u8]) -> Option<Vec<Request>> {
    let (choice, body) = input.split_first()?;
    let who = || account(choice / CALLS % (ENROLLED + 2));
    let begin = || Some(Request::Begin(who(), from_slice(body).ok()?));
    let finish = || from_slice(body).ok().map(Request::Finish);
    Some(match choice % CALLS {
        0 => vec![Request::Enroll(who(), from_slice(body).ok()?)],
        1 => vec![begin()?],
        2 => vec![finish()?],
        3 => vec![begin()?, finish()?],
        _ => vec![begin()?, Request::Status(who())],
    })
}
