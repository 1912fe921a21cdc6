//! One authenticated link. A frame is a 32-bit length and that many bytes; a ping is a length of 0 and the time.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hushvault_kernel::amendment::Tenure;
use hushvault_kernel::governance::PublicKey;
use hushvault_kernel::keys::Keys;
use hushvault_kernel::{MAX_FRAME, Seat, Wire};
use hushvault_protocol::format::Versions;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::tls::Stream;

/// A link ends after this long a silence. TCP would retry a dead path for minutes, and ever more slowly.
pub const PEER_SILENCE: Duration = Duration::from_secs(3);

/// To a box that has shown that it holds this seat and the fleet's secrets.
pub struct Link {
    pub(crate) version: u16,
    /// Those that the peer knows.
    pub(crate) formats: Versions,
    pub(crate) chip: PublicKey,
    pub(crate) tenure: Tenure,
    pub(crate) stream: Stream,
    pub(crate) keys: Arc<Keys>,
}

pub struct Sender(WriteHalf<Stream>, Arc<Keys>);

pub struct Receiver(ReadHalf<Stream>, Arc<Keys>);

impl Link {
    pub fn seat(&self) -> Seat {
        self.tenure.seat
    }

    /// The highest that both ends know.
    pub fn version(&self) -> u16 {
        self.version
    }

    /// Below TLS, for its options.
    pub fn socket(&self) -> &TcpStream {
        self.stream.get_ref().0.get_ref()
    }

    pub fn split(self) -> (Sender, Receiver) {
        let (reader, writer) = tokio::io::split(self.stream);
        (
            Sender(writer, self.keys.clone()),
            Receiver(reader, self.keys),
        )
    }
}

impl Sender {
    /// One write, of a ping if there is a time for one, and of the frames.
    ///
    /// It takes the sender along. A host that gave up a write halfway could otherwise have the next one complete
    /// its frame.
    pub async fn send(mut self, ping: Option<u32>, frames: &[Wire]) -> io::Result<Self> {
        let size: usize = frames.iter().map(|frame| 4 + frame.size()).sum();
        let mut buffer = Vec::with_capacity(8 + size);
        if let Some(unix_s) = ping {
            buffer.extend([0, unix_s].map(u32::to_be_bytes).as_flattened());
        }
        for frame in frames {
            append(&mut buffer, frame.expose(&self.1));
        }
        self.0.write_all(&buffer).await?;
        self.0.flush().await.map(|()| self)
    }
}

impl Receiver {
    /// It takes the receiver along. A host that gave up a read halfway could otherwise have the rest of a frame
    /// read as lengths and pings, and so learn its bytes.
    pub async fn receive(mut self, pinged: impl Fn(u32)) -> io::Result<(Self, Wire)> {
        let bytes = receive(&mut self.0, pinged).await?;
        let frame = Wire::received(&self.1, bytes);
        Ok((self, frame))
    }
}

fn append(buffer: &mut Vec<u8>, frame: &[u8]) {
    // A host can make a message of any size. If its length wrapped, the rest would be read as frames of the kernel's.
    let len = u32::try_from(frame.len()).expect("no frame has 4 GiB");
    buffer.extend_from_slice(&len.to_be_bytes());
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
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pings_keep_an_idle_link_up_and_silence_ends_it() {
        let (mut near, mut far) = tokio::io::duplex(1000);
        let pings = tokio::spawn(async move {
            while near.write_all(&[0, 0, 0, 0, 0, 0, 0, 7]).await.is_ok() {
                tokio::time::sleep(PEER_SILENCE / 3).await;
            }
        });
        let pinged = |unix_s| assert_eq!(unix_s, 7);
        assert!(
            timeout(10 * PEER_SILENCE, receive(&mut far, pinged))
                .await
                .is_err()
        );
        pings.abort();
        let (_near, mut silent) = tokio::io::duplex(1);
        let heard = timeout(2 * PEER_SILENCE, receive(&mut silent, drop)).await;
        assert!(heard.unwrap().is_err());
    }

    #[tokio::test]
    async fn too_large_a_frame_ends_the_link() {
        let mut bytes = Vec::new();
        append(&mut bytes, &vec![0; MAX_FRAME + 1]);
        assert!(receive(&mut &bytes[..], drop).await.is_err());
    }
}
