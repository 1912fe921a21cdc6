//! What a box itself remembers of who has had the fleet's secrets. The kernel's `vault/welcoming.rs` has the rest.

use hushvault_chip::Claims;
use hushvault_kernel::Unwelcome;
use hushvault_kernel::amendment::Tenure;
use hushvault_kernel::governance::{Charter, PublicKey};

use crate::LinkError;

pub struct Roll {
    /// For each seat, the first generation that this box has not linked with.
    awaited: [u16; 256],
    /// The founder's.
    claims: Option<Claims>,
}

impl Roll {
    pub fn new(claims: Option<Claims>) -> Self {
        Self {
            awaited: [0; _],
            claims,
        }
    }

    /// That chip holds the secrets.
    pub fn note(&mut self, Tenure { seat, generation }: Tenure) {
        let awaited = &mut self.awaited[usize::from(seat)];
        *awaited = (u16::from(generation) + 1).max(*awaited);
    }

    /// Fails if a copy of that chip may have had them.
    pub fn enter(
        &mut self,
        charter: &Charter,
        chip: Tenure,
        claim: PublicKey,
    ) -> Result<(), LinkError> {
        if u16::from(chip.generation) < self.awaited[usize::from(chip.seat)] {
            return Err(Unwelcome::NotAwaited.into());
        }
        // No log knows whom the founder welcomed before the first opening. A TPM has no copies.
        if chip.generation == 0 && charter.tpm.is_none() {
            let claims = self.claims.as_mut().ok_or(Unwelcome::NotTheFounder)?;
            // The founder's own seat is taken, and its chip never asks.
            if chip.seat == 0 || !claims.keep(chip.seat, claim)? {
                return Err(Unwelcome::NotAwaited.into());
            }
        }
        Ok(())
    }
}
