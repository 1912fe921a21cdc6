//! People who change, reset, erase, delete and enroll again from several phones at once, on accounts of their own.
//!
//! Nobody knows for sure which password such an account has, so the history checker alone judges the verdicts.

use std::time::Duration;

use super::agenda::{millis, seconds};
use super::clients::{ClientEvent, Guess, Manner, Op, RIGHT};
use super::world::{Happening, World};
use hushvault_check::history::Got;

/// Above the numbers of all other accounts.
pub const FIRST_ACCOUNT: usize = 100;
const ACCOUNTS: usize = 3;
/// So many more come after those. They are also reset and, sooner or later, deleted, which ends their story.
const DOOMED: usize = 2;
/// So few that an old password often comes back, as a late duplicate needs it to.
pub const PASSWORDS: [u32; 3] = [RIGHT, 1_000_001, 1_000_002];

/// What a try does if its password is right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    Recover,
    /// To this password, which may be the same, and a new key.
    Change(u32),
    Erase,
}

/// For each account, the password that its owner would type, and the keys that their phones have held.
#[derive(Default)]
pub struct Beliefs([u32; ACCOUNTS + DOOMED], [Vec<[u8; 32]>; ACCOUNTS + DOOMED]);

impl Beliefs {
    /// The try with which the account's owner recovers.
    pub fn recovery(&self, account: usize) -> Op {
        match account.checked_sub(FIRST_ACCOUNT) {
            Some(at) => Op::Owner(self.0[at], Deed::Recover),
            None => Op::Try(Guess::Right),
        }
    }

    pub fn learn(&mut self, account: usize, op: Op, result: Got, key: [u8; 32]) {
        let Some(at) = (account.checked_sub(FIRST_ACCOUNT)).filter(|at| *at < self.0.len()) else {
            return;
        };
        if matches!(result, Got::Enrolled | Got::Changed | Got::Key) {
            self.1[at].push(key);
        }
        let belief = &mut self.0[at];
        *belief = match (op, result) {
            (Op::Enroll, Got::Enrolled) => RIGHT,
            (Op::Owner(_, Deed::Change(new)) | Op::Reset(new), Got::Changed) => new,
            (Op::Owner(typed, _), Got::Key) => typed,
            (Op::Owner(typed, _), Got::Wrong) if typed == *belief => PASSWORDS
                .into_iter()
                .cycle()
                .skip_while(|password| *password != typed)
                .nth(1)
                .unwrap_or(RIGHT),
            _ => *belief,
        };
    }
}

impl World {
    /// Calls come in bursts, so that they meet a change in each of its steps.
    pub fn schedule_changers(&mut self, bursts: usize, within: Duration) {
        for burst in 0..bursts + bursts * DOOMED / ACCOUNTS {
            let account = if burst < bursts {
                self.dice.below(ACCOUNTS)
            } else {
                ACCOUNTS + self.dice.below(DOOMED)
            };
            let start = self.dice.up_to(within);
            for _ in 0..self.dice.within(1..=4) {
                self.clients.expected += 1;
                let delay = start + self.dice.any_scale_up_to(millis(800));
                self.agenda
                    .after(delay, Happening::Client(ClientEvent::Changer(account)));
            }
        }
    }

    pub fn changer_arrives(&mut self, account: usize) {
        self.clients.expected -= 1;
        let believed = self.clients.beliefs.0[account];
        let typed = if self.dice.chance(0.9) {
            believed
        } else {
            self.dice.pick(&PASSWORDS)
        };
        let keys = self.clients.beliefs.1[account].clone();
        let op = match self.dice.below(if account < ACCOUNTS { 20 } else { 30 }) {
            20..28 if !keys.is_empty() => Op::Reset(self.dice.pick(&PASSWORDS)),
            20..28 => Op::Enroll,
            28.. if keys.len() > 1 || self.dice.chance(0.1) => Op::Delete,
            0..5 => Op::Enroll,
            5..7 => Op::Status,
            7..9 => Op::Owner(typed, Deed::Erase),
            9..11 => Op::Owner(typed, Deed::Change(typed)),
            11..15 => Op::Owner(typed, Deed::Change(self.dice.pick(&PASSWORDS))),
            _ => Op::Owner(typed, Deed::Recover),
        };
        let first = self.clients.calls.len();
        self.call_somehow(FIRST_ACCOUNT + account, op);
        if let Op::Reset(_) = op {
            let held = if self.dice.chance(0.7) {
                keys.last()
            } else {
                keys.get(self.dice.below(keys.len() + 1))
            };
            self.clients.calls[first].key = held.copied().unwrap_or_default();
        }
        if self.dice.chance(0.3) {
            self.clients.calls[first].deaf_until = self.now() + self.dice.up_to(seconds(2));
        }
        let racing = match op {
            Op::Owner(_, Deed::Change(new)) | Op::Reset(new) => Some(new),
            Op::Delete => Some(believed),
            _ => None,
        };
        if let Some(new) = racing
            && self.operator.at_large
            && self.dice.chance(0.4)
        {
            self.race_from_a_straggler(account, new);
        }
    }

    /// Tries this password on the old record, at a box whose attempt or tally then comes after the change.
    fn race_from_a_straggler(&mut self, account: usize, new: u32) {
        let machine = self.dice.below(self.machines.len());
        let start = self.now() + self.dice.up_to(millis(20) + 3 * self.plan.latency);
        let end = start + seconds(1) + self.dice.up_to(seconds(1));
        let Some(machine) = self.spare_a_box(machine, start..end) else {
            return;
        };
        self.network.straggler = Some((machine, start..end));
        self.operator.quiet_at = self.operator.quiet_at.max(end);
        self.call(
            FIRST_ACCOUNT + account,
            Op::Owner(new, Deed::Recover),
            Manner::only_at(machine),
            seconds(4),
        );
        self.clients.expected += 1;
        let before_the_end = end - self.now() - millis(300);
        self.agenda.after(
            before_the_end,
            Happening::Client(ClientEvent::Changer(account)),
        );
    }
}
