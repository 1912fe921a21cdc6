//! Finding which of several writes in doubt has set the password, so that the person need not guess.

use super::State;
use super::request::{Ending, Step, Subject};
use crate::Obstacle;
use crate::machine::bookmark::{Trace, Write};

impl State {
    /// Why the record is not as the app knows it. Gives nothing if other writes must be recalled first. The subject is
    /// recalled anew after them, which shows whether the version has stayed the same meanwhile.
    pub(super) fn explain(&mut self, subject: Subject) -> Option<Obstacle> {
        let (running, present) = (self.running.as_mut()?, self.highest_version);
        if running.traced.0 != present {
            running.traced = (present, Default::default());
        }
        match (self.memory.bookmark()).map(|it| it.trace(&running.traced.1, present)) {
            Some(Trace::Recall(write)) => {
                running.step = Step::Tracing(subject, write);
                None
            }
            Some(Trace::Own(date)) if !running.is_superseded => {
                self.password_set_at = date;
                Some(Obstacle::OwnChange)
            }
            Some(Trace::Own(date) | Trace::Unsure(date)) => {
                self.password_set_at = date;
                Some(Obstacle::MaybeChanged)
            }
            None => Some(Obstacle::MaybeChanged),
        }
    }

    pub(super) fn traced(
        &mut self,
        subject: Subject,
        write: Write,
        is_done: bool,
    ) -> Option<Ending> {
        let (present, fates) = &mut self.running.as_mut()?.traced;
        fates.insert(write, is_done);
        if !is_done {
            self.memory.forget_if_dead(write, *present);
        }
        self.explain(subject)?;
        (self.running.as_mut()?.step, self.password_set_at) = (Step::Recalling(subject), None);
        None
    }
}
