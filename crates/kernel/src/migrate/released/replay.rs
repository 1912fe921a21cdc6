//! Goes through one log's facts, twice: once to see how far they reach, and once to learn them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use hashbrown::HashTable;
use hushvault_protocol::Version;

use super::files::{CLOSED, OldFact, OldTip, blocks, record_file};
use super::spill::{Item, Spill};
use crate::base::hardware::{Disk, Position};
use crate::governance::amendment::CharterCommand;
use crate::governance::budget::Budget;
use crate::governance::keys::{AccountHash, Keys};
use crate::ledger::Ledger;
use crate::ledger::head::{Fact, Head};
use crate::ledger::history::Tip;
use crate::ledger::lanes::{LaneChange, LaneHead};
use crate::ledger::record::Sealed;
use crate::ledger::stamps::Stamp;
use crate::ledger::takeover::FINISHED;
use crate::ledger::tallies::Tallied;
use crate::ledger::versions::Past;
use crate::store::Sizes;
use crate::store::segments::Row;

/// A box that has stopped so many blocks before another can still catch up by that one's chain. At peak that is a minute.
const RECENT_BLOCKS: usize = 64;
const SLOTS_IN_A_READ: usize = 1 << 14;

pub(crate) struct Outline {
    pub through: Position,
    pub enrollments: u64,
    /// The ledger keeps these accounts in memory. They include all that have changed after `since`, or within a window.
    pub named: BTreeSet<AccountHash>,
    pub since: Position,
    /// The first and the last entry of each era, in order. An era that an inexact reopening ended has only its last,
    /// since what comes before that may not be what the era committed.
    landmarks: Vec<Position>,
    blocks: usize,
}

impl Outline {
    pub fn of(disk: &impl Disk, keys: &Keys, log: usize, tip: Option<&OldTip>) -> Self {
        let window = Sizes::of(&keys.founding().charter).window;
        let (mut through, mut since) = (Position::GENESIS, Position::GENESIS);
        let (mut recent, mut enrollments, mut count) = (VecDeque::new(), 0, 0);
        let mut landmarks = Vec::new();
        for block in blocks(disk, keys, log, tip) {
            (block.facts.iter()).for_each(|it| note_landmarks(&mut landmarks, it));
            let is_new =
                |it: &&OldFact| matches!(it, OldFact::Enrolled(_) | OldFact::Placeholder(_));
            enrollments += block.facts.iter().filter(is_new).count() as u64;
            (through, count) = (block.through, count + 1);
            recent.push_back(block);
            while recent.len() > RECENT_BLOCKS
                && let Some(old) =
                    recent.pop_front_if(|it| it.through.index + window < through.index)
            {
                since = old.through;
            }
        }
        let facts = recent.iter().flat_map(|block| &block.facts);
        Self {
            through,
            enrollments,
            named: facts.filter_map(OldFact::account).collect(),
            since,
            landmarks,
            blocks: count,
        }
    }

    /// For an entry of this log, no later than `through`.
    pub fn history_through(&self, last: Position) -> Tip {
        let mut tip = Tip::genesis();
        let earlier = self.landmarks.iter().filter(|it| **it < last);
        earlier.chain([&last]).for_each(|it| tip.skip_to(*it));
        tip
    }
}

fn note_landmarks(landmarks: &mut Vec<Position>, fact: &OldFact) {
    match (fact, &mut landmarks[..]) {
        (OldFact::Opened([first, before]), _) => landmarks.extend([before, first]),
        (OldFact::Enacted(it), [.., first, last, _])
            if matches!(it.1, CharterCommand::ReopenedInexactly(_)) =>
        {
            *first = *last
        }
        _ => {}
    }
}

/// A ledger with no segments, which knows all about the named accounts and nothing of the others.
pub(crate) struct Replayed {
    pub ledger: Ledger,
    pub spill: Spill,
    /// Each try that the lane had charged, or that a translated command has named since.
    pub(super) tries: BTreeSet<(AccountHash, [u8; 8])>,
}

/// Every box filled and freed its slots in the same order.
#[derive(Default)]
struct Slots {
    /// Each with the number of its record's term, unless it has no record.
    rows: Vec<(AccountHash, Option<u32>)>,
    free: Vec<u32>,
    index: HashTable<u32>,
    /// After the one in which every log begins.
    terms: Vec<u64>,
    /// Of the accounts that have been changed or erased.
    versions: BTreeMap<AccountHash, Version>,
}

