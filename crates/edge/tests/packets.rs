//! What a gateway sees: packets, passes and the frames of a link.

use hushvault_edge::packet::{CallId, MAX_DATAGRAM, Packer, Packet, ReplyExt};
use hushvault_edge::pass::{BadCredentials, Credentials, Pass, PassSecret};
use hushvault_link::{self as link, BadFrame, ToBox};
use hushvault_protocol::envelope::{MAX_CALL, SealedAnswer};
use hushvault_protocol::wire::Reply;

fn credentials(id: u8) -> Credentials {
    PassSecret::new([1; 32]).credentials(Pass::new(1000, [id; 12]), "a.b.c".into())
}

fn packer(credentials: &Credentials) -> Packer<'_> {
    Packer {
        credentials,
        id: CallId([3; 8]),
        only_box: None,
    }
}

#[test]
fn every_call_fits_its_datagrams_and_each_of_them_pays_for_a_reply() {
    let reply = Reply::Answer(SealedAnswer([0; _]).into()).encode(CallId([3; 8]));
    let shortest_finish = 609;
    for length in shortest_finish..=MAX_CALL {
        let call: Vec<u8> = (0..length).map(|at| at as u8).collect();
        let datagrams = packer(&credentials(1)).datagrams(&call);
        assert!(
            datagrams
                .iter()
                .all(|datagram| (reply.len()..=MAX_DATAGRAM).contains(&datagram.len()))
        );
        let pieces: Vec<_> = datagrams
            .iter()
            .map(|datagram| Packet::decode(datagram).unwrap().piece)
            .collect();
        assert_eq!(pieces.concat(), call);
    }
}

#[test]
fn an_eavesdropper_can_repeat_a_packet_but_change_no_bit_of_it() {
    let (own, other) = (credentials(1), credentials(2));
    let packet = packer(&own).whole(b"a call");
    assert!(Packet::decode(&packet).unwrap().is_under(&own.key));
    assert!(!Packet::decode(&packet).unwrap().is_under(&other.key));
    assert!(!packet.windows(32).any(|bytes| bytes == own.key.expose()));
    for bit in 0..packet.len() * 8 {
        let mut changed = packet.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!Packet::decode(&changed).is_some_and(|packet| packet.is_under(&own.key)));
    }
}

#[test]
fn credentials_are_one_word_and_a_pass_lasts_at_least_as_long_as_asked() {
    let word = credentials(1).expose();
    let read: Credentials = word.parse().unwrap();
    assert_eq!(
        (read.pass.expiry_unix_s(), read.expose()),
        (1020, word.clone())
    );
    for (bad, why) in [
        (" \n", BadCredentials::Empty),
        ("a.b.c", BadCredentials::Parts),
        ("~a.b.c", BadCredentials::Pass),
        (&word[4..], BadCredentials::Pass),
        (
            &format!("{word}{}", "x".repeat(1500)),
            BadCredentials::TooLong,
        ),
        (&format!("\"{word}\""), BadCredentials::Stray),
        (&format!("Bearer {word}"), BadCredentials::Stray),
        (&word.replace('~', "=~"), BadCredentials::Stray),
    ] {
        assert_eq!(bad.parse::<Credentials>().err(), Some(why));
    }
}

/// The libraries of release 0.1.0 would take a longer one for no reply at all.
#[test]
fn only_an_id_that_asks_for_it_is_told_how_long_an_overload_lasts() {
    use hushvault_edge::packet::ReplyExt;
    use hushvault_protocol::wire::{Hint, Reply};
    let (overload, wait) = (
        Reply::Hint(Hint::Overload),
        std::time::Duration::from_secs(3),
    );
    let (old, new) = (CallId([7; 8]), CallId::taking_waits([7; 6]));
    assert_eq!(overload.encode_with_wait(old, wait), overload.encode(old));
    let bytes = overload.encode_with_wait(new, wait);
    assert_eq!(bytes, *b"\x02wt\x07\x07\x07\x07\x07\x07\x01\x02\x96");
    assert_eq!(Reply::wait_in(&bytes), Some(wait));
    assert_eq!(Reply::decode(&bytes), Some((new, overload)));
}

#[test]
fn a_frame_is_taken_only_once_it_is_whole_and_an_overlong_one_at_once_ends_the_link() {
    let (frame, mut bytes) = (
        ToBox::Call {
            number: u64::MAX,
            call: &[7; MAX_CALL],
            report: link::Report {
                pass: u64::MAX,
                freshness: link::Freshness {
                    date: u64::MAX,
                    calls: 1,
                },
                ..Default::default()
            },
        },
        Vec::new(),
    );
    link::write(&frame, &mut bytes);
    assert!((0..bytes.len()).all(|cut| link::read::<ToBox>(&mut &bytes[..cut]) == Ok(None)));
    assert_eq!(link::read(&mut &bytes[..]), Ok(Some(frame)));
    assert_eq!(
        link::read::<ToBox>(&mut &b"GET / HTTP/1.1"[..]),
        Err(BadFrame)
    );
}
