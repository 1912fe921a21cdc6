//! A link's socket, which wakes a thread only while the link listens. One of the runtime's would at every packet.

use std::io::{self, ErrorKind, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};

use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, recv};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::coop::consume_budget;
use tokio::time::sleep;

use crate::tuning::{FULL_SOCKET_PAUSE, READ_BYTES};

/// The socket must not block.
pub struct Reader<'a> {
    tcp: &'a TcpStream,
    listening: Option<AsyncFd<BorrowedFd<'a>>>,
}

impl<'a> Reader<'a> {
    pub fn new(tcp: &'a TcpStream) -> Self {
        let listening = None;
        Self { tcp, listening }
    }

    /// Until the next [`Self::read`].
    pub fn stop_listening(&mut self) {
        self.listening = None;
    }

    /// Appends what has come, which may be nothing. The end of the stream is an error.
    pub fn read_now(&self, into: &mut Vec<u8>) -> io::Result<()> {
        read_now(self.tcp, into)
    }

    /// The same, once something has probably come.
    #[allow(deprecated, reason = "the descriptor outlives the borrow")]
    pub async fn read(&mut self, into: &mut Vec<u8>) -> io::Result<()> {
        consume_budget().await;
        let listening = match self.listening.take() {
            Some(listening) => listening,
            None => AsyncFd::with_interest(self.tcp.as_fd(), Interest::READABLE)?,
        };
        let mut ready = self.listening.insert(listening).readable().await?;
        read_now(self.tcp, into)?;
        if into.len() < into.capacity() {
            ready.clear_ready();
        }
        Ok(())
    }
}

fn read_now(tcp: &TcpStream, into: &mut Vec<u8>) -> io::Result<()> {
    if into.len() == into.capacity() {
        into.reserve(READ_BYTES);
    }
    match recv(tcp, spare_capacity(into), RecvFlags::empty()).map_err(io::Error::from) {
        Ok((_, 0)) => Err(ErrorKind::UnexpectedEof.into()),
        Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
        _ => Ok(()),
    }
}

pub async fn write_all(mut tcp: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match tcp.write(bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(error) if error.kind() == ErrorKind::WouldBlock => sleep(FULL_SOCKET_PAUSE).await,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener};

    use super::*;

    #[tokio::test]
    async fn every_byte_arrives_through_a_full_socket_whether_or_not_the_reader_listens() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let far = listener.accept().unwrap().0;
        near.set_nonblocking(true).unwrap();
        far.set_nonblocking(true).unwrap();
        let sent = Vec::from_iter((0..16u32 << 20).map(|at| (at % 251) as u8));
        let writing = async {
            write_all(&near, &sent).await.unwrap();
            near.shutdown(Shutdown::Write).unwrap();
        };
        let reading = async {
            let (mut reader, mut wire, mut all) = (Reader::new(&far), vec![], vec![]);
            for nth in 0.. {
                let read = if nth % 5 < 3 {
                    reader.read(&mut wire).await
                } else {
                    reader.stop_listening();
                    reader.read_now(&mut wire)
                };
                if read.is_err() {
                    break;
                }
                all.append(&mut wire);
            }
            all
        };
        assert!(tokio::join!(writing, reading).1 == sent);
    }
}
