//! What a hostile host does unprompted, every few milliseconds.

use std::time::Duration;

use hushvault_box::policy::{Cost, LogMessage, Message, Pages, Report, Silence, Want};
use hushvault_kernel::hardware::Position;
use hushvault_kernel::{Event, LOGS, Seat, Wire};

use super::{Lie, recall};
use crate::hardware::is_of_log;
use crate::machine::Address;
use crate::process::Input;
use crate::world::{Checked, World};

impl World {
    pub(super) fn meddle(&mut self, address: Address) -> Checked {
        let index = address.machine;
        if !self.hosts.borrow().is_hostile(index) || self.process(index).backlog.is_some() {
            return Ok(());
        }
        while self.lies(index, Lie::ReplayFrame) {
            let old = recall(&self.hosts.borrow().frames, &mut self.dice);
            old.into_iter()
                .for_each(|(from, frame)| self.inject(index, from, frame));
        }
        if self.lies(index, Lie::ReplayParcel) {
            self.replay_parcels(index);
        }
        if self.lies(index, Lie::InventMessage) {
            let (from, message) = (self.any_seat(), self.invent_message());
            self.inject(index, from, Wire::of_host(&message));
        }
        if self.lies(index, Lie::FalseLink) {
            let event = self
                .dice
                .pick(&[Event::Linked, Event::Linked, Event::Unlinked]);
            let seat = self.any_seat();
            self.hand(index, event(seat));
        }
        if self.lies(index, Lie::FalseStop) {
            self.stop_falsely(index);
        }
        if self.dice.chance(0.1) {
            self.copy_files();
            self.meddle_with_files(index);
        }
        self.input(address, Input::Poll)
    }

    /// Into its own vault, or to a few others.
    fn inject(&mut self, index: usize, from: Seat, frame: Wire) {
        if self.dice.chance(0.4) {
            let other = self.any_seat();
            let from = self.dice.pick(&[from, from, other]);
            return self.hand(index, Event::Frame(from, frame));
        }
        for to in self.dice.sample(0..self.plan.boxes as Seat, 4) {
            self.send(index, to, frame.clone());
        }
    }

    fn replay_parcels(&mut self, index: usize) {
        let boxes = self.plan.boxes;
        let parcels = self.hosts.borrow_mut().old_parcels(boxes);
        let Some(first) = parcels.first().cloned() else {
            return;
        };
        let from = first.from().seat();
        let frame = match self.dice.below(3) {
            0 => Wire::direct(first),
            1 => Wire::bundle(parcels),
            _ => {
                let to = (0..3).map(|_| self.hosts.borrow_mut().name(boxes));
                Wire::relay(first, to.collect())
            }
        };
        self.inject(index, from, frame);
    }

    fn invent_message(&mut self) -> Message {
        let log = self.dice.below(LOGS);
        let gang = self.hosts.borrow();
        let own = gang.files.iter().filter(|(name, _)| is_of_log(name, log));
        let mut files = Vec::from_iter(own.clone().map(|(name, _)| name.clone()));
        files.retain(|_| self.dice.chance(0.8));
        let (name, file) = self.dice.sample(own, 1).pop().unzip();
        let (name, file) = (
            name.cloned().unwrap_or_default(),
            file.cloned().unwrap_or_default(),
        );
        drop(gang);
        let mut number = || {
            let small = self.dice.below(40) as u64;
            self.dice
                .pick(&[0, small, small, file.len() as u64, u64::MAX])
        };
        let (a, b) = (number(), number());
        let (bits, number) = (self.dice.pick(&[0, 1, 2, 3, 255]), a as usize % 8);
        let want = self.dice.pick(&[
            Want::Blocks { after: a, goal: b },
            Want::Segments {
                bits,
                number,
                through: b,
            },
        ]);
        let pages = Pages {
            file: name,
            first: a % 3,
            count: b,
        };
        let message = match self.dice.below(8) {
            0 if self.dice.chance(0.7) => {
                let [receiver, sender] = self.dice.bytes().map(|seat| seat % 8);
                let (since, until) = (Duration::from_secs(a), Duration::from_secs(b));
                return Message::Silence(self.dice.pick(&[
                    Silence::Complaint {
                        receiver,
                        sender,
                        since,
                        until,
                    },
                    Silence::Idle,
                    Silence::Bypass {
                        site: receiver,
                        via: sender,
                        lasted: until,
                    },
                ]));
            }
            0 => return Message::AskPhase { asked_us: a },
            1 => {
                return Message::Phase {
                    asked_us: a,
                    phase_us: b,
                };
            }
            2 if self.dice.chance(0.5) => {
                return Message::Links(Report {
                    sent: a,
                    echo: Some((a, b)),
                    sent_at: Duration::from_secs(a),
                    echo_at: Some(Duration::from_secs(b)),
                    reaches: self.dice.bytes::<9>().map(|seat| seat % 16).into(),
                    link_cost: Cost::of_ticks(u32::MAX * u32::from(self.dice.chance(0.5))),
                    cost: Default::default(),
                });
            }
            2 => LogMessage::Ask(want),
            3 => LogMessage::Offer {
                want,
                files,
                is_early: self.dice.chance(0.2),
            },
            4 => LogMessage::Get(pages),
            5 => LogMessage::Got(pages, file.into()),
            6 => LogMessage::Busy(pages),
            _ => LogMessage::Leaderless(Position { term: a, index: b }),
        };
        Message::Log(log as u8, message)
    }

    fn stop_falsely(&mut self, index: usize) {
        if self.dice.chance(0.7) {
            return self.hand(index, Event::Leave);
        }
        self.process(index).doomed = true;
        self.hand(index, Event::Failed(std::io::Error::other("a lie")));
        self.lasts(crate::faults::FaultEvent::Repair(index));
    }

    /// An operator can read every disk.
    fn copy_files(&mut self) {
        let machine = self.dice.below(self.machines.len());
        self.hosts.borrow_mut().files = self.machines[machine].hardware.image();
    }
}
