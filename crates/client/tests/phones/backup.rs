//! The phone of `clients/cases/backup.py`, whose README has the requests.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use hushvault_client::backup::{AppError, Grant, Need, On, SecureStore, Setback};
use hushvault_client::{Backup, BackupKey, Client, Field, FleetFile, Options, Password};

/// The script's address, and the folder for locks. The script is both the secure store and the account service.
#[derive(Clone)]
struct Script(String, PathBuf);

impl Script {
    fn ask(&self, request: &[&str]) -> io::Result<Vec<String>> {
        let (mut stream, body) = (TcpStream::connect(&self.0)?, request.join("\t"));
        let head = format!("POST / HTTP/1.0\r\nContent-Length: {}\r\n\r\n", body.len());
        stream.write_all((head + &body).as_bytes())?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        let (_, body) = response
            .split_once("\r\n\r\n")
            .ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(body.split('\t').skip(1).map(Into::into).collect())
    }

    fn grant(&self, need: Need) -> Result<Grant, AppError> {
        let grant = match need {
            Need::SignIn => self.ask(&["grant", ""])?,
            Need::StartOver { generation } => self.ask(&["grant", &generation.to_string()])?,
        };
        Ok(Grant {
            credentials: grant[0].parse()?,
            generation: grant[1].parse()?,
            earlier: Result::from_iter(grant[2..].iter().map(|it| it.parse()))?,
        })
    }
}

impl SecureStore for Script {
    fn get(&self, item: &str) -> io::Result<Option<String>> {
        Ok(self.ask(&["get", item])?.pop())
    }

    fn set(&self, item: &str, text: &str) -> io::Result<()> {
        self.ask(&["set", item, text]).map(drop)
    }

    fn lock_folder(&self) -> Option<PathBuf> {
        Some(self.1.clone())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (mut backup, mut typing) = (None, None);
    // The library's refresh must go on between requests.
    while let Some(line) = tokio::task::spawn_blocking(|| io::stdin().lines().next()).await? {
        let line = line?;
        let result = match (&line.split('\t').collect::<Vec<_>>()[..], &mut backup) {
            (["backup", fleet, name, script, deadline_ms, checks, locks], backup) => {
                let client = Client::new(FleetFile::from_json(fleet)?)?;
                let options = Options {
                    site: Some(0),
                    deadline: Duration::from_millis(deadline_ms.parse()?),
                    ..Options::default()
                };
                let script = Script(script.to_string(), locks.into());
                let grant = move |script: &Script, need| std::future::ready(script.grant(need));
                let new = client.backup(name, script.clone(), move |need| grant(&script, need));
                *backup = Some(match *checks {
                    "checks" => new.with_options(options).with_password_check(),
                    _ => new.with_options(options),
                });
                Ok(String::new())
            }
            (["prepare"], Some(backup)) => {
                typing = backup.prepare().await;
                Ok(String::new())
            }
            (["typed", field, text], _) => {
                let field = if *field == "new" {
                    Field::New
                } else {
                    Field::Current
                };
                typing.iter().for_each(|it| it.typed(field, text));
                Ok(String::new())
            }
            (request, Some(backup)) => obey(backup, request).await?,
            _ => bail!("the first request must be `backup`"),
        };
        match result {
            Ok(fields) => println!("done {fields}"),
            Err(it) => {
                let left = it.guesses_left.map(|it| it.to_string()).unwrap_or_default();
                println!("{} {} {left}", <&str>::from(it.next), it.code);
            }
        }
    }
    Ok(())
}

async fn obey(backup: &mut Backup, request: &[&str]) -> Result<Result<String, Setback>> {
    let key = |key: BackupKey| hex::encode(key.expose());
    let on = |on: On| format!("{} {}", key(on.key), on.guesses_left);
    let (typed, nothing) = (Password::new, |()| String::new());
    let secret = |text: &str| anyhow::Ok(<[u8; 32]>::try_from(&hex::decode(text)?[..])?);
    Ok(match *request {
        ["status"] => backup.status().await.map(on),
        ["keys"] => (backup.keys()).map(|it| Vec::from_iter(it.into_iter().map(key)).join(" ")),
        ["turn_on", it] => backup.turn_on(typed(it)).await.map(on),
        ["restore", it] => backup.restore(typed(it)).await.map(on),
        ["change_password", it] => backup.change_password(typed(it)).await.map(on),
        ["start_over", it] => backup.start_over(typed(it)).await.map(on),
        ["check_password", it] => backup.check_password(typed(it)).await.map(nothing),
        ["turn_off", it] => backup.turn_off(typed(it)).await.map(nothing),
        ["recovery_code"] => backup.recovery_code().await.map(|it| it.to_string()),
        ["restore_with_code", it] => backup.restore_with_code(it).await.map(key),
        ["wrap_for_passkey", it] => backup.wrap_for_passkey(&secret(it)?).await,
        ["restore_with_passkey", wrapped, it] => {
            (backup.restore_with_passkey(wrapped, &secret(it)?).await).map(key)
        }
        _ => bail!("no such request: {request:?}"),
    })
}
