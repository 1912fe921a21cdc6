//! The host's end of the operator's channel: one request on each connection.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use hushvault_control::{Answer, Channel, HostKey, Request, is_whole_image};
use rustix::system::RebootCommand;

use crate::log::{self, say};
use crate::{boot_file, machine, service, settings, volume};

const MAX_CONNECTIONS: usize = 64;
const STRANGER_PATIENCE: Duration = Duration::from_secs(3);
const OPERATOR_PATIENCE: Duration = Duration::from_secs(60);

/// Held by whoever uses the boot partition, writes the config or takes the host down.
pub static TURN: Mutex<()> = Mutex::new(());

pub fn listen(address: SocketAddr, key: HostKey) -> Result<()> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let key = Arc::new(key);
    thread::spawn(move || {
        for tcp in listener.incoming().flatten() {
            // Each connection has a clone.
            if Arc::strong_count(&key) <= MAX_CONNECTIONS {
                let key = key.clone();
                thread::Builder::new().spawn(move || serve(&tcp, &key)).ok();
            }
        }
    });
    Ok(())
}

fn serve(tcp: &TcpStream, key: &HostKey) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    tcp.set_read_timeout(Some(STRANGER_PATIENCE))?;
    tcp.set_write_timeout(Some(OPERATOR_PATIENCE))?;
    let mut channel = Channel::to_operator(tcp, key)?;
    tcp.set_read_timeout(Some(OPERATOR_PATIENCE))?;
    let request = channel.receive()?;
    let answer: Answer = obey(&request, tcp.peer_addr()?).map_err(|error| format!("{error:#}"));
    let sent = channel.send(&answer);
    if matches!(request, Request::Reboot { .. }) && answer.is_ok() {
        // The operator hangs up once he has the answer.
        tcp.set_read_timeout(Some(STRANGER_PATIENCE)).ok();
        tcp.peek(&mut [0]).ok();
        crate::end(RebootCommand::Restart);
    }
    sent
}

fn obey(request: &Request, from: SocketAddr) -> Result<String> {
    let done = match request {
        Request::Status => return status(),
        Request::Log => return Ok(log::read()),
        Request::Configure(text) => {
            settings::check_config(text)?;
            let _turn = TURN.lock().unwrap();
            settings::check_gateways(text, &volume::revoked()?)?;
            volume::replace(volume::CONFIG, text)?;
            "has the new config"
        }
        Request::Revoke(id) => {
            let _turn = TURN.lock().unwrap();
            let (revoked, id) = (volume::revoked()?, hex::encode(id));
            if !revoked.contains(&id) {
                volume::replace(volume::REVOKED, &format!("{revoked}{id}\n"))?;
            }
            "will take no config that lists that gateway"
        }
        Request::Stage(image) => {
            ensure!(is_whole_image(image), "that is not a whole boot image");
            let _turn = TURN.lock().unwrap();
            boot_file::replace(&boot_file::open()?, image)?;
            "boots the new image next"
        }
        Request::Stop => {
            ensure!(
                service::stop(),
                "the box or its keeper does not end; read the log"
            );
            "has stopped its box"
        }
        Request::Reboot { empty_disk: true } => {
            ensure!(
                service::stop(),
                "the box or its keeper does not end, so the disk is as it was"
            );
            volume::empty_disk()?;
            "has stopped its box and emptied its disk, and reboots"
        }
        Request::Reboot { empty_disk: false } => match service::stop() {
            true => "has stopped its box, and reboots",
            false => "reboots, although its box or keeper does not end",
        },
    };
    say(format_args!("asked by {from}, this host {done}"));
    Ok(done.into())
}

fn status() -> Result<String> {
    let _turn = TURN.lock().unwrap();
    let next = boot_file::open().and_then(|it| boot_file::digest(&it));
    Ok(format!(
        "box={} release={} uptime_s={} clock={} free_mb={} next_image={}",
        service::describe(),
        env!("CARGO_PKG_VERSION"),
        machine::uptime().as_secs(),
        SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs(),
        volume::free_mb()?,
        next.as_deref().unwrap_or("unreadable"),
    ))
}
