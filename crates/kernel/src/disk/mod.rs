//! What reads and writes the disk. The journal and the store block, so the vault hands them jobs and a box gives them threads.

pub(crate) mod frames;
pub(crate) mod journal;
pub(crate) mod salvage;
pub(crate) mod store;

use std::io;

use crate::base::hardware::Disk;

/// A start must do this first. When a sync fails, Linux keeps the bytes in its cache and never tries to write them
/// again. The next incarnation would read them, sync them without an error, and vouch for what is on no disk.
pub fn distrust_the_cache(disk: &mut impl Disk) -> io::Result<()> {
    for file in disk.list()? {
        // Whatever a failure here has lost is then missed, as any damage is. A file that does not open reads as damage too.
        let _ = disk.sync(&file);
        let _ = disk.uncache(&file);
    }
    Ok(())
}
