//! `enroll`, `recover`, `status` and the changes: what one person's phone would do.

use std::fmt;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use hushvault_client::{
    Account, AccountId, BackupKey, BadAccount, Client, Field, FleetFile, Obstacle, Options,
    Outcome, Password, spare_key,
};
#[cfg(feature = "lab")]
use hushvault_lab::folder::Folder;
use hushvault_protocol::text::{self, NotUtf8};
use time::UtcDateTime;
use zeroize::Zeroizing;

use crate::piped_password;
use crate::prompt::{Question, Terminal, ask, drop_waiting_keys};

const PASSWORD: Question = (Field::Current, "Password");
const FIRST_PASSWORD: Question = (Field::New, "Password");
const NEW_PASSWORD: Question = (Field::New, "New password");

const NO_SECOND_LINE: &str = "standard input has no second line; put the new password there";

const AFTER: &str = "The receipt from a run of this command that was interrupted or ended as unknown. This first \
    finds out what became of that run, at no cost, and goes on only if it has not taken effect and still could";

const EXIT_CODES: &str = "Exit codes: 0 enrolled, key, active, changed or erased; 1 error; 2 usage; 10 exists; 11 wrong; \
    12 locked, which is also what a deletion gives; 13 no_account; 14 refused; 15 unknown; 16 denied; 17 invalid.";

fn exit_code(outcome: &Outcome) -> u8 {
    match outcome {
        Outcome::Enrolled { .. }
        | Outcome::Key { .. }
        | Outcome::Active { .. }
        | Outcome::Changed
        | Outcome::Erased => 0,
        Outcome::Exists => 10,
        Outcome::Wrong { .. } => 11,
        Outcome::Locked => 12,
        Outcome::NoAccount => 13,
        Outcome::Refused { .. } => 14,
        Outcome::Unknown { .. } => 15,
        Outcome::Denied { .. } => 16,
        Outcome::Invalid { .. } => 17,
    }
}

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub struct Args {
    /// The fleet's fleet.json.
    #[arg(long, value_name = "FILE", required_unless_present = "dir")]
    fleet: Option<PathBuf>,
    /// In place of --fleet: the folder of a fleet from `up`. It also gives the credentials, unless you do.
    #[arg(long, conflicts_with = "fleet", value_parser = crate::lab_folder)]
    dir: Option<PathBuf>,
    /// The account's name. A token for any other is denied, and nothing is sent.
    #[arg(long, value_name = "NAME", value_parser = |name: &str| AccountId::new(name))]
    account: AccountId,
    /// A file with the credentials from the account service, or from `hushvault token`. Without this they are taken
    /// from HUSHVAULT_TOKEN. They hold the pepper, which is a lasting secret, so no command line takes them.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Take the password from the first line of standard input, not from the terminal.
    #[arg(long)]
    password_stdin: bool,
    /// Take a byte order mark or control characters as they stand, for a password that was set from such input.
    #[arg(long, requires = "password_stdin")]
    verbatim: bool,
    /// The folder in which a change that is not settled leaves its receipt, for later runs. It holds no secret.
    /// Without this it is hushvault/receipts in XDG_STATE_HOME, or else in ~/.local/state.
    #[arg(long, value_name = "DIR")]
    receipts: Option<PathBuf>,
    /// Print the result as one line of JSON.
    #[arg(long)]
    json: bool,
    /// Print a key as a recovery code, which is easier to write down. `--key-file` takes that too.
    #[arg(long)]
    recovery_code: bool,
    /// The site nearest to you. Without this, it is found.
    // It spares that search, a gain that was not measured. It is off because the tool cannot know where you are. Give
    // it if you do. See journal/client-timers.md.
    #[arg(long)]
    site: Option<usize>,
    /// Send no datagrams.
    // It gains only that no UDP leaves, which was not measured. It is off because it is slower: on a link of 70 ms a
    // cold try's p99 was 482 ms in place of 270, in one run. Give it to test the way by HTTPS. A network that blocks
    // datagrams needs no setting. See journal/client-timers.md.
    #[arg(long)]
    https_only: bool,
    /// How long to keep trying.
    #[arg(long, default_value_t = 10_000)]
    deadline_ms: u64,
}

