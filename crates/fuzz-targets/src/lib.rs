//! What the fuzzer does with each input. `verification/fuzz/run` drives these, and the tests replay their corpus.
//!
//! A target fails by panicking. Where a seal or a signature would stop every made-up input at the door, an
//! odd first byte has the target seal the rest itself, so that the parser behind is reached as well.

mod admin;
mod call;
mod curves;
mod disk;
mod fleet;
mod gateway;
mod hardware;
mod peer;
mod phone;
mod token;

use std::path::Path;

pub trait Target {
    /// Valid inputs, made by today's code.
    fn seeds(&self) -> Vec<Vec<u8>>;
    /// Returns whether the box took the input as valid.
    fn run(&mut self, input: &[u8]) -> bool;
}

type Make = fn() -> Box<dyn Target>;

pub const TARGETS: [(&str, Make); 14] = [
    ("gateway", make::<gateway::Gateways>),
    ("gateway-link", make::<call::Links>),
    ("token", make::<token::Tokens>),
    ("curves", make::<curves::Curves>),
    ("call", make::<call::Calls>),
    ("hello", make::<peer::Hellos>),
    ("link", make::<peer::Links>),
    ("frame", make::<peer::Frames>),
    ("admin", make::<admin::Calls>),
    ("ledger", make::<disk::Ledgers>),
    ("overwrites", make::<disk::Overwrites>),
    ("journal", make::<disk::Journals>),
    ("record", make::<disk::Records>),
    ("chip", make::<disk::Chips>),
];

fn make<T: Target + Default + 'static>() -> Box<dyn Target> {
    Box::new(T::default())
}

/// The inputs that earlier runs kept, one to a line in hex.
pub fn corpus(target: &str) -> Vec<Vec<u8>> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("corpus/{target}.hex"));
    let lines = std::fs::read_to_string(path).expect("each target has a corpus");
    lines
        .lines()
        .map(|line| hex::decode(line).expect("a corpus is in hex"))
        .collect()
}

const RAW: u8 = 0;
const SEAL: u8 = 1;

/// The input as it is, or sealed, as its first byte says.
fn raw_or(input: &[u8], seal: impl FnOnce(&[u8]) -> Vec<u8>) -> Vec<u8> {
    match input {
        [mode, rest @ ..] if mode % 2 == SEAL => seal(rest),
        _ => input.get(1..).unwrap_or_default().into(),
    }
}

fn tagged(tag: u8, rest: impl AsRef<[u8]>) -> Vec<u8> {
    [&[tag], rest.as_ref()].concat()
}

fn http_request(call: &str, header: &str, body: &str) -> Vec<u8> {
    format!(
        "{call} HTTP/1.1\r\n{header}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
    .into()
}
