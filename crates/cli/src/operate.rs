//! `hushvault fleet`: what an operator does with a running fleet.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hushvault_client::Client;
use hushvault_client::transport::System;
#[cfg(feature = "lab")]
use hushvault_lab::{folder::Folder, local};
use hushvault_ops::admin::{Admin, Admins};
use hushvault_ops::files;
use hushvault_ops::hosts::Request;
use hushvault_ops::operate::{Operator, Restart, Restarted, Service, Standing};
use hushvault_protocol::fleet::FleetFile;

use crate::hosts::Channel;
use crate::machines::{self, HOSTS};

const ADMIN_PORT: u16 = 7002;
/// It is not 0, since scripts destroy a chip only if `fleet status` succeeds, and a slow fleet has none to spare.
const SLOW: u8 = 3;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each box's seat, lag and leadership, how many more may be lost, the gateways, and the waits with their likely cause.
    ///
    /// It exits 1 if the vault or every gateway does not serve, or two ledgers differ, and 3 if slow boxes make the vault serve by fits.
    Status {
        #[command(flatten)]
        boxes: Boxes,
        #[arg(long)]
        json: bool,
        /// Also fail while seats are changing, or until every box has rewritten its disk for a new epoch and erased the old keys.
        #[arg(long)]
        settled: bool,
    },
    /// Restart the boxes a few at a time, never at the cost of the majority or of a copy.
    Restart(RestartArgs),
    /// Read, configure, upgrade or stop hosts that boot the image, and so have no login.
    Host(crate::hosts::Args),
}

#[derive(clap::Args)]
pub struct Boxes {
    /// The fleet's folder.
    #[arg(long, conflicts_with_all = ["admins", "fleet"], value_parser = crate::lab_folder)]
    dir: Option<PathBuf>,
    /// Every box's admin address, by seat, separated by commas [default: port 7002 of each machine in the file `hosts`]
    #[arg(
        long,
        value_name = "ADDRESSES",
        value_delimiter = ',',
        allow_hyphen_values = true
    )]
    admins: Vec<String>,
    /// Your own copy of the fleet file. Only what that fleet has signed is believed.
    #[arg(long, default_value = "fleet.json")]
    fleet: PathBuf,
}

#[derive(clap::Args)]
pub struct RestartArgs {
    #[command(flatten)]
    boxes: Boxes,
    /// A shell command that restarts the box in seat $SEAT, on $HOST. Without it, hosts on the boot image reboot.
    #[arg(long)]
    command: Option<String>,
    /// On the boot image: first delete each box's data, though not its chip's files.
    #[arg(long, requires = "only", conflicts_with_all = ["command", "dir"])]
    empty_disk: bool,
    #[command(flatten)]
    channel: Channel,
    /// The boxes' machines, by seat. It gives $HOST for an admin address on loopback, which is a tunnel's.
    #[arg(long, value_name = "FILE", default_value = HOSTS)]
    hosts: PathBuf,
    /// Restart only these seats, in this order.
    #[arg(long, value_name = "SEATS", value_delimiter = ',')]
    only: Vec<usize>,
    /// Leave out these seats, such as boxes that are known to be dead.
    #[arg(long, value_name = "SEATS", value_delimiter = ',')]
    skip: Vec<usize>,
    /// How many boxes beyond the majority must go on serving [default: a quarter of the fleet]
    #[arg(long, value_name = "BOXES")]
    margin: Option<usize>,
    /// The most boxes that may be away together [default: as many as is safe]
    #[arg(long, value_name = "BOXES")]
    at_once: Option<NonZeroUsize>,
    /// How long to wait for the fleet to be safe, or a box to come back, while no box gets further with its disk.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    patience: u64,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Status {
            boxes,
            json,
            settled,
        } => status(&boxes, json, settled).await,
        Command::Restart(args) => restart(&args).await,
        Command::Host(args) => crate::hosts::run(args),
    }
}

#[derive(serde::Serialize)]
struct Status<'a> {
    #[serde(flatten)]
    standing: &'a Standing,
    #[serde(flatten)]
    service: &'a Service,
    causes: Vec<String>,
}

async fn status(boxes: &Boxes, json: bool, must_be_settled: bool) -> Result<ExitCode> {
    let operator = boxes.meet().await?;
    let phone = Client::allowing_test_fleets(boxes.fleet_file()?, System)
        .context("no phone could use the fleet file")?;
    let (standing, service) = &mut tokio::join!(
        operator.look_patiently(),
        Service::watch(&phone, &operator.admins.ports)
    );
    standing.slow = service.slow_seats();
    let causes = service.causes();
    if json {
        let status = Status {
            standing,
            service,
            causes,
        };
        println!("{}", serde_json::to_string(&status)?);
    } else {
        println!("{service}\n\n{standing}");
        // Otherwise the last lines have said what comes first.
        for cause in causes.iter().filter(|_| standing.serves) {
            println!("Likely cause of waits or failures: {cause}.");
        }
    }
    let is_settled =
        standing.changing.is_none() && standing.rotation.as_ref().is_some_and(|it| it.is_over());
    let is_sound = service.reaches_phones() && standing.differences.is_empty();
    Ok(
        if is_sound && standing.serves && (is_settled || !must_be_settled) {
            ExitCode::SUCCESS
        } else if is_sound && standing.is_only_slow() {
            ExitCode::from(SLOW)
        } else {
            ExitCode::FAILURE
        },
    )
}

