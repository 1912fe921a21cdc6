//! What every step of a run needs: the fleet to call, the people who call it, and the history.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use hushvault_client::{
    Client, Connecting, Connection, ConnectionError, Connector, Options, Route, Stream, Tcp,
};
use hushvault_protocol::exchange::Binding;
use indicatif::{ProgressBar, ProgressStyle};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use super::part::Part;
use super::people::{People, Person, Typed};
use super::recorder::{Answer, Recorder, now_us};
use super::workload::Workload;
use crate::folder::{AccountService, Layout};

/// How long anyone waits for an answer: the client library's default.
pub const DEADLINE: Duration = Duration::from_secs(10);

pub struct Driver {
    pub workload: Workload,
    pub part: Part,
    pub people: People,
    /// The workload's accounts were on the disks before the fleet first opened.
    pub filled: bool,
    pub layout: Layout,
    pub client: Client,
    pub tokens: AccountService,
    pub history: Recorder,
    /// How many sockets the generator may hold.
    pub sockets: usize,
}

impl Driver {
    pub fn sites(&self) -> usize {
        self.client.fleet().sites.len()
    }

    /// The boxes nearest to the clients of these sites.
    pub fn boxes_in(&self, sites: Range<usize>) -> Range<usize> {
        let first_of = |site| self.layout.boxes.partition_point(|place| place.site < site);
        first_of(sites.start)..first_of(sites.end)
    }

    /// Connects to a box from within its site.
    pub async fn connect(&self, number: usize) -> Result<Connection, ConnectionError> {
        self.client.connect(self.layout.boxes[number].site, number).await
    }

    pub fn binding(&self, person: &Person) -> Binding {
        Binding { fleet: self.client.fleet().fleet, account: person.account.clone() }
    }

    /// One try as a phone makes it: a fresh token, a new connection, and the client library's retries.
    pub async fn try_password(&self, person: &Person, typed: Typed, site: usize) -> Answer {
        let (who, start_us) = (self.tokens.sign_in(&person.account), now_us());
        let answer = self.client.recover(&who, person.password(typed), &from(site)).await.into();
        self.history.recover(person, typed, start_us, &answer);
        answer
    }

    pub async fn enroll(&self, person: &Person, site: usize) -> Answer {
        let (who, start_us) = (self.tokens.sign_in(&person.account), now_us());
        let outcome =
            self.client.enroll(&who, person.password(Typed::Right), &person.key(), &from(site)).await;
        let answer = Answer::from(outcome);
        self.history.enroll(person, start_us, answer.got);
        answer
    }
}

fn from(site: usize) -> Options {
    Options { site, deadline: DEADLINE, ..Options::default() }
}

/// TCP that closes with a reset. One machine plays millions of phones, and their closed connections would
/// otherwise hold all its ports for a minute each.
pub struct Resetting;

impl Connector for Resetting {
    fn connect<'a>(&'a self, route: Route<'a>) -> Connecting<'a> {
        Box::pin(async move {
            let stream = Tcp::dial(route.address).await?;
            stream.set_zero_linger()?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }
}

pub fn runtime(name: &str, threads: usize, niceness: i32) -> Result<Runtime> {
    // On Linux this reaches the calling thread alone. If it fails, the thread competes as an equal.
    let give_way = move || _ = rustix::process::nice(niceness);
    let mut builder = Builder::new_multi_thread();
    Ok(builder.worker_threads(threads).thread_name(name).on_thread_start(give_way).enable_all().build()?)
}

/// It draws on a terminal only.
pub fn progress_bar(step: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:10} {bar:30} {human_pos}/{human_len} {msg}");
    let bar = ProgressBar::new(length).with_style(style.expect("the template is a valid constant"));
    bar.with_prefix(step).with_finish(indicatif::ProgressFinish::AndLeave)
}

/// Numbers for workers to take one at a time, with a progress bar.
pub struct Queue {
    next: AtomicU64,
    end: u64,
    bar: ProgressBar,
}

impl Queue {
    /// Runs the workers, each with its own number, until all have ended or one has failed.
    pub async fn work<F>(
        step: &'static str,
        numbers: Range<u64>,
        workers: usize,
        worker: impl Fn(usize, Arc<Queue>) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let bar = progress_bar(step, numbers.end - numbers.start);
        let queue = Arc::new(Self { next: numbers.start.into(), end: numbers.end, bar });
        let mut running: JoinSet<_> =
            (0..workers.max(1)).map(|number| worker(number, queue.clone())).collect();
        while let Some(ended) = running.join_next().await {
            ended??;
        }
        Ok(())
    }

    pub fn take(&self) -> Option<u64> {
        let number = Some(self.next.fetch_add(1, Ordering::Relaxed)).filter(|number| *number < self.end);
        number.inspect(|_| self.bar.inc(1))
    }
}
