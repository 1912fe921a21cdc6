//! One marker names the format of everything on a disk: the journal, the ledger and the records.
//!
//! A box takes whatever it cannot read for damage, and overwrites it. So it must know beforehand whether
//! another release wrote the disk.

use std::io;
use std::path::Path;

use crate::kernel::formats::FORMATS;
use crate::kernel::hardware::Disk;
use crate::kernel::is_released_file;
use crate::kernel::segments::Name;
use crate::rereading::FailedReads;

const FILE: &str = "version";
const MAX_LINE: usize = 128;
/// That of release 0.1.0. Such a disk is converted at each start, and that release can use it until [`Marker::raise`].
const FIRST_RELEASED: u16 = 4;

pub struct Marker<D> {
    disk: D,
    format: u16,
}

impl<D: Disk> Marker<D> {
    /// Refuses a disk that is marked with a format which this release does not know. A missing or damaged marker is
    /// written anew, with the oldest that it knows, so that going back works until the fleet has switched.
    ///
    /// So is one that cannot be read, unless it alone tells whether the files of release 0.1.0 or the later ones count.
    pub fn claim(disk: D) -> io::Result<Self> {
        let files = disk.list()?;
        let has_released_files = files.iter().any(|file| is_released_file(file));
        let line = FailedReads::default().read(&disk, FILE, 0, MAX_LINE);
        let line = line.or_else(|error| {
            if has_released_files && files.iter().any(|file| Name::parse(file).is_some()) {
                return Err(io::Error::other(format!(
                    "{error}; if that lasts, remove that file, and the box converts those of release 0.1.0 again"
                )));
            }
            Ok(Vec::new())
        })?;
        if let Some(format) = parse(&line) {
            if format != FIRST_RELEASED {
                FORMATS.check(format).map_err(io::Error::other)?;
            }
            let mut marker = Self { disk, format };
            return marker.remove_released_files().map(|()| marker);
        }
        let format = match has_released_files {
            true => FIRST_RELEASED,
            false => FORMATS.oldest,
        };
        let mut marker = Self { disk, format };
        // A disk that fails here fails the journal too, which halts the box and leaves it up to say why.
        if let Err(error) = marker.write() {
            tracing::warn!(%error, "cannot mark the disk's format");
        }
        Ok(marker)
    }

    /// The same marker, by another view of its folder.
    pub fn on<E>(self, disk: E) -> Marker<E> {
        let format = self.format;
        Marker { disk, format }
    }

    /// Call it before anything of that format is written.
    pub fn raise(&mut self, format: u16) -> io::Result<()> {
        if format <= self.format {
            return Ok(());
        }
        tracing::info!(format, "the fleet has switched to this format");
        self.format = format;
        self.write()?;
        self.remove_released_files()
    }

    pub fn needs_conversion(&self) -> bool {
        self.format == FIRST_RELEASED
    }

    fn remove_released_files(&mut self) -> io::Result<()> {
        let (files, are_needed) = (self.disk.list()?, self.needs_conversion());
        let mut needless = files
            .iter()
            .filter(|it| is_released_file(it) && !are_needed);
        needless.try_for_each(|file| self.disk.remove(file))
    }

    fn write(&mut self) -> io::Result<()> {
        self.disk.write(FILE, 0, marker(self.format).as_bytes())?;
        self.disk.sync(FILE)
    }
}

/// A conversion writes each account twice: into a scratch file, and from there into a segment.
pub fn check_room_to_convert(folder: &Path) -> io::Result<()> {
    let stats = rustix::fs::statvfs(folder)?;
    let (mut needed, mut free) = (0, stats.f_bavail.saturating_mul(stats.f_frsize));
    for entry in std::fs::read_dir(folder)? {
        let (name, bytes) = entry.and_then(|it| Ok((it.file_name(), it.metadata()?.len())))?;
        match name.to_string_lossy() {
            name if name.starts_with("tables") => {}
            name if is_released_file(&name) => needed += 3 * bytes,
            // What an earlier conversion has left goes first.
            _ => free += bytes,
        }
    }
    let megabytes = |bytes: u64| bytes.div_ceil(1_000_000);
    match needed <= free {
        true => Ok(()),
        false => Err(io::Error::other(format!(
            "converting the files of release 0.1.0 needs {} MB, and {} MB are free; make room, or go on with that release",
            megabytes(needed),
            megabytes(free)
        ))),
    }
}

