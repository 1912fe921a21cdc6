//! A worker serves calls in rounds. It takes what is ready, and never waits for more. It takes each call as far as
//! it goes without waiting, and then crosses to the vault's thread once. Between two rounds, the links are read and written.

use std::collections::HashMap;
use std::iter::zip;
use std::sync::Arc;
use std::time::Instant;

use futures_util::FutureExt;
use hushvault_protocol::wire::Hint;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::yield_now;

use super::Calls;
use super::admission::Waiting;
use super::link::Delivery;
use crate::handle::{Outcomes, VaultHandle};
use crate::kernel::Outcome;
use crate::kernel::calls::{Call, Ending, Extent, Reading, Requesting, Step};
use crate::policy::admission::Rank;
use crate::tuning::OUTCOMES_IN_A_ROUND;

type Steps = Vec<(Delivery, Step)>;

/// A call that wants to read.
type Reader = (Delivery, Box<Reading>);

struct Worker {
    calls: Arc<Calls>,
    vault: VaultHandle,
    /// The calls that wait for the vault, and since when, by their requests' numbers.
    requesting: HashMap<u64, (Delivery, Requesting, Instant)>,
    last_number: u64,
    outcomes: Outcomes,
    disk: Disk,
}

pub async fn work(calls: Arc<Calls>, workers: usize) {
    let vault = calls.vault.wait().await.clone();
    let ((outcomes, mut decided), (resume, mut resumed)) =
        (unbounded_channel(), unbounded_channel());
    let mut worker = Worker {
        calls: calls.clone(),
        vault,
        requesting: HashMap::new(),
        last_number: 0,
        outcomes,
        disk: Disk {
            calls: calls.clone(),
            resume,
        },
    };
    let (mut outcomes, mut steps) = (Vec::new(), Vec::new());
    loop {
        let mut batch = None;
        tokio::select! {
            biased;
            1.. = decided.recv_many(&mut outcomes, OUTCOMES_IN_A_ROUND) => {}
            Some(read) = resumed.recv() => steps.extend(read),
            new = calls.admission.next_batch(workers) => batch = Some(new),
        }
        steps.extend(std::iter::from_fn(|| resumed.try_recv().ok()).flatten());
        // The calls that have begun come first, so that all the waiting is done in the queue, by rank.
        if batch.is_none() && outcomes.len() < OUTCOMES_IN_A_ROUND {
            batch = calls.admission.next_batch(workers).now_or_never();
        }
        let (began, taken) = (Instant::now(), batch.as_ref().map(Vec::len));
        worker.take_back(outcomes.drain(..), &mut steps);
        if let Some(batch) = batch {
            steps.extend(worker.begin(batch));
        }
        worker.advance(&mut steps).await;
        if let Some(taken) = taken {
            calls.admission.note_round(taken, began.elapsed());
        }
        yield_now().await;
    }
}

impl Worker {
    fn begin(&self, batch: Vec<(Rank, Waiting)>) -> impl Iterator<Item = (Delivery, Step)> {
        let calls = &self.calls;
        let room = batch.len();
        let (mut sealed, mut bytes) = (Vec::with_capacity(room), Vec::with_capacity(room));
        let mut admitted = Vec::with_capacity(room);
        for (
            rank,
            Waiting {
                mut delivery,
                opened,
            },
        ) in batch
        {
            if let Some(call) = opened {
                admitted.push((rank, delivery, *call));
            } else {
                bytes.push(delivery.take_bytes());
                sealed.push((rank, delivery));
            }
        }
        let bytes = Vec::from_iter(bytes.iter().map(Vec::as_slice));
        let opened = self.unseal_all(&bytes);
        (calls.admission.uses).prefetch_callers(opened.iter().flatten().map(|it| it.caller));
        admitted.extend(zip(sealed, opened).filter_map(|(it, call)| calls.admit(it, call)));
        let count = |(rank, delivery, call): (Rank, _, _)| {
            calls.metrics.admitted.of(rank.into()).inc();
            (delivery, call)
        };
        let (deliveries, admitted): (Vec<_>, _) = admitted.into_iter().map(count).unzip();
        zip(deliveries, Call::start_all(admitted))
    }

