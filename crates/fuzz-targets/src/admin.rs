//! What an operator can send to the admin port.

use hushvault_box::http;
use hushvault_box::parsers::{self, AdminCall};
use hushvault_kernel::amendment::Provision;
use hushvault_kernel::order::SignedOrder;
use hushvault_kernel::seating;
use serde_json::json;

use crate::fleet::{Fleet, KEYS, MEMBERSHIP, amendment, neighbours};
use crate::hardware::NumberedChip;
use crate::{Target, http_request};

/// A whole request, or after a first byte of 0 to 2 only the body of a reopening, a founding or an amendment.
pub struct Calls(SignedOrder);

const POSTS: [&str; 3] = ["POST /order", "POST /found", "POST /amendment"];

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
        let (founded, chip) = (&MEMBERSHIP.charter, NumberedChip::new(7).public_key());
        let mut seats = founded.seats.clone();
        seats[2].chip = chip;
        let changes = [
            Provision::TopUp { guesses: 1 },
            Provision::Custodians {
                custodians: vec![chip],
                threshold: 1,
            },
            Provision::NewChip { seat: 1, chip },
            Provision::Issuers {
                issuers: founded.issuers.clone(),
            },
            Provision::Seats(seating::Target(seats.into_iter().map(Some).collect())),
            Provision::Readers {
                readers: vec![chip],
            },
            Provision::Rotate,
        ];
        let amendments = changes.into_iter().chain(neighbours());
        let amendments = amendments.map(|it| format!("\x02{}", json!(amendment(1, it))).into());
        let others = [
            format!("\x00{order}").into(),
            format!("\x01{charter}").into(),
            get,
        ];
        amendments.chain(others).collect()
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let bytes = match input {
            [call @ 0..3, body @ ..] => http_request(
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
            Ok(AdminCall::Amendment(signed)) => KEYS.founding().preview(&signed.order).is_ok(),
            other => other.is_ok(),
        }
    }
}
