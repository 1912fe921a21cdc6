//! Fits a folder's fleet to this machine: its ports, its cores and, if asked for, the relay.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use hushvault_box::Config;
use hushvault_chip::files::create_private;
use hushvault_kernel::Tuning;
use hushvault_kernel::tuning::LONGEST_TRIP_TICKS;
use hushvault_map::Map;
use hushvault_protocol::fleet::Stretching;

use super::host::Hosts;
use super::pins::Pins;
use super::ports::Lease;
use super::relay::Relay;
use crate::folder::{Folder, Layout, Member, Place};
use crate::machine;
use crate::programs::sibling;
use crate::tpm::{self, Emulator};

/// How long the boxes of an earlier run may take to die.
const DYING: Duration = Duration::from_secs(5);
/// Beyond the distance that a release allows, a round trip takes this many ticks. A follower waits for 20 before it stands.
const MAX_TRIP_TICKS: u64 = 12;

/// A folder that already holds a fleet keeps its boxes, its gateways and its stretching, whatever these say.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `hushvault` command.
    pub program: PathBuf,
    /// The folder of `hushvault-box` and `hushvault-gateway`, if they are not those beside the command.
    pub programs: Option<PathBuf>,
    pub dir: PathBuf,
    pub sites: usize,
    pub boxes_per_site: usize,
    pub gateways_per_site: usize,
    /// The round trip between sites. `None` keeps the folder's, which starts at 0.
    pub rtt_ms: Option<u64>,
    /// A round trip for each pair of sites, in place of that.
    pub map: Option<Map>,
    pub stretching: Stretching,
    /// Sends every link to a box through a relay, so that `cut` works. It costs CPU.
    pub cuttable: bool,
    /// Bad ones preload the library that [`Host`](super::Host) controls into every box and gateway.
    pub hosts: Hosts,
    /// A new fleet gets software TPMs in place of stand-in files.
    pub tpms: bool,
    /// A pinned server sizes its thread pools by itself, as on a machine of its own.
    pub pins: Option<Pins>,
}

impl Options {
    /// Five sites of nine, as in earnest.
    pub fn new(program: impl AsRef<Path>, dir: impl AsRef<Path>) -> Self {
        Self {
            program: program.as_ref().into(),
            programs: None,
            dir: dir.as_ref().into(),
            sites: 5,
            boxes_per_site: 9,
            gateways_per_site: 1,
            rtt_ms: None,
            map: None,
            stretching: Stretching::STANDARD,
            cuttable: false,
            hosts: Hosts::Sound,
            tpms: false,
            pins: None,
        }
    }

    /// The folder's layout, or that of a new fleet, with these distances.
    pub fn layout(&self) -> Result<Layout> {
        let folder = Folder::at(&self.dir)?;
        let mut layout = match folder.is_laid_out() {
            true => folder.layout()?,
            false => Layout::on_loopback(self.sites, self.boxes_per_site, self.gateways_per_site)?,
        };
        let even = self.rtt_ms.map(|ms| Map::even(layout.sites(), ms));
        if let Some(map) = self.map.clone().or(even) {
            layout.set_map(map)?;
        }
        Ok(layout)
    }

    /// Another build's boxes found no fleet in a format that they do not know.
    pub(crate) fn lay_out(&self, folder: &Folder, layout: &Layout) -> Result<()> {
        folder.lay_out(layout, self.stretching)?;
        if self.programs.is_some()
            && let Some(newest) = newest_format(&self.program_named("hushvault-box")?)
        {
            let mut charter = folder.charter()?;
            charter.format = charter.format.min(newest);
            folder.write_charter(charter)?;
        }
        Ok(())
    }

    pub(super) fn program_named(&self, name: &str) -> Result<PathBuf> {
        let Some(folder) = &self.programs else {
            return sibling(&self.program, name);
        };
        let program = std::path::absolute(folder.join(name))?;
        ensure!(program.is_file(), "{} has no {name}", folder.display());
        Ok(program)
    }
}

/// A box gives its version as in `hushvault-box 0.3.0 (commit 4a3cfe02; formats 5-6; box links 6)`.
fn newest_format<T: FromStr>(program: &Path) -> Option<T> {
    let version = Command::new(program).arg("--version").output().ok()?;
    let version = String::from_utf8(version.stdout).ok()?;
    let formats = version.split_once("formats ")?.1.split(';').next()?;
    formats.rsplit('-').next()?.parse().ok()
}

pub struct Arrangement {
    pub layout: Layout,
    pub relay: Option<Relay>,
    /// Every link goes through the relay, and not only those that it delays.
    pub cuttable: bool,
    pub is_pinned: bool,
    /// How many boxes shared the cores at the start. All that run together must tick alike.
    crowd: usize,
    leases: Vec<Lease>,
}

