//! The custodians: an honest ceremony, and the orders that careless or corrupt ones would sign.

use hushvault_kernel::governance::PublicKey;
use hushvault_kernel::hardware::Position;
use hushvault_kernel::order::{Order, Reopening, SignedOrder};
use hushvault_kernel::{LOGS, Status, Wire};

use super::agenda::{millis, seconds};
use super::dice::Dice;
use super::machine::Address;
use super::process::Input;
use super::world::{Happening, World};
use hushvault_check::history::Got;
use hushvault_ops::ceremony::{self, Custodian, StaysClosed};

pub struct Custodians {
    /// Whoever is in office, and those named after them in amendments that may yet be committed.
    pub keys: Vec<Custodian>,
    signed: Vec<SignedOrder>,
    /// The highest era in which any box has been ready. Every order for it or an earlier one must be worthless.
    pub served_era: u32,
    /// Whether they keep an eye on the fleet and reopen it, faults or no faults.
    pub on_call: bool,
}

impl Custodians {
    pub fn new(dice: &mut Dice) -> Self {
        Self {
            keys: vec![Custodian::new(dice.bytes())],
            signed: Vec::new(),
            served_era: 0,
            on_call: false,
        }
    }

    pub fn public_keys(&self) -> Vec<PublicKey> {
        self.keys.iter().map(Custodian::public_key).collect()
    }

    /// Those that may yet open the vault.
    pub fn unspent(&self) -> impl Iterator<Item = &SignedOrder> {
        (self.signed.iter()).filter(|it| it.order.era > self.served_era)
    }

    pub fn highest_era(&self) -> u32 {
        self.signed
            .iter()
            .map(|signed| signed.order.era)
            .max()
            .unwrap_or(0)
    }
}

impl World {
    pub fn ceremony(&mut self) {
        if !self.custodians.on_call {
            return;
        }
        if self.seems_closed() {
            let last = self.custodians.unspent().last().cloned();
            match last.filter(|_| self.dice.chance(0.6)) {
                Some(signed) => self.submit(&signed, self.running()),
                None => drop(self.reopen()),
            }
        }
        let pause = millis(300) + self.dice.up_to(seconds(3));
        self.agenda.after(pause, Happening::Ceremony);
    }

    pub fn seems_closed(&self) -> bool {
        !ceremony::has_seated_majority(&self.charter, &self.statuses())
    }

    /// Seat 0 lost its disk before the first opening had committed. The fleet holds nothing, and no order can open it.
    pub fn must_be_founded_again(&self) -> bool {
        let order = self.draft_honestly();
        matches!(order, Err(StaysClosed::NoFounder))
            && self.machines[0].is_unsound()
            && (self.clients.calls.iter()).all(|it| it.result != Some(Got::Enrolled))
    }

    pub fn draft_honestly(&self) -> Result<Reopening, StaysClosed> {
        ceremony::draft(
            self.keys.fleet(),
            &self.charter,
            &self.statuses(),
            &[].into(),
            true,
        )
    }

    /// An honest ceremony. Returns whether it could draft an order.
    pub fn reopen(&mut self) -> bool {
        match self.draft_honestly() {
            Ok(order) => {
                // With marks that were put back, such an order would break promises, as its signers are told.
                if order.inexact {
                    self.note("an order gave up exactness");
                    for machine in &self.machines {
                        machine.hardware.return_true_marks();
                    }
                }
                self.sign_and_submit(order, self.running());
                true
            }
            Err(why) => {
                self.trace(format_args!("no order: {why}"));
                false
            }
        }
    }

    /// Names copies that are stale, that nobody has, or that the freshest disk happens to hold.
    pub fn sign_false_order(&mut self) {
        let statuses = self.statuses();
        let Some(mut order) = self.draft_blindly(&statuses) else {
            return;
        };
        self.leap(&order);
        let witness = &statuses[self.dice.below(statuses.len())];
        let lies = self.dice.pick(&[0, 1, 1, LOGS]);
        for log in self.dice.sample(0..LOGS, lies) {
            let Position { term, index } = order.copies[log];
            order.copies[log] = self.dice.pick(&[
                witness.logs[log].copy,
                witness.logs[log].copy,
                witness.marks.logs[log],
                Position::default(),
                Position {
                    term,
                    index: index.saturating_sub(1),
                },
                Position {
                    term,
                    index: index + 1,
                },
                Position {
                    term: term + 1,
                    index: index / 2,
                },
            ]);
        }
        let some = self.dice.within(1..=self.machines.len());
        let some = if self.dice.chance(0.7) {
            usize::MAX
        } else {
            some
        };
        let receivers = self.dice.sample(self.running(), some);
        self.sign_and_force(order, receivers);
    }

