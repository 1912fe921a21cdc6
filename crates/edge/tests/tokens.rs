use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signature, Signer, SigningKey};
use hushvault_edge::token::Issuer;
use hushvault_protocol::token::{BadIssuers, Denial, IssuerKey, Issuers, check_claims};
use hushvault_protocol::{AccountId, FleetId};
use serde_json::{Value, json};
use sha2::{Digest, Sha512};

const FLEET: FleetId = FleetId([7; 32]);

fn at(seconds: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(seconds)
}

fn issuer(number: u8) -> Issuer {
    Issuer::from_seed([number; 32])
}

fn issuers(numbers: &[u8]) -> Result<Issuers, BadIssuers> {
    numbers
        .iter()
        .map(|number| issuer(*number).public_key())
        .collect::<Vec<_>>()
        .try_into()
}

fn mint(by: u8) -> String {
    issuer(by).mint(
        &FLEET,
        &AccountId::new("ana").unwrap(),
        at(1000),
        Duration::from_secs(60),
    )
}

fn kid(number: u8) -> String {
    issuer(number).public_key().to_string()[..16].into()
}

/// Signs anything with key 1.
fn sign(header: &Value, claims: &Value) -> String {
    let signed = format!(
        "{}.{}",
        BASE64.encode(header.to_string()),
        BASE64.encode(claims.to_string())
    );
    format!(
        "{signed}.{}",
        BASE64.encode(
            SigningKey::from_bytes(&[1; 32])
                .sign(signed.as_bytes())
                .to_bytes()
        )
    )
}

/// By a fleet with the issuers 1 and 2.
fn denial(token: &str) -> Option<Denial> {
    issuers(&[1, 2])
        .unwrap()
        .verify(token, &FLEET, at(1000))
        .err()
}

#[test]
fn a_token_names_its_account_to_its_fleet_until_it_expires() {
    let (keys, token) = (issuers(&[1]).unwrap(), mint(1));
    assert_eq!(
        keys.verify(&token, &FLEET, at(1059))
            .unwrap()
            .account
            .as_str(),
        "ana"
    );
    let claims = |name: &str| check_claims(&token, &FLEET, &AccountId::new(name).unwrap());
    assert_eq!(claims("ana"), Ok(()));
    assert_eq!(
        ["ana#0", "Ana", "an", "ana "].map(claims),
        [Err(Denial::OtherAccount); 4]
    );
    assert_eq!(
        keys.verify(&token, &FLEET, at(1060)).err(),
        Some(Denial::Expired)
    );
    assert_eq!(
        keys.verify(&token, &FleetId([8; 32]), at(1000)).err(),
        Some(Denial::OtherFleet)
    );
}

#[test]
fn each_fault_in_a_token_has_its_own_reason() {
    let header = json!({"alg": "EdDSA", "kid": kid(1)});
    let claims = json!({"sub": "ana", "aud": FLEET, "iat": 1000, "exp": 2000});
    let with = |name: &str, value: Value| {
        let mut claims = claims.clone();
        claims[name] = value;
        sign(&header, &claims)
    };
    assert_eq!(denial(&sign(&header, &claims)), None);
    assert_eq!(
        denial(&sign(&json!({"alg": "none"}), &claims)),
        Some(Denial::Algorithm)
    );
    assert_eq!(
        denial(&sign(&json!({"alg": "EdDSA", "crit": ["b64"]}), &claims)),
        Some(Denial::Algorithm)
    );
    assert_eq!(denial(&mint(3)), Some(Denial::UnknownKey));
    assert_eq!(
        denial(&sign(&json!({"alg": "HS256", "kid": kid(1)}), &claims)),
        Some(Denial::Algorithm)
    );
    assert_eq!(
        denial(&sign(&json!({"alg": "EdDSA"}), &claims)),
        Some(Denial::UnknownKey)
    );
    assert_eq!(
        denial(&sign(&json!({"alg": "EdDSA", "kid": kid(2)}), &claims)),
        Some(Denial::Forged)
    );
    assert_eq!(denial(&with("exp", json!(1000 + 86_400))), None);
    assert_eq!(
        denial(&with("exp", json!(1000 + 86_401))),
        Some(Denial::LongLived)
    );
    assert_eq!(denial(&with("nbf", json!(1031))), Some(Denial::Early));
    assert_eq!(denial(&with("aud", json!([]))), Some(Denial::OtherFleet));
    assert_eq!(denial(&with("exp", Value::Null)), Some(Denial::Malformed));
    assert_eq!(denial(&with("sub", json!(""))), Some(Denial::Malformed));
    assert_eq!(denial("no dots"), Some(Denial::Malformed));
}

/// When a token with these claims became valid, if it is at 1000.
fn start(algorithm: &str, mut claims: Value) -> Result<u64, Denial> {
    (claims["sub"], claims["aud"], claims["exp"]) = (json!("ana"), json!(FLEET), json!(1600));
    let token = sign(&json!({"alg": algorithm, "kid": kid(1)}), &claims);
    let bearer = issuers(&[1]).unwrap().verify(&token, &FLEET, at(1000))?;
    Ok(bearer.valid.start)
}

