//! The two halves of a try on a bare connection, for clients that do not behave like the library.

use hushvault_client::{Connection, ConnectionError, Request};
use hushvault_protocol::exchange::{Binding, Share, Try};
use hushvault_protocol::wire::{Begin, Finish, Response};

use super::recorder::Answer;

pub async fn begin(
    connection: &mut Connection,
    token: &str,
    share: Share,
) -> Result<Response, ConnectionError> {
    connection.call(Request::Begin { token, body: &Begin { share } }).await
}

pub async fn finish(
    connection: &mut Connection,
    binding: &Binding,
    typed: &Try,
    box_share: &Share,
) -> Result<Answer, ConnectionError> {
    let (exchange, proof) = typed.prove(binding, box_share).map_err(|_| ConnectionError::Garbled)?;
    let response = connection.call(Request::Finish { body: &Finish { proof } }).await?;
    let key = match &response {
        Response::Key { proof, parcel, .. } => {
            exchange.open(proof, parcel).ok().and_then(|wrapped| typed.password().unwrap(&wrapped).ok())
        }
        _ => None,
    };
    Ok(Answer { key, ..response.into() })
}
