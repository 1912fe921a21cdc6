//! What an account has in doubt, whichever of its fleets a call went to.
//!
//! With a predecessor, one call of the app's is several requests, of two sessions. All that the app is told speaks of the
//! whole call. And only one session has a bookmark at a time, so one receipt stands for every write in doubt.
//!
//! The two fleets' records make one history. Only the fleet that an attempt went to can settle it, and until then the
//! same request is not made anew in either. Only the fleet that answers for the account can say what is in force.

use std::collections::HashSet;
use std::io;

use hushvault_protocol::Version;

use super::Account;
use super::moving::{in_doubt, is_gone};
use crate::driver::receipts::Screen;
use crate::driver::watch::Lost;
use crate::machine::{AppRequest, Bookmark, Memory, Session};
use crate::{Obstacle, Outcome};

/// A call that may stop between its steps, with nothing in doubt in either session.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Steps {
    Deletion,
    Enrollment,
    Move,
}

#[derive(Default)]
pub(super) struct Doubts {
    call: Call,
    /// A call has begun and not ended. Whatever its requests have settled, the app has not heard.
    is_unheard: bool,
    /// Those that may have taken a step, and whose end the app has not been told.
    unfinished: HashSet<Steps>,
    /// The one that the latest outcome has ended, unless that is lost.
    finished: Option<Steps>,
    pub password_set_at: Option<u64>,
    _screen: Screen,
}

/// The app's latest call.
#[derive(Default)]
struct Call {
    only_looks: bool,
    steps: Option<Steps>,
    /// It resumes a write, or repeats a call that is unfinished.
    began_in_doubt: bool,
    may_have_effect: bool,
}

impl Account {
    /// Comes before anything is sent, and so before the account's fleet is known.
    pub(super) fn begin(
        &mut self,
        request: &AppRequest,
        steps: Option<Steps>,
    ) -> Result<(), Outcome> {
        let only_looks = request.only_looks();
        self.hear_of_cancels(!only_looks);
        let began_in_doubt = matches!(request, AppRequest::Resume { .. })
            || steps.is_some_and(|it| self.doubts.unfinished.contains(&it));
        self.doubts.call = Call {
            only_looks,
            steps,
            began_in_doubt,
            may_have_effect: false,
        };
        if only_looks {
            return Ok(());
        }
        (self.doubts.password_set_at, self.doubts.finished) = (None, None);
        self.acknowledge();
        self.doubts.is_unheard = true;
        // Another account may have saved a receipt since.
        let mut may_begin = self.load_receipts().is_ok();
        self.sessions_mut()
            .for_each(|it| may_begin &= it.announce(request));
        // A deletion names no version, so no later write makes it harmless.
        if self
            .sessions()
            .any(|it| it.is_repeated_by(&AppRequest::Delete))
        {
            self.doubts.unfinished.insert(Steps::Deletion);
        }
        let (is_in_doubt, reason) = (self.was_in_doubt(request), Obstacle::NotSaved);
        self.show_doubts(Some((is_in_doubt, false)));
        match may_begin {
            true => Ok(()),
            false => Err(self.with_earlier_calls(request, Outcome::Refused { reason })),
        }
    }

    /// A repeat that stops short of the fleet which had the first call has settled nothing.
    pub(super) fn with_earlier_calls(&self, request: &AppRequest, outcome: Outcome) -> Outcome {
        match (request, &outcome) {
            (
                AppRequest::Resume { .. },
                Outcome::Refused {
                    reason: Obstacle::Overtaken,
                },
            ) if self.sessions().all(|it| it.receipt().is_none()) => outcome,
            _ if self.was_in_doubt(request) => in_doubt(outcome),
            _ => outcome,
        }
    }

    fn was_in_doubt(&self, request: &AppRequest) -> bool {
        self.doubts.call.began_in_doubt || self.sessions().any(|it| it.is_repeated_by(request))
    }

