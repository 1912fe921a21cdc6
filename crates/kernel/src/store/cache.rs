//! What a start does before it believes that a file is on the disk.

use std::io;

use crate::base::hardware::Disk;
use crate::store::segments::Overwrite;

/// A start must do this first. When a sync fails, Linux keeps the bytes in its cache and never tries to write them
/// again. The next incarnation would read them, sync them without an error, and vouch for what is on no disk.
///
/// It also finishes any overwrite that was cut short.
pub fn distrust_the_cache(disk: &mut impl Disk) -> io::Result<()> {
    let files = disk.list()?;
    // Whatever a failure here has lost is then missed, as any damage is. A file that does not open reads as damage too.
    disk.sync_each(&files);
    for file in files {
        let _ = disk.uncache(&file);
    }
    Overwrite::finish_all(disk)
}
