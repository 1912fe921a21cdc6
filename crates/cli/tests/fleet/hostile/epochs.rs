//! Someone who breaks chips open, and has copies of the disks. Each attack first succeeds, for want of a rotation.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use hushvault_kernel::governance::Charter;
use hushvault_kernel::hardware::Chip;
use hushvault_kernel::keys::Keys;
use hushvault_kernel::segments::{Name, PAGE};

use super::*;
use crate::chips::inside;
use crate::custodians::{FOUNDERS, assert_says, order, power_cut, say, statement, swap_hardware};

/// Its logs leave their old blocks behind within a second, where the usual ones take twenty.
pub async fn small_fleet() -> Rig {
    let block_facts = 16;
    Rig::with_charter(|it| Charter { block_facts, ..it }).await
}

/// The sealed files of some disks, each with its name.
pub struct Copies(Vec<(String, Vec<u8>)>);

impl Copies {
    pub fn of(boxes: &[LocalBox]) -> Self {
        let read = |path: std::path::PathBuf| {
            let name = path.file_name()?.to_str()?.to_owned();
            // A running box may have just removed it.
            Some((name, std::fs::read(path).ok()?))
        };
        let files = boxes.iter().flat_map(crate::disks::files);
        Self(files.filter_map(read).collect())
    }
}

pub struct BrokenChip {
    fleet: [u8; 32],
    sealing_key: [u8; 32],
    epoch_keys: Vec<[u8; 32]>,
}

impl BrokenChip {
    pub fn of(rig: &hushvault_lab::local::LocalFleet, number: usize) -> Self {
        rig.boxes()[number].kill();
        inside(rig.folder(), number, |chip| {
            let membership = chip.membership().unwrap();
            let first = blake3::derive_key("hushvault 1 first epoch", membership.seed.expose());
            let later = chip.keyring().keys.into_values().map(|it| *it.expose());
            Self {
                fleet: Keys::new(membership).fleet().0,
                sealing_key: *chip.sealing_key().expose(),
                epoch_keys: later.chain([first]).collect(),
            }
        })
    }

    /// The kinds of file of which it opens any. It tries every key on each, whatever epoch the name gives.
    pub fn opens<'a>(&self, copies: &'a Copies) -> Vec<&'a str> {
        let opened = (copies.0.iter()).filter(|(name, file)| self.opens_file(name, file));
        let mut kinds = Vec::from_iter(opened.map(|(name, _)| name.split('-').next().unwrap()));
        kinds.sort_unstable();
        kinds.dedup();
        kinds
    }

    /// What it reads in each block, and in each page of a segment's rows.
    pub fn texts(&self, copies: &Copies) -> Vec<(String, Vec<u8>)> {
        let mut texts = Vec::new();
        for (file, bytes) in &copies.0 {
            let parts = match Name::parse(file) {
                Some(name) if name.partition.is_none() => {
                    Vec::from_iter(bytes.get(..name.size as usize).map(|it| ([0; 12], it)))
                }
                Some(_) => {
                    Vec::from_iter(bytes.chunks(PAGE).skip(1).zip(0_u64..).map(|(it, page)| {
                        let mut nonce = [1; 12];
                        nonce[4..].copy_from_slice(&page.to_le_bytes());
                        (nonce, it)
                    }))
                }
                None => continue,
            };
            for (nonce, sealed) in parts {
                let open =
                    |key| unseal(blake3::keyed_hash(key, file.as_bytes()), nonce, &[], sealed);
                texts.extend(
                    self.epoch_keys
                        .iter()
                        .find_map(open)
                        .map(|it| (file.clone(), it)),
                );
            }
        }
        texts
    }

    fn opens_file(&self, name: &str, file: &[u8]) -> bool {
        let opens = |key: blake3::Hash, nonce: [u8; 12], context: &[u8], sealed: Option<&[u8]>| {
            unseal(key, nonce, context, sealed.unwrap_or(&[])).is_some()
        };
        // A block's parity follows it, outside the seal.
        let block = Name::parse(name).and_then(|it| file.get(..it.size as usize));
        let of_the_store = self.epoch_keys.iter().any(|key| {
            let (key, page) = (blake3::keyed_hash(key, name.as_bytes()), PAGE..2 * PAGE);
            let of_page_0 = [1, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0];
            opens(key, [0; 12], &[], block) || opens(key, of_page_0, &[], file.get(page))
        });
        let first_frame = (file.split_first_chunk())
            .and_then(|(len, rest)| rest.get(..u32::from_le_bytes(*len) as usize));
        let mut keys = self.epoch_keys.iter().map(|it| &it[..]).chain([&[][..]]);
        let of_the_journal = keys.any(|key| {
            let input = [&self.fleet, name.as_bytes(), key].concat();
            let key = blake3::keyed_hash(&self.sealing_key, &input);
            opens(key, [0; 12], &[0; 16], first_frame)
        });
        of_the_store || of_the_journal
    }
}

