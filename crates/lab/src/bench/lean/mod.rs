//! Lean phones, of which one machine can play enough to overload a fleet.
//!
//! They run the whole client library, so they retry, hedge and check answers as any phone does. They save CPU in three ways:
//!
//! - Their encapsulations and credentials are made before the clock starts. Each is used once.
//! - Their passwords have the shortcut of [`hushvault_edge::shortcuts`], and a round's phones multiply in one batch.
//! - Each stays on one thread, which works in rounds, and whose phones share one socket: see [`switchboard`].

mod switchboard;

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hushvault_client::{AccountId, Client, Credentials, FleetFile};
use hushvault_edge::envelope::Recipient;
use hushvault_edge::shortcuts::Capsules;
use rayon::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};

use self::switchboard::Switchboard;
use super::driver::{Clients, Driver, clients};
use super::lock;
use super::part::Part;
use super::people::Person;
use super::schedule::WARM_UP_S;
use super::workload::{Phase, Way, Workload};
use crate::folder::AccountService;
use crate::machine;

/// One person in this many has a real phone all the same. It is prime, so that each thread is spared its share.
const REAL_ONE_IN: usize = 101;
/// A busier thread wakes less often for each call. So further ones join in only for so many calls a second,
const CALLS_PER_THREAD: f64 = 5000.0;
/// or for so many people who wait. In an outage or an overload each of those costs several times as much.
const PEOPLE_PER_THREAD: usize = 800;
/// Waking for each arrival, reply and timer would cost more than the work. This adds a few ms to a wait.
const ROUND: Duration = Duration::from_micros(700);
/// People are handed to their threads this often, and at least this early. Each then waits there until they are due.
pub const HANDOVER: Duration = Duration::from_millis(10);
/// The most calls that are prepared, which is about 6 GB. Later ones do their own work.
const MOST_PREPARED: usize = 2_000_000;
/// Credentials are made only for calls that are due by then, or they might expire first.
pub const FORESIGHT_S: f64 = AccountService::LIFETIME.as_secs_f64() / 2.0;

/// Which thread plays a person, and with what phones.
#[derive(Clone, Copy, Default)]
pub struct Cast {
    pub thread: usize,
    pub is_lean: bool,
}

pub struct Lean {
    threads: Vec<(Handle, Clients)>,
    /// How many of them the workload's rate needs.
    fewest_threads: usize,
    arrivals: AtomicUsize,
    credentials: HashMap<AccountId, Mutex<Vec<Credentials>>>,
}

impl Lean {
    /// `expected` are those who will come, as far as that is known. The phones run on the runtimes that this gives.
    pub fn prepare(
        driver: &Driver,
        expected: impl Iterator<Item = Person>,
    ) -> Result<(Self, Vec<Runtime>)> {
        let (file, workload, began) = (driver.fleet(), &driver.workload, Instant::now());
        let visits = visits(workload, driver.part, driver.sites());
        let capsules = capsules(&file, ((visits * 1.01) as usize).min(MOST_PREPARED))?;
        let (credentials, bytes) =
            credentials(&driver.tokens, expected.take(MOST_PREPARED).collect());
        driver.people.prepare_shortcuts();
        eprintln!(
            "prepared {} calls in {:.1?}, with {} MiB",
            capsules.left(),
            began.elapsed(),
            (capsules.left() * Capsules::BYTES_EACH + bytes) >> 20
        );

        let work = |phase: &Phase| match phase.way {
            // Its phone probes, and has gone from the cache each time that it wakes.
            Way::Any if phase.prepared => 4.0 * phase.tries(),
            Way::Any => phase.tries(),
            // Nothing makes a handshake cheaper.
            Way::Https => 3.0 * phase.tries(),
        };
        let most = workload.phases.iter().map(work).fold(0.0, f64::max);
        let runtimes = (machine::allowed_cores()?.into_iter().take(machine::cores()))
            .map(|core| in_rounds(driver.has_own_cores.then_some(core)))
            .collect::<Result<Vec<_>>>()?;
        let thread = |runtime: &Runtime| {
            let switchboard = Switchboard::start(runtime.handle(), driver.sockets.clone())
                .context("cannot open a socket for lean phones")?;
            let clients = clients(workload, &driver.layout, switchboard, |transport| {
                Client::with_capsules(FleetFile::clone(&file), transport, capsules.clone())
            });
            Ok((runtime.handle().clone(), clients?))
        };
        let lean = Self {
            threads: runtimes.iter().map(thread).collect::<Result<_>>()?,
            fewest_threads: (most / CALLS_PER_THREAD).ceil() as usize,
            arrivals: 1.into(),
            credentials,
        };
        Ok((lean, runtimes))
    }

    /// For the next person who arrives, while so many others wait.
    pub fn cast(&self, waiting: usize) -> Cast {
        let needed = self.fewest_threads.max(1 + waiting / PEOPLE_PER_THREAD);
        let nth = self.arrivals.fetch_add(1, Ordering::Relaxed);
        Cast {
            thread: nth % needed.min(self.threads.len()),
            is_lean: !nth.is_multiple_of(REAL_ONE_IN),
        }
    }

    pub fn runtime(&self, thread: usize) -> &Handle {
        &self.threads[thread].0
    }

    pub fn clients(&self, thread: usize) -> &Clients {
        &self.threads[thread].1
    }

    pub fn take_credentials(&self, person: &Person) -> Option<Credentials> {
        lock(self.credentials.get(&person.account)?).pop()
    }
}

