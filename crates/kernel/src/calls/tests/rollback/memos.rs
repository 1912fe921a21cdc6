//! The same box meets a phone that has restarted with a try in doubt, and a thief who has that phone's memo.

use hushvault_protocol::exchange::Proof;
use hushvault_protocol::wire::Link;

use super::*;
use crate::governance::budget::Budget;
use crate::governance::keys::AccountHash;

const STORED: [u8; 32] = [3; _];
const TYPO: u8 = 2;

impl OneBox {
    fn enrolled() -> Self {
        let mut one = Self::opened_in(1);
        one.enroll(1);
        one
    }

    /// A try that has yet to be delivered, and its memo.
    fn noted(&mut self, password: u8, memos: &[&[u8]]) -> (SealedCall, Vec<u8>) {
        let (opened, typed) = (self.exchange(), typed(password));
        let link = |memo: &&[u8]| Link {
            memo: memo.to_vec(),
            offset: typed.offset_from(&STORED),
        };
        let [call, memo] = [
            Finish::TryAfter(
                self.scene.message(&opened, &typed),
                memos.iter().map(link).collect(),
            ),
            Finish::Memo(typed.share(), typed.offset_from(&STORED)),
        ]
        .map(|it| opened.ticket.seal(&it, rand::random()));
        (call, memo.bytes)
    }

    pub(super) fn says(&mut self, call: &SealedCall) -> String {
        format!("{:?}", self.call(call).unwrap())
    }

    fn tries(&mut self, password: u8, memos: &[&[u8]]) -> String {
        let (call, _) = self.noted(password, memos);
        self.says(&call)
    }

    pub(super) fn reset_to(&mut self, password: u8) {
        let ticket = self.exchange().ticket;
        let reset = self.scene.resetting(&ticket, self.scene.record(password));
        assert_eq!(self.says(&reset), "Changed");
    }
}

#[test]
fn a_typo_that_comes_with_its_memos_is_one_guess_in_whatever_order_they_arrive() {
    for order in [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ] {
        let mut one = OneBox::enrolled();
        let (first, memo) = one.noted(TYPO, &[]);
        let (second, next) = one.noted(TYPO, &[&memo]);
        let calls = [
            first,
            second,
            one.noted(TYPO, &[b"damaged", &memo, &next]).0,
        ];
        let answers = [
            "Wrong { guesses_left: 9 }",
            "Retyped { memo: 0, guesses_left: 9 }",
            "Retyped { memo: 1, guesses_left: 9 }",
        ];
        for at in order.repeat(2) {
            assert_eq!(one.says(&calls[at]), answers[at], "{order:?}");
        }
        assert_eq!(one.engine.vault.status().spent(Budget::Allowance), 1);
        assert!(one.tries(1, &[&memo]).starts_with("Key"));
        assert_eq!(one.engine.vault.status().spent(Budget::Allowance), 0);
    }
}

#[test]
fn the_right_password_gets_its_key_beside_its_own_memo() {
    let mut one = OneBox::enrolled();
    let (first, memo) = one.noted(1, &[]);
    assert!(one.tries(1, &[&memo]).starts_with("Key"));
    one.call(&first);
    assert!(one.tries(1, &[&memo]).starts_with("Key"));
}

#[test]
fn every_other_password_that_comes_with_a_memo_costs_a_guess() {
    let mut one = OneBox::enrolled();
    let (first, memo) = one.noted(TYPO, &[]);
    let (kept, _) = one.noted(TYPO, &[&memo]);
    one.call(&first);
    for left in (0..9).rev() {
        let known = format!("Retyped {{ memo: 0, guesses_left: {} }}", left + 1);
        assert_eq!(one.tries(TYPO, &[&memo]), known);
        let counted = format!("Wrong {{ guesses_left: {left} }}");
        assert_eq!(one.tries(10 + left, &[&memo]), counted);
    }
    assert_eq!(one.says(&kept), "Locked");
}

