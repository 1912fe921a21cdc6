//! From what the boxes report to the order that the custodians are asked to sign.

use std::collections::{BTreeMap, BTreeSet};

use hushvault_kernel::amendment::InForce;
use hushvault_kernel::governance::Charter;
use hushvault_kernel::hardware::{Marks, Position};
use hushvault_kernel::order::Reopening;
use hushvault_kernel::{LOGS, Seat, Status, are_connected, vouch};
use hushvault_protocol::FleetId;

/// How far the fleet follows a minority that is ahead of it. Retired custodians can walk a chip up one era at a
/// time, on a host that hides their removal from it, and that must not use up everyone's eras.
const FOLLOWED_ERAS: u32 = 1 << 24;

/// Why no order could open the vault now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StaysClosed {
    #[error("only {up} boxes are up and sound, and it takes {needed}; start or mend the others")]
    TooFewBoxes { up: usize, needed: usize },
    #[error(
        "the chips of boxes {ahead:?} have acknowledged more than any disk now holds, which leaves {able} \
         boxes that can accept where it takes {needed}; bring back a box with the latest disk"
    )]
    LatestStateMissing {
        ahead: Vec<Seat>,
        able: usize,
        needed: usize,
    },
    #[error(
        "the chips of boxes {0:?} have lost their marks, and too few others can accept. Their marks files are \
         missing or were put back from a copy; find out who did that, and bring up the boxes that are down"
    )]
    MarksLost(Vec<Seat>),
    #[error(
        "box {seat} has signed that entry {index} of log {log} is committed, and the order would discard it. \
         If the vault was only cut off, it may serve again. Otherwise machines were restored from images: \
         mend box {seat}, or another with the latest disk, and propose an order that names it. \
         Only if the custodians gave up that history in an earlier rollback, stop box {seat} and propose again"
    )]
    CommitMissing { seat: Seat, log: usize, index: u64 },
    #[error(
        "it discards entries that only boxes {0:?} hold. If any other machine was restored from an image, those may be \
         people's keys and guesses. Mend those boxes, or if no machine was restored, add --despite-warnings"
    )]
    LongerCopies(Vec<Seat>),
    #[error(
        "its copies are of a later era or term than boxes {0:?} have heard of. If the vault was once restored from images \
         and reopened, those may be the history that was abandoned then, and it discards all that boxes {0:?} have \
         acknowledged since. To keep that, stop the boxes that are ahead. Otherwise add --despite-warnings"
    )]
    OtherHistory(Vec<Seat>),
    #[error(
        "the boxes have two histories, so the vault was once restored from images and reopened. The copies of boxes \
         {ahead:?} would discard all that boxes {behind:?} have committed since. No box can tell which history was given \
         up. Have the custodians decide, stop the boxes that have that one, and propose again"
    )]
    TwoHistories { ahead: Vec<Seat>, behind: Vec<Seat> },
    #[error(
        "the chips of boxes {0:?} lost power with no warning, so they cannot vouch for the last 25 minutes, and too \
         few others can. Nothing is lost. Bring up the boxes that are down, or see \"After a power cut with no \
         warning\" in docs/tpm.md"
    )]
    MarksInexact(Vec<Seat>),
    #[error(
        "the chips of boxes {0:?} are copies, or on other machines than when they last served, and too few others can \
         accept. Their originals may have acknowledged more. Bring up those, or the boxes that are down. If they are gone \
         for good, propose `reopen --give-up-exactness`. Chips say the same if a power cut tore their marks under release \
         0.2.0. That order then loses nothing, unless a disk was put back too"
    )]
    Copied(Vec<Seat>),
    #[error(
        "a fleet's first opening needs the box in seat 0, so start or mend it. If its chip is gone or has lost its \
         marks, found a new fleet on new chips: this one holds nothing yet"
    )]
    NoFounder,
    #[error("the boxes are in the last possible era, so no order can name a higher one")]
    ErasSpent,
}

