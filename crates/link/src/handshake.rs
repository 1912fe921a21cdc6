//! How a gateway proves its key to a box. The key guards only availability: no promise about secrets rests on it.
//!
//! ```text
//! gateway: greeting, PublicKey                          Proof
//! box:                          Speaks, Option<Challenge>      State, ...
//! ```
//!
//! A box's config lists only the hash of each public key. So a stranger, even one who has read that config, cannot say
//! a gateway's first words, and a full port tells the two apart with no round trip and no signature check. Those words
//! can be overheard, so only the [`Proof`] opens the link.
//!
//! The challenge's nonce is a fresh X25519 key of the box's. With the gateway's key, that gives the two of
//! them the key for the link's [`Tags`].

use std::io;

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use hushvault_protocol::{public_bytes, secret_bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zeroize::Zeroizing;

use crate::greeting::{Mismatch, agree};
use crate::tags::Tags;
use crate::{BadFrame, GREETING, ToGateway};

/// No frame of the handshake is longer, so this is all that a stranger can make a box hold.
pub const MAX_FRAME: usize = 64;

/// A box of release 0.3.0 begins its nonce so if it is greeted with a version that has no [`Tags`]. The proof covers the
/// nonce, and no gateway signs such a one. So nobody on the path can talk that box out of them.
const LOWERED: &[u8; 8] = b"untagged";

secret_bytes!(
    /// The seed of one gateway's Ed25519 key.
    LinkKey,
    32
);
public_bytes!(PublicKey, 32);
public_bytes!(
    /// The SHA-256 of a gateway's public key. Boxes' configs list these.
    GatewayId,
    32
);
public_bytes!(
    /// A gateway's signature of a [`Challenge`].
    Proof,
    64
);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Challenge {
    /// The box's. A gateway signs only for the seat that it dialled, so one box cannot pass for it at another.
    pub seat: u8,
    pub nonce: [u8; 32],
}

/// The box's side of one [`Challenge`].
pub struct Challenger {
    pub challenge: Challenge,
    secret: Zeroizing<[u8; 32]>,
}

/// Why a gateway got no link.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Broken(#[from] io::Error),
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
    #[error("the box does not know this gateway; add \"{0}\" to `gateways` in the box's config")]
    Unknown(GatewayId),
    #[error("the box there has seat {0}; `boxes` in this gateway's config must list them by seat")]
    OtherSeat(u8),
    #[error(
        "the box got another greeting than this gateway sent; find out what is on the path between them"
    )]
    Lowered,
}

impl Challenge {
    fn message(&self) -> Vec<u8> {
        [&b"hushvault gateway proof"[..], &[self.seat], &self.nonce].concat()
    }

    fn is_met(&self, key: &PublicKey, proof: &Proof) -> bool {
        VerifyingKey::from_bytes(&key.0)
            .and_then(|key| key.verify_strict(&self.message(), &Signature::from_bytes(&proof.0)))
            .is_ok()
    }

    fn tags(&self, key: &PublicKey, shared: MontgomeryPoint) -> Tags {
        let hash = Sha256::new_with_prefix(b"hushvault gateway tags").chain_update(self.nonce);
        Tags::under(
            &hash
                .chain_update(key.0)
                .chain_update(shared.0)
                .finalize()
                .into(),
        )
    }
}

impl Challenger {
    pub fn new(seat: u8, random: [u8; 32]) -> Self {
        let (secret, nonce) = (
            Zeroizing::new(random),
            MontgomeryPoint::mul_base_clamped(random).0,
        );
        let challenge = Challenge { seat, nonce };
        Self { challenge, secret }
    }

    /// `None` unless the proof is that key's, for this challenge.
    pub fn accept(self, key: &PublicKey, proof: &Proof) -> Option<Tags> {
        self.challenge.is_met(key, proof).then_some(())?;
        let theirs = VerifyingKey::from_bytes(&key.0).ok()?.to_montgomery();
        Some(self.challenge.tags(key, theirs.mul_clamped(*self.secret)))
    }
}

impl PublicKey {
    pub fn id(&self) -> GatewayId {
        GatewayId(Sha256::digest(self.0).into())
    }
}

impl LinkKey {
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.signer().verifying_key().to_bytes())
    }

    pub fn id(&self) -> GatewayId {
        self.public_key().id()
    }

    pub fn prove(&self, challenge: &Challenge) -> Proof {
        Proof(self.signer().sign(&challenge.message()).to_bytes())
    }

    pub fn tags(&self, challenge: &Challenge) -> Tags {
        let shared = MontgomeryPoint(challenge.nonce).mul_clamped(self.signer().to_scalar_bytes());
        challenge.tags(&self.public_key(), shared)
    }

    /// The gateway's side, on a new connection to the box in `seat`. It reads nothing past the handshake.
    pub async fn introduce(&self, tcp: &mut TcpStream, seat: u8) -> Result<Tags, Failure> {
        let mut first_words = GREETING.to_vec();
        crate::write(&self.public_key(), &mut first_words);
        tcp.write_all(&first_words).await?;
        let ToGateway::Speaks(theirs) = receive(tcp).await? else {
            return Err(io::Error::other(BadFrame).into());
        };
        agree(theirs)?;
        match receive::<Option<Challenge>>(tcp).await? {
            None => Err(Failure::Unknown(self.id())),
            Some(challenge) if challenge.seat != seat => Err(Failure::OtherSeat(challenge.seat)),
            Some(challenge) if challenge.nonce.starts_with(LOWERED) => Err(Failure::Lowered),
            Some(challenge) => {
                send(tcp, &self.prove(&challenge)).await?;
                Ok(self.tags(&challenge))
            }
        }
    }

    fn signer(&self) -> SigningKey {
        SigningKey::from_bytes(self.expose())
    }
}

pub async fn send(tcp: &mut TcpStream, frame: &impl Serialize) -> io::Result<()> {
    let mut bytes = Vec::new();
    crate::write(frame, &mut bytes);
    tcp.write_all(&bytes).await
}

/// Reads one frame of the handshake, and no byte more.
pub async fn receive<T: DeserializeOwned>(tcp: &mut TcpStream) -> io::Result<T> {
    let (mut buffer, bad) = ([0; MAX_FRAME], || io::Error::other(BadFrame));
    let length = usize::from(tcp.read_u16().await?);
    let frame = buffer.get_mut(..length).ok_or_else(bad)?;
    tcp.read_exact(frame).await?;
    postcard::from_bytes(frame).map_err(|_| bad())
}
