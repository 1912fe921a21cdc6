//! What has become of a committed amendment. People destroy keys and chips on the word that an order is carried out,
//! so that is said only while its own effect is in force.

use std::mem::discriminant;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hushvault_kernel::amendment::{Amendment, InForce, Provision};

use super::seats::{GLANCE, in_force};
use super::{Progress, Submitted, await_seats};
use crate::admin::Admins;

/// A new epoch waits some seconds for a box that is slow to store its key.
const WAIT_FOR_EPOCH: Duration = Duration::from_secs(15);
const UNHEARD: &str = "the boxes that have the latest amendments no longer answer; submit it again";

/// With `patience` this follows a change of seats to its end.
pub(super) async fn await_effect(
    admins: &Admins,
    order: &Amendment,
    patience: Option<Duration>,
    show: impl Fn(&Progress),
) -> Result<Submitted> {
    if let (Provision::Seats(target), Some(patience)) = (&order.change, patience) {
        await_seats(admins, (order.serial, target), patience, show).await?;
        return Ok(Submitted::CarriedOut);
    }
    let began = Instant::now();
    loop {
        let now = in_force(admins).await?;
        ensure!(now.serial() >= order.serial, UNHEARD);
        ensure!(
            stands(admins, order, &now).await?,
            "amendment {} was committed, but a later one has replaced it, so it is not in force. \
             `hushvault statement` lists them",
            order.serial
        );
        let has_switched = now.epochs.current.number() >= now.epochs.wanted;
        match order.change {
            Provision::Rotate if has_switched => return Ok(Submitted::CarriedOut),
            Provision::Rotate if began.elapsed() < WAIT_FOR_EPOCH => {}
            Provision::Rotate | Provision::Seats(_) => return Ok(Submitted::UnderWay),
            _ => return Ok(Submitted::CarriedOut),
        }
        tokio::time::sleep(GLANCE).await;
    }
}

/// Whether no later amendment has undone it.
async fn stands(admins: &Admins, order: &Amendment, now: &InForce) -> Result<bool> {
    Ok(match &order.change {
        Provision::TopUp { .. }
        | Provision::TopUpDeletions { .. }
        | Provision::Format { .. }
        | Provision::Rotate => true,
        Provision::NewChip { seat, chip } => now.keyholders().any(|it| it == (*seat, *chip)),
        Provision::Seats(target) => *target == now.target,
        Provision::Custodians { .. }
        | Provision::Issuers { .. }
        | Provision::Readers { .. }
        | Provision::Releases(_)
        | Provision::FleetFile(_)
        | Provision::WriteBudget { .. }
        | Provision::StandingPermit { .. }
        | Provision::Successor { .. }
        | Provision::Predecessor(_) => last_of_its_kind(admins, order, now).await? == order.change,
    })
}

async fn last_of_its_kind(admins: &Admins, order: &Amendment, now: &InForce) -> Result<Provision> {
    let (mut serial, mut last) = (order.serial, order.change.clone());
    while serial < now.serial() {
        let (_, report) = admins.latest_report(Some(serial)).await.context(UNHEARD)?;
        serial = report.amendments.last().context(UNHEARD)?.order.serial;
        let mut later = report.amendments.into_iter().map(|it| it.order.change);
        last = later
            .rfind(|it| discriminant(it) == discriminant(&order.change))
            .unwrap_or(last);
    }
    Ok(last)
}
