//! `hushvault config`: changes a list in the servers' configs, in this folder and on their machines.

mod places;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use hushvault_kernel::governance::PublicKey;
use hushvault_link::dial::VACANT;
use hushvault_link::handshake::{GatewayId, LinkKey};
use hushvault_ops::files;
use hushvault_ops::hosts::{CHIP_FILE, Request};
use hushvault_protocol::text;
use toml_edit::{Array, DocumentMut, Item, Value};

use self::places::{Place, Server};
use crate::hosts::{Channel, configure};
use crate::machines::{self, GATEWAYS, HOSTS, Machine, or_all_hosts};
use crate::make::custodian_key;

const KEY_FILE: &str = "link-key";
const GATEWAY_PORT: u16 = 7000;
const PEER_PORT: u16 = 7001;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    channel: Channel,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make NAME.link-key for each name in the file `gateways` that has none, and add all to `gateways`, in config.toml and on each box.
    AddGateways { boxes: Vec<Machine> },
    /// Take an id out of `gateways`, in config.toml and on each box, and remove its key's file. It fails if no config has it.
    RevokeGateway {
        #[arg(value_parser = gateway_id)]
        id: GatewayId,
        #[arg(required = true)]
        boxes: Vec<Machine>,
    },
    /// Give the addresses in the file `hosts` to config.toml, gateway.toml, each box, and each machine in the file `gateways`.
    ListBoxes,
    /// Set `founders` in config.toml, which keeps strangers from spoiling a blank chip.
    Founders {
        /// The custodians' public keys, as for the charter.
        #[arg(long, value_name = "KEYS", required = true, value_delimiter = ',', value_parser = custodian_key)]
        custodians: Vec<PublicKey>,
    },
}

pub fn run(Args { channel, command }: Args) -> Result<ExitCode> {
    let mut round = Round {
        channel,
        may_be_new: false,
        has_changed_any: false,
        missed: Vec::new(),
    };
    match command {
        Command::AddGateways { boxes } => {
            let gateways = machines::read(GATEWAYS)?;
            let ids: Vec<_> = gateways.iter().map(key_of).collect::<Result<_>>()?;
            ensure!(!ids.is_empty(), "the file `gateways` lists no machine");
            round.edit(Server::Box, &boxes, |config| {
                let list = gateways_in(config)?;
                for id in &ids {
                    if !list.iter().any(|it| is_id(it, id)) {
                        list.insert(0, id.to_string());
                    }
                }
                Ok(())
            })?
        }
        Command::RevokeGateway { id, boxes } => {
            remove_key(id)?;
            if is_for_the_image() {
                let hosts = or_all_hosts(boxes.clone())?;
                round.missed = round.channel.tell(&hosts, &Request::Revoke(id.0))?;
            }
            round.edit(Server::Box, &boxes, |config| {
                gateways_in(config)?.retain(|it| !is_id(it, &id));
                Ok(())
            })?;
            ensure!(
                round.has_changed_any || !round.missed.is_empty(),
                "no config lists {id}, so nothing was revoked. Unless it was revoked before, check the id"
            );
        }
        Command::ListBoxes => {
            let (boxes, gateways) = (machines::read(HOSTS)?, machines::read(GATEWAYS)?);
            ensure!(!boxes.is_empty(), "the file `hosts` lists no machine");
            let mut seen = BTreeSet::from([VACANT]);
            let mut names = boxes.iter().map(Machine::name);
            if let Some(twice) = names.find(|it| !seen.insert(it) && *it != VACANT) {
                bail!("{twice} is listed for two seats, so nothing was changed");
            }
            // New machines are listed before they are provisioned.
            round.may_be_new = true;
            for (server, machines, field, port) in [
                (Server::Box, &boxes, "peers", PEER_PORT),
                (Server::Gateway, &gateways, "boxes", GATEWAY_PORT),
            ] {
                let addresses = || boxes.iter().map(|it| it.address(port));
                round.edit(server, machines, |config| set(config, field, addresses()))?;
            }
        }
        Command::Founders { custodians } => round.edit(Server::Box, &[], |config| {
            set(
                config,
                "founders",
                custodians.iter().map(|it| hex::encode(it.0)),
            )
        })?,
    }
    round.missed.sort();
    round.missed.dedup();
    ensure!(
        round.missed.is_empty(),
        "these keep their old lists, so mend the cause and run this again for them: {}",
        round.missed.join(" ")
    );
    Ok(ExitCode::SUCCESS)
}

