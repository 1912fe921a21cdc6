//! What two certified chips say before they trust each other. The dialer speaks first.
//!
//! This file holds the only path by which a fleet's secrets leave a box, and the two by which they reach one.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use hushvault_chip::certificates::SigningKey;
use hushvault_chip::tpm::TpmHandle;
use hushvault_chip::tpm::evidence::{Answer, Challenge, Claim, Evidence, Unproven};
use hushvault_chip::{ChipError, lock, random};
use hushvault_kernel::amendment::{InForce, Tenure};
use hushvault_kernel::formats::FORMATS;
use hushvault_kernel::governance::{Charter, PublicKey, Signature};
use hushvault_kernel::keys::{Keys, Membership, Seed};
use hushvault_kernel::order::Signed;
use hushvault_kernel::releases::DatedApprovals;
use hushvault_kernel::{Seat, Unwelcome, encode};
use hushvault_protocol::format::Versions;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zeroize::Zeroizing;

use crate::roll::Roll;
use crate::tls::{Certified, ChipTls};
use crate::versions::{Known, Mismatch, Terms};
use crate::{Link, Offer};

/// The newest version of the link. It covers what follows the hellos, and begins each of those.
const VERSION: u16 = 6;
/// The hellos have been as they are since this version, and must stay so for any two releases to understand them.
const HELLOS_SINCE: u16 = 6;

