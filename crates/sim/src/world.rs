//! Everything in one simulation, and the loop that moves it on.

use std::fmt;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use hushvault_edge::token::Issuer;
use hushvault_kernel::governance::{Charter, SeatHolder};
use hushvault_kernel::keys::{Keys, Membership, Seed};
use hushvault_kernel::releases::{Approvals, Measurement, Release, TpmTerms};
use hushvault_protocol::GUESSES;
use hushvault_protocol::fleet::Stretching;

use super::Options;
use super::agenda::{Agenda, millis, seconds};
use super::amendments::Amendments;
use super::app::{AppEvent, Apps};
use super::bound::Bound;
use super::clients::{ClientEvent, Clients};
use super::custodians::Custodians;
use super::dice::Dice;
use super::faults::{FaultEvent, Operator};
use super::fork::Fork;
use super::gateway::Gateway;
use super::hardware::Hardware;
use super::hostile::{Gang, HostEvent, Hosts};
use super::inspection::Inspections;
use super::load::Crowd;
use super::machine::{Address, Machine};
use super::network::Network;
use super::plan::Plan;
use super::process::Input;
use super::service::{AccountService, pepper_secret};
use super::totals::{Totals, count};
use super::watch::{Watch, broken};
use super::wiretap::Wiretap;

/// A violation, in words.
pub type Checked<T = ()> = Result<T, String>;

pub struct World {
    pub plan: Plan,
    pub dice: Dice,
    pub agenda: Agenda<Happening>,
    pub membership: Membership,
    pub inspections: Inspections,
    /// Without the epochs' keys, which each chip has for itself.
    pub keys: Arc<Keys>,
    /// The same, for looking inside calls and logs.
    pub twin_keys: Arc<hushvault_twin::keys::Keys>,
    pub charter: Charter,
    /// The first are the founding boxes, by seat. Clones follow.
    pub machines: Vec<Machine>,
    pub network: Network,
    pub gateway: Gateway,
    pub service: AccountService,
    pub clients: Clients,
    pub apps: Apps,
    pub crowd: Crowd,
    pub custodians: Custodians,
    pub amendments: Amendments,
    pub operator: Operator,
    pub hosts: Hosts,
    pub fork: Fork,
    pub watch: Watch,
    pub bound: Bound,
    pub wiretap: Wiretap,
    pub totals: Totals,
    pub seed: u64,
    options: Options,
}

pub enum Happening {
    Input(Address, Input),
    Client(ClientEvent),
    App(usize, AppEvent),
    /// A gateway delivers this envelope once more.
    Replay(usize),
    Fault(FaultEvent),
    Host(HostEvent),
    Crowd,
    /// This box's uplink is free again.
    Transmit(Address),
    Relink,
    Ceremony,
    Amendment,
    Inspection,
}

impl World {
    pub fn new(seed: u64, options: Options) -> Self {
        Self::with_plan(seed, options, |plan| {
            if seed % 3 == 2 {
                plan.format = hushvault_kernel::formats::FORMATS.oldest;
                plan.upgraded_at = (seed % 2 == 1).then(|| plan.storm * (seed / 6 % 8) as u32 / 8);
            } else if seed % 6 == 1 {
                plan.format = hushvault_kernel::formats::AFTER_0_2_0;
            }
        })
    }

    pub fn with_plan(seed: u64, options: Options, change: impl FnOnce(&mut Plan)) -> Self {
        let mut dice = Dice::new(seed);
        let mut plan = Plan::draw(seed, options, &mut dice);
        change(&mut plan);
        let machines: Vec<_> = (0..plan.boxes)
            .map(|seat| Machine::new(seat as u8, Hardware::new(&mut dice)))
            .collect();
        let custodians = Custodians::new(&mut dice);
        let holder = |machine: &Machine| SeatHolder {
            site: (usize::from(machine.seat) * plan.boxes.min(5) / plan.boxes) as u8,
            chip: machine.hardware.public_key(),
        };
        let issuer = Issuer::from_seed(dice.bytes());
        let charter = Charter {
            seats: machines.iter().map(holder).collect(),
            custodians: custodians.public_keys(),
            threshold: 1,
            issuers: (&issuer).into(),
            guesses: GUESSES,
            allowance: if plan.amendments {
                dice.pick(&[5, 10, 25, 500])
            } else {
                Charter::ALLOWANCE
            },
            deletions: if plan.amendments {
                dice.pick(&[0, 5])
            } else {
                Charter::DELETIONS
            },
            writes: Charter::WRITES,
            stretching: Stretching::CHEAP,
            pepper: Some(pepper_secret().fingerprint()),
            block_facts: plan.block_facts,
            format: plan.format,
            test_fleet: false,
            production: false,
            tpm: options.tpm.then(|| TpmTerms {
                makers: Vec::new(),
                approvals: Approvals {
                    least_version: 0,
                    releases: vec![Release {
                        version: 0,
                        measurement: Measurement([0; _]),
                    }],
                },
            }),
        };
        let membership = Membership {
            seed: Seed::new(dice.bytes()),
            charter: charter.clone(),
            tenure: Default::default(),
            signatures: Vec::new(),
        };
        let keys = Arc::new(Keys::new(&membership));
        let twin_keys = Arc::new(hushvault_twin::inside::keys(&membership));
        Self {
            agenda: Agenda::new(),
            amendments: Amendments::new(keys.founding().clone()),
            wiretap: Wiretap::new(twin_keys.clone()),
            apps: Apps::new(&keys),
            service: AccountService::new(issuer, &keys),
            membership,
            inspections: Inspections::default(),
            keys,
            twin_keys,
            gateway: Gateway::default(),
            network: Network::new(plan.most_machines()),
            clients: Clients::new(),
            crowd: Crowd::default(),
            operator: Operator::default(),
            hosts: Gang::new(seed),
            watch: Watch::new(&plan),
            bound: Bound::default(),
            totals: Totals::default(),
            fork: Fork::default(),
            seed,
            options,
            plan,
            dice,
            charter,
            machines,
            custodians,
        }
    }

