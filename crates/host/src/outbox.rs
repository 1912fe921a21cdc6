//! The queue of frames between the vault and one link to a peer.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};

use crate::clock;
use crate::kernel::Wire;
use crate::policy::tuning::{LINK_QUEUE_BYTES, MAX_FRAME};
use crate::tuning::{PING_AFTER, WRITE_BYTES};

/// The vault's end of a link's queue. Dropping it ends the link.
pub struct Outbox {
    queue: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
}

/// The link's end.
pub struct Queue {
    queue: mpsc::UnboundedReceiver<Queued>,
    next: Option<Queued>,
    ping_due: Instant,
}

struct Queued {
    frame: Wire,
    _room: OwnedSemaphorePermit,
}

#[derive(Debug)]
pub struct NoRoom;

impl Outbox {
    pub fn new() -> (Self, Queue) {
        let (queue, receiver) = mpsc::unbounded_channel();
        (
            Self {
                queue,
                room: Arc::new(Semaphore::new(LINK_QUEUE_BYTES)),
            },
            Queue {
                queue: receiver,
                next: None,
                ping_due: Instant::now(),
            },
        )
    }

    /// Never waits: a slow peer loses frames, and slows nobody else.
    pub fn post(&self, frame: Wire) -> Result<(), NoRoom> {
        if frame.size() > MAX_FRAME {
            return Err(NoRoom);
        }
        let size = frame.size() + size_of::<Queued>();
        let room = self
            .room
            .clone()
            .try_acquire_many_owned(size as u32)
            .map_err(|_| NoRoom)?;
        self.queue.send(Queued { frame, _room: room }).ok();
        Ok(())
    }

    pub fn is_closed(&self) -> bool {
        self.queue.is_closed()
    }
}

impl Queue {
    /// Waits for the next write: the time if a ping is due, and frames. `None` once a newer link has replaced this.
    pub async fn next_write(&mut self, frames: &mut Vec<Wire>) -> Option<Option<u32>> {
        if self.next.is_none()
            && let Ok(queued) = timeout_at(self.ping_due, self.queue.recv()).await
        {
            self.next = Some(queued?);
        }
        let (now, mut bytes) = (Instant::now(), 0);
        while let Some(queued) = self.next.take_if(|_| bytes < WRITE_BYTES) {
            bytes += queued.frame.size();
            frames.push(queued.frame);
            self.next = self.queue.try_recv().ok();
        }
        // A busy link pings too, so that the peer keeps hearing the time. It does so early, to spare a write.
        Some((now + PING_AFTER / 2 >= self.ping_due).then(|| {
            self.ping_due = now + PING_AFTER;
            clock::unix_s()
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn frames_leave_in_order() {
        let (outbox, mut queue) = Outbox::new();
        let frames = [1, MAX_FRAME - 5, 2].map(|size| Wire::of_host(&vec![7_u8; size]));
        assert_eq!(frames[1].size(), MAX_FRAME);
        let mut left = Vec::new();
        frames
            .iter()
            .for_each(|frame| outbox.post(frame.clone()).unwrap());
        while left.len() < frames.len() {
            queue.next_write(&mut left).await.unwrap();
        }
        assert!(
            left.iter()
                .map(Wire::for_host)
                .eq(frames.iter().map(Wire::for_host))
        );
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_link_pings_until_it_is_replaced() {
        let (outbox, mut queue) = Outbox::new();
        let began = Instant::now();
        for pings in 0..10 {
            assert!(queue.next_write(&mut Vec::new()).await.unwrap().is_some());
            assert_eq!(began.elapsed(), pings * PING_AFTER);
        }
        drop(outbox);
        assert!(queue.next_write(&mut Vec::new()).await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_carries_reports_makes_no_write_for_a_ping() {
        let (outbox, mut queue) = Outbox::new();
        queue.next_write(&mut Vec::new()).await.unwrap();
        tokio::spawn(async move {
            for _ in 0..10 {
                tokio::time::sleep(PING_AFTER * 3 / 5).await;
                outbox.post(Wire::of_host(&0)).unwrap();
            }
        });
        let mut frames = Vec::new();
        while let Some(ping) = queue.next_write(&mut frames).await {
            assert!(ping.is_some() && frames.pop().is_some());
        }
    }

    #[test]
    fn a_peer_that_does_not_read_loses_frames_past_the_bound() {
        let (outbox, _queue) = Outbox::new();
        let frame = Wire::of_host(&vec![0_u8; (1 << 20) - 4]);
        let taken = (0..100)
            .filter(|_| outbox.post(frame.clone()).is_ok())
            .count();
        assert_eq!(taken, LINK_QUEUE_BYTES / frame.size() - 1);
    }
}
