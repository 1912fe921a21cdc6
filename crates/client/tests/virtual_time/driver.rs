//! The tokio driver, on pipes in memory and a paused clock. The fleet's tests run it on real sockets.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use hushvault_client::transport::{Connection, Datagrams, Pending, Post, Route, Transport};
use hushvault_client::{
    Account, BackupKey, BadFleet, Client, FleetFile, Obstacle, Options, Outcome, Password,
    Stretching, Watch,
};
use hushvault_edge::packet::{Packet, ReplyExt};
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use sha2::{Digest, Sha256};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::hostile::is_unknown;
use crate::repeats::{is_outdated, is_refused};
use crate::requests::key_of;
use crate::vault::{FLEET, KEY, PASSWORD, Vault, record};
use crate::world::{HOME, at_home, credentials, fleet_file, ms};

/// A network without datagrams.
#[derive(Clone)]
struct Network {
    vault: Arc<Mutex<Vault>>,
    server: Server,
}

#[derive(Clone)]
enum Server {
    AppsOwnStack,
    /// It closes each connection after one response, without saying so.
    Plain,
    Tls(TlsAcceptor),
    /// The home site's gateways do this, and the others are plain.
    Hostile(Babble),
    /// The gateway at this address is plain. The others take connections, and do nothing with them.
    PausedBut(&'static str),
}

/// It writes a start, and then one piece again and again.
#[derive(Clone)]
struct Babble {
    start: &'static [u8],
    piece: &'static [u8],
    pause: Option<Duration>,
    /// The most that a phone has taken on one connection.
    taken: Arc<AtomicUsize>,
}

impl Babble {
    /// A paused clock stands still while it floods, so it must end by itself.
    const MOST: usize = 4 << 20;

    async fn serve(self, mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        stream.read_u8().await?;
        stream.write_all(self.start).await?;
        for taken in (0..Self::MOST).step_by(self.piece.len()) {
            stream.write_all(self.piece).await?;
            self.taken.fetch_max(taken, Relaxed);
            if let Some(pause) = self.pause {
                sleep(pause).await;
            }
        }
        Ok(())
    }
}

impl Network {
    fn phone(server: Server, fleet: FleetFile, options: Options) -> (Account, Self) {
        let network = Self {
            vault: Arc::new(Vault::enrolled(1).into()),
            server,
        };
        (network.account(fleet, options), network)
    }

    fn account(&self, fleet: FleetFile, options: Options) -> Account {
        let client = Client::with_transport(fleet, self.clone())
            .unwrap()
            .for_many_devices();
        client.account("ana", credentials(), options).unwrap()
    }

    fn process(&self, folder: &Path) -> Account {
        let mut account = self.account(fleet_file(), at_home());
        account.keep_receipts_in(folder).unwrap();
        account
    }

    async fn answer(self, packet: Vec<u8>) -> io::Result<Vec<u8>> {
        let packet = Packet::decode(&packet).unwrap();
        let (takes, reply) = self.vault.lock().unwrap().serve(packet.piece);
        sleep(takes).await;
        Ok(reply.encode(packet.label.id))
    }

    async fn serve(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        requests: usize,
    ) -> io::Result<()> {
        let mut stream = BufReader::new(stream);
        for _ in 0..requests {
            let mut head = String::new();
            while stream.read_line(&mut head).await? > 2 {}
            let Some((_, length)) = head.split_once("content-length: ") else {
                break;
            };
            assert!(head.starts_with("POST /v2/call ") && head.contains("host: vault.example\r\n"));
            let mut packet = vec![0; length.lines().next().unwrap().parse().unwrap()];
            stream.read_exact(&mut packet).await?;
            let reply = self.clone().answer(packet).await?;
            let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", reply.len());
            stream
                .write_all(&[head.as_bytes(), &reply].concat())
                .await?;
        }
        Ok(())
    }
}

impl Transport for Network {
    fn datagrams(&self, _: Route) -> Pending<Box<dyn Datagrams>> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }

