//! The lock that tools take before they take a box away. Two at once would each count on the other's box.
//!
//! No promise rests on it: it only keeps operators from closing the vault by accident.

use futures_util::future::join_all;

use crate::admin::Admins;

pub(crate) struct Turn<'a> {
    admins: &'a Admins,
    run: u64,
}

/// How many boxes gave each answer.
pub(crate) struct Answers {
    pub granted: usize,
    pub refused: usize,
}

impl<'a> Turn<'a> {
    pub fn at(admins: &'a Admins) -> Self {
        let run = rand::random();
        Self { admins, run }
    }

    /// Takes or renews the lock at these seats. A box keeps it for 30 s.
    pub async fn claim(&self, seats: &[usize]) -> Answers {
        let ports = seats.iter().filter_map(|it| self.admins.ports.get(*it));
        let answers = join_all(ports.map(|it| it.ask::<bool>("/lock-restarts", self.run))).await;
        let count = |held| answers.iter().flatten().filter(|it| **it == held).count();
        Answers {
            granted: count(true),
            refused: count(false),
        }
    }

    pub async fn release(&self) {
        let ports = self.admins.ports.iter();
        join_all(ports.map(|it| it.ask::<()>("/unlock-restarts", self.run))).await;
    }
}
