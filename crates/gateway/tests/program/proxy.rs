//! The gateway behind Debian's HAProxy, with the config that `deploy/` offers. `.ci/operations` runs this.

use std::process::Command;

use http_body_util::BodyExt;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};

use super::*;

const CONFIG: &str = include_str!("../../../../deploy/five-sites/haproxy.cfg");

async fn proxy(rig: &Rig) -> (Process, SocketAddr) {
    let (folder, address) = (rig.folder.path(), own_address(7443));
    let config = CONFIG
        .replace(
            "user haproxy\n    group haproxy",
            "nbthread 1\n    maxconn 100",
        )
        .replace("/etc/hushvault-gateway", &folder.display().to_string())
        .replace(":::443 v4v6", &address.to_string())
        .replace("127.0.0.1:7080", &rig.listen.http.unwrap().to_string());
    assert!(
        config.contains(&format!("bind {address} ")),
        "it must listen on IPv4 and IPv6"
    );
    std::fs::write(folder.join("haproxy.cfg"), config).unwrap();
    std::os::unix::fs::symlink("key.pem", folder.join("certificate.pem.key")).unwrap();
    let mut command = Command::new("haproxy");
    command.args(["-f", "haproxy.cfg"]).current_dir(folder);
    let process = Process(command.spawn().expect("haproxy is on the path"));
    until(async || TcpStream::connect(address).await.is_ok()).await;
    (process, address)
}

#[test]
fn the_proxy_logs_no_phone() {
    assert!(!CONFIG.lines().any(|line| line.trim().starts_with("log")));
}

#[tokio::test]
#[ignore = "needs haproxy"]
async fn the_proxy_serves_a_phone_that_has_only_tls_1_2() {
    let rig = Rig::start().await;
    let (_proxy, address) = proxy(&rig).await;
    let mut phone = Command::new("openssl");
    phone.args(["s_client", "-tls1_2", "-connect", &address.to_string()]);
    assert!(phone.output().unwrap().status.success());
}

#[tokio::test]
#[ignore = "needs haproxy"]
async fn the_proxy_passes_on_an_acknowledgement_by_http_2_before_any_box_has_answered() {
    let rig = Rig::start().await;
    let (_proxy, address) = proxy(&rig).await;
    let _held = held_call(&rig).await;
    let stream = TokioIo::new(tls(address, &rig.certificate, true).await.unwrap());
    let (mut phone, connection) = http2::handshake(TokioExecutor::new(), stream)
        .await
        .unwrap();
    tokio::spawn(connection);
    let finish = [&[2], &[2; 320 + 16 + 512 + 16][..]].concat();
    let packet = pack(7, 2, |packer, _| packer.whole(&finish));
    until(async || {
        let head = phone.send_request(post(packet.clone())).await.unwrap();
        let body = tokio::time::timeout(Duration::from_millis(300), head.into_body().collect());
        body.await.is_err()
    })
    .await;
}

#[tokio::test]
#[ignore = "needs haproxy"]
async fn many_phones_are_served_through_the_proxy_on_one_connection() {
    let rig = Rig::start().await;
    let (_proxy, address) = proxy(&rig).await;

    let ask = async |http2, request| {
        https(address, &rig.certificate, http2, request)
            .await
            .unwrap()
    };
    for number in 1..=40 {
        let reply = served(async || reply_in(&ask(number % 2 == 0, call(number)).await)).await;
        assert!(is_answer_to(number, &reply));
    }
    let junk = ask(true, post(b"junk".into())).await;
    assert_eq!(
        (
            junk.status().as_u16(),
            header(&junk, "access-control-allow-origin")
        ),
        (400, "*")
    );
    let (_, metrics) = rig.admin("/metrics").await.unwrap();
    for line in [
        "{event=\"suspect_refused\"} 0\n",
        "hushvault_gateway_connections_accepted_total 1\n",
    ] {
        assert!(metrics.contains(line), "{metrics}");
    }
}
