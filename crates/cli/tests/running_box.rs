//! One real box, as hostile clients and careless operators meet it.

use std::process::Command;
use std::time::{Duration, SystemTime};

use hushvault_client::{BackupKey, Client, Connection, Outcome, Password};
use hushvault_lab::admin::AdminError;
use hushvault_lab::local::{LocalFleet, Options};
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::token::TokenKeys;
use hushvault_protocol::wire::{MAX_REQUEST, Response};
use hushvault_protocol::{AccountId, FleetId, GUESSES};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_hushvault");
const PATIENCE: Duration = Duration::from_secs(60);
const NAME: &str = "ana@example.org";

/// A fleet with one enrolled account.
struct Scene {
    fleet: LocalFleet,
    client: Client,
    token: String,
    _dir: TempDir,
}

impl Scene {
    async fn new(boxes_per_site: usize) -> Self {
        let dir = TempDir::new().unwrap();
        let options = Options {
            sites: 1,
            boxes_per_site,
            stretching: Stretching::CHEAP,
            ..Options::new(PROGRAM, &dir)
        };
        let fleet = LocalFleet::start(&options).await.unwrap();
        let client = fleet.folder().client().unwrap();
        let token = fleet.folder().account_service().unwrap().token(&account());
        let (password, key) = (Password::new("plum-tree-41"), BackupKey::new([7; 32]));
        assert!(matches!(
            client.enroll(&token, password, &key, &Default::default()).await,
            Outcome::Enrolled
        ));
        Self { fleet, client, token, _dir: dir }
    }

    async fn send(&self, bytes: &str) -> Connection {
        let mut connection = self.client.connect(0, 0).await.unwrap();
        connection.send_bytes(bytes.as_bytes()).await.unwrap();
        connection
    }

    async fn answer_to(&self, bytes: &str) -> Response {
        timeout(PATIENCE, self.send(bytes).await.receive()).await.unwrap().unwrap()
    }

    async fn assert_no_guess_was_spent(&self) {
        let status = self.client.status(&self.token, &Default::default()).await;
        assert!(matches!(status, Outcome::Active { guesses_left: GUESSES }), "{status:?}");
    }
}

fn account() -> AccountId {
    AccountId::new(NAME).unwrap()
}

