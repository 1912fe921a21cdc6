//! What another box can send, once its chip has passed TLS.

use std::collections::BTreeMap;

use bytes::Bytes;
use hushvault_kernel::amendment::Tenure;
use hushvault_kernel::hardware::Position;
use hushvault_kernel::{Event, LOGS, MAX_FRAME, Seat, Wire, encode};
use hushvault_platform::{KNOWN, parsers};
use tokio::runtime::{Builder, Runtime};

use crate::fleet::{ENROLLED, ERA, Fleet, KEYS, MEMBERSHIP, Reused, SEATS};
use crate::{Target, phone, tagged};

struct Timers(Runtime);

impl Default for Timers {
    fn default() -> Self {
        Self(Builder::new_current_thread().enable_time().build().unwrap())
    }
}

#[derive(Default)]
pub struct Hellos(Timers);

impl Target for Hellos {
    fn seeds(&self) -> Vec<Vec<u8>> {
        // A member's hello, a blank chip's, and a welcome.
        let hellos = [
            encode(&(0_u8, [1_u8; 32], MEMBERSHIP.tenure, KNOWN, 4_u16)),
            encode(&(1_u8, [[1_u8; 32]; 3])),
            encode(&(2_u8, &*MEMBERSHIP, None::<()>, false)),
        ];
        let framed = |body: Vec<u8>| [&[0, 6], &(body.len() as u16).to_be_bytes(), &*body].concat();
        hellos.map(framed).into()
    }

    fn run(&mut self, input: &[u8]) -> bool {
        self.0.0.block_on(parsers::hello(input))
    }
}

/// The framing of a link.
#[derive(Default)]
pub struct Links(Timers);

impl Target for Links {
    fn seeds(&self) -> Vec<Vec<u8>> {
        vec![b"\0\0\0\x02hi\0\0\0\0\0\0\0\x01!".into()]
    }

    fn run(&mut self, mut input: &[u8]) -> bool {
        let mut valid = false;
        while let Ok(frame) = self.0.0.block_on(parsers::frame(&mut input, drop)) {
            assert!((1..=MAX_FRAME).contains(&frame.len()));
            valid = true;
        }
        valid
    }
}

/// One frame into a live fleet. The first byte picks its sender and its receiver.
#[derive(Default)]
pub struct Frames(Reused);

fn received(from: Seat, frame: Bytes) -> Event {
    Event::Frame(from, Wire::received(&KEYS, frame))
}

/// Batches for log 0 that enrollments do not make. The kernel keeps its commands to itself, so these are spelled by number.
fn rare_batches() -> Vec<Vec<u8>> {
    let is_at_home = |number: &u8| KEYS.hash(&phone::account(*number)).home() == 0;
    let number = (0..u8::MAX).find(is_at_home).unwrap();
    let account = KEYS.hash(&phone::account(number));
    // The commands that end a name spare those that the other targets enroll.
    let ending = KEYS.hash(&phone::account((0..u8::MAX).rfind(is_at_home).unwrap()));
    let issuers = &MEMBERSHIP.charter.issuers;
    let bearer = issuers.verify(&phone::token(0), &KEYS.fleet(), phone::time_of_day());
    let write = (
        KEYS.try_id(account, &phone::wrong_try(0).share),
        1_u8,
        None::<()>,
        1_u8,
    );
    let (seen, stamps) = ([Position::GENESIS; LOGS], [(ERA, 1_u8); LOGS]);
    let (lineage, order) = ([1_u8; 4], [0_u8, 1, 2, 3, 4]);
    let commands = [
        // `Enact` of `Claimed`, and a `Dateline`.
        encode(&(5_u8, 3_u8, Tenure::default(), [1_u8; 32])),
        encode(&(10_u8, Some((60_u64, bearer.unwrap().issuer)), 600_u64)),
        // `Wait`, for a place, for a rest, for an `open` and to end a rest.
        encode(&(11_u8, account, 0_u8, write, false, true, 1_u8)),
        encode(&(11_u8, account, 1_u8, write.0)),
        encode(&(11_u8, account, 2_u8, 2_u8)),
        encode(&(11_u8, account, 3_u8, write.0)),
        // An `Attempt` with one forerunner.
        encode(&(
            (0_u8, account, 1_u8, write.0),
            [2_u8, 0, 1, 0],
            write.0,
            false,
            [[1_u8; 32]; 2],
        )),
        // An `Attempt` with a tag, which names one tally that has a tag.
        encode(&(
            (0_u8, account, 1_u8, write.0),
            ([3_u8, 0, 0, 1], [1_u8; 16]),
            (1_u8, write.0, Some([1_u8; 6])),
            [1_u8; 32],
        )),
        // `Move`, to discard a copy, to bring a count and to leave.
        encode(&(23_u8, ending, (3_u8, lineage, Some(1_u8)), true, order)),
        encode(&(
            23_u8,
            ending,
            (2_u8, None::<()>, lineage, 7_u8),
            true,
            order,
        )),
        encode(&(
            23_u8,
            ending,
            (1_u8, [1_u8; 16], 0_u8, None::<()>),
            true,
            order,
        )),
        // `Relocked` and `DeleteIn`.
        encode(&(24_u8, 0_u8, stamps, 0_u8)),
        encode(&(26_u8, 0_u8, ending)),
    ];
    let start = encode(&([0_u8; 8], 0_u8, seen, stamps, 1_u8));
    // It ends with one head, of a name that has never been used.
    Vec::from(commands.map(|command| [&start[..], &command, &[2, 0, 0]].concat()))
}

