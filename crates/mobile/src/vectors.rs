//! Lets a check see that text and bytes cross the boundary unchanged, by `docs/vectors.json`.

use hushvault_client::pepper::Pepper;
use hushvault_client::{AccountId, BackupKey, Spelling, Stretching};
use serde_json::json;

/// The verifier and the wrapped key of a vector's record, in hex. It panics at a malformed vector.
#[uniffi::export]
pub fn raw_vector(
    fleet: String,
    name: String,
    pepper: Option<String>,
    password: String,
    cost: Stretching,
    key: BackupKey,
) -> Vec<String> {
    let fleet = serde_json::from_value(json!(fleet)).expect("a fleet's id");
    let account = AccountId::new(name).expect("a name");
    let pepper: Option<Pepper> = serde_json::from_value(json!(pepper)).expect("a pepper");
    let stretched = crate::password(password)
        .stretch_as(Spelling::Nfkc, &fleet, &account, pepper.as_ref(), cost)
        .expect("a cost");
    serde_json::from_value(json!([stretched.verifier(), stretched.wrap(&key)]))
        .expect("both are hex")
}
