//! The accounts of a run. All about them derives from the seed and a number, so nothing is stored.

use std::sync::{LazyLock, OnceLock};

use hushvault_client::{BackupKey, Stretched, Stretching};
use hushvault_protocol::exchange::{Binding, Verifier};
use hushvault_protocol::pepper::PepperCheck;
use hushvault_protocol::wire::NewRecord;
use hushvault_protocol::{AccountId, FleetId};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Zipf;

use super::past::Past;
use super::workload::{AttackKind, Workload};

/// Accounts share this many stretched passwords, so that filling a fleet takes no curve arithmetic for each.
const PASSWORDS: usize = 4096;
/// Short ones are fewer, so that their shortcuts stay in the cache.
const SHORT_PASSWORDS: usize = 256;

/// Lean phones disguise one of so many passwords as each wrong one. No box can tell two wrong passwords apart.
const WRONG_PASSWORDS: u64 = 64;

/// One of something for each right password, made when the first is needed.
struct ForEachPassword<T> {
    make: fn(Stretched) -> T,
    /// For full passwords, and for short ones.
    made: [OnceLock<Vec<T>>; 2],
}

impl<T> ForEachPassword<T> {
    const fn new(make: fn(Stretched) -> T) -> Self {
        let made = [OnceLock::new(), OnceLock::new()];
        Self { make, made }
    }

    fn of(&self, person: &Person) -> &T {
        let is_short = person.has_short_password;
        let make = |number| (self.make)(stretched(number, Typed::Right, is_short));
        let all = self.made[usize::from(is_short)]
            .get_or_init(|| (0..person.passwords()).map(make).collect());
        &all[person.password_number()]
    }
}

/// The lowest numbers are attacked and the highest belong to the attackers. Below theirs are the accounts for writes.
/// Which accounts those are depends on the seed, through their names, and so does their popularity with honest people.
#[derive(Clone)]
pub struct People {
    seed: u64,
    first: u64,
    enrolled: u64,
    /// How many are recovered, and how many are set aside for writes.
    honest: u64,
    writers: u64,
    sites: u64,
    /// Each account is called from its owner's site.
    settled: bool,
    /// Rank r is account `r * step + shift`, wrapped around.
    step: u64,
    shift: u64,
    /// The accounts were filled for lean phones: see [`Stretched::shortened`].
    have_short_passwords: bool,
}

#[derive(Clone)]
pub struct Person {
    pub account: AccountId,
    has_short_password: bool,
}

/// What someone types. The history shows this label in place of a password.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Typed {
    Right,
    /// What a change or a reset sets.
    New,
    Wrong(u64),
}

/// The random numbers of one named stream of a run.
pub fn stream(seed: u64, name: &str) -> StdRng {
    StdRng::from_seed(blake3::derive_key(
        "hushvault bench stream",
        format!("{seed} {name}").as_bytes(),
    ))
}

/// A rank below `count`, 0 being the most popular.
pub fn rank(random: &mut impl Rng, count: u64, skew: f64) -> u64 {
    let zipf = Zipf::new(count as f64, skew).expect("the workload was validated");
    (random.sample(zipf) as u64).clamp(1, count) - 1
}

impl People {
    /// The workload must fit a fleet of so many sites.
    pub fn new(workload: &Workload, first: u64, sites: usize) -> Self {
        let Workload {
            seed,
            accounts: enrolled,
            ..
        } = *workload;
        let writers = workload.writers(sites);
        let honest = enrolled - workload.aimed_at(&AttackKind::ON_OWN) - writers;
        // The golden ratio spreads the popular evenly, and a step with no common factor reaches everyone.
        let step = ((honest as f64 * 0.618_034) as u64..)
            .find(|step| gcd(*step, honest) == 1)
            .unwrap_or(1);
        Self {
            seed,
            first,
            enrolled,
            honest,
            writers,
            sites: sites as u64,
            settled: !workload.past.is_empty(),
            step,
            shift: stream(seed, "popularity").random_range(0..honest),
            have_short_passwords: false,
        }
    }

