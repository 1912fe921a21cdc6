//! What follows a block in its file, so that it outlives the loss of any one page. A block is sealed as a whole, and all
//! boxes lay it out alike.
//!
//! The *trailer* begins on a page of its own. It has the XOR of the block's pages, and then a checksum of each. Nothing
//! in it is believed: the seal alone says whether a repair is right. Release 0.2.0 neither writes nor reads it.

use crate::store::segments::PAGE;

const CHECKSUM: usize = 8;

/// The offset and the length of the trailer of a block of this length.
pub(crate) fn extent(len: usize) -> (usize, usize) {
    let pages = len.div_ceil(PAGE);
    (pages * PAGE, len.min(PAGE) + pages * CHECKSUM)
}

pub(crate) fn with_trailer(mut sealed: Vec<u8>) -> Vec<u8> {
    let trailer = trailer(&sealed);
    sealed.resize(extent(sealed.len()).0, 0);
    sealed.extend(trailer);
    sealed
}

fn trailer(sealed: &[u8]) -> Vec<u8> {
    let mut trailer = vec![0; sealed.len().min(PAGE)];
    sealed.chunks(PAGE).for_each(|page| xor(&mut trailer, page));
    for page in sealed.chunks(PAGE) {
        trailer.extend(&blake3::hash(page).as_bytes()[..CHECKSUM]);
    }
    trailer
}

/// Puts right the first page that differs from what the trailer was made of.
pub(crate) fn repair(sealed: &mut [u8], stored: &[u8]) -> Option<()> {
    let (found, width) = (trailer(sealed), sealed.len().min(PAGE));
    let (parity, checksums) = stored.split_at_checked(width)?;
    let mut pairs = checksums
        .chunks(CHECKSUM)
        .zip(found[width..].chunks(CHECKSUM));
    let page = sealed
        .chunks_mut(PAGE)
        .nth(pairs.position(|(a, b)| a != b)?)?;
    xor(page, parity);
    xor(page, &found);
    Some(())
}

fn xor(into: &mut [u8], other: &[u8]) {
    into.iter_mut().zip(other).for_each(|(a, b)| *a ^= b);
}
