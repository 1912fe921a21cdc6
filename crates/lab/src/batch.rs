//! `batch` on a folder's fleet, with credentials of its own making.

use anyhow::Result;
use hushvault_ops::batch::Batch;

use crate::folder::Folder;

pub fn on(folder: &Folder) -> Result<Batch> {
    let boxes = folder.layout()?.boxes.len();
    let (client, accounts) = (folder.client()?, folder.careless_account_service()?);
    // With another secret than the founders', whatever needs a pepper is denied, and nothing is sent.
    let refusal = folder.pepper_secret().err().map(|error| error.to_string());
    Ok(Batch {
        boxes,
        sign_in: Some(Box::new(move |account, needs_pepper| match &refusal {
            Some(reason) if needs_pepper => Err(reason.clone()),
            _ => Ok(accounts.credentials(account)),
        })),
        ..Batch::new(client)
    })
}
