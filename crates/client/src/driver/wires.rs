//! One account's sockets and connections. Nothing here runs unless the account's call is being polled.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use hushvault_edge::packet::{MAX_DATAGRAM, ReplyExt};
use hushvault_protocol::wire::Reply;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::http::{Line, failure};
use super::race::{Dialer, Listed, Socket};
use super::transport::{Connection, Pending, Route};
use super::{Client, Edition};
use crate::machine::{ConnectionId, Effect, Event, Failure, GatewayId};

pub struct Wires {
    pub client: Client,
    dialer: Dialer,
    edition: Arc<Edition>,
    site: Option<usize>,
    /// Gateways with addresses in the fleet file, whose last post has brought no reply.
    suspects: Vec<GatewayId>,
    /// The connections that went by the fleet file's addresses first.
    by_file: Vec<ConnectionId>,
    sockets: Vec<(GatewayId, Socket)>,
    connections: Vec<(ConnectionId, GatewayId, Stage)>,
}

enum Stage {
    Connecting(Pending<Connection>),
    Idle(Line),
    /// With whether the head of the response has come, and is yet to be reported.
    Posting(Pending<(Line, Vec<u8>)>, Arc<AtomicBool>),
}

impl Wires {
    pub fn new(client: Client, edition: Arc<Edition>, site: Option<usize>) -> Self {
        Self {
            dialer: Dialer::new(client.clone()),
            client,
            edition,
            site,
            suspects: Vec::new(),
            by_file: Vec::new(),
            sockets: Vec::new(),
            connections: Vec::new(),
        }
    }

