//! A dictionary attack by someone who has broken every box, and has every disk and all traffic.
//!
//! To watch it: `cargo test --workspace --test fleet -- broken_box --nocapture`.

use std::collections::HashSet;
use std::fs;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, UnboundCipherKey};
use hushvault_client::pepper::{Pepper, PepperCheck, PepperSecret, check};
use hushvault_client::{Password, Stretched, Stretching};
use hushvault_kernel::Locator;
use hushvault_kernel::charter::Charter;
use hushvault_kernel::keys::{Keys, Membership};
use hushvault_protocol::FleetId;
use hushvault_protocol::envelope::{Envelope, Unsealer};
use hushvault_protocol::exchange::WrappedKey;
use hushvault_protocol::wire::Finish;

use super::wire::{Wiretap, calls_in};
use super::*;

const CANDIDATES: usize = 10_000;
const VICTIM: usize = 7_341;

/// All that the attacker can read.
#[derive(Default)]
struct Loot {
    /// What the phone put into its calls.
    messages: Vec<u8>,
    /// The tickets in its overheard `finish` calls.
    tickets: Vec<u8>,
    /// Its record, from each disk.
    records: Vec<u8>,
    /// The phone's packets and every link as they crossed the wire, and every chip and file as it lies.
    raw: Vec<u8>,
    pepper_check: Option<PepperCheck>,
}

impl Loot {
    /// The victim enrolls, mistypes and recovers. Then the attacker takes everything.
    async fn gather(rig: &Rig) -> Self {
        let tap = Wiretap::install(rig).await;
        let victim = || VICTIM..VICTIM + 1;
        rig.people().enroll(victim());
        rig.people().mistype(victim(), 9);
        (0..5).for_each(|number| rig.people().recover(victim(), 9, Some(number)));

        let mut loot = Self::default();
        let recordings = tap.recordings();
        loot.raw
            .extend(recordings.iter().flat_map(|one| &one.bytes));
        for (one, place) in rig.boxes().iter().zip(&rig.layout().boxes) {
            one.kill();
            let (membership, sealing_key) = crate::chips::break_open(rig.folder(), one.number);
            loot.raw.extend(membership.seed.expose());
            loot.raw.extend(sealing_key.expose());
            loot.open_calls(&membership, calls_in(&recordings, place.calls()));
            for path in crate::disks::files(one) {
                let file = fs::read(&path).unwrap();
                if path.to_string_lossy().contains("records-") {
                    loot.open_records(&membership, &file);
                }
                loot.raw.extend(file);
            }
        }
        loot
    }

    fn open_calls(&mut self, membership: &Membership, calls: Vec<&[u8]>) {
        let fleet = Keys::new(membership).fleet();
        let tickets = blake3::keyed_hash(&derive("hushvault 2 tickets", membership), &fleet.0);
        let fleet_key = derive("hushvault 2 fleet key", membership);
        let unsealer = Unsealer::new(fleet, &fleet_key, <[u8; 32]>::from(tickets).into());
        for call in calls {
            let message = match Envelope::of(call).unwrap() {
                Envelope::Open(envelope) => {
                    postcard::to_stdvec(&unsealer.open(envelope).unwrap().message.unwrap())
                }
                Envelope::Finish(envelope) => {
                    // All 255 bytes that a ticket holds besides its key.
                    let (ticket, finish) = unsealer.finish::<[[u8; 15]; 17]>(envelope).unwrap();
                    self.tickets.extend(ticket.as_flattened());
                    let finish = finish.message.unwrap();
                    if let Finish::Enroll(enroll) = &finish {
                        self.pepper_check = enroll.record.pepper_check;
                    }
                    postcard::to_stdvec(&finish)
                }
            };
            self.messages.extend(message.unwrap());
        }
    }

    /// AES-256-GCM-SIV (RFC 8452) without checking the tag, so the attacker need not know what a slot is bound to.
    fn open_records(&mut self, membership: &Membership, file: &[u8]) {
        let nonce = Keys::new(membership).hash(&account(VICTIM)).0;
        let master = derive("hushvault 1 records", membership);
        let key: Vec<u8> = (2..6)
            .flat_map(|counter| aes(&master, counter, &nonce).into_iter().take(8))
            .collect();
        for slot in file.chunks_exact(Locator::LEN) {
            let (text, tag) = slot.split_last_chunk::<16>().unwrap();
            let (first, rest) = tag.split_first_chunk().unwrap();
            let mut rest = rest.to_vec();
            rest[11] |= 0x80;
            let counters = (0..).map(|block| u32::from_le_bytes(*first).wrapping_add(block));
            let stream = counters.flat_map(|counter| aes(&key, counter, &rest));
            self.records
                .extend(text.iter().zip(stream).map(|(byte, mask)| byte ^ mask));
        }
    }

