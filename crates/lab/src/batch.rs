//! Many people at once: one JSON request a line in, one JSON answer a line out.

use std::io::{self, BufRead, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hushvault_client::{BackupKey, Client, Options, Outcome, Password};
use hushvault_protocol::{AccountId, text};
use serde::Deserialize;
use serde_json::Value;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use zeroize::Zeroizing;

use crate::folder::{AccountService, Folder};
use crate::machine;

/// A waiting call is small. The client library bounds how many of them hold Argon2id's memory.
const MOST_CALLS: u64 = 4096;
/// More than the boxes beside it can serve in good time would only spend their deadlines in queues.
const CALLS_PER_CORE: u64 = 256;
/// A call that fails over has this many sockets open.
const FILES_PER_CALL: u64 = 6;
const LONGEST_LINE: usize = 64 << 10;

#[derive(Deserialize)]
struct BatchRequest {
    op: Op,
    account: String,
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

/// An answer keeps its call's turn until it is printed, so a slow reader slows the intake.
type Answer = (Value, OwnedSemaphorePermit);

pub struct Batch {
    client: Client,
    accounts: AccountService,
    /// Why the account service gives out no pepper. Whatever needs one is denied, and nothing is sent.
    refusal: Option<String>,
    boxes: usize,
}

impl Batch {
    pub fn new(folder: &Folder) -> Result<Self> {
        let boxes = folder.layout()?.boxes.len();
        Ok(Self {
            client: folder.client()?,
            accounts: folder.careless_account_service()?,
            refusal: folder.pepper_secret().err().map(|error| error.to_string()),
            boxes,
        })
    }

    /// Blocks until the input has ended and every line has its answer. The calls run on `runtime`.
    pub fn run(
        self,
        runtime: Handle,
        input: impl Read + Send + 'static,
        output: impl Write,
    ) -> Result<()> {
        let (answer, answers) = mpsc::unbounded_channel();
        let intake = std::thread::spawn(move || Arc::new(self).take_in(&runtime, input, &answer));
        print(answers, output).context("cannot print the answers")?;
        intake
            .join()
            .expect("the intake does not panic")
            .context("cannot read the requests")
    }

    fn take_in(
        self: Arc<Self>,
        runtime: &Handle,
        input: impl Read,
        answers: &mpsc::UnboundedSender<Answer>,
    ) -> Result<()> {
        let turns = Arc::new(Semaphore::new(calls_at_once()));
        let mut input = io::BufReader::new(input);
        while let Some(line) = next_line(&mut input)? {
            if line.len() <= LONGEST_LINE
                && text::decode(&line).is_ok_and(|it| it.trim_ascii().is_empty())
            {
                continue;
            }
            let turn = runtime.block_on(turns.clone().acquire_owned())?;
            let (batch, answers) = (self.clone(), answers.clone());
            runtime.spawn(async move { answers.send((batch.answer(&line).await, turn)) });
        }
        Ok(())
    }

    /// The answer carries the line's `id`, or null if it has none that can be read.
    pub async fn answer(&self, line: &[u8]) -> Value {
        let json = parse(line);
        let id = json.as_ref().map_or(Value::Null, |json| json["id"].clone());
        let outcome = async { self.call(serde_json::from_value(json?)?).await }.await;
        let mut answer = outcome
            .unwrap_or_else(|error| Outcome::Invalid {
                reason: error.to_string(),
            })
            .to_json();
        answer["id"] = id;
        answer
    }

    async fn call(&self, request: BatchRequest) -> Result<Outcome> {
        if let Some(reason) = self.refusal.clone()
            && !matches!(request.op, Op::Status | Op::Delete)
        {
            return Ok(Outcome::Denied { reason });
        }
        let credentials = self
            .accounts
            .credentials(&AccountId::new(&request.account)?);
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
        .min(CALLS_PER_CORE * machine::cores() as u64)
        .clamp(1, MOST_CALLS) as usize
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

fn print(mut answers: mpsc::UnboundedReceiver<Answer>, mut output: impl Write) -> io::Result<()> {
    while let Some((answer, _turn)) = answers.blocking_recv() {
        output.write_all(format!("{answer}\n").as_bytes())?;
        output.flush()?;
    }
    Ok(())
}
