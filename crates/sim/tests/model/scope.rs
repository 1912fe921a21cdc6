//! What one run explores: how much may happen, and which rule, if any, is broken on purpose.

/// Bounds on a whole history. Every interleaving within them is visited.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// Wrong guesses that lock the one account.
    pub limit: usize,
    pub tries: u8,
    /// Whether a try may also be right, or a retry. Otherwise each is a new wrong password.
    pub every_kind_of_try: bool,
    /// Besides the first leader's.
    pub elections: usize,
    /// The highest term within each era.
    pub rounds: u8,
    pub restarts: u8,
    pub swaps: u8,
    /// Ballots choose their eras freely, so two may name the same one. No box waits for a majority to be willing, or
    /// to have promised: those rules save eras, and nothing checked here may depend on them.
    pub ballots: u8,
    /// Whether all ballots are for era 1. Otherwise there are as many eras as ballots.
    pub one_era: bool,
    pub warrant: Warrant,
    pub flaw: Option<Flaw>,
}

/// What entitles boxes to a ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Warrant {
    /// Custodians sign as often as they are asked, or have given a standing permit.
    Always,
    OneOrder,
    /// Nobody signs. Only boxes that have served accept, and these scopes seat no newcomer.
    Served,
}

/// A broken rule. Each must give a counterexample, or the model could not tell that the rule matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoMarks,
    AckBeforeMark,
    NoEraPromise,
    NoCampaignRule,
    SameIdAfterRestart,
    AcceptingAlwaysResetsRaft,
    FreshestCopyOverwritten,
    RetryCharged,
    AcceptsTwice,
    PromiseOutlivesRestart,
    OrderNeverSpent,
    RestartedBoxRenews,
}

impl Scope {
    /// One leader that stays, and no faults but those of the network.
    pub const CALM: Scope = Scope {
        limit: 1,
        tries: 2,
        every_kind_of_try: false,
        elections: 0,
        rounds: 1,
        restarts: 0,
        swaps: 0,
        ballots: 0,
        one_era: false,
        warrant: Warrant::Always,
        flaw: None,
    };

    pub fn with(self, flaw: Flaw) -> Scope {
        Scope {
            flaw: Some(flaw),
            ..self
        }
    }

    pub fn eras(&self) -> u8 {
        if self.one_era { 1 } else { self.ballots }
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}
