//! What a box counts. Every label comes from a short list of our own, never from a request.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hushvault_platform::{CHIP_SYNCS, Curves, curves};
use hushvault_protocol::wire::Hint;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use strum::VariantArray;

use crate::disk::JOURNAL_SYNCS;
use crate::kernel::budget::Budget;
use crate::kernel::{LogStatus, State, Status};
use crate::policy::RoundTrip;
use crate::policy::admission::{COUNTS_BYTES, Rank};
use crate::process::ProcessUsage;

/// Finest around one trip between sites, which is what a try should take.
const CALL_SECONDS: [f64; 10] = [0.005, 0.05, 0.1, 0.125, 0.15, 0.2, 0.3, 0.5, 1.0, 3.0];

type Label = [(&'static str, &'static str); 1];

/// Counters told apart by one label.
pub struct Counters {
    label: &'static str,
    family: Family<Label, Counter>,
}

impl Counters {
    pub fn of(&self, value: &'static str) -> Counter {
        self.family.get_or_create(&[(self.label, value)]).clone()
    }
}

pub struct Metrics {
    registry: Registry,
    disk: PathBuf,
    pub responses: Counters,
    pub call_seconds: Family<Label, Histogram>,
    pub commit_seconds: Histogram,
    pub admitted: Counters,
    pub shed: Counters,
    pub queue_seconds: Histogram,
    pub gateway_links: Gauge,
    pub notices: Counters,
    pub peer_bytes: Counters,
    pub dropped_frames: Counter,
    pub failed_links: Counter,
    pub links: Gauge,
    pub tpm_writes: Counter,
    pub journal_seconds: Histogram,
}

impl Metrics {
    pub fn new(disk: &Path) -> Self {
        let mut registry = Registry::with_prefix("hushvault");
        let r = &mut registry;
        let by = |r: &mut Registry, name, label, help| Counters {
            label,
            family: add(r, name, help),
        };
        let short = || Histogram::new(exponential_buckets(0.000_25, 2.0, 14));
        let long: fn() -> Histogram = || Histogram::new(CALL_SECONDS);
        let by_result = Family::new_with_constructor(long);
        let metrics = Self {
            disk: disk.into(),
            call_seconds: keep(r, "call_seconds", "From a call to its reply", by_result),
            commit_seconds: keep(r, "commit_seconds", "Time to commit a right try", long()),
            responses: by(r, "responses", "result", "Answers and hints that calls got"),
            admitted: by(r, "admitted", "rank", "Calls that were served"),
            shed: by(r, "shed", "rank", "Calls turned away for lack of time"),
            queue_seconds: keep(r, "queue_seconds", "Waits for a thread", short()),
            gateway_links: add(
                r,
                "gateway_links",
                "Links from gateways, or from strangers who greet like one",
            ),
            notices: by(r, "notices", "kind", "Events that the vault reported"),
            peer_bytes: by(
                r,
                "peer_sent_bytes",
                "site",
                "Bytes sent to boxes in the same or another site",
            ),
            dropped_frames: add(
                r,
                "peer_dropped_frames",
                "Frames dropped because a link's queue was full",
            ),
            failed_links: add(
                r,
                "peer_failed_handshakes",
                "Connections to the peer port that were turned down",
            ),
            links: add(r, "peer_links", "Authenticated links to other boxes"),
            tpm_writes: add(
                r,
                "tpm_writes",
                "Writes to the TPM's non-volatile memory, which wears out",
            ),
            journal_seconds: keep(
                r,
                "journal_sync_seconds",
                "Time to sync a batch and raise the marks",
                short(),
            ),
            registry,
        };
        // A rate needs a series that began at zero, or an alert would miss the first burst.
        for rank in Rank::VARIANTS {
            metrics.shed.of(rank.into());
        }
        metrics.responses.of(Hint::NoMajority.into());
        metrics
    }

    /// `status` is `None` until the vault runs.
    pub fn render(&self, status: Option<&Status>, trips: &[RoundTrip]) -> String {
        use prometheus_client::encoding::prometheus_text::encode;
        let mut text = String::new();
        encode(&mut text, &self.registry)
            .and_then(|()| encode(&mut text, &process()))
            .and_then(|()| encode(&mut text, &syncs()))
            .and_then(|()| encode(&mut text, &gauges(status, &self.disk)))
            .and_then(|()| encode(&mut text, &distances(status, trips)))
            .expect("writing to memory cannot fail");
        text
    }
}

