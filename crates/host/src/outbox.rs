//! The queue of frames between the vault and one link to a peer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hushvault_kernel::tuning::{LINK_QUEUE_BYTES, MAX_FRAME};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;

use crate::tuning::TIMER_LATENESS;

/// The vault's end of a link's queue. Dropping it ends the link.
pub struct Outbox {
    queue: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
    delay: Duration,
}

pub struct Queue(pub mpsc::UnboundedReceiver<Queued>);

pub struct Queued {
    pub due: Instant,
    pub frame: Bytes,
    _room: OwnedSemaphorePermit,
}

#[derive(Debug)]
pub struct NoRoom;

impl Outbox {
    pub fn new(delay: Duration) -> (Self, Queue) {
        let (queue, receiver) = mpsc::unbounded_channel();
        let delay = delay.saturating_sub(TIMER_LATENESS);
        (
            Self {
                queue,
                room: Arc::new(Semaphore::new(LINK_QUEUE_BYTES)),
                delay,
            },
            Queue(receiver),
        )
    }

    /// Never waits: a slow peer loses frames, and slows nobody else.
    pub fn post(&self, now: Instant, frame: Bytes) -> Result<(), NoRoom> {
        if frame.is_empty() || frame.len() > MAX_FRAME {
            return Err(NoRoom);
        }
        let size = frame.len() + size_of::<Queued>();
        let room = self
            .room
            .clone()
            .try_acquire_many_owned(size as u32)
            .map_err(|_| NoRoom)?;
        self.queue
            .send(Queued {
                due: now + self.delay,
                frame,
                _room: room,
            })
            .ok();
        Ok(())
    }

    pub fn is_closed(&self) -> bool {
        self.queue.is_closed()
    }
}
