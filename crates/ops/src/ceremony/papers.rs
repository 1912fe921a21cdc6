//! Orders as files, for custodians whose keys are on separate machines: propose, sign, gather and submit.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use hushvault_kernel::amendment::{Amendment, InForce, Provision};
use hushvault_kernel::charter::{Charter, PublicKey, Signature};
use hushvault_kernel::order::{Order, OrderError, Reopening, Signed, SignedOrder};
use hushvault_kernel::{Seat, Status};
use hushvault_platform::Report;
use hushvault_protocol::FleetId;
use hushvault_protocol::format::Format;
use hushvault_protocol::signed_file::SignedFile;
use serde::{Deserialize, Serialize};

use super::draft::{has_serving_majority, is_ahead};
use super::formats::Readers;
use super::open::{WAIT_FOR_LEADERS, advice_to_go_without, all_but};
use super::{
    StaysClosed, check_commits, draft, failed_openers, has_seated_majority, latest_in_force,
    warnings,
};
use crate::admin::{Admins, commonest_refusal, genuine_report, one_for_each_seat};

const GLANCE: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(60);
/// A leader that has lost its majority steps down long before this.
const WAIT_FOR_REST: Duration = Duration::from_secs(10);
const NO_BOX: &str = "no box of this fleet answers; check the admin addresses and the fleet file";

/// An order with the signatures that it has so far. It holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderFile {
    version: Format<3>,
    #[serde(flatten)]
    pub paper: Paper,
    /// How the fleet stood at the proposal, so that a custodian's machine needs no network to know. A charter has none.
    report: Option<SignedFile<Report>>,
    /// For a reopening or a new format, every report that the proposer was given, whether or not the order names that box.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    witnesses: Vec<SignedFile<Report>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Paper {
    Charter(Signed<Charter>),
    Reopening(SignedOrder),
    Amendment(Signed<Amendment>),
}

/// All that a custodian is shown.
pub struct Review<'a> {
    pub file: &'a OrderFile,
    /// Those whose signatures can count: the custodians in office, and any that the order appoints.
    pub custodians: BTreeSet<PublicKey>,
    pub warnings: Vec<String>,
}

impl OrderFile {
    pub fn propose_charter(charter: Charter) -> Self {
        Self {
            version: Format,
            paper: Paper::Charter(unsigned(charter)),
            report: None,
            witnesses: Vec::new(),
        }
    }

    pub async fn propose_amendment(admins: &Admins, change: Provision) -> Result<Self> {
        let (signed, report) = admins.latest_report(None).await.context(NO_BOX)?;
        let in_force = report.status.in_force;
        let order = Amendment {
            fleet: in_force.fleet,
            serial: in_force.serial() + 1,
            nonce: rand::random(),
            change,
        };
        in_force.preview(&order)?;
        let witnesses = match order.change {
            Provision::Format { .. } => hear(admins).await.0,
            _ => Vec::new(),
        };
        Ok(Self {
            version: Format,
            paper: Paper::Amendment(unsigned(order)),
            report: Some(signed),
            witnesses,
        })
    }

    /// `after` are signed changes of custodians that the boxes may have lost sight of.
    pub async fn propose_reopening(
        admins: &Admins,
        after: Vec<Self>,
        without: &BTreeSet<Seat>,
        for_the_stranded: bool,
        may_be_inexact: bool,
    ) -> Result<Self> {
        let (witnesses, heard) = match for_the_stranded {
            true => hear(admins).await,
            false => hear_at_rest(admins, without).await?,
        };
        let (statuses, in_force) = by_seat(heard.clone())?;
        let mut order = draft(
            in_force.fleet,
            &in_force.charter,
            &all_but(without, &statuses),
            may_be_inexact,
        )?;
        check_commits(&order, &heard)?;
        for file in after {
            let Paper::Amendment(signed) = file.paper else {
                bail!("an order can only follow amendments")
            };
            match order
                .successions
                .iter_mut()
                .find(|known| known.order == signed.order)
            {
                Some(known) => known.signatures.extend(signed.signatures),
                None => order.successions.push(signed),
            }
        }
        let covered = order.roster.as_ref().map_or(0, |roster| roster.serial);
        order
            .successions
            .retain(|signed| signed.order.serial > covered);
        order.successions.sort_by_key(|signed| signed.order.serial);
        Ok(Self {
            version: Format,
            paper: Paper::Reopening(unsigned(order)),
            report: Some(admins.latest_report(None).await.context(NO_BOX)?.0),
            witnesses,
        })
    }

