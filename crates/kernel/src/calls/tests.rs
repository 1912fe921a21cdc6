//! One box against a gateway that replays, splices and lies. The tests play the vault's part by hand.

mod batches;
mod reads;
mod rollback;
mod scopes;

use std::time::{Duration, UNIX_EPOCH};

use hushvault_edge::envelope::{Recipient, SealedCall, TicketExt};
use hushvault_edge::exchange;
use hushvault_edge::pass::MAX_TOKEN;
use hushvault_edge::password::{BackupKey, NewRecordExt, Stretched};
use hushvault_edge::token::Issuer;
use hushvault_protocol::envelope::{self, MAX_CALL};
use hushvault_protocol::exchange::{Binding, Share, Verifier};
use hushvault_protocol::fleet::Stretching;
use hushvault_protocol::pepper::{PepperCheck, PepperFingerprint};
use hushvault_protocol::reset::{ResetId, ResetSecret};
use hushvault_protocol::wire::{Aim, Enroll, NewRecord, Reset, Try};
use hushvault_protocol::{AccountId, EnrollmentId, MAX_VERSION, Version};

use super::*;
use crate::calls::requests::{Operation, Read};
use crate::consensus::context::{Decision, Outcome};
use crate::fixtures::context;
use crate::governance::keys::{AccountHash, Membership, Seed};
use crate::governance::order::OrderId;
use crate::ledger::Ledger;
use crate::ledger::command::{Attempt, Command};
use crate::ledger::record::Record;
use crate::ledger::rows::Found;
use crate::policy::admission::{Priority, Rank, Uses};

const RIGHT: u8 = 1;
const WRONG: u8 = 2;
/// The longest that a cost can be when it is encoded.
const COST: Stretching = Stretching {
    memory_kib: 4 << 20,
    passes: 255,
    lanes: 255,
};

struct Scene {
    keys: Arc<Keys>,
    shelf: Arc<Shelf>,
    now: SystemTime,
    era: u32,
    ballot: Option<OrderId>,
    /// If the machine's always comes out the same.
    entropy: Option<[u8; 32]>,
    /// If they are not the founders'.
    issuers: Option<Issuers>,
}

/// What a phone has from one `open`.
struct Opened {
    ticket: Box<envelope::Ticket>,
    share: Share,
}

fn ana() -> AccountId {
    AccountId::new("ana").unwrap()
}

fn password(number: u8) -> Stretched {
    Stretched::from_output(&[number; 32])
}

fn typed(number: u8) -> exchange::Prover {
    exchange::Prover::new(password(number), &rand::random())
}

fn answer(call: &SealedCall, step: Step) -> Answer {
    match step {
        Step::End(Ending {
            reply: Reply::Answer(sealed),
            ..
        }) => call.answers.open(&sealed).unwrap(),
        _ => panic!("the call was not answered"),
    }
}

fn found(version: Version, body: NewRecord) -> Box<Found> {
    let enrollment_id = EnrollmentId([1; 16]);
    Box::new(Found {
        quick_sites: Default::default(),
        version,
        record: Record {
            enrollment_id,
            body,
        },
        head: Default::default(),
        funds: Default::default(),
    })
}

fn is_unreadable(step: &Step) -> bool {
    matches!(
        step,
        Step::End(Ending {
            reply: Reply::Hint(Hint::Unreadable),
            ..
        })
    )
}

fn operation(step: Step) -> Operation {
    let Step::Request(request, _) = step else {
        panic!("the call did not reach the vault")
    };
    request.operation
}

fn trying(step: Step) -> Attempt {
    (operation(step).attempt().cloned()).expect("the call is not a try")
}

/// The try's attempt, as it goes into a batch.
fn logged(step: Step) -> Vec<u8> {
    crate::base::encode(&Command::Attempt(trying(step)))
}

impl Scene {
    /// The numbers are large, so that tickets and answers are as long as they can be.
    fn new() -> Self {
        let (keys, shelf) = (context(3).keys, Arc::<Shelf>::default());
        (Ledger::for_each_log(&keys).iter_mut()).for_each(|it| it.store.move_to(shelf.clone()));
        Self {
            keys,
            shelf,
            now: UNIX_EPOCH + Duration::from_secs(1 << 40),
            era: u32::MAX - 1,
            ballot: Some(OrderId([1; _])),
            entropy: None,
            issuers: None,
        }
    }

