//! `hushvault batch`, on a local fleet or a real one.

use std::io;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use hushvault_client::Client;
use hushvault_ops::batch::{Batch, Job};
use hushvault_ops::files;

#[derive(clap::Args)]
pub struct Args {
    /// A local fleet's folder. Requests then need no credentials.
    #[arg(long, conflicts_with = "fleet", required_unless_present = "fleet", value_parser = crate::lab_folder)]
    dir: Option<PathBuf>,
    /// The fleet file. Each request then brings its `credentials`.
    #[arg(long, value_name = "FILE")]
    fleet: Option<PathBuf>,
    /// For deletions and statuses: note each final answer in this file, skip those that it has, and show the progress.
    #[arg(long, value_name = "FILE")]
    resume: Option<PathBuf>,
    /// Begin at most so many requests a second.
    #[arg(long, value_name = "REQUESTS")]
    rate: Option<NonZeroU32>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let mut batch = match (&args.dir, &args.fleet) {
        #[cfg(feature = "lab")]
        (Some(dir), _) => hushvault_lab::batch::on(&hushvault_lab::folder::Folder::at(dir)?)?,
        (_, Some(fleet)) => Batch::new(Client::new(files::read_edited(fleet)?)?.for_many_devices()),
        _ => bail!("give --dir or --fleet"),
    };
    batch.rate = args.rate;
    if let Some(path) = &args.resume {
        let file = batch.client.fleet();
        let predecessor = file.predecessor.as_ref().map(|it| it.fleet);
        let job = Job::open(path, file.fleet, predecessor);
        batch.job = Some(
            job.with_context(|| format!("cannot resume from {}", path.display()))?
                .into(),
        );
    }
    let runtime = tokio::runtime::Runtime::new()?;
    batch.run(runtime.handle().clone(), io::stdin(), io::stdout().lock())?;
    Ok(ExitCode::SUCCESS)
}