fn post(call: &str, token: &str, body: &str) -> String {
    format!(
        "POST /v1/{call} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

#[tokio::test]
async fn bad_requests_are_told_why_and_cost_no_guess() {
    let scene = Scene::new(1).await;
    let token = &scene.token;
    let finish = format!(r#"{{"share": "{0}", "proof": "{0}"}}"#, "ff".repeat(32));
    for request in [
        "\0\x01 nonsense".into(),
        "GET / HTTP/1.1\r\n\r\n".into(),
        post("begin", token, "{"),
        post("begin", token, r#"{"try_id": "00"}"#),
        post("begin", token, &" ".repeat(20 * MAX_REQUEST)),
        post("finish", token, &finish),
    ] {
        assert!(matches!(scene.answer_to(&request).await, Response::Invalid { .. }), "{request:.60}");
    }
    let begin = post("begin", token, r#"{"try_id": "0123456789abcdef"}"#);
    let mut pipelined = scene.send(&(begin + &post("finish", token, &finish))).await;
    assert!(matches!(pipelined.receive().await, Ok(Response::Share { .. })));
    assert!(matches!(pipelined.receive().await, Ok(Response::Invalid { .. })), "the share is no point");
    scene.assert_no_guess_was_spent().await;
}

#[tokio::test]
async fn forged_expired_and_foreign_tokens_are_denied() {
    let scene = Scene::new(1).await;
    let (keys, fleet) = (scene.fleet.folder().token_keys().unwrap(), scene.client.fleet().fleet);
    let now = SystemTime::now();
    for token in [
        String::new(),
        TokenKeys::generate().mint(&fleet, &account(), now, PATIENCE),
        keys.mint(&fleet, &account(), now - 2 * PATIENCE, PATIENCE),
        keys.mint(&FleetId([0; 32]), &account(), now, PATIENCE),
    ] {
        assert!(matches!(scene.answer_to(&post("status", &token, "")).await, Response::Denied { .. }));
    }
}

#[tokio::test]
async fn token_keys_rotate_without_a_restart() {
    let scene = Scene::new(1).await;
    let keys = TokenKeys::generate();
    let file = scene.fleet.folder().home(0).join("token-keys.json");
    std::fs::write(file, serde_json::to_vec(&keys).unwrap()).unwrap();
    let status =
        post("status", &keys.mint(&scene.client.fleet().fleet, &account(), SystemTime::now(), PATIENCE), "");
    let accepted = async {
        while !matches!(scene.answer_to(&status).await, Response::Active { .. }) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, accepted).await.unwrap();
    assert!(matches!(scene.answer_to(&post("status", &scene.token, "")).await, Response::Denied { .. }));
}

#[tokio::test]
async fn slow_silent_and_garbled_connections_are_closed_on_every_port() {
    let scene = Scene::new(1).await;
    let place = &scene.fleet.layout().boxes[0];
    let mut streams = Vec::new();
    for address in [place.clients(), place.peers(), place.admin().0] {
        for bytes in [&[][..], &[0xff; 100]] {
            let mut stream = TcpStream::connect(&address).await.unwrap();
            stream.write_all(bytes).await.unwrap();
            streams.push(stream);
        }
    }
    let half = scene.answer_to("POST /v1/begin HTT").await;
    assert!(matches!(half, Response::Invalid { reason } if reason.contains("too slowly")));
    for mut stream in streams {
        assert!(timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.is_ok());
    }
    scene.assert_no_guess_was_spent().await;
}

#[tokio::test]
async fn every_box_signs_for_the_same_root_and_none_founds_twice() {
    let scene = Scene::new(3).await;
    let charter = scene.fleet.folder().charter().unwrap();
    for (one, seat) in scene.fleet.boxes().iter().zip(&charter.seats) {
        one.admin.found(&charter).await.unwrap();
        let mut other = charter.clone();
        other.seats.swap(0, one.number);
        other.threshold = 1;
        assert!(matches!(one.admin.found(&other).await, Err(AdminError::Refused(_))));

        let mut signed = one.admin.fleet().await.unwrap();
        assert_eq!(signed.clone().verify(&seat.chip).unwrap().root_certificate, scene.client.fleet().root);
        signed.fleet.root_certificate.push(' ');
        assert!(signed.verify(&seat.chip).is_err());
    }
}

#[tokio::test]
async fn metrics_count_what_happened_and_nothing_names_an_account() {
    let scene = Scene::new(1).await;
    let only = &scene.fleet.boxes()[0];
    let metrics = only.admin.metrics().await.unwrap();
    for line in ["hushvault_ready 1", r#"responses_total{result="enrolled"}"#, r#"{group="x25519mlkem768"}"#]
    {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
    let said = metrics + &only.log();
    assert!(!said.contains(NAME) && !said.contains(&scene.token));
}

#[tokio::test]
async fn a_box_cannot_dump_core_and_stops_on_sigterm() {
    let scene = Scene::new(1).await;
    let only = &scene.fleet.boxes()[0];
    let limits = std::fs::read_to_string(format!("/proc/{}/limits", only.pid())).unwrap();
    let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert_eq!(core.split_whitespace().collect::<Vec<_>>(), ["0", "0", "bytes"]);

    Command::new("sh").args(["-c", &format!("kill -TERM {}", only.pid())]).status().unwrap();
    let stopped = async {
        while only.is_alive() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, stopped).await.unwrap();
    assert!(only.log().contains("stopping on SIGTERM"));
}

#[tokio::test]
async fn a_second_box_on_the_same_chip_says_why_it_cannot_start() {
    let scene = Scene::new(1).await;
    let second =
        Command::new(PROGRAM).args(["box", "--config"]).arg(scene.fleet.folder().config(0)).output().unwrap();
    assert!(!second.status.success());
    assert!(String::from_utf8_lossy(&second.stderr).contains("another process holds the chip"));
}
