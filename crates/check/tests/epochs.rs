//! A model of epoch keys, searched in full: three chips, two rotations, two eras, and one chip that is lost or stolen,
//! or one disk that is wiped. It shares no code with the vault. `docs/proofs.md` has the rules in words.
//!
//! There is one log, and whatever it has committed stays. At each step a box may go by any part of it, as with an old disk. A leader believes all that a box
//! has ever said, since a host can replay that. Chips and disks are durable, so a power cut needs no step of its own:
//! it only keeps the maker of a key from ever storing it.

use std::collections::HashSet;

const BOXES: usize = 3;
const MAJORITY: usize = 2;
const LAST_EPOCH: u8 = 2;

/// Each leaves one rule out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    SwitchesOnOneChip,
    WritesWithoutTheKey,
    ErasesWhatItsDiskNeeds,
    GivesByAnOldLedger,
    TakesAnErasedKeyBack,
    CountsAnotherErasErasure,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Entry {
    Begun(u8),
    Switched(u8),
    Dropped(u8),
    /// The chip of the box that `is_stolen`.
    Retired,
}

/// Epochs, as bits. Every chip can derive the key of epoch 0.
type Set = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    keys: Set,
    ever_held: Set,
    /// It is empty if the disk has been wiped.
    files: Set,
    era: u8,
    /// The chip has erased all epochs below the first, as of the era that is the second.
    erased: (u8, u8),
    /// What it has said so in each era.
    said_erased: [u8; 2],
    is_lost: bool,
    is_stolen: bool,
    /// It has made the latest key, which is only in its memory.
    has_made: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    log: Vec<Entry>,
    boxes: [Server; BOXES],
    has_had_its_fault: bool,
}

fn last(log: &[Entry], kind: fn(u8) -> Entry) -> u8 {
    let numbers = (1..=LAST_EPOCH).filter(|it| log.contains(&kind(*it)));
    numbers.max().unwrap_or(0)
}

fn below(epoch: u8) -> Set {
    (1 << epoch) - 1
}

impl World {
    /// Each box that runs, with each ledger that it might have.
    fn actors(&self) -> impl Iterator<Item = (usize, Server, &[Entry])> {
        let alive = self
            .boxes
            .into_iter()
            .enumerate()
            .filter(|(_, it)| !it.is_lost);
        alive.flat_map(|(at, it)| {
            let log = &self.log;
            (0..=log.len()).map(move |end| (at, it, &log[..end]))
        })
    }

    fn seated(&self) -> impl Iterator<Item = &Server> {
        self.boxes.iter().filter(|it| !it.is_stolen)
    }

    fn successors(&self, flaw: Option<Flaw>) -> Vec<Self> {
        let mut all = Vec::new();
        let mut step = |is_allowed: bool, change: &dyn Fn(&mut Self)| {
            if is_allowed {
                let mut next = self.clone();
                change(&mut next);
                // The boxes are alike.
                next.boxes.sort_unstable();
                all.extend((next != *self).then_some(next));
            }
        };
        let has = |it| flaw == Some(it);
        let [begun, current, dropped] =
            [Entry::Begun, Entry::Switched, Entry::Dropped].map(|kind| last(&self.log, kind));

        let holders = self.seated().filter(|it| it.ever_held & 1 << begun != 0);
        let enough = MAJORITY - usize::from(has(Flaw::SwitchesOnOneChip));
        step(begun > current && holders.count() >= enough, &|it| {
            it.log.push(Entry::Switched(begun))
        });
        let swept = self.seated().filter(|it| it.files == 1 << current);
        step(current > dropped && swept.count() >= MAJORITY, &|it| {
            it.log.push(Entry::Dropped(current))
        });

        for (at, own, ledger) in self.actors() {
            let could_lead = ledger == self.log && !own.is_stolen;
            step(could_lead && begun < LAST_EPOCH, &|it| {
                it.log.push(Entry::Begun(begun + 1));
                (0..BOXES).for_each(|other| it.boxes[other].has_made = other == at);
            });
            step(own.has_made, &|it| {
                it.boxes[at].store(1 << begun);
                it.boxes[at].has_made = false;
            });

            // It rewrites its disk under its ledger's epoch, or else the next whose key it has.
            let can_write =
                |it: &u8| (own.keys | 1) & 1 << it != 0 || has(Flaw::WritesWithoutTheKey);
            let epoch = (last(ledger, Entry::Switched)..=LAST_EPOCH).find(can_write);
            if let Some(epoch) = epoch.filter(|_| own.files != 0) {
                step(true, &|it| it.boxes[at].files = 1 << epoch);
            }

            let floor = last(ledger, Entry::Dropped);
            let is_swept = own.files & below(floor) == 0 || has(Flaw::ErasesWhatItsDiskNeeds);
            step(floor > 0 && floor >= own.erased.0 && is_swept, &|it| {
                let own = &mut it.boxes[at];
                (own.keys, own.erased) = (own.keys & !below(floor), (floor, own.era));
                own.said_erased[usize::from(own.era)] = floor;
            });

            step(own.era == 0, &|it| it.boxes[at].era = 1);
            let mut fault = |change: &dyn Fn(&mut Self)| {
                step(!self.has_had_its_fault, &|it| {
                    it.has_had_its_fault = true;
                    change(it)
                })
            };
            fault(&|it| it.boxes[at].is_lost = true);
            fault(&|it| {
                it.log.push(Entry::Retired);
                it.boxes[at].is_stolen = true;
            });
            fault(&|it| it.boxes[at].files = 0);

            for (to, peer) in self
                .boxes
                .into_iter()
                .enumerate()
                .filter(|(_, it)| !it.is_lost)
            {
                let mut gift = own.keys;
                if !has(Flaw::GivesByAnOldLedger) {
                    gift &= below(last(ledger, Entry::Begun) + 1);
                }
                if own.era <= peer.erased.1 && !has(Flaw::TakesAnErasedKeyBack) {
                    gift &= !below(peer.erased.0);
                }
                step(
                    !(peer.is_stolen && ledger.contains(&Entry::Retired)),
                    &|it| it.boxes[to].store(gift),
                );
                let opens = own.files & !(peer.keys | 1) == 0;
                step(peer.files == 0 && opens, &|it| {
                    it.boxes[to].files = own.files
                });
            }
        }
        all
    }

