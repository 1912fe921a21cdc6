//! Attackers. They reuse tokens, tickets and connections, never retry, and do as little arithmetic as they can.

mod calls;
mod https;
mod lines;
mod recordings;
mod shared;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, bail};
use hushvault_edge::envelope::Recipient;
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use self::calls::{Attempt, Loot};
use self::lines::{Door, End, Lines};
use self::recordings::Recordings;
use super::driver::Driver;
use super::lock;
use super::people::{rank, stream};
use super::schedule::{Clock, arrivals};
use super::timing::DROPPED;
use super::workload::{Attack, AttackKind, AttackWay, Phase};

/// How long an attacker waits for all the answers to one request.
const PATIENCE: Duration = Duration::from_secs(2);
/// The share of a `mixed` attack that goes by HTTPS.
const BY_HTTPS: f64 = 0.1;

pub struct Hostile {
    driver: Arc<Driver>,
    clock: Arc<Clock>,
    /// Bounds the requests that are under way at once.
    room: Arc<Semaphore>,
    lines: Lines,
    recipient: Recipient,
    /// Of every token, since the Unix epoch.
    valid: Range<Duration>,
}

/// One attack of one phase, with what its requests leave for later ones.
struct Campaign {
    attack: Attack,
    loot: Mutex<VecDeque<Loot>>,
    recordings: Mutex<Recordings>,
}

/// One request.
#[derive(Clone, Copy)]
struct Strike {
    /// Unless the request reuses loot, which is for one account.
    account: u64,
    site: usize,
    door: Door,
    due: f64,
    hang_up: bool,
    keep_loot: bool,
}

impl Hostile {
    pub fn new(
        driver: Arc<Driver>,
        clock: Arc<Clock>,
        room: Arc<Semaphore>,
        start_unix_ms: u64,
    ) -> Result<Arc<Self>> {
        let fleet = driver.fleet();
        let mut attacks = driver.workload.timeline().flat_map(|(_, it)| &it.attacks);
        let stolen_key = match &*driver.stolen_key {
            Err(error) if attacks.any(|it| it.way == AttackWay::Direct) => {
                bail!("a `direct` attack needs a gateway's key: {error:#}")
            }
            key => key.as_ref().ok().cloned(),
        };
        drop(attacks);
        let (lines, recipient) = (
            Lines::new(&driver.layout, &fleet, driver.sockets.clone(), stolen_key)?,
            Recipient::new(fleet.fleet, &fleet.key)?,
        );
        let start = Duration::from_secs(start_unix_ms / 1000);
        let expiry = start + Duration::from_secs(driver.workload.seconds() as u64 + 600);
        Ok(Arc::new(Self {
            driver,
            clock,
            room,
            lines,
            recipient,
            valid: start.min(expiry - crate::folder::AccountService::LIFETIME)..expiry,
        }))
    }

    pub fn play(self: &Arc<Self>, runtime: &Handle) {
        self.driver
            .workload
            .timeline()
            .for_each(|(span, phase)| self.play_phase(&span, phase, runtime));
    }

    fn play_phase(self: &Arc<Self>, span: &Range<usize>, phase: &Phase, runtime: &Handle) {
        let Driver {
            workload,
            part,
            people,
            ..
        } = &*self.driver;
        let shares = part.shares(&phase.shares(self.driver.sites()));
        let rates = phase.attacks.iter().map(|attack| attack.rate);
        let (Ok(sites), Ok(attacks)) = (WeightedIndex::new(&shares), WeightedIndex::new(rates))
        else {
            return;
        };
        let campaign = |attack: &Attack| {
            Arc::new(Campaign {
                attack: *attack,
                loot: Mutex::default(),
                recordings: Mutex::default(),
            })
        };
        let campaigns: Vec<_> = phase.attacks.iter().map(campaign).collect();
        let stream = |name| {
            stream(
                workload.seed,
                &format!("hostile {name} {part} {}", span.start),
            )
        };
        let mut random = stream("choices");
        for due in arrivals(
            stream("times"),
            span,
            attacks.total_weight() * sites.total_weight(),
        ) {
            let campaign = campaigns[random.sample(&attacks)].clone();
            let attack = campaign.attack;
            let rank = rank(&mut random, attack.accounts(workload.accounts), attack.zipf);
            let strike = Strike {
                account: if attack.kind.is_on_own() {
                    people.attackers_own(rank)
                } else {
                    rank
                },
                site: random.sample(&sites),
                door: match attack.way {
                    AttackWay::Mixed if random.random_bool(BY_HTTPS) => Door::Https,
                    AttackWay::Mixed | AttackWay::Datagrams => Door::Datagrams,
                    AttackWay::Https => Door::Https,
                    AttackWay::Direct => Door::Link,
                    AttackWay::Keyless => Door::Keyless,
                },
                due,
                hang_up: random.random_bool(attack.hang_up),
                keep_loot: random.random_bool(attack.reuse),
            };
            // Waking once a millisecond costs far less than once a request.
            self.clock.sleep_until((due * 1000.0).ceil() / 1000.0);
            let Ok(place) = self.room.clone().try_acquire_owned() else {
                self.count(attack.kind, due, DROPPED);
                continue;
            };
            let this = self.clone();
            runtime.spawn(async move { (this.strike(&campaign, strike).await, place) });
        }
    }

    async fn strike(&self, campaign: &Campaign, strike: Strike) {
        let (began, lag) = (self.clock.now(), self.clock.since(strike.due));
        let loot = lock(&campaign.loot).pop_front();
        let mut attempt = Attempt::new(self, &campaign.attack, strike.account, loot);
        let attack = &campaign.attack;
        let end = self.lines.choose(strike.door, strike.site, attack.only_box);
        let replays = attack.kind == AttackKind::Replay;
        if replays {
            let wanted = attack.accounts(self.driver.workload.accounts);
            attempt.replaying = lock(&campaign.recordings).next(wanted, end);
        }
        let ending = timeout(PATIENCE, self.send(end, strike, &mut attempt)).await;
        if replays && attempt.replaying.is_none() {
            lock(&campaign.recordings).add(attempt.recorded.take());
        }
        self.count(
            campaign.attack.kind,
            strike.due,
            ending.unwrap_or("ignored"),
        );
        self.clock
            .note(strike.due, |second| second.hostile_lag.add(Some(lag)));
        self.clock.note(began, |second| {
            second.hostile_achieved += u64::from(attempt.has_left);
            second.hostile_opens += u64::from(attempt.sealed_an_open);
        });
        if let Some(loot) = attempt.conclude().filter(|_| strike.keep_loot && !replays) {
            lock(&campaign.loot).push_back(loot);
        }
    }

    /// Returns how the request ended.
    async fn send(&self, end: End, strike: Strike, attempt: &mut Attempt<'_>) -> &'static str {
        let note_connection = || {
            self.clock
                .note(strike.due, |second| second.hostile_connections += 1)
        };
        let Ok(mut line) = self.lines.take(end, strike.hang_up, note_connection).await else {
            return "unreachable";
        };
        let ended = attempt.make(&mut line).await;
        self.lines
            .give_back(end, line, strike.hang_up, ended.as_ref().err());
        ended.unwrap_or("closed")
    }

    fn count(&self, kind: AttackKind, due: f64, ending: &'static str) {
        self.clock.note(due, |second| {
            second.hostile.entry(kind).or_default().add(ending)
        });
    }
}
