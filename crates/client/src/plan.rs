//! Which box a call tries next, and when. `journal/client-failover.md` has the reasons for the numbers.

use std::time::Duration;

use hushvault_protocol::wire::Refusal;
use tokio::time::Instant;

use crate::attempt::{Failure, Stage};

const ROUND_TRIP_BETWEEN_SITES: Duration = Duration::from_millis(80);
/// How long a box gets for a step that it does alone.
const PATIENCE_WITH_BOX: Duration = Duration::from_millis(250);
/// How long it gets for a step that needs a majority.
const PATIENCE_WITH_LOG: Duration = Duration::from_millis(500);

/// Stalls that a dead site or two explain. With each further one, patience grows by a fifth.
const EXPECTED_STALLS: u32 = 2;
const MAX_PATIENCE_FROM_STALLS: f32 = 2.5;
const MAX_PATIENCE: f32 = 8.0;

/// Setbacks after which the call still moves on at once.
const FREE_SETBACKS: u32 = 4;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// While 22 boxes rebuild, every other box refuses. This leaves time to ask about 19 before the usual deadline.
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// Even a refusal costs an overloaded box time, and those who are refused outnumber those whom it serves.
const FIRST_OVERLOAD_BACKOFF: Duration = Duration::from_millis(400);
const MAX_OVERLOAD_BACKOFF: Duration = Duration::from_secs(3);
/// The least time before a box that failed is asked again.
const REST: Duration = Duration::from_millis(100);

/// Marks against a site. The client leaves its own after one stall or two failures.
const FOR_DISTANCE: u32 = 3;
const FOR_A_FAILURE: u32 = 2;
const FOR_A_STALL: u32 = 4;

pub struct Plan {
    home: usize,
    boxes: Vec<Candidate>,
    marks_by_site: Vec<u32>,
    /// Marks against the client's own site for its dead boxes. They count only until a distant box is found dead
    /// too. The loss is then not one site's, and any live neighbour is quicker than a distant box.
    marks_for_dead: Option<u32>,
    stalls: u32,
    setbacks: u32,
    patience: f32,
    backoff_until: Instant,
}

struct Candidate {
    number: usize,
    site: usize,
    /// Breaks ties, so that clients spread over the boxes.
    lot: u32,
    attempts: u32,
    /// `None` while an attempt is at this box.
    free_at: Option<Instant>,
    is_false: bool,
}

/// One of the plan's boxes.
#[derive(Clone, Copy)]
pub struct Target(usize);

impl Plan {
    /// `boxes` gives the number and site of each box that may be asked.
    pub fn new(boxes: impl Iterator<Item = (usize, usize)>, sites: usize, home: usize) -> Self {
        let now = Instant::now();
        let candidate = |(number, site)| Candidate {
            number,
            site,
            lot: rand::random(),
            attempts: 0,
            free_at: Some(now),
            is_false: false,
        };
        Self {
            home,
            boxes: boxes.map(candidate).collect(),
            marks_by_site: (0..sites).map(|site| if site == home { 0 } else { FOR_DISTANCE }).collect(),
            marks_for_dead: Some(0),
            stalls: 0,
            setbacks: 0,
            patience: 1.0,
            backoff_until: now,
        }
    }

    /// When another attempt may start, unless every box already has one.
    pub fn next_chance(&self) -> Option<Instant> {
        let first_free = self.boxes.iter().filter_map(|candidate| candidate.free_at).min()?;
        Some(first_free.max(self.backoff_until))
    }

    /// Takes the best free box, and gives its number. Every box is tried once before any is tried twice.
    pub fn take(&mut self, now: Instant) -> Option<(Target, usize)> {
        let marks = |site: usize| {
            self.marks_by_site[site] + self.marks_for_dead.filter(|_| site == self.home).unwrap_or(0)
        };
        let (index, best) = (self.boxes.iter_mut().enumerate())
            .filter(|(_, candidate)| candidate.free_at.is_some_and(|at| at <= now))
            .min_by_key(|(_, candidate)| (candidate.attempts, marks(candidate.site), candidate.lot))?;
        best.attempts += 1;
        best.free_at = None;
        Some((Target(index), best.number))
    }

