//! Reading an HTTP body from someone who may be hostile, as gateways and phones do.

use std::error::Error;
use std::io;

use http_body::Body;
use http_body_util::{BodyExt, Limited};

/// Copies each piece and lets it go. A piece is a slice of a read buffer, so a body that came a byte at a time
/// would otherwise pin thousands of those.
pub async fn read<B>(body: B, longest: usize) -> io::Result<Vec<u8>>
where
    B: Body<Data: AsRef<[u8]>, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin,
{
    let (mut body, mut bytes) = (Limited::new(body, longest), Vec::new());
    while let Some(frame) = body.frame().await {
        if let Some(piece) = frame.map_err(io::Error::other)?.data_ref() {
            bytes.extend_from_slice(piece.as_ref());
        }
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use futures_util::{FutureExt, stream};
    use http_body::Frame;
    use http_body_util::StreamBody;

    use super::*;

    fn trickle(length: usize, longest: usize) -> io::Result<Vec<u8>> {
        let buffer: Arc<[u8]> = [7].into();
        let pieces = (0..length).map(|_| {
            assert_eq!(Arc::strong_count(&buffer), 1, "an earlier piece is held");
            io::Result::Ok(Frame::data(Bytes::from_owner(buffer.clone())))
        });
        let body = StreamBody::new(stream::iter(pieces));
        read(body, longest).now_or_never().unwrap()
    }

    #[test]
    fn a_body_that_comes_a_byte_at_a_time_holds_no_read_buffer() {
        assert_eq!(trickle(100, 100).unwrap(), [7; 100]);
        assert!(trickle(101, 100).is_err());
    }
}
