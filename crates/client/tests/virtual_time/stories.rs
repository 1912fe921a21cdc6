//! Random stories of an app that does as `docs/apps.md` says, among lost and late answers, renewals, cancels, new
//! costs, rival devices and restarts.
//!
//! No right password may cost a guess, no typed password may cost two, and every result must be true. The app
//! learns what its own writes did only from its results.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::rc::Rc;
use std::time::Duration;

use hushvault_client::machine::AppRequest;
use hushvault_client::{BackupKey, Obstacle, Outcome, Password, Stretching};
use hushvault_edge::packet::Packet;
use hushvault_protocol::Version;
use hushvault_protocol::exchange::Share;
use hushvault_protocol::wire::{Aim, Finish, NewRecord, Reply};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::hostile::deliver_everything;
use crate::requests::DEARER;
use crate::vault::{FLEET, KEY, PASSWORD, Vault, binding, name_of, pepper, record};
use crate::world::{NONE, World, at_home, credentials, is_finish, ms, typed};

const PASSWORDS: [&str; 3] = [PASSWORD, "quince-hedge-7", "medlar-row-9"];
const TYPOS: [&str; 2] = ["a typo", "another"];
const COSTS: [Stretching; 2] = [Stretching::CHEAP, DEARER];
const CALLS: usize = 16;
/// How many writes the gateways of some stories hold back, to begin with.
const HOARD: usize = 13;

type Text = &'static str;

/// The current password comes first. A key is one byte, 32 times.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Wish {
    Recover(Text),
    Change(Text, Text),
    Replace(Text, u8),
    Erase(Text),
    Reset(u8, Text),
    Enroll(Text, u8),
}

impl Wish {
    fn tried(self) -> Option<Text> {
        match self {
            Self::Recover(it) | Self::Change(it, _) | Self::Replace(it, _) | Self::Erase(it) => {
                Some(it)
            }
            Self::Reset(..) | Self::Enroll(..) => None,
        }
    }
}

/// One typed password, with its repeats on one `Account`.
#[derive(Debug)]
struct Typed {
    wish: Wish,
    shares: Vec<Share>,
    /// Of its calls.
    dates: Vec<u64>,
    is_open: bool,
    /// A rival changed the password while it was on its way.
    is_excused: bool,
    /// The app was told that it had no effect.
    is_refused: bool,
}

#[derive(Clone, Copy)]
enum Fate {
    Served,
    Late,
    AnswerLost,
    Held,
}

/// The gateways, and the person's other device.
struct Others {
    random: StdRng,
    fates: HashMap<Vec<u8>, Fate>,
    held: Vec<Vec<u8>>,
    /// They deliver no write for now.
    are_hoarding: bool,
    /// What the rival has just made the password.
    news: Option<Text>,
    /// The writes that came before the rival's latest. The person knows that those are out of date.
    overwritten: HashSet<Share>,
    /// The version that has the rival's latest password.
    version: Version,
}

impl Others {
    fn carry(&mut self, vault: &mut Vault, call: &[u8]) -> Vec<(Duration, Reply)> {
        if self.are_hoarding && !self.fates.contains_key(call) {
            let writes = (vault.try_in(call))
                .is_some_and(|it| it.is_none_or(|it| !matches!(it.aim, Aim::Recover)));
            let fate = if writes { Fate::Held } else { Fate::Served };
            self.fates.insert(call.to_vec(), fate);
            self.held.extend(writes.then(|| call.to_vec()));
        } else if !self.fates.contains_key(call) {
            self.meddle(vault);
            let fate = match self
                .random
                .random_range(0..if is_finish(call) { 8 } else { 30 })
            {
                0 => Fate::Late,
                1 | 2 => Fate::AnswerLost,
                3 | 4 => Fate::Held,
                _ => Fate::Served,
            };
            self.fates.insert(call.to_vec(), fate);
            self.held.extend(is_finish(call).then(|| call.to_vec()));
        }
        match self.fates[call] {
            Fate::Served => vec![vault.serve(call)],
            Fate::Late => vec![(ms(self.random.random_range(0..15_000)), vault.serve(call).1)],
            Fate::AnswerLost => (vault.serve(call), Vec::new()).1,
            Fate::Held => Vec::new(),
        }
    }

