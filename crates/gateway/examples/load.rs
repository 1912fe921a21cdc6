//! Measures a gateway alone, by datagram on loopback, between phones and boxes that do no cryptography.
//!
//! `cargo run --release -p hushvault-gateway --example load -- target/release/hushvault-gateway TRIES HOSTILE COPIES CORES`,
//! with both rates a second. A near phone sends one copy of a call, and a far one two. The gateway runs on `CORES`, as
//! `taskset` lists them. The boxes answer at once, so a try's wait is the gateway's own, and the generator's.

use std::io::{Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::process::Command;
use std::sync::LazyLock;
use std::thread::{scope, sleep, spawn};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use hushvault_edge::packet::{CallId, Packer, ReplyExt};
use hushvault_edge::pass::{Pass, PassSecret};
use hushvault_gateway::{Config, Listen};
use hushvault_link::handshake::{Challenger, LinkKey, Proof, PublicKey};
use hushvault_link::{self as link, GREETING, Room, State, ToBox, ToGateway};
use hushvault_protocol::envelope::SealedAnswer;
use hushvault_protocol::wire::Reply;
use quinn_udp::{Transmit, UdpSocketState};

const SECONDS: u32 = 4;
/// Phones look for replies this often, so that the gateway does not pay for waking them.
const ROUND: Duration = Duration::from_micros(500);
const SENDERS: u32 = 3;
const SECRET: [u8; 32] = [7; 32];
const GATEWAY: ([u8; 4], u16) = ([127, 200, 0, 1], 7443);
const ADMIN: ([u8; 4], u16) = ([127, 200, 0, 1], 7002);
/// The first byte and the length of each kind of call.
const OPEN: (u8, usize) = (1, 1649);
const FINISH: (u8, usize) = (2, 609);

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, program, tries, hostile, copies, cores] = &arguments[..] else {
        anyhow::bail!(
            "give the gateway's path, tries and hostile calls a second, copies and cores"
        );
    };
    let (tries, hostile, copies): (u32, u32, u8) =
        (tries.parse()?, hostile.parse()?, copies.parse()?);
    let folder = tempfile::tempdir()?;
    let (path, pass_secrets) = (
        folder.path().join("gateway.toml"),
        folder.path().join("passes.json"),
    );
    std::fs::write(
        &pass_secrets,
        serde_json::to_vec(&[PassSecret::new(SECRET)])?,
    )?;
    let link_key = folder.path().join("link.key");
    std::fs::write(&link_key, serde_json::to_vec(&LinkKey::new([1; 32]))?)?;
    let boxes = (0..45).map(start_box).collect::<Result<_>>()?;
    let listen = Listen {
        https: None,
        http: None,
        datagrams: Some(GATEWAY.into()),
        admin: ADMIN.into(),
    };
    let config = Config {
        site: 0,
        boxes,
        link_key,
        pass_secrets,
        fleet_file: None,
        site_delay_ms: 0,
        workers: None,
        listen,
        tls: None,
    };
    std::fs::write(&path, config.to_toml()?)?;
    let mut gateway = Command::new("taskset");
    let mut gateway = (gateway.args(["-c", cores, program, "--config"]).arg(path)).spawn()?;
    sleep(Duration::from_secs(1));
    let cpu_before = cpu_s(&metrics()?)?;

    let mut waits: Vec<_> = scope(|threads| {
        for sender in 0..SENDERS {
            threads.spawn(move || attack(sender, hostile / SENDERS));
        }
        let phones: Vec<_> = (0..SENDERS)
            .map(|sender| threads.spawn(move || phone(sender, tries / SENDERS, copies)))
            .collect();
        phones
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    let metrics = metrics();
    gateway.kill()?;
    gateway.wait()?;

    let metrics = metrics?;
    metrics
        .lines()
        .filter(|line| line.contains("event=") && !line.ends_with(" 0"))
        .for_each(|line| println!("{line}"));
    let cores = (cpu_s(&metrics)? - cpu_before) / f64::from(SECONDS);
    waits.retain(|wait| *wait != Duration::MAX);
    waits.sort();
    let [p50, p99] = [50, 99].map(|percent| waits.get(waits.len() * percent / 100));
    let served = waits.len() as u32 / SECONDS;
    let each = cores * 1e6 / f64::from(served);
    println!(
        "{served} of {tries} a second, {cores:.2} cores, {each:.1} µs a try; their p50 {p50:.1?}, p99 {p99:.1?}"
    );
    Ok(())
}

fn cpu_s(metrics: &str) -> Result<f64> {
    let mut lines = metrics.lines();
    let cpu = lines.find_map(|line| line.strip_prefix("process_cpu_seconds_total "));
    Ok(cpu.context("the gateway reports no CPU")?.parse()?)
}

fn metrics() -> std::io::Result<String> {
    let mut admin = TcpStream::connect(SocketAddr::from(ADMIN))?;
    admin.write_all(b"GET /metrics HTTP/1.1\r\n\r\n")?;
    std::io::read_to_string(admin)
}

/// Tries that never retry: an `open` and then a `finish`. Gives their waits.
fn phone(sender: u32, rate: u32, copies: u8) -> Vec<Duration> {
    let (port, start, count) = (Port::new(), Instant::now(), rate * SECONDS);
    let mut opened = vec![false; count as usize];
    let mut waits = vec![Duration::MAX; count as usize];
    let due = |number: u32| start + Duration::from_secs(number.into()) / rate;
    let send = |number, call| {
        let person = number * SENDERS + sender;
        (0..copies).for_each(|_| port.send(person, person, number, call))
    };
    let (mut numbers, mut buffer) = ((0..count).peekable(), [0; 2000]);
    while Instant::now() < due(count + rate / 4) {
        let now = Instant::now();
        while let Some(number) = numbers.next_if(|it| due(*it) <= now) {
            send(number, OPEN);
        }
        while let Ok(length) = port.0.recv(&mut buffer) {
            let Some((CallId([a, b, c, d, kind, ..]), Reply::Answer(_))) =
                Reply::decode(&buffer[..length])
            else {
                continue;
            };
            let number = u32::from_be_bytes([a, b, c, d]);
            let wait = &mut waits[number as usize];
            if kind == FINISH.0 {
                *wait = due(number).elapsed().min(*wait);
            } else if !std::mem::replace(&mut opened[number as usize], true) {
                send(number, FINISH);
            }
        }
        sleep(ROUND.saturating_sub(now.elapsed()));
    }
    waits
}

/// An `open` on one of a million valid passes, from a new address for each ten.
fn attack(sender: u32, rate: u32) {
    let port = Port::new();
    pace(Instant::now(), rate, |number| {
        port.send(
            number / 10,
            u32::MAX - rand::random_range(0..1_000_000),
            number * SENDERS + sender,
            OPEN,
        );
    });
}

fn pace(start: Instant, rate: u32, mut act: impl FnMut(u32)) {
    for number in 0..rate * SECONDS {
        sleep((start + Duration::from_secs(number.into()) / rate) - Instant::now());
        act(number);
    }
}

/// One socket that sends from many loopback addresses.
struct Port(UdpSocket, UdpSocketState);

impl Port {
    fn new() -> Self {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        // A socket with a state of its own would get two replies joined into one, which no phone's does.
        let other = UdpSocket::bind("0.0.0.0:0").unwrap();
        let state = UdpSocketState::new((&other).into()).unwrap();
        state
            .set_recv_buffer_size((&socket).into(), 4 << 20)
            .unwrap();
        socket.set_nonblocking(true).unwrap();
        Self(socket, state)
    }

    fn send(&self, address: u32, pass: u32, number: u32, (kind, length): (u8, usize)) {
        static EXPIRY: LazyLock<u64> =
            LazyLock::new(|| UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600);
        let pass = Pass::new(
            *EXPIRY,
            std::array::from_fn(|at| pass.to_be_bytes()[at % 4]),
        );
        let credentials = &PassSecret::new(SECRET).credentials(pass, String::new());
        let [a, b, c, d] = number.to_be_bytes();
        let packer = Packer {
            credentials,
            id: CallId([a, b, c, d, kind, 0, 0, d]),
            only_box: None,
        };
        let (src_ip, destination) = (
            Some(IpAddr::from((0x7f02_0000 + address).to_be_bytes())),
            GATEWAY.into(),
        );
        for contents in &packer.datagrams(&vec![kind; length]) {
            let transmit = Transmit {
                destination,
                ecn: None,
                contents,
                segment_size: None,
                src_ip,
            };
            let _ = self.1.try_send((&self.0).into(), &transmit);
        }
    }
}

fn start_box(seat: u8) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    spawn(move || {
        answer(
            listener.accept()?.0,
            State {
                seat,
                site: seat / 9,
                room: Room::Everyone,
                load_percent: 0,
            },
        )
    });
    Ok(address)
}