/// Under the names that Prometheus gives them for every program.
fn process() -> Registry {
    let mut registry = Registry::with_prefix("process");
    if let Some(ProcessUsage {
        cpu,
        resident_bytes,
        open_files,
    }) = ProcessUsage::of(std::process::id())
    {
        add::<Counter<f64>>(&mut registry, "cpu_seconds", "User and system CPU time")
            .inc_by(cpu.as_secs_f64());
        add::<Gauge>(&mut registry, "resident_memory_bytes", "Resident memory")
            .set(resident_bytes as i64);
        add::<Gauge>(&mut registry, "open_fds", "Open files and sockets").set(open_files as i64);
    }
    registry
}

/// A commit waits for one on each volume at once, and then for another on the chip's.
fn syncs() -> Registry {
    type ByVolume<N> = Family<Label, Counter<N>>;
    let mut registry = Registry::with_prefix("hushvault");
    let r = &mut registry;
    let counts: ByVolume<u64> = add(r, "syncs", "Syncs of the journal and of the marks");
    let seconds: ByVolume<f64> = add(r, "sync_seconds", "Time that those syncs took");
    for (volume, syncs) in [("disk", &JOURNAL_SYNCS), ("chip", &CHIP_SYNCS)] {
        let (volume, (count, time)) = (&[("volume", volume)], syncs.totals());
        counts.get_or_create(volume).inc_by(count);
        seconds.get_or_create(volume).inc_by(time.as_secs_f64());
    }
    registry
}

