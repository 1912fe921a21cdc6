//! Which chips have had the fleet's secrets. A seat gets them once, or a leftover blank copy of its stand-in would too.

use hushvault_kernel::amendment::{InForce, Tenure};

pub struct Roll {
    /// For each seat, the first generation that may still get them.
    awaited: [u16; 256],
    has_opened: bool,
}

impl Roll {
    pub fn new() -> Self {
        Self {
            awaited: [0; _],
            has_opened: false,
        }
    }

    /// That chip holds the secrets, or may.
    pub fn note(&mut self, Tenure { seat, generation }: Tenure) {
        let awaited = &mut self.awaited[usize::from(seat)];
        *awaited = (u16::from(generation) + 1).max(*awaited);
    }

    pub fn follow(
        &mut self,
        era: u32,
        in_force: &InForce,
        voters: impl IntoIterator<Item = Tenure>,
    ) {
        self.has_opened = era > 0;
        voters.into_iter().for_each(|it| self.note(it));
        // A reopening forgets who voted in a seat that it leaves vacant. So from then on a stand-in is awaited only
        // while its seat changes hands. A TPM is never blank twice under one identity.
        if era > 1 && in_force.charter.tpm.is_none() {
            let holders = in_force.charter.all_seats().map(|it| in_force.tenure(it));
            holders
                .filter(|it| in_force.counts(*it))
                .for_each(|it| self.note(it));
        }
    }

    /// `None` if that chip has had them, and otherwise whether it comes after the fleet's opening.
    pub fn awaits(&self, Tenure { seat, generation }: Tenure) -> Option<bool> {
        (u16::from(generation) >= self.awaited[usize::from(seat)]).then_some(self.has_opened)
    }
}
