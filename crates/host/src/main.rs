//! `hushvault-box`: one box, in the foreground. It is the only program that production gives a chip.

use std::error::Error;
use std::io::{Write, stderr, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use hushvault_box::Config;
use hushvault_link::log::{Log, last_words};

#[cfg(feature = "jemalloc")]
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const COMMIT: &str = hushvault_stamp::commit!();

const USAGE: &str = "Usage: hushvault-box --config FILE [--log-json]

  --config FILE   The box's TOML config; see docs/deploying.md
  --log-json      Log one JSON object a line
  --version       Print the release, its commit and the formats that it knows";

enum Command {
    Run { config: PathBuf, log_json: bool },
    KeepMarks,
    Help,
    Version,
}

/// Too small to be worth a parser that auditors would have to read.
fn parse() -> Option<Command> {
    let (mut words, mut config, mut log_json) = (std::env::args_os().skip(1), None, false);
    while let Some(word) = words.next() {
        match word.to_str()? {
            "--config" => config = words.next(),
            "--log-json" => log_json = true,
            hushvault_platform::KEEPER_FLAG => return Some(Command::KeepMarks),
            "--help" | "-h" => return Some(Command::Help),
            "--version" => return Some(Command::Version),
            _ => return None,
        }
    }
    Some(Command::Run {
        config: config?.into(),
        log_json,
    })
}

fn start_logging(json: bool) -> std::io::Result<()> {
    // Complaining on stderr that stderr is full or closed would panic.
    let logs = tracing_subscriber::fmt()
        .with_writer(Log::start(stderr())?)
        .with_target(false)
        .log_internal_errors(false);
    if json {
        logs.json().flatten_event(true).init();
    } else {
        logs.init();
    }
    Ok(())
}

fn run(command: Command) -> Result<(), Box<dyn Error>> {
    match command {
        Command::KeepMarks => hushvault_box::keep_marks()?,
        Command::Help => writeln!(stdout(), "{USAGE}")?,
        Command::Version => writeln!(stdout(), "hushvault-box {}", hushvault_box::version(COMMIT))?,
        Command::Run {
            config: file,
            log_json,
        } => {
            let config = Config::load(&file)?;
            start_logging(log_json)?;
            hushvault_box::run(config, file, COMMIT)?
        }
    }
    Ok(())
}

fn main() -> ExitCode {
    let Some(command) = parse() else {
        writeln!(stderr(), "{USAGE}").ok();
        return ExitCode::from(2);
    };
    let Err(error) = run(command) else {
        return ExitCode::SUCCESS;
    };
    let causes = std::iter::successors(Some(&*error), |&error| error.source());
    last_words(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
}
