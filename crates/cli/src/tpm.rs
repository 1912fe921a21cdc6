//! `hushvault tpm`: measuring a release, inspecting a TPM, and proving a chip.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use hushvault_chip::tpm::{DEVICE, TpmConfig};
use hushvault_kernel::releases::{Approvals, Release, TpmTerms};
#[cfg(feature = "lab")]
use hushvault_lab::tpm::Emulator;
use hushvault_ops::admin::Admin;
use hushvault_ops::attest::{attest_all, endorsement, measure};
use hushvault_ops::ceremony::KeyKind;
use hushvault_ops::files;
use hushvault_protocol::text::word;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print what the stand-in for measured boot records for a program. It needs no network.
    Measure { program: PathBuf },
    /// Have blank chips prove that each is an approved release on a genuine TPM. Prints their identities, one to a line.
    #[command(mut_arg("makers", |makers| makers.required(true)))]
    Attest {
        /// The boxes' admin addresses, separated by commas.
        #[arg(
            long,
            alias = "admin",
            value_name = "ADDRESSES",
            required = true,
            value_delimiter = ','
        )]
        admins: Vec<String>,
        #[command(flatten)]
        terms: Terms,
    },
    /// For inspectors: derive this host's endorsement key afresh, and print it if its maker vouches for it.
    Endorsement {
        /// The root certificate of one maker, in PEM. Give it once for each.
        #[arg(long = "tpm-maker", value_name = "FILE", required = true)]
        makers: Vec<PathBuf>,
        /// The maker's certificates between its root and the TPM's own, in PEM.
        #[arg(long, value_name = "FILE")]
        intermediates: Option<PathBuf>,
        /// The maker's certificate for this TPM, in PEM, if the TPM does not hold it.
        #[arg(long, value_name = "FILE")]
        certificate: Option<PathBuf>,
        /// The way to the TPM. A software TPM is at swtpm:host=…,port=….
        #[arg(long, default_value_t = format!("device:{DEVICE}"))]
        connection: String,
    },
    /// Stand in for measured boot: start a software TPM, record the program in it, and run the program.
    #[cfg(feature = "lab")]
    Boot {
        /// The folder with the TPM's state.
        tpm: PathBuf,
        #[arg(last = true, required = true)]
        command: Vec<PathBuf>,
    },
    /// The power supply of `boot`.
    #[cfg(feature = "lab")]
    #[command(hide = true)]
    Supply { tpm: PathBuf, program: PathBuf },
}

#[derive(clap::Args)]
pub struct Terms {
    /// For a fleet on TPMs: the root certificate of one maker, in PEM. Give it once for each.
    // With it only approved releases on vouched TPMs get the secrets, a gain that was not measured. It is off because
    // that needs TPMs and a measured image, and has run only on `swtpm`. Give it at the founding of any fleet that is
    // to resist its operators: it cannot be added later. See journal/tpm-chip.md.
    #[arg(long = "tpm-maker", value_name = "FILE", requires = "releases")]
    makers: Vec<PathBuf>,
    /// A release that may hold the secrets. Give it once for each.
    #[arg(long = "release", value_name = "VERSION:MEASUREMENT", value_parser = release, requires = "makers")]
    releases: Vec<Release>,
}

impl Terms {
    /// `None` if no maker was given.
    pub fn read(self) -> Result<Option<TpmTerms>> {
        let makers = read_makers(&self.makers)?;
        Ok((!makers.is_empty()).then(|| TpmTerms {
            makers,
            approvals: approvals(self.releases, None),
        }))
    }
}

fn read_makers(paths: &[PathBuf]) -> Result<Vec<String>> {
    let read = |path: &PathBuf| Ok(files::read_text(path)?.to_string());
    paths.iter().map(read).collect()
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Measure { program } => println!("{}", measure(&program)?),
        Command::Attest { admins, terms } => {
            let terms = terms.read()?.context("name the TPM's maker")?;
            let admins = Vec::from_iter(admins.into_iter().map(Admin));
            for chip in attest_all(&admins, &terms).await? {
                println!("{}", KeyKind::Chip.print(&chip.0));
            }
        }
        Command::Endorsement {
            makers,
            intermediates,
            certificate,
            connection,
        } => {
            let tpm = TpmConfig {
                connection,
                certificate,
                intermediates,
                advance_ms: None,
                rollback_ms: None,
            };
            println!("{}", endorsement(&tpm, &read_makers(&makers)?)?);
        }
        #[cfg(feature = "lab")]
        Command::Boot { tpm, command } => {
            let (program, arguments) = command.split_first().context("name a program to boot")?;
            match Emulator(tpm).boot(&std::env::current_exe()?, program, arguments)? {}
        }
        #[cfg(feature = "lab")]
        Command::Supply { tpm, program } => {
            Emulator(tpm).supply(&std::env::current_exe()?, &program)?
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Unless it is given, the least version is the lowest of theirs.
pub fn approvals(releases: Vec<Release>, least_version: Option<u32>) -> Approvals {
    let lowest = releases.iter().map(|release| release.version).min();
    Approvals {
        least_version: least_version.or(lowest).unwrap_or_default(),
        releases,
    }
}

pub fn release(text: &str) -> Result<Release> {
    let parse = || {
        let (version, measurement) = text.split_once(':')?;
        Some(Release {
            version: version.parse().ok()?,
            measurement: serde_json::from_value(word(measurement).into()).ok()?,
        })
    };
    parse().context("write a release as its version, a colon, and 64 hex digits")
}
