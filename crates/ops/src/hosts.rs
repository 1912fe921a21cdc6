//! The operator's end of the channel to hosts that run the boot image.

use std::io::{self, ErrorKind};
use std::net::{TcpStream, ToSocketAddrs};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use hushvault_control::{Answer, Channel};
pub use hushvault_control::{CHIP_FILE, MAX_IMAGE, OperatorKey, PORT, Request, is_whole_image};

const DIAL_PATIENCE: Duration = Duration::from_secs(10);
/// A stop may wait 140 s for the box and its keeper.
const ANSWER_PATIENCE: Duration = Duration::from_secs(180);

/// Asks all at once. The answers are in the hosts' order, and are safe to print.
pub fn ask_all(
    key: &OperatorKey,
    hosts: &[String],
    port: u16,
    request: &Request,
) -> Vec<Result<String>> {
    thread::scope(|scope| {
        let asking = hosts
            .iter()
            .map(|host| scope.spawn(move || ask(key, host, port, request)));
        let answers = Vec::from_iter(asking).into_iter().map(|it| it.join());
        answers
            .map(|it| it.expect("asking does not panic"))
            .collect()
    })
}

fn ask(key: &OperatorKey, host: &str, port: u16, request: &Request) -> Result<String> {
    let tcp = dial(host, port).with_context(|| format!("cannot reach port {port}"))?;
    let mut channel = Channel::to_host(&tcp, &key.for_host(host)).context(
        "no channel opens; the host's `key` must be what `fleet host key` prints for this operator's key and this very name",
    )?;
    tcp.set_read_timeout(Some(ANSWER_PATIENCE))?;
    let answer = channel.send(request).and_then(|()| channel.receive());
    let answer: Answer = answer
        .context("no answer came, so the host may or may not have done it; ask for its status")?;
    answer
        .map(|it| printable(&it))
        .map_err(|it| anyhow!(printable(&it)))
}

fn dial(host: &str, port: u16) -> io::Result<TcpStream> {
    let mut tcp = Err(ErrorKind::NotFound.into());
    for address in (host, port).to_socket_addrs()? {
        tcp = tcp.or_else(|_| TcpStream::connect_timeout(&address, DIAL_PATIENCE));
    }
    let tcp = tcp?;
    tcp.set_nodelay(true)?;
    tcp.set_read_timeout(Some(DIAL_PATIENCE))?;
    tcp.set_write_timeout(Some(ANSWER_PATIENCE))?;
    Ok(tcp)
}

/// A log quotes strangers, who must not command the operator's terminal.
fn printable(text: &str) -> String {
    text.replace(|it: char| it.is_control() && it != '\n', "\u{fffd}")
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_host_answers_only_to_its_own_name_and_cannot_command_the_terminal() {
        let (key, listener) = (
            OperatorKey::new([1; 32]),
            TcpListener::bind("127.0.0.1:0").unwrap(),
        );
        let (port, own) = (
            listener.local_addr().unwrap().port(),
            key.for_host("127.0.0.1"),
        );
        thread::spawn(move || {
            for tcp in listener.incoming().take(2) {
                if let Ok(mut channel) = Channel::to_operator(tcp.unwrap(), &own) {
                    assert!(matches!(channel.receive().unwrap(), Request::Log));
                    channel.send(&Answer::Ok("a\x1b[2J\nb".into())).unwrap();
                }
            }
        });
        let answers = ask_all(
            &key,
            &["localhost".into(), "127.0.0.1".into()],
            port,
            &Request::Log,
        );
        assert!(
            answers[0]
                .as_ref()
                .unwrap_err()
                .to_string()
                .starts_with("no channel opens")
        );
        assert_eq!(answers[1].as_ref().unwrap(), "a\u{fffd}[2J\nb");
    }
}
