//! Encrypts a chat backup, enrolls its key, and restores it on a new phone that knows only the password.
//!
//! ```sh
//! hushvault up --dir fleet --boxes-per-site 1 &     # wait for "ready"
//! cargo run -p hushvault-client --example backup -- fleet/fleet.json ana "$(hushvault token --dir fleet ana)"
//! ```

use anyhow::{Context, Result, anyhow, bail};
use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use hushvault_client::{AccountId, BackupKey, Client, Options, Outcome, Password, SignIn};

const CHATS: &str = "Ben: Lunch at one?\nAna: Under the plum tree.";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, fleet, account, token] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: backup FLEET.json ACCOUNT TOKEN");
    };
    let fleet = std::fs::read(fleet).context("cannot read the fleet file")?;
    let phone = || anyhow::Ok(Client::new(serde_json::from_slice(&fleet)?)?);
    let who = &SignIn::new(AccountId::new(account)?, token);

    let upload = back_up(&phone()?, who, "plum-tree-41", CHATS.as_bytes()).await?;
    println!("The old phone uploads {} encrypted bytes, and is lost.", upload.len());
    let chats = restore(&phone()?, who, ["plum-tree-14", "plum-tree-41"], &upload).await?;
    println!("The new phone has the chats back:\n{}", String::from_utf8(chats)?);
    Ok(())
}

/// Returns what to upload. The vault keeps only the key, and any storage may keep the rest.
pub async fn back_up(phone: &Client, who: &SignIn, password: &str, chats: &[u8]) -> Result<Vec<u8>> {
    // A real app saves this in the phone's key store first, since `Unknown` may have enrolled it.
    let key = BackupKey::new(rand::random());
    match phone.enroll(who, Password::new(password), &key, &Options::default()).await {
        Outcome::Enrolled => {}
        other => bail!("{other}"),
    }
    let mut sealed = chats.to_vec();
    let nonce = cipher(&key)?.seal_in_place_append_tag(Aad::empty(), &mut sealed)?;
    Ok([nonce.as_ref(), &sealed[..]].concat())
}

/// `typed` stands for what the person types, one password after another. Never retry a password for them.
pub async fn restore(
    phone: &Client,
    who: &SignIn,
    typed: impl IntoIterator<Item = &str>,
    download: &[u8],
) -> Result<Vec<u8>> {
    let (nonce, sealed) = download.split_first_chunk::<NONCE_LEN>().context("the backup is cut short")?;
    for password in typed {
        match phone.recover(who, Password::new(password), &Options::default()).await {
            Outcome::Key { key, .. } => {
                let mut sealed = sealed.to_vec();
                let chats = cipher(&key)?.open_in_place(Nonce::from(nonce), Aad::empty(), &mut sealed);
                return Ok(chats.map_err(|_| anyhow!("the backup is damaged, or has another key"))?.to_vec());
            }
            wrong @ Outcome::Wrong { guesses_left: 1.. } => println!("{wrong}"),
            other => bail!("{other}"),
        }
    }
    bail!("the person gave up")
}

fn cipher(key: &BackupKey) -> Result<RandomizedNonceKey> {
    Ok(RandomizedNonceKey::new(&AES_256_GCM, key.expose())?)
}
