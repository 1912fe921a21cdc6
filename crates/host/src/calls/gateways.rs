//! The gateways that the config lists, and what all the links of each one share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hushvault_link::Room;
use hushvault_link::handshake::GatewayId;
use tokio::sync::{SetOnce, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::lock;
use crate::policy::admission::GatewayNumber;
use crate::tuning::{IDLE_CREDIT, LINKS_OF_A_GATEWAY};

#[derive(Default)]
pub struct Gateways(Mutex<List>);

#[derive(Default)]
struct List {
    known: BTreeMap<GatewayId, Arc<Gateway>>,
    added: GatewayNumber,
}

pub struct Gateway {
    pub id: GatewayId,
    pub number: GatewayNumber,
    /// Each hears of its own calls' wait, so one that floods does not send the others away.
    pub room: watch::Sender<Room>,
    /// Oldest first. A link ends when its sender is dropped.
    links: Mutex<Vec<oneshot::Sender<()>>>,
    revoked: SetOnce<()>,
    /// When its frames so far will have been paid for, in time unread.
    paid_until: Mutex<Instant>,
}

impl Gateways {
    /// Replaces the list. Those that stay keep their links, and the others lose them.
    pub fn set(&self, ids: &[GatewayId]) {
        let List { known, added } = &mut *lock(&self.0);
        for (id, gateway) in known.extract_if(.., |id, _| !ids.contains(id)) {
            tracing::info!(gateway = %id, "revoked a gateway");
            gateway.revoked.set(()).ok();
        }
        for &id in ids {
            known.entry(id).or_insert_with(|| {
                *added += 1;
                Gateway::new(id, *added).into()
            });
        }
    }

    pub fn find(&self, id: &GatewayId) -> Option<Arc<Gateway>> {
        lock(&self.0).known.get(id).cloned()
    }

    pub fn tell(&self, room_for: impl Fn(GatewayNumber) -> Room) {
        for gateway in lock(&self.0).known.values() {
            let room = room_for(gateway.number);
            (gateway.room).send_if_modified(|told| std::mem::replace(told, room) != room);
        }
    }
}

impl Gateway {
    pub fn new(id: GatewayId, number: GatewayNumber) -> Self {
        Self {
            id,
            number,
            room: watch::Sender::new(Room::NoMajority),
            links: Mutex::default(),
            revoked: SetOnce::new(),
            paid_until: Instant::now().into(),
        }
    }

    /// Counts one more link, and returns when that must close: the key is revoked, or has too many newer links.
    pub async fn hold_link(&self) {
        let (link, displaced) = oneshot::channel();
        {
            let mut links = lock(&self.links);
            links.retain(|link| !link.is_closed());
            links.push(link);
            if links.len() > LINKS_OF_A_GATEWAY {
                // If the key was stolen, the oldest link is probably its owner's. A dead one ends by its silence.
                links.remove(1);
            }
        }
        tokio::select! {
            _ = displaced => {}
            () = self.revoked.wait() => {}
        }
    }

    /// For work that the queue does not share out. A new link does not clear the debt.
    pub fn charge(&self, unread: Duration) {
        let mut paid_until = lock(&self.paid_until);
        *paid_until = Instant::now().max(*paid_until) + unread;
    }

    pub async fn pay(&self) {
        let paid_until = *lock(&self.paid_until);
        if paid_until > Instant::now() + IDLE_CREDIT {
            sleep_until(paid_until - IDLE_CREDIT).await;
        }
    }
}
