//! How other tasks and threads reach the vault. `driver` is at the other end.

use std::io;
use std::sync::Arc;

use hushvault_platform::Member;
use tokio::sync::{mpsc, oneshot};

use crate::admission_state::AdmissionState;
use crate::kernel::{Outcome, Request, Seat, Wire};
use crate::link_table::Linked;
use crate::nap::Nap;
use crate::policy::{Event, Policy};

/// All that reaches the vault, requests aside.
pub enum Input {
    /// Nearly all are these. An event is many times their size, and the queue copies each input several times.
    Frame(Seat, Wire),
    Event(Box<Event>),
    LinkUp(Seat, Box<Linked>),
    LinkDown(Seat),
    Links(oneshot::Sender<Vec<Seat>>),
    /// Answered once this box leads no log.
    Leave(oneshot::Sender<()>),
    Visit(Visit),
}

pub type Vault = crate::kernel::Vault<Policy>;

/// Runs on the vault's thread.
type Visit = Box<dyn FnOnce(&Member, &mut Vault) + Send>;

/// A round's requests. Each outcome comes back with its request's number.
pub struct Requested(pub Vec<(u64, Request)>, pub Outcomes);

pub type Outcomes = mpsc::UnboundedSender<(u64, Outcome)>;

/// `None` from any of its methods means that the box is stopping.
#[derive(Clone)]
pub struct VaultHandle {
    inputs: mpsc::Sender<Input>,
    /// A queue of its own, so that no number of clients can keep a peer's frame waiting.
    requests: mpsc::Sender<Requested>,
    pub nap: Arc<Nap>,
    pub admission: Arc<AdmissionState>,
    pub member: Arc<Member>,
}

impl VaultHandle {
    pub fn new(
        inputs: mpsc::Sender<Input>,
        requests: mpsc::Sender<Requested>,
        nap: Arc<Nap>,
        admission: Arc<AdmissionState>,
        member: Arc<Member>,
    ) -> Self {
        Self {
            inputs,
            requests,
            nap,
            admission,
            member,
        }
    }

    pub async fn with<T: Send + 'static>(
        &self,
        visit: impl FnOnce(&Member, &mut Vault) -> T + Send + 'static,
    ) -> Option<T> {
        self.call(|reply| {
            Input::Visit(Box::new(|member, vault| {
                reply.send(visit(member, vault)).ok();
            }))
        })
        .await
    }

    pub async fn tell(&self, input: Input) -> Option<()> {
        self.inputs.send(input).await.ok().map(|()| self.nap.ring())
    }

    pub async fn request(&self, requests: Vec<(u64, Request)>, reply: Outcomes) -> Option<()> {
        let requested = Requested(requests, reply);
        self.requests
            .send(requested)
            .await
            .ok()
            .map(|()| self.nap.ring())
    }

    pub async fn call<T>(&self, input: impl FnOnce(oneshot::Sender<T>) -> Input) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.tell(input(reply)).await?;
        answer.await.ok()
    }

    /// For a thread that may block.
    pub fn report(&self, event: Event) {
        self.inputs.blocking_send(Input::Event(event.into())).ok();
        self.nap.ring();
    }

    /// Starts a thread that runs blocking jobs in order, and tells the vault of each.
    pub fn worker<J: Send + 'static>(
        &self,
        name: &str,
        mut run: impl FnMut(J) -> Event + Send + 'static,
    ) -> io::Result<mpsc::UnboundedSender<J>> {
        // The kernel bounds how many jobs it has under way.
        let (sender, mut jobs) = mpsc::unbounded_channel();
        let vault = self.clone();
        std::thread::Builder::new()
            .name(name.into())
            .spawn(move || {
                while let Some(job) = jobs.blocking_recv() {
                    vault.report(run(job));
                }
            })?;
        Ok(sender)
    }
}
