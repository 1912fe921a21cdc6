//! A guesser who chooses his points, and his calls' neighbours, to make a box's own checks give a verdict.

use curve25519_dalek::Scalar;
use hushvault_edge::envelope::{SealedCall, TicketExt};
use hushvault_edge::exchange::Prover;
use hushvault_edge::password::{BackupKey, NewRecordExt, Stretched};
use hushvault_link::{self as link, ToBox, ToGateway};
use hushvault_protocol::EnrollmentId;
use hushvault_protocol::exchange::{Binding, M, Offset, Share};
use hushvault_protocol::pepper::PepperCheck;
use hushvault_protocol::wire::{
    Aim, Answer, Enroll, Finish, NewRecord, Objection, Purpose, Reply, Try,
};

use super::*;
use crate::by_hand::{Link, opening};

/// Sends them in one write, so that they meet in a batch, and again whichever the box had no time for.
async fn ask_together(link: &mut Link, calls: &[&SealedCall]) -> Vec<Answer> {
    let mut answers = Vec::from_iter(calls.iter().map(|_| None));
    eventually("the box answers each", async || {
        let (mut frames, mut due) = (Vec::new(), 0);
        for (at, call) in calls.iter().enumerate() {
            if answers[at].is_none() {
                let call = ToBox::Call {
                    number: at as u64,
                    call: &call.bytes,
                    report: Default::default(),
                };
                link::write(&call, &mut frames);
                due += 1;
            }
        }
        link.write_all(&frames).await.unwrap();
        while due > 0 {
            if let ToGateway::Reply { number, reply, .. } = link.hear().await.unwrap() {
                let at = number as usize;
                if let Reply::Answer(sealed) = reply {
                    answers[at] = Some(calls[at].answers.open(&sealed).unwrap());
                }
                due -= 1;
            }
        }
        answers.iter().all(Option::is_some)
    })
    .await;
    answers.into_iter().flatten().collect()
}

#[tokio::test]
async fn no_choice_of_points_raises_a_boxs_alarm_or_spoils_a_neighbour() {
    let rig = Rig::five().await;
    let (mut link, file) = (Link::to(&rig, 0).await, rig.folder().fleet_file().unwrap());
    let binding = Binding {
        fleet: file.fleet,
        account: account(0),
    };
    let [right, wrong] = [1, 2].map(|it| move || Stretched::from_output(&[it; 32]));
    let open = |purpose| opening(&rig, rig.token(0), purpose);
    let Answer::Ticket(ticket) = link.ask(&open(Purpose::Write)).await else {
        panic!("no ticket")
    };
    let (key, check) = (BackupKey::new([5; 32]), Some(PepperCheck([1; _])));
    let enroll = Finish::Enroll(Enroll {
        id: EnrollmentId([1; 16]),
        version: 0,
        record: NewRecord::new(&binding, &right(), file.stretching, check, &key),
    });
    let enrolled = link.ask(&ticket.seal(&enroll, rand::random())).await;
    assert!(matches!(enrolled, Answer::Enrolled { .. }), "{enrolled:?}");

    // The first two make `Z` the identity if they are right. The fourth share is its offset times `G`.
    let provers = [(right(), 0), (wrong(), 0), (right(), 7)];
    let provers = provers.map(|(password, x)| Prover::new(password, &[x; 64]));
    let [zero, other, honest] = provers.each_ref().map(Prover::share);
    let unmasked = M.share(&Scalar::ONE, &Scalar::ZERO);
    let shares = [
        zero,
        other,
        honest,
        unmasked,
        Share([255; 32]),
        Share([0; 32]),
    ];
    for size in (1..=12).chain([17, 33]) {
        let opened = link.ask(&open(Purpose::CurrentExchange)).await;
        let Answer::Exchange { ticket, share, .. } = opened else {
            panic!("{opened:?}")
        };
        let kinds = Vec::from_iter((0..size).map(|at| (at + size - 1) % shares.len()));
        let prove = |kind: usize| provers[kind.min(2)].prove(&binding, &share).unwrap();
        let calls = Vec::from_iter(kinds.iter().map(|&kind| {
            let guess = Try {
                account: account(0),
                share: shares[kind],
                proof: prove(kind).1,
                aim: Aim::Recover,
                earlier: Vec::new(),
            };
            let offset = Offset::new(Scalar::ONE.to_bytes());
            ticket.seal(&Finish::AnchoredTry(guess, offset), rand::random())
        }));
        let answers = ask_together(&mut link, &Vec::from_iter(&calls)).await;
        for (kind, answer) in kinds.into_iter().zip(answers) {
            match (kind, answer) {
                (0 | 2, Answer::Key { proof, parcel, .. }) => {
                    let wrapped = prove(kind).0.open(&proof, &parcel).unwrap();
                    assert_eq!(right().unwrap(&wrapped).unwrap().expose(), key.expose());
                }
                (1 | 3, Answer::Wrong { guesses_left }) => assert!(guesses_left >= 8),
                (4 | 5, Answer::Invalid(Objection::Share)) => {}
                other => panic!("in a batch of {size}: {other:?}"),
            }
        }
    }
    let status = link.ask(&open(Purpose::Status)).await;
    assert!(matches!(status, Answer::Active { guesses_left: 8 }));
    let admin = &rig.layout().admins()[0];
    assert_eq!(metric(admin, "curves_fell_back").await, 0);
    let has_vectors = metric(admin, "curves_in_vectors").await == 1;
    if !has_vectors {
        eprintln!("only the library was tested: this processor lacks the instructions");
    }
}
