//! What a box tells the phone of a worn account.

use hushvault_protocol::pace::QuickSites;
use hushvault_protocol::wire::{Purpose, Reply};

use crate::by_hand::{Link, opening};
use crate::rig::*;

#[tokio::test]
async fn a_phone_hears_of_one_site_fewer_for_each_typo_after_the_fifth() {
    let rig = Rig::on_files().await;
    rig.people().enroll(0..1);
    for left in (1..10).rev() {
        rig.people().mistype(0..1, left);
        eventually("it hears of a site for each open lane", async || {
            let call = opening(&rig, rig.token(0), Purpose::Exchange);
            let mut link = Link::to(&rig, 0).await;
            link.send(&call.bytes).await;
            let Reply::Answer(sealed) = link.reply().await else {
                return false;
            };
            let answer = call.answers.open(&sealed).unwrap();
            let told = QuickSites::from_salt(sealed.0.first_chunk().unwrap(), &answer).unwrap();
            (0..5).filter(|site| told.include(*site)).count() == usize::from(left.min(5))
        })
        .await;
    }
}
