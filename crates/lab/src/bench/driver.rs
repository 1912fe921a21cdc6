//! What every step of a run needs: the fleet to call, the people who call it, and the history.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use hushvault_client::{Account, BadFleet, Client, Credentials, FleetFile, Options, Stretched};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use super::part::Part;
use super::people::{People, Person, Typed};
use super::recorder::{Answer, Recorder, now_us};
use super::sockets::Sockets;
use super::workload::{Workload, Write};
use crate::distance::Distance;
use crate::folder::{AccountService, Layout};
use crate::history::{Call, Line};

/// By the round trip that is added to the phone's link, in ms. There is always one for 0.
pub type Clients = BTreeMap<u64, Client>;

pub fn clients<T: Clone>(
    workload: &Workload,
    layout: &Layout,
    transport: T,
    client: impl Fn(Distance<T>) -> Result<Client, BadFleet>,
) -> Result<Clients> {
    let links = workload.phases.iter().map(|phase| phase.link_rtt_ms);
    let client = |link_rtt_ms| {
        let distance = Distance {
            map: layout.map(),
            link: Duration::from_millis(link_rtt_ms),
            inner: transport.clone(),
        };
        Ok((link_rtt_ms, client(distance)?))
    };
    links.chain([0]).map(client).collect()
}

pub struct Phone {
    /// It is large, and a phone is moved several times.
    account: Box<Account>,
    is_lean: bool,
}

impl Phone {
    /// It has no socket, and has learned nothing about the fleet.
    pub fn new(
        client: &Client,
        person: &Person,
        credentials: Credentials,
        options: Options,
        is_lean: bool,
    ) -> Self {
        let account = client.account(person.account.as_str(), credentials, options);
        Self {
            account: Box::new(
                account.expect("the token is this account's, and the options were validated"),
            ),
            is_lean,
        }
    }

    pub fn password(&self, person: &Person, typed: Typed) -> Stretched {
        match self.is_lean {
            true => person.password_with_shortcut(typed),
            false => person.password(typed),
        }
    }
}

impl Deref for Phone {
    type Target = Account;

    fn deref(&self) -> &Account {
        &self.account
    }
}

impl DerefMut for Phone {
    fn deref_mut(&mut self) -> &mut Account {
        &mut self.account
    }
}

#[derive(Clone)]
pub struct Driver {
    pub workload: Workload,
    pub part: Part,
    pub people: People,
    /// The workload's accounts were on the disks before the fleet first opened.
    pub filled: bool,
    pub layout: Layout,
    pub clients: Clients,
    /// During the load, most honest people have lean phones.
    pub lean: bool,
    /// Tries have anchors, as an app's do. They would cost boxes of release 0.3.0 a round trip that its apps did not.
    pub anchors: bool,
    /// No server of the fleet shares the generator's cores.
    pub has_own_cores: bool,
    pub tokens: AccountService,
    /// For `direct` attacks. A generator that makes none may lack the file.
    pub stolen_key: Arc<Result<hushvault_link::handshake::LinkKey>>,
    pub history: Arc<Recorder>,
    pub sockets: Sockets,
    /// How many of them the generator may hold.
    pub most_sockets: usize,
}

impl Driver {
    pub fn fleet(&self) -> Arc<FleetFile> {
        self.clients[&0].fleet()
    }

    pub fn sites(&self) -> usize {
        self.layout.sites()
    }

    /// A new real phone, with fresh credentials.
    pub fn phone(&self, person: &Person, link_rtt_ms: u64, options: Options) -> Phone {
        let credentials = self.tokens.credentials(&person.account);
        Phone::new(
            &self.clients[&link_rtt_ms],
            person,
            credentials,
            options,
            false,
        )
    }

    /// One try, with the client library's retries.
    pub async fn try_password(&self, phone: &mut Phone, person: &Person, typed: Typed) -> Answer {
        if self.anchors {
            // The person has seen the last verdict, so an app would have a new one too.
            phone.anchor_in_memory(rand::random());
        }
        let (password, start_us) = (phone.password(person, typed), now_us());
        let answer = phone.recover(password).await.into();
        self.history.recover(person, typed, start_us, &answer);
        answer
    }

    pub async fn enroll(&self, phone: &mut Phone, person: &Person) -> Answer {
        let (password, start_us) = (phone.password(person, Typed::Right), now_us());
        let answer = Answer::from(phone.enroll(password, &person.key()).await);
        self.history.enroll(person, start_us, answer.clone());
        answer
    }

    pub async fn status(&self, phone: &mut Phone, person: &Person) -> Answer {
        let start_us = now_us();
        let answer = Answer::from(phone.status().await);
        self.history.write(Line::Status(Call {
            password: None,
            ..answer.call(person, Typed::Right, start_us)
        }));
        answer
    }

    /// Who makes this part's `nth` write in a site.
    pub fn writer(&self, site: usize, nth: u64) -> Option<Person> {
        let number = self.people.writer(site, self.part.turn(nth))?;
        Some(self.people.enrolled(number))
    }

    pub async fn write(&self, phone: &mut Phone, person: &Person, write: Write) -> Answer {
        let [old, new] = [Typed::Right, Typed::New].map(|typed| phone.password(person, typed));
        // No app restarts here, but one with no place for receipts may not write.
        phone.on_receipt(|_| ());
        let (key, start_us) = (person.key(), now_us());
        let answer = Answer::from(match write {
            Write::Change => phone.change_password(old, new).await,
            Write::Reset => phone.reset_password(&key, new).await,
            Write::Erase => phone.erase(old).await,
            Write::Delete => phone.delete().await,
        });
        let (call, new_password) = (
            answer.call(person, Typed::Right, start_us),
            Some(Typed::New.label()),
        );
        self.history.write(match write {
            Write::Change => Line::Change(Call {
                new_password,
                ..call
            }),
            Write::Reset => Line::Reset(Call {
                password: None,
                new_password,
                key: Some(hex::encode(key.expose())),
                ..call
            }),
            Write::Erase => Line::Erase(call),
            Write::Delete => Line::Delete(Call {
                password: None,
                ..call
            }),
        });
        answer
    }
}

pub fn runtime(name: &str, threads: usize, niceness: i32) -> Result<Runtime> {
    // On Linux this reaches the calling thread alone. If it fails, the thread competes as an equal.
    let give_way = move || _ = rustix::process::nice(niceness);
    let mut builder = Builder::new_multi_thread();
    Ok(builder
        .worker_threads(threads)
        .thread_name(name)
        .on_thread_start(give_way)
        .enable_all()
        .build()?)
}

/// It draws on a terminal only. A script gets one line, or a step of many minutes would look like a hang.
pub fn progress_bar(step: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:10} {bar:30} {human_pos}/{human_len} {msg}");
    let bar = ProgressBar::new(length).with_style(style.expect("the template is a valid constant"));
    if bar.is_hidden() {
        eprintln!("{step}: {length} to go");
    }
    bar.with_prefix(step)
        .with_finish(indicatif::ProgressFinish::AndLeave)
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
        let queue = Arc::new(Self {
            next: numbers.start.into(),
            end: numbers.end,
            bar,
        });
        let mut running: JoinSet<_> = (0..workers.max(1))
            .map(|number| worker(number, queue.clone()))
            .collect();
        while let Some(ended) = running.join_next().await {
            ended??;
        }
        Ok(())
    }

    pub fn take(&self) -> Option<u64> {
        let number =
            Some(self.next.fetch_add(1, Ordering::Relaxed)).filter(|number| *number < self.end);
        number.inspect(|_| self.bar.inc(1))
    }
}
