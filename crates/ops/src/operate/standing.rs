//! How a fleet stands, and how many more boxes it can lose.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, select_ok};
use hushvault_kernel::amendment::InForce;
use hushvault_kernel::{LOGS, LogStatus, Seat, Stall, Status, Wholeness};
use hushvault_platform::Program;
use serde::Serialize;

use super::Difference;
use crate::admin::{Admin, AdminError, Admins};
use crate::ceremony::{Progress, Rotation, era_to_follow, latest_in_force};

/// How long a fleet that could serve is given to show that it does.
const SLOW_FLEET_PATIENCE: Duration = Duration::from_secs(3);
const GLANCE: Duration = Duration::from_millis(100);

/// Someone who reaches every box's admin port.
pub struct Operator {
    /// By seat.
    pub admins: Admins,
    /// For when no box answers.
    at_first: InForce,
}

#[derive(Serialize)]
pub struct Standing {
    pub majority: usize,
    /// The boxes that serve, and are whole.
    pub ready: usize,
    /// The boxes that vote and serve, whole or not.
    pub serving: usize,
    /// A majority takes calls, though some of them may be checking their disks, or lack records.
    pub serves: bool,
    /// It serves only by fits, and these seats did not when they were first asked.
    pub faltering: Vec<usize>,
    /// The seats whose boxes were seen to be slow, if anyone has watched them.
    pub slow: Vec<usize>,
    /// How many more boxes may be lost. It is negative when too few are ready.
    pub spare: isize,
    /// A change of seats is unfinished in some log.
    pub swapping: bool,
    /// Too many boxes have signed that they have no vote, so only the custodians can make the vault serve.
    pub closed: bool,
    pub era: u32,
    /// In force, by the box that knows most amendments.
    pub format: Option<u16>,
    /// How many accounts have a key here, by the freshest box in each log. None if no box serves.
    pub accounts: Option<u64>,
    /// The records that have begun to move here from a predecessor, and are not in force.
    pub parked: Option<u64>,
    /// What is left of the custodians' last order on the seats.
    pub changing: Option<Progress>,
    /// By the box that knows most.
    pub rotation: Option<Rotation>,
    /// Only a bug or a faulty machine can cause any.
    pub differences: Vec<Difference>,
    /// By seat, and so with vacant ones.
    pub boxes: Vec<BoxStanding>,
}

#[derive(Default, Serialize)]
pub struct BoxStanding {
    pub seat: usize,
    /// None for a seat that has no vote, and is not to get one.
    pub site: Option<u8>,
    /// It is one of those of which a majority is needed.
    pub counts: bool,
    pub admin: String,
    /// It serves, and is whole. So another box's disk may be given up on its strength.
    pub ready: bool,
    /// It votes and serves, though it may still be checking its disk.
    pub serves: bool,
    /// It has signed that it has a vote in some log, and has neither halted nor been retired.
    pub has_vote: bool,
    /// Another box answers at this address.
    pub misplaced: bool,
    /// Its host says that its chip is blank.
    #[serde(skip)]
    pub unfounded: bool,
    /// It may be running, but gave no answer in time.
    #[serde(skip)]
    pub silent: bool,
    /// It will never vote again, unless it is restarted.
    pub halted: bool,
    /// It follows a leader, and has yet to check or fetch records.
    pub catching_up: bool,
    /// Some measure of what it has yet to read or fetch, if it answers.
    #[serde(skip)]
    pub backlog: Option<u64>,
    /// It waits for its disk.
    pub stalled: bool,
    /// The boxes that it could lead by its own links.
    #[serde(skip)]
    pub reaches: BTreeSet<Seat>,
    /// `ready`, or why it is not.
    pub state: String,
    pub incarnation: Option<String>,
    /// When its process started at the earliest, by the operator's clock.
    #[serde(skip)]
    pub started: Option<Instant>,
    pub release: Option<String>,
    pub program: Option<Program>,
    /// Entries behind the freshest box, in the log where it is furthest behind.
    pub lag: Option<u64>,
    /// The logs that it leads.
    pub leads: Vec<usize>,
}

