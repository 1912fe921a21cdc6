//! The story of one account, on real boxes. Every line is checked: a wrong answer stops the demo.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hushvault_client::{Account, BackupKey, Client, Options, Outcome, Password};
use hushvault_protocol::{AccountId, GUESSES};

use crate::folder::AccountService;
use crate::local::{self, Image, LocalBox, LocalFleet, Server};
use crate::machine;

const SITES: usize = 5;
const RTT_MS: u64 = 80;
const PATIENCE: Duration = Duration::from_secs(30);
const PASSWORD: &str = "plum-tree-41";

/// `program` is the `hushvault` binary.
pub async fn run(program: &Path) -> Result<()> {
    let began = Instant::now();
    let dir = tempfile::TempDir::with_prefix("hushvault-demo-")?;
    let fleet = found(program, dir.path()).await?;
    let ana = Ana::new(&fleet)?;
    // Box 0 comes first.
    let home: Vec<&Server> = fleet.servers().filter(|one| one.site == 0).collect();

    let old_disk = enroll_and_recover(&ana, home[0]).await?;
    lose_a_site(&ana, &home).await?;
    return_from_an_old_disk(&ana, &fleet, &home, &old_disk).await?;
    guess_until_locked(&ana).await?;
    println!(
        "\nThat took {:.0} s. For a fleet of your own: hushvault up --dir fleet",
        began.elapsed().as_secs_f64()
    );
    Ok(())
}

async fn found(program: &Path, dir: &Path) -> Result<LocalFleet> {
    // An odd number. Even idle, 45 boxes keep more than a fast core busy.
    let boxes_per_site = (machine::cores() | 1).min(9);
    println!(
        "Hushvault keeps a backup key behind a short password, and allows {GUESSES} wrong guesses, ever."
    );
    chapter(&format!(
        "A fleet of {} boxes in {SITES} sites, {RTT_MS} ms apart",
        SITES * boxes_per_site
    ));
    let began = Instant::now();
    let options = local::Options {
        sites: SITES,
        boxes_per_site,
        rtt_ms: Some(RTT_MS),
        ..local::Options::new(program, dir)
    };
    let fleet = LocalFleet::start(&options).await?;
    tell(
        "Each box and gateway is a process. They start",
        "custodians sign, and it opens",
        began,
    );
    Ok(fleet)
}

async fn enroll_and_recover(ana: &Ana, copied: &LocalBox) -> Result<Image> {
    chapter("Ana, in site 0, loses her phone");
    ana.enrolls().await?;
    let old_disk = copied.image()?;
    println!(
        "  An operator quietly copies the disk of box {}.",
        copied.number
    );
    ana.types(
        "On a new phone she types",
        "plum-tree-14",
        Expect::Wrong(9),
        Options::default(),
    )
    .await?;
    ana.types(
        "She tries again with",
        PASSWORD,
        Expect::Key(9),
        Options::default(),
    )
    .await?;
    Ok(old_disk)
}

async fn lose_a_site(ana: &Ana, home: &[&Server]) -> Result<()> {
    chapter("Her whole site dies");
    home.iter().for_each(|one| one.kill());
    println!("  Site 0's boxes and its gateway are killed. Her phone turns to the other sites.");
    ana.types("She types", PASSWORD, Expect::Key(9), Options::default())
        .await?;
    ana.types(
        "She mistypes",
        "plum-three-41",
        Expect::Wrong(8),
        Options::default(),
    )
    .await
}

async fn return_from_an_old_disk(
    ana: &Ana,
    fleet: &LocalFleet,
    home: &[&Server],
    old_disk: &Image,
) -> Result<()> {
    chapter("The operator wants those two guesses back");
    let began = Instant::now();
    home[0].restore(old_disk)?;
    home.iter().try_for_each(|one| one.restart())?;
    fleet.wait_until_ready(PATIENCE).await?;
    tell(
        "Site 0 returns, box 0 on the copied disk",
        "it catches up before it votes",
        began,
    );
    let only_box = Options {
        only_box: Some(home[0].number.try_into()?),
        ..Options::default()
    };
    ana.types(
        "He asks box 0 alone about",
        "peach-tree-41",
        Expect::Wrong(7),
        only_box,
    )
    .await
}

