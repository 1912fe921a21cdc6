//! Whose ledgers differ, by the digests that the boxes have signed.

use std::fmt;

use hushvault_kernel::{Seat, Status};
use itertools::Itertools;
use serde::Serialize;

#[derive(Serialize)]
pub struct Difference {
    pub seat: Seat,
    /// The boxes that have applied the same entries with another result.
    pub from: Vec<Seat>,
}

impl Difference {
    /// The box that differs from most others comes first. No pair is named twice.
    pub(super) fn among(mut boxes: Vec<&Status>) -> Vec<Self> {
        let mut found = Vec::new();
        loop {
            let each = boxes.iter().map(|one| Self::of(one, &boxes));
            match each.max_by_key(|it| it.from.len()) {
                Some(worst) if !worst.from.is_empty() => {
                    boxes.retain(|it| it.incarnation.seat() != worst.seat);
                    found.push(worst);
                }
                _ => return found,
            }
        }
    }

    fn of(one: &Status, all: &[&Status]) -> Self {
        let differs = |other: &&&Status| {
            let mut logs = one.logs.iter().zip(&other.logs);
            logs.any(|(own, theirs)| own.digests.differ_at(&theirs.digests).is_some())
        };
        let others = all.iter().filter(differs);
        Self {
            seat: one.incarnation.seat(),
            from: others.map(|it| it.incarnation.seat()).collect(),
        }
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "LEDGERS DIFFER: box {} disagrees with box {}. Keep the disks, and see \"Ledgers that differ\" in the runbook.",
            self.seat,
            self.from.iter().join(", ")
        )
    }
}