impl Operator {
    /// Learns the sites from whichever box answers first.
    pub async fn meet(admins: Admins) -> Result<Self> {
        ensure!(!admins.ports.is_empty(), "give every box's admin address");
        let first = select_ok(
            admins
                .ports
                .iter()
                .map(|admin| Box::pin(admin.report(admins.fleet))),
        )
        .await;
        let mut at_first = first
            .context("no box answers; the last one asked")?
            .0
            .in_force;
        let (given, needs) = (admins.ports.len(), |it: &InForce| {
            it.charter.all_seats().last().map_or(0, usize::from) + 1
        });
        if given < needs(&at_first)
            && let Some((_, latest)) = admins.latest_report(None).await
        {
            at_first = latest.status.in_force;
        }
        let wanted = needs(&at_first);
        ensure!(
            given >= wanted,
            "the fleet has {wanted} seats; give an admin address for each, not {given}"
        );
        Ok(Self { admins, at_first })
    }

    /// A box's status, and what is known of it besides.
    async fn ask(&self, seat: usize, admin: &Admin) -> (Result<Status, AdminError>, BoxStanding) {
        let asked = Instant::now();
        let answer = admin.signed_report(self.admins.fleet, None).await;
        let report = answer.as_ref().ok().map(|(_, report)| report);
        let own = report.filter(|it| usize::from(it.status.incarnation.seat()) == seat);
        let place = BoxStanding {
            seat,
            admin: admin.0.clone(),
            started: report.and_then(|it| asked.checked_sub(it.age?)),
            program: own.and_then(|it| it.program.clone()),
            ..BoxStanding::default()
        };
        (answer.map(|(_, report)| report.status), place)
    }

    /// Slow boxes lose touch with a majority for moments, so one look may take their fleet for a dead one.
    pub async fn look_patiently(&self) -> Standing {
        let (first, began) = (self.look().await, Instant::now());
        let seated = || first.boxes.iter().filter(|it| it.counts);
        if first.serves || seated().filter(|it| it.has_vote || it.silent).count() < first.majority {
            return first;
        }
        loop {
            tokio::time::sleep(GLANCE).await;
            let mut later = self.look().await;
            if later.serves {
                later.faltering = seated().filter(|it| !it.serves).map(|it| it.seat).collect();
            }
            if later.serves || began.elapsed() > SLOW_FLEET_PATIENCE {
                return later;
            }
        }
    }