    fn connect(&self, route: Route) -> Pending<Connection> {
        let (network, (ours, theirs)) = (self.clone(), tokio::io::duplex(1 << 16));
        match self.server.clone() {
            Server::AppsOwnStack => {
                return Box::pin(async { Ok(Connection::Stack(Box::new(network))) });
            }
            Server::Hostile(babble) if route.to_site == Some(HOME) => {
                tokio::spawn(babble.serve(theirs))
            }
            Server::PausedBut(running) if route.address != running => tokio::spawn(async move {
                let _open = theirs;
                std::future::pending().await
            }),
            Server::Plain | Server::Hostile(_) | Server::PausedBut(_) => {
                tokio::spawn(network.serve(theirs, 1))
            }
            Server::Tls(tls) => {
                tokio::spawn(async move { network.serve(tls.accept(theirs).await?, 99).await })
            }
        };
        Box::pin(async { Ok(Connection::Stream(Box::new(ours))) })
    }
}

impl Post for Network {
    fn post(&mut self, url: &str, body: Vec<u8>) -> Pending<Vec<u8>> {
        assert_eq!(url, "https://vault.example/v2/call");
        Box::pin(self.clone().answer(body))
    }
}

/// A server, and the root that vouches for it.
fn tls() -> (Server, String) {
    let made = rcgen::generate_simple_self_signed(["vault.example".into()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], key.into());
    (
        Server::Tls(Arc::new(config.unwrap()).into()),
        made.cert.pem(),
    )
}

fn at_url(url: &str) -> FleetFile {
    let mut fleet = fleet_file();
    fleet
        .sites
        .iter_mut()
        .flatten()
        .for_each(|gateway| gateway.url = url.into());
    fleet
}

