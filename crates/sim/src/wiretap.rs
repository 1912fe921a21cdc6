//! Follows each client's proof into the logs, from the frames between boxes.
//!
//! A right password is answered as soon as its lane rules, so silence from then on is a verdict too. It leaks
//! whether or not the try is ever tallied or answered, and so it is counted here, and not from replies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hushvault_core::Status;
use hushvault_core::hardware::Position;
use hushvault_core::keys::Keys;
use hushvault_core::replay::{Applied, Fork, Replay};
use hushvault_protocol::GUESSES;
use hushvault_protocol::exchange::{Proof, Share};

use super::watch::broken;
use super::world::{Checked, World};

/// So much of a proof goes into a log.
const LOGGED: usize = 16;

pub struct Wiretap {
    replay: Replay,
    proofs: BTreeMap<Vec<u8>, Followed>,
    /// For each account, the tries that some lane has compared and not found right.
    compared: BTreeMap<usize, BTreeSet<Share>>,
}

struct Followed {
    call: usize,
    share: Share,
    /// The log and position of every entry that has carried this proof.
    carriers: Vec<(usize, Position)>,
}

impl Wiretap {
    pub fn new(keys: Arc<Keys>) -> Self {
        let (proofs, compared) = Default::default();
        Self { replay: Replay::new(keys), proofs, compared }
    }

    pub fn expect(&mut self, proof: &Proof, call: usize, share: Share) {
        self.proofs.entry(proof.expose()[..LOGGED].to_vec()).or_insert(Followed {
            call,
            share,
            carriers: Vec::new(),
        });
    }

    pub fn overhear(&mut self, frame: &[u8]) {
        for (log, at, attempt) in self.replay.overhear(frame) {
            self.proof_in(&attempt).carriers.push((log, at));
        }
    }

    pub fn carriers(&self, proof: &Proof) -> &[(usize, Position)] {
        &self.proofs[&proof.expose()[..LOGGED]].carriers
    }

    /// The presented proof comes last. The expected one before it may be some other call's.
    fn proof_in(&mut self, attempt: &[u8]) -> &mut Followed {
        let presented = attempt.windows(LOGGED).rfind(|bytes| self.proofs.contains_key(*bytes));
        presented
            .and_then(|proof| self.proofs.get_mut(proof))
            .expect("every attempt holds a proof that a client sent")
    }
}

impl World {
    /// Replays what a box knows to be committed. Its ledger must then be the replay's, or the count is blind.
    pub fn follow_commits(&mut self, status: &Status) -> Checked {
        for (log, status) in status.logs.iter().enumerate() {
            let through = Position { term: status.term, index: status.committed };
            let applied = self.wiretap.replay.commit(log, through).map_err(|Fork| {
                broken(5, format!("log {log} has committed a history that lacks an earlier commit"))
            })?;
            for Applied { ledger_digest, found_wrong } in applied {
                found_wrong.iter().try_for_each(|attempt| self.count_comparison(attempt))?;
                self.watch.check_digest(log, ledger_digest)?;
            }
        }
        Ok(())
    }

    fn count_comparison(&mut self, attempt: &[u8]) -> Checked {
        let Followed { call: index, share, .. } = *self.wiretap.proof_in(attempt);
        let call = &self.clients.calls[index];
        let compared = self.wiretap.compared.entry(call.account).or_default();
        let tenth = compared.insert(share) && compared.len() == usize::from(GUESSES);
        if compared.len() > GUESSES.into() {
            return Err(broken(1, format!("a lane compared call {index}, an eleventh wrong password")));
        }
        let everywhere = self.wiretap.compared.values().map(BTreeSet::len).sum::<usize>() as u64;
        if everywhere > self.amendments.ever_allowed {
            return Err(format!("a lane compared call {index} beyond the fleet's allowance"));
        }
        if tenth {
            self.note("lanes compared a tenth wrong password");
        }
        Ok(())
    }
}
