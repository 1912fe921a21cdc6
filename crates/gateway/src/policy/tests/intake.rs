//! A gateway's one core behind its socket, in virtual time. The socket's filter is played by drawing lots.

use hushvault_edge::packet::{RETURNED, layout};

use super::*;

/// What an `open` costs, with its `finish`; a refusal; and any other datagram.
const SERVING: Duration = Duration::from_micros(100);
const REFUSING: Duration = Duration::from_micros(12);
const READING: Duration = Duration::from_micros(2);

struct Core {
    intake: Intake,
    passes: Passes,
    now: Instant,
    free_at: Instant,
    socket: VecDeque<(Instant, Vec<u8>)>,
    phones: u64,
}

#[derive(Debug, Default)]
struct Fates {
    served: usize,
    returned: usize,
    told: usize,
    longest: Duration,
}

impl Core {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            intake: Intake::default(),
            passes: World::new().passes,
            now,
            free_at: now,
            socket: VecDeque::new(),
            phones: 0,
        }
    }

    /// So many people come in each millisecond, for half a second.
    fn offer(&mut self, new: usize, returning: usize, flood: &[Vec<u8>]) -> Fates {
        let mut fates = Fates::default();
        for _ in 0..500 {
            (0..new + returning).for_each(|nth| self.arrive(nth >= new));
            (self.socket).extend(flood.iter().map(|it| (self.now, it.clone())));
            self.free_at = self.free_at.max(self.now);
            self.now += Duration::from_millis(1);
            while self.free_at < self.now && self.read(&mut fates) {}
        }
        fates
    }

    fn arrive(&mut self, has_returned: bool) {
        self.phones += 1;
        let (id, only_box) = (self.phones, has_returned.then_some(RETURNED));
        let (passes, is_heard) = match (self.intake.sieve.mesh(), (id as f64 * 0.618_034).fract()) {
            (None, _) => (true, true),
            (Some(mesh), lot) if has_returned => (lot < mesh.returned, lot < mesh.returned),
            (Some(mesh), lot) => (lot < mesh.served, lot < mesh.heard),
        };
        if is_heard {
            let mut piece = Call {
                id,
                only_box,
                ..open(id)
            }
            .packets()
            .remove(1);
            piece.truncate(if passes { usize::MAX } else { layout::PIECE });
            self.socket.push_back((self.now, piece));
        }
    }

    fn read(&mut self, fates: &mut Fates) -> bool {
        let batch = Vec::from_iter(self.socket.drain(..self.socket.len().min(32)));
        let now = self.free_at;
        let last = batch.get(31).map_or(Duration::ZERO, |(at, _)| now - *at);
        self.intake.begin(last, now);
        let check = |datagram| self.passes.check_datagram(datagram, 0);
        if let Some((_, first)) = batch.iter().find(|(_, it)| it.len() > layout::PIECE) {
            self.intake.lag.sample(&check(first));
        }
        for (at, datagram) in &batch {
            fates.longest = fates.longest.max(now - *at);
            let (count, cost) = match self.intake.take(datagram, now - *at, check) {
                Checked::Piece(it) if it.has_returned => (&mut fates.returned, SERVING),
                Checked::Piece(it) if it.label.id.0 != [0; 8] => (&mut fates.served, SERVING),
                // The flood's copy is answered from the cache.
                Checked::Piece(_) => (&mut 0, REFUSING),
                Checked::Shed(Some(_)) => (&mut fates.told, REFUSING),
                _ => (&mut 0, READING),
            };
            *count += 1;
            self.free_at += cost;
        }
        batch.len() == 32
    }
}

/// See `journal/bugs/gateways-collapsed-in-a-storm.md`.
#[test]
fn a_storm_leaves_the_backlog_short_and_every_newcomer_served_or_told() {
    let mut core = Core::new();
    core.offer(30, 90, &[]);
    let fates = core.offer(30, 90, &[]);
    // Refusing each newcomer once leaves time for 3,600.
    assert!(
        fates.served + fates.returned > 3300 && fates.returned > 50,
        "{fates:?}"
    );
    assert!(
        fates.served + fates.told > 14_400 && fates.longest < Duration::from_millis(30),
        "{fates:?}"
    );

    core.offer(3, 90, &[]);
    let fates = core.offer(3, 90, &[]);
    assert!(fates.served > 1400 && fates.returned > 2500, "{fates:?}");
    core.offer(3, 0, &[]);
    assert_eq!(core.intake.sieve.mesh(), None);
}

