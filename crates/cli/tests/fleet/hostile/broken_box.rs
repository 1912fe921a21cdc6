//! A dictionary attack by someone who has broken every box, and has every disk and all traffic.
//!
//! To watch it: `cargo test --workspace --test fleet -- broken_box --nocapture`.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use hushvault_client::pepper::{Pepper, PepperCheck, PepperSecret, check};
use hushvault_client::{Password, Stretched, Stretching};
use hushvault_kernel::governance::Charter;
use hushvault_kernel::keys::{Keys, Membership};
use hushvault_kernel::segments::{Name, PAGE};
use hushvault_lab::local::LocalBox;
use hushvault_protocol::FleetId;
use hushvault_protocol::envelope::{Envelope, TICKET_ROOM, TicketKey, Unsealer};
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
    /// The rows on each disk.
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

        // Ageing puts the rows into segments, and drops the journals and blocks that had them.
        let mut files = Vec::from_iter(rig.boxes().iter().flat_map(read_files));
        crate::disks::age(rig).await;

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
            files.extend(read_files(one));
            for (name, file) in files.drain(..) {
                if let Some(name) = name {
                    loot.open_rows(&membership, name, &file);
                }
                loot.raw.extend(file);
            }
        }
        loot
    }

    fn open_calls(&mut self, membership: &Membership, calls: Vec<Vec<u8>>) {
        let fleet = Keys::new(membership).fleet();
        let tickets = blake3::keyed_hash(&derive("hushvault 2 tickets", membership), &fleet.0);
        let fleet_key = derive("hushvault 2 fleet key", membership);
        let unsealer = Unsealer::new(fleet, &fleet_key, <[u8; 32]>::from(tickets).into());
        let ticket_keys = derive("hushvault 1 ticket keys", membership);
        for call in &calls {
            let message = match Envelope::of(call).unwrap() {
                Envelope::Open(envelope) => {
                    postcard::to_stdvec(&unsealer.open(envelope).unwrap().message.unwrap())
                }
                Envelope::Finish(envelope) => {
                    // A ticket's key comes from its contents, of whatever length.
                    let open = |len| {
                        unsealer.finish(
                            envelope,
                            |all: &([[u8; 32]; 8], [u8; TICKET_ROOM % 32])| {
                                let contents = &postcard::to_stdvec(all).unwrap()[..len];
                                TicketKey::new(blake3::keyed_hash(&ticket_keys, contents).into())
                            },
                        )
                    };
                    let (ticket, finish) = (0..=TICKET_ROOM).find_map(open).unwrap();
                    self.tickets.extend(postcard::to_stdvec(&ticket).unwrap());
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

    /// A block is sealed whole, and a segment by the page.
    fn open_rows(&mut self, membership: &Membership, name: Name, file: &[u8]) {
        let epoch = derive("hushvault 1 first epoch", membership);
        let key = blake3::keyed_hash(&epoch, name.to_string().as_bytes());
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key.as_bytes()).unwrap());
        let pages = file.chunks(PAGE).skip(1).zip(0_u64..);
        let pages =
            pages.map(|(page, number)| (page, [&[1; 4][..], &number.to_le_bytes()].concat()));
        for (sealed, nonce) in pages.chain([(file, vec![0; 12])]) {
            let (nonce, mut text) = (Nonce::try_assume_unique_for_key(&nonce), sealed.to_vec());
            if let Ok(text) = key.open_in_place(nonce.unwrap(), Aad::empty(), &mut text) {
                self.records.extend(&*text);
            }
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

fn read_files(one: &LocalBox) -> Vec<(Option<Name>, Vec<u8>)> {
    let read = |path: PathBuf| {
        let name = Name::parse(&path.file_name().unwrap().to_string_lossy());
        // A running box may have just removed it.
        (name, fs::read(path).unwrap_or_default())
    };
    crate::disks::files(one).into_iter().map(read).collect()
}

fn derive(purpose: &str, membership: &Membership) -> [u8; 32] {
    blake3::derive_key(purpose, membership.seed.expose())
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