/// What this release knows.
pub const KNOWN: Known = Known {
    box_links: Versions::only(VERSION),
    formats: FORMATS,
};

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a connection has one at a time")]
pub enum Hello {
    /// "I hold the fleet's secrets", with the link proof and the tenure that came with them.
    Member([u8; 32], Tenure, Terms),
    /// "I belong to no fleet yet", with the chip's claim, and its signature on this connection.
    Unfounded(PublicKey, Signature),
    /// A member's answer to an unfounded chip that holds a seat. A TPM gets the approvals too. The last says
    /// whether the fleet has opened.
    Welcome(Membership, Option<DatedApprovals>, bool),
    /// "I belong to no fleet yet, and this shows that I am an approved release on a TPM."
    Attested(Box<Evidence>),
    Challenge(Challenge),
    Answer(Answer),
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("version mismatch: {0}")]
    Mismatch(Mismatch),
    #[error("the chip {0} holds no seat in this fleet")]
    NoSeat(PublicKey),
    #[error(transparent)]
    Unwelcome(#[from] Unwelcome),
    #[error("that address belongs to seat {0}; correct `peers` in the config")]
    OtherSeat(Seat),
    #[error(
        "the peer's chip is from another factory, or of another kind; a new stand-in must be made with the \
         `factory.key` that made the fleet's first chips"
    )]
    OtherFactory,
    #[error("the peer does not hold this fleet's secrets")]
    OtherFleet,
    #[error("the peer's hello is malformed or out of turn")]
    Unexpected,
    #[error("the peer offered a charter that is not valid or does not seat us both")]
    BadOffer,
    #[error(transparent)]
    Unproven(#[from] Unproven),
    #[error(transparent)]
    Chip(#[from] ChipError),
}

pub enum Greeted {
    Linked(Link),
    Blank(Applicant),
}

/// A blank chip that has a seat, and has shown what it is.
pub struct Applicant {
    peer: Certified,
    tenure: Tenure,
    claim: PublicKey,
    approved: Option<DatedApprovals>,
    /// Of the amendment that it was examined under.
    pub(crate) serial: u32,
}

/// The secrets, on their way to a chip that has been admitted. It links once it has booted.
pub struct Welcome {
    peer: Certified,
    hello: Hello,
}

impl Applicant {
    pub fn seat(&self) -> Seat {
        self.tenure.seat
    }
}

impl Welcome {
    pub async fn give(mut self) -> io::Result<()> {
        say(&mut self.peer, &self.hello).await
    }
}

/// A box that belongs to a fleet, as its peers meet it.
pub struct Credentials {
    pub tls: ChipTls,
    pub membership: Membership,
    pub keys: Arc<Keys>,
    pub roll: Mutex<Roll>,
    pub known: Known,
    /// What each box's last hello showed of its release.
    pub peers: Mutex<BTreeMap<Seat, Result<Known, Mismatch>>>,
}

impl Credentials {
    pub fn seat(&self) -> Seat {
        self.membership.tenure.seat
    }

    pub async fn dial(
        &self,
        tcp: TcpStream,
        seat: Seat,
        in_force: &InForce,
    ) -> Result<Link, LinkError> {
        let mut peer = self.tls.connect(tcp).await?;
        let expect = |found| {
            (found == seat)
                .then_some(())
                .ok_or(LinkError::OtherSeat(found))
        };
        expect(in_force.charter.seat_of(&peer.chip).unwrap_or(seat))?;
        self.prove(&mut peer, in_force).await?;
        let Hello::Member(proof, tenure, terms) = self.hear_first(&mut peer, in_force).await?
        else {
            return Err(LinkError::Unexpected);
        };
        self.check(&peer, proof, tenure, in_force)?;
        expect(tenure.seat)?;
        self.link(peer, tenure, terms, in_force)
    }

    pub async fn answer(&self, tcp: TcpStream, in_force: &InForce) -> Result<Greeted, LinkError> {
        let mut peer = self.tls.accept(tcp).await?;
        let hello = self.hear_first(&mut peer, in_force).await;
        if let Err(LinkError::Mismatch(_)) = hello {
            // The dialer is the one who reports a failed link, so it needs our version.
            peer.stream.write_u16(VERSION).await?;
            peer.stream.flush().await?;
        }
        match hello? {
            Hello::Member(proof, tenure, terms) if tenure.seat < self.seat() => {
                self.check(&peer, proof, tenure, in_force)?;
                self.prove(&mut peer, in_force).await?;
                Ok(Greeted::Linked(self.link(peer, tenure, terms, in_force)?))
            }
            blank @ (Hello::Unfounded(..) | Hello::Attested(_)) => {
                // A genuine chip is not enough, or an operator could buy one and ask for the secrets. Nor is a
                // signed amendment, which retired custodians could show to a box with an old disk: only a
                // committed one is ever in force.
                let tenure = in_force
                    .tenure_of(&peer.chip)
                    .ok_or(LinkError::NoSeat(peer.chip))?;
                let (claim, approved) = match (blank, &in_force.charter.tpm) {
                    (Hello::Unfounded(claim, signature), None)
                        if claim.signed(&claim_on(&peer), &signature) =>
                    {
                        (claim, None)
                    }
                    (Hello::Attested(evidence), Some(terms)) => {
                        let approved = self.examine(&mut peer, &evidence, &terms.makers, in_force);
                        (evidence.identity, Some(approved.await?))
                    }
                    _ => return Err(LinkError::Unexpected),
                };
                Ok(Greeted::Blank(Applicant {
                    peer,
                    tenure,
                    claim,
                    approved,
                    serial: in_force.serial(),
                }))
            }
            _ => Err(LinkError::Unexpected),
        }
    }

    /// `vault` has the last word. `late` says that the fleet has opened.
    pub fn admit(
        &self,
        applicant: Applicant,
        late: bool,
        vault: impl FnOnce(Tenure, PublicKey) -> Result<(), Unwelcome>,
    ) -> Result<Welcome, LinkError> {
        let Applicant { tenure, claim, .. } = applicant;
        lock(&self.roll).enter(&self.membership.charter, tenure, claim)?;
        vault(tenure, claim)?;
        let membership = Membership {
            tenure,
            ..self.membership.clone()
        };
        Ok(Welcome {
            peer: applicant.peer,
            hello: Hello::Welcome(membership, applicant.approved, late),
        })
    }

    /// A seat is not enough in a fleet on TPMs: the key that custodians named might be an operator's.
    async fn examine(
        &self,
        peer: &mut Certified,
        evidence: &Evidence,
        makers: &[String],
        in_force: &InForce,
    ) -> Result<DatedApprovals, LinkError> {
        // The operator could pass on the evidence and the answers of a genuine chip that has no seat.
        if evidence.identity != peer.chip {
            return Err(Unproven::OtherChip.into());
        }
        // An old disk may have brought back a release that this box's own TPM knows to be retired.
        let anchored = self.tls.tpm.as_ref().map(|tpm| tpm.anchor().approved());
        let known = anchored.into_iter().chain(in_force.approvals());
        let approved = known
            .max_by_key(|approved| approved.serial)
            .ok_or(LinkError::Unexpected)?;
        let pending = evidence.check(makers, &approved.approvals)?;
        say(peer, &Hello::Challenge(pending.challenge.clone())).await?;
        let Hello::Answer(answer) = hear(&mut peer.stream).await? else {
            return Err(LinkError::Unexpected);
        };
        pending.conclude(answer, Claim::Requesting(peer.channel))?;
        Ok(approved)
    }

    async fn hear_first(
        &self,
        peer: &mut Certified,
        in_force: &InForce,
    ) -> Result<Hello, LinkError> {
        let hello = hear(&mut peer.stream).await;
        if let Err(LinkError::Mismatch(mismatch)) = hello
            && let Some(seat) = in_force.charter.seat_of(&peer.chip)
        {
            lock(&self.peers).insert(seat, Err(mismatch));
        }
        hello
    }

    fn link(
        &self,
        peer: Certified,
        tenure: Tenure,
        theirs: Terms,
        in_force: &InForce,
    ) -> Result<Link, LinkError> {
        let agreed = self.terms(in_force).agree(theirs);
        lock(&self.peers).insert(tenure.seat, agreed.map(|_| theirs.known));
        Ok(Link {
            version: agreed.map_err(LinkError::Mismatch)?,
            formats: theirs.known.formats,
            chip: peer.chip,
            tenure,
            stream: peer.stream,
            keys: self.keys.clone(),
        })
    }

    fn terms(&self, in_force: &InForce) -> Terms {
        Terms {
            known: self.known,
            format: in_force.format,
        }
    }

    async fn prove(&self, peer: &mut Certified, in_force: &InForce) -> io::Result<()> {
        let proof = self.keys.link_proof(&peer.channel, &self.tls.chip);
        let hello = Hello::Member(proof.into(), self.membership.tenure, self.terms(in_force));
        say(peer, &hello).await
    }

    fn check(
        &self,
        peer: &Certified,
        proof: [u8; 32],
        tenure: Tenure,
        in_force: &InForce,
    ) -> Result<(), LinkError> {
        if !in_force.may_link_with(&peer.chip, tenure) {
            return Err(LinkError::NoSeat(peer.chip));
        }
        // A blank copy of this very chip could send our own proof back.
        let is_ours = peer.chip == self.tls.chip;
        if is_ours || self.keys.link_proof(&peer.channel, &peer.chip) != proof {
            return Err(LinkError::OtherFleet);
        }
        // A tenure from the future is only the peer's word, and must not shut out the seat's next chip.
        if in_force.charter.seat_of(&peer.chip).is_some() {
            lock(&self.roll).note(tenure);
        }
        Ok(())
    }
}

/// A founder chooses the charter, but never a secret seed.
pub fn found(tls: &ChipTls, signed: &Signed<Charter>) -> Result<Offer, String> {
    let charter = &signed.order;
    charter.validate().map_err(|error| error.to_string())?;
    // One founder for each charter, or two calls would make two fleets that share their chips.
    if charter.seat_of(&tls.chip) != Some(0) {
        return Err("only the box in seat 0 of a charter founds its fleet".into());
    }
    signed
        .check_heirs(&[], charter)
        .map_err(|error| error.to_string())?;
    // The kind of chip is the founders' choice, for all seats.
    let approved = match (&tls.tpm, &charter.tpm) {
        (None, None) => None,
        (Some(tpm), Some(terms)) if terms.approvals.cover(tpm.measurement()) => {
            Some(DatedApprovals {
                serial: 0,
                approvals: terms.approvals.clone(),
            })
        }
        (Some(tpm), Some(_)) => {
            let release = tpm.measurement();
            return Err(format!(
                "the charter does not approve this release, {release}"
            ));
        }
        _ => return Err(ChipError::OtherKind.to_string()),
    };
    // Anyone can add signatures of their own, and every welcome would carry them.
    let by = |key| signed.signatures.iter().find(|(by, _)| by == key).copied();
    let signatures = charter.custodians.iter().filter_map(by);
    let seed = match charter.test_fleet {
        true => Seed::public_for_tests(),
        false => Seed::new(random()),
    };
    Ok(Offer {
        membership: Membership {
            seed,
            charter: charter.clone(),
            tenure: Tenure::default(),
            signatures: signatures.collect(),
        },
        approved,
        late: false,
    })
}

/// Asks the box at the other end for its fleet's secrets, as an unfounded box does.
pub async fn ask_to_join(
    tls: &ChipTls,
    claimant: &SigningKey,
    tcp: TcpStream,
) -> Result<Offer, LinkError> {
    let mut peer = tls.connect(tcp).await.map_err(|error| {
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => LinkError::OtherFactory,
            _ => error.into(),
        }
    })?;
    match &tls.tpm {
        None => {
            let signature = claimant.sign(&claim_on(&peer));
            say(&mut peer, &Hello::Unfounded(claimant.public(), signature)).await?
        }
        Some(tpm) => attest(&mut peer, tpm).await?,
    }
    let Hello::Welcome(membership, approved, late) = hear(&mut peer.stream).await? else {
        return Err(LinkError::Unexpected);
    };
    let charter = &membership.charter;
    let Tenure { seat, generation } = membership.tenure;
    let seated = match charter.seat_of(&tls.chip) {
        // Seat 0 founds. If it took an offer, a false chip in the charter could choose the fleet's seed.
        Some(0) => false,
        Some(ours) => seat == ours && generation == 0 && charter.seat_of(&peer.chip).is_some(),
        // A new chip cannot tell a false fleet from the true one, but in a false one it would only be wasted.
        None => generation > 0,
    };
    let sound = charter.validate().is_ok() && membership.check_mark().is_ok();
    let our_kind = match (&tls.tpm, &charter.tpm, &approved) {
        (None, None, None) => true,
        (Some(tpm), Some(_), Some(DatedApprovals { approvals, .. })) => {
            approvals.is_valid() && approvals.cover(tpm.measurement())
        }
        _ => false,
    };
    if !(sound && seated && our_kind) {
        return Err(LinkError::BadOffer);
    }
    Ok(Offer {
        membership,
        approved,
        late,
    })
}

