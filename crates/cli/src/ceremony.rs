//! `found` and `reopen`. Each works from a fleet's folder, or from separate files.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail};
use hushvault_lab::folder::Folder;
use hushvault_ops::admin::Admin;
use hushvault_ops::ceremony::{self, Ceremony, Opened};
use hushvault_ops::files;

use crate::make::split_sites;
use crate::operate::admins;

#[derive(clap::Args)]
pub struct Found {
    /// A folder from `lay-out`. The fleet is then opened as well, with the custodians' keys in it.
    #[arg(long, conflicts_with = "parts")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    parts: Option<FoundParts>,
}

#[derive(clap::Args)]
#[group(id = "parts", requires_all = ["charter", "admin", "sites", "out"])]
struct FoundParts {
    /// The charter to seal in.
    #[arg(long, required = false)]
    charter: PathBuf,
    /// The admin address of the charter's first box.
    #[arg(long, required = false)]
    admin: String,
    /// The client addresses of one site's boxes, separated by commas. Give it once for each site.
    #[arg(long = "site", value_name = "ADDRESSES")]
    sites: Vec<String>,
    /// Where to write the fleet file.
    #[arg(long, required = false)]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Reopen {
    /// The fleet's folder, with the custodians' keys in it.
    #[arg(long, conflicts_with = "parts")]
    dir: Option<PathBuf>,
    /// Bring back boxes that `fleet status` calls stranded, though that interrupts a vault that serves.
    #[arg(long)]
    stranded: bool,
    /// Name none of these seats, such as those that show the freshest copy and never open it.
    #[arg(long, value_name = "SEATS", value_delimiter = ',')]
    without: Vec<u8>,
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
        (Some(dir), _) => {
            let folder = Folder::at(&dir)?;
            let fleet = folder.found().await?.fleet;
            println!("founded fleet {fleet}; clients need {}", folder.fleet_path().display());
            Ok(report(folder.ceremony()?.open(Ceremony::PATIENCE).await?))
        }
        (_, Some(FoundParts { charter, admin, sites, out })) => {
            let file = ceremony::found(&files::read(&charter)?, &Admin(admin), split_sites(&sites)).await?;
            files::publish(&out, &file)?;
            println!("founded fleet {}; the custodians now open it with `hushvault reopen`", file.fleet);
            Ok(ExitCode::SUCCESS)
        }
        _ => bail!("give --dir, or --charter, --admin, --site and --out"),
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn reopen(args: Reopen) -> Result<ExitCode> {
    let mut ceremony = match (args.dir, args.parts) {
        (Some(dir), _) => Folder::at(&dir)?.ceremony()?,
        (_, Some(parts)) => Ceremony {
            charter: files::read(&parts.charter)?,
            admins: admins(&parts.fleet, &parts.admins)?,
            without: Default::default(),
            custodians: parts.custodians.iter().map(|file| files::read(file)).collect::<Result<_>>()?,
        },
        _ => bail!("give --dir, or --fleet, --charter, --admins and --custodians"),
    };
    ceremony.without.extend(args.without);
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
