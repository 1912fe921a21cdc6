//! Which chips have had the fleet's secrets. A seat gets them once, or a leftover blank copy of its stand-in would too.

use hushvault_kernel::amendment::Tenure;

pub struct Roll {
    /// For each seat, the first generation that is not known to have had them.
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

    /// That chip has shown that it holds the secrets.
    pub fn note(&mut self, Tenure { seat, generation }: Tenure) {
        let awaited = &mut self.awaited[usize::from(seat)];
        *awaited = (u16::from(generation) + 1).max(*awaited);
    }

    pub fn follow(&mut self, era: u32, voters: impl IntoIterator<Item = Tenure>) {
        self.has_opened = era > 0;
        voters.into_iter().for_each(|it| self.note(it));
    }

    /// `None` if that chip has had them, and otherwise whether it comes after the fleet's opening.
    pub fn awaits(&self, Tenure { seat, generation }: Tenure) -> Option<bool> {
        (u16::from(generation) >= self.awaited[usize::from(seat)]).then_some(self.has_opened)
    }
}
