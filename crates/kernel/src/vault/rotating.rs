//! When the leader of log 0 takes each step of a rotation.

use std::time::Duration;

use super::Vault;
use crate::base::Seat;
use crate::base::keyring::Epoch;
use crate::base::tuning::{FOUNDING_EPOCH, LOST_KEY_TICKS, MAX_EPOCH_KEYS, SWITCH_TICKS};
use crate::consensus::context::host::Host;
use crate::consensus::frames::Holding;
use crate::consensus::journal::KeyJob;
use crate::governance::amendment::CharterCommand;
use crate::governance::epochs::Rotation;
use crate::governance::operator::EpochStatus;
use crate::store::Sizes;

/// The last epoch that has begun, and since when this box has served in the knowledge of that.
#[derive(Default)]
pub(super) struct Begun(Epoch, Duration);

impl<H: Host> Vault<H> {
    pub(super) fn watch_rotation(&mut self) {
        let begun = self.in_force().epochs.begun;
        if self.begun.0 != begun || !self.serves() {
            self.begun = Begun(begun, self.cx.now);
        }
    }

    /// A key is stored only once the log has taken it, so that elections wear no TPM.
    pub(super) fn leaders_key_job(&mut self) -> Option<KeyJob> {
        let begun = self.in_force().epochs.begun;
        let keyring = self.cx.keys.keyring();
        (self.sharing.made).take_if(|it| keyring.keys.contains_key(it));
        if self.sharing.made == Some(begun) {
            let approvals = self.in_force().approvals();
            return Some(KeyJob::KeepMade(approvals.map_or(0, |it| it.serial)));
        }
        let number = self.in_force().epochs.next();
        let has_made = self.sharing.made.is_some_and(|it| it.number() == number);
        (!has_made && self.would_begin_an_epoch()).then_some(KeyJob::Make(number))
    }

    fn would_begin_an_epoch(&self) -> bool {
        let (in_force, me) = (self.in_force(), self.cx.me.tenure());
        if !self.logs[0].consensus.leads() || !in_force.counts(me) {
            return false;
        }
        let (epochs, begun) = (&in_force.epochs, in_force.epochs.begun.number());
        let month = self.cx.tuning.sweeps_per_epoch * Sizes::of(&self.cx.charter).sweep_steps();
        let is_due = match begun.saturating_sub(epochs.current.number()) {
            0 => {
                self.sweep_steps() >= epochs.begun_at_step.saturating_add(month)
                    || self.should_leave_epoch_0()
            }
            // Its maker may have died with it. The wait doubles, so that hosts which withhold keys wear no TPM out.
            tries => {
                !self.cx.keys.keyring().keys.contains_key(&epochs.begun)
                    && !(self.cx).within(LOST_KEY_TICKS << tries.min(20), self.begun.1)
            }
        };
        let has_room = begun.saturating_sub(epochs.dropped) < MAX_EPOCH_KEYS as u32 / 2;
        has_room && (is_due || epochs.wanted > begun)
    }

    /// Epoch 0's key cannot be erased.
    fn should_leave_epoch_0(&self) -> bool {
        self.in_force().epochs.begun == Epoch::FOUNDING
            && self.cx.now >= self.begun.1 + FOUNDING_EPOCH
    }

    fn sweep_steps(&self) -> u64 {
        self.logs[0].ledger.progress.schedule.steps
    }

    pub(super) fn next_rotation(&self) -> Option<CharterCommand> {
        let (in_force, epochs) = (self.in_force(), &self.in_force().epochs);
        if !self.logs[0].consensus.leads() {
            return None;
        }
        let status = self.epoch_status();
        let has_majority_without = |seats: &[Seat]| {
            let others = in_force.counted().filter(|it| !seats.contains(&it.seat));
            others.count() >= in_force.charter.majority()
        };
        // A box that lacks the key at the switch takes no calls until it has it.
        let awaits_a_voter = status.keyless.iter().any(|seat| self.votes(*seat))
            && self.cx.within(SWITCH_TICKS, self.begun.1)
            && self.serves();
        let step = if self.would_begin_an_epoch() {
            let epoch = self
                .sharing
                .made
                .filter(|it| it.number() == epochs.next())?;
            let at_step = self.sweep_steps();
            Rotation::Begun { epoch, at_step }
        } else if epochs.begun != epochs.current {
            let may_switch = has_majority_without(&status.keyless) && !awaits_a_voter;
            may_switch.then_some(Rotation::Switched(epochs.begun))?
        } else if epochs.dropped < epochs.current.number() && has_majority_without(&status.unswept)
        {
            Rotation::Dropped
        } else {
            (epochs.gone < epochs.dropped && status.unerased.is_empty())
                .then_some(Rotation::Gone(epochs.dropped))?
        };
        let after = in_force.decisions;
        Some(CharterCommand::Rotation { after, step })
    }

    /// A seat that this box has not heard from counts as holding up every step that is under way.
    pub(super) fn epoch_status(&self) -> EpochStatus {
        let (in_force, epochs) = (self.in_force(), &self.in_force().epochs);
        let all_but = |is_under_way: bool, has_done_it: &dyn Fn(&Holding) -> bool| {
            let lags = |seat: &Seat| {
                let said = self.sharing.holdings.get(seat);
                !said.is_some_and(|it| it.tenure == in_force.tenure(*seat) && has_done_it(it))
            };
            let seats = in_force.keyholders().take_while(|_| is_under_way);
            Vec::from_iter(seats.map(|(seat, _)| seat).filter(lags))
        };
        let keyring = self.cx.keys.keyring();
        EpochStatus {
            held: keyring.keys.keys().map(|it| it.number()).collect(),
            keyless: all_but(epochs.begun != epochs.current, &|it| {
                it.epochs.contains(&epochs.begun)
            }),
            unswept: all_but(epochs.dropped < epochs.current.number(), &|it| {
                it.swept_into >= epochs.current
            }),
            unerased: all_but(epochs.gone < epochs.dropped, &|it| {
                it.erased.era == self.era && it.erased.below >= epochs.dropped
            }),
        }
    }
}
