//! `docs/vectors.json`, which a separate implementation computed. Never regenerate it to make a test pass.
//!
//! The client's tests check its exchanges, which start from a typed password.

use std::convert::Infallible;
use std::time::{Duration, UNIX_EPOCH};

use hushvault_edge::envelope::{Recipient, TicketExt};
use hushvault_edge::exchange::Prover;
use hushvault_edge::packet::{Packer, ReplyExt};
use hushvault_edge::pass::{Credentials, Pass, PassSecret};
use hushvault_edge::password::{NewRecordExt, Stretched};
use hushvault_protocol::envelope::{Envelope, Ticket, Unsealer};
use hushvault_protocol::exchange::Binding;
use hushvault_protocol::token::Issuers;
use hushvault_protocol::wire::{
    Aim, Answer, Enroll, Finish, Hint, NewRecord, Open, Purpose, Reply, Reset, Try,
};
use rand_core::{TryCryptoRng, TryRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap()
}

fn field<T: DeserializeOwned>(vector: &Value, name: &str) -> T {
    serde_json::from_value(vector[name].clone()).unwrap()
}

fn bytes<T: hex::FromHex<Error: std::fmt::Debug>>(vector: &Value, name: &str) -> T {
    T::from_hex(field::<String>(vector, name)).unwrap()
}

fn encoded(message: &impl Serialize) -> String {
    hex::encode(postcard::to_extend(message, Vec::new()).unwrap())
}

fn answer(sealed: &Value, name: &str) -> Answer {
    postcard::from_bytes(&bytes::<Vec<u8>>(&sealed["answers"], name)).unwrap()
}

fn binding(exchange: &Value) -> Binding {
    Binding {
        fleet: field(exchange, "fleet"),
        account: field(exchange, "account"),
    }
}

fn a_try(exchange: &Value, aim: Aim, earlier: &[&Value]) -> Finish {
    let (share, proof) = (
        field(exchange, "client_share"),
        field(exchange, "client_proof"),
    );
    let earlier = earlier
        .iter()
        .map(|exchange| field(exchange, "client_share"))
        .collect();
    Finish::Try(Try {
        account: field(exchange, "account"),
        share,
        proof,
        aim,
        earlier,
    })
}

/// Gives out these bytes, and no more.
struct Fixed(Vec<u8>);

impl TryRng for Fixed {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        unreachable!("X-Wing asks for bytes")
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        unreachable!("X-Wing asks for bytes")
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.copy_from_slice(self.0.drain(..bytes.len()).as_slice());
        Ok(())
    }
}

impl TryCryptoRng for Fixed {}

#[test]
fn tokens_from_two_ordinary_jwt_libraries_are_accepted() {
    let vector = &vectors()["tokens"];
    let issuers: Issuers = field(vector, "issuers");
    let now = UNIX_EPOCH + Duration::from_secs(field(vector, "now"));
    for token in field::<[String; 2]>(vector, "valid") {
        let bearer = issuers
            .verify(&token, &field(vector, "fleet"), now)
            .unwrap();
        assert_eq!(bearer.account.as_str(), vector["account"]);
    }
}

#[test]
fn the_fleets_key_follows_from_its_seed_as_x_wing_specifies() {
    let vectors = vectors();
    for vector in field::<Vec<Value>>(&vectors, "x_wing") {
        let fleet = field(&vectors["tokens"], "fleet");
        let key = Unsealer::new(fleet, &bytes(&vector, "seed"), [0; 32].into()).public_key();
        assert_eq!(hex::encode(Sha256::digest(key.0)), vector["pk_sha256"]);

        let open = Open {
            account: field(&vectors["tokens"], "account"),
            token: "".into(),
            purpose: Purpose::Write,
        };
        let call = Recipient::new(fleet, &key)
            .unwrap()
            .seal(&open, &mut Fixed(bytes(&vector, "eseed")));
        assert_eq!(
            hex::encode(Sha256::digest(&call.bytes[1..1121])),
            vector["ct_sha256"]
        );
    }
}

