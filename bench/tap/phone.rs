//! The benchmark's native phone: one password screen, through the library. See README.md.

use std::io;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use hushvault_client::transport::{Connection, Datagrams, Pending, Route, System, Transport};
use hushvault_client::{Client, Field, Options, Outcome, Password};
use hushvault_edge::packet::{Packet, ReplyExt};
use hushvault_protocol::wire::Reply;
use serde::Deserialize;
use tokio::time::{sleep, sleep_until};

#[derive(Deserialize)]
struct Screen {
    fleet: String,
    account: String,
    credentials: String,
    /// When the field changes, in ms from the screen's opening, and its text then.
    keys: Vec<(u64, String)>,
    tap: u64,
    password: String,
}

#[derive(Default)]
struct Times {
    sent: Vec<Instant>,
    answered: Option<Instant>,
}

/// Notes when the datagrams of calls leave, and when the last answer came.
#[derive(Clone)]
struct Timed<T>(T, Arc<Mutex<Times>>);

impl Transport for Timed<System> {
    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        let opening = self.0.datagrams(route);
        let times = self.1.clone();
        Box::pin(async { Ok(Box::new(Timed(opening.await?, times)) as Box<dyn Datagrams>) })
    }

    fn connect(&self, route: Route) -> Pending<Connection> {
        self.0.connect(route)
    }
}

impl Datagrams for Timed<Box<dyn Datagrams>> {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        // A probe is empty, and may leave while the phone is still stretching.
        if Packet::decode(datagram).is_some_and(|packet| !packet.piece.is_empty()) {
            self.1.lock().unwrap().sent.push(Instant::now());
        }
        self.0.send(datagram)
    }

    fn poll_receive(&mut self, context: &mut Context, bytes: &mut [u8]) -> Poll<io::Result<usize>> {
        let length = std::task::ready!(self.0.poll_receive(context, bytes))?;
        if let Some((_, Reply::Answer(_))) = Reply::decode(&bytes[..length]) {
            self.1.lock().unwrap().answered = Some(Instant::now());
        }
        Poll::Ready(Ok(length))
    }
}

/// Sleeps on the app's only thread, and notes how late it is ever woken.
async fn watch_thread(longest: Arc<Mutex<Duration>>) {
    const TICK: Duration = Duration::from_millis(4);
    loop {
        let start = Instant::now();
        sleep(TICK).await;
        let mut longest = longest.lock().unwrap();
        *longest = start.elapsed().saturating_sub(TICK).max(*longest);
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let screen: Screen = serde_json::from_reader(io::stdin())?;
    let times = Arc::<Mutex<Times>>::default();
    let hold = Arc::<Mutex<Duration>>::default();
    let fleet = serde_json::from_str(&screen.fleet)?;
    let client = Client::with_transport(fleet, Timed(System, times.clone()))?;
    tokio::spawn(watch_thread(hold.clone()));

    let opened = Instant::now();
    let at = |ms| opened + Duration::from_millis(ms);
    let options = Options {
        site: Some(0),
        ..Options::default()
    };
    let mut account = client.account(&screen.account, screen.credentials.parse()?, options)?;
    let typing = account.typing();
    let person = async {
        for (ms, text) in &screen.keys {
            sleep_until(at(*ms).into()).await;
            typing.typed(Field::Current, text);
        }
        sleep_until(at(screen.tap).into()).await;
    };
    tokio::select! {
        () = person => {}
        () = async { account.stand_by().await; std::future::pending().await } => {}
    }
    let outcome = account.recover(Password::new(&screen.password)).await;
    let (held, tap) = (Instant::now(), at(screen.tap));
    let Outcome::Key { key, .. } = outcome else {
        anyhow::bail!("{outcome}");
    };

    let times = times.lock().unwrap();
    let sent = times.sent.iter().find(|sent| **sent >= tap);
    let since_tap = |moment: &Instant| moment.duration_since(tap).as_secs_f64() * 1e3;
    let result = serde_json::json!({
        "key": hex::encode(key.expose()),
        "sent": sent.map(since_tap),
        "answered": times.answered.as_ref().map(since_tap),
        "wait": since_tap(&held),
        "hold": hold.lock().unwrap().as_secs_f64() * 1e3,
    });
    println!("{result}");
    Ok(())
}
