//! A stranger at a box's ports, or the thief of a gateway's key, who has no token and sends no call that admission could refuse.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hushvault_kernel::amendment::{Amendment, Provision};
use hushvault_link::{self as link, ToBox, ToGateway};

use super::*;
use crate::by_hand::Link;

/// The bound is from below, so a busy machine cannot fail it.
#[tokio::test]
#[ignore = "slow"]
async fn a_link_that_floods_pings_or_scraps_is_left_unread() {
    const BURST: usize = 1000;
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    for frame in [
        ToBox::Ping(1),
        ToBox::Call {
            number: 0,
            call: &[],
            report: Default::default(),
        },
    ] {
        let (mut link, mut bytes, started) = (Link::to(&rig, 0).await, Vec::new(), Instant::now());
        link::write(&frame, &mut bytes);
        for count in [BURST, 1] {
            link.write_all(&bytes.repeat(count)).await.unwrap();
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

#[tokio::test]
#[ignore = "slow"]
async fn a_flood_of_false_signatures_at_the_admin_ports_stops_no_box() {
    let rig = Rig::five().await;
    rig.people().enroll(0..10);
    let admins = rig.layout().admins();
    let custodians = rig.folder().ceremony().unwrap().custodians;
    let mut order = reckless_order(&rig, &statuses(&admins).await);
    let succession = Amendment {
        fleet: order.fleet,
        serial: 8,
        nonce: 0,
        change: Provision::Custodians {
            custodians: Vec::new(),
            threshold: 1,
        },
    };
    let mut forged = sign(succession, &custodians);
    forged.order.serial += 1;
    order.successions = vec![forged; 45];
    let order = sign(order, &[]);
    let refusal = admins[0].order(&order).await.unwrap_err().to_string();
    assert!(refusal.contains("signatures of 3"), "{refusal}");

    let pester = async |admin: &Admin| loop {
        admin.order(&order).await.ok();
    };
    let flood = join_all(admins[..3].iter().cycle().take(3 * 64).map(pester));
    let folder = rig.folder().path().to_owned();
    let people = tokio::task::spawn_blocking(move || {
        std::thread::sleep(Duration::from_secs(3));
        People(&folder).recover(0..10, 10, None)
    });
    tokio::select! {
        _ = flood => {}
        served = people => served.unwrap(),
    }
}
