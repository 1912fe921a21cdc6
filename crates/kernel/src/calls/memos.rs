//! Opens the memos that come with a try. Whether one had the same password is left to the rule, after the commit.

use hushvault_protocol::Version;
use hushvault_protocol::envelope::Envelope;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::wire::{Finish, Link, MAX_MEMOS};

use super::Ticket;
use crate::governance::keys::{AccountHash, Keys};
use crate::ledger::rule::Forerunner;

/// It leaves out any that is damaged, or for another record, against which that password may have fared otherwise.
pub(super) fn forerunners(
    keys: &Keys,
    (account, version): (AccountHash, Version),
    share: &Share,
    links: &[Link],
) -> Box<[Forerunner]> {
    let open = |(place, link): (u8, &Link)| {
        let Envelope::Finish(envelope) = Envelope::of(&link.memo)? else {
            return None;
        };
        let (mut ticket, memo) = Ticket::open(keys, envelope)?;
        let Finish::Memo(earlier, offset) = memo.message? else {
            return None;
        };
        let rests = [earlier.less(&offset).ok()?, share.less(&link.offset).ok()?];
        (ticket.account == account && ticket.take_record()?.version == version)
            .then(|| Forerunner::new(keys, (place, keys.try_id(account, &earlier)), &rests))
    };
    (0..).zip(links).take(MAX_MEMOS).filter_map(open).collect()
}
