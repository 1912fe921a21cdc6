//! A bound on the connections of one port, and on how long each may keep the box waiting.
//!
//! A full port turns out whoever has kept it waiting longest. Turning newcomers away instead would let
//! a few thousand silent connections lock everyone else out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hushvault_link::handshake::GatewayId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::{unconstrained, yield_now};
use tokio::time::{Instant, sleep, timeout};

use crate::lock;
use crate::tuning::ACCEPT_PAUSE;

pub struct ConnectionLimit {
    places: Arc<Semaphore>,
    patience: Duration,
    waits: Mutex<Waits>,
}

#[derive(Default)]
struct Waits {
    started: u64,
    /// Oldest first.
    by_age: BTreeMap<u64, Wait>,
    crowds: BTreeMap<Origin, BTreeSet<u64>>,
    /// Each crowd's size, whether it is strange, and its oldest. To count them anew would let
    /// each caller cost ten times as much.
    by_size: BTreeSet<(usize, bool, Reverse<u64>)>,
}

/// It ends when it is dropped.
struct Wait {
    since: Instant,
    from: Origin,
    _end: oneshot::Sender<()>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// The port does not tell these callers apart.
    Anyone,
    /// No call is expected from there.
    Stranger(IpAddr),
    Peer(IpAddr),
    /// It has named a listed gateway's key, and has yet to prove it.
    Gateway(GatewayId),
}

impl Origin {
    pub fn is_strange(self) -> bool {
        matches!(self, Self::Anyone | Self::Stranger(_))
    }
}

impl Waits {
    /// The oldest wait goes, of the origin that has the most. Among equals a stranger goes first, so no number of
    /// addresses turns out one who is expected.
    fn turn_one_out(&mut self) {
        if let Some(&(.., Reverse(oldest))) = self.by_size.last() {
            self.remove(oldest);
        }
    }

    fn add(&mut self, wait: Wait) -> u64 {
        self.started += 1;
        let number = self.started;
        self.change_crowd(wait.from, |crowd| crowd.insert(number));
        self.by_age.insert(number, wait);
        number
    }

    fn remove(&mut self, number: u64) {
        if let Some(wait) = self.by_age.remove(&number) {
            self.change_crowd(wait.from, |crowd| crowd.remove(&number));
        }
    }

    fn change_crowd(&mut self, from: Origin, change: impl Fn(&mut BTreeSet<u64>) -> bool) {
        let key = |crowd: &BTreeSet<u64>| {
            Some((crowd.len(), from.is_strange(), Reverse(*crowd.first()?)))
        };
        let crowd = self.crowds.entry(from).or_default();
        if let Some(before) = key(crowd) {
            self.by_size.remove(&before);
        }
        change(crowd);
        match key(crowd) {
            Some(after) => _ = self.by_size.insert(after),
            None => _ = self.crowds.remove(&from),
        }
    }
}

/// One connection's place in the port.
pub struct Place {
    limit: Arc<ConnectionLimit>,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionLimit {
    /// Serves each connection in a task of its own, for ever.
    pub async fn run<F>(
        listener: TcpListener,
        places: usize,
        patience: Duration,
        serve: impl Fn(TcpStream, Place) -> F,
    ) where
        F: Future<Output: Send> + Send + 'static,
    {
        let limit = Arc::new(Self {
            places: Arc::new(Semaphore::new(places)),
            patience,
            waits: Mutex::default(),
        });
        tokio::spawn(limit.clone().sweep());
        loop {
            // At the runtime's own 128 a turn, a crowd would queue in the kernel, where nobody can refuse it.
            for _ in 0..places.div_ceil(8) {
                match unconstrained(listener.accept()).await {
                    Ok((stream, _)) => drop(tokio::spawn(serve(stream, limit.enter().await))),
                    Err(_) => sleep(ACCEPT_PAUSE).await,
                }
            }
            yield_now().await;
        }
    }

    async fn enter(self: &Arc<Self>) -> Place {
        let mut place = self.places.clone().try_acquire_owned().ok();
        loop {
            if let Some(place) = place {
                return Place {
                    limit: self.clone(),
                    _permit: place,
                };
            }
            lock(&self.waits).turn_one_out();
            place = timeout(ACCEPT_PAUSE, self.places.clone().acquire_owned())
                .await
                .ok()
                .and_then(Result::ok);
        }
    }

    /// One timer for the whole port costs less than one for each read.
    async fn sweep(self: Arc<Self>) {
        loop {
            sleep(self.patience / 4).await;
            let now = Instant::now();
            let is_overdue = |wait: &Wait| now - wait.since >= self.patience;
            let mut waits = lock(&self.waits);
            let overdue = waits.by_age.iter().filter(|(_, wait)| is_overdue(wait));
            for number in Vec::from_iter(overdue.map(|(number, _)| *number)) {
                waits.remove(number);
            }
        }
    }
}

impl Place {
    /// Waits for the other end to do its part. `None` means that it took too long and must now go.
    pub async fn wait<T>(&self, their_part: impl Future<Output = T>) -> Option<T> {
        self.wait_for(Origin::Anyone, their_part).await
    }

