//! What became of a call that the app has dropped.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hushvault_protocol::exchange::Binding;

use super::receipts::Receipts;
use crate::machine::{Bookmark, Memory, Session};

/// Tells whoever drops a call whether it was `refused` or `unknown`. It waits for no call.
///
/// Take one just before each call that may be dropped. It speaks of the latest call to have begun since, so a call that
/// is dropped before it begins is not taken for the one before. A preparation or a status does not count as a call.
#[derive(Clone, Debug, Default)]
pub struct Watch {
    shared: Arc<Mutex<Watched>>,
    /// How many calls had begun when it was taken.
    earlier_calls: u64,
}

#[derive(Debug, Default)]
struct Watched {
    calls: u64,
    /// Of the latest call.
    is_in_doubt: bool,
    took_effect: bool,
    /// Of any call.
    has_doubts: bool,
    lost: Lost,
    /// The receipt in each case of `Lost`.
    receipts: [Option<String>; 3],
    password_set_at: Option<u64>,
    places: Receipts,
    /// Each write that waits for its turn holds a copy.
    queue: Arc<()>,
}

/// What a cancel has come between, of which the session has yet to hear.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lost {
    #[default]
    Nothing,
    /// A call never began.
    Request,
    /// The app has not had the latest call's outcome.
    Outcome,
}

impl Watch {
    /// A watch on the same account, for the call that is about to be made.
    #[must_use]
    pub fn next_call(&self) -> Self {
        Self {
            shared: self.shared.clone(),
            earlier_calls: self.lock().calls,
        }
    }

    /// Whether the call has sent a proof or a write that no answer has settled. One that never began may have been
    /// the repeat of any that is in doubt, and is then in doubt too.
    pub fn may_be_committed(&self) -> bool {
        let watched = self.lock();
        match watched.calls > self.earlier_calls {
            true => watched.is_in_doubt,
            false => watched.has_doubts,
        }
    }

    /// The same, for whoever may have lost the outcome of a call that had ended. That call then counts as `unknown`
    /// if it had an effect, and a repeat of it costs no guess.
    ///
    /// Several calls may have shared a watch. So the receipt then gives no write's result as the latest one's.
    pub fn outcome_was_lost(&self) -> bool {
        let mut watched = self.lock();
        let has_begun = watched.calls > self.earlier_calls;
        watched.lost = (watched.lost).max(if has_begun {
            Lost::Outcome
        } else {
            Lost::Request
        });
        if has_begun && watched.took_effect {
            (watched.is_in_doubt, watched.has_doubts) = (true, true);
        }
        let unheard = watched.receipts[Lost::Outcome as usize].clone();
        let places = watched.places.clone();
        drop(watched);
        if has_begun {
            places.withdraw_warning(unheard.as_deref());
        }
        self.may_be_committed()
    }

    /// As [`Account::receipt`](super::Account::receipt).
    pub fn receipt(&self) -> Option<String> {
        let watched = self.lock();
        watched.receipts[watched.lost as usize].clone()
    }

    /// As [`Account::password_set_at`](super::Account::password_set_at).
    pub fn password_set_at(&self) -> Option<u64> {
        self.lock().password_set_at
    }

    pub(super) fn take_lost(&self, begins_a_call: bool) -> Lost {
        let mut watched = self.lock();
        watched.calls += u64::from(begins_a_call);
        std::mem::take(&mut watched.lost)
    }

    /// For an app that queues its calls. A write waits for its turn until the result is dropped, so no receipt that is
    /// stored now or meanwhile is the latest write's.
    #[must_use]
    pub fn queue_a_write(&self) -> impl Send + use<> {
        let watched = self.lock();
        let (place, receipts) = (watched.queue.clone(), watched.places.clone());
        drop(watched);
        // If this fails, so will the write's own receipt.
        let unmarked = || self.lock().receipts[Lost::Outcome as usize].clone();
        receipts.save(unmarked).ok();
        place
    }

    /// Saves a session's receipts. None is the latest write's if a call waits behind the present one, or was dropped there.
    pub(super) fn saver(
        &self,
        places: Receipts,
        binding: Binding,
    ) -> impl FnMut(&str) -> bool + use<> {
        self.lock().places = places.clone();
        let watch = self.clone();
        move |receipt| {
            let to_store = || {
                let mut watched = watch.lock();
                let unmarked = Bookmark::parse(receipt, &binding)?
                    .unmarked()
                    .receipt(&binding);
                watched.receipts[Lost::Outcome as usize] = Some(unmarked.clone());
                let is_alone =
                    watched.lost == Lost::Nothing && Arc::strong_count(&watched.queue) == 1;
                Some(if is_alone { receipt.into() } else { unmarked })
            };
            places.save(to_store).is_ok()
        }
    }

    pub(super) fn follow<'a>(
        &self,
        sessions: impl Iterator<Item = &'a Session> + Clone,
        known: fn(&Memory) -> Option<Bookmark>,
        has_unfinished_call: bool,
        password_set_at: Option<u64>,
        call: Option<(bool, bool)>,
    ) {
        let mut watched = self.lock();
        let unmarked = |bookmark: fn(&Memory) -> Option<Bookmark>| {
            (sessions.clone())
                .find_map(|it| Some(bookmark(it.memory())?.unmarked().receipt(it.binding())))
        };
        watched.receipts = [
            (sessions.clone()).find_map(|it| Some(known(it.memory())?.receipt(it.binding()))),
            unmarked(known),
            unmarked(Memory::bookmark_if_unheard),
        ];
        watched.password_set_at = password_set_at;
        watched.has_doubts = has_unfinished_call
            || (sessions.clone()).any(|it| it.is_in_doubt() || it.memory().has_doubts())
            || (watched.lost == Lost::Outcome && watched.is_in_doubt);
        if let Some(call) = call {
            (watched.is_in_doubt, watched.took_effect) = call;
        }
    }

    fn lock(&self) -> MutexGuard<'_, Watched> {
        self.shared.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
