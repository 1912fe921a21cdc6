//! Orders as files, for custodians whose keys are on separate machines: propose, sign, gather and submit.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use hushvault_kernel::amendment::{Amendment, InForce, Provision};
use hushvault_kernel::governance::formats::AFTER_0_2_0;
use hushvault_kernel::governance::{Charter, PublicKey, Signature};
use hushvault_kernel::hardware::Recall;
use hushvault_kernel::order::{Order, OrderError, OrderId, Reopening, Signed, SignedOrder};
use hushvault_kernel::seating::Target;
use hushvault_kernel::{LOGS, Seat, Status};
use hushvault_platform::Report;
use hushvault_protocol::FleetId;
use hushvault_protocol::format::Format;
use hushvault_protocol::signed_file::SignedFile;
use serde::{Deserialize, Serialize};

use super::draft::is_catching_up;
use super::draft::{check_history, has_serving_majority};
use super::effect::await_effect;
use super::formats::Readers;
use super::former::FormerReopening;
use super::open::{ADVICE_ON_COPIES, WAIT_FOR_LEADERS, all_but, check_lapse, serving_era};
use super::seats::{Outlook, Progress};
use super::{check_commits, draft, has_seated_majority, latest_in_force, warnings};
use crate::admin::{AdminError, Admins, commonest_refusal, genuine_report, one_for_each_seat};
use crate::attest::NewChips;
use crate::turn::Turn;

const GLANCE: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(60);
/// A vault whose logs have all begun an era serves long before this.
const WAIT_TO_SERVE: Duration = Duration::from_secs(5);
pub(super) const NO_BOX: &str =
    "no box of this fleet answers; check the admin addresses and the fleet file";

/// An order with the signatures that it has so far. It holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderFile {
    version: Format<3>,
    #[serde(flatten)]
    pub paper: Paper,
    /// How the fleet stood at the proposal, so that a custodian's machine needs no network to know. A charter has none.
    report: Option<SignedFile<Report>>,
    /// For a reopening, a new format or new seats, every report that the proposer was given, whether or not the order names that box.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    witnesses: Vec<SignedFile<Report>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Paper {
    Charter(Signed<Charter>),
    #[serde(rename = "reopen")]
    Reopening(SignedOrder),
    #[serde(rename = "reopening")]
    Former(Signed<FormerReopening>),
    Amendment(Signed<Amendment>),
}