#[derive(clap::Args)]
pub struct EnrollArgs {
    #[command(flatten)]
    person: Args,
    /// The backup key, as 64 hex digits, 32 bytes or a recovery code. Without this, a new key is made and printed.
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ChangeArgs {
    #[command(flatten)]
    person: Args,
    #[arg(long, value_name = "RECEIPT", help = AFTER)]
    after: Option<String>,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    #[command(flatten)]
    new: EnrollArgs,
    #[arg(long, value_name = "RECEIPT", help = AFTER, requires = "key_file")]
    after: Option<String>,
}

/// How a command's call ended, and the receipt for what it has left unsettled.
struct Ended {
    outcome: Outcome,
    receipt: Option<String>,
    account: Option<Account>,
}

#[derive(clap::Args)]
pub struct ResetArgs {
    #[command(flatten)]
    person: Args,
    /// The backup key that the account holds, as 64 hex digits, 32 bytes or a recovery code.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    #[arg(long, value_name = "RECEIPT", help = AFTER)]
    after: Option<String>,
}

pub fn enroll(args @ EnrollArgs { person, .. }: &EnrollArgs) -> Result<ExitCode> {
    let key = args.key()?;
    let enroll = async |account: &mut Account| {
        let password = person.password(account, FIRST_PASSWORD).await?;
        Ok(account.enroll(password, &key).await)
    };
    args.report(person.call_after(&None, enroll)?, &key)
}

pub fn replace_key(ReplaceArgs { new, after }: &ReplaceArgs) -> Result<ExitCode> {
    let (person, key) = (&new.person, new.key()?);
    let replace = async |account: &mut Account| {
        let password = person.password(account, PASSWORD).await?;
        Ok(account.replace_key(password, &key).await)
    };
    new.report(person.call_after(after, replace)?, &key)
}

pub fn change_password(ChangeArgs { person, after }: &ChangeArgs) -> Result<ExitCode> {
    let change = async |account: &mut Account| {
        let passwords = person
            .passwords(account, vec![PASSWORD, NEW_PASSWORD])
            .await?;
        let Ok([current, new]) = <[Password; 2]>::try_from(passwords) else {
            return Ok(Outcome::Invalid {
                reason: NO_SECOND_LINE.into(),
            });
        };
        Ok(account.change_password(current, new).await)
    };
    person.report(person.call_after(after, change)?, None)
}

pub fn reset_password(args: &ResetArgs) -> Result<ExitCode> {
    args.reset(async |account, key, new| account.reset_password(key, new).await)
}

pub fn repair(args: &ResetArgs) -> Result<ExitCode> {
    args.reset(async |account, key, new| account.repair(key, new).await)
}

pub fn erase(ChangeArgs { person, after }: &ChangeArgs) -> Result<ExitCode> {
    let erase = async |account: &mut Account| {
        let password = person.password(account, PASSWORD).await?;
        Ok(account.erase(password).await)
    };
    person.report(person.call_after(after, erase)?, None)
}

pub fn delete(person: &Args) -> Result<ExitCode> {
    person.report(
        person.call(async |account| Ok(account.delete().await))?,
        None,
    )
}

pub fn recover(person: &Args) -> Result<ExitCode> {
    let ended = person.call_after(&None, async |account| {
        let password = person.password(account, PASSWORD).await?;
        Ok(account.recover(password).await)
    })?;
    let key = match &ended.outcome {
        Outcome::Key { key, .. } => Some(key.clone()),
        _ => None,
    };
    person.report(ended, key.as_ref())
}

pub fn move_to_successor(person: &Args) -> Result<ExitCode> {
    anyhow::ensure!(
        person.client()?.fleet().predecessor.is_some(),
        "the fleet file names no predecessor; give the one from `hushvault make successor`"
    );
    let ended = person.call_after(&None, async |account| {
        let password = person.password(account, PASSWORD).await?;
        Ok(account.move_to_successor(password).await)
    })?;
    if let Outcome::Unknown {
        reason: Obstacle::NotYet,
    } = ended.outcome
    {
        eprintln!(
            "The new fleet keeps a copy for 25 minutes before the key may leave the old one. Run this again then."
        );
    }
    if ended.outcome.code() == "moving" {
        eprintln!(
            "The old fleet hands the key over after 25 minutes. Any call then ends the move."
        );
    }
    if let Outcome::Unknown {
        reason: Obstacle::AllowanceSpent,
    } = ended.outcome
    {
        eprintln!(
            "If no budget is spent, the old fleet's custodians have yet to sign the order `successor`."
        );
    }
    person.report(ended, None)
}

pub fn status(person: &Args) -> Result<ExitCode> {
    person.report(
        person.call(async |account| Ok(account.status().await))?,
        None,
    )
}

impl ResetArgs {
    fn reset(
        &self,
        call: impl AsyncFnOnce(&mut Account, &BackupKey, Password) -> Outcome,
    ) -> Result<ExitCode> {
        let (person, key) = (&self.person, self.person.read_key(&self.key_file)?);
        let reset = async |account: &mut Account| {
            let new = person.password(account, NEW_PASSWORD).await?;
            Ok(call(account, &key, new).await)
        };
        person.report(person.call_after(&self.after, reset)?, None)
    }
}

impl EnrollArgs {
    fn key(&self) -> Result<BackupKey> {
        match &self.key_file {
            Some(path) => self.person.read_key(path),
            None => Ok(BackupKey::new(rand::random())),
        }
    }

