//! Gathers what the five logs have spilt of one home log's accounts, and writes its segments.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::files::open_record;
use super::replay::{Replayed, learn};
use super::spill::{Item, Spill};
use crate::base::LOGS;
use crate::base::hardware::{Disk, Position};
use crate::base::tuning::{MAX_CONVERTED_LANE_ROWS, MAX_KEPT_ROWS};
use crate::governance::keys::{AccountHash, Keys};
use crate::ledger::Unfinished;
use crate::ledger::head::{Fact, Head};
use crate::ledger::history::Tip;
use crate::ledger::lanes::LaneHead;
use crate::ledger::rulings::NoRecord;
use crate::ledger::stamps::Stamp;
use crate::migrate::origin::Origin;
use crate::store::segments::{Key, Partition, Plain, Record, Row, RowBuf};

#[derive(Default)]
pub(crate) struct Sorted {
    /// The named accounts' rows.
    named: Plain,
    /// For each lane, the rows that this home log still needs.
    unfinished: [Vec<LaneHead>; LOGS],
    /// Those that hold a try which another lane holds too. It may be a retry that is yet to be refunded.
    retried: [Vec<LaneHead>; LOGS],
    /// Records that were not in their slots. A later entry may have overwritten one.
    pub missing: u64,
}

/// With no origin, the log has no entries and so no rows.
pub(crate) fn sort(
    disk: &mut impl Disk,
    keys: &Keys,
    (home, origin, named): (usize, Option<&Origin>, [&BTreeSet<AccountHash>; LOGS]),
    spills: [&Spill; LOGS],
    mut progress: impl FnMut(f32),
) -> io::Result<Sorted> {
    let mut sorted = Sorted::default();
    for group in spills[home].groups(home) {
        progress(group.number() as f32 / f32::from(1u16 << group.bits()));
        let (mut items, mut rows) = (Vec::new(), Vec::new());
        for (log, spill) in spills.iter().enumerate() {
            spill.read(disk, (home, group), |account, it| {
                items.push((account, log, it))
            })?;
        }
        items.sort_by_key(|(account, ..)| *account);
        for own in items.chunk_by(|a, b| a.0 == b.0) {
            let first = rows.len();
            rows.extend(sorted.gather(keys, own, named));
            if named[home].contains(&own[0].0) {
                rows[first..]
                    .iter()
                    .for_each(|it| sorted.named.push(&it.row()));
            }
        }
        let Some(origin) = origin else { continue };
        let rows = Vec::from_iter(rows.iter().map(RowBuf::row));
        let mut rest = &rows[..];
        for partition in origin.partitions().filter(|it| group.contains(*it)) {
            let is_in = |row: &Row| Partition::of(row.key, partition.bits()) == partition;
            let own;
            (own, rest) = rest.split_at(rest.partition_point(is_in));
            origin.write_partition(disk, keys, partition, own)?;
        }
    }
    Ok(sorted)
}

impl Sorted {
    /// One account's rows, in order.
    fn gather(
        &mut self,
        keys: &Keys,
        items: &[(AccountHash, usize, Item)],
        named: [&BTreeSet<AccountHash>; LOGS],
    ) -> impl Iterator<Item = RowBuf> + use<> {
        let account = items[0].0;
        let (own, mut head) = (Key::of(account), Head::vacant(account, Stamp::default()));
        let mut lanes: [_; LOGS] = std::array::from_fn(|log| LaneHead::empty(account, log as u8));
        let (mut record, mut later) = (None, Vec::new());
        for (_, log, item) in items {
            match item {
                Item::Home(fact) => learn(&mut head, *fact),
                Item::Record(slot, sealed) => {
                    let opened = head
                        .record
                        .and_then(|it| open_record(keys, (account, it), *slot, sealed));
                    record = Some(opened.unwrap_or_default());
                }
                Item::Row(bytes) => later.extend(Row::take(&mut &bytes[..])),
                Item::Held(id) => lanes[*log].held = Some(*id),
                Item::Fenced(version) => lanes[*log].fence = *version,
            }
        }
        let mut rows: BTreeMap<Key, RowBuf> = BTreeMap::new();
        let mut put = |row: Row| {
            let older = rows.remove(&row.key);
            rows.insert(
                row.key,
                older.map_or(row.into(), |it| row.over(it.row()).into()),
            );
        };
        for fact in &head.learnt {
            if let Fact::Displaced(id) = fact {
                put(Row::new(Key::of_write(account, *id), &[], Record::None));
            }
        }
        if !head.learnt.is_empty() {
            let record = record.as_ref().map_or(Record::None, |it| Record::Some(it));
            put(Row::new(own, &head.to_bytes(), record));
        }
        later.into_iter().for_each(put);
        if let Some(row) = rows.get(&own).map(RowBuf::row) {
            self.missing += u64::from(row.record == Record::MISSING);
            head = Head::from_bytes(account, head.now, row.head).expect("it was just encoded");
        }
        for (log, lane) in lanes.iter().enumerate() {
            let (unfinished, retried) = (&mut self.unfinished[log], &mut self.retried[log]);
            let holders = lanes
                .iter()
                .filter(|it| it.held.is_some() && it.held == lane.held);
            if needs(&head, lane) && unfinished.len() <= MAX_CONVERTED_LANE_ROWS {
                unfinished.push(*lane);
            } else if holders.count() > 1
                && named[log].contains(&account)
                && retried.len() < MAX_KEPT_ROWS
            {
                retried.push(*lane);
            }
        }
        rows.retain(|key, _| *key == own || !head.is_closed);
        rows.into_values()
    }
}

/// Otherwise the lane may forget the row: see `calls/requests/forgetting.rs`. Every lane that these tallies name is shut.
fn needs(head: &Head, lane: &LaneHead) -> bool {
    match head.in_force() {
        Err(NoRecord::Locked) => false,
        Err(NoRecord::Unsettled(_)) if lane.fence > 0 => true,
        _ => head.lacks_cause_of(lane.fence) || lane.held.is_some_and(|id| !head.tallies.has(id)),
    }
}

impl Replayed {
    /// Writes the block that makes the segments a ledger. It goes on from `tip`'s first entry, so that a box which has
    /// converted at any later one can learn from it.
    ///
    /// It writes nothing, and says so, if the other logs on this disk are too far behind this one to tell what it may forget.
    pub fn write_block(
        &mut self,
        disk: &mut impl Disk,
        keys: &Keys,
        (origin, after, tip): (&Origin, Position, Tip),
        sorted: [&Sorted; LOGS],
    ) -> io::Result<bool> {
        let (log, ledger) = (self.ledger.log(), &mut self.ledger);
        let unfinished = sorted.iter().flat_map(|home| &home.unfinished[log]);
        if unfinished.clone().count() > MAX_CONVERTED_LANE_ROWS {
            return Ok(false);
        }
        let retried = sorted.iter().flat_map(|home| &home.retried[log]);
        unfinished
            .chain(retried)
            .for_each(|row| ledger.put_lane_head(*row));
        ledger.standing.unfinished = Unfinished::Takeover;
        ledger.store.changes.extend(sorted[log].named.text());
        origin
            .write_block_after(disk, keys, ledger, (after, tip))
            .map(|_| true)
    }
}
