//! Where a stand-in's file lies. A copy has marks of its own, which lack all that the original has acknowledged since.
//! So a stand-in that finds itself elsewhere does not vouch for its marks until its box has served there.
//!
//! This stops a mistake. Whoever can copy the file can also forge this.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Home {
    machine: [u8; 32],
    path: [u8; 32],
    /// Its volume's number, its inode's, and its birth, since both numbers are reused.
    file: (u64, u64, Option<SystemTime>),
}

impl Home {
    pub fn of(file: &Path) -> io::Result<Self> {
        let machine = match fs::read("/etc/machine-id") {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let digest = |bytes: &[u8]| blake3::derive_key("hushvault 1 stand-in's home", bytes);
        let metadata = fs::metadata(file)?;
        Ok(Self {
            machine: digest(&machine),
            path: digest(fs::canonicalize(file)?.as_os_str().as_encoded_bytes()),
            file: (metadata.dev(), metadata.ino(), metadata.created().ok()),
        })
    }

    /// A folder may be renamed, and a file may be written anew in its place.
    pub fn is_still(&self, earlier: &Self) -> bool {
        self.machine == earlier.machine && (self.path == earlier.path || self.file == earlier.file)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hushvault_kernel::hardware::{Chip, Recall};
    use hushvault_ops::factory::Factory;

    use super::*;
    use crate::HeldChip;
    use crate::tests::fixtures::{TestChip, membership};

    #[test]
    fn an_image_on_another_machine_is_not_at_home() {
        let home = Home::of(Path::new(".")).unwrap();
        let machine = [0; 32];
        assert!(home.is_still(&home) && !Home { machine, ..home }.is_still(&home));
    }

    /// A chip lies alone on its volume, so its copy on another gets the same inode's number.
    #[test]
    fn a_file_with_the_same_number_on_another_volume_is_not_at_home() {
        let roots = ["/proc", "/sys"].map(Path::new);
        assert_eq!(roots.map(|it| fs::metadata(it).unwrap().ino()), [1, 1]);
        let [one, other] = roots.map(|it| Home::of(it).unwrap());
        assert!(!other.is_still(&one));
    }

    #[test]
    fn a_later_file_with_the_same_numbers_is_not_at_home() {
        let [earlier, mut later] = [(); 2].map(|()| {
            std::thread::sleep(Duration::from_millis(20));
            Home::of(&TestChip::new(&Factory::generate()).path).unwrap()
        });
        (later.file.0, later.file.1) = (earlier.file.0, earlier.file.1);
        // Not every file system keeps the time of birth.
        let knows_births = fs::metadata(std::env::temp_dir())
            .unwrap()
            .created()
            .is_ok();
        assert_eq!(later.is_still(&earlier), !knows_births);
    }

    #[test]
    fn a_copy_from_before_the_first_opening_is_inexact() {
        let chip = TestChip::new(&Factory::generate());
        let joined = (chip.hold().unwrap()).join(membership(&[&chip]), None, false);
        joined.unwrap();
        let copy = chip.path.with_file_name("copy");
        fs::copy(&chip.path, &copy).unwrap();
        let copy = HeldChip::stand_in(&copy, None, Duration::ZERO).unwrap();
        assert_eq!(copy.recall(), Recall::Inexact);
        assert_eq!(chip.hold().unwrap().recall(), Recall::Exact);
    }
}