#[test]
fn a_token_is_dated_by_the_later_of_nbf_and_iat_and_denied_with_neither() {
    assert_eq!(start("EdDSA", json!({})), Err(Denial::Malformed));
    assert_eq!(start("EdDSA", json!({"iat": null})), Err(Denial::Malformed));
    for claims in [
        json!({"iat": 900}),
        json!({"nbf": 900}),
        json!({"iat": 900, "nbf": 0}),
        json!({"iat": 0, "nbf": 900.5}),
    ] {
        assert_eq!(start("EdDSA", claims), Ok(870));
    }
}

#[test]
fn an_issuers_clock_may_be_thirty_seconds_ahead_and_dates_nothing_in_the_future() {
    for claim in ["iat", "nbf"] {
        assert_eq!(start("EdDSA", json!({claim: 1030})), Ok(1000));
        assert_eq!(start("EdDSA", json!({claim: 1031})), Err(Denial::Early));
    }
}

#[test]
fn the_algorithm_may_have_either_of_its_names() {
    let named = |algorithm| start(algorithm, json!({"nbf": 900})).err();
    assert_eq!(["EdDSA", "Ed25519"].map(named), [None; 2]);
    assert_eq!(
        ["Ed448", "ed25519"].map(named),
        [Some(Denial::Algorithm); 2]
    );
}

#[test]
fn a_token_cannot_be_respelled_to_get_a_second_fingerprint() {
    let token = mint(1);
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
fn a_signature_with_the_group_order_added_to_its_scalar_is_forged() {
    let token = mint(1);
    let (signed, signature) = token.rsplit_once('.').unwrap();
    let (mut signature, mut carry) = (BASE64.decode(signature).unwrap(), 1);
    for (byte, order_less_one) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(order_less_one) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    assert_eq!(
        denial(&format!("{signed}.{}", BASE64.encode(signature))),
        Some(Denial::Forged)
    );
}

#[test]
fn two_tokens_for_one_account_have_different_fingerprints() {
    let fingerprint = |token: &str| {
        issuers(&[1])
            .unwrap()
            .verify(token, &FLEET, at(1000))
            .unwrap()
            .fingerprint
    };
    let token = mint(1);
    assert_eq!(fingerprint(&token), fingerprint(&token));
    assert_ne!(fingerprint(&token), fingerprint(&mint(1)));
}

#[test]
fn issuers_are_one_to_eight_distinct_keys_that_nobody_else_can_sign_for() {
    assert_eq!([1, 2].map(|by| denial(&mint(by))), [None, None]);
    assert_eq!(issuers(&[]), Err(BadIssuers::Count));
    assert_eq!(
        issuers(&[1, 2, 3, 4, 5, 6, 7, 8, 9]),
        Err(BadIssuers::Count)
    );
    assert_eq!(
        issuers(&[1, 2, 1]),
        Err(BadIssuers::Repeated(issuer(1).public_key()))
    );
    for point in EIGHT_TORSION {
        let key = IssuerKey(point.compress().0);
        assert_eq!(Issuers::try_from(vec![key]), Err(BadIssuers::Weak(key)));
        assert!(serde_json::from_value::<Issuers>(json!([key])).is_err());
    }
}

#[test]
fn a_signature_whose_nonce_has_small_order_is_refused() {
    let (key, token) = (SigningKey::from_bytes(&[1; 32]), mint(1));
    let (signed, _) = token.rsplit_once('.').unwrap();
    let r = EIGHT_TORSION[0].compress().0;
    let hash = Sha512::digest([&r, key.verifying_key().as_bytes(), signed.as_bytes()].concat());
    let s = Scalar::from_bytes_mod_order_wide(&hash.into()) * key.to_scalar();
    let signature = Signature::from_components(r, s.to_bytes());
    assert!(key.verify(signed.as_bytes(), &signature).is_ok());
    let token = format!("{signed}.{}", BASE64.encode(signature.to_bytes()));
    assert_eq!(denial(&token), Some(Denial::Forged));
}

#[test]
fn a_token_may_last_a_day_from_its_own_date() {
    let denial = |iat: u64, life: u64| {
        let claims = json!({"sub": "ana", "aud": FLEET, "iat": iat, "exp": iat + life});
        let token = sign(&json!({"alg": "EdDSA", "kid": kid(1)}), &claims);
        issuers(&[1])
            .unwrap()
            .verify(&token, &FLEET, at(100_000))
            .err()
    };
    assert_eq!(denial(100_020, 86_400), None);
    assert_eq!(denial(20_000, 86_401), Some(Denial::LongLived));
}

#[test]
fn a_scope_that_is_not_a_string_or_list_of_known_words_allows_nothing() {
    let verify = |scope: Value| {
        let claims = json!({"sub": "ana", "aud": FLEET, "iat": 1000, "exp": 1060, "scope": scope});
        let token = sign(&json!({"alg": "EdDSA", "kid": kid(1)}), &claims);
        let bearer = issuers(&[1]).unwrap().verify(&token, &FLEET, at(1001));
        bearer.map(|it| it.scope.to_string())
    };
    assert_eq!(
        verify(json!("delete enroll")).unwrap(),
        "status enroll delete"
    );
    assert_eq!(
        verify(json!(["delete", "enroll"])),
        verify(json!("delete enroll"))
    );
    for bad in json!([
        null,
        "",
        " ",
        "Status",
        "status,delete",
        "all",
        [],
        ["status", 7],
        ["status delete"],
        [["status"]],
        7
    ])
    .as_array()
    .unwrap()
    {
        assert_eq!(verify(bad.clone()), Err(Denial::BadScope), "{bad}");
    }
}