impl Arrangement {
    pub fn make(folder: &Folder, options: &Options) -> Result<Self> {
        let mut layout = options.layout()?;
        ensure!(
            layout
                .boxes
                .iter()
                .chain(&layout.gateways)
                .all(Place::is_local),
            "this folder's boxes belong on other machines; start them there"
        );
        if folder.is_laid_out() {
            // A box that was started by hand may still run, and must not have its ports moved under it.
            let is_free = |number| match tpm::is_on_tpms(folder) {
                true => Emulator::of_box(folder, number).switched_off().map(drop),
                false => Ok(folder.hold_chip(number, DYING).map(drop)?),
            };
            layout.seats().into_iter().try_for_each(is_free)?;
        }
        let mut leases = Vec::new();
        for place in layout.boxes.iter_mut().chain(&mut layout.gateways) {
            let lease = Lease::take(place.port)?;
            place.port = lease.port;
            leases.push(lease);
        }
        if !folder.is_laid_out() {
            options.lay_out(folder, &layout)?;
        }
        folder.write_layout(&layout)?;
        if options.tpms && !folder.fleet_path().exists() && !tpm::is_on_tpms(folder) {
            tpm::equip(folder, &options.program_named("hushvault-box")?)?;
        }

        for number in (0..layout.boxes.len()).filter(|_| tpm::is_on_tpms(folder)) {
            leases.push(Emulator::of_box(folder, number).wire()?);
        }
        let relay = (options.cuttable || layout.uneven.is_some())
            .then(|| Relay::start(machine::cores().div_ceil(8)))
            .transpose()?;
        write_configs(
            folder,
            &layout,
            layout.seats().len(),
            relay.as_ref(),
            options,
        )?;
        if options.programs.is_some() {
            folder.fit_configs_to(&options.program_named("hushvault-gateway")?, &layout)?;
        }
        Ok(Self {
            crowd: layout.seats().len(),
            layout,
            relay,
            cuttable: options.cuttable,
            is_pinned: options.pins.is_some(),
            leases,
        })
    }

    /// Takes other boxes while the fleet runs. The new ones have no ports yet.
    pub fn change(&mut self, folder: &Folder, mut layout: Layout, options: &Options) -> Result<()> {
        for place in layout.boxes.iter_mut().filter(|place| place.port == 0) {
            place.port = self.leases.push_mut(Lease::take(0)?).port;
        }
        write_configs(folder, &layout, self.crowd, self.relay.as_ref(), options)?;
        folder.write_layout(&layout)?;
        self.layout = layout;
        Ok(())
    }
}

fn write_configs(
    folder: &Folder,
    layout: &Layout,
    crowd: usize,
    relay: Option<&Relay>,
    options: &Options,
) -> Result<()> {
    let (cuttable, is_pinned) = (options.cuttable, options.pins.is_some());
    let site = |member| layout.place(member).site;
    let reroute = |from: Member, addresses: &mut [String], first: usize| -> Result<()> {
        let Some(relay) = relay else { return Ok(()) };
        for (to, address) in addresses.iter_mut().enumerate().skip(first) {
            if layout.vacant.contains(&to) {
                continue;
            }
            let to = Member::Box(to);
            let rtt_ms = layout
                .uneven
                .as_ref()
                .map_or(0, |map| map.rtt_ms(site(from), site(to)));
            if cuttable || rtt_ms > 0 {
                let one_way = Duration::from_millis(rtt_ms) / 2;
                *address = relay
                    .link([from, to], one_way, address.clone())?
                    .to_string();
            }
        }
        Ok(())
    };
    if !tpm::is_on_tpms(folder) && !folder.chip_key().exists() {
        create_private(&folder.chip_key(), &hushvault_chip::random::<32>())?;
    }
    for number in layout.seats() {
        let config = folder.box_config(layout, number)?;
        let config = match is_pinned {
            true => config,
            false => share_cores(config, crowd, machine::cores()),
        };
        let mut config = outlast(layout.map().longest_ms(), config);
        // Of two boxes, the one in the lower seat dials.
        reroute(Member::Box(number), &mut config.peers, number + 1)?;
        if tpm::is_on_tpms(folder) {
            let emulator = Emulator::of_box(folder, number);
            config.tpm = Some(emulator.config(emulator.port()?));
        } else {
            config.chip_key = Some(folder.chip_key());
        }
        folder.write_config(Member::Box(number), config.to_toml()?)?;
    }
    for number in 0..layout.gateways.len() {
        let mut config = layout.gateway_config(number);
        config.workers =
            (!is_pinned).then(|| (machine::cores() / 2 / layout.gateways.len()).clamp(1, 4));
        reroute(Member::Gateway(number), &mut config.boxes, 0)?;
        folder.write_config(Member::Gateway(number), config.to_toml()?)?;
    }
    Ok(())
}

/// CPU follows wake-ups and packets. So a box gets no more workers than twice its share of the cores,
/// and boxes that crowd a core send fewer and fuller packets.
fn share_cores(config: Config, boxes: usize, cores: usize) -> Config {
    let config = Config {
        workers: Some((2 * cores / boxes).clamp(1, cores.min(256))),
        ..config
    };
    match boxes.div_ceil(cores) {
        0..=8 => config,
        _ => Config {
            batch_ms: Some(25),
            tick_ms: Some(40),
            ..config
        },
    }
}

/// Every timeout is a number of ticks, and no election ends if a round trip outlasts its timeout.
fn outlast(rtt_ms: u64, config: Config) -> Config {
    let usual = Tuning::USUAL.tick.as_millis() as u64;
    let is_too_far = rtt_ms > usual * u64::from(LONGEST_TRIP_TICKS);
    let least = is_too_far.then(|| rtt_ms.div_ceil(MAX_TRIP_TICKS));
    Config {
        tick_ms: config.tick_ms.max(least),
        ..config
    }
}
