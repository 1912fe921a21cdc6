//! The kernel's `Disk`, on a folder of real files.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::iter::zip;
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread;

use hushvault_platform::{SyncTimes, is_shortage, open_plain};
use rustix::fs::OFlags;

use crate::kernel::hardware::{Disk, Listing};
use crate::kernel::mark_of_doubt;
use crate::kernel::segments::Name;
use crate::process::lower_thread_priority;
use crate::tuning::{
    DISK_TRIES, FILES_LISTED_AT_ONCE, MAX_FILES_SYNCED_SINGLY, MAX_OPEN_FILES, MEASURE_ROOM_EVERY,
    ROOM_GLANCE, SYNCS_AT_ONCE,
};

/// Of the journal, for which every acknowledgement waits. The store's files are larger, and would hide it.
pub static JOURNAL_SYNCS: SyncTimes = SyncTimes::none();

/// One thread's view of the folder.
pub struct FileDisk {
    folder: PathBuf,
    open: HashMap<String, OpenFile>,
}

struct OpenFile {
    file: File,
    unsynced: bool,
    name_is_durable: bool,
}

impl FileDisk {
    /// Creates the folder if it is missing.
    pub fn open(folder: &Path) -> io::Result<Self> {
        persist(folder, || fs::create_dir_all(folder))?;
        sync_names_in(&folder.join(".."))?;
        Ok(Self {
            folder: folder.into(),
            open: HashMap::new(),
        })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Another view of the same folder, for another thread.
    pub fn view(&self) -> Self {
        Self {
            folder: self.folder.clone(),
            open: HashMap::new(),
        }
    }

    /// From the file's beginning, or `None` for all. Dropping a gigabyte from the cache takes 0.3 s, and a host may
    /// have a hundred of segments there.
    ///
    /// A merge writes a segment's first page once the rest is synced. Only a repair writes otherwise, under a mark of doubt.
    fn bytes_that_may_be_unsynced(&self, name: &str) -> Option<NonZeroU64> {
        let segment = Name::parse(name).filter(|it| it.partition.is_some())?;
        let mark = self.folder.join(mark_of_doubt(segment.log.into()));
        let first_page = NonZeroU64::new(rustix::param::page_size() as u64);
        first_page.filter(|_| matches!(mark.try_exists(), Ok(false)))
    }

    fn sync_contents(&self, name: &str, file: &File) -> io::Result<()> {
        let path = self.folder.join(name);
        let synced = match name.starts_with("journal-") {
            true => JOURNAL_SYNCS.sync(file),
            false => file.sync_data(),
        };
        synced.map_err(|error| named(&path, error))?;
        check_still_at(file, &path)
    }

    /// Syncs these files and their folder side by side. A power cut could always keep a name without its contents, so
    /// no order between them protects anything. Each file is open before the folder's sync begins, and so has its name.
    fn sync_group(&mut self, names: &[String]) -> Vec<io::Result<()>> {
        let open_another = |name: &String| match self.folder.join(name) {
            _ if self.open.contains_key(name) => Ok(None),
            path => persist(&path, || unless_missing(open_plain(&path, OFlags::RDWR))),
        };
        let others = Vec::from_iter(names.iter().map(open_another));
        let file = |at: usize| match self.open.get(&names[at]) {
            Some(own) => Some(&own.file),
            None => others[at].as_ref().ok()?.as_ref(),
        };
        let is_new = |at: &usize| file(*at).is_some() && self.durably_named(&names[*at]).is_none();
        let has_new_names = (0..names.len()).any(|at| is_new(&at));
        let mut synced = at_once(names.len() + usize::from(has_new_names), |at| {
            match names.get(at) {
                Some(name) => file(at).map_or(Ok(()), |it| self.sync_contents(name, it)),
                None => sync_names_in(&self.folder),
            }
        });
        if let Some(Err(error)) = synced.split_off(names.len()).pop() {
            for at in (0..names.len()).filter(is_new) {
                if synced[at].is_ok() {
                    synced[at] = Err(io::Error::new(error.kind(), error.to_string()));
                }
            }
        }
        let results = zip(others, synced).map(|(opened, synced)| opened.and(synced));
        let end =
            |(name, result): (&String, io::Result<()>)| result.map(|()| self.note_synced(name));
        zip(names, results).map(end).collect()
    }

    fn durably_named(&self, name: &str) -> Option<&File> {
        let open = self.open.get(name)?;
        open.name_is_durable.then_some(&open.file)
    }

    fn note_synced(&mut self, name: &str) {
        // The scrub must see what bears that name now, and not the file that once did.
        if Name::parse(name).is_some() {
            self.open.remove(name);
        } else if let Some(open) = self.open.get_mut(name) {
            (open.unsynced, open.name_is_durable) = (false, true);
        }
    }

    fn sync_volume(&self) -> bool {
        #[cfg(target_os = "linux")]
        return File::open(&self.folder).is_ok_and(|it| rustix::fs::syncfs(it).is_ok());
        #[cfg(not(target_os = "linux"))]
        false
    }

    fn for_writing(&mut self, name: &str) -> io::Result<&mut OpenFile> {
        if !self.open.contains_key(name) {
            if self.open.len() >= MAX_OPEN_FILES {
                self.open.retain(|_, open| open.unsynced);
            }
            let path = self.folder.join(name);
            let file = persist(&path, || open_plain(&path, OFlags::RDWR | OFlags::CREATE))?;
            self.open.insert(
                name.into(),
                OpenFile {
                    file,
                    unsynced: false,
                    name_is_durable: false,
                },
            );
        }
        self.open
            .get_mut(name)
            .ok_or_else(|| ErrorKind::NotFound.into())
    }
}

impl Disk for FileDisk {
    /// No caller can do without it, so it fails only if the folder is gone.
    fn list(&self) -> io::Result<Vec<String>> {
        let parts = || self.list_in_parts().collect::<io::Result<Vec<_>>>();
        let may_pass = |error: &io::Error| error.kind() != ErrorKind::NotFound;
        let mut names = wait_out(may_pass, &self.folder, parts)?.concat();
        names.sort();
        Ok(names)
    }