    /// The same seed, from its beginning.
    pub fn twin(&self) -> Self {
        let options = Options {
            trace: false,
            ..self.options
        };
        Self::new(self.seed, options)
    }

    pub fn run(&mut self) -> Checked {
        self.trace(format_args!("{:?}", self.plan));
        self.begin_storm()?;
        if self.plan.load {
            self.run_under_load()
        } else {
            self.run_for(self.plan.storm)
        }?;
        self.watch.probe.close(self.now());
        self.end()
    }

    /// Starts the boxes, and opens the vault unless the plan has faults come first.
    pub fn open_first(&mut self) -> Checked {
        (0..self.plan.boxes).try_for_each(|machine| self.start(machine))?;
        self.agenda.after(Duration::ZERO, Happening::Inspection);
        if !self.plan.faults_before_opening {
            self.run_for(millis(100))?;
            self.reopen();
            if !self.run_until(seconds(10), |world| {
                world.steady_seats() == world.plan.boxes
            })? {
                return Err(format!(
                    "the first opening failed\n{}",
                    self.describe_fleet()
                ));
            }
        }
        Ok(())
    }

    fn begin_storm(&mut self) -> Checked {
        self.open_first()?;
        self.schedule_calls(self.plan.calls, self.plan.storm);
        self.schedule_changers(self.plan.bursts_of_changes, self.plan.storm);
        if !self.plan.load {
            self.hold_checks_in_some_seeds(self.plan.storm);
            self.unleash_faults();
        }
        if self.plan.hostile {
            self.unleash_hosts();
        }
        if self.plan.amendments {
            self.agenda.after(Duration::ZERO, Happening::Amendment);
        }
        Ok(())
    }

    /// Commit before compare: replays the seed with one try made from the opposite password. Until an entry
    /// that carries it can have been committed, or else until the storm ends, every frame and reply must have the same size at the same time.
    pub fn compare_with_twin(&mut self) -> Checked {
        let Some((until, seen)) = self.watch.probe.observed() else {
            return Ok(());
        };
        let mut twin = self.twin();
        twin.watch.probe.flips = true;
        twin.begin_storm()?;
        let storm_end = twin.now() + twin.plan.storm;
        twin.run_for(until - twin.now())?;
        twin.watch.probe.close(storm_end);
        self.note("a twin run changed one password");
        if twin.watch.probe.observed() != Some((until, seen)) {
            return Err(broken(
                4,
                "before an attempt was committed, what boxes sent depended on its password",
            ));
        }
        Ok(())
    }

    pub fn into_totals(mut self, outcome: Checked) -> (Totals, Checked) {
        self.totals.simulated = self.now();
        self.totals.fingerprint = self.watch.probe.fingerprint;
        let outcome =
            outcome.map_err(|what| format!("at {:.6} s, {what}", self.now().as_secs_f64()));
        (self.totals, outcome)
    }

    pub fn now(&self) -> Duration {
        self.agenda.now()
    }

    pub fn run_for(&mut self, span: Duration) -> Checked {
        let limit = self.now() + span;
        while let Some(happening) = self.agenda.next(limit) {
            self.totals.events += 1;
            match happening {
                Happening::Input(address, input) => self.input(address, input)?,
                Happening::Client(event) => self.client_event(event)?,
                Happening::Fault(event) => self.fault_event(event)?,
                Happening::Host(event) => self.host_event(event)?,
                Happening::App(phone, event) => self.app_event(phone, event)?,
                Happening::Replay(envelope) => self.replay(envelope),
                Happening::Crowd => self.move_crowd()?,
                Happening::Transmit(sender) => self.transmit(sender),
                Happening::Relink => self.relink(),
                Happening::Ceremony => self.ceremony(),
                Happening::Amendment => self.amend_somehow()?,
                Happening::Inspection => self.inspect()?,
            }
        }
        Ok(())
    }

    /// Whether `done` came to hold within `patience`.
    pub fn run_until(&mut self, patience: Duration, done: impl Fn(&Self) -> bool) -> Checked<bool> {
        let limit = self.now() + patience;
        while !done(self) {
            if self.now() >= limit {
                return Ok(false);
            }
            self.run_for(millis(50))?;
        }
        Ok(true)
    }

    pub fn note(&mut self, situation: &'static str) {
        self.trace(format_args!("{situation}"));
        count(&mut self.totals.situations, situation);
    }

    pub fn trace(&self, what: fmt::Arguments<'_>) {
        if self.options.trace {
            // Its reader may have gone, as in `| head`.
            writeln!(io::stdout(), "{:>11.6} {what}", self.now().as_secs_f64()).ok();
        }
    }
}
