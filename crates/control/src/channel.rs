//! Noise's NNpsk0 under a host's key. Then a message is its records, and an empty one. A record is a length in 2
//! bytes, big-endian, and that much ciphertext.

use std::io::{self, Read, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;
use snow::{Builder, TransportState};

use crate::{HostKey, MAX_IMAGE};

const PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const TAG: usize = 16;
/// Each side's part of the handshake, which is all that a stranger can make a host hold.
const HELLO: usize = 32 + TAG;
const MAX_RECORD: usize = u16::MAX as usize;
const MAX_MESSAGE: usize = MAX_IMAGE + 16;

pub struct Channel<S> {
    stream: S,
    noise: TransportState,
}

fn bad(error: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.to_string())
}

impl<S: Read + Write> Channel<S> {
    pub fn to_host(stream: S, key: &HostKey) -> io::Result<Self> {
        Self::open(stream, key, Builder::build_initiator)
    }

    pub fn to_operator(stream: S, key: &HostKey) -> io::Result<Self> {
        Self::open(stream, key, Builder::build_responder)
    }

    fn open<'a>(
        mut stream: S,
        key: &'a HostKey,
        side: fn(Builder<'a>) -> Result<snow::HandshakeState, snow::Error>,
    ) -> io::Result<Self> {
        let builder = Builder::new(PATTERN.parse().map_err(bad)?).psk(0, key.expose());
        let mut noise = builder.and_then(side).map_err(bad)?;
        let mut hello = [0; HELLO];
        while !noise.is_handshake_finished() {
            if noise.is_my_turn() {
                noise.write_message(&[], &mut hello).map_err(bad)?;
                stream.write_all(&hello)?;
            } else {
                stream.read_exact(&mut hello)?;
                noise.read_message(&hello, &mut []).map_err(bad)?;
            }
        }
        let noise = noise.into_transport_mode().map_err(bad)?;
        Ok(Self { stream, noise })
    }

    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let message = postcard::to_stdvec(message).map_err(bad)?;
        let mut record = vec![0; 2 + MAX_RECORD];
        for part in message.chunks(MAX_RECORD - TAG).chain([&[][..]]) {
            let length = self
                .noise
                .write_message(part, &mut record[2..])
                .map_err(bad)?;
            record[..2].copy_from_slice(&(length as u16).to_be_bytes());
            self.stream.write_all(&record[..2 + length])?;
        }
        Ok(())
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let (mut message, mut record, mut part) =
            (Vec::new(), vec![0; MAX_RECORD], vec![0; MAX_RECORD]);
        loop {
            let mut length = [0; 2];
            self.stream.read_exact(&mut length)?;
            let record = &mut record[..u16::from_be_bytes(length).into()];
            self.stream.read_exact(record)?;
            match self.noise.read_message(record, &mut part).map_err(bad)? {
                0 => return postcard::from_bytes(&message).map_err(bad),
                more if message.len() + more > MAX_MESSAGE => {
                    return Err(bad("the message is too long"));
                }
                more => message.extend(&part[..more]),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Shutdown;
    use std::os::unix::net::UnixStream;
    use std::thread;

    use super::*;
    use crate::OperatorKey;

    fn key(operator: u8, host: &str) -> HostKey {
        OperatorKey::new([operator; 32]).for_host(host)
    }

    /// What the host `a` of operator 1 makes of whatever is said to it.
    fn heard(say: impl FnOnce(&UnixStream) -> io::Result<()>) -> io::Result<bytes::Bytes> {
        let (ours, theirs) = UnixStream::pair()?;
        let host = thread::spawn(move || Channel::to_operator(theirs, &key(1, "a"))?.receive());
        say(&ours).ok();
        ours.shutdown(Shutdown::Write).ok();
        host.join().unwrap()
    }

    fn said(key: HostKey, length: usize) -> io::Result<bytes::Bytes> {
        let message = bytes::Bytes::from(vec![7; length]);
        heard(|stream| Channel::to_host(stream, &key)?.send(&message))
    }

    #[test]
    fn messages_arrive_whole_up_to_the_limit() {
        for length in [0, MAX_RECORD - TAG - 3, MAX_RECORD, MAX_IMAGE] {
            assert!(said(key(1, "a"), length).unwrap() == vec![7; length]);
        }
        let refusal = said(key(1, "a"), MAX_MESSAGE).unwrap_err();
        assert_eq!(refusal.to_string(), "the message is too long");
    }

    #[test]
    fn another_operator_and_a_request_for_another_host_are_refused() {
        for wrong in [key(2, "a"), key(1, "b")] {
            assert_eq!(
                said(wrong, 1).unwrap_err().kind(),
                io::ErrorKind::InvalidData
            );
        }
    }

    struct Tapped<'a>(&'a UnixStream, &'a mut Vec<u8>);

    impl Read for Tapped<'_> {
        fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
            self.0.read(bytes)
        }
    }

    impl Write for Tapped<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0
                .write(bytes)
                .inspect(|length| self.1.extend(&bytes[..*length]))
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_recorded_request_cannot_be_played_again() {
        let mut tape = Vec::new();
        let first = heard(|stream| {
            Channel::to_host(Tapped(stream, &mut tape), &key(1, "a"))?.send(&"stop")
        });
        assert_eq!(first.unwrap(), "stop");
        let again = heard(|mut stream| stream.write_all(&tape));
        assert_eq!(again.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
