//! On real threads. No test asserts speed: a stretch that must not end is given a cost of years.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use hushvault_protocol::{AccountId, FleetId};
use zeroize::Zeroizing;

use super::*;
use crate::argon2id::tests::traces;
use crate::password::Terms;
use crate::pepper::{self, Pepper};
use crate::{BackupKey, Spelling, Stretching};

const FLEET: FleetId = FleetId([7; 32]);
const LIGHT: Stretching = Stretching {
    memory_kib: 256,
    passes: 1,
    lanes: 4,
};
const ENDLESS: Stretching = Stretching {
    memory_kib: 32 * 1024,
    passes: u32::MAX,
    lanes: 4,
};

fn recipe(pepper: u8, cost: Stretching) -> Recipe {
    let pepper = Pepper::new([pepper; 32]);
    Recipe::new(
        &FLEET,
        &AccountId::new("ana").unwrap(),
        Some(&pepper),
        Terms::new(cost),
    )
}

fn both(recipe: Recipe) -> [Recipe; 2] {
    [recipe.clone(), recipe]
}

fn screen(cost: Stretching) -> (Stretcher, Typing) {
    let stretcher = Stretcher::new(4);
    let typing = stretcher.typing(both(recipe(1, cost)));
    (stretcher, typing)
}

fn job(text: &str, recipe: Recipe) -> Job {
    Job {
        password: Password::new(text),
        recipe,
    }
}

fn tap(
    stretcher: &Stretcher,
    field: Field,
    job: &Job,
) -> impl Future<Output = StretchResult> + use<> {
    let stretch = Stretch {
        serial: 0,
        field,
        job: job.clone(),
    };
    stretcher.stretch(stretch, Semaphore::new(1).into())
}

fn assert_is_of(job: &Job, result: StretchResult) {
    let wrap = |password: Stretched| *password.wrap(&BackupKey::new([0; 32])).expose();
    assert_eq!(wrap(result.password), wrap(job.run_alone()));
}

fn poll_once<T>(future: std::pin::Pin<&mut impl Future<Output = T>>) -> Poll<T> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}

fn until(typing: &Typing, is_so: impl Fn(&State) -> bool) {
    let start = Instant::now();
    while !is_so(&typing.0.lock()) {
        assert!(
            start.elapsed() < Duration::from_secs(90),
            "it never came to pass"
        );
        thread::sleep(Duration::from_millis(1));
    }
}

fn until_idle(typing: &Typing) {
    until(typing, |state| {
        state.running.is_none() && state.next().is_none()
    });
}

fn until_running(typing: &Typing, text: &str) {
    until(typing, |state| {
        (state.running.as_ref()).is_some_and(|job| job.password.expose() == text)
    });
}

#[test]
fn after_typing_each_field_has_its_result_ready_at_the_tap() {
    let (stretcher, typing) = screen(LIGHT);
    // The second is typed in another form of Unicode than the tap passes.
    for (field, text) in [
        (Field::Current, "plum-tree-41"),
        (Field::New, "poire\u{301}-52"),
    ] {
        text.char_indices()
            .for_each(|(at, _)| typing.typed(field, &text[..at]));
        typing.typed(field, text);
    }
    until_idle(&typing);
    for (field, text) in [
        (Field::New, "poir\u{e9}-52"),
        (Field::Current, "plum-tree-41"),
    ] {
        let job = job(text, recipe(1, LIGHT));
        let Poll::Ready(result) = poll_once(pin!(tap(&stretcher, field, &job))) else {
            panic!("it was stretched again");
        };
        assert_is_of(&job, result);
    }
    assert!(typing.0.lock().fields.iter().all(Option::is_none));
}

