//! Pages: the unit of reading, of sealing and of damage.

use std::ops::Range;

use super::Unreadable;
use super::row::{Key, Row};
use crate::base::hardware::{DISK_BLOCK, Position};
use crate::keys::{Sealer, TAG};

pub(super) const PAGE: usize = DISK_BLOCK;
pub(super) const TEXT_BYTES: usize = PAGE - TAG;

/// Pages are written and scanned so many at a time.
pub(super) const PAGES_AT_ONCE: usize = 64;

/// A page opens only as the part of its segment that it was sealed as.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Summary,
    Rows(u64),
    Filter(u64),
}

impl Part {
    /// Boxes may lay the same rows out differently, and so repeat a nonce. That is why the cipher is GCM-SIV.
    fn nonce(self) -> [u8; 12] {
        let (kind, number) = match self {
            Self::Summary => (0, 0),
            Self::Rows(number) => (1, number),
            Self::Filter(number) => (2, number),
        };
        let mut nonce = [kind; 12];
        nonce[4..].copy_from_slice(&number.to_le_bytes());
        nonce
    }
}

/// Where these pages of rows lie in the file.
pub(super) fn extent(pages: Range<u64>) -> (u64, usize) {
    let offset = (1 + pages.start) * PAGE as u64;
    (offset, (pages.end - pages.start) as usize * PAGE)
}

/// Plain text, which is wiped when it is dropped. Only rows in memory make one longer than a page.
pub(super) struct Page(Vec<u8>);

impl Drop for Page {
    fn drop(&mut self) {
        // `Zeroizing` writes one byte at a time, which takes about as long as decrypting them.
        self.0.fill(0);
        zeroize::optimization_barrier(&self.0[..]);
    }
}

impl Page {
    pub fn with_room_for(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// It decrypts a copy, since the host may own the sealed bytes.
    pub fn open(sealer: &Sealer, part: Part, sealed: &[u8]) -> Result<Self, Unreadable> {
        let mut page = Self(sealed.get(..PAGE).ok_or(Unreadable::Damaged)?.to_vec());
        (sealer.open(part.nonce(), &[], &mut page.0)).ok_or(Unreadable::Damaged)?;
        page.0.truncate(TEXT_BYTES);
        Ok(page)
    }

    /// Appends one sealed page, which holds these texts and then zeros.
    pub fn seal(sealer: &Sealer, part: Part, texts: &[&[u8]], out: &mut Vec<u8>) {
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

    pub fn push(&mut self, row: &Row) {
        row.encode(|part| self.0.extend_from_slice(part));
    }
}

/// What a page of rows says of itself.
#[derive(Clone)]
pub(super) struct Header {
    /// It has the segment's every row in this range, unless it is of a hole.
    pub keys: Range<Key>,
    /// It is of a hole: it has only the rows that changed after this cut.
    pub lacks: Option<Position>,
    pub row_bytes: usize,
}

impl Header {
    pub const BYTES: usize = 66;

    pub fn encode(&self) -> Vec<u8> {
        let (Range { start, end }, lacks) = (&self.keys, self.lacks.unwrap_or_default());
        let fields: [&[u8]; _] = [
            &start.hash.to_le_bytes(),
            &start.item.to_le_bytes(),
            &end.hash.to_le_bytes(),
            &end.item.to_le_bytes(),
            &lacks.term.to_le_bytes(),
            &lacks.index.to_le_bytes(),
            &(self.row_bytes as u16 | u16::from(self.lacks.is_some()) << 15).to_le_bytes(),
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
        let term = u64::from_le_bytes(next(&mut bytes)?);
        let index = u64::from_le_bytes(next(&mut bytes)?);
        let last = u16::from_le_bytes(next(&mut bytes)?);
        Some(Self {
            keys,
            lacks: (last >> 15 == 1).then_some(Position { term, index }),
            row_bytes: usize::from(last % (1 << 15)),
        })
    }
}

/// The rows of one range of keys, to be read in order.
pub(super) struct Span {
    pub keys: Range<Key>,
    pub lacks: Option<Position>,
    page: Page,
    unread: Range<usize>,
}

impl Span {
    pub fn open(sealer: &Sealer, number: u64, sealed: &[u8]) -> Result<Self, Unreadable> {
        let page = Page::open(sealer, Part::Rows(number), sealed)?;
        let header = Header::parse(page.text()).ok_or(Unreadable::Damaged)?;
        Ok(Self {
            keys: header.keys,
            lacks: header.lacks,
            unread: Header::BYTES..Header::BYTES + header.row_bytes,
            page,
        })
    }

    pub fn of_rows(keys: Range<Key>, rows: &[Row]) -> Self {
        let mut page = Page::with_room_for(rows.iter().map(Row::bytes).sum());
        rows.iter().for_each(|row| page.push(row));
        Self {
            keys,
            lacks: None,
            unread: 0..page.text().len(),
            page,
        }
    }

    pub fn hole(keys: Range<Key>, lacks: Position) -> Self {
        let mut hole = Self::of_rows(keys, &[]);
        hole.lacks = Some(lacks);
        hole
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