fn unseal(key: blake3::Hash, nonce: [u8; 12], context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key.as_bytes()).unwrap());
    let (nonce, mut text) = (Nonce::assume_unique_for_key(nonce), sealed.to_vec());
    let opened = key.open_in_place(nonce, Aad::from(context), &mut text);
    Some(opened.ok()?.to_vec())
}

/// No chip erases a key while its disk has a file that names it.
pub async fn erased_below(boxes: &[LocalBox], epoch: u32) {
    for one in boxes {
        let is_older =
            |(name, _): &(String, _)| Name::parse(name).is_some_and(|it| it.epoch.number() < epoch);
        eventually("the box has only the new key and its files", async || {
            let has_one_key = one.status().await.is_ok_and(|it| it.epochs.held == [epoch]);
            has_one_key && !Copies::of(std::slice::from_ref(one)).0.iter().any(is_older)
        })
        .await;
    }
}

/// The epoch, if it began after the last order and the last retirement, and a majority has only its files.
async fn swept_into(rig: &Rig) -> Option<u32> {
    let epochs = rig.folder().in_force().await.unwrap().epochs;
    (epochs.dropped >= epochs.wanted.max(epochs.begun.number())).then_some(epochs.dropped)
}

/// Returns the new epoch. A leader that is slow to get a key may skip a number.
pub async fn swept(rig: &Rig) -> u32 {
    eventually("a majority has swept", async || {
        swept_into(rig).await.is_some()
    })
    .await;
    rig.folder().in_force().await.unwrap().epochs.dropped
}

pub async fn rotate(rig: &Rig) -> u32 {
    assert_says(&say(rig, "rotate --dir ."), "a majority of the boxes");
    swept_into(rig).await.expect("a majority has swept")
}

#[tokio::test]
#[ignore = "slow"]
async fn a_stolen_chip_opens_what_the_fleet_writes_until_it_is_retired_and_nothing_after() {
    let rig = small_fleet().await;
    let (people, others) = (rig.people(), &rig.boxes()[..4]);
    let exposed = rotate(&rig).await;
    erased_below(rig.boxes(), exposed).await;
    let (stolen, at_the_theft) = (BrokenChip::of(&rig, 4), Copies::of(others));
    people.enroll(0..100);
    eventually("the thief reads what was written later", async || {
        let mut later = Copies::of(others);
        (later.0).retain(|(name, _)| at_the_theft.0.iter().all(|(old, _)| old != name));
        stolen.opens(&later) == ["block", "segment"]
    })
    .await;

    let retire = format!("new-chip --seat 4 --chip {}", swap_hardware(&rig, 4).await);
    stdout_of(order(&rig, &retire, &FOUNDERS));
    erased_below(rig.boxes(), swept(&rig).await).await;
    people.enroll(100..110);
    let copies = Copies::of(rig.boxes());
    assert_eq!(stolen.opens(&copies), [""; 0]);
    people.recover(0..110, 10, Some(4));
    let said = statement(&rig, 0);
    assert_says(&said, "Retired chips of seats [4] may have epoch");
    assert!(!said.contains("Gone"), "{said}");
    let all = ["block", "journal", "segment"];
    assert_eq!(BrokenChip::of(&rig, 4).opens(&copies), all);
}

#[tokio::test]
#[ignore = "slow"]
async fn copies_of_the_disks_open_until_the_last_chip_has_erased_their_epoch() {
    let rig = small_fleet().await;
    let (people, boxes) = (rig.people(), rig.boxes());
    let old = rotate(&rig).await;
    erased_below(boxes, old).await;
    people.enroll(0..20);
    people.mistype(0..20, 9);
    let (copies, all) = (Copies::of(boxes), ["block", "journal", "segment"]);
    assert_eq!(BrokenChip::of(&rig, 4).opens(&copies), all);

    // That box stays off for two epochs.
    rotate(&rig).await;
    let new = rotate(&rig).await;
    erased_below(&boxes[..4], new).await;
    let holds_up = "Seats [4] have yet to erase epochs";
    eventually("the seat is named", async || {
        statement(&rig, 0).contains(holds_up)
    })
    .await;
    assert_says(&say(&rig, "fleet status --dir ."), holds_up);
    assert_eq!(BrokenChip::of(&rig, 4).opens(&copies), all);

    power_cut(&rig).await;
    stdout_of(rig.run_reopen());
    let gone = format!("Gone from every chip: epochs 1 to {}.", new - 1);
    eventually("the epochs are gone", async || {
        let status = crate::custodians::command(&rig, "fleet status --dir .");
        String::from_utf8_lossy(&status.stdout).contains(&gone)
    })
    .await;
    assert_says(&statement(&rig, 4), &gone);
    people.recover(0..20, 9, Some(4));
    for number in 0..5 {
        assert_eq!(BrokenChip::of(&rig, number).opens(&copies), [""; 0]);
    }
}
