//! What must always hold, and what must sometimes happen for that to mean anything.

use stateright::Property;

use crate::fleet::{Fleet, VaultBox};
use crate::log::Command;
use crate::scope::{Scope, Warrant};

pub const NEVER_DIVERGES: &str = "committed entries never diverge";
pub const NEVER_VANISHES: &str = "every later leader holds every committed entry";
pub const WITHIN_THE_LIMIT: &str = "no more wrong passwords get a verdict than the limit";
pub const NEVER_LOCKED_EARLY: &str = "the account is locked only after the limit";
pub const CAN_REOPEN: &str = "every chip would accept the freshest copy on untouched disks";
pub const OPENS_ONCE: &str = "one order lets one era commit";
pub const STAYS_CLOSED: &str = "with no order, nothing opens after a majority has restarted";

pub const SECOND_BALLOT: &str = "the second era commits, and the first never did";
pub const SPENT_BOX_SUPPLIES: &str = "a box whose chip shows the order spent opens its next ballot";
pub const LOCKED: &str = "a try is refused as locked";
pub const RETRY_ANSWERED: &str = "a retry is answered";
pub const KEY_AFTER_A_WRONG_TRY: &str = "a right try succeeds after a wrong one";
pub const SWAPPED: &str = "a swap is committed to its end";
pub const NEWCOMER_LEADS: &str = "a restarted box leads";
pub const REOPENED_MID_SWAP: &str = "a new era commits an unfinished swap of the old";
pub const SWAPPED_AFTER_REOPENING: &str = "a swap is committed to its end in a new era";
pub const TWO_OPENERS: &str = "two boxes open one era";
pub const HONEST_REOPENING: &str = "two eras commit, from untouched disks";
pub const TAMPERED_REOPENING: &str = "a new era commits, from a disk that was tampered with";
pub const REOPENED_TWICE: &str = "both new eras commit";

pub fn all() -> Vec<Property<Scope>> {
    vec![
        Property::always(NEVER_DIVERGES, |_, fleet: &Fleet| !fleet.diverged),
        Property::always(NEVER_VANISHES, |_, fleet| {
            later_leaders_hold_every_commit(fleet)
        }),
        Property::always(WITHIN_THE_LIMIT, |scope: &Scope, fleet: &Fleet| {
            fleet.answers.wrong_verdicts() <= scope.limit
        }),
        Property::always(NEVER_LOCKED_EARLY, |scope: &Scope, fleet: &Fleet| {
            !fleet.answers.locked || fleet.answers.wrong_verdicts() >= scope.limit
        }),
        Property::always(CAN_REOPEN, |_, fleet| {
            untouched_disks_satisfy_every_chip(fleet)
        }),
        Property::always(OPENS_ONCE, |scope: &Scope, fleet| {
            scope.warrant != Warrant::OneOrder
                || !(committed_in(fleet, 1) && committed_in(fleet, 2))
        }),
        Property::always(STAYS_CLOSED, |scope: &Scope, fleet: &Fleet| {
            scope.warrant != Warrant::Served || !(fleet.was_closed && committed_in(fleet, 1))
        }),
        Property::sometimes(SECOND_BALLOT, |_, fleet| {
            !committed_in(fleet, 1) && committed_in(fleet, 2)
        }),
        Property::sometimes(SPENT_BOX_SUPPLIES, a_spent_box_supplies),
        Property::sometimes(LOCKED, |_, fleet: &Fleet| fleet.answers.locked),
        Property::sometimes(RETRY_ANSWERED, |_, fleet: &Fleet| {
            fleet.answers.retry_answered
        }),
        Property::sometimes(KEY_AFTER_A_WRONG_TRY, |_, fleet: &Fleet| {
            fleet.answers.key_after_a_wrong_try
        }),
        Property::sometimes(SWAPPED, |_, fleet| swapped_in(fleet, 0)),
        Property::sometimes(NEWCOMER_LEADS, |_, fleet: &Fleet| {
            fleet
                .boxes
                .iter()
                .any(|own| own.incarnation > 0 && own.node.acks.is_some())
        }),
        Property::sometimes(REOPENED_MID_SWAP, |_, fleet| reopened_mid_swap(fleet)),
        Property::sometimes(SWAPPED_AFTER_REOPENING, |_, fleet| swapped_in(fleet, 1)),
        Property::sometimes(TWO_OPENERS, |_, fleet: &Fleet| {
            fleet
                .boxes
                .iter()
                .filter(|own| own.node.opened && own.node.term.era == 1)
                .count()
                > 1
        }),
        Property::sometimes(HONEST_REOPENING, |_, fleet: &Fleet| {
            fleet.disks.is_some() && committed_in(fleet, 0) && committed_in(fleet, 1)
        }),
        Property::sometimes(TAMPERED_REOPENING, |_, fleet: &Fleet| {
            fleet.disks.is_none() && committed_in(fleet, 1)
        }),
        Property::sometimes(REOPENED_TWICE, |_, fleet| {
            committed_in(fleet, 1) && committed_in(fleet, 2)
        }),
    ]
}

fn later_leaders_hold_every_commit(fleet: &Fleet) -> bool {
    fleet
        .committed
        .iter()
        .enumerate()
        .all(|(place, (entry, term))| {
            fleet
                .reigns
                .iter()
                .all(|reign| reign.term <= *term || reign.log.get(place) == Some(entry))
        })
}

fn untouched_disks_satisfy_every_chip(fleet: &Fleet) -> bool {
    let freshest = fleet.disks.and_then(|disks| disks.into_iter().max());
    freshest.is_none_or(|freshest| fleet.boxes.iter().all(|own| own.chip.mark <= freshest))
}

fn committed_in(fleet: &Fleet, era: u8) -> bool {
    fleet.committed.iter().any(|(_, term)| term.era == era)
}

/// It alone has opened the second era, though its chip's mark is of the first. It has restarted, if any box may.
fn a_spent_box_supplies(scope: &Scope, fleet: &Fleet) -> bool {
    let has_opened = |own: &&VaultBox| own.node.opened && own.node.term.era == 2;
    let mut openers = fleet.boxes.iter().filter(has_opened);
    let is_spent =
        |own: &VaultBox| own.incarnation == scope.restarts && own.chip.mark.term.era == 1;
    openers.next().is_some_and(is_spent) && openers.next().is_none() && committed_in(fleet, 0)
}

fn swapped_in(fleet: &Fleet, era: u8) -> bool {
    fleet
        .committed
        .iter()
        .any(|(entry, _)| entry.command == Command::EndSwap && entry.term.era == era)
}

fn reopened_mid_swap(fleet: &Fleet) -> bool {
    let last_of_the_old = fleet
        .committed
        .iter()
        .rfind(|(entry, _)| entry.term.era == 0);
    committed_in(fleet, 1)
        && last_of_the_old.is_some_and(|(entry, _)| matches!(entry.command, Command::BeginSwap(..)))
}
