//! Many people at once: one JSON request a line in, one JSON answer a line out.

mod job;

use std::io::{self, BufRead, Read, Write};
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hushvault_chip::lock;
use hushvault_client::{BackupKey, BadAccount, Client, Credentials, Options, Outcome, Password};
use hushvault_protocol::{AccountId, text};
use serde::Deserialize;
use serde_json::Value;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use zeroize::Zeroizing;

pub use self::job::Job;
use crate::machine;

/// A waiting call is small. The client library bounds how many of them hold Argon2id's memory.
const MOST_CALLS: usize = 4096;
/// More than the boxes beside it can serve in good time would only spend their deadlines in queues.
const CALLS_PER_CORE: usize = 256;
/// A call that fails over has this many sockets open.
const FILES_PER_CALL: usize = 6;
const LONGEST_LINE: usize = 64 << 10;
const PROGRESS_EVERY: Duration = Duration::from_secs(5);
/// After a pause in the input, a run with a rate makes up for only so much of it.
const LONGEST_BURST: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchRequest {
    /// The answer repeats it.
    #[serde(rename = "id")]
    _id: Option<serde::de::IgnoredAny>,
    op: Op,
    account: String,
    credentials: Option<String>,
    password: Option<String>,
    new_password: Option<String>,
    key: Option<BackupKey>,
    site: Option<usize>,
    #[serde(rename = "box")]
    only_box: Option<u8>,
    deadline_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Op {
    Enroll,
    Recover,
    Status,
    ChangePassword,
    ReplaceKey,
    Erase,
    ResetPassword,
    Repair,
    Delete,
}

/// With its request. It keeps its call's turn until it is printed, so a slow reader slows the intake.
type Answer = (Value, Value, OwnedSemaphorePermit);

/// Gives an account's credentials, or the reason to deny it. It is told whether the call needs the pepper.
pub type SignIn = Box<dyn Fn(&AccountId, bool) -> Result<Credentials, String> + Send + Sync>;

pub struct Batch {
    pub client: Client,
    /// For requests that bring no credentials.
    pub sign_in: Option<SignIn>,
    /// A request may name any box below this.
    pub boxes: usize,
    /// The most requests to begin in a second.
    pub rate: Option<NonZeroU32>,
    pub job: Option<Mutex<Job>>,
}

impl Batch {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            sign_in: None,
            boxes: u8::MAX.into(),
            rate: None,
            job: None,
        }
    }

    /// Blocks until the input has ended and every line has its answer. The calls run on `runtime`.
    pub fn run(
        self,
        runtime: Handle,
        input: impl Read + Send + 'static,
        output: impl Write,
    ) -> Result<()> {
        let (batch, (answer, answers)) = (Arc::new(self), mpsc::unbounded_channel());
        let (progress, taker) = (runtime.spawn(batch.clone().show_progress()), batch.clone());
        let intake = std::thread::spawn(move || taker.take_in(&runtime, input, &answer));
        let printed = batch.print(answers, output);
        progress.abort();
        printed?;
        intake
            .join()
            .expect("the intake does not panic")
            .context("cannot read the requests")?;
        if let Some(job) = batch.job.as_ref().map(lock) {
            ensure!(
                job.is_complete(),
                "{job}. See their answers, and run it again"
            );
            eprintln!("{job}");
        }
        Ok(())
    }

    async fn show_progress(self: Arc<Self>) {
        while let Some(job) = &self.job {
            tokio::time::sleep(PROGRESS_EVERY).await;
            eprintln!("{}", lock(job));
        }
    }

    fn print(
        &self,
        mut answers: mpsc::UnboundedReceiver<Answer>,
        mut output: impl Write,
    ) -> Result<()> {
        while let Some((request, answer, _turn)) = answers.blocking_recv() {
            (output.write_all(format!("{answer}\n").as_bytes()))
                .and_then(|()| output.flush())
                .context("cannot print the answers")?;
            if let Some(job) = &self.job {
                lock(job)
                    .note(&request, &answer)
                    .context("cannot note the answers")?;
            }
        }
        Ok(())
    }

    fn take_in(
        self: Arc<Self>,
        runtime: &Handle,
        input: impl Read,
        answers: &mpsc::UnboundedSender<Answer>,
    ) -> Result<()> {
        let turns = Arc::new(Semaphore::new(calls_at_once()));
        let (mut input, mut due) = (io::BufReader::new(input), Instant::now());
        while let Some(line) = next_line(&mut input)? {
            if line.len() <= LONGEST_LINE
                && text::decode(&line).is_ok_and(|it| it.trim_ascii().is_empty())
            {
                continue;
            }
            let request = parse(&line);
            if let (Some(job), Ok(request)) = (&self.job, &request)
                && lock(job).skips(request)
            {
                continue;
            }
            if let Some(rate) = self.rate {
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                due += due.elapsed().saturating_sub(LONGEST_BURST)
                    + Duration::from_secs(1) / rate.get();
            }
            let turn = runtime.block_on(turns.clone().acquire_owned())?;
            let (batch, answers) = (self.clone(), answers.clone());
            runtime.spawn(async move {
                let answer = batch.answer_parsed(&request).await;
                answers.send((request.unwrap_or_default(), answer, turn))
            });
        }
        Ok(())
    }

    /// The answer carries the line's `id`, or null if it has none that can be read.
    pub async fn answer(&self, line: &[u8]) -> Value {
        self.answer_parsed(&parse(line)).await
    }

    async fn answer_parsed(&self, request: &Result<Value>) -> Value {
        let invalid = |error: &anyhow::Error| Outcome::Invalid {
            reason: error.to_string(),
        };
        let (id, outcome) = match request {
            Ok(json) => {
                let outcome = async { self.call(BatchRequest::deserialize(json)?).await }.await;
                (
                    json["id"].clone(),
                    outcome.unwrap_or_else(|it| invalid(&it)),
                )
            }
            Err(error) => (Value::Null, invalid(error)),
        };
        let mut answer = outcome.to_json();
        answer["id"] = id;
        answer
    }

    async fn call(&self, request: BatchRequest) -> Result<Outcome> {
        let has_password = !matches!(request.op, Op::Status | Op::Delete);
        ensure!(
            self.job.is_none() || !has_password,
            "--resume takes only `delete` and `status`, since a try that is made again may cost a second guess"
        );
        let credentials = match (request.credentials.map(Zeroizing::new), &self.sign_in) {
            (Some(word), _) => word
                .parse()
                .map_err(|it| BadAccount::Credentials(it).to_string()),
            (None, Some(sign_in)) => sign_in(&AccountId::new(&request.account)?, has_password),
            (None, None) => bail!("each request needs its `credentials`, from the account service"),
        };
        let credentials = match credentials {
            Ok(credentials) => credentials,
            Err(reason) => return Ok(Outcome::Denied { reason }),
        };
        if let Some(seat) = request.only_box {
            ensure!(
                usize::from(seat) < self.boxes,
                "the box must be below {}",
                self.boxes
            );
        }
        let usual = Options::default();
        let options = Options {
            site: request.site.or(Some(0)),
            only_box: request.only_box,
            deadline: request
                .deadline_ms
                .map_or(usual.deadline, Duration::from_millis),
            ..usual
        };
        let mut account = self
            .client
            .account(&request.account, credentials, options)?;
        // Each line stands for another phone, which is never used again.
        account.on_receipt(|_| ());
        let typed = |field: Option<String>, name: &str| {
            let typed = Zeroizing::new(field.with_context(|| format!("this op needs a `{name}`"))?);
            anyhow::Ok(Password::new(&typed))
        };
        let password = || typed(request.password, "password");
        let new = || typed(request.new_password, "new_password");
        let key = || {
            request
                .key
                .as_ref()
                .context("this op needs a `key` of 64 hex digits")
        };
        Ok(match request.op {
            Op::Enroll => account.enroll(password()?, key()?).await,
            Op::Recover => account.recover(password()?).await,
            Op::Status => account.status().await,
            Op::ChangePassword => account.change_password(password()?, new()?).await,
            Op::ReplaceKey => account.replace_key(password()?, key()?).await,
            Op::Erase => account.erase(password()?).await,
            Op::ResetPassword => account.reset_password(key()?, new()?).await,
            Op::Repair => account.repair(key()?, new()?).await,
            Op::Delete => account.delete().await,
        })
    }
}

