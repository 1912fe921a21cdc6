//! Fixed addresses, name servers, and the clock.

use std::net::IpAddr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, thread};

use anyhow::{Context, Result};
use rtnetlink::packet_route::route::{RouteAttribute, RouteMetric};
use rtnetlink::{AddressMessageBuilder, Handle, LinkUnspec, RouteMessageBuilder};
use rustix::time::{ClockId, clock_settime};

use crate::log::say;
use crate::machine;
use crate::settings::{Network, Settings};

/// In packets. It does for the router's routes what deploy/widen-links does, with that script's buffer.
const FIRST_WINDOW: u32 = 256;
const CLOCK_EVERY: Duration = Duration::from_secs(600);
const CLOCK_RETRY: Duration = Duration::from_secs(15);

pub fn bring_up(settings: &Settings) -> Result<()> {
    machine::set("net/ipv4/tcp_allowed_congestion_control", "bbr cubic")?;
    machine::set("net/ipv4/tcp_rmem", "4096 1048576 6291456")?;
    // Otherwise nothing can listen on an IPv6 address for its first seconds.
    machine::set("net/ipv6/ip_nonlocal_bind", "1")?;
    let servers = settings
        .name_servers
        .iter()
        .map(|it| format!("nameserver {it}\n"));
    fs::write("/etc/resolv.conf", String::from_iter(servers))?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_io()
        .build()?;
    runtime.block_on(async {
        let (connection, linux, _) = rtnetlink::new_connection()?;
        tokio::spawn(connection);
        raise(&linux, "lo").await?;
        for network in &settings.network {
            let failure = || {
                format!(
                    "cannot give {} the address {}",
                    network.interface, network.address
                )
            };
            join(&linux, network).await.with_context(failure)?;
        }
        Ok(())
    })
}

/// Returns the interface's number.
async fn raise(linux: &Handle, name: &str) -> Result<u32> {
    let all = Vec::from_iter(fs::read_dir("/sys/class/net")?.flatten());
    let found = all
        .iter()
        .find(|it| it.file_name() == name)
        .with_context(|| {
            let names = Vec::from_iter(all.iter().map(|it| it.file_name()));
            format!("this machine has only the interfaces {names:?}")
        })?;
    let index = fs::read_to_string(found.path().join("ifindex"))?
        .trim()
        .parse()?;
    linux
        .link()
        .set(LinkUnspec::new_with_ifindex(index).up().build())
        .execute()
        .await?;
    Ok(index)
}

async fn join(linux: &Handle, network: &Network) -> Result<()> {
    let index = raise(linux, &network.interface).await?;
    let address = AddressMessageBuilder::<IpAddr>::new().address(network.address, network.prefix);
    linux
        .address()
        .add(address.ifindex(index).build())
        .execute()
        .await?;
    if let Some(router) = network.router {
        let route = RouteMessageBuilder::<IpAddr>::new_static().output_interface(index);
        let mut route = route.gateway(router).build();
        let windows = [RouteMetric::InitCwnd, RouteMetric::InitRwnd].map(|it| it(FIRST_WINDOW));
        route
            .attributes
            .push(RouteAttribute::Metrics(windows.into()));
        linux
            .route()
            .add(route)
            .execute()
            .await
            .context("cannot use its router")?;
    }
    Ok(())
}

/// By SNTP, from the first server that answers. A box trusts no clock, but refuses fresh tokens if its own is wrong.
pub fn keep_time(servers: Vec<String>) {
    if servers.is_empty() {
        return;
    }
    thread::spawn(move || {
        loop {
            let complain =
                |server| move |error: &_| say(format_args!("no time from {server}: {error}"));
            let is_set = servers
                .iter()
                .any(|it| set_clock(it).inspect_err(complain(it)).is_ok());
            thread::sleep(if is_set { CLOCK_EVERY } else { CLOCK_RETRY });
        }
    });
}

fn set_clock(server: &str) -> Result<()> {
    let offset = rsntp::SntpClient::new().synchronize(server)?.clock_offset();
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
    let right = Duration::try_from_secs_f64(now + offset.as_secs_f64())?;
    Ok(clock_settime(ClockId::Realtime, right.try_into()?)?)
}