/// How many people this part plays, with those of the warm-up.
fn visits(workload: &Workload, part: Part, sites: usize) -> f64 {
    let rate = |it: &Phase| it.visits() * part.shares(&it.shares(sites)).iter().sum::<f64>();
    let in_phase = |phase: &Phase| rate(phase) * phase.seconds as f64;
    workload.phases.iter().map(in_phase).sum::<f64>() + rate(&workload.phases[0]) * WARM_UP_S
}

/// One thread, which sleeps for a [`ROUND`] whenever it has run out of work.
///
/// Left to the system, two such threads can share one core for seconds after a load has risen.
fn in_rounds(core: Option<usize>) -> Result<Runtime> {
    Ok(Builder::new_multi_thread()
        .on_thread_start(move || _ = core.map(|core| machine::confine_to(&[core])))
        .worker_threads(1)
        .thread_name("lean")
        .on_thread_park(|| std::thread::sleep(ROUND))
        .enable_all()
        .build()?)
}

fn capsules(file: &FleetFile, count: usize) -> Result<Arc<Capsules>> {
    let (recipient, capsules) = (Recipient::new(file.fleet, &file.key)?, Capsules::default());
    (0..count)
        .into_par_iter()
        .for_each(|_| capsules.add_one(&recipient));
    Ok(capsules.into())
}

/// With about the memory that they take.
fn credentials(
    service: &AccountService,
    people: Vec<Person>,
) -> (HashMap<AccountId, Mutex<Vec<Credentials>>>, usize) {
    let made: Vec<_> = people
        .par_iter()
        .map(|person| service.credentials(&person.account))
        .collect();
    let (mut all, mut bytes) = (HashMap::with_capacity(made.len()), 0);
    for (person, credentials) in people.into_iter().zip(made) {
        bytes += 2 * size_of::<Credentials>() + credentials.token.capacity();
        let theirs = all
            .entry(person.account)
            .or_insert_with(|| Mutex::new(Vec::with_capacity(1)));
        lock(theirs).push(credentials);
    }
    (all, bytes)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use hushvault_edge::exchange::Prover;
    use hushvault_protocol::FleetId;
    use hushvault_protocol::envelope::Unsealer;
    use hushvault_protocol::exchange::{Binding, BoxExchange, Proof, Share};
    use hushvault_protocol::wire::{Open, Purpose};

    use super::*;
    use crate::bench::people::{People, Typed};

    #[test]
    fn a_machine_prepares_only_its_own_part_of_the_calls() {
        let text = "seed = 1\naccounts = 9\n[[phase]]\nname = 'a'\nseconds = 8\nrecoveries = 800";
        let workload = Workload::parse(text).unwrap();
        let (eighth, seconds) = (Part::parse("1/2", Some(3)).unwrap(), 8.0 + WARM_UP_S);
        assert_eq!(visits(&workload, Part::WHOLE, 4), 800.0 * seconds);
        assert_eq!(visits(&workload, eighth, 4), 100.0 * seconds);
    }

    #[test]
    fn a_shortcut_proves_only_the_right_password_with_a_new_share_each_time_and_checks_the_box() {
        let text = "seed = 1\naccounts = 9\nphase = [{ name = 'a', seconds = 1 }]";
        let people = People::new(&Workload::parse(text).unwrap(), 0, 1);
        for are_short in [false, true] {
            try_shortcuts(&people.clone().with_short_passwords(are_short).enrolled(0));
        }
    }

    fn try_shortcuts(person: &Person) {
        let mut shares = HashSet::new();
        let binding = Binding {
            fleet: FleetId([1; 32]),
            account: person.account.clone(),
        };
        let right = person.password(Typed::Right);
        for (nth, typed) in [Typed::Right, Typed::Right, Typed::Wrong(1)]
            .into_iter()
            .cycle()
            .take(150)
            .enumerate()
        {
            let exchange = BoxExchange::open(right.verifier(), &[nth as u8; 64]);
            let mut prover = Prover::new(person.password_with_shortcut(typed), &[0; 64]);
            for bad in [Share([0; 32]), Share([1; 32])] {
                prover.joins_a_batch(&bad);
                assert!(prover.prove(&binding, &bad).is_err());
            }
            if nth % 2 == 0 {
                let joins = [(); 2].map(|()| prover.joins_a_batch(&exchange.share()));
                assert_eq!(joins, [true, false]);
            }
            let (phone, proof) = prover.prove(&binding, &exchange.share()).unwrap();
            let (expected, reply) = exchange.finish(&binding, &prover.share()).unwrap();
            assert_eq!(proof.expose() == expected.expose(), typed == Typed::Right);
            assert!(shares.insert(prover.share().0));

            let (true_proof, parcel) = reply.release(&right.wrap(&person.key()));
            let box_proof = if nth % 3 == 1 {
                Proof::new([0; 32])
            } else {
                true_proof
            };
            assert_eq!(phone.open(&box_proof, &parcel).is_ok(), nth % 3 == 0);
        }
    }

    #[test]
    fn no_encapsulation_is_sent_twice_even_when_they_run_out() {
        let fleet = FleetId([1; 32]);
        let key = Unsealer::new(fleet, &[2; 32], [3; 32].into()).public_key();
        let (mut recipient, capsules) = (
            Recipient::new(fleet, &key).unwrap(),
            Arc::<Capsules>::default(),
        );
        (0..3).for_each(|_| capsules.add_one(&recipient));
        recipient.draw_on(capsules.clone());
        let open = Open {
            account: People::filler(0).account,
            token: String::new(),
            purpose: Purpose::Status,
        };
        let calls: HashSet<_> = (0..5)
            .map(|_| recipient.seal(&open, &mut rand::rng()).bytes)
            .collect();
        assert_eq!((calls.len(), capsules.left()), (5, 0));
    }
}