/// The checksum keeps a flipped bit from passing for a later format.
fn marker(format: u16) -> String {
    let words = format!("hushvault disk format {format}");
    format!(
        "{words} {}\n",
        &blake3::hash(words.as_bytes()).to_hex()[..16]
    )
}

fn parse(bytes: &[u8]) -> Option<u16> {
    let format = String::from_utf8_lossy(bytes)
        .split(' ')
        .nth(3)?
        .parse()
        .ok()?;
    bytes
        .starts_with(marker(format).as_bytes())
        .then_some(format)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::disk::FileDisk;

    /// Whether a disk with this marker is taken, and what its marker says afterwards.
    fn claim_with(bytes: &[u8]) -> (bool, Option<u16>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        fs::write(&path, bytes).unwrap();
        (
            Marker::claim(FileDisk::open(folder.path()).unwrap()).is_ok(),
            parse(&fs::read(path).unwrap()),
        )
    }

    #[test]
    fn a_later_format_is_refused_and_left_alone() {
        let later = FORMATS.newest + 1;
        assert_eq!(claim_with(marker(later).as_bytes()), (false, Some(later)));
    }

    #[test]
    fn a_disk_of_the_first_release_is_taken_as_it_is() {
        assert_eq!(claim_with(marker(4).as_bytes()), (true, Some(4)));
        assert_eq!(claim_with(marker(3).as_bytes()), (false, Some(3)));
    }

    #[test]
    fn the_first_releases_files_stay_whatever_the_marker_until_it_is_raised() {
        let folder = tempfile::tempdir().unwrap();
        let records = folder.path().join("records-0");
        fs::write(&records, [1]).unwrap();
        let mut marker = Marker::claim(FileDisk::open(folder.path()).unwrap()).unwrap();
        assert!(marker.needs_conversion() && records.exists());
        marker.raise(5).unwrap();
        assert!(!marker.needs_conversion() && !records.exists());
    }

    #[test]
    fn an_unreadable_marker_stops_only_a_start_that_would_convert_over_later_files() {
        let is_taken_with = |files: &[&str]| {
            let folder = tempfile::tempdir().unwrap();
            fs::create_dir(folder.path().join(FILE)).unwrap();
            (files.iter()).for_each(|it| fs::write(folder.path().join(it), [1]).unwrap());
            Marker::claim(FileDisk::open(folder.path()).unwrap()).is_ok()
        };
        let block = "block-0-1-1-1-2-0-9";
        std::thread::scope(|scope| {
            scope.spawn(|| assert!(is_taken_with(&[block])));
            scope.spawn(|| assert!(is_taken_with(&["records-0"])));
            assert!(!is_taken_with(&["records-0", block]));
        });
    }

    #[test]
    fn too_little_room_for_a_conversion_is_named() {
        let folder = tempfile::tempdir().unwrap();
        let records = fs::File::create(folder.path().join("records-0")).unwrap();
        records.set_len(1000).unwrap();
        check_room_to_convert(folder.path()).unwrap();
        let stats = rustix::fs::statvfs(folder.path()).unwrap();
        records.set_len(stats.f_blocks * stats.f_frsize).unwrap();
        let error = check_room_to_convert(folder.path()).unwrap_err();
        assert!(error.to_string().contains("make room"), "{error}");
    }

    #[test]
    fn a_marker_follows_the_fleets_format_up_and_never_down() {
        let folder = tempfile::tempdir().unwrap();
        let mut marker = Marker::claim(FileDisk::open(folder.path()).unwrap()).unwrap();
        for (format, marked) in [(5, 5), (6, 6), (5, 6)] {
            marker.raise(format).unwrap();
            let bytes = fs::read(folder.path().join(FILE)).unwrap();
            assert_eq!(parse(&bytes), Some(marked));
        }
    }

    #[test]
    fn a_marker_that_is_damaged_at_any_byte_is_repaired() {
        for at in 0..marker(5).len() {
            let mut bytes = marker(5).into_bytes();
            bytes[at] ^= 2;
            assert_eq!(claim_with(&bytes), (true, Some(5)));
        }
        assert_eq!(claim_with(&[]), (true, Some(5)));
        assert_eq!(claim_with(&[0xff; 1000]), (true, Some(5)));
    }
}