    /// The same, where an honest origin has few waits at a time. A crowd from one origin then turns out its own.
    pub async fn wait_for<T>(
        &self,
        from: Origin,
        their_part: impl Future<Output = T>,
    ) -> Option<T> {
        let since = Instant::now();
        let (_end, turned_out) = oneshot::channel();
        let number = lock(&self.limit.waits).add(Wait { since, from, _end });
        let _listed = Listed(&self.limit, number);
        tokio::select! {
            biased;
            done = their_part => Some(done),
            _ = turned_out => None,
        }
    }
}

/// Takes a wait off the list, even if it is dropped before its end.
struct Listed<'a>(&'a ConnectionLimit, u64);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        lock(&self.0.waits).remove(self.1);
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    async fn echo_server(places: usize, patience: Duration) -> std::net::SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(ConnectionLimit::run(
            listener,
            places,
            patience,
            |mut stream, place| async move {
                while let Some(Ok(byte)) = place.wait(stream.read_u8()).await {
                    stream.write_u8(byte).await.unwrap();
                }
            },
        ));
        address
    }

    async fn is_served(stream: &mut TcpStream) -> bool {
        stream.write_u8(7).await.is_ok() && stream.read_u8().await.is_ok()
    }

    #[tokio::test]
    async fn a_full_lobby_turns_out_the_idlest_for_a_newcomer() {
        let address = echo_server(2, Duration::from_secs(3600)).await;
        let mut busy = TcpStream::connect(address).await.unwrap();
        let mut idle = TcpStream::connect(address).await.unwrap();
        assert!(is_served(&mut idle).await);
        assert!(is_served(&mut busy).await);
        assert!(is_served(&mut TcpStream::connect(address).await.unwrap()).await);
        assert!(!is_served(&mut idle).await);
        assert!(is_served(&mut busy).await);
    }

    /// They call a port of four places in turn. Each byte stands for an address, and only 0 is expected.
    async fn callers_from(addresses: &[u8]) -> Vec<TcpStream> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let echo = async |mut stream: TcpStream, place: Place| {
            let byte = stream.read_u8().await.unwrap();
            let from = match byte {
                0 => Origin::Peer([byte; 4].into()),
                _ => Origin::Stranger([byte; 4].into()),
            };
            while let Some(Ok(byte)) = place.wait_for(from, stream.read_u8()).await {
                stream.write_u8(byte).await.unwrap();
            }
        };
        tokio::spawn(ConnectionLimit::run(
            listener,
            4,
            Duration::from_secs(3600),
            echo,
        ));
        let mut callers = Vec::new();
        for from in addresses {
            let mut caller = TcpStream::connect(address).await.unwrap();
            caller.write_u8(*from).await.unwrap();
            assert!(is_served(&mut caller).await);
            callers.push(caller);
        }
        callers
    }

    #[tokio::test]
    async fn a_crowd_from_one_address_turns_out_no_slow_caller_from_another() {
        let mut callers = callers_from(&[1, 2, 2, 2, 2, 2, 2, 2, 2]).await;
        assert!(is_served(&mut callers[0]).await);
        assert!(!is_served(&mut callers[1]).await);
    }

    #[tokio::test]
    async fn a_crowd_from_any_number_of_addresses_turns_out_no_caller_who_is_expected() {
        let mut callers = callers_from(&[0, 1, 2, 3, 4, 5, 6, 7, 8]).await;
        assert!(is_served(&mut callers[0]).await);
        assert!(!is_served(&mut callers[1]).await);
    }

    #[tokio::test]
    async fn a_silent_connection_is_closed() {
        let mut silent = TcpStream::connect(echo_server(2, Duration::from_millis(40)).await)
            .await
            .unwrap();
        assert!(
            timeout(Duration::from_secs(30), silent.read_u8())
                .await
                .unwrap()
                .is_err()
        );
    }
}
