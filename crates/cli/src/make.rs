//! What a fleet is made from: `make`, for one thing at a time.

use std::fmt::Display;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use hushvault_client::machine::Fleet;
use hushvault_edge::token::Issuer;
use hushvault_kernel::governance::PublicKey;
use hushvault_kernel::releases::TpmTerms;
use hushvault_link::dial::is_address;
use hushvault_link::handshake::LinkKey;
use hushvault_ops::admin::Admin;
use hushvault_ops::attest::attest_all;
use hushvault_ops::ceremony::{self, Custodian, KeyFile, KeyKind, OrderFile};
use hushvault_ops::events::ReaderKey;
use hushvault_ops::factory::Factory;
use hushvault_ops::files;
use hushvault_ops::issuer::{jwk, pem};
use hushvault_protocol::fleet::{FleetFile, Stretching};
use hushvault_protocol::token::IssuerKey;

use crate::orders::Warnings;

#[derive(clap::Subcommand)]
pub enum Thing {
    /// A factory's key, which certifies chips.
    Factory { file: PathBuf },
    /// A stand-in chip for one box. Prints its identity, for the charter.
    Chip {
        /// The factory's key.
        #[arg(long)]
        factory: PathBuf,
        file: PathBuf,
    },
    /// A custodian's key. Prints its public half, for the charter.
    Custodian {
        /// Make nothing: the file is a key already, such as one from `ssh-keygen -t ed25519`, or its .pub file.
        #[arg(long)]
        existing: bool,
        file: PathBuf,
    },
    /// A gateway's key. Prints its id, for `gateways` in every box's config.
    Gateway {
        /// Make nothing: the file is a key already.
        #[arg(long)]
        existing: bool,
        file: PathBuf,
    },
    /// The account service's key, which signs tokens. Prints its public half, for the charter.
    Issuer { file: PathBuf },
    /// A key for reading the feed of events. Prints its public half, for the order `readers`.
    Reader { file: PathBuf },
    /// A copy of an issuer's key in PEM, for a JWT library.
    Pem(IssuerCopy),
    /// A copy of an issuer's key as a JWK, for a JWT library.
    Jwk(IssuerCopy),
    /// The account service's pepper secret. Prints its fingerprint, for the charter.
    Pepper { file: PathBuf },
    /// The line for every box's config that keeps strangers from spoiling its blank chip. Prints it.
    Founders {
        /// The custodians' public keys, as for the charter.
        #[arg(long, value_name = "KEYS", required = true, value_delimiter = ',', value_parser = custodian_key)]
        custodians: Vec<PublicKey>,
    },
    /// A charter: the seats, custodians and issuers that founding seals in. Every custodian then signs it with `order sign`.
    Charter(Charter),
    /// The fleet file for an app that takes its people from one fleet to another.
    Successor {
        /// The new fleet's file.
        #[arg(long, value_name = "FILE")]
        fleet: PathBuf,
        /// The old fleet's.
        #[arg(long, value_name = "FILE")]
        predecessor: PathBuf,
        file: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct IssuerCopy {
    /// The file from `make issuer`.
    #[arg(long, value_name = "FILE")]
    issuer: PathBuf,
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Charter {
    /// The identities of one site's chips, separated by commas. Give it once for each site.
    /// On TPMs, give the boxes' admin addresses instead, and all are attested.
    #[arg(long = "site", value_name = "CHIPS", required = true)]
    sites: Vec<String>,
    /// The custodians' public keys, separated by commas.
    #[arg(long, value_name = "KEYS", required = true, value_delimiter = ',', value_parser = custodian_key)]
    custodians: Vec<PublicKey>,
    /// How many of them must sign an order.
    #[arg(long)]
    threshold: u8,
    /// The public keys of those who issue tokens, separated by commas.
    #[arg(long, value_name = "KEYS", required = true, value_delimiter = ',', value_parser = issuer_key)]
    issuers: Vec<IssuerKey>,
    /// How many wrong guesses the whole fleet judges in one burst. That refills in three hours.
    #[arg(long, value_name = "GUESSES", default_value_t = hushvault_kernel::governance::Charter::ALLOWANCE)]
    allowance: u64,
    /// How many accounts it deletes in one burst. That refills in 120 days.
    #[arg(long, value_name = "ACCOUNTS", default_value_t = hushvault_kernel::governance::Charter::DELETIONS)]
    deletions: u64,
    #[command(flatten)]
    cost: Cost,
    #[command(flatten)]
    pepper: crate::pepper::Choice,
    #[command(flatten)]
    tpm: crate::tpm::Terms,
    /// Found the fleet on stand-in chips, which are files: whoever is root on one host has the fleet's secrets.
    // It gains that the hosts need no TPM or measured image, which is nothing to measure. It is off because such a
    // fleet does not resist its operators, and can never move to TPMs. Give it for a trial, or if every operator is
    // trusted. See journal/bugs/stand-ins-by-default.md.
    #[arg(long, conflicts_with_all = ["makers", "releases"])]
    stand_in_chips: bool,
    #[command(flatten)]
    warnings: Warnings,
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Cost {
    /// Found the fleet with the least Argon2id cost, for load tests. The boxes' work is the same.
    // A stretch then takes 21 µs in place of 150 ms (one run), so one machine can play many phones. It is off because
    // whoever gets at a record could guess that much faster. Never give it for real keys. See
    // journal/exchange-suite.md.
    #[arg(long)]
    cheap_stretching: bool,
}

impl Cost {
    pub fn stretching(&self) -> Stretching {
        if self.cheap_stretching {
            Stretching::CHEAP
        } else {
            Stretching::STANDARD
        }
    }
}

pub fn run(thing: Thing) -> Result<ExitCode> {
    match thing {
        Thing::Factory { file } => Factory::generate().save(&file)?,
        Thing::Chip { factory, file } => {
            let chip = Factory::load(&factory)?.make_chip(&file)?;
            announce(Some(&file), KeyKind::Chip.print(&chip.0))?;
        }
        Thing::Custodian { existing, file } => custodian(&file, existing)?,
        Thing::Gateway { existing, file } => gateway(&file, existing)?,
        Thing::Issuer { file } => issuer(&file)?,
        Thing::Reader { file } => reader(&file)?,
        Thing::Pem(IssuerCopy { issuer, file }) => {
            files::create_private(&file, pem(&files::read(&issuer)?)?.as_bytes())?
        }
        Thing::Jwk(IssuerCopy { issuer, file }) => {
            files::create_private(&file, jwk(&files::read(&issuer)?).as_bytes())?
        }
        Thing::Pepper { file } => pepper(&file)?,
        Thing::Founders { custodians } => {
            println!("founders = {}", serde_json::to_string(&custodians)?)
        }
        Thing::Charter(args) => charter(args)?,
        Thing::Successor {
            fleet,
            predecessor,
            file,
        } => successor(&fleet, &predecessor, &file)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn successor(new: &Path, old: &Path, file: &Path) -> Result<()> {
    let (mut new, old): (FleetFile, FleetFile) =
        (files::read_edited(new)?, files::read_edited(old)?);
    ensure!(
        new.predecessor.is_none(),
        "the new fleet's file names a predecessor already; give the one from its founding"
    );
    ensure!(
        new.pepper.is_some() || old.pepper.is_none(),
        "the old fleet has a pepper and the new one has none, so a move would weaken every record"
    );
    ensure!(
        old.stretching.or_dearer(new.stretching) == new.stretching,
        "the new fleet stretches passwords less than the old one, so a move would weaken every record"
    );
    ensure!(
        !file.exists(),
        "{} exists; name another file",
        file.display()
    );
    new.predecessor = Some(old.into());
    files::publish(file, &**Fleet::allowing_test_fleets(new)?.file())
}

/// Prints a secret's public half. If that is lost, the file that was just `made` goes too, so the command can be repeated.
fn announce(made: Option<&Path>, public: impl Display) -> Result<()> {
    let Some(file) = made else {
        println!("{public}");
        return Ok(());
    };
    // `println!` would pass over a closed pipe.
    let mut stdout = std::io::stdout();
    if let Err(error) = writeln!(stdout, "{public}").and_then(|()| stdout.flush()) {
        let (error, name) = (
            format!("the output could not be written: {error}"),
            file.display(),
        );
        std::fs::remove_file(file).with_context(|| format!("{error}; remove {name}"))?;
        bail!("{error}; {name} was not kept");
    }
    Ok(())
}

fn custodian(file: &Path, existing: bool) -> Result<()> {
    if !existing {
        files::create_secret(file, &Custodian::generate())?;
    }
    let key = KeyFile::read(file)?.public_key();
    announce(
        (!existing).then_some(file),
        KeyKind::Custodian.print(&key.0),
    )
}

fn gateway(file: &Path, existing: bool) -> Result<()> {
    if !existing {
        files::create_secret(file, &LinkKey::new(rand::random()))?;
    }
    announce(
        (!existing).then_some(file),
        files::read::<LinkKey>(file)?.id(),
    )
}

fn issuer(file: &Path) -> Result<()> {
    let issuer = Issuer::generate();
    files::create_secret(file, &issuer)?;
    announce(Some(file), KeyKind::Issuer.print(&issuer.public_key().0))
}

fn reader(file: &Path) -> Result<()> {
    let key = ReaderKey::generate();
    files::create_secret(file, &key)?;
    announce(Some(file), KeyKind::Reader.print(&key.public_key().0))
}

fn pepper(file: &Path) -> Result<()> {
    let secret = hushvault_ops::pepper::generate();
    hushvault_ops::pepper::save(file, &secret)?;
    announce(Some(file), KeyKind::Pepper.print(&secret.fingerprint().0))?;
    eprintln!(
        "If this secret is lost, so is every backup key. Keep it in shares: `hushvault pepper split`."
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn attest_sites(sites: &[Vec<String>], terms: &TpmTerms) -> Result<Vec<Vec<PublicKey>>> {
    let admins = Vec::from_iter(sites.concat().into_iter().map(Admin));
    let mut chips = attest_all(&admins, terms).await?.into_iter();
    let of_site = |site: &Vec<String>| chips.by_ref().take(site.len()).collect();
    Ok(sites.iter().map(of_site).collect())
}

fn charter(args: Charter) -> Result<()> {
    let (tpm, given) = (args.tpm.read()?, split_sites(&args.sites));
    let chips = |site: &String| site.split(',').map(chip_key).collect();
    let sites: Vec<Vec<PublicKey>> = match &tpm {
        Some(terms) if given.concat().iter().all(|it| is_address(it)) => {
            attest_sites(&given, terms)?
        }
        _ => args.sites.iter().map(chips).collect::<Result<_>>()?,
    };
    let (issuers, stretching) = (args.issuers.try_into()?, args.cost.stretching());
    let mut charter = ceremony::charter(
        &sites,
        args.custodians,
        args.threshold,
        issuers,
        stretching,
        args.pepper.made()?,
    )?;
    charter.production = !cfg!(feature = "lab");
    charter.tpm = tpm;
    ensure!(
        charter.tpm.is_some() || args.stand_in_chips,
        "choose the chips for the life of the fleet.\n  \
         --tpm-maker FILE --release VERSION:MEASUREMENT: TPMs, which give the secrets only to approved releases.\n  \
         --stand-in-chips: files, so whoever is root on one host has the secrets."
    );
    (charter.allowance, charter.deletions) = (args.allowance, args.deletions);
    args.warnings
        .publish(&args.file, &OrderFile::propose_charter(charter))
}

pub fn split_sites(sites: &[String]) -> Vec<Vec<String>> {
    sites
        .iter()
        .map(|site| {
            site.split(',')
                .filter(|name| !name.is_empty())
                .map(Into::into)
                .collect()
        })
        .collect()
}

pub fn issuer_key(text: &str) -> Result<IssuerKey> {
    KeyKind::Issuer.parse(text).map(IssuerKey)
}

pub fn custodian_key(text: &str) -> Result<PublicKey> {
    KeyKind::Custodian.parse(text).map(PublicKey)
}

pub fn chip_key(text: &str) -> Result<PublicKey> {
    KeyKind::Chip.parse(text).map(PublicKey)
}

pub fn reader_key(text: &str) -> Result<PublicKey> {
    KeyKind::Reader.parse(text).map(PublicKey)
}
