//! The prober: recovers a test account through each site's gateways, as a phone would, and counts how that goes.
//!
//! Its accounts guard nothing, so their password and keys are public. It therefore keeps no secret and no state,
//! and has no password to get wrong. As with any account, only a token can touch them.

mod datagrams;
mod metrics;

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use hushvault_client::pepper::PepperSecret;
use hushvault_client::{
    Account, BackupKey, BadAccount, Client, Credentials, FleetFile, Gateway, Options, Outcome,
    Password, Stretching,
};
use hushvault_protocol::{AccountId, FleetId, GUESSES, text};
use tokio::net::TcpListener;
use tokio::process::Command;
use tokio::time::MissedTickBehavior;

use self::datagrams::OnlyDatagrams;
use self::metrics::{Metrics, Verdict, Way};
use crate::pepper::OtherSecret;

const PASSWORD: &str = "the prober's public password";
/// The exit code with which the command for credentials says that the account service has the wrong pepper secret.
pub const OTHER_SECRET: u8 = 16;

pub struct Prober {
    fleet: FleetId,
    sites: Vec<Site>,
    /// A shell command that prints credentials for `$ACCOUNT`, so that the issuer's key stays with the account service.
    sign_in: String,
    deadline: Duration,
}

struct Site {
    number: usize,
    account: String,
    /// It knows no other site's gateways, or it would fail over and hide the fault.
    client: Client,
    /// The same without HTTPS, if the site takes datagrams.
    by_datagram: Option<Client>,
}

impl Prober {
    pub fn new(fleet: &FleetFile, name: &str, sign_in: String, deadline: Duration) -> Result<Self> {
        let site = |(number, gateways): (usize, &Vec<Gateway>)| {
            // The boxes' work is the same at any cost, and the time that is measured should be theirs.
            let (sites, stretching) = (vec![gateways.clone()], Stretching::CHEAP);
            let file = FleetFile {
                sites,
                stretching,
                least_stretching: stretching,
                nearest: None,
                ..fleet.clone()
            };
            let takes_datagrams = gateways.iter().any(|it| it.datagrams.is_some());
            let by_datagram =
                takes_datagrams.then(|| Client::with_transport(file.clone(), OnlyDatagrams));
            Ok(Site {
                number,
                account: format!("hushvault-prober/{name}/{number}"),
                client: Client::new(file)?.for_many_devices(),
                by_datagram: by_datagram.transpose()?.map(Client::for_many_devices),
            })
        };
        let served = fleet
            .sites
            .iter()
            .enumerate()
            .filter(|(_, gateways)| !gateways.is_empty());
        let sites: Vec<Site> = served.map(site).collect::<Result<_>>()?;
        ensure!(
            !sites.is_empty(),
            "the fleet file lists no gateway in any site"
        );
        Ok(Self {
            fleet: fleet.fleet,
            sites,
            sign_in,
            deadline,
        })
    }

    /// Repeating it is harmless. `run` never enrolls, since that would hide a record that the fleet has lost.
    pub async fn enroll(&self) -> Result<()> {
        for site in &self.sites {
            let mut account = self.account(site, None).await?;
            match account.enroll(Password::new(PASSWORD), &site.key()).await {
                Outcome::Enrolled { .. } | Outcome::Exists => {}
                other => bail!("{} is not enrolled: {other}", site.account),
            }
        }
        Ok(())
    }

    /// Recovers a test account with the pepper from this secret, in place of the account service's. Gives its name.
    pub async fn prove(&self, secret: &PepperSecret) -> Result<&str> {
        let mut failures = Vec::new();
        for site in &self.sites {
            let credentials = Credentials {
                pepper: Some(secret.pepper_of(&self.fleet, &AccountId::new(&site.account)?)),
                ..self.credentials(site).await?
            };
            match site.probe(self.phone(site, None, credentials)?).await {
                Ok(_) => return Ok(&site.account),
                Err((_, words)) => failures.push(format!("{}: {words}", site.account)),
            }
        }
        bail!(failures.join("\n"))
    }

    /// Probes each site in each way once in `every`, and serves `/metrics`. It never returns.
    pub async fn run(&self, every: Duration, listener: TcpListener) {
        let metrics = Metrics::new(self.sites.iter().map(|site| site.number));
        let each = self
            .sites
            .iter()
            .map(|site| self.repeat(site, every, &metrics));
        tokio::join!(join_all(each), metrics.serve(listener));
    }