    pub async fn look(&self) -> Standing {
        let asked = self
            .admins
            .ports
            .iter()
            .enumerate()
            .map(|(seat, admin)| self.ask(seat, admin));
        let (answers, places): (Vec<_>, Vec<_>) = join_all(asked).await.into_iter().unzip();
        let answers = Vec::from_iter(answers.into_iter().enumerate().map(in_its_seat));
        // A chip that was out of reach never hears that it is retired, and goes on signing that it has its vote.
        let heard = Vec::from_iter(answers.iter().flatten().cloned());
        let latest = latest_in_force(&heard);
        let in_force = latest.unwrap_or(&self.at_first);
        let (charter, majority) = (&in_force.charter, in_force.charter.majority());
        let is_retired = |it: &Status| in_force.is_retired(it.incarnation.tenure());
        let counts = |it: &&Status| charter.site_of(it.incarnation.seat()).is_some();
        let statuses = || heard.iter().filter(counts).filter(|it| !is_retired(it));
        // The era of most boxes, since a few may have been left in any.
        let company = |one: &Status| statuses().filter(|other| other.era == one.era).count();
        let era = statuses()
            .max_by_key(|one| (company(one), one.ready, one.era))
            .map_or(0, |one| one.era);
        let eras = era..=era_to_follow(majority, &heard);
        let serves = statuses().filter(|it| it.ready && it.era == era).count() >= majority;
        let ends =
            std::array::from_fn(|log| statuses().map(|status| status.logs[log].committed).max());
        let mut boxes = Vec::new();
        for (answer, place) in answers.iter().zip(places) {
            let seat = Seat::try_from(place.seat).unwrap_or(Seat::MAX);
            let site = charter.site_of(seat);
            let place = BoxStanding {
                site: site.or(in_force.target.get(seat).map(|it| it.site)),
                counts: site.is_some(),
                ..place
            };
            boxes.push(match answer {
                _ if place.site.is_none() => BoxStanding {
                    state: "the seat is vacant".into(),
                    ..place
                },
                Ok(status) if is_retired(status) => BoxStanding {
                    state:
                        "its chip is retired; start the seat's new one, or give that box's address"
                            .into(),
                    incarnation: Some(status.incarnation.to_string()),
                    release: Some(status.release.clone()),
                    ..place
                },
                Ok(status) => place.with(status, &eras, serves, ends),
                Err(why) => BoxStanding {
                    state: why.to_string(),
                    misplaced: matches!(why, AdminError::OtherSeat(_)),
                    silent: matches!(why, AdminError::Silent),
                    unfounded: why.is_unfounded(),
                    ..place
                },
            });
        }
        name_mismatches(&mut boxes);
        let ready = boxes.iter().filter(|one| one.ready && one.counts).count();
        let serving = boxes.iter().filter(|one| one.serves && one.counts).count();
        let swapping =
            statuses().any(|status| status.ready && status.logs.iter().any(|log| log.swapping));
        // Only a signed report counts. A box that seems down may be cut off, or its host may be lying,
        // and an operator who took that for a closed vault would ask for an order that it does not need.
        let voteless = |log: usize| {
            let is_out = |it: &LogStatus| !it.seated && it.leader.is_none();
            (heard.iter().filter(counts))
                .filter(|it| it.halted.is_some() || is_retired(it) || is_out(&it.logs[log]))
                .count()
        };
        let total = |count: fn(&LogStatus) -> u64| {
            let copies = |log: usize| {
                statuses()
                    .filter(|it| it.ready && it.era == era)
                    .map(move |it| &it.logs[log])
            };
            (0..LOGS)
                .map(|log| copies(log).max_by_key(|it| it.applied).map(count))
                .sum()
        };
        Standing {
            majority,
            ready,
            serving,
            serves,
            faltering: Vec::new(),
            slow: Vec::new(),
            spare: ready as isize - majority as isize,
            swapping,
            closed: (0..LOGS).any(|log| charter.size() - voteless(log) < majority),
            era,
            changing: Progress::of(in_force),
            rotation: statuses()
                .max_by_key(|it| {
                    (
                        it.in_force.revision,
                        it.ready,
                        Reverse(it.epochs.unerased.len()),
                    )
                })
                .map(Rotation::of),
            format: latest.map(|it| it.format),
            accounts: total(|log| log.accounts),
            parked: total(|log| log.parked),
            differences: Difference::among(statuses().collect()),
            boxes,
        }
    }
}

impl Standing {
    /// Those that have a vote.
    pub fn seats(&self) -> Vec<usize> {
        let counting = self.boxes.iter().filter(|one| one.counts);
        counting.map(|one| one.seat).collect()
    }
}

/// A box that makes no link says only that it hears no leader, and one of release 0.1.0 cannot say more.
fn name_mismatches(boxes: &mut [BoxStanding]) {
    let (mut own, mut by_peers) = (BTreeMap::new(), BTreeMap::new());
    for one in boxes.iter() {
        for (peer, why) in one.program.iter().flat_map(|it| &it.mismatches) {
            own.entry(one.seat)
                .or_insert(format!("with box {peer}: {why}"));
            let words = format!("as box {} sees it: {why}", one.seat);
            by_peers.entry(usize::from(*peer)).or_insert(words);
        }
    }
    for one in boxes.iter_mut().filter(|one| !one.ready && !one.halted) {
        let known = if one.program.is_some() {
            &own
        } else {
            &by_peers
        };
        if let Some(words) = known.get(&one.seat) {
            one.state = format!("{}; version mismatch {words}", one.state);
        }
    }
}

