//! For measuring only: timestamps of one phone's calls in 32, appended to the file that `HUSHVAULT_TRACE` names.
//! `bench/rehearsal/traces.py` describes the lines. It tells whoever reads them when each verdict fell, so never ship it.

use std::fmt::Arguments;
use std::fs::File;
use std::io::Write;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

static LINES: Mutex<Vec<u8>> = Mutex::new(Vec::new());
static IS_ON: LazyLock<bool> = LazyLock::new(|| {
    let open = |path| File::options().append(true).create(true).open(path).ok();
    let Some(mut file) = std::env::var_os("HUSHVAULT_TRACE").and_then(open) else {
        return false;
    };
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(200));
            let lines = std::mem::take(&mut *LINES.lock().unwrap());
            file.write_all(&lines).ok();
        }
    });
    true
});

/// An experiment is on while a file of its name lies beside the trace.
pub fn tries(experiment: &str) -> bool {
    let trace = std::env::var_os("HUSHVAULT_TRACE");
    trace.is_some_and(|it| {
        std::path::Path::new(&it)
            .with_file_name(experiment)
            .exists()
    })
}

pub fn now() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .map_or(0, |it| it.as_micros() as u64)
}

/// A sampled call's name is the end of its authentication tag. Any other has 0.
pub fn tag(call: &[u8]) -> u64 {
    let end = call.last_chunk().map_or(1, |it| u64::from_be_bytes(*it));
    if end % 32 == 0 {
        end >> 16 | 1 << 48
    } else {
        0
    }
}

pub fn is_tag(number: u64) -> bool {
    number >> 48 == 1
}

/// A batch begins with its box, its number and positions in the logs.
pub fn name(batch: &[u8]) -> u64 {
    let mix = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    batch.iter().take(160).fold(batch.len() as u64, mix) >> 16
}

pub fn line(words: Arguments) {
    if *IS_ON {
        writeln!(LINES.lock().unwrap(), "{words}").ok();
    }
}
