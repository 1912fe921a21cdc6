//! Rows. A segment orders them and overlays them, and does not know what a head or a record means.
//!
//! | bytes | |
//! |---|---|
//! | 12 | the account's hash |
//! | 1 | flags |
//! | 0 or 8 | which of the account's further rows this is |
//! | 1 and so many | the head |
//! | 0, or 1 and so many | the record |

use zeroize::Zeroizing;

use crate::governance::keys::{AccountHash, TryId};

const HASH_BYTES: usize = size_of::<AccountHash>();
pub(super) const HASH_BITS: u8 = 8 * HASH_BYTES as u8;

const HAS_ITEM: u8 = 1;
const HAS_RECORD: u8 = 2;
const KEEPS_RECORD: u8 = 4;
const IS_DISPUTED: u8 = 8;

/// An account's own row comes first, and then its further ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub(super) hash: u128,
    pub(super) item: u64,
}

impl Key {
    const DISPLACED: u64 = 1;

    #[inline]
    pub fn of(account: AccountHash) -> Self {
        let mut bytes = [0; 16];
        bytes[16 - HASH_BYTES..].copy_from_slice(&account.0);
        let hash = u128::from_be_bytes(bytes);
        Self { hash, item: 0 }
    }

    /// Of the row which shows that a write is done. An account may have more of those than a page holds.
    pub fn of_write(account: AccountHash, id: TryId) -> Self {
        // Ids are keyed hashes, so nobody can aim for the two that this merges with a third.
        let item = u64::from_be_bytes(id.0).max(Self::DISPLACED + 1);
        Self {
            item,
            ..Self::of(account)
        }
    }

    /// Where a merge keeps the older of two rows that contradict each other.
    pub fn displaced(self) -> Self {
        Self {
            item: Self::DISPLACED,
            ..self
        }
    }

    pub fn account(self) -> AccountHash {
        let bytes = self.hash.to_be_bytes();
        AccountHash(std::array::from_fn(|at| bytes[16 - HASH_BYTES + at]))
    }

    /// For hash tables. Hosts see which page a name reads, and so can aim a hash's first bytes, but not its last.
    pub(crate) fn spread(self) -> u64 {
        (self.hash as u64 ^ self.item).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    pub fn is_an_accounts_own(self) -> bool {
        self.item == 0
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Record<'a> {
    /// Whatever the next older row has. So a wrong guess does not write the record again.
    AsBefore,
    None,
    Some(&'a [u8]),
}

impl Record<'_> {
    /// It was not in its slot when this box converted its disk.
    pub const MISSING: Self = Self::Some(&[]);
}

/// Its head and its record each have at most 255 bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Row<'a> {
    pub key: Key,
    pub head: &'a [u8],
    pub record: Record<'a>,
    /// A merge found that this head cannot have followed an earlier one. The account must be refused.
    pub is_disputed: bool,
}

impl<'a> Row<'a> {
    pub fn new(key: Key, head: &'a [u8], record: Record<'a>) -> Self {
        Self {
            key,
            head,
            record,
            is_disputed: false,
        }
    }

    /// This row, with what it inherits from an older one of the same key.
    #[must_use]
    pub fn over(mut self, older: Self) -> Self {
        if self.record == Record::AsBefore {
            self.record = older.record;
        }
        self.is_disputed |= older.is_disputed;
        self
    }

    /// The room that it takes in a page.
    pub fn bytes(&self) -> usize {
        let mut bytes = 0;
        self.encode(|part| bytes += part.len());
        bytes
    }

    pub(super) fn encode(&self, mut put: impl FnMut(&[u8])) {
        let length = |bytes: &[u8]| u8::try_from(bytes.len()).expect("heads and records are short");
        let has_item = !self.key.is_an_accounts_own();
        let flags = match self.record {
            Record::AsBefore => KEEPS_RECORD,
            Record::None => 0,
            Record::Some(_) => HAS_RECORD,
        };
        put(&self.key.hash.to_be_bytes()[16 - HASH_BYTES..]);
        put(&[flags + u8::from(has_item) * HAS_ITEM + u8::from(self.is_disputed) * IS_DISPUTED]);
        if has_item {
            put(&self.key.item.to_be_bytes());
        }
        put(&[length(self.head)]);
        put(self.head);
        if let Record::Some(record) = self.record {
            put(&[length(record)]);
            put(record);
        }
    }

    /// Takes the first row off bytes that [`Self::encode`] made.
    #[inline]
    pub(crate) fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        // To end quietly at a row that does not parse would make the rest seem absent.
        (!bytes.is_empty())
            .then(|| Self::parse(bytes).expect("rows are checked as they are opened"))
    }

    /// Whether these are whole rows, and each passes.
    pub(crate) fn are_all(mut bytes: &'a [u8], mut passes: impl FnMut(Self) -> bool) -> bool {
        let next = || (!bytes.is_empty()).then(|| Self::parse(&mut bytes));
        std::iter::from_fn(next).all(|row| row.is_some_and(&mut passes))
    }

    #[inline]
    fn parse(bytes: &mut &'a [u8]) -> Option<Self> {
        let counted = |bytes: &mut &'a [u8]| {
            let length = usize::from(*bytes.split_off_first()?);
            bytes.split_off(..length)
        };
        let mut key = Key::of(AccountHash(bytes.split_off(..HASH_BYTES)?.try_into().ok()?));
        let flags = *bytes.split_off_first()?;
        if flags & HAS_ITEM != 0 {
            key.item = u64::from_be_bytes(bytes.split_off(..8)?.try_into().ok()?);
        }
        Some(Self {
            key,
            head: counted(bytes)?,
            record: match flags & (HAS_RECORD | KEEPS_RECORD) {
                HAS_RECORD => Record::Some(counted(bytes)?),
                KEEPS_RECORD => Record::AsBefore,
                _ => Record::None,
            },
            is_disputed: flags & IS_DISPUTED != 0,
        })
    }
}

/// A row that outlives its page.
#[derive(Clone, PartialEq, Eq)]
pub struct RowBuf(Zeroizing<Vec<u8>>);

impl RowBuf {
    pub fn row(&self) -> Row<'_> {
        Row::take(&mut &self.0[..]).expect("it was made from a row")
    }
}

impl From<Row<'_>> for RowBuf {
    fn from(row: Row) -> Self {
        let mut bytes = Zeroizing::new(Vec::with_capacity(row.bytes()));
        row.encode(|part| bytes.extend_from_slice(part));
        Self(bytes)
    }
}
