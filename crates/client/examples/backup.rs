//! Encrypts a chat backup, enrolls its key, changes its password, and restores it on a new phone that knows only the password.
//!
//! ```sh
//! hushvault up --dir fleet --boxes-per-site 1 &     # wait for "ready"
//! export HUSHVAULT_TOKEN=$(hushvault token --dir fleet ana)
//! cargo run -p hushvault-client --example backup -- fleet/fleet.json ana
//! ```

use anyhow::{Context, Result, anyhow, bail, ensure};
use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use hushvault_client::{
    Account, BackupKey, Client, FleetFile, Obstacle, Options, Outcome, Password,
};

const CHATS: &str = "Ben: Lunch at one?\nAna: Under the plum tree.";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, fleet, name] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: backup FLEET.json ACCOUNT");
    };
    let credentials = std::env::var("HUSHVAULT_TOKEN").context("set HUSHVAULT_TOKEN")?;
    let fleet = std::fs::read(fleet).context("cannot read the fleet file")?;
    let client = Client::new(FleetFile::from_json(fleet)?)?;
    let phone = |receipts: &str| {
        let mut account = client.account(name, credentials.parse()?, Options::default())?;
        account.keep_receipts_in(receipts)?;
        anyhow::Ok(account)
    };
    let (old_phone, new_phone) = (|| phone("out/old-phone"), || phone("out/new-phone"));

    let upload = back_up(old_phone()?, "pear-bush-52", CHATS.as_bytes()).await?;
    change_password(old_phone()?, "pear-bush-52", "plum-tree-41").await?;
    println!(
        "The old phone uploads {} encrypted bytes, and is lost.",
        upload.len()
    );
    let chats = restore(new_phone()?, ["plum-tree-14", "plum-tree-41"], &upload).await?;
    println!(
        "The new phone has the chats back:\n{}",
        String::from_utf8(chats)?
    );
    Ok(())
}

/// Returns what to upload. The vault keeps only the key, and any storage may keep the rest.
pub async fn back_up(mut account: Account, password: &str, chats: &[u8]) -> Result<Vec<u8>> {
    // A real app saves this in the phone's key store first, since `Unknown` may have enrolled it.
    let key = BackupKey::new(rand::random());
    match account.enroll(Password::new(password), &key).await {
        Outcome::Enrolled { guesses_left: 10 } => {}
        Outcome::Enrolled { guesses_left } => println!(
            "Warning: wrong passwords were tried on this account before. Tries left: {guesses_left}."
        ),
        other => bail!("{other}"),
    }
    let mut sealed = chats.to_vec();
    let nonce = cipher(&key)?.seal_in_place_append_tag(Aad::empty(), &mut sealed)?;
    Ok([nonce.as_ref(), &sealed[..]].concat())
}

/// The app may be killed anywhere in this. Its next run then says what became of the change, at no cost.
async fn change_password(mut account: Account, current: &str, new: &str) -> Result<()> {
    let earlier = match account.receipt() {
        Some(receipt) => Some(account.resume(&receipt).await),
        None => None,
    };
    let outcome = match earlier {
        None
        | Some(Outcome::Unknown {
            reason: Obstacle::NotYet,
        }) => (account.change_password(Password::new(current), Password::new(new))).await,
        Some(outcome) => outcome,
    };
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