    fn opening_id(&self, reopenings: u32) -> OpeningId {
        let (era, ballot) = (self.era + reopenings, self.ballot);
        OpeningId { era, ballot }
    }

    fn binding(&self) -> Binding {
        Binding {
            fleet: self.keys.fleet(),
            account: ana(),
        }
    }

    fn record(&self, number: u8) -> NewRecord {
        NewRecord::new(
            &self.binding(),
            &password(number),
            COST,
            None,
            &BackupKey::new([5; 32]),
        )
    }

    fn seal(&self, account: AccountId, token: String, purpose: Purpose) -> SealedCall {
        let fleet = Recipient::new(self.keys.fleet(), &self.keys.public_key()).unwrap();
        fleet.seal(
            &Open {
                account,
                token,
                purpose,
            },
            &mut rand::rng(),
        )
    }

    fn opening(&self, purpose: Purpose) -> SealedCall {
        let token = Issuer::from_seed([9; 32]).mint(
            &self.keys.fleet(),
            &ana(),
            self.now,
            Duration::from_secs(60),
        );
        self.seal(ana(), token, purpose)
    }

    fn start(&self, bytes: &[u8]) -> Step {
        let issuers = (self.issuers.as_ref()).unwrap_or(&self.keys.founding().charter.issuers);
        let circumstances = Circumstances {
            now: self.now,
            opening: self.opening_id(0),
            issuers,
            shelf: &self.shelf,
        };
        let entropy = self.entropy.unwrap_or_else(rand::random);
        Call::unseal(&self.keys, circumstances, bytes, entropy).map_or_else(Step::End, Call::start)
    }

    /// The same, but a write's ticket is issued at once, as by a vault in format 5.
    fn deliver(&self, bytes: &[u8]) -> Step {
        match self.start(bytes) {
            Step::Request(it, requesting)
                if matches!(it.operation, Operation::Read(Read::Funds)) =>
            {
                requesting.answered(it.receipt.decide(Decision::Funds(Funds::Unstated, 0)))
            }
            step => step,
        }
    }

    /// Delivers an `open` while the account has this password at this version.
    fn open(&self, call: &SealedCall, number: u8, version: Version) -> Opened {
        self.exchange(call, number, version, Decision::Located)
    }

    fn exchange(
        &self,
        call: &SealedCall,
        number: u8,
        version: Version,
        found: fn(Box<Found>) -> Decision,
    ) -> Opened {
        match self.located(call, self.record(number), version, found) {
            Answer::Exchange {
                ticket,
                share,
                version: told,
                cost: COST,
            } if told == version && ticket.shows(None) => Opened { ticket, share },
            other => panic!("{other:?}"),
        }
    }

    fn located(
        &self,
        call: &SealedCall,
        body: NewRecord,
        version: Version,
        found: fn(Box<Found>) -> Decision,
    ) -> Answer {
        let Step::Request(request, requesting) = self.deliver(&call.bytes) else {
            panic!("the box did not look")
        };
        let decision = found(self::found(version, body));
        answer(call, requesting.answered(request.receipt.decide(decision)))
    }

    fn opened(&self) -> Opened {
        self.open(&self.opening(Purpose::Exchange), RIGHT, MAX_VERSION - 2)
    }

    fn write_ticket(&self) -> Box<envelope::Ticket> {
        let open = self.opening(Purpose::Write);
        match answer(&open, self.deliver(&open.bytes)) {
            Answer::Ticket(ticket) => ticket,
            other => panic!("{other:?}"),
        }
    }

    fn message(&self, opened: &Opened, typed: &exchange::Prover) -> Try {
        let (_, proof) = typed.prove(&self.binding(), &opened.share).unwrap();
        Try {
            account: ana(),
            share: typed.share(),
            proof,
            aim: Aim::Recover,
            earlier: Vec::new(),
        }
    }

    fn resetting(&self, ticket: &envelope::Ticket, record: NewRecord) -> SealedCall {
        let reset = Reset {
            id: ResetId([1; _]),
            secret: BackupKey::new([5; 32]).reset_secret(&self.binding()),
            record,
        };
        ticket.seal(&Finish::Reset(reset), rand::random())
    }

