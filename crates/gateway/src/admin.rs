//! The admin port: `/ready` and `/metrics`. It changes nothing, and no label comes from a request.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hushvault_link::Room;
use hushvault_protocol::wire::Hint;
use hyper::StatusCode;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::hub::Hub;
use crate::links::Dialer;
use crate::reload::Reloaded;
use crate::web::tls::Identity;
use crate::web::{Connections, FleetFile, Response, accept, text};

pub const MAX_CONNECTIONS: usize = 64;
const REQUEST_WITHIN: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_secs(1);

const ROOMS: [(&str, Option<Room>); 7] = [
    ("everyone", Some(Room::Everyone)),
    ("crowded", Some(Room::Crowded)),
    ("full", Some(Room::Full)),
    ("leaving", Some(Room::Leaving)),
    ("unready", Some(Room::Unready)),
    ("no_majority", Some(Room::NoMajority)),
    ("unreachable", None),
];

pub struct Admin {
    pub hub: Arc<Hub>,
    pub dialer: Arc<Dialer>,
    pub site: u8,
    pub commit: &'static str,
    pub connections: Arc<Connections>,
    pub tls: Option<Arc<Reloaded<Identity>>>,
    pub fleet_file: FleetFile,
    pub leaving: watch::Receiver<bool>,
}