impl Replayed {
    pub fn of(
        disk: &impl Disk,
        scratch: &mut impl Disk,
        keys: &Keys,
        (log, tip, outline): (usize, Option<&OldTip>, &Outline),
        spill: Spill,
        mut progress: impl FnMut(f32),
    ) -> io::Result<Self> {
        let (ledger, tries, mut slots) =
            (Ledger::new(keys, log), BTreeSet::new(), Slots::default());
        let mut replayed = Self {
            ledger,
            spill,
            tries,
        };
        for (block, number) in blocks(disk, keys, log, tip).zip(0..outline.blocks) {
            progress(number as f32 / outline.blocks as f32 / 2.0);
            (replayed.ledger.tip, replayed.ledger.standing.horizon) =
                (Tip::at(block.through), block.horizon);
            for fact in block.facts {
                replayed.learn(scratch, &mut slots, &outline.named, fact)?;
            }
        }
        if replayed.ledger.tip.through != outline.through {
            return Err(io::Error::other(
                "a ledger file has changed while it was read",
            ));
        }
        slots.spill_records(disk, scratch, log, &mut replayed.spill, progress)?;
        replayed.ledger.store.changes = Default::default();
        Ok(replayed)
    }

    fn learn(
        &mut self,
        disk: &mut impl Disk,
        slots: &mut Slots,
        named: &BTreeSet<AccountHash>,
        old: OldFact,
    ) -> io::Result<()> {
        let Some(account) = old.account() else {
            self.learn_of_the_log(slots, old);
            return Ok(());
        };
        let (is_home, is_named) = (
            account.home() == self.ledger.log(),
            named.contains(&account),
        );
        if let Some(item) = self.learn_as_lane(account, is_named, &old) {
            self.spill.push(disk, account, &item)?;
        }
        if let Some(fact) = at_home(&old).filter(|_| is_home) {
            let versions = slots.learn(account, fact, !matches!(old, OldFact::Placeholder(_)));
            self.ledger.standing.totals.count(fact, versions);
            self.ledger.standing.totals.records = slots.index.len() as u64;
            if is_named {
                let mut head = self.head(account);
                learn(&mut head, fact);
                self.ledger.put_head(&mut head, None);
            }
            self.spill.push(disk, account, &Item::Home(fact))?;
        }
        Ok(())
    }

    fn learn_of_the_log(&mut self, slots: &mut Slots, fact: OldFact) {
        let Self { ledger, .. } = self;
        let totals = &mut ledger.standing.totals;
        match fact {
            OldFact::Enacted(enacted) => {
                ledger.follow(*enacted);
            }
            OldFact::Refilled(guesses, refunds) => {
                (totals.refills, totals.refilled) = (totals.refills + 1, totals.refilled + guesses);
                totals.refunds_left = Some(refunds);
                totals.spend(Budget::Allowance, -guesses.cast_signed());
            }
            OldFact::Dated(date) => {
                ledger.standing.dates.retain(|it| it.issuer != date.issuer);
                ledger.standing.dates.push(date);
            }
            OldFact::WrittenElsewhere(writes) => totals.extra_writes_elsewhere += u64::from(writes),
            OldFact::WritingIn(term) => slots.terms.push(term),
            _ => {}
        }
    }

    fn learn_as_lane(
        &mut self,
        account: AccountHash,
        is_named: bool,
        fact: &OldFact,
    ) -> Option<Item> {
        let (mut row, totals) = (
            self.ledger.lane_head(account),
            &mut self.ledger.standing.totals,
        );
        let (item, charge) = match *fact {
            OldFact::Held(_, id) => {
                totals.spend(Budget::Allowance, 1);
                row.held = Some(id);
                (Some(Item::Held(id)), Some((id, true)))
            }
            OldFact::Refunded(_, id) => {
                totals.refund();
                (None, Some((id, false)))
            }
            OldFact::Fenced(_, version) => {
                row.fence = version;
                (Some(Item::Fenced(version)), None)
            }
            _ => return None,
        };
        if is_named {
            let (lanes, changed) = (&mut self.ledger.lanes, FINISHED);
            lanes.learn(&LaneChange::Row(LaneHead { changed, ..row }));
            if let Some((id, stands)) = charge {
                lanes.learn(&LaneChange::first_charge(account, id, stands));
                self.tries.insert((account, id.0));
            }
        }
        item
    }

    pub(super) fn head(&self, account: AccountHash) -> Head {
        let head = self.ledger.recent_head(account);
        head.unwrap_or_else(|| Head::vacant(account, Stamp::default()))
    }

    /// Call once the journal's committed entries have been applied.
    pub fn spill_changes(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        let changes = std::mem::take(&mut self.ledger.store.changes);
        let mut rest = changes.text();
        while let (before, Some(row)) = (rest, Row::take(&mut rest)) {
            let bytes = before[..before.len() - rest.len()].to_vec();
            self.spill
                .push(disk, row.key.account(), &Item::Row(bytes))?;
        }
        for change in Vec::from_iter(self.ledger.lanes.take_changes()) {
            if let LaneChange::Row(row) = change {
                let mut items = row
                    .held
                    .map(Item::Held)
                    .into_iter()
                    .chain([Item::Fenced(row.fence)]);
                items.try_for_each(|item| self.spill.push(disk, row.account, &item))?;
                // Its home log will say if it is not.
                let changed = FINISHED;
                (self.ledger.lanes).learn(&LaneChange::Row(LaneHead { changed, ..row }));
            }
        }
        Ok(())
    }
}

