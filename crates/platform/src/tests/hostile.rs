//! A live peer that lies. It has the factory's key and a blank copy of any chip, and none of the fleet's secrets.

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::hello::{Hello, hear, say};
use crate::versions::Terms;

/// What a caller says first to whoever answers with this chip.
async fn overhear<T>(chip: &TestChip, call: impl AsyncFnOnce(&str) -> T) -> Hello {
    let (listener, at) = listen().await;
    let answer = async {
        let peer = tls(chip).accept(listener.accept().await.unwrap().0).await;
        hear(&mut peer.unwrap().stream).await.unwrap()
    };
    tokio::join!(call(&at), answer).1
}

/// Why the host turns away a caller with this chip who says that. It must say nothing itself.
async fn refusal(host: Credentials, chip: &TestChip, hello: &Hello) -> LinkError {
    let (heard, answered) = meet(host, async |at| {
        let mut peer = tls(chip).connect(tcp(at).await).await?;
        say(&mut peer, hello).await?;
        hear(&mut peer.stream).await
    })
    .await;
    assert!(matches!(heard, Err(LinkError::Io(_))));
    answered.unwrap_err()
}

/// A new chip's disk is empty, so the charter that it goes by lacks that chip, and believes any later tenure.
#[tokio::test]
async fn a_new_chip_makes_no_link_with_a_blank_copy_that_sends_its_proof_back() {
    let [old, other, new] = chips();
    let mut caller = member(&new, &membership(&[&old, &other]));
    caller.membership.tenure.generation = 1;
    let (listener, at) = listen().await;
    let reflect = async {
        let mut peer = tls(&new).accept(listener.accept().await?.0).await?;
        let Ok(Hello::Member(proof, tenure, terms)) = hear(&mut peer.stream).await else {
            panic!("the dialer speaks first");
        };
        say(
            &mut peer,
            &Hello::Member(proof, Tenure { seat: 1, ..tenure }, terms),
        )
        .await
    };
    let (dialed, reflected) = tokio::join!(dial(caller, &at, 1), reflect);
    reflected.unwrap();
    assert!(matches!(dialed, Err(LinkError::OtherFleet)), "{dialed:?}");
}

#[tokio::test]
async fn a_proof_that_was_overheard_makes_no_link_on_another_connection() {
    let [a, b] = chips();
    let fleet = membership(&[&a, &b]);
    let proof = overhear(&b, async |at| dial(member(&a, &fleet), at, 1).await).await;
    let why = refusal(member(&b, &fleet), &a, &proof).await;
    assert!(matches!(why, LinkError::OtherFleet));
}

/// The attacker has a blank copy of each, and passes every hello on while both connections are open.
#[tokio::test]
async fn two_handshakes_cannot_be_spliced() {
    let [a, b] = chips();
    let fleet = membership(&[&a, &b]);
    let (listener, middle) = listen().await;
    let splice = async |at: &str| {
        let mut near = tls(&b).accept(listener.accept().await?.0).await?;
        let mut far = tls(&a).connect(tcp(at).await).await?;
        tokio::io::copy_bidirectional(&mut near.stream, &mut far.stream).await
    };
    let (dialed, (_, answered)) = tokio::join!(
        dial(member(&a, &fleet), &middle, 1),
        meet(member(&b, &fleet), splice)
    );
    assert!(dialed.is_err() && matches!(answered, Err(LinkError::OtherFleet)));
}

#[tokio::test]
async fn a_claim_that_was_overheard_gets_a_blank_copy_nothing() {
    let [a, b] = chips();
    let (fleet, copy) = (membership(&[&a, &b]), b.copy());
    assert!(is_welcomed(&b, &member(&a, &fleet)).await);
    let claim = overhear(&copy, async |at| ask_to_join(&b, at).await).await;
    let why = refusal(member(&a, &fleet), &copy, &claim).await;
    assert!(matches!(why, LinkError::Unexpected));
}

#[tokio::test]
async fn a_hello_out_of_turn_or_for_any_other_tenure_is_refused() {
    let [a, b, stranger] = chips();
    let fleet = membership(&[&a, &b]);
    let welcome = Hello::Welcome(membership(&[&a, &b]), None, false);
    let why = refusal(member(&b, &fleet), &a, &welcome).await;
    assert!(matches!(why, LinkError::Unexpected));
    for (seat, generation) in [(0, 0), (0, 255), (1, 0), (255, 255)] {
        for chip in [&a, &b, &stranger] {
            let terms = Terms {
                known: KNOWN,
                format: 5,
            };
            let hello = Hello::Member([0; 32], Tenure { seat, generation }, terms);
            refusal(member(&b, &fleet), chip, &hello).await;
        }
    }
}

#[tokio::test]
async fn no_length_in_a_hello_is_believed() {
    let [a, b] = chips();
    let fleet = membership(&[&a, &b]);
    let framed = |len: u16, body: &[u8]| [&[0, 6], &len.to_be_bytes(), body].concat();
    // A welcome whose charter has 2^63 seats.
    let endless = [&[2][..], &[0; 32], &[0x80; 9], &[1]].concat();
    for bytes in [
        framed(0, &[]),
        framed(u16::MAX, &[0; 9]),
        framed(u16::MAX, &[255; 65535]),
        framed(endless.len() as u16, &endless),
    ] {
        let (heard, answered) = meet(member(&b, &fleet), async |at| {
            let mut stream = tls(&a).connect(tcp(at).await).await?.stream;
            stream.write_all(&bytes).await?;
            stream.shutdown().await?;
            stream.read_u8().await
        })
        .await;
        assert!(heard.is_err() && answered.is_err());
    }
}

#[tokio::test]
async fn a_welcome_shows_who_founded_the_fleet_and_no_stranger_can_name_them() {
    use hushvault_ops::ceremony::{Custodian, sign};

    let [a, b, strangers] = chips();
    let founder = [Custodian::generate()];
    let founders = [founder[0].public_key()];
    let mut charter = membership(&[&a, &b]).charter;
    charter.custodians = founders.into();
    let fleet = hello::found(&tls(&a), &sign(charter, &founder)).unwrap();
    let mut forged = fleet.membership.clone();
    forged.charter.seats[0].chip = strangers.identity;
    for (host, offered, is_theirs) in [(&a, &fleet.membership, true), (&strangers, &forged, false)]
    {
        let (offer, _) = meet(member(host, offered), async |at| ask_to_join(&b, at).await).await;
        assert_eq!(offer.unwrap().is_founded_by(&founders), is_theirs);
    }
    assert!(!fleet.is_founded_by(&[]));
}
