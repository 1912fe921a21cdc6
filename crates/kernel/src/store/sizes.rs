//! The sizes that every box of a fleet must share. All follow from one number in the founding charter.

use crate::governance::Charter;

/// The figures are for the usual charter.
#[derive(Clone, Copy)]
pub struct Sizes {
    /// Memory keeps a row while the log is at most so many entries past the row's last change: 1,040.
    pub window: u64,
    /// So many bytes of changes cut the next partition: 256 KiB.
    pub cut_bytes: u64,
    /// Every so many cuts of a partition, its young segment is folded into its old one: 32.
    pub cuts_per_fold: u64,
    /// Partitions are halved when each has more accounts than this, which is about 30 MB.
    pub accounts: u64,
    /// Until there are `2^most_bits` of them: 1,024.
    pub most_bits: u8,
}

impl Sizes {
    /// Only tests have another `block_facts` than 2,048.
    pub fn of(charter: &Charter) -> Self {
        let scale = u64::from(charter.block_facts);
        Self {
            window: 16 + scale / 2,
            cut_bytes: 128 * scale,
            cuts_per_fold: (scale / 64).max(3),
            accounts: 2 + scale * scale / 32,
            most_bits: (3 + scale.ilog2() as u8).min(10),
        }
    }

    /// A sweep takes so many commands. They are more than a window, so that even an idle log leaves its old blocks behind.
    pub fn sweep_steps(&self) -> u64 {
        2 << self.most_bits
    }
}
