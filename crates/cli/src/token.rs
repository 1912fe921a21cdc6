//! `hushvault token`, which stands in for the account service.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use hushvault_lab::folder::Folder;
use hushvault_ops::pepper::OtherSecret;
use hushvault_ops::probe::OTHER_SECRET;
use hushvault_protocol::AccountId;
use hushvault_protocol::scope::Scope;

#[derive(clap::Args)]
pub struct Args {
    /// The fleet's folder.
    #[arg(long)]
    dir: PathBuf,
    /// Allow only some of status, enroll, recover, change, erase, reset, delete and move, separated by commas.
    #[arg(long, value_name = "WORDS")]
    scope: Option<String>,
    /// The account's name.
    account: String,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let scope = args
        .scope
        .map_or(Ok(Scope::ALL), |it| it.replace(',', " ").parse())?;
    let accounts = match Folder::at(&args.dir)?.account_service() {
        Err(error) if error.is::<OtherSecret>() => {
            eprintln!("denied: {error}");
            return Ok(OTHER_SECRET.into());
        }
        other => other?,
    };
    let credentials = accounts
        .scoped(scope)
        .credentials(&AccountId::new(args.account)?);
    println!("{}", credentials.expose());
    Ok(ExitCode::SUCCESS)
}
