//! Pages: the unit of reading, of sealing and of damage.

use std::ops::Range;

use super::row::{Key, Record, Row};
use crate::base::hardware::DISK_BLOCK;
use crate::governance::keys::{Sealer, TAG};

pub const PAGE: usize = DISK_BLOCK;
pub(super) const TEXT_BYTES: usize = PAGE - TAG;

/// Pages are written and scanned so many at a time.
pub(super) const PAGES_AT_ONCE: usize = 64;

/// A page opens only as the part of its segment that it was sealed as.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Summary,
    Rows(u64),
    /// Its number, and the length of the whole filter, on which its bits depend.
    Filter(u64, u64),
}

impl Part {
    /// Boxes may put more or fewer unchanged rows under one name, and so repeat a nonce. That is why the cipher is GCM-SIV.
    fn nonce(self) -> [u8; 12] {
        let (kind, number) = match self {
            Self::Summary => (0, 0),
            Self::Rows(number) => (1, number),
            Self::Filter(number, bytes) => (2, number | bytes << 24),
        };
        let mut nonce = [kind; 12];
        nonce[4..].copy_from_slice(&number.to_le_bytes());
        nonce
    }
}

/// Plain text, which is wiped when it is dropped or outgrows its room.
#[derive(Default)]
pub(crate) struct Plain(Vec<u8>);

impl Drop for Plain {
    fn drop(&mut self) {
        self.wipe();
    }
}

impl Plain {
    /// It keeps its room.
    pub fn wipe(&mut self) {
        // `Zeroizing` writes one byte at a time, which takes about as long as decrypting them.
        self.0.fill(0);
        zeroize::optimization_barrier(&self.0[..]);
        self.0.clear();
    }

    pub fn with_room_for(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// It decrypts a copy, since the host may own the sealed bytes.
    pub fn unseal(sealer: &Sealer, nonce: [u8; 12], sealed: &[u8]) -> Option<Self> {
        let mut plain = Self(sealed.to_vec());
        let len = sealer.open(nonce, &[], &mut plain.0)?.len();
        plain.0.truncate(len);
        Some(plain)
    }

    pub(super) fn open(sealer: &Sealer, part: Part, sealed: &[u8]) -> Option<Self> {
        Self::unseal(sealer, part.nonce(), sealed.get(..PAGE)?)
    }

    /// Appends one sealed page, which holds these texts and then zeros.
    pub(super) fn seal(sealer: &Sealer, part: Part, texts: &[&[u8]], out: &mut Vec<u8>) {
        let start = out.len();
        // A buffer that grew in mid-page would leave plain text behind.
        out.reserve(PAGE);
        texts.iter().for_each(|text| out.extend_from_slice(text));
        assert!(out.len() - start <= TEXT_BYTES, "the tag would cover text");
        out.resize(start + PAGE, 0);
        sealer.seal(part.nonce(), &[], &mut out[start..]);
    }

    pub fn text(&self) -> &[u8] {
        &self.0
    }

    /// Blanks the records of those rows in this range that have ended, and says whether there were any.
    pub fn blank(&mut self, mut rows: Range<usize>, has_ended: impl Fn(&Row) -> bool) -> bool {
        let mut any = false;
        loop {
            let mut rest = &self.0[rows.clone()];
            let Some(row) = Row::take(&mut rest) else {
                return any;
            };
            rows.start = rows.end - rest.len();
            if let Record::Some(record) = row.record
                && has_ended(&row)
            {
                // A row ends with its record.
                let place = rows.start - record.len()..rows.start;
                self.0[place].fill(Record::BLANK);
                any = true;
            }
        }
    }

    pub fn push(&mut self, row: &Row) {
        row.encode(|part| self.extend(part));
    }

    #[inline]
    pub fn extend(&mut self, bytes: &[u8]) {
        let len = self.0.len() + bytes.len();
        if len > self.0.capacity() {
            let mut larger = Self::with_room_for(len + len / 2);
            larger.0.extend_from_slice(&self.0);
            *self = larger;
        }
        self.0.extend_from_slice(bytes);
    }
}

/// What a page of rows says of itself.
#[derive(Clone)]
pub(super) struct Header {
    /// It has the segment's every row in this range.
    pub keys: Range<Key>,
    pub row_bytes: usize,
}

impl Header {
    pub const BYTES: usize = 50;

