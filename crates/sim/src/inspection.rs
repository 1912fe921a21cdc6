//! How the checks read a machine's disk: with all that whoever broke its chip would have.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use hushvault_kernel::hardware::Chip;
use hushvault_kernel::keys::Keys;
use hushvault_kernel::segments::Name;
use hushvault_kernel::{Found, Journal, StoreWorker};
use hushvault_twin::inside;

use super::clients::account_id;
use super::hardware::Hardware;
use super::world::World;

/// By encoded keyring. Deriving keys and reading files anew for each check would take a quarter of a run.
#[derive(Default)]
pub struct Inspections(RefCell<BTreeMap<Vec<u8>, Rc<Inspection>>>);

struct Inspection {
    keys: Arc<Keys>,
    twin_keys: hushvault_twin::keys::Keys,
    sound: RefCell<Opened>,
}

/// Files that have opened, by address and name. While the weak reference lives, a write moves the file, and no other
/// gets its address.
type Opened = BTreeMap<(usize, Name), Weak<Vec<u8>>>;

impl World {
    fn inspection(&self, chip: &Hardware) -> Rc<Inspection> {
        let keyring = chip.keyring();
        let encoded = postcard::to_allocvec(&keyring).expect("it encodes");
        let new = || Inspection {
            twin_keys: inside::keys(&self.membership).with_keyring(inside::twin(&keyring)),
            keys: Keys::new(&self.membership).with_keyring(keyring).into(),
            sound: RefCell::default(),
        };
        let mut all = self.inspections.0.borrow_mut();
        all.entry(encoded).or_insert_with(|| new().into()).clone()
    }

    pub fn reader_of(&self, machine: Hardware) -> StoreWorker<Hardware> {
        let keys = self.inspection(&machine).keys.clone();
        StoreWorker::new(machine, keys)
    }

    /// Those of these files that are missing, or have a page that does not open.
    pub fn damaged_files(&self, machine: &Hardware, mut names: Vec<Name>) -> Vec<Name> {
        let inspection = self.inspection(machine);
        let mut sound = inspection.sound.borrow_mut();
        let mut store = self.reader_of(machine.clone());
        names.retain(|&name| {
            let file = machine.file(&name.to_string()).unwrap_or_default();
            let which = (Rc::as_ptr(&file).addr(), name);
            if !sound.contains_key(&which) && store.survey(name).damaged_pages().is_empty() {
                sound.insert(which, Rc::downgrade(&file));
            }
            !sound.contains_key(&which)
        });
        names
    }

    /// It syncs, so give it a copy of the machine.
    pub fn journal_of(&self, copy: &Hardware) -> Found {
        let keys = &self.inspection(copy).keys;
        let opened = Journal::open(copy.clone(), copy.clone(), keys, [0; 32]);
        opened.expect("it was mended").1
    }

    /// It reads the disks of all boxes that run, and takes no box's word.
    pub fn is_unreadable_everywhere(&self, account: usize) -> bool {
        let account = account_id(account);
        let (_, changed) = self.wiretap.replay.head(&account);
        let log = self.keys.hash(&account).home();
        self.running().iter().all(|it| {
            let disk = self.machines[it.machine].hardware.duplicate();
            let checkpoint = self.journal_of(&disk).checkpoint(log);
            let keys = &self.inspection(&disk).twin_keys;
            inside::has_lost_row(keys, &disk, checkpoint, &account, changed)
        })
    }

    /// In all its blocks and segments, whether or not the box uses them.
    #[cfg(test)]
    pub fn copies_of_the_record(&self, index: usize, account: usize) -> usize {
        let disk = &self.machines[index].hardware;
        inside::copies_of_a_record(&self.inspection(disk).twin_keys, disk, &account_id(account))
    }

    /// See [`inside::restart`].
    pub fn after_a_restart(&self, machine: &Hardware, found: &Found, log: usize) -> (u64, usize) {
        let keys = &self.inspection(machine).twin_keys;
        inside::restart(keys, machine, log, found.checkpoint(log))
    }
}
