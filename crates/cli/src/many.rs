//! Standing in for the account service and for many people: `token` and `batch`.

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hushvault_lab::batch::Batch;
use hushvault_lab::folder::Folder;
use hushvault_ops::pepper::OtherSecret;
use hushvault_ops::probe::OTHER_SECRET;
use hushvault_protocol::AccountId;

#[derive(clap::Args)]
pub struct Token {
    /// The fleet's folder.
    #[arg(long)]
    dir: PathBuf,
    /// The account's name.
    account: String,
}

#[derive(clap::Args)]
pub struct Args {
    /// The fleet's folder.
    #[arg(long)]
    dir: PathBuf,
}

pub fn token(args: Token) -> Result<ExitCode> {
    let accounts = match Folder::at(&args.dir)?.account_service() {
        Err(error) if error.is::<OtherSecret>() => {
            eprintln!("denied: {error}");
            return Ok(OTHER_SECRET.into());
        }
        other => other?,
    };
    let credentials = accounts.credentials(&AccountId::new(args.account)?);
    println!("{}", credentials.expose());
    Ok(ExitCode::SUCCESS)
}

pub fn batch(args: &Args) -> Result<ExitCode> {
    let runtime = tokio::runtime::Runtime::new()?;
    Batch::new(&Folder::at(&args.dir)?)?.run(
        runtime.handle().clone(),
        io::stdin(),
        io::stdout().lock(),
    )?;
    Ok(ExitCode::SUCCESS)
}
