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
}

/// What has happened since a cursor.
#[derive(Debug)]
pub struct News {
    /// Some events may be missing here, and no box that answered has them.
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
        })
    }

    /// One for each name, enrolled or not. An alias never changes, so keep it with the account.
    pub async fn aliases(&mut self, names: &[AccountId]) -> Result<Vec<Alias>> {
        let mut aliases = Vec::new();
        for names in names.chunks(NAMES_IN_A_QUESTION) {
            let question = question([Position::UNKNOWN; LOGS], false, names);
            aliases.extend(self.ask(question).await?.aliases);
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
        let Page { logs, .. } = self.ask(question(after, is_current, &[])).await?;
        if is_current {
            ensure!(
                (0..LOGS).all(|log| after[log] <= logs[log].through),
                "the cursor is ahead of the fleet; leave it out to read all that the boxes keep"
            );
            self.confirmed = Some(Instant::now());
        }
        Ok(News {
            gap: logs.iter().any(|it| it.gap.is_some()),
            cursor: Cursor(std::array::from_fn(|log| logs[log].through.max(after[log]))),
            has_more: logs.iter().any(|it| it.has_more),
            events: logs.into_iter().flat_map(|it| it.events).collect(),
        })
    }

    async fn ask(&mut self, question: Question) -> Result<Page> {
        if let Ok(page) = self.ask_box(self.favourite, &question).await
            && is_whole(&page)
        {
            return Ok(page);
        }
        let (favourite, page) = self.ask_all(&question).await?;
        self.favourite = favourite;
        Ok(page)
    }

    /// Takes each log from the box that has most of it, and waits for the rest only while there is a gap.
    async fn ask_all(&self, question: &Question) -> Result<(usize, Page)> {
        let ask = async |number| (number, self.ask_box(number, question).await);
        let mut answers = FuturesUnordered::from_iter((0..self.boxes.len()).map(ask));
        let (mut best, mut failures) = (None::<(usize, Page)>, Vec::new());
        while !best.iter().any(|(_, page)| is_whole(page))
            && let Some((number, answer)) = answers.next().await
        {
            match answer {
                Ok(mut page) => {
                    let earlier = best.into_iter().flat_map(|(_, it)| it.logs);
                    for (part, earlier) in page.logs.iter_mut().zip(earlier) {
                        if earlier.gap < part.gap {
                            *part = earlier;
                        }
                    }
                    best = Some((number, page));
                }
                Err(failure) => failures.push(Err(failure)),
            }
        }
        match best {
            Some(best) => Ok(best),
            None => bail!("no box serves the events: {}", commonest_refusal(&failures)),
        }
    }

    async fn ask_box(&self, number: usize, question: &Question) -> Result<Page, AdminError> {
        let sealed = self.key.seal(question, self.fleet, &self.recipient);
        let answer = self.boxes[number].send("POST /events", &sealed).await?;
        open_page(question, &answer).ok_or(AdminError::Forged)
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
