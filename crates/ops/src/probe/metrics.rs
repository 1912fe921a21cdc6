//! What the prober has seen, as Prometheus text.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::unfold;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, header};
use hyper_util::rt::TokioIo;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use strum::{Display, VariantArray};
use tokio::net::{TcpListener, TcpStream};

const SECONDS: [f64; 9] = [0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0, 2.0, 5.0];
const MAX_SCRAPES: usize = 64;
const SCRAPE_WITHIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, Display)]
#[strum(serialize_all = "snake_case")]
pub enum Way {
    /// By datagram alone, or by HTTPS at a site whose gateways take none.
    Usual,
    /// As a browser goes. Only this way notices a certificate that has expired.
    Https,
}

impl Way {
    pub const ALL: [Self; 2] = [Self::Usual, Self::Https];
}

#[derive(Clone, Copy, Display, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Verdict {
    /// The right key, with all ten guesses left.
    Key,
    Refused,
    Unknown,
    Denied,
    /// The account service gives another pepper than the account was enrolled with, or says that it would.
    OtherPepper,
    /// The fleet answered that the account is missing or locked, has lost a guess, or holds another key.
    Altered,
    /// Nothing was sent, so this says nothing about the fleet.
    NoCredentials,
}

type Labels = Vec<(&'static str, String)>;

pub struct Metrics {
    registry: Registry,
    probes: Family<Labels, Counter>,
    seconds: Family<Labels, Histogram, fn() -> Histogram>,
}

impl Metrics {
    pub fn new(sites: impl Iterator<Item = usize>) -> Self {
        let probes = Family::<Labels, Counter>::default();
        let seconds =
            Family::new_with_constructor((|| Histogram::new(SECONDS)) as fn() -> Histogram);
        // Prometheus sees no rise in a series that appears at 1, and would miss the first failure.
        for (site, way) in sites.flat_map(|site| Way::ALL.map(|way| (site, way))) {
            for verdict in Verdict::VARIANTS {
                probes
                    .get_or_create(&labels(site, way, Some(*verdict)))
                    .inc_by(0);
            }
        }
        let mut registry = Registry::with_prefix("hushvault_prober");
        registry.register(
            "probes",
            "Recoveries of a test account, by how they ended",
            probes.clone(),
        );
        registry.register(
            "recovery_seconds",
            "From a typed password to the key",
            seconds.clone(),
        );
        Self {
            registry,
            probes,
            seconds,
        }
    }

    pub fn count(&self, site: usize, way: Way, verdict: Verdict) {
        self.probes
            .get_or_create(&labels(site, way, Some(verdict)))
            .inc();
    }

    pub fn time(&self, site: usize, way: Way, wait: Duration) {
        self.seconds
            .get_or_create(&labels(site, way, None))
            .observe(wait.as_secs_f64());
    }

    pub async fn serve(&self, listener: TcpListener) {
        let arrivals = unfold(listener, |listener| async {
            Some((listener.accept().await, listener))
        });
        let scrapes = arrivals.for_each_concurrent(MAX_SCRAPES, |arrival| async {
            match arrival {
                Ok((stream, _)) => self.answer(stream).await,
                Err(_) => tokio::time::sleep(SCRAPE_WITHIN).await,
            }
        });
        scrapes.await;
    }

    /// Any request gets the metrics.
    async fn answer(&self, stream: TcpStream) {
        let mut page = String::new();
        prometheus_client::encoding::prometheus_text::encode(&mut page, &self.registry)
            .expect("a string takes any text");
        let service = service_fn(|_| {
            let response =
                Response::builder().header(header::CONTENT_TYPE, "text/plain; version=0.0.4");
            std::future::ready(response.body(page.clone()))
        });
        let mut builder = http1::Builder::new();
        let connection = builder
            .keep_alive(false)
            .max_buf_size(8192)
            .serve_connection(TokioIo::new(stream), service);
        tokio::time::timeout(SCRAPE_WITHIN, connection).await.ok();
    }
}

fn labels(site: usize, way: Way, verdict: Option<Verdict>) -> Labels {
    let result = verdict.map(|verdict| ("result", verdict.to_string()));
    [("site", site.to_string()), ("way", way.to_string())]
        .into_iter()
        .chain(result)
        .collect()
}
