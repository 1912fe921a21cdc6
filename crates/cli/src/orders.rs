//! `hushvault order`, `statement` and `fleet-file`: what custodians do, and how anyone can see what they did.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hushvault_client::Client;
use hushvault_client::later_file;
use hushvault_client::transport::System;
use hushvault_edge::signed_file::SignedFileExt;
use hushvault_kernel::amendment::{Inheritance, Provision};
use hushvault_kernel::edition::Edition;
use hushvault_kernel::governance::PublicKey;
use hushvault_link::dial::is_address;
use hushvault_ops::admin::{Admin, Admins};
use hushvault_ops::ceremony::{KeyFile, OrderFile, Submitted, Words, vouch_for};
use hushvault_ops::files::{self, Held};
use hushvault_protocol::fleet::FleetFile;
use hushvault_protocol::moving::Predecessor;
use hushvault_protocol::signed_file::{Document, SignedFile};
use hushvault_protocol::token::IssuerKey;
use hushvault_protocol::{FleetId, text};

use crate::make::{chip_key, custodian_key, issuer_key};
use crate::operate::Boxes;

#[derive(clap::Subcommand)]
pub enum OrderCommand {
    /// Write an unsigned order. Anyone who can reach the boxes may.
    Propose {
        #[command(flatten)]
        boxes: Boxes,
        /// Where to write it.
        #[arg(long)]
        out: PathBuf,
        #[command(flatten)]
        warnings: Warnings,
        #[command(subcommand)]
        proposal: Proposal,
    },
    /// Say in plain words what an order or a charter would do, and who has signed it. It needs no network.
    Inspect { file: PathBuf },
    /// Show an order or a charter, ask, and add a custodian's signature to the file. Only --admins needs a network.
    Sign(Sign),
    /// Gather the signatures from copies of one order, and have the fleet carry it out.
    Submit {
        #[command(flatten)]
        boxes: Boxes,
        /// For `seats`: show the progress until the end, and fail if there is none for this long.
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u64>,
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct Sign {
    /// The custodian's key: from `make custodian`, or an OpenSSH Ed25519 key. With its .pub file, ssh-agent signs.
    #[arg(long)]
    key: PathBuf,
    /// The custodian's own copy of the fleet file. Only a charter needs none.
    #[arg(long)]
    fleet: Option<PathBuf>,
    /// On TPMs: sign only if each new chip proves itself at one of these admin addresses, separated by commas.
    #[arg(
        long,
        value_name = "ADDRESSES",
        value_delimiter = ',',
        allow_hyphen_values = true
    )]
    admins: Vec<String>,
    /// In place of --admins, with no network: sign for new chips that you have checked elsewhere, with `tpm attest`.
    // It gains that a custodian's key can stay offline, which is nothing to measure. It is off because a seat could then
    // go to a chip that the boxes refuse. Give it only on a machine with no network. See journal/boot-image.md.
    #[arg(long, conflicts_with = "admins")]
    attested: bool,
    /// Sign only the order with this id, which `order inspect` prints first.
    #[arg(long)]
    id: Option<String>,
    /// Do not ask. Unless nobody else can write the file, give --id too.
    // It lets a script sign, and there is no gain to measure. It is off because a person should read what they sign.
    // Give it only in scripts. It has no journal entry: see docs/runbook.md, and journal/ceremonies.md for what a
    // hostile folder can do.
    #[arg(long)]
    yes: bool,
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct Warnings {
    /// Write the file even if its terms draw a warning. Every signer sees the warning too.
    // It allows terms that can be meant, such as a threshold of all, and there is no gain to measure. It is off because
    // they are more likely a slip, and some slips are for good. Give it once you have read each warning and mean it.
    // See journal/ceremonies.md and, for a reopening, journal/bugs/reopening-ignores-survivors.md.
    #[arg(long, global = true)]
    despite_warnings: bool,
}

impl Warnings {
    pub fn publish(&self, path: &Path, order: &OrderFile) -> Result<()> {
        let review = order.review()?;
        print!("{}", Words(&review));
        ensure!(
            self.despite_warnings || review.warnings.is_empty(),
            "nothing was written, since {}. If you mean it, add --despite-warnings",
            review.warnings.join("; and ")
        );
        if let Some(earlier) = files::replaceable(path)? {
            keep_signatures(path, earlier, order)?;
        }
        files::publish(path, order)
    }
}

/// The runbook writes every order to one name. So a signed one is set aside, and holds up no other.
fn keep_signatures(path: &Path, mut earlier: OrderFile, new: &OrderFile) -> Result<()> {
    ensure!(
        earlier.fleet().is_some() == new.fleet().is_some(),
        "a charter and an order cannot share {}. It was kept: name another",
        path.display()
    );
    if !earlier.signatures().is_empty() {
        let mut aside = path.as_os_str().to_owned();
        aside.push(format!(".{}", earlier.id()));
        let aside = Path::new(&aside);
        if let Some(copy) = files::replaceable(aside)? {
            earlier.gather(&copy)?;
        }
        files::publish(aside, &earlier)?;
        eprintln!("The signed file that was there is now {}.", aside.display());
    }
    Ok(())
}

#[derive(clap::Subcommand)]
pub enum Proposal {
    /// Reopen a closed vault. The order names the boxes that are up, and a majority of the fleet must be among them and keep running.
    Reopen {
        /// A signed change of custodians that the boxes have lost sight of. Give each signed copy.
        #[arg(long, value_name = "FILE")]
        after: Vec<PathBuf>,
        /// Name none of these seats, such as those that show the freshest copy and never open it.
        // One such host then cannot keep the vault closed, a gain that was not measured. It is off because those seats
        // may hold entries that the others lack. Give it once an order has failed for their sake. See
        // journal/lying-hosts.md and journal/bugs/reopening-ignores-survivors.md.
        #[arg(long, value_name = "SEATS", value_delimiter = ',')]
        without: Vec<u8>,
        /// On TPMs, after a majority lost power with no warning: open though the last 25 minutes may have been undone.
        // Nothing else opens such a vault, a gain that was not measured. It is off because, if files were put back, it
        // gives ten more guesses at any account and loses writes. Give it only when fewer than a majority of the chips
        // are exact, with every box up, and the custodians know why the power failed. See
        // journal/bugs/giving-up-exactness.md.
        #[arg(long)]
        give_up_exactness: bool,
    },
    /// Retire a seat's chip at once, and give the seat to a new one.
    NewChip {
        #[arg(long)]
        seat: u8,
        /// The identity that `make chip` or `tpm attest` printed.
        #[arg(long, value_parser = chip_key)]
        chip: PublicKey,
    },
    /// Add, remove and move seats, and replace any number of chips. The fleet does so seat by seat, as it is safe.
    Seats(crate::seats::Changes),
    /// Replace the list of custodians.
    Custodians {
        /// All of their public keys, separated by commas.
        #[arg(long, required = true, value_delimiter = ',', value_parser = custodian_key)]
        keys: Vec<PublicKey>,
        /// How many of them must sign an order.
        #[arg(long)]
        threshold: u8,
    },
    /// Replace the list of those whose tokens the boxes accept.
    Issuers {
        /// All of their public keys, separated by commas.
        #[arg(long, required = true, value_delimiter = ',', value_parser = issuer_key)]
        keys: Vec<IssuerKey>,
    },
    /// Replace the list of those who may read the feed of events.
    Readers {
        /// All of their public keys, separated by commas. Give none to show the events to nobody.
        #[arg(long, required = true, num_args = 0..=1, value_delimiter = ',', value_parser = crate::make::reader_key)]
        keys: Vec<PublicKey>,
    },
    /// Name the fleet that this one succeeds. No name then enrolls here without its count from there.
    Predecessor {
        /// That fleet's fleet.json.
        #[arg(long, value_name = "FILE")]
        file: PathBuf,
        /// It is switched off or lost, so let those enroll who have not moved.
        #[arg(long)]
        gone: bool,
    },
    /// Name the fleet that succeeds this one, so that accounts may move there.
    Successor {
        /// That fleet's fleet.json.
        #[arg(long, value_name = "FILE")]
        file: PathBuf,
    },
    /// Replace the list of releases that may hold the secrets, in a fleet on TPMs.
    Releases {
        /// Give it once for each. One that is approved now must stay.
        #[arg(long = "release", value_name = "VERSION:MEASUREMENT", required = true, value_parser = crate::tpm::release)]
        releases: Vec<hushvault_kernel::releases::Release>,
        /// No release below it can ever be approved again. The default is the lowest that is listed.
        #[arg(long)]
        least_version: Option<u32>,
    },
    /// Add to the fleet's allowance of wrong guesses.
    TopUp {
        #[arg(long)]
        guesses: u64,
    },
    /// Add to the number of accounts that the fleet will delete.
    TopUpDeletions {
        #[arg(long)]
        deletions: u64,
    },
    /// Set how many enrollments and changes the fleet takes in all, counted from its founding.
    WriteBudget {
        #[arg(long)]
        writes: u64,
    },
    /// Switch on the next format, once every box runs a release that knows it. There is no way back.
    Format {
        #[arg(long, value_name = "FORMAT")]
        to: u16,
    },
    /// Let a fleet on TPMs reopen itself, a few times a day, whenever a majority of its chips are exact.
    StandingPermit,
    /// Withdraw the standing permit.
    WithdrawPermit,
    /// Begin a new epoch: rewrite every disk under a new key, and erase the old ones.
    Rotate,
    /// Give phones other gateways, or another cost for new records.
    FleetFile {
        /// A copy of fleet.json, edited. Only `stretching`, `sites`, `nearest` and `gateway_roots` are taken.
        #[arg(long, value_name = "FILE")]
        like: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct FleetFileArgs {
    /// Any box's admin address.
    #[arg(long)]
    admin: String,
    /// Your own copy of the fleet file. Only what its root has signed is believed, and nothing older.
    #[arg(long, default_value = "fleet.json")]
    fleet: PathBuf,
    /// Where to write the signed file, which gateways serve.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Where to write the same as a plain fleet.json, for scripts and the app's next release.
    #[arg(long, value_name = "FILE")]
    plain: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
pub enum StatementCommand {
    /// Have a box that is ready sign for the fleet's seats, orders and totals.
    Fetch {
        /// The box's admin address.
        #[arg(long)]
        admin: String,
        /// Any text that the reader has just chosen. It shows them that the statement is new.
        #[arg(long)]
        nonce: String,
        /// List the amendments after this serial. A statement has room for 50.
        #[arg(long, value_name = "SERIAL", default_value_t = 0)]
        after: u32,
        file: PathBuf,
    },
    /// Check a statement and the fleet file against each other, and say it in plain words. It needs no network.
    Verify {
        #[arg(long)]
        fleet: PathBuf,
        /// Fail unless the statement has this nonce.
        #[arg(long)]
        nonce: Option<String>,
        file: PathBuf,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn order(command: OrderCommand) -> Result<ExitCode> {
    match command {
        OrderCommand::Propose {
            boxes,
            out,
            warnings,
            proposal,
        } => warnings.publish(&out, &propose(&boxes.admins()?, proposal).await?)?,
        OrderCommand::Inspect { file } => {
            print!("{}", Words(&files::read::<OrderFile>(&file)?.review()?))
        }
        OrderCommand::Sign(args) => sign(args).await?,
        OrderCommand::Submit { boxes, wait, files } => {
            let admins = boxes.admins()?;
            let (order, wait) = (gather(&files)?, wait.map(Duration::from_secs));
            match order.submit(&admins, wait, |it| println!("{it}")).await? {
                Submitted::UnderWay => {
                    println!("the order is in force; `hushvault fleet status` shows its progress")
                }
                Submitted::CarriedOut => println!("the order is carried out"),
                Submitted::OpenAlready => {
                    println!("the vault was open already, by this order or another for its era")
                }
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The file is read once, so what is signed is what was shown, whatever its folder's owner does meanwhile.
async fn sign(args: Sign) -> Result<()> {
    let (held, mut order) = Held::read::<OrderFile>(&args.file)?;
    if let Some(fleet) = order.fleet() {
        let ours = args
            .fleet
            .context("give your own copy of the fleet file, with --fleet")?;
        ensure!(
            fleet == files::read::<FleetFile>(&ours)?.fleet,
            "the order is for another fleet; do not sign it"
        );
    }
    ensure!(
        args.id
            .is_none_or(|id| id.eq_ignore_ascii_case(&order.id())),
        "the file holds another order than --id names; do not sign it"
    );
    let custodian = KeyFile::read(&args.key)?;
    let review = order.review()?;
    ensure!(
        review.custodians.contains(&custodian.public_key()),
        "this key is no custodian's, and the order does not appoint it; check --key"
    );
    print!("{}", Words(&review));
    if let Some(new) = review.new_chips.as_ref().filter(|_| !args.attested) {
        let admins = Vec::from_iter(args.admins.into_iter().map(Admin));
        ensure!(
            !admins.is_empty(),
            "nothing was signed: give --admins, so that each new chip proves itself. \
             With no network here, run `hushvault tpm attest` elsewhere, compare the chips, and give --attested"
        );
        new.attest(&admins).await.context("nothing was signed")?;
        let count = new.chips.len();
        println!("All {count} new chips have proved an approved release on a certified TPM.");
    }
    ensure!(args.yes || agrees(&order)?, "nothing was signed");
    order.add(vec![(
        custodian.public_key(),
        custodian.sign(&order.digest())?,
    )]);
    held.update(|latest: &mut OrderFile| latest.gather(&order))
        .context("the signature was not written")?;
    eprintln!("signed {}", order.id());
    Ok(())
}

fn agrees(order: &OrderFile) -> Result<bool> {
    eprint!("Type yes to sign {}: ", order.id());
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(text::word(&answer) == "yes")
}

/// One order, with the signatures from all of its copies.
pub fn gather(paths: &[PathBuf]) -> Result<OrderFile> {
    let mut copies = read_all(paths)?;
    let mut order = copies.pop().context("give at least one file")?;
    copies.iter().try_for_each(|copy| order.gather(copy))?;
    Ok(order)
}

async fn propose(admins: &Admins, proposal: Proposal) -> Result<OrderFile> {
    let change = match proposal {
        Proposal::Reopen {
            after,
            without,
            give_up_exactness,
        } => {
            return OrderFile::propose_reopening(
                admins,
                read_all(&after)?,
                &without.into_iter().collect(),
                give_up_exactness,
            )
            .await;
        }
        Proposal::NewChip { seat, chip } => Provision::NewChip { seat, chip },
        Proposal::Seats(changes) => Provision::Seats(changes.target(admins).await?),
        Proposal::Custodians { keys, threshold } => Provision::Custodians {
            custodians: keys,
            threshold,
        },
        Proposal::Issuers { keys } => Provision::Issuers {
            issuers: keys.try_into()?,
        },
        Proposal::Readers { keys } => Provision::Readers { readers: keys },
        Proposal::Releases {
            releases,
            least_version,
        } => Provision::Releases(crate::tpm::approvals(releases, least_version)),
        Proposal::FleetFile { like } => {
            let file: FleetFile = files::read_edited(&like)?;
            check_is_fit_to_ship(&file)?;
            Provision::FleetFile(Edition {
                stretching: file.stretching,
                sites: file.sites,
                nearest: file.nearest,
                gateway_roots: file.gateway_roots,
            })
        }
        Proposal::StandingPermit => Provision::StandingPermit { granted: true },
        Proposal::WithdrawPermit => Provision::StandingPermit { granted: false },
        Proposal::Predecessor { file, gone } => {
            let FleetFile { fleet, root, .. } = files::read(&file)?;
            let root =
                root.context("that file has no root; give the one from its fleet's founding")?;
            Provision::Predecessor(Inheritance {
                from: Predecessor { fleet, root },
                is_gone: gone,
            })
        }
        Proposal::Successor { file } => {
            let FleetFile { fleet, .. } = files::read(&file)?;
            Provision::Successor { fleet }
        }
        Proposal::Rotate => Provision::Rotate,
        Proposal::Format { to } => Provision::Format { format: to },
        Proposal::TopUp { guesses } => Provision::TopUp { guesses },
        Proposal::TopUpDeletions { deletions } => Provision::TopUpDeletions { deletions },
        Proposal::WriteBudget { writes } => Provision::WriteBudget { writes },
    };
    OrderFile::propose_amendment(admins, change).await
}

fn read_all(paths: &[PathBuf]) -> Result<Vec<OrderFile>> {
    paths.iter().map(|path| files::read(path)).collect()
}

#[tokio::main(flavor = "current_thread")]
pub async fn statement(command: StatementCommand) -> Result<ExitCode> {
    match command {
        StatementCommand::Fetch {
            admin,
            nonce,
            after,
            file,
        } => {
            let signed = Admin(admin)
                .statement(&nonce, after)
                .await
                .context("the box gave no statement")?;
            check_is_same_fleets(&file, &signed, |it| it.status.in_force.fleet)?;
            files::publish(&file, &signed)?;
        }
        StatementCommand::Verify { fleet, nonce, file } => {
            let (FleetFile { serial, .. }, statement) = vouch_for(&fleet, &files::read(&file)?)?;
            let report = statement.report();
            let fresh = nonce.is_none_or(|nonce| nonce == report.question.nonce);
            ensure!(
                fresh,
                "the statement is genuine but has another nonce, so it may be old"
            );
            print!("{}", Words(&statement));
            let but = if serial == 0 {
                " but its addresses, which only say where to look"
            } else {
                ""
            };
            println!("It vouches for all of the fleet file{but}.");
            if let Some((latest, _)) = report.status.in_force.edition
                && latest > serial
            {
                println!(
                    "Amendment {latest} has replaced that file. Ship the one from `hushvault fleet-file`."
                );
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

#[tokio::main(flavor = "current_thread")]
pub async fn fleet_file(args: FleetFileArgs) -> Result<ExitCode> {
    let signed = Admin(args.admin)
        .fleet_file()
        .await
        .context("the box gave no fleet file")?;
    let file = later_file::verify(&signed, &files::read_edited(&args.fleet)?)
        .context("the box's fleet file is no good")?;
    if let Some(plain) = &args.plain {
        ensure!(*plain != args.out, "--plain and --out must name two files");
        check_replaces_nothing(plain, &file)?;
    }
    check_is_same_fleets(&args.out, &signed, |it| it.fleet)?;
    let earlier = files::replaceable(&args.out)?.map(|it| later_file::verify(&it, &file));
    ensure!(
        !matches!(earlier, Some(Ok(it)) if it.serial > file.serial),
        "{} is a later file than this box has, and was kept; ask a box that is ready",
        args.out.display()
    );
    files::publish(&args.out, &signed)?;
    (args.plain.iter()).try_for_each(|plain| files::publish(plain, &file))?;
    println!(
        "this is the fleet file of amendment {}; copy {} to every gateway",
        file.serial,
        args.out.display()
    );
    Ok(ExitCode::SUCCESS)
}

/// All that a box signs has one shape, so only the text within tells what a file at `path` is.
fn check_is_same_fleets<T: Document>(
    path: &Path,
    new: &SignedFile<T>,
    fleet: fn(T) -> FleetId,
) -> Result<()> {
    let earlier = files::replaceable::<SignedFile<T>>(path)?;
    ensure!(
        earlier.is_none_or(|it| it.unverified().map(fleet) == new.unverified().map(fleet)),
        "{} is another fleet's, or another kind of signed file. It was kept: name another",
        path.display()
    );
    Ok(())
}

/// A fleet file is public, and apps ship it for years.
pub fn check_is_fit_to_ship(file: &FleetFile) -> Result<()> {
    ensure!(
        !(file.gateway_roots.iter()).any(|it| it.contains("PRIVATE KEY")),
        "the gateways' roots hold a private key, which every phone would get; give only the certificates"
    );
    let gateways = file.sites.iter().flatten().chain(&file.nearest);
    for address in gateways.filter_map(|it| it.datagrams.as_deref()) {
        ensure!(
            is_address(address),
            "{address:?}, for datagrams, is not of the form host:port"
        );
    }
    Client::allowing_test_fleets(file.clone(), System).context("no client could use this file")?;
    Ok(())
}

/// A fleet file may take the place only of one that has nothing which it lacks.
pub fn check_replaces_nothing(path: &Path, new: &FleetFile) -> Result<()> {
    let Some(old) = files::replaceable::<FleetFile>(path)? else {
        return Ok(());
    };
    let path = path.display();
    ensure!(
        old.fleet == new.fleet,
        "{path} is the file of another fleet. It was kept: name another"
    );
    ensure!(
        old.serial <= new.serial,
        "the fleet is founded already, and {path} is its later file, of amendment {}; keep that",
        old.serial
    );
    ensure!(
        old.predecessor.is_none(),
        "{path} names a predecessor, and the new file does not. Name another, and give that to `make successor`"
    );
    Ok(())
}
