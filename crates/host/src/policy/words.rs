//! What a box tells its operator, in words. Each notice doubles as a metric, and none names an account.

use std::fmt;

use crate::kernel::{Notice as Vault, Seat};

#[derive(Clone, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Notice {
    Vault(Vault),
    HandingOver {
        log: usize,
        to: Seat,
    },
    SteppingDown(usize),
    Bypassing {
        site: u8,
        via: Seat,
    },
    DamagedRecords {
        log: usize,
        count: usize,
    },
    RecordsUnavailable {
        log: usize,
        /// Of the partition.
        number: usize,
    },
    LedgersDiffer {
        log: usize,
        peer: Seat,
        index: u64,
    },
    Rebuilding {
        log: usize,
        megabytes: u64,
        seconds: u64,
    },
}

impl From<Vault> for Notice {
    fn from(notice: Vault) -> Self {
        Self::Vault(notice)
    }
}

impl Notice {
    /// A short name, for metrics and for the simulator's count of rare paths.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Vault(notice) => notice.into(),
            _ => self.into(),
        }
    }

    /// Whether an operator should look.
    pub fn is_trouble(&self) -> bool {
        let Self::Vault(notice) = self else {
            return !matches!(
                self,
                Self::HandingOver { .. } | Self::Bypassing { .. } | Self::Rebuilding { .. }
            );
        };
        matches!(
            notice,
            Vault::Halted(_)
                | Vault::LaterFormat(_)
                | Vault::StaleDisk
                | Vault::DamagedLedger(_)
                | Vault::Disputed { .. }
                | Vault::BadFrame(_)
                | Vault::BadEntry(_)
                | Vault::Removed(_)
                | Vault::RefusedOrder(_)
                | Vault::CopyGone(_)
        )
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&match self {
            Self::Vault(notice) => words(notice),
            Self::HandingOver { log, to } => format!("handing log {log} over to box {to}"),
            Self::SteppingDown(log) => format!(
                "giving up log {log}, since this box's disk or its links to a majority are slow, or they are cut; check both"
            ),
            Self::Bypassing { site, via } => {
                format!("frames for site {site} are overdue; sending copies through box {via}")
            }
            Self::DamagedRecords { log, count } => format!(
                "{count} segments of log {log} are damaged; mending them from peers"
            ),
            Self::RecordsUnavailable { log, number } => format!(
                "no box has supplied all of partition {number} of log {log}, so some records have too few copies or none; empty no disk, and bring back every box that is away"
            ),
            Self::LedgersDiffer { log, peer, index } => format!(
                "this box and box {peer} have different ledgers of log {log} at entry {index}; keep both disks, and run `hushvault fleet status`"
            ),
            Self::Rebuilding { log, megabytes, seconds } => format!(
                "log {log} lacks {megabytes} MB of blocks and segments, and needs about {seconds} s more"
            ),
        })
    }
}

fn words(notice: &Vault) -> String {
    match notice {
        Vault::LaterFormat(why) => format!("this box has halted: {why}"),
        Vault::Halted(why) => format!(
            "the disk or chip failed ({why}); this box acknowledges nothing more: mend it and restart the box"
        ),
        Vault::RegainedMarks => "the chip has its marks again".into(),
        Vault::StaleDisk => {
            "the disk holds less than the chip has acknowledged, so it is old, empty or damaged"
                .into()
        }
        Vault::DamagedLedger(log) => {
            format!("a block of log {log} is damaged; memory or peers will supply what it held")
        }
        Vault::Reloaded(log) => format!(
            "log {log} is loaded anew, from a peer's blocks or with a key that had been lost; it fetches any missing segments next"
        ),
        Vault::Disputed { log, count } => format!(
            "{count} accounts of log {log} have rows that contradict each other, and are refused; keep the disks, and report this bug"
        ),
        Vault::BadFrame(seat) => format!(
            "box {seat} sent a frame that this version cannot read; check that both run compatible versions"
        ),
        Vault::BadEntry(log) => {
            format!("log {log} has an entry that this version cannot read; upgrade this box")
        }
        Vault::Leading { log, term } => format!("this box now leads log {log}, in term {term}"),
        Vault::Seating {
            log,
            learners,
            seats,
        } => {
            format!("log {log} is adding {learners} learners and swapping {seats} seats")
        }
        Vault::Seats { seats, coming } => {
            format!("the fleet has {seats} seats, and {coming} are yet to be added")
        }
        Vault::Seated(log) => format!("this box is seated in log {log}"),
        Vault::Removed(log) => format!("this incarnation has lost its place in log {log}"),
        Vault::Snapshot { log, index } => {
            format!("log {log} caught up from a snapshot at index {index}")
        }
        Vault::Truncated(log) => format!("a new leader replaced the uncommitted tail of log {log}"),
        Vault::EpochKeys(epochs) => format!("this chip has the keys of epochs {epochs:?}"),
        Vault::KeyKeptFor(file) => format!(
            "this chip erases no key while its disk has {file}; if this box did not write that file, remove it"
        ),
        Vault::Rotated => "the journal began a new segment".into(),
        Vault::Accepted(era) => format!("this chip accepted the ballot for era {era}"),
        Vault::RefusedOrder(why) => format!("this chip refused an order: {why}"),
        Vault::Entered(era) => format!("this box is now in era {era}"),
        Vault::Opened(log) => format!("log {log} opens from this box's copy"),
        Vault::CopyGone(log) => format!(
            "this disk no longer holds the copy of log {log} that the ballot names; the boxes will try another"
        ),
    }
}
