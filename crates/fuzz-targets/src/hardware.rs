//! A disk and a chip in memory that never fail.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use hushvault_kernel::governance::{PublicKey, Signature};
use hushvault_kernel::hardware::{Chip, Disk, Marks, SealingKey};

/// A lying peer can name any offset, and this disk has no holes.
const CAPACITY: u64 = 16 << 20;

/// Clones are handles to the same files.
#[derive(Clone, Default)]
pub struct Files(Rc<RefCell<BTreeMap<String, Vec<u8>>>>);

impl Files {
    pub fn one(name: &str, bytes: Vec<u8>) -> Self {
        Self(Rc::new(RefCell::new([(name.into(), bytes)].into())))
    }

    pub fn whole(&self, name: &str) -> Vec<u8> {
        self.0.borrow()[name].clone()
    }
}

impl Disk for Files {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.borrow().keys().cloned().collect())
    }

    fn read(&self, file: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let files = self.0.borrow();
        let rest = files
            .get(file)
            .and_then(|bytes| bytes.get(offset as usize..))
            .unwrap_or_default();
        Ok(rest.get(..len).unwrap_or(rest).into())
    }

    fn write(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset > CAPACITY {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut files = self.0.borrow_mut();
        let mut file = io::Cursor::new(files.entry(file.into()).or_default());
        file.set_position(offset);
        io::Write::write_all(&mut file, bytes)
    }

    fn sync(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.0.borrow_mut().remove(file);
        Ok(())
    }
}

/// All its keys follow from its number. It also signs for the custodian.
#[derive(Default)]
pub struct NumberedChip {
    number: u8,
    marks: Marks,
}

impl NumberedChip {
    pub fn new(number: u8) -> Self {
        Self {
            number,
            ..Self::default()
        }
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.pair().public_key().as_ref().try_into().unwrap())
    }

    fn pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&[self.number; 32]).unwrap()
    }
}

impl Chip for NumberedChip {
    fn sealing_key(&self) -> SealingKey {
        SealingKey::new([self.number; 32])
    }

    fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.pair().sign(message).as_ref().try_into().unwrap())
    }

    fn marks(&self) -> Marks {
        self.marks
    }

    fn raise(&mut self, marks: Marks) -> io::Result<()> {
        self.marks = marks;
        Ok(())
    }
}
