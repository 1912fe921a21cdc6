//! From an HTTP request to a call on the core, and from its response back to HTTP.

use std::time::SystemTime;

use hushvault_core::Request;
use hushvault_core::admission::Caller;
use hushvault_core::keys::Keys;
use hushvault_protocol::token::Issuers;
use hushvault_protocol::wire::{Refusal, Response};
use serde::de::DeserializeOwned;

use crate::http;

pub struct Call {
    pub request: Request,
    /// `None` for a request that needs no token.
    pub caller: Option<Caller>,
}

pub struct Reply {
    pub status: &'static str,
    pub response: Response,
}

/// Turns down bad bytes and bad tokens, which cost at most one signature check and never reach the vault.
pub fn decode(request: &http::Request, issuers: &Issuers, keys: &Keys) -> Result<Call, Reply> {
    let mut caller = None;
    let mut account = || {
        let token = request.token.ok_or_else(|| denied("send a token in `Authorization: Bearer`"))?;
        let bearer = issuers.verify(token, &keys.fleet(), SystemTime::now()).map_err(denied)?;
        caller = Some(Caller::new(bearer.fingerprint, keys.hash(&bearer.account)));
        Ok::<_, Reply>(bearer.account)
    };
    let request = match (request.method, request.path) {
        ("POST", "/v1/begin") => Ok(Request::Begin(account()?, body(request)?)),
        ("POST", "/v1/finish") => Ok(Request::Finish(body(request)?)),
        ("POST", "/v1/change") => Ok(Request::Change(body(request)?)),
        ("POST", "/v1/erase") => Ok(Request::Erase(body(request)?)),
        ("POST", "/v1/enroll") => Ok(Request::Enroll(account()?, body(request)?)),
        ("POST", "/v1/status") => Ok(Request::Status(account()?)),
        _ => Err(invalid(
            "404 Not Found",
            "the calls are POST /v1/enroll, /v1/begin, /v1/finish, /v1/change, /v1/erase and /v1/status",
        )),
    }?;
    Ok(Call { request, caller })
}

fn body<T: DeserializeOwned>(request: &http::Request) -> Result<T, Reply> {
    serde_json::from_slice(request.body)
        .map_err(|error| invalid("400 Bad Request", format!("bad JSON body: {error}")))
}

pub fn invalid(status: &'static str, reason: impl ToString) -> Reply {
    Reply { status, response: Response::Invalid { reason: reason.to_string() } }
}

fn denied(reason: impl ToString) -> Reply {
    Response::Denied { reason: reason.to_string() }.into()
}

impl From<Response> for Reply {
    fn from(response: Response) -> Self {
        Self { status: describe(&response).1, response }
    }
}

/// A response's name in the metrics, and its HTTP status.
pub fn describe(response: &Response) -> (&'static str, &'static str) {
    match response {
        Response::Share { .. } => ("share", "200 OK"),
        Response::Key { .. } => ("key", "200 OK"),
        Response::Wrong { .. } => ("wrong", "200 OK"),
        Response::Enrolled => ("enrolled", "200 OK"),
        Response::Exists => ("exists", "200 OK"),
        Response::Vacant { .. } => ("vacant", "200 OK"),
        Response::Changed => ("changed", "200 OK"),
        Response::Active { .. } => ("active", "200 OK"),
        Response::Locked => ("locked", "200 OK"),
        Response::NoAccount => ("no_account", "200 OK"),
        Response::Refused { .. } => ("refused", "503 Service Unavailable"),
        Response::Unknown => ("unknown", "504 Gateway Timeout"),
        Response::Denied { .. } => ("denied", "401 Unauthorized"),
        Response::Invalid { .. } => ("invalid", "400 Bad Request"),
    }
}

pub fn refusal_name(refusal: Refusal) -> &'static str {
    match refusal {
        Refusal::NoMajority => "no_majority",
        Refusal::Overload => "overload",
        Refusal::Again => "again",
        Refusal::AllowanceSpent => "allowance_spent",
    }
}
