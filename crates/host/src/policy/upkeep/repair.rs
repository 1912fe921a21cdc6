//! Fills the gaps in a log's segments: those of a rebuild, of an old disk, and of damage.
//!
//! A gap is wanted until it is filled, whatever peers say. Their denials are for the operator, and for choosing
//! which box takes calls. Whether a record is lost is for the kernel to say.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::transfers::Ended;
use super::{Asking, Source, Transfers};
use crate::kernel::segments::{Name, PAGE, Partition};
use crate::kernel::{Files, Gap, Seat};
use crate::policy::context::Context;
use crate::policy::messages::Want;
use crate::policy::tuning::{ASK_AGAIN_TICKS, PAGES_PER_REST, TRANSFERS};
use crate::policy::words::Notice;

#[derive(Default)]
pub(super) struct Repair {
    errands: BTreeMap<Partition, Errand>,
    /// Since when nothing has come.
    waiting_since: Duration,
    /// The log commits nothing. Only a segment from beyond the ledger may then show the kernel that it can go on.
    pub stands_still: bool,
}

struct Errand {
    gap: Gap,
    /// This partition's damaged segments. Denials hold only while they are the same.
    damaged: Vec<Name>,
    denials: BTreeSet<Seat>,
    asking: Asking,
    /// What this peer, or this disk, has offered. The last is on its way.
    offer: Vec<Name>,
    offered_by: Option<Seat>,
    /// Some of it did not come, for no lack of the peer's.
    was_cut_short: bool,
    rests_until: Duration,
    is_reported: bool,
}

impl Repair {
    pub fn gaps(&self) -> u64 {
        self.errands.len() as u64
    }

    /// How many gaps so many peers have been unable to fill.
    pub fn denied_by(&self, peers: usize) -> u64 {
        let errands = self.errands.values();
        errands.filter(|it| it.denials.len() >= peers).count() as u64
    }

    /// The seats have changed, so the denials count no more.
    pub fn ask_anew(&mut self) {
        self.errands.values_mut().for_each(|it| it.denials.clear());
    }

    /// Finds the gaps. `spare` are the files on this disk.
    pub fn review(&mut self, cx: &mut Context, files: &Files, spare: &[Name]) {
        let (mut before, mut count) = (std::mem::take(&mut self.errands), 0);
        if before.is_empty() {
            self.waiting_since = cx.now;
        }
        for gap in files.gaps() {
            let mut errand = before
                .remove(&gap.partition)
                .unwrap_or_else(|| Errand::new(gap));
            let segments = files.segments(gap.partition);
            let damaged = segments.iter().filter(|it| it.is_damaged());
            let damaged = Vec::from_iter(damaged.map(|it| it.name()));
            // What has just been fetched may be damaged too, and says nothing of this disk.
            let is_news = |it: &&Name| !errand.damaged.contains(it) && !errand.offer.contains(it);
            let news = damaged.iter().filter(is_news).count();
            if news > 0 && errand.offer.is_empty() {
                errand = Errand::new(gap);
            } else if news > 0 {
                errand.denials.clear();
            }
            if errand.asking.is_new() && errand.offer.is_empty() {
                let fills = spare.iter().filter(|it| files.would_fill(gap, it));
                errand.offer = fills.filter(|it| !damaged.contains(it)).copied().collect();
            }
            (count, errand.gap, errand.damaged) = (count + news, gap, damaged);
            self.errands.insert(gap.partition, errand);
        }
        if count > 0 {
            let log = files.log();
            cx.notice(Notice::DamagedRecords { log, count });
        }
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        files: &Files,
        source: &mut Source,
        transfers: &mut Transfers,
    ) {
        let (now, majority) = (cx.now, cx.charter.majority());
        let awake = self.errands.values_mut().filter(|it| it.rests_until <= now);
        // Gaps that no peer can fill must leave the others their turns.
        let mut awake = Vec::from_iter(awake);
        awake.sort_by_key(|it| it.rests_until);
        for errand in awake.into_iter().take(TRANSFERS) {
            if let Some(name) = errand.offer.last() {
                transfers.start(cx, *name, errand.offered_by);
                continue;
            }
            let Gap { partition, through } = errand.gap;
            let (bits, number) = (partition.bits(), partition.number());
            let want = Want::Segments {
                bits,
                number,
                through,
            };
            if errand.asking.poll(cx, source, want) {
                continue;
            }
            // The next round begins with this disk, where a file may have been put back.
            errand.asking = Asking::default();
            // Each try reads the damaged segments again.
            let pages = errand.damaged.iter().map(|it| it.size).sum::<u64>();
            let rests = 1 + pages * cx.linked.len() as u64 / PAGES_PER_REST;
            errand.rests_until = now + cx.ticks(ASK_AGAIN_TICKS) * rests as u32;
            if errand.denials.len() + 1 >= majority
                && !std::mem::replace(&mut errand.is_reported, true)
            {
                let log = files.log();
                cx.notice(Notice::RecordsUnavailable { log, number });
            }
        }
    }

    pub fn offered(
        &mut self,
        cx: &Context,
        files: &Files,
        source: &Source,
        (from, partition): (Seat, Partition),
        mut names: Vec<Name>,
        is_early: bool,
    ) {
        let gaps = self.gaps();
        let Some(errand) = self.errands.get_mut(&partition) else {
            return;
        };
        // A segment that is ahead of this ledger may do once that has caught up.
        let is_ahead = names.iter().any(|it| it.cut > files.through());
        let leads_on = |it: &Name| self.stands_still && it.cut > files.through();
        names.retain(|it| {
            leads_on(it) || (files.would_fill(errand.gap, it) && !files.has_resealed(it))
        });
        if !errand
            .asking
            .answered(cx, from, names.is_empty() && (is_early || is_ahead))
        {
            return;
        }
        let bytes = names.iter().fold(0, |sum, it| it.size.saturating_add(sum));
        let bytes = bytes.saturating_mul(gaps * PAGE as u64);
        if source.leaves_to_a_neighbour(cx, from, bytes, self.waiting_since) {
            return errand.asking.start_over(cx.now + cx.tuning.tick);
        }
        // A box that has no seat yet may well have nothing.
        let is_seated = cx.charter.all_seats().any(|it| it == from);
        if names.is_empty() && is_seated {
            errand.denials.insert(from);
        }
        (errand.offer, errand.offered_by) = (names, Some(from));
        errand.was_cut_short = is_early || is_ahead || !is_seated;
    }

    /// Call it once the ledger has taken the survey, and the gaps have been reviewed.
    pub fn ended(&mut self, cx: &Context, files: &Files, ended: &Ended, is_sound: bool) {
        if is_sound {
            self.waiting_since = cx.now;
        }
        for errand in self.errands.values_mut() {
            if errand.offer.pop_if(|it| *it == ended.name).is_none() {
                continue;
            }
            errand.was_cut_short |= !is_sound && ended.denied_by != errand.offered_by;
            errand.offer.retain(|it| files.would_fill(errand.gap, it));
            if let Some(peer) = errand.offered_by.take_if(|_| errand.offer.is_empty()) {
                errand
                    .denials
                    .extend((!errand.was_cut_short).then_some(peer));
            }
        }
    }
}

impl Errand {
    fn new(gap: Gap) -> Self {
        Self {
            gap,
            damaged: Vec::new(),
            denials: BTreeSet::new(),
            asking: Asking::default(),
            offer: Vec::new(),
            offered_by: None,
            was_cut_short: false,
            rests_until: Duration::ZERO,
            is_reported: false,
        }
    }
}
