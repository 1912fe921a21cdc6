//! One folder with all that a fleet needs, for rehearsals and tests, wherever its boxes run.
//!
//! | path | holds |
//! |---|---|
//! | `layout.json` | the site and addresses of each box and gateway |
//! | `charter.json`, `fleet.json` | what is sealed in at founding, and what an app ships after it |
//! | `factory.key`, `custodians/`, `issuer.key`, `passes.json`, `pepper.key`, `reader.key` | keys that in earnest belong to different people |
//! | `boxes/N/` | all that box N needs: copy it to its machine and run `hushvault-box --config config.toml` |
//! | `gateways/N/` | the same for gateway N and `hushvault-gateway` |
//! | `link.key` | a spare key that the boxes know, for one more gateway whose config lies here. Attacks and tests play the thief with it |
//! | `gateway-roots.pem` | the root of the gateways' certificates |

mod gateways;
mod layout;
mod orders;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use hushvault_chip::{ChipError, ChipKey, HeldChip};
use hushvault_client::Client;
use hushvault_client::pepper::{Pepper, PepperSecret};
use hushvault_edge::pass::{Credentials, Pass, PassSecret};
use hushvault_edge::token::Issuer;
use hushvault_kernel::governance::Charter;
use hushvault_ops::factory::Factory;
use hushvault_ops::pepper;
use hushvault_protocol::fleet::{FleetFile, Gateway, Stretching};
use hushvault_protocol::scope::Scope;
use hushvault_protocol::{AccountId, FleetId};

pub use self::layout::{Layout, Member, Place};
use crate::admin::Admins;
use crate::ceremony::{self, Ceremony, Custodian, OrderFile};
use crate::distance::Distance;
use crate::files;

const CUSTODIANS: usize = 5;
const THRESHOLD: u8 = 3;

