//! A token's scope, against a client that sends whatever it likes under whichever ticket it can get.

use hushvault_protocol::fleet::RootKey;
use hushvault_protocol::moving::{Destination, Move, Predecessor};
use hushvault_protocol::scope::Scope;

use super::*;
use crate::ledger::rows::TicketHead;

impl Scene {
    fn opening_within(&self, scope: Scope, purpose: Purpose) -> SealedCall {
        let now = self.now.duration_since(UNIX_EPOCH).unwrap();
        let (issuer, valid) = (
            Issuer::from_seed([9; 32]),
            now..now + Duration::from_secs(60),
        );
        let token = issuer.mint_scoped(&self.keys.fleet(), &ana(), valid, [0; _], scope, None);
        self.seal(ana(), token, purpose)
    }

    fn allows(&self, call: &SealedCall) -> bool {
        match self.deliver(&call.bytes) {
            step @ Step::End(_) => match answer(call, step) {
                Answer::Denied(Denial::OutOfScope) | Answer::Invalid(Objection::OtherTicket) => {
                    false
                }
                Answer::Ticket(_) => true,
                other => panic!("{other:?}"),
            },
            _ => true,
        }
    }

    /// The operations that reach the vault.
    fn possible_within(&self, scope: Scope) -> Vec<&'static str> {
        let mut tickets = Vec::new();
        for purpose in [
            Purpose::Exchange,
            Purpose::CurrentExchange,
            Purpose::Reset,
            Purpose::Write,
        ] {
            let open = self.opening_within(scope, purpose);
            if self.allows(&open) && purpose != Purpose::Write {
                tickets.push(self.open(&open, RIGHT, 1).ticket);
            } else if let Answer::Ticket(ticket) = answer(&open, self.deliver(&open.bytes)) {
                tickets.push(ticket);
            }
        }
        let (message, record) = (
            self.message(&self.opened(), &typed(RIGHT)),
            self.record(RIGHT),
        );
        let trying = |aim| {
            Finish::Try(Try {
                aim,
                ..message.clone()
            })
        };
        let enroll = Enroll {
            id: EnrollmentId([1; _]),
            version: 0,
            record: record.clone(),
        };
        let reset = Reset {
            id: ResetId([1; _]),
            secret: ResetSecret::new([1; _]),
            record: record.clone(),
        };
        let finishes = [
            ("enroll", Finish::Enroll(enroll)),
            ("recover", trying(Aim::Recover)),
            ("recover", trying(Aim::RecoverAgain)),
            ("change", trying(Aim::Change(record))),
            ("erase", trying(Aim::Erase)),
            ("reset", Finish::Reset(reset)),
            ("delete", Finish::Delete),
        ];
        let is_possible = |finish| {
            tickets
                .iter()
                .any(|it| self.allows(&it.seal(finish, rand::random())))
        };
        let mut names = Vec::from_iter(
            finishes
                .iter()
                .filter(|it| is_possible(&it.1))
                .map(|it| it.0),
        );
        names.dedup();
        names
    }
}

#[test]
fn each_scope_lets_exactly_its_own_operations_reach_the_vault() {
    let scene = Scene::new();
    let all = ["enroll", "recover", "change", "erase", "reset", "delete"];
    for set in 0..1 << all.len() {
        let words = Vec::from_iter(
            (0..all.len())
                .filter(|at| set >> at & 1 == 1)
                .map(|at| all[at]),
        );
        let scope = [&["status"], &words[..]]
            .concat()
            .join(" ")
            .parse()
            .unwrap();
        assert_eq!(scene.possible_within(scope), words);
        assert!(scene.allows(&scene.opening_within(scope, Purpose::Status)));
    }
}

/// The libraries deny these unsent, so their cases never ask a box.
#[test]
fn a_record_is_parked_or_leaves_only_within_its_scope() {
    let scene = Scene::new();
    let park = Move::Park {
        id: EnrollmentId([1; _]),
        from: Predecessor {
            fleet: scene.keys.fleet(),
            root: RootKey([1; _]),
        },
        version: 1,
        record: scene.record(RIGHT),
    };
    let leave = Move::Leave {
        version: 1,
        to: Destination([1; _]),
        secret: Some(ResetSecret::new([1; _])),
    };
    for (scope, allowed) in [
        ("recover change erase reset delete enroll", [true, false]),
        ("recover change erase reset delete move", [false, true]),
        ("enroll", [false, false]),
    ] {
        let open = scene.opening_within(scope.parse().unwrap(), Purpose::Move);
        let Answer::Ticket(ticket) = answer(&open, scene.deliver(&open.bytes)) else {
            panic!("there is no ticket")
        };
        let seal = |step: &Move| ticket.seal(&Finish::Move(ana(), step.clone()), rand::random());
        assert_eq!([&park, &leave].map(|it| scene.allows(&seal(it))), allowed);
    }
}

#[test]
fn a_token_for_the_status_gets_no_ticket_and_no_tries_fate() {
    let (scene, status) = (Scene::new(), "status".parse().unwrap());
    let recalls = [
        Purpose::Recall(typed(RIGHT).share()),
        Purpose::RecallReset(ResetId([1; _])),
    ];
    let tickets = [
        Purpose::Exchange,
        Purpose::CurrentExchange,
        Purpose::Reset,
        Purpose::Write,
    ];
    for purpose in recalls.into_iter().chain(tickets) {
        assert!(!scene.allows(&scene.opening_within(status, purpose)));
    }
}

/// Otherwise such an account's `finish` would read the disk.
#[test]
fn beside_the_scope_a_ticket_has_room_for_a_head_with_three_wrong_tries_after_ten_years() {
    let now = UNIX_EPOCH + Duration::from_secs(1 << 31);
    let scene = Scene {
        now,
        era: 9,
        ..Scene::new()
    };
    let opened = scene.open(&scene.opening(Purpose::Exchange), RIGHT, 1);
    let call = opened.ticket.seal(&Finish::Delete, rand::random());
    let Some(Envelope::Finish(envelope)) = Envelope::of(&call.bytes) else {
        panic!("it is no finish")
    };
    let (ticket, _) = Ticket::open(&scene.keys, envelope).unwrap();
    let rest = encode(&ticket).len() - encode(&TicketHead::default()).len();
    assert!(rest + encode(&(30_000_000_000_u64, vec![0_u8; 27])).len() <= envelope::TICKET_ROOM);
}

#[test]
fn only_a_token_that_could_end_a_free_name_brings_a_strangers_count() {
    let may_lock = |words: &str| words.parse::<Scope>().unwrap().may_lock();
    assert_eq!(
        ["delete", "enroll recover", "enroll move"].map(may_lock),
        [true; 3]
    );
    assert_eq!(
        ["enroll reset", "recover move", "status"].map(may_lock),
        [false; 3]
    );
}
