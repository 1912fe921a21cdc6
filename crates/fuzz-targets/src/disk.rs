//! What an operator can put on a disk, or damage can do to a chip.
//!
//! The seals are made again here from the formats' descriptions. The seeds show that they still agree.

use std::fs;
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use hushvault_chip::HeldChip;
use hushvault_edge::envelope::TicketExt;
use hushvault_kernel::calls::{Reading, Step};
use hushvault_kernel::hardware::{Chip, Disk, Position};
use hushvault_kernel::segments::{Name, PAGE};
use hushvault_kernel::{Journal, LOGS, Ledger, distrust_the_cache, encode};
use hushvault_ops::factory::Factory;
use hushvault_protocol::wire::{Finish, Purpose};
use tempfile::TempDir;

use crate::fleet::{ENROLLED, Fleet, KEYS, MEMBERSHIP};
use crate::hardware::{Files, NumberedChip};
use crate::peer::commit_rare_batches;
use crate::phone::{self, account};
use crate::{RAW, SEAL, Target, raw_or, tagged};

const TAG: usize = 16;

/// A file of sealed pieces, each after its length in four bytes. In the clear, a length takes one byte.
struct Chain {
    cipher: LessSafeKey,
}

impl Chain {
    fn new(key: &[u8; 32]) -> Self {
        Self {
            cipher: LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key).unwrap()),
        }
    }

    /// A piece's nonce and context, from the file before it.
    fn binding(&self, before: &[u8]) -> (Nonce, Aad<Vec<u8>>) {
        let context = before.last_chunk().unwrap_or(&[0; TAG]).to_vec();
        let nonce =
            Nonce::try_assume_unique_for_key(&(before.len() as u128).to_le_bytes()[..12]).unwrap();
        (nonce, Aad::from(context))
    }

    fn seal(&self, clear: &[u8]) -> Vec<u8> {
        let mut file = Vec::new();
        for piece in pieces(clear) {
            let ((nonce, context), mut piece) = (self.binding(&file), piece.to_vec());
            self.cipher
                .seal_in_place_append_tag(nonce, context, &mut piece)
                .unwrap();
            file.extend((piece.len() as u32).to_le_bytes().into_iter().chain(piece));
        }
        file
    }

    /// The first pieces of a real file, sealed and in the clear.
    fn seeds(&self, file: &[u8]) -> Vec<Vec<u8>> {
        let (mut at, mut seeds) = (0, vec![tagged(RAW, &file[..file.len().min(300)])]);
        while let Some(len) = file[at..]
            .first_chunk()
            .map(|len| u32::from_le_bytes(*len) as usize)
        {
            let (nonce, context) = self.binding(&file[..at]);
            let mut piece = file[at + 4..][..len].to_vec();
            let clear = self
                .cipher
                .open_in_place(nonce, context, &mut piece)
                .expect("the seal has changed");
            seeds.push([&[SEAL, u8::MAX][..], clear].concat());
            at += 4 + len;
        }
        seeds
    }
}

/// Each piece follows its length in one byte. The highest length takes all the rest.
fn pieces(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let piece = move || {
        let (&len, rest) = input.split_first()?;
        let piece;
        (piece, input) = rest.split_at(if len == u8::MAX {
            rest.len()
        } else {
            rest.len().min(len.into())
        });
        Some(piece)
    };
    std::iter::from_fn(piece).take(4)
}

/// A block of the chain, in the place of a real one. An input's second byte says which.
pub struct Ledgers {
    disk: Files,
    blocks: Vec<Name>,
}

fn cipher_of(name: Name) -> LessSafeKey {
    let epoch = blake3::derive_key("hushvault 1 first epoch", MEMBERSHIP.seed.expose());
    Chain::new(blake3::keyed_hash(&epoch, name.to_string().as_bytes()).as_bytes()).cipher
}

fn zero_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

