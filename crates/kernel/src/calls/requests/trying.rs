//! A try: an attempt in some lane, and then a tally if it is wrong. If it is right, a recovery gets its key, and a write
//! makes its change.

use hushvault_protocol::wire::Answer;

use super::lanes::{can_move, is_judged, is_out_of_allowance, place, refund};
use super::moving::outlast_the_leaving;
use super::tallying::copy_ahead;
use super::{Decision, Next, Operation, Scene};
use crate::governance::keys::TryId;
use crate::ledger::command::{Attempt, Change, Command, Matched, Successor, Write};
use crate::ledger::rulings::{Known, Ruling};

#[derive(Clone)]
pub struct Recovering {
    pub attempt: Attempt,
    /// The wrong tries that the same phone says it made before. They are looked at only after a right verdict.
    pub earlier: Vec<TryId>,
}

impl Recovering {
    /// Proposes the attempt in a lane. A try that a lane holds comes here again, and `place` then proposes its tally.
    ///
    /// The ticket may come from a box that was ahead of this one. `place` then waits for a barrier.
    pub(super) fn begin(&self, scene: &mut Scene) -> Next {
        if is_out_of_allowance(scene.logs, &scene.head) && !scene.has_judged(&self.attempt) {
            return Next::Reply(Decision::Answer(Answer::AllowanceSpent));
        }
        (scene.ahead_of_writes(&self.attempt))
            .unwrap_or_else(|| Next::Await(scene.place(&self.attempt, None, Command::Attempt)))
    }

    pub(super) fn ruled(&self, scene: &mut Scene, log: usize, ruling: Ruling) -> Next {
        scene.follow_up(&self.attempt, &self.earlier, &ruling);
        match ruling {
            Ruling::Right(matched) => Next::CatchUp { lane: log, matched },
            // It is judged, so this leads to its tally, and to a barrier for the present count.
            Ruling::Retyped(..) => self.begin(scene),
            _ => (scene.ahead_of_writes(&self.attempt))
                .or_else(|| scene.answer_from_home(&self.attempt, log))
                .unwrap_or_else(|| self.begin(scene)),
        }
    }

    /// The password was right, and the home ledger now shows every tally that anybody had heard of by then.
    pub(super) fn caught_up(&self, scene: &mut Scene, matched: Matched) -> Next {
        match scene.head.review_until_settled(&self.attempt) {
            Ok(guesses_left) => {
                scene.end_the_rest(&self.attempt);
                Next::Decide(Decision::Right {
                    matched,
                    guesses_left,
                })
            }
            Err(known) => scene.ahead_of_writes(&self.attempt).unwrap_or(known.into()),
        }
    }
}

/// A change or an erasure.
#[derive(Clone)]
pub struct Writing {
    pub attempt: Attempt,
    pub earlier: Vec<TryId>,
    /// What to put in the record's place.
    pub successor: Successor,
}

impl Writing {
    pub(super) fn begin(&self, scene: &mut Scene) -> Next {
        let no_room = !scene.home().can_afford(&scene.head, &self.successor);
        let is_judged = scene.has_judged(&self.attempt);
        if (no_room || is_out_of_allowance(scene.logs, &scene.head)) && !is_judged {
            return Next::Reply(Decision::Answer(Answer::AllowanceSpent));
        }
        if !is_judged && let Some(next) = outlast_the_leaving(scene) {
            return next;
        }
        if let Some(next) = scene.follow_the_settling(self) {
            return next;
        }
        // It is compared before it waits, if it still can be, so that a typo need not wait for its turn.
        if is_judged && let Some(next) = self.turn(scene) {
            return next;
        }
        let successor = Some(&self.successor).filter(|_| scene.may_go_ahead(self.write()));
        // It takes its place meanwhile, or one that came too late to be compared would get ahead of it.
        // So does one that has its turn, since a rival may have left before that began.
        let may_lose = successor.is_none() || scene.goes_first;
        if may_lose && !is_judged && !scene.has_asked {
            scene.take_place(self.write());
        }
        Next::Await(scene.place(&self.attempt, successor, Command::Prove))
    }

