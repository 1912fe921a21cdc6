//! How other tasks and threads reach the vault. `driver` is at the other end.

use std::io;
use std::sync::Arc;

use hushvault_kernel::amendment::{Amendment, InForce};
use hushvault_kernel::order::{OrderError, Signed, SignedOrder};
use hushvault_kernel::{Event, Outcome, Request, Seat, Status};
use tokio::sync::{mpsc, oneshot, watch};

use crate::admission_state::AdmissionState;
use crate::outbox::Outbox;

/// All that reaches the vault, requests aside.
#[allow(
    clippy::large_enum_variant,
    reason = "nearly all are events, and boxing would cost each an allocation"
)]
pub enum Input {
    Event(Event),
    LinkUp(Seat, Outbox),
    LinkDown(Seat),
    Links(oneshot::Sender<Vec<Seat>>),
    Status(oneshot::Sender<Status>),
    /// The first few after this serial.
    Amendments(u32, oneshot::Sender<Vec<Signed<Amendment>>>),
    /// Answered once this box leads no log.
    Leave(oneshot::Sender<()>),
    Order(Box<SignedOrder>, oneshot::Sender<Result<(), OrderError>>),
    Amendment(
        Box<Signed<Amendment>>,
        oneshot::Sender<Result<(), OrderError>>,
    ),
}

pub type Requested = (Request, oneshot::Sender<Outcome>);

/// `None` from any of its methods means that the box is stopping.
#[derive(Clone)]
pub struct VaultHandle {
    inputs: mpsc::Sender<Input>,
    /// A queue of its own, so that no number of clients can keep a peer's frame waiting.
    requests: mpsc::Sender<Requested>,
    pub admission: Arc<AdmissionState>,
    in_force: watch::Receiver<Arc<InForce>>,
}

impl VaultHandle {
    pub fn new(
        inputs: mpsc::Sender<Input>,
        requests: mpsc::Sender<Requested>,
        admission: Arc<AdmissionState>,
        in_force: watch::Receiver<Arc<InForce>>,
    ) -> Self {
        Self {
            inputs,
            requests,
            admission,
            in_force,
        }
    }

    /// As of the last amendment that this box knows to be committed.
    pub fn in_force(&self) -> Arc<InForce> {
        self.in_force.borrow().clone()
    }

    pub async fn tell(&self, input: Input) -> Option<()> {
        self.inputs.send(input).await.ok()
    }

    pub async fn request(&self, request: Request) -> Option<Outcome> {
        let (reply, answer) = oneshot::channel();
        self.requests.send((request, reply)).await.ok()?;
        answer.await.ok()
    }

    pub async fn call<T>(&self, input: impl FnOnce(oneshot::Sender<T>) -> Input) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.tell(input(reply)).await?;
        answer.await.ok()
    }

    /// Starts a thread that runs blocking jobs in order, and tells the vault of each.
    pub fn worker<J: Send + 'static>(
        &self,
        name: &str,
        mut run: impl FnMut(J) -> Event + Send + 'static,
    ) -> io::Result<mpsc::UnboundedSender<J>> {
        // The core bounds how many jobs it has under way.
        let (sender, mut jobs) = mpsc::unbounded_channel();
        let inputs = self.inputs.clone();
        std::thread::Builder::new()
            .name(name.into())
            .spawn(move || {
                while let Some(job) = jobs.blocking_recv() {
                    inputs.blocking_send(Input::Event(run(job))).ok();
                }
            })?;
        Ok(sender)
    }
}
