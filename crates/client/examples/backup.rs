//! Turns a backup on, loses the phone, mistypes, and restores. Take a new name for each run.
//!
//! ```sh
//! hushvault up --dir fleet --boxes-per-site 1 &     # wait for "ready"
//! export HUSHVAULT_TOKEN=$(hushvault token --dir fleet ana)
//! cargo run -p hushvault-client --example backup -- fleet/fleet.json ana
//! ```

use std::{env, fs};

use anyhow::{Result, bail, ensure};
use hushvault_client::backup::FolderStore;
use hushvault_client::{Client, Credentials, FleetFile, Password};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, fleet, name] = &env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: backup FLEET.json ACCOUNT");
    };
    let client = Client::new(FleetFile::from_json(fs::read(fleet)?)?)?;
    // A real app asks its account service.
    let credentials = async |_| Ok(env::var("HUSHVAULT_TOKEN")?.parse::<Credentials>()?.into());
    // And keeps its keys in one private folder, or in the phone's keychain.
    let scratch = tempfile::tempdir()?;
    let phone = |it| client.backup(name, FolderStore::new(scratch.path().join(it)), credentials);

    let on = phone("old").turn_on(Password::new("plum-tree-41")).await?;

    let mut new_phone = phone("new");
    new_phone.prepare().await; // When the password screen appears.
    for typed in ["plum-tree-14", "plum-tree-41"] {
        match new_phone.restore(Password::new(typed)).await {
            Ok(back) => {
                ensure!(back.key.expose() == on.key.expose(), "it is another key");
                println!("The key is back.");
            }
            Err(setback) => match setback.guesses_left {
                Some(left) => println!("Wrong password. {left} tries left."),
                None => bail!(setback),
            },
        }
    }
    Ok(())
}