    /// Takes every run of 32 bytes for the pepper, and for the pepper secret, and keeps those that pass the check.
    fn likely_peppers(&self, fleet: &FleetId) -> Vec<Pepper> {
        let Some(theirs) = self.pepper_check else {
            return Vec::new();
        };
        let all = [&self.messages, &self.tickets, &self.records, &self.raw];
        let runs: HashSet<&[u8; 32]> = all.iter().flat_map(|bytes| bytes.array_windows()).collect();
        let peppers = runs.into_iter().flat_map(|run| {
            let derived = PepperSecret::new(*run).pepper_of(fleet, &account(VICTIM));
            [Pepper::new(*run), derived]
        });
        peppers
            .filter(|pepper| check(pepper, fleet, &account(VICTIM)) == theirs)
            .collect()
    }

    /// The password and the backup key, from the tickets alone and from the disks alone.
    fn attack(&self, fleet: &FleetId) -> [Option<(String, String)>; 2] {
        let sources = [&self.tickets[..], &self.records];
        assert!(sources.iter().all(|source| !source.is_empty()));
        let peppers = self.likely_peppers(fleet);
        let mut ways = peppers.iter().map(Some).chain([None]);
        let guessed = ways.find_map(|pepper| dictionary(&sources.concat(), fleet, pepper));
        let found = sources.map(|source| {
            let (password, stretched) = guessed.as_ref()?;
            let mut wrapped = source.array_windows().map(|bytes| WrappedKey::new(*bytes));
            let key = wrapped.find_map(|wrapped| stretched.unwrap(&wrapped).ok())?;
            Some((password.clone(), hex::encode(key.expose())))
        });
        println!(
            "with {} likely peppers and {CANDIDATES} candidates: {found:?}",
            peppers.len()
        );
        found
    }
}

fn derive(purpose: &str, membership: &Membership) -> [u8; 32] {
    blake3::derive_key(purpose, membership.seed.expose())
}

/// Encrypts the one block that is this counter and then 12 more bytes.
fn aes(key: &[u8], counter: u32, rest: &[u8]) -> Vec<u8> {
    let mut block = [&counter.to_le_bytes(), rest].concat();
    let key = EncryptingKey::ecb(UnboundCipherKey::new(&AES_256, key).unwrap());
    key.unwrap().encrypt(&mut block).unwrap();
    block
}

/// Looks for each candidate's verifier among the bytes.
fn dictionary(
    bytes: &[u8],
    fleet: &FleetId,
    pepper: Option<&Pepper>,
) -> Option<(String, Stretched)> {
    let verifiers: HashSet<&[u8; 64]> = bytes.array_windows().collect();
    (0..CANDIDATES).map(password).find_map(|candidate| {
        let stretched = Password::new(&candidate)
            .stretch(fleet, &account(VICTIM), pepper, Stretching::CHEAP)
            .unwrap();
        verifiers.get(stretched.verifier().expose())?;
        Some((candidate, stretched))
    })
}

fn everything() -> [Option<(String, String)>; 2] {
    [(); 2].map(|()| Some((password(VICTIM), key(VICTIM))))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn with_no_pepper_the_attack_finds_the_password_and_the_key() {
    let rig = Rig::with_charter(|charter| Charter {
        pepper: None,
        ..charter
    })
    .await;
    let fleet = rig.folder().fleet_file().unwrap().fleet;
    assert_eq!(Loot::gather(&rig).await.attack(&fleet), everything());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn with_a_pepper_it_finds_nothing_until_the_pepper_leaks_too() {
    let rig = Rig::five().await;
    let fleet = rig.folder().fleet_file().unwrap().fleet;
    let mut loot = Loot::gather(&rig).await;
    assert_eq!(loot.attack(&fleet), [None, None]);

    // The attack is not told which bytes these are, so it would have found a pepper that had leaked by itself.
    loot.raw.clear();
    loot.raw
        .extend(rig.credentials(VICTIM).pepper.unwrap().expose());
    assert_eq!(loot.attack(&fleet), everything());
    loot.raw = rig
        .folder()
        .pepper_secret()
        .unwrap()
        .unwrap()
        .expose()
        .into();
    assert!(!loot.likely_peppers(&fleet).is_empty());
}
