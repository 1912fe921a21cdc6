//! A fleet that changes its size, and is reopened at any moment from any copy that was ever on a disk.
//!
//! Each era has one leader, since the rest of the model covers Raft within an era. New voters take over at once, which
//! allows more than joint consensus does. A chip that has lost its seat goes on promising and acknowledging.

use stateright::{Checker, HasDiscoveries, Model, Property};
use tinyvec::ArrayVec;

const CHIPS: usize = 3;
const ERAS: usize = 3;
const LONGEST_LOG: usize = 10;

const NEVER_VANISHES: &str = "every later era holds every committed entry";
const ARRIVES: &str = "the fleet reaches its target";
const ARRIVES_AFTER_REOPENING: &str = "a new era takes the last step";
const STEP_OUTLIVES: &str = "a step is finished after its order was replaced";

/// One bit for each seat.
type Seats = u8;

fn is_majority(of: Seats, agrees: impl Fn(usize) -> bool) -> bool {
    let agreeing = (0..CHIPS).filter(|seat| of & 1 << seat != 0 && agrees(*seat));
    2 * agreeing.count() as u32 > of.count_ones()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Command {
    /// An era's first entry. It stands for any guess, too.
    #[default]
    Begin,
    Order(Seats),
    StepBegun(Seats),
    /// Raft's change of voters, which a later era ignores.
    Voters(Seats),
    Stepped(Seats),
}

/// Each entry has its era.
type Log = ArrayVec<[(u8, Command); LONGEST_LOG]>;

/// An era and an index.
type Position = (u8, usize);

fn position(log: &[(u8, Command)]) -> Position {
    (log.last().map_or(0, |entry| entry.0), log.len())
}

#[derive(Clone, Copy)]
struct InForce {
    serial: u8,
    seats: Seats,
    target: Seats,
    stepping: Option<Seats>,
}

impl InForce {
    fn next(self) -> Option<Seats> {
        let (coming, going) = (self.target & !self.seats, self.seats & !self.target);
        let is_larger = self.seats.count_ones() > self.target.count_ones();
        let choice = if is_larger { going } else { coming };
        (choice != 0).then(|| self.seats ^ 1 << choice.trailing_zeros())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Era {
    /// Each chip's mark when it promised.
    promises: [Option<Position>; CHIPS],
    /// Empty until the era opens.
    log: Log,
    voters: Seats,
    acknowledged: [usize; CHIPS],
    committed: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Append(usize, Command),
    Acknowledge {
        era: usize,
        chip: usize,
    },
    Commit {
        era: usize,
        length: usize,
    },
    Promise {
        era: usize,
        chip: usize,
    },
    Open {
        era: usize,
        of: usize,
        length: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// A reopening counts promises among the founders' seats.
    FoundersCount,
    /// It counts them among the seats that the order names.
    TargetCounts,
    /// The era's first voters are those of the target.
    TargetVotes,
    /// Raft goes to the target in one change.
    VotersLeap,
    /// A step is recorded before the voters have changed.
    RecordsEarly,
}

#[derive(Clone, Copy, Debug)]
struct Resizing {
    founders: Seats,
    /// The custodians' orders, in turn. One that repeats the last stands for a guess, at any moment.
    targets: &'static [Seats],
    eras: usize,
    flaw: Option<Flaw>,
}

impl Resizing {
    fn in_force(&self, log: &[(u8, Command)]) -> InForce {
        let mut it = InForce {
            serial: 0,
            seats: self.founders,
            target: self.founders,
            stepping: None,
        };
        for (_, command) in log {
            match *command {
                Command::Order(target) => (it.serial, it.target) = (it.serial + 1, target),
                Command::StepBegun(next) if it.stepping.is_none() && it.next() == Some(next) => {
                    it.stepping = Some(next)
                }
                Command::Stepped(seats) if it.stepping == Some(seats) => {
                    (it.seats, it.stepping) = (seats, None)
                }
                _ => {}
            }
        }
        it
    }

    /// A leader goes by what it has applied, and has one change of voters under way at most.
    fn next_change(&self, era: &Era) -> Option<Command> {
        let (applied, tail) = era.log.split_at(era.committed);
        let is_order = |entry: &(u8, Command)| matches!(entry.1, Command::Order(_));
        if era.committed == 0 || !tail.iter().all(is_order) {
            return None;
        }
        let it = self.in_force(applied);
        match (it.stepping, self.flaw) {
            (None, _) => it.next().map(Command::StepBegun),
            (Some(next), Some(Flaw::RecordsEarly)) => Some(Command::Stepped(next)),
            (Some(_), Some(Flaw::VotersLeap)) => Some(Command::Voters(it.target)),
            (Some(next), _) if era.voters == next => Some(Command::Stepped(next)),
            (Some(next), _) => Some(Command::Voters(next)),
        }
    }

    fn open(&self, era: &mut Era, number: u8, copy: &[(u8, Command)]) -> Option<()> {
        let it = self.in_force(copy);
        let (counted, voters) = match self.flaw {
            Some(Flaw::FoundersCount) => (self.founders, it.seats),
            Some(Flaw::TargetCounts) => (it.target, it.seats),
            Some(Flaw::TargetVotes) => (it.seats, it.target),
            _ => (it.seats, it.seats),
        };
        let covers = |chip: usize| era.promises[chip].is_some_and(|mark| mark <= position(copy));
        is_majority(counted, covers).then(|| {
            era.log.extend_from_slice(copy);
            era.log.push((number, Command::Begin));
            era.voters = voters;
        })
    }
}

impl Model for Resizing {
    type State = [Era; ERAS];
    type Action = Step;

    fn init_states(&self) -> Vec<[Era; ERAS]> {
        let mut eras = [Era::default(); ERAS];
        eras[0].log.push((0, Command::Begin));
        (eras[0].voters, eras[0].committed) = (self.founders, 1);
        vec![eras]
    }

    fn actions(&self, eras: &[Era; ERAS], steps: &mut Vec<Step>) {
        for (era, own) in eras.iter().enumerate().take(self.eras) {
            // A promise ends a chip's part in every earlier era, and so does following a later one.
            let has_left = |chip: usize| {
                let is_in = |it: &Era| it.promises[chip].is_some() || it.acknowledged[chip] > 0;
                eras[era + 1..].iter().any(is_in)
            };
            let chips = (0..CHIPS).filter(|chip| !has_left(*chip));
            if own.log.is_empty() {
                steps.extend(chips.map(|chip| Step::Promise { era, chip }));
                for (of, earlier) in eras[..era].iter().enumerate() {
                    let lengths = 1..=earlier.log.len().min(LONGEST_LOG - 1);
                    steps.extend(lengths.map(|length| Step::Open { era, of, length }));
                }
                continue;
            }
            steps.extend(chips.map(|chip| Step::Acknowledge { era, chip }));
            let lengths = own.committed + 1..=own.log.len();
            steps.extend(lengths.map(|length| Step::Commit { era, length }));
            if own.log.len() < LONGEST_LOG {
                let order = self
                    .targets
                    .get(usize::from(self.in_force(&own.log).serial));
                let commands = order.copied().map(Command::Order).into_iter();
                let commands = commands.chain(self.next_change(own));
                steps.extend(commands.map(|command| Step::Append(era, command)));
            }
        }
    }

    fn next_state(&self, before: &[Era; ERAS], step: Step) -> Option<[Era; ERAS]> {
        let mut eras = *before;
        match step {
            Step::Append(era, command) => eras[era].log.push((era as u8, command)),
            Step::Acknowledge { era, chip } => eras[era].acknowledged[chip] = eras[era].log.len(),
            Step::Commit { era, length } => {
                let own = &mut eras[era];
                let is_own = usize::from(own.log[length - 1].0) == era;
                (is_own && is_majority(own.voters, |chip| own.acknowledged[chip] >= length))
                    .then_some(())?;
                for (written_in, command) in &own.log[own.committed..length] {
                    match command {
                        Command::Voters(new) if usize::from(*written_in) == era => {
                            own.voters = *new
                        }
                        _ => {}
                    }
                }
                own.committed = length;
            }
            Step::Promise { era, chip } => {
                let acknowledged = |it: &Era| position(&it.log[..it.acknowledged[chip]]);
                eras[era].promises[chip] = before.iter().map(acknowledged).max();
            }
            Step::Open { era, of, length } => {
                self.open(&mut eras[era], era as u8, &before[of].log[..length])?
            }
        }
        Some(eras)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn arrives(model: &Resizing, era: &Era) -> bool {
            let it = model.in_force(&era.log[..era.committed]);
            usize::from(it.serial) == model.targets.len()
                && it.seats == it.target
                && it.stepping.is_none()
        }
        vec![
            Property::always(NEVER_VANISHES, |_, eras: &[Era; ERAS]| {
                eras.iter().enumerate().all(|(number, era)| {
                    let mut later = eras[number + 1..].iter().filter(|it| !it.log.is_empty());
                    later.all(|it| it.log.starts_with(&era.log[..era.committed]))
                })
            }),
            Property::sometimes(ARRIVES, |model, eras: &[Era; ERAS]| {
                arrives(model, &eras[0])
            }),
            Property::sometimes(ARRIVES_AFTER_REOPENING, |model, eras: &[Era; ERAS]| {
                arrives(model, &eras[1])
                    && matches!(eras[1].log[..], [.., (1, Command::Stepped(..))])
            }),
            Property::sometimes(STEP_OUTLIVES, |model: &Self, eras: &[Era; ERAS]| {
                let it = model.in_force(&eras[0].log[..eras[0].committed]);
                it.target == model.founders && it.seats != it.target
            }),
        ]
    }
}

const GROWING: Resizing = Resizing {
    founders: 0b001,
    targets: &[0b111; 2],
    eras: 2,
    flaw: None,
};
const SHRINKING: Resizing = Resizing {
    founders: 0b111,
    targets: &[0b100; 2],
    ..GROWING
};
const MOVING: Resizing = Resizing {
    targets: &[0b100; 2],
    ..GROWING
};
const THINKING_AGAIN: Resizing = Resizing {
    founders: 0b011,
    targets: &[0b010, 0b011],
    ..GROWING
};

fn assert_safe(model: Resizing, reached: &[&'static str]) {
    let checker = model.checker().spawn_dfs().join();
    println!("{} states in {model:?}", checker.unique_state_count());
    checker.assert_no_discovery(NEVER_VANISHES);
    for name in reached {
        checker.assert_any_discovery(name);
    }
}

#[test]
#[ignore = "slow"]
fn a_reopening_at_any_step_of_growing_shrinking_or_moving_loses_nothing() {
    for model in [GROWING, SHRINKING, MOVING] {
        assert_safe(model, &[ARRIVES, ARRIVES_AFTER_REOPENING]);
    }
}

#[test]
fn an_order_may_replace_another_in_mid_step() {
    assert_safe(THINKING_AGAIN, &[ARRIVES, STEP_OUTLIVES]);
}

#[test]
#[ignore = "takes minutes"]
fn two_reopenings_while_the_seats_change_lose_nothing() {
    for model in [GROWING, SHRINKING, MOVING] {
        let (eras, targets) = (3, &model.targets[..1]);
        assert_safe(
            Resizing {
                eras,
                targets,
                ..model
            },
            &[ARRIVES_AFTER_REOPENING],
        );
    }
}

#[test]
#[ignore = "slow"]
fn without_any_one_rule_of_resizing_a_commit_vanishes() {
    for (model, flaw) in [
        (GROWING, Flaw::FoundersCount),
        (MOVING, Flaw::TargetCounts),
        (Resizing { eras: 3, ..MOVING }, Flaw::TargetVotes),
        (GROWING, Flaw::VotersLeap),
        (MOVING, Flaw::RecordsEarly),
    ] {
        let flaw = Some(flaw);
        let checker = (Resizing { flaw, ..model }.checker())
            .finish_when(HasDiscoveries::AnyOf([NEVER_VANISHES].into()))
            .spawn_bfs()
            .join();
        let steps = checker.assert_any_discovery(NEVER_VANISHES).into_actions();
        println!(
            "{flaw:?} loses a commit in {} steps: {steps:?}",
            steps.len()
        );
    }
}
