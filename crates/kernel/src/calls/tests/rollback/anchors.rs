//! The same box meets a phone that keeps an anchor, and a thief who has it. See `journal/one-anchor.md`.

use super::*;
use crate::governance::budget::Budget;
use crate::governance::formats::{AFTER_0_2_0, AFTER_0_3_0};

const ANCHOR: [u8; 32] = [3; _];
const TYPO: u8 = 2;

impl OneBox {
    fn enrolled_in(format: u16) -> Self {
        let choose = match format {
            AFTER_0_2_0 => |it: &mut Charter| it.format = AFTER_0_2_0,
            _ => |it: &mut Charter| it.format = AFTER_0_3_0,
        };
        let mut one = Self::founded(1, Tuning::default(), choose);
        one.enroll(1);
        one
    }

    fn anchored(&mut self, password: u8, anchor: [u8; 32]) -> SealedCall {
        let (opened, typed) = (self.exchange(), typed(password));
        let message = self.scene.message(&opened, &typed);
        let finish = Finish::AnchoredTry(message, typed.offset_from(&anchor));
        opened.ticket.seal(&finish, rand::random())
    }

    fn types(&mut self, password: u8) -> String {
        let call = self.anchored(password, ANCHOR);
        self.says(&call)
    }
}

#[test]
fn each_of_nine_typos_costs_one_guess_however_often_it_is_typed() {
    let mut one = OneBox::enrolled_in(AFTER_0_3_0);
    for left in (1..10).rev() {
        assert_eq!(
            one.types(10 + left),
            format!("Wrong {{ guesses_left: {left} }}")
        );
        for earlier in left..10 {
            assert_eq!(
                one.types(10 + earlier),
                format!("Repeated {{ guesses_left: {left} }}")
            );
        }
    }
    assert_eq!(one.engine.vault.status().spent(Budget::Allowance), 9);
    assert!(one.types(1).starts_with("Key"));
    let kept = one.anchored(11, ANCHOR);
    assert_eq!(one.types(10), "Wrong { guesses_left: 0 }");
    assert_eq!(one.says(&kept), "Locked");
}

#[test]
fn one_wrong_password_from_ten_anchors_locks_the_account() {
    let mut one = OneBox::enrolled_in(AFTER_0_3_0);
    for left in (0..10).rev() {
        let call = one.anchored(TYPO, [left; _]);
        assert_eq!(one.says(&call), format!("Wrong {{ guesses_left: {left} }}"));
    }
}

#[test]
fn a_try_that_cannot_be_counted_does_not_show_whether_it_has_a_tallied_tag() {
    let mut one = OneBox::enrolled_in(AFTER_0_3_0);
    one.types(TYPO);
    let kept = [TYPO, 4].map(|it| one.anchored(it, ANCHOR));
    one.reset_to(5);
    assert_eq!(kept.each_ref().map(|it| one.says(it)), ["Again"; 2]);
}

#[test]
fn a_tag_for_an_earlier_record_neither_hides_the_key_nor_spares_a_guess() {
    for (password, answer) in [
        (TYPO, "Key"),
        (5, "Wrong { guesses_left: 8 }"),
        (1, "Wrong { guesses_left: 8 }"),
    ] {
        let mut one = OneBox::enrolled_in(AFTER_0_3_0);
        one.types(TYPO);
        one.reset_to(password);
        assert!(one.types(TYPO).starts_with(answer));
    }
}

#[test]
fn in_format_6_a_try_with_an_anchor_is_a_plain_one() {
    let mut one = OneBox::enrolled_in(AFTER_0_2_0);
    assert_eq!(one.types(TYPO), "Wrong { guesses_left: 9 }");
    assert_eq!(one.types(TYPO), "Wrong { guesses_left: 8 }");
    assert!(one.types(1).starts_with("Key"));
}
