//! `found` and `reopen`. Each works from a fleet's folder, or from separate files.

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
#[cfg(feature = "lab")]
use hushvault_lab::folder::Folder;
use hushvault_ops::admin::Admin;
use hushvault_ops::ceremony::{self, Ceremony, KeyFile, Opened};
use hushvault_ops::files;
use hushvault_protocol::fleet::{FleetFile, Gateway};

use crate::make::split_sites;
use crate::operate::admins;
use crate::orders::{check_is_fit_to_ship, check_replaces_nothing, gather};

#[derive(clap::Args)]
pub struct Found {
    /// A folder from `lay-out`. The fleet is then opened as well, with the custodians' keys in it.
    #[arg(long, conflicts_with = "parts", value_parser = crate::lab_folder)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    parts: Option<FoundParts>,
}

#[derive(clap::Args)]
#[group(id = "parts", requires_all = ["charter", "admin", "sites", "out"])]
struct FoundParts {
    /// The charter to seal in, which every custodian has signed. Separate several signed copies by commas.
    #[arg(long, value_name = "FILES", value_delimiter = ',')]
    charter: Vec<PathBuf>,
    /// The admin address of the charter's first box.
    #[arg(long, required = false)]
    admin: String,
    /// The URLs of one site's gateways, separated by commas. Give it once for each site.
    #[arg(long = "site", value_name = "URLS")]
    sites: Vec<String>,
    /// A URL whose name DNS resolves to the nearest site.
    // A phone that does not know its site then need not ask every site, a gain that was not measured. It is off because
    // it needs geo-DNS. Give it if you have that. It has no journal entry: see docs/deploying.md, and
    // journal/client-timers.md for the asking.
    #[arg(long, value_name = "URL")]
    nearest: Option<String>,
    /// Every gateway also takes datagrams, on this UDP port.
    // On a link of 70 ms a cold try's p99 was 270 ms with datagrams, and 482 by HTTPS alone, in one run. It is off
    // because the tool cannot know the port. Give it if every gateway has `listen.datagrams`. See
    // journal/client-timers.md.
    #[arg(long, value_name = "PORT")]
    datagram_port: Option<u16>,
    /// An IP address of a gateway's name, so that phones need not wait for DNS. Give it once for each address.
    // That spares a cold try at least one round trip, which was not measured. It is off because addresses go stale, and
    // then cost a new phone 100 to 200 ms (docs/runbook.md), or a retry. Give it for gateways whose addresses last. See
    // journal/first-contact.md.
    #[arg(long = "address", value_name = "NAME=IP", value_parser = name_and_address)]
    addresses: Vec<(String, IpAddr)>,
    /// A PEM file with the roots of the gateways' certificates, if they are not the web's usual ones.
    // It lets gateways use a private CA, and there is no gain to measure. It is off because the usual roots need no
    // file. Give it only for such a CA. It has no journal entry: see docs/deploying.md.
    #[arg(long, value_name = "FILE")]
    gateway_roots: Option<PathBuf>,
    /// Where to write the fleet file.
    #[arg(long, required = false)]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Reopen {
    /// The fleet's folder, with the custodians' keys in it.
    #[arg(long, conflicts_with = "parts", value_parser = crate::lab_folder)]
    dir: Option<PathBuf>,
    /// Also wait for the fleet to join the boxes that `fleet status` calls stranded. One that serves does so unasked.
    #[arg(long)]
    stranded: bool,
    /// Name none of these seats, such as those that show the freshest copy and never open it.
    // One such host then cannot keep the vault closed, a gain that was not measured. It is off because those seats may
    // hold entries that the others lack. Give it once an order has failed for their sake. See journal/lying-hosts.md
    // and journal/bugs/reopening-ignores-survivors.md.
    #[arg(long, value_name = "SEATS", value_delimiter = ',')]
    without: Vec<u8>,
    /// Go on though that discards entries which only the boxes left out hold, or may go back to an abandoned history.
    // It opens a vault that one box with a longer copy would keep closed, a gain that was not measured. It is off
    // because, if chips were put back, those entries may be commits, and guesses would come back. Give it only if you
    // know that no machine was restored. See journal/bugs/reopening-ignores-survivors.md and
    // journal/bugs/order-returns-to-an-abandoned-history.md.
    #[arg(long)]
    despite_warnings: bool,
    #[command(flatten)]
    parts: Option<ReopenParts>,
}