#[tokio::test(start_paused = true)]
async fn a_key_comes_by_tls_by_plain_http_or_through_the_apps_own_stack() {
    let (server, root) = tls();
    for (server, fleet) in [
        (
            server,
            FleetFile {
                gateway_roots: Some(root),
                ..fleet_file()
            },
        ),
        (Server::Plain, at_url("http://vault.example")),
        (
            Server::AppsOwnStack,
            FleetFile {
                nearest: fleet_file().sites[0].pop(),
                sites: vec![],
                ..fleet_file()
            },
        ),
    ] {
        let (mut account, network) = Network::phone(
            server,
            fleet,
            Options {
                deadline: Duration::MAX,
                ..Options::default()
            },
        );
        account.prepare().await;
        assert_eq!(account.recover(Password::new("typo")).await.name(), "wrong");
        assert_eq!(key_of(account.recover(Password::new(PASSWORD)).await), KEY);
        assert_eq!(network.vault.lock().unwrap().opens, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_certificate_from_another_root_is_named_to_the_app_while_the_call_goes_on() {
    for gateway_roots in [None, Some(tls().1)] {
        let (mut account, network) = Network::phone(
            tls().0,
            FleetFile {
                gateway_roots,
                ..fleet_file()
            },
            at_home(),
        );
        let (tell, told) = std::sync::mpsc::channel();
        account.on_obstacle(move |obstacle| tell.send(obstacle).unwrap());
        assert!(timeout(ms(2000), account.status()).await.is_err());
        assert_eq!(told.try_recv(), Ok(Obstacle::Certificate));
        assert!(matches!(
            account.status().await,
            Outcome::Refused {
                reason: Obstacle::Certificate
            }
        ));
        assert_eq!(network.vault.lock().unwrap().opens, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_knock_finds_the_one_gateway_that_closes_its_half_of_a_connection() {
    for running in 0..10 {
        let mut fleet = at_url("http://paused.example");
        fleet.sites[running / 2][running % 2].url = "http://vault.example".into();
        let (mut account, _) =
            Network::phone(Server::PausedBut("vault.example:80"), fleet, at_home());
        assert_eq!(key_of(account.recover(Password::new(PASSWORD)).await), KEY);
    }
}

#[tokio::test(start_paused = true)]
async fn the_watch_says_whether_a_dropped_call_may_have_been_committed() {
    for dropped_after in (0..700).step_by(10).map(ms) {
        let (mut account, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
        let watch = account.watch();
        let ended = timeout(dropped_after, account.recover(Password::new("typo")))
            .await
            .is_ok();
        let counted = network.vault.lock().unwrap().wrong.len() == 1;
        assert_eq!(
            watch.may_be_committed(),
            counted && !ended,
            "{dropped_after:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_watch_has_the_receipt_of_a_write_whose_call_was_dropped_or_whose_outcome_was_lost() {
    for dropped_after in [50, 1000] {
        let (mut account, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
        let (watch, (keep, kept)) = (account.watch(), std::sync::mpsc::channel());
        account.on_receipt(move |receipt| keep.send(receipt.to_owned()).unwrap());
        account.prepare().await;
        let mut erasing = Box::pin(account.erase(Password::new(PASSWORD)));
        while network.vault.lock().unwrap().record.is_some() {
            assert!(timeout(ms(1), &mut erasing).await.is_err());
        }
        let ended = timeout(ms(dropped_after), erasing).await.is_ok();
        assert_eq!(
            (ended, watch.receipt().is_none()),
            (dropped_after > 50, ended)
        );
        assert_eq!(account.status().await.name(), "no_account");
        assert!(watch.outcome_was_lost());
        // It is the same bookmark, less the mark of the latest write. The last four bytes are a check.
        let (kept, now) = (kept.try_recv().unwrap(), watch.receipt().unwrap());
        assert_eq!((&kept[..4], &now[..4]), ("0580", "0500"));
        assert_eq!(kept[4..kept.len() - 8], now[4..now.len() - 8]);
        assert_eq!(
            account.erase(Password::new(PASSWORD)).await.name(),
            "erased"
        );
        assert_eq!(watch.receipt(), None);
    }
}

/// The app has had the first outcome. What it reports as lost is that of a call which never began.
#[tokio::test(start_paused = true)]
async fn a_write_that_is_made_again_after_a_lost_outcome_does_not_claim_a_record_that_is_gone() {
    let (mut account, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let (watch, key) = (account.watch(), BackupKey::new([6; 32]));
    for (other_writes, result) in [(0, "changed"), (0, "changed"), (1, "unknown")] {
        network.vault.lock().unwrap().version += other_writes;
        let outcome = account.replace_key(Password::new(PASSWORD), &key).await;
        assert_eq!(outcome.name(), result);
        assert!(watch.outcome_was_lost());
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_was_cancelled_in_mid_call() {
    let (mut account, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let (watch, key) = (account.watch(), BackupKey::new([6; 32]));
    let mut replacing = Box::pin(account.replace_key(Password::new(PASSWORD), &key));
    while network.vault.lock().unwrap().version == 1 {
        assert!(timeout(ms(1), &mut replacing).await.is_err());
    }
    drop(replacing);
    assert!(watch.outcome_was_lost());
    let rivals = record(PASSWORD, Stretching::CHEAP, KEY);
    network.vault.lock().unwrap().write(Some(rivals));
    let outcome = account.replace_key(Password::new(PASSWORD), &key).await;
    assert!(is_unknown(&outcome, Obstacle::MaybeChanged), "{outcome}");
}

const NEXT: &str = "pear-bush-52";

/// `NEXT` was wrong, and another device has since made it right. Each time a cancel came either too late for the app to
/// hear that, or after it had, for a call that never began.
async fn wrong_then_made_right(was_heard: bool) -> (Account, Arc<Mutex<Vault>>) {
    let (mut account, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    for _ in 0..3 {
        let mut watch = account.watch();
        assert_eq!(account.recover(Password::new(NEXT)).await.name(), "wrong");
        if was_heard {
            watch = account.watch();
            drop(account.recover(Password::new(NEXT)));
        }
        assert_eq!(watch.outcome_was_lost(), !was_heard);
    }
    let changed = record(NEXT, Stretching::CHEAP, KEY);
    network.vault.lock().unwrap().write(Some(changed));
    (account, network.vault.clone())
}

#[tokio::test(start_paused = true)]
async fn a_wrong_try_that_is_made_again_after_a_lost_outcome_does_not_speak_for_a_later_record() {
    let (mut account, vault) = wrong_then_made_right(false).await;
    for is_lost in [true, true, false] {
        let watch = account.watch();
        let outcome = account.recover(Password::new(NEXT)).await;
        assert!(is_outdated(&outcome), "{outcome}");
        assert!(!is_lost || watch.outcome_was_lost());
    }
    assert_eq!(vault.lock().unwrap().shares().len(), 1);
    assert_eq!(key_of(account.recover(Password::new(NEXT)).await), KEY);
}

#[tokio::test(start_paused = true)]
async fn a_password_that_has_become_right_since_a_cancel_gets_the_key() {
    let (mut account, _) = wrong_then_made_right(true).await;
    let outcome = account.recover(Password::new(NEXT)).await;
    assert_eq!(outcome.name(), "key");
}

#[tokio::test(start_paused = true)]
async fn a_call_that_never_began_is_in_doubt_while_it_may_have_been_a_repeat() {
    let (mut account, _) = erasure_in_doubt().await;
    assert_eq!(
        account.recover(Password::new(NEXT)).await.name(),
        "no_account"
    );
    let watch = account.watch();
    assert!(watch.outcome_was_lost());
    assert!(
        watch.receipt().unwrap().starts_with("0500"),
        "it is still marked as the latest"
    );

    let (mut account, _) = wrong_then_made_right(false).await;
    assert!(account.watch().outcome_was_lost());
    assert_eq!(account.status().await.name(), "active");
    assert!(account.watch().outcome_was_lost());
}

/// An account with an erasure in doubt, which has taken effect.
async fn erasure_in_doubt() -> (Account, Watch) {
    let (mut account, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let watch = account.watch();
    let mut erasing = Box::pin(account.erase(Password::new(PASSWORD)));
    while network.vault.lock().unwrap().record.is_some() {
        assert!(timeout(ms(1), &mut erasing).await.is_err());
    }
    drop(erasing);
    (account, watch)
}

#[tokio::test(start_paused = true)]
async fn a_resume_that_is_dropped_before_it_begins_keeps_the_stored_receipt() {
    let (_, earlier) = erasure_in_doubt().await;
    let (mut account, _) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let stored = earlier.receipt().unwrap();
    account.restore_receipt(&stored);
    let watch = account.watch();
    drop(account.resume(&stored));
    assert_eq!(watch.receipt(), Some(stored));
    assert!(watch.outcome_was_lost() && watch.receipt().is_some());
}

#[tokio::test(start_paused = true)]
async fn the_watch_hears_that_another_write_is_intended() {
    let (mut account, watch) = erasure_in_doubt().await;
    let marked = watch.receipt();
    account.intend_another_write();
    assert_ne!(watch.receipt(), marked);
    assert_eq!(watch.receipt(), account.receipt());
}

/// The lost outcome is that of a call which waited behind this one.
#[tokio::test(start_paused = true)]
async fn no_receipt_gives_the_result_of_a_write_during_which_an_outcome_was_lost() {
    let (mut account, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let (watch, (keep, kept)) = (account.watch(), std::sync::mpsc::channel());
    account.on_receipt(move |receipt| keep.send(receipt.to_owned()).unwrap());
    let mut erasing = Box::pin(account.erase(Password::new(PASSWORD)));
    assert!(timeout(ms(1), &mut erasing).await.is_err());
    watch.outcome_was_lost();
    assert_eq!(erasing.await.name(), "erased");
    for receipt in [kept.try_recv().unwrap(), watch.receipt().unwrap()] {
        let (mut later, its) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
        let swap = || {
            std::mem::swap(
                &mut *network.vault.lock().unwrap(),
                &mut *its.vault.lock().unwrap(),
            )
        };
        swap();
        assert!(is_unknown(
            &later.resume(&receipt).await,
            Obstacle::MaybeChanged
        ));
        swap();
    }
}

/// See journal/bugs/a-queued-write-is-not-announced.md.
#[tokio::test(start_paused = true)]
async fn no_receipt_gives_the_result_of_a_write_that_another_waits_behind() {
    for is_queued_first in [true, false] {
        let (mut account, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
        let (folder, watch) = (tempfile::tempdir().unwrap(), account.watch());
        account.keep_receipts_in(folder.path()).unwrap();
        let place = is_queued_first.then(|| watch.queue_a_write());
        assert_eq!(change(&mut account).await.name(), "changed");
        let _place = place.unwrap_or_else(|| watch.queue_a_write());
        let mut later = network.process(folder.path());
        let outcome = later.resume(&later.receipt().unwrap()).await;
        assert!(is_unknown(&outcome, Obstacle::OwnChange), "{outcome}");
    }
}

async fn change(account: &mut Account) -> Outcome {
    (account.change_password(Password::new(PASSWORD), Password::new(NEXT))).await
}

#[tokio::test(start_paused = true)]
async fn no_password_is_replaced_unless_the_receipt_is_saved() {
    let (unsaved, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let (file, key) = (tempfile::NamedTempFile::new().unwrap(), BackupKey::new(KEY));
    for (mut account, may_open) in [(unsaved, false), (network.process(file.path()), true)] {
        for outcome in [
            change(&mut account).await,
            account.reset_password(&key, Password::new(NEXT)).await,
            account.repair(&key, Password::new(NEXT)).await,
        ] {
            assert!(is_refused(&outcome, Obstacle::NotSaved), "{outcome}");
        }
        let vault = network.vault.lock().unwrap();
        assert_eq!(
            (vault.version, vault.opens > 0, account.receipt()),
            (1, may_open, None)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_keeps_the_receipt_until_the_person_has_seen_the_outcome() {
    let (_, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let folder = tempfile::tempdir().unwrap();
    let mut older = network.process(folder.path());
    assert_eq!(
        change(&mut network.process(folder.path())).await.name(),
        "changed"
    );
    let mut later = network.process(folder.path());
    let outcome = change(&mut later).await;
    assert!(is_refused(&outcome, Obstacle::EarlierChange), "{outcome}");
    crash(later);
    assert_eq!(change(&mut older).await.name(), "refused");
    older.acknowledge();
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    assert!(network.vault.lock().unwrap().wrong.is_empty());
}

/// See journal/bugs/a-receipt-that-will-not-go.md. Root ignores permissions, so the file is put back instead.
#[tokio::test(start_paused = true)]
async fn a_receipt_that_cannot_be_removed_refuses_one_try_and_not_all() {
    let (_, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let folder = tempfile::tempdir().unwrap();
    let outcome = change(&mut network.process(folder.path())).await;
    assert_eq!(outcome.name(), "changed");
    let receipt = folder.path().read_dir().unwrap().next().unwrap().unwrap();
    let text = std::fs::read(receipt.path()).unwrap();
    let mut account = network.process(folder.path());
    for expected in ["refused", "key", "key"] {
        std::fs::write(receipt.path(), &text).unwrap();
        assert_eq!(account.recover(Password::new(NEXT)).await.name(), expected);
    }
}

/// See journal/bugs/brief-receipts.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue")]
async fn a_folder_that_takes_no_change_refuses_one_process_and_not_all() {
    let (network, folder, file) = unheard_change().await;
    let text = fs::read(&file).unwrap();
    let mut results = Vec::new();
    for _ in 0..2 {
        let mut account = network.process(folder.path());
        results.push(account.recover(Password::new(NEXT)).await.name());
        account.acknowledge();
        fs::write(&file, &text).unwrap();
    }
    assert_eq!(results[0], "refused");
    assert_eq!(results[1], "key", "known issue");
}

#[tokio::test(start_paused = true)]
async fn a_process_removes_no_receipt_that_it_has_not_read() {
    let (_, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let folder = tempfile::tempdir().unwrap();
    let mut other = network.process(folder.path());
    assert_eq!(other.erase(Password::new("typo")).await.name(), "wrong");
    assert_eq!(
        change(&mut network.process(folder.path())).await.name(),
        "changed"
    );
    other.acknowledge();
    let outcome = change(&mut network.process(folder.path())).await;
    assert!(is_refused(&outcome, Obstacle::EarlierChange), "{outcome}");
}

/// A folder with the receipt of a change that the person has not heard of, and that receipt's file.
async fn unheard_change() -> (Network, TempDir, PathBuf) {
    let (_, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
    let folder = tempfile::tempdir().unwrap();
    let outcome = change(&mut network.process(folder.path())).await;
    assert_eq!(outcome.name(), "changed");
    let file = folder.path().read_dir().unwrap().next().unwrap().unwrap();
    (network, folder, file.path())
}

/// See journal/bugs/a-damaged-receipt-is-ignored.md.
#[tokio::test(start_paused = true)]
async fn a_damaged_file_in_the_folder_refuses_one_try_and_not_all() {
    let damages: [fn(&Path) -> io::Result<()>; 4] = [
        |file| fs::write(file, fs::read_to_string(file)?.replacen('0', "1", 3)),
        |file| fs::write(file, &fs::read(file)?[..40]),
        |file| fs::write(file, ""),
        |file| fs::remove_file(file).and_then(|()| fs::create_dir(file)),
    ];
    for damage in damages {
        let (network, folder, file) = unheard_change().await;
        damage(&file).unwrap();
        // The first process ends before the person has seen anything.
        for is_seen in [false, true] {
            let mut account = network.process(folder.path());
            let outcome = account.recover(Password::new(PASSWORD)).await;
            assert!(is_refused(&outcome, Obstacle::MaybeChanged), "{outcome}");
            match is_seen {
                true => assert!(account.acknowledge()),
                false => crash(account),
            }
        }
        let mut account = network.process(folder.path());
        assert_eq!(key_of(account.recover(Password::new(NEXT)).await), KEY);
    }
}

/// The receipt that stands for a damaged one is the same each time, and so is its file's name.
#[tokio::test(start_paused = true)]
async fn a_file_that_is_saved_anew_and_damaged_again_is_heeded_again() {
    let (network, folder, _) = unheard_change().await;
    for _ in 0..4 {
        for file in folder.path().read_dir().unwrap() {
            fs::write(file.unwrap().path(), "").unwrap();
        }
        let mut account = network.process(folder.path());
        assert_eq!(
            account.recover(Password::new(PASSWORD)).await.name(),
            "refused"
        );
        account.acknowledge();
    }
}

/// A folder that has the next receipt's name stands for a full disk, and is a damaged receipt too.
#[tokio::test(start_paused = true)]
async fn a_damaged_file_on_a_full_disk_refuses_one_try_and_not_all() {
    let (network, folder, file) = unheard_change().await;
    fs::write(file, "").unwrap();
    for expected in ["refused", "refused", "key"] {
        let mut account = network.process(folder.path());
        let first = account.receipt().unwrap();
        assert_eq!(account.recover(Password::new(NEXT)).await.name(), expected);
        let names = [first, account.receipt().unwrap()].map(|it| file_name(&it, "ana"));
        let paths = names.map(|it| folder.path().join(it));
        if paths[1].exists() {
            account.acknowledge();
        }
        for path in paths {
            fs::remove_file(&path).ok();
            fs::create_dir_all(path).unwrap();
        }
    }
}

fn file_name(receipt: &str, account: &str) -> String {
    let stem = hex::encode(Sha256::digest(receipt));
    let mark = hex::encode(&Sha256::digest(stem.clone() + account)[..8]);
    format!("{stem}.{mark}.receipt")
}

/// See journal/bugs/receipt-of-a-dropped-fleet.md.
#[tokio::test(start_paused = true)]
async fn a_receipt_of_an_unknown_fleet_refuses_one_try_only_if_the_account_may_have_come_from_there()
 {
    let receipt = format!("0580{}", "01".repeat(57));
    let unmarked = hex::encode(Sha256::digest(&receipt)) + ".receipt";
    for (name, has_arrived, first) in [
        (file_name(&receipt, "ana"), Some(true), "refused"),
        (file_name(&receipt, "ana"), None, "refused"),
        (file_name(&receipt, "ana"), Some(false), "key"),
        (unmarked.clone(), Some(true), "refused"),
        (unmarked, Some(false), "key"),
        (file_name(&receipt, "ben"), Some(true), "key"),
    ] {
        let (_, network) = Network::phone(Server::AppsOwnStack, fleet_file(), at_home());
        network.vault.lock().unwrap().has_arrived = has_arrived;
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(&name), &receipt).unwrap();
        for expected in [first, "key"] {
            let mut account = network.process(folder.path());
            let outcome = account.recover(Password::new(PASSWORD)).await;
            assert_eq!(outcome.name(), expected);
            // What it has learned is kept.
            network.vault.lock().unwrap().has_arrived = None;
        }
        assert!(folder.path().join(name).exists());
    }
}

#[tokio::test(start_paused = true)]
async fn a_receipt_with_no_mark_is_read_whole_and_gets_one() {
    let (network, folder, file) = unheard_change().await;
    let unmarked = hex::encode(Sha256::digest(fs::read(&file).unwrap())) + ".receipt";
    fs::rename(&file, folder.path().join(&unmarked)).unwrap();
    let mut account = network.process(folder.path());
    let outcome = account.resume(&account.receipt().unwrap()).await;
    assert_eq!(outcome.name(), "changed");
    assert!(file.exists() && !folder.path().join(unmarked).exists());
}

/// The app fails before it has shown the latest outcome.
fn crash(account: Account) {
    let app = std::panic::AssertUnwindSafe(move || {
        let _account = account;
        std::panic::resume_unwind(Box::new(()))
    });
    std::panic::catch_unwind(app).unwrap_err();
}

/// See journal/bugs/refused-until-acknowledged.md.
#[tokio::test(start_paused = true)]
async fn a_try_is_refused_once_though_the_app_never_acknowledges() {
    for sign in ["a drop", "another account", "time"] {
        let (network, folder, file) = unheard_change().await;
        let mut warned = network.process(folder.path());
        let outcome = warned.recover(Password::new(NEXT)).await;
        assert!(is_refused(&outcome, Obstacle::EarlierChange), "{outcome}");
        assert!(
            file.exists(),
            "a process that is killed now must warn again"
        );
        let _kept = (sign != "a drop").then_some(warned);
        let began = std::time::Instant::now();
        while sign == "time" && file.exists() && began.elapsed().as_secs() < 60 {
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        assert_eq!(file.exists(), sign == "another account", "{sign}");
        let mut account = network.process(folder.path());
        assert_eq!(key_of(account.recover(Password::new(NEXT)).await), KEY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_that_the_person_has_not_seen_is_given_again() {
    for fate in ["a crash", "a cancel", "a cancel that is told late"] {
        let (network, folder, _) = unheard_change().await;
        let mut account = network.process(folder.path());
        let watch = account.watch();
        let outcome = account.recover(Password::new(PASSWORD)).await;
        assert!(is_refused(&outcome, Obstacle::EarlierChange), "{outcome}");
        match fate {
            "a crash" => crash(account),
            "a cancel" => drop((watch.outcome_was_lost(), account)),
            _ => {
                drop(account);
                watch.outcome_was_lost();
            }
        }
        let mut account = network.process(folder.path());
        let outcome = account.recover(Password::new(PASSWORD)).await;
        assert_eq!(outcome.name(), "refused", "{fate}");
    }
}

/// A folder that has a receipt's name leaves no room for it. The note keeps that from passing for a damaged receipt.
fn leave_no_room(folder: &Path, receipt: &str) {
    let name = hex::encode(Sha256::digest(receipt)) + ".receipt";
    let note = Sha256::digest([name.as_bytes(), &FLEET.0, b"ana"].concat());
    fs::write(folder.join(hex::encode(note) + ".noted"), "").unwrap();
    fs::create_dir(folder.join(file_name(receipt, "ana"))).unwrap();
}

/// See journal/bugs/a-brief-receipt-hides-a-doubt.md.
#[tokio::test(start_paused = true)]
async fn a_full_disk_keeps_the_receipt_that_the_last_release_reads() {
    let (network, folder, file) = unheard_change().await;
    let receipt = fs::read_to_string(file).unwrap();
    let mut account = network.process(folder.path());
    account.intend_another_write();
    leave_no_room(folder.path(), &account.receipt().unwrap());
    account.acknowledge();
    let readable = (folder.path().read_dir().unwrap())
        .map(|it| it.unwrap().path())
        .filter(|it| it.extension().is_some_and(|it| it == "receipt"))
        .filter_map(|it| fs::read_to_string(it).ok());
    assert_eq!(Vec::from_iter(readable), [receipt]);
}

/// See journal/bugs/brief-receipts.md. The receipt for a damaged one stands for several writes.
#[tokio::test(start_paused = true)]
async fn several_writes_in_doubt_on_a_full_disk_refuse_one_process_and_not_all() {
    let (network, folder, file) = unheard_change().await;
    fs::write(file, "").unwrap();
    assert!(network.process(folder.path()).acknowledge());
    let mut account = network.process(folder.path());
    assert_eq!(account.recover(Password::new(NEXT)).await.name(), "refused");
    leave_no_room(folder.path(), &account.receipt().unwrap());
    account.acknowledge();
    assert_eq!(key_of(account.recover(Password::new(NEXT)).await), KEY);
    let mut account = network.process(folder.path());
    let outcome = account.recover(Password::new(NEXT)).await;
    assert_eq!(outcome.name(), "key", "it is refused again");
}

/// Root ignores permissions, so a link to itself stands for what cannot be read.
#[tokio::test(start_paused = true)]
async fn no_password_is_tried_while_the_folder_cannot_be_read() {
    let (network, folder, _) = unheard_change().await;
    let link = folder.path().join("link");
    let mut account = network.process(&link);
    for (target, reason) in [
        (link.as_path(), Obstacle::NotSaved),
        (folder.path(), Obstacle::EarlierChange),
    ] {
        std::os::unix::fs::symlink(target, &link).unwrap();
        let outcome = account.recover(Password::new(PASSWORD)).await;
        assert!(is_refused(&outcome, reason), "{outcome}");
        fs::remove_file(&link).unwrap();
    }
}

/// A folder that has the next receipt's name stands for a full disk.
#[tokio::test(start_paused = true)]
async fn a_receipt_that_cannot_be_replaced_does_not_answer_for_the_change_that_was_refused() {
    let (network, folder, _) = unheard_change().await;
    let mut other = network.process(folder.path());
    other.intend_another_write();
    leave_no_room(folder.path(), &other.receipt().unwrap());

    let (mut account, key) = (network.process(folder.path()), BackupKey::new(KEY));
    let outcome = account
        .reset_password(&key, Password::new("medlar-row-9"))
        .await;
    assert!(is_refused(&outcome, Obstacle::NotSaved), "{outcome}");
    let mut account = network.process(folder.path());
    let outcome = account.resume(&account.receipt().unwrap()).await;
    assert!(is_unknown(&outcome, Obstacle::OwnChange), "{outcome}");
}

/// The client offers only HTTP/1.1, so to it HTTP/2 is one more kind of junk.
#[tokio::test(start_paused = true)]
async fn a_site_that_babbles_without_end_is_left_and_little_of_it_is_read() {
    let settings = b"\0\0\0\x04\0\0\0\0\0";
    let chunked = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n";
    let babbles: [(&[u8], &[u8]); 8] = [
        (settings, settings),
        (settings, b"\0\0\x08\x06\0\0\0\0\0pingping"),
        (
            b"HTTP/1.1 101 Switching Protocols\r\nupgrade: h2c\r\n\r\n",
            settings,
        ),
        (b"", b"HTTP/1.1 100 Continue\r\n\r\n"),
        (b"HTTP/1.1 200 OK\r\nlong: ", b"longer and "),
        (
            b"HTTP/1.1 200 OK\r\ncontent-length: 999999999999\r\n\r\n",
            b"more and ",
        ),
        (chunked, b"1\r\nx\r\n"),
        (chunked, b"0000000000"),
    ];
    for (start, piece) in babbles {
        for pause in [None, Some(ms(100))] {
            let taken = Arc::new(AtomicUsize::new(0));
            let babble = Babble {
                start,
                piece,
                pause,
                taken: taken.clone(),
            };
            let fleet = at_url("http://vault.example");
            let (mut account, _) = Network::phone(Server::Hostile(babble), fleet, at_home());
            assert_eq!(key_of(account.recover(Password::new(PASSWORD)).await), KEY);
            let (taken, piece) = (taken.load(Relaxed), piece.escape_ascii());
            assert!(taken < Babble::MOST / 4, "{taken} bytes of {piece}");
        }
    }
}

#[test]
fn a_fleet_file_that_cannot_work_is_refused_with_its_fault() {
    for url in [
        "vault.example",
        "ftp://vault.example",
        "https://vault.example/path",
        "",
    ] {
        assert!(
            matches!(Client::new(at_url(url)), Err(BadFleet::Url(_))),
            "{url}"
        );
    }
    assert!(Client::new(at_url("https://[::1]:8443")).is_ok());
    let roots = FleetFile {
        gateway_roots: Some("no PEM".into()),
        ..fleet_file()
    };
    assert!(matches!(Client::new(roots), Err(BadFleet::Roots)));
    assert!(matches!(
        Client::new(FleetFile {
            sites: vec![vec![]],
            ..fleet_file()
        }),
        Err(BadFleet::NoGateways)
    ));
}
