//! The real program, between real sockets and fake boxes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hushvault_edge::packet::{CallId, PATH, Packer, ReplyExt};
use hushvault_edge::pass::{Pass, PassSecret};
use hushvault_gateway::{Config, Listen, Tls};
use hushvault_link::handshake::{Challenger, LinkKey, receive, send};
use hushvault_link::{self as link, GREETING, Room, State, ToBox, ToGateway};
use hushvault_protocol::envelope::SealedAnswer;
use hushvault_protocol::wire::Reply;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::watch;
use tokio::task::JoinHandle;

/// Only a broken test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Rig {
    pub process: Process,
    pub folder: tempfile::TempDir,
    pub listen: Listen,
    pub certificate: CertificateDer<'static>,
    pub boxes: Vec<FakeBox>,
}

/// Answers each call with its own seat and the call's last byte.
pub struct FakeBox {
    pub task: JoinHandle<()>,
    /// While this is set, it answers pings and keeps its calls.
    pub holding: watch::Sender<bool>,
    pub calls: watch::Receiver<usize>,
}

pub fn answer(seat: u8, last_byte: u8) -> Reply {
    Reply::Answer(Box::new(SealedAnswer(std::array::from_fn(|at| {
        if at == 0 { seat } else { last_byte }
    }))))
}

/// Each has a loopback address of its own, so no other test or program takes its ports.
pub fn own_address(port: u16) -> SocketAddr {
    static NEXT: AtomicU32 = AtomicU32::new(1);
    let [_, _, high, low] = std::process::id().to_be_bytes();
    (
        [
            127,
            128 | high,
            low,
            NEXT.fetch_add(1, Ordering::Relaxed) as u8,
        ],
        port,
    )
        .into()
}

impl Rig {
    pub async fn start() -> Self {
        Self::with_datagrams(own_address(7443)).await
    }

    pub async fn with_datagrams(datagrams: SocketAddr) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (mut boxes, mut addresses) = (Vec::new(), Vec::new());
        for seat in 0..2 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push(listener.local_addr().unwrap().to_string());
            let (holding, calls) = (watch::Sender::new(false), watch::Sender::new(0));
            let (held, counted) = (holding.subscribe(), calls.subscribe());
            let task = tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    fake_link(stream, seat, held.clone(), &calls).await;
                }
            });
            boxes.push(FakeBox {
                task,
                holding,
                calls: counted,
            });
        }
        let (https, http) = (Some(own_address(7443)), Some(own_address(7080)));
        let listen = Listen {
            https,
            http,
            datagrams: Some(datagrams),
            admin: own_address(7002),
        };
        let config = Config {
            site: 0,
            boxes: addresses,
            link_key: "link.key".into(),
            pass_secrets: "passes.json".into(),
            fleet_file: None,
            site_delay_ms: 0,
            workers: Some(2),
            listen,
            tls: Some(Tls {
                certificate: "certificate.pem".into(),
                key: "key.pem".into(),
            }),
        };
        let path = folder.path().join("gateway.toml");
        std::fs::write(&path, config.to_toml().unwrap()).unwrap();
        write_secret(folder.path(), 7);
        let key = serde_json::to_vec(&LinkKey::new([1; 32])).unwrap();
        std::fs::write(folder.path().join("link.key"), key).unwrap();
        let certificate = write_certificate(folder.path());
        let mut command = Command::new(env!("CARGO_BIN_EXE_hushvault-gateway"));
        let process = Process(command.arg("--config").arg(path).spawn().unwrap());
        let rig = Self {
            process,
            folder,
            listen,
            certificate,
            boxes,
        };
        until(async || {
            rig.admin("/metrics")
                .await
                .is_some_and(|page| page.1.contains("\"everyone\"} 2"))
        })
        .await;
        rig
    }

    /// Starts the gateway again on a changed config, and gives a file with its log.
    pub fn restart(&mut self, change: impl FnOnce(&mut Config)) -> PathBuf {
        self.process.0.kill().unwrap();
        self.process.0.wait().unwrap();
        let path = self.folder.path().join("gateway.toml");
        let mut config = Config::load(&path).unwrap();
        change(&mut config);
        std::fs::write(&path, config.to_toml().unwrap()).unwrap();
        let log = self.folder.path().join("log");
        let mut command = Command::new(env!("CARGO_BIN_EXE_hushvault-gateway"));
        command.stderr(std::fs::File::create(&log).unwrap());
        self.process = Process(command.arg("--config").arg(path).spawn().unwrap());
        log
    }

    /// Starts the gateway again with room for fewer than this many connections.
    pub async fn restart_with_open_files(&mut self, files: usize) {
        self.process.0.kill().unwrap();
        self.process.0.wait().unwrap();
        let mut command = Command::new("sh");
        command
            .args([
                "-c",
                &format!(r#"ulimit -n {files} && exec "$0" --config "$1""#),
            ])
            .arg(env!("CARGO_BIN_EXE_hushvault-gateway"))
            .arg(self.folder.path().join("gateway.toml"));
        self.process = Process(command.spawn().unwrap());
        until(async || self.admin("/ready").await.is_some_and(|page| page.0 == 200)).await;
    }

    pub async fn admin(&self, path: &str) -> Option<(u16, String)> {
        let stream = TcpStream::connect(self.listen.admin).await.ok()?;
        let response = exchange(
            stream,
            false,
            Request::get(path).body(Full::default()).unwrap(),
        )
        .await?;
        Some((
            response.status().as_u16(),
            String::from_utf8_lossy(response.body()).into(),
        ))
    }

    pub async fn plain(&self, request: Request<Full<Bytes>>) -> Response<Bytes> {
        exchange(
            TcpStream::connect(self.listen.http.unwrap()).await.unwrap(),
            false,
            request,
        )
        .await
        .unwrap()
    }

    pub async fn phone(&self) -> UdpSocket {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        socket
            .connect(self.listen.datagrams.unwrap())
            .await
            .unwrap();
        socket
    }
}