/// Drafts the order for the boxes that answered, or says why they could not carry one out.
///
/// If it `may_be_inexact`, it gives up exactness where too few of the chips that have a say are exact.
pub fn draft(
    fleet: FleetId,
    charter: &Charter,
    statuses: &[Status],
    without: &BTreeSet<Seat>,
    may_be_inexact: bool,
) -> Result<Reopening, StaysClosed> {
    let mut named = running_boxes(statuses);
    let followed = era_to_follow(charter.majority(), statuses);
    named.retain(|seat, status| status.era <= followed && !without.contains(seat));
    // A copy may have given a seat its vote, though no ledger shows that yet.
    let incarnations = named.values().map(|it| it.incarnation).collect();
    named.retain(|seat, _| charter.site_of(*seat).is_some());
    let all = terms(charter, &named, may_be_inexact);
    // Some chips have no say, by the ledgers or by a copy. Their boxes cannot lead, so their copies are no use either.
    let latest = latest_in_force(statuses);
    named.retain(|seat, _| latest.is_none_or(|it| !it.changing_hands.contains(seat)));
    for log in 0..LOGS {
        let objections = statuses
            .iter()
            .filter_map(|status| status.logs[log].objection.as_ref());
        if let Some(latest) = objections.max_by_key(|objection| objection.era) {
            named.retain(|_, status| latest.counted.contains(&status.incarnation.tenure()));
        }
    }
    let (copies, inexact) = terms(charter, &named, may_be_inexact)
        .or(all)
        .or_else(|why| check_forks(statuses).and(Err(why)))?;
    // A log that is a step ahead of log 0 needs a majority of exact chips among its own seats. And boxes draft their
    // ballots by the seats in their ledgers, though the step may have been committed.
    let stepping = latest.filter(|it| it.stepping.is_some());
    let ahead = stepping.and_then(InForce::stepped);
    let has_too_few = |it: &InForce| {
        let mut counted = sound_boxes(&it.charter, statuses);
        counted.retain(|seat, _| !it.changing_hands.contains(seat));
        terms(&it.charter, &counted, may_be_inexact).is_ok_and(|(_, inexact)| inexact)
    };
    let inexact = inexact || ahead.iter().chain(stepping).any(has_too_few);
    let furthest = statuses.iter().find(|status| status.era == followed);
    let rosters = statuses.iter().map(|status| &status.roster);
    Ok(Reopening {
        fleet,
        era: followed.checked_add(1).ok_or(StaysClosed::ErasSpent)?,
        previous: furthest.expect("it is some box's era").era_proof,
        copies,
        incarnations,
        without: without.iter().copied().collect(),
        inexact,
        roster: rosters.max_by_key(|roster| roster.serial).cloned(),
        successions: Vec::new(),
    })
}

/// Chips that were put back accept an order that discards a commit. So every box is a witness against one, even if
/// it has halted, is retired, or is left out.
///
/// Only a commit counts. A host can give its own box a longer copy, and would keep the vault closed with it. On TPMs,
/// whose eras only rise, the disk of a history that an earlier rollback abandoned holds up nothing either.
pub fn check_commits<'a>(
    order: &Reopening,
    witnesses: impl IntoIterator<Item = &'a Status> + Clone,
) -> Result<(), StaysClosed> {
    for status in witnesses.clone() {
        let commits = status.logs.iter().map(|log| log.last_commit);
        if let Some((log, commit)) = commits
            .enumerate()
            .find(|(log, at)| *at > order.copies[*log])
        {
            let (seat, index) = (status.incarnation.seat(), commit.index);
            return Err(StaysClosed::CommitMissing { seat, log, index });
        }
    }
    check_forks(witnesses)
}

/// Stand-ins that were put back forget their era, so the history in use can compare lower than one that was abandoned.
/// An order names the boxes that may act on it, so they choose among no other copies than these.
fn check_forks<'a>(witnesses: impl IntoIterator<Item = &'a Status>) -> Result<(), StaysClosed> {
    let mut all = Vec::from_iter(witnesses);
    all.retain(|it| it.in_force.charter.tpm.is_none());
    let leaves = |ahead: &Status, behind: &Status| {
        (0..LOGS).any(|log| went_around(ahead, log, behind.logs[log].last_commit))
    };
    let seats = |are_such: &dyn Fn(&Status, &Status) -> bool| {
        let such = all
            .iter()
            .filter(|one| all.iter().any(|it| are_such(one, it)));
        Vec::from_iter(BTreeSet::from_iter(such.map(|it| it.incarnation.seat())))
    };
    let (ahead, behind) = (seats(&leaves), seats(&|one, other| leaves(other, one)));
    match ahead.is_empty() {
        true => Ok(()),
        false => Err(StaysClosed::TwoHistories { ahead, behind }),
    }
}