    /// A denial is final, and so is the end of a ticket. A box that is unsure of the time leaves both to another.
    fn unseal_all(&self, calls: &[&[u8]]) -> Vec<Result<Call, Ending>> {
        let give_up = || Err(Hint::GaveUp.into());
        let Some(time) = self.vault.admission.clock.now() else {
            return calls.iter().map(|_| give_up()).collect();
        };
        let mut opened = self.vault.member.unseal_all(time.now, calls);
        if let Some(then) = time.or_earlier {
            let both = zip(self.vault.member.unseal_all(then, calls), opened);
            opened = both.map(|(earlier, later)| earlier.and(later)).collect();
        }
        let unless_unsure = |call: Result<Call, Ending>| match call {
            Err(ending) if !time.is_sure && ending.name == "denied" => give_up(),
            Ok(call) if time.or_earlier.is_some() && call.caller.expired => give_up(),
            call => call,
        };
        opened.into_iter().map(unless_unsure).collect()
    }

    fn take_back(
        &mut self,
        outcomes: impl ExactSizeIterator<Item = (u64, Outcome)>,
        steps: &mut Steps,
    ) {
        let now = Instant::now();
        let take = |(number, outcome): (u64, Outcome)| {
            let (delivery, requesting, since) = self.requesting.remove(&number)?;
            if outcome.is_right() {
                let seconds = (now - since).as_secs_f64();
                self.calls.metrics.commit_seconds.observe(seconds);
            }
            Some((delivery, (requesting, outcome)))
        };
        let room = outcomes.len();
        let mut taken = (Vec::with_capacity(room), Vec::with_capacity(room));
        taken.extend(outcomes.filter_map(take));
        steps.extend(zip(taken.0, Requesting::answered_all(taken.1)));
    }

    /// It waits only if the vault's thread is behind, and then calls should wait in the queue.
    async fn advance(&mut self, steps: &mut Steps) {
        let (mut requests, now) = (Vec::with_capacity(steps.len()), Instant::now());
        while !steps.is_empty() {
            let mut readers = Vec::with_capacity(steps.len());
            for (delivery, step) in steps.drain(..) {
                match step {
                    Step::End(ending) => delivery.end(ending),
                    Step::Read(reading) => readers.push((reading.wants(), (delivery, reading))),
                    Step::Request(request, requesting) => {
                        self.last_number += 1;
                        requests.push((self.last_number, request));
                        (self.requesting).insert(self.last_number, (delivery, requesting, now));
                    }
                }
            }
            self.disk.read(readers, steps);
        }
        if !requests.is_empty() {
            self.vault.request(requests, self.outcomes.clone()).await;
        }
    }
}

/// Serves a worker's reads. A call that must wait for the disk rejoins a later round.
struct Disk {
    calls: Arc<Calls>,
    resume: UnboundedSender<Steps>,
}

impl Disk {
    fn read(&self, mut readers: Vec<(Extent, Reader)>, steps: &mut Steps) {
        let (mut cold, mut wanted) = (Vec::new(), Vec::new());
        readers.sort_unstable_by(|a, b| a.0.file.cmp(&b.0.file));
        let mut cached = self.calls.pages.cached();
        for (extent, (delivery, reading)) in readers {
            if let Some(bytes) = cached.read(&extent) {
                steps.push((delivery, reading.read(bytes)));
            } else {
                cold.push((delivery, reading));
                wanted.push(extent);
            }
        }
        if !cold.is_empty() {
            let (pages, resume) = (self.calls.pages.clone(), self.resume.clone());
            let go_on =
                |((delivery, reading), bytes): (Reader, Vec<u8>)| (delivery, reading.read(&bytes));
            tokio::spawn(async move {
                match pages.read(wanted).await {
                    Ok(bytes) => drop(resume.send(zip(cold, bytes).map(go_on).collect())),
                    Err(hint) => cold.into_iter().for_each(|it| it.0.end(hint.into())),
                }
            });
        }
    }
}