impl Default for Ledgers {
    fn default() -> Self {
        let mut fleet = Fleet::default();
        commit_rare_batches(&mut fleet);
        // The writes after an account's eighth are noted by the other logs too.
        let elsewhere = (0..ENROLLED).find(|number| KEYS.hash(&account(*number)).home() != 0);
        (0..10).for_each(|round| fleet.reset(elsewhere.unwrap(), round));
        for number in (0..u8::MAX)
            .filter(|number| KEYS.hash(&account(*number)).home() == 0)
            .take(4)
        {
            fleet.enroll(number);
            let ticket = fleet.ticket(number, Purpose::Exchange);
            fleet.call(&ticket.seal(&Finish::Try(phone::wrong_try(number)), [0; 16]));
        }
        let disk = fleet.disk(0).clone();
        let files = disk.list().unwrap();
        let names = files.iter().filter_map(|file| Name::parse(file));
        let mut blocks = Vec::from_iter(names.filter(|it| it.log == 0 && it.partition.is_none()));
        blocks.sort_by_key(|it| it.cut);
        Self { disk, blocks }
    }
}

impl Target for Ledgers {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let seed = |(number, name): (u8, &Name)| {
            let mut file = self.disk.whole(&name.to_string());
            file.truncate(name.size as usize);
            let clear = cipher_of(*name).open_in_place(zero_nonce(), Aad::empty(), &mut file);
            [&[SEAL, number][..], clear.expect("the seal has changed")].concat()
        };
        (0..).zip(&self.blocks).map(seed).collect()
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let [mode, number, rest @ ..] = input else {
            return false;
        };
        let (mut name, mut bytes) = (
            self.blocks[usize::from(*number) % self.blocks.len()],
            rest.to_vec(),
        );
        name.size = (bytes.len() + TAG) as u64;
        if mode % 2 == SEAL {
            (cipher_of(name).seal_in_place_append_tag(zero_nonce(), Aad::empty(), &mut bytes))
                .unwrap();
        }
        let mut disk = Files::one(&name.to_string(), bytes);
        for file in self.disk.list().unwrap() {
            if Name::parse(&file).is_some_and(|it| it.partition.is_some() || it.cut < name.cut) {
                disk.write(&file, 0, &self.disk.whole(&file)).unwrap();
            }
        }
        Ledger::load(0, &disk, &KEYS).through() == name.cut.index
    }
}

/// The double-write buffer, given its checksum. A start makes its writes, so they also reach the blocks' parity.
#[derive(Default)]
pub struct Overwrites(Ledgers);

const BUFFER: &str = "overwrites-0";

impl Target for Overwrites {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let files = self.0.disk.list().unwrap().into_iter();
        let of_log_0 = files.filter(|file| Name::parse(file).is_some_and(|it| it.log == 0));
        let damage = |file: String| [9, PAGE].map(|at| encode(&vec![(&file, at, "damage")]));
        of_log_0.flat_map(damage).collect()
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let (sound, checksum) = (&self.0.disk, blake3::hash(input));
        let mut disk = Files::one(BUFFER, [checksum.as_bytes(), input].concat());
        let files = sound.list().unwrap();
        for file in &files {
            disk.write(file, 0, &sound.whole(file)).unwrap();
        }
        distrust_the_cache(&mut disk).unwrap();
        let last = self.0.blocks.last().unwrap();
        assert!(Ledger::load(0, &disk, &KEYS).through() <= last.cut.index);
        let left = disk.list().unwrap();
        for file in left.iter().filter(|it| *it != BUFFER) {
            assert!(files.contains(file), "the buffer has made a file");
            assert!(
                Name::parse(file).is_some() || disk.whole(file) == sound.whole(file),
                "the buffer has changed {file}, which is not the store's"
            );
        }
        files.iter().any(|it| disk.whole(it) != sound.whole(it))
    }
}

pub struct Journals {
    chain: Chain,
    name: String,
    file: Vec<u8>,
}

impl Default for Journals {
    fn default() -> Self {
        let disk = Fleet::default().disk(0).clone();
        let name = disk
            .list()
            .unwrap()
            .into_iter()
            .find(|name| name.starts_with("journal"))
            .unwrap();
        let context = [&KEYS.fleet().0, name.as_bytes()].concat();
        let key = blake3::keyed_hash(NumberedChip::new(0).sealing_key().expose(), &context);
        let chain = Chain::new(key.as_bytes());
        Self {
            chain,
            file: disk.whole(&name),
            name,
        }
    }
}