    fn list_in_parts(&self) -> Listing<'_> {
        let mut entries = match fs::read_dir(&self.folder) {
            Ok(entries) => entries.peekable(),
            Err(error) => return Box::new(std::iter::once(Err(error))),
        };
        let file = |entry: fs::DirEntry| {
            let is_file = unless_missing(entry.file_type())?.is_some_and(|it| it.is_file());
            Ok(entry.file_name().into_string().ok().filter(|_| is_file))
        };
        Box::new(std::iter::from_fn(move || {
            entries.peek()?;
            let part = entries.by_ref().take(FILES_LISTED_AT_ONCE);
            Some(
                part.filter_map(|it| it.and_then(file).transpose())
                    .collect(),
            )
        }))
    }

    fn read(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let path = self.folder.join(name);
        persist(&path, || match self.open.get(name) {
            Some(open) => read_up_to(&open.file, offset, len),
            None => unless_missing(open_plain(&path, OFlags::RDONLY))?
                .map_or(Ok(Vec::new()), |file| read_up_to(&file, offset, len)),
        })
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let path = self.folder.join(name);
        let open = self.for_writing(name)?;
        open.unsynced = true;
        persist(&path, || open.file.write_all_at(bytes, offset))
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let Some(file) = self.durably_named(name) else {
            return self.sync_group(&[name.into()]).remove(0);
        };
        self.sync_contents(name, file)?;
        self.note_synced(name);
        Ok(())
    }