#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn at(path: &Path) -> Result<Self> {
        Ok(Self(
            std::path::absolute(path).context("the fleet's folder needs a name")?,
        ))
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
        ensure!(
            (1..=255).contains(&layout.boxes.len()),
            "a fleet needs 1 to 255 boxes"
        );
        ensure!(
            !self.0.join("factory.key").exists(),
            "{shown} already holds a fleet, or part of one; choose an empty folder"
        );
        fs::create_dir_all(self.0.join("custodians"))
            .with_context(|| format!("cannot create {shown}"))?;
        let factory = Factory::generate();
        factory.save(&self.0.join("factory.key"))?;
        let issuer = Issuer::generate();
        files::create_secret(&self.issuer_path(), &issuer)?;
        let pepper = pepper::generate();
        pepper::save(&self.pepper_path(), &pepper)?;

        let mut chips = Vec::new();
        for number in 0..layout.boxes.len() {
            fs::create_dir_all(self.disk(number))?;
            chips.push(factory.make_chip(&self.chip(number))?);
        }
        self.lay_out_gateways(layout)?;
        let mut custodians = Vec::new();
        for number in 0..CUSTODIANS {
            let custodian = Custodian::generate();
            files::create_secret(&self.custodian(number), &custodian)?;
            custodians.push(custodian.public_key());
        }
        let chips: Vec<_> = (0..layout.sites())
            .map(|site| chips[layout.boxes_in(site..site + 1)].to_vec())
            .collect();
        let charter = ceremony::charter(
            &chips,
            custodians,
            THRESHOLD,
            (&issuer).into(),
            stretching,
            Some(pepper.fingerprint()),
        )?;
        self.write_charter(charter)?;
        for number in 0..layout.boxes.len() {
            let config = self.box_config(layout, number)?;
            self.write_config(Member::Box(number), config.to_toml()?)?;
        }
        self.write_layout(layout)
    }

    /// The layout's, with the folder's founders and gateways.
    pub fn box_config(&self, layout: &Layout, number: usize) -> Result<hushvault_box::Config> {
        Ok(hushvault_box::Config {
            founders: Some(self.charter()?.custodians),
            gateways: self.gateway_ids(layout)?,
            ..layout.config(number)
        })
    }

    /// What a local fleet's stand-ins are sealed under, once it has run. It lies outside every box's files.
    pub fn chip_key(&self) -> PathBuf {
        self.0.join("chips.key")
    }

    /// A box's stand-in.
    pub fn hold_chip(&self, number: usize, patience: Duration) -> Result<HeldChip, ChipError> {
        let key = Some(self.chip_key()).filter(|key| key.exists());
        let key = key.as_deref().map(ChipKey::read).transpose()?;
        HeldChip::stand_in(&self.chip(number), key, patience)
    }

    /// Founds the fleet, unless that is done, and writes `fleet.json`, unless that is a later edition. The first box must be running.
    pub async fn found(&self) -> Result<FleetFile> {
        let layout = self.layout()?;
        let first = layout
            .boxes
            .first()
            .context("the layout names no box")?
            .admin();
        let roots = fs::read_to_string(self.gateway_roots_path())
            .context("cannot read the gateways' root")?;
        let known = self.fleet_file().ok();
        let proven = known.as_ref().map(|file| file.fleet);
        let charter = ceremony::sign(self.charter()?, &self.custodians()?);
        let sites = layout.gateways_by_site();
        let fleet = match ceremony::found(&charter, &first, sites.clone(), proven).await {
            Ok(fleet) => fleet,
            Err(error) => self.as_founded(&charter.order, sites).await.ok_or(error)?,
        };
        if let Some(later) = known.filter(|it| it.fleet == fleet.fleet && it.serial > 0) {
            if later.sites != fleet.sites {
                eprintln!(
                    "Warning: fleet.json is of amendment {}, and is kept, but names other gateways than layout.json. \
                     If they have moved, order a new fleet file, or remove this one to get the founders' again.",
                    later.serial
                );
            }
            return Ok(later);
        }
        let fleet = FleetFile {
            gateway_roots: Some(roots),
            ..fleet
        };
        files::publish(&self.fleet_path(), &fleet)?;
        Ok(fleet)
    }

    /// The fleet in `fleet.json`, on the word of any of its boxes, since seat 0 may have a new chip by now.
    async fn as_founded(&self, charter: &Charter, sites: Vec<Vec<Gateway>>) -> Option<FleetFile> {
        let admins = self.admins().ok()?;
        let report = async {
            loop {
                if let Some((_, report)) = admins.latest_report(None).await {
                    return report;
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let report = tokio::time::timeout(Ceremony::PATIENCE, report)
            .await
            .ok()?;
        (report.fleet.charter == *charter).then(|| report.fleet.file(sites))
    }

    pub fn admins(&self) -> Result<Admins> {
        Ok(Admins {
            ports: self.layout()?.admins(),
            fleet: self.fleet_file()?.fleet,
        })
    }

    /// The ceremony, with the custodians whose keys are in the folder.
    pub fn ceremony(&self) -> Result<Ceremony> {
        Ok(Ceremony {
            admins: self.admins()?,
            without: Default::default(),
            charter: self.charter()?,
            custodians: self.custodians()?,
            signs_for_many_eras: true,
            discards_longer_copies: false,
        })
    }

    /// Those whose keys are in the folder.
    pub fn custodians(&self) -> Result<Vec<Custodian>> {
        let keys = (0..CUSTODIANS)
            .map(|number| self.custodian(number))
            .filter(|path| path.exists());
        keys.map(|path| files::read(&path)).collect()
    }

    /// A client that is as far from other sites as the layout says.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::allowing_test_fleets(
            self.fleet_file()?,
            Distance::new(self.layout()?.map()),
        )?)
    }

    /// Like the real one, it refuses to run with another pepper secret than the founders'.
    pub fn account_service(&self) -> Result<AccountService> {
        self.pepper_secret()?;
        self.careless_account_service()
    }

    /// It takes whatever pepper secret it finds, as a bad deployment might.
    pub fn careless_account_service(&self) -> Result<AccountService> {
        let file = self.fleet_file()?;
        Ok(AccountService {
            fleet: file.fleet,
            pepper: file
                .pepper
                .map(|_| pepper::load(&self.pepper_path()))
                .transpose()?,
            issuer: self.issuer()?,
            passes: self.pass_secret()?,
            scope: Scope::UNSTATED,
        })
    }

    pub fn layout(&self) -> Result<Layout> {
        ensure!(
            self.is_laid_out(),
            "{} holds no fleet; start one with `hushvault up`",
            self.0.display()
        );
        files::read(&self.0.join("layout.json"))
    }

    pub fn charter(&self) -> Result<Charter> {
        let file: OrderFile = files::read(&self.0.join("charter.json"))?;
        Ok(file.into_charter()?.order)
    }

    /// The folder's custodians sign it at founding.
    pub fn write_charter(&self, charter: Charter) -> Result<()> {
        files::publish(
            &self.0.join("charter.json"),
            &OrderFile::propose_charter(charter),
        )
    }

    pub fn fleet_file(&self) -> Result<FleetFile> {
        let advice = "holds no founded fleet; run `hushvault up` or `hushvault found` first";
        ensure!(self.fleet_path().exists(), "{} {advice}", self.0.display());
        files::read_edited(&self.fleet_path())
    }

    pub fn issuer(&self) -> Result<Issuer> {
        files::read(&self.issuer_path())
    }

    /// The founders', unless they chose to have none.
    pub fn pepper_secret(&self) -> Result<Option<PepperSecret>> {
        let Some(founders) = self.charter()?.pepper else {
            return Ok(None);
        };
        let secret = pepper::load(&self.pepper_path())?;
        pepper::confirm(&secret, founders)?;
        Ok(Some(secret))
    }

    pub fn pepper_path(&self) -> PathBuf {
        self.0.join("pepper.key")
    }

    pub fn issuer_path(&self) -> PathBuf {
        self.0.join("issuer.key")
    }

    pub fn fleet_path(&self) -> PathBuf {
        self.0.join("fleet.json")
    }

    pub fn home_of(&self, member: Member) -> PathBuf {
        self.0
            .join(if member.is_box() { "boxes" } else { "gateways" })
            .join(member.number().to_string())
    }

    pub fn config_of(&self, member: Member) -> PathBuf {
        self.home_of(member).join("config.toml")
    }

    /// Of a box, as are the next three.
    pub fn home(&self, number: usize) -> PathBuf {
        self.home_of(Member::Box(number))
    }

    pub fn config(&self, number: usize) -> PathBuf {
        self.config_of(Member::Box(number))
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

    pub(crate) fn write_config(&self, member: Member, toml: String) -> Result<()> {
        let path = self.config_of(member);
        // A running server rereads it at any moment.
        let new = path.with_extension("new");
        (fs::write(&new, toml).and_then(|()| fs::rename(&new, &path)))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Stands in for the service that signs people in.
#[derive(Clone, Debug)]
pub struct AccountService {
    fleet: FleetId,
    issuer: Issuer,
    passes: PassSecret,
    pepper: Option<PepperSecret>,
    scope: Scope,
}

impl AccountService {
    pub const LIFETIME: Duration = Duration::from_secs(3600);

    pub fn scoped(self, scope: Scope) -> Self {
        Self { scope, ..self }
    }

    /// A new token, with a pass of its own.
    pub fn credentials(&self, account: &AccountId) -> Credentials {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        self.credentials_with_id(account, now..now + Self::LIFETIME, rand::random())
    }

    /// The same arguments give the same token and pass. `valid` counts from the Unix epoch.
    pub fn credentials_with_id(
        &self,
        account: &AccountId,
        valid: std::ops::Range<Duration>,
        id: [u8; 12],
    ) -> Credentials {
        let expiry = valid.end;
        let secret = (self.pepper.as_ref()).filter(|_| self.scope.needs_the_pepper());
        let tag = secret.map(|it| it.tag_of(&self.fleet, account));
        let token = (self.issuer).mint_scoped(&self.fleet, account, valid, id, self.scope, tag);
        // A pass travels in the clear, and must not give the token's id away.
        let hash = blake3::hash(token.as_bytes());
        let pass = Pass::new(
            expiry.as_secs(),
            std::array::from_fn(|at| hash.as_bytes()[at]),
        );
        // Clients want a pepper in all credentials. A job that has no use for the true one must not learn it.
        let pepper = |secret: &PepperSecret| match self.scope.needs_the_pepper() {
            true => secret.pepper_of(&self.fleet, account),
            false => Pepper::new(rand::random()),
        };
        Credentials {
            pepper: self.pepper.as_ref().map(pepper),
            ..self.passes.credentials(pass, token)
        }
    }
}
