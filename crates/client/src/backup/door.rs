//! A `Backup`'s way to the vault: credentials, the generation, the fleet's file, and a first look at the account.

use std::error::Error;
use std::fs::File;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::setback::{Cause, Setback};
use super::state::{Anchor, GONE, Item, Seen, State, Write};
use crate::driver::Present;
use crate::generation::unchecked_name;
use crate::{Account, AccountId, Client, Credentials, Obstacle, Options, Outcome};

const REFRESH_AFTER: Duration = Duration::from_secs(24 * 3600);

/// What the app must ask its account service for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// A [`Grant`] for the person who is signed in.
    SignIn,
    /// The person gives up their backup. If this is still their generation, the service deletes its name and raises
    /// it. Then it answers as for a sign-in.
    StartOver { generation: u32 },
}

/// The account service's answer.
pub struct Grant {
    pub credentials: Credentials,
    pub generation: u32,
    /// For each earlier generation, with the scope `status`.
    pub earlier: Vec<Credentials>,
}

/// For someone who has never started over.
impl From<Credentials> for Grant {
    fn from(credentials: Credentials) -> Self {
        Self {
            credentials,
            generation: 0,
            earlier: Vec::new(),
        }
    }
}

pub type AppError = Box<dyn Error + Send + Sync>;
pub(super) type Granting = Pin<Box<dyn Future<Output = Result<Grant, AppError>> + Send>>;

pub(super) struct Door {
    pub client: Client,
    pub name: String,
    pub options: Options,
    pub item: Item,
    pub credentials: Box<dyn FnMut(Need) -> Granting + Send + Sync>,
    pub tell: Arc<dyn Fn(Obstacle) + Send + Sync>,
    pub refreshed_at: Option<Instant>,
    /// At the latest look.
    pub seen: Option<Seen>,
}

/// One call's name and credentials, and what was stored when it began.
pub(super) struct Visit {
    pub name: AccountId,
    pub credentials: Credentials,
    pub state: State,
}

/// The account, at a moment after the call began.
#[derive(Clone, Copy)]
pub(super) struct Sight {
    /// `None` if it has no record.
    pub guesses_left: Option<u8>,
    pub present: Present,
}

impl Door {
    /// No other `Backup` makes a call on this item until the result is dropped.
    pub async fn turn(&self) -> Result<Option<File>, Setback> {
        self.item.lock(self.options.deadline).await
    }

    pub async fn visit(&mut self, need: Need) -> Result<Visit, Setback> {
        let mut state = self.item.load()?;
        if state.anchor.is_none() {
            let anchor = Some(Anchor(rand::random()));
            state = self.item.update(|it| it.anchor = it.anchor.or(anchor))?;
        }
        self.keep_the_file_current();
        let grant = (self.credentials)(need).await;
        let Grant {
            credentials,
            generation,
            earlier,
        } = grant.map_err(|it| Cause::NoCredentials.because(it))?;
        if generation < state.generation {
            return Err(Cause::BadGeneration.into());
        }
        if generation > state.generation {
            let (name, options) = (&self.name, self.options.clone());
            (self
                .client
                .name_in_generation(name, generation, earlier, options))
            .await?;
            state = self.item.update(|it| {
                it.lose_the_record();
                (it.generation, it.unfinished) = (generation, None);
            })?;
        }
        let name = unchecked_name(&self.name, generation).map_err(|it| Outcome::Invalid {
            reason: it.to_string(),
        })?;
        Ok(Visit {
            name,
            credentials,
            state,
        })
    }

    /// It saves no receipt, since [`State::unfinished`] doubts all that one would.
    pub fn account(&self, visit: &Visit) -> Result<Account, Setback> {
        let (credentials, options) = (visit.credentials.clone(), self.options.clone());
        let account = (self.client).account(visit.name.as_str(), credentials, options);
        let mut account = account.map_err(Outcome::from)?;
        account.on_receipt(|_| {});
        (visit.state.anchor.iter()).for_each(|it| account.anchor_at(it.0));
        let tell = self.tell.clone();
        account.on_obstacle(move |it| tell(it));
        Ok(account)
    }

    pub async fn look(
        &mut self,
        account: &mut Account,
        visit: &mut Visit,
    ) -> Result<Sight, Setback> {
        let status = account.status().await;
        let is_erasing = visit.state.unfinished == Some(Write::Erasure);
        let is_gone = matches!(status, Outcome::NoAccount | Outcome::Locked);
        if is_gone && (is_erasing || (visit.state.confirmed.iter()).any(|it| it.version != GONE)) {
            visit.state = self.item.update(State::lose_the_record)?;
        }
        let generation = visit.state.generation;
        let seen = |version, record| {
            Some(Seen {
                generation,
                version: Some(version),
                record,
            })
        };
        if is_gone {
            self.seen = seen(GONE, None);
        }
        let guesses_left = match status {
            Outcome::Active { guesses_left } => Some(guesses_left),
            Outcome::NoAccount => None,
            other => return Err(other.into()),
        };
        let present = account.present().await?;
        self.seen = seen(present.version, present.marks.map(|it| it.record));
        Ok(Sight {
            guesses_left,
            present,
        })
    }

    /// No call waits for this or fails by it: a client that finds no later file goes on with the one that it has.
    fn keep_the_file_current(&mut self) {
        if (self.refreshed_at).is_some_and(|it| it.elapsed() < REFRESH_AFTER) {
            return;
        }
        self.refreshed_at = Some(Instant::now());
        let (client, store) = (self.client.clone(), self.item.store.clone());
        let item = format!("hushvault.fleet.{}", hex::encode(client.fleet().fleet.0));
        if let Ok(Some(kept)) = store.get(&item) {
            client.adopt(kept.as_bytes()).ok();
        }
        tokio::spawn(async move {
            if let Some(Ok(signed)) = client.refresh().await.map(String::from_utf8) {
                store.set(&item, &signed).ok();
            }
        });
    }
}
