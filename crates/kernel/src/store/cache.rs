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
    let are_synced = disk.sync_all_instead_of(files.len());
    for file in files {
        // Whatever a failure here has lost is then missed, as any damage is. A file that does not open reads as damage too.
        let _ = (!are_synced).then(|| disk.sync(&file));
        let _ = disk.uncache(&file);
    }
    Overwrite::finish_all(disk)
}