fn answer(mut stream: TcpStream, state: State) -> Result<()> {
    let (mut buffer, mut unread, mut unsent) = (vec![0; 1 << 16], Vec::new(), Vec::new());
    stream.set_nodelay(true)?;
    // It takes any key.
    let challenger = Challenger::new(state.seat, [0; 32]);
    link::write(&ToGateway::Speaks(link::VERSIONS), &mut unsent);
    link::write(&Some(challenger.challenge), &mut unsent);
    stream.write_all(&std::mem::take(&mut unsent))?;
    let handshake = GREETING.len() + 2 + size_of::<PublicKey>() + 2 + size_of::<Proof>();
    stream.read_exact(&mut buffer[..handshake])?;
    let mut words = &buffer[GREETING.len()..handshake];
    let proved = link::read(&mut words)?.zip(link::read(&mut words)?);
    let tags = proved.and_then(|(key, proof)| challenger.accept(&key, &proof));
    let (mut tags, mut wire) = (tags.ok_or(link::BadFrame)?, Vec::new());
    link::write(&ToGateway::State { ping: None, state }, &mut unsent);
    loop {
        stream.write_all(&std::mem::take(&mut unsent))?;
        let count = stream.read(&mut buffer)?;
        anyhow::ensure!(count > 0, "the gateway has gone");
        wire.extend(&buffer[..count]);
        tags.check(&mut wire, &mut unread)?;
        let mut rest = &unread[..];
        while let Some(frame) = link::read(&mut rest)? {
            let reply = Reply::Answer(SealedAnswer([0; _]).into());
            let response = match frame {
                ToBox::Call { number, .. } => ToGateway::Reply {
                    number,
                    reply,
                    blame: link::Blame::Nobody,
                },
                ToBox::Ping(ping) => ToGateway::State {
                    ping: Some(ping),
                    state,
                },
            };
            link::write(&response, &mut unsent);
        }
        unread.drain(..unread.len() - rest.len());
    }
}