    fn meddle(&mut self, vault: &mut Vault) {
        let random = &mut self.random;
        match random.random_range(0..60) {
            0..10 => drop(self.held.last().map(|call| vault.serve(call))),
            10..15 => drop(self.held.choose(random).map(|call| vault.serve(call))),
            15 => vault.era += 1,
            _ if vault.locked => {}
            16 => vault.count(Share(random.random())),
            17 => {
                self.overwritten = vault.changed.clone();
                vault.write(None);
            }
            18 | 19 => {
                let password = *self.news.insert(PASSWORDS.choose(random).unwrap());
                let cost = *COSTS.choose(random).unwrap();
                self.overwritten = vault.changed.clone();
                vault.write(Some(record(password, cost, [random.random(); 32])));
                self.version = vault.version;
            }
            _ => {}
        }
    }
}

/// The password and the key.
fn contents(record: &NewRecord) -> (Text, u8) {
    let open = |password: Text| {
        let stretched = Password::new(password).stretch(
            &FLEET,
            &binding().account,
            Some(&pepper()),
            record.cost,
        );
        let key = stretched.unwrap().unwrap(&record.wrapped_key).ok()?;
        Some((password, key.expose()[0]))
    };
    PASSWORDS.into_iter().find_map(open).unwrap()
}