    fn report(&self, ended: Ended, key: &BackupKey) -> Result<ExitCode> {
        let may_be_stored = matches!(
            ended.outcome,
            Outcome::Enrolled { .. } | Outcome::Changed | Outcome::Unknown { .. }
        );
        self.person.report(
            ended,
            (self.key_file.is_none() && may_be_stored).then_some(key),
        )
    }
}

impl Args {
    /// Credentials that are no good end the command before it asks for a password.
    fn call(&self, call: impl AsyncFnOnce(&mut Account) -> Result<Outcome>) -> Result<Ended> {
        let (client, credentials) = (
            self.client()?,
            self.credentials()?
                .trim()
                .parse()
                .map_err(BadAccount::Credentials),
        );
        let mut account = match credentials
            .and_then(|it| client.account(self.account.as_str(), it, self.options()))
        {
            Ok(account) => account,
            Err(bad) => {
                return Ok(Ended {
                    outcome: bad.into(),
                    receipt: None,
                    account: None,
                });
            }
        };
        if let Some(folder) = self.receipt_folder() {
            if let Err(error) = account.keep_receipts_in(&folder) {
                anyhow::bail!(
                    "cannot read {}: {error}. A receipt in it may spare you a guess, so mend it, or name another folder with --receipts",
                    folder.display()
                );
            }
            account.on_receipt(|receipt| {
                eprintln!("If this is interrupted, run it again. On another machine, add --after {receipt}")
            });
        }
        self.tell_obstacles(&mut account);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let outcome = runtime.block_on(call(&mut account));
        // A name lookup that hangs must not outlast the deadline.
        runtime.shutdown_background();
        Ok(Ended {
            outcome: outcome?,
            receipt: account.receipt(),
            account: Some(account),
        })
    }

    /// The same for a command that takes a password, unless the run that left this receipt turns out to be settled.
    fn call_after(
        &self,
        receipt: &Option<String>,
        call: impl AsyncFnOnce(&mut Account) -> Result<Outcome>,
    ) -> Result<Ended> {
        let ended = self.call(async |account| {
            if let Some(receipt) = receipt {
                let outcome = account.resume(receipt).await;
                // Nothing shows that this run has the same passwords and key as that one.
                account.intend_another_write();
                match outcome {
                    Outcome::Unknown {
                        reason: Obstacle::NotYet,
                    } => {}
                    outcome => return Ok(outcome),
                }
            }
            call(account).await
        });
        self.drop_keys_typed_ahead();
        let mut ended = ended?;
        // Without an account nothing was asked, so that run is no more settled than it was.
        if let (Some(receipt), Outcome::Denied { .. } | Outcome::Invalid { .. }, None) =
            (receipt, &ended.outcome, &ended.receipt)
        {
            ended.receipt = self.client()?.intend_another_write(&self.account, receipt);
        }
        Ok(ended)
    }