    fn finishing(&self, opened: &Opened, typed: &exchange::Prover) -> SealedCall {
        opened
            .ticket
            .seal(&Finish::Try(self.message(opened, typed)), rand::random())
    }
}

#[test]
fn the_ticket_from_a_replayed_open_cannot_be_spliced_into_a_finish() {
    let scene = Scene::new();
    let open = scene.opening(Purpose::Exchange);
    let (first, second) = (scene.open(&open, RIGHT, 1), scene.open(&open, RIGHT, 1));
    let mut finish = scene.finishing(&first, &typed(RIGHT)).bytes;
    trying(scene.deliver(&finish));
    finish[1..][..size_of_val(&second.ticket.sealed)].copy_from_slice(&second.ticket.sealed.0);
    assert!(is_unreadable(&scene.deliver(&finish)));
    assert_ne!(first.ticket.key.expose(), second.ticket.key.expose());
}

#[test]
fn an_open_that_is_replayed_gets_a_new_y_and_an_answer_under_a_new_key() {
    let scene = Scene::new();
    let open = scene.opening(Purpose::Exchange);
    assert_ne!(
        scene.open(&open, RIGHT, 1).share,
        scene.open(&open, RIGHT, 1).share
    );

    let denied = scene.seal(ana(), "junk".into(), Purpose::Status);
    let [one, two] = [(); 2].map(|()| match scene.deliver(&denied.bytes) {
        Step::End(Ending {
            reply: Reply::Answer(sealed),
            ..
        }) => sealed,
        _ => panic!(),
    });
    assert!(one.0.iter().zip(two.0).filter(|(a, b)| *a == b).count() < 20);
}

/// Two shares with one `y` differ by `(w0 − w0′)·N`, against which passwords can be tested offline. For one password,
/// they are equal.
#[test]
fn entropy_that_repeats_gives_no_y_and_no_tickets_key_to_two_calls_or_two_records() {
    let scene = Scene {
        entropy: Some([0; _]),
        ..Scene::new()
    };
    let [one, other] = [(); 2].map(|()| scene.opening(Purpose::Exchange));
    let first = scene.open(&one, RIGHT, 1);
    for second in [scene.open(&other, RIGHT, 1), scene.open(&one, RIGHT, 2)] {
        assert_ne!(first.share, second.share);
        assert_ne!(first.ticket.key.expose(), second.ticket.key.expose());
    }
}

#[test]
fn a_reset_names_its_key_to_the_line_only_if_it_keeps_it_and_has_waited_only_if_its_ticket_has() {
    let scene = Scene::new();
    let resetting = |ticket: &envelope::Ticket, key| {
        let (key, binding) = (BackupKey::new([key; 32]), scene.binding());
        scene.resetting(
            ticket,
            NewRecord::new(&binding, &password(RIGHT), COST, None, &key),
        )
    };
    let ticket = scene.opened().ticket;
    let named = |key| match operation(scene.deliver(&resetting(&ticket, key).bytes)) {
        Operation::Reset(resetting) => resetting.key,
        _ => panic!("the call is not a reset"),
    };
    assert!(named(5).is_some() && named(6).is_none());

    let has_waited = |ticket| matches!(scene.deliver(&resetting(ticket, 5).bytes), Step::Request(it, _) if it.has_waited);
    let waited = scene
        .exchange(
            &scene.opening(Purpose::Exchange),
            RIGHT,
            7,
            Decision::Settled,
        )
        .ticket;
    assert!(has_waited(&waited) && !has_waited(&ticket));

    // Only under a plain `open`'s ticket may a repeat have begun after that ticket's version.
    let after_its_version = |ticket| match operation(scene.deliver(&resetting(ticket, 5).bytes)) {
        Operation::Reset(resetting) => resetting.earliest - resetting.of.version,
        _ => panic!("the call is not a reset"),
    };
    let next = |at| Decision::Next {
        at,
        has_turn: false,
    };
    let handed_on = (scene.exchange(&resetting(&ticket, 5), RIGHT, 7, next)).ticket;
    assert_eq!(
        [&*ticket, &*waited, &*handed_on].map(after_its_version),
        [1, 0, 0]
    );
}

