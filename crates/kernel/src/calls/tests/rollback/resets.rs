//! The same box gets a reset whose key does not fit its ticket's record, after a rival has replaced that record.

use super::*;

/// The key that the account is enrolled with.
const KEY: u8 = 5;

impl OneBox {
    fn open_for(&mut self, purpose: Purpose) -> Opened {
        match self.call(&self.scene.opening(purpose)) {
            Some(Answer::Exchange { ticket, share, .. }) => Opened { ticket, share },
            other => panic!("{other:?}"),
        }
    }

    fn record_with(&self, key: &BackupKey) -> NewRecord {
        NewRecord::new(&self.scene.binding(), &password(RIGHT), COST, None, key)
    }

    /// The `finish` is sealed, and not yet sent.
    fn resetting(&mut self, id: u8, key: u8) -> SealedCall {
        let key = BackupKey::new([key; 32]);
        let reset = Finish::Reset(Reset {
            id: ResetId([id; _]),
            secret: key.reset_secret(&self.scene.binding()),
            record: self.record_with(&key),
        });
        (self.open_for(Purpose::Reset).ticket).seal(&reset, rand::random())
    }

    fn replace_key(&mut self, key: u8) {
        let opened = self.open_for(Purpose::Exchange);
        let message = Try {
            aim: Aim::Change(self.record_with(&BackupKey::new([key; 32]))),
            ..self.scene.message(&opened, &typed(RIGHT))
        };
        let call = opened.ticket.seal(&Finish::Try(message), rand::random());
        assert_eq!(self.hears(&call), "changed");
    }

    fn hears(&mut self, call: &SealedCall) -> &'static str {
        match self.call(call).unwrap() {
            Answer::Invalid(Objection::OtherKey) => "other key",
            answer => answer.into(),
        }
    }
}

fn enrolled() -> OneBox {
    let mut one = OneBox::opened_in(1);
    one.enroll(RIGHT);
    one
}

/// After `again` its phone would open anew, and the next rival would overtake it just the same.
#[test]
fn a_reset_with_another_key_is_refused_though_a_rival_has_replaced_its_record() {
    let mut one = enrolled();
    let (slow, rival) = (one.resetting(1, KEY + 1), one.resetting(2, KEY));
    assert_eq!(one.hears(&rival), "changed");
    assert_eq!(one.hears(&slow), "other key");
}

#[test]
fn a_reset_is_not_refused_for_a_record_that_is_gone_if_its_key_is_in_force_or_it_is_done() {
    let mut one = enrolled();
    let stale = one.resetting(1, KEY + 1);
    one.replace_key(KEY + 1);
    assert_eq!(one.hears(&stale), "again");

    let retry = one.resetting(1, KEY + 1);
    assert_eq!(one.hears(&retry), "changed");
    one.replace_key(KEY);
    assert_eq!(one.hears(&stale), "changed");
}
