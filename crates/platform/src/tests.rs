//! Who gets a link, and who gets the fleet's secrets, over real TLS.

use hushvault_kernel::amendment::{Amendment, InForce, Provision, Tenure};
use hushvault_kernel::keys::Keys;
use hushvault_kernel::keys::Membership;
use hushvault_ops::factory::Factory;

use tokio::net::TcpListener;

use self::fixtures::{TestChip, membership};
use super::*;

mod hostile;
mod versions;

#[path = "../../chip/src/tests/fixtures.rs"]
mod fixtures;

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn tcp(address: &str) -> TcpStream {
    TcpStream::connect(address).await.unwrap()
}

async fn ask_to_join(chip: &TestChip, address: &str) -> Result<Offer, LinkError> {
    let claimant = chip.hold().unwrap().claimant().unwrap();
    hello::ask_to_join(&tls(chip), &claimant, tcp(address).await).await
}

impl TestChip {
    fn copy(&self) -> Self {
        let mut copy = Self::new(&Factory::generate());
        std::fs::copy(&self.path, &copy.path).unwrap();
        copy.identity = self.identity;
        copy
    }
}

fn chips<const N: usize>() -> [TestChip; N] {
    let factory = Factory::generate();
    std::array::from_fn(|_| TestChip::new(&factory))
}

fn tls(chip: &TestChip) -> ChipTls {
    ChipTls::new(&chip.hold().unwrap().device, None).unwrap()
}

fn member(chip: &TestChip, membership: &Membership) -> Credentials {
    let seat = membership
        .charter
        .seat_of(&chip.identity)
        .unwrap_or_default();
    let mut held = chip.hold().unwrap();
    if seat == 0 && held.membership().is_none() {
        // So that it keeps claims. Some tests' memberships are not sound.
        held.join(membership.clone(), None, false).ok();
    }
    Credentials {
        tls: ChipTls::new(&held.device, None).unwrap(),
        keys: Arc::new(Keys::new(membership)),
        roll: Roll::new(held.claims()).into(),
        known: KNOWN,
        peers: Default::default(),
        membership: Membership {
            tenure: Tenure {
                seat,
                generation: 0,
            },
            ..membership.clone()
        },
    }
}

async fn dial(caller: Credentials, address: &str, seat: Seat) -> Result<(), LinkError> {
    caller
        .dial(tcp(address).await, seat, caller.keys.founding())
        .await
        .map(drop)
}

/// What the caller and the host each make of one call.
async fn meet<T>(
    host: Credentials,
    call: impl AsyncFnOnce(&str) -> T,
) -> (T, Result<Option<Seat>, LinkError>) {
    meet_under(host.keys.founding(), &host, call).await
}

/// The vault admits everyone.
async fn meet_under<T>(
    in_force: &InForce,
    host: &Credentials,
    call: impl AsyncFnOnce(&str) -> T,
) -> (T, Result<Option<Seat>, LinkError>) {
    let (listener, address) = listen().await;
    let answer = async {
        match host.answer(listener.accept().await?.0, in_force).await? {
            Greeted::Linked(link) => Ok(Some(link.seat())),
            Greeted::Blank(applicant) => {
                host.admit(applicant, false, |_, _| Ok(()))?.give().await?;
                Ok(None)
            }
        }
    };
    tokio::join!(call(&address), answer)
}

#[tokio::test]
async fn two_members_link_and_the_seat_comes_from_the_chip() {
    let [a, b, c] = chips();
    let fleet = membership(&[&a, &b, &c]);
    let met = meet(member(&c, &fleet), async |at| {
        dial(member(&b, &fleet), at, 2).await
    })
    .await;
    assert!(matches!(met, (Ok(_), Ok(Some(1)))));
    let misled = meet(member(&c, &fleet), async |at| {
        dial(member(&a, &fleet), at, 1).await
    })
    .await;
    assert!(matches!(misled, (Err(LinkError::OtherSeat(2)), Err(_))));
}