#[test]
fn an_open_and_its_answer_are_sealed_as_published_at_both_ends() {
    let vectors = vectors();
    let (sealed, Binding { fleet, account }) =
        (&vectors["sealed"], binding(&vectors["exchanges"][0]));
    let token = field::<Vec<String>>(&vectors["tokens"], "valid").remove(0);
    let unsealer = Unsealer::new(fleet, &bytes(sealed, "fleet_seed"), [0; 32].into());
    assert_eq!(json!(unsealer.public_key()), sealed["fleet_key"]);

    let open = Open {
        account,
        token,
        purpose: Purpose::Exchange,
    };
    let recipient = Recipient::new(fleet, &unsealer.public_key()).unwrap();
    let call = recipient.seal(&open, &mut Fixed(bytes(sealed, "open_entropy")));
    assert_eq!(hex::encode(&call.bytes), sealed["open_call"]);
    let heard = call.answers.open(&field(sealed, "open_answer")).unwrap();
    assert_eq!(encoded(&heard), sealed["answers"]["exchange"]);

    let Some(Envelope::Open(envelope)) = Envelope::of(&call.bytes) else {
        panic!("it is an open")
    };
    let unsealed = unsealer.open(envelope).unwrap();
    assert_eq!(encoded(&unsealed.message.unwrap()), sealed["open"]);
    assert_eq!(
        json!(unsealed.answers.seal(&heard, bytes(sealed, "answer_salt"))),
        sealed["open_answer"]
    );
}

#[test]
fn a_finish_and_its_answer_are_sealed_as_published() {
    let vectors = vectors();
    let sealed = &vectors["sealed"];
    let ticket = Ticket {
        sealed: field(sealed, "ticket"),
        key: field(sealed, "ticket_key"),
    };
    let call = ticket.seal(
        &a_try(&vectors["exchanges"][0], Aim::Recover, &[]),
        bytes(sealed, "finish_salt"),
    );
    assert_eq!(hex::encode(&call.bytes), sealed["finish_call"]);
    let answer = call
        .answers
        .seal(&answer(sealed, "key"), bytes(sealed, "answer_salt"));
    assert_eq!(json!(answer), sealed["finish_answer"]);
}

#[test]
fn every_message_and_the_reset_secret_are_as_published() {
    let vectors = vectors();
    let (sealed, first) = (&vectors["sealed"], &vectors["exchanges"][0]);
    let (password, key) = (
        Stretched::from_output(&bytes(first, "stretched")),
        field(first, "backup_key"),
    );
    let record = || {
        NewRecord::new(
            &binding(first),
            &password,
            field(first, "stretching"),
            None,
            &key,
        )
    };
    let secret = key.reset_secret(&binding(first));
    assert_eq!(
        json!([secret, secret.check()]),
        json!([sealed["reset_secret"], sealed["reset_check"]])
    );

    let entropy: Vec<u8> = bytes(first, "client_entropy");
    let typed = Prover::new(password.clone(), &entropy.try_into().unwrap());
    let offset = typed.offset_from(&bytes(sealed, "anchor"));
    assert_eq!(json!(offset), sealed["offset"]);
    let Finish::Try(recovery) = a_try(first, Aim::Recover, &[]) else {
        unreachable!()
    };
    for (name, finish) in [
        ("recover", a_try(first, Aim::Recover, &[])),
        (
            "change",
            a_try(first, Aim::Change(record()), &[&vectors["exchanges"][1]]),
        ),
        ("erase", a_try(first, Aim::Erase, &[])),
        ("recover_again", a_try(first, Aim::RecoverAgain, &[])),
        (
            "enroll",
            Finish::Enroll(Enroll {
                id: field(sealed, "write_id"),
                version: 300,
                record: record(),
            }),
        ),
        (
            "reset",
            Finish::Reset(Reset {
                id: field(sealed, "write_id"),
                secret,
                record: record(),
            }),
        ),
        ("delete", Finish::Delete),
        ("anchored", Finish::AnchoredTry(recovery, offset)),
    ] {
        assert_eq!(encoded(&finish), sealed["finishes"][name], "{name}");
    }
    for (name, purpose) in [
        ("exchange", Purpose::Exchange),
        ("write", Purpose::Write),
        ("status", Purpose::Status),
        ("current_exchange", Purpose::CurrentExchange),
        ("recall", Purpose::Recall(field(first, "client_share"))),
        (
            "recall_reset",
            Purpose::RecallReset(field(sealed, "write_id")),
        ),
        ("reset", Purpose::Reset),
    ] {
        assert_eq!(encoded(&purpose), sealed["purposes"][name], "{name}");
    }
    for (name, published) in sealed["answers"].as_object().unwrap() {
        let answer = answer(sealed, name);
        assert_eq!(encoded(&answer), *published);
        assert_eq!(<&str>::from(answer), name);
    }
}

