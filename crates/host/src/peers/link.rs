//! One authenticated link. A frame is a 32-bit length and that many bytes; a ping is a length of 0 and the time.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::Bytes;
use hushvault_kernel::MAX_FRAME;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::clock;
use crate::outbox::Queue;
use crate::tuning::{PEER_SILENCE, PING_AFTER, WRITE_BYTES};

/// Writes what is posted until the link fails or is replaced, and reports each write's bytes and time.
pub async fn send(
    mut stream: impl AsyncWrite + Unpin,
    queue: Queue,
    mut wrote: impl FnMut(usize, Duration),
) -> io::Result<Infallible> {
    let Queue(mut queue) = queue;
    let (mut next, mut buffer) = (None, Vec::new());
    let mut ping_due = Instant::now();
    loop {
        if next.is_none() {
            match timeout_at(ping_due, queue.recv()).await {
                Ok(None) => return Err(io::Error::other("a newer link replaced it")),
                Ok(queued) => next = queued,
                Err(_idle) => {}
            }
        }
        if let Some(first) = next.as_ref().filter(|first| first.due > Instant::now()) {
            sleep_until(first.due).await;
        }
        let now = Instant::now();
        // A busy link pings too, so that the peer keeps hearing the time.
        if now >= ping_due {
            buffer.extend([0, clock::unix_s()].map(u32::to_be_bytes).as_flattened());
            ping_due = now + PING_AFTER;
        }
        while let Some(queued) =
            next.take_if(|queued| queued.due <= now && buffer.len() < WRITE_BYTES)
        {
            append(&mut buffer, &queued.frame);
            next = queue.try_recv().ok();
        }
        stream.write_all(&buffer).await?;
        stream.flush().await?;
        wrote(buffer.len(), now.elapsed());
        buffer.clear();
        buffer.shrink_to(2 * WRITE_BYTES);
    }
}

fn append(buffer: &mut Vec<u8>, frame: &[u8]) {
    buffer.extend_from_slice(&(frame.len() as u32).to_be_bytes());
    buffer.extend_from_slice(frame);
}

/// Reads the next frame that is not a ping, and reports the time in each ping before it.
pub async fn receive(
    stream: &mut (impl AsyncRead + Unpin),
    pinged: impl Fn(u32),
) -> io::Result<Bytes> {
    let len = loop {
        match read_u32(stream).await? {
            0 => pinged(read_u32(stream).await?),
            len => break len as usize,
        }
    };
    if len > MAX_FRAME {
        return Err(io::Error::other("the peer sent too large a frame"));
    }
    // Each frame has memory of its own. A slice of a shared buffer, kept in a log, would pin all of it.
    let mut frame = vec![0; len];
    fill(stream, &mut frame).await?;
    Ok(frame.into())
}

async fn read_u32(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<u32> {
    let mut bytes = [0; 4];
    fill(stream, &mut bytes)
        .await
        .map(|()| u32::from_be_bytes(bytes))
}

/// A large frame on a slow path may take any time, so long as bytes keep coming.
async fn fill(stream: &mut (impl AsyncRead + Unpin), mut buffer: &mut [u8]) -> io::Result<()> {
    while !buffer.is_empty() {
        let read = timeout(PEER_SILENCE, stream.read_buf(&mut buffer)).await;
        if read.map_err(|_| io::Error::other("the peer fell silent"))?? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use hushvault_kernel::tuning::LINK_QUEUE_BYTES;

    use super::*;
    use crate::outbox::Outbox;

    fn link(delay: Duration) -> (Outbox, tokio::io::DuplexStream) {
        let (near, far) = tokio::io::duplex(1000);
        let (outbox, queue) = Outbox::new(delay);
        tokio::spawn(send(near, queue, |_, _| {}));
        (outbox, far)
    }

    #[tokio::test(start_paused = true)]
    async fn frames_arrive_whole_in_order_and_after_the_delay() {
        let (outbox, mut far) = link(Duration::from_millis(40));
        let frames = [Bytes::from("a"), vec![7; MAX_FRAME].into(), "b".into()];
        let posted = Instant::now();
        frames
            .iter()
            .for_each(|frame| outbox.post(posted, frame.clone()).unwrap());
        for frame in frames {
            assert!(receive(&mut far, drop).await.unwrap() == frame);
            assert!((39..=41).contains(&posted.elapsed().as_millis()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pings_keep_an_idle_link_up_and_silence_ends_it() {
        let (_outbox, mut far) = link(Duration::ZERO);
        assert!(
            timeout(10 * PEER_SILENCE, receive(&mut far, drop))
                .await
                .is_err()
        );
        let (_near, mut silent) = tokio::io::duplex(1);
        assert!(
            timeout(2 * PEER_SILENCE, receive(&mut silent, drop))
                .await
                .unwrap()
                .is_err()
        );
    }

    #[test]
    fn a_peer_that_does_not_read_loses_frames_past_the_bound() {
        let (outbox, _queue) = Outbox::new(Duration::ZERO);
        let frame = Bytes::from(vec![0; 1 << 20]);
        let taken = (0..100)
            .filter(|_| outbox.post(Instant::now(), frame.clone()).is_ok())
            .count();
        assert_eq!(taken, LINK_QUEUE_BYTES / frame.len() - 1);
    }

    #[tokio::test]
    async fn too_large_a_frame_ends_the_link() {
        let mut bytes = Vec::new();
        append(&mut bytes, &vec![0; MAX_FRAME + 1]);
        assert!(receive(&mut &bytes[..], drop).await.is_err());
    }
}
