//! What all threads share: the policy behind one lock, and the ways back to phones.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Instant, SystemTime};

use hushvault_edge::packet::ReplyExt;
use tokio::sync::oneshot;

use crate::datagrams::{Outgoing, Ports, ReturnPath};
use crate::passes::{Checked, Passes};
use crate::policy::{Caller, Delivery, Event, Policy, WayBack};
use crate::reload::Reloaded;

pub enum Way {
    Datagram(ReturnPath),
    Request(oneshot::Sender<Vec<u8>>),
}

pub struct Hub {
    pub passes: Arc<Reloaded<Passes>>,
    pub ports: Ports,
    policy: Mutex<Policy<Way>>,
    waker: mio::Waker,
    /// The pump has been woken and has not yet begun its round, so waking it again would be a wasted call.
    woken: AtomicBool,
}

impl Hub {
    pub fn new(
        policy: Policy<Way>,
        passes: Arc<Reloaded<Passes>>,
        ports: Ports,
        waker: mio::Waker,
    ) -> Self {
        Self {
            passes,
            ports,
            policy: Mutex::new(policy),
            waker,
            woken: AtomicBool::new(false),
        }
    }

    /// Hold it for no system call and no cryptography. The time is read under the lock, so it never runs back.
    pub fn policy(&self) -> (MutexGuard<'_, Policy<Way>>, Instant) {
        (
            self.policy.lock().expect("a panic ends the process"),
            Instant::now(),
        )
    }

    /// Hands packets to the policy, and sends the replies that are due at once. Gives the share of their calls that it
    /// refused as suspects, if there were any.
    pub fn receive<'a>(
        &self,
        packets: impl IntoIterator<Item = (Checked<'a>, Caller<Way>)>,
    ) -> Option<f64> {
        let (mut policy, now) = self.policy();
        let (mut pieces, before) = (0, policy.count(Event::SuspectRefused));
        for (checked, caller) in packets {
            pieces += u32::from(matches!(checked, Checked::Piece(_) | Checked::Surplus(_)));
            policy.receive(checked, caller, now);
        }
        let refused = policy.count(Event::SuspectRefused) - before;
        let deliveries = policy.take_deliveries();
        drop(policy);
        self.deliver(deliveries);
        (pieces > 0).then(|| refused as f64 / f64::from(pieces))
    }

    pub fn deliver(&self, deliveries: Vec<Delivery<Way>>) {
        let mut datagrams = Vec::with_capacity(deliveries.len());
        let mut deliveries = deliveries.into_iter().peekable();
        while let Some(delivery) = deliveries.next() {
            let bytes = delivery.reply.encode_with_wait(delivery.id, delivery.wait);
            let is_twice = (deliveries.next_if(|next| are_twins(&delivery, next))).is_some();
            match delivery.way {
                Way::Datagram(path) => datagrams.push(Outgoing {
                    path,
                    bytes,
                    is_twice,
                }),
                // The phone may have gone.
                Way::Request(request) => drop(request.send(bytes)),
            }
        }
        self.ports.send(&datagrams);
    }

    pub fn wake_pump(&self) {
        if !self.woken.swap(true, Ordering::SeqCst) {
            self.waker.wake().expect("an eventfd can always be written");
        }
    }

    pub fn begin_round(&self) {
        self.woken.store(false, Ordering::SeqCst);
    }
}

/// A phone sends two copies of a call, and each earns the same datagram.
fn are_twins(one: &Delivery<Way>, other: &Delivery<Way>) -> bool {
    matches!((&one.way, &other.way), (Way::Datagram(a), Way::Datagram(b)) if a == b)
        && (one.id, &one.reply, one.wait) == (other.id, &other.reply, other.wait)
}

impl WayBack for Way {
    fn again(&self) -> Option<Self> {
        match self {
            Self::Datagram(path) => Some(Self::Datagram(*path)),
            Self::Request(_) => None,
        }
    }
}

pub fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |since| since.as_secs())
}