    pub fn with_short_passwords(mut self, are_short: bool) -> Self {
        self.have_short_passwords = are_short;
        self
    }

    pub fn prepare_shortcuts(&self) {
        for typed in [Typed::Right, Typed::Wrong(0)] {
            self.enrolled(0).password_with_shortcut(typed);
        }
    }

    /// One of those enrolled before the clock starts.
    pub fn enrolled(&self, number: u64) -> Person {
        self.named(format!("{}-{}", self.seed, self.first + number))
    }

    /// One of those whom a part enrolls during a run.
    pub fn newcomer(&self, run: &str, number: u64) -> Person {
        self.named(format!("{run}-{number}"))
    }

    fn named(&self, name: String) -> Person {
        Person {
            has_short_password: self.have_short_passwords,
            ..Person::named(name)
        }
    }

    /// One of those who only take up space in a filled fleet.
    pub fn filler(number: u64) -> Person {
        Person::named(format!("filler-{number}"))
    }

    /// Where the account's owner lives.
    pub fn site_of(&self, number: u64) -> usize {
        ((self.first + number) % self.sites) as usize
    }

    /// The first account, from `number` on, whose owner lives in `site`.
    fn next_in(&self, site: usize, number: u64) -> u64 {
        number + (site as u64 + self.sites - self.site_of(number) as u64) % self.sites
    }

    /// An account for someone in `site` to recover.
    pub fn pick_honest(&self, random: &mut impl Rng, skew: f64, site: usize) -> u64 {
        let number = self.ranked(rank(random, self.honest, skew));
        let own = [number, 0].map(|from| self.next_in(site, from));
        own.into_iter()
            .find(|own| self.settled && *own < self.honest)
            .unwrap_or(number)
    }

    /// One of `count` accounts that are otherwise the least popular, so that few typos reach them.
    pub fn pick_busy(&self, random: &mut impl Rng, count: u64) -> u64 {
        self.ranked(random.random_range(self.honest.saturating_sub(count)..self.honest))
    }

    fn ranked(&self, rank: u64) -> u64 {
        ((u128::from(rank) * u128::from(self.step) + u128::from(self.shift))
            % u128::from(self.honest)) as u64
    }

    /// The account of a site's `nth` write, while there is one.
    pub fn writer(&self, site: usize, nth: u64) -> Option<u64> {
        let skipped = nth * self.sites;
        (skipped < self.writers).then(|| self.next_in(site, self.honest + skipped))
    }

    pub fn attackers_own(&self, rank: u64) -> u64 {
        self.enrolled - 1 - rank
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

impl Person {
    fn named(name: String) -> Self {
        Self {
            account: AccountId::new(name).expect("a few numbers make a short name"),
            has_short_password: false,
        }
    }

    pub fn key(&self) -> BackupKey {
        BackupKey::new(blake3::derive_key(
            "hushvault bench key",
            self.account.as_str().as_bytes(),
        ))
    }

    /// A hash stands in for Argon2id and the pepper, which the wait excludes. No box can tell.
    pub fn password(&self, typed: Typed) -> Stretched {
        stretched(self.password_number(), typed, self.has_short_password)
    }

    /// The same password, for a lean phone.
    pub fn password_with_shortcut(&self, typed: Typed) -> Stretched {
        static RIGHT: ForEachPassword<Stretched> = ForEachPassword::new(Stretched::with_shortcut);
        static WRONG: LazyLock<Vec<Stretched>> = LazyLock::new(|| {
            let wrong = |number| stretched(0, Typed::Wrong(number), true).with_shortcut();
            (0..WRONG_PASSWORDS).map(wrong).collect()
        });
        match typed {
            Typed::Right => RIGHT.of(self).clone(),
            // It is only set, and never tried.
            Typed::New => self.password(typed),
            Typed::Wrong(number) => {
                WRONG[(number % WRONG_PASSWORDS) as usize].in_disguise(&number.to_le_bytes())
            }
        }
    }

    /// The record of the right password.
    pub fn record(
        &self,
        fleet: FleetId,
        cost: Stretching,
        pepper_check: Option<PepperCheck>,
    ) -> NewRecord {
        static KNOWN: ForEachPassword<(Verifier, Stretched)> =
            ForEachPassword::new(|password| (password.verifier(), password));
        let (verifier, password) = KNOWN.of(self);
        let (key, account) = (self.key(), self.account.clone());
        NewRecord {
            verifier: verifier.clone(),
            wrapped_key: password.wrap(&key),
            cost,
            reset_check: key.reset_secret(&Binding { fleet, account }).check(),
            pepper_check,
        }
    }

    /// How many the account has had before the run.
    pub fn wrong_guesses(&self, past: &Past) -> u8 {
        if past.is_empty() {
            return 0;
        }
        let hash = blake3::hash(self.account.as_str().as_bytes());
        let draw = u32::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[4 + at]));
        past.wrong_guesses(f64::from(draw) / 2f64.powi(32))
    }