impl Target for Journals {
    fn seeds(&self) -> Vec<Vec<u8>> {
        self.chain.seeds(&self.file)
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let disk = Files::one(&self.name, raw_or(input, |clear| self.chain.seal(clear)));
        Journal::open(disk, NumberedChip::new(0), &KEYS, [0; 32])
            .unwrap()
            .1
            .copies()
            != [Position::GENESIS; LOGS]
    }
}

/// The page that an `Open` reads. Only boxes seal pages, and only valid ones, so nothing is sealed here.
pub struct Records {
    fleet: Fleet,
    open: Vec<u8>,
}

impl Default for Records {
    fn default() -> Self {
        Self {
            fleet: Fleet::default(),
            open: phone::opening(0, Purpose::Exchange).bytes,
        }
    }
}

impl Records {
    /// Each damaged page has its segment fetched anew.
    fn open(&mut self) -> Box<Reading> {
        for _ in 0..1000 {
            match self.fleet.first_step(&self.open) {
                Step::Read(reading) => return reading,
                _ => self.fleet.tick(),
            }
        }
        panic!("the account never reached a segment")
    }
}

impl Target for Records {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let mut records = Self::default();
        let reading = records.open();
        vec![records.fleet.extent(&reading)]
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let reading = self.open();
        let real = self.fleet.extent(&reading);
        let believed = matches!(reading.read(input), Step::Request(..));
        assert_eq!(
            believed,
            input.get(..PAGE) == real.get(..PAGE),
            "a page is believed only if it is the real one"
        );
        believed
    }
}

/// Two slots, a device and a membership, given checksums. Or bytes to write over a sound chip.
pub struct Chips {
    folder: TempDir,
    sound: Vec<u8>,
}

const SLOT: usize = 4096;

impl Default for Chips {
    fn default() -> Self {
        let folder = TempDir::new().unwrap();
        let path = folder.path().join("chip");
        Factory::generate().make_chip(&path).unwrap();
        HeldChip::stand_in(&path, None, Duration::ZERO)
            .unwrap()
            .join(MEMBERSHIP.clone(), None, false)
            .unwrap();
        Self {
            sound: fs::read(path).unwrap(),
            folder,
        }
    }
}

impl Chips {
    fn damaged(&self, input: &[u8]) -> Vec<u8> {
        let Some((at, bytes)) = input.split_first_chunk() else {
            return input.into();
        };
        let (before, after) = self
            .sound
            .split_at(usize::from(u16::from_le_bytes(*at)) % self.sound.len());
        let after = after.get(bytes.len()..).filter(|_| !bytes.is_empty());
        [before, bytes, after.unwrap_or_default()].concat()
    }
}

fn with_checksums(clear: &[u8]) -> Vec<u8> {
    let mut file = Vec::new();
    for (number, body) in pieces(clear).enumerate() {
        if number <= 2 {
            file.resize(number * SLOT, 0);
        }
        let checksum = *blake3::keyed_hash(b"hushvault 1 chip file's checksum", body).as_bytes();
        file.extend([&(body.len() as u32).to_le_bytes()[..], &checksum, body].concat());
    }
    file
}

impl Target for Chips {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let slot = |writes| tagged(14, [&[writes, 1, 0][..], &[1; 11]].concat());
        let device = tagged(69, tagged(2, [1; 68]));
        let membership = tagged(u8::MAX, encode(&*MEMBERSHIP));
        vec![
            vec![RAW, 0, 0, 1],
            tagged(SEAL, [slot(1), slot(2), device, membership].concat()),
        ]
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let Some((mode, rest)) = input.split_first() else {
            return false;
        };
        let path = self.folder.path().join("chip");
        fs::write(
            &path,
            if mode % 2 == SEAL {
                with_checksums(rest)
            } else {
                self.damaged(rest)
            },
        )
        .unwrap();
        let Ok(chip) = HeldChip::stand_in(&path, None, Duration::ZERO) else {
            return false;
        };
        assert!(
            mode % 2 == SEAL || chip.membership().is_some(),
            "damage freed a chip to join another fleet"
        );
        true
    }
}