async fn restart(args: &RestartArgs) -> Result<ExitCode> {
    if args.command.is_none() && args.boxes.dir.is_none() {
        (args.channel.key()).context("give --command, unless the hosts boot the image")?;
    }
    let operator = args.boxes.meet().await?;
    let listed = operator.admins.ports.len();
    ensure!(
        args.only
            .iter()
            .chain(&args.skip)
            .all(|seat| *seat < listed),
        "the seats are 0 to {}",
        listed - 1
    );
    let standing = operator.look().await;
    let size = standing.seats().len();
    // A box that waits for its seat has the secrets, and must be upgraded too.
    for one in standing
        .boxes
        .iter()
        .filter(|it| it.site.is_some() && !it.counts)
    {
        eprintln!(
            "seat {} is still being added; restart its box by hand",
            one.seat
        );
    }
    let (margin, patience) = (
        args.margin.unwrap_or(size.saturating_sub(1) / 4),
        Duration::from_secs(args.patience),
    );
    let restart = Restart {
        operator: &operator,
        margin,
        at_once: args.at_once.map_or(usize::MAX, NonZeroUsize::get),
        patience,
    };
    let mut seats = match args.only.is_empty() {
        true => standing.seats_across_sites(),
        false => args.only.clone(),
    };
    seats.retain(|seat| !args.skip.contains(seat));
    let command = async |seat| args.restart_box(seat, &operator.admins.ports[seat]).await;
    let tell = |seat, restarted| match restarted {
        Restarted::Back(after) => println!("box {seat} is back after {:.1} s", after.as_secs_f32()),
        Restarted::Vacant => println!("seat {seat} is vacant"),
    };
    restart.all(&seats, command, tell).await?;
    Ok(ExitCode::SUCCESS)
}

impl Boxes {
    pub fn admins(&self) -> Result<Admins> {
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.dir {
            return Folder::at(dir)?.admins();
        }
        if !self.admins.is_empty() {
            return admins(&self.fleet, &self.admins);
        }
        let hosts = machines::read(HOSTS)
            .context("give --admins or --dir, or list the machines in the file `hosts`")?;
        admins(
            &self.fleet,
            &Vec::from_iter(hosts.iter().map(|it| it.address(ADMIN_PORT))),
        )
    }

    fn fleet_file(&self) -> Result<FleetFile> {
        let in_folder = self.dir.as_ref().map(|dir| dir.join("fleet.json"));
        files::read_edited(in_folder.as_ref().unwrap_or(&self.fleet))
    }

    async fn meet(&self) -> Result<Operator> {
        Operator::meet(self.admins()?).await
    }
}

pub fn admins(fleet_file: &Path, addresses: &[String]) -> Result<Admins> {
    let file: FleetFile =
        files::read_edited(fleet_file).context("give the fleet's file with --fleet")?;
    Ok(Admins {
        fleet: file.fleet,
        ports: addresses.iter().cloned().map(Admin).collect(),
    })
}

impl RestartArgs {
    fn host(&self, seat: usize, address: &str) -> Result<String> {
        let host = address
            .rsplit_once(':')
            .map_or(address, |(host, _)| host)
            .trim_matches(['[', ']']);
        let is_loopback = host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        if !is_loopback || self.boxes.dir.is_some() || !self.hosts.exists() {
            return Ok(host.into());
        }
        let hosts = machines::read(&self.hosts)?;
        ensure!(
            hosts.len() == self.boxes.admins()?.ports.len(),
            "{} must name one machine for each admin address",
            self.hosts.display()
        );
        Ok(hosts[seat].name().into())
    }

    async fn restart_box(&self, seat: usize, Admin(address): &Admin) -> Result<()> {
        #[cfg(feature = "lab")]
        if let (None, Some(dir)) = (&self.command, &self.boxes.dir) {
            return local::ask_restart(&Folder::at(dir)?, seat);
        }
        let host = self.host(seat, address)?;
        let Some(command) = &self.command else {
            let (channel, empty_disk) = (self.channel.clone(), self.empty_disk);
            let reboot = move || channel.tell(&[host.parse()?], &Request::Reboot { empty_disk });
            let missed = tokio::task::spawn_blocking(reboot).await??;
            ensure!(
                missed.is_empty(),
                "box {seat} was not rebooted, so nothing more is"
            );
            return Ok(());
        };
        let mut shell = tokio::process::Command::new("sh");
        shell
            .args(["-c", command])
            .env("SEAT", seat.to_string())
            .env("HOST", host)
            .stdin(Stdio::null());
        let ended = shell.status().await.context("cannot run sh")?;
        ensure!(
            ended.success(),
            "the command for box {seat} failed ({ended}), so nothing more is restarted"
        );
        Ok(())
    }
}
