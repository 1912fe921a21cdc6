//! Boxes of different releases meet.

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

fn versions(oldest: u16, newest: u16) -> Versions {
    Versions { oldest, newest }
}

/// A dialer and the box that it calls.
fn pair() -> [Credentials; 2] {
    let [a, b] = chips();
    let fleet = membership(&[&a, &b]);
    [member(&a, &fleet), member(&b, &fleet)]
}

/// What each makes of a call, when each has heard of its own format.
async fn call([dialer, host]: &[Credentials; 2], formats: [u16; 2]) -> [Result<u16, Mismatch>; 2] {
    let [ours, theirs] = formats.map(|format| {
        let mut in_force = host.keys.founding().clone();
        in_force.format = format;
        in_force
    });
    let (listener, at) = listen().await;
    let answer = async {
        match host.answer(listener.accept().await?.0, &theirs).await? {
            Greeted::Linked(link) => Ok(link),
            Greeted::Blank(_) => panic!("the dialer is a member"),
        }
    };
    let (dialed, answered) = tokio::join!(dialer.dial(tcp(&at).await, 1, &ours), answer);
    [(dialed, dialer, 1), (answered, host, 0)].map(|(link, end, peer)| {
        let noted = lock(&end.peers)[&peer].err();
        match link {
            Ok(link) if noted.is_none() => Ok(link.version()),
            Err(LinkError::Mismatch(mismatch)) if noted == Some(mismatch) => Err(mismatch),
            other => panic!("{:?}, and it noted {noted:?}", other.err()),
        }
    })
}

#[tokio::test]
async fn boxes_link_at_the_highest_version_that_both_know_or_both_name_the_mismatch() {
    let mut pair = pair();
    let (old, new) = (versions(6, 7), versions(8, 9));
    (pair[0].known.box_links, pair[1].known.box_links) = (old, new);
    let mismatch = |ours, theirs| Err(Mismatch::Links { ours, theirs });
    assert_eq!(
        call(&pair, [4, 4]).await,
        [mismatch(old, new), mismatch(new, old)]
    );
    pair[0].known.box_links = versions(7, 8);
    assert_eq!(call(&pair, [4, 4]).await, [Ok(8); 2]);
    pair[0].known.box_links = versions(6, 12);
    assert_eq!(call(&pair, [4, 4]).await, [Ok(9); 2]);
}

#[tokio::test]
async fn an_old_release_links_until_the_fleet_switches_and_is_then_told_why_not() {
    for new in 0..2 {
        let (mut pair, mut formats) = (pair(), [6, 6]);
        pair[new].known.formats = versions(5, 7);
        pair[1 - new].known.formats = versions(5, 6);
        assert!(call(&pair, formats).await.iter().all(Result::is_ok));
        formats[new] = 7;
        let met = call(&pair, formats).await;
        assert_eq!(met[new], Err(Mismatch::PeerIsOld(7, versions(5, 6))));
        assert_eq!(met[1 - new], Err(Mismatch::WeAreOld(7, versions(5, 6))));
        pair[1 - new].known.formats = versions(5, 7);
        assert!(call(&pair, formats).await.iter().all(Result::is_ok));
    }
}

#[tokio::test]
async fn a_box_of_release_0_2_0_gets_no_link_even_in_its_own_format() {
    for new in 0..2 {
        let mut pair = pair();
        pair[1 - new].known.formats = versions(5, 5);
        assert_eq!(call(&pair, [5, 5]).await[new], Err(Mismatch::PeerIsTooOld));
    }
}

#[tokio::test]
async fn a_box_of_release_0_1_0_is_told_our_version_and_gets_no_link() {
    let [old, host] = pair();
    let greet = async |at: &str| {
        let mut stream = old.tls.connect(tcp(at).await).await?.stream;
        stream.write_u16(5).await?;
        stream.flush().await?;
        stream.read_u16().await
    };
    let (told, answered) = meet_under(host.keys.founding(), &host, greet).await;
    assert_eq!(told.unwrap(), KNOWN.box_links.newest);
    assert!(matches!(answered, Err(LinkError::Mismatch(_))));
    let (ours, theirs) = (KNOWN.box_links, versions(5, 5));
    assert_eq!(lock(&host.peers)[&0], Err(Mismatch::Links { ours, theirs }));
}
