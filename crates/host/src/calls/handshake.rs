//! The box's side of [`hushvault_link::handshake`]. This is all that a connection without a key can reach.

use std::sync::Arc;

use hushvault_link::handshake::{Challenge, Challenger, MAX_FRAME, PublicKey, receive, send};
use hushvault_link::tags::Tags;
use hushvault_link::{GREETING, ToGateway, VERSIONS, greeting};
use rustix::rand::{GetRandomFlags, getrandom};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::gateways::{Gateway, Gateways};
use crate::connection_limit::{Origin, Place};

/// Gives the gateway that has proved its key, and what checks its frames.
pub async fn identify(
    tcp: &mut TcpStream,
    place: &Place,
    seat: u8,
    gateways: &Gateways,
) -> Option<(Arc<Gateway>, Tags)> {
    let key = place.wait(first_words(tcp)).await??;
    let Some(gateway) = gateways.find(&key.id()) else {
        place.wait(send(tcp, &None::<Challenge>)).await;
        return None;
    };
    // From here on, no crowd of strangers or of another key's connections turns this one out.
    let from = Origin::Gateway(gateway.id);
    let proved = place.wait_for(from, challenge(tcp, seat, &key));
    Some((gateway, proved.await??))
}

async fn first_words(tcp: &mut TcpStream) -> Option<PublicKey> {
    let mut bytes = [0; GREETING.len()];
    tcp.read_exact(&mut bytes).await.ok()?;
    let theirs = greeting::versions_in(bytes)?;
    send(tcp, &ToGateway::Speaks(VERSIONS)).await.ok()?;
    // Anyone can greet, so it is for the gateway to log a mismatch.
    if greeting::agree(theirs).is_err() {
        // To close with its words unread would reset the connection, and might lose ours.
        tcp.shutdown().await.ok()?;
        tcp.read_exact(&mut [0; 4 * MAX_FRAME]).await.ok();
        return None;
    }
    receive(tcp).await.ok()
}

async fn challenge(tcp: &mut TcpStream, seat: u8, key: &PublicKey) -> Option<Tags> {
    let mut random = [0; 32];
    // Linux never cuts short a request for so few bytes.
    getrandom(&mut random, GetRandomFlags::empty()).ok()?;
    let challenger = Challenger::new(seat, random);
    send(tcp, &Some(challenger.challenge)).await.ok()?;
    challenger.accept(key, &receive(tcp).await.ok()?)
}
