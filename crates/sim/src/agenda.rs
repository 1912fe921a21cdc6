//! Virtual time: what is due, and when.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;
use std::time::Duration;

pub type Clock = Rc<Cell<Duration>>;

/// For a vault, whose own clock is `offset` ahead.
pub fn reader(clock: &Clock, offset: &Clock) -> Box<dyn Fn() -> Duration> {
    let (clock, offset) = (clock.clone(), offset.clone());
    Box::new(move || clock.get() + offset.get())
}

pub struct Agenda<T> {
    now: Clock,
    /// Microsecond due, order of scheduling, and place in `items`.
    due: BinaryHeap<Reverse<(u64, u64, usize)>>,
    items: Vec<Option<T>>,
    free: Vec<usize>,
    scheduled: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self {
            now: Clock::default(),
            due: BinaryHeap::new(),
            items: Vec::new(),
            free: Vec::new(),
            scheduled: 0,
        }
    }

    pub fn now(&self) -> Duration {
        self.now.get()
    }

    pub fn clock(&self) -> &Clock {
        &self.now
    }

    pub fn after(&mut self, delay: Duration, item: T) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() - 1
        });
        self.items[place] = Some(item);
        self.scheduled += 1;
        self.due.push(Reverse((
            (self.now() + delay).as_micros() as u64,
            self.scheduled,
            place,
        )));
    }

    /// Moves time on to the next item, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Duration) -> Option<T> {
        let due = self
            .due
            .peek()
            .map(|Reverse((due, ..))| Duration::from_micros(*due));
        let Some(due) = due.filter(|due| *due <= limit) else {
            self.now.set(self.now().max(limit));
            return None;
        };
        let Reverse((.., place)) = self.due.pop()?;
        self.now.set(due);
        self.free.push(place);
        self.items[place].take()
    }
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
