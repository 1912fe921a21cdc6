//! Turns a backup on, loses the phone, mistypes, and restores. Take a new name for each run.
//!
//! ```sh
//! hushvault up --dir fleet --boxes-per-site 1 &     # wait for "ready"
//! export HUSHVAULT_TOKEN=$(hushvault token --dir fleet ana)
//! cargo run -p hushvault-client --example backup -- fleet/fleet.json ana
//! ```

use std::collections::HashMap;
use std::sync::Mutex;
use std::{env, fs, io};

use anyhow::{Result, bail, ensure};
use hushvault_client::backup::SecureStore;
use hushvault_client::{Client, Credentials, FleetFile, Password};

/// A real app uses the phone's keychain, which outlives the process.
#[derive(Default)]
struct Keychain(Mutex<HashMap<String, String>>);

impl SecureStore for Keychain {
    fn get(&self, item: &str) -> io::Result<Option<String>> {
        Ok(self.0.lock().unwrap().get(item).cloned())
    }

    fn set(&self, item: &str, text: &str) -> io::Result<()> {
        self.0.lock().unwrap().insert(item.into(), text.into());
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, fleet, name] = &env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: backup FLEET.json ACCOUNT");
    };
    let client = Client::new(FleetFile::from_json(fs::read(fleet)?)?)?;
    // A real app asks its account service.
    let credentials = async |_| Ok(env::var("HUSHVAULT_TOKEN")?.parse::<Credentials>()?.into());
    let phone = || client.backup(name, Keychain::default(), credentials);

    let on = phone().turn_on(Password::new("plum-tree-41")).await?;

    let mut new_phone = phone();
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
