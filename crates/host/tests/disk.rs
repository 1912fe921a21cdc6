//! The disk on real files, with an operator who meddles.

use std::fs;

use hushvault_box::FileDisk;
use hushvault_platform::kernel::hardware::Disk;
use tempfile::TempDir;

fn disk() -> (TempDir, FileDisk) {
    let folder = TempDir::new().unwrap();
    let disk = FileDisk::open(&folder.path().join("disk")).unwrap();
    (folder, disk)
}

#[test]
fn gaps_are_zeros_and_reads_stop_at_the_end() {
    let (_folder, mut disk) = disk();
    disk.write("file", 2, b"ab").unwrap();
    disk.sync("file").unwrap();
    assert_eq!(disk.view().read("file", 1, usize::MAX).unwrap(), b"\0ab");
    assert_eq!(disk.read("file", 9, 1).unwrap(), b"");
    assert_eq!(disk.list().unwrap(), ["file"]);
}

#[test]
fn a_missing_file_is_empty_and_stays_missing() {
    let (_folder, mut disk) = disk();
    assert_eq!(disk.read("file", 0, 9).unwrap(), b"");
    disk.sync("file").unwrap();
    disk.remove("file").unwrap();
    assert!(disk.list().unwrap().is_empty());
}

#[test]
fn a_file_that_is_removed_or_replaced_fails_to_sync() {
    let meddlings: [fn(&std::path::Path) -> std::io::Result<()>; 3] = [
        |file| fs::remove_file(file),
        |file| fs::remove_dir_all(file.parent().unwrap()),
        |file| fs::remove_file(file).and_then(|()| fs::write(file, b"ab")),
    ];
    for meddle in meddlings {
        let (folder, mut disk) = disk();
        disk.write("file", 0, b"ab").unwrap();
        meddle(&folder.path().join("disk/file")).unwrap();
        assert!(
            disk.sync("file")
                .unwrap_err()
                .to_string()
                .contains("while in use")
        );
    }
}

#[test]
fn nothing_is_read_or_written_through_a_link() {
    let (folder, target) = (
        tempfile::tempdir().unwrap(),
        tempfile::NamedTempFile::new().unwrap(),
    );
    std::os::unix::fs::symlink(target.path(), folder.path().join("journal")).unwrap();
    let mut disk = FileDisk::open(folder.path()).unwrap();
    assert!(disk.write("journal", 0, b"a command").is_err());
    assert!(disk.read("journal", 0, 1).is_err());
}