/// Whether a log's copy is past that commit, and shows that it does not have it.
fn went_around(status: &Status, log: usize, commit: Position) -> bool {
    let (copy, ends) = (status.logs[log].copy, &status.era_ends[log]);
    let last_by_then = ends.iter().find(|end| end.era() <= commit.era());
    let lacks_it = |end: &Position| {
        end.era() < commit.era() || end.index < commit.index || end.is_of_a_rival_opening(commit)
    };
    let is_past = ends.first().is_some_and(|end| *end > commit);
    copy > commit
        && (copy.is_of_a_rival_opening(commit) || is_past && last_by_then.is_some_and(lacks_it))
}

/// A box that was cut off just then cannot know that its last entries were committed, and chips that were put back do
/// not know either. Only people can tell that from a host that hoards entries which never were.
pub(super) fn check_copies<'a>(
    order: &Reopening,
    witnesses: impl IntoIterator<Item = &'a Status>,
) -> Result<(), StaysClosed> {
    let is_longer = |it: &&Status| (0..LOGS).any(|log| it.logs[log].copy > order.copies[log]);
    let longer = witnesses.into_iter().filter(is_longer);
    let seats = BTreeSet::from_iter(longer.map(|it| it.incarnation.seat()));
    match seats.is_empty() {
        true => Ok(()),
        false => Err(StaysClosed::LongerCopies(Vec::from_iter(seats))),
    }
}

/// A majority of chips acknowledges each commit, so one that a majority has not heard of shows that they were put back.
/// They may have served since, in a history that compares lower than the one which they left.
pub(super) fn check_history(charter: &Charter, statuses: &[Status]) -> Result<(), StaysClosed> {
    let behind = (0..LOGS).map(|log| {
        let terms = statuses.iter().map(|it| it.logs[log].last_commit.term);
        let latest = terms.max().unwrap_or_default();
        reopened_seats(charter, statuses, log, |marks| {
            marks.logs[log].term < latest
        })
    });
    let most = behind.max_by_key(Vec::len).unwrap_or_default();
    match most.len() < charter.majority() {
        true => Ok(()),
        false => Err(StaysClosed::OtherHistory(most)),
    }
}

/// The seats with such marks that have acknowledged something in that log since a reopening, which alone can fork it.
/// A box whose seat was removed has rightly heard of nothing since.
pub(super) fn reopened_seats(
    charter: &Charter,
    statuses: &[Status],
    log: usize,
    are_such: impl Fn(&Marks) -> bool,
) -> Vec<Seat> {
    let is_reopened = |at: Position| at != Position::UNKNOWN && at.era() > 1;
    let counts = |it: &&Status| is_reopened(it.marks.logs[log]) && are_such(&it.marks);
    let has_seat = |it: &&Status| charter.site_of(it.incarnation.seat()).is_some();
    let counted = statuses.iter().filter(counts).filter(has_seat);
    Vec::from_iter(BTreeSet::from_iter(counted.map(|it| it.incarnation.seat())))
}

/// The highest era of any box, but for those that are absurdly far ahead of the era that a `majority` has reached.
pub fn era_to_follow<'a>(majority: usize, statuses: impl IntoIterator<Item = &'a Status>) -> u32 {
    let mut eras: Vec<u32> = statuses.into_iter().map(|status| status.era).collect();
    eras.sort();
    let reached = eras
        .get(eras.len().saturating_sub(majority))
        .copied()
        .unwrap_or_default();
    eras.into_iter()
        .rfind(|era| *era <= reached.saturating_add(FOLLOWED_ERAS))
        .unwrap_or_default()
}

