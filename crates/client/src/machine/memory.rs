//! What an account remembers between requests, so that none costs a guess that an earlier one could have spared.
//!
//! A request only marks what it settles. That is forgotten once the app has had the outcome, which a cancel can prevent.

use hushvault_protocol::Version;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::wire::MAX_EARLIER;

use super::attempt::{Attempt, Deed};
use super::bookmark::{Bookmark, Sent, Write};
use super::operation::Intent;
use crate::Spelling;

/// Far more than a person makes on one screen. The bookmark still covers a write that is dropped.
const MOST_DOUBTS: usize = 100;

#[derive(Default)]
pub struct Memory {
    doubts: Vec<Doubt>,
    typos: Vec<(Intent, Typo)>,
    /// The wrong tries since the last right one. The next right try names them, which refunds the fleet's allowance.
    pub unrefunded: Vec<Share>,
    /// As the app has stored it.
    stored: Option<Bookmark>,
    /// The latest outcome accounts for the record of this version.
    told: Option<Version>,
}

/// An attempt that ended as `unknown`. The same request takes it up again, and so costs no second guess.
struct Doubt {
    intent: Intent,
    attempt: Attempt,
    is_settled: bool,
}

/// A try that the app has heard to be wrong, and the versions that it was sent against.
#[derive(Clone, Copy)]
pub struct Typo {
    pub share: Share,
    pub first: Version,
    pub last: Version,
    /// The predecessor judged it, on the record of which this fleet's is a copy.
    pub is_inherited: bool,
    /// It repeated an earlier try from this anchor. No recall finds it, so its password is tried from there again.
    pub anchor: Option<[u8; 32]>,
    spelling: Spelling,
}

impl Memory {
    /// As it is once the app has had the latest outcome.
    pub fn bookmark(&self) -> Option<Bookmark> {
        let stored = self.stored.clone()?;
        match self.told {
            Some(at) => stored.told(at),
            None => Some(stored),
        }
    }

    #[cfg(feature = "driver")]
    pub fn bookmark_if_unheard(&self) -> Option<Bookmark> {
        self.stored.clone()
    }

    pub fn set_bookmark(&mut self, bookmark: Bookmark) {
        (self.stored, self.told) = (Some(bookmark), None);
    }

    #[cfg(feature = "driver")]
    pub fn forget_bookmark(&mut self) {
        (self.stored, self.told) = (None, None);
    }

    pub fn bound_by(&mut self, present: Version) {
        self.stored.iter_mut().for_each(|it| it.bound_by(present));
    }

    pub fn unmark(&mut self) {
        self.stored = self.stored.take().map(Bookmark::unmarked);
    }

    /// That write had not taken effect by this version. If it never can, a long trace need not ask about it again.
    pub fn forget_if_dead(&mut self, write: Write, present: Version) {
        if let Some(stored) = &mut self.stored {
            let is_dead = |it: &mut Sent| it.write == write && it.last < present;
            let has_gone = stored.earlier.extract_if(.., is_dead).count() > 0;
            // The app must hear that the record has moved, which a write that may yet arrive would hide.
            stored.has_unnamed |= has_gone && stored.sent.last >= present;
        }
    }

    pub fn tell(&mut self, version: Version) {
        self.told = self.told.max(Some(version));
    }

    pub fn end_bookmark(&mut self) {
        self.tell(Version::MAX);
    }

    pub fn outcome_arrived(&mut self, arrived: bool) {
        if arrived {
            self.stored = self.bookmark();
            self.doubts.retain(|it| !it.is_settled);
        }
        self.told = None;
        self.doubts.iter_mut().for_each(|it| it.is_settled = false);
    }

    pub fn has_doubts(&self) -> bool {
        self.bookmark().is_some() || self.doubts.iter().any(|it| !it.is_settled)
    }

    /// That write is settled. Earlier ones may still be in doubt.
    pub fn has_no_more_effect(&mut self, write: Write) {
        match self.bookmark().filter(|it| it.sent.write == write) {
            Some(it) if it.has_others() => self.unmark(),
            Some(_) => self.end_bookmark(),
            None => {}
        }
    }

    pub fn keep(&mut self, intent: Intent, attempt: Attempt, is_settled: bool) {
        if let Some(write) = attempt.write().filter(|_| is_settled) {
            self.has_no_more_effect(write);
        }
        if self.doubts.len() == MOST_DOUBTS {
            self.doubts.remove(0);
        }
        self.doubts.push(Doubt {
            intent,
            attempt,
            is_settled,
        });
    }

