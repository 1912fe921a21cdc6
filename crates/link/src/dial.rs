//! Reaching a box by its name, as gateways, other boxes and the operators' tools do.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinHandle;
use tokio::time::timeout;

/// Stands for a seat that has no box, in a list of addresses by seat.
pub const VACANT: &str = "-";

/// For a look-up, and for each address. It is shorter than TCP's own backoff, so a healed network is used at once.
const PATIENCE: Duration = Duration::from_secs(1);

type Found = io::Result<Vec<SocketAddr>>;

/// Whether this has the form `host:port`. No resolver would ever find what does not.
pub fn is_address(address: &str) -> bool {
    let of_a_host = |it: char| it.is_ascii_alphanumeric() || "[]_.:%-".contains(it);
    address.rsplit_once(':').is_some_and(|(host, port)| {
        let has_ports_twice = host.matches(':').count() == 1;
        let is_host = !host.is_empty() && host.chars().all(of_a_host) && !has_ports_twice;
        is_host && port.parse::<std::num::NonZeroU16>().is_ok()
    })
}

/// A `host:port` that is dialled again and again. While name servers are slow or down, it stays where it last was.
pub struct Name {
    name: String,
    addresses: Vec<SocketAddr>,
    /// It outlasts the dial that began it, since a resolver turns to its second server only after 5 s.
    looking: Option<JoinHandle<Found>>,
}

impl Name {
    pub fn new(name: String) -> Self {
        Self {
            name,
            addresses: Vec::new(),
            looking: None,
        }
    }

    pub fn as_str(&self) -> &str {
        &self.name
    }

    pub async fn connect(&mut self) -> io::Result<TcpStream> {
        connect(self.addresses(look_up).await?, PATIENCE).await
    }

    async fn addresses<F: Future<Output = Found> + Send + 'static>(
        &mut self,
        look_up: impl FnOnce(String) -> F,
    ) -> io::Result<&[SocketAddr]> {
        let begin = || tokio::spawn(look_up(self.name.clone()));
        let found = match timeout(PATIENCE, self.looking.get_or_insert_with(begin)).await {
            Ok(ended) => {
                self.looking = None;
                ended?
            }
            Err(_) => Err(io::Error::other("no name server has answered yet")),
        };
        match found {
            Ok(addresses) => self.addresses = addresses,
            Err(error) if self.addresses.is_empty() => return Err(error),
            Err(_) => {}
        }
        Ok(&self.addresses)
    }
}

/// It takes as long as the resolver's own limits allow.
pub async fn look_up(name: String) -> Found {
    Ok(lookup_host(name).await?.collect())
}

/// Each address gets its own `patience`, so that one which swallows packets does not hide the next.
pub async fn connect(addresses: &[SocketAddr], patience: Duration) -> io::Result<TcpStream> {
    let mut error = ErrorKind::AddrNotAvailable.into();
    for address in addresses {
        match timeout(patience, TcpStream::connect(address)).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(refused)) => error = refused,
            Err(elapsed) => error = elapsed.into(),
        }
    }
    Err(error)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    const SECOND_SERVER: Duration = Duration::from_secs(5);

    fn at(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_is_found_though_the_first_name_server_is_silent() {
        let mut name = Name::new("box:1".into());
        let slowly = async |_| {
            tokio::time::sleep(SECOND_SERVER).await;
            Ok(at(1))
        };
        let dialling = async { while name.addresses(slowly).await.is_err() {} };
        timeout(SECOND_SERVER + PATIENCE, dialling).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_follows_its_servers_and_stays_put_while_they_fail() {
        let mut name = Name::new("box:1".into());
        for port in [1, 2] {
            let found = name.addresses(|_| async move { Ok(at(port)) }).await;
            assert_eq!(found.unwrap(), at(port));
        }
        let failed = name.addresses(async |_| Err(ErrorKind::Other.into())).await;
        assert_eq!(failed.unwrap(), at(2));
        let silent = name.addresses(|_| std::future::pending()).await;
        assert_eq!(silent.unwrap(), at(2));
    }

    #[tokio::test]
    async fn an_address_that_swallows_packets_does_not_hide_the_next() {
        // Linux ignores a call to a port whose backlog is full.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(at(0)[0]).unwrap();
        let full = socket.listen(0).unwrap();
        let _waiting = TcpStream::connect(full.local_addr().unwrap())
            .await
            .unwrap();
        let open = TcpListener::bind(at(0)[0]).await.unwrap();
        let addresses = [&full, &open].map(|port| port.local_addr().unwrap());
        let stream = connect(&addresses, PATIENCE).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }
}
