//! The thread that moves calls: datagrams in, frames to boxes, frames from boxes, replies out.
//!
//! Waking a thread costs more than forwarding a call. So one thread does everything, in [`Rounds`],
//! and its assistants sleep until a round brings more than it should take alone.
//! On one core it has none.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use crate::Config;
use crate::datagrams::Reader;
use crate::hub::{Hub, Way};
use crate::links::Link;
use crate::policy::{Delivery, Seat};
use crate::rounds::Rounds;

/// How old our look at the links may be when boxes are judged, and how long that may be put off for a newer one.
const FRESH: Duration = Duration::from_millis(10);
const PUT_OFF: Duration = Duration::from_millis(500);
/// The most replies that the pump sends itself in one round, and that it gives to an assistant at a time.
const SHARE: usize = 192;
/// The most turns that it takes itself in one round, shared among the workers' sockets. Each gets at least one.
const TURNS: usize = 2;

/// Links have their seats as tokens, and the datagram sockets come after this one.
pub const WAKER: Token = Token(256);
const FIRST_SOCKET: usize = WAKER.0 + 1;

enum Job {
    /// Read your sockets until they are empty.
    Drain,
    Deliver(Vec<Delivery<Way>>),
}

pub struct Pump {
    hub: Arc<Hub>,
    poll: Poll,
    links: Vec<Option<Link>>,
    dialled: mpsc::Receiver<(Seat, Link)>,
    /// By worker: more may be waiting in its sockets.
    unread: Vec<bool>,
    /// One for each worker, if there are several.
    assistants: Vec<mpsc::SyncSender<Job>>,
    next_assistant: usize,
    reader: Reader,
    scratch: Vec<u8>,
    site: u8,
    site_delay: Duration,
}

impl Pump {
    /// Gives the way to hand it links.
    pub fn start(
        config: &Config,
        hub: Arc<Hub>,
        poll: Poll,
    ) -> io::Result<mpsc::Sender<(Seat, Link)>> {
        let (mut assistants, workers) = (Vec::new(), hub.ports.workers());
        for (index, socket) in hub.ports.sockets().enumerate() {
            let token = Token(FIRST_SOCKET + index);
            poll.registry().register(
                &mut SourceFd(&socket.as_raw_fd()),
                token,
                Interest::READABLE,
            )?;
        }
        if workers > 1 {
            for index in 0..workers {
                let ((jobs, inbox), hub) = (mpsc::sync_channel(16), hub.clone());
                thread::Builder::new()
                    .name("assistant".into())
                    .spawn(move || assist(&hub, index, &inbox))?;
                assistants.push(jobs);
            }
        }
        let (dialler, dialled) = mpsc::channel();
        let pump = Self {
            hub,
            poll,
            links: Vec::new(),
            dialled,
            unread: vec![false; workers],
            assistants,
            next_assistant: 0,
            reader: Reader::new(),
            scratch: vec![0; 1 << 16],
            site: config.site,
            site_delay: Duration::from_millis(config.site_delay_ms),
        };
        thread::Builder::new()
            .name("pump".into())
            .spawn(move || pump.run())?;
        Ok(dialler)
    }

    fn run(mut self) {
        let (mut events, mut due) = (Events::with_capacity(1024), Instant::now());
        let mut rounds = Rounds::of_the_pump();
        loop {
            match self.poll.poll(&mut events, Some(due - Instant::now())) {
                // Nothing was heard, so this is no time to judge anyone silent.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result.expect("the poll and its buffer are valid"),
            }
            let began = Instant::now();
            self.hub.begin_round();
            let broken = self.read(&events, began);
            due = self.decide_and_write(broken, began);
            if self.unread.contains(&true) {
                due = began;
            } else {
                rounds.end(began);
            }
        }
    }

    /// Gives the links that have broken.
    fn read(&mut self, events: &Events, now: Instant) -> Vec<(Seat, io::Error)> {
        let mut closed = Vec::new();
        for event in events {
            if let Some(index) = event.token().0.checked_sub(FIRST_SOCKET) {
                self.unread[self.hub.ports.note_readable(index)] = true;
            } else if let Some(Some(link)) = self.links.get_mut(event.token().0) {
                link.readable |= event.is_readable() || event.is_error();
                closed.extend(event.is_read_closed().then_some(event.token().0));
            }
        }
        self.read_datagrams();
        let mut broken = Vec::new();
        for (seat, link) in each(&mut self.links).filter(|(_, link)| link.readable) {
            let result = link.read(&mut self.scratch, closed.contains(&seat.into()), now);
            broken.extend(result.err().map(|error| (seat, error)));
            if link.site.is_some_and(|site| site != self.site) {
                link.delay = self.site_delay;
            }
        }
        broken
    }