/// The latest that any box knows to be committed.
pub fn latest_in_force(statuses: &[Status]) -> Option<&InForce> {
    statuses
        .iter()
        .map(|status| &status.in_force)
        .max_by_key(|in_force| (in_force.serial(), in_force.revision))
}

/// The freshest copies, and whether exactness must be given up.
fn terms(
    charter: &Charter,
    named: &BTreeMap<Seat, &Status>,
    may_be_inexact: bool,
) -> Result<([Position; LOGS], bool), StaysClosed> {
    let (up, needed) = (named.len(), charter.majority());
    if up < needed {
        return Err(StaysClosed::TooFewBoxes { up, needed });
    }
    let freshest = |log: usize| named.values().map(|it| it.logs[log].copy).max();
    let copies = std::array::from_fn(|log| freshest(log).unwrap_or_default());
    let refusing = |inexact| {
        let refuses = |it: &Status| vouch(&it.marks.logs, it.recall, &copies, inexact).is_err();
        Vec::from_iter(named.keys().copied().filter(|seat| refuses(named[seat])))
    };
    let (ahead, mut inexact) = (refusing(true), refusing(false));
    inexact.retain(|seat| !ahead.contains(seat));
    let able = up - ahead.len();
    if able < needed {
        let mut lost = ahead.clone();
        lost.retain(|seat| named[seat].marks.logs[0] == Position::UNKNOWN);
        return Err(match able + lost.len() >= needed {
            true => StaysClosed::MarksLost(lost),
            false => StaysClosed::LatestStateMissing {
                ahead,
                able,
                needed,
            },
        });
    }
    let needs_founder = copies[0] == Position::GENESIS;
    if needs_founder && (!named.contains_key(&0) || ahead.contains(&0)) {
        return Err(StaysClosed::NoFounder);
    }
    let too_few_are_exact = able - inexact.len() < needed || needs_founder && inexact.contains(&0);
    if too_few_are_exact && !may_be_inexact {
        return Err(match charter.tpm {
            Some(_) => StaysClosed::MarksInexact(inexact),
            None => StaysClosed::Copied(inexact),
        });
    }
    Ok((copies, too_few_are_exact))
}

/// Whether a live majority still votes in every log. Such a vault is at worst electing, and needs no order.
pub fn has_seated_majority(charter: &Charter, statuses: &[Status]) -> bool {
    let boxes = sound_boxes(charter, statuses);
    // A chip that has accepted a later order acknowledges nothing more in its box's era.
    let voters = || {
        boxes
            .values()
            .filter(|status| status.era >= status.marks.era)
    };
    let seated = |era, log: usize| {
        voters()
            .filter(|status| status.era == era && status.logs[log].seated)
            .count()
    };
    voters().any(|status| (0..LOGS).all(|log| seated(status.era, log) >= charter.majority()))
}

/// Whether a ballot for this era or a later one has carried, and the vault waits only for boxes to read or fetch records.
pub(super) fn is_catching_up(charter: &Charter, statuses: &[Status], era: u32) -> bool {
    let entered = || {
        statuses
            .iter()
            .filter(|it| it.era >= era && it.halted.is_none())
    };
    entered().count() >= charter.majority()
        && entered().any(|it| !it.whole)
        && (0..LOGS).all(|log| entered().any(|it| it.logs[log].leader.is_some()))
}

/// A box that is cut off, or waits for its disk, keeps its seat and is of no use to the others.
pub(super) fn has_serving_majority(charter: &Charter, mut statuses: Vec<Status>) -> bool {
    statuses.retain(|status| status.ready);
    let links = sound_boxes(charter, &statuses).into_iter();
    let links = links.map(|(seat, status)| (seat, status.reaches.clone()));
    has_seated_majority(charter, &statuses) && are_connected(charter.majority(), &links.collect())
}

fn sound_boxes<'a>(charter: &Charter, statuses: &'a [Status]) -> BTreeMap<Seat, &'a Status> {
    let mut boxes = running_boxes(statuses);
    boxes.retain(|seat, _| charter.site_of(*seat).is_some());
    boxes
}

