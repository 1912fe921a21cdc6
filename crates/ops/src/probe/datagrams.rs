//! A network on which only datagrams get through, so that HTTPS cannot hide their loss.

use std::net::SocketAddr;

use hushvault_client::transport::{Connection, Datagrams, Pending, Route, System, Transport, Way};

pub struct OnlyDatagrams;

impl Transport for OnlyDatagrams {
    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        System.datagrams(route)
    }

    /// An error would count against the gateway.
    fn connect(&self, _: Route) -> Pending<Connection> {
        Box::pin(std::future::pending())
    }

    fn lookup(&self, name: &str, way: Way) -> Option<Pending<Vec<SocketAddr>>> {
        System.lookup(name, way)
    }
}