    fn read_datagrams(&mut self) {
        let turns = TURNS.div_ceil(self.unread.len().max(1));
        for (index, unread) in self.unread.iter_mut().enumerate() {
            *unread = *unread && (0..turns).all(|_| self.reader.read(&self.hub, index));
            if *unread && let Some(assistant) = self.assistants.get(index) {
                *unread = assistant.try_send(Job::Drain).is_err();
            }
        }
    }

    /// Gives the time by which the next round is due.
    fn decide_and_write(&mut self, mut broken: Vec<(Seat, io::Error)>, began: Instant) -> Instant {
        let mut fresh = Vec::new();
        for (seat, mut link) in self.dialled.try_iter() {
            let interest = Interest::READABLE | Interest::WRITABLE;
            if self
                .poll
                .registry()
                .register(&mut link.stream, Token(seat.into()), interest)
                .is_ok()
            {
                let room = self.links.len().max(usize::from(seat) + 1);
                self.links.resize_with(room, || None);
                self.links[usize::from(seat)] = Some(link);
                fresh.push(seat);
            }
        }

        let (mut policy, now) = self.hub.policy();
        fresh.into_iter().for_each(|seat| policy.link_up(seat, now));
        for (seat, link) in each(&mut self.links) {
            while let Some(frame) = link.next_frame(now) {
                policy.hear(seat, frame, now);
            }
        }
        // If this thread has lost its core since it looked at the links, it must look again first.
        let is_current = now - began < FRESH || now > policy.next_tick() + PUT_OFF;
        if policy.next_tick() <= now && is_current {
            broken.extend(
                policy
                    .tick(now)
                    .into_iter()
                    .map(|seat| (seat, io::ErrorKind::TimedOut.into())),
            );
        }
        broken
            .iter()
            .for_each(|(seat, _)| policy.link_down(*seat, now));
        for (seat, link) in each(&mut self.links) {
            policy
                .unsent(seat)
                .into_iter()
                .for_each(|frames| link.queue(frames, now));
        }
        let (deliveries, tick) = (policy.take_deliveries(), policy.next_tick());
        drop(policy);

        for (seat, error) in broken {
            if self.links[usize::from(seat)]
                .take()
                .is_some_and(|link| link.site.is_some())
            {
                tracing::warn!(seat, %error, "lost the link to a box");
            }
        }
        for (_, link) in each(&mut self.links) {
            // The next read reports what went wrong.
            link.readable |= link.write(now).is_err();
        }
        self.deliver(deliveries);
        each(&mut self.links)
            .filter_map(|(_, link)| link.next_due(now))
            .fold(tick, Instant::min)
    }

    fn deliver(&mut self, mut deliveries: Vec<Delivery<Way>>) {
        while deliveries.len() > SHARE && !self.assistants.is_empty() {
            let share = Job::Deliver(deliveries.split_off(deliveries.len() - SHARE));
            self.next_assistant = (self.next_assistant + 1) % self.assistants.len();
            if let Err(mpsc::TrySendError::Full(Job::Deliver(share))) =
                self.assistants[self.next_assistant].try_send(share)
            {
                self.hub.deliver(share);
            }
        }
        self.hub.deliver(deliveries);
    }
}

fn each(links: &mut [Option<Link>]) -> impl Iterator<Item = (Seat, &mut Link)> {
    links
        .iter_mut()
        .enumerate()
        .filter_map(|(seat, link)| Some((seat as Seat, link.as_mut()?)))
}

/// Replies go before reading, so that a flood cannot hold up the answers of those who got through.
fn assist(hub: &Hub, worker: usize, inbox: &mpsc::Receiver<Job>) {
    let (mut reader, mut draining) = (Reader::new(), false);
    loop {
        match if draining {
            inbox.try_recv().ok()
        } else {
            inbox.recv().ok()
        } {
            Some(Job::Deliver(deliveries)) => hub.deliver(deliveries),
            Some(Job::Drain) => draining = true,
            None if draining => {
                draining = reader.read(hub, worker);
                hub.wake_pump();
            }
            None => return,
        }
    }
}
