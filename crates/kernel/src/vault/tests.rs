use super::*;
use crate::base::Signature;
use crate::base::hardware::{Marks, Position};
use crate::disk::journal::{Done, Job, JournalJob};
use crate::fixtures::{context, order};

const NAMED: Position = Position { term: 1, index: 9 };

/// Which copy a box asks its journal for, once the other two chips have accepted an order that its own refused.
fn copy_read(own: Position) -> Option<Position> {
    let (cx, found) = (
        context(3),
        Found {
            marks: Marks::default(),
            copies: [own; LOGS],
            committed: Default::default(),
        },
    );
    let (keys, ledgers) = (cx.keys.clone(), Ledger::for_each_log(&cx.keys));
    let start = Start {
        keys,
        tenure: Tenure::default(),
        entropy: [0; 32],
        clock: Box::new(Duration::default),
        tuning: Tuning::default(),
        found,
        ledgers,
    };
    let (mut vault, signed) = (
        Vault::new(start, context(3).host),
        order(&cx, [NAMED; LOGS]),
    );
    vault.submitted = Some(signed.clone());
    vault.poll();
    let id = Opening::new(signed.clone(), None).id;
    let result = Ok(Done::Refused(signed.into(), OrderError::MarkAhead(1)));
    vault.handle(Event::Journal(JournalDone { result, found }));
    (1..3).for_each(|seat| vault.count_acceptance(id, seat, Signature([0; 64])));
    vault.poll();
    vault
        .cx
        .host
        .take_effects()
        .into_iter()
        .find_map(|effect| match effect {
            crate::policy::Effect::Journal(JournalJob(Job::Read { at, .. })) => Some(at),
            _ => None,
        })
}

/// It may be the only box that has it.
#[test]
fn a_box_opens_the_named_copy_though_its_own_chip_refused_the_order() {
    assert_eq!(copy_read(Position { index: 12, ..NAMED }), Some(NAMED));
}

/// It may hold a key that the freshest box has lost to damage.
#[test]
fn a_box_that_lacks_the_named_copy_opens_its_older_one() {
    let older = Position { index: 5, ..NAMED };
    assert_eq!(copy_read(older), Some(older));
}
