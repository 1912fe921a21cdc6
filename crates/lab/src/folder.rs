//! One folder with all that a fleet needs, for rehearsals and tests, wherever its boxes run.
//!
//! | path | holds |
//! |---|---|
//! | `layout.json` | each box's site and addresses |
//! | `charter.json`, `fleet.json` | what is sealed in at founding, and what an app ships after it |
//! | `factory.key`, `custodians/`, `issuer.key` | keys that in earnest belong to different people |
//! | `boxes/N/` | all that box N needs: copy it to its machine and run `hushvault-box --config config.toml` |

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use hushvault_box::{Config, Listen};
use hushvault_client::{Client, SignIn};
use hushvault_core::charter::Charter;
use hushvault_ops::factory::Factory;
use hushvault_protocol::fleet::{FleetFile, Stretching};
use hushvault_protocol::token::Issuer;
use hushvault_protocol::{AccountId, FleetId};
use serde::{Deserialize, Serialize};

use crate::admin::{Admin, Admins};
use crate::ceremony::{self, Ceremony, Custodian};
use crate::distance::Distance;
use crate::files;

const CUSTODIANS: usize = 5;
const THRESHOLD: u8 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// The round trip that the lab adds between sites. It is 0 where the distance is real.
    pub rtt_ms: u64,
    /// By seat, and sorted by site.
    pub boxes: Vec<Place>,
}

/// Where a box listens: for clients on `port`, for its peers on the next, and for its operator on the third.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Place {
    pub site: usize,
    pub host: String,
    pub port: u16,
}

impl Place {
    pub const PORTS: u16 = 3;

    pub fn clients(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub fn peers(&self) -> String {
        format!("{}:{}", self.host, self.port + 1)
    }

    pub fn admin(&self) -> Admin {
        Admin(format!("{}:{}", self.host, self.port + 2))
    }

    pub fn is_local(&self) -> bool {
        self.host.parse::<Ipv4Addr>().is_ok_and(|ip| ip.is_loopback())
    }

    fn listen(&self) -> Listen {
        let ip: IpAddr = match self.host.parse() {
            Ok(loopback) if self.is_local() => loopback,
            _ if self.host.starts_with('[') => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let at = |offset| SocketAddr::new(ip, self.port + offset);
        Listen { clients: at(0), peers: at(1), admin: at(2) }
    }
}

impl Layout {
    /// One box for each host of each site. A host that is named again gets the next ports.
    pub fn of_hosts(sites: &[Vec<String>], first_port: u16) -> Result<Self> {
        let mut boxes: Vec<Place> = Vec::new();
        for (site, host) in
            sites.iter().enumerate().flat_map(|(site, hosts)| hosts.iter().map(move |host| (site, host)))
        {
            let earlier = boxes.iter().rfind(|place| place.host == *host);
            let port = earlier.map_or(first_port, |place| place.port + Place::PORTS);
            ensure!(
                port > 0 && port.checked_add(Place::PORTS).is_some(),
                "{host} needs more ports than there are from {first_port}"
            );
            boxes.push(Place { site, host: host.clone(), port });
        }
        Ok(Self { rtt_ms: 0, boxes })
    }

    pub fn rtt(&self) -> Duration {
        Duration::from_millis(self.rtt_ms)
    }

    pub fn admins(&self) -> Vec<Admin> {
        self.boxes.iter().map(Place::admin).collect()
    }

    /// The config of one box, with paths that start from its own folder.
    pub fn config(&self, number: usize) -> Config {
        Config {
            chip: "chip".into(),
            disk: "disk".into(),
            peers: self.boxes.iter().map(Place::peers).collect(),
            tick_ms: None,
            batch_ms: None,
            relays: None,
            workers: None,
            site_delay_ms: self.rtt_ms.div_ceil(2),
            listen: self.boxes[number].listen(),
        }
    }

    /// Groups one value for each box by site.
    fn by_site<T: Clone>(&self, values: &[T]) -> Vec<Vec<T>> {
        let mut values = values.iter().cloned();
        let sites = self.boxes.chunk_by(|one, next| one.site == next.site);
        sites.map(|site| values.by_ref().take(site.len()).collect()).collect()
    }
}

#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn at(path: &Path) -> Result<Self> {
        Ok(Self(std::path::absolute(path).context("the fleet's folder needs a name")?))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn is_laid_out(&self) -> bool {
        self.0.join("layout.json").exists()
    }

    /// Makes the chips, the keys, the charter and the configs. The fleet's own secrets come at founding.
    pub fn lay_out(&self, layout: &Layout, stretching: Stretching) -> Result<()> {
        let shown = self.0.display();
        ensure!((1..=255).contains(&layout.boxes.len()), "a fleet needs 1 to 255 boxes");
        ensure!(
            !self.0.join("factory.key").exists(),
            "{shown} already holds a fleet, or part of one; choose an empty folder"
        );
        fs::create_dir_all(self.0.join("custodians")).with_context(|| format!("cannot create {shown}"))?;
        let factory = Factory::generate();
        factory.save(&self.0.join("factory.key"))?;
        let issuer = Issuer::generate();
        files::create_secret(&self.issuer_path(), &issuer)?;

        let mut chips = Vec::new();
        for number in 0..layout.boxes.len() {
            fs::create_dir_all(self.disk(number))?;
            chips.push(factory.make_chip(&self.chip(number))?);
            self.write_config(number, &layout.config(number))?;
        }
        let mut custodians = Vec::new();
        for number in 0..CUSTODIANS {
            let custodian = Custodian::generate();
            files::create_secret(&self.custodian(number), &custodian)?;
            custodians.push(custodian.public_key());
        }
        let charter =
            ceremony::charter(&layout.by_site(&chips), custodians, THRESHOLD, (&issuer).into(), stretching)?;
        files::publish(&self.0.join("charter.json"), &charter)?;
        self.write_layout(layout)
    }

    /// Founds the fleet, unless that is done, and writes `fleet.json`. The first box must be running.
    pub async fn found(&self) -> Result<FleetFile> {
        let layout = self.layout()?;
        let first = layout.boxes.first().context("the layout names no box")?.admin();
        let clients: Vec<String> = layout.boxes.iter().map(Place::clients).collect();
        let fleet = ceremony::found(&self.charter()?, &first, layout.by_site(&clients)).await?;
        files::publish(&self.fleet_path(), &fleet)?;
        Ok(fleet)
    }

    pub fn admins(&self) -> Result<Admins> {
        Ok(Admins { ports: self.layout()?.admins(), fleet: self.fleet_file()?.fleet })
    }

    /// The ceremony, with the custodians whose keys are in the folder.
    pub fn ceremony(&self) -> Result<Ceremony> {
        let keys = (0..CUSTODIANS).map(|number| self.custodian(number)).filter(|path| path.exists());
        Ok(Ceremony {
            admins: self.admins()?,
            without: Default::default(),
            charter: self.charter()?,
            custodians: keys.map(|path| files::read(&path)).collect::<Result<_>>()?,
        })
    }

    /// A client that is as far from other sites as the layout says.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::allowing_test_fleets(self.fleet_file()?, Distance::new(self.layout()?.rtt()))?)
    }