    pub fn into_charter(self) -> Result<Signed<Charter>> {
        match self.paper {
            Paper::Charter(signed) => Ok(signed),
            _ => bail!("the file holds an order, and no charter"),
        }
    }

    /// A charter comes before its fleet.
    pub fn fleet(&self) -> Option<FleetId> {
        match &self.paper {
            Paper::Charter(_) => None,
            Paper::Reopening(signed) => Some(signed.order.fleet),
            Paper::Amendment(signed) => Some(signed.order.fleet),
        }
    }

    /// What a custodian signs.
    pub fn digest(&self) -> [u8; 32] {
        match &self.paper {
            Paper::Charter(signed) => signed.order.digest(),
            Paper::Reopening(signed) => signed.order.digest(),
            Paper::Amendment(signed) => signed.order.digest(),
        }
    }

    /// For custodians to compare by telephone.
    pub fn id(&self) -> String {
        hex::encode(&self.digest()[..16])
    }

    /// The signatures that are valid, whoever made them.
    pub fn signatures(&self) -> Vec<(PublicKey, Signature)> {
        let (Paper::Charter(Signed { signatures, .. })
        | Paper::Reopening(Signed { signatures, .. })
        | Paper::Amendment(Signed { signatures, .. })) = &self.paper;
        let digest = self.digest();
        signatures
            .iter()
            .copied()
            .filter(|(key, signature)| key.signed(&digest, signature))
            .collect()
    }

