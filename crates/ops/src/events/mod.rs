//! Reads the feed of events, from whichever box will serve it. `docs/account-service.md` says what a reader may rely on.
//!
//! ```no_run
//! # use hushvault_ops::events::{Cursor, Reader};
//! # async fn follow(mut reader: Reader) -> anyhow::Result<()> {
//! let mut cursor = Cursor::FOUNDING;
//! loop {
//!     let news = reader.read(cursor).await?;
//!     // Act on `news.gap` and `news.events`, and only then store the cursor.
//!     cursor = news.cursor;
//!     if !news.has_more {
//!         tokio::time::sleep(Reader::PAUSE).await;
//!     }
//! }
//! # }
//! ```

mod cursor;
mod key;

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hushvault_edge::envelope::Recipient;
use hushvault_kernel::LOGS;
pub use hushvault_kernel::events::{Alias, Event, EventId, Kind};
use hushvault_kernel::events::{Page, PageKey, Question};
use hushvault_kernel::hardware::Position;
use hushvault_protocol::fleet::FleetFile;
use hushvault_protocol::{AccountId, FleetId};

pub use self::cursor::Cursor;
pub use self::key::{ReaderKey, open_page};
use crate::admin::{Admin, AdminError, commonest_refusal};

/// A box must show this often that it is up to date, so a host that cuts it off delays no event for long.
const CONFIRM_EVERY: Duration = Duration::from_secs(2);
/// A gap skips events for good. So a box that may have them is waited for so long, which outlasts a pause or a short cut.
const GAP_PATIENCE: Duration = Duration::from_secs(20);
/// So many of the longest names fit in a request to the admin port.
const NAMES_IN_A_QUESTION: usize = 240;

pub struct Reader {
    fleet: FleetId,
    recipient: Recipient,
    key: ReaderKey,
    boxes: Vec<Admin>,
    /// The one that last served it in full.
    favourite: usize,
    confirmed: Option<Instant>,
    /// Since when every page has had a gap.
    gap_since: Option<Instant>,
}

/// What has happened since a cursor.
#[derive(Debug)]
pub struct News {
    /// Some events may be missing here. No box has them, or else none that has answered for 20 s.
    pub gap: bool,
    /// An account's are in order, but for its recoveries. One may come again, with the same id.
    pub events: Vec<Event>,
    /// Where to go on from.
    pub cursor: Cursor,
    /// More events are waiting already.
    pub has_more: bool,
}

impl Reader {
    /// A good wait between two reads, unless there is more.
    pub const PAUSE: Duration = Duration::from_millis(100);

    pub fn new(fleet: &FleetFile, boxes: Vec<Admin>, key: ReaderKey) -> Result<Self> {
        ensure!(
            !boxes.is_empty(),
            "name the admin address of at least one box"
        );
        Ok(Self {
            fleet: fleet.fleet,
            recipient: Recipient::new(fleet.fleet, &fleet.key)?,
            key,
            boxes,
            favourite: 0,
            confirmed: None,
            gap_since: None,
        })
    }

    /// One for each name, enrolled or not. An alias never changes, so keep it with the account.
    pub async fn aliases(&mut self, names: &[AccountId]) -> Result<Vec<Alias>> {
        let mut aliases = Vec::new();
        for names in names.chunks(NAMES_IN_A_QUESTION) {
            let question = question([Position::UNKNOWN; LOGS], false, names);
            aliases.extend(self.ask(question).await?.page.aliases);
        }
        Ok(aliases)
    }

    /// It returns at once, with or without events. After an error nothing is lost: try the same cursor again.
    pub async fn read(&mut self, cursor: Cursor) -> Result<News> {
        let is_due = self
            .confirmed
            .is_none_or(|at| at.elapsed() >= CONFIRM_EVERY);
        self.read_page(cursor, is_due).await
    }

    /// Likewise, but once it has no more, every event that was committed before the call has been read.
    pub async fn read_current(&mut self, cursor: Cursor) -> Result<News> {
        self.read_page(cursor, true).await
    }