pub fn write_secret(folder: &Path, byte: u8) {
    std::fs::write(
        folder.join("passes.json"),
        serde_json::to_vec(&[PassSecret::new([byte; 32])]).unwrap(),
    )
    .unwrap();
}

pub fn write_certificate(folder: &Path) -> CertificateDer<'static> {
    let made = rcgen::generate_simple_self_signed(["gateway.example".to_owned()]).unwrap();
    std::fs::write(folder.join("certificate.pem"), made.cert.pem()).unwrap();
    std::fs::write(folder.join("key.pem"), made.signing_key.serialize_pem()).unwrap();
    made.cert.der().clone()
}

async fn fake_link(
    mut stream: TcpStream,
    seat: u8,
    mut held: watch::Receiver<bool>,
    calls: &watch::Sender<usize>,
) -> Option<()> {
    let state = State {
        seat,
        site: 0,
        room: Room::Everyone,
        load_percent: 0,
    };
    let (mut unread, mut unsent, mut replies) = (vec![0; GREETING.len()], Vec::new(), Vec::new());
    stream.read_exact(&mut unread).await.ok()?;
    assert_eq!(std::mem::take(&mut unread), GREETING);
    let (key, mut wire) = (receive(&mut stream).await.ok()?, Vec::new());
    let challenger = Challenger::new(seat, rand::random());
    send(&mut stream, &ToGateway::Speaks(link::VERSIONS))
        .await
        .ok()?;
    send(&mut stream, &Some(challenger.challenge)).await.ok()?;
    let proof = receive(&mut stream).await.ok()?;
    let mut tags = challenger.accept(&key, &proof).unwrap();
    link::write(&ToGateway::State { ping: None, state }, &mut unsent);
    loop {
        if !*held.borrow_and_update() {
            unsent.append(&mut replies);
        }
        stream.write_all(&std::mem::take(&mut unsent)).await.ok()?;
        tokio::select! {
            read = stream.read_buf(&mut wire) => drop(read.ok().filter(|count| *count > 0)?),
            changed = held.changed() => changed.ok()?,
        }
        tags.check(&mut wire, &mut unread).unwrap();
        let mut rest = &unread[..];
        while let Some(frame) = link::read(&mut rest).unwrap() {
            match frame {
                ToBox::Ping(ping) => link::write(
                    &ToGateway::State {
                        ping: Some(ping),
                        state,
                    },
                    &mut unsent,
                ),
                ToBox::Call { number, call, .. } => {
                    calls.send_modify(|count| *count += 1);
                    let reply = answer(seat, call[call.len() - 1]);
                    link::write(
                        &ToGateway::Reply {
                            number,
                            reply,
                            blame: link::Blame::Nobody,
                        },
                        &mut replies,
                    );
                }
            }
        }
        unread.drain(..unread.len() - rest.len());
    }
}