    /// Fails unless the file can be shown truthfully: it must come with its own fleet's word on how that stood.
    pub fn review(&self) -> Result<Review<'_>> {
        let (custodians, warnings) = match &self.paper {
            Paper::Charter(Signed { order, .. }) => {
                order.validate()?;
                (
                    order.custodians.iter().copied().collect(),
                    warnings::of_founding(order),
                )
            }
            Paper::Reopening(Signed { order, .. }) => {
                // As a box does, it passes over successions that the proposer has made up.
                let status = self.status()?;
                let charter = (status.in_force).after(order.roster.as_ref(), &order.successions);
                let witnesses = self.witnesses.iter().map(|it| self.read(Some(it)));
                let witnesses = witnesses.collect::<Result<Vec<_>>>()?;
                check_commits(order, witnesses.iter().chain([&status]))?;
                let mut warnings = warnings::of_reopening(order, &witnesses);
                warnings.extend(warnings::of_tails(order, &witnesses));
                warnings.extend(warnings::of_history(order, charter.majority(), &witnesses));
                warnings.extend(warnings::of_successions(order, &status.in_force));
                warnings.extend(warnings::of_inexactness(order));
                (charter.custodians.into_iter().collect(), warnings)
            }
            Paper::Amendment(Signed { order, .. }) => {
                let status = self.status()?;
                // Otherwise the order would seem out of turn, and that would be its only warning.
                ensure!(
                    order.serial.checked_sub(1) == Some(status.in_force.serial()),
                    "the report in the order's file is from another time; propose it again"
                );
                let all = status
                    .in_force
                    .charter
                    .custodians
                    .iter()
                    .chain(heirs(order));
                let mut warnings = warnings::of_amendment(order, &status);
                if let Provision::Format { format } = order.change {
                    let witnesses = self.witnesses.iter();
                    let reports = witnesses.filter_map(|it| genuine_report(it, order.fleet));
                    warnings.extend(Readers::of(format, &status.in_force, reports).warning());
                }
                (all.copied().collect(), warnings)
            }
        };
        Ok(Review {
            file: self,
            custodians,
            warnings,
        })
    }

    fn status(&self) -> Result<Status> {
        self.read(self.report.as_ref())
    }

    fn read(&self, signed: Option<&SignedFile<Report>>) -> Result<Status> {
        let signed = signed.zip(self.fleet());
        let report = signed.and_then(|(signed, fleet)| genuine_report(signed, fleet));
        let report = report
            .context("the report in the order's file is not its fleet's; propose it again")?;
        Ok(report.status)
    }

    /// Takes the signatures from another copy of the same order.
    pub fn gather(&mut self, other: &Self) -> Result<()> {
        ensure!(
            self.digest() == other.digest(),
            "the files hold different orders; all must sign the same one"
        );
        self.add(other.signatures());
        Ok(())
    }

    pub fn add(&mut self, mut all: Vec<(PublicKey, Signature)>) {
        all.extend(self.signatures());
        all.sort_by_key(|(key, _)| *key);
        all.dedup_by_key(|(key, _)| *key);
        let (Paper::Charter(Signed { signatures, .. })
        | Paper::Reopening(Signed { signatures, .. })
        | Paper::Amendment(Signed { signatures, .. })) = &mut self.paper;
        *signatures = all;
    }

    /// Returns once the boxes say that the order is carried out.
    pub async fn submit(&self, admins: &Admins) -> Result<Submitted> {
        match &self.paper {
            Paper::Charter(_) => bail!("a charter goes to `hushvault found`"),
            Paper::Reopening(signed) => reopen(admins, signed).await,
            Paper::Amendment(signed) => {
                amend(admins, signed).await?;
                if retires_a_release(&signed.order, &self.status()?.in_force) {
                    await_erasure(admins, signed.order.serial).await?;
                }
                Ok(Submitted::CarriedOut)
            }
        }
    }
}

pub enum Submitted {
    CarriedOut,
    /// The reopening's era had begun. Nothing shows whether by this order or by a rival.
    OpenAlready,
}

fn unsigned<T>(order: T) -> Signed<T> {
    Signed {
        order,
        signatures: Vec::new(),
    }
}

fn heirs(amendment: &Amendment) -> &[PublicKey] {
    match &amendment.change {
        Provision::Custodians { custodians, .. } => custodians,
        _ => &[],
    }
}

async fn hear(admins: &Admins) -> (Vec<SignedFile<Report>>, Vec<Status>) {
    let reports = admins.signed_reports(None).await.into_iter();
    reports.map(|(signed, it)| (signed, it.status)).unzip()
}

/// An order lapses when a log grows. So this waits for a vault that may only be electing, and for leaders that have
/// yet to miss their majority. If one log has refused an order, the others may be about to elect.
/// All these waits end, or one host could put off every order.
async fn hear_at_rest(
    admins: &Admins,
    without: &BTreeSet<Seat>,
) -> Result<(Vec<SignedFile<Report>>, Vec<Status>)> {
    let (began, mut last_ends) = (Instant::now(), Vec::new());
    loop {
        let (witnesses, heard) = hear(admins).await;
        let (statuses, InForce { charter, .. }) = by_seat(heard.clone())?;
        let ready = statuses.iter().filter(|status| status.ready).count();
        ensure!(
            ready < charter.majority(),
            "the vault serves, and needs no order"
        );
        let mut named = all_but(without, &statuses);
        named.retain(|status| status.halted.is_none());
        let leads =
            |it: &Status| (it.logs.iter()).any(|log| log.leader == Some(it.incarnation.seat()));
        let objects = |it: &Status| {
            let mut objections = it.logs.iter().filter_map(|log| log.objection.as_ref());
            objections.any(|objection| objection.era == it.era)
        };
        let end_of = |it: &Status| (it.marks, it.logs.each_ref().map(|log| log.copy));
        let ends = Vec::from_iter(named.iter().map(end_of));
        let wait = if has_seated_majority(&charter, &statuses) {
            WAIT_FOR_LEADERS
        } else if ends != last_ends || named.iter().any(leads) || statuses.iter().any(objects) {
            WAIT_FOR_REST
        } else {
            Duration::ZERO
        };
        if began.elapsed() >= wait {
            return Ok((witnesses, heard));
        }
        last_ends = ends;
        tokio::time::sleep(GLANCE).await;
    }
}

