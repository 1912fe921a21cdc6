//! `hushvault events`: the feed, as lines of JSON.

use std::fmt::Write as _;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hushvault_ops::admin::Admin;
use hushvault_ops::events::{Alias, Cursor, EventId, Kind, Reader};
use hushvault_ops::files;
use hushvault_protocol::fleet::FleetFile;
use hushvault_protocol::{AccountId, FleetId};

#[derive(clap::Args)]
pub struct Args {
    /// A local fleet's folder. Its custodians name its reader, if they have not yet.
    #[arg(long, conflicts_with_all = ["admins", "fleet", "key"], value_parser = crate::lab_folder)]
    dir: Option<PathBuf>,
    /// The admin addresses of some boxes, separated by commas. Any one will do, while it is up.
    #[arg(
        long,
        value_name = "ADDRESSES",
        value_delimiter = ',',
        requires = "key",
        required_unless_present = "dir"
    )]
    admins: Vec<String>,
    /// Your own copy of the fleet file. Only that fleet is believed.
    #[arg(long, default_value = "fleet.json")]
    fleet: PathBuf,
    /// The file from `make reader`.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Print only this account's events.
    #[arg(long, value_name = "NAME", value_parser = name)]
    account: Option<AccountId>,
    /// Go on from this cursor, or from `start`. There are then also lines with a `cursor`, or a `gap`.
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Keep printing new events, with such lines.
    #[arg(long)]
    follow: bool,
    /// Print no events, but the alias that stands for this name in them. It may be given many times, and needs a live box too.
    #[arg(long, value_name = "NAME", value_parser = name, conflicts_with_all = ["account", "after", "follow"])]
    alias_of: Vec<AccountId>,
    /// After a failure, keep trying for so long. To get past a gap while a listed box is down takes 20.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    patience: u64,
}

#[derive(serde::Serialize)]
struct Line<'a> {
    event: Kind,
    #[serde(skip_serializing_if = "Option::is_none")]
    account: Option<&'a AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    guesses_left: Option<u8>,
    alias: Alias,
    id: EventId,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: &Args) -> Result<ExitCode> {
    let path = args.dir.as_ref().map(|dir| dir.join("fleet.json"));
    let fleet: FleetFile = files::read_edited(path.as_ref().unwrap_or(&args.fleet))?;
    let cursor = match args.after.as_deref() {
        None | Some("start") => Cursor::FOUNDING,
        Some(word) => Cursor::parse(word, fleet.fleet)?,
    };
    let mut reader = args.reader(&fleet).await?;
    if args.alias_of.is_empty() {
        args.print_events(&mut reader, cursor, fleet.fleet).await?;
    }
    for alias in args
        .patiently(async || reader.aliases(&args.alias_of).await)
        .await?
    {
        println!("{alias}");
    }
    Ok(ExitCode::SUCCESS)
}

impl Args {
    async fn reader(&self, fleet: &FleetFile) -> Result<Reader> {
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.dir {
            let folder = hushvault_lab::folder::Folder::at(dir)?;
            return self.patiently(async || folder.reader().await).await;
        }
        let key = files::read(self.key.as_ref().context("give --key")?)?;
        Reader::new(fleet, self.admins.iter().cloned().map(Admin).collect(), key)
    }

    async fn print_events(
        &self,
        reader: &mut Reader,
        mut cursor: Cursor,
        fleet: FleetId,
    ) -> Result<()> {
        let only = self
            .patiently(async || reader.aliases(self.account.as_slice()).await)
            .await?;
        let resumes = self.follow || self.after.is_some();
        loop {
            let read = async || match self.follow {
                true => reader.read(cursor).await,
                false => reader.read_current(cursor).await,
            };
            let (news, mut lines) = (self.patiently(read).await?, String::new());
            if news.gap && resumes {
                lines += "{\"gap\":true}\n";
            } else if news.gap {
                eprintln!(
                    "Warning: earlier events may be missing, since no box keeps them any more."
                );
            }
            for event in news
                .events
                .iter()
                .filter(|it| only.iter().all(|alias| it.alias == *alias))
            {
                let line = Line {
                    event: event.kind,
                    account: self.account.as_ref(),
                    guesses_left: event.guesses_left(),
                    alias: event.alias,
                    id: event.id,
                };
                writeln!(lines, "{}", serde_json::to_string(&line)?)?;
            }
            if resumes && (news.cursor != cursor || !self.follow) {
                writeln!(lines, "{{\"cursor\":\"{}\"}}", news.cursor.print(fleet))?;
            }
            match io::stdout().write_all(lines.as_bytes()) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                written => written.context("cannot print the events")?,
            }
            cursor = news.cursor;
            if !(news.has_more || self.follow) {
                return Ok(());
            } else if !news.has_more {
                tokio::time::sleep(Reader::PAUSE).await;
            }
        }
    }

    async fn patiently<T>(&self, mut work: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        let mut done = work().await;
        // The reader's wait for a gap also begins at the first failure, and must fit.
        let (began, patience) = (Instant::now(), Duration::from_secs(self.patience));
        if let Err(error) = &done
            && !patience.is_zero()
        {
            eprintln!("Warning: {error:#}. Trying again for {} s.", self.patience);
        }
        while done.is_err() && began.elapsed() < patience {
            tokio::time::sleep(Reader::PAUSE).await;
            done = work().await;
        }
        done
    }
}

fn name(text: &str) -> Result<AccountId> {
    Ok(AccountId::new(text)?)
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    /// See `journal/bugs/reader-never-passes-a-gap.md`.
    #[tokio::test]
    async fn a_slow_first_read_uses_up_none_of_the_patience() {
        let words = ["events", "--admins=nowhere", "--key=none", "--patience=1"];
        let matches = Args::augment_args(clap::Command::new("events")).get_matches_from(words);
        let args = Args::from_arg_matches(&matches).unwrap();
        for (failures, succeeds) in [(1, true), (2, false)] {
            let mut reads = 0;
            let read = args.patiently(async || {
                reads += 1;
                if reads <= failures {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    anyhow::bail!("a box that does not answer may have them");
                }
                Ok(())
            });
            assert_eq!(read.await.is_ok(), succeeds);
        }
    }
}
