//! The founders' choice of a pepper, and the keeping of its secret.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hushvault_client::FleetFile;
use hushvault_client::pepper::PepperFingerprint;
use hushvault_ops::ceremony::KeyKind;
use hushvault_ops::pepper::shares::{self, Share};
use hushvault_ops::probe::Prober;
use hushvault_ops::{files, pepper};

const WITH: &str = "With a pepper, whoever breaks a box can test no password unless they also break the account service. \
    But if the pepper secret is lost, every backup key is lost with it, and the secret can never be changed.";
const WITHOUT: &str = "With no pepper there is no such secret to lose. But whoever breaks any one box, in any year, \
    can test passwords without limit, and so gets most backup keys.";

/// It has no default, since either risk is for the life of the fleet.
#[derive(clap::Args)]
#[group(id = "pepper_choice", multiple = false)]
pub struct Choice {
    // With a pepper, an attack that had the fleet's seed and tried 10,000 passwords found nothing. Without, it found
    // the password and the key. Give it whenever the account service can keep that secret for good. See
    // journal/pepper.md.
    #[arg(long, value_name = "FINGERPRINT", value_parser = fingerprint)]
    #[arg(help = format!("What `make pepper` printed. {WITH}"))]
    pepper: Option<PepperFingerprint>,
    // It gains only that there is no secret to lose, which was not measured. It is off because one broken box is then
    // enough. Give it only if nobody can keep that secret. See journal/pepper.md.
    #[arg(long, help = WITHOUT)]
    no_pepper: bool,
}

impl Choice {
    /// Tells the founders what their choice risks.
    pub fn made(&self) -> Result<Option<PepperFingerprint>> {
        match self.pepper {
            Some(_) => eprintln!("{WITH}"),
            None if self.no_pepper => eprintln!("{WITHOUT}"),
            None => bail!(
                "choose for the life of the fleet.\n  --pepper FINGERPRINT: {WITH}\n  --no-pepper: {WITHOUT}"
            ),
        }
        Ok(self.pepper)
    }
}

fn fingerprint(text: &str) -> Result<PepperFingerprint> {
    KeyKind::Pepper.parse(text).map(PepperFingerprint)
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write one share for each holder. Old shares of the same secret stay good for ever.
    Split(Split),
    /// Restore the secret from shares, and prove it by recovering a prober's test account.
    Restore(Restore),
}

#[derive(clap::Args)]
pub struct Split {
    /// The file from `make pepper`.
    secret: PathBuf,
    /// How many shares restore the secret.
    #[arg(long)]
    threshold: u8,
    /// How many shares to write.
    #[arg(long)]
    shares: u8,
    /// A new folder, for 1.share, 2.share and so on.
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The fleet's fleet.json.
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    /// The name of a prober whose accounts are enrolled.
    #[arg(long)]
    name: String,
    /// A shell command that prints new credentials for the account $ACCOUNT. Their pepper is not used.
    #[arg(long, value_name = "COMMAND")]
    credentials: String,
    /// Write the secret to this new file. Without it this is a drill, and the secret touches no disk.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The holders' files.
    #[arg(required = true)]
    shares: Vec<PathBuf>,
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Split(args) => split(&args)?,
        Command::Restore(args) => restore(args)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn split(args: &Split) -> Result<()> {
    let secret = pepper::load(&args.secret)?;
    let shares = shares::split(&secret, args.threshold, args.shares)?;
    let folder = args.out.display();
    std::fs::create_dir(&args.out).with_context(|| format!("cannot create {folder}"))?;
    for (index, share) in shares.iter().enumerate() {
        files::create_secret(&args.out.join(format!("{}.share", index + 1)), share)?;
    }
    println!(
        "any {} of the {} shares in {folder} restore the secret {}",
        args.threshold,
        args.shares,
        KeyKind::Pepper.print(&secret.fingerprint().0)
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn restore(args: Restore) -> Result<()> {
    const DEADLINE: Duration = Duration::from_secs(10);
    let fleet: FleetFile = files::read_edited(&args.fleet)?;
    let founders = fleet.pepper.context("this fleet has no pepper")?;
    let shares = args.shares.iter().map(|path| read_share(path, founders));
    let (secret, strays) = shares::restore(&shares.collect::<Result<Vec<_>>>()?, founders)?;
    println!("the shares give the founders' secret");
    for stray in strays {
        let path = args.shares[stray].display();
        eprintln!("{path} does not fit the others: it is of another split, or false");
    }
    // This comes before the proof, since an account service that has lost its secret gives no credentials.
    if let Some(path) = &args.out {
        pepper::save(path, &secret)?;
        println!("it is written to {}", path.display());
    }
    let prober = Prober::new(&fleet, &args.name, args.credentials, DEADLINE)?;
    match prober.prove(&secret).await {
        Ok(account) => println!("it recovered the key of {account}"),
        Err(error) if error.is::<pepper::OtherSecret>() => println!(
            "the account service has another secret, and so gives no credentials for a test. \
             Keep these shares, deploy this secret there, and run the drill again"
        ),
        Err(error) => {
            return Err(error.context(
                "keep these shares: their secret has the founders' fingerprint. \
                 But it is not proved in use, since no test account was recovered",
            ));
        }
    }
    Ok(())
}

fn read_share(path: &Path, founders: PepperFingerprint) -> Result<Share> {
    let share: Share = files::read(path)?;
    let checked = share.check(founders);
    checked.with_context(|| format!("leave out the share {}", path.display()))?;
    Ok(share)
}