/// All that a custodian is shown.
pub struct Review<'a> {
    pub file: &'a OrderFile,
    /// Those whose signatures can count: the custodians in office, and any that the order appoints.
    pub custodians: BTreeSet<PublicKey>,
    pub warnings: Vec<String>,
    /// For an order that changes the seats.
    pub outlook: Option<Outlook>,
    /// For a charter or an order that brings in any, on TPMs.
    pub new_chips: Option<NewChips>,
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
        let (signed, report) = admins.current_report().await?.context(NO_BOX)?;
        let in_force = report.status.in_force;
        let order = Amendment {
            fleet: in_force.fleet,
            serial: in_force.serial() + 1,
            nonce: in_force.nonce(rand::random()),
            change,
        };
        in_force.preview(&order)?;
        let witnesses = match order.change {
            Provision::Format { .. } | Provision::Seats(_) => hear(admins).await.0,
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
        may_be_inexact: bool,
    ) -> Result<Self> {
        // First, so that no commit in it is beyond the copies.
        let (report, _) = admins.latest_report(None).await.context(NO_BOX)?;
        let (witnesses, heard) = hear_when_closed(admins).await?;
        let (statuses, in_force) = by_seat(heard.clone())?;
        let draft_without = |seats: &BTreeSet<Seat>| {
            draft(
                in_force.fleet,
                &in_force.charter,
                &statuses,
                seats,
                may_be_inexact,
            )
        };
        let mut order = draft_without(without)?;
        let reports = admins.signed_reports(None).await.into_iter();
        let format = in_force.format.max(AFTER_0_2_0);
        let behind = Readers::of(format, &in_force, reports.map(|(_, it)| it)).behind();
        ensure!(
            draft_without(&(without | &behind)).is_ok(),
            "seats {:?} run a release that does not know format {format}, and the vault cannot open without them; upgrade those boxes first",
            Vec::from_iter(&behind)
        );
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
            report: Some(report),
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
            Paper::Former(signed) => Some(signed.order.terms().fleet),
            Paper::Amendment(signed) => Some(signed.order.fleet),
        }
    }

    /// What a custodian signs.
    pub fn digest(&self) -> [u8; 32] {
        match &self.paper {
            Paper::Charter(signed) => signed.order.digest(),
            Paper::Reopening(signed) => signed.order.digest(),
            Paper::Former(signed) => signed.order.digest(),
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
        | Paper::Former(Signed { signatures, .. })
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
        let mut outlook = None;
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
                let witnesses = self.witnesses()?;
                check_commits(order, witnesses.iter().chain([&status]))?;
                let mut warnings = warnings::of_reopening(order, &witnesses);
                warnings.extend(warnings::of_tails(order, &witnesses));
                warnings.extend(warnings::of_history(order, &charter, &witnesses));
                warnings.extend(warnings::of_successions(order, &status.in_force));
                warnings.extend(warnings::of_inexactness(order, &charter));
                (charter.custodians.into_iter().collect(), warnings)
            }
            Paper::Former(Signed { order, .. }) => {
                let (order, in_force) = (order.terms(), self.status()?.in_force);
                let charter = in_force.after(order.roster.as_ref(), &order.successions);
                (
                    charter.custodians.into_iter().collect(),
                    vec![FormerReopening::VOID.into()],
                )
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
                if let Provision::Seats(_) = order.change {
                    let witnesses = self.witnesses.iter().map(|it| self.read(Some(it)));
                    let witnesses = witnesses.collect::<Result<Vec<_>>>()?;
                    let seen = Outlook::of(order, &status.in_force, witnesses)?;
                    warnings.extend(outlook.insert(seen).warnings());
                }
                (all.copied().collect(), warnings)
            }
        };
        Ok(Review {
            file: self,
            custodians,
            warnings,
            outlook,
            new_chips: self.new_chips()?,
        })
    }

    fn new_chips(&self) -> Result<Option<NewChips>> {
        let chips_of =
            |seats: &Target| Vec::from_iter(seats.iter().map(|(seat, it)| (seat, it.chip)));
        let (terms, chips) = match &self.paper {
            Paper::Charter(Signed { order, .. }) => {
                (order.tpm.clone(), chips_of(&Target::of(order)))
            }
            Paper::Amendment(Signed { order, .. }) => {
                let InForce {
                    charter, target, ..
                } = self.status()?.in_force;
                let mut chips = match &order.change {
                    Provision::NewChip { seat, chip } => vec![(*seat, *chip)],
                    Provision::Seats(seats) => chips_of(seats),
                    _ => Vec::new(),
                };
                // An earlier order has brought those in, and they may no longer be blank.
                let known = [chips_of(&Target::of(&charter)), chips_of(&target)].concat();
                chips.retain(|it| !known.contains(it));
                (charter.tpm, chips)
            }
            Paper::Reopening(_) | Paper::Former(_) => return Ok(None),
        };
        let terms = terms.filter(|_| !chips.is_empty());
        Ok(terms.map(|terms| NewChips { terms, chips }))
    }

    fn witnesses(&self) -> Result<Vec<Status>> {
        self.witnesses
            .iter()
            .map(|it| self.read(Some(it)))
            .collect()
    }

    fn status(&self) -> Result<Status> {
        self.read(self.report.as_ref())
    }

    fn read(&self, signed: Option<&SignedFile<Report>>) -> Result<Status> {
        let signed = signed.zip(self.fleet());
        let report = signed.and_then(|(signed, fleet)| genuine_report(signed, fleet));
        let report = report
            .context("the report in the order's file is not its fleet's; propose it again")?;
        let mut status = report.status;
        // Release 0.1.0 had no target but its seats.
        if status.in_force.target.0.is_empty() {
            status.in_force.target = Target::of(&status.in_force.charter);
        }
        Ok(status)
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
        | Paper::Former(Signed { signatures, .. })
        | Paper::Amendment(Signed { signatures, .. })) = &mut self.paper;
        *signatures = all;
    }

    /// Returns once the boxes say that the order is in force. With `patience` it follows a change of seats to its end.
    pub async fn submit(
        &self,
        admins: &Admins,
        patience: Option<Duration>,
        show: impl Fn(&Progress),
    ) -> Result<Submitted> {
        match &self.paper {
            Paper::Charter(_) => bail!("a charter goes to `hushvault found`"),
            Paper::Reopening(signed) => reopen(admins, signed, &self.witnesses()?).await,
            Paper::Former(_) => bail!(FormerReopening::VOID),
            Paper::Amendment(signed) => {
                let turn = Turn::at(admins);
                let must_erase = retires_a_release(&signed.order, &self.status()?.in_force);
                let mut done = amend(admins, &turn, signed).await;
                if done.is_ok() && must_erase {
                    done = await_erasure(admins, &turn, signed.order.serial).await;
                }
                turn.release().await;
                done?;
                await_effect(admins, &signed.order, patience, show).await
            }
        }
    }
}