    pub(super) fn ruled(&self, scene: &mut Scene, log: usize, ruling: Ruling) -> Next {
        scene.follow_up(&self.attempt, &self.earlier, &ruling);
        match ruling {
            _ if let Some(next) = self.turn(scene) => next,
            // Step 1 may have been taken already, with the attempt or by a rival.
            Ruling::Right(matched) if scene.review(&self.attempt).is_ok() => {
                let change = Change::new(&self.attempt, matched, self.successor.clone());
                scene.propose_at_home(Command::Change(change))
            }
            _ => (scene.answer_from_home(&self.attempt, log)).unwrap_or_else(|| self.begin(scene)),
        }
    }

    /// What it does next, if other writes are in its way. One that a lane holds goes on to its tally.
    pub(super) fn turn(&self, scene: &mut Scene) -> Option<Next> {
        let is_held = scene.has_judged(&self.attempt) && scene.review(&self.attempt).is_ok();
        (!is_held).then(|| scene.in_line(self.write()))?
    }

    fn write(&self) -> Write {
        Write {
            id: self.attempt.try_id,
            version: self.attempt.version,
            key: None,
            earliest: self.attempt.version,
        }
    }
}

impl Operation {
    pub fn of_a_try(attempt: Attempt, successor: Option<Successor>, earlier: Vec<TryId>) -> Self {
        match successor {
            None => Self::Recover(Recovering { attempt, earlier }),
            Some(successor) => Self::Write(Writing {
                attempt,
                earlier,
                successor,
            }),
        }
    }

    pub(crate) fn attempt(&self) -> Option<&Attempt> {
        match self {
            Self::Recover(Recovering { attempt, .. }) | Self::Write(Writing { attempt, .. }) => {
                Some(attempt)
            }
            _ => None,
        }
    }

    /// A lane has found that it only repeats this wrong try, so it will write nothing.
    pub(super) fn go_on_as(&mut self, id: TryId) {
        if let Some(mut attempt) = self.attempt().cloned() {
            (attempt.try_id, attempt.forerunners) = (id, Box::default());
            *self = Self::of_a_try(attempt, None, Vec::new());
        }
    }

    /// Its lane has lost its leader, which holds up no try that can be judged elsewhere.
    pub(super) fn move_on(&self, scene: &mut Scene) -> Option<usize> {
        let attempt = self.attempt()?;
        let command = match self {
            Self::Write(_) => Command::Prove,
            _ => Command::Attempt,
        };
        can_move(scene.cx, scene.logs, &scene.head, attempt)
            .then(|| scene.place(attempt, None, command))
    }
}

impl Scene<'_> {
    fn has_judged(&self, attempt: &Attempt) -> bool {
        is_judged(self.logs, &self.head, attempt)
    }

    pub(super) fn review(&self, attempt: &Attempt) -> Result<u8, Known> {
        self.head.review(attempt.version, attempt.try_id)
    }

    fn place(
        &mut self,
        attempt: &Attempt,
        successor: Option<&Successor>,
        command: fn(Attempt) -> Command,
    ) -> usize {
        let of = (&self.head, attempt);
        place(self.cx, self.logs, self.request_id, of, successor, command)
    }

    /// Proposes what follows from a verdict, and nobody waits for.
    fn follow_up(&mut self, attempt: &Attempt, earlier: &[TryId], ruling: &Ruling) {
        if let Ruling::Right(matched) = ruling {
            refund(self.cx, self.logs, attempt, matched, earlier);
            let unanswered = Vec::from_iter(attempt.forerunners.iter().map(|it| it.id));
            refund(self.cx, self.logs, attempt, matched, &unanswered);
        }
        if let Ruling::Held | Ruling::Retyped(..) = ruling {
            copy_ahead(self.cx, self.logs, &self.head, attempt.try_id);
            self.end_the_rest(attempt);
        }
    }

    /// Nothing but the home ledger says `wrong` or `changed`. Until it does, the try goes round again.
    fn answer_from_home(&mut self, attempt: &Attempt, log: usize) -> Option<Next> {
        Some(match self.review(attempt).err()? {
            known if log == self.account.home() => self.afresh(known),
            // Only a barrier at home lets this box say that the record is erased.
            Known::Superseded if self.head.in_force().is_err() => self.barrier_at_home(),
            known => known.into(),
        })
    }
}
