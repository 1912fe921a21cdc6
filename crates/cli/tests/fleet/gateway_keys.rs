//! Adding and revoking gateways, while the boxes run.

use std::fs;
use std::time::Duration;

use hushvault_box::Config;
use hushvault_lab::folder::Member;
use hushvault_link::handshake::GatewayId;

use crate::by_hand::Link;
use crate::rig::*;

fn change_list(rig: &Rig, number: usize, change: impl Fn(&mut Vec<GatewayId>)) {
    let path = rig.folder().config(number);
    let mut config = Config::load(&path).unwrap();
    change(&mut config.gateways);
    fs::write(path, config.to_toml().unwrap()).unwrap();
}

#[tokio::test]
async fn a_gateway_that_no_box_knows_says_so_and_serves_once_it_is_listed() {
    let rig = Rig::five().await;
    let gateway = &rig.gateways()[0];
    let key = rig.folder().home_of(Member::Gateway(0)).join("link.key");
    fs::remove_file(&key).unwrap();
    let id = succeed(hushvault(["make", "gateway"]).arg(key), "");
    gateway.restart().unwrap();
    let advice = format!("this gateway; add \"{id}\" to `gateways`");
    for words in [
        "the box does not know",
        "not ready: no box that answers knows",
    ] {
        eventually(words, async || {
            gateway.log().contains(&format!("{words} {advice}"))
        })
        .await;
    }
    assert!(!gateway.admin.is_ready().await);

    let id = serde_json::from_value(id.into()).unwrap();
    (0..5).for_each(|number| change_list(&rig, number, |list| list.push(id)));
    eventually("every box knows it", async || {
        let metrics = gateway.admin.metrics().await.unwrap();
        metrics.contains("boxes_refusing 0") && gateway.admin.is_ready().await
    })
    .await;
    rig.gateways()[1..].iter().for_each(|other| other.kill());
    rig.people().enroll(0..1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_config_that_is_cut_short_revokes_nobody_and_a_whole_one_ends_a_live_link() {
    let rig = Rig::five().await;
    let (path, one) = (rig.folder().config(0), &rig.boxes()[0]);
    let mut thief = Link::to(&rig, 0).await;
    // It keeps talking, or its silence would end the link.
    let talking = tokio::spawn(async move {
        while thief.hear().await.is_some() {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let mut ping = Vec::new();
            hushvault_link::write(&hushvault_link::ToBox::Ping(0), &mut ping);
            thief.write_all(&ping).await.ok();
        }
    });
    let has_links = async |count: usize| {
        let metrics = one.admin.metrics().await.unwrap();
        metrics.contains(&format!("hushvault_gateway_links {count}\n"))
    };
    eventually("all are linked", async || has_links(6).await).await;

    let whole = fs::read_to_string(&path).unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    for length in (0..whole.trim_end().len()).rev() {
        file.set_len(length as u64).unwrap();
        assert!(Config::load(&path).map_or(true, |it| it.gateways.len() == 6));
    }
    eventually("it warns", async || one.log().contains("the last gateways")).await;
    assert!(has_links(6).await && !talking.is_finished());

    fs::write(&path, whole).unwrap();
    let stolen = rig.folder().spare_gateway_key().unwrap().id();
    change_list(&rig, 0, |list| list.retain(|id| *id != stolen));
    let ended = tokio::time::timeout(PATIENCE, talking).await;
    ended.unwrap().unwrap();
    assert!(has_links(5).await);
}