/// No phone resets a record that has another pepper, or lowers a cost. So neither reset could follow the other.
#[test]
fn resets_with_another_pepper_or_cost_do_not_stand_for_each_other() {
    let scene = Scene::new();
    let (ticket, cheaper) = (scene.opened().ticket, Stretching { passes: 3, ..COST });
    let [one, same, other] = [(1, COST), (2, COST), (1, cheaper)].map(|(number, cost)| {
        let record = NewRecord {
            cost,
            ..scene.record(number)
        };
        match operation(scene.deliver(&scene.resetting(&ticket, record).bytes)) {
            Operation::Reset(resetting) => resetting.key,
            _ => panic!("the call is not a reset"),
        }
    });
    assert!(one == same && one != other);

    let [right, wrong] = [1, 2].map(|byte| {
        let pepper_check = Some(PepperCheck([byte; _]));
        let record = NewRecord {
            pepper_check,
            ..scene.record(1)
        };
        scene.keys.reset_key(scene.keys.hash(&ana()), &record)
    });
    assert_ne!(right, wrong);
}

#[test]
fn the_check_that_stands_for_no_pepper_is_taken_only_by_a_fleet_with_none() {
    for pepper in [None, Some(PepperFingerprint([1; _]))] {
        let mut scene = Scene::new();
        let mut charter = scene.keys.founding().charter.clone();
        charter.pepper = pepper;
        scene.keys = Arc::new(Keys::new(&Membership {
            seed: Seed::new([0; _]),
            charter,
            tenure: Default::default(),
            signatures: Vec::new(),
        }));
        let record = NewRecord {
            pepper_check: Some(PepperCheck::NO_PEPPER),
            ..scene.record(1)
        };
        let call = scene.resetting(&scene.opened().ticket, record);
        let step = scene.deliver(&call.bytes);
        assert!(match pepper {
            None => matches!(operation(step), Operation::Reset(_)),
            Some(_) => matches!(answer(&call, step), Answer::Invalid(Objection::PepperCheck)),
        });
    }
}

#[test]
fn a_write_goes_first_by_its_ticket_and_a_recovery_by_its_aim() {
    let scene = Scene::new();
    let finishing = |opened: &Opened, aim| {
        let message = scene.message(opened, &typed(RIGHT));
        (opened.ticket).seal(&Finish::Try(Try { aim, ..message }), rand::random())
    };
    let goes_first = |opened: &Opened| {
        [Aim::Erase, Aim::Recover, Aim::RecoverAgain].map(|aim| {
            let step = scene.deliver(&finishing(opened, aim).bytes);
            matches!(step, Step::Request(request, _) if request.goes_first)
        })
    };
    let first = scene.opened();
    assert_eq!(goes_first(&first), [false, false, true]);
    let turn = |at| Decision::Next { at, has_turn: true };
    let next = scene.exchange(&finishing(&first, Aim::Erase), RIGHT, 7, turn);
    assert_eq!(goes_first(&next), [true, false, true]);
}

#[test]
fn a_change_hears_that_the_key_is_the_same_only_if_it_and_the_next_record_both_keep_it() {
    let scene = Scene::new();
    let record = |key| {
        NewRecord::new(
            &scene.binding(),
            &password(RIGHT),
            COST,
            None,
            &BackupKey::new([key; 32]),
        )
    };
    for (own, next, is_same) in [(5, 5, true), (5, 6, false), (6, 5, false), (6, 6, false)] {
        let (opened, aim) = (scene.opened(), Aim::Change(record(own)));
        let message = scene.message(&opened, &typed(RIGHT));
        let call = (opened.ticket).seal(&Finish::Try(Try { aim, ..message }), rand::random());
        let turn = |at| Decision::Next { at, has_turn: true };
        let answer = scene.located(&call, record(next), MAX_VERSION - 1, turn);
        assert_eq!(
            <&str>::from(answer),
            if is_same { "same_key" } else { "exchange" }
        );
    }
}

#[test]
fn no_bit_of_a_call_can_be_changed() {
    let scene = Scene::new();
    for call in [
        scene.opening(Purpose::Write),
        scene.finishing(&scene.opened(), &typed(RIGHT)),
    ] {
        for at in 0..call.bytes.len() {
            let mut changed = call.bytes.clone();
            changed[at] ^= 1 << (at % 8);
            assert!(
                is_unreadable(&scene.deliver(&changed))
                    && is_unreadable(&scene.deliver(&call.bytes[..at]))
            );
        }
    }
}

