//! One HTTP request from a phone or a browser.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{Either, Full};
use hushvault_edge::packet::{MAX_PACKET, PATH, Packet};
use hushvault_edge::{body, signed_file};
use hushvault_protocol::envelope::Envelope;
use hyper::body::{Body, Frame, Incoming};
use hyper::header::{self, HeaderValue};
use hyper::{Method, Request, StatusCode};
use tokio::sync::oneshot;

use super::FleetFile;
use super::connections::ConnectionSlot;
use crate::hub::{Hub, Way, unix_s};
use crate::passes::Checked;
use crate::policy::{Caller, Source};

const BODY_WITHIN: Duration = Duration::from_secs(5);
/// After this many requests in a row without a good pass, each further one waits before it is answered.
/// Closing the connection would cost us more, since the next one begins with a handshake.
const FREE_MISTAKES: u32 = 8;
const PENALTY: Duration = Duration::from_millis(250);

pub type Response = hyper::Response<Either<Full<Bytes>, LaterReply>>;

/// A body that follows its head when a box has answered. The head tells the phone that its call has arrived.
pub struct LaterReply(Option<oneshot::Receiver<Vec<u8>>>);

impl Body for LaterReply {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let Some(reply) = &mut self.0 else {
            return Poll::Ready(None);
        };
        let reply = ready!(Pin::new(reply).poll(context));
        self.0 = None;
        Poll::Ready(reply.ok().map(|reply| Ok(Frame::data(reply.into()))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_none()
    }
}

/// What the requests of one connection share.
pub struct Visitor {
    pub hub: Arc<Hub>,
    pub fleet_file: FleetFile,
    pub slot: ConnectionSlot,
    pub source: Source,
    pub mistakes: AtomicU32,
}

impl Visitor {
    pub async fn respond(&self, request: Request<Incoming>) -> Response {
        let mistakes = self.mistakes.fetch_add(1, Ordering::Relaxed);
        let (head, body) = request.into_parts();
        // HTTP/2 would pile up the pieces of a body that is kept unread, each with its read buffer.
        let call = (head.method == Method::POST && head.uri.path() == PATH).then_some(body);
        let response = match (call, &head.method, head.uri.path()) {
            (Some(body), ..) => self.call(body).await,
            (_, &Method::GET | &Method::POST, signed_file::PATH) => with(
                whole(self.fleet_file.bytes()),
                header::CONTENT_TYPE,
                "application/json",
            ),
            (_, &Method::OPTIONS, PATH) => preflight(),
            (.., PATH) => with(
                text(StatusCode::METHOD_NOT_ALLOWED, "use POST\n"),
                header::ALLOW,
                "POST, OPTIONS",
            ),
            _ => text(StatusCode::NOT_FOUND, "calls go to POST /v2/call\n"),
        };
        // A good pass has cleared the count by now. A proxy's connection is not the sender's own.
        if self.source != Source::Proxy
            && mistakes.min(self.mistakes.load(Ordering::Relaxed)) >= FREE_MISTAKES
        {
            tokio::time::sleep(PENALTY).await;
        }
        // No cookie or other ambient right is involved, so any page may call.
        with(response, header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")
    }

    /// The content type is ignored: a browser that sends none needs no preflight.
    async fn call(&self, body: Incoming) -> Response {
        let body = match tokio::time::timeout(BODY_WITHIN, body::read(body, MAX_PACKET)).await {
            Ok(Ok(body)) => body,
            Ok(Err(_)) => {
                return text(
                    StatusCode::PAYLOAD_TOO_LARGE,
                    "the body is too long, or was cut off\n",
                );
            }
            Err(_) => return text(StatusCode::REQUEST_TIMEOUT, "the body came too slowly\n"),
        };
        let checked = self.hub.passes.get().check_body(&body, unix_s());
        let is_call = matches!(checked, Checked::Piece(_));
        let is_finish = matches!(&checked, Checked::Piece(packet)
            if matches!(Envelope::of(packet.piece), Some(Envelope::Finish(_))));
        if let Checked::Piece(Packet { label, .. }) | Checked::Probe(label) = &checked {
            self.mistakes.store(0, Ordering::Relaxed);
            self.slot.renew(label.pass);
        }
        let (way, reply) = oneshot::channel();
        self.hub.receive([(
            checked,
            Caller {
                source: self.source,
                way: Way::Request(way),
            },
        )]);
        drop(body);
        if is_call && reply.is_empty() {
            self.hub.wake_pump();
        }
        let response = if is_finish && reply.is_empty() {
            self.acknowledge(reply)
        } else if let Ok(reply) = reply.await {
            whole(reply)
        } else {
            return text(
                StatusCode::BAD_REQUEST,
                "the body is not one whole packet of version 2\n",
            );
        };
        with(response, header::CONTENT_TYPE, "application/octet-stream")
    }

    /// A `finish` waits for a commit, and a phone that heard nothing meanwhile could not tell us from a dead gateway.
    fn acknowledge(&self, reply: oneshot::Receiver<Vec<u8>>) -> Response {
        let response = Response::new(Either::Right(LaterReply(Some(reply))));
        // A browser that guesses the type, and nginx, would keep the head until the body comes.
        let response = with(response, header::X_CONTENT_TYPE_OPTIONS, "nosniff");
        match self.source {
            Source::Proxy => with(
                response,
                const { header::HeaderName::from_static("x-accel-buffering") },
                "no",
            ),
            _ => response,
        }
    }
}

fn whole(body: impl Into<Bytes>) -> Response {
    Response::new(Either::Left(Full::new(body.into())))
}

fn preflight() -> Response {
    let mut response = whole("");
    *response.status_mut() = StatusCode::NO_CONTENT;
    response = with(response, header::ACCESS_CONTROL_ALLOW_METHODS, "POST");
    response = with(response, header::ACCESS_CONTROL_ALLOW_HEADERS, "*");
    with(response, header::ACCESS_CONTROL_MAX_AGE, "86400")
}

pub fn text(status: StatusCode, body: impl Into<Bytes>) -> Response {
    let mut response = whole(body);
    *response.status_mut() = status;
    with(response, header::CONTENT_TYPE, "text/plain; charset=utf-8")
}

fn with(mut response: Response, name: header::HeaderName, value: &'static str) -> Response {
    response
        .headers_mut()
        .insert(name, HeaderValue::from_static(value));
    response
}