#[test]
fn passes_packets_and_replies_are_as_published() {
    let sealed = &vectors()["sealed"];
    let Credentials { pass, token, .. } = field::<String>(sealed, "credentials").parse().unwrap();
    assert_eq!(
        pass,
        Pass::new(1_800_000_600, std::array::from_fn(|at| 0xa0 + at as u8))
    );
    let credentials = &field::<PassSecret>(sealed, "pass_secret").credentials(pass, token);
    assert_eq!(credentials.expose(), sealed["credentials"]);
    assert_eq!(json!(credentials.key), sealed["pass_key"]);

    let id = field(sealed, "call_id");
    let packer = Packer {
        credentials,
        id,
        only_box: None,
    };
    let datagrams = packer.datagrams(&bytes::<Vec<u8>>(sealed, "open_call"));
    assert_eq!(
        json!(datagrams.iter().map(hex::encode).collect::<Vec<_>>()),
        sealed["open_datagrams"]
    );
    for (name, computed) in [
        (
            "finish_packet",
            packer.whole(&bytes::<Vec<u8>>(sealed, "finish_call")),
        ),
        (
            "probe_for_box_7",
            Packer {
                only_box: Some(7),
                ..packer
            }
            .whole(&[]),
        ),
        (
            "answer_reply",
            Reply::Answer(field(sealed, "finish_answer")).encode(id),
        ),
        (
            "no_majority_reply",
            Reply::Hint(Hint::NoMajority).encode(id),
        ),
    ] {
        assert_eq!(hex::encode(computed), sealed[name], "{name}");
    }
}

#[test]
fn a_peppered_record_and_credentials_are_as_published() {
    let vector = &vectors()["exchanges"][3];
    let password = Stretched::from_output(&bytes(vector, "peppered"));
    let record = NewRecord::new(
        &binding(vector),
        &password,
        field(vector, "stretching"),
        field(vector, "pepper_check"),
        &field(vector, "backup_key"),
    );
    assert_eq!(encoded(&record), vector["record"]);

    let sealed = &vectors()["sealed"];
    let unsealer = Unsealer::new(binding(vector).fleet, &[0; 32], [0; 32].into());
    for (name, check) in [("peppered", record.pepper_check), ("plain", None)] {
        let ticket = unsealer.issue(&(), field(sealed, "ticket_key"), check, 0);
        assert_eq!(
            hex::encode(&ticket.sealed.0[..16]),
            sealed["ticket_salts"][name]
        );
    }

    let credentials: Credentials = field::<String>(vector, "credentials").parse().unwrap();
    assert_eq!(json!(credentials.pepper), vector["pepper"]);
    assert_eq!(credentials.expose(), vector["credentials"]);
    assert_eq!(format!("{:?}", credentials.pepper), "Some(Pepper(..))");
}