    fn check(&self, flaw: Option<Flaw>) -> Result<(), &'static str> {
        let demand = |holds: bool, or: &'static str| holds.then_some(()).ok_or(or);
        let opens = |it: &Server| it.files & !(it.keys | 1) == 0;
        demand(self.boxes.iter().all(opens), "a disk does not open")?;

        let current = last(&self.log, Entry::Switched);
        let has_it = |it: &Server| !it.is_lost && (it.keys | 1) & 1 << current != 0;
        demand(self.seated().any(has_it), "the key is lost")?;

        let retired = self.log.iter().position(|it| *it == Entry::Retired);
        let exposed = retired.map_or(0, |at| below(last(&self.log[..at], Entry::Begun) + 1));
        let has_more = |it: &Server| it.is_stolen && it.ever_held & !exposed != 0;
        demand(
            !self.boxes.iter().any(has_more),
            "a retired chip has a later key",
        )?;

        // A leader may call these gone at any time from now on. It says that of none that a retired chip may have,
        // since such a chip could also give it back.
        for era in 0..2 {
            let said = |it: &Server| match flaw {
                Some(Flaw::CountsAnotherErasErasure) => it.said_erased[0].max(it.said_erased[1]),
                _ => it.said_erased[era],
            };
            let gone = below(self.seated().map(said).min().unwrap_or(0)) & !exposed;
            let is_true = self.seated().all(|it| it.keys & gone == 0);
            demand(is_true, "a chip has a key that is gone")?;
        }
        Ok(())
    }
}

impl Server {
    fn store(&mut self, keys: Set) {
        (self.keys, self.ever_held) = (self.keys | keys, self.ever_held | keys);
    }
}

/// Returns every state, if all are sound.
fn search(flaw: Option<Flaw>) -> Result<HashSet<World>, &'static str> {
    let mut first = World::default();
    first.boxes.iter_mut().for_each(|it| it.files = 1);
    let (mut seen, mut waiting) = (HashSet::from([first.clone()]), vec![first]);
    while let Some(world) = waiting.pop() {
        world.check(flaw)?;
        let next = world.successors(flaw).into_iter();
        waiting.extend(next.filter(|it| seen.insert(it.clone())));
    }
    Ok(seen)
}

#[test]
#[ignore = "slow"]
fn no_order_of_steps_loses_a_key_leaks_one_or_falsely_calls_one_gone() {
    let states = search(None).unwrap();
    let has_erased = |it: &Server| it.erased.0 == LAST_EPOCH && it.ever_held & 1 << 1 != 0;
    assert!(states.iter().any(|it| it.boxes.iter().all(has_erased)));
    println!("{} states", states.len());
}

#[test]
#[ignore = "slow"]
fn every_rule_is_needed() {
    use Flaw::*;
    for (flaw, harm) in [
        (SwitchesOnOneChip, "the key is lost"),
        (WritesWithoutTheKey, "a disk does not open"),
        (ErasesWhatItsDiskNeeds, "a disk does not open"),
        (GivesByAnOldLedger, "a retired chip has a later key"),
        (TakesAnErasedKeyBack, "a chip has a key that is gone"),
        (CountsAnotherErasErasure, "a chip has a key that is gone"),
    ] {
        assert_eq!(search(Some(flaw)).err(), Some(harm), "{flaw:?}");
    }
}
