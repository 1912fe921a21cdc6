//! Who is a suspect, and how many suspects get through.
//!
//! A flood over a million valid passes uses each so seldom that no limit on a pass would notice. What gives
//! it away is that one connection carries many passes, where a phone has its own. Suspicion is cheap and
//! sometimes wrong, so it only ever lowers a call's rank, and a caller who comes again has another way in.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

use hushvault_edge::packet::Label;
use hushvault_edge::pass::Pass;
use hushvault_link::{Blame, Room};

use super::budget::Budget;
use super::tables::{Forgetful, Key, fingerprint};
use super::tuning::*;
use super::{Caller, Source};

// The bits of a pass's mark.
/// It has come from a crowded source.
const CROWDED: u32 = 1;
/// A box has blamed it for a call.
const BLAMED: u32 = 2;
/// Only the calls that it has made before are blamed.
const COPIES_BLAMED: u32 = 4;

/// How a call that was let in stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    pub suspect: bool,
    /// The pass had not made this call before. A repeat may be an eavesdropper's, so only repeats pay for it.
    pub fresh: bool,
    /// About how many calls the pass has made, this one included.
    pub calls: u8,
}

pub struct Suspects {
    /// Keys every hash, so that nobody can aim at a place in a table or at a bit of a pass.
    seed: u64,
    /// The first passes of each source, then whether it has carried more.
    sources: Forgetful<{ PASSES_OF_A_PHONE + 1 }>,
    /// For each pass, 64 bits of which each call sets one, so that a repeat adds nothing; then a mark.
    passes: Forgetful<3>,
    refused: Forgetful<0>,
    /// Suspects have been refused just before this.
    flooded_until: Instant,
    /// The calls of each blamed or much used pass, which are rationed until then.
    rations: Forgetful<1>,
    rationed_until: Instant,
    budget: Budget,
    quiet_budget: Budget,
    patient: Budget,
    revised: Instant,
    since: Period,
    others_per_s: f64,
    junk_share: f64,
}

/// What has happened since the last look at whether the gateway is quiet.
#[derive(Default)]
struct Period {
    others: u32,
    suspects: u32,
    junk: u32,
}

impl Suspects {
    pub fn new(seed: u64, now: Instant) -> Self {
        Self {
            seed,
            sources: Forgetful::new(1 << 18, CONNECTION_KEPT, now),
            passes: Forgetful::new(1 << 21, PASS_KEPT, now),
            refused: Forgetful::new(1 << 20, REFUSAL_KEPT, now),
            flooded_until: now,
            rations: Forgetful::new(1 << 16, RATION_PERIOD, now),
            rationed_until: now,
            budget: Budget::new(SUSPECTS_PER_S, SUSPECTS_PER_S, now),
            quiet_budget: Budget::new(QUIET_SUSPECTS_PER_S, QUIET_SUSPECTS_PER_S, now),
            patient: Budget::new(SUSPECTS_PER_S, SUSPECTS_PER_S, now),
            revised: now,
            since: Period::default(),
            others_per_s: 0.0,
            junk_share: 0.0,
        }
    }

    pub fn touch_every_page(&mut self) {
        self.sources.touch_every_page();
        self.passes.touch_every_page();
        self.refused.touch_every_page();
    }

    pub fn key(&self, label: Label) -> Key {
        let hash = self.hash(label);
        Key { hash, label }
    }

    /// `None` if the call is refused. `room` is that of the box that would get it.
    pub fn admit(
        &mut self,
        key: &Key,
        source: Source,
        room: Room,
        now: Instant,
    ) -> Option<Standing> {
        let (pass, call) = (self.hash(key.pass), key.hash);
        let crowded = self.note_pass(source, pass, now);
        let (standing, blamed, used_much) = self.passes.update(pass, now, |[low, high, marked]| {
            let (word, bit) = (
                if call & 32 == 0 {
                    &mut *low
                } else {
                    &mut *high
                },
                1 << (call % 32),
            );
            let fresh = *word & bit == 0;
            *word |= bit;
            *marked |= CROWDED * u32::from(crowded && fresh);
            let blamed = *marked & BLAMED != 0 || (!fresh && *marked & COPIES_BLAMED != 0);
            let bits = low.count_ones() + high.count_ones();
            let used_much = bits > BITS_OF_A_PHONE;
            (
                Standing {
                    suspect: crowded || used_much || blamed || *marked & CROWDED != 0,
                    fresh,
                    calls: bits as u8 + u8::from(!fresh),
                },
                blamed,
                used_much,
            )
        });
        if !standing.suspect {
            self.since.others += 1;
            return Some(standing);
        }
        if (blamed || used_much) && !self.has_ration(pass, standing, now) {
            return None;
        }
        match self.refused.get(call, now).map(|(_, age)| age) {
            // The other pieces and copies of a refused call would only waste the budget.
            Some(age) if age < PATIENCE => return None,
            Some(_) if self.patient.spend(now) => {
                return Some(Standing {
                    suspect: blamed,
                    ..standing
                });
            }
            _ if room == Room::Everyone && self.budget().spend(now) => {
                self.since.suspects += 1;
                return Some(Standing {
                    suspect: blamed || !self.is_quiet(),
                    ..standing
                });
            }
            _ => self.refuse(key, now),
        }
        None
    }