async fn reopen(admins: &Admins, signed: &SignedOrder) -> Result<Submitted> {
    let heard = Vec::from_iter(admins.reports().await.into_iter().flatten());
    let (before, in_force) = by_seat(heard.clone())?;
    // After a commit in its own era, the order is being submitted again. But a box that it does not name may have
    // served in that era before the others were put back.
    let is_named = |status: &&Status| signed.order.incarnations.contains(&status.incarnation);
    let is_under_way = (heard
        .iter()
        .filter(is_named)
        .flat_map(|status| &status.logs))
    .any(|log| log.last_commit.era() == signed.order.era);
    if !is_under_way {
        // Every order for one closure has the same era, so nothing shows which of them opened the vault.
        let serving = serving_era(in_force.charter.majority(), &before);
        if let Some(era) = serving.filter(|era| *era >= signed.order.era) {
            bail!(
                "the vault serves in era {era}, by this order or another, and needs none now; nothing was sent"
            );
        }
        // The draft had the copies of the boxes that it names, so what they have beyond those is news since then.
        if let Err(StaysClosed::CommitMissing { log, .. }) =
            check_commits(&signed.order, heard.iter().filter(is_named))
        {
            bail!(
                "the order has lapsed: log {log} has grown since the draft, and the order would discard a commit. \
                 Stop any box that keeps restarting, and propose it again"
            );
        }
        check_commits(&signed.order, &heard)?;
    }
    let answers = join_all(admins.ports.iter().map(|admin| admin.order(signed))).await;
    let taken = answers.iter().flatten().count();
    // Boxes turn the order down once they are in its era, which is before their first commit there.
    let (since, in_force) = look(admins).await?;
    if !(since.iter().filter(is_named)).any(|status| status.era == signed.order.era) {
        ensure!(
            taken > 0,
            "no box took the order; for example, {}",
            with_advice_on_signers(&commonest_refusal(&answers))
        );
        check_lapse(&signed.order, in_force.charter.majority(), &since)?;
    }
    let deadline = Instant::now() + PATIENCE;
    loop {
        let (statuses, in_force) = look(admins).await?;
        if serving_era(in_force.charter.majority(), &statuses) == Some(signed.order.era) {
            return Ok(match taken == 0 || is_under_way {
                true => Submitted::OpenAlready,
                false => Submitted::CarriedOut,
            });
        }
        let mut objections = (statuses.iter())
            .filter(|status| status.era == signed.order.era)
            .flat_map(|status| &status.logs)
            .filter_map(|log| log.objection.as_ref());
        if let Some(objection) = objections.find(|objection| objection.era == signed.order.era) {
            let why = with_advice_on_signers(&objection.why);
            bail!("the vault stays closed: {why}");
        }
        let why = statuses
            .iter()
            .find_map(|status| status.refused_order.as_deref());
        ensure!(
            Instant::now() < deadline,
            "{taken} boxes took the order, but the vault is not open yet: {}{}",
            why.unwrap_or("too few may reach each other, or they may still be fetching; watch `hushvault fleet status`"),
            advice_to_go_without(&failed_openers(
                &signed.order,
                in_force.charter.majority(),
                &before,
                &statuses
            ))
        );
        tokio::time::sleep(GLANCE).await;
    }
}