#[test]
fn an_answer_opens_only_for_its_own_call_even_under_the_same_ticket() {
    let (scene, open) = (Scene::new(), Scene::new().opened());
    let [first, second] = [WRONG, RIGHT].map(|number| scene.finishing(&open, &typed(number)));
    let Step::Request(request, requesting) = scene.deliver(&first.bytes) else {
        panic!()
    };
    let wrong = (request.receipt).decide(Decision::Answer(Answer::Wrong { guesses_left: 9 }));
    let Step::End(Ending {
        reply: Reply::Answer(sealed),
        ..
    }) = requesting.answered(wrong)
    else {
        panic!()
    };
    assert!(first.answers.open(&sealed).is_some() && second.answers.open(&sealed).is_none());
}

/// Code that only carries batches once told right from wrong by looking for the same 16 bytes twice.
#[test]
fn a_right_attempt_in_a_batch_does_not_show_two_equal_proofs() {
    let scene = Scene::new();
    let call = scene.finishing(&scene.opened(), &typed(RIGHT));
    let bytes = logged(scene.deliver(&call.bytes));
    let distinct = std::collections::BTreeSet::from_iter(bytes.windows(16));
    assert_eq!(distinct.len(), bytes.windows(16).len());
}

/// A host could otherwise try its own password on its own account, and have any other account's key for it.
#[test]
fn the_outcome_of_another_request_is_not_believed() {
    let scene = Scene::new();
    let call = scene.finishing(&scene.opened(), &typed(WRONG));
    let (Step::Request(_, requesting), Step::Request(other, _)) =
        (scene.deliver(&call.bytes), scene.deliver(&call.bytes))
    else {
        panic!()
    };
    let step = requesting.answered(other.receipt.decide(Decision::Answer(Answer::Changed)));
    assert!(matches!(step, Step::End(ending) if ending.reply == Reply::Hint(Hint::GaveUp)));
}

#[test]
fn right_and_wrong_passwords_and_every_aim_look_alike_until_the_commit() {
    let scene = Scene::new();
    let opened = scene.opened();
    let mut sizes = Vec::new();
    for (number, aim) in [
        (RIGHT, Aim::Recover),
        (WRONG, Aim::Erase),
        (WRONG, Aim::Change(scene.record(3))),
    ] {
        let call = opened.ticket.seal(
            &Finish::Try(Try {
                aim,
                ..scene.message(&opened, &typed(number))
            }),
            [0; 16],
        );
        sizes.push((call.bytes.len(), logged(scene.deliver(&call.bytes)).len()));
    }
    assert!(sizes.iter().all(|size| *size == sizes[0]), "{sizes:?}");
}

#[test]
fn a_try_keeps_its_id_under_any_ticket_and_names_the_version_of_that_ticket() {
    let (scene, retried) = (Scene::new(), typed(WRONG));
    let attempt = |version, typed: &exchange::Prover| {
        let opened = scene.open(&scene.opening(Purpose::Exchange), RIGHT, version);
        trying(scene.deliver(&scene.finishing(&opened, typed).bytes))
    };
    let (first, second, other) = (
        attempt(1, &retried),
        attempt(2, &retried),
        attempt(2, &typed(WRONG)),
    );
    assert_eq!(
        (first.try_id, first.version, second.version),
        (second.try_id, 1, 2)
    );
    assert_ne!(first.try_id, other.try_id);
}

#[test]
fn a_ticket_from_another_era_or_long_ago_compares_nothing_but_still_asks_what_became_of_its_try() {
    let scene = Scene::new();
    let opened = scene.opened();
    let finish = scene.finishing(&opened, &typed(WRONG));
    let try_id = trying(scene.deliver(&finish.bytes)).try_id;
    let enroll = Finish::Enroll(Enroll {
        id: EnrollmentId([1; 16]),
        version: 0,
        record: scene.record(3),
    });
    let enroll = scene.write_ticket().seal(&enroll, rand::random());
    let reset = scene.resetting(&opened.ticket, scene.record(3));
    let reset_id = scene.keys.reset(scene.keys.hash(&ana()), &ResetId([1; _]));
    for later in [
        Scene {
            ballot: Some(OrderId([2; _])),
            ..Scene::new()
        },
        // A rollback to before format 7.
        Scene {
            ballot: None,
            ..Scene::new()
        },
        Scene {
            era: scene.era + 1,
            ..Scene::new()
        },
        Scene {
            now: scene.now + Duration::from_secs(600),
            ..Scene::new()
        },
    ] {
        for (call, own) in [(&finish, try_id), (&reset, reset_id)] {
            assert!(
                matches!(operation(later.deliver(&call.bytes)), Operation::Read(Read::Recall(id)) if id == own)
            );
        }
        assert!(matches!(
            answer(&enroll, later.deliver(&enroll.bytes)),
            Answer::Again
        ));
    }
}