    /// The ways take turns, so that each probe's status shows what the one before it has cost.
    async fn repeat(&self, site: &Site, every: Duration, metrics: &Metrics) {
        let (mut turns, mut last) = (
            tokio::time::interval(every / 2),
            Way::ALL.map(|_| String::new()),
        );
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        for way in Way::ALL.into_iter().cycle() {
            turns.tick().await;
            let probed = match self.account(site, Some(way)).await {
                Ok(account) => site.probe(account).await,
                Err(error) => Err(without_account(&error)),
            };
            let (verdict, words) = match probed {
                Ok(wait) => {
                    metrics.time(site.number, way, wait);
                    (Verdict::Key, "the key came back".into())
                }
                Err(failure) => failure,
            };
            metrics.count(site.number, way, verdict);
            if last[way as usize] != words {
                eprintln!("site {}, {way}: {verdict}: {words}", site.number);
                last[way as usize] = words;
            }
        }
    }

    /// A new phone with new credentials each time, since much-used ones are the first to be refused in a flood.
    async fn account(&self, site: &Site, way: Option<Way>) -> Result<Account> {
        self.phone(site, way, self.credentials(site).await?)
    }

    async fn credentials(&self, site: &Site) -> Result<Credentials> {
        let mut command = Command::new("sh");
        command
            .args(["-c", &self.sign_in])
            .env("ACCOUNT", &site.account)
            .stdin(Stdio::null())
            .kill_on_drop(true);
        let output = tokio::time::timeout(self.deadline, command.output()).await;
        let output = output.context("the command for credentials did not end in time")??;
        ensure!(
            output.status.code() != Some(OTHER_SECRET.into()),
            OtherSecret
        );
        let why = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "the command for credentials failed: {}",
            why.trim()
        );
        let printed = text::decode(&output.stdout);
        Ok(printed
            .context("cannot read what the command for credentials printed")?
            .parse()?)
    }

    /// Without a `way`, it takes whichever works.
    fn phone(&self, site: &Site, way: Option<Way>, credentials: Credentials) -> Result<Account> {
        let options = Options {
            site: Some(0),
            https_only: way == Some(Way::Https),
            deadline: self.deadline,
            ..Options::default()
        };
        let client = match (way, &site.by_datagram) {
            (Some(Way::Usual), Some(by_datagram)) => by_datagram,
            _ => &site.client,
        };
        Ok(client.account(&site.account, credentials, options)?)
    }
}

impl Site {
    /// Each account has its own, so that another's key cannot pass for it.
    fn key(&self) -> BackupKey {
        let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, self.account.as_bytes());
        BackupKey::new(digest.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    /// Gives the time that a person would have waited after typing.
    async fn probe(&self, mut account: Account) -> Result<Duration, (Verdict, String)> {
        // If someone has changed the password, this keeps the prober from guessing on until the account locks.
        match account.status().await {
            Outcome::Active {
                guesses_left: GUESSES,
            } => {}
            other => return Err(failure(&other)),
        }
        account.prepare().await;
        let typed = Instant::now();
        match account.recover(Password::new(PASSWORD)).await {
            Outcome::Key { key, .. } if key.expose() != self.key().expose() => {
                Err((Verdict::Altered, "the account holds another key".into()))
            }
            Outcome::Key {
                guesses_left: GUESSES,
                ..
            } => Ok(typed.elapsed()),
            other => Err(failure(&other)),
        }
    }
}

fn without_account(error: &anyhow::Error) -> (Verdict, String) {
    let lacks_pepper = matches!(error.downcast_ref(), Some(BadAccount::Pepper));
    let verdict = if lacks_pepper || error.is::<OtherSecret>() {
        Verdict::OtherPepper
    } else {
        Verdict::NoCredentials
    };
    (verdict, format!("{error:#}"))
}

fn failure(outcome: &Outcome) -> (Verdict, String) {
    let verdict = match outcome {
        _ if outcome.is_other_pepper() => Verdict::OtherPepper,
        Outcome::Refused { .. } => Verdict::Refused,
        Outcome::Unknown { .. } => Verdict::Unknown,
        Outcome::Denied { .. } => Verdict::Denied,
        _ => Verdict::Altered,
    };
    (verdict, outcome.to_string())
}
