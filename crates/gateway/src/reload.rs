//! Files that are read again when they change.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use hushvault_protocol::text;
use tokio::sync::watch;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Takes the files' contents, and the value that they would replace.
type Parse<T, const N: usize> = fn(&[Vec<u8>; N], Option<&T>) -> anyhow::Result<T>;

/// The last good value that some files gave.
pub struct Reloaded<T>(watch::Sender<(Arc<T>, bool)>);

impl<T: Send + Sync + 'static> Reloaded<T> {
    /// Fails if the files are bad now. If they go bad later, the old value stays.
    pub fn watch<const N: usize>(
        paths: [PathBuf; N],
        parse: Parse<T, N>,
    ) -> anyhow::Result<Arc<Self>> {
        Self::start(paths, read, parse)
    }

    /// The same for one file, which counts as empty while it does not exist. Its lines stay as they are.
    pub fn await_file(path: PathBuf, parse: Parse<T, 1>) -> anyhow::Result<Arc<Self>> {
        let read = |[path]: &[PathBuf; 1]| match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok([Vec::new()]),
            contents => Ok([text::decode(&contents?)?.into()]),
        };
        Self::start([path], read, parse)
    }

    fn start<const N: usize>(
        paths: [PathBuf; N],
        read: fn(&[PathBuf; N]) -> anyhow::Result<[Vec<u8>; N]>,
        parse: Parse<T, N>,
    ) -> anyhow::Result<Arc<Self>> {
        let names = paths
            .each_ref()
            .map(|path| path.display().to_string())
            .join(" and ");
        let mut seen = read(&paths).with_context(|| format!("cannot read {names}"))?;
        let first = parse(&seen, None).with_context(|| format!("cannot use {names}"))?;
        let this = Arc::new(Self(watch::Sender::new((Arc::new(first), false))));
        let shared = this.clone();
        std::thread::Builder::new().name("reload".into()).spawn(move || {
            loop {
                std::thread::sleep(LOOK_EVERY);
                let contents = read(&paths);
                let was_stale = shared.is_stale();
                if !was_stale && contents.as_ref().is_ok_and(|contents| *contents == seen) {
                    continue;
                }
                match contents.and_then(|contents| Ok((parse(&contents, Some(&shared.get()))?, contents))) {
                    Ok((value, contents)) => {
                        tracing::info!(files = names, "reloaded");
                        shared.0.send_replace((Arc::new(value), false));
                        seen = contents;
                    }
                    Err(_) if was_stale => {}
                    Err(error) => {
                        tracing::warn!(files = names, %error, "cannot reload; the old contents stay in use");
                        shared.0.send_modify(|it| it.1 = true);
                    }
                }
            }
        })?;
        Ok(this)
    }

    pub fn get(&self) -> Arc<T> {
        self.0.borrow().0.clone()
    }

    pub async fn until(&self, holds: impl Fn(&T) -> bool) {
        self.0.subscribe().wait_for(|it| holds(&it.0)).await.ok();
    }

    /// Whether the files now hold something that cannot be used.
    pub fn is_stale(&self) -> bool {
        self.0.borrow().1
    }
}

fn read<const N: usize>(paths: &[PathBuf; N]) -> anyhow::Result<[Vec<u8>; N]> {
    let contents = paths
        .iter()
        .map(|path| read_text(path))
        .collect::<Result<Vec<_>, _>>()?;
    Ok(contents.try_into().expect("there is one for each path"))
}

fn read_text(path: &Path) -> io::Result<Vec<u8>> {
    Ok(text::clean(&std::fs::read(path)?)?.as_bytes().into())
}
