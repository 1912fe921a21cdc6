//! Two busy boxes are never at the same entry, so every ledger keeps its [`Digests`] at the same few recent ones.

use crate::base::tuning::{DIGEST_ENTRIES, KEPT_DIGESTS};
use crate::governance::operator::Digests;
use crate::ledger::Ledger;

impl Ledger {
    /// Call after each entry.
    pub(super) fn sample_digest(&mut self) {
        if self.through().is_multiple_of(DIGEST_ENTRIES) {
            self.samples = self.digests();
            if self.samples.0.len() > KEPT_DIGESTS {
                self.samples.0.remove(0);
            }
        }
    }

    /// The samples, and then the present one. Boxes that converted 0.1.0's files differ until the takeover.
    pub(crate) fn digests(&self) -> Digests {
        let mut all = self.samples.clone();
        if !self.awaits_takeover() {
            all.0.push((self.tip.through, self.digest()));
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::context;

    fn apply(ledger: &mut Ledger, entries: u64) {
        for _ in 0..entries {
            ledger.begin_next_entry();
            ledger.end_entry();
        }
    }

    #[test]
    fn a_difference_shows_between_ledgers_that_are_at_the_same_entry_or_far_apart() {
        let keys = context(1).keys;
        let [mut ahead, mut sound, mut faulty] = [(); 3].map(|()| Ledger::new(&keys, 0));
        for ledger in [&mut ahead, &mut sound, &mut faulty] {
            apply(ledger, 3);
        }
        faulty.standing.totals.wrong_guesses += 1;
        let at = faulty.digests().differ_at(&sound.digests());
        assert_eq!(at, Some(faulty.tip.through));

        apply(&mut ahead, 27 * DIGEST_ENTRIES + 5);
        apply(&mut sound, 20 * DIGEST_ENTRIES);
        apply(&mut faulty, 20 * DIGEST_ENTRIES + 9);
        assert_eq!(ahead.digests().0.len(), KEPT_DIGESTS + 1);
        assert_eq!(ahead.digests().differ_at(&sound.digests()), None);
        assert!(ahead.digests().differ_at(&faulty.digests()).is_some());
    }
}
