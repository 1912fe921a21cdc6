//! The last lines of the box and the init. They also go to the serial port, and to the disk when the host goes down.

use std::collections::VecDeque;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write, stderr};
use std::sync::Mutex;

const LAST_BOOT: &str = "/data/last.log";
const MAX_LINES: usize = 2000;
const MAX_LINE: usize = 4096;

static LINES: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());

pub fn say(line: impl Display) {
    keep(format!("init: {line}\n"));
}

fn keep(line: String) {
    stderr().write_all(line.as_bytes()).ok();
    let mut lines = LINES.lock().unwrap();
    if lines.len() == MAX_LINES {
        lines.pop_front();
    }
    lines.push_back(line);
}

/// Returns when the last writer has ended.
pub fn copy(output: impl Read) {
    let (mut output, mut line) = (BufReader::new(output), Vec::new());
    while let Ok(1..) = (&mut output)
        .take(MAX_LINE as u64)
        .read_until(b'\n', &mut line)
    {
        keep(String::from_utf8_lossy(&line).into());
        line.clear();
    }
}

fn of_this_boot() -> String {
    LINES.lock().unwrap().iter().map(String::as_str).collect()
}

pub fn read() -> String {
    let mut last = Vec::new();
    if let Ok(file) = File::open(LAST_BOOT) {
        file.take((MAX_LINES * MAX_LINE) as u64)
            .read_to_end(&mut last)
            .ok();
    }
    format!(
        "{}init: this boot begins here\n{}",
        String::from_utf8_lossy(&last),
        of_this_boot()
    )
}

/// A disk that is full or missing must not keep the host from going down.
pub fn save() {
    fs::write(LAST_BOOT, of_this_boot()).ok();
}