    /// Makes a request in the fleet that it faces, heeding what is in doubt in the other.
    pub(super) async fn call_here(&mut self, mut request: AppRequest) -> Outcome {
        if request.only_looks() {
            return self.make(request).await;
        }
        if let Err(outcome) = self.weigh_foreign_receipts(&request).await {
            return outcome;
        }
        let is_for_the_other = match request {
            // Each fleet gets its own.
            AppRequest::Delete => false,
            AppRequest::Resume { .. } => {
                (self.other().memory().bookmark()).is_some_and(|it| !it.has_unnamed)
            }
            _ => self.other().is_repeated_by(&request),
        };
        if self.other().is_repeated_by(&request) {
            self.may_take_effect();
        }
        if is_for_the_other {
            let outcome = self.recall_in_the_other(request.clone()).await;
            if !is_gone(&outcome) {
                return outcome;
            }
        }
        self.fetch_a_typo(&request);
        self.fetch_the_bookmark(!matches!(request, AppRequest::Delete))
            .await;
        // The call goes on from what the other fleet has settled, so no cancel may bring that back beside a write here.
        self.other().outcome_arrived(true);
        if let (AppRequest::Resume { receipt }, Some(own)) = (&mut request, self.session.receipt())
        {
            *receipt = own;
        }
        let outcome = self.make(request).await;
        if let Outcome::Enrolled { .. } | Outcome::Changed | Outcome::Erased = outcome {
            self.other().memory_mut().start_afresh(Version::MAX);
        }
        if took_effect(&outcome) || matches!(outcome, Outcome::Key { .. }) {
            self.other().remove_anchor();
        }
        outcome
    }

    /// A move copies the record, and so whichever password a write in doubt has left in it.
    async fn fetch_the_bookmark(&mut self, may_ask: bool) {
        let Some(bookmark) = self.other().memory().bookmark() else {
            return;
        };
        // A call goes to the new fleet only once the old one's record is gone.
        let (is_over, mut date) = (self.faces_the_new(), None);
        if is_over && may_ask && bookmark.names_a_write() {
            let receipt = bookmark.clone().unmarked().receipt(self.other().binding());
            let outcome = self
                .recall_in_the_other(AppRequest::Resume { receipt })
                .await;
            date = self.doubts.password_set_at.take();
            let had_no_effect = matches!(
                outcome,
                Outcome::Unknown {
                    reason: Obstacle::Overtaken
                }
            );
            if had_no_effect && self.other().receipt().is_none() {
                return self.other().memory_mut().forget_bookmark();
            }
        }
        self.other().memory_mut().forget_bookmark();
        self.session.restore(bookmark.carried(is_over, date));
    }

    /// Adds a stored receipt, of either fleet or damaged, to the account's bookmark.
    pub(super) fn take_up(&mut self, receipt: &str) {
        let Some(pair) = &mut self.moving else {
            return self.session.restore_receipt(receipt);
        };
        let mut both = [&mut self.session, &mut pair.session];
        both.sort_by_key(|it| Bookmark::parse(receipt, it.binding()).is_none());
        both[0].restore_receipt(receipt);
        both.sort_by_key(|it| it.memory().bookmark().map(|it| it.names_a_write()));
        let [giver, keeper] = both;
        if let Some(bookmark) = giver.memory().bookmark() {
            giver.memory_mut().forget_bookmark();
            keeper.restore(bookmark.carried(false, None));
        }
    }

    /// Comes before each step that changes a fleet. The call is in doubt from then until it ends.
    pub(super) fn may_take_effect(&mut self) {
        let Doubts {
            call, unfinished, ..
        } = &mut self.doubts;
        call.may_have_effect = true;
        unfinished.extend(call.steps);
        self.show_progress();
    }

    pub(super) fn request_ended(&mut self, outcome: &Outcome) {
        if !self.doubts.call.only_looks {
            self.doubts.password_set_at = self.session.password_set_at();
        }
        if took_effect(outcome) {
            self.may_take_effect();
        }
    }