    fn sync_each(&mut self, names: &[String]) -> Vec<io::Result<()>> {
        // The volume's sync may not tell of an earlier failure in what this view has written.
        let is_ours = |name| self.open.contains_key(name);
        if names.len() > MAX_FILES_SYNCED_SINGLY && !names.iter().any(is_ours) && self.sync_volume()
        {
            return names.iter().map(|_| Ok(())).collect();
        }
        let groups = names.chunks(SYNCS_AT_ONCE);
        groups.flat_map(|it| self.sync_group(it)).collect()
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let open = self.open.remove(name);
        let path = self.folder.join(name);
        persist(&path, || unless_missing(fs::remove_file(&path)))?;
        // The last close frees a file. For a segment of the journal that takes 30 ms, and acknowledgements would wait.
        if let Some(open) = open {
            let free = move || {
                lower_thread_priority();
                drop(open);
            };
            thread::Builder::new().name("store".into()).spawn(free).ok();
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn uncache(&mut self, name: &str) -> io::Result<()> {
        let (path, bytes) = (
            self.folder.join(name),
            self.bytes_that_may_be_unsynced(name),
        );
        persist(&path, || {
            let file = open_plain(&path, OFlags::RDONLY)?;
            Ok(rustix::fs::fadvise(
                file,
                0,
                bytes,
                rustix::fs::Advice::DontNeed,
            )?)
        })
    }
}

/// Makes a call that is safe to repeat, which a sync is not. It waits out a lack of file descriptors or of memory,
/// since that says nothing of the disk. Its error names the file.
pub fn persist<T>(path: &Path, call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    wait_out(is_shortage, path, call)
}

fn wait_out<T>(
    passes: fn(&io::Error) -> bool,
    path: &Path,
    mut call: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let (mut tries, mut has_waited) = (1, false);
    loop {
        match call() {
            Err(error) if passes(&error) => {
                if !std::mem::replace(&mut has_waited, true) {
                    tracing::warn!(%error, "waiting to use {}", path.display());
                }
                thread::sleep(ROOM_GLANCE);
            }
            Err(_) if tries < DISK_TRIES => tries += 1,
            result => return result.map_err(|error| named(path, error)),
        }
    }
}

fn named(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn sync_names_in(folder: &Path) -> io::Result<()> {
    let opened = persist(folder, || File::open(folder))?;
    opened.sync_all().map_err(|error| named(folder, error))
}

/// Tells of the free bytes from now on, on a thread of its own, since a disk may hang.
pub fn follow_room(folder: PathBuf, tell: impl Fn(Option<u64>) + Send + 'static) -> io::Result<()> {
    let follow = move || {
        loop {
            tell(free_bytes(&folder));
            thread::sleep(MEASURE_ROOM_EVERY);
        }
    };
    let thread = thread::Builder::new().name("store".into());
    thread.spawn(follow).map(drop)
}

pub fn free_bytes(folder: &Path) -> Option<u64> {
    let disk = rustix::fs::statvfs(folder).ok()?;
    Some(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Syncing a file that has lost its name succeeds, yet keeps nothing. We must not acknowledge on that.
fn check_still_at(file: &File, path: &Path) -> io::Result<()> {
    let ours = persist(path, || file.metadata())?;
    let named = persist(path, || unless_missing(fs::metadata(path)))?
        .map(|named| (named.dev(), named.ino()));
    if named != Some((ours.dev(), ours.ino())) {
        let path = path.display();
        return Err(io::Error::other(format!(
            "{path} was removed or replaced while in use"
        )));
    }
    Ok(())
}

/// For so many calls that only wait for the disk. This thread makes the first, and those for which it gets no other.
fn at_once<T: Send>(count: usize, call: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let call = &call;
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..count).map(|at| {
            let thread = (at > 0).then(|| thread::Builder::new().name("store".into()))?;
            thread.spawn_scoped(scope, move || call(at)).ok()
        }));
        let results = zip(0.., threads).map(|(at, thread)| match thread {
            Some(thread) => thread.join().expect("a panic ends the process"),
            None => call(at),
        });
        results.collect()
    })
}

fn read_up_to(file: &File, offset: u64, len: usize) -> io::Result<Vec<u8>> {
    let there = file.metadata()?.len().saturating_sub(offset);
    let mut bytes = vec![0; there.min(len as u64) as usize];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(bytes)
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_in_parts_has_every_file_once_though_whole_parts_are_folders() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(folder.path()).unwrap();
        for number in 0..3 * FILES_LISTED_AT_ONCE {
            fs::create_dir(folder.path().join(number.to_string())).unwrap();
        }
        for name in ["b", "a"] {
            fs::write(folder.path().join(name), "").unwrap();
        }
        assert_eq!(disk.list_in_parts().count(), 4);
        assert_eq!(disk.list().unwrap(), ["a", "b"]);
    }

    #[test]
    fn each_of_many_files_has_its_own_result_and_none_is_created() {
        let folder = tempfile::tempdir().unwrap();
        let mut disk = FileDisk::open(folder.path()).unwrap();
        let names = Vec::from_iter((0..3 * SYNCS_AT_ONCE + 1).map(|it| it.to_string()));
        let path = |number: usize| folder.path().join(&names[number]);
        (1..50).for_each(|it| disk.write(&names[it], 0, b"ours").unwrap());
        (50..names.len()).for_each(|it| fs::write(path(it), "theirs").unwrap());
        for number in [7, 70] {
            fs::remove_file(path(number)).unwrap();
        }
        fs::create_dir(path(70)).unwrap();
        let results = disk.sync_each(&names);
        let failed = (0..names.len()).filter(|it| results[*it].is_err());
        assert_eq!(Vec::from_iter(failed), [7, 70]);
        let unsynced = disk.open.iter().filter(|(_, it)| it.unsynced);
        assert_eq!(Vec::from_iter(unsynced.map(|it| it.0)), ["7"]);
        assert!(!path(0).exists());
    }

    #[test]
    fn no_sync_of_a_group_waits_for_another() {
        let all_have_begun = std::sync::Barrier::new(SYNCS_AT_ONCE);
        let leaders = at_once(SYNCS_AT_ONCE, |_| all_have_begun.wait().is_leader());
        assert_eq!(leaders.into_iter().filter(|it| *it).count(), 1);
    }

    #[test]
    fn a_start_trusts_the_cache_only_for_the_later_pages_of_segments_that_are_not_in_doubt() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(folder.path()).unwrap();
        fs::write(folder.path().join(mark_of_doubt(1)), "").unwrap();
        let suspect = |name| disk.bytes_that_may_be_unsynced(name);
        assert!(suspect("segment-0-0-0-1-1-1-2-0-9").unwrap().get() >= 4096);
        let others = [
            "segment-1-0-0-1-1-1-2-0-9",
            "block-0-1-1-1-2-0-9",
            "journal-1",
        ];
        assert_eq!(others.map(suspect), [None; 3]);
    }
}