#[test]
fn a_try_that_cannot_be_counted_does_not_show_whether_it_fits_a_memo() {
    let mut one = OneBox::enrolled();
    let (first, memo) = one.noted(TYPO, &[]);
    one.call(&first);
    let kept = [TYPO, 4].map(|it| one.noted(it, &[&memo]).0);
    one.scene.era = 2;
    assert_eq!(kept.each_ref().map(|it| one.call(it).is_some()), [false; 2]);
    one.scene.era = 1;
    one.reset_to(5);
    assert_eq!(kept.each_ref().map(|it| one.says(it)), ["Again"; 2]);
}

#[test]
fn a_memo_for_an_earlier_record_neither_hides_the_key_nor_spares_a_guess() {
    for (password, answer) in [(TYPO, "Key"), (5, "Wrong { guesses_left: 8 }")] {
        let mut one = OneBox::enrolled();
        let (first, memo) = one.noted(TYPO, &[]);
        one.call(&first);
        one.reset_to(password);
        assert!(one.tries(TYPO, &[&memo]).starts_with(answer));
    }
}

#[test]
fn a_memo_that_is_made_anew_gets_no_counted_guess_compared_with_a_later_record() {
    let mut one = OneBox::enrolled();
    let (opened, guess) = (one.exchange(), typed(TYPO));
    one.call(&one.scene.finishing(&opened, &guess));
    one.reset_to(TYPO);
    let memo = Finish::Memo(guess.share(), guess.offset_from(&STORED));
    let memo = one.exchange().ticket.seal(&memo, rand::random());
    assert!(one.tries(TYPO, &[&memo.bytes]).starts_with("Retyped"));
}

/// See `journal/bugs/retyped-try-is-said-to-be-free.md`.
#[test]
fn a_tenth_guess_that_fits_a_memo_hears_that_it_was_wrong_however_often_it_is_sent() {
    let mut one = OneBox::enrolled();
    for other in 10..19 {
        one.tries(other, &[]);
    }
    let (first, memo) = one.noted(TYPO, &[]);
    let (again, _) = one.noted(TYPO, &[&memo]);
    for _ in 0..2 {
        let answer = one.says(&again);
        assert!(answer.ends_with("guesses_left: 0 }"), "{answer}");
    }
    assert_eq!(one.says(&first), "Locked");
}

/// See `journal/bugs/memos-trust-too-much.md`.
#[test]
fn a_memo_for_a_record_that_a_rollback_has_undone_does_not_have_the_right_password_called_wrong() {
    let mut undone = OneBox::enrolled();
    let (_, memo) = undone.noted(TYPO, &[]);
    let (guess, opened) = (typed(TYPO), undone.exchange());
    let counted = Finish::Memo(guess.share(), guess.offset_from(&STORED));
    let counted = opened.ticket.seal(&counted, rand::random()).bytes;

    // The same version has that password now. The try is counted all the same, as when a lane has kept its hold.
    let mut one = OneBox::opened_in(2);
    one.enroll(TYPO);
    let opened = one.exchange();
    let mut spoilt = one.scene.message(&opened, &guess);
    spoilt.proof = Proof::new([0; _]);
    let spoilt = opened.ticket.seal(&Finish::Try(spoilt), rand::random());
    assert_eq!(one.says(&spoilt), "Wrong { guesses_left: 9 }");
    assert!(one.tries(TYPO, &[&memo, &counted]).starts_with("Key"));
}

#[test]
fn no_caller_can_tell_which_bytes_a_lane_compares_for_his_memo() {
    let (account, typing) = (AccountHash::unused(0), Proof::new([1; _]));
    let of_fleet = |seed| {
        let membership = Membership {
            seed: Seed::new([seed; _]),
            charter: context(1).situation.charter,
            tenure: Default::default(),
            signatures: Vec::new(),
        };
        *Keys::new(&membership).typing(account, 1, &typing).expose()
    };
    assert_ne!(of_fleet(1)[..16], of_fleet(2)[..16]);
}
