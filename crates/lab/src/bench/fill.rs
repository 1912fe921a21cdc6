//! Fills the disks of a new test fleet with more accounts than could be enrolled in a day.
//!
//! It needs the stand-in chips that `lay-out` made, and refuses any that belongs to another fleet.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hushvault_box::FileDisk;
use hushvault_chip::HeldChip;
use hushvault_client::pepper::{self, PepperSecret};
use hushvault_kernel::LOGS;
use hushvault_kernel::amendment::Tenure;
use hushvault_kernel::hardware::{Chip, Disk};
use hushvault_kernel::keys::{Membership, Seed};
use hushvault_kernel::segments::Name;
use hushvault_protocol::wire::Enroll;
use hushvault_protocol::{EnrollmentId, GUESSES};
use hushvault_twin::Journal;
use hushvault_twin::inside::{self, Account, Fill};
use hushvault_twin::keys::{AccountHash, Keys};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::Workload;
use super::driver::progress_bar;
use super::past::Past;
use super::people::{People, Person};
use crate::files;
use crate::folder::Folder;

const FILLED: &str = "filled.json";
const BATCH: u64 = 1 << 20;

/// The workload's accounts lie evenly spread among *fillers*, which all share one record.
pub struct Filling {
    pub workload: Workload,
    /// With the fillers.
    pub accounts: u64,
    /// Only this many of the newest accounts have records. The workload's are spread among those.
    pub records: u64,
    /// The shares of the fillers that have made one wrong try, and ten.
    pub mistyped: f64,
    pub locked: f64,
    /// The shares that have changed or reset their password, and that have been deleted.
    pub changed: f64,
    pub deleted: f64,
    /// The share of all accounts that have a row in a young segment. With any, each log has a full lap of blocks too.
    pub young: f64,
    /// The share of the placeholders that have no past. The young are the last to be chosen.
    pub bare: f64,
    /// Whose disks to fill. The same filling gives the same files on any machine.
    pub boxes: Vec<usize>,
    /// The other boxes get hard links to the first one's files. Damage to one of those files is then damage to all.
    pub shared: bool,
    /// The workload's accounts get passwords that a lean phone proves more cheaply. A box's work is the same.
    // It saves a lean phone a tenth to a quarter of its CPU. It is off because an earlier build's generator does not know those
    // passwords. Turn it on for `bench --lean`. See journal/a-lean-generator.md.
    pub lean: bool,
}

/// Tells `bench` which accounts it need not enroll.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Filled {
    seed: u64,
    accounts: u64,
    #[serde(default)]
    past: Past,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    lean: bool,
}

impl Filled {
    pub fn is_lean(folder: &Folder) -> bool {
        files::read::<Self>(&folder.path().join(FILLED)).is_ok_and(|filled| filled.lean)
    }

    pub fn covers(folder: &Folder, workload: &Workload, first_account: u64) -> bool {
        files::read::<Self>(&folder.path().join(FILLED)).is_ok_and(|filled| {
            filled.seed == workload.seed
                && filled.past == workload.past
                && first_account + workload.accounts <= filled.accounts
        })
    }
}

/// An account's hash, and its enrollment unless it is a filler.
struct Placed {
    position: u64,
    hash: AccountHash,
    own: Option<Box<Enroll>>,
    /// The wrong guesses that the workload's past gives it, and the site that they came from.
    past: u8,
    site: usize,
}

impl Filling {
    pub fn run(&self, folder: &Folder) -> Result<()> {
        let Workload { seed, accounts, .. } = self.workload;
        ensure!(
            self.with_records() >= accounts,
            "the workload alone has {accounts} accounts; ask for at least that many, with records"
        );
        let layout = folder.layout()?;
        self.workload.has_room_for_writes(layout.sites())?;
        let people = People::new(&self.workload, 0, layout.sites()).with_short_passwords(self.lean);
        let past = self.workload.past.clone();
        let (membership, chips) = found(folder, self.accounts)?;
        files::publish(
            &folder.path().join(FILLED),
            &Filled {
                seed,
                accounts,
                past,
                lean: self.lean,
            },
        )?;
        let chosen = chips
            .into_iter()
            .enumerate()
            .filter(|(number, _)| self.boxes.contains(number));
        let boxes: Vec<_> = chosen
            .map(|(number, chip)| Ok((empty_disk(folder, number)?, chip)))
            .collect::<Result<_>>()?;
        if boxes.is_empty() {
            return Ok(());
        }

        let keys = Arc::new(inside::keys(&membership));
        let mut logs = Fill::for_each_log(&keys);
        self.gather(&keys, &people, folder.pepper_secret()?.as_ref(), &mut logs);
        let written = if self.shared { &boxes[..1] } else { &boxes[..] };
        let views = || Vec::from_iter(written.iter().map(|(disk, _)| disk.view()));
        (logs
            .par_iter_mut()
            .try_for_each(|log| log.write(&mut views())))
        .context("cannot write the accounts")?;
        if self.shared {
            self.share(folder).context("cannot link the boxes' files")?;
        }
        for (disk, chip) in boxes {
            let (mut journal, _) = Journal::open(disk, chip, &keys, rand::random())?;
            logs.iter()
                .try_for_each(|log| log.finish(&mut journal))
                .context("cannot write the journal")?;
        }
        Ok(())
    }

