//! HTTPS through the app's own stack. Calls are sealed, so it need not be trusted.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use hushvault_client::transport::{
    Connection, Datagrams, Pending, Post, Route, System, Transport, Way,
};

/// The app's own HTTPS, such as OkHttp or URLSession.
#[uniffi::export(with_foreign)]
#[async_trait::async_trait]
pub trait HttpStack: Send + Sync {
    /// Posts `application/octet-stream`, and gives the body of a response with status 200. For all else it throws.
    ///
    /// Several may run at once, and one that is no longer needed is cancelled.
    async fn post(&self, url: String, body: Vec<u8>) -> Result<Vec<u8>, HttpError>;
}

/// A stack may throw this or any other error.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum HttpError {
    #[error("{reason}")]
    Failed { reason: String },
}

impl From<uniffi::UnexpectedUniFFICallbackError> for HttpError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed {
            reason: error.reason,
        }
    }
}

#[derive(Clone)]
pub struct ThroughStack(pub Arc<dyn HttpStack>);

impl Transport for ThroughStack {
    fn datagrams(&self, route: Route) -> Pending<Box<dyn Datagrams>> {
        System.datagrams(route)
    }

    fn connect(&self, _: Route) -> Pending<Connection> {
        Box::pin(std::future::ready(Ok(Connection::Stack(Box::new(
            self.clone(),
        )))))
    }

    fn lookup(&self, name: &str, way: Way) -> Option<Pending<Vec<SocketAddr>>> {
        System.lookup(name, way).filter(|_| way == Way::Datagrams)
    }
}

impl Post for ThroughStack {
    fn post(&mut self, url: &str, body: Vec<u8>) -> Pending<Vec<u8>> {
        let (stack, url) = (self.0.clone(), url.to_owned());
        Box::pin(async move { stack.post(url, body).await.map_err(io::Error::other) })
    }
}