#[tokio::test]
async fn a_result_serves_another_spelling_only_if_the_bytes_are_the_same() {
    let mut unfolded = recipe(1, LIGHT);
    unfolded.terms.spelling = Spelling::Nfkc;
    for (text, is_told, stretches) in [
        ("8302917", true, 1),
        ("۸۳۰۲۹۱۷", true, 2),
        ("۸۳۰۲۹۱۷", false, 1),
    ] {
        let (stretcher, typing) = screen(LIGHT);
        typing.typed(Field::Current, text);
        until_idle(&typing);
        if is_told {
            stretcher.follow(|| both(unfolded.clone()));
            until_idle(&typing);
        }
        assert_eq!(typing.0.lock().begun_ahead, stretches);
        let job = job(text, unfolded.clone());
        assert_is_of(&job, tap(&stretcher, Field::Current, &job).await);
    }
}

#[tokio::test]
async fn a_result_serves_no_other_text_account_pepper_or_cost() {
    let pepper = Pepper::new([1; 32]);
    let bo = Recipe::new(
        &FLEET,
        &AccountId::new("bo").unwrap(),
        Some(&pepper),
        Terms::new(LIGHT),
    );
    for other in [
        job("plum-tree-4", recipe(1, LIGHT)),
        job("plum-tree-41", bo),
        job("plum-tree-41", recipe(2, LIGHT)),
        job("plum-tree-41", recipe(1, Stretching { passes: 2, ..LIGHT })),
    ] {
        let (stretcher, typing) = screen(LIGHT);
        typing.typed(Field::Current, "plum-tree-41");
        until_idle(&typing);
        assert_is_of(&other, tap(&stretcher, Field::Current, &other).await);
    }
}

#[test]
fn when_the_box_names_another_cost_the_text_is_stretched_anew() {
    let (stretcher, typing) = screen(ENDLESS);
    typing.typed(Field::Current, "plum-tree-41");
    until_running(&typing, "plum-tree-41");
    stretcher.follow(|| both(recipe(1, LIGHT)));
    until_idle(&typing);
    let job = job("plum-tree-41", recipe(1, LIGHT));
    assert!(poll_once(pin!(tap(&stretcher, Field::Current, &job))).is_ready());
}

#[tokio::test]
async fn older_text_delays_neither_the_latest_nor_the_tap() {
    let (stretcher, typing) = screen(ENDLESS);
    for text in ["plum", "plum-", "plum"] {
        typing.typed(Field::Current, text);
        until_running(&typing, text);
    }
    let job = job("pear", recipe(1, LIGHT));
    let mut result = pin!(tap(&stretcher, Field::Current, &job));
    let early = poll_once(result.as_mut());
    until_idle(&typing);
    let Poll::Ready(result) = early else {
        return assert_is_of(&job, result.await);
    };
    assert_is_of(&job, result);
}

#[test]
fn the_tap_joins_a_running_stretch_and_a_cancelled_call_stops_it() {
    let (stretcher, typing) = screen(ENDLESS);
    typing.typed(Field::Current, "plum");
    until_running(&typing, "plum");
    let mut waiting = Box::pin(tap(
        &stretcher,
        Field::Current,
        &job("plum", recipe(1, ENDLESS)),
    ));
    assert!(poll_once(waiting.as_mut()).is_pending());
    assert!(
        typing.0.is_wanted.load(Ordering::Relaxed) && typing.0.is_awaited.load(Ordering::Relaxed)
    );
    drop(waiting);
    until_idle(&typing);
}

/// A cost with no lanes stands in for a phone with no memory to spare: either makes the worker panic.
#[tokio::test]
async fn a_worker_that_panics_fails_the_call_and_the_next_call_has_another() {
    let (stretcher, _typing) = screen(LIGHT);
    let doomed = job("plum", recipe(1, Stretching { lanes: 0, ..LIGHT }));
    let call = tokio::spawn(tap(&stretcher, Field::Current, &doomed));
    let ended = tokio::time::timeout(Duration::from_secs(90), call).await;
    assert!(ended.expect("the call hangs").is_err());
    let job = job("plum", recipe(1, LIGHT));
    assert_is_of(&job, tap(&stretcher, Field::Current, &job).await);
}

