//! Orders that the custodians did not give.

use hushvault_kernel::order::SignedOrder;
use hushvault_lab::ceremony::Custodian;
use hushvault_protocol::FleetId;

use super::*;

/// Each with the words of its refusal. It takes three of the `custodians`.
fn forgeries(order: &Reopening, custodians: &[Custodian]) -> Vec<(SignedOrder, &'static str)> {
    let by = |signers: &[Custodian]| sign(order.clone(), signers);
    let edited = |edit: &dyn Fn(&mut Reopening)| {
        let mut order = order.clone();
        edit(&mut order);
        sign(order, custodians)
    };
    let own = [(); 5].map(|()| Custodian::generate());
    let mut in_their_names = by(&own);
    for ((name, _), custodian) in in_their_names.signatures.iter_mut().zip(custodians) {
        *name = custodian.public_key();
    }
    let moved = |from: SignedOrder| SignedOrder {
        order: order.clone(),
        ..from
    };
    let (unsigned, no_majority) = ("signatures of 3 different", "a majority of the seats");
    vec![
        (by(&[]), unsigned),
        (by(&custodians[..2]), unsigned),
        (by(&[&custodians[..2], &custodians[..2]].concat()), unsigned),
        (by(&[&custodians[..2], &own].concat()), unsigned),
        (in_their_names, unsigned),
        (moved(edited(&|order| order.era += 1)), unsigned),
        (moved(edited(&|order| order.copies[4].index += 1)), unsigned),
        (
            moved(edited(&|order| order.incarnations[0].0[1] ^= 1)),
            unsigned,
        ),
        (
            edited(&|order| order.fleet = FleetId([1; 32])),
            "another fleet",
        ),
        (edited(&|order| order.incarnations.truncate(2)), no_majority),
        (
            edited(&|order| order.incarnations[0].0 = [0; 8]),
            no_majority,
        ),
        (
            edited(&|order| order.incarnations = vec![order.incarnations[0]; 3]),
            no_majority,
        ),
    ]
}

async fn assert_all_refuse(admins: &[Admin], order: &SignedOrder, words: &str) {
    for admin in admins {
        let refusal = admin.order(order).await.unwrap_err().to_string();
        assert!(refusal.contains(words), "{words:?} is not in {refusal:?}");
    }
}

#[tokio::test]
async fn an_order_that_is_forged_short_of_signatures_or_replayed_opens_nothing() {
    let rig = Rig::five().await;
    let (people, admins) = (rig.people(), rig.layout().admins());
    let custodians = rig.folder().ceremony().unwrap().custodians;
    let power_cut = async || {
        rig.boxes().iter().for_each(LocalBox::kill);
        rig.boxes().iter().for_each(|one| one.restart().unwrap());
        statuses(&admins).await
    };
    let highest_era = async || {
        statuses(&admins)
            .await
            .iter()
            .map(|status| status.marks.era)
            .max()
            .unwrap()
    };
    people.enroll(0..1);
    people.mistype(0..1, 9);

    let order = reckless_order(&rig, &power_cut().await);
    for (forgery, words) in forgeries(&order, &custodians) {
        assert_all_refuse(&admins, &forgery, words).await;
    }
    assert_closed(&people);
    assert!(highest_era().await < order.era);

    let genuine = sign(order, &custodians[2..]);
    for admin in &admins {
        admin.order(&genuine).await.ok();
    }
    rig.all_seated().await;
    people.mistype(0..1, 8);
    assert_all_refuse(&admins, &genuine, "already reached era").await;
    people.recover(0..1, 8, None);

    power_cut().await;
    assert_all_refuse(&admins, &genuine, "does not name this incarnation").await;
    assert_closed(&people);
    assert_eq!(highest_era().await, genuine.order.era);
}

#[tokio::test]
async fn a_box_that_alone_accepted_an_order_comes_back_by_another() {
    let rig = Rig::five().await;
    let (people, admins) = (rig.people(), rig.layout().admins());
    people.enroll(0..1);
    people.mistype(0..1, 9);

    let mut order = reckless_order(&rig, &statuses(&admins).await);
    order.copies.iter_mut().for_each(|copy| copy.index += 1000);
    admins[4]
        .order(&sign(order, &rig.folder().ceremony().unwrap().custodians))
        .await
        .unwrap();
    eventually("the box has left the era", async || {
        statuses(&admins).await[4].era == 2
    })
    .await;
    people.mistype(0..1, 8);

    rig.folder()
        .ceremony()
        .unwrap()
        .rejoin_stranded(PATIENCE)
        .await
        .unwrap();
    rig.all_seated().await;
    people.recover(0..1, 8, Some(4));
}