    pub fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Datagram { gateway, bytes } => self.send(gateway, bytes),
            Effect::CloseSocket(gateway) => self.close_socket(gateway),
            Effect::Connect {
                connection,
                gateway,
            } => self.connect(connection, gateway),
            Effect::Post { connection, bytes } => self.post(connection, bytes),
            Effect::Knock(connection) => self.knock(connection),
            Effect::Disconnect(connection) => self.disconnect(connection),
            Effect::Stretch(_) | Effect::Obstacle(_) | Effect::Prepared | Effect::Done(_) => {}
        }
    }

    fn send(&mut self, gateway: GatewayId, datagram: Vec<u8>) {
        if let Some((_, socket)) = self.sockets.iter_mut().find(|(to, _)| *to == gateway) {
            return socket.send(datagram);
        }
        let to = self.edition.fleet.gateway(gateway);
        let route = self.route(gateway, to.datagrams.as_deref().unwrap_or_default());
        let listed = Listed {
            addresses: &to.addresses,
            are_suspect: false,
        };
        let socket = Socket::Opening {
            opening: self.dialer.datagrams(route, listed),
            waiting: vec![datagram],
        };
        self.sockets.push((gateway, socket));
    }

    fn close_socket(&mut self, gateway: GatewayId) {
        self.sockets.retain(|(to, _)| *to != gateway);
    }

    fn connect(&mut self, id: ConnectionId, gateway: GatewayId) {
        let route = self.route(gateway, self.edition.http.address(gateway));
        let listed = Listed {
            addresses: &self.edition.fleet.gateway(gateway).addresses,
            are_suspect: self.suspects.contains(&gateway),
        };
        let connecting = self.dialer.connect(route, listed);
        self.by_file
            .retain(|id| self.connections.iter().any(|open| open.0 == *id));
        if !listed.addresses.is_empty() && !listed.are_suspect {
            self.by_file.push(id);
        }
        self.connections
            .push((id, gateway, Stage::Connecting(connecting)));
    }

    fn post(&mut self, id: ConnectionId, body: Vec<u8>) {
        if let Some((gateway, line)) = self.take_idle(id) {
            if self.by_file.contains(&id) && !self.suspects.contains(&gateway) {
                self.suspects.push(gateway);
            }
            let edition = self.edition.clone();
            let has_head = Arc::new(AtomicBool::new(false));
            let told = has_head.clone();
            let on_head = move || told.store(true, Ordering::Relaxed);
            let posting =
                Box::pin(async move { edition.http.post(line, gateway, body, on_head).await });
            self.connections
                .push((id, gateway, Stage::Posting(posting, has_head)));
        }
    }

    fn knock(&mut self, id: ConnectionId) {
        if let Some((gateway, Line::New(Connection::Stream(mut stream)))) = self.take_idle(id) {
            let closing = Box::pin(async move {
                stream.shutdown().await?;
                stream.read_u8().await?;
                Err(io::ErrorKind::InvalidData.into())
            });
            self.connections
                .push((id, gateway, Stage::Posting(closing, Arc::default())));
        }
    }

    fn take_idle(&mut self, id: ConnectionId) -> Option<(GatewayId, Line)> {
        match self.connections.extract_if(.., |it| it.0 == id).next()? {
            (_, gateway, Stage::Idle(line)) => Some((gateway, line)),
            _ => None,
        }
    }

    fn disconnect(&mut self, id: ConnectionId) {
        self.connections.retain(|connection| connection.0 != id);
    }

    /// The event's bytes are kept in `buffer`.
    pub fn poll<'a>(&mut self, context: &mut Context, buffer: &'a mut Vec<u8>) -> Poll<Event<'a>> {
        for (at, (connection, gateway, stage)) in self.connections.iter_mut().enumerate() {
            let connection = *connection;
            let error = match stage {
                Stage::Idle(_) => continue,
                Stage::Connecting(connecting) => match connecting.as_mut().poll(context) {
                    Poll::Pending => continue,
                    Poll::Ready(Err(error)) => error,
                    Poll::Ready(Ok(connected)) => {
                        let timed = matches!(connected, Connection::Stream(_));
                        *stage = Stage::Idle(Line::New(connected));
                        return Poll::Ready(Event::Connected { connection, timed });
                    }
                },
                Stage::Posting(posting, has_head) => match posting.as_mut().poll(context) {
                    Poll::Pending if has_head.swap(false, Ordering::Relaxed) => {
                        return Poll::Ready(Event::Acknowledged(connection));
                    }
                    Poll::Pending => continue,
                    Poll::Ready(Err(error)) => error,
                    Poll::Ready(Ok((line, body))) => {
                        if self.by_file.contains(&connection) && Reply::decode(&body).is_some() {
                            self.suspects.retain(|suspect| suspect != gateway);
                        }
                        (*stage, *buffer) = (Stage::Idle(line), body);
                        return Poll::Ready(Event::Response {
                            connection,
                            bytes: buffer,
                        });
                    }
                },
            };
            self.connections.swap_remove(at);
            // A stranger's certificate at a stale address says nothing of the gateway, whose name is tried next.
            let failure = match failure(&error) {
                Failure::BadCertificate if self.by_file.contains(&connection) => Failure::Other,
                failure => failure,
            };
            return Poll::Ready(Event::ConnectionFailed {
                connection,
                failure,
            });
        }
        let mut datagram = [0; MAX_DATAGRAM];
        for (at, (gateway, socket)) in self.sockets.iter_mut().enumerate() {
            let gateway = *gateway;
            match socket.poll(context, &mut datagram) {
                Poll::Pending => {}
                Poll::Ready(Ok(length)) => {
                    datagram[..length].clone_into(buffer);
                    return Poll::Ready(Event::Datagram {
                        gateway,
                        bytes: buffer,
                    });
                }
                Poll::Ready(Err(_)) => {
                    self.sockets.swap_remove(at);
                    return Poll::Ready(Event::SocketFailed(gateway));
                }
            }
        }
        Poll::Pending
    }

    fn route<'a>(&self, gateway: GatewayId, address: &'a str) -> Route<'a> {
        let to_site =
            (gateway.site < self.edition.fleet.file().sites.len()).then_some(gateway.site);
        Route {
            from_site: self.site,
            to_site,
            address,
        }
    }
}