async fn guess_until_locked(ana: &Ana) -> Result<()> {
    chapter("He goes on guessing, from one site after another");
    let guesses = [
        "ana-1990",
        "ana-1991",
        "biscuit",
        "biscuit-41",
        "lisbon",
        "plum-tree",
        "plum-tree-40",
    ];
    for (guess, left) in guesses.into_iter().zip((0..7).rev()) {
        let site = usize::from(left) % SITES;
        ana.types(
            &format!("From site {site}:"),
            guess,
            Expect::Wrong(left),
            Options {
                site: Some(site),
                ..Options::default()
            },
        )
        .await?;
    }
    ana.types("Now not even", PASSWORD, Expect::Locked, Options::default())
        .await
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Expect {
    Key(u8),
    Wrong(u8),
    Locked,
}

struct Ana {
    client: Client,
    accounts: AccountService,
    key: BackupKey,
}

impl Ana {
    fn new(fleet: &LocalFleet) -> Result<Self> {
        let (client, accounts) = (fleet.folder().client()?, fleet.folder().account_service()?);
        Ok(Self {
            client,
            accounts,
            key: BackupKey::new(rand::random()),
        })
    }

    /// Each step is on a phone that knows nothing but its site.
    fn new_phone(&self, options: Options) -> Result<Account> {
        let options = Options {
            site: options.site.or(Some(0)),
            deadline: PATIENCE,
            ..options
        };
        Ok(self.client.account(
            "ana",
            self.accounts.credentials(&AccountId::new("ana")?),
            options,
        )?)
    }

    async fn enrolls(&self) -> Result<()> {
        let began = Instant::now();
        let outcome = self
            .new_phone(Options::default())?
            .enroll(Password::new(PASSWORD), &self.key)
            .await;
        ensure!(
            matches!(outcome, Outcome::Enrolled { .. }),
            "the enrollment failed: {outcome}"
        );
        tell(
            &format!("Before that, she enrolled with {PASSWORD}"),
            &format!("key {} is safe", glimpse(&self.key)),
            began,
        );
        Ok(())
    }

    async fn types(
        &self,
        who: &str,
        password: &str,
        expected: Expect,
        options: Options,
    ) -> Result<()> {
        let began = Instant::now();
        let (got, words) = match self
            .new_phone(options)?
            .recover(Password::new(password))
            .await
        {
            Outcome::Key { key, guesses_left } if key.expose() == self.key.expose() => (
                Expect::Key(guesses_left),
                format!("key {}, {guesses_left} guesses left", glimpse(&key)),
            ),
            Outcome::Wrong {
                guesses_left: 0, ..
            } => (Expect::Wrong(0), "wrong: the key is erased".into()),
            Outcome::Wrong { guesses_left, .. } => (
                Expect::Wrong(guesses_left),
                format!("wrong, {guesses_left} left"),
            ),
            Outcome::Locked => (Expect::Locked, "locked, for good".into()),
            other => anyhow::bail!("expected {expected:?}, but the vault said: {other}"),
        };
        tell(&format!("{who} {password}"), &words, began);
        ensure!(
            got == expected,
            "the vault should have answered {expected:?}"
        );
        Ok(())
    }
}

/// The key is made up for the demo, so showing some of it harms nobody.
fn glimpse(key: &BackupKey) -> String {
    hex::encode(&key.expose()[..4]) + "…"
}

fn chapter(title: &str) {
    println!("\n{title}");
}

fn tell(what: &str, result: &str, began: Instant) {
    println!(
        "  {what:<44} → {result:<30} {:>5.1} s",
        began.elapsed().as_secs_f64()
    );
}
