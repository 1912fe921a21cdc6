//! What an operator can make of two savings of the tables. Nothing is sealed here: only a box saves tables.

use std::sync::LazyLock;

use hushvault_edge::envelope::TicketExt;
use hushvault_kernel::hardware::Disk;
use hushvault_protocol::wire::{Finish, Purpose};
use hushvault_twin::keys::Keys;
use hushvault_twin::{LOGS, Ledger, SavedTables, inside};

use crate::fleet::{Fleet, MEMBERSHIP};
use crate::hardware::Files;
use crate::{Target, phone};

static KEYS: LazyLock<Keys> = LazyLock::new(|| inside::keys(&MEMBERSHIP));

/// Each log's file, and last the one that names them.
type Saving = [Vec<u8>; LOGS + 1];

const FLIP: u8 = 0;
const CUT: u8 = 1;
const SPLICE: u8 = 2;

/// An input is a row of edits to the later saving. Each is a kind, a file, a file to take from, an offset and a length.
pub struct Tables {
    disk: Files,
    savings: [Saving; 2],
}

impl Default for Tables {
    fn default() -> Self {
        let mut fleet = Fleet::default();
        let savings = [1..5, 5..9].map(|numbers| {
            for number in numbers {
                fleet.enroll(number);
                let ticket = fleet.ticket(number, Purpose::Exchange);
                fleet.call(&ticket.seal(&Finish::Try(phone::wrong_try(number)), [0; 16]));
            }
            save(&Ledger::for_each_log(&KEYS).map(|ledger| ledger.load(fleet.disk(0), &KEYS)))
        });
        assert!(savings[0] != savings[1]);
        Self {
            disk: fleet.disk(0).clone(),
            savings,
        }
    }
}

const LATEST: &str = "tables";

fn save(ledgers: &[Ledger; LOGS]) -> Saving {
    let mut disk = Files::default();
    SavedTables::save_all(ledgers.each_ref(), &mut disk, &KEYS).unwrap();
    let tables = SavedTables::find(&disk).unwrap();
    std::array::from_fn(|log| match log {
        LOGS => disk.whole(LATEST),
        _ => disk.whole(&tables.file(log as u8)),
    })
}

impl Tables {
    fn edited(&self, input: &[u8]) -> Saving {
        let (mut files, sources) = (self.savings[1].clone(), self.savings.as_flattened());
        for &[kind, file, source, at_low, at_high, len_low, len_high] in input.as_chunks().0 {
            let file = &mut files[usize::from(file) % (LOGS + 1)];
            let at = usize::from(u16::from_le_bytes([at_low, at_high])) % file.len().max(1);
            let end = at + usize::from(u16::from_le_bytes([len_low, len_high]));
            match kind % 3 {
                FLIP => file
                    .iter_mut()
                    .skip(at)
                    .take(1)
                    .for_each(|byte| *byte ^= source),
                CUT => file.truncate(at),
                _ => {
                    let taken = sources[usize::from(source) % sources.len()]
                        .iter()
                        .take(end)
                        .skip(at);
                    file.splice(at..end.min(file.len()), taken.copied());
                }
            }
        }
        files
    }
}

impl Target for Tables {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let earlier = (0..=LOGS as u8).flat_map(|log| [SPLICE, log, log, 0, 0, u8::MAX, u8::MAX]);
        vec![vec![FLIP; 7], earlier.collect()]
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let (files, mut disk) = (self.edited(input), self.disk.clone());
        let earlier = disk.list().unwrap().into_iter();
        for name in earlier.filter(|name| name.starts_with(LATEST)) {
            disk.remove(&name).unwrap();
        }
        disk.write(LATEST, 0, &files[LOGS]).unwrap();
        let Some(saved) = SavedTables::find(&disk) else {
            return false;
        };
        for (log, file) in (0..).zip(&files[..LOGS]) {
            disk.write(&saved.file(log), 0, file).unwrap();
        }
        let restored = Ledger::for_each_log(&KEYS).map(|empty| saved.restore(empty, &disk, &KEYS));
        let Some(ledgers) = SavedTables::all_or_none(restored) else {
            return false;
        };
        assert!(
            self.savings.contains(&save(&ledgers)),
            "tables are believed only if they are one whole saving"
        );
        true
    }
}
