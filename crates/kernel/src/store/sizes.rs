//! The sizes that every box of a fleet must share. All follow from one number in the founding charter.

use crate::charter::Charter;

#[derive(Clone, Copy)]
pub struct Sizes {
    /// Memory keeps a row while the log is at most so many entries past the row's last change.
    pub window: u64,
}

impl Sizes {
    /// Only tests have another `block_facts` than 2,048.
    pub fn of(charter: &Charter) -> Self {
        let scale = u64::from(charter.block_facts);
        Self {
            window: 16 + scale / 2,
        }
    }
}