    /// An order for the last era there is. It is not kept among those signed, since no chip may accept it.
    fn leap(&mut self, order: &Reopening) {
        let successions = self.amendments.successions(order);
        let signed = ceremony::sign(
            Reopening {
                era: u32::MAX,
                successions,
                ..order.clone()
            },
            &self.custodians.keys,
        );
        self.note("an order skipped eras");
        for process in self
            .machines
            .iter_mut()
            .filter_map(|machine| machine.process.as_mut())
        {
            process.engine.vault.submit(signed.clone()).ok();
        }
    }

    /// Two orders for one era, each drafted from a bare majority, race to all boxes.
    pub fn sign_rival_orders(&mut self) {
        let Some(Reopening { era, .. }) = self.draft_blindly(&self.statuses()) else {
            return;
        };
        for _ in 0..2 {
            let statuses = self.dice.sample(self.statuses(), self.plan.majority());
            if let Some(order) = self.draft_blindly(&statuses) {
                self.sign_and_submit(Reopening { era, ..order }, self.running());
            }
        }
    }

    pub fn replay_order(&mut self) {
        if let Some(signed) = self.dice.sample(&self.custodians.signed, 1).pop().cloned() {
            self.submit(&signed, self.running());
        }
    }

    pub fn statuses(&self) -> Vec<Status> {
        let answers = |index: &usize| {
            self.machines[*index]
                .process
                .as_ref()
                .is_some_and(|one| one.backlog.is_none())
        };
        (0..self.machines.len())
            .filter(answers)
            .filter_map(|index| self.status(index))
            .collect()
    }

    /// Drafts as the ceremony does, but goes ahead where that would see that chips know better than disks.
    pub fn draft_blindly(&self, statuses: &[Status]) -> Option<Reopening> {
        let mut statuses = statuses.to_vec();
        for status in &mut statuses {
            (status.marks.logs, status.recall) = Default::default();
        }
        ceremony::draft(
            self.keys.fleet(),
            &self.charter,
            &statuses,
            &[].into(),
            false,
        )
        .ok()
    }

    pub fn sign_and_submit(&mut self, mut order: Reopening, receivers: Vec<Address>) {
        // Custodians keep the amendments that put them in office, whatever the disks have lost.
        order.successions = self.amendments.successions(&order);
        // They name only an era that follows one which a chip has reached, and so have seen its proof.
        order.previous = self.keys.era_proof(order.era - 1);
        self.amendments.usurped.remove(&order.digest());
        self.trace(format_args!("the custodians sign {order:x?}"));
        self.end_outage();
        self.submit_order(ceremony::sign(order, &self.custodians.keys), receivers);
    }

    /// As `sign_and_submit`, and a broken box then drafts a ballot for the order's very copies.
    pub fn sign_and_force(&mut self, order: Reopening, receivers: Vec<Address>) {
        self.sign_and_submit(order, receivers);
        let signed = self
            .custodians
            .signed
            .last()
            .expect("it has just been signed")
            .clone();
        let named = Vec::from_iter(self.statuses().iter().map(|it| it.incarnation));
        for index in self.running().into_iter().map(|it| it.machine) {
            let frame =
                hushvault_twin::inside::forged_ballot(&signed, &named, self.machines[index].seat);
            let frame = Wire::received(&self.keys, frame.into());
            self.process(index).forged_ballot = Some((signed.order.era, frame));
        }
    }

    pub fn submit_order(&mut self, signed: SignedOrder, receivers: Vec<Address>) {
        self.submit(&signed, receivers);
        self.custodians.signed.push(signed);
    }

    fn submit(&mut self, signed: &SignedOrder, receivers: Vec<Address>) {
        let longest = self.dice.any_scale_up_to(millis(400));
        for receiver in receivers {
            let delay = self.dice.up_to(longest);
            self.agenda.after(
                delay,
                Happening::Input(receiver, Input::Order(Box::new(signed.clone()))),
            );
        }
    }
}