/// Otherwise one box could be counted twice, or the wrong one be stopped. It is no reason to give up on the
/// others, since one host could cause it.
fn in_its_seat((seat, answer): (usize, Result<Status, AdminError>)) -> Result<Status, AdminError> {
    let status = answer?;
    let theirs = status.incarnation.seat();
    if usize::from(theirs) == seat {
        Ok(status)
    } else {
        Err(AdminError::OtherSeat(theirs))
    }
}

impl BoxStanding {
    /// `eras` runs from the fleet's to the highest that an order would follow. `serves` is about the fleet.
    fn with(
        self,
        status: &Status,
        eras: &RangeInclusive<u32>,
        serves: bool,
        ends: [Option<u64>; LOGS],
    ) -> Self {
        let is_serving = status.ready && status.era == *eras.start();
        let (seat, ready) = (status.incarnation.seat(), is_serving && status.whole);
        let behind = |log: usize| {
            ends[log]
                .unwrap_or_default()
                .saturating_sub(status.logs[log].applied)
        };
        Self {
            ready,
            serves: is_serving,
            backlog: Some(status.total(|log| {
                log.unchecked_records + log.missing_records + log.missing_ledger_bytes
            })),
            halted: status.halted.is_some(),
            stalled: status.stall.is_some_and(|it| it != Stall::Keyless),
            catching_up: !status.whole
                && status
                    .logs
                    .iter()
                    .any(|log| log.seated || log.leader.is_some()),
            reaches: status.reaches.clone(),
            state: match status.total(|log| log.missing_records) {
                _ if !ready && is_serving => {
                    format!(
                        "present, not whole; {}",
                        why_not_ready(status, eras, serves)
                    )
                }
                _ if !ready => why_not_ready(status, eras, serves),
                _ if status.wholeness() == Some(Wholeness::Whole) => "ready".into(),
                0 => "ready".into(),
                lost => format!("ready, but some of {lost} records are on no box"),
            },
            has_vote: status.halted.is_none() && status.logs.iter().any(|log| log.seated),
            incarnation: Some(status.incarnation.to_string()),
            release: Some(status.release.clone()),
            lag: (0..LOGS).map(behind).max(),
            leads: (0..LOGS)
                .filter(|&log| status.logs[log].leader == Some(seat))
                .collect(),
            ..self
        }
    }
}