fn rank(uses: &Uses, call: Result<Call, Ending>, sealed: Rank) -> Rank {
    let mut priority = Priority::of(sealed);
    uses.opened(Duration::ZERO, call.ok().unwrap().caller, &mut priority);
    priority.rank
}

#[test]
fn an_expired_ticket_comes_after_current_ones_and_after_those_that_a_reopening_ended() {
    let scene = Scene::new();
    let finish = scene.finishing(&scene.opened(), &typed(RIGHT));
    let ranks = [(0, 0), (0, 1), (600, 0)].map(|(seconds, reopenings)| {
        let circumstances = Circumstances {
            now: scene.now + Duration::from_secs(seconds),
            opening: scene.opening_id(reopenings),
            issuers: &scene.keys.founding().charter.issuers,
            shelf: &scene.shelf,
        };
        let call = Call::unseal(&scene.keys, circumstances, &finish.bytes, rand::random());
        rank(&Uses::default(), call, Rank::Finishing)
    });
    assert_eq!(ranks, [Rank::Finishing, Rank::Finishing, Rank::Deferred]);
}

/// A flood can ask for many tokens, and use only those whose fingerprints begin alike.
#[test]
fn tokens_that_were_picked_for_their_fingerprints_still_show_an_account_to_be_flooded() {
    let (scene, uses) = (Scene::new(), Uses::default());
    let (fleet, now) = (scene.keys.fleet(), scene.now);
    let issuers = &scene.keys.founding().charter.issuers;
    let lives = (60..3000).map(Duration::from_secs);
    let tokens = lives.map(|life| Issuer::from_seed([9; 32]).mint(&fleet, &ana(), now, life));
    let picked =
        tokens.filter(|it| issuers.verify(it, &fleet, now).unwrap().fingerprint.0[0] % 32 == 0);
    let ranks = picked.take(10).map(|token| {
        let open = scene.seal(ana(), token, Purpose::Exchange);
        let circumstances = Circumstances {
            now,
            opening: scene.opening_id(0),
            issuers,
            shelf: &scene.shelf,
        };
        let call = Call::unseal(&scene.keys, circumstances, &open.bytes, [0; 32]);
        rank(&uses, call, Rank::Opening)
    });
    assert_eq!(Vec::from_iter(ranks)[9], Rank::Deferred);
}

#[test]
fn a_ticket_with_another_last_byte_does_not_open() {
    let scene = Scene::new();
    let mut opened = scene.opened();
    *opened.ticket.sealed.0.last_mut().unwrap() ^= 1;
    let finish = scene.finishing(&opened, &typed(RIGHT));
    assert!(is_unreadable(&scene.deliver(&finish.bytes)));
}

#[test]
fn a_call_for_another_fleet_does_not_open_even_if_both_have_one_seed() {
    let (scene, other) = (
        Scene::new(),
        Scene {
            keys: context(5).keys,
            ..Scene::new()
        },
    );
    assert!(is_unreadable(
        &other.deliver(&scene.opening(Purpose::Write).bytes)
    ));
    assert!(is_unreadable(&other.deliver(
        &scene.finishing(&scene.opened(), &typed(RIGHT)).bytes
    )));
}