    fn receipt_folder(&self) -> Option<PathBuf> {
        // A home that this user cannot enter holds no receipt of theirs, and must not keep them from their key.
        let is_shut = |it: &PathBuf| {
            (it.join(".").metadata()).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
        };
        let home = std::env::home_dir().filter(|it| !is_shut(it));
        let state = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from))
            .filter(|it| it.is_absolute())
            .or(home.map(|it| it.join(".local/state")));
        (self.receipts.clone()).or(state.map(|it| it.join("hushvault/receipts")))
    }

    /// A run may end before its prompt.
    fn drop_keys_typed_ahead(&self) {
        if !self.password_stdin {
            drop_waiting_keys();
        }
    }

    fn read_key(&self, path: &Path) -> Result<BackupKey> {
        read_key(path).inspect_err(|_| self.drop_keys_typed_ahead())
    }

    fn tell_obstacles(&self, account: &mut Account) {
        if !self.json {
            account
                .on_obstacle(|obstacle| eprintln!("Still trying, though {}.", obstacle.in_doubt()));
        }
    }

    fn credentials(&self) -> Result<Zeroizing<String>> {
        #[cfg(feature = "lab")]
        if let Some(dir) = &self.dir
            && self.token_file.is_none()
            && std::env::var_os("HUSHVAULT_TOKEN").is_none()
        {
            let credentials = Folder::at(dir)?
                .account_service()?
                .credentials(&self.account);
            return Ok(Zeroizing::new(credentials.expose().to_string()));
        }
        // The errors leave out the path, which may be the credentials themselves.
        if let Some(path) = &self.token_file {
            let read = || anyhow::Ok(text::clean(&Zeroizing::new(std::fs::read(path)?))?);
            return read().context("cannot read the file that --token-file names");
        }
        // The error for a value that is not UTF-8 would quote it.
        let word = std::env::var("HUSHVAULT_TOKEN").ok().map(Zeroizing::new);
        word.context(
            "there are no credentials; put them in HUSHVAULT_TOKEN, or in a file for --token-file",
        )
    }

    fn client(&self) -> Result<Client> {
        let in_dir = self.dir.as_ref().map(|dir| dir.join("fleet.json"));
        let file = self.fleet.clone().or(in_dir).context("give --fleet")?;
        let path = file.display();
        let json =
            std::fs::read(&file).with_context(|| format!("cannot read the fleet file {path}"))?;
        let fleet =
            FleetFile::from_json(&json).with_context(|| format!("{path} is not a fleet.json"))?;
        hushvault_ops::files::refuse_unknown_fields::<FleetFile>(&file, &json)?;
        // A file that still lies in its lab folder, beside every key of its fleet, is no app's.
        #[cfg(feature = "lab")]
        if Folder::at(&file.with_file_name("."))?.is_laid_out() {
            let transport = hushvault_client::transport::System;
            return Ok(Client::allowing_test_fleets(fleet, transport)?);
        }
        Ok(Client::new(fleet)?)
    }

    fn options(&self) -> Options {
        let deadline = Duration::from_millis(self.deadline_ms);
        Options {
            site: self.site,
            deadline,
            https_only: self.https_only,
            ..Options::default()
        }
    }

    async fn password(&self, account: &mut Account, question: Question) -> Result<Password> {
        let password = self.passwords(account, vec![question]).await?.pop();
        Ok(password.unwrap_or_else(|| Password::new("")))
    }

    /// On a terminal the account prepares and stretches meanwhile. Standard input may have too few lines.
    async fn passwords(
        &self,
        account: &mut Account,
        questions: Vec<Question>,
    ) -> Result<Vec<Password>> {
        if self.password_stdin {
            let input = std::io::stdin().lock();
            return piped_password::read(input, questions.len(), self.verbatim);
        }
        let terminal = Terminal::open()?;
        let typing = account.typing();
        let mut asking = tokio::task::spawn_blocking(move || ask(terminal, &questions, &typing));
        // Nothing may be printed into the prompt.
        account.on_obstacle(|_| ());
        let passwords = tokio::select! {
            () = account.stand_by() => asking.await,
            passwords = &mut asking => passwords,
        };
        self.tell_obstacles(account);
        passwords?
    }

    /// A key has standard output to itself, so that it can be piped to a file.
    fn report(&self, ended: Ended, key: Option<&BackupKey>) -> Result<ExitCode> {
        let (
            Ended {
                outcome, receipt, ..
            },
            mut out,
        ) = (&ended, std::io::stdout());
        let code = key.filter(|_| self.recovery_code).map(spare_key::code_for);
        let key = key.map(|key| Zeroizing::new(hex::encode(key.expose())));
        let should_move = ended.account.as_ref().is_some_and(Account::should_move);
        if self.json {
            let mut json = outcome.to_json();
            if let Some(key) = &key {
                json["key"] = key.as_str().into();
            }
            if let Some(code) = &code {
                json["recovery_code"] = code.as_str().into();
            }
            if let Some(receipt) = receipt {
                json["receipt"] = receipt.as_str().into();
            }
            if let Some(at) = ended.password_set_at() {
                json["password_set_at"] = at.into();
            }
            if should_move {
                json["should_move"] = true.into();
            }
            writeln!(out, "{json}")?;
        } else {
            eprintln!("{ended}");
            if let Some(key) = code.or(key) {
                writeln!(out, "{}", key.as_str())?;
            }
        }
        if should_move && !self.json {
            eprintln!(
                "The account is still in the old fleet. `hushvault move` takes it to the new one."
            );
        }
        let code = exit_code(outcome);
        // Only now may the receipt go. Had the run been killed before this, the person would not know the result.
        if ended.account.is_some_and(|mut it| !it.acknowledge()) {
            eprintln!(
                "A settled receipt cannot be removed, so the next run may be refused for it. Name another folder with --receipts."
            );
        }
        Ok(code.into())
    }
}

