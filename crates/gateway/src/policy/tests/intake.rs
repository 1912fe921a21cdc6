//! A gateway's one core behind its sockets, in virtual time.

use hushvault_edge::packet::{LONG_WAIT, RETURNED, layout};

use super::*;

/// What an `open` costs, with its `finish`; a refusal; and any other datagram.
const SERVING: Duration = Duration::from_micros(100);
const REFUSING: Duration = Duration::from_micros(12);
const READING: Duration = Duration::from_micros(2);
/// The opens that the spare inbox holds.
const SPARE_ROOM: usize = 200;

struct Core {
    intake: Intake,
    passes: Passes,
    now: Instant,
    free_at: Instant,
    /// By inbox.
    sockets: [VecDeque<(Instant, Vec<u8>)>; 3],
    phones: u64,
    /// So many come in each millisecond, besides those that `SERVING` allows for.
    finishes: u64,
    /// The core is taken away for this long, five times a second.
    stall: Duration,
}

#[derive(Debug, Default)]
struct Fates {
    served: usize,
    returned: usize,
    finished: usize,
    told: usize,
    /// New opens that were read, and neither served nor told. Once in 100,000 runs, two calls share a fingerprint.
    ignored: usize,
    /// Of a new `open`.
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
            sockets: Default::default(),
            phones: 0,
            finishes: 0,
            stall: Duration::ZERO,
        }
    }

    /// So many people come in each millisecond, for half a second.
    fn offer(&mut self, new: usize, returning: usize, flood: &[Vec<u8>]) -> Fates {
        let mut fates = Fates::default();
        for ms in 0..500 {
            (0..new + returning).for_each(|nth| self.arrive(nth >= new));
            let finishes =
                Vec::from_iter((0..self.finishes).flat_map(|_| finish(self.phones).packets()));
            for (inbox, datagrams) in [(Inbox::Opens, flood), (Inbox::Finishes, &finishes)] {
                self.sockets[inbox as usize]
                    .extend(datagrams.iter().map(|it| (self.now, it.clone())));
            }
            self.free_at = self.free_at.max(self.now) + self.stall * (ms % 200 == 0).into();
            self.now += Duration::from_millis(1);
            while self.free_at < self.now && self.read(&mut fates) {}
        }
        fates
    }

    fn arrive(&mut self, has_returned: bool) {
        self.phones += 1;
        let (id, only_box) = (self.phones, has_returned.then_some(RETURNED));
        let (inbox, room) = match has_returned {
            true => (Inbox::Spare, SPARE_ROOM),
            false => (Inbox::Opens, usize::MAX),
        };
        let socket = &mut self.sockets[inbox as usize];
        if socket.len() < room {
            let call = Call {
                id,
                only_box,
                ..open(id)
            };
            socket.push_back((self.now, call.packets().remove(1)));
        }
    }

    fn read(&mut self, fates: &mut Fates) -> bool {
        self.intake.turn(self.free_at, |intake, batch| {
            let (Batch::Whole(inbox) | Batch::Overdue(inbox)) = batch;
            let (socket, now) = (&mut self.sockets[inbox as usize], self.free_at);
            let mut datagrams = Vec::from_iter(socket.drain(..socket.len().min(32)));
            if batch == Batch::Whole(inbox) {
                (intake.lag).sample(inbox, &self.passes.check_datagram(&datagrams.first()?.1, 0));
            } else {
                (datagrams.iter_mut()).for_each(|(_, it)| it.truncate(layout::PIECE));
            }
            let check = |datagram| self.passes.check_datagram(datagram, 0);
            for (at, datagram) in &datagrams {
                if inbox == Inbox::Opens {
                    fates.longest = fates.longest.max(now - *at);
                }
                let (count, cost) = match intake.take(batch, datagram, address(1), check) {
                    Checked::Piece(it) if it.count == 1 => (&mut fates.finished, SERVING / 2),
                    Checked::Piece(it) if it.has_returned => (&mut fates.returned, SERVING),
                    Checked::Piece(it) if it.label.id.0 != [0; 8] => (&mut fates.served, SERVING),
                    // The flood's copy is answered from the cache.
                    Checked::Piece(_) => (&mut 0, REFUSING),
                    Checked::Shed(Some(_)) => (&mut fates.told, REFUSING),
                    _ if inbox == Inbox::Opens => (&mut fates.ignored, READING),
                    _ => (&mut 0, READING),
                };
                *count += 1;
                self.free_at += cost;
            }
            datagrams.get(31).map(|(at, _)| now - *at)
        })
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
    assert!(fates.ignored <= 1, "{fates:?}");
    // The others have only just come.
    assert!(
        fates.served + fates.told > 14_400 && fates.longest < Duration::from_millis(30),
        "{fates:?}"
    );

    core.offer(3, 90, &[]);
    let fates = core.offer(3, 90, &[]);
    assert!(fates.served > 1400 && fates.returned > 2500, "{fates:?}");
    // Those who return fill the core, and keep no newcomer waiting for more than a turn.
    assert!(fates.told == 0 && fates.longest < 50 * SERVING, "{fates:?}");
}

