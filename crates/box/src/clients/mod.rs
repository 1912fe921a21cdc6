//! Serves clients: TLS, then for each request a token check, admission and the core's `Conversation`.

mod admission;
pub mod calls;
mod records;
pub mod tls;

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use hushvault_core::keys::Keys;
use hushvault_core::{Conversation, Step};
use hushvault_protocol::wire::{MAX_REQUEST, Refusal, Response};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{SetOnce, watch};
use tokio::task::JoinHandle;
use zeroize::Zeroizing;

use self::admission::{Admission, Visitor};
use self::calls::{Call, Reply};
use self::records::Records;
use self::tls::Leaf;
use crate::driver::VaultHandle;
use crate::http::{self, BadRequest, Connection};
use crate::lobby::{Guest, Lobby};
use crate::metrics::Metrics;
use crate::sockets::Port;
use crate::{lock, process};

/// How long a client may take over its handshake, or from one response to the end of its next request.
const PATIENCE: Duration = Duration::from_secs(10);
const UPKEEP: Duration = Duration::from_secs(1);
/// Threads for reading records that are not in the page cache.
const DISK_READERS: usize = 32;
const JSON: &str = "application/json";
const LOADING: Response = Response::Refused { reason: Refusal::NoMajority, retry_after_ms: 1000 };

pub struct Clients {
    keys: Arc<Keys>,
    leaf: Mutex<Leaf>,
    /// Each open connection holds a receiver of this.
    open: watch::Sender<()>,
    records: Records,
    admission: Arc<Admission>,
    vault: Arc<SetOnce<VaultHandle>>,
    metrics: Arc<Metrics>,
}

impl Clients {
    pub fn new(
        keys: Arc<Keys>,
        post_quantum_only: bool,
        disk: PathBuf,
        vault: Arc<SetOnce<VaultHandle>>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let leaf = Mutex::new(Leaf::new(keys.clone(), post_quantum_only, SystemTime::now()));
        let admission = Admission::new(vault.clone(), metrics.clone());
        Self {
            leaf,
            open: watch::Sender::new(()),
            keys,
            records: Records::new(disk),
            admission,
            vault,
            metrics,
        }
    }

    pub fn start(self, port: Port, workers: usize, connections: usize) -> io::Result<Serving> {
        let runtime = Builder::new_multi_thread()
            .thread_name("clients")
            .worker_threads(workers)
            .max_blocking_threads(DISK_READERS)
            .on_thread_start(process::lower_thread_priority)
            .enable_all()
            .build()?;
        let listener = {
            let _inside = runtime.enter();
            port.listen()?
        };
        let open = self.open.clone();
        let clients = Arc::new(self);
        runtime.spawn(clients.clone().keep_up());
        runtime.spawn(clients.admission.clone().measure());
        let accepting = runtime.spawn(Lobby::run(listener, connections, PATIENCE, move |tcp, guest| {
            match clients.admission.welcome() {
                Ok(visitor) => Some(clients.clone().serve(tcp, guest, visitor)),
                Err(reason) => {
                    tls::turn_away(tcp, reason);
                    None
                }
            }
        }));
        Ok(Serving { _runtime: runtime, accepting, open })
    }

    async fn serve(self: Arc<Self>, tcp: TcpStream, guest: Guest, mut visitor: Visitor) {
        let _open = self.open.subscribe();
        let handshake = lock(&self.leaf).acceptor().accept(tcp);
        let Some(Ok(stream)) = guest.wait(handshake).await else {
            self.metrics.handshakes.of("failed").inc();
            return;
        };
        self.metrics.handshakes.of(tls::group(stream.get_ref().1)).inc();
        let mut connection = Connection::new(stream, MAX_REQUEST);
        let mut conversation = Conversation::new(self.keys.clone());
        while let Some(call) = guest.wait(connection.next(|request| self.decode(request))).await {
            let reply = match call {
                Some(Ok(call)) => self.converse(&mut conversation, &mut visitor, call).await.into(),
                Some(Err(reply)) => reply,
                None => return,
            };
            self.count(&reply.response);
            conversation.replied(&reply.response);
            visitor.answered(&reply.response);
            connection.respond(reply.status, JSON, &json(&reply.response));
            if let Some(pause) = visitor.pause() {
                let rest = async { (connection.send().await, tokio::time::sleep(pause).await) };
                let Some((Ok(()), ())) = guest.wait(rest).await else { return };
            }
        }
        let too_slow = Response::Invalid { reason: "the request came too slowly; connect again".into() };
        connection.give_up(JSON, &json(&too_slow)).await;
    }

    fn decode(&self, request: Result<http::Request, BadRequest>) -> Result<Call, Reply> {
        let request = request.map_err(|bad| calls::invalid(bad.status(), bad))?;
        let vault = self.vault.get().ok_or(LOADING)?;
        // A box that has yet to catch up may know only retired issuers, so it judges no token either way.
        if request.token.is_some() && !vault.board.is_serving() {
            return Err(Response::Refused { reason: Refusal::NoMajority, retry_after_ms: 100 }.into());
        }
        calls::decode(&request, &vault.in_force().charter.issuers, &self.keys)
    }

    /// Every well-formed request passes here before it costs a curve operation or the vault's time.
    fn admit(&self, visitor: &mut Visitor, call: &Call) -> Result<&VaultHandle, Response> {
        let vault = self.vault.get().ok_or(LOADING)?;
        visitor.admit(&vault.board, call.caller).map(|()| vault)
    }

    async fn converse(&self, conversation: &mut Conversation, visitor: &mut Visitor, call: Call) -> Response {
        let vault = match self.admit(visitor, &call) {
            Ok(vault) => vault,
            Err(refusal) => return refusal,
        };
        let mut step = conversation.request(call.request, crate::random());
        loop {
            step = match step {
                Step::Reply(response) => return response,
                Step::Ask(ask) => match vault.ask(ask).await {
                    Some(answer) => conversation.answered(answer),
                    None => return Response::Unknown,
                },
                Step::Read(locator) => {
                    conversation.read(self.records.read(&locator).await.as_ref().map_or(&[], |bytes| bytes))
                }
            };
        }
    }

    fn count(&self, response: &Response) {
        self.metrics.responses.of(calls::describe(response).0).inc();
        if let Response::Refused { reason, .. } = response {
            self.metrics.refusals.of(calls::refusal_name(*reason)).inc();
        }
    }

    async fn keep_up(self: Arc<Self>) {
        loop {
            tokio::time::sleep(UPKEEP).await;
            self.records.close_files();
            lock(&self.leaf).renew_if_due(SystemTime::now());
        }
    }
}

/// Clients are served for as long as this is kept.
pub struct Serving {
    _runtime: Runtime,
    accepting: JoinHandle<()>,
    open: watch::Sender<()>,
}

impl Serving {
    /// Closes the port, so that newcomers go elsewhere at once, and waits for those who are here to finish.
    pub async fn drain(&self) {
        self.accepting.abort();
        self.open.closed().await;
    }
}

fn json(response: &Response) -> Zeroizing<Vec<u8>> {
    // Room for the longest response that holds a secret, so that no copy is left behind by growing.
    let mut body = Zeroizing::new(Vec::with_capacity(320));
    serde_json::to_writer(&mut *body, response).expect("our own types always serialize");
    body
}