/// The era in which a `majority` of the seats are ready.
fn serving_era(majority: usize, statuses: &[Status]) -> Option<u32> {
    let eras = || statuses.iter().filter(|it| it.ready).map(|it| it.era);
    eras().find(|era| eras().filter(|other| other == era).count() >= majority)
}

/// Fails if too few of the boxes that the order names can still accept it.
fn check_lapse(order: &Reopening, majority: usize, statuses: &[Status]) -> Result<()> {
    let (mut restarted, mut ahead) = (Vec::new(), Vec::new());
    for named in &order.incarnations {
        let seat = named.seat();
        match statuses.iter().find(|it| it.incarnation.seat() == seat) {
            Some(status) if status.incarnation != *named => restarted.push(seat),
            Some(status) if is_ahead(status, &order.copies) => ahead.push(seat),
            _ => {}
        }
    }
    let running = order.incarnations.len() - restarted.len();
    ensure!(
        running >= majority,
        "boxes {restarted:?} have restarted, and the order names too few others; propose it again"
    );
    ensure!(
        running - ahead.len() >= majority,
        "the order has lapsed: boxes {ahead:?} have acknowledged more than its copies hold, and too few others can \
         accept it; propose it again"
    );
    Ok(())
}

/// A reopening carries out all that its copy of log 0 holds. Reports show only what is committed, so after a power
/// cut nobody can tell beforehand whether a change of custodians is among it.
fn with_advice_on_signers(why: &str) -> String {
    let advice = ". If that many have signed, a change of custodians is in doubt, as after a power cut during its \
                  `submit`. If this order has no `--after`, propose again with \
                  `--after FILE` for each signed copy of that change, and have the new ones sign. If that is what \
                  failed, the change was lost: propose without `--after`, and have the old ones sign";
    let is_that = |needed| why.contains(&OrderError::TooFewSignatures(needed).to_string());
    match (0..=u8::MAX).any(is_that) {
        true => format!("{why}{advice}"),
        false => why.into(),
    }
}

/// A box may die with the amendment, so it is offered again until it or a rival is committed.
async fn amend(admins: &Admins, signed: &Signed<Amendment>) -> Result<()> {
    let (serial, deadline) = (signed.order.serial, Instant::now() + PATIENCE);
    let mut was_taken = false;
    loop {
        let (statuses, in_force) = look(admins).await?;
        let (_, report) = admins
            .latest_report(serial.checked_sub(1))
            .await
            .context(NO_BOX)?;
        match report.amendments.first() {
            Some(decided) if decided.order != signed.order => {
                bail!("another amendment has taken serial {serial}; propose this one again")
            }
            Some(_)
                if statuses
                    .iter()
                    .any(|it| it.logs.iter().all(|log| log.amendments >= serial)) =>
            {
                return Ok(());
            }
            Some(_) => {}
            None if ends_the_majority(&signed.order, &in_force.charter, &statuses) => {
                ensure!(Instant::now() < deadline, OrderError::TooFewVotes)
            }
            None => {
                if !was_taken {
                    check_upgraded(admins, &signed.order, &in_force).await?;
                }
                let answers =
                    join_all(admins.ports.iter().map(|admin| admin.amendment(signed))).await;
                // Boxes also turn it down while their TPMs hold it up, and once they have carried it out.
                was_taken |= answers.iter().any(Result::is_ok);
                // A box learns a second late that another has its vote back.
                let is_early = commonest_refusal(&answers)
                    .contains(&OrderError::TooFewVotes.to_string())
                    && Instant::now() + 5 * GLANCE < deadline;
                if !was_taken
                    && !is_early
                    && look(admins).await?.1.serial() == report.status.in_force.serial()
                {
                    bail!(
                        "no box took the amendment; for example, {}",
                        commonest_refusal(&answers)
                    );
                }
            }
        }
        ensure!(
            Instant::now() < deadline,
            "the amendment is not yet in every log; submit it again"
        );
        tokio::time::sleep(5 * GLANCE).await;
    }
}

