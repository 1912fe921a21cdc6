//! Carries a reader's question to the vault, and the page back. Both are sealed.

use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep};

use crate::handle::VaultHandle;
use crate::kernel::events::Unanswered;
use crate::tuning::{ADMIN_REST, LONGEST_ADMIN_REST};

/// Held by the one reader whose page is being made. A question can be replayed, so each page is followed by a rest.
#[derive(Default)]
pub struct Desk(Mutex<()>);

impl Desk {
    pub async fn answer(&self, vault: &VaultHandle, sealed: &[u8]) -> Result<Vec<u8>, Unanswered> {
        let (inquiry, barriers) = vault.member.unseal_inquiry(sealed)?;
        let mut awaited = Vec::new();
        for barrier in barriers {
            let (reply, outcome) = mpsc::unbounded_channel();
            vault.request(vec![(0, barrier)], reply).await;
            awaited.push(outcome);
        }
        let mut outcomes = Vec::new();
        for mut outcome in awaited {
            outcomes.extend(outcome.recv().await.map(|(_, it)| it));
        }
        let _turn = self.0.lock().await;
        let excerpt = vault.with(|_, vault| vault.events(inquiry, outcomes)).await;
        let (excerpt, began) = (excerpt.ok_or(Unanswered::NoMajority)??, Instant::now());
        let page = excerpt.seal();
        sleep(LONGEST_ADMIN_REST.min(ADMIN_REST * began.elapsed())).await;
        Ok(page)
    }
}
