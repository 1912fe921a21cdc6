//! Keeps time for [`Gathering`]. When a slot begins, the links that have rested are read, and then a worker is woken.

use std::io;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::alarm::Alarm;
use crate::lock;
use crate::policy::admission::Gathering;

pub struct Slots {
    epoch: Instant,
    state: Mutex<State>,
    is_awaited: Notify,
}

#[derive(Default)]
struct State {
    gathering: Gathering,
    /// It is there only if something waits for the next slot, so a quiet box sets no alarm.
    next: Option<watch::Sender<()>>,
    links_are_reading: bool,
}

/// A link's share in the next slot. No call of that slot begins until all of these are dropped.
pub struct Turn(watch::Receiver<()>);

impl Turn {
    pub async fn comes(&mut self) {
        self.0.changed().await.ok();
    }
}

impl Slots {
    pub fn new(epoch: Instant) -> Self {
        let (state, is_awaited) = Default::default();
        Self {
            epoch,
            state,
            is_awaited,
        }
    }

    pub fn tell(&self, news: impl FnOnce(&mut Gathering)) {
        news(&mut lock(&self.state).gathering);
    }

    /// Whether so many calls are to wait. If so, a worker will be woken for them.
    pub fn hold(&self, now: Duration, waiting: usize) -> bool {
        let state = &mut *lock(&self.state);
        if state.links_are_reading {
            return !Gathering::is_enough(waiting);
        }
        let holds = state.gathering.holds(now, waiting);
        if holds && waiting > 0 {
            self.await_next(state);
        }
        holds
    }

    pub fn is_last(&self) -> bool {
        lock(&self.state).gathering.is_last(self.epoch.elapsed())
    }

    /// For a link that has just read so many calls, if it is to read no more until the next slot.
    pub fn rest(&self, calls: usize, has_rested: bool) -> Option<Turn> {
        let state = &mut *lock(&self.state);
        let rests = (state.gathering).rests_a_link(self.epoch.elapsed(), calls, has_rested);
        rests.then(|| Turn(self.await_next(state).subscribe()))
    }

    fn await_next<'a>(&self, state: &'a mut State) -> &'a watch::Sender<()> {
        state.next.get_or_insert_with(|| {
            self.is_awaited.notify_one();
            watch::Sender::default()
        })
    }

    /// It ends only if the alarm fails.
    pub async fn keep(&self, alarm: Alarm, has_work: &Notify) -> io::Result<()> {
        loop {
            self.is_awaited.notified().await;
            let now = self.epoch.elapsed();
            alarm.set(lock(&self.state).gathering.next_slot(now) - now)?;
            alarm.rings().await?;
            let links = {
                let mut state = lock(&self.state);
                state.links_are_reading = true;
                state.next.take().unwrap_or_default()
            };
            links.send_replace(());
            links.closed().await;
            let mut state = lock(&self.state);
            state.links_are_reading = false;
            state.gathering.begin_slot();
            has_work.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slots_calls_begin_only_once_every_link_that_rested_has_been_read() {
        // The paused clock never ends the slot. Only the alarm does, which runs on the real one.
        let (slots, has_work, now) = (Slots::new(Instant::now()), Notify::new(), Duration::ZERO);
        slots.tell(|it| it.departures.every = Duration::from_millis(12));
        slots.tell(|it| it.note_batch(now, 1, 0));
        let links = [(); 2].map(|()| slots.rest(1, false).unwrap());
        let served = async {
            for mut turn in links {
                turn.comes().await;
                tokio::task::yield_now().await;
                assert!(slots.hold(now, 1) && has_work.notified().now_or_never().is_none());
            }
            has_work.notified().await;
            assert!(!slots.hold(now, 1));
        };
        tokio::select! {
            ended = slots.keep(Alarm::new().unwrap(), &has_work) => panic!("{ended:?}"),
            () = served => {}
        }
    }
}
