//! Each box shows its ledger's digests to one peer after another. A peer whose own differ tells its operator.
//!
//! Nothing else follows, since the digests are a host's word: a box that halted on them could be halted by any host.

use std::time::Duration;

use super::context::Context;
use super::messages::LogMessage;
use super::tuning::{COMPARE_TICKS, COMPLAIN_TICKS};
use super::words::Notice;
use crate::kernel::formats::AFTER_0_3_0;
use crate::kernel::{Digests, Files, Seat};

#[derive(Default)]
pub(super) struct Comparing {
    last_peer: Option<Seat>,
    next_turn: Duration,
    next_complaint: Duration,
}

impl Comparing {
    pub fn tick(&mut self, cx: &mut Context, files: &Files) {
        if cx.now < self.next_turn || files.format() < AFTER_0_3_0 {
            return;
        }
        self.next_turn = cx.now + cx.ticks(COMPARE_TICKS);
        let last = self.last_peer.unwrap_or(cx.me.seat());
        let next = cx.linked.iter().find(|it| **it > last);
        self.last_peer = next.or(cx.linked.first()).copied();
        if let Some(peer) = self.last_peer {
            cx.say(peer, files.log(), LogMessage::Digests(files.digests()));
        }
    }

    pub fn hear(&mut self, cx: &mut Context, files: &Files, peer: Seat, theirs: &Digests) {
        if cx.now >= self.next_complaint
            && let Some(at) = files.digests().differ_at(theirs)
        {
            self.next_complaint = cx.now + cx.ticks(COMPLAIN_TICKS);
            let (log, index) = (files.log(), at.index);
            cx.notice(Notice::LedgersDiffer { log, peer, index });
        }
    }
}
