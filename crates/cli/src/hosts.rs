//! `hushvault fleet host`: running hosts that boot the image, and so have no login.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use hushvault_ops::files;
use hushvault_ops::hosts::{MAX_IMAGE, OperatorKey, PORT, Request, ask_all, is_whole_image};

use crate::machines::{Machine, or_all_hosts};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    channel: Channel,
    #[command(subcommand)]
    command: Command,
}

#[derive(Clone, clap::Args)]
pub struct Channel {
    /// The operator's key to hosts on the boot image.
    #[arg(
        long,
        global = true,
        value_name = "FILE",
        default_value = "operator.key"
    )]
    key: PathBuf,
    /// The port of `control` in each host.toml.
    #[arg(long, global = true, default_value_t = PORT)]
    port: u16,
}

impl Channel {
    pub fn key(&self) -> Result<OperatorKey> {
        files::read(&self.key).context("give the operator's key with --key")
    }

    /// Asks all at once, and prints their answers. Returns those that failed.
    pub fn tell(&self, hosts: &[Machine], request: &Request) -> Result<Vec<String>> {
        let names = Vec::from_iter(hosts.iter().map(bare));
        let mut missed = Vec::new();
        for (host, answer) in names
            .iter()
            .zip(ask_all(&self.key()?, &names, self.port, request))
        {
            match answer {
                Ok(text) => text.lines().for_each(|line| println!("{host}: {line}")),
                Err(error) => {
                    eprintln!("{host}: {error:#}");
                    missed.push(host.clone());
                }
            }
        }
        Ok(missed)
    }
}

/// An IPv6 address has the same key with its brackets and without.
fn bare(host: &Machine) -> String {
    host.name().trim_matches(['[', ']']).into()
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the operator's key.
    NewKey,
    /// Print the line for a host's host.toml that lets the operator's key in.
    Key(OneHost),
    /// Show whether each box runs, its clock and free disk, and the SHA-256 of the image that boots next.
    Status(Hosts),
    /// Print the end of each host's log, for its last boot and this one.
    Log(Hosts),
    /// Replace each box's config. `peers` and `gateways` count at once, and the rest from the next boot.
    Configure {
        config: PathBuf,
        #[command(flatten)]
        hosts: Hosts,
    },
    /// Replace the image that each host boots next. This restarts nothing.
    Stage {
        image: PathBuf,
        #[command(flatten)]
        hosts: Hosts,
    },
    /// Stop one box cleanly, and leave its host up. It loses its vote, and starts again only by a reboot.
    Stop(OneHost),
    /// Stop one box cleanly, and reboot its host. `fleet restart` does so only once it is safe.
    Reboot {
        /// First delete the box's data, though not its chip's files. Do so only while the vault serves.
        #[arg(long)]
        empty_disk: bool,
        #[command(flatten)]
        host: OneHost,
    },
}

#[derive(clap::Args)]
struct Hosts {
    /// The hosts' names or addresses, each spelt as it was for `key` [default: all in the file `hosts`]
    #[arg(value_name = "HOST")]
    hosts: Vec<Machine>,
}

/// Stopping a majority closes the vault, so no command stops several.
#[derive(clap::Args)]
struct OneHost {
    /// The name or address by which you reach the host.
    host: Machine,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let channel = args.channel;
    let (hosts, request) = match args.command {
        Command::NewKey => {
            files::create_secret(&channel.key, &OperatorKey::new(rand::random()))?;
            eprintln!(
                "Wrote {}. Keep a copy: without it, each host needs a visit.",
                channel.key.display()
            );
            return Ok(ExitCode::SUCCESS);
        }
        Command::Key(it) => {
            println!(
                "key = {}",
                serde_json::to_string(&channel.key()?.for_host(&bare(&it.host)))?
            );
            return Ok(ExitCode::SUCCESS);
        }
        Command::Status(it) => (it.hosts, Request::Status),
        Command::Log(it) => (it.hosts, Request::Log),
        Command::Configure { config, hosts } => (hosts.hosts, configure(&config)?),
        Command::Stage { image, hosts } => (hosts.hosts, stage(&image)?),
        Command::Stop(it) => (vec![it.host], Request::Stop),
        Command::Reboot { empty_disk, host } => (vec![host.host], Request::Reboot { empty_disk }),
    };
    let missed = channel.tell(&or_all_hosts(hosts)?, &request)?;
    Ok(match missed.is_empty() {
        true => ExitCode::SUCCESS,
        false => ExitCode::FAILURE,
    })
}

/// A box keeps its old lists for as long as anything in its config is wrong, and does not start again.
pub fn configure(path: &Path) -> Result<Request> {
    let text = files::read_text(path)?;
    let checked = hushvault_box::Config::parse(&text).map_err(anyhow::Error::msg);
    checked
        .with_context(|| format!("a box would refuse {}, so it was not sent", path.display()))?;
    Ok(Request::Configure(text.to_string()))
}

fn stage(path: &Path) -> Result<Request> {
    let image = files::read_bytes(path)?.to_vec();
    ensure!(
        is_whole_image(&image),
        "{} is not a whole boot image of at most {} MiB; give a release's hushvault-box.efi",
        path.display(),
        MAX_IMAGE >> 20
    );
    Ok(Request::Stage(image.into()))
}