pub enum Submitted {
    CarriedOut,
    /// The fleet goes to its new seats or epoch by itself.
    UnderWay,
    /// The reopening was spent. Nothing shows whether by its own use or by a rival's.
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

/// A vault that is only electing needs no order. The wait ends, or one host could put off every order.
async fn hear_when_closed(admins: &Admins) -> Result<(Vec<SignedFile<Report>>, Vec<Status>)> {
    let began = Instant::now();
    loop {
        let (witnesses, heard) = hear(admins).await;
        let (statuses, InForce { charter, .. }) = by_seat(heard.clone())?;
        ensure!(
            serving_era(&charter, &statuses).is_none(),
            "the vault serves, and needs no order"
        );
        if !has_seated_majority(&charter, &statuses) || began.elapsed() >= WAIT_FOR_LEADERS {
            return Ok((witnesses, heard));
        }
        tokio::time::sleep(GLANCE).await;
    }
}

/// The order is offered until the vault serves. The signers were `shown` these reports.
async fn reopen(admins: &Admins, signed: &SignedOrder, shown: &[Status]) -> Result<Submitted> {
    let (order, mut began, mut has_explained) = (&signed.order, Instant::now(), false);
    let (mut was_taken, mut spent_since) = (false, None);
    loop {
        let heard = Vec::from_iter(admins.reports().await.into_iter().flatten());
        // Every box may be restarting.
        let (statuses, charter) = match by_seat(heard.clone()) {
            Ok((statuses, in_force)) => (statuses, in_force.charter),
            Err(_) if was_taken && began.elapsed() < PATIENCE => {
                tokio::time::sleep(GLANCE).await;
                continue;
            }
            Err(error) => return Err(error),
        };
        let serving = serving_era(&charter, &statuses);
        match serving {
            Some(era) if era < order.era => {
                bail!("the vault serves in era {era}, and needs no order")
            }
            Some(_) if was_taken => return Ok(Submitted::CarriedOut),
            Some(_) if spent_since.is_some() => return Ok(Submitted::OpenAlready),
            _ => {}
        }
        if is_catching_up(&charter, &statuses, order.era) && (was_taken || spent_since.is_some()) {
            if !std::mem::replace(&mut has_explained, true) {
                eprintln!(
                    "The order has carried. The vault serves once enough boxes have read or fetched their records."
                );
            }
            (began, spent_since) = (Instant::now(), Some(Instant::now()));
            tokio::time::sleep(GLANCE).await;
            continue;
        }
        let without = order.without.iter().copied().collect();
        let now = draft(order.fleet, &charter, &statuses, &without, order.inexact);
        let beyond_it =
            |it: &&Status| it.recall != Recall::Lost && order.is_spent_by(&it.marks.logs);
        if statuses.iter().filter(beyond_it).count() >= charter.majority() {
            spent_since.get_or_insert(Instant::now());
        }
        if !was_taken && spent_since.is_none() && serving.is_none() {
            check_latecomers(order, &charter, shown, &heard)?;
        }
        let logs = statuses.iter().flat_map(|status| &status.logs);
        let objections = logs.filter_map(|log| log.objection.as_ref());
        let objections = objections.filter(|it| it.order == Some(OrderId::of(order.digest())));
        let mut objections = Vec::from_iter(objections.map(|it| it.why.clone()));
        if let Some(why) = objections.iter().find(|why| stops_every_ballot(why)) {
            bail!("the vault stays closed: {}", with_advice_on_signers(why));
        }
        let answers = join_all(admins.ports.iter().map(|admin| admin.order(signed))).await;
        let spent = OrderError::Spent.to_string();
        let is_spent = |it: &Result<_, AdminError>| {
            it.as_ref()
                .is_err_and(|why| why.to_string().contains(&spent))
        };
        if answers.iter().filter(|it| is_spent(it)).count() >= charter.majority() {
            let since = *spent_since.get_or_insert(Instant::now());
            let may_serve =
                since.elapsed() < WAIT_TO_SERVE || has_seated_majority(&charter, &statuses);
            ensure!(may_serve, "the vault stays closed: {spent}");
        } else {
            // Boxes say best what is wrong with an order that names none of them.
            if serving.is_none() && !order.incarnations.is_empty() {
                check_lapse(order, &charter, &statuses)?;
            }
            was_taken |= answers.iter().any(Result::is_ok);
            let why = with_advice_on_signers(&commonest_refusal(&answers));
            ensure!(was_taken, "no box took the order; for example, {why}");
        }
        let refusal = statuses.iter().find_map(|it| it.refused_order.clone());
        let refusal = objections.pop().or(refusal);
        ensure!(
            began.elapsed() < PATIENCE,
            "the vault is not open yet: {}. Submit the order again once that is mended, or propose another if boxes have started since",
            (now.err().map(|why| why.to_string()).or(refusal)).unwrap_or(ADVICE_ON_COPIES.into())
        );
        tokio::time::sleep(GLANCE).await;
    }
}

/// Another ballot may have other chips, or another box may open the copy.
fn stops_every_ballot(objection: &str) -> bool {
    let passing = (0..LOGS).map(OrderError::LedgerAhead);
    !(passing.chain([OrderError::Uncounted])).any(|it| it.to_string() == objection)
}

/// A box that has come up since the signing may know that the others were restored from images.
fn check_latecomers(
    order: &Reopening,
    charter: &Charter,
    shown: &[Status],
    heard: &[Status],
) -> Result<()> {
    let mut grown = order.clone();
    for status in heard {
        if order.incarnations.contains(&status.incarnation) {
            grown.copies = std::array::from_fn(|log| status.logs[log].copy.max(grown.copies[log]));
        }
    }
    check_commits(&grown, heard)?;
    if check_history(charter, shown).is_ok() {
        check_history(charter, heard)?;
    }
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
async fn amend(admins: &Admins, turn: &Turn<'_>, signed: &Signed<Amendment>) -> Result<()> {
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
            None if !was_taken && meets_a_restart(turn, &signed.order, &in_force.charter).await => {
                turn.release().await;
                ensure!(
                    Instant::now() < deadline,
                    "a `fleet restart` is at work, and counts on the boxes as they are; submit this once it has ended"
                )
            }
            None if ends_the_majority(&signed.order, &in_force.charter, &statuses) => {
                ensure!(Instant::now() < deadline, OrderError::TooFewVotes)
            }
            None => {
                if !was_taken {
                    check_upgraded(admins, &signed.order, &in_force).await?;
                }
                let answers = join_all(admins.ports.iter().map(|it| it.amendment(signed))).await;
                // Boxes also turn it down while their TPMs hold it up, and once they have carried it out.
                was_taken |= answers.iter().any(Result::is_ok);
                // A box learns a second late that another has its vote back, or all its records.
                let refusal = commonest_refusal(&answers);
                let is_early = [OrderError::TooFewVotes, OrderError::TooFewCopies]
                    .iter()
                    .any(|it| refusal.contains(&it.to_string()))
                    && Instant::now() + 10 * GLANCE < deadline;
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
    let reports = Vec::from_iter(
        admins
            .signed_reports(None)
            .await
            .into_iter()
            .map(|(_, it)| it),
    );
    let readers = |format| Readers::of(format, in_force, reports.iter().cloned());
    // Such a box would take orders that later ones refuse, such as to give up a chip that has a last copy.
    let too_old = readers(AFTER_0_2_0).behind();
    ensure!(
        too_old.is_empty(),
        "seats {:?} run a release before 0.3.0, to which this tool gives no order; upgrade or stop those boxes, \
         or use their own release's `hushvault`",
        Vec::from_iter(too_old)
    );
    let next = match &amendment.change {
        Provision::Releases(next) if retires_a_release(amendment, in_force) => next,
        Provision::Format { format } => return readers(*format).check(),
        _ => return Ok(()),
    };
    // A box that is silent may serve all the same, on the release that goes.
    let mut silent = BTreeSet::from_iter(in_force.charter.all_seats());
    let (mut behind, mut upgraded) = (BTreeSet::new(), Vec::new());
    for report in reports {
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

/// One TPM that still unseals for a retired release is enough to exploit it, so every chip that may have the secrets
/// must say that its own does not, whether or not it has a vote yet.
async fn await_erasure(admins: &Admins, turn: &Turn<'_>, serial: u32) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let (_, in_force) = look(admins).await?;
        // A box on that release stays ready until then, and a restart would count on it.
        turn.claim(&voters(&in_force.charter)).await;
        let seats = in_force.keyholders().map(|(seat, _)| seat);
        let (mut left, mut at_work) = (BTreeSet::from_iter(seats), false);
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

/// An order that can take a box away takes the restarts' lock. Boxes that do not answer hold it up no more than they do otherwise.
async fn meets_a_restart(turn: &Turn<'_>, amendment: &Amendment, charter: &Charter) -> bool {
    use Provision::{NewChip, Releases, Seats};
    let seats = voters(charter);
    matches!(amendment.change, NewChip { .. } | Seats(_) | Releases(_))
        && turn.claim(&seats).await.refused > seats.len() / 2
}

fn voters(charter: &Charter) -> Vec<usize> {
    charter.all_seats().map(usize::from).collect()
}

async fn look(admins: &Admins) -> Result<(Vec<Status>, InForce)> {
    by_seat(admins.reports().await.into_iter().flatten())
}

fn by_seat(heard: impl IntoIterator<Item = Status>) -> Result<(Vec<Status>, InForce)> {
    let statuses = one_for_each_seat(heard);
    let in_force = latest_in_force(&statuses).context(NO_BOX)?.clone();
    Ok((statuses, in_force))
}
