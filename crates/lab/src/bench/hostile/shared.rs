//! Sockets that carry many of an attacker's calls at once, so that a call that is ignored holds none.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};

use hushvault_edge::packet::{CallId, MAX_DATAGRAM, ReplyExt};
use hushvault_link::handshake::LinkKey;
use hushvault_link::tags::Tags;
use hushvault_link::{self as link, Freshness, Report, ToBox, ToGateway};
use hushvault_protocol::wire::{Hint, Reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UdpSocket;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::task::AbortHandle;

use crate::bench::lock;
use crate::bench::sockets::{Counted, Sockets};

/// Who waits for which reply, or why none will come.
type Waiting = Mutex<Result<HashMap<u64, oneshot::Sender<Reply>>, io::ErrorKind>>;

/// A task that reads one socket and hands out the replies. It ends when this is dropped.
struct Reader {
    waiting: Arc<Waiting>,
    task: AbortHandle,
}

impl Reader {
    fn spawn<F: Future<Output = io::Result<()>> + Send + 'static>(
        read: impl FnOnce(Arc<Waiting>) -> F,
    ) -> Self {
        let waiting = Arc::new(Mutex::new(Ok(HashMap::new())));
        let (reading, ended) = (read(waiting.clone()), waiting.clone());
        let task = tokio::spawn(async move {
            let why = reading
                .await
                .err()
                .map_or(io::ErrorKind::UnexpectedEof, |error| error.kind());
            *lock(&ended) = Err(why);
        });
        Self {
            waiting,
            task: task.abort_handle(),
        }
    }

    async fn reply(
        &self,
        number: u64,
        sending: impl Future<Output = io::Result<()>>,
    ) -> io::Result<Reply> {
        let (sender, reply) = oneshot::channel();
        if let Ok(waiting) = &mut *lock(&self.waiting) {
            // Calls that were given up must not pile up on a socket that stays open.
            if waiting.len() == waiting.capacity() {
                waiting.retain(|_, sender| !sender.is_closed());
            }
            waiting.insert(number, sender);
        } else {
            drop(sender);
        }
        sending.await?;
        reply
            .await
            .map_err(|_| self.error().unwrap_or(io::ErrorKind::Other).into())
    }

    fn error(&self) -> Option<io::ErrorKind> {
        lock(&self.waiting).as_ref().err().copied()
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn deliver(waiting: &Waiting, number: u64, reply: Reply) {
    if let Some(sender) = lock(waiting)
        .as_mut()
        .ok()
        .and_then(|waiting| waiting.remove(&number))
    {
        drop(sender.send(reply));
    }
}

/// A UDP socket that is connected to one gateway.
pub struct Port {
    socket: Arc<Counted<UdpSocket>>,
    reader: Reader,
}

impl Port {
    pub async fn open(sockets: &Sockets, address: &str) -> io::Result<Self> {
        let socket = Arc::new(sockets.udp(address).await?);
        Ok(Self {
            reader: Reader::spawn(|waiting| read_datagrams(socket.clone(), waiting)),
            socket,
        })
    }

    pub async fn call(&self, id: CallId, datagrams: &[Vec<u8>]) -> io::Result<Reply> {
        let sending = async {
            datagrams
                .iter()
                .try_for_each(|datagram| self.send(datagram))
        };
        self.reader.reply(u64::from_be_bytes(id.0), sending).await
    }

    /// A datagram that finds no room is lost.
    pub fn send(&self, datagram: &[u8]) -> io::Result<()> {
        match socket2::SockRef::from(&self.socket.socket).send(datagram) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    pub fn is_open(&self) -> bool {
        self.reader.error().is_none()
    }
}

async fn read_datagrams(counted: Arc<Counted<UdpSocket>>, waiting: Arc<Waiting>) -> io::Result<()> {
    let socket = &counted.socket;
    let mut buffer = vec![0; MAX_DATAGRAM];
    loop {
        if socket
            .ready(Interest::READABLE | Interest::ERROR)
            .await?
            .is_error()
        {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        match socket
            .try_recv(&mut buffer)
            .map(|length| Reply::decode(&buffer[..length]))
        {
            Ok(None | Some((_, Reply::Hint(Hint::Working)))) => {}
            Ok(Some((id, reply))) => deliver(&waiting, u64::from_be_bytes(id.0), reply),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
}

/// A link to one box, such as a gateway has. It calls nothing suspect, and every pass new and unused.
pub struct Link {
    writer: tokio::sync::Mutex<Option<(OwnedWriteHalf, Tags)>>,
    reader: Reader,
    _place: OwnedSemaphorePermit,
}

impl Link {
    pub async fn connect(
        sockets: &Sockets,
        address: &str,
        seat: u8,
        key: &LinkKey,
    ) -> io::Result<Self> {
        let Counted { mut socket, place } = sockets.tcp(address).await?;
        let proved = key.introduce(&mut socket, seat).await;
        let tags = proved.map_err(io::Error::other)?;
        let (reader, writer) = socket.into_split();
        Ok(Self {
            writer: Some((writer, tags)).into(),
            _place: place,
            reader: Reader::spawn(|waiting| read_frames(reader, waiting)),
        })
    }

    pub async fn call(&self, call: &[u8]) -> io::Result<Reply> {
        let (number, mut frame) = (rand::random(), Vec::new());
        link::write(
            &ToBox::Call {
                number,
                call,
                report: Report {
                    pass: rand::random(),
                    freshness: Freshness {
                        date: u64::MAX,
                        calls: 0,
                    },
                    ..Report::default()
                },
            },
            &mut frame,
        );
        self.reader.reply(number, self.send(&frame)).await
    }

    /// A write that is given up halfway closes the link, since the next frame could not be told from this one.
    pub async fn send(&self, frames: &[u8]) -> io::Result<()> {
        let mut place = self.writer.lock().await;
        let (mut writer, mut tags) = place.take().ok_or(io::ErrorKind::BrokenPipe)?;
        let mut wire = Vec::new();
        tags.add(frames, &mut wire);
        writer.write_all(&wire).await?;
        *place = Some((writer, tags));
        Ok(())
    }

    pub fn is_open(&self) -> bool {
        self.reader.error().is_none()
    }
}

async fn read_frames(mut stream: OwnedReadHalf, waiting: Arc<Waiting>) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(16 << 10);
    while stream.read_buf(&mut buffer).await? > 0 {
        let mut unread = &buffer[..];
        while let Some(frame) = link::read(&mut unread).map_err(io::Error::other)? {
            if let ToGateway::Reply { number, reply, .. } = frame {
                deliver(&waiting, number, reply);
            }
        }
        let read = buffer.len() - unread.len();
        buffer.drain(..read);
    }
    Ok(())
}