impl Admin {
    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let own_connections = Connections::new(MAX_CONNECTIONS);
        loop {
            let stream = TokioIo::new(accept(&listener).await);
            let admin = self.clone();
            let slot = own_connections.take_slot();
            tokio::spawn(async move {
                let service = service_fn(|request| {
                    std::future::ready(Ok::<_, Infallible>(admin.respond(request.uri().path())))
                });
                let mut builder = http1::Builder::new();
                let connection = builder
                    .keep_alive(false)
                    .max_buf_size(8192)
                    .serve_connection(stream, service);
                tokio::select! {
                    _ = tokio::time::timeout(REQUEST_WITHIN, connection) => {}
                    () = slot.evicted() => {}
                }
            });
        }
    }

    fn respond(&self, path: &str) -> Response {
        match path {
            "/ready" => match self.why_not_ready() {
                None => text(StatusCode::OK, "ready\n"),
                Some(why) => text(StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
            },
            "/metrics" => text(StatusCode::OK, self.metrics()),
            _ => text(StatusCode::NOT_FOUND, "this port has /ready and /metrics\n"),
        }
    }

    /// Logs each change in what `/ready` would say.
    pub async fn log_readiness(self: Arc<Self>) {
        let mut logged = None;
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let why = self.why_not_ready();
            if logged.as_ref() != Some(&why) {
                match &why {
                    Some(why) => tracing::warn!("not ready: {why}"),
                    None => tracing::info!("ready"),
                }
                logged = Some(why);
            }
        }
    }

    /// An overloaded gateway is ready: taking it out of a balancer would only overload the next.
    fn why_not_ready(&self) -> Option<String> {
        if *self.leaving.borrow() {
            return Some("stopping".into());
        }
        if let Some(fault) = self.tls.as_ref().and_then(|tls| tls.get().fault()) {
            return Some(fault);
        }
        let (mut policy, now) = self.hub.policy();
        let last = policy.last_possible_site();
        let outlook = policy.outlook(None, now);
        drop(policy);
        match outlook {
            Hint::NoBox if self.dialer.refusals() > 0 => Some(format!(
                "no box that answers knows this gateway; add \"{}\" to `gateways` in every box's config",
                self.dialer.key.get().id()
            )),
            Hint::NoBox => Some("no box answers".into()),
            _ if usize::from(self.site) > last => Some(format!(
                "the config says `site = {}`, but no box is in a site above {last}",
                self.site
            )),
            Hint::NoMajority => Some("no box that answers is in touch with a majority".into()),
            _ => None,
        }
    }

    fn metrics(&self) -> String {
        let snapshot = self.hub.policy().0.snapshot();
        let (open, accepted, evicted) = self.connections.counts();
        let stale = self.hub.passes.is_stale()
            || self.dialer.key.is_stale()
            || self.dialer.config.is_stale()
            || self.fleet_file.is_stale()
            || self.tls.as_ref().is_some_and(|tls| tls.is_stale());
        let mut all = Registry::default();
        add_process(all.sub_registry_with_prefix("process"));
        let registry = all.sub_registry_with_prefix("hushvault_gateway");

        let events = Family::<[(&str, &str); 1], Counter>::default();
        for (event, count) in snapshot.counts.all() {
            events
                .get_or_create(&[("event", event.into())])
                .inc_by(count);
        }
        registry.register(
            "events",
            "What has become of packets, calls and links",
            events,
        );
        registry.register(
            "call_seconds",
            "From sending a call to a box until it ends",
            snapshot.call_seconds,
        );
        let release = Family::<_, Gauge>::default();
        let labels = [
            ("release", env!("CARGO_PKG_VERSION").to_owned()),
            ("commit", self.commit.to_owned()),
            ("gateway_links", hushvault_link::VERSIONS.to_string()),
        ];
        release.get_or_create(&labels).set(1);
        registry.register(
            "release_info",
            "The release that this gateway runs",
            release,
        );
        if let Some(tls) = &self.tls {
            let end = tls.get().validity.not_after.to_unix_duration();
            registry.register(
                "certificate_expiry_timestamp_seconds",
                "When the certificate in use ends",
                ConstGauge::new(end.as_secs() as i64),
            );
        }
        let boxes = Family::<[(&str, &str); 1], Gauge>::default();
        for (name, room) in ROOMS {
            let count = snapshot.rooms.iter().filter(|seen| **seen == room).count();
            boxes.get_or_create(&[("room", name)]).set(count as i64);
        }
        registry.register("boxes", "Boxes, by whom they have room for", boxes);
        registry.register(
            "connections_accepted",
            "Connections from phones",
            ConstCounter::new(accepted),
        );
        registry.register(
            "connections_evicted",
            "Connections closed to make room",
            ConstCounter::new(evicted),
        );
        registry.register(
            "connections_turned_away",
            "Connections reset before their handshake, since the gateway was crowded",
            ConstCounter::new(self.connections.turned_away()),
        );
        for (name, help, value) in [
            (
                "ready",
                "Whether /ready says so",
                self.why_not_ready().is_none().into(),
            ),
            (
                "reload_failed",
                "Whether the config, the certificate, the link key, the pass secrets or the fleet file on disk are unusable",
                stale.into(),
            ),
            (
                "boxes_refusing",
                "Boxes that do not know this gateway's key",
                self.dialer.refusals(),
            ),
            ("connections", "Open connections from phones", open),
            (
                "calls_incomplete",
                "Calls that lack a piece",
                snapshot.incomplete,
            ),
            (
                "calls_under_way",
                "Calls that wait for a box",
                snapshot.under_way,
            ),
            (
                "answers_kept",
                "Answers kept for further copies of their calls",
                snapshot.answers_kept,
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        let mut page = String::new();
        prometheus_client::encoding::prometheus_text::encode(&mut page, &all)
            .expect("a string takes any text");
        page
    }
}

fn add_process(registry: &mut Registry) {
    let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    registry.register(
        "cpu_seconds",
        "User and system CPU time",
        ConstCounter::new(cpu.as_secs_f64()),
    );
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    if let Some(pages) = statm
        .split(' ')
        .nth(1)
        .and_then(|pages| pages.parse::<i64>().ok())
    {
        let bytes = pages * rustix::param::page_size() as i64;
        registry.register(
            "resident_memory_bytes",
            "Resident memory",
            ConstGauge::new(bytes),
        );
    }
    if let Ok(files) = std::fs::read_dir("/proc/self/fd") {
        registry.register(
            "open_fds",
            "Open files and sockets",
            ConstGauge::new(files.count() as i64),
        );
    }
}