struct Story {
    world: World,
    random: StdRng,
    others: Rc<RefCell<Others>>,
    /// The password, as far as the person has been told.
    believed: Text,
    /// The key, unless the guide says that only `recover` can show it.
    key: Option<u8>,
    typed: Vec<Typed>,
    /// The typed password and the share of the latest write to have left, if it was a try or a reset.
    latest_write: Option<(usize, Share)>,
    /// The last two writes that the app has asked for, whether or not they left.
    asked: [usize; 2],
    log: Vec<String>,
    results: BTreeSet<String>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let others = Rc::new(RefCell::new(Others {
            random: StdRng::seed_from_u64(seed << 32),
            fates: HashMap::new(),
            held: Vec::new(),
            are_hoarding: false,
            news: None,
            overwritten: HashSet::new(),
            version: 0,
        }));
        let (mut world, gateways) = (World::new(seed, NONE, at_home()), others.clone());
        world.conduct = Box::new(move |vault, call| gateways.borrow_mut().carry(vault, call));
        world
            .vault
            .write(Some(record(PASSWORD, COSTS[seed as usize % 2], KEY)));
        (0..seed as u8 % 3 * 4).for_each(|spent| world.vault.count(Share([spent; 32])));
        Self {
            world,
            random: StdRng::seed_from_u64(!seed),
            others,
            believed: PASSWORD,
            key: Some(KEY[0]),
            typed: Vec::new(),
            latest_write: None,
            asked: [0; 2],
            log: vec![format!("seed {seed}")],
            results: BTreeSet::new(),
        }
    }

    #[track_caller]
    fn check(&self, holds: bool, what: &str) {
        assert!(holds, "{what}:\n{}", self.log.join("\n"));
    }

    /// More writes are in doubt than any list would hold, and then any one of them arrives.
    fn hoard(&mut self) {
        self.others.borrow_mut().are_hoarding = true;
        while self.typed.len() < HOARD {
            let new = *PASSWORDS.choose(&mut self.random).unwrap();
            let wishes = [
                Wish::Change(PASSWORD, new),
                Wish::Reset(KEY[0], new),
                Wish::Replace(PASSWORD, 1),
            ];
            let wish = *wishes.choose(&mut self.random).unwrap();
            self.make(wish);
            if self.random.random_bool(0.4) {
                self.restart();
            }
        }
        let mut others = self.others.borrow_mut();
        others.are_hoarding = false;
        others.held.shuffle(&mut self.random);
    }

    fn tell(mut self) -> BTreeSet<String> {
        if self.random.random_bool(0.2) {
            self.hoard();
        }
        for _ in 0..CALLS {
            self.between_calls();
            let wish = self.wish();
            let mut outcome = self.make(wish);
            // It has no receipt, and tries no password.
            while matches!(wish, Wish::Enroll(..))
                && matches!(outcome, None | Some(Outcome::Unknown { .. }))
            {
                outcome = self.make(wish);
            }
        }
        deliver_everything(&mut self.world);
        self.check_guesses();
        self.results
    }

    fn between_calls(&mut self) {
        self.others.borrow_mut().meddle(&mut self.world.vault);
        let step = self.random.random_range(0..12);
        self.log.push(format!("step {step}"));
        match step {
            0 | 1 => self.world.session.renew(credentials()).unwrap(),
            2 => self.world.prepare(ms(self.random.random_range(0..3))),
            3 => self.world.prepare(ms(1000)),
            4 | 5 => self.restart(),
            _ => {}
        }
        self.hear_news();
    }

    fn hear_news(&mut self) -> bool {
        let news = self.others.borrow_mut().news.take();
        self.log.extend(news.map(|it| format!("a rival sets {it}")));
        self.believed = news.unwrap_or(self.believed);
        self.key.take_if(|_| news.is_some());
        news.is_some()
    }

    fn restart(&mut self) {
        self.world.restart(*COSTS.choose(&mut self.random).unwrap());
        self.typed.iter_mut().for_each(|it| it.is_open = false);
        // An app need not resume at all.
        while let Some(receipt) = self.world.receipt()
            && self.random.random_bool(0.6)
        {
            let before = self.world.vault.guesses_left();
            let outcome = self.world.call(AppRequest::Resume { receipt });
            self.note("resume", &outcome);
            self.hear_news();
            self.check_count(&outcome, before);
            let vault = &self.world.vault;
            let is_in = |set: &HashSet<Share>| {
                self.latest_write
                    .is_some_and(|(_, share)| set.contains(&share))
            };
            let is_true = match outcome {
                Outcome::Changed | Outcome::Erased => is_in(&vault.changed),
                Outcome::Wrong { .. } => is_in(&vault.wrong),
                Outcome::Locked => vault.locked,
                Outcome::Refused { .. } => !is_in(&vault.changed),
                _ => matches!(outcome, Outcome::Unknown { .. }),
            };
            self.check(is_true, "a receipt's result is false");
            self.act_on(None, &outcome);
        }
    }

    /// Most often the person repeats what is in doubt. A write may be repeated even if its password has changed.
    fn wish(&mut self) -> Wish {
        let (random, believed) = (&mut self.random, self.believed);
        let is_stale =
            |wish| matches!(wish, Wish::Recover(it) if it != believed && !TYPOS.contains(&it));
        let open = self
            .typed
            .iter()
            .filter(|it| it.is_open && !is_stale(it.wish));
        if let Some(typed) = Vec::from_iter(open).choose(random)
            && random.random_bool(0.6)
        {
            return typed.wish;
        }
        let password = match random.random_bool(0.25) {
            true => TYPOS.choose(random).unwrap(),
            false => believed,
        };
        let (new, key) = (
            *PASSWORDS.choose(random).unwrap(),
            random.random_range(0..2),
        );
        match (random.random_range(0..12), &self.world.vault.record) {
            (0..8, None) => Wish::Enroll(believed, key),
            (0, Some(record)) => Wish::Reset(contents(record).1, new),
            (1..4, _) => Wish::Recover(password),
            (4..6, _) => Wish::Replace(password, key),
            (6, _) => Wish::Erase(password),
            _ => Wish::Change(password, new),
        }
    }

    /// Gives nothing if the call was cancelled.
    fn make(&mut self, wish: Wish) -> Option<Outcome> {
        let open = self
            .typed
            .iter()
            .position(|it| it.is_open && it.wish == wish);
        let at = open.unwrap_or(self.typed.len());
        self.typed.extend(open.is_none().then_some(Typed {
            wish,
            shares: Vec::new(),
            dates: Vec::new(),
            is_open: true,
            is_excused: false,
            is_refused: false,
        }));
        let world = &mut self.world;
        let (began, packets) = (world.now, world.seen.packets.len());
        let (version, before) = (world.vault.version, world.vault.guesses_left());
        let cancel = self.random.random_range(0..10);
        let patience = match cancel {
            0 => ms(self.random.random_range(0..300)),
            _ => at_home().deadline,
        };
        let outcome = world.run(request(wish), began + patience);
        self.typed[at].dates.push(world.date);
        if !matches!(wish, Wish::Recover(_)) {
            self.asked = [self.asked[1], at];
        }
        if matches!(wish, Wish::Replace(..) | Wish::Enroll(..)) {
            self.key = None;
        }
        self.follow_packets(packets, at);
        let is_raced = self.hear_news();
        self.typed[at].is_excused |=
            is_raced && (open.is_none() || matches!(wish, Wish::Recover(_)));
        let Some(outcome) = outcome else {
            self.check(cancel == 0, "a call outlived its deadline");
            let is_in_doubt = self.world.session.is_in_doubt();
            self.log
                .push(format!("{wish:?}: cancelled, in doubt: {is_in_doubt}"));
            (self.typed[at].is_open, self.typed[at].is_refused) = (is_in_doubt, !is_in_doubt);
            // The driver stops polling, and the next request abandons this one.
            self.world.run(AppRequest::Prepare, self.world.now);
            return None;
        };
        self.note(&format!("{wish:?}"), &outcome);
        self.check_count(&outcome, before);
        self.check(
            self.is_true(at, &outcome, version.into()),
            "a result is false",
        );
        self.close(at, &outcome);
        let took_effect = matches!(
            outcome,
            Outcome::Changed | Outcome::Erased | Outcome::Wrong { .. }
        );
        if cancel == 2 && !matches!(wish, Wish::Enroll(..)) {
            self.log
                .push("the app is killed before it shows that".into());
            self.restart();
            return None;
        }
        if cancel == 1 && took_effect {
            self.log.push("the app never hears that".into());
            self.world.session.outcome_arrived(false);
            self.typed[at].is_open = true;
            return None;
        }
        self.act_on(Some((at, is_raced)), &outcome);
        Some(outcome)
    }

    fn follow_packets(&mut self, from: usize, at: usize) {
        for (_, _, packet) in &self.world.seen.packets[from..] {
            let call = Packet::decode(packet)
                .filter(|it| it.count == 1)
                .map(|it| it.piece);
            match call.and_then(|call| self.world.vault.finish_in(call)) {
                Some(Finish::Reset(reset)) => {
                    self.typed[at].shares.push(name_of(&reset.id));
                    self.latest_write = Some((at, name_of(&reset.id)));
                }
                Some(Finish::Try(tried)) => {
                    self.typed[at].shares.push(tried.share);
                    if !matches!(tried.aim, Aim::Recover | Aim::RecoverAgain) {
                        self.latest_write = Some((at, tried.share));
                    }
                }
                Some(_) => self.latest_write = None,
                None => {}
            }
        }
    }

    fn note(&mut self, what: &str, outcome: &Outcome) {
        let result = match outcome {
            Outcome::Refused { reason } | Outcome::Unknown { reason } => format!(" {reason:?}"),
            _ => String::new(),
        };
        let (result, version) = (
            outcome.name().to_owned() + &result,
            self.world.vault.version,
        );
        self.log
            .push(format!("{what}: {result}, at version {version}"));
        self.results.insert(result);
    }

    fn check_count(&self, outcome: &Outcome, before: u8) {
        if let Outcome::Key { guesses_left, .. } | Outcome::Wrong { guesses_left, .. } = outcome {
            let during = self.world.vault.guesses_left()..=before;
            self.check(during.contains(guesses_left), "a count is old");
        }
    }

    fn is_true(&self, at: usize, outcome: &Outcome, began_at: usize) -> bool {
        let (Typed { wish, shares, .. }, vault) = (&self.typed[at], &self.world.vault);
        let mut during = vault.records[began_at..]
            .iter()
            .map(|it| it.as_ref().map(contents));
        let mut ever = vault.records.iter().flatten().map(contents);
        match (outcome, *wish) {
            (Outcome::Key { key, .. }, Wish::Recover(password)) => {
                during.any(|it| it == Some((password, key.expose()[0])))
            }
            (Outcome::Wrong { is_outdated, .. }, _) if let Some(tried) = wish.tried() => {
                let is_wrong = vault.locked || during.flatten().any(|it| it.0 != tried);
                let same = self
                    .typed
                    .iter()
                    .filter(|it| it.wish.tried() == Some(tried));
                same.flat_map(|it| &it.shares)
                    .any(|it| vault.wrong.contains(it))
                    && (*is_outdated || is_wrong)
            }
            // The app will go by this, so no other write of its own may have come after.
            (Outcome::Changed, Wish::Change(..) | Wish::Replace(..))
            | (Outcome::Erased, Wish::Erase(_)) => {
                vault.last_change.is_some_and(|it| shares.contains(&it))
            }
            (Outcome::Changed, Wish::Reset(key, password))
            | (Outcome::Enrolled { .. }, Wish::Enroll(password, key)) => {
                ever.any(|it| it == (password, key))
            }
            (Outcome::Invalid { .. }, Wish::Reset(key, _)) => {
                during.flatten().any(|it| it.1 != key)
            }
            (Outcome::Exists, Wish::Enroll(..)) => during.any(|it| it.is_some()),
            (Outcome::NoAccount, _) => during.any(|it| it.is_none()),
            (Outcome::Locked, _) => vault.locked,
            (outcome, _) => matches!(outcome, Outcome::Refused { .. } | Outcome::Unknown { .. }),
        }
    }

    fn close(&mut self, at: usize, outcome: &Outcome) {
        use Outcome::{Changed, Enrolled, Erased, Locked, NoAccount, Refused, Unknown};
        let is_done =
            (self.typed[at].shares.iter()).any(|it| self.world.vault.changed.contains(it));
        self.typed[at].is_open = matches!(outcome, Unknown { reason }
            if !matches!(reason, Obstacle::MaybeChanged | Obstacle::OwnChange) || !is_done || !matches!(self.typed[at].wish, Wish::Replace(..) | Wish::Reset(..)));
        self.typed[at].is_refused = matches!(outcome, Refused { .. } | NoAccount);
        // After a write of its own is acknowledged, an account starts afresh.
        if matches!(outcome, Changed | Erased | Enrolled { .. } | Locked) {
            self.typed.iter_mut().for_each(|it| it.is_open = false);
        }
    }

    /// `call` is the typed password, and whether a rival wrote during its call. A resumption has none.
    fn act_on(&mut self, call: Option<(usize, bool)>, outcome: &Outcome) {
        let reason = match outcome {
            Outcome::Refused { reason } | Outcome::Unknown { reason } => Some(*reason),
            _ => None,
        };
        let writes = call.is_some_and(|(at, _)| !matches!(self.typed[at].wish, Wish::Recover(_)));
        let changed = match (outcome, reason) {
            (Outcome::Changed, _) => Some(self.asked[1]),
            (_, Some(Obstacle::EarlierChange)) => Some(self.asked[usize::from(!writes)]),
            (_, Some(Obstacle::OwnChange)) => (self.world.session.password_set_at())
                .map(|date| (self.typed.iter().position(|it| it.dates.contains(&date))).unwrap()),
            _ => None,
        };
        // That takes another device's write, or an enrollment. The app names no password, and the person knows it.
        if reason == Some(Obstacle::MaybeChanged)
            && let Some(record) = &self.world.vault.record
        {
            let vault = &self.world.vault;
            // The first version is the enrollment.
            let are_all_ours = usize::from(vault.version) == 1 + vault.changed.len();
            self.check(
                !are_all_ours,
                "the person must choose among their own passwords",
            );
            (self.believed, self.key) = (contents(record).0, None);
        }
        if reason == Some(Obstacle::OwnChange) {
            let has_a_record = self.world.vault.record.is_some();
            self.check(has_a_record, "an erased account is said to have a password");
            self.key = None;
        }
        if let Some(at) = changed {
            let (Typed { wish, shares, .. }, others) = (&self.typed[at], self.others.borrow());
            self.log.push(format!("{wish:?} took effect"));
            let is_done = shares
                .iter()
                .any(|it| self.world.vault.changed.contains(it));
            self.check(is_done, "the app is sent to a write that had no effect");
            match *wish {
                _ if shares.iter().any(|it| others.overwritten.contains(it)) => {}
                Wish::Change(_, new) | Wish::Reset(_, new) => self.believed = new,
                Wish::Replace(password, key) => (self.believed, self.key) = (password, Some(key)),
                _ => {}
            }
        }
        if let Some((at, is_raced)) = call {
            match (self.typed[at].wish, outcome) {
                (_, Outcome::Key { key, .. })
                    if !is_raced && self.world.session.receipt().is_none() =>
                {
                    self.key = Some(key.expose()[0])
                }
                (Wish::Enroll(password, key), Outcome::Enrolled { .. })
                    if self.world.vault.version > self.others.borrow().version =>
                {
                    (self.believed, self.key) = (password, Some(key));
                }
                // These end the receipt, and say nothing of a new key in it.
                (Wish::Change(..) | Wish::Reset(..), Outcome::Changed) | (Wish::Enroll(..), _) => {
                    self.key = None;
                }
                _ => {}
            }
        }
        self.world.acknowledge();
        // An enrollment in doubt has no receipt.
        let is_enrolling = matches!(outcome, Outcome::Unknown { .. })
            && call.is_some_and(|(at, _)| matches!(self.typed[at].wish, Wish::Enroll(..)));
        let is_settled =
            self.world.receipt().is_none() && !is_enrolling && !self.world.vault.locked;
        if let Some((password, key)) = self
            .world
            .vault
            .record
            .as_ref()
            .filter(|_| is_settled)
            .map(contents)
        {
            self.check(
                self.believed == password,
                "the app has missed a new password",
            );
            self.check(
                self.key.is_none_or(|it| it == key),
                "the app has missed a new key",
            );
        }
        self.check_guesses();
    }

    fn check_guesses(&self) {
        let vault = &self.world.vault;
        for typed in &self.typed {
            let counted = vault
                .wrong
                .iter()
                .filter(|it| typed.shares.contains(it))
                .count();
            let has_changed = typed.shares.iter().any(|it| vault.changed.contains(it));
            let is_typo = typed.wish.tried().is_some_and(|it| TYPOS.contains(&it));
            let wish = typed.wish;
            self.check(counted <= 1, &format!("{wish:?} cost two guesses"));
            self.check(
                counted == 0 || is_typo || typed.is_excused,
                &format!("{wish:?} cost a guess"),
            );
            self.check(
                !typed.is_refused || counted == 0 && !has_changed,
                &format!("{wish:?} was refused, and had an effect"),
            );
        }
    }
}

