//! A head as rows, commands and tickets hold it. With three wrong tries, no tag and no change it takes 27 bytes, and
//! fits a ticket. It must never pass 255.
//!
//! | bytes | |
//! |---|---|
//! | 1 | how many tallies, and flags |
//! | 8 for each tally | its try's id |
//! | half a byte for each | the lane that reported it, and whether it has a tag |
//! | 6 for each with a tag | that tag |
//! | about 6 for each after the fifth | the lane that it names, and its stamp |
//! | about 16, after any change | the [`Past`], and the record's version |
//! | 5 once it has arrived from another fleet, and 17 or more while it is parked or leaves | its `Transit` |
//! | 1 until a write is settled, from format 6 on | what the feed has yet to tell |
//! | about 4, once it has left or is locked, on TPMs | the index at which it was dated |

use hushvault_protocol::{EnrollmentId, GUESSES};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tinyvec::TinyVec;

use super::{AccountHash, Head, Past, Stamp, Tag, Tallied, TryId};
use crate::ledger::rule::PARDONS;
use crate::store::segments::{Heads, Record};

const TALLIES: u8 = 0x0f;
const HAS_RECORD: u8 = 0x10;
const HAS_PAST: u8 = 0x20;
const IS_CLOSED: u8 = 0x40;
const IN_TRANSIT: u8 = 0x80;
const LANE: u8 = 0x07;
const HAS_TAG: u8 = 0x08;

type Bytes = TinyVec<[u8; 128]>;

impl Head {
    pub fn to_bytes(&self) -> Bytes {
        let (tallies, mut bytes) = (&self.tallies.0, Bytes::new());
        bytes.push(
            tallies.len() as u8
                + u8::from(self.record.is_some()) * HAS_RECORD
                + u8::from(self.past.is_some()) * HAS_PAST
                + u8::from(self.is_closed) * IS_CLOSED
                + u8::from(self.transit.is_some()) * IN_TRANSIT,
        );
        (tallies.iter()).for_each(|it| bytes.extend_from_slice(&it.id.0));
        let tags = &self.tallies.1;
        let nibbles = |(pair, tags): (&[Tallied], &[Option<Tag>])| {
            let nibble = |at: usize| pair[at].lane + u8::from(tags[at].is_some()) * HAS_TAG;
            (0..pair.len()).rfold(0, |byte, at| byte << 4 | nibble(at))
        };
        bytes.extend(tallies.chunks(2).zip(tags.chunks(2)).map(nibbles));
        (tags.iter().flatten()).for_each(|it| bytes.extend_from_slice(&it.0));
        for late in tallies.iter().skip(PARDONS) {
            put(&mut bytes, &late.shuts);
        }
        self.transit.iter().for_each(|it| put(&mut bytes, it));
        if let Some(past) = &self.past {
            put(&mut bytes, &(past, self.record.unwrap_or_default()));
            // A lockout leaves a write unsettled for good, and a date must not be read as this byte.
            let precedes_a_date = past.unsettled.is_some() && self.dated.is_some();
            bytes.extend((!self.untold.is_empty() || precedes_a_date).then_some(self.untold.0));
        }
        self.dated.iter().for_each(|it| put(&mut bytes, it));
        bytes
    }

    /// No bytes at all are a name that has never been used.
    pub(in crate::ledger) fn from_bytes(
        account: AccountHash,
        now: Stamp,
        mut bytes: &[u8],
    ) -> Option<Self> {
        let mut head = Self::vacant(account, now);
        let flags = bytes.split_off_first().map_or(0, |flags| *flags);
        let count = usize::from(Some(flags & TALLIES).filter(|count| *count <= GUESSES)?);
        let ids = bytes.split_off(..8 * count)?.as_chunks().0;
        let lanes = bytes.split_off(..count.div_ceil(2))?;
        let nibble = |at: usize| lanes[at / 2] >> (at % 2 * 4);
        for at in (0..count).filter(|at| nibble(*at) & HAS_TAG != 0) {
            head.tallies.1[at] = Some(take(&mut bytes)?);
        }
        for (at, id) in ids.iter().enumerate() {
            head.tallies.0.push(Tallied {
                id: TryId(*id),
                lane: nibble(at) & LANE,
                shuts: if at < PARDONS {
                    None
                } else {
                    take(&mut bytes)?
                },
            });
        }
        if flags & IN_TRANSIT != 0 {
            head.transit = Some(take(&mut bytes)?);
        }
        let mut version = 1;
        if flags & HAS_PAST != 0 {
            head.past = Some(take::<Past>(&mut bytes)?);
            version = take(&mut bytes)?;
            if head.past.iter().any(|it| it.unsettled.is_some()) {
                head.untold.0 = bytes.split_off_first().map_or(0, |it| *it);
            }
        }
        if !bytes.is_empty() && flags & (HAS_RECORD | IS_CLOSED) == 0 {
            head.dated = Some(take(&mut bytes).filter(|index| *index > 0)?);
        }
        head.record = (flags & HAS_RECORD != 0).then_some(version);
        head.is_closed = flags & IS_CLOSED != 0;
        bytes.is_empty().then_some(head)
    }
}

fn put(bytes: &mut Bytes, value: &impl Serialize) {
    let mut room = [0; u8::MAX as usize];
    bytes.extend_from_slice(postcard::to_slice(value, &mut room).expect("a whole head would fit"));
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// Every box believes a carried head, so one box's mistake would reach them all. Each merge looks for such a mistake.
pub(crate) struct HeadRules;

impl Heads for HeadRules {
    fn can_follow(&self, older: &[u8], newer: &[u8]) -> bool {
        let (Some(older), Some(newer)) = (parse(older), parse(newer)) else {
            return false;
        };
        let count = older.tallies.0.len();
        let keeps_the_tags = newer.tallies.1[..count] == older.tallies.1[..count];
        newer.is_closed
            || !older.is_closed
                && (keeps_the_tags || newer.guesses_left() == 0)
                && newer.tallies.0.starts_with(&older.tallies.0)
                && newer.latest_version() >= older.latest_version()
    }

    fn is_closed(&self, head: &[u8]) -> bool {
        head == [IS_CLOSED]
    }

    fn has_a_past(&self, head: &[u8]) -> bool {
        head.first().is_some_and(|flags| flags & HAS_PAST != 0)
    }

    /// A record begins with its enrollment's id.
    fn share_a_key(&self, older: Record, newer: Record) -> bool {
        let id = |record| match record {
            Record::Some(bytes) => bytes.first_chunk().copied().map(EnrollmentId),
            _ => None,
        };
        id(older) == id(newer)
    }

    fn share_a_record(&self, older: &[u8], newer: &[u8]) -> bool {
        let version = |bytes| parse(bytes)?.record;
        version(older).is_some_and(|it| Some(it) == version(newer))
    }
}

fn parse(bytes: &[u8]) -> Option<Head> {
    Head::from_bytes(AccountHash::unused(0), Stamp::default(), bytes)
}
