//! How a box shows its release: in `--version`, `/status` and `/metrics`.

use hushvault_link::VERSIONS as GATEWAY_LINKS;
use hushvault_platform::{KNOWN, Known, Program};
use prometheus_client::encoding::prometheus_text::encode;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde::Serialize;

use crate::kernel::Status;

/// What `/status` gives.
#[derive(Serialize)]
pub struct FullStatus {
    #[serde(flatten)]
    pub status: Status,
    pub program: Program,
}

/// What `--version` prints after the program's name.
pub fn version(commit: &str) -> String {
    let (release, Known { box_links, formats }) = (env!("CARGO_PKG_VERSION"), KNOWN);
    format!(
        "{release} (commit {commit}; formats {formats}; box links {box_links}; gateway links {GATEWAY_LINKS})"
    )
}

impl FullStatus {
    pub fn release_metrics(&self) -> String {
        let Self { status, program } = self;
        let mut registry = Registry::with_prefix("hushvault");
        let release = Family::<_, Gauge>::default();
        let labels = [
            ("release", status.release.clone()),
            ("commit", program.commit.clone()),
            ("formats", program.known.formats.to_string()),
            ("box_links", program.known.box_links.to_string()),
            ("gateway_links", program.gateway_links.to_string()),
        ];
        release.get_or_create(&labels).set(1);
        registry.register("release_info", "The release that runs", release);
        let format = ConstGauge::new(i64::from(status.in_force.format));
        registry.register("format", "The format in force", format);
        let mismatches = ConstGauge::new(program.mismatches.len() as i64);
        registry.register(
            "peer_mismatches",
            "Boxes whose release made no link with this one",
            mismatches,
        );
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to memory cannot fail");
        text
    }
}
