//! A fleet of scripted boxes, with real TLS and the real exchange, in memory and in virtual time.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use hushvault_client::*;
use hushvault_protocol::exchange::{Binding, BoxExchange, Proof};
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::token::Issuer;
use hushvault_protocol::wire::{Begin, Finish, Response, SERVER_NAME};
use hushvault_protocol::{AccountId, FleetId};
use rustls::ServerConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, sleep};
use tokio_rustls::TlsAcceptor;

pub const PASSWORD: &str = "plum-tree-41";
pub const KEY: [u8; 32] = [5; 32];
pub const COMMIT: Duration = Duration::from_millis(170);
const FLEET: FleetId = FleetId([1; 32]);

/// What a box does with one connection.
#[derive(Clone)]
pub enum Act {
    Serve,
    Dead,
    /// Accepts the connection and says nothing.
    Paused,
    /// Has a certificate from another root.
    Impostor,
    /// Serves, but every step takes this much longer.
    Slow(Duration),
    /// Says this to the first request.
    Say(Response),
    /// Gives a share, and says this to the proof after a while.
    Conclude(Duration, Response),
    /// Takes the proof or the enrollment, then closes the connection.
    Crash,
    /// Takes the proof or the enrollment, and says nothing.
    Hang,
    /// Serves, but takes this long to commit.
    CommitIn(Duration),
    ForgeProof,
    /// Its shares are for this version of the record, and otherwise it does as this says.
    At(u16, Box<Act>),
}

#[derive(Clone, Default)]
pub struct Seen {
    /// The box and the time of each connection.
    pub connections: Vec<(usize, Instant)>,
    /// The path and the body of each request.
    pub requests: Vec<(String, String)>,
}

/// Chooses from the box's site and number and from how many connections came before.
type Script = dyn Fn(Route, usize) -> Act + Send + Sync;

#[derive(Clone)]
pub struct Fleet {
    script: Arc<Script>,
    root: String,
    genuine: TlsAcceptor,
    impostor: TlsAcceptor,
    seen: Arc<Mutex<Seen>>,
}

impl Fleet {
    /// Five sites of nine boxes.
    pub fn new(script: impl Fn(Route, usize) -> Act + Send + Sync + 'static) -> Self {
        let (root, genuine) = identity();
        Self { script: Arc::new(script), root, genuine, impostor: identity().1, seen: Arc::default() }
    }

    /// Plays the acts in the order of the connections, and repeats the last.
    pub fn in_turn<const N: usize>(acts: [Act; N]) -> Self {
        Self::new(move |_, turn| acts[turn.min(N - 1)].clone())
    }

    pub fn client(&self) -> Client {
        let sites = vec![vec![String::new(); 9]; 5];
        let file = FleetFile {
            test_fleet: false,
            version: Default::default(),
            fleet: FLEET,
            root: self.root.clone(),
            stretching: Stretching::CHEAP,
            sites,
        };
        Client::with_connector(file, self.clone()).unwrap()
    }

    pub fn seen(&self) -> Seen {
        self.seen.lock().unwrap().clone()
    }

