//! Where a stand-in's file lies. A copy has marks of its own, which lack all that the original has acknowledged since.
//! So a stand-in that finds itself elsewhere does not vouch for its marks until its box has served there.
//!
//! This stops a mistake. Whoever can copy the file can also forge this.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Home {
    machine: [u8; 32],
    path: [u8; 32],
    inode: u64,
}

impl Home {
    pub fn of(file: &Path) -> io::Result<Self> {
        let machine = match fs::read("/etc/machine-id") {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let digest = |bytes: &[u8]| blake3::derive_key("hushvault 1 stand-in's home", bytes);
        Ok(Self {
            machine: digest(&machine),
            path: digest(fs::canonicalize(file)?.as_os_str().as_encoded_bytes()),
            inode: fs::metadata(file)?.ino(),
        })
    }

    /// A folder may be renamed, and a file may be written anew in its place.
    pub fn is_still(&self, earlier: &Self) -> bool {
        self.machine == earlier.machine
            && (self.path == earlier.path || self.inode == earlier.inode)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_on_another_machine_is_not_at_home() {
        let home = Home::of(Path::new(".")).unwrap();
        let machine = [0; 32];
        assert!(home.is_still(&home) && !Home { machine, ..home }.is_still(&home));
    }
}
