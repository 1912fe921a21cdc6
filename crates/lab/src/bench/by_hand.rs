//! The two halves of a try on a bare connection, for clients that do not behave like the library.

use hushvault_client::{Connection, ConnectionError, Request, Stretched};
use hushvault_protocol::exchange::{Binding, ClientExchange, Share};
use hushvault_protocol::wire::{Begin, Finish, Response};

use super::recorder::Answer;

pub async fn begin(
    connection: &mut Connection,
    token: &str,
    binding: &Binding,
) -> Result<Response, ConnectionError> {
    connection.call(Request::Begin { token, body: &Begin { try_id: binding.try_id } }).await
}

pub async fn finish(
    connection: &mut Connection,
    binding: &Binding,
    password: &Stretched,
    box_share: &Share,
) -> Result<Answer, ConnectionError> {
    let proved = ClientExchange::prove(binding, password, box_share, &rand::random());
    let (exchange, share, proof) = proved.map_err(|_| ConnectionError::Garbled)?;
    let response = connection.call(Request::Finish { body: &Finish { share, proof } }).await?;
    let key = match &response {
        Response::Key { proof, parcel, .. } => {
            exchange.open(proof, parcel).ok().and_then(|wrapped| password.unwrap(&wrapped).ok())
        }
        _ => None,
    };
    Ok(Answer { key, ..response.into() })
}