#[test]
fn a_token_or_a_ticket_serves_only_its_own_account() {
    let (scene, bo) = (Scene::new(), AccountId::new("bo").unwrap());
    let token = Issuer::from_seed([9; 32]).mint(
        &scene.keys.fleet(),
        &bo,
        scene.now,
        Duration::from_secs(60),
    );
    let open = scene.seal(ana(), token, Purpose::Exchange);
    assert!(matches!(
        answer(&open, scene.deliver(&open.bytes)),
        Answer::Denied(Denial::OtherAccount)
    ));

    let opened = scene.opened();
    let finish = opened.ticket.seal(
        &Finish::Try(Try {
            account: bo,
            ..scene.message(&opened, &typed(RIGHT))
        }),
        [0; 16],
    );
    assert!(matches!(
        answer(&finish, scene.deliver(&finish.bytes)),
        Answer::Invalid(Objection::OtherTicket)
    ));
}

#[test]
fn a_ticket_serves_only_the_purpose_that_it_was_opened_for_even_when_it_is_out_of_date() {
    let scene = Scene::new();
    let opened = scene.opened();
    let write = scene.write_ticket();
    let enroll = Finish::Enroll(Enroll {
        id: EnrollmentId([1; 16]),
        version: 0,
        record: scene.record(3),
    });
    let reset = Finish::Reset(Reset {
        id: ResetId([1; 16]),
        secret: ResetSecret::new([1; 32]),
        record: scene.record(3),
    });
    let recover = Finish::Try(scene.message(&opened, &typed(RIGHT)));
    let borrowed = Finish::Try(Try {
        account: AccountId::new("bo").unwrap(),
        ..scene.message(&opened, &typed(RIGHT))
    });
    let later = Scene {
        era: scene.era + 1,
        ..Scene::new()
    };
    for (ticket, finish) in [
        (&opened.ticket, borrowed),
        (&opened.ticket, enroll),
        (&opened.ticket, Finish::Delete),
        (&write, reset),
        (&write, recover),
    ] {
        let call = ticket.seal(&finish, rand::random());
        for at in [&scene, &later] {
            assert!(matches!(
                answer(&call, at.deliver(&call.bytes)),
                Answer::Invalid(Objection::OtherTicket)
            ));
        }
    }
}

#[test]
fn an_account_that_has_had_all_its_writes_can_only_be_erased() {
    let scene = Scene::new();
    let opened = scene.open(&scene.opening(Purpose::Exchange), RIGHT, MAX_VERSION - 1);
    let [change, erasure] = [Aim::Change(scene.record(3)), Aim::Erase].map(|aim| {
        let message = scene.message(&opened, &typed(RIGHT));
        (opened.ticket).seal(&Finish::Try(Try { aim, ..message }), rand::random())
    });
    let refusal = answer(&change, scene.deliver(&change.bytes));
    assert!(matches!(
        refusal,
        Answer::Invalid(Objection::TooManyChanges)
    ));
    trying(scene.deliver(&erasure.bytes));
}

#[test]
fn a_bad_share_or_record_is_invalid_and_never_reaches_the_vault() {
    let scene = Scene::new();
    let opened = scene.opened();
    let good = scene.message(&opened, &typed(RIGHT));
    let change = |record| Try {
        aim: Aim::Change(record),
        ..good.clone()
    };
    for (bad, objection) in [
        (
            Try {
                share: Share([0; 32]),
                ..good.clone()
            },
            Objection::Share,
        ),
        (
            Try {
                earlier: vec![good.share; 10],
                ..good.clone()
            },
            Objection::Malformed,
        ),
        (
            change(NewRecord {
                cost: Stretching {
                    passes: 256,
                    ..COST
                },
                ..scene.record(3)
            }),
            Objection::Cost,
        ),
        (
            change(NewRecord {
                verifier: Verifier::new([255; 64]),
                ..scene.record(3)
            }),
            Objection::Verifier,
        ),
        (
            change(NewRecord {
                pepper_check: Some(PepperCheck([1; _])),
                ..scene.record(3)
            }),
            Objection::PepperCheck,
        ),
    ] {
        let call = opened.ticket.seal(&Finish::Try(bad), rand::random());
        assert!(
            matches!(answer(&call, scene.deliver(&call.bytes)), Answer::Invalid(found) if found == objection)
        );
    }
}

#[test]
fn the_longest_name_and_token_fit_into_a_call() {
    let name = AccountId::new("n".repeat(255)).unwrap();
    assert!(
        Scene::new()
            .seal(name, "t".repeat(MAX_TOKEN), Purpose::Recall(Share([1; 32])))
            .bytes
            .len()
            <= MAX_CALL
    );
}