/// With a seat or without.
fn running_boxes(statuses: &[Status]) -> BTreeMap<Seat, &Status> {
    let latest = latest_in_force(statuses);
    let retired = |status: &Status| {
        latest.is_some_and(|latest| latest.is_retired(status.incarnation.tenure()))
    };
    let sound = statuses
        .iter()
        .filter(|status| status.halted.is_none() && !retired(status));
    sound
        .map(|status| (status.incarnation.seat(), status))
        .collect()
}

#[cfg(test)]
mod tests {
    use hushvault_edge::token::Issuer;
    use hushvault_kernel::LogStatus;
    use hushvault_kernel::governance::{PublicKey, SeatHolder};
    use hushvault_kernel::hardware::Recall;
    use hushvault_kernel::order::{EraProof, Incarnation, Roster, RosterProof};
    use hushvault_protocol::fleet::Stretching;

    use super::*;

    const FLEET: FleetId = FleetId([7; 32]);

    fn five_seats() -> Charter {
        Charter {
            seats: (0..5)
                .map(|site| SeatHolder {
                    site,
                    chip: PublicKey([site; 32]),
                })
                .collect(),
            custodians: vec![PublicKey([9; 32])],
            threshold: 1,
            issuers: (&Issuer::from_seed([9; 32])).into(),
            guesses: 10,
            allowance: Charter::ALLOWANCE,
            deletions: Charter::DELETIONS,
            writes: Charter::WRITES,
            stretching: Stretching::CHEAP,
            pepper: None,
            block_facts: 8,
            format: hushvault_kernel::formats::FORMATS.newest,
            test_fleet: false,
            production: false,
            tpm: None,
        }
    }

    /// A restarted box whose disk reaches index `copy`, and whose chip remembers index `mark`.
    fn waiting(seat: Seat, copy: u64, mark: u64) -> Status {
        let at = |index| Position {
            term: 1 << 32,
            index,
        };
        let log = |_| LogStatus {
            copy: at(copy),
            ..LogStatus::default()
        };
        Status {
            release: String::new(),
            incarnation: Incarnation([1, 1, 1, 1, 1, 1, 1, seat]),
            state: None,
            ready: false,
            whole: false,
            halted: None,
            stall: None,
            reaches: (0..5).collect(),
            era: 1,
            era_proof: EraProof([seat; 32]),
            marks: Marks {
                era: 1,
                logs: [at(mark); LOGS],
            },
            recall: Recall::Exact,
            inexact_reopenings: 0,
            era_ends: Default::default(),
            epochs: Default::default(),
            refused_order: None,
            in_force: InForce::at_founding(FLEET, five_seats()),
            roster: Roster {
                serial: 0,
                custodians: five_seats().custodians,
                threshold: 1,
                proof: RosterProof([0; 32]),
            },
            logs: std::array::from_fn(log),
        }
    }

    fn drafted(statuses: &[Status], may_be_inexact: bool) -> Result<Reopening, StaysClosed> {
        draft(
            FLEET,
            &five_seats(),
            statuses,
            &BTreeSet::new(),
            may_be_inexact,
        )
    }

    fn seated(seat: Seat) -> Status {
        let mut status = waiting(seat, 9, 9);
        status.logs.iter_mut().for_each(|log| log.seated = true);
        status
    }

    #[test]
    fn an_era_that_has_leaders_and_waits_for_a_disk_has_not_failed() {
        let mut statuses = [0, 1, 2].map(|seat| Status {
            era: 2,
            whole: seat > 0,
            ..waiting(seat, 5, 5)
        });
        assert!(!is_catching_up(&five_seats(), &statuses, 2));
        statuses[1]
            .logs
            .iter_mut()
            .for_each(|log| log.leader = Some(1));
        assert!(is_catching_up(&five_seats(), &statuses, 2));
        assert!(!is_catching_up(&five_seats(), &statuses, 3));
    }