fn at_home(fact: &OldFact) -> Option<Fact> {
    Some(match *fact {
        OldFact::Enrolled(_) | OldFact::Placeholder(_) => Fact::Enrolled,
        OldFact::Wrong(_, wrong) => Fact::Wrong(Tallied {
            id: wrong.id,
            lane: wrong.lane,
            shuts: None,
        }),
        OldFact::Changed(_, by) => Fact::Changed { by },
        OldFact::Erased(_, by, enrollment) => Fact::Erased { by, enrollment },
        OldFact::Fenced(_, CLOSED) => Fact::Closed,
        OldFact::Settled(_) => Fact::Settled,
        OldFact::Deleted(_) => Fact::Deleted,
        OldFact::Locked(_) => Fact::Locked,
        OldFact::Charged(_, tries) => Fact::Charged(tries),
        OldFact::Skipped(_, version) => Fact::Skipped(version),
        _ => return None,
    })
}

/// A tally after the fifth named the lane that reported it, and that lane was shut by holding the try for good.
pub(super) fn learn(head: &mut Head, mut fact: Fact) {
    if let Fact::Wrong(tally) = &mut fact {
        let named = head.next_to_shut([tally.lane; _]);
        tally.shuts = named.map(|lane| (lane, Stamp::default()));
    }
    head.learn(fact);
}

impl Slots {
    /// Returns how many versions the account had before.
    fn learn(&mut self, account: AccountHash, fact: Fact, has_record: bool) -> Version {
        let Self {
            rows, free, index, ..
        } = self;
        let term = has_record.then_some(self.terms.len() as u32);
        let theirs = |slot: &u32| rows[*slot as usize].0 == account;
        match (fact, index.find_entry(account.spread(), theirs)) {
            (Fact::Enrolled, Err(absent)) => {
                let slot = free.pop().unwrap_or(rows.len() as u32);
                rows.resize(rows.len().max(slot as usize + 1), (account, None));
                rows[slot as usize] = (account, term);
                let hash = |slot: &u32| rows[*slot as usize].0.spread();
                absent
                    .into_table()
                    .insert_unique(account.spread(), slot, hash);
            }
            (Fact::Changed { .. }, Ok(slot)) => rows[*slot.get() as usize].1 = term,
            (Fact::Erased { .. } | Fact::Locked | Fact::Deleted, Ok(entry)) => {
                let (slot, _) = entry.remove();
                rows[slot as usize].1 = None;
                free.push(slot);
            }
            _ => {}
        }
        let before = self.versions.get(&account).copied();
        let version = match fact {
            Fact::Enrolled => before.map(|it| it + 1),
            Fact::Changed { .. } | Fact::Erased { .. } => {
                Some(before.unwrap_or(Past::NONE.version) + 1)
            }
            Fact::Skipped(version) => Some(version),
            _ => None,
        };
        self.versions.extend(version.map(|it| (account, it)));
        before.unwrap_or(0)
    }

    fn spill_records(
        self,
        disk: &impl Disk,
        scratch: &mut impl Disk,
        log: usize,
        spill: &mut Spill,
        mut progress: impl FnMut(f32),
    ) -> io::Result<()> {
        const LEN: usize = size_of::<Sealed>();
        let file = record_file(log);
        let read = |slot: usize, count| disk.read(&file, (slot * LEN) as u64, count * LEN).ok();
        for (rows, first) in self
            .rows
            .chunks(SLOTS_IN_A_READ)
            .zip((0..).step_by(SLOTS_IN_A_READ))
        {
            progress(0.5 + first as f32 / self.rows.len() as f32 / 2.0);
            let together = read(first, rows.len());
            for (at, &(account, term)) in rows.iter().enumerate() {
                let Some(term) = term else { continue };
                let term = (term as usize).checked_sub(1);
                let term = term.map_or(Position::GENESIS.term, |it| self.terms[it]);
                // A bad sector must not take its neighbours' records with it.
                let bytes = match &together {
                    Some(all) => all.get(at * LEN..).and_then(<[u8]>::first_chunk).copied(),
                    None => read(first + at, 1).and_then(|it| it.try_into().ok()),
                };
                let sealed = Box::new(Sealed(bytes.unwrap_or([0; LEN])));
                let record = Item::Record(((first + at) as u32, term), sealed);
                spill.push(scratch, account, &record)?;
            }
        }
        Ok(())
    }
}