#[derive(clap::Args)]
#[group(id = "parts", requires_all = ["fleet", "charter", "admins", "custodians"])]
struct ReopenParts {
    /// The fleet file.
    #[arg(long, required = false)]
    fleet: PathBuf,
    /// The charter that the fleet was founded with.
    #[arg(long, required = false)]
    charter: PathBuf,
    /// Every box's admin address, separated by commas.
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',')]
    admins: Vec<String>,
    /// The key files of the custodians who are present, separated by commas.
    #[arg(long, value_name = "FILES", value_delimiter = ',')]
    custodians: Vec<PathBuf>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn found(args: Found) -> Result<ExitCode> {
    match (args.dir, args.parts) {
        #[cfg(feature = "lab")]
        (Some(dir), _) => {
            let folder = Folder::at(&dir)?;
            let fleet = folder.found().await?.fleet;
            println!(
                "founded fleet {fleet}; clients need {}",
                folder.fleet_path().display()
            );
            // Filled disks may take longer to load than the ceremony waits.
            folder.admins()?.wait_until_loaded().await;
            Ok(report(folder.ceremony()?.open(Ceremony::PATIENCE).await?))
        }
        (_, Some(parts)) => {
            let file = parts.found().await?;
            let checked = check_is_fit_to_ship(&file);
            (checked.and_then(|()| check_replaces_nothing(&parts.out, &file))).context(
                "the fleet is founded, but its file was not written; this may be run again",
            )?;
            files::publish(&parts.out, &file)?;
            println!(
                "founded fleet {}; it is closed until the custodians sign `hushvault order propose ... reopen`",
                file.fleet
            );
            Ok(ExitCode::SUCCESS)
        }
        _ => bail!("give --dir, or --charter, --admin, --site and --out"),
    }
}

impl FoundParts {
    async fn found(&self) -> Result<FleetFile> {
        let gateways = |urls: Vec<String>| urls.iter().map(|url| self.gateway(url)).collect();
        let sites: Vec<Vec<Gateway>> = split_sites(&self.sites)
            .into_iter()
            .map(gateways)
            .collect::<Result<_>>()?;
        let nearest = self
            .nearest
            .as_deref()
            .map(|url| self.gateway(url))
            .transpose()?;
        for (name, address) in &self.addresses {
            let mut gateways = sites.iter().flatten().chain(&nearest);
            ensure!(
                gateways.any(|gateway| gateway.addresses.contains(address)),
                "--address names {name}, which is in no URL of --site or --nearest"
            );
        }
        let roots = self.gateway_roots.as_deref().map(files::read_text);
        let gateway_roots = roots.transpose()?.map(|pem| pem.to_string());
        let file = ceremony::found(
            &gather(&self.charter)?.into_charter()?,
            &Admin(self.admin.clone()),
            sites,
            None,
        )
        .await?;
        Ok(FleetFile {
            nearest,
            gateway_roots,
            ..file
        })
    }

    fn gateway(&self, url: &str) -> Result<Gateway> {
        let address = url
            .strip_prefix("https://")
            .or(url.strip_prefix("http://"))
            .unwrap_or_default();
        ensure!(
            !address.is_empty() && !address.contains('/'),
            "`{url}` is no gateway's URL; write one such as https://eu1.vault.example, with no path"
        );
        let with_port = address
            .rsplit_once(':')
            .filter(|(_, port)| port.parse::<u16>().is_ok());
        let host = with_port.map_or(address, |(host, _)| host);
        Ok(Gateway {
            url: url.into(),
            datagrams: self.datagram_port.map(|port| format!("{host}:{port}")),
            addresses: (self.addresses.iter())
                .filter_map(|(name, address)| (name == host).then_some(*address))
                .collect(),
        })
    }
}

fn name_and_address(text: &str) -> Result<(String, IpAddr)> {
    let (name, address) = text
        .split_once('=')
        .context("write it as eu1.vault.example=192.0.2.1")?;
    Ok((name.into(), address.parse()?))
}

#[tokio::main(flavor = "current_thread")]
pub async fn reopen(args: Reopen) -> Result<ExitCode> {
    let mut ceremony = match (args.dir, args.parts) {
        #[cfg(feature = "lab")]
        (Some(dir), _) => Folder::at(&dir)?.ceremony()?,
        (_, Some(parts)) => Ceremony {
            charter: gather(&[parts.charter])?.into_charter()?.order,
            admins: admins(&parts.fleet, &parts.admins)?,
            without: Default::default(),
            custodians: parts
                .custodians
                .iter()
                .map(|file| KeyFile::read(file)?.unlock())
                .collect::<Result<_>>()?,
            signs_for_many_eras: false,
            discards_longer_copies: false,
        },
        _ => bail!("give --dir, or --fleet, --charter, --admins and --custodians"),
    };
    ceremony.without.extend(args.without);
    ceremony.discards_longer_copies = args.despite_warnings;
    Ok(report(if args.stranded {
        ceremony.rejoin_stranded(Ceremony::PATIENCE).await?
    } else {
        ceremony.open(Ceremony::PATIENCE).await?
    }))
}

fn report(opened: Opened) -> ExitCode {
    match opened {
        Opened::WithoutOrder => println!("the vault serves; it needed no order"),
        Opened::ByOrder { era } => println!("the vault serves, in era {era}"),
    }
    ExitCode::SUCCESS
}
