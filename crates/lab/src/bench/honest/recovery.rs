//! One person who wants their key back.

use std::sync::atomic::Ordering;
use std::time::Duration;

use hushvault_client::{Account, Obstacle};
use hushvault_protocol::GUESSES;
use rand::RngExt;
use tokio::time::{sleep, timeout};

use super::{Caller, Ending, Honest, happens};
use crate::bench::driver::Phone;
use crate::bench::people::{Person, Typed};
use crate::bench::recorder::now_us;
use crate::bench::timing::{Kind, Second};
use crate::bench::workload::AttackKind;
use crate::history::Got;

/// Half of those who vanish do so around their `Open`, and half within a time that spans a commit.
const VANISH_WITHIN_S: [f64; 2] = [0.003, 0.2];

pub struct Recovery {
    person: Person,
    attacked: bool,
    /// The person has a real phone, among lean ones.
    is_control: bool,
    /// The account's wrong guesses, as far as the person has been told or the workload says.
    wear: u8,
    typo: f64,
    forgotten: bool,
}

impl Honest {
    pub(super) fn recovery(&self, caller: &mut Caller) -> Recovery {
        let (phase, people) = (self.phase(caller), &self.driver.people);
        let (number, busy) = caller.pick_account(&self.driver);
        let fresh = caller.random.random_bool(phase.fresh) && !busy;
        let (person, attacked, wear) = match fresh.then(|| self.pick_fresh()).flatten() {
            Some(newcomer) => (newcomer, false, 0),
            None => {
                let attacked =
                    phase.aimed_at(&AttackKind::ON_OTHERS, self.driver.workload.accounts);
                let person = people.enrolled(number);
                let wear = person.wrong_guesses(&self.driver.workload.past);
                (person, number < attacked, wear)
            }
        };
        // A busy account is an app's in a loop. If it mistyped, it would soon be locked and cost nothing.
        let forgotten = !busy && happens(&mut caller.random, phase.forgotten);
        let typo = if busy { 0.0 } else { phase.typo };
        Recovery {
            person,
            attacked,
            is_control: self.lean.is_some() && !caller.cast.is_lean,
            wear,
            typo,
            forgotten,
        }
    }

    pub(super) async fn recover(&self, caller: &mut Caller, recovery: &mut Recovery) -> Ending {
        let (phase, phase_end) = (self.phase(caller), self.end_of_phase(caller.due));
        let mut phone = self.phone(&recovery.person, caller);
        self.listen_for_obstacles(&mut phone, caller.due);
        if phase.prepared {
            self.typing.fetch_add(1, Ordering::Relaxed);
            // The person does not wait for an app that is still preparing.
            let _ = timeout(self.clock.until(caller.due), phone.stand_by()).await;
            sleep(self.clock.until(caller.due)).await;
            self.typing.fetch_sub(1, Ordering::Relaxed);
        }
        self.note_lag(caller.due);
        let mut tries = 0;
        loop {
            tries += 1;
            let typed = match caller.random.random_bool(recovery.typo) || recovery.forgotten {
                true => Typed::wrong(),
                false => Typed::Right,
            };
            // A try that follows a typo stays in the phase of the first.
            let counts_at = caller.due.min(phase_end);
            if caller.random.random_bool(phase.vanish) {
                self.vanish(phone, caller, &recovery.person, typed).await;
                self.clock
                    .note(counts_at, |second| second.honest.add("vanished"));
                return Ending::Done;
            }
            let answer = self
                .driver
                .try_password(&mut phone, &recovery.person, typed)
                .await;
            let (site, wait) = (caller.site, self.clock.since(caller.due));
            self.note_answer(counts_at, &answer);
            if let Some(left) = answer.guesses_left {
                recovery.wear = GUESSES.saturating_sub(left);
            }
            let was_told_wrong = typed != Typed::Right && answer.got == Got::Wrong;
            if was_told_wrong {
                self.clock.note(counts_at, |second| {
                    second.add(Kind::Wrong, site, Some(wait))
                });
            }
            // The checker confirms that ten wrong tries came before each lock.
            if answer.got == Got::Locked || (was_told_wrong && recovery.wear == GUESSES) {
                self.clock.note(counts_at, |second| second.spent += 1);
                return Ending::Done;
            }
            if !was_told_wrong || tries > GUESSES {
                let key = answer.key.as_ref();
                let held = key.is_some_and(|key| key.expose() == recovery.person.key().expose());
                self.clock.note(counts_at, |second| {
                    recovery.count(second, site, typed, held.then_some(wait))
                });
                return Ending::after(&answer);
            }
            if recovery.forgotten {
                return Ending::Puzzled;
            }
            caller.due = self.clock.now();
        }
    }

    /// The last moment of the phase that holds `time`.
    fn end_of_phase(&self, time: f64) -> f64 {
        let mut ends = self
            .driver
            .workload
            .timeline()
            .map(|(span, _)| span.end as f64);
        ends.find(|end| time < *end).unwrap_or(time) - 0.001
    }

    /// The app dies at a random moment of a try.
    async fn vanish(&self, mut phone: Phone, caller: &mut Caller, person: &Person, typed: Typed) {
        let link_s = self.phase(caller).link_rtt_ms as f64 / 1000.0;
        let within_s = VANISH_WITHIN_S[caller.random.random_range(0..2)] + 2.0 * link_s;
        let stay = Duration::from_secs_f64(caller.random.random_range(0.0..within_s));
        let (watch, start_us) = (phone.watch(), now_us());
        let password = phone.password(person, typed);
        let answer = match timeout(stay, phone.recover(password)).await {
            Ok(outcome) => outcome.into(),
            Err(_) if watch.may_be_committed() => Got::Unknown.into(),
            // The checker holds the vault to this having had no effect.
            Err(_) => return,
        };
        self.driver
            .history
            .recover(person, typed, start_us, &answer);
    }

    fn listen_for_obstacles(&self, phone: &mut Account, due: f64) {
        let [mut no_majority, mut overload] = [(); 2].map(|()| Some(self.clock.clone()));
        phone.on_obstacle(move |obstacle| {
            if let Some(clock) = no_majority.take_if(|_| obstacle == Obstacle::NoMajority) {
                clock.note(due, |second| {
                    second.told_no_majority.add(Some(clock.since(due)))
                });
            }
            if let Some(clock) = overload.take_if(|_| obstacle == Obstacle::Overload) {
                clock.note(due, |second| {
                    second.told_overload.add(Some(clock.since(due)))
                });
            }
        });
    }
}

impl Recovery {
    /// Counts the last try of a visit. Someone who has forgotten waits for no key.
    pub(super) fn count(
        &self,
        second: &mut Second,
        site: usize,
        typed: Typed,
        wait: Option<Duration>,
    ) {
        if self.forgotten {
            return second.add(Kind::Wrong, site, wait);
        }
        let kind = if typed == Typed::Right {
            Kind::Right(self.wear)
        } else {
            Kind::Wrong
        };
        second.add(kind, site, wait);
        second.recoveries.entry(site).or_default().add(wait);
        if self.is_control {
            second.real_phones.add(wait);
        }
        if self.attacked {
            second.attacked.add(wait);
        }
    }
}