/// What explains a longer wait.
fn distances(status: Option<&Status>, trips: &[RoundTrip]) -> Registry {
    type ByLog<N> = Family<[(&'static str, usize); 1], Counter<N>>;
    let mut registry = Registry::with_prefix("hushvault");
    let r = &mut registry;
    let peers: Family<[(&str, u8); 2], Gauge<f64, AtomicU64>> = add(
        r,
        "peer_round_trip_seconds",
        "The last round trip to a linked box",
    );
    for RoundTrip { seat, site, time } in trips {
        let labels = [("peer", *seat), ("peer_site", *site)];
        peers.get_or_create(&labels).set(time.as_secs_f64());
    }
    let commits: ByLog<u64> = add(r, "log_commits", "This box's batches that committed");
    let seconds: ByLog<f64> = add(r, "log_commit_seconds", "Time that those batches took");
    let all: ByLog<u64> = add(r, "log_attempts", "Tries that this box sent to the lane");
    let distant: ByLog<u64> = add(r, "log_distant_attempts", "Those that left this site");
    for (log, status) in status.iter().flat_map(|it| it.logs.iter().enumerate()) {
        let (log, sent) = (&[("log", log)], status.proposals);
        commits.get_or_create(log).inc_by(sent.commits);
        (seconds.get_or_create(log)).inc_by(sent.commit_time.as_secs_f64());
        all.get_or_create(log).inc_by(sent.attempts);
        distant.get_or_create(log).inc_by(sent.distant_attempts);
    }
    registry
}

type Reading = fn(&LogStatus) -> i64;

const FOR_EACH_LOG: [(&str, &str, Reading); 24] = [
    ("log_leader", "The leader's seat, or -1", |log| {
        log.leader.map_or(-1, i64::from)
    }),
    ("log_seated", "Whether this box has a vote", |log| {
        log.seated.into()
    }),
    (
        "log_swapping",
        "Whether a change of seats is unfinished",
        |log| log.swapping.into(),
    ),
    (
        "log_term",
        "The Raft term, whose upper half is the era",
        |log| log.term as i64,
    ),
    ("log_committed", "The last committed index", |log| {
        log.committed as i64
    }),
    ("log_applied", "The last applied index", |log| {
        log.applied as i64
    }),
    (
        "log_missing_records",
        "Accounts in partitions that are being fetched or mended",
        |log| log.missing_records as i64,
    ),
    (
        "log_unavailable_records",
        "Accounts in partitions that no peer could complete",
        |log| log.unavailable_records as i64,
    ),
    (
        "log_unchecked_records",
        "Rows to check after a start or damage",
        |log| log.unchecked_records as i64,
    ),
    (
        "log_damaged_ledger_bytes",
        "Damaged blocks whose changes are not yet on the disk again",
        |log| log.damaged_ledger_bytes as i64,
    ),
    (
        "log_missing_ledger_bytes",
        "Blocks still to be fetched",
        |log| log.missing_ledger_bytes as i64,
    ),
    (
        "log_segment_bytes",
        "The segments that it stands on",
        |log| log.segment_bytes as i64,
    ),
    ("log_memory_bytes", "Changed rows in memory", |log| {
        log.memory_bytes as i64
    }),
    (
        "log_disputed_records",
        "Accounts whose rows contradict each other",
        |log| log.disputed_records as i64,
    ),
    ("log_ledger_bytes", "The blocks that it keeps", |log| {
        log.ledger_bytes as i64
    }),
    ("log_enrollments", "Enrollments since founding", |log| {
        log.enrollments as i64
    }),
    ("log_accounts", "Accounts that have a key here", |log| {
        log.accounts as i64
    }),
    ("log_parked", "Unfinished moves into this fleet", |log| {
        log.parked as i64
    }),
    ("log_wrong_guesses", "Wrong guesses since founding", |log| {
        log.wrong_guesses as i64
    }),
    ("log_lockouts", "Accounts locked since founding", |log| {
        log.lockouts as i64
    }),
    (
        "log_refunds",
        "Wrong guesses taken off the allowance as typos or copies",
        |log| log.refunds as i64,
    ),
    (
        "log_allowance_refilled",
        "Wrong guesses that time has given back to the allowance",
        |log| log.refilled as i64,
    ),
    (
        "log_deletions_refilled",
        "Deletions that time has given back to their budget",
        |log| log.refilled_deletions as i64,
    ),
    (
        "log_charged_by_erasures",
        "Wrong guesses that erasures charged again",
        |log| log.charged_by_erasures as i64,
    ),
];

/// A host on the boot image can run no other exporter.
fn room(disk: &Path) -> Vec<(&'static str, &'static str, u64)> {
    let mut room = Vec::new();
    if let Ok(disk) = rustix::fs::statvfs(disk) {
        let [all, free] = [disk.f_blocks, disk.f_bavail].map(|it| it.saturating_mul(disk.f_frsize));
        room.extend([
            ("disk_bytes", "The disk's size", all),
            ("disk_free_bytes", "Room left on the disk", free),
            ("disk_inodes", "Files that the disk can hold", disk.f_files),
            ("disk_free_inodes", "Files that still fit", disk.f_favail),
        ]);
    }
    if let Some([all, free]) = crate::process::machine_memory() {
        room.extend([
            ("memory_bytes", "The machine's memory", all),
            ("memory_free_bytes", "Memory that is free, or a cache", free),
        ]);
    }
    room
}

fn gauges(status: Option<&Status>, disk: &Path) -> Registry {
    let mut registry = Registry::with_prefix("hushvault");
    let mut gauge = |name, help, value: i64| add::<Gauge>(&mut registry, name, help).set(value);
    gauge(
        "ready",
        "It votes and takes calls",
        status.is_some_and(|status| status.ready).into(),
    );
    gauge(
        "whole",
        "It has read every page, and lacks none that any box has",
        status.is_some_and(|status| status.whole).into(),
    );
    gauge(
        "curves_in_vectors",
        "The curve arithmetic uses the vector code",
        (curves() == Curves::Vectors).into(),
    );
    gauge(
        "curves_fell_back",
        "The vector code has disagreed with the curve library",
        (curves() == Curves::FellBack).into(),
    );
    for (name, help, amount) in room(disk) {
        gauge(name, help, amount.try_into().unwrap_or(i64::MAX));
    }
    let Some(status) = status else {
        return registry;
    };
    let in_force = &status.in_force;
    gauge(
        "seats",
        "How many seats have a vote",
        in_force.charter.size() as i64,
    );
    gauge(
        "seats_to_change",
        "Seats that are yet to be added, removed or handed over",
        (in_force.coming().count() + in_force.going().count() + in_force.awaited().count()) as i64,
    );
    gauge(
        "halted",
        "The disk or chip has failed",
        status.halted.is_some().into(),
    );
    gauge("seat", "This box's seat", status.incarnation.seat().into());
    gauge("era", "The era that this box is in", status.era.into());
    let epochs = &in_force.epochs;
    gauge(
        "epochs_to_erase",
        "Epochs that a rotation has yet to erase from every seat's chip",
        (epochs.wanted.max(epochs.begun.number()))
            .saturating_sub(epochs.gone)
            .into(),
    );
    let permit = status.in_force.permit;
    gauge(
        "permit_uses_owed",
        "Reopenings under the standing permit that time has yet to make up for",
        permit.uses.saturating_sub(permit.rested).into(),
    );
    let total = |figure: fn(&LogStatus) -> u64| status.total(figure).try_into().unwrap_or(i64::MAX);
    // The logs are fetched side by side, so the slowest decides.
    let left = status
        .logs
        .iter()
        .filter_map(|log| log.rebuild_seconds_left)
        .max();
    let left = left.map_or(0, |seconds| seconds.try_into().unwrap_or(i64::MAX));
    gauge(
        "rebuild_seconds_left",
        "How long a long catching up will still take, or 0",
        left,
    );
    gauge(
        "unsaved_ledger_bytes",
        "Blocks that a restart would replay",
        total(|log| log.unsaved_ledger_bytes),
    );
    gauge(
        "ledger_table_bytes",
        "Memory for the latest events and tallies, which fills to a bound",
        total(|log| log.table_bytes),
    );
    gauge(
        "admission_table_bytes",
        "Memory for the counts of calls, which fills to a bound",
        COUNTS_BYTES.load(Relaxed) as i64,
    );
    gauge(
        "amendments",
        "Amendments to the charter",
        status.in_force.serial().into(),
    );
    let help = "1 for the state that it is in";
    let states: Family<[(&str, &str); 1], Gauge> = add(&mut registry, "state", help);
    for &state in State::VARIANTS {
        let gauge = states.get_or_create(&[("state", state.into())]);
        gauge.set((status.state == Some(state)).into());
    }
    let mut for_each_log = |name: &str, help, read: &dyn Fn(&LogStatus) -> i64| {
        let family: Family<[(&str, usize); 1], Gauge> = add(&mut registry, name, help);
        for (number, log) in status.logs.iter().enumerate() {
            family.get_or_create(&[("log", number)]).set(read(log));
        }
    };
    for (name, help, read) in FOR_EACH_LOG {
        for_each_log(name, help, &read);
    }
    for budget in Budget::ALL {
        let granted = |log: &LogStatus| log.granted[budget as usize] as i64;
        let spent = |log: &LogStatus| log.spent[budget as usize] as i64;
        for_each_log(
            &format!("log_{budget}_granted"),
            "This log's part",
            &granted,
        );
        for_each_log(&format!("log_{budget}_spent"), "Spent by this log", &spent);
    }
    registry
}

fn add<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    keep(registry, name, help, M::default())
}

fn keep<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_alerts_on_disk_and_memory_have_their_series() {
        let text = Metrics::new(".".as_ref()).render(None, &[]);
        let alerts = include_str!("../../../deploy/monitoring/alerts.yml");
        let of_room =
            |it: &&str| it.starts_with("hushvault_disk_") || it.starts_with("hushvault_memory_");
        let names = Vec::from_iter(alerts.split_whitespace().filter(of_room));
        assert_eq!(names.len(), 6);
        for name in names {
            assert!(text.contains(&format!("\n{name} ")), "{name}");
        }
    }

    #[test]
    fn the_refusals_of_every_rank_start_at_zero() {
        let text = Metrics::new(".".as_ref()).render(None, &[]);
        for rank in Rank::VARIANTS.iter().map(<&str>::from) {
            let line = format!("hushvault_shed_total{{rank=\"{rank}\"}} 0\n");
            assert!(text.contains(&line), "{rank}");
        }
    }
}
