//! One marker names the format of everything on a disk: the journal, the ledger and the records.
//!
//! A box takes whatever it cannot read for damage, and overwrites it. So it must know beforehand whether
//! another release wrote the disk.

use std::io;

use hushvault_protocol::format::Format;

use crate::kernel::hardware::Disk;

type OurFormat = Format<4>;

const FILE: &str = "version";
const MAX_LINE: usize = 128;

/// Refuses a disk that is marked with another format. A missing or damaged marker is written anew.
pub fn claim(disk: &mut impl Disk) -> io::Result<()> {
    if let Some(found) = parse(&disk.read(FILE, 0, MAX_LINE)?) {
        return OurFormat::try_from(found)
            .map(drop)
            .map_err(io::Error::other);
    }
    let line = marker(OurFormat::default().into());
    // A disk that fails here fails the journal too, which halts the box and leaves it up to say why.
    if let Err(error) = disk
        .write(FILE, 0, line.as_bytes())
        .and_then(|()| disk.sync(FILE))
    {
        tracing::warn!(%error, "cannot mark the disk's format");
    }
    Ok(())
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
            claim(&mut FileDisk::open(folder.path()).unwrap()).is_ok(),
            parse(&fs::read(path).unwrap()),
        )
    }

    #[test]
    fn a_later_format_is_refused_and_left_alone() {
        assert_eq!(claim_with(marker(5).as_bytes()), (false, Some(5)));
    }

    #[test]
    fn a_marker_that_is_damaged_at_any_byte_is_repaired() {
        for at in 0..marker(4).len() {
            let mut bytes = marker(4).into_bytes();
            bytes[at] ^= 2;
            assert_eq!(claim_with(&bytes), (true, Some(4)));
        }
        assert_eq!(claim_with(&[]), (true, Some(4)));
        assert_eq!(claim_with(&[0xff; 1000]), (true, Some(4)));
    }
}
