//! What the upkeep does on a store's thread. It handles only sealed bytes, and asks the kernel whether they open.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;

use crate::kernel::hardware::Disk;
use crate::kernel::segments::{Name, PAGE};
use crate::kernel::{self, Check, Seat, StoreJob, StoreWorker, Survey, mark_of_doubt};
use crate::policy::Event;
use crate::policy::messages::Pages;

pub enum Job {
    Vault(StoreJob),
    Upkeep(usize, Task),
}

pub enum Task {
    /// For a peer.
    Read(Seat, Pages),
    /// From a peer, at this page.
    Write(Name, u64, Bytes),
    /// Syncs files that are being fetched, and reads all of them.
    Finish(Vec<Name>),
    Scrub {
        name: Name,
        is_urgent: bool,
    },
    /// After each read it rests for this multiple of the time that it has worked.
    Check(Check, f32),
    List,
    Remove(Vec<Name>),
    /// Writes the log's mark of doubt, or removes it.
    Doubt(bool),
}

pub enum Done {
    Nothing,
    Read(Seat, Pages, Bytes),
    Finished(Vec<Survey>),
    Scrubbed {
        survey: Box<Survey>,
        was_urgent: bool,
    },
    /// With the file, if some page did not open.
    Checked(Option<Name>),
    /// The log's files, and whether it has a mark of doubt.
    Listed(Vec<Name>, bool),
}

impl Job {
    pub fn log(&self) -> usize {
        match self {
            Self::Vault(job) => job.log(),
            Self::Upkeep(log, _) => *log,
        }
    }

    /// It needs no other job, and none waits for it.
    pub fn is_a_check(&self) -> bool {
        self.stretch_of_a_check().is_some()
    }

    pub fn stretch_of_a_check(&self) -> Option<f32> {
        match self {
            Self::Upkeep(_, Task::Check(_, stretch)) => Some(*stretch),
            _ => None,
        }
    }

    /// From 1, if nothing waits for it, to 0 if it should run flat out.
    pub fn leisure(&self) -> f32 {
        match self {
            Self::Vault(job) => job.leisure(),
            Self::Upkeep(..) => (!self.is_urgent()).into(),
        }
    }

    /// Whether the jobs before it should hurry for its sake.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Vault(job) => job.is_urgent(),
            Self::Upkeep(_, Task::Scrub { is_urgent, .. }) => *is_urgent,
            Self::Upkeep(_, task) => !matches!(task, Task::List | Task::Remove(_)),
        }
    }

    /// Whether it needs no room, needs no earlier job, and leads to removals. No file is removed before those that
    /// replace it have been read.
    pub fn may_make_room(&self) -> bool {
        match self {
            Self::Upkeep(_, Task::Scrub { name, is_urgent }) => {
                *is_urgent || name.partition.is_some()
            }
            Self::Upkeep(_, task) => matches!(task, Task::List | Task::Remove(_)),
            Self::Vault(_) => false,
        }
    }

    /// Leaves those files to a later look.
    pub fn spare(&mut self, is_spared: impl Fn(&str) -> bool) {
        if let Self::Upkeep(_, Task::Remove(names)) = self {
            names.retain(|it| !is_spared(&it.to_string()));
        }
    }

    /// Whether it only reads for a peer.
    pub fn is_a_loan(&self) -> bool {
        matches!(self, Self::Upkeep(_, Task::Read(..)))
    }

    /// Makes a loan ahead of its log's other jobs, unless one of those may have yet to write the file.
    pub fn lend_at_once(&self, disk: &impl Disk) -> Option<Event> {
        let Self::Upkeep(log, Task::Read(asker, pages)) = self else {
            return None;
        };
        let name = Name::parse(&pages.file)?;
        // A merge writes the first page last.
        let last_written = match name.partition {
            Some(_) => 0,
            None => name.size.saturating_sub(16),
        };
        let is_written = (disk.read(&pages.file, last_written, 16).ok()?.iter()).any(|it| *it != 0);
        let bytes = is_written.then(|| read_for_a_peer(disk, pages))?;
        Some(Event::Upkeep(
            *log,
            Done::Read(*asker, pages.clone(), bytes.into()),
        ))
    }

    /// It blocks.
    pub fn run(self, store: &mut StoreWorker<impl Disk>) -> Event {
        match self {
            Self::Vault(job) => Event::Vault(kernel::Event::Store(store.run(job))),
            Self::Upkeep(log, task) => match store.unless_failed(|it| perform(it, log, task)) {
                Ok(done) => Event::Upkeep(log, done),
                Err(error) => Event::Vault(kernel::Event::Failed(error)),
            },
        }
    }
}

/// One bad sector fails the whole of a long read. It is sent as zeros, so that the pages around it still get there.
fn read_for_a_peer(disk: &impl Disk, Pages { file, first, count }: &Pages) -> Vec<u8> {
    let read = |page: u64, count: u64| disk.read(file, page * PAGE as u64, count as usize * PAGE);
    read(*first, *count).unwrap_or_else(|_| {
        // If it cannot read the first page either, it is in no state to lend.
        let pages = read(0, 1).into_iter().flat_map(|_| *first..first + count);
        pages
            .flat_map(|page| read(page, 1).unwrap_or_else(|_| vec![0; PAGE]))
            .collect()
    })
}

fn perform(store: &mut StoreWorker<impl Disk>, log: usize, task: Task) -> io::Result<Done> {
    let (disk, doubt) = (&mut store.disk, mark_of_doubt(log));
    match task {
        Task::Read(asker, pages) => {
            let bytes = read_for_a_peer(disk, &pages);
            return Ok(Done::Read(asker, pages, bytes.into()));
        }
        Task::Write(name, first, bytes) => store.patch(name, first, &bytes)?,
        Task::Finish(names) => return Ok(Done::Finished(store.finish(&names)?)),
        Task::Scrub { name, is_urgent } => {
            let (survey, was_urgent) = (store.scrub(name, is_urgent)?.into(), is_urgent);
            return Ok(Done::Scrubbed { survey, was_urgent });
        }
        Task::Check(check, _) => {
            let name = check.name();
            return Ok(Done::Checked((!check.run(disk)).then_some(name)));
        }
        Task::List => {
            let (mut own, mut is_marked) = (BTreeMap::new(), false);
            for part in disk.list_in_parts() {
                for file in part? {
                    is_marked |= file == doubt;
                    let name = Name::parse(&file).filter(|it| usize::from(it.log) == log);
                    own.extend(name.map(|name| (file, name)));
                }
            }
            return Ok(Done::Listed(own.into_values().collect(), is_marked));
        }
        Task::Remove(names) => names.into_iter().try_for_each(|it| store.remove(it))?,
        Task::Doubt(true) => {
            disk.write(&doubt, 0, b"the next start reads every page of this log\n")?;
            disk.sync(&doubt)?
        }
        Task::Doubt(false) => disk.remove(&doubt)?,
    }
    Ok(Done::Nothing)
}