    async fn serve(self, stream: DuplexStream, act: Act, round_trip: Duration) -> io::Result<()> {
        let step = round_trip + if let Act::Slow(extra) = act { extra } else { Duration::ZERO };
        if matches!(act, Act::Paused) {
            std::future::pending::<()>().await;
        }
        sleep(step).await;
        let tls = if matches!(act, Act::Impostor) { &self.impostor } else { &self.genuine };
        let mut stream = tls.accept(stream).await?;
        let mut exchange = None;
        loop {
            let (path, body) = read_request(&mut stream).await?;
            self.seen.lock().unwrap().requests.push((path.clone(), body.clone()));
            sleep(step).await;
            let Some(response) = respond(&act, &path, &body, &mut exchange).await else { return Ok(()) };
            let json = serde_json::to_string(&response)?;
            stream
                .write_all(format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", json.len()).as_bytes())
                .await?;
            stream.write_all(json.as_bytes()).await?;
        }
    }
}

impl Connector for Fleet {
    fn connect<'a>(&'a self, route: Route<'a>) -> Connecting<'a> {
        let mut seen = self.seen.lock().unwrap();
        let act = (self.script)(route, seen.connections.len());
        seen.connections.push((route.to_box, Instant::now()));
        let round_trip = Duration::from_millis(if route.from_site == route.to_site { 0 } else { 80 });
        Box::pin(async move {
            sleep(round_trip).await;
            if matches!(act, Act::Dead) {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            let (near, far) = tokio::io::duplex(1 << 16);
            tokio::spawn(self.clone().serve(far, act, round_trip));
            Ok(Box::new(near) as Box<dyn Stream>)
        })
    }
}

pub fn sign_in() -> SignIn {
    SignIn::new(account(), token())
}

pub fn token() -> String {
    Issuer::generate().mint(&FLEET, &account(), SystemTime::now(), Duration::from_secs(60))
}

pub fn account() -> AccountId {
    AccountId::new("ana").unwrap()
}

fn identity() -> (String, TlsAcceptor) {
    let made = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()]).unwrap();
    let chain = vec![made.cert.der().clone()];
    let config = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, made.signing_key.into());
    (made.cert.pem(), Arc::new(config.unwrap()).into())
}

/// The client writes a request in one piece, and a stream in memory keeps it so.
async fn read_request(stream: &mut impl Stream) -> io::Result<(String, String)> {
    let mut bytes = Vec::with_capacity(4096);
    stream.read_buf(&mut bytes).await?;
    let (head, body) =
        str::from_utf8(&bytes).unwrap().split_once("\r\n\r\n").ok_or(io::ErrorKind::BrokenPipe)?;
    Ok((head.split(' ').nth(1).unwrap().to_owned(), body.to_owned()))
}

async fn respond(act: &Act, path: &str, body: &str, exchange: &mut Option<BoxExchange>) -> Option<Response> {
    let password = Password::new(PASSWORD).stretch(&FLEET, &account(), Stretching::CHEAP).unwrap();
    let (version, act) = if let Act::At(version, act) = act { (*version, &**act) } else { (1, act) };
    match (act, path) {
        (Act::Say(response), _) => return Some(response.clone()),
        (_, "/v1/begin") => {
            let Begin { share } = serde_json::from_str(body).unwrap();
            let binding = Binding { fleet: FLEET, account: account() };
            let (begun, share) =
                BoxExchange::begin(binding, &password.verifier(), share, &rand::random()).unwrap();
            *exchange = Some(begun);
            return Some(Response::Share { share, version });
        }
        (Act::Crash, _) => return None,
        (Act::Hang, _) => std::future::pending().await,
        (Act::Conclude(wait, response), _) => {
            sleep(*wait).await;
            return Some(response.clone());
        }
        (Act::CommitIn(wait), _) => sleep(*wait).await,
        _ => sleep(COMMIT).await,
    }
    Some(match path {
        "/v1/enroll" => Response::Enrolled,
        "/v1/change" | "/v1/erase" => Response::Changed,
        "/v1/status" => Response::Active { guesses_left: 10 },
        _ => judge(act, exchange.take()?, &serde_json::from_str(body).unwrap(), &password),
    })
}

fn judge(act: &Act, exchange: BoxExchange, finish: &Finish, password: &Stretched) -> Response {
    let (expected, reply) = exchange.finish();
    if expected.expose() != finish.proof.expose() {
        return Response::Wrong { guesses_left: 9 };
    }
    let (proof, parcel) = reply.release(&password.wrap(&BackupKey::new(KEY)));
    let proof = if matches!(act, Act::ForgeProof) { Proof::new([0; 32]) } else { proof };
    Response::Key { proof, parcel, guesses_left: 10 }
}
