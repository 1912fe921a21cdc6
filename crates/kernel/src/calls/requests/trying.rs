//! A try: an attempt in some lane, and then a tally if it is wrong, or a change if it is right and asks for one.

use hushvault_protocol::wire::Answer;

use super::lanes::{can_move, is_judged, is_out_of_allowance, place, refund};
use super::tallying::copy_ahead;
use super::{Decision, Next, Scene};
use crate::governance::keys::TryId;
use crate::ledger::command::{Attempt, Change, Command, Matched, Successor, Write};
use crate::ledger::rulings::{Known, Ruling};

#[derive(Clone)]
pub struct Trying {
    pub attempt: Attempt,
    /// What to put in the record's place. A recovery has none.
    pub successor: Option<Successor>,
    /// The wrong tries that the same phone says it made before. They are looked at only after a right verdict.
    pub earlier: Vec<TryId>,
}

impl Trying {
    /// Proposes the attempt in a lane. A try that a lane holds comes here again, and `place` then proposes its tally.
    ///
    /// The ticket may come from a box that was ahead of this one. `place` then waits for a barrier.
    pub(super) fn begin(&self, scene: &mut Scene) -> Next {
        let is_too_dear = |successor| !scene.home().can_afford(&scene.head, successor);
        let no_room = self.successor.as_ref().is_some_and(is_too_dear);
        if (no_room || is_out_of_allowance(scene.logs, &scene.head))
            && !is_judged(scene.logs, &scene.head, &self.attempt)
        {
            return Next::Reply(Decision::Answer(Answer::AllowanceSpent));
        }
        if let Some(next) = scene.follow_the_settling(self) {
            return next;
        }
        // A write is compared before it waits, if it still can be, so that a typo need not wait for its turn.
        let is_judged = is_judged(scene.logs, &scene.head, &self.attempt);
        if is_judged && let Some(next) = self.turn(scene) {
            return next;
        }
        let successor = (self.successor.as_ref()).filter(|_| scene.may_go_ahead(self.write()));
        // It takes its place meanwhile, or one that came too late to be compared would get ahead of it.
        // So does one that has its turn, since a rival may have left before that began.
        let may_lose = successor.is_none() || scene.goes_first;
        if self.successor.is_some() && may_lose && !is_judged && !scene.has_asked {
            scene.take_place(self.write());
        }
        Next::Await(self.place(scene, successor))
    }

    pub(super) fn ruled(&self, scene: &mut Scene, log: usize, ruling: Ruling) -> Next {
        if let Ruling::Right(matched) = &ruling {
            refund(scene.cx, scene.logs, &self.attempt, matched, &self.earlier);
            let unanswered = Vec::from_iter(self.attempt.forerunners.iter().map(|it| it.id));
            refund(scene.cx, scene.logs, &self.attempt, matched, &unanswered);
        }
        if let Ruling::Held | Ruling::Retyped(..) = ruling {
            copy_ahead(scene.cx, scene.logs, &scene.head, self.attempt.try_id);
            scene.end_the_rest(&self.attempt);
        }
        match (ruling, &self.successor) {
            // It is judged, so this leads to its tally, and to a barrier for the present count.
            (Ruling::Retyped(..), _) => self.begin(scene),
            (Ruling::Right(matched), None) => Next::CatchUp { lane: log, matched },
            (Ruling::Right(_), Some(_)) if let Some(next) = self.turn(scene) => next,
            // Step 1 may have been taken already, with the attempt or by a rival.
            (Ruling::Right(matched), Some(successor)) if self.review(scene).is_ok() => {
                let change = Change::new(&self.attempt, matched, successor.clone());
                scene.propose_at_home(Command::Change(change))
            }
            _ if let Some(next) = self.turn(scene) => next,
            // Nothing but the home ledger says `wrong` or `changed`. Until it does, the try goes round again.
            _ => {
                match self.review(scene) {
                    Ok(_) => self.begin(scene),
                    Err(known) if log == scene.account.home() => scene.afresh(known),
                    // Only a barrier at home lets this box say that the record is erased.
                    Err(Known::Superseded) if scene.head.in_force().is_err() => {
                        scene.barrier_at_home()
                    }
                    Err(known) => known.into(),
                }
            }
        }
    }

    /// A lane has found it to be a retry of this wrong try.
    pub(super) fn go_on_as(&mut self, id: TryId) {
        (self.attempt.try_id, self.successor) = (id, None);
        self.attempt.forerunners = Box::default();
    }

    /// The password was right, and the home ledger now shows every tally that anybody had heard of by then.
    pub(super) fn caught_up(&self, scene: &mut Scene, matched: Matched) -> Next {
        let right = |guesses_left| {
            Next::Decide(Decision::Right {
                matched,
                guesses_left,
            })
        };
        let reviewed = scene.head.review_until_settled(&self.attempt);
        if reviewed.is_ok() {
            scene.end_the_rest(&self.attempt);
        }
        reviewed.map_or_else(|known| self.turn(scene).unwrap_or(known.into()), right)
    }

    /// What it does next, if other writes are in its way.
    pub(super) fn turn(&self, scene: &mut Scene) -> Option<Next> {
        let attempt = &self.attempt;
        match self.successor {
            None => scene.ahead_of_writes(attempt),
            // One that a lane holds goes on to its tally.
            Some(_)
                if is_judged(scene.logs, &scene.head, attempt) && self.review(scene).is_ok() =>
            {
                None
            }
            Some(_) => scene.in_line(self.write()),
        }
    }

    pub(super) fn review(&self, scene: &Scene) -> Result<u8, Known> {
        (scene.head).review(self.attempt.version, self.attempt.try_id)
    }

    fn write(&self) -> Write {
        Write {
            id: self.attempt.try_id,
            version: self.attempt.version,
            key: None,
            earliest: self.attempt.version,
        }
    }

    fn place(&self, scene: &mut Scene, successor: Option<&Successor>) -> usize {
        let (request_id, of) = (scene.request_id, (&scene.head, &self.attempt));
        let command = match self.successor {
            None => Command::Attempt,
            Some(_) => Command::Prove,
        };
        place(scene.cx, scene.logs, request_id, of, successor, command)
    }

    /// Its lane has lost its leader, which holds up nobody who can be judged elsewhere.
    pub(super) fn move_on(&self, scene: &mut Scene) -> Option<usize> {
        can_move(scene.cx, scene.logs, &scene.head, &self.attempt).then(|| self.place(scene, None))
    }
}
