//! The limit on connections, and which one gives way when it is reached.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hushvault_edge::pass::Pass;
use tokio::sync::Notify;
use tokio::time::Instant;

/// How long a connection may last before it has shown a pass. It bounds slow handshakes and slow headers.
const STRANGER_KEPT: Duration = Duration::from_secs(10);
/// How long it may then go without a call. An app connects while the person is still typing.
const IDLE_KEPT: Duration = Duration::from_secs(90);
/// A phone needs three. Further ones stay strangers, or one pass could fill the table and have phones turned away.
const MOST_FOR_A_PASS: u8 = 8;
/// Only so many of a pass's connections make a crowd. Its others give way before any phone need be turned away.
const USUAL_FOR_A_PASS: usize = 3;

/// The first pass that the connection has shown and how many that pass then had, when it ends, and its number.
type Place = (Option<(Pass, u8)>, Instant, u64);

pub struct Connections {
    most: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// Strangers, then each pass's first connection, its second, and so on; each by when it ends and by its number.
    open: [BTreeMap<(Instant, u64), Arc<Notify>>; 1 + MOST_FOR_A_PASS as usize],
    /// How many each pass has.
    by_pass: BTreeMap<[u8; 16], u8>,
    accepted: u64,
    evicted: u64,
    turned_away: u64,
}

/// One connection's entry. Dropping it frees the place.
pub struct ConnectionSlot {
    connections: Arc<Connections>,
    place: Mutex<Place>,
    eviction: Arc<Notify>,
}

impl Connections {
    pub fn new(most: usize) -> Arc<Self> {
        Arc::new(Self {
            most,
            table: Mutex::default(),
        })
    }

    /// A newcomer always gets in, or whoever filled the table first would own it.
    pub fn take_slot(self: &Arc<Self>) -> ConnectionSlot {
        let mut table = lock(&self.table);
        if table.open.iter().map(BTreeMap::len).sum::<usize>() >= self.most {
            let [strangers, known @ ..] = &mut table.open;
            // Strangers may keep a quarter of the places: enough to finish a handshake during a flood, and
            // too few to push out all who have a pass.
            let gives_way = if strangers.len() * 4 > self.most {
                Some(strangers)
            } else {
                // Whoever holds the most goes first, however busy he keeps them.
                known.iter_mut().rfind(|nth| !nth.is_empty())
            };
            if let Some((_, eviction)) = gives_way.and_then(BTreeMap::pop_first) {
                eviction.notify_one();
                table.evicted += 1;
            }
        }
        table.accepted += 1;
        let (place, eviction) = (
            (None, Instant::now() + STRANGER_KEPT, table.accepted),
            Arc::default(),
        );
        table.insert(place, Arc::clone(&eviction));
        ConnectionSlot {
            connections: self.clone(),
            place: Mutex::new(place),
            eviction,
        }
    }

    /// Whether those with a pass hold so many places that a newcomer may soon push one of them out.
    pub fn are_scarce(&self) -> bool {
        let usual = &lock(&self.table).open[1..=USUAL_FOR_A_PASS];
        usual.iter().map(BTreeMap::len).sum::<usize>() * 4 > self.most * 3
    }

    pub fn count_turned_away(&self) {
        lock(&self.table).turned_away += 1;
    }

    pub fn turned_away(&self) -> u64 {
        lock(&self.table).turned_away
    }

    /// How many are open, have been accepted, and have been closed to make room.
    pub fn counts(&self) -> (usize, u64, u64) {
        let table = lock(&self.table);
        (
            table.open.iter().map(BTreeMap::len).sum(),
            table.accepted,
            table.evicted,
        )
    }
}

impl Table {
    fn insert(&mut self, (pass, end, number): Place, eviction: Arc<Notify>) {
        self.open[pass.map_or(0, |(_, nth)| nth.into())].insert((end, number), eviction);
    }

    fn remove(&mut self, &(pass, end, number): &Place) -> Option<Arc<Notify>> {
        self.open[pass.map_or(0, |(_, nth)| nth.into())].remove(&(end, number))
    }

    /// Counts one more connection, if the pass may have it, and says how many that makes.
    fn count(&mut self, pass: Pass) -> Option<(Pass, u8)> {
        let held = self.by_pass.entry(pass.0).or_default();
        let has_room = *held < MOST_FOR_A_PASS;
        *held += u8::from(has_room);
        has_room.then_some((pass, *held))
    }

