//! How much of a log's chain is kept for peers that are away. See `journal/an-absence-costs-what-was-missed.md`.
//!
//! A peer that finds the blocks after its own goes on from them. Otherwise it must fetch every segment that has changed.
//! The blocks stay in the chain, so purges reach them, and the kernel lets none outlast a sweep.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::kernel::segments::Name;
use crate::kernel::{Files, LOGS, Seat, Situation};
use crate::policy::context::Context;
use crate::policy::tuning::{ACCOUNT_BYTES, BLOCKS_FREED_AT_ONCE, KEPT_CHAIN_BYTES, RETURN_TICKS};

#[derive(Default)]
pub(super) struct Absences {
    needs: BTreeMap<Seat, Need>,
    /// A peer that was here at the last look has everything through this index.
    last_look: Option<u64>,
}

#[derive(Clone, Copy)]
struct Need {
    after: u64,
    /// Where the log stood when the peer was last here. It may have caught up before it left again.
    left_at: u64,
    /// When it was last away, or asked for blocks.
    at: Duration,
}

impl Need {
    fn after(after: u64, at: Duration) -> Self {
        let left_at = after;
        Self { after, left_at, at }
    }
}

impl Absences {
    pub fn asked(&mut self, cx: &Situation, peer: Seat, after: u64) {
        self.needs.insert(peer, Need::after(after, cx.now));
    }

    /// The blocks after this index are to stay.
    pub fn wanted_after(&mut self, cx: &Context, files: &Files) -> u64 {
        let chain = Vec::from_iter(files.blocks());
        let limit = limit(cx, files.size());
        self.look(cx, &chain, files.keeps_chain_after(), limit)
    }

    fn look(&mut self, cx: &Context, chain: &[Name], needed_here: u64, limit: u64) -> u64 {
        // The first look comes before any link is up.
        let Some(left_at) = self.last_look.replace(needed_here) else {
            return 0;
        };
        let mut bytes = 0;
        let within_the_limit = chain.iter().rev().take_while(|it| {
            bytes += it.size;
            bytes <= limit
        });
        let chain = &chain[chain.len() - within_the_limit.count()..];
        let from = chain.first().map_or(u64::MAX, |it| it.after.index);

        let need_of = |peer: Seat| {
            let known = self.needs.get(&peer).copied();
            if cx.linked.contains(&peer) && cx.shared.links.answers(peer) {
                let need = known.filter(|it| from <= it.after && cx.within(RETURN_TICKS, it.at))?;
                Some(Need {
                    left_at: needed_here,
                    ..need
                })
            } else {
                let need = known.unwrap_or(Need::after(left_at, cx.now));
                Some(Need { at: cx.now, ..need })
            }
        };
        self.needs = BTreeMap::from_iter(cx.peers().filter_map(|it| Some((it, need_of(it)?))));

        // A peer whose first block has gone can use none of the rest.
        let needs = self.needs.values().flat_map(|it| [it.after, it.left_at]);
        let gradually = chain.get(BLOCKS_FREED_AT_ONCE).map(|it| it.after.index);
        let wanted = needs.filter(|after| from <= *after).chain(gradually);
        wanted.min().unwrap_or(u64::MAX)
    }
}

/// In bytes. The five logs together take at most half of the room that merges and fetches can spare.
fn limit(cx: &Context, (accounts, partitions): (u64, u64)) -> u64 {
    let room = cx.shared.room.spare(accounts / partitions * ACCOUNT_BYTES);
    let worth_keeping = accounts.saturating_mul(cx.tuning.kept_bytes_per_account);
    KEPT_CHAIN_BYTES.min(worth_keeping).min(room / LOGS as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::context::Shared;
    use crate::policy::upkeep::tests::one_of_45;

    /// A log that writes ten blocks of 100 bytes between two looks, and needs the last 20 itself.
    struct Log {
        at: Situation,
        absences: Absences,
        blocks: std::ops::Range<u64>,
        limit: u64,
    }

    impl Log {
        fn new() -> Self {
            let mut log = Self {
                at: one_of_45(0),
                absences: Absences::default(),
                blocks: 100..120,
                limit: u64::MAX,
            };
            assert_eq!(log.kept_after(3), 20);
            log
        }

        /// How many blocks it has after so many looks.
        fn kept_after(&mut self, looks: usize) -> u64 {
            for _ in 0..looks {
                self.at.now += Duration::from_secs(5);
                self.blocks.end += 10;
                let name = |it| Name::parse(&format!("block-0-1-{it}-1-{}-0-100", it + 1)).unwrap();
                let chain = Vec::from_iter(self.blocks.clone().map(name));
                let (own, mut shared) = (self.blocks.end - 20, Shared::default());
                let wanted = (self.absences).look(&shared.at(&self.at), &chain, own, self.limit);
                self.blocks.start = self.blocks.start.max(own.min(wanted));
            }
            self.blocks.end - self.blocks.start
        }
    }

    #[test]
    fn blocks_are_kept_from_before_a_peer_left_until_it_has_had_time_to_fetch_them() {
        let mut log = Log::new();
        log.at.linked.remove(&7);
        assert_eq!(log.kept_after(300), 3020);
        log.at.linked.insert(7);
        assert_eq!(log.kept_after(60), 3620);
        log.absences.asked(&log.at, 7, log.blocks.end - 500);
        assert_eq!(log.kept_after(1), 3630 - BLOCKS_FREED_AT_ONCE as u64);
        assert_eq!(log.kept_after(9), 600);
        assert_eq!(log.kept_after(200), 20);
    }

    #[test]
    fn a_peer_that_has_outstayed_the_limit_keeps_nothing_and_costs_a_later_one_nothing() {
        let mut log = Log::new();
        log.limit = 50_000;
        log.at.linked.remove(&7);
        assert_eq!(log.kept_after(40), 420);
        log.at.linked.remove(&8);
        assert_eq!([8, 1].map(|it| log.kept_after(it)), [500, 110]);
        assert_eq!([39, 1, 99].map(|it| log.kept_after(it)), [500, 20, 20]);
    }

    #[test]
    fn a_short_absence_takes_nothing_from_a_long_one_that_follows() {
        let mut log = Log::new();
        log.limit = 50_000;
        log.at.linked.remove(&7);
        log.kept_after(1);
        log.at.linked.insert(7);
        log.kept_after(29);
        log.at.linked.remove(&7);
        assert_eq!(log.kept_after(40), 420);
    }

    #[test]
    fn the_limit_is_an_hour_of_peak_or_the_stores_size_and_gives_way_to_a_disk_that_fills() {
        let megabytes = |accounts, free_gb: u64| {
            let (at, mut shared) = (one_of_45(0), Shared::default());
            shared.room.free = Some(free_gb * 1_000_000_000);
            limit(&shared.at(&at), (accounts / LOGS as u64, 1024)) * LOGS as u64 / 1_000_000
        };
        assert_eq!(megabytes(600_000_000, 500), 30_000);
        assert_eq!(megabytes(4_000_000, 500), 1_000);
        assert_eq!([10, 3].map(|it| megabytes(600_000_000, it)), [6_777, 0]);
    }
}
