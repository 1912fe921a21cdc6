//! The program, from outside. The policy's own tests cover timing, in virtual time.
//!
//! A busy machine may hold up the fake boxes until the gateway takes them for dead, and then it rightly says
//! so. Like a phone, these tests then ask again.

mod proxy;
mod rig;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hushvault_edge::packet::{MAX_PACKET, PATH};
use hushvault_protocol::wire::{Hint, Reply};
use hyper::{Request, Response};
use rig::*;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};

async fn served(mut ask: impl AsyncFnMut() -> Reply) -> Reply {
    let mut reply = Reply::Hint(Hint::NoBox);
    until(async || {
        reply = ask().await;
        reply != Reply::Hint(Hint::NoBox)
    })
    .await;
    reply
}

async fn send(phone: &UdpSocket, number: u8) {
    for datagram in pack(7, number, |packer, call| packer.datagrams(call)) {
        phone.send(&datagram).await.unwrap();
    }
}

async fn by_datagram(phone: &UdpSocket, number: u8) -> Reply {
    served(async || {
        send(phone, number).await;
        hear(phone).await
    })
    .await
}

async fn probe(rig: &Rig, secret: u8) -> Reply {
    served(async || {
        reply_in(
            &rig.plain(post(pack(secret, 1, |packer, _| packer.whole(&[]))))
                .await,
        )
    })
    .await
}

fn header<'a>(response: &'a Response<Bytes>, name: &str) -> &'a str {
    response.headers()[name].to_str().unwrap()
}

#[tokio::test]
async fn a_call_is_served_by_every_way_in() {
    let rig = Rig::start().await;
    assert!(is_answer_to(1, &by_datagram(&rig.phone().await, 1).await));
    assert!(is_answer_to(
        2,
        &served(async || reply_in(&rig.plain(call(2)).await)).await
    ));
    for (number, http2) in [(3, false), (4, true)] {
        let address = rig.listen.https.unwrap();
        let ask = async || {
            reply_in(
                &https(address, &rig.certificate, http2, call(number))
                    .await
                    .unwrap(),
            )
        };
        assert!(is_answer_to(number, &served(ask).await));
    }
    assert_eq!(probe(&rig, 7).await, Reply::Hint(Hint::Working));
    let (_, metrics) = rig.admin("/metrics").await.unwrap();
    for line in [
        "hushvault_gateway_events_total{event=\"answered\"} 4\n",
        "\nprocess_cpu_seconds_total ",
    ] {
        assert!(metrics.contains(line), "{metrics}");
    }
}

#[tokio::test]
async fn a_reply_leaves_from_the_address_that_was_asked() {
    // Below the ports that the kernel hands out, or another program may get it before the gateway does.
    // To bind it would be no way to ask: a program that another test is starting could keep that socket open.
    let sockets = std::fs::read_to_string("/proc/net/udp").unwrap();
    let is_free = |port: &u16| !sockets.contains(&format!(":{port:04X} "));
    let first = 20_000 + (std::process::id() % 10_000) as u16;
    let port = (first..).find(is_free).unwrap();
    let rig = Rig::with_datagrams(([0, 0, 0, 0], port).into()).await;
    // A connected socket, like a NAT, takes datagrams from that one address.
    let phone = rig.phone().await;
    phone
        .connect(SocketAddr::from(([127, 9, 9, 9], port)))
        .await
        .unwrap();
    assert!(is_answer_to(1, &by_datagram(&phone, 1).await));
}

#[tokio::test]
async fn junk_gets_a_short_error_that_a_browser_may_read() {
    let rig = Rig::start().await;
    let get = |path| Request::get(path).body(Default::default()).unwrap();
    let piece = pack(7, 1, |packer, call| packer.datagrams(call)).remove(1);
    for (request, status) in [
        (post(b"junk".into()), 400),
        (post(piece), 400),
        (post(vec![2; MAX_PACKET + 1]), 413),
        (get(PATH), 405),
        (get("/"), 404),
    ] {
        let response = rig.plain(request).await;
        assert_eq!(
            (
                response.status().as_u16(),
                header(&response, "access-control-allow-origin")
            ),
            (status, "*")
        );
        assert!((1..80).contains(&response.body().len()));
    }
    let preflight = rig
        .plain(Request::options(PATH).body(Default::default()).unwrap())
        .await;
    assert_eq!(
        (
            preflight.status().as_u16(),
            header(&preflight, "access-control-max-age")
        ),
        (204, "86400")
    );
    assert_eq!(probe(&rig, 8).await, Reply::Hint(Hint::BadPass));
}

