use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_lc_rs::hmac;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use hushvault_protocol::token::{Denial, TokenKey, TokenKeys, TokenSecret, claimed_account};
use hushvault_protocol::{AccountId, FleetId};
use serde_json::{Value, json};

const FLEET: FleetId = FleetId([7; 32]);

fn at(seconds: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(seconds)
}

fn keys(numbers: &[u8]) -> TokenKeys {
    let key = |&number: &u8| TokenKey { kid: number.to_string(), secret: TokenSecret::new([number; 32]) };
    numbers.iter().map(key).collect::<Vec<_>>().try_into().unwrap()
}

fn mint(keys: &TokenKeys) -> String {
    keys.mint(&FLEET, &AccountId::new("ana").unwrap(), at(1000), Duration::from_secs(60))
}

/// Signs anything with key 1.
fn sign(header: &Value, claims: &Value) -> String {
    let signed = format!("{}.{}", BASE64.encode(header.to_string()), BASE64.encode(claims.to_string()));
    let mac = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &[1; 32]), signed.as_bytes());
    format!("{signed}.{}", BASE64.encode(mac))
}

fn denial(token: &str) -> Option<Denial> {
    keys(&[1]).verify(token, &FLEET, at(1000)).err()
}

#[test]
fn a_token_names_its_account_to_its_fleet_until_it_expires() {
    let (keys, token) = (keys(&[1]), mint(&keys(&[1])));
    assert_eq!(keys.verify(&token, &FLEET, at(1059)).unwrap().account.as_str(), "ana");
    assert_eq!(claimed_account(&token).unwrap().as_str(), "ana");
    assert_eq!(keys.verify(&token, &FLEET, at(1060)).err(), Some(Denial::Expired));
    assert_eq!(keys.verify(&token, &FleetId([8; 32]), at(1000)).err(), Some(Denial::OtherFleet));
}

#[test]
fn each_fault_in_a_token_has_its_own_reason() {
    let header = json!({"alg": "HS256"});
    let claims = json!({"sub": "ana", "aud": FLEET, "exp": 2000});
    let with = |name: &str, value: Value| {
        let mut claims = claims.clone();
        claims[name] = value;
        sign(&header, &claims)
    };
    assert_eq!(denial(&sign(&header, &claims)), None);
    assert_eq!(denial(&sign(&json!({"alg": "none"}), &claims)), Some(Denial::Algorithm));
    assert_eq!(denial(&sign(&json!({"alg": "HS256", "crit": ["b64"]}), &claims)), Some(Denial::Algorithm));
    assert_eq!(denial(&mint(&keys(&[2]))), Some(Denial::UnknownKey));
    assert_eq!(denial(&mint(&TokenKeys::generate())), Some(Denial::Forged));
    assert_eq!(denial(&with("nbf", json!(1001))), Some(Denial::Early));
    assert_eq!(denial(&with("aud", json!([]))), Some(Denial::OtherFleet));
    assert_eq!(denial(&with("exp", Value::Null)), Some(Denial::Malformed));
    assert_eq!(denial(&with("sub", json!(""))), Some(Denial::Malformed));
    assert_eq!(denial("no dots"), Some(Denial::Malformed));
}

#[test]
fn a_token_cannot_be_respelled_to_get_a_second_fingerprint() {
    let token = mint(&keys(&[1]));
    for position in 0..token.len() {
        assert!(denial(&token[..position]).is_some());
        for letter in ('!'..='~').map(String::from) {
            let mut changed = token.clone();
            changed.replace_range(position..=position, &letter);
            assert_eq!(denial(&changed).is_none(), changed == token, "{changed}");
        }
    }
    assert!(denial(&format!("{token}=")).is_some());
}

#[test]
fn two_tokens_for_one_account_have_different_fingerprints() {
    let keys = keys(&[1]);
    let fingerprint = |token: &str| keys.verify(token, &FLEET, at(1000)).unwrap().fingerprint;
    let token = mint(&keys);
    assert_eq!(fingerprint(&token), fingerprint(&token));
    assert_ne!(fingerprint(&token), fingerprint(&mint(&keys)));
}

#[test]
fn during_a_rotation_tokens_of_both_keys_are_accepted() {
    let both: TokenKeys = serde_json::from_value(json!(keys(&[2, 1]))).unwrap();
    assert!(both.verify(&mint(&keys(&[1])), &FLEET, at(1000)).is_ok());
    assert!(keys(&[2]).verify(&mint(&both), &FLEET, at(1000)).is_ok());
    assert!(serde_json::from_str::<TokenKeys>("[]").is_err());
}
