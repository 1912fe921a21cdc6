//! The first look at a packet: its shape, its pass and its MAC. It needs no state, so any thread can take it.

use hushvault_edge::packet::{CallId, Label, MAX_DATAGRAM, Packet};
use hushvault_edge::pass::{MAX_PASS_S, PassSecret};
use hushvault_protocol::envelope::SealedAnswer;

/// The length of a reply that carries an answer: version, call id, kind, answer.
const LONGEST_REPLY: usize = 1 + size_of::<CallId>() + 1 + size_of::<SealedAnswer>();
/// An acknowledgement, with the headers of IPv6 and UDP, since it is a datagram more than we got.
const ACKNOWLEDGEMENT: usize = 1 + size_of::<CallId>() + 2 + 48;
/// A packet with a bad MAC is tried under each secret.
const MAX_SECRETS: usize = 4;

pub enum Checked<'a> {
    Junk,
    /// There was no time to look. With an id, its phone is told so.
    Shed(Option<CallId>),
    BadPass(CallId),
    ExpiredPass(CallId),
    Probe(Label),
    /// All of a call, or a part. It is not empty, and its MAC is right.
    Piece(Packet<'a>),
    /// The same, under a pass that sends far more than a phone. If it is a copy, it gets no reply.
    Surplus(Packet<'a>),
}

pub struct Passes(Vec<PassSecret>);

impl Passes {
    pub fn from_json(json: &[u8]) -> anyhow::Result<Self> {
        // The parser's own message might quote a secret.
        let secrets: Vec<_> = serde_json::from_slice(json).unwrap_or_default();
        anyhow::ensure!(
            (1..=MAX_SECRETS).contains(&secrets.len()),
            "it must be a JSON list of 1 to {MAX_SECRETS} secrets, each of 64 hex digits"
        );
        Ok(Self(secrets))
    }

    /// The last secret is the newest.
    pub(crate) fn keeps_newest_of(&self, earlier: &Self) -> bool {
        let is_kept = |newest: &PassSecret| self.0.iter().any(|it| it.expose() == newest.expose());
        earlier.0.last().is_none_or(is_kept)
    }

    /// Its source may be forged, to aim our reply at a victim. So one that could earn an answer must be at
    /// least as long as that answer and its acknowledgement. A hint is shorter than any packet.
    pub fn check_datagram<'a>(&self, bytes: &'a [u8], unix_s: u64) -> Checked<'a> {
        let fits = |packet: &Packet| {
            packet.piece.is_empty()
                || (LONGEST_REPLY + ACKNOWLEDGEMENT..=MAX_DATAGRAM).contains(&bytes.len())
        };
        self.check(Packet::decode(bytes).filter(fits), unix_s)
    }

    /// A request carries a whole call.
    pub fn check_body<'a>(&self, bytes: &'a [u8], unix_s: u64) -> Checked<'a> {
        self.check(
            Packet::decode(bytes).filter(|packet| packet.count == 1),
            unix_s,
        )
    }

    fn check<'a>(&self, packet: Option<Packet<'a>>, unix_s: u64) -> Checked<'a> {
        let Some(packet) = packet else {
            return Checked::Junk;
        };
        let Label { pass, id, .. } = packet.label;
        // A pass that outlived every token would let its thief past the gateways for ever.
        if pass.expiry_unix_s() > unix_s + MAX_PASS_S
            || !self
                .0
                .iter()
                .any(|secret| packet.is_under(&secret.key_of(&pass)))
        {
            return Checked::BadPass(id);
        }
        if pass.expiry_unix_s() < unix_s {
            return Checked::ExpiredPass(id);
        }
        match (packet.piece, packet.count) {
            ([], 1) => Checked::Probe(packet.label),
            ([], _) => Checked::Junk,
            _ => Checked::Piece(packet),
        }
    }
}

#[cfg(test)]
mod tests {
    use hushvault_edge::packet::Packer;
    use hushvault_edge::pass::Pass;

    use super::*;

    const NOW: u64 = 1_800_000_001;

    fn verdict(secret: u8, expiry: u64) -> &'static str {
        let pass = Pass::new(expiry, [1; 12]);
        let packer = Packer {
            credentials: &PassSecret::new([secret; 32]).credentials(pass, String::new()),
            id: CallId([2; 8]),
            only_box: None,
        };
        match Passes(vec![PassSecret::new([7; 32])]).check_body(&packer.whole(&[]), NOW) {
            Checked::BadPass(_) => "bad",
            Checked::ExpiredPass(_) => "expired",
            Checked::Probe(_) => "good",
            _ => panic!("it is a probe"),
        }
    }

    #[test]
    fn a_pass_lasts_no_longer_than_a_token() {
        assert_eq!(verdict(7, NOW + 24 * 3600), "good");
        assert_eq!(verdict(7, NOW + 25 * 3600), "bad");
        // Its expiry is in seconds where minutes belong.
        assert_eq!(verdict(7, NOW * 60), "bad");
    }

    #[test]
    fn only_a_pass_under_our_own_secret_is_called_expired() {
        assert_eq!(verdict(7, NOW - 120), "expired");
        assert_eq!(verdict(8, NOW - 120), "bad");
        assert_eq!(verdict(8, NOW + 120), "bad");
    }
}
