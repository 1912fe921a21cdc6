//! Calls that share a batch share nothing else.

use rand::seq::IndexedRandom;

use super::*;
use crate::ledger::command::Attempt;

impl Scene {
    /// Takes the calls as far as the vault, together.
    fn deliver_all(&self, calls: &[&[u8]]) -> Vec<Step> {
        let circumstances = Circumstances {
            now: self.now,
            opening: self.opening_id(0),
            issuers: &self.keys.founding().charter.issuers,
            shelf: &self.shelf,
        };
        let mut opened = Vec::new();
        let unsealed = Call::unseal_all(&self.keys, circumstances, calls, [0; 32]).into_iter();
        let ended = Vec::from_iter(unsealed.map(|it| it.map(|call| opened.push(call)).err()));
        let mut started = Call::start_all(opened).into_iter();
        let step = |ending: Option<_>| ending.map_or_else(|| started.next().unwrap(), Step::End);
        ended.into_iter().map(step).collect()
    }
}

/// All that came of a call, but for its randomness.
fn result(call: &SealedCall, step: Step) -> String {
    match &step {
        Step::Request(
            Request {
                operation: Operation::Recover(_) | Operation::Write(_),
                ..
            },
            _,
        ) => format!("{:?}", logged(step)),
        Step::Request(request, _) => format!("{:?}", request.account),
        _ if is_unreadable(&step) => "unreadable".into(),
        _ => format!("{:?}", answer(call, step)),
    }
}

#[test]
fn each_call_of_a_mixed_batch_gets_what_it_gets_alone() {
    let mut scene = Scene::new();
    let expired = scene.finishing(&scene.opened(), &typed(RIGHT));
    scene.now += Duration::from_secs(3600);
    let open = |name: &str, issuer| {
        let (account, life) = (AccountId::new(name).unwrap(), Duration::from_secs(60));
        let token =
            Issuer::from_seed([issuer; 32]).mint(&scene.keys.fleet(), &account, scene.now, life);
        scene.seal(account, token, Purpose::Exchange)
    };
    let spoil = |mut call: SealedCall, spoil: fn(&mut Vec<u8>)| {
        let mut bytes = call.bytes.to_vec();
        spoil(&mut bytes);
        call.bytes = bytes;
        call
    };
    let finish = |number| scene.finishing(&scene.opened(), &typed(number));
    let opened = scene.opened();
    let no_point = Try {
        share: Share([255; 32]),
        ..scene.message(&opened, &typed(RIGHT))
    };
    let calls = [
        open("ana", 9),
        open("bo", 9),
        open("cy", 8),
        spoil(open("ana", 9), |it| it[1100] ^= 1),
        spoil(open("ana", 9), Vec::clear),
        finish(RIGHT),
        finish(WRONG),
        spoil(finish(RIGHT), |it| it[9] ^= 1),
        opened.ticket.seal(&Finish::Try(no_point), rand::random()),
        expired,
    ];
    for size in 0..40 {
        let batch = Vec::from_iter((0..size).flat_map(|_| calls.choose(&mut rand::rng())));
        let steps = scene.deliver_all(&Vec::from_iter(batch.iter().map(|it| &it.bytes[..])));
        assert_eq!(steps.len(), size);
        for (call, step) in batch.into_iter().zip(steps) {
            assert_eq!(result(call, step), result(call, scene.deliver(&call.bytes)));
        }
    }
}

#[test]
fn copies_of_an_open_in_one_batch_each_get_their_own_y_and_their_own_record() {
    let scene = Scene::new();
    let open = scene.opening(Purpose::Exchange);
    let is_refused = |place: usize| place % 4 == 1;
    let locate = |(place, step)| {
        let Step::Request(request, requesting) = step else {
            panic!("the box did not look")
        };
        let decision = match is_refused(place) {
            true => Decision::Hint(Hint::GaveUp),
            false => Decision::Located(found(1, scene.record(place as u8 % 3))),
        };
        (requesting, request.receipt.decide(decision))
    };
    let steps = scene.deliver_all(&[&open.bytes[..]; 15]).into_iter();
    let answered = Requesting::answered_all(steps.enumerate().map(locate).collect());
    let mut shares = Vec::new();
    for (place, step) in answered
        .into_iter()
        .enumerate()
        .filter(|it| !is_refused(it.0))
    {
        let Answer::Exchange { ticket, share, .. } = answer(&open, step) else {
            panic!("no exchange was offered")
        };
        assert!(!shares.contains(&share));
        shares.push(share);
        let message = scene.message(
            &Opened {
                ticket: ticket.clone(),
                share,
            },
            &typed(place as u8 % 3),
        );
        let (id, proof) = (
            scene.keys.try_id(scene.keys.hash(&ana()), &message.share),
            message.proof.clone(),
        );
        let right = Attempt::new(
            &scene.keys,
            (scene.keys.hash(&ana()), 1, id),
            &proof,
            &proof,
        );
        let finish = ticket.seal(&Finish::Try(message), rand::random());
        assert_eq!(
            logged(scene.deliver(&finish.bytes)),
            encode(&Command::Attempt(right))
        );
    }
}
