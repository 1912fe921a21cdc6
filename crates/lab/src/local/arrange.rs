//! Fits a folder's fleet to this machine: its ports, its cores and, if asked for, the relay.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use hushvault_box::{Config, FileChip};
use hushvault_protocol::fleet::Stretching;

use super::ports::Lease;
use super::relay::Relay;
use crate::folder::{Folder, Layout, Place};
use crate::machine;

/// How long the boxes of an earlier run may take to die.
const DYING: Duration = Duration::from_secs(5);

/// A folder that already holds a fleet keeps its boxes and its stretching, whatever these say.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `hushvault` command. The boxes run `hushvault-box`, which lies beside it.
    pub program: PathBuf,
    pub dir: PathBuf,
    pub sites: usize,
    pub boxes_per_site: usize,
    /// The round trip between sites. `None` keeps the folder's, which starts at 0.
    pub rtt_ms: Option<u64>,
    pub stretching: Stretching,
    /// Sends the traffic between boxes through a relay, so that `cut` works. It costs CPU.
    pub cuttable: bool,
}

impl Options {
    /// Five sites of nine, as in earnest.
    pub fn new(program: impl AsRef<Path>, dir: impl AsRef<Path>) -> Self {
        Self {
            program: program.as_ref().into(),
            dir: dir.as_ref().into(),
            sites: 5,
            boxes_per_site: 9,
            rtt_ms: None,
            stretching: Stretching::STANDARD,
            cuttable: false,
        }
    }

    fn fresh_layout(&self) -> Result<Layout> {
        let boxes = self.sites.saturating_mul(self.boxes_per_site);
        ensure!((1..=255).contains(&boxes), "a fleet needs 1 to 255 boxes, not {boxes}");
        let place = |number| Place { site: number / self.boxes_per_site, host: "127.0.0.1".into(), port: 0 };
        Ok(Layout { rtt_ms: 0, boxes: (0..boxes).map(place).collect() })
    }
}

pub struct Arrangement {
    pub layout: Layout,
    pub relay: Option<Relay>,
    _leases: Vec<Lease>,
}

impl Arrangement {
    pub fn make(folder: &Folder, options: &Options) -> Result<Self> {
        let mut layout = if folder.is_laid_out() { folder.layout()? } else { options.fresh_layout()? };
        ensure!(
            layout.boxes.iter().all(Place::is_local),
            "this folder's boxes belong on other machines; start them there"
        );
        layout.rtt_ms = options.rtt_ms.unwrap_or(layout.rtt_ms);
        ensure!(layout.rtt_ms <= 2000, "the round trip can be at most 2000 ms");
        if folder.is_laid_out() {
            // A box that was started by hand may still run, and must not have its ports moved under it.
            let is_free = |number| FileChip::hold(&folder.chip(number), DYING).map(drop);
            (0..layout.boxes.len()).try_for_each(is_free)?;
        }
        let leases = layout.boxes.iter().map(|place| Lease::take(place.port)).collect::<Result<Vec<_>>>()?;
        layout.boxes.iter_mut().zip(&leases).for_each(|(place, lease)| place.port = lease.port);
        if !folder.is_laid_out() {
            folder.lay_out(&layout, options.stretching)?;
        }
        folder.write_layout(&layout)?;

        let boxes = layout.boxes.len();
        let relay =
            options.cuttable.then(|| Relay::start(boxes, machine::cores().div_ceil(8))).transpose()?;
        for number in 0..boxes {
            let mut config = share_cores(layout.config(number), boxes, machine::cores());
            if let Some(relay) = &relay {
                // Of two boxes, the one in the lower seat dials.
                for (peer, address) in config.peers.iter_mut().enumerate().skip(number + 1) {
                    *address = relay.link([number, peer], address.clone())?.to_string();
                }
            }
            folder.write_config(number, &config)?;
        }
        Ok(Self { layout, relay, _leases: leases })
    }
}

/// CPU follows wake-ups and packets. So a box gets no more client threads than twice its share of the cores,
/// and boxes that crowd a core send fewer and fuller packets.
fn share_cores(config: Config, boxes: usize, cores: usize) -> Config {
    let config = Config { workers: Some((2 * cores / boxes).clamp(1, cores.min(256))), ..config };
    match boxes.div_ceil(cores) {
        0..=8 => config,
        _ => Config { batch_ms: Some(25), tick_ms: Some(40), ..config },
    }
}
