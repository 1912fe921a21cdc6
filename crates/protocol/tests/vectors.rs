//! The tokens in `docs/vectors.json`. The client's tests check its exchanges, which start from a typed password.

use std::time::{Duration, UNIX_EPOCH};

use hushvault_protocol::token::Issuers;
use serde::de::DeserializeOwned;
use serde_json::Value;

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap()
}

fn field<T: DeserializeOwned>(vector: &Value, name: &str) -> T {
    serde_json::from_value(vector[name].clone()).unwrap()
}

#[test]
fn tokens_from_two_ordinary_jwt_libraries_are_accepted() {
    let vector = &vectors()["tokens"];
    let issuers: Issuers = field(vector, "issuers");
    let now = UNIX_EPOCH + Duration::from_secs(field(vector, "now"));
    for token in field::<[String; 2]>(vector, "valid") {
        let bearer = issuers.verify(&token, &field(vector, "fleet"), now).unwrap();
        assert_eq!(bearer.account.as_str(), vector["account"]);
    }
}
