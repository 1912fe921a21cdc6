//! A log, and the voters that its entries make.

use tinyvec::ArrayVec;

pub const SEATS: usize = 3;
pub const LONGEST_LOG: usize = 6;

pub type Seat = usize;

/// Counts a box's starts. With the seat it is a Raft id.
pub type Incarnation = u8;

/// Who holds each seat. `None` is a dead placeholder.
pub type Voters = [Option<Incarnation>; SEATS];

pub fn is_majority(counts: impl Fn(Seat) -> bool) -> bool {
    (0..SEATS).filter(|seat| counts(*seat)).count() > SEATS / 2
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term {
    pub era: u8,
    pub round: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub term: Term,
    pub index: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Command {
    /// Each try id stands for a different wrong password.
    Wrong(u8),
    #[default]
    Right,
    BeginSwap(u8, Incarnation),
    EndSwap,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub term: Term,
    pub command: Command,
}

/// What follows genesis.
pub type Log = ArrayVec<[Entry; LONGEST_LOG]>;

pub fn position(log: &[Entry]) -> Position {
    Position {
        term: log.last().map_or(Term::default(), |entry| entry.term),
        index: log.len() as u8,
    }
}

/// The configuration changes that count, with their places. Those of other eras are neutralised.
pub fn changes(log: &[Entry], era: u8) -> impl Iterator<Item = (usize, Command)> {
    let of_this_era = log
        .iter()
        .enumerate()
        .filter(move |(_, entry)| entry.term.era == era);
    of_this_era
        .map(|(place, entry)| (place, entry.command))
        .filter(|(_, command)| matches!(command, Command::BeginSwap(..) | Command::EndSwap))
}

/// The two lists differ only during a swap.
#[derive(Clone, Copy)]
pub struct Configuration {
    pub outgoing: Voters,
    pub incoming: Voters,
}

impl Configuration {
    pub fn after(founders: Voters, changes: impl Iterator<Item = Command>) -> Configuration {
        let (mut outgoing, mut incoming) = (founders, founders);
        for change in changes {
            match change {
                Command::BeginSwap(seat, incarnation) => {
                    incoming[usize::from(seat)] = Some(incarnation)
                }
                _ => outgoing = incoming,
            }
        }
        Configuration { outgoing, incoming }
    }

    pub fn is_joint(&self) -> bool {
        self.outgoing != self.incoming
    }

    pub fn seats(&self, seat: Seat, incarnation: Incarnation) -> bool {
        [self.outgoing[seat], self.incoming[seat]].contains(&Some(incarnation))
    }

    pub fn has_quorum(&self, agrees: impl Fn(Seat, Incarnation) -> bool) -> bool {
        [self.outgoing, self.incoming].iter().all(|voters| {
            is_majority(|seat| voters[seat].is_some_and(|holder| agrees(seat, holder)))
        })
    }
}