    /// How long a step may take before another box is asked as well.
    pub fn patience(&self, target: Target, stage: Stage) -> Duration {
        let (work, round_trips) = match stage {
            Stage::Handshake => (PATIENCE_WITH_BOX, 2),
            Stage::Share => (PATIENCE_WITH_BOX, 1),
            Stage::Status | Stage::Commit => (PATIENCE_WITH_LOG, 1),
        };
        let remote = u32::from(self.boxes[target.0].site != self.home);
        (work + ROUND_TRIP_BETWEEN_SITES * round_trips * remote).mul_f32(self.patience)
    }

    pub fn stalled(&mut self, target: Target) {
        self.marks_by_site[self.boxes[target.0].site] += FOR_A_STALL;
        self.stalls += 1;
        if self.stalls > EXPECTED_STALLS {
            self.patience = (self.patience * 1.2).min(MAX_PATIENCE_FROM_STALLS).max(self.patience);
        }
    }

    /// A stalled attempt moved after all. The fleet or the network is slow, and more attempts would slow it more.
    pub fn was_only_slow(&mut self) {
        self.patience = (self.patience * 2.0).min(MAX_PATIENCE);
    }

    pub fn abandoned(&mut self, target: Target, now: Instant) {
        self.boxes[target.0].free_at = Some(now + REST);
    }

    pub fn failed(&mut self, target: Target, failure: Failure, now: Instant) {
        let candidate = &mut self.boxes[target.0];
        let (setbacks, box_rest, fleet_rest) = match failure {
            // Knocking at a dead box burdens nobody, so the first sweep does not slow down.
            Failure::Unreachable | Failure::FalseFleet if candidate.attempts == 1 => {
                (0, REST, Duration::ZERO)
            }
            // Overload is seldom one box's alone, so it brings the backoff sooner and speaks for all boxes.
            Failure::Refused { reason: Refusal::Overload | Refusal::AllowanceSpent, retry_after } => {
                (2, retry_after, retry_after)
            }
            Failure::Refused { retry_after, .. } => (1, retry_after, Duration::ZERO),
            _ => (1, REST, Duration::ZERO),
        };
        candidate.free_at = Some(now + jittered(box_rest));
        candidate.is_false = matches!(failure, Failure::FalseFleet);
        let dead = matches!(failure, Failure::Unreachable);
        if dead && candidate.site == self.home {
            self.marks_for_dead = self.marks_for_dead.map(|marks| marks + FOR_A_FAILURE);
        } else {
            self.marks_by_site[candidate.site] += FOR_A_FAILURE;
            self.marks_for_dead.take_if(|_| dead);
        }
        self.setbacks += setbacks;
        if setbacks > 0 && self.setbacks > FREE_SETBACKS {
            let (first, most) = match failure {
                Failure::Refused { reason: Refusal::Overload, .. } => {
                    (FIRST_OVERLOAD_BACKOFF, MAX_OVERLOAD_BACKOFF)
                }
                _ => (FIRST_BACKOFF, MAX_BACKOFF),
            };
            let backoff = first.saturating_mul(2u32.saturating_pow(self.setbacks - FREE_SETBACKS - 1));
            let wait = jittered(backoff.min(most).max(fleet_rest));
            self.backoff_until = self.backoff_until.max(now + wait);
        }
    }

    /// Whether every box showed a certificate of some other fleet, which waiting will not mend.
    pub fn is_all_false(&self) -> bool {
        self.boxes.iter().all(|candidate| candidate.is_false)
    }
}

/// Never less than asked, and spread so that clients refused together do not return together.
fn jittered(wait: Duration) -> Duration {
    wait.mul_f64(rand::random_range(1.0..1.5))
}
