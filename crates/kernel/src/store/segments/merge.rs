//! Compaction: newer rows over older ones.
//!
//! Every box makes every merge, so one that could halt would halt them all. Two rows that contradict each other are
//! both kept.

use std::io;

use super::page::{Rows, Span};
use super::row::{Key, Record, Row, RowBuf};
use super::{Partition, Scan, Unreadable};
use crate::base::hardware::Disk;

/// What a merge must know of accounts' heads.
pub(crate) trait Heads {
    /// Whether the rule can lead from one to the other.
    fn can_follow(&self, older: &[u8], newer: &[u8]) -> bool;
    /// Such an account needs none of its further rows.
    fn is_closed(&self, head: &[u8]) -> bool;
    /// Whether both name the same version of the record.
    fn share_a_record(&self, older: &[u8], newer: &[u8]) -> bool;

    /// Whether the account may have had another record than the one that this head names.
    fn has_a_past(&self, _head: &[u8]) -> bool {
        true
    }

    /// Whether two records guard the same backup key, as those before and after a change of password do.
    fn share_a_key(&self, older: Record, newer: Record) -> bool {
        older == newer
    }

    /// Whether older rows of its key may hold a record that is of no more use.
    fn ends_a_record(&self, row: &Row) -> bool {
        match row.record {
            Record::AsBefore | Record::MISSING => false,
            Record::None => row.key.is_an_accounts_own(),
            Record::Some(_) => self.has_a_past(row.head),
        }
    }

    /// A record that was missing on the box that wrote the newer row must not replace a good copy.
    fn mend<'a>(&self, older: Row, mut newer: Row<'a>) -> Row<'a> {
        if newer.record == Record::MISSING && self.share_a_record(older.head, newer.head) {
            newer.record = Record::AsBefore;
        }
        newer
    }
}

#[derive(Debug)]
pub(crate) enum Unmerged {
    /// An input now says that it is damaged.
    Damaged,
    Unwritten(io::Error),
}

impl From<Unreadable> for Unmerged {
    fn from(_: Unreadable) -> Self {
        Self::Damaged
    }
}

impl From<io::Error> for Unmerged {
    fn from(error: io::Error) -> Self {
        Self::Unwritten(error)
    }
}

/// Gives `out` the partition's rows in order. The newest input comes first.
pub(crate) fn merge<D: Disk>(
    disk: &mut D,
    partition: Partition,
    mut inputs: Vec<Scan>,
    heads: &impl Heads,
    mut out: impl FnMut(&mut D, &Row) -> io::Result<()>,
) -> Result<(), Unmerged> {
    let spans = inputs.iter_mut().map(|input| input.next(disk));
    let mut spans: Vec<Span> = spans.collect::<Result<_, _>>()?;
    let mut merge = Merge {
        heads,
        displaced: None,
        closed: None,
    };
    let last = partition.keys().end;
    loop {
        if !Scan::make_up_for_holes(&inputs) {
            return Err(Unmerged::Damaged);
        }
        let end = spans.iter().map(|span| span.keys.end).fold(last, Key::min);
        let mut rows = Vec::from_iter(spans.iter().map(Span::rows));
        merge.rows_before(end, &mut rows, &mut |row| out(disk, row))?;
        if end == last {
            return Ok(());
        }
        let unread = Vec::from_iter(rows.iter().map(|rows| rows.unread));
        for ((span, input), unread) in spans.iter_mut().zip(&mut inputs).zip(unread) {
            span.keep_last(unread);
            if span.keys.end == end {
                assert_eq!(unread, 0, "every row of an input is merged");
                *span = input.next(disk)?;
            }
        }
    }
}

struct Merge<'a, H> {
    heads: &'a H,
    /// The older row of the last dispute, until its key's turn comes.
    displaced: Option<RowBuf>,
    /// The hash of the last account that was closed.
    closed: Option<u128>,
}

impl<H: Heads> Merge<'_, H> {
    fn rows_before(
        &mut self,
        end: Key,
        inputs: &mut [Rows],
        out: &mut impl FnMut(&Row) -> io::Result<()>,
    ) -> io::Result<()> {
        loop {
            let keys = inputs.iter().filter_map(|rows| Some(rows.first?.key));
            let key = keys.fold(end, Key::min);
            // If an input has a displaced row already, that older one stays.
            self.displaced
                .take_if(|it| it.row().key == key && key < end);
            if let Some(displaced) = self.displaced.take_if(|it| it.row().key < key) {
                out(&displaced.row())?;
            }
            if key == end {
                return Ok(());
            }
            let have_it = inputs.iter_mut().rev();
            let have_it = have_it.filter(|rows| rows.first.is_some_and(|row| row.key == key));
            let oldest_first = have_it.filter_map(Iterator::next);
            let row = oldest_first.reduce(|older, newer| self.overlay(older, newer));
            let row = row.expect("the key is an input's");
            if self.keeps(&row) {
                out(&row)?;
            }
        }
    }

    fn overlay<'a>(&mut self, older: Row<'a>, mut newer: Row<'a>) -> Row<'a> {
        if newer.key.is_an_accounts_own() && !self.heads.can_follow(older.head, newer.head) {
            newer.is_disputed = true;
            let key = older.key.displaced();
            (self.displaced).get_or_insert_with(|| Row { key, ..older }.into());
        }
        self.heads.mend(older, newer).over(older)
    }

    fn keeps(&mut self, row: &Row) -> bool {
        if !row.key.is_an_accounts_own() {
            return self.closed != Some(row.key.hash);
        }
        let is_closed = !row.is_disputed && self.heads.is_closed(row.head);
        self.closed = is_closed.then_some(row.key.hash);
        true
    }
}