    pub fn encode(&self) -> Vec<u8> {
        let Range { start, end } = &self.keys;
        let fields: [&[u8]; _] = [
            &start.hash.to_le_bytes(),
            &start.item.to_le_bytes(),
            &end.hash.to_le_bytes(),
            &end.item.to_le_bytes(),
            &(self.row_bytes as u16).to_le_bytes(),
        ];
        fields.concat()
    }

    fn parse(mut bytes: &[u8]) -> Option<Self> {
        fn next<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
            bytes.split_off(..N)?.try_into().ok()
        }
        let mut key = || {
            let hash = u128::from_le_bytes(next(&mut bytes)?);
            let item = u64::from_le_bytes(next(&mut bytes)?);
            Some(Key { hash, item })
        };
        let keys = key()?..key()?;
        let row_bytes = u16::from_le_bytes(next(&mut bytes)?).into();
        Some(Self { keys, row_bytes })
    }
}

/// The rows of one range of keys, to be read in order.
pub(super) struct Span {
    pub keys: Range<Key>,
    page: Plain,
    unread: Range<usize>,
}

impl Span {
    /// One that no box would write counts as damaged, though its seal is true.
    pub fn open(sealer: &Sealer, number: u64, sealed: &[u8]) -> Option<Self> {
        let page = Plain::open(sealer, Part::Rows(number), sealed)?;
        let Header { keys, row_bytes } = Header::parse(page.text())?;
        let (unread, mut last) = (Header::BYTES..Header::BYTES + row_bytes, None);
        let is_in_place = |it: Row| keys.contains(&it.key) && last.replace(it.key) < Some(it.key);
        let is_sound = Row::are_all(page.text().get(unread.clone())?, is_in_place);
        is_sound.then_some(Self { keys, page, unread })
    }

    /// The page that it came from, sealed again, if it had any such record.
    pub fn blanked(
        mut self,
        sealer: &Sealer,
        number: u64,
        has_ended: impl Fn(&Row) -> bool,
    ) -> Option<Vec<u8>> {
        self.page.blank(self.unread, has_ended).then(|| {
            let mut sealed = Vec::new();
            Plain::seal(sealer, Part::Rows(number), &[self.page.text()], &mut sealed);
            sealed
        })
    }

    pub fn of_rows(keys: Range<Key>, rows: &[Row]) -> Self {
        let mut page = Plain::with_room_for(rows.iter().map(Row::bytes).sum());
        rows.iter().for_each(|row| page.push(row));
        Self {
            keys,
            unread: 0..page.text().len(),
            page,
        }
    }

    pub fn rows(&self) -> Rows<'_> {
        let mut rows = Rows {
            first: None,
            rest: &self.page.text()[self.unread.clone()],
            unread: 0,
        };
        rows.next();
        rows
    }

    /// Forgets the rows that have been read, given [`Rows::unread`].
    pub fn keep_last(&mut self, bytes: usize) {
        self.unread.start = self.unread.end - bytes;
    }
}

pub(super) struct Rows<'a> {
    pub first: Option<Row<'a>>,
    rest: &'a [u8],
    /// The bytes of the first and the rest.
    pub unread: usize,
}

impl<'a> Iterator for Rows<'a> {
    type Item = Row<'a>;

    #[inline]
    fn next(&mut self) -> Option<Row<'a>> {
        self.unread = self.rest.len();
        std::mem::replace(&mut self.first, Row::take(&mut self.rest))
    }
}