    #[test]
    fn an_order_names_the_freshest_copy_and_an_era_above_every_chips() {
        let mut statuses = [waiting(0, 5, 5), waiting(1, 9, 9), waiting(2, 0, 9)];
        statuses[2].era = 4;
        let order = drafted(&statuses, false).unwrap();
        assert_eq!((order.era, order.copies[0].index), (5, 9));
        assert_eq!(order.previous, statuses[2].era_proof);
    }

    /// See `journal/bugs/reopening-drafted-to-fail.md`.
    #[test]
    fn no_order_rests_on_a_copy_that_only_a_seat_which_changes_hands_has() {
        let mut statuses = [0, 1, 2, 3].map(|seat| waiting(seat, 5, 5));
        statuses[3] = waiting(3, 9, 9);
        assert_eq!(drafted(&statuses, false).unwrap().copies[0].index, 9);
        (statuses.iter_mut()).for_each(|it| it.in_force.changing_hands.push(3));
        assert_eq!(drafted(&statuses, false).unwrap().copies[0].index, 5);
    }

    /// See `journal/bugs/new-seat-has-no-say.md`.
    #[test]
    fn an_order_names_a_box_whose_seat_no_ledger_shows_yet() {
        let statuses = [0, 1, 2, 5].map(|seat| waiting(seat, 5, 5));
        let order = drafted(&statuses, false).unwrap();
        assert_eq!(order.incarnations, statuses.map(|it| it.incarnation));
    }

    /// See `journal/bugs/tpm-misses-an-upgrade.md`.
    #[test]
    fn a_minority_that_was_walked_far_ahead_is_not_followed() {
        let mut statuses = [0, 1, 2, 3, 4].map(|seat| waiting(seat, 9, 9));
        (statuses[0].era, statuses[1].era) = (u32::MAX, 2 + FOLLOWED_ERAS);
        let order = drafted(&statuses, false).unwrap();
        assert_eq!(order.era, 2);
        let too_few = StaysClosed::TooFewBoxes { up: 2, needed: 3 };
        assert_eq!(drafted(&statuses[..4], false), Err(too_few));
    }

    #[test]
    fn halted_boxes_and_second_copies_of_a_box_make_no_majority() {
        let halted = Status {
            halted: Some("disk full".into()),
            ..waiting(2, 9, 9)
        };
        let statuses = [waiting(0, 9, 9), waiting(1, 9, 9), waiting(1, 9, 9), halted];
        assert_eq!(
            drafted(&statuses, false),
            Err(StaysClosed::TooFewBoxes { up: 2, needed: 3 })
        );
    }

    #[test]
    fn a_first_order_is_drafted_only_if_the_founder_can_accept_it() {
        let mut statuses = [0, 1, 2, 3].map(|seat| waiting(seat, 0, 0));
        for status in &mut statuses {
            status.marks = Marks::default();
            status
                .logs
                .iter_mut()
                .for_each(|log| log.copy = Position::GENESIS);
        }
        let refusal = |statuses: &[Status]| drafted(statuses, false).err();
        assert_eq!(refusal(&statuses), None);
        assert_eq!(refusal(&statuses[1..]), Some(StaysClosed::NoFounder));
        statuses[0].recall = Recall::Inexact;
        assert_eq!(refusal(&statuses), Some(StaysClosed::Copied(vec![0])));
        statuses[0].marks.logs = [Position::UNKNOWN; LOGS];
        assert_eq!(refusal(&statuses), Some(StaysClosed::NoFounder));
    }

    #[test]
    fn rolled_back_disks_leave_the_vault_closed() {
        let statuses = [
            waiting(0, 5, 9),
            waiting(1, 5, 9),
            waiting(2, 5, 9),
            waiting(3, 5, 5),
        ];
        let why = StaysClosed::LatestStateMissing {
            ahead: vec![0, 1, 2],
            able: 1,
            needed: 3,
        };
        assert_eq!(drafted(&statuses, false), Err(why));
    }