    fn share(&self, folder: &Folder) -> std::io::Result<()> {
        let numbers = BTreeSet::from_iter(&self.boxes);
        let disks = Vec::from_iter(numbers.into_iter().map(|number| folder.disk(*number)));
        for file in fs::read_dir(&disks[0])? {
            let name = file?.file_name();
            for other in &disks[1..] {
                let (from, to) = (disks[0].join(&name), other.join(&name));
                match name.to_str().and_then(Name::parse) {
                    Some(_) => fs::hard_link(from, to)?,
                    None => fs::copy(from, to).map(drop)?,
                }
            }
        }
        Ok(())
    }

    fn gather(
        &self,
        keys: &Keys,
        people: &People,
        secret: Option<&PepperSecret>,
        logs: &mut [Fill],
    ) {
        let shared = enrollment(keys, secret, &People::filler(0));
        let bar = progress_bar("filling", self.accounts);
        for start in (0..self.accounts).step_by(BATCH as usize) {
            let positions = start..self.accounts.min(start + BATCH);
            let batch: Vec<_> = positions
                .into_par_iter()
                .map(|at| self.place(keys, secret, people, at))
                .collect();
            logs.par_iter_mut()
                .for_each(|fill| fill.add(batch.iter().map(|one| self.account(one, &shared))));
            bar.inc(batch.len() as u64);
        }
    }

    fn with_records(&self) -> u64 {
        self.records.min(self.accounts)
    }

    fn place(
        &self,
        keys: &Keys,
        secret: Option<&PepperSecret>,
        people: &People,
        position: u64,
    ) -> Placed {
        let stride = self.with_records() / self.workload.accounts;
        let number = position.checked_sub(self.accounts - self.with_records());
        let number = number
            .filter(|at| at.is_multiple_of(stride))
            .map(|at| at / stride);
        let own = number.filter(|number| *number < self.workload.accounts);
        let person = own.map_or_else(
            || People::filler(position),
            |number| people.enrolled(number),
        );
        let hash = keys.hash(&person.account);
        Placed {
            position,
            hash,
            own: own.map(|_| Box::new(enrollment(keys, secret, &person))),
            past: person.wrong_guesses(&self.workload.past),
            site: people.site_of(own.unwrap_or(position)),
        }
    }

    fn account<'a>(&self, placed: &'a Placed, shared: &'a Enroll) -> Account<'a> {
        let has_record = self.accounts - placed.position <= self.records;
        let age = (placed.position % 1013) as f64 / 1013.0;
        let (record, wrong_tries) = match &placed.own {
            Some(own) => (Some(&**own), placed.past),
            None if !has_record && 1.0 - age <= self.bare => (None, 0),
            None => (
                has_record.then_some(shared),
                // Only `locked` locks a filler, since a locked placeholder makes the filling slow.
                self.wrong_tries(placed.position)
                    .max(placed.past.min(GUESSES - 1)),
            ),
        };
        // These shares are independent of the typos, and leave out the locked.
        let share = (placed.position % 1009) as f64 / 1009.0;
        let may_change = placed.own.is_none() && record.is_some() && wrong_tries < GUESSES;
        Account {
            hash: placed.hash,
            record,
            wrong_tries,
            lane: (placed.site % LOGS) as u8,
            changed: may_change && share < self.changed,
            deleted: may_change && 1.0 - share <= self.deleted,
            is_young: age < self.young,
        }
    }

    fn wrong_tries(&self, position: u64) -> u8 {
        match (position % 1000) as f64 / 1000.0 {
            share if share < self.locked => GUESSES,
            share => u8::from(share < self.locked + self.mistyped),
        }
    }
}

fn enrollment(keys: &Keys, secret: Option<&PepperSecret>, person: &Person) -> Enroll {
    let check = secret.map(|it| {
        pepper::check(
            &it.pepper_of(&keys.fleet(), &person.account),
            &keys.fleet(),
            &person.account,
        )
    });
    Enroll {
        id: EnrollmentId([0; _]),
        version: 0,
        record: person.record(keys.fleet(), keys.founding().charter.stretching, check),
    }
}

/// Makes the folder's fleet a test fleet. Its keys come from the public seed, never from a chip: an operator
/// could put a live fleet's chip in this folder, and have its secrets copied into chips of their own.
fn found(folder: &Folder, accounts: u64) -> Result<(Membership, Vec<HeldChip>)> {
    let hold = |number| folder.hold_chip(number, Duration::ZERO);
    let mut chips = (0..folder.layout()?.boxes.len())
        .map(hold)
        .collect::<Result<Vec<_>, _>>()?;
    ensure!(
        chips.iter().all(|chip| chip.marks().era == 0),
        "this fleet has been opened, and only a new one can be filled; lay out another"
    );
    let mut charter = folder.charter()?;
    // The accounts spend writes, and a billion would leave none for the workload.
    (charter.test_fleet, charter.writes) = (true, charter.writes.max(accounts.saturating_mul(3)));
    let signed = crate::ceremony::sign(charter.clone(), &folder.custodians()?);
    let membership = |seat| Membership {
        seed: Seed::public_for_tests(),
        charter: charter.clone(),
        tenure: Tenure {
            seat,
            generation: 0,
        },
        signatures: signed.signatures.clone(),
    };
    for (chip, seat) in chips.iter_mut().zip(0..=u8::MAX) {
        let has_joined = |old: &Membership| old.charter == charter;
        if !chip.membership().is_some_and(has_joined) {
            chip.join(membership(seat), None, false)?;
        }
    }
    folder.write_charter(charter.clone())?;
    Ok((membership(0), chips))
}

fn empty_disk(folder: &Folder, number: usize) -> Result<FileDisk> {
    let disk = FileDisk::open(&folder.disk(number))?;
    ensure!(
        disk.list()?.is_empty(),
        "the disk of box {number} is not empty; lay out a new fleet"
    );
    Ok(disk)
}
