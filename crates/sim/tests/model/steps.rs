//! Everything that may happen next, for the model checker.

use stateright::{Model, Property};

use crate::fleet::Fleet;
use crate::log::{Command, SEATS, Seat, changes, is_majority, position};
use crate::properties;
use crate::scope::Scope;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Restart {
        seat: Seat,
    },
    Elect {
        seat: Seat,
        round: u8,
        voters: [bool; SEATS],
    },
    Propose {
        seat: Seat,
        command: Command,
    },
    Append {
        seat: Seat,
        reign: usize,
        length: u8,
    },
    Commit {
        seat: Seat,
        length: u8,
    },
    ApplyChange {
        seat: Seat,
    },
    Promise {
        seat: Seat,
        era: u8,
    },
    DraftAndAccept {
        seat: Seat,
        era: u8,
        named: [bool; SEATS],
    },
    Accept {
        seat: Seat,
        ballot: usize,
    },
    Open {
        seat: Seat,
        ballot: usize,
        reign: usize,
        length: u8,
    },
}

fn majorities_with(member: Seat) -> impl Iterator<Item = [bool; SEATS]> {
    let sets = (0..1 << SEATS).map(|bits| std::array::from_fn(|seat| bits & (1 << seat) != 0));
    sets.filter(move |set: &[bool; SEATS]| set[member] && is_majority(|seat| set[seat]))
}

impl Scope {
    fn elections(&self, fleet: &Fleet, seat: Seat, steps: &mut Vec<Step>) {
        if fleet.reigns.len() <= self.elections && fleet.may_campaign(self, seat) {
            for round in fleet.boxes[seat].node.term.round + 1..=self.rounds {
                steps.extend(majorities_with(seat).map(|voters| Step::Elect {
                    seat,
                    round,
                    voters,
                }));
            }
        }
    }

    fn tries(&self, fleet: &Fleet, seat: Seat, steps: &mut Vec<Step>) {
        if fleet.spent.tries < self.tries {
            let new_id = fleet.spent.try_ids;
            steps.push(Step::Propose {
                seat,
                command: Command::Wrong(new_id),
            });
            if self.every_kind_of_try {
                let others = (0..new_id).map(Command::Wrong).chain([Command::Right]);
                steps.extend(others.map(|command| Step::Propose { seat, command }));
            }
        }
    }

    fn swaps(&self, fleet: &Fleet, seat: Seat, steps: &mut Vec<Step>) {
        let node = &fleet.boxes[seat].node;
        if changes(&node.log, node.term.era).count() > node.changes_applied.into() {
            return;
        }
        let configuration = node.configuration();
        if configuration.is_joint() {
            steps.push(Step::Propose {
                seat,
                command: Command::EndSwap,
            });
        } else if fleet.spent.swaps < self.swaps {
            for (other, learner) in fleet.boxes.iter().enumerate() {
                if !configuration.seats(other, learner.incarnation) {
                    let command = Command::BeginSwap(other as u8, learner.incarnation);
                    steps.push(Step::Propose { seat, command });
                }
            }
        }
    }

    fn replication(fleet: &Fleet, seat: Seat, steps: &mut Vec<Step>) {
        let node = &fleet.boxes[seat].node;
        for (reign, sent) in fleet.reigns.iter().enumerate() {
            let is_its_own = sent.leader == seat && sent.term == node.term && node.acks.is_some();
            if sent.term >= node.term && !is_its_own {
                steps.extend((1..=sent.log.len() as u8).map(|length| Step::Append {
                    seat,
                    reign,
                    length,
                }));
            }
        }
        if changes(&node.log, node.term.era).count() > node.changes_applied.into() {
            steps.push(Step::ApplyChange { seat });
        }
    }

    fn reopening(&self, fleet: &Fleet, seat: Seat, steps: &mut Vec<Step>) {
        for era in 1..=self.eras() {
            steps.push(Step::Promise { seat, era });
            if fleet.ballots.len() < self.ballots.into() {
                // Without swaps, a box that is left out can do nothing that it could not do if named.
                let choices =
                    majorities_with(seat).filter(|named| self.swaps > 0 || *named == [true; SEATS]);
                steps.extend(choices.map(|named| Step::DraftAndAccept { seat, era, named }));
            }
        }
        for (ballot, drafted) in fleet.ballots.iter().enumerate() {
            steps.push(Step::Accept { seat, ballot });
            for (reign, sent) in fleet
                .reigns
                .iter()
                .enumerate()
                .filter(|_| fleet.may_open(seat, drafted))
            {
                let lengths = (0..=sent.log.len() as u8).filter(|length| {
                    drafted.may_name(self, position(&sent.log[..(*length).into()]))
                });
                steps.extend(lengths.map(|length| Step::Open {
                    seat,
                    ballot,
                    reign,
                    length,
                }));
            }
        }
    }
}

impl Model for Scope {
    type State = Fleet;
    type Action = Step;

    fn init_states(&self) -> Vec<Fleet> {
        vec![Fleet::founded()]
    }

    fn actions(&self, fleet: &Fleet, steps: &mut Vec<Step>) {
        for (seat, own) in fleet.boxes.iter().enumerate() {
            if fleet.spent.restarts < self.restarts {
                steps.push(Step::Restart { seat });
            }
            if own.node.acks.is_some() {
                self.tries(fleet, seat, steps);
                self.swaps(fleet, seat, steps);
                steps.extend(
                    (1..=own.node.log.len() as u8).map(|length| Step::Commit { seat, length }),
                );
            }
            self.elections(fleet, seat, steps);
            Scope::replication(fleet, seat, steps);
            self.reopening(fleet, seat, steps);
        }
    }

    fn next_state(&self, before: &Fleet, step: Step) -> Option<Fleet> {
        let mut fleet = *before;
        match step {
            Step::Restart { seat } => fleet.restart(self, seat),
            Step::Elect {
                seat,
                round,
                voters,
            } => fleet.elect(seat, round, voters)?,
            Step::Propose { seat, command } => fleet.propose(seat, command)?,
            Step::Append {
                seat,
                reign,
                length,
            } => fleet.append(self, seat, &before.reigns[reign], length)?,
            Step::Commit { seat, length } => fleet.commit(self, seat, length)?,
            Step::ApplyChange { seat } => fleet.apply_change(seat)?,
            Step::Promise { seat, era } => fleet.promise(self, seat, era)?,
            Step::DraftAndAccept { seat, era, named } => fleet.draft(self, era, named, seat)?,
            Step::Accept { seat, ballot } => fleet.accept(self, seat, ballot)?,
            Step::Open {
                seat,
                ballot,
                reign,
                length,
            } => fleet.open(seat, ballot, &before.reigns[reign].log[..length.into()]),
        }
        Some(fleet)
    }

    fn properties(&self) -> Vec<Property<Scope>> {
        properties::all()
    }
}