#[tokio::test]
async fn the_work_for_one_screen_is_bounded_and_the_tap_still_stretches() {
    let (stretcher, typing) = screen(LIGHT);
    typing.typed(Field::Current, "plu");
    until_idle(&typing);
    assert_eq!(typing.0.lock().begun_ahead, 0);
    for number in 0..2 * MOST_AHEAD {
        typing.typed(Field::Current, &format!("plum-{number}"));
        until_idle(&typing);
    }
    assert_eq!(typing.0.lock().begun_ahead, MOST_AHEAD);
    typing.typed(Field::Current, "pear");
    let job = job("pear", recipe(1, LIGHT));
    assert_is_of(&job, tap(&stretcher, Field::Current, &job).await);
}

#[test]
fn the_thread_ends_with_the_account_and_later_keys_start_none() {
    let (stretcher, typing) = screen(ENDLESS);
    typing.typed(Field::Current, "plum");
    until_running(&typing, "plum");
    drop(stretcher);
    until(&typing, |state| !state.has_worker);
    typing.typed(Field::Current, "plum-");
    let state = typing.0.lock();
    assert!(!state.has_worker && state.fields.iter().all(Option::is_none));
}

/// All of this process that can be written: heaps, and the stacks of live and of ended threads.
fn dump() -> File {
    let memory = File::open("/proc/self/mem").unwrap();
    let mut dump = tempfile::tempfile().unwrap();
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    for line in maps.lines().filter(|line| line.contains(" rw")) {
        let mut bounds = line
            .split(['-', ' '])
            .map(|hex| u64::from_str_radix(hex, 16).unwrap());
        for address in (bounds.next().unwrap()..bounds.next().unwrap()).step_by(4096) {
            let mut page = [0; 4096];
            if memory.read_exact_at(&mut page, address).is_ok() && page != [0; 4096] {
                std::io::Write::write_all(&mut dump, &page).unwrap();
            }
        }
    }
    dump
}

/// The traces are computed only after the dump, or the dump would hold the test's own.
#[test]
#[cfg(target_os = "linux")]
fn no_trace_of_older_text_stays_in_the_process_whether_its_stretch_ended_or_was_stopped() {
    let text = |stride: u8| {
        let mut text = Zeroizing::new(String::with_capacity(40));
        text.extend((0..40).map(|at| char::from(b'A' + at * stride % 26)));
        text
    };
    let stopped = Stretching {
        memory_kib: 256,
        ..ENDLESS
    };
    for (stride, cost) in [(3, LIGHT), (5, stopped)] {
        let (stretcher, typing) = screen(cost);
        typing.typed(Field::Current, &text(stride));
        until(&typing, |state| {
            state.begun_ahead == 1 && (cost == stopped || state.running.is_none())
        });
        typing.typed(Field::Current, "");
        until(&typing, |state| state.running.is_none());
        // The worker still has its memory.
        let mut dump = dump();
        drop(stretcher);

        let mut bytes = Vec::new();
        std::io::Seek::rewind(&mut dump).unwrap();
        std::io::Read::read_to_end(&mut dump, &mut bytes).unwrap();
        let salt = pepper::salt(
            &Pepper::new([1; 32]),
            &FLEET,
            &AccountId::new("ana").unwrap(),
        );
        let text = text(stride);
        let mut words: HashSet<u64> = traces(text.as_bytes(), &salt, cost, cost == LIGHT)
            .into_iter()
            .collect();
        words.extend(
            text.as_bytes()
                .array_windows()
                .copied()
                .map(u64::from_le_bytes),
        );
        let found = bytes
            .as_chunks()
            .0
            .iter()
            .filter(|word| words.contains(&u64::from_le_bytes(**word)));
        assert_eq!(found.count(), 0, "{cost:?}");
    }
}