/// Packs something with the shape of an `open`, whose id and last byte are `number`.
pub fn pack<T>(secret: u8, number: u8, how: impl Fn(&Packer, &[u8]) -> T) -> T {
    static EXPIRY: LazyLock<u64> = LazyLock::new(|| UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600);
    let pass = Pass::new(*EXPIRY, [number; 12]);
    let credentials = &PassSecret::new([secret; 32]).credentials(pass, String::new());
    let call = [&[1], &[number; 1120 + 512 + 16][..]].concat();
    how(
        &Packer {
            credentials,
            id: CallId([number; 8]),
            only_box: None,
        },
        &call,
    )
}

pub fn call(number: u8) -> Request<Full<Bytes>> {
    post(pack(7, number, |packer, call| packer.whole(call)))
}

pub fn post(body: Vec<u8>) -> Request<Full<Bytes>> {
    Request::post(format!("https://gateway.example{PATH}"))
        .body(body.into())
        .unwrap()
}

pub fn reply_in(response: &Response<Bytes>) -> Reply {
    assert_eq!(response.status(), 200);
    Reply::decode(response.body()).unwrap().1
}

pub fn is_answer_to(number: u8, reply: &Reply) -> bool {
    (0..2).any(|seat| *reply == answer(seat, number))
}

/// `None` if the server does not have that certificate.
pub async fn https(
    address: SocketAddr,
    certificate: &CertificateDer<'static>,
    http2: bool,
    request: Request<Full<Bytes>>,
) -> Option<Response<Bytes>> {
    exchange(tls(address, certificate, http2).await?, http2, request).await
}

pub async fn tls(
    address: SocketAddr,
    certificate: &CertificateDer<'static>,
    http2: bool,
) -> Option<tokio_rustls::client::TlsStream<TcpStream>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    );
    let mut config = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![if http2 {
        b"h2".to_vec()
    } else {
        b"http/1.1".to_vec()
    }];
    let (connector, stream) = (
        tokio_rustls::TlsConnector::from(Arc::new(config)),
        TcpStream::connect(address),
    );
    connector
        .connect("gateway.example".try_into().unwrap(), stream.await.ok()?)
        .await
        .ok()
}

async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    http2: bool,
    mut request: Request<Full<Bytes>>,
) -> Option<Response<Bytes>> {
    use hyper::client::conn::{http1, http2};
    let response = if http2 {
        let (mut sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(stream))
            .await
            .ok()?;
        tokio::spawn(connection);
        sender.send_request(request).await
    } else {
        request
            .headers_mut()
            .insert("host", "gateway.example".try_into().unwrap());
        let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await.ok()?;
        tokio::spawn(connection);
        sender.send_request(request).await
    };
    let (head, body) = response.ok()?.into_parts();
    Some(Response::from_parts(
        head,
        body.collect().await.ok()?.to_bytes(),
    ))
}

pub async fn hear(socket: &UdpSocket) -> Reply {
    let mut buffer = [0; 2000];
    let count = tokio::time::timeout(PATIENCE, socket.recv(&mut buffer))
        .await
        .unwrap()
        .unwrap();
    Reply::decode(&buffer[..count]).unwrap().1
}

pub async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting)
        .await
        .expect("it never came about");
}