    #[test]
    fn an_order_gives_up_exactness_only_if_it_is_asked_to_and_must() {
        let mut statuses = [0, 1, 2, 3, 4].map(|seat| waiting(seat, 9, 9));
        let drafts = |statuses: &[Status]| {
            [false, true].map(|may| drafted(statuses, may).map(|order| order.inexact))
        };
        (statuses[0].recall, statuses[1].recall) = (Recall::Inexact, Recall::Inexact);
        assert_eq!(drafts(&statuses), [Ok(false), Ok(false)]);
        statuses[2].recall = Recall::Inexact;
        let why = StaysClosed::Copied(vec![0, 1, 2]);
        assert_eq!(drafts(&statuses), [Err(why), Ok(true)]);

        // An exact chip is no help once a copy has shown that it has no say.
        statuses[2].recall = Recall::Exact;
        statuses[0].logs[0].objection = Some(hushvault_kernel::RefusedCopy {
            era: 1,
            order: None,
            why: String::new(),
            counted: Vec::from_iter(statuses[..4].iter().map(|it| it.incarnation.tenure())),
        });
        assert_eq!(drafts(&statuses)[1], Ok(true));
    }

    #[test]
    fn a_chip_with_no_marks_is_no_witness_of_another_history() {
        let mut statuses = [0, 1, 2, 3].map(|seat| waiting(seat, 5, 5));
        statuses[3].marks = Marks {
            era: 0,
            logs: [Position::UNKNOWN; LOGS],
        };
        let order = drafted(&statuses, false).unwrap();
        let warning = crate::ceremony::warnings::of_history(&order, &five_seats(), &statuses);
        assert_eq!(warning, None);
    }

    #[test]
    fn a_box_that_has_its_seat_and_is_not_ready_makes_no_serving_majority() {
        let mut statuses = [0, 1, 2].map(|seat| Status {
            ready: true,
            ..seated(seat)
        });
        assert!(has_serving_majority(&five_seats(), statuses.to_vec()));
        statuses[2].ready = false;
        assert!(!has_serving_majority(&five_seats(), statuses.to_vec()));
    }

    #[test]
    fn boxes_that_reach_each_other_only_through_those_that_go_make_no_serving_majority() {
        let serves = |reaches: [&[Seat]; 3]| {
            let status = |(seat, reaches): (Seat, &[Seat])| Status {
                ready: true,
                reaches: reaches.iter().copied().collect(),
                ..seated(seat)
            };
            has_serving_majority(&five_seats(), (0..).zip(reaches).map(status).collect())
        };
        assert!(serves([&[1], &[0, 2], &[1]]));
        assert!(!serves([&[3, 4], &[2, 3, 4], &[1, 3, 4]]));
    }

    #[test]
    fn a_seated_majority_needs_every_log_and_chips_still_in_its_era() {
        let mut statuses = [seated(0), seated(1), seated(2), waiting(3, 0, 0)];
        assert!(has_seated_majority(&five_seats(), &statuses));
        statuses[0].marks.era = 2;
        assert!(!has_seated_majority(&five_seats(), &statuses));
        statuses[0] = seated(0);
        statuses[0].logs[4].seated = false;
        assert!(!has_seated_majority(&five_seats(), &statuses));
    }

    #[test]
    fn a_copy_or_a_mark_beyond_the_orders_copies_draws_a_warning() {
        let named = [0, 1, 2].map(|seat| waiting(seat, 5, 5));
        let order = drafted(&named, false).unwrap();
        let mut lost = waiting(3, 5, 5);
        lost.marks.logs = [Position::UNKNOWN; LOGS];
        let warns = |other| crate::ceremony::warnings::of_tails(&order, &[other]).is_some();
        let others = [waiting(3, 5, 5), lost, waiting(3, 6, 5), waiting(3, 0, 6)];
        assert_eq!(others.map(warns), [false, false, true, true]);
    }