fn why_not_ready(status: &Status, eras: &RangeInclusive<u32>, serves: bool) -> String {
    let (era, logs) = (*eras.start(), || status.logs.iter());
    if let Some(why) = &status.halted {
        format!("halted: {why}")
    } else if let Some(why) = status.stall {
        format!("waiting: {why}")
    } else if status.era > *eras.end() {
        format!(
            "driven to era {}, too far for the fleet to follow; give its seat a new chip",
            status.era
        )
    } else if status.era > era && logs().any(|log| log.last_commit.era() == status.era) {
        format!(
            "has served in era {}, which most boxes that answer have not reached; see \"A dead box\" in the runbook",
            status.era
        )
    } else if status.era > era && !serves {
        // That order may yet carry, and any later one takes this box along.
        format!("has promised era {}, and waits for a reopening", status.era)
    } else if status.era > era {
        format!(
            "stranded in era {}, which never opened; the others will join it in a later era, or else give its seat a new chip",
            status.era
        )
    } else if status.era < era {
        format!("still in era {}", status.era)
    } else if logs().any(|log| log.leader.is_none() && log.missing_ledger_bytes == 0) {
        if logs().all(|log| log.seated) {
            "has its vote, but hears no leader in some log".into()
        } else {
            "has no vote, and hears no leader in some log".into()
        }
    } else if status.wholeness() == Some(Wholeness::Unreadable) {
        Wholeness::Unreadable.to_string()
    } else if let count @ 1.. = status.total(|log| log.unavailable_records) {
        format!(
            "lacks some of {count} records, which no box has supplied; bring back every box that is away"
        )
    } else if status.total(|log| log.damaged_ledger_bytes) > 0 {
        Wholeness::Rewriting.to_string()
    } else if let count @ 1.. = status.total(|log| log.unchecked_records) {
        format!("checking its disk: {count} records to go")
    } else if status
        .in_force
        .going()
        .any(|it| it == status.incarnation.seat())
        && status.whole
    {
        "its seat is being removed".into()
    } else if status
        .in_force
        .coming()
        .any(|it| it.0 == status.incarnation.seat())
        && status.whole
    {
        "waits for its seat to be added".into()
    } else if logs().all(|log| log.seated) && status.whole {
        "stopping".into()
    } else {
        let (bytes, records): (u64, u64) = (
            logs().map(|log| log.missing_ledger_bytes).sum(),
            logs().map(|log| log.missing_records).sum(),
        );
        let gigabytes = (bytes + records * 250) as f64 / 1e9;
        match logs().filter_map(|log| log.rebuild_seconds_left).max() {
            Some(left) => {
                format!(
                    "catching up: {gigabytes:.1} GB to go, about {} min {} s left",
                    left / 60,
                    left % 60
                )
            }
            None => format!("catching up: {bytes} ledger bytes and {records} records to go"),
        }
    }
}

