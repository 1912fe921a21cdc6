//! A benchmark, not a test: what each kind of call costs every box's vault thread, with the partitions of a large fleet.
//!
//! `cargo test --release -p hushvault-kernel --lib cost -- --ignored --nocapture`

use std::time::{Duration, Instant};

use hushvault_protocol::exchange::Proof;
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::wire::NewRecord;

use super::fleet::{Fleet, Member, Shape};
use crate::base::encode;
use crate::consensus::context::Context;
use crate::consensus::frames::Batch;
use crate::governance::keys::{AccountHash, TryId};
use crate::ledger::command::{Attempt, Command, Enrollment, Forget, Tally};
use crate::ledger::head::Head;
use crate::ledger::record::{NO_VERSION, Record};
use crate::ledger::stamps::{CarriedHeads, Stamp};
use crate::ledger::tallies::WrongTry;

const ROUNDS: u64 = 9;
/// Nothing is merged here. So each round has a new log, and ends before a box could have shed any row.
const ENTRIES: u64 = 1020;
const CALLS: u64 = 200;
const ALONE: Shape = Shape {
    boxes: 1,
    site_boxes: 1,
    step_ms: 20,
    delay_ms: 0,
    farther_ms: 0,
    link_speed: None,
    batch_ms: 20,
    entries_a_batch: 0,
    entry_bytes: 0,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Right,
    Wrong,
    Enrollment,
}

fn random<const N: usize>(number: u64) -> [u8; N] {
    let mut bytes = [0; N];
    blake3::Hasher::new()
        .update(&number.to_le_bytes())
        .finalize_xof()
        .fill(&mut bytes);
    bytes
}

/// It follows the entry `index`.
fn entry(cx: &Context, kind: Kind, first: u64, index: u64) -> Vec<u8> {
    let mut commands = Vec::new();
    let (mut heads, now) = (CarriedHeads::default(), Stamp { era: 0, index });
    if index.is_multiple_of(20) {
        commands.push(Command::Forget(Box::new(Forget {
            through: index.saturating_sub(400),
            floors: [now; _],
            keep: Vec::new(),
        })));
    }
    for number in first..first + CALLS {
        let account = (0..)
            .map(|salt: u64| AccountHash(random(number | salt << 40)))
            .find(|one| one.home() == 0);
        let (account, id, wrong) = (account.unwrap(), TryId(random(number)), kind == Kind::Wrong);
        let proofs = [false, wrong].map(|differs| Proof::new([differs.into(); _]));
        let attempt = Attempt::new(&cx.keys, (account, 1, id), &proofs[0], &proofs[1]);
        commands.extend((kind != Kind::Enrollment).then_some(Command::Attempt(attempt)));
        commands.extend(wrong.then_some(Command::Tally(Tally {
            account,
            wrong: WrongTry { id, lane: 0 },
            held: cx.seen[0],
            order: [4, 3, 2, 1, 0],
        })));
        match kind {
            Kind::Right => {}
            Kind::Wrong => heads.push(&Head::just_enrolled(account, now)),
            Kind::Enrollment => heads.push(&Head::vacant(account, now)),
        }
        if kind == Kind::Enrollment {
            let mut new: NewRecord = postcard::from_bytes(&[1; 200]).unwrap();
            new.cost = Stretching::CHEAP;
            let record = Record {
                enrollment_id: postcard::from_bytes(&[1; 16]).unwrap(),
                body: new,
            };
            let record = record.seal_proposed(&cx.keys, account).into();
            commands.push(Command::Enroll(Enrollment {
                account,
                id,
                version: NO_VERSION,
                record,
                may_evict: false,
            }));
        }
    }
    encode(&Batch {
        origin: cx.me,
        number: 0,
        seen: cx.seen,
        stamps: [now; _],
        heads,
        commands,
    })
}

#[test]
#[ignore = "a benchmark"]
fn cost_of_applying_a_try() {
    for round in 0..ROUNDS {
        let mut fleet = Fleet::new(ALONE);
        let Member { cx, log, .. } = &mut fleet.members[0];
        let kind = [Kind::Right, Kind::Wrong, Kind::Enrollment][round as usize % 3];
        log.ledger.progress.schedule.bits = 10;
        log.ledger.store.split_to(10);
        let mut applying = Duration::ZERO;
        let entries: Vec<_> = (0..ENTRIES)
            .map(|at| {
                entry(
                    cx,
                    kind,
                    (round * ENTRIES + at) * CALLS,
                    log.ledger.through() + at,
                )
            })
            .collect();
        let bytes = entries[0].len() as u64 / CALLS;
        for entry in entries {
            let started = Instant::now();
            log.consensus.node.raw.propose(Vec::new(), entry).unwrap();
            log.consensus.advance(cx, log.ledger.tip());
            let edits = log.consensus.take_edits(&mut Vec::new());
            log.synced(cx, edits);
            log.poll(cx, true, &mut Vec::new());
            applying += started.elapsed();
            cx.host.take_effects();
        }
        let each = |time: Duration| time.as_nanos() as u64 / (ENTRIES * CALLS);
        println!("{kind:?}: {bytes} bytes, {} ns to apply", each(applying));
        let enrolled = ENTRIES * CALLS * u64::from(kind == Kind::Enrollment);
        assert_eq!(log.ledger.standing.totals.enrollments, enrolled);
    }
}
