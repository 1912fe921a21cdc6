//! When a try that was refused for a receipt counts as the person's warning, if the app never acknowledges it.
//!
//! Not as the call returns: an app that died before it showed the refusal would next spend a guess unwarned. So the
//! folder changes only once the app has outlived the refusal: it drops the account, turns to another of the same name,
//! or runs on for a second.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use super::{Places, Receipts};

const SHOWN_WITHIN: Duration = Duration::from_secs(1);

/// This process's warnings of the last second.
static RECENT: Mutex<Vec<Receipts>> = Mutex::new(Vec::new());

pub(super) struct Warning {
    /// What is left of the account's receipt once the person has been warned.
    receipt: Option<String>,
    since: Instant,
    is_confirmed: bool,
}

/// Lasts as long as the app keeps the account.
#[derive(Default)]
pub struct Screen(pub Receipts);

impl Drop for Screen {
    fn drop(&mut self) {
        match thread::panicking() {
            true => self.0.withdraw_warning(None),
            false => self.0.confirm_warning(),
        }
    }
}

impl Receipts {
    /// The app is being given such a refusal.
    pub fn warn(&self, receipt: Option<String>) {
        let mut places = self.lock();
        if places.folder.is_none() {
            return;
        }
        places.warning = Some(Warning {
            receipt,
            since: Instant::now(),
            is_confirmed: false,
        });
        drop(places);
        recent().push(self.clone());
        let own = self.clone();
        // Without the thread, the other two signs are left.
        let _ = thread::Builder::new().spawn(move || {
            thread::sleep(SHOWN_WITHIN);
            let mut places = own.lock();
            if (places.warning.as_ref()).is_some_and(|it| it.since.elapsed() >= SHOWN_WITHIN) {
                places.confirm_warning();
            }
            drop(places);
            let mut recent = recent();
            if let Some(at) = recent.iter().position(|it| Arc::ptr_eq(&it.0, &own.0)) {
                recent.remove(at);
            }
        });
    }

    pub(super) fn confirm_warning(&self) {
        self.lock().confirm_warning();
    }

    /// The refusal has not reached the person. `unheard` is the receipt without it, and goes back if it has gone.
    pub fn withdraw_warning(&self, unheard: Option<&str>) {
        let places = &mut *self.lock();
        let has_gone = places.warning.take().is_some_and(|it| it.is_confirmed);
        if let Some(folder) = places.folder.as_mut().filter(|_| has_gone)
            && unheard.is_some()
        {
            folder.tidy(unheard);
        }
    }

    /// Those that other `Account`s of this name have given from this folder.
    pub(super) fn confirm_earlier_warnings(&self) {
        let whose = |it: &Places| {
            let folder = it.folder.as_ref()?;
            Some((folder.path.clone(), folder.bindings[0].account.clone()))
        };
        let own = whose(&self.lock());
        let others = recent().clone();
        for other in others {
            let mut places = other.lock();
            if whose(&places) == own {
                places.confirm_warning();
            }
        }
    }
}

impl Places {
    fn confirm_warning(&mut self) {
        if let (Some(folder), Some(warning)) = (&mut self.folder, &mut self.warning)
            && !std::mem::replace(&mut warning.is_confirmed, true)
        {
            folder.tidy(warning.receipt.as_deref());
        }
    }
}

fn recent() -> MutexGuard<'static, Vec<Receipts>> {
    RECENT.lock().unwrap_or_else(PoisonError::into_inner)
}