/// A blank chip asks whoever answers, and none of them may be able to pass its claim on.
fn claim_on(peer: &Certified) -> Vec<u8> {
    [&b"hushvault 1 claim"[..], &peer.channel].concat()
}

async fn attest(peer: &mut Certified, tpm: &TpmHandle) -> Result<(), LinkError> {
    let evidence = tpm.evidence().ok_or(ChipError::NotBlank)?;
    say(peer, &Hello::Attested(evidence.clone().into())).await?;
    let Hello::Challenge(challenge) = hear(&mut peer.stream).await? else {
        return Err(LinkError::Unexpected);
    };
    let answer = tpm.answer(challenge, Claim::Requesting(peer.channel));
    Ok(say(peer, &Hello::Answer(answer.await?)).await?)
}

pub async fn say(peer: &mut Certified, hello: &Hello) -> io::Result<()> {
    let body = Zeroizing::new(encode(hello));
    let len = u16::try_from(body.len()).map_err(io::Error::other)?;
    let message = Zeroizing::new([&VERSION.to_be_bytes()[..], &len.to_be_bytes(), &body].concat());
    peer.stream.write_all(&message).await?;
    peer.stream.flush().await
}

pub async fn hear(stream: &mut (impl AsyncRead + Unpin)) -> Result<Hello, LinkError> {
    let version = stream.read_u16().await?;
    if version < HELLOS_SINCE {
        let (ours, theirs) = (KNOWN.box_links, Versions::only(version));
        return Err(LinkError::Mismatch(Mismatch::Links { ours, theirs }));
    }
    let mut body = Zeroizing::new(vec![0; stream.read_u16().await?.into()]);
    stream.read_exact(&mut body).await?;
    postcard::from_bytes(&body).map_err(|_| LinkError::Unexpected)
}

/// Whether the bytes are a hello, and any charter in it is valid.
pub async fn is_sound(mut bytes: &[u8]) -> bool {
    match hear(&mut bytes).await {
        Ok(Hello::Welcome(membership, ..)) => membership.charter.validate().is_ok(),
        other => other.is_ok(),
    }
}