/// What a blank chip makes of a welcome from a giver that checks nothing.
async fn offered(
    giver: &TestChip,
    offer: &Membership,
    blank: &TestChip,
) -> Result<Offer, LinkError> {
    let (listener, at) = listen().await;
    let mut offer = offer.clone();
    offer.tenure.seat = offer.charter.seat_of(&blank.identity).unwrap();
    let give = async {
        let mut peer = tls(giver).accept(listener.accept().await?.0).await?;
        hello::hear(&mut peer.stream).await.unwrap();
        hello::say(&mut peer, &hello::Hello::Welcome(offer, None, false)).await
    };
    tokio::join!(ask_to_join(blank, &at), give).0
}

async fn is_welcomed(chip: &TestChip, host: &Credentials) -> bool {
    let join = async |at: &str| ask_to_join(chip, at).await;
    meet_under(host.keys.founding(), host, join).await.0.is_ok()
}

#[tokio::test]
async fn a_seat_gets_the_secrets_until_its_chip_has_linked() {
    let [a, b] = chips();
    let fleet = membership(&[&a, &b]);
    let (host, peer) = (member(&a, &fleet), member(&b, &fleet));
    assert!(is_welcomed(&b, &host).await);
    assert!(
        is_welcomed(&b, &host).await,
        "the first welcome may be lost"
    );
    let call = async |at: &str| host.dial(tcp(at).await, 1, host.keys.founding()).await;
    meet(peer, call).await.1.unwrap();
    assert!(!is_welcomed(&b, &host).await, "the two have linked");
}

#[tokio::test]
async fn a_welcome_says_whether_the_fleet_has_opened() {
    let [a, b] = chips();
    let (host, (listener, at)) = (member(&a, &membership(&[&a, &b])), listen().await);
    for late in [false, true] {
        let welcome = async {
            let caller = host.answer(listener.accept().await?.0, host.keys.founding());
            let Ok(Greeted::Blank(applicant)) = caller.await else {
                panic!("a blank chip applies");
            };
            let welcome = host.admit(applicant, late, |_, _| Ok(()));
            welcome.unwrap().give().await
        };
        let (offer, _) = tokio::join!(ask_to_join(&b, &at), welcome);
        assert_eq!(offer.unwrap().late, late);
    }
}

/// See `journal/bugs/stand-in-is-not-sealed.md`.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_blank_copy_that_asks_before_its_original_gets_nothing() {
    let [a, b] = chips();
    let (host, copy) = (member(&a, &membership(&[&a, &b])), b.copy());
    assert!(
        !is_welcomed(&copy, &host).await,
        "known issue: nothing tells the two apart"
    );
}

#[tokio::test]
async fn a_founder_that_was_kept_out_of_every_opening_welcomes_no_chip_twice() {
    let [a, b] = chips();
    let (fleet, copy) = (membership(&[&a, &b]), b.copy());
    // The founder restarts in between.
    assert!(is_welcomed(&b, &member(&a, &fleet)).await);
    assert!(!is_welcomed(&copy, &member(&a, &fleet)).await);
    assert!(
        is_welcomed(&b, &member(&a, &fleet)).await,
        "the first welcome may be lost"
    );
    assert!(!is_welcomed(&a, &member(&a, &fleet)).await);
}

/// A chip that comes later is the log's to remember: see `a_copy_of_a_new_chip_gets_nothing_though_its_original_has_yet_to_vote`.
#[tokio::test]
async fn no_box_welcomes_a_blank_copy_of_a_chip_that_has_joined_and_has_yet_to_vote() {
    let [a, b, c] = chips();
    let (fleet, copy) = (membership(&[&a, &b, &c]), c.copy());
    assert!(is_welcomed(&c, &member(&a, &fleet)).await);
    for host in [&a, &b] {
        assert!(!is_welcomed(&copy, &member(host, &fleet)).await);
    }
}

