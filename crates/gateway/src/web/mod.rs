//! HTTP/1.1 and HTTP/2, with TLS or behind a proxy.

mod connections;
mod crowding;
mod fleet_file;
mod requests;
pub mod tls;

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

pub use self::connections::Connections;
use self::crowding::Crowding;
pub use self::fleet_file::FleetFile;
use self::requests::Visitor;
pub use self::requests::{Response, text};
use crate::hub::Hub;
use crate::policy::Source;
use crate::policy::tuning::GIVE_UP;
use crate::reload::Reloaded;

/// The most bytes of a request's headers.
const MAX_HEAD: usize = 16 * 1024;
/// Requests at a time on one HTTP/2 connection of a phone, and of a proxy.
const MAX_STREAMS: (u32, u32) = (16, 256);
/// A connection that is told to close has this long to finish its requests.
pub const CLOSE_WITHIN: Duration = GIVE_UP.saturating_add(Duration::from_secs(1));

/// A packet costs a gateway more than all that it does with a call.
pub fn save_packets(listener: &TcpListener) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        // A reply follows most packets at once, and acknowledges them too. Accepted connections inherit this.
        socket2::SockRef::from(listener).set_tcp_quickack(false)?;
        // Phones make spare connections, and close most of them unused. For this long the kernel keeps those from us.
        let seconds: libc::c_int = 1;
        crate::socket_option::set(
            listener,
            libc::IPPROTO_TCP,
            libc::TCP_DEFER_ACCEPT,
            &seconds,
        )?;
    }
    Ok(())
}

pub async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            // In a storm most have been reset by now, and would use up the turns of those who still wait.
            Ok((stream, _)) if stream.peer_addr().is_err() => {}
            Ok((stream, _)) => return stream,
            // Most likely we are out of files, and evicted connections are about to close.
            Err(_) => tokio::time::sleep(Duration::from_millis(5)).await,
        }
    }
}

/// One listener for phones. Each of its connections holds a copy, and so a receiver of `stopping`.
#[derive(Clone)]
pub struct Door {
    pub hub: Arc<Hub>,
    pub fleet_file: FleetFile,
    pub connections: Arc<Connections>,
    /// `None` behind a proxy.
    pub tls: Option<Arc<Reloaded<tls::Identity>>>,
    pub stopping: watch::Receiver<bool>,
}

impl Door {
    pub async fn serve(mut self, listener: TcpListener) {
        let mut crowding = Crowding::new(self.connections.clone(), Instant::now());
        loop {
            if crowding.ends_turn(Instant::now()) {
                tokio::task::yield_now().await;
            }
            let on_empty_backlog = async {
                crowding.note_empty_backlog();
                std::future::pending().await
            };
            let stream = tokio::select! {
                biased;
                _ = self.stopping.changed() => return,
                stream = accept(&listener) => stream,
                never = on_empty_backlog => never,
            };
            // A proxy has done the handshakes already, and its connection carries many phones.
            if self.tls.is_some() && self.turns_away(&stream, &mut crowding).await {
                // The reset sends the phone to another site.
                let _ = stream.set_zero_linger();
                continue;
            }
            let slot = self.connections.take_slot();
            let source = if self.tls.is_some() {
                Source::Connection(slot.number())
            } else {
                Source::Proxy
            };
            let (hub, fleet_file) = (self.hub.clone(), self.fleet_file.clone());
            let visitor = Arc::new(Visitor {
                hub,
                fleet_file,
                slot,
                source,
                mistakes: 0.into(),
            });
            let door = self.clone();
            tokio::spawn(async move {
                tokio::select! {
                    () = door.shake_hands(stream, &visitor) => {}
                    () = visitor.slot.evicted() => {}
                }
            });
        }
    }

    async fn turns_away(&self, stream: &TcpStream, crowding: &mut Crowding) -> bool {
        let has_time = || {
            let (mut policy, now) = self.hub.policy();
            policy.has_time_for_a_connection(now)
        };
        !crowding.gets_a_turn(stream, has_time).await || crowding.turns_away(Instant::now())
    }

    async fn shake_hands(self, stream: TcpStream, visitor: &Arc<Visitor>) {
        let Some(tls) = &self.tls else {
            return Box::pin(self.converse(stream, visitor)).await;
        };
        // Each stage is boxed, or every connection would carry room for them all, and copy it about.
        let handshake = async {
            // After an overload, most of those who wait to be accepted have hung up.
            if stream.ready(Interest::READABLE).await?.is_read_closed() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            Box::pin(TlsAcceptor::from(tls.get().config.clone()).accept(stream)).await
        };
        let stream = tokio::select! {
            secured = handshake => match secured {
                Ok(stream) => Box::new(stream),
                Err(_) => return,
            },
            () = visitor.slot.expired() => return,
        };
        Box::pin(self.converse(stream, visitor)).await;
    }

    async fn converse(
        mut self,
        stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
        visitor: &Arc<Visitor>,
    ) {
        let service = service_fn(|request| {
            let visitor = visitor.clone();
            async move { Ok::<_, Infallible>(visitor.respond(request).await) }
        });
        let mut builder = Builder::new(TokioExecutor::new());
        builder.http1().max_buf_size(MAX_HEAD);
        builder
            .http2()
            .max_concurrent_streams(if self.tls.is_some() {
                MAX_STREAMS.0
            } else {
                MAX_STREAMS.1
            })
            .max_header_list_size(MAX_HEAD as u32)
            .initial_stream_window_size(65_535)
            .initial_connection_window_size(if self.tls.is_some() { 65_535 } else { 1 << 20 });
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            _ = &mut connection => return,
            () = visitor.slot.expired() => {}
            _ = self.stopping.changed() => {}
        }
        connection.as_mut().graceful_shutdown();
        let _ = tokio::time::timeout(CLOSE_WITHIN, connection).await;
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// See `journal/bugs/https-behind-a-storm.md`.
    #[tokio::test]
    async fn connections_that_were_reset_in_the_backlog_are_passed_over() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = || TcpStream::connect(listener.local_addr().unwrap());
        for _ in 0..20 {
            connect().await.unwrap().set_zero_linger().unwrap();
        }
        let live = connect().await.unwrap();
        let taken = accept(&listener).await;
        assert_eq!(taken.peer_addr().ok(), live.local_addr().ok());
    }
}
