//! The CPU time and memory of the boxes, and the generator's own CPU time, as the operating system counts.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures_util::future::join_all;
use hushvault_box::Usage;

use super::schedule::Clock;
use crate::admin::Admin;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Generator,
    Process(u32),
    Remote(usize),
}

/// Turns running totals into each second's share, so that a box that dies keeps what it used.
pub struct Meter<'a> {
    clock: &'a Clock,
    totals: Mutex<HashMap<Source, u64>>,
}

impl<'a> Meter<'a> {
    pub fn new(clock: &'a Clock) -> Self {
        Self { clock, totals: Mutex::default() }
    }

    pub fn read_generator(&self, time: f64) {
        self.note(Source::Generator, Usage::of(std::process::id()), time);
    }

    pub fn read_process(&self, pid: u32, time: f64) {
        self.note(Source::Process(pid), Usage::of(pid), time);
    }

    pub async fn read_remote(&self, admins: &[Admin], time: f64) {
        let read = async |(number, admin): (usize, &Admin)| {
            let usage = admin.metrics().await.ok().and_then(|text| from_metrics(&text));
            self.note(Source::Remote(number), usage, time);
        };
        join_all(admins.iter().enumerate().map(read)).await;
    }

    fn note(&self, source: Source, usage: Option<Usage>, time: f64) {
        let Some(Usage { cpu, resident_bytes }) = usage else { return };
        let cpu_us = cpu.as_micros() as u64;
        let before = self.totals.lock().unwrap_or_else(PoisonError::into_inner).insert(source, cpu_us);
        // A total that has gone down is a new process's.
        let used = cpu_us.checked_sub(before.unwrap_or(0)).unwrap_or(cpu_us);
        self.clock.note(time, |second| {
            if source == Source::Generator {
                second.generator_cpu_us += used;
            } else {
                second.box_cpu_us += used;
                second.box_memory = second.box_memory.max(resident_bytes);
            }
        });
    }
}

fn from_metrics(text: &str) -> Option<Usage> {
    let value = |name| text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<f64>().ok());
    Some(Usage {
        cpu: Duration::try_from_secs_f64(value("process_cpu_seconds_total")?).ok()?,
        resident_bytes: value("process_resident_memory_bytes")? as u64,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_box_keeps_what_it_used_before() {
        let clock = Clock::new(0, 3);
        let meter = Meter::new(&clock);
        for (time, total) in [(-0.5, "10"), (0.5, "10.5"), (1.5, "down"), (2.5, "0.25")] {
            let text = format!("process_cpu_seconds_total {total}\nprocess_resident_memory_bytes 4096\n");
            meter.note(Source::Remote(0), from_metrics(&text), time);
        }
        assert_eq!(
            Vec::from_iter(clock.figures().iter().map(|second| second.box_cpu_us)),
            [500_000, 0, 250_000]
        );
    }
}