    /// The attempt that this request would take up.
    pub fn in_doubt(&self, intent: &Intent) -> Option<&Attempt> {
        let is_same = |it: &&Doubt| !it.is_settled && it.intent.is(intent, it.attempt.spelling());
        self.doubts.iter().rfind(is_same).map(|it| &it.attempt)
    }

    /// Whether an enrollment in doubt can still take effect on this version. The bookmark has none.
    pub fn may_enroll_at(&self, version: Version) -> bool {
        let mut open = self.doubts.iter().filter(|it| !it.is_settled);
        open.any(|it| matches!(&it.attempt.deed, Deed::Enroll(it) if it.version >= version))
    }

    pub fn take_up(&mut self, intent: &Intent) -> Option<Attempt> {
        let same = self
            .doubts
            .extract_if(.., |it| it.intent.is(intent, it.attempt.spelling()));
        same.last().map(|it| it.attempt)
    }

    /// A write is acknowledged. An old attempt, taken up again, would hear what it did to the old record.
    /// What went to the version that the write `made` came after it, and stays. So do the typos, which have their versions.
    pub fn start_afresh(&mut self, made: Version) {
        self.end_bookmark();
        (self.doubts.iter_mut()).for_each(|it| it.is_settled |= it.attempt.last < made);
        self.unrefunded.clear();
    }

    /// Whether that write is known to set the password that this request tries.
    pub fn sets_password_of(&self, write: Write, intent: &Intent) -> bool {
        (self.doubts.iter())
            .any(|it| it.attempt.write() == Some(write) && it.intent.leads_to(intent))
    }

    /// The app is being told that this try was wrong. If that is outdated, the same password is a new try.
    pub fn was_wrong(&mut self, share: Share, is_outdated: bool) {
        if self.unrefunded.len() < MAX_EARLIER && !self.unrefunded.contains(&share) {
            self.unrefunded.push(share);
        }
        self.forget_typo(share);
        let mut doubts = self.doubts.iter_mut();
        if let Some(doubt) = doubts.find(|it| it.attempt.share() == Some(share)) {
            doubt.is_settled = true;
            let Attempt { first, last, .. } = doubt.attempt;
            let spelling = doubt.attempt.spelling();
            let typo = (
                doubt.intent.clone(),
                Typo {
                    share,
                    first,
                    last,
                    is_inherited: false,
                    anchor: None,
                    spelling,
                },
            );
            self.typos.extend((!is_outdated).then_some(typo));
        }
    }

    #[cfg(feature = "driver")]
    pub fn has_typos(&self) -> bool {
        !self.typos.is_empty()
    }

    /// The latest wrong try with this request's current password.
    pub fn typo(&self, intent: &Intent) -> Option<Typo> {
        let same = self
            .typos
            .iter()
            .rfind(|(it, typo)| it.tries_as(intent, typo.spelling));
        same.map(|(_, typo)| *typo)
    }

    /// Takes over a typo from the record at version `from` in the predecessor, whose copy has version `to` here.
    /// A copy is folded, so text that was wrong in the other spelling may be right for it.
    #[cfg(feature = "driver")]
    pub fn inherit(&mut self, intent: Intent, mut typo: Typo, (from, to): (Version, Version)) {
        if typo.first == from && typo.spelling == Spelling::Folded && self.typo(&intent).is_none() {
            (typo.first, typo.last, typo.is_inherited) = (to, to, true);
            typo.anchor = None;
            self.typos.push((intent, typo));
        }
    }

    pub fn was_a_repeat(&mut self, share: Share, anchor: Option<[u8; 32]>) {
        let own = self.typos.iter_mut().filter(|(_, it)| it.share == share);
        own.for_each(|(_, it)| it.anchor = anchor);
    }

    pub fn forget_typo(&mut self, share: Share) {
        self.typos.retain(|(_, it)| it.share != share);
    }

    /// Whether this request's new password was wrong at this version, as it is after a reset that lost a race.
    pub fn refutes(&self, intent: &Intent, version: Version) -> bool {
        (self.typos.iter()).any(|(it, typo)| intent.leads_to(it) && typo.last >= version)
    }
}