impl Standing {
    /// No majority serves just now, but one has its votes, and some boxes were seen to be slow.
    pub fn is_only_slow(&self) -> bool {
        let voters = self.boxes.iter().filter(|it| it.counts && it.has_vote);
        !self.serves && voters.count() >= self.majority && !self.slow.is_empty()
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self
            .boxes
            .iter()
            .map(|one| one.admin.len())
            .max()
            .unwrap_or_default();
        writeln!(
            f,
            "seat  site  {:width$}  release    commit    formats     lag  leads      state",
            "admin"
        )?;
        for BoxStanding {
            seat,
            site,
            admin,
            state,
            release,
            program,
            lag,
            leads,
            ..
        } in &self.boxes
        {
            let Some(site) = site else { continue };
            let release = release.as_deref().unwrap_or("-");
            let commit = program.as_ref().map_or("-", |it| &it.commit);
            let formats = (program.as_ref()).map_or("-".into(), |it| it.known.formats.to_string());
            let lag = lag.map_or("-".into(), |lag| lag.to_string());
            let leads = leads
                .iter()
                .map(usize::to_string)
                .collect::<Vec<_>>()
                .join(",");
            writeln!(
                f,
                "{seat:4}  {site:4}  {admin:width$}  {release:9}  {commit:8}  {formats:7}  {lag:>6}  {leads:9}  {state}"
            )?;
        }
        if let Some(progress) = &self.changing {
            write!(f, "\n{progress}")?;
        }
        if let Some(rotation) = &self.rotation {
            write!(f, "\n{rotation}")?;
        }
        let seated = Vec::from_iter(self.boxes.iter().filter(|one| one.counts));
        if let Some(accounts) = self.accounts {
            write!(f, "\nAccounts with a key here: {accounts}.")?;
        }
        if let Some(parked @ 1..) = self.parked {
            write!(f, " Unfinished moves into this fleet: {parked}.")?;
        }
        if let Some(format) = self.format {
            write!(f, "\nFormat {format} is in force.")?;
            let seated = seated.iter().map(|it| (it.seat, it.program.as_ref()));
            write!(f, "{}", crate::ceremony::advice_on_format(format, seated))?;
        }
        let Self {
            ready,
            majority,
            spare,
            era,
            ..
        } = self;
        if let present @ 1.. = self.serving - ready {
            write!(
                f,
                "\nBoxes that vote and take calls, but count as no copy yet: {present}."
            )?;
        }
        write!(
            f,
            "\n{ready} of {} boxes are ready in era {era}, and {majority} are needed: ",
            seated.len()
        )?;
        let count = |holds: fn(&BoxStanding) -> bool| seated.iter().filter(|it| holds(it)).count();
        let (answering, voters) = (
            count(|it| it.incarnation.is_some()),
            count(|it| it.has_vote),
        );
        let unfounded = count(|it| it.unfounded);
        let silent = seated.len() - answering - unfounded;
        match spare {
            ..0 if self.serves => write!(
                f,
                "the vault serves, but too few boxes are known to hold every record.\n\
                 Take no box away, and empty no disk: a box that is down may have the last copy of a record.\n\
                 Start such boxes by hand. `fleet restart` runs no command now, since that might empty a disk."
            ),
            ..0 if self.closed => write!(
                f,
                "the vault is closed.\n\
                 A majority of the boxes have no vote, as after a power cut. Start every box, and empty no disk.\n\
                 Then run `hushvault order propose --admins ... --out order.json reopen`, for the custodians to sign.\n\
                 On a local fleet, run `hushvault reopen --dir ...` instead."
            ),
            ..0 if count(|it| it.catching_up) > 0 => write!(
                f,
                "the vault does not serve yet, since boxes that it needs are checking their disks or fetching records.\n\
                 Restart no box, and empty no disk. Start those that are down: they may have what the others lack."
            ),
            ..0 if answering >= *majority && unfounded > 0 && voters + silent < *majority => {
                write!(
                    f,
                    "the vault does not serve, and only {voters} of the boxes that answer have their votes.\n\
                 An `unfounded` box can sign nothing. If its seat's old chip runs elsewhere, give that box's address.\n\
                 Otherwise the vault is closed. Start every box, and empty no disk.\n\
                 Then run `hushvault order propose --admins ... --out order.json reopen`, for the custodians to sign."
                )
            }
            ..0 if answering >= *majority && silent > 0 && voters < *majority => write!(
                f,
                "the vault does not serve, and only {voters} of the boxes that answer have their votes.\n\
                 Restart none of those, empty no disk, and start or mend the boxes that are down or have halted.\n\
                 If the silent ones are only cut off, service returns with the network. If they have lost power or are gone, it does not:\n\
                 run `hushvault order propose --admins ... --out order.json reopen`, for the custodians to sign."
            ),
            ..0 if self.is_only_slow() => write!(
                f,
                "the vault does not serve steadily, and seats {:?} are slow. Calls may still get through.\n\
                 A majority have their votes, so restart none of them. Find what starves or pauses those boxes, and then look at the network.",
                self.slow
            ),
            ..0 => write!(
                f,
                "the vault does not serve.\n\
                 Boxes that are running may still have their votes, so restart none of them that has not halted.\n\
                 Mend the network, start the boxes that are down, and look again once none is loading."
            ),
            _ if self.swapping => write!(
                f,
                "{spare} more may be lost once the seats have finished changing"
            ),
            _ => write!(f, "{spare} more may be lost"),
        }?;
        if !self.faltering.is_empty() {
            write!(
                f,
                "\nA moment ago no majority served, for want of seats {:?}. If that recurs, they are slow. Restart none.",
                self.faltering
            )?;
        }
        if self.boxes.iter().any(|one| one.stalled && !one.halted) {
            f.write_str(
                "\nBoxes that are waiting keep their votes, and a restart would lose them. Make room on their disks, \
                 or mend those, and delete no file of the vault's.",
            )?;
        }
        if self.boxes.iter().any(|one| one.halted) {
            f.write_str(
                "\nBoxes that halt have no vote to lose. Mend what they report, and then restart them.",
            )?;
        }
        (self.differences.iter()).try_for_each(|it| write!(f, "\n{it}"))
    }
}
