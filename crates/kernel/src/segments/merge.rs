//! Compaction: newer rows over older ones, into a new segment.
//!
//! Every box makes every merge, so one that could halt would halt them all. A page that cannot be read leaves a *hole*,
//! and two rows that contradict each other are both kept.

use std::io;

use super::page::{Rows, Span};
use super::row::{Key, Row, RowBuf};
use super::{Scan, Segment, Writer};
use crate::base::hardware::Disk;

/// What a merge must know of accounts' heads.
pub trait Heads {
    /// Whether the rule can lead from one to the other.
    fn can_follow(&self, older: &[u8], newer: &[u8]) -> bool;
    /// Such an account needs none of its further rows.
    fn is_closed(&self, head: &[u8]) -> bool;
}

pub struct Merged {
    /// If it has holes, keep the inputs: they may hold the last copy of a page.
    pub segment: Segment,
    /// How many of its accounts are disputed.
    pub disputed: u64,
}

/// The newest input comes first. Only a failed write is an error.
pub fn merge(
    disk: &mut impl Disk,
    mut inputs: Vec<Scan>,
    heads: &impl Heads,
    out: Writer,
) -> io::Result<Merged> {
    let partition = out.name().partition;
    assert!(inputs.iter().all(|it| it.partition == partition));
    let mut spans = Vec::from_iter(inputs.iter_mut().filter_map(|input| input.next(disk)));
    let mut merge = Merge {
        out,
        heads,
        displaced: None,
        closed: None,
        disputed: 0,
    };
    let mut left = partition.keys();
    while !left.is_empty() {
        let end = spans.iter().map(|span| span.keys.end).min();
        let end = end.expect("a merge has an input");
        // Beneath a hole, no row is known to be the latest.
        let hole = spans.iter().position(|span| span.lacks.is_some());
        let lacks = hole.and_then(|input| spans[input].lacks);
        merge.out.lack_from(disk, left.start, lacks)?;

        let mut rows = Vec::from_iter(spans.iter().map(Span::rows));
        let (known, hidden) = rows.split_at_mut(hole.map_or(spans.len(), |input| input + 1));
        merge.rows_before(disk, end, known)?;
        for rows in hidden {
            while rows.first.is_some_and(|row| row.key < end) {
                rows.next();
            }
        }

        let unread = Vec::from_iter(rows.iter().map(|rows| rows.unread));
        for ((span, input), unread) in spans.iter_mut().zip(&mut inputs).zip(unread) {
            span.keep_last(unread);
            if span.keys.end == end && end < left.end {
                assert_eq!(unread, 0, "every row of an input is merged");
                *span = input.next(disk).expect("a scan covers its partition");
                assert_eq!(span.keys.start, end, "a scan leaves no gap");
            }
        }
        left.start = end;
    }
    Ok(Merged {
        segment: merge.out.finish(disk)?,
        disputed: merge.disputed,
    })
}

struct Merge<'a, H> {
    out: Writer,
    heads: &'a H,
    /// The older row of the last dispute, until its key's turn comes.
    displaced: Option<RowBuf>,
    /// The hash of the last account that was closed.
    closed: Option<u128>,
    disputed: u64,
}

impl<H: Heads> Merge<'_, H> {
    fn rows_before(
        &mut self,
        disk: &mut impl Disk,
        end: Key,
        inputs: &mut [Rows],
    ) -> io::Result<()> {
        loop {
            let keys = inputs.iter().filter_map(|rows| Some(rows.first?.key));
            let key = keys.fold(end, Key::min);
            // If an input has a displaced row already, that older one stays.
            self.displaced
                .take_if(|it| it.row().key == key && key < end);
            if let Some(displaced) = self.displaced.take_if(|it| it.row().key < key) {
                self.out.push(disk, &displaced.row())?;
            }
            if key == end {
                return Ok(());
            }
            let have_it = inputs.iter_mut().rev();
            let have_it = have_it.filter(|rows| rows.first.is_some_and(|row| row.key == key));
            let oldest_first = have_it.filter_map(Iterator::next);
            let row = oldest_first.reduce(|older, newer| self.overlay(older, newer));
            self.keep(disk, &row.expect("the key is an input's"))?;
        }
    }

    fn overlay<'a>(&mut self, older: Row<'a>, mut newer: Row<'a>) -> Row<'a> {
        if newer.key.is_an_accounts_own() && !self.heads.can_follow(older.head, newer.head) {
            newer.is_disputed = true;
            let key = older.key.displaced();
            (self.displaced).get_or_insert_with(|| Row { key, ..older }.into());
        }
        newer.over(older)
    }

    fn keep(&mut self, disk: &mut impl Disk, row: &Row) -> io::Result<()> {
        if row.key.is_an_accounts_own() {
            self.disputed += u64::from(row.is_disputed);
            let is_closed = !row.is_disputed && self.heads.is_closed(row.head);
            self.closed = is_closed.then_some(row.key.hash);
        } else if self.closed == Some(row.key.hash) {
            return Ok(());
        }
        self.out.push(disk, row)
    }
}
