//! What two certified chips say before they trust each other. The dialer speaks first.
//!
//! This file holds the only path by which a fleet's secrets leave a box.

use std::io;
use std::sync::Arc;

use hushvault_core::Seat;
use hushvault_core::charter::PublicKey;
use hushvault_core::keys::{Keys, Membership};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zeroize::Zeroizing;

use super::tls::{Certified, ChipTls, Stream};
use crate::chip::encode_secret;

/// Boxes link only if they agree on this. It covers the hello and every frame after it.
const VERSION: u16 = 1;

#[derive(Serialize, Deserialize)]
pub enum Hello {
    /// "I hold the fleet's secrets", with the link proof.
    Member([u8; 32]),
    /// "I belong to no fleet yet."
    Unfounded,
    /// A member's answer to an unfounded chip that holds a seat.
    Welcome(Membership),
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("the peer speaks version {0} and this box version {VERSION}; run the same release on both")]
    Version(u16),
    #[error("the chip {0} holds no seat in this fleet")]
    NoSeat(PublicKey),
    #[error("that address belongs to seat {0}; correct `peers` in the config")]
    OtherSeat(Seat),
    #[error("the peer does not hold this fleet's secrets")]
    OtherFleet,
    #[error("the peer's hello is malformed or out of turn")]
    Unexpected,
    #[error("the peer offered a charter that is not valid or does not seat us both")]
    BadOffer,
}

/// A box that belongs to a fleet, as its peers meet it.
pub struct Member {
    pub tls: ChipTls,
    pub membership: Membership,
    pub keys: Arc<Keys>,
    pub seat: Seat,
}

impl Member {
    pub async fn dial(&self, address: &str, seat: Seat) -> Result<Stream, LinkError> {
        let mut peer = self.tls.connect(address).await?;
        let found = self.seat_of(&peer)?;
        if found != seat {
            return Err(LinkError::OtherSeat(found));
        }
        self.prove(&mut peer).await?;
        let Hello::Member(proof) = hear(&mut peer.stream).await? else { return Err(LinkError::Unexpected) };
        self.check(&peer, proof)?;
        Ok(peer.stream)
    }

    /// `None` means that the caller was unfounded and has been welcomed. It links once it has booted.
    pub async fn answer(&self, tcp: TcpStream) -> Result<Option<(Seat, Stream)>, LinkError> {
        let mut peer = self.tls.accept(tcp).await?;
        // A genuine chip is not enough, or an operator could buy one and ask for the secrets.
        let seat = self.seat_of(&peer)?;
        let hello = hear(&mut peer.stream).await;
        if let Err(LinkError::Version(_)) = hello {
            // The dialer is the one who reports a failed link, so it needs our version.
            peer.stream.write_u16(VERSION).await?;
            peer.stream.flush().await?;
        }
        match hello? {
            Hello::Member(proof) if seat < self.seat => {
                self.check(&peer, proof)?;
                self.prove(&mut peer).await?;
                Ok(Some((seat, peer.stream)))
            }
            Hello::Unfounded => {
                say(&mut peer, &Hello::Welcome(self.membership.clone())).await?;
                tracing::info!(seat, "gave the fleet's secrets to the chip that holds this seat");
                Ok(None)
            }
            _ => Err(LinkError::Unexpected),
        }
    }

    fn seat_of(&self, peer: &Certified) -> Result<Seat, LinkError> {
        self.membership.charter.seat_of(&peer.chip).ok_or(LinkError::NoSeat(peer.chip))
    }

    async fn prove(&self, peer: &mut Certified) -> io::Result<()> {
        say(peer, &Hello::Member(self.keys.link_proof(&peer.channel, &self.tls.chip).into())).await
    }

    fn check(&self, peer: &Certified, proof: [u8; 32]) -> Result<(), LinkError> {
        if self.keys.link_proof(&peer.channel, &peer.chip) == proof {
            Ok(())
        } else {
            Err(LinkError::OtherFleet)
        }
    }
}

/// Asks the box at `address` for its fleet's secrets, as an unfounded box does.
pub async fn ask_to_join(tls: &ChipTls, address: &str) -> Result<Membership, LinkError> {
    let mut peer = tls.connect(address).await?;
    say(&mut peer, &Hello::Unfounded).await?;
    let Hello::Welcome(membership) = hear(&mut peer.stream).await? else { return Err(LinkError::Unexpected) };
    let charter = &membership.charter;
    let seats_both = charter.seat_of(&tls.chip).and(charter.seat_of(&peer.chip)).is_some();
    if charter.validate().is_ok() && seats_both { Ok(membership) } else { Err(LinkError::BadOffer) }
}

async fn say(peer: &mut Certified, hello: &Hello) -> io::Result<()> {
    let body = encode_secret(hello);
    let len = u16::try_from(body.len()).map_err(io::Error::other)?;
    let message = Zeroizing::new([&VERSION.to_be_bytes()[..], &len.to_be_bytes(), &body].concat());
    peer.stream.write_all(&message).await?;
    peer.stream.flush().await
}

pub async fn hear(stream: &mut (impl AsyncRead + Unpin)) -> Result<Hello, LinkError> {
    let version = stream.read_u16().await?;
    if version != VERSION {
        return Err(LinkError::Version(version));
    }
    let mut body = Zeroizing::new(vec![0; stream.read_u16().await?.into()]);
    stream.read_exact(&mut body).await?;
    postcard::from_bytes(&body).map_err(|_| LinkError::Unexpected)
}
