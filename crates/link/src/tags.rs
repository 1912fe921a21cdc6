//! What a gateway sends after the handshake is authenticated, so nobody on the path can speak in its name.
//!
//! Its frames are cut into records: a length in 2 bytes, big-endian, that many bytes, and their AES-256-GMAC. The nonce
//! is the record's number, so none can be dropped, repeated or moved either.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::BadFrame;

/// The most bytes in a record. A box holds no more than that before it has checked them.
const MAX_RECORD: usize = 8 << 10;
const TAG: usize = 16;

/// One end's key and count, for one link.
pub struct Tags {
    key: LessSafeKey,
    records: u64,
}

impl Tags {
    pub(crate) fn under(key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("AES-256 takes 32 bytes");
        Self {
            key: LessSafeKey::new(key),
            records: 0,
        }
    }

    /// The gateway's side. Appends the frames to `wire`.
    pub fn add(&mut self, frames: &[u8], wire: &mut Vec<u8>) {
        for record in frames.chunks(MAX_RECORD) {
            let tag = self.key.seal_in_place_separate_tag(
                next(&mut self.records),
                Aad::from(record),
                &mut [],
            );
            wire.extend((record.len() as u16).to_be_bytes());
            wire.extend(record);
            wire.extend(tag.expect("a record is short").as_ref());
        }
    }

    /// The box's side. Takes each whole record off `wire`, and appends its bytes to `frames`.
    pub fn check(&mut self, wire: &mut Vec<u8>, frames: &mut Vec<u8>) -> Result<(), BadFrame> {
        let mut unread = &wire[..];
        while let Some((length, rest)) = unread.split_first_chunk() {
            let length = usize::from(u16::from_be_bytes(*length));
            if !(1..=MAX_RECORD).contains(&length) {
                return Err(BadFrame);
            }
            let Some((whole, rest)) = rest.split_at_checked(length + TAG) else {
                break;
            };
            let (record, tag) = whole.split_last_chunk::<TAG>().ok_or(BadFrame)?;
            self.key
                .open_in_place(next(&mut self.records), Aad::from(record), &mut { *tag })
                .or(Err(BadFrame))?;
            frames.extend(record);
            unread = rest;
        }
        wire.drain(..wire.len() - unread.len());
        Ok(())
    }
}

fn next(records: &mut u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&records.to_be_bytes());
    *records += 1;
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checked(mut wire: Vec<u8>) -> Result<Vec<u8>, BadFrame> {
        let mut frames = Vec::new();
        Tags::under(&[1; 32]).check(&mut wire, &mut frames)?;
        Ok(frames)
    }

    #[test]
    fn frames_arrive_whole_however_the_wire_is_cut() {
        let sent = Vec::from_iter((0..3 * MAX_RECORD + 5).map(|at| (at % 251) as u8));
        let mut all = Vec::new();
        Tags::under(&[1; 32]).add(&sent, &mut all);
        for size in [1, 7, MAX_RECORD, all.len()] {
            let (mut tags, mut wire, mut frames) = (Tags::under(&[1; 32]), Vec::new(), Vec::new());
            for piece in all.chunks(size) {
                wire.extend(piece);
                tags.check(&mut wire, &mut frames).unwrap();
            }
            assert!(frames == sent && wire.is_empty());
        }
    }

    #[test]
    fn no_record_can_be_changed_dropped_repeated_or_moved() {
        let mut tags = Tags::under(&[1; 32]);
        let [one, two] = [b"one", b"two"].map(|frames| {
            let mut wire = Vec::new();
            tags.add(frames, &mut wire);
            wire
        });
        let both = |first: &[u8], second: &[u8]| checked([first, second].concat());
        assert_eq!(both(&one, &two).unwrap(), b"onetwo");
        for (first, second) in [(&two, &one), (&one, &one), (&two, &Vec::new())] {
            assert_eq!(both(first, second), Err(BadFrame));
        }
        for bit in 0..8 * one.len() {
            let mut changed = one.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(checked(changed).unwrap_or_default().is_empty());
        }
    }
}