    #[test]
    fn a_commit_that_a_majority_has_not_heard_of_may_be_of_an_abandoned_fork() {
        let in_terms = |terms: [(u64, u64); 4]| {
            let mut statuses = [0, 1, 2, 3].map(|seat| waiting(seat, 5, 5));
            for (status, (era, term)) in statuses.iter_mut().zip(terms) {
                let term = (era << 32) + term;
                let at = Position { term, index: 5 };
                (status.marks.era, status.marks.logs[1]) = (era as u32, at);
                (status.logs[1].copy, status.logs[1].last_commit) = (at, at);
            }
            let order = drafted(&statuses, false).unwrap();
            let warning = crate::ceremony::warnings::of_history(&order, &five_seats(), &statuses);
            (
                check_history(&five_seats(), &statuses).is_err(),
                warning.is_some(),
            )
        };
        assert_eq!(in_terms([(2, 1), (2, 1), (2, 1), (2, 7)]), (true, true));
        assert_eq!(in_terms([(2, 1), (2, 1), (2, 7), (2, 7)]), (false, false));
        assert_eq!(in_terms([(2, 1), (2, 1), (3, 1), (3, 1)]), (false, true));
        assert_eq!(in_terms([(1, 1), (1, 1), (1, 1), (2, 1)]), (false, false));
    }

    #[test]
    fn no_order_is_drafted_for_two_histories_and_a_box_that_only_missed_eras_holds_up_none() {
        let with_history = |seat, ends: &[(u64, u64, u64)]| {
            let at = |&(era, opening, index): &(u64, u64, u64)| Position {
                term: (era << 32) + (opening << 24),
                index,
            };
            let (mut status, last) = (waiting(seat, 5, 5), at(&ends[0]));
            (
                status.marks.logs[1],
                status.logs[1].copy,
                status.logs[1].last_commit,
            ) = (last, last, last);
            status.era_ends[1] = ends.iter().map(at).collect();
            status
        };
        let check = |ends: &[_]| {
            let ours = [(2, 1, 20), (1, 0, 9)];
            let all = [
                with_history(0, &ours),
                with_history(1, &ours),
                with_history(2, ends),
            ];
            check_commits(&drafted(&all, false)?, &all)
        };
        assert_eq!(
            check(&[(4, 0, 40), (3, 0, 30), (2, 1, 20), (1, 0, 9)]),
            Ok(())
        );
        for abandoned in [
            &[(2, 7, 30), (1, 0, 9)][..],
            &[(3, 0, 30), (1, 0, 9)],
            &[(4, 0, 40), (3, 0, 30), (2, 0, 25), (1, 0, 9)],
            &[(3, 0, 30), (2, 1, 19), (1, 0, 9)],
        ] {
            let (ahead, behind) = (vec![2], vec![0, 1]);
            assert_eq!(
                check(abandoned),
                Err(StaysClosed::TwoHistories { ahead, behind })
            );
        }
    }

    #[test]
    fn boxes_whose_seats_were_removed_are_no_sign_of_another_history() {
        let statuses = Vec::from_iter((0..8).map(|seat| {
            let (mut status, era) = (waiting(seat, 5, 5), if seat < 5 { 3 } else { 2 });
            let at = Position {
                term: u64::from(era) << 32,
                index: 5,
            };
            (status.marks.era, status.marks.logs[1]) = (era, at);
            (status.logs[1].copy, status.logs[1].last_commit) = (at, at);
            status
        }));
        let order = drafted(&statuses, false).unwrap();
        let warning = crate::ceremony::warnings::of_history(&order, &five_seats(), &statuses);
        assert_eq!(warning, None);
    }

    #[test]
    fn a_commit_beyond_the_copies_stops_an_order_and_a_tail_or_an_abandoned_fork_does_not() {
        let mut named = [0, 1, 2].map(|seat| waiting(seat, 5, 5));
        let mut survivor = waiting(3, 9, 9);
        survivor.logs[2].last_commit = named[0].logs[2].copy;
        let order = drafted(&named, false).unwrap();
        assert_eq!(check_commits(&order, [&survivor]), Ok(()));

        survivor.logs[2].last_commit.index = 6;
        let (seat, log, index) = (3, 2, 6);
        let why = StaysClosed::CommitMissing { seat, log, index };
        assert_eq!(check_commits(&order, [&survivor]), Err(why));

        named[0].logs[2].copy.term = 2 << 32;
        let order = drafted(&named, false).unwrap();
        assert_eq!(check_commits(&order, [&survivor]), Ok(()));
    }
}
