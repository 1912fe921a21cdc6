//! A stranger at a box's port for gateways, who has no token and sends no call that admission could refuse.

use std::time::{Duration, Instant};

use hushvault_link::{self as link, ToBox, ToGateway};
use tokio::io::AsyncWriteExt;

use super::*;
use crate::by_hand::Link;

/// The bound is from below, so a busy machine cannot fail it.
#[tokio::test]
async fn a_link_that_floods_pings_or_scraps_is_left_unread() {
    const BURST: usize = 1000;
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    for frame in [
        ToBox::Ping(1),
        ToBox::Call {
            number: 0,
            suspect: false,
            call: &[],
        },
    ] {
        let (mut link, mut bytes, started) = (Link::to(&rig, 0).await, Vec::new(), Instant::now());
        link::write(&frame, &mut bytes);
        for count in [BURST, 1] {
            link.stream.write_all(&bytes.repeat(count)).await.unwrap();
            for _ in 0..count {
                while matches!(
                    link.hear().await.unwrap(),
                    ToGateway::State { ping: None, .. }
                ) {}
            }
        }
        assert!(
            started.elapsed() > Duration::from_secs(1),
            "{BURST} took {:?}",
            started.elapsed()
        );
    }
    rig.people().recover(0..1, 10, Some(0));
}
