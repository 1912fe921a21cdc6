//! How much of the world one check visits, and which rule it breaks on purpose.

#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// Logs. Each is a lane, and the first is also the account's home.
    pub lanes: u8,
    pub limit: u8,
    /// Right tries and status calls under way at once. With none, answers and horizons are left out too.
    pub readers: u8,
    /// Whether any lane may get a copy of any try. Otherwise only a named lane does, of the try that names it.
    pub stray_copies: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    IdsNotBoundToPasswords,
    OnePardonTooMany,
    PardonBeforeTheLaneIsShut,
    AnyHoldShuts,
    EarlierTryShuts,
    LaneNamedTwice,
    CopyOverAnUntalliedTry,
    CopyOverALaterTry,
    NoCopies,
    NoAfterCheck,
    RetryTallied,
    IdsErasedWithTheRecord,
    NoWaitBeforeReading,
    NoWaitBeforeAnswering,
    HoldsNotRead,
}

impl Scope {
    pub const fn new(lanes: u8, limit: u8, readers: u8) -> Self {
        Self {
            lanes,
            limit,
            readers,
            stray_copies: true,
            flaw: None,
        }
    }

    pub const fn with(self, flaw: Flaw) -> Self {
        Self {
            flaw: Some(flaw),
            ..self
        }
    }

    pub const fn without_stray_copies(self) -> Self {
        Self {
            stray_copies: false,
            ..self
        }
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}
