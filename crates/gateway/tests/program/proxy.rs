//! The gateway behind Debian's nginx, with the config that `deploy/` offers. `.ci/operations` runs this.

use std::process::Command;

use super::*;

#[tokio::test]
#[ignore = "needs nginx"]
async fn many_phones_are_served_through_nginx_on_one_connection() {
    let (rig, address) = (Rig::start().await, own_address(7443));
    let folder = rig.folder.path().display().to_string();
    let site = include_str!("../../../../deploy/five-sites/nginx.conf")
        .replace("/etc/hushvault-gateway", &folder)
        .replace("listen 443", &format!("listen {address}"))
        .replace("127.0.0.1:7080", &rig.listen.http.unwrap().to_string());
    let spools = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|kind| format!("{kind}_temp_path {folder};"));
    let whole = format!(
        "daemon off; master_process off; pid pid; events {{}} http {{ {}\n{site} }}",
        spools.concat()
    );
    std::fs::write(rig.folder.path().join("nginx.conf"), whole).unwrap();
    let arguments = ["-e", "stderr", "-p", &folder, "-c", "nginx.conf"];
    let _nginx = Process(
        Command::new("nginx")
            .args(arguments)
            .spawn()
            .expect("nginx is on the path"),
    );
    until(async || TcpStream::connect(address).await.is_ok()).await;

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