#[test]
fn a_stall_in_a_storm_costs_little_more_than_its_own_time() {
    let mut core = Core::new();
    core.offer(30, 90, &[]);
    core.free_at += Duration::from_millis(50);
    let fates = core.offer(30, 90, &[]);
    assert!(
        fates.served + fates.returned > 2600 && fates.served + fates.told > 14_400,
        "{fates:?}"
    );
}

/// See `journal/bugs/gateways-aborted-after-an-overload.md`.
#[test]
fn the_filters_shares_stay_in_range_whatever_comes_or_stays_away() {
    // Each period has five bits: whether new and returning opens come, whether each are served, and whether all wait.
    for periods in 0..1 << 15 {
        let (mut sieve, mut now) = (sieve::Sieve::default(), Instant::now());
        sieve.revise(true, now);
        for period in [periods, periods >> 5, periods >> 10] {
            let bit = |at: u32| period >> at & 1 == 1;
            let waited = 2 * LAG * bit(4).into();
            for kind in (0..2).filter(|kind| bit(*kind)) {
                sieve.note_wait(waited);
                (0..9).for_each(|_| sieve.count(kind == 1, waited, bit(2 + kind)));
            }
            now += SIEVE_PERIOD;
            sieve.revise(true, now);
            let shares = sieve.mesh().map(|it| [it.served, it.heard, it.returned]);
            let is_share = |it: &f64| (FINEST_MESH..=1.0).contains(it);
            assert!(shares.iter().flatten().all(is_share), "{shares:?}");
        }
    }
}

/// See `journal/bugs/a-late-gateway-refuses-blindly.md`.
#[test]
fn copies_whose_answers_would_fill_the_core_twice_get_nobody_refused() {
    let (mut core, flood) = (Core::new(), vec![open(0).packets().remove(1); 167]);
    assert_eq!(core.offer(4, 0, &flood).told, 0);
    let fates = core.offer(4, 0, &flood);
    assert!(fates.told == 0 && fates.served == 2000, "{fates:?}");
    assert!(fates.longest < LAG / 2, "{fates:?}");
}

#[test]
fn a_refused_calls_second_copy_is_not_told_again_but_its_third_is() {
    let mut lag = Lag::default();
    let mut is_told = |_| {
        matches!(
            lag.spare(Checked::Shed(Some(CallId([1; 8])))),
            Checked::Shed(Some(_))
        )
    };
    assert_eq!([1, 2, 3].map(&mut is_told), [true, false, true]);
}

#[test]
fn a_pass_whose_copies_flood_a_late_gateway_still_has_its_new_calls_answered() {
    let mut world = World::new();
    let (datagram, source) = (finish(1).packets().remove(0), address(1));
    for _ in 0..200 {
        let surplus = Checked::Surplus(Packet::decode(&datagram).unwrap());
        (world.policy).receive(surplus, Caller { source, way: 1 }, world.now);
        world.wait(1);
    }
    assert_eq!(
        (world.replies(), world.acknowledged.len()),
        (vec![answer()], 1)
    );
}

#[test]
fn connections_are_paced_only_while_people_are_refused_by_datagram() {
    let mut world = World::new();
    let accepted = |world: &mut World| {
        (0..1000)
            .filter(|_| world.policy.has_time_for_a_connection(world.now))
            .count()
    };
    let (shed, source) = (Checked::Shed(Some(CallId([1; 8]))), address(1));
    (world.policy).receive(shed, Caller { source, way: 1 }, world.now);
    assert_eq!(world.policy.take_deliveries()[0].wait, LONG_WAIT);
    assert_eq!(accepted(&mut world), 200);
    (0..80).for_each(|phone| world.send(finish(phone)));
    assert_eq!(accepted(&mut world), 10);
    world.wait(100);
    assert_eq!(accepted(&mut world), 1000);
}
