//! Orders as files, for custodians whose keys are on separate machines: propose, sign, gather and submit.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use hushvault_box::admin::SignedStatement;
use hushvault_core::amendment::{Amendment, InForce, Provision};
use hushvault_core::charter::{PublicKey, Signature};
use hushvault_core::order::{Order, Signed, SignedOrder};
use hushvault_core::{Seat, Status};
use hushvault_protocol::FleetId;
use hushvault_protocol::format::Format;
use serde::{Deserialize, Serialize};

use super::open::{advice_to_go_without, all_but};
use super::{Custodian, draft, failed_openers, latest_in_force};
use crate::admin::{Admins, commonest_refusal, one_for_each_seat};

const GLANCE: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(60);

/// An order with the signatures that it has so far. It holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderFile {
    version: Format<1>,
    #[serde(flatten)]
    pub paper: Paper,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Paper {
    Reopening(SignedOrder),
    Amendment(Signed<Amendment>),
}

impl OrderFile {
    pub async fn propose_amendment(admins: &Admins, change: Provision) -> Result<Self> {
        let (_, in_force) = look(admins).await?;
        let order = Amendment {
            fleet: in_force.fleet,
            serial: in_force.serial() + 1,
            change,
        };
        in_force.preview(&order)?;
        Ok(Self {
            version: Format,
            paper: Paper::Amendment(Signed {
                order,
                signatures: Vec::new(),
            }),
        })
    }

    /// `after` are signed changes of custodians that the boxes may have lost sight of.
    pub async fn propose_reopening(
        admins: &Admins,
        after: Vec<Self>,
        without: &BTreeSet<Seat>,
    ) -> Result<Self> {
        let (statuses, in_force) = look(admins).await?;
        let ready = statuses.iter().filter(|status| status.ready).count();
        ensure!(
            ready < in_force.charter.majority(),
            "the vault serves, and needs no order"
        );
        let mut order = draft(
            in_force.fleet,
            &in_force.charter,
            &all_but(without, &statuses),
        )?;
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
        order.successions.sort_by_key(|signed| signed.order.serial);
        Ok(Self {
            version: Format,
            paper: Paper::Reopening(Signed {
                order,
                signatures: Vec::new(),
            }),
        })
    }

    pub fn fleet(&self) -> FleetId {
        match &self.paper {
            Paper::Reopening(signed) => signed.order.fleet,
            Paper::Amendment(signed) => signed.order.fleet,
        }
    }

    pub fn digest(&self) -> [u8; 32] {
        match &self.paper {
            Paper::Reopening(signed) => signed.order.digest(),
            Paper::Amendment(signed) => signed.order.digest(),
        }
    }

    /// The signatures that are valid, whoever made them.
    pub fn signatures(&self) -> Vec<(PublicKey, Signature)> {
        let (Paper::Reopening(Signed { signatures, .. })
        | Paper::Amendment(Signed { signatures, .. })) = &self.paper;
        signatures
            .iter()
            .copied()
            .filter(|(key, signature)| key.signed(&self.digest(), signature))
            .collect()
    }

    /// Fails if this would reopen the vault from before the statement. Chips whose marks were put back cannot tell.
    pub fn check_against(&self, statement: SignedStatement) -> Result<()> {
        let committed = statement.verify(self.fleet())?.committed;
        let Paper::Reopening(signed) = &self.paper else {
            return Ok(());
        };
        match signed
            .order
            .copies
            .iter()
            .zip(committed)
            .position(|(copy, committed)| *copy < committed)
        {
            Some(log) => bail!(
                "the order would undo part of log {log} that your statement shows as committed. Do not sign it; \
                 find out where the latest disks are"
            ),
            None => Ok(()),
        }
    }

    pub fn sign(&mut self, custodian: &Custodian) {
        let signature = match &self.paper {
            Paper::Reopening(signed) => custodian.sign(&signed.order),
            Paper::Amendment(signed) => custodian.sign(&signed.order),
        };
        self.add(vec![(custodian.public_key(), signature)]);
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

    fn add(&mut self, mut all: Vec<(PublicKey, Signature)>) {
        all.extend(self.signatures());
        all.sort_by_key(|(key, _)| *key);
        all.dedup_by_key(|(key, _)| *key);
        let (Paper::Reopening(Signed { signatures, .. })
        | Paper::Amendment(Signed { signatures, .. })) = &mut self.paper;
        *signatures = all;
    }

    /// Returns once the boxes say that the order is carried out.
    pub async fn submit(&self, admins: &Admins) -> Result<()> {
        match &self.paper {
            Paper::Reopening(signed) => reopen(admins, signed).await,
            Paper::Amendment(signed) => amend(admins, signed).await,
        }
    }
}

async fn reopen(admins: &Admins, signed: &SignedOrder) -> Result<()> {
    let (before, _) = look(admins).await?;
    let answers = join_all(admins.ports.iter().map(|admin| admin.order(signed))).await;
    let taken = answers.iter().flatten().count();
    ensure!(
        taken > 0,
        "no box took the order; for example, {}",
        commonest_refusal(&answers)
    );
    let deadline = Instant::now() + PATIENCE;
    loop {
        let (statuses, in_force) = look(admins).await?;
        let in_era = || {
            statuses
                .iter()
                .filter(|status| status.era == signed.order.era)
        };
        if in_era().filter(|status| status.ready).count() >= in_force.charter.majority() {
            return Ok(());
        }
        let mut objections = in_era()
            .flat_map(|status| &status.logs)
            .filter_map(|log| log.objection.as_ref());
        if let Some(objection) = objections.find(|objection| objection.era == signed.order.era) {
            bail!("the vault stays closed: {}", objection.why);
        }
        let why = statuses
            .iter()
            .find_map(|status| status.refused_order.as_deref());
        ensure!(
            Instant::now() < deadline,
            "{taken} boxes took the order, but the vault is not open yet: {}{}",
            why.unwrap_or("boxes may still be fetching; watch `hushvault fleet status`"),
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

/// A box may die with the amendment, so it is offered again until it or a rival is committed.
async fn amend(admins: &Admins, signed: &Signed<Amendment>) -> Result<()> {
    let (serial, deadline) = (signed.order.serial, Instant::now() + PATIENCE);
    loop {
        let (statuses, in_force) = look(admins).await?;
        match in_force
            .amendments
            .iter()
            .find(|decided| decided.order.serial == serial)
        {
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
            None => {
                let answers =
                    join_all(admins.ports.iter().map(|admin| admin.amendment(signed))).await;
                // Boxes also turn it down once they have carried it out.
                if answers.iter().all(Result::is_err)
                    && look(admins).await?.1.serial() == in_force.serial()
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

async fn look(admins: &Admins) -> Result<(Vec<Status>, InForce)> {
    let statuses = one_for_each_seat(admins.reports().await.into_iter().flatten());
    let in_force = latest_in_force(&statuses)
        .context("no box of this fleet answers; check the admin addresses and the fleet file")?
        .clone();
    Ok((statuses, in_force))
}