fn request(wish: Wish) -> AppRequest {
    let backup = |key| BackupKey::new([key; 32]);
    match wish {
        Wish::Recover(password) => AppRequest::Recover {
            password: typed(password),
        },
        Wish::Change(current, new) => AppRequest::ChangePassword {
            current: typed(current),
            new: typed(new),
        },
        Wish::Replace(password, key) => AppRequest::ReplaceKey {
            password: typed(password),
            key: backup(key),
        },
        Wish::Erase(password) => AppRequest::Erase {
            password: typed(password),
        },
        Wish::Reset(key, new) => AppRequest::ResetPassword {
            key: backup(key),
            new: typed(new),
        },
        Wish::Enroll(password, key) => AppRequest::Enroll {
            password: typed(password),
            key: backup(key),
        },
    }
}

/// `STORIES` sets how many.
#[test]
#[ignore = "slow"]
fn no_story_costs_a_guess_that_it_should_not_or_tells_the_app_anything_false() {
    let count = std::env::var("STORIES").map_or(300, |count| count.parse().unwrap());
    let results = BTreeSet::from_iter((0..count).flat_map(|seed| Story::new(seed).tell()));
    for result in [
        "key",
        "wrong",
        "changed",
        "erased",
        "locked",
        "unknown NotYet",
        "refused EarlierChange",
        "refused Overtaken",
        "refused OwnChange",
        "unknown OwnChange",
        "refused MaybeChanged",
        "unknown MaybeChanged",
    ] {
        assert!(results.contains(result), "no story has `{result}`");
    }
}