    fn uncount(&mut self, pass: Pass) {
        if let Entry::Occupied(mut held) = self.by_pass.entry(pass.0) {
            *held.get_mut() -= 1;
            if *held.get() == 0 {
                held.remove();
            }
        }
    }
}

impl ConnectionSlot {
    pub fn number(&self) -> u64 {
        lock(&self.place).2
    }

    /// The connection has carried a packet with a good pass.
    pub fn renew(&self, pass: Pass) {
        let (mut place, mut table) = (lock(&self.place), lock(&self.connections.table));
        if let Some(eviction) = table.remove(&place) {
            if let Some(counted) = place.0.or_else(|| table.count(pass)) {
                *place = (Some(counted), Instant::now() + IDLE_KEPT, place.2);
            }
            table.insert(*place, eviction);
        }
    }

    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }

    pub async fn expired(&self) {
        let end = || lock(&self.place).1;
        while end() > Instant::now() {
            tokio::time::sleep_until(end()).await;
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let (place, mut table) = (lock(&self.place), lock(&self.connections.table));
        table.remove(&place);
        if let Some((pass, _)) = place.0 {
            table.uncount(pass);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use super::*;

    const PASS: Pass = Pass([1; 16]);

    async fn is_evicted(slot: &ConnectionSlot) -> bool {
        tokio::time::timeout(Duration::ZERO, slot.evicted())
            .await
            .is_ok()
    }

    fn with_pass(connections: &Arc<Connections>, number: u8) -> ConnectionSlot {
        let slot = connections.take_slot();
        slot.renew(Pass([number; 16]));
        slot
    }

    /// At a thousandth of the size, and with twice as many passes.
    #[tokio::test(start_paused = true)]
    async fn ten_thousand_passes_neither_push_phones_out_nor_have_them_turned_away() {
        let connections = Connections::new(100);
        let typing = Vec::from_iter((100..110).map(|number| with_pass(&connections, number)));
        let _flood = Vec::from_iter((0..160).map(|number| with_pass(&connections, number % 20)));
        assert!(!connections.are_scarce());
        for phone in &typing {
            assert!(!is_evicted(phone).await);
        }
    }

    /// Each phone has three connections. The flood closes its own in any order, and replaces those that are evicted.
    #[tokio::test(start_paused = true)]
    async fn passes_that_keep_reconnecting_push_no_phone_out() {
        let connections = Connections::new(100);
        let typing = Vec::from_iter((0..60).map(|it| with_pass(&connections, 100 + it / 3)));
        let mut flood = Vec::from_iter((0..80).map(|_| None));
        for round in 0..10_000 {
            let at = round * 37 % 80;
            flood[at] = None;
            flood[at] = Some(with_pass(&connections, at as u8 % 10));
            for slot in &mut flood {
                if let Some(held) = slot
                    && is_evicted(held).await
                {
                    *slot = None;
                }
            }
        }
        for phone in &typing {
            assert!(!is_evicted(phone).await);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_push_out_each_other_and_only_the_idlest_quarter_of_the_rest() {
        let connections = Connections::new(8);
        let known: Vec<_> = (0..8)
            .map(|number| with_pass(&connections, number))
            .collect();
        let strangers: Vec<_> = (0..100).map(|_| connections.take_slot()).collect();
        assert_eq!(connections.counts(), (8, 108, 100));
        assert!(is_evicted(&known[2]).await && !is_evicted(&known[3]).await);
        assert!(is_evicted(&strangers[96]).await && !is_evicted(&strangers[97]).await);
        drop((known, strangers));
        assert_eq!(connections.counts().0, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn one_pass_makes_no_crowd_and_leaves_nothing_behind() {
        let connections = Connections::new(100);
        let slots = Vec::from_iter((0..100).map(|_| connections.take_slot()));
        for slot in slots.iter().chain(&slots) {
            slot.renew(PASS);
        }
        assert!(!connections.are_scarce());
        assert_eq!(lock(&connections.table).open[0].len(), 100 - 8);
        assert_eq!(connections.counts().0, 100);
        drop(slots);
        assert!(lock(&connections.table).by_pass.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_pass_lengthens_a_connections_life() {
        let (connections, start) = (Connections::new(8), Instant::now());
        let (stranger, known) = (connections.take_slot(), connections.take_slot());
        known.renew(PASS);
        stranger.expired().await;
        assert_eq!(start.elapsed(), STRANGER_KEPT);
        known.expired().await;
        assert_eq!(start.elapsed(), IDLE_KEPT);
    }
}
