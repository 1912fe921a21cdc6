//! What the core tells the operator. Each notice doubles as a metric, and none names an account.

use crate::base::Seat;
use crate::charter::order::OrderError;

#[derive(Clone, Debug, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Notice {
    #[error(
        "the disk or chip failed ({0}); this box acknowledges nothing more: mend it and restart the box"
    )]
    Halted(String),
    #[error("the disk holds less than the chip has acknowledged, so it is old, empty or damaged")]
    StaleDisk,
    #[error("the ledger file of log {0} is damaged; peers will supply what it lacks")]
    DamagedLedger(usize),
    #[error("{count} records of log {log} are damaged or missing; fetching them from peers")]
    DamagedRecords { log: usize, count: usize },
    #[error("no box could supply {count} records of log {log}; the scrub will ask again")]
    RecordsUnavailable { log: usize, count: usize },
    #[error(
        "log {log} lacks {megabytes} MB of ledger and records, and needs about {seconds} s more"
    )]
    Rebuilding {
        log: usize,
        megabytes: u64,
        seconds: u64,
    },
    #[error("this box takes no calls while it saves its tables")]
    SavingTables,
    #[error("this box has saved its tables")]
    SavedTables,
    #[error("the tables were not saved ({0}), so restarts will grow slow; check the disk's room")]
    TablesNotSaved(String),
    #[error(
        "box {0} sent a frame that this version cannot read; check that both run compatible versions"
    )]
    BadFrame(Seat),
    #[error("log {0} has an entry that this version cannot read; upgrade this box")]
    BadEntry(usize),
    #[error("this box now leads log {log}, in term {term}")]
    Leading { log: usize, term: u64 },
    #[error("handing log {log} over to box {to}")]
    HandingOver { log: usize, to: Seat },
    #[error("log {log} is adding {learners} learners and swapping {seats} seats")]
    Seating {
        log: usize,
        learners: usize,
        seats: usize,
    },
    #[error("this box is seated in log {0}")]
    Seated(usize),
    #[error("this incarnation has lost its place in log {0}")]
    Removed(usize),
    #[error("log {log} caught up from a snapshot at index {index}")]
    Snapshot { log: usize, index: u64 },
    #[error("a new leader replaced the uncommitted tail of log {0}")]
    Truncated(usize),
    #[error("the journal began a new segment")]
    Rotated,
    #[error("this chip accepted the order for era {0}")]
    Accepted(u32),
    #[error("this chip refused an order: {0}")]
    RefusedOrder(OrderError),
    #[error("this box is now in era {0}")]
    Entered(u32),
    #[error("log {0} opens from this box's copy")]
    Opened(usize),
    #[error(
        "this disk no longer holds the copy of log {0} that the order names; draft a new order"
    )]
    CopyGone(usize),
}

impl Notice {
    /// A short name, for metrics and for the simulator's count of rare paths.
    pub fn kind(&self) -> &'static str {
        self.into()
    }

    /// Whether an operator should look.
    pub fn is_trouble(&self) -> bool {
        matches!(
            self,
            Self::Halted(_)
                | Self::StaleDisk
                | Self::DamagedLedger(_)
                | Self::DamagedRecords { .. }
                | Self::RecordsUnavailable { .. }
                | Self::TablesNotSaved(_)
                | Self::BadFrame(_)
                | Self::BadEntry(_)
                | Self::Removed(_)
                | Self::RefusedOrder(_)
                | Self::CopyGone(_)
        )
    }
}