/// The bound is from below, so a busy machine cannot fail it.
#[tokio::test]
async fn a_pipeline_of_requests_with_no_pass_is_made_to_wait() {
    let rig = Rig::start().await;
    for request in [
        "GET / HTTP/1.1",
        "OPTIONS /v2/call HTTP/1.1",
        "POST /v2/call HTTP/1.1",
    ] {
        let (started, mut answers) = (Instant::now(), Vec::new());
        let mut stream = tls(rig.listen.https.unwrap(), &rig.certificate, false)
            .await
            .unwrap();
        let pipeline =
            format!("{request}\r\n\r\n").repeat(12) + "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";
        stream.write_all(pipeline.as_bytes()).await.unwrap();
        stream.read_to_end(&mut answers).await.ok();
        assert!(
            answers.starts_with(b"HTTP/1.1 ") && started.elapsed() > Duration::from_secs(1),
            "{request}"
        );
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_sender_who_never_finishes_is_closed_and_holds_up_nobody() {
    let rig = Rig::start().await;
    let mut stalled = Vec::new();
    for (address, start) in [
        (rig.listen.https, &b"\x16\x03"[..]),
        (rig.listen.http, b"PRI"),
        (rig.listen.http, b"POST /v2/call HTTP/1.1\r\n"),
        (
            rig.listen.http,
            b"POST /v2/call HTTP/1.1\r\nContent-Length: 9\r\n\r\n1",
        ),
    ] {
        let mut stream = TcpStream::connect(address.unwrap()).await.unwrap();
        stream.write_all(start).await.unwrap();
        stalled.push(stream);
    }
    assert_eq!(probe(&rig, 7).await, Reply::Hint(Hint::Working));
    for mut stream in stalled {
        let _ = tokio::time::timeout(PATIENCE, stream.read_to_end(&mut Vec::new()))
            .await
            .unwrap();
    }
}

type Secured = tokio_rustls::client::TlsStream<TcpStream>;

/// Posts the probe of the pass with this number. `None` if the gateway has closed the connection.
async fn probe_on(stream: &mut Secured, pass: u8) -> Option<()> {
    let body = pack(7, pass, |packer, _| packer.whole(&[]));
    let head = format!(
        "POST {PATH} HTTP/1.1\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    stream
        .write_all(&[head.as_bytes(), &body].concat())
        .await
        .ok()?;
    let read = stream.read_buf(&mut Vec::with_capacity(4096)).await;
    read.ok().filter(|count| *count > 0).map(drop)
}

async fn connection_with(rig: &Rig, pass: u8) -> Option<Secured> {
    let mut stream = tls(rig.listen.https?, &rig.certificate, false).await?;
    stream.get_ref().0.set_nodelay(true).ok()?;
    probe_on(&mut stream, pass).await.map(|()| stream)
}

/// It need not even be the sender's own pass: a probe that was overheard as a datagram will do.
#[tokio::test]
async fn one_pass_cannot_take_every_place_and_push_other_phones_out() {
    const FILES: usize = 500;
    let mut rig = Rig::start().await;
    rig.restart_with_open_files(FILES).await;
    let mut phone = connection_with(&rig, 1).await.unwrap();
    let mut held = Vec::new();
    while held.len() < FILES {
        held.extend(connection_with(&rig, 2).await);
    }
    assert!(probe_on(&mut phone, 1).await.is_some());
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[tokio::test]
async fn the_memory_that_a_crowd_took_is_given_back() {
    let rig = Rig::start().await;
    let resident = async || {
        let (_, metrics) = rig.admin("/metrics").await.unwrap();
        let mut lines = metrics.lines();
        let bytes = lines.find_map(|line| line.strip_prefix("process_resident_memory_bytes "));
        bytes.unwrap().parse::<f64>().unwrap()
    };
    let before = resident().await;
    let mut crowd = Vec::new();
    for _ in 0..800 {
        let mut phone = TcpStream::connect(rig.listen.http.unwrap()).await.unwrap();
        let head = format!("GET / HTTP/1.1\r\nlong: {}\r\n\r\n", "a".repeat(15_000));
        phone.write_all(head.as_bytes()).await.unwrap();
        phone.read_u8().await.unwrap();
        crowd.push(phone);
    }
    let taken = resident().await - before;
    assert!(taken > 8e6, "{taken}");
    // Those who stay are scattered over the heap, and keep it from shrinking at its end.
    let _staying = Vec::from_iter(crowd.into_iter().step_by(50));
    until(async || resident().await - before < taken / 2.0).await;
}

#[tokio::test]
async fn the_certificate_and_the_pass_secrets_are_reloaded_and_bad_ones_ignored() {
    let rig = Rig::start().await;
    let renewed = write_certificate(rig.folder.path());
    write_secret(rig.folder.path(), 8);
    until(async || {
        https(rig.listen.https.unwrap(), &renewed, false, call(1))
            .await
            .is_some()
    })
    .await;
    until(async || probe(&rig, 8).await == Reply::Hint(Hint::Working)).await;
    assert_eq!(probe(&rig, 7).await, Reply::Hint(Hint::BadPass));

    std::fs::write(rig.folder.path().join("key.pem"), "half a file").unwrap();
    fails_to_reload(&rig).await;
    assert!(
        https(rig.listen.https.unwrap(), &renewed, false, call(1))
            .await
            .is_some()
    );
}

async fn has_metric(rig: &Rig, line: &str) {
    until(async || (rig.admin("/metrics").await).is_some_and(|it| it.1.contains(line))).await;
}

async fn fails_to_reload(rig: &Rig) {
    has_metric(rig, "reload_failed 1").await;
}

#[tokio::test]
async fn a_key_that_has_lost_its_line_breaks_is_not_logged() {
    let mut rig = Rig::start().await;
    let path = rig.folder.path().join("key.pem");
    std::fs::write(
        &path,
        std::fs::read_to_string(&path).unwrap().replace('\n', " "),
    )
    .unwrap();
    let log = rig.restart(|_| ());
    rig.process.0.wait().unwrap();
    let log = std::fs::read_to_string(log).unwrap();
    assert!(log.trim_end().ends_with("has its line breaks"), "{log}");
}

#[tokio::test]
async fn a_fleet_file_that_is_emptied_stays_in_use() {
    let mut rig = Rig::start().await;
    let path = rig.folder.path().join("signed.json");
    let signed = format!(r#"{{"file":"","signature":"{}"}}"#, "00".repeat(64));
    std::fs::write(&path, signed).unwrap();
    rig.restart(|config| config.fleet_file = Some(path.clone()));
    has_metric(&rig, "reload_failed 0").await;
    std::fs::write(&path, "").unwrap();
    fails_to_reload(&rig).await;
}

#[tokio::test]
async fn a_link_ends_with_its_address_and_a_bad_address_is_reported() {
    let rig = Rig::start().await;
    let path = rig.folder.path().join("gateway.toml");
    let list = |address: &str| {
        let mut config = hushvault_gateway::Config::load(&path).unwrap();
        config.boxes[0] = address.into();
        std::fs::write(&path, config.to_toml().unwrap()).unwrap();
    };
    let moved = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    list(&moved.local_addr().unwrap().to_string());
    tokio::time::timeout(PATIENCE, moved.accept())
        .await
        .unwrap()
        .unwrap();
    has_metric(&rig, "\"unreachable\"} 1").await;
    list("no port");
    fails_to_reload(&rig).await;
}

/// Gives a phone whose call a box has, and will not answer until it is told to.
async fn held_call(rig: &Rig) -> UdpSocket {
    rig.boxes
        .iter()
        .for_each(|fake| fake.holding.send_modify(|holding| *holding = true));
    let phone = rig.phone().await;
    until(async || {
        send(&phone, 1).await;
        rig.boxes.iter().any(|fake| *fake.calls.borrow() > 0)
    })
    .await;
    phone
}

async fn hear_answer(phone: &UdpSocket) -> Reply {
    loop {
        if let reply @ Reply::Answer(_) = hear(phone).await {
            return reply;
        }
    }
}

#[tokio::test]
async fn a_finish_gets_the_head_of_its_response_before_any_box_has_answered() {
    let rig = Rig::start().await;
    let _held = held_call(&rig).await;
    let finish = [&[2], &[2; 320 + 16 + 512 + 16][..]].concat();
    let body = pack(7, 2, |packer, _| packer.whole(&finish));
    let head = format!(
        "POST {PATH} HTTP/1.1\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    until(async || {
        let mut phone = TcpStream::connect(rig.listen.http.unwrap()).await.unwrap();
        phone
            .write_all(&[head.as_bytes(), &body].concat())
            .await
            .unwrap();
        let mut heard = Vec::with_capacity(4096);
        phone.read_buf(&mut heard).await.unwrap();
        let heard = String::from_utf8_lossy(&heard);
        heard.starts_with("HTTP/1.1 200") && heard.split_once("\r\n\r\n").unwrap().1.is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_call_outlives_its_box_and_the_gateway_is_ready_only_with_a_box() {
    let rig = Rig::start().await;
    let phone = held_call(&rig).await;
    let dead = usize::from(*rig.boxes[0].calls.borrow() == 0);
    rig.boxes[dead].task.abort();
    rig.boxes[1 - dead].holding.send_replace(false);
    assert_eq!(hear_answer(&phone).await, answer(1 - dead as u8, 1));
    until(async || rig.admin("/ready").await.unwrap().0 == 200).await;
    rig.boxes[1 - dead].task.abort();
    until(async || rig.admin("/ready").await == Some((503, "no box answers\n".into()))).await;
}

#[tokio::test]
async fn a_gateway_that_is_told_to_stop_answers_the_calls_under_way_first() {
    let mut rig = Rig::start().await;
    let phone = held_call(&rig).await;
    kill_process(Pid::from_child(&rig.process.0), Signal::TERM).unwrap();
    until(async || rig.admin("/ready").await == Some((503, "stopping\n".into()))).await;
    until(async || TcpStream::connect(rig.listen.https.unwrap()).await.is_err()).await;
    rig.boxes
        .iter()
        .for_each(|fake| fake.holding.send_modify(|holding| *holding = false));
    assert!(is_answer_to(1, &hear_answer(&phone).await));
    until(async || rig.process.0.try_wait().unwrap().is_some()).await;
    assert!(rig.process.0.wait().unwrap().success());
}

async fn is_not_ready_because(rig: &Rig, why: &str) {
    let says = |(status, page): (u16, String)| status == 503 && page.contains(why);
    until(async || rig.admin("/ready").await.is_some_and(says)).await;
}

#[tokio::test]
async fn a_gateway_is_not_ready_with_an_expired_certificate_until_that_is_renewed() {
    let mut rig = Rig::start().await;
    let key = rcgen::KeyPair::generate().unwrap();
    let mut old = rcgen::CertificateParams::new(["gateway.example".to_owned()]).unwrap();
    old.not_after = rcgen::date_time_ymd(2021, 1, 1);
    let folder = rig.folder.path();
    std::fs::write(
        folder.join("certificate.pem"),
        old.self_signed(&key).unwrap().pem(),
    )
    .unwrap();
    std::fs::write(folder.join("key.pem"), key.serialize_pem()).unwrap();
    fails_to_reload(&rig).await;
    assert!(
        https(rig.listen.https.unwrap(), &rig.certificate, false, call(1))
            .await
            .is_some()
    );
    rig.restart(|_| ());
    is_not_ready_because(&rig, "expired at 2021-01-01").await;
    let metrics = rig.admin("/metrics").await.unwrap().1;
    assert!(metrics.contains("certificate_expiry_timestamp_seconds 1609459200"));
    write_certificate(rig.folder.path());
    until(async || rig.admin("/ready").await.unwrap().0 == 200).await;
}

/// The socket says only once that it has something, and the burst is more than a round reads.
#[tokio::test]
async fn the_end_of_a_burst_is_read_on_one_core_or_several() {
    let mut rig = Rig::start().await;
    for workers in [1, 2] {
        rig.restart(|config| config.workers = Some(workers));
        until(async || rig.admin("/ready").await.is_some_and(|page| page.0 == 200)).await;
        let (phone, gateway) = (rig.phone().await, Pid::from_child(&rig.process.0));
        kill_process(gateway, Signal::STOP).unwrap();
        for _ in 0..300 {
            phone.send(b"junk").await.unwrap();
        }
        let probe = pack(7, 1, |packer, _| packer.whole(&[]));
        phone.send(&probe).await.unwrap();
        kill_process(gateway, Signal::CONT).unwrap();
        assert!(matches!(hear(&phone).await, Reply::Hint(_)));
    }
}

#[tokio::test]
async fn a_gateway_says_that_its_site_does_not_exist_or_that_it_reaches_no_box() {
    let mut rig = Rig::start().await;
    let logs = async |log: &std::path::Path, text: &str| {
        until(async || std::fs::read_to_string(log).unwrap().contains(text)).await;
    };
    let log = rig.restart(|config| config.site = 17);
    is_not_ready_because(&rig, "`site = 17`").await;
    logs(&log, "not ready: the config says `site = 17`").await;

    // Its own site may be dead, and then it serves through the others.
    let nobody = own_address(7000).to_string();
    rig.restart(|config| {
        config.site = 1;
        config.boxes[1] = nobody.clone();
    });
    until(async || rig.admin("/ready").await.is_some_and(|page| page.0 == 200)).await;

    let log = rig.restart(|config| config.boxes[0] = nobody.clone());
    logs(&log, "not ready: no box answers").await;
    logs(&log, &nobody).await;
}

#[tokio::test]
async fn its_files_may_come_from_windows_and_one_in_utf_16_is_called_that() {
    let mut rig = Rig::start().await;
    for file in ["gateway.toml", "passes.json", "certificate.pem", "key.pem"] {
        let path = rig.folder.path().join(file);
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    }
    let log = rig.restart(|_| {});
    until(async || rig.admin("/ready").await.is_some_and(|it| it.0 == 200)).await;

    std::fs::write(rig.folder.path().join("passes.json"), b"\xff\xfe[\0]\0").unwrap();
    until(async || std::fs::read_to_string(&log).unwrap().contains("UTF-16")).await;
}