    pub fn account_service(&self) -> Result<AccountService> {
        Ok(AccountService { fleet: self.fleet_file()?.fleet, issuer: self.issuer()? })
    }

    pub fn layout(&self) -> Result<Layout> {
        ensure!(self.is_laid_out(), "{} holds no fleet; start one with `hushvault up`", self.0.display());
        files::read(&self.0.join("layout.json"))
    }

    pub fn charter(&self) -> Result<Charter> {
        files::read(&self.0.join("charter.json"))
    }

    pub fn fleet_file(&self) -> Result<FleetFile> {
        let advice = "holds no founded fleet; run `hushvault up` or `hushvault found` first";
        ensure!(self.fleet_path().exists(), "{} {advice}", self.0.display());
        files::read(&self.fleet_path())
    }

    pub fn issuer(&self) -> Result<Issuer> {
        files::read(&self.issuer_path())
    }

    pub fn issuer_path(&self) -> PathBuf {
        self.0.join("issuer.key")
    }

    pub fn fleet_path(&self) -> PathBuf {
        self.0.join("fleet.json")
    }

    pub fn home(&self, number: usize) -> PathBuf {
        self.0.join("boxes").join(number.to_string())
    }

    pub fn config(&self, number: usize) -> PathBuf {
        self.home(number).join("config.toml")
    }

    pub fn chip(&self, number: usize) -> PathBuf {
        self.home(number).join("chip")
    }

    pub fn disk(&self, number: usize) -> PathBuf {
        self.home(number).join("disk")
    }

    fn custodian(&self, number: usize) -> PathBuf {
        self.0.join("custodians").join(format!("{number}.key"))
    }

    pub(crate) fn write_layout(&self, layout: &Layout) -> Result<()> {
        files::publish(&self.0.join("layout.json"), layout)
    }

    pub(crate) fn write_config(&self, number: usize, config: &Config) -> Result<()> {
        let path = self.config(number);
        fs::write(&path, config.to_toml()?).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Stands in for the service that signs people in.
#[derive(Clone, Debug)]
pub struct AccountService {
    fleet: FleetId,
    issuer: Issuer,
}

impl AccountService {
    const LIFETIME: Duration = Duration::from_secs(3600);

    pub fn sign_in(&self, account: &AccountId) -> SignIn {
        SignIn::new(account.clone(), self.token(account))
    }

    pub fn token(&self, account: &AccountId) -> String {
        self.issuer.mint(&self.fleet, account, SystemTime::now(), Self::LIFETIME)
    }
}
