//! How bytes reach a box. TLS runs on top, so a connector need not be trusted.

use std::io;
use std::pin::Pin;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// From a client to one box.
#[derive(Clone, Copy, Debug)]
pub struct Route<'a> {
    pub from_site: usize,
    pub to_site: usize,
    /// Boxes are numbered through all sites, in the order of the fleet file.
    pub to_box: usize,
    pub address: &'a str,
}

pub type Connecting<'a> = Pin<Box<dyn Future<Output = io::Result<Box<dyn Stream>>> + Send + 'a>>;

/// Implement this to go through a proxy, or to add delay in a test.
pub trait Connector: Send + Sync {
    fn connect<'a>(&'a self, route: Route<'a>) -> Connecting<'a>;
}

/// Plain TCP to the address in the fleet file.
pub struct Tcp;

impl Connector for Tcp {
    fn connect<'a>(&'a self, route: Route<'a>) -> Connecting<'a> {
        Box::pin(async move {
            let stream = TcpStream::connect(route.address).await?;
            stream.set_nodelay(true)?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }
}