fn retires_a_release(amendment: &Amendment, before: &InForce) -> bool {
    let (Provision::Releases(next), Some(old)) = (&amendment.change, before.approvals()) else {
        return false;
    };
    !(old.approvals.releases.iter()).all(|release| next.cover(release.measurement))
}

/// Any box that runs a release which stays can take the amendment, and the others stop as soon as it commits.
async fn check_upgraded(admins: &Admins, amendment: &Amendment, in_force: &InForce) -> Result<()> {
    let next = match &amendment.change {
        Provision::Releases(next) if retires_a_release(amendment, in_force) => next,
        Provision::Format { format } => {
            let reports = admins.signed_reports(None).await.into_iter();
            return Readers::of(*format, in_force, reports.map(|(_, it)| it)).check();
        }
        _ => return Ok(()),
    };
    // A box that is silent may serve all the same, on the release that goes.
    let mut silent = BTreeSet::from_iter(in_force.charter.all_seats());
    let (mut behind, mut upgraded) = (BTreeSet::new(), Vec::new());
    for (_, report) in admins.signed_reports(None).await {
        let seat = report.status.incarnation.seat();
        silent.remove(&seat);
        if report.runs.is_some_and(|release| next.cover(release)) {
            upgraded.push(report.status);
        } else {
            behind.insert(seat);
        }
    }
    if has_serving_majority(&in_force.charter, upgraded) {
        return Ok(());
    }
    ensure!(
        behind.is_empty(),
        "seats {:?} still run a release that this retires, and without them the vault would close; \
         upgrade the boxes first, and see that they are ready and reach each other",
        Vec::from_iter(behind)
    );
    ensure!(
        silent.is_empty(),
        "seats {:?} do not answer, and if they run a release that this retires, the vault would close; \
         give every box's admin address, from a machine that reaches them",
        Vec::from_iter(silent)
    );
    Ok(())
}

/// One TPM that still unseals for a retired release is enough to exploit it, so every seat must say that its own does not.
async fn await_erasure(admins: &Admins, serial: u32) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let (_, in_force) = look(admins).await?;
        let (mut left, mut at_work) = (BTreeSet::from_iter(in_force.charter.all_seats()), false);
        for (_, report) in admins.signed_reports(None).await {
            let tenure = report.status.incarnation.tenure();
            if report.unseals_for < Some(serial) {
                at_work = true;
            } else if !in_force.is_retired(tenure) {
                left.remove(&tenure.seat);
            }
        }
        if left.is_empty() {
            return Ok(());
        }
        ensure!(
            at_work && Instant::now() < deadline,
            "the amendment is committed, but the release is not retired everywhere: seats {:?} have not signed that \
             their TPMs erased it, and may still give it the secrets. Start each on an approved release, and submit this \
             again. If one cannot be started, destroy its TPM",
            Vec::from_iter(left)
        );
        tokio::time::sleep(GLANCE).await;
    }
}

/// A retired chip loses its links at once. Boxes check this too, but one that has just fallen silent fools them for seconds.
fn ends_the_majority(amendment: &Amendment, charter: &Charter, statuses: &[Status]) -> bool {
    let Provision::NewChip { seat, .. } = amendment.change else {
        return false;
    };
    // If none is ready, their own refusal says more.
    statuses.iter().any(|status| status.ready)
        && !has_serving_majority(charter, all_but(&[seat].into(), statuses))
}

async fn look(admins: &Admins) -> Result<(Vec<Status>, InForce)> {
    by_seat(admins.reports().await.into_iter().flatten())
}

fn by_seat(heard: impl IntoIterator<Item = Status>) -> Result<(Vec<Status>, InForce)> {
    let statuses = one_for_each_seat(heard);
    let in_force = latest_in_force(&statuses).context(NO_BOX)?.clone();
    Ok((statuses, in_force))
}
