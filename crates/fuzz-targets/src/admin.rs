//! What an operator can send to the admin port.

use hushvault_box::http;
use hushvault_box::parsers::{self, AdminCall};
use hushvault_kernel::order::SignedOrder;
use serde_json::json;

use crate::fleet::{Fleet, KEYS, MEMBERSHIP};
use crate::{Target, http_request};

/// A whole request, or after a first byte of 0 or 1 only the body of an order or of a founding.
pub struct Calls(SignedOrder);

const POSTS: [&str; 2] = ["POST /order", "POST /found"];

impl Default for Calls {
    fn default() -> Self {
        Self(Fleet::default().order)
    }
}

impl Target for Calls {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let (order, charter) = (
            json!(self.0),
            json!({"order": MEMBERSHIP.charter, "signatures": self.0.signatures}),
        );
        let get = http_request("GET /status", "Host: box", "");
        vec![
            format!("\x00{order}").into(),
            format!("\x01{charter}").into(),
            get,
        ]
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let bytes = match input {
            [call @ 0..2, body @ ..] => http_request(
                POSTS[usize::from(*call)],
                "Host: box",
                &String::from_utf8_lossy(body),
            ),
            whole => whole.into(),
        };
        let Some(request) = http::parse(&bytes, 64 << 10).transpose() else {
            return false;
        };
        match parsers::admin_call(request) {
            Ok(AdminCall::Found(signed)) => {
                let valid = signed.order.validate().is_ok();
                assert!(
                    !valid || signed.check_heirs(&[], &signed.order).is_err(),
                    "a charter passed that no custodian signed"
                );
                valid
            }
            Ok(AdminCall::Order(signed)) => {
                let valid = signed.verify(KEYS.founding(), &KEYS.roster_key()).is_ok();
                assert!(
                    !valid || signed.order == self.0.order,
                    "an order passed that no custodian signed"
                );
                valid
            }
            other => other.is_ok(),
        }
    }
}
