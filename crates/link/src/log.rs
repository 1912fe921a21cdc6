//! Standard error, for a server that must go on when that hangs with its disk, or nobody reads it.

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

/// A thread waits this long for its line, so that one which says why the process ends is not lost.
const PATIENCE: Duration = Duration::from_millis(50);
/// The same for the error that it ends with.
const LAST_PATIENCE: Duration = Duration::from_secs(2);
/// So many lines wait for an output that hangs. Later ones are dropped.
const MAX_UNWRITTEN: usize = 1024;

/// Prints the error that ends the process, unless that would keep it from ending.
pub fn last_words(error: String) -> ExitCode {
    let (under_way, ended) = mpsc::channel::<()>();
    let print = move || {
        writeln!(io::stderr(), "error: {error}").ok();
        drop(under_way);
    };
    std::thread::Builder::new().spawn(print).ok();
    ended.recv_timeout(LAST_PATIENCE).ok();
    ExitCode::FAILURE
}

/// Each `write` is one line, which a thread of its own passes on.
pub struct Log {
    lines: Sender<(Vec<u8>, Sender<()>)>,
    unwritten: Arc<AtomicUsize>,
}

impl Log {
    pub fn start(mut output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let (lines, queue) = mpsc::channel();
        let unwritten = Arc::<AtomicUsize>::default();
        let log = Self {
            lines,
            unwritten: unwritten.clone(),
        };
        let thread = std::thread::Builder::new().name("log".into());
        thread.spawn(move || {
            for (line, _writer_waits) in queue {
                output.write_all(&line).ok();
                unwritten.fetch_sub(1, Relaxed);
            }
        })?;
        Ok(log.into())
    }
}

impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let one_more = |count| (count < MAX_UNWRITTEN).then_some(count + 1);
        if let Ok(before) = self.unwritten.fetch_update(Relaxed, Relaxed, one_more) {
            let (under_way, ended) = mpsc::channel();
            self.lines.send((line.into(), under_way)).ok();
            if before == 0 {
                ended.recv_timeout(PATIENCE).ok();
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_output_that_hangs_stops_no_writer_and_gets_the_first_lines_once_it_is_read() {
        let (reader, output) = io::pipe().unwrap();
        let log = Log::start(output).unwrap();
        // The first line is more than a pipe holds.
        (&*log).write_all(&[b'a'; 4 << 20]).unwrap();
        (0..2 * MAX_UNWRITTEN).for_each(|_| (&*log).write_all(b"b").unwrap());
        drop(log);
        let written = io::read_to_string(reader).unwrap();
        assert_eq!(written.trim_start_matches('a').len(), MAX_UNWRITTEN - 1);
    }
}
