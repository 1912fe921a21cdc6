//! Encrypts a chat backup, enrolls its key, changes its password, and restores it on a new phone that knows only the password.
//! It may be killed at any moment and run again, but each run's typo costs a guess. The phones' storage is in `out/`.
//!
//! ```sh
//! hushvault up --dir fleet --boxes-per-site 1 &     # wait for "ready"
//! export HUSHVAULT_TOKEN=$(hushvault token --dir fleet ana)
//! cargo run -p hushvault-client --example account -- fleet/fleet.json ana
//! ```

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use hushvault_client::{Account, BackupKey, Client, FleetFile, Options, Outcome, Password};

const CHATS: &str = "Ben: Lunch at one?\nAna: Under the plum tree.";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, fleet, name] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: account FLEET.json ACCOUNT");
    };
    let credentials = std::env::var("HUSHVAULT_TOKEN").context("set HUSHVAULT_TOKEN")?;
    let fleet = fs::read(fleet).context("cannot read the fleet file")?;
    let client = Client::new(FleetFile::from_json(fleet)?)?;
    let storage = Path::new("out").join(hex::encode(name));
    let (old, new) = (storage.join("old-phone"), storage.join("new-phone"));
    let phone = |storage: &Path| {
        let mut account = client.account(name, credentials.parse()?, Options::default())?;
        account.keep_receipts_in(storage)?;
        anyhow::Ok(account)
    };

    let upload = back_up(phone(&old)?, &old, "pear-bush-52", CHATS.as_bytes()).await?;
    change_password(phone(&old)?, "pear-bush-52", "plum-tree-41").await?;
    println!(
        "The old phone uploads {} encrypted bytes, and is lost.",
        upload.len()
    );
    let chats = restore(phone(&new)?, ["plum-tree-14", "plum-tree-41"], &upload).await?;
    println!(
        "The new phone has the chats back:\n{}",
        String::from_utf8(chats)?
    );
    Ok(())
}

/// The key is saved before it is sent, since an enrollment may arrive after the app has ended. A real app has it in the
/// phone's key store.
fn saved_key(storage: &Path) -> Result<BackupKey> {
    let (file, draft) = (storage.join("key"), storage.join("key.new"));
    if !fs::exists(&file)? {
        fs::create_dir_all(storage)?;
        fs::write(&draft, rand::random::<[u8; 32]>())?;
        fs::rename(draft, &file)?;
    }
    Ok(BackupKey::new(fs::read(file)?[..].try_into()?))
}

/// Returns what to upload. The vault keeps only the key, and any storage may keep the rest.
pub async fn back_up(
    mut account: Account,
    storage: &Path,
    password: &str,
    chats: &[u8],
) -> Result<Vec<u8>> {
    // There is a receipt if the app ended in the middle of a change. Asking what became of it costs no guess.
    if let Some(receipt) = account.receipt() {
        println!("The last run's change: {}", account.resume(&receipt).await);
        account.acknowledge();
    }
    let key = saved_key(storage)?;
    let outcome = match account.enroll(Password::new(password), &key).await {
        // An earlier run has enrolled this key. Whichever password it left, a reset ends all doubt.
        Outcome::Exists => account.reset_password(&key, Password::new(password)).await,
        other => other,
    };
    match outcome {
        Outcome::Enrolled { guesses_left: 10 } | Outcome::Changed => {}
        Outcome::Enrolled { guesses_left } => println!(
            "Warning: wrong passwords were tried on this account before. Tries left: {guesses_left}."
        ),
        other => bail!("{other}"),
    }
    account.acknowledge();
    let mut sealed = chats.to_vec();
    let nonce = cipher(&key)?.seal_in_place_append_tag(Aad::empty(), &mut sealed)?;
    Ok([nonce.as_ref(), &sealed[..]].concat())
}

pub async fn change_password(mut account: Account, current: &str, new: &str) -> Result<()> {
    let outcome = (account.change_password(Password::new(current), Password::new(new))).await;
    println!("{outcome}");
    account.acknowledge();
    ensure!(
        matches!(outcome, Outcome::Changed),
        "the change is not confirmed"
    );
    Ok(())
}

/// `typed` stands for what the person types, one password after another. Never retry a password for them.
pub async fn restore(
    mut account: Account,
    typed: impl IntoIterator<Item = &str>,
    download: &[u8],
) -> Result<Vec<u8>> {
    let (nonce, sealed) = download
        .split_first_chunk::<NONCE_LEN>()
        .context("the backup is cut short")?;
    account.on_obstacle(|obstacle| println!("Still trying, though {obstacle}."));
    // A real app does this while the person types, and drops it if they are done first.
    account.prepare().await;
    for password in typed {
        match account.recover(Password::new(password)).await {
            Outcome::Key { key, .. } => {
                let mut sealed = sealed.to_vec();
                let chats =
                    cipher(&key)?.open_in_place(Nonce::from(nonce), Aad::empty(), &mut sealed);
                return Ok(chats
                    .map_err(|_| anyhow!("the backup is damaged, or has another key"))?
                    .to_vec());
            }
            wrong @ Outcome::Wrong {
                guesses_left: 1.., ..
            } => println!("{wrong}"),
            other => {
                println!("{other}");
                account.acknowledge();
                bail!("the backup is not restored");
            }
        }
    }
    bail!("the person gave up")
}

fn cipher(key: &BackupKey) -> Result<RandomizedNonceKey> {
    Ok(RandomizedNonceKey::new(&AES_256_GCM, key.expose())?)
}