fn calls_at_once() -> usize {
    let by_files = machine::most_open_files() / (FILES_PER_CALL + 1);
    by_files
        .min(CALLS_PER_CORE * machine::cores())
        .clamp(1, MOST_CALLS)
}

fn parse(line: &[u8]) -> Result<Value> {
    ensure!(
        line.len() <= LONGEST_LINE,
        "the line is longer than {} KiB; send one request a line",
        LONGEST_LINE >> 10
    );
    let json: Value = serde_json::from_str(text::decode(line)?)?;
    // Such a number has been rounded, so its answer could be taken for another line's.
    let id = &json["id"];
    ensure!(
        !id.is_f64() || id.as_f64().is_some_and(|id| id.abs() < i64::MAX as f64),
        "the `id` does not fit in 64 bits; give it as a string"
    );
    Ok(json)
}

/// Of an overlong line only enough is kept to show that it is.
fn next_line(input: &mut impl BufRead) -> io::Result<Option<Zeroizing<Vec<u8>>>> {
    let mut line = Zeroizing::new(Vec::with_capacity(256));
    let length = (input.take(LONGEST_LINE as u64 + 1)).read_until(b'\n', &mut line)?;
    if line.pop_if(|last| *last == b'\n').is_none() && length > LONGEST_LINE {
        input.skip_until(b'\n')?;
    }
    Ok((length > 0).then_some(line))
}
