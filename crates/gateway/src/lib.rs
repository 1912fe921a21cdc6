//! The untrusted way in. It holds no secret of the vault and nothing durable: see `docs/architecture.md`.
//!
//! ```text
//!  `web` ────────┐                                  ┌── `links` ── box
//!                ├── `passes` ── `policy` ── `pump` ┼── `links` ── box
//!  `datagrams` ──┘                                  └── ...
//! ```

mod admin;
mod config;
mod datagrams;
mod heap;
mod hub;
mod installing;
mod links;
pub mod passes;
pub mod policy;
mod pump;
mod reload;
mod rounds;
#[cfg(target_os = "linux")]
mod socket_option;
mod web;

use std::cell::RefCell;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use self::admin::Admin;
pub use self::config::{Config, Listen, Tls};
use self::datagrams::Ports;
use self::hub::Hub;
pub use self::installing::config_to_install;
use self::links::Dialer;
use self::passes::Passes;
use self::policy::Policy;
use self::pump::Pump;
use self::reload::Reloaded;
use self::rounds::Rounds;
use self::web::{Connections, Door, FleetFile};

/// Each connection may hold some tens of kilobytes, however many files the system allows.
const MAX_CONNECTIONS: usize = 100_000;

thread_local! {
    static WEB_ROUNDS: RefCell<Rounds> = Rounds::of_a_web_thread().into();
}

/// Serves until SIGTERM or SIGINT. Then it fails `/ready`, serves on for `notice` so that a balancer can
/// see that, sends new calls away, and returns once the calls under way have their replies.
pub fn run(
    config: &Config,
    file: &Path,
    notice: Duration,
    commit: &'static str,
) -> anyhow::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime
        .worker_threads(config.workers())
        .thread_name("web")
        .on_thread_park(|| WEB_ROUNDS.with_borrow_mut(|it| it.end(Instant::now())))
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve(config, file, notice, commit));
    // A look-up of a box's name may hang.
    runtime.shutdown_background();
    result
}

async fn serve(
    config: &Config,
    file: &Path,
    notice: Duration,
    commit: &'static str,
) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (
        signal(SignalKind::terminate())?,
        signal(SignalKind::interrupt())?,
    );
    // Tools send it to ask for a reload, and the files are reread anyway.
    let _hangup = signal(SignalKind::hangup())?;
    let connections = Connections::new(connection_limit(config));
    let tls = config
        .tls
        .clone()
        .map(|tls| Reloaded::watch([tls.certificate, tls.key], web::tls::Identity::parse));
    let tls = tls.transpose()?;
    let fleet_file = FleetFile::watch(config.fleet_file.clone())?;
    let dialer = Dialer::new(config, file)?;
    let id = dialer.key.get().id();
    let hub = start_pump(config, &dialer)?;

    let (leaving, stopping) = (watch::Sender::new(false), watch::Sender::new(false));
    let listen =
        |address| hushvault_link::listen::tcp(address).with_context(|| cannot_listen(address));
    for (address, tls) in [
        (config.listen.https, tls.clone()),
        (config.listen.http, None),
    ] {
        let Some(address) = address else { continue };
        let door = Door {
            hub: hub.clone(),
            fleet_file: fleet_file.clone(),
            connections: connections.clone(),
            tls,
            stopping: stopping.subscribe(),
        };
        let listener = listen(address)?;
        web::save_packets(&listener)?;
        tokio::spawn(door.serve(listener));
    }
    let admin = Arc::new(Admin {
        hub: hub.clone(),
        dialer,
        site: config.site,
        commit,
        connections,
        tls,
        fleet_file,
        leaving: leaving.subscribe(),
    });
    tokio::spawn(admin.clone().serve(listen(config.listen.admin)?));
    tokio::spawn(admin.log_readiness());
    tokio::spawn(heap::keep_trimmed());
    tracing::info!(site = config.site, %id, listen = ?config.listen, "listening");

    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    tracing::info!("stopping");
    leaving.send_replace(true);
    tokio::time::sleep(notice).await;
    hub.policy().0.stop();
    stopping.send_replace(true);
    let drained = async {
        stopping.closed().await;
        while hub.policy().0.has_calls_under_way() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let _ = tokio::time::timeout(web::CLOSE_WITHIN, drained).await;
    // The last replies are on their way from the policy to a socket.
    tokio::time::sleep(Duration::from_millis(50)).await;
    Ok(())
}

fn start_pump(config: &Config, dialer: &Arc<Dialer>) -> anyhow::Result<Arc<Hub>> {
    let passes = Reloaded::watch([config.pass_secrets.clone()], |[json], _| {
        Passes::from_json(json)
    })?;
    let mut policy = Policy::new(
        config.site,
        config.boxes.len(),
        rand::random(),
        Instant::now(),
    );
    policy.warm_up();
    let bind =
        |address| Ports::bind(address, config.workers()).with_context(|| cannot_listen(address));
    let ports = config
        .listen
        .datagrams
        .map(bind)
        .transpose()?
        .unwrap_or_default();
    let poll = mio::Poll::new()?;
    let hub = Arc::new(Hub::new(
        policy,
        passes,
        ports,
        mio::Waker::new(poll.registry(), pump::WAKER)?,
    ));
    let pump = Pump::start(config, hub.clone(), poll)?;
    tokio::spawn(dialer.clone().dial_all(hub.clone(), pump));
    Ok(hub)
}

fn cannot_listen(address: SocketAddr) -> String {
    format!("cannot listen on {address}; check `[listen]`, and that no other program has the port")
}

/// Takes all the files that the system allows, and keeps some back for links and the admin port.
fn connection_limit(config: &Config) -> usize {
    let files = hushvault_link::files::most_open_files();
    let kept_back = config.boxes.len() + 3 * config.workers() + admin::MAX_CONNECTIONS + 256;
    files.saturating_sub(kept_back).clamp(16, MAX_CONNECTIONS)
}
