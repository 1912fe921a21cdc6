//! One account's sockets and connections. Nothing here runs unless the account's call is being polled.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use hushvault_protocol::packet::MAX_DATAGRAM;

use super::http::{Line, is_bad_certificate};
use super::transport::{Connection, Datagrams, Pending, Route};
use super::{Client, Edition};
use crate::machine::{ConnectionId, Event, GatewayId};

/// A name that is slow to resolve must not let datagrams pile up.
const MOST_WAITING: usize = 8;

pub struct Wires {
    pub client: Client,
    edition: Arc<Edition>,
    site: Option<usize>,
    sockets: Vec<(GatewayId, Socket)>,
    connections: Vec<(ConnectionId, GatewayId, Stage)>,
}

enum Socket {
    Opening {
        opening: Pending<Box<dyn Datagrams>>,
        waiting: Vec<Vec<u8>>,
    },
    Open(Box<dyn Datagrams>),
    Failed,
}

enum Stage {
    Connecting(Pending<Connection>),
    Idle(Line),
    Posting(Pending<(Line, Vec<u8>)>),
}

impl Wires {
    pub fn new(client: Client, edition: Arc<Edition>, site: Option<usize>) -> Self {
        Self {
            client,
            edition,
            site,
            sockets: Vec::new(),
            connections: Vec::new(),
        }
    }

    pub fn send(&mut self, gateway: GatewayId, datagram: Vec<u8>) {
        let Some((_, socket)) = self.sockets.iter_mut().find(|(to, _)| *to == gateway) else {
            let address = self
                .edition
                .fleet
                .gateway(gateway)
                .datagrams
                .as_deref()
                .unwrap_or_default();
            let opening = self
                .client
                .0
                .transport
                .datagrams(self.route(gateway, address));
            return self.sockets.push((
                gateway,
                Socket::Opening {
                    opening,
                    waiting: vec![datagram],
                },
            ));
        };
        match socket {
            Socket::Opening { waiting, .. } if waiting.len() < MOST_WAITING => {
                waiting.push(datagram)
            }
            Socket::Open(open) => {
                if open.send(&datagram).is_err() {
                    *socket = Socket::Failed;
                }
            }
            Socket::Opening { .. } | Socket::Failed => {}
        }
    }

    pub fn close_socket(&mut self, gateway: GatewayId) {
        self.sockets.retain(|(to, _)| *to != gateway);
    }

    pub fn connect(&mut self, id: ConnectionId, gateway: GatewayId) {
        let route = self.route(gateway, self.edition.http.address(gateway));
        let connecting = self.client.0.transport.connect(route);
        self.connections
            .push((id, gateway, Stage::Connecting(connecting)));
    }

    pub fn post(&mut self, id: ConnectionId, body: Vec<u8>) {
        let found = self
            .connections
            .extract_if(.., |connection| connection.0 == id)
            .next();
        if let Some((_, gateway, Stage::Idle(line))) = found {
            let edition = self.edition.clone();
            let posting = Box::pin(async move { edition.http.post(line, gateway, body).await });
            self.connections
                .push((id, gateway, Stage::Posting(posting)));
        }
    }

    pub fn disconnect(&mut self, id: ConnectionId) {
        self.connections.retain(|connection| connection.0 != id);
    }

    /// The event's bytes are kept in `buffer`.
    pub fn poll<'a>(&mut self, context: &mut Context, buffer: &'a mut Vec<u8>) -> Poll<Event<'a>> {
        for (at, (connection, _, stage)) in self.connections.iter_mut().enumerate() {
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
                Stage::Posting(posting) => match posting.as_mut().poll(context) {
                    Poll::Pending => continue,
                    Poll::Ready(Err(error)) => error,
                    Poll::Ready(Ok((line, body))) => {
                        (*stage, *buffer) = (Stage::Idle(line), body);
                        return Poll::Ready(Event::Response {
                            connection,
                            bytes: buffer,
                        });
                    }
                },
            };
            self.connections.swap_remove(at);
            let bad_certificate = is_bad_certificate(&error);
            return Poll::Ready(Event::ConnectionFailed {
                connection,
                bad_certificate,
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

impl Socket {
    fn poll(&mut self, context: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        match self {
            Self::Opening { opening, waiting } => {
                let mut open = ready!(opening.as_mut().poll(context))?;
                waiting
                    .iter()
                    .try_for_each(|datagram| open.send(datagram))?;
                *self = Self::Open(open);
                self.poll(context, buffer)
            }
            Self::Open(open) => open.poll_receive(context, buffer),
            Self::Failed => Poll::Ready(Err(io::ErrorKind::ConnectionRefused.into())),
        }
    }
}