impl Ended {
    fn password_set_at(&self) -> Option<u64> {
        self.account.as_ref()?.password_set_at()
    }
}

impl fmt::Display for Ended {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.outcome)?;
        let (Outcome::Refused { reason } | Outcome::Unknown { reason }) = self.outcome else {
            return (self.receipt.iter())
                .try_for_each(|_| write!(f, "\nAn earlier change is not settled."));
        };
        if let Some(at) = self.password_set_at() {
            let at =
                UtcDateTime::from_unix_timestamp((at / 1000) as i64).unwrap_or(UtcDateTime::MAX);
            let (day, (hour, minute, second)) = (at.date(), at.as_hms());
            let run = format!("the run on {day} at {hour:02}:{minute:02}:{second:02} UTC");
            match reason {
                Obstacle::OwnChange => write!(f, "\nThe password is the new one of {run}.")?,
                _ => write!(
                    f,
                    "\nThe new password of {run} has taken effect, though a later write may have replaced it."
                )?,
            }
        }
        match (&self.receipt, &self.outcome) {
            _ if reason == Obstacle::NotSaved => write!(f, "\nName a folder with --receipts."),
            _ if matches!(
                reason,
                Obstacle::EarlierChange
                    | Obstacle::OwnChange
                    | Obstacle::MaybeChanged
                    | Obstacle::Overtaken
            ) =>
            {
                write!(f, "\nThe next run will try the password that you give it.")
            }
            (Some(receipt), _) => write!(
                f,
                "\nA change is not settled. Run the same command again here, or on another machine with --after {receipt}"
            ),
            (None, Outcome::Unknown { .. }) => write!(
                f,
                "\nYou may run this again. \
                A mistyped password may be counted even after `status` says it was not, and to mistype again is another guess."
            ),
            (None, _) => Ok(()),
        }
    }
}

fn read_key(path: &Path) -> Result<BackupKey> {
    let bytes = std::fs::read(path)
        .with_context(|| format!("cannot read the key file {}", path.display()))?;
    parse_key(&Zeroizing::new(bytes)).with_context(|| {
        format!(
            "{} must hold a recovery code, 64 hex digits or 32 bytes",
            path.display()
        )
    })
}

fn parse_key(bytes: &[u8]) -> Result<BackupKey> {
    let key = match (text::decode(bytes).map(text::word), bytes.try_into()) {
        // Text that is all hex digits is never taken as raw bytes: 32 digits are half a key.
        (Ok(word), _) if word.bytes().all(|it| it.is_ascii_hexdigit()) => {
            (hex::FromHex::from_hex(word).ok())
                .with_context(|| format!("it has {} digits", word.len()))?
        }
        (_, Ok(raw)) => raw,
        (Ok(code), _) if code.starts_with(['H', 'h']) => {
            return spare_key::key_in_code(code).context("as a recovery code, it has a typo");
        }
        (Err(error @ NotUtf8::Utf16), _) => anyhow::bail!(error),
        _ => anyhow::bail!("it has {} bytes, and not all are hex digits", bytes.len()),
    };
    Ok(BackupKey::new(key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_file_may_hold_a_recovery_code() {
        let code = spare_key::code_for(&BackupKey::new([0xf0; 32]));
        let saved = format!("\u{feff}{}\r\n", code.to_lowercase().replace('-', "\r\n"));
        assert_eq!(parse_key(saved.as_bytes()).unwrap().expose(), &[0xf0; 32]);
        let error = parse_key(&code.as_bytes()[..70]).unwrap_err();
        assert!(error.to_string().contains("typo"));
    }

    #[test]
    fn a_key_file_holds_a_whole_key_in_hex_or_raw() {
        assert_eq!(
            parse_key(format!("\u{feff}{}\r\n", "f0".repeat(32)).as_bytes())
                .unwrap()
                .expose(),
            &[0xf0; 32]
        );
        assert_eq!(parse_key(&[0xf0; 32]).unwrap().expose(), &[0xf0; 32]);
        assert!(parse_key("f0".repeat(16).as_bytes()).is_err());
        assert!(parse_key(b"").is_err());
        let error = parse_key("f\0".repeat(64).as_bytes()).unwrap_err();
        assert!(error.to_string().contains("UTF-16"));
    }
}
