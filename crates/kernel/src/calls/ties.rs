//! What ties a try to earlier ones. Whether any had the same password is left to the rule, after the commit.

use hushvault_protocol::envelope::Envelope;
use hushvault_protocol::exchange::{Offset, Proof, Share};
use hushvault_protocol::wire::{Finish, Link, MAX_MEMOS, Ties};

use super::ticket::{Opened, Ticket};
use crate::governance::keys::Keys;
use crate::ledger::rule::{Attempt, Forerunner};

/// A typing covers the verifier as well as the version, since a rollback gives one version to two records.
pub(super) fn tie(
    keys: &Keys,
    attempt: &mut Attempt,
    own: (&Opened, &Share),
    ties: &Ties,
    anchored: Option<Proof>,
) {
    let account = attempt.account;
    let typing = |(opened, share): (&Opened, &Share), offset: &Offset| {
        let typing = opened.exchange.typing(share, offset).ok()?;
        Some(keys.typing(account, opened.version, &typing))
    };
    // It leaves out a memo that is damaged, or for another version.
    let forerunner = |(place, link): (u8, &Link)| {
        let Envelope::Finish(envelope) = Envelope::of(&link.memo)? else {
            return None;
        };
        let (mut ticket, memo) = Ticket::open(keys, envelope)?;
        let (Finish::Memo(share, offset), opened) = (memo.message?, ticket.take_record()?) else {
            return None;
        };
        let typings = [
            typing((&opened, &share), &offset)?,
            typing(own, &link.offset)?,
        ];
        (ticket.account == account && opened.version == own.0.version)
            .then(|| Forerunner::new(keys, (place, keys.try_id(account, &share)), &typings))
    };
    match ties {
        Ties::None => {}
        Ties::Anchor(_) => {
            attempt.anchor(anchored.map(|it| keys.typing(account, own.0.version, &it)))
        }
        Ties::Memos(links) => {
            let memos = (0..).zip(links).take(MAX_MEMOS);
            attempt.forerunners = memos.filter_map(forerunner).collect();
        }
    }
}