    async fn read_page(&mut self, Cursor(after): Cursor, is_current: bool) -> Result<News> {
        let asked = Instant::now();
        let (Page { logs, .. }, is_current) = self.ask_for_every_event(after, is_current).await?;
        if is_current {
            self.confirmed = Some(asked);
        }
        // A box may lag behind the cursor. The fleet does so only if it has been rolled back.
        let cursor: [Position; LOGS] = std::array::from_fn(|log| match is_current {
            true => logs[log].through,
            false => logs[log].through.max(after[log]),
        });
        Ok(News {
            gap: (0..LOGS).any(|log| logs[log].gap.is_some() || cursor[log] < after[log]),
            cursor: Cursor(cursor),
            has_more: logs.iter().any(|it| it.has_more),
            events: logs.into_iter().flat_map(|it| it.events).collect(),
        })
    }

    /// Also says whether the page is current.
    async fn ask_for_every_event(
        &mut self,
        after: [Position; LOGS],
        is_current: bool,
    ) -> Result<(Page, bool)> {
        let mut best = self.ask(question(after, is_current, &[])).await?;
        let is_current = is_current && !best.is_in_doubt();
        if best.is_in_doubt() {
            // A box that is cut off from the others can confirm nothing, but still has its events.
            best = self
                .ask_all(&question(after, false, &[]), Some(best))
                .await?;
        }
        if is_whole(&best.page) {
            self.gap_since = None;
        }
        ensure!(
            !best.is_in_doubt()
                || self.gap_since.get_or_insert_with(Instant::now).elapsed() >= GAP_PATIENCE,
            "the boxes that answer lack some events, and one that does not answer may have them. Mend it, or leave it out of the list"
        );
        Ok((best.page, is_current))
    }

    async fn ask(&mut self, question: Question) -> Result<Best> {
        let best = self.ask_all(&question, None).await?;
        self.favourite = best.number;
        Ok(best)
    }

    /// Takes each log from the box that has most of it. The others are asked once the favourite has failed, has a gap
    /// or is slow, and are waited for only while there is a gap.
    async fn ask_all(&self, question: &Question, mut best: Option<Best>) -> Result<Best> {
        let ask = |number| async move { (number, self.ask_box(number, question).await) };
        let mut answers = FuturesUnordered::from_iter([ask(self.favourite)]);
        let first = tokio::time::timeout(CONFIRM_EVERY, answers.next()).await;
        answers.extend(
            (0..self.boxes.len())
                .filter(|it| *it != self.favourite)
                .map(ask),
        );
        let mut answers = futures_util::stream::iter(first.ok().flatten()).chain(answers);
        let (beyond, mut failures) = (best.is_some().then_some(question.after), Vec::new());
        while !best.iter().any(|it| is_whole(&it.page))
            && let Some((number, answer)) = answers.next().await
        {
            match (answer, &mut best) {
                (Ok(page), Some(best)) => best.improve(number, page, beyond),
                (Ok(page), None) => {
                    best = Some(Best {
                        number,
                        page,
                        has_heard_all: true,
                    })
                }
                (Err(failure), _) => failures.push(Err(failure)),
            }
        }
        let Some(mut best) = best else {
            bail!("no box serves the events: {}", commonest_refusal(&failures))
        };
        // Even a refused connection may be only a tunnel that is down.
        best.has_heard_all = failures.is_empty();
        Ok(best)
    }

    async fn ask_box(&self, number: usize, question: &Question) -> Result<Page, AdminError> {
        let sealed = self.key.seal(question, self.fleet, &self.recipient);
        let answer = self.boxes[number].download("POST /events", &sealed).await?;
        open_page(question, &answer).ok_or(AdminError::Forged)
    }
}

/// A page that is put together from the boxes' answers.
struct Best {
    /// Of the last box that added to it.
    number: usize,
    page: Page,
    has_heard_all: bool,
}

impl Best {
    /// A page that only fills a gap must reach `beyond` the cursor, and does not show that nothing follows.
    fn improve(&mut self, number: usize, page: Page, beyond: Option<[Position; LOGS]>) {
        for (log, mut part) in page.logs.into_iter().enumerate() {
            part.has_more |= beyond.is_some();
            if part.gap < self.page.logs[log].gap && beyond.is_none_or(|it| part.through > it[log])
            {
                (self.number, self.page.logs[log]) = (number, part);
            }
        }
    }

    fn is_in_doubt(&self) -> bool {
        !is_whole(&self.page) && !self.has_heard_all
    }
}

fn question(after: [Position; LOGS], is_current: bool, names: &[AccountId]) -> Question {
    Question {
        after,
        is_current,
        names: names.to_vec(),
        key: PageKey::new(rand::random()),
    }
}

fn is_whole(page: &Page) -> bool {
    page.logs.iter().all(|it| it.gap.is_none())
}
