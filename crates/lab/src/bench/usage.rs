//! The CPU time and memory of boxes and gateways, and the generator's own CPU time, as the operating system counts.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::join_all;
use hushvault_box::ProcessUsage;

use super::lock;
use super::schedule::Clock;
use super::soak::Reader;
use crate::folder::{Layout, Member};
use crate::local::Server;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Generator,
    /// With its process id, if it runs on this machine.
    Server(Member, Option<u32>),
}

/// Turns running totals into each second's share, so that a box that dies keeps what it used.
pub struct Meter<'a> {
    clock: &'a Clock,
    totals: Mutex<HashMap<Source, u64>>,
    reader: Mutex<Reader>,
}

impl<'a> Meter<'a> {
    pub fn new(clock: &'a Clock) -> Self {
        Self {
            clock,
            totals: Mutex::default(),
            reader: Mutex::default(),
        }
    }

    pub fn read_generator(&self, time: f64) {
        self.note(
            Source::Generator,
            ProcessUsage::of(std::process::id()),
            time,
        );
    }

    pub fn read_process(&self, server: &Server, time: f64) {
        let pid = server.pid();
        self.note(
            Source::Server(server.member, Some(pid)),
            ProcessUsage::of(pid),
            time,
        );
    }

    pub async fn read_remote(&self, layout: &Layout, members: &[Member], time: f64) {
        let read = async |member: &Member| {
            let metrics = layout.place(*member).admin().metrics().await;
            let text = metrics.unwrap_or_default();
            self.note(Source::Server(*member, None), from_metrics(&text), time);
            if let Member::Box(number) = *member {
                let readings = lock(&self.reader).read(number, |name| value(&text, name));
                self.clock.note(time, |second| second.boxes += &readings);
            }
        };
        join_all(members.iter().map(read)).await;
    }

    fn note(&self, source: Source, usage: Option<ProcessUsage>, time: f64) {
        let Some(ProcessUsage {
            cpu,
            resident_bytes,
            open_files,
        }) = usage
        else {
            return;
        };
        let cpu_us = cpu.as_micros() as u64;
        let before = lock(&self.totals).insert(source, cpu_us);
        // A total that has gone down is a new process's.
        let used = cpu_us.checked_sub(before.unwrap_or(0)).unwrap_or(cpu_us);
        self.clock.note(time, |second| {
            let (total, memory, files) = match source {
                Source::Generator => return second.generator_cpu_us += used,
                Source::Server(Member::Box(_), _) => (
                    &mut second.box_cpu_us,
                    &mut second.box_memory,
                    &mut second.box_files,
                ),
                Source::Server(Member::Gateway(_), _) => (
                    &mut second.gateway_cpu_us,
                    &mut second.gateway_memory,
                    &mut second.gateway_files,
                ),
            };
            *total += used;
            *memory = resident_bytes.max(*memory);
            *files = open_files.max(*files);
        });
    }
}

fn value(metrics: &str, name: &str) -> Option<f64> {
    (metrics.lines()).find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

fn from_metrics(text: &str) -> Option<ProcessUsage> {
    let value = |name| value(text, name);
    Some(ProcessUsage {
        cpu: Duration::try_from_secs_f64(value("process_cpu_seconds_total")?).ok()?,
        resident_bytes: value("process_resident_memory_bytes")? as u64,
        open_files: value("process_open_fds").unwrap_or(0.0) as u64,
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
            let text =
                format!("process_cpu_seconds_total {total}\nprocess_resident_memory_bytes 4096\n");
            meter.note(
                Source::Server(Member::Box(0), None),
                from_metrics(&text),
                time,
            );
        }
        assert_eq!(
            Vec::from_iter(clock.figures().iter().map(|second| second.box_cpu_us)),
            [500_000, 0, 250_000]
        );
    }
}
