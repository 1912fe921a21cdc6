//! What a hostile host does to the frames, calls and outcomes that pass through it.

use hushvault_box::policy::{Effect, LogMessage, Message};
use hushvault_kernel::{Seat, Wire};
use serde::ser::{Serialize, SerializeTuple, Serializer};

use super::{Lie, hoard, recall};
use crate::agenda::seconds;
use crate::machine::Address;
use crate::process::Input;
use crate::world::{Happening, World};

/// Bytes that encode as themselves.
struct Raw(Vec<u8>);

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut tuple = to.serialize_tuple(self.0.len())?;
        (self.0.iter()).try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl World {
    /// Returns what the box gets now.
    pub fn mishandle_input(&mut self, address: Address, input: Input) -> Option<Input> {
        let index = address.machine;
        let delay = match &input {
            _ if !self.hosts.borrow().is_hostile(index) => return Some(input),
            Input::Frame(..) | Input::Linked(_) | Input::Unlinked(_) => Lie::DelayFrame,
            Input::RunJournalJob | Input::RunStoreJob | Input::RunCheck
                if self.lies(index, Lie::WithholdJob) =>
            {
                return None;
            }
            Input::RunJournalJob | Input::RunStoreJob | Input::RunCheck => Lie::DelayJob,
            Input::Call(_) | Input::Read(..) => Lie::DelayCall,
            _ => return Some(input),
        };
        match input {
            _ if self.lies(index, delay) => self.hold(address, input),
            Input::Frame(from, frame) => return self.mishandle_frame(address, from, frame),
            input => return Some(input),
        }
        None
    }

    fn mishandle_frame(&mut self, address: Address, from: Seat, frame: Wire) -> Option<Input> {
        let index = address.machine;
        self.keep(from, &frame);
        if self.lies(index, Lie::DropFrame) {
            return None;
        }
        if self.lies(index, Lie::RepeatFrame) {
            self.hold(address, Input::Frame(from, frame.clone()));
        }
        let from = match self.lies(index, Lie::MisattributeFrame) {
            true => self.any_seat(),
            false => from,
        };
        if let Some(Ok(Message::Log(log, message))) = frame.for_host().map(postcard::from_bytes)
            && self.lies(index, Lie::DenyRecords)
        {
            let denial = match message {
                LogMessage::Get(pages) => LogMessage::Got(pages, Default::default()),
                LogMessage::Ask(want) => LogMessage::Offer {
                    want,
                    files: Vec::new(),
                    is_early: self.dice.chance(0.5),
                },
                _ => return Some(Input::Frame(from, frame)),
            };
            self.send(index, from, Wire::of_host(&Message::Log(log, denial)));
            return None;
        }
        Some(Input::Frame(from, frame))
    }

    /// Returns what the box does now.
    pub fn mishandle_effect(&mut self, address: Address, effect: Effect) -> Option<Effect> {
        let index = address.machine;
        let delay = match &effect {
            _ if !self.hosts.borrow().is_hostile(index) => return Some(effect),
            Effect::Send(..) => Lie::DelayFrame,
            Effect::Outcome(..) => Lie::DelayOutcome,
            _ => return Some(effect),
        };
        match effect {
            _ if self.lies(index, delay) => self.hold(address, Input::Effect(effect.into())),
            Effect::Send(to, frame) => return self.mishandle_sending(address, to, frame),
            Effect::Outcome(id, _) => {
                if self.lies(index, Lie::SwapOutcomes) {
                    let process = self.machines[index].process.as_mut()?;
                    process.swap_calls(id, &mut self.dice);
                }
                return Some(effect);
            }
            effect => return Some(effect),
        }
        None
    }

    fn mishandle_sending(&mut self, address: Address, to: Seat, frame: Wire) -> Option<Effect> {
        let index = address.machine;
        self.keep(self.machines[index].seat, &frame);
        if self.lies(index, Lie::FeedFrameBack) {
            self.hold(address, Input::Frame(to, frame.clone()));
        }
        if self.lies(index, Lie::RepeatFrame) {
            self.send(index, to, frame.clone());
        }
        let to = match self.lies(index, Lie::MisdirectFrame) {
            true => self.any_seat(),
            false => to,
        };
        // A link seals the kernel's own frames, so the only ones that a host can change are its own.
        let frame = match frame.for_host() {
            Some(message) if self.lies(index, Lie::DamageMessage) => self.damaged(message),
            _ => frame,
        };
        (!self.lies(index, Lie::DropFrame)).then_some(Effect::Send(to, frame))
    }

    fn damaged(&mut self, message: &[u8]) -> Wire {
        let mut bytes = message.to_vec();
        if !bytes.is_empty() {
            let at = self.dice.below(bytes.len());
            match self.dice.below(3) {
                0 => bytes[at] ^= 1 << self.dice.below(8),
                1 => bytes.truncate(at),
                _ => drop(bytes.splice(at..=at, [255; 9].into_iter().chain([1]))),
            }
        }
        Wire::of_host(&Raw(bytes))
    }

    /// What a call is told that its record's slot holds.
    pub fn mishandle_record(&mut self, index: usize, bytes: Vec<u8>) -> Vec<u8> {
        let swaps = self.lies(index, Lie::SwapRecords);
        let gang = &mut *self.hosts.borrow_mut();
        if gang.is_hostile(index) {
            hoard(&mut gang.records, bytes.clone(), &mut gang.dice);
        }
        let other = swaps.then(|| recall(&gang.records, &mut gang.dice));
        other.flatten().unwrap_or(bytes)
    }

    fn keep(&mut self, from: Seat, frame: &Wire) {
        self.wiretap.overhear(frame.expose(&self.keys));
        let gang = &mut *self.hosts.borrow_mut();
        hoard(&mut gang.frames, (from, frame.clone()), &mut gang.dice);
    }

    /// Now and then it is one that the fleet does not have.
    pub(super) fn any_seat(&mut self) -> Seat {
        match self.dice.chance(0.05) {
            true => self.dice.bytes::<1>()[0],
            false => self.dice.below(self.plan.boxes) as Seat,
        }
    }

    pub fn hold(&mut self, address: Address, input: Input) {
        let longest = self.dice.pick(&[1, 1, 1, 1, 1, 1, 1, 8]);
        let delay = self.dice.any_scale_up_to(seconds(longest));
        self.agenda.after(delay, Happening::Input(address, input));
    }
}
