//! A client for a box's admin port.

use std::io;
use std::time::Duration;

use hushvault_box::admin::{SignedFleet, SignedStatement};
use hushvault_core::Status;
use hushvault_core::amendment::Amendment;
use hushvault_core::charter::Charter;
use hushvault_core::order::{Signed, SignedOrder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const PATIENCE: Duration = Duration::from_secs(2);
const MAX_ANSWER: u64 = 1 << 20;

/// One box's admin address, as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admin(pub String);

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("it is down ({0})")]
    Down(#[from] io::Error),
    #[error("it did not answer within {PATIENCE:?}")]
    Silent,
    #[error("it is still starting ({0})")]
    Starting(String),
    #[error("it refused ({0})")]
    Refused(String),
    #[error("its answer is not a box's; check the admin address")]
    Garbled,
}

impl Admin {
    pub async fn is_ready(&self) -> bool {
        self.call("GET /ready", "").await.is_ok()
    }

    pub async fn metrics(&self) -> Result<String, AdminError> {
        self.call("GET /metrics", "").await
    }

    pub async fn status(&self) -> Result<Status, AdminError> {
        self.get("/status").await
    }

    pub async fn fleet(&self) -> Result<SignedFleet, AdminError> {
        self.get("/fleet").await
    }

    pub async fn found(&self, charter: &Charter) -> Result<(), AdminError> {
        self.post("/found", charter).await
    }

    pub async fn order(&self, order: &SignedOrder) -> Result<(), AdminError> {
        self.post("/order", order).await
    }

    pub async fn amendment(&self, amendment: &Signed<Amendment>) -> Result<(), AdminError> {
        self.post("/amendment", amendment).await
    }

    pub async fn statement(&self, nonce: &str) -> Result<SignedStatement, AdminError> {
        let answer = self.call("POST /statement", &serde_json::Value::from(nonce).to_string()).await?;
        serde_json::from_str(&answer).map_err(|_| AdminError::Garbled)
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, AdminError> {
        serde_json::from_str(&self.call(&format!("GET {path}"), "").await?).map_err(|_| AdminError::Garbled)
    }

    async fn post(&self, path: &str, body: &impl Serialize) -> Result<(), AdminError> {
        let body = serde_json::to_string(body).expect("our own types always serialize");
        self.call(&format!("POST {path}"), &body).await.map(drop)
    }

    async fn call(&self, call: &str, body: &str) -> Result<String, AdminError> {
        let (host, length) = (&self.0, body.len());
        let request = format!(
            "{call} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}"
        );
        let answer = tokio::time::timeout(PATIENCE, self.exchange(&request)).await;
        match split(&answer.map_err(|_| AdminError::Silent)??).ok_or(AdminError::Garbled)? {
            (200, body) => Ok(body),
            (503, why) => Err(AdminError::Starting(why.trim().into())),
            (_, why) => Err(AdminError::Refused(why.trim().into())),
        }
    }

    async fn exchange(&self, request: &str) -> io::Result<Vec<u8>> {
        let mut stream = TcpStream::connect(&self.0).await?;
        stream.write_all(request.as_bytes()).await?;
        let mut answer = Vec::new();
        match stream.take(MAX_ANSWER).read_to_end(&mut answer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(answer),
        }
    }
}

fn split(answer: &[u8]) -> Option<(u16, String)> {
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(body) = head.parse(answer).ok()? else { return None };
    Some((head.code?, String::from_utf8_lossy(&answer[body..]).into()))
}

/// Asks all the boxes at once. The answers are in the order of `admins`.
pub async fn survey(admins: &[Admin]) -> Vec<Result<Status, AdminError>> {
    futures_util::future::join_all(admins.iter().map(Admin::status)).await
}