fn key_of(gateway: &Machine) -> Result<GatewayId> {
    let file = PathBuf::from(format!("{}.{KEY_FILE}", gateway.name()));
    if !file.exists() {
        files::create_secret(&file, &LinkKey::new(rand::random()))?;
    }
    let id = files::read::<LinkKey>(&file)?.id();
    println!("{} {id}", gateway.name());
    Ok(id)
}

/// Otherwise `add-gateways` would list it again.
fn remove_key(id: GatewayId) -> Result<()> {
    for file in std::fs::read_dir(".")? {
        let file = file?.path();
        let is_key = file.extension().is_some_and(|it| it == KEY_FILE);
        if is_key && files::read::<LinkKey>(&file).is_ok_and(|it| it.id() == id) {
            std::fs::remove_file(file)?;
        }
    }
    Ok(())
}

/// Whether this folder's config is for hosts with no login, which all get a copy of it.
fn is_for_the_image() -> bool {
    let config = hushvault_box::Config::load(Path::new(Server::Box.file()));
    config.is_ok_and(|it| it.chip == Path::new(CHIP_FILE))
}

/// One machine's failure holds up no other.
struct Round {
    channel: Channel,
    may_be_new: bool,
    has_changed_any: bool,
    missed: Vec<String>,
}

impl Round {
    fn edit(
        &mut self,
        server: Server,
        machines: &[Machine],
        change: impl Fn(&mut DocumentMut) -> Result<()>,
    ) -> Result<()> {
        if matches!(server, Server::Box) && !machines.is_empty() && is_for_the_image() {
            for place in server.places(&[]) {
                self.edit_one(&place, &change)?;
            }
            let (hosts, config) = (
                or_all_hosts(machines.into())?,
                configure(server.file().as_ref())?,
            );
            self.missed.extend(self.channel.tell(&hosts, &config)?);
            return Ok(());
        }
        for place in server.places(machines) {
            if let Err(error) = self.edit_one(&place, &change) {
                eprintln!("{place}: {error:#}");
                self.missed.push(place.to_string());
            }
        }
        Ok(())
    }

    fn edit_one(
        &mut self,
        place: &Place,
        change: impl Fn(&mut DocumentMut) -> Result<()>,
    ) -> Result<()> {
        let Some(old) = place.read()? else {
            ensure!(self.may_be_new, "it has no config");
            eprintln!("{place} has no config yet, so it gets the list when it is installed.");
            return Ok(());
        };
        let parsed = text::clean(&old)?.parse().map_err(text::without_keys);
        let mut config: DocumentMut = parsed.map_err(anyhow::Error::msg)?;
        let before = config.to_string();
        change(&mut config)?;
        let new = config.to_string();
        // A server keeps its old list for as long as anything in its file is wrong.
        (place.server.check(&new)).context("its server would refuse the config")?;
        if new != before {
            place.replace(&old, &new)?;
            self.has_changed_any = true;
        }
        Ok(())
    }
}

fn gateways_in(config: &mut DocumentMut) -> Result<&mut Array> {
    let list = config["gateways"].or_insert(Item::Value(Array::new().into()));
    list.as_array_mut().context("`gateways` must be a list")
}

fn is_id(listed: &Value, id: &GatewayId) -> bool {
    (listed.as_str()).is_some_and(|it| gateway_id(it).is_ok_and(|it| it == *id))
}

fn gateway_id(text: &str) -> Result<GatewayId> {
    serde_json::from_value(text::word(text).into())
        .ok()
        .context("a gateway's id has 64 hex digits")
}

/// A list that is right already keeps its layout and its comments.
fn set(config: &mut DocumentMut, field: &str, items: impl Iterator<Item = String>) -> Result<()> {
    let mut list = Array::from_iter(items);
    let old = config.get(field).and_then(Item::as_array);
    let texts = list.iter().map(Value::as_str);
    if !old.is_some_and(|old| old.iter().map(Value::as_str).eq(texts)) {
        (list.iter_mut().skip(1)).for_each(|it| it.decor_mut().set_prefix("\n    "));
        config[field] = toml_edit::value(list);
    }
    Ok(())
}
