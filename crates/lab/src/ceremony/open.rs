//! Opening a vault: watch the boxes, and give an order only once it is plain that they need one.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use hushvault_core::charter::Charter;
use hushvault_core::order::Reopening;
use hushvault_core::{LOGS, Status};
use hushvault_protocol::FleetId;

use super::{Custodian, draft, has_seated_majority, latest_in_force, sign};
use crate::admin::{self, Admin, AdminError};

const GLANCE: Duration = Duration::from_millis(100);
/// A refused connection may be a box that is being started at this moment.
const WAIT_FOR_DOWN: Duration = Duration::from_secs(3);
/// A silent box may be a seated one that is merely busy.
const WAIT_FOR_SILENT: Duration = Duration::from_secs(10);
/// A box that is loading may hold the freshest copy.
const WAIT_FOR_STARTING: Duration = Duration::from_secs(60);
/// A seated majority can be stuck: an unfinished swap needs a majority of the old voters as well.
const WAIT_FOR_LEADERS: Duration = Duration::from_secs(30);
/// Doubles with each order, since boxes may be fetching a large copy.
const WAIT_FOR_FIRST_ORDER: Duration = Duration::from_secs(10);

pub struct Ceremony {
    pub fleet: FleetId,
    pub charter: Charter,
    pub admins: Vec<Admin>,
    /// Those who are present. They sign whatever is drafted.
    pub custodians: Vec<Custodian>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opened {
    /// The vault was serving, or came back by itself.
    WithoutOrder,
    ByOrder {
        era: u32,
    },
}

impl Ceremony {
    /// Leaves room to give the reason within two minutes.
    pub const PATIENCE: Duration = Duration::from_secs(100);

    /// Returns once a majority serves. The error says why the vault stays closed.
    pub async fn open(&self, patience: Duration) -> Result<Opened> {
        self.open_era(0, patience).await
    }

    /// A chip that accepted an order which never carried has left the fleet's era for good. Only a later
    /// era brings it back, so this interrupts a vault that serves.
    pub async fn rejoin_stranded(&self, patience: Duration) -> Result<Opened> {
        let highest = admin::survey(&self.admins).await.iter().flatten().map(|status| status.era).max();
        self.open_era(highest.unwrap_or_default(), patience).await
    }

    /// Boxes in an era before `least` count as neither ready nor seated.
    async fn open_era(&self, least: u32, patience: Duration) -> Result<Opened> {
        let deadline = Instant::now() + patience;
        let mut opened = Opened::WithoutOrder;
        let mut pacing = Pacing::new();
        loop {
            let mut scene = Scene::of(admin::survey(&self.admins).await);
            for status in scene.up.iter_mut().filter(|status| status.era < least) {
                status.ready = false;
                status.logs.iter_mut().for_each(|log| log.seated = false);
            }
            if scene.up.iter().filter(|status| status.ready).count() >= self.charter.majority() {
                return Ok(opened);
            }
            let due = pacing.order_is_due(&scene, &self.charter);
            let late = Instant::now() >= deadline;
            match draft(self.fleet, &self.charter, &scene.up) {
                // With every box heard from, waiting can change nothing.
                Err(why) if late || (due && scene.absent.is_empty()) => {
                    bail!("the vault stays closed: {why}; {}", scene.trouble())
                }
                Ok(_) if late => bail!(
                    "the vault did not open within {patience:?}: check that the boxes reach each other; {}",
                    scene.trouble()
                ),
                Ok(order) if due => {
                    self.check_custodians(
                        latest_in_force(&scene.up).map_or(&self.charter, |it| &it.charter),
                    )?;
                    opened = Opened::ByOrder { era: order.era };
                    pacing.ordered(self.deliver(order).await);
                }
                _ => tokio::time::sleep(GLANCE).await,
            }
        }
    }

    fn check_custodians(&self, charter: &Charter) -> Result<()> {
        let present: Vec<_> = self.custodians.iter().map(Custodian::public_key).collect();
        let signers = charter.custodians.iter().filter(|key| present.contains(key)).count();
        let needed = usize::from(charter.threshold);
        ensure!(
            signers >= needed,
            "an order needs the keys of {needed} of the charter's custodians, and {signers} are here"
        );
        Ok(())
    }

    /// Whether a majority took the order. Boxes that it does not name turn it down.
    async fn deliver(&self, order: Reopening) -> bool {
        let signed = sign(order, &self.custodians);
        let answers = join_all(self.admins.iter().map(|admin| admin.order(&signed))).await;
        answers.iter().flatten().count() >= self.charter.majority()
    }
}

/// What one round of questions showed.
struct Scene {
    up: Vec<Status>,
    absent: Vec<AdminError>,
}

impl Scene {
    fn of(answers: Vec<Result<Status, AdminError>>) -> Self {
        let mut scene = Self { up: Vec::new(), absent: Vec::new() };
        for answer in answers {
            match answer {
                Ok(status) => scene.up.push(status),
                Err(error) => scene.absent.push(error),
            }
        }
        scene
    }

    /// How long this scene must last before an order is the right thing. `None` is for ever.
    fn wait(&self, charter: &Charter) -> Option<Duration> {
        if has_seated_majority(charter, &self.up) {
            let is_led = |log: usize| self.up.iter().any(|status| status.logs[log].leader.is_some());
            return (!(0..LOGS).all(is_led)).then_some(WAIT_FOR_LEADERS);
        }
        let waits = self.absent.iter().map(|error| match error {
            // A new chip has no copy to wait for, and without an order it never joins.
            AdminError::Starting(why) if why.starts_with("unfounded") => WAIT_FOR_SILENT,
            AdminError::Starting(_) => WAIT_FOR_STARTING,
            AdminError::Silent => WAIT_FOR_SILENT,
            _ => WAIT_FOR_DOWN,
        });
        Some(waits.max().unwrap_or_default())
    }

    fn trouble(&self) -> String {
        let complaint = self.up.iter().find_map(|status| {
            let objection = status.logs.iter().find_map(|log| Some(&log.objection.as_ref()?.why));
            let why = status.halted.as_ref().or(status.refused_order.as_ref()).or(objection)?;
            Some(format!("box {} says: {why}", status.incarnation.seat()))
        });
        let heard = format!("{} boxes answer and {} do not", self.up.len(), self.absent.len());
        complaint.map_or(heard.clone(), |complaint| format!("{heard}; {complaint}"))
    }
}

/// When the next order may go out.
struct Pacing {
    most_up: usize,
    /// Since then no further box has come up, and the vault has not been seen to work.
    stuck_since: Instant,
    next_order: Instant,
    order_wait: Duration,
}

impl Pacing {
    fn new() -> Self {
        let now = Instant::now();
        Self { most_up: 0, stuck_since: now, next_order: now, order_wait: WAIT_FOR_FIRST_ORDER }
    }

    fn order_is_due(&mut self, scene: &Scene, charter: &Charter) -> bool {
        let (now, wait) = (Instant::now(), scene.wait(charter));
        if wait.is_none() || scene.up.len() > self.most_up {
            self.most_up = scene.up.len();
            self.stuck_since = now;
        }
        wait.is_some_and(|wait| now >= self.next_order.max(self.stuck_since + wait))
    }

    fn ordered(&mut self, taken: bool) {
        self.next_order = Instant::now() + if taken { self.order_wait } else { WAIT_FOR_DOWN };
        if taken {
            self.order_wait *= 2;
        }
    }
}