    pub(super) fn end(&mut self, outcome: Outcome) -> Outcome {
        let Doubts {
            call,
            unfinished,
            finished,
            ..
        } = &mut self.doubts;
        let is_in_doubt = matches!(outcome, Outcome::Unknown { .. });
        let is_over = matches!(
            outcome,
            Outcome::Locked | Outcome::Active { .. } | Outcome::Enrolled { .. } | Outcome::Exists
        );
        if let Some(steps) = call
            .steps
            .filter(|_| is_over || !(is_in_doubt || call.began_in_doubt))
        {
            *finished = unfinished.take(&steps);
        }
        let took_effect = call.may_have_effect || took_effect(&outcome);
        self.doubts.is_unheard = false;
        self.show_doubts(Some((is_in_doubt, took_effect)));
        if !self.is_watched {
            self.sessions_mut().for_each(|it| it.outcome_arrived(true));
        }
        if warns(&outcome) {
            self.receipts.warn(self.receipt());
        }
        outcome
    }

    pub(super) fn show_progress(&self) {
        let call = &self.doubts.call;
        let is_in_doubt = call.began_in_doubt || call.may_have_effect || self.session.is_in_doubt();
        self.show_doubts(Some((is_in_doubt, false)));
    }

    /// Brings the watch up to date. `call` is whether the call in progress is in doubt, and whether it has had an effect.
    pub(super) fn show_doubts(&self, call: Option<(bool, bool)>) {
        if self.is_watched {
            self.watch.follow(
                self.sessions(),
                self.known_bookmark(),
                !self.doubts.unfinished.is_empty()
                    || (self.doubts.is_unheard && self.doubts.call.may_have_effect),
                self.doubts.password_set_at,
                call.filter(|_| !self.doubts.call.only_looks),
            );
        }
    }

    /// Gives a session's bookmark as far as the app knows.
    pub(super) fn known_bookmark(&self) -> fn(&Memory) -> Option<Bookmark> {
        match self.doubts.is_unheard {
            true => Memory::bookmark_if_unheard,
            false => Memory::bookmark,
        }
    }

    pub(super) fn hear_of_cancels(&mut self, begins_a_call: bool) {
        let lost = self.watch.take_lost(begins_a_call);
        let unheard = self.doubts.finished.take_if(|_| lost == Lost::Outcome);
        self.doubts.unfinished.extend(unheard);
        if std::mem::take(&mut self.doubts.is_unheard) {
            self.sessions_mut().for_each(|it| it.outcome_arrived(false));
        }
        for session in self.sessions_mut().filter(|_| lost != Lost::Nothing) {
            if lost == Lost::Outcome {
                session.outcome_arrived(false);
            }
            session.missed_a_request();
        }
    }

    pub(super) fn load_receipts(&mut self) -> io::Result<()> {
        let found = self.receipts.load()?;
        found.iter().for_each(|it| self.restore_receipt(it));
        Ok(())
    }

    pub(super) fn save_receipts(&mut self) {
        let (receipts, watch) = (self.receipts.clone(), self.watch.clone());
        self.doubts._screen = Screen(receipts.clone());
        for session in self.sessions_mut() {
            session.on_receipt(watch.saver(receipts.clone(), session.binding().clone()));
        }
    }

    pub(super) fn sessions(&self) -> impl Iterator<Item = &Session> + Clone {
        (self.moving.iter().map(|it| &it.session)).chain([&self.session])
    }

    pub(super) fn sessions_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        (self.moving.iter_mut().map(|it| &mut it.session)).chain([&mut self.session])
    }

    fn other(&mut self) -> &mut Session {
        &mut self.moving.as_mut().expect("it has a predecessor").session
    }
}

/// Whether it tells the person, in place of a try, that the password may be another now.
fn warns(outcome: &Outcome) -> bool {
    use Obstacle::{EarlierChange, MaybeChanged, Overtaken, OwnChange};
    matches!(
        outcome,
        Outcome::Refused {
            reason: EarlierChange | OwnChange | MaybeChanged | Overtaken
        }
    )
}

fn took_effect(outcome: &Outcome) -> bool {
    use Outcome::{Changed, Enrolled, Erased, Locked, Wrong};
    matches!(
        outcome,
        Enrolled { .. } | Changed | Erased | Wrong { .. } | Locked
    )
}