#[tokio::test]
async fn frames_and_pings_cross_a_link_whole_and_in_order() {
    let [a, b] = chips();
    let fleet = membership(&[&a, &b]);
    let (caller, host) = (member(&a, &fleet), member(&b, &fleet));
    let (keys, listener) = (&host.keys, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let sizes = [1, kernel::MAX_FRAME, 2];
    let frames = sizes.map(|size| kernel::Wire::received(keys, vec![7; size].into()));
    let send = async {
        let tcp = tcp(&listener.local_addr().unwrap().to_string()).await;
        let link = caller.dial(tcp, 1, keys.founding()).await.unwrap();
        link.split().0.send(Some(9), &frames).await.unwrap()
    };
    let receive = async {
        let caller = host.answer(listener.accept().await.unwrap().0, keys.founding());
        let Ok(Greeted::Linked(link)) = caller.await else {
            panic!("a member gets a link");
        };
        let mut receiver = link.split().1;
        let time = std::cell::Cell::new(0);
        for sent in &frames {
            let frame;
            (receiver, frame) = receiver.receive(|it| time.set(it)).await.unwrap();
            assert!(frame.expose(keys) == sent.expose(keys) && time.get() == 9);
        }
    };
    tokio::join!(send, receive);
}

#[tokio::test]
async fn a_seated_chip_with_another_seed_gets_no_link() {
    let [a, b] = chips();
    let (ours, theirs) = (membership(&[&a, &b]), membership(&[&a, &b]));
    let met = meet(member(&b, &ours), async |at| {
        dial(member(&a, &theirs), at, 1).await
    })
    .await;
    assert!(matches!(met, (Err(_), Err(LinkError::OtherFleet))));
}

#[tokio::test]
async fn a_seated_chip_is_given_the_secrets() {
    let [a, b] = chips();
    let fleet = membership(&[&a, &b]);
    let (given, _) = meet(member(&a, &fleet), async |at| ask_to_join(&b, at).await).await;
    assert_eq!(given.unwrap().membership.seed.expose(), fleet.seed.expose());
}

#[tokio::test]
async fn a_genuine_chip_without_a_seat_is_given_nothing() {
    let [a, operators] = chips();
    let met = meet(member(&a, &membership(&[&a])), async |at| {
        ask_to_join(&operators, at).await
    })
    .await;
    assert!(matches!(
        met,
        (Err(LinkError::Io(_)), Err(LinkError::NoSeat(_)))
    ));
}

#[tokio::test]
async fn a_chip_from_another_factory_is_given_nothing_even_with_a_seat() {
    let ([a], [forged]) = (chips(), chips());
    // The forger trusts our factory, so only our own check can end the handshake.
    let (genuine, own) = (a.hold().unwrap(), forged.hold().unwrap());
    let device = hushvault_chip::Device {
        format: own.device.format,
        key: own.device.key.clone(),
        certificate: own.device.certificate.clone(),
        factory_root: genuine.device.factory_root.clone(),
        sealing_key: own.device.sealing_key.clone(),
    };
    drop(genuine);
    let host = member(&a, &membership(&[&a, &forged]));
    let (given, answered) = meet(host, async |at| {
        let tls = ChipTls::new(&device, None).unwrap();
        hello::ask_to_join(&tls, &device.key, tcp(at).await).await
    })
    .await;
    assert!(given.is_err());
    assert!(
        answered
            .unwrap_err()
            .to_string()
            .contains("invalid peer certificate")
    );
}

#[tokio::test]
async fn an_unfounded_box_takes_no_charter_that_is_invalid_or_leaves_out_the_sender() {
    let [a, b] = chips();
    let mut lenient = membership(&[&a, &b]);
    lenient.charter.guesses = 11;
    let mut known_to_all = membership(&[&a, &b]);
    known_to_all.seed = hushvault_kernel::keys::Seed::public_for_tests();
    for offer in [lenient, known_to_all, membership(&[&b])] {
        let given = offered(&a, &offer, &b).await;
        assert!(matches!(given, Err(LinkError::BadOffer)));
    }
    assert!(offered(&a, &membership(&[&a, &b]), &b).await.is_ok());
}

#[tokio::test]
async fn a_new_chip_gets_the_secrets_only_once_its_amendment_is_in_force_and_the_old_one_no_link() {
    let [old, host, new] = chips();
    let fleet = membership(&[&old, &host]);
    let (keys, change) = (
        Keys::new(&fleet),
        Provision::NewChip {
            seat: 0,
            chip: new.identity,
        },
    );
    let amended = keys
        .founding()
        .preview(&Amendment {
            fleet: keys.fleet(),
            serial: 1,
            nonce: 0,
            change,
        })
        .unwrap();
    let join = async |at: &str| ask_to_join(&new, at).await;
    assert!(matches!(
        meet(member(&host, &fleet), join).await,
        (Err(_), Err(LinkError::NoSeat(_)))
    ));

    let given = meet_under(&amended, &member(&host, &fleet), join)
        .await
        .0
        .unwrap()
        .membership;
    assert_eq!(
        given.tenure,
        Tenure {
            seat: 0,
            generation: 1
        }
    );
    for in_force in [keys.founding(), &amended] {
        let caller = Credentials {
            membership: given.clone(),
            ..member(&new, &fleet)
        };
        let met = meet_under(in_force, &member(&host, &fleet), async |at| {
            dial(caller, at, 1).await
        })
        .await;
        assert!(matches!(met, (Ok(()), Ok(Some(0)))));
    }
    let met = meet_under(&amended, &member(&host, &fleet), async |at| {
        dial(member(&old, &fleet), at, 1).await
    })
    .await;
    assert!(matches!(met, (Err(_), Err(LinkError::NoSeat(_)))));
}

#[tokio::test]
async fn the_founders_chip_takes_no_seed_from_a_peer() {
    let [founder, false_chip] = chips();
    let offer = membership(&[&founder, &false_chip]);
    let given = offered(&false_chip, &offer, &founder).await;
    assert!(matches!(given, Err(LinkError::BadOffer)));
}

#[tokio::test]
async fn a_fleet_on_tpms_gives_nothing_to_a_seated_key_with_no_evidence_or_anothers() {
    use hushvault_kernel::governance::Signature;
    use hushvault_kernel::releases::{Approvals, Measurement, Release, TpmTerms};

    use hushvault_chip::tpm::evidence::{AttestationKey, Evidence, Quote, Unproven};

    let [host, operators, genuine] = chips();
    let (mut fleet, measurement) = (membership(&[&host, &operators]), Measurement([1; 32]));
    let approvals = Approvals {
        least_version: 1,
        releases: vec![Release {
            version: 1,
            measurement,
        }],
    };
    fleet.charter.tpm = Some(TpmTerms {
        makers: Vec::new(),
        approvals,
    });
    let met = meet(member(&host, &fleet), async |at| {
        ask_to_join(&operators, at).await
    })
    .await;
    assert!(matches!(
        met,
        (Err(LinkError::Io(_)), Err(LinkError::Unexpected))
    ));

    for (identity, why) in [
        (genuine.identity, Unproven::OtherChip),
        (operators.identity, Unproven::Quote),
    ] {
        let quote = Quote {
            key: AttestationKey([0; 64]),
            attest: Vec::new(),
            signature: Signature([0; 64]),
        };
        let evidence = Evidence {
            identity,
            witness: identity,
            measurement,
            certificates: Vec::new(),
            quote,
        };
        let (heard, answered) = meet(member(&host, &fleet), async |at| {
            let mut peer = tls(&operators).connect(tcp(at).await).await?;
            hello::say(&mut peer, &hello::Hello::Attested(evidence.clone().into())).await?;
            hello::hear(&mut peer.stream).await
        })
        .await;
        assert!(
            heard.is_err() && matches!(answered, Err(LinkError::Unproven(found)) if found == why)
        );
    }
}
