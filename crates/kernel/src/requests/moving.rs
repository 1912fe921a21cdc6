//! A step of a move between fleets, if it is due, and then the account's whereabouts. It begins with a barrier at home.

use hushvault_protocol::moving::Whereabouts;
use hushvault_protocol::reset::ResetSecret;
use hushvault_protocol::wire::{Answer, Hint, Objection};

use super::tallying::least_needed_first;
use super::{Decision, Next, Scene};
use crate::keys::{Lineage, TryId};
use crate::ledger::command::Command;
use crate::ledger::moves::{Move, Step, Transit};
use crate::ledger::rulings::NoRecord;

#[derive(Clone, Default)]
pub struct Moving {
    pub(crate) step: Option<Step>,
    pub(crate) may_evict: bool,
    /// What earns a record's leaving.
    pub(crate) secret: Option<ResetSecret>,
    /// The predecessor that the caller's file names.
    pub(crate) from: Option<Lineage>,
}

impl Moving {
    pub(super) fn ruled(&self, scene: &mut Scene) -> Next {
        let (account, mut step) = (scene.account, self.step.clone());
        if let Some(Step::Leave {
            from, enrollment, ..
        }) = &mut step
            && scene.head.in_force() == Ok(*from)
        {
            let Some(found) = scene.home().found(&scene.head, &scene.stored) else {
                return Next::Reply(Decision::Hint(Hint::GaveUp));
            };
            let (id, check) = (&found.record.enrollment_id, &found.record.body.reset_check);
            if !self.secret.as_ref().is_some_and(|it| check.accepts(it)) {
                return Answer::Invalid(Objection::OtherKey).into();
            }
            *enrollment = Some(scene.cx.keys.enrollment(account, id));
        }
        if step.iter().any(|it| scene.head.is_parked_against(it)) {
            return Answer::Invalid(Objection::Parked).into();
        }
        match step.filter(|step| scene.head.is_due(step, self.may_evict)) {
            Some(step) if scene.home().can_take(&scene.head, &step) => {
                let order = least_needed_first(scene.cx, scene.logs, &scene.head, TryId([0; _]));
                scene.propose_at_home(Command::Move(Move {
                    account,
                    step,
                    may_evict: self.may_evict,
                    order,
                }))
            }
            Some(_) => Answer::AllowanceSpent.into(),
            None => self.report(scene),
        }
    }

    fn report(&self, Scene { head, .. }: &Scene) -> Next {
        let parks = |it| matches!(self.step, Some(Step::Park(own, _)) if own == it);
        let whereabouts = match (head.in_force(), head.transit) {
            // Until a leaving is settled, a lane may compare, or hold a try that the count lacks.
            (Err(why @ (NoRecord::Unsettled(_) | NoRecord::Locked)), _) => return why.into(),
            (_, Some(Transit::Left(to))) => {
                return Next::Decide(Decision::Left(to, head.guesses_left()));
            }
            (_, Some(Transit::Arrived(from))) if self.from == Some(from) => Whereabouts::Arrived,
            (_, Some(Transit::Parked(parking))) if parks(parking) => Whereabouts::Parked,
            (Ok(version), _) => Whereabouts::Here(version),
            (Err(NoRecord::NoAccount), _) => Whereabouts::Vacant(head.vacant_version()),
        };
        Answer::Whereabouts(whereabouts).into()
    }
}