#[test]
fn a_stall_in_a_storm_costs_little_more_than_its_own_time() {
    let mut core = Core::new();
    core.offer(30, 90, &[]);
    core.free_at += Duration::from_millis(50);
    let fates = core.offer(30, 90, &[]);
    assert!(fates.ignored <= 1, "{fates:?}");
    assert!(
        fates.served + fates.returned > 2600 && fates.served + fates.told > 14_400,
        "{fates:?}"
    );
}

#[test]
fn stalls_after_a_storm_get_no_newcomer_refused() {
    let mut core = Core::new();
    core.offer(30, 90, &[]);
    core.stall = Duration::from_millis(20);
    core.offer(3, 90, &[]);
    let fates = core.offer(3, 90, &[]);
    assert!(fates.told == 0 && fates.longest > 2 * LAG, "{fates:?}");
}

/// See `journal/bugs/refusals-took-all-of-a-gateway.md`.
#[test]
fn a_gateway_that_is_behind_finishes_what_is_begun_and_never_does_nothing_but_refuse() {
    let mut core = Core::new();
    // To refuse them all would take more than the core.
    let before = core.offer(100, 0, &[]);
    let finishes = (0..1000).map(|phone| (core.now, finish(phone).packets().remove(0)));
    core.sockets[Inbox::Finishes as usize].extend(finishes);
    let fates = core.offer(100, 0, &[]);
    assert!(fates.finished == 1000 && fates.served > 1000, "{fates:?}");
    let all = [before, fates, core.offer(0, 0, &[]), core.offer(0, 0, &[])];
    let answered: usize = all.iter().map(|it| it.served + it.told).sum();
    // Once in 10,000 runs, two calls share a fingerprint.
    assert!((99_999..=100_000).contains(&answered), "{all:?}");
}

/// Whether people who alone would take half of the core are all served, when a stall meets a flood of this packet.
fn all_are_served_in_a_flood_of(packet: &[u8]) -> bool {
    let (mut core, flood) = (Core::new(), vec![packet.to_vec(); 150]);
    core.finishes = 1;
    core.offer(5, 0, &flood);
    core.free_at += Duration::from_millis(60);
    let fates = core.offer(5, 0, &flood);
    assert!(fates.longest > 4 * LAG, "{fates:?}");
    fates.told == 0 && fates.served == 2500
}

/// See `journal/bugs/a-late-gateway-refuses-blindly.md`.
#[test]
fn junk_that_makes_a_gateway_late_turns_nobody_away() {
    let mut forged = open(0).packets().remove(1);
    *forged.last_mut().unwrap() ^= 1;
    assert_eq!(
        [&forged[..], b"junk"].map(all_are_served_in_a_flood_of),
        [true; 2]
    );
}

#[test]
fn a_valid_pass_that_makes_a_gateway_late_turns_nobody_away() {
    assert!(all_are_served_in_a_flood_of(&open(0).packets()[1]));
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

/// When, in ms; how; and which piece of one call.
type Read = (u64, fn(Inbox) -> Batch, usize);

/// At a gateway that is behind.
fn fates_of<const N: usize>(reads: [Read; N]) -> [&'static str; N] {
    let (mut core, pieces) = (Core::new(), open(0).packets());
    core.offer(30, 0, &[]);
    let began = core.free_at;
    reads.map(|(ms, batch, piece)| {
        while core.free_at < began + Duration::from_millis(ms) {
            core.free_at += Duration::from_millis(1);
            core.intake.turn(core.free_at, |_, _| Some(LAG));
        }
        let check = |datagram| core.passes.check_datagram(datagram, 0);
        match (core.intake).take(batch(Inbox::Opens), &pieces[piece], address(1), check) {
            Checked::Piece(_) => "taken",
            Checked::Shed(Some(_)) => "told",
            _ => "ignored",
        }
    })
}

#[test]
fn a_refused_calls_second_copy_is_not_told_again_but_its_third_is() {
    use Batch::{Overdue, Whole};
    let fates = fates_of([
        (0, Overdue, 0),
        (0, Overdue, 1),
        (25, Overdue, 0),
        (25, Whole, 1),
        (150, Overdue, 0),
    ]);
    assert_eq!(fates, ["told", "ignored", "ignored", "ignored", "told"]);
}

#[test]
fn a_call_is_refused_only_until_all_of_it_was_taken() {
    use Batch::{Overdue, Whole};
    assert_eq!(
        fates_of([(0, Whole, 0), (0, Overdue, 1)]),
        ["taken", "told"]
    );
    let fates = fates_of([(0, Whole, 0), (0, Whole, 1), (25, Overdue, 0)]);
    assert_eq!(fates, ["taken", "taken", "ignored"]);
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

/// See `journal/bugs/returns-hear-nothing.md`.
#[test]
#[should_panic(expected = "known issue")]
fn every_open_that_returns_in_a_storm_is_served_or_told() {
    let mut core = Core::new();
    let all = [core.offer(15, 15, &[]), core.offer(0, 0, &[])];
    let heard = all.iter().map(|it| it.served + it.returned + it.told);
    assert_eq!(heard.sum::<usize>(), 15_000, "known issue: {all:?}");
}