    fn password_number(&self) -> usize {
        let hash = blake3::hash(self.account.as_str().as_bytes());
        usize::from(u16::from_le_bytes([hash.as_bytes()[2], hash.as_bytes()[3]])) % self.passwords()
    }

    fn passwords(&self) -> usize {
        match self.has_short_password {
            true => SHORT_PASSWORDS,
            false => PASSWORDS,
        }
    }
}

fn stretched(number: usize, typed: Typed, is_short: bool) -> Stretched {
    let text = format!("{number} {}", typed.label());
    let output = blake3::derive_key("hushvault bench password", text.as_bytes());
    match is_short {
        true => Stretched::from_output(&output).shortened(),
        false => Stretched::from_output(&output),
    }
}

impl Typed {
    /// Not from the seed: a second run on the same accounts must not repeat a wrong password.
    pub fn wrong() -> Self {
        Self::Wrong(rand::random::<u64>() >> 16)
    }

    pub fn label(self) -> String {
        match self {
            Self::Right => "right".into(),
            Self::New => "new".into(),
            Self::Wrong(number) => format!("{number:x}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn honest_people_use_every_account_but_the_attackers_own() {
        let phase =
            "{ name = 'a', seconds = 1, attack = [{ kind = 'own', rate = 1, accounts = 20 }] }";
        let people = People::new(
            &Workload::parse(&format!("seed = 1\naccounts = 80\nphase = [{phase}]")).unwrap(),
            0,
            5,
        );
        let mut random = stream(1, "test");
        let used: BTreeSet<_> = (0..5000)
            .map(|_| people.pick_honest(&mut random, 0.0, 0))
            .collect();
        assert_eq!(used, BTreeSet::from_iter(0..60));
        assert_eq!(people.attackers_own(19), 60);
    }

    #[test]
    fn owners_with_a_past_call_from_their_own_site_and_no_two_writes_share_an_account() {
        let text = "seed = 1\naccounts = 203\npast = 'aged'\nphase = [{ name = 'a', seconds = 1, changes = 5 }]";
        let people = People::new(&Workload::parse(text).unwrap(), 7, 5);
        let (mut random, mut all) = (stream(1, "test"), Vec::new());
        for site in 0..5 {
            let recovered =
                BTreeSet::from_iter((0..5000).map(|_| people.pick_honest(&mut random, 0.0, site)));
            let written = (0..).map_while(|nth| people.writer(site, nth));
            for number in recovered.into_iter().chain(written) {
                assert_eq!(people.site_of(number), site);
                all.push(number);
            }
        }
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..203));
    }

    #[test]
    fn skew_follows_zipfs_law() {
        let mut random = stream(1, "test");
        let mut counts = [0.0; 4];
        (0..100_000).for_each(|_| counts[rank(&mut random, 4, 0.5) as usize] += 1.0);
        assert!((1.9..2.1).contains(&(counts[0] / counts[3])), "{counts:?}");
    }
}