/// Each goes to every box, since only the leader takes it.
fn proposals(batch: &[u8]) -> impl Iterator<Item = (Seat, Seat, Bytes)> {
    let frame = Bytes::from(encode(&(1_u8, 0_u8, 2_u8, ERA, batch)));
    (0..SEATS).map(move |to| ((to + 1) % SEATS, to, frame.clone()))
}

pub fn commit_rare_batches(fleet: &mut Fleet) {
    for (from, to, frame) in rare_batches().iter().flat_map(|batch| proposals(batch)) {
        fleet.deliver(to, received(from, frame));
        fleet.tick();
    }
}

/// A halt, and `Records` of log 0 that are wanted and found.
fn rare_frames() -> [Vec<u8>; 3] {
    let (records, account) = ([HALTED, Seat::MAX, 1, 0, 3], KEYS.hash(&phone::account(0)));
    [
        vec![HALTED, 1],
        encode(&(records, 0_u8, vec![account])),
        encode(&(records, 1_u8, u64::from(ERA) << 32, encode(&account))),
    ]
}

const HALTED: u8 = 8;
const LIFETIME: usize = 300;
const INPUTS_A_TICK: usize = 8;

impl Target for Frames {
    /// Raft drops what is out of date, so beside one of each length from the past come the very next frames.
    fn seeds(&self) -> Vec<Vec<u8>> {
        let routed = |(from, to, frame): (u8, u8, Bytes)| tagged(from * SEATS + to, frame);
        let mut fleet = Fleet::default();
        let past: BTreeMap<_, _> = fleet
            .sent
            .drain(..)
            .map(routed)
            .map(|seed| (seed.len(), seed))
            .collect();
        (ENROLLED..2 * ENROLLED).for_each(|number| fleet.enroll(number));
        past.into_values()
            .chain(fleet.sent.into_iter().map(routed))
            .chain(
                rare_batches()
                    .iter()
                    .flat_map(|batch| proposals(batch))
                    .map(routed),
            )
            .chain(rare_frames().map(|frame| routed((1, 0, frame.into()))))
            .collect()
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let Some((route, frame)) = input.split_first() else {
            return false;
        };
        let (from, to, mut frame) = (route / SEATS % SEATS, route % SEATS, frame.to_vec());
        if from == to {
            return false;
        }
        let age = self.0.inputs % LIFETIME;
        // A box that hears of a later era ignores all Raft frames after it, so that waits until near the end.
        if let ([1, _, 0, era, ..], true) = (&mut frame[..], age < LIFETIME * 9 / 10) {
            *era = ERA as u8;
        }
        let fleet = self.0.for_one_of(LIFETIME);
        let bad_frames = fleet.bad_frames;
        fleet.deliver(to, received(from, frame.into()));
        if age.is_multiple_of(INPUTS_A_TICK) {
            fleet.tick();
        }
        fleet.bad_frames == bad_frames
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Some of the very next frames make no sense to a fleet that has not got that far. All others must.
    #[test]
    fn every_honest_frame_is_taken_in_its_turn_and_again_afterwards() {
        let mut fleet = Fleet::default();
        let mut target = Frames::default();
        for (from, to, frame) in std::mem::take(&mut fleet.sent) {
            assert!(target.run(&tagged(from * SEATS + to, frame)));
        }
        (ENROLLED..2 * ENROLLED).for_each(|number| fleet.enroll(number));
        for (from, to, frame) in std::mem::take(&mut fleet.sent) {
            fleet.deliver(to, received(from, frame));
        }
        assert_eq!(fleet.bad_frames, 0);
    }

    /// A leader passes on only what it has parsed.
    #[test]
    fn the_seeds_that_are_spelled_by_number_still_parse() {
        let mut fleet = Fleet::default();
        commit_rare_batches(&mut fleet);
        for batch in rare_batches() {
            let holds = |frame: &Bytes| frame.windows(batch.len()).any(|part| part == batch);
            assert!(fleet.sent.iter().any(|(_, _, frame)| holds(frame)));
        }
        for frame in rare_frames() {
            assert!(Frames::default().run(&tagged(SEATS, frame)));
        }
    }

    /// An entry that cannot be read would otherwise be committed, and stop its log at every box for good.
    #[test]
    fn a_proposal_that_is_cut_short_stops_no_log() {
        let mut honest = Fleet::default();
        honest.sent.clear();
        (ENROLLED..3 * ENROLLED).for_each(|number| honest.enroll(number));
        let mut fleet = Fleet::default();
        // A proposal ends with its batch, whose length is two bytes here.
        let is_proposal = |frame: &Bytes| {
            frame.len() > 128 && postcard::from_bytes(&frame[4..]) == Ok(frame.len() - 6)
        };
        let proposals: Vec<_> = honest
            .sent
            .into_iter()
            .filter(|(_, _, frame)| is_proposal(frame))
            .collect();
        assert!(!proposals.is_empty());
        for (from, to, frame) in proposals {
            let mut frame = frame.to_vec();
            frame[4] -= 1;
            fleet.deliver(to, received(from, frame.into()));
        }
        (ENROLLED..3 * ENROLLED).for_each(|number| fleet.enroll(number));
    }
}