    /// Repeats have a ration of their own, which an eavesdropper may use up.
    fn has_ration(&mut self, pass: u64, standing: Standing, now: Instant) -> bool {
        let key = self.hash((pass, standing.fresh));
        let calls = self.rations.update(key, now, |[calls]| {
            *calls = calls.saturating_add(1);
            *calls
        });
        calls <= RATION_CALLS || now >= self.rationed_until
    }

    /// Notes the refusal of a suspect, here or by a box, so that its retry counts as patient.
    pub fn refuse(&mut self, key: &Key, now: Instant) {
        self.refused.put(key.hash, [], now);
        self.flooded_until = now + QUIET_PERIOD;
        self.rationed_until = now + RATION_PERIOD;
    }

    /// Notes that boxes had no time for a call with nothing against it. The key is not that of a refused suspect,
    /// which an eavesdropper could make of any call.
    pub fn shed(&mut self, key: &Key, now: Instant) {
        self.refused.put(self.hash((key.label, "shed")), [], now);
    }

    pub fn was_shed(&mut self, key: &Key, now: Instant) -> bool {
        self.refused
            .get(self.hash((key.label, "shed")), now)
            .is_some()
    }

    /// Whether a call is worth holding for a moment, to see what else comes from its port.
    pub fn may_prove_crowded<W>(&mut self, callers: &[Caller<W>], now: Instant) -> bool {
        now < self.flooded_until
            && callers.iter().all(|Caller { source, .. }| {
                matches!(source, Source::Datagram(_)) && !self.is_crowded(*source, now)
            })
    }

    pub fn is_crowded(&mut self, source: Source, now: Instant) -> bool {
        let seen = self.sources.get(self.hash(source), now);
        seen.is_some_and(|([.., crowded], _)| *crowded != 0)
    }

    /// Takes a box's word on a call.
    ///
    /// A repeat may be an eavesdropper's, so it leaves the pass's new calls alone. It cannot be let off: a hint is not
    /// kept, so one label could otherwise carry junk or copies as fast as they were refused.
    pub fn blame(&mut self, pass: Pass, standing: Standing, blame: Blame, now: Instant) {
        let mark = match blame {
            Blame::Nobody => return,
            Blame::Sender if standing.fresh => BLAMED,
            Blame::Sender | Blame::Copy => COPIES_BLAMED,
        };
        self.since.junk += 1;
        self.passes
            .update(self.hash(pass), now, |[.., marked]| *marked |= mark);
    }

    pub fn tick(&mut self, now: Instant) {
        let passed = now - self.revised;
        if passed < QUIET_PERIOD {
            return;
        }
        let Period {
            others,
            suspects,
            junk,
        } = std::mem::take(&mut self.since);
        self.revised = now;
        self.others_per_s = self
            .others_per_s
            .midpoint(f64::from(others) / passed.as_secs_f64());
        self.junk_share = self
            .junk_share
            .midpoint(f64::from(junk) / f64::from(others + suspects + 1));
    }

    /// Every admitted guess is work for all boxes, and one box's `Room` shows that late. So suspects get much only
    /// while few others call.
    fn budget(&mut self) -> &mut Budget {
        if self.others_per_s < QUIET_PER_S {
            &mut self.quiet_budget
        } else {
            &mut self.budget
        }
    }

    fn is_quiet(&self) -> bool {
        self.others_per_s < QUIET_PER_S && self.junk_share < QUIET_JUNK_SHARE
    }

    /// Says whether the source is crowded.
    fn note_pass(&mut self, source: Source, pass: u64, now: Instant) -> bool {
        let kept = match source {
            Source::Datagram(_) => ADDRESS_KEPT,
            Source::Connection(_) => CONNECTION_KEPT,
            Source::Proxy => return false,
        };
        let (source, pass) = (self.hash(source), fingerprint(pass));
        let recent = self
            .sources
            .get(source, now)
            .filter(|(_, quiet)| *quiet < kept);
        let mut seen = recent.map(|(seen, _)| *seen).unwrap_or_default();
        let [passes @ .., crowded] = &mut seen;
        match passes.iter_mut().find(|place| [0, pass].contains(place)) {
            Some(place) => *place = pass,
            None => *crowded = 1,
        }
        let crowded = *crowded != 0;
        self.sources.put(source, seen, now);
        crowded
    }

    fn hash(&self, key: impl Hash) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.seed, key).hash(&mut hasher);
        hasher.finish()
    }
}
