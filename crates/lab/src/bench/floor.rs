//! What a try costs a box in cryptography alone: the yardstick for its CPU time on this machine.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use hushvault_core::charter::Charter;
use hushvault_core::keys::{Keys, Membership, Seed};
use hushvault_protocol::exchange::{Binding, BoxExchange, Try};
use hushvault_protocol::token::{Issuer, Issuers};
use hushvault_protocol::wire::SERVER_NAME;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{
    ClientConfig, ClientConnection, ConnectionCommon, NamedGroup, RootCertStore, ServerConfig,
    ServerConnection,
};

use super::people::{People, Typed};

const ROUNDS: usize = 501;

/// The median microseconds of the box's side of one handshake, one token and one exchange, in memory.
pub fn measure(charter: Charter) -> Result<f64> {
    // The fleet's own secrets never leave its boxes, and any others cost the same.
    let keys =
        Keys::new(&Membership { seed: Seed::new(rand::random()), charter, tenure: Default::default() });
    let server = hushvault_box::client_facing_tls(&keys, true, SystemTime::now());
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(hushvault_box::fleet_root(&keys).as_bytes())?)?;
    let client = ClientConfig::builder_with_provider(server.crypto_provider().clone());
    let client = Arc::new(
        client.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth(),
    );

    let round = |_| Ok(handshake(&client, &server)? + exchange(&keys)?);
    let mut times = (0..ROUNDS).map(round).collect::<Result<Vec<_>>>()?;
    times.sort();
    Ok(times[ROUNDS / 2].as_micros() as f64)
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = std::hint::black_box(work());
    *total += start.elapsed();
    result
}

fn handshake(client: &Arc<ClientConfig>, server: &Arc<ServerConfig>) -> Result<Duration> {
    let mut time = Duration::ZERO;
    let mut client = ClientConnection::new(client.clone(), SERVER_NAME.try_into()?)?;
    let mut server = timed(&mut time, || ServerConnection::new(server.clone()))?;
    let mut flight = Vec::new();
    while server.is_handshaking() {
        flight = answer(&mut client, &flight)?;
        flight = timed(&mut time, || answer(&mut server, &flight))?;
    }
    let group = server.negotiated_key_exchange_group().map(|group| group.name());
    ensure!(
        group == Some(NamedGroup::X25519MLKEM768),
        "the timed handshake used {group:?}, unlike a phone's"
    );
    Ok(time)
}

fn answer<Side>(end: &mut ConnectionCommon<Side>, mut flight: &[u8]) -> Result<Vec<u8>> {
    while !flight.is_empty() {
        end.read_tls(&mut flight)?;
        end.process_new_packets()?;
    }
    let mut reply = Vec::new();
    while end.wants_write() {
        end.write_tls(&mut reply)?;
    }
    Ok(reply)
}

fn exchange(keys: &Keys) -> Result<Duration> {
    let (mut time, person) = (Duration::ZERO, People::newcomer("floor", 0));
    let password = person.password(Typed::Right);
    let (verifier, wrapped) = (password.verifier(), password.wrap(&person.key()));
    let (issuer, now) = (Issuer::generate(), SystemTime::now());
    let token = issuer.mint(&keys.fleet(), &person.account, now, Duration::from_secs(60));
    let issuers = Issuers::from(&issuer);
    timed(&mut time, || issuers.verify(&token, &keys.fleet(), now))?;
    let binding = Binding { fleet: keys.fleet(), account: person.account };
    let share = Try::new(password, &rand::random()).share();
    let (in_box, _) = timed(&mut time, || BoxExchange::begin(binding, &verifier, share, &rand::random()))?;
    timed(&mut time, || {
        let (expected, reply) = in_box.finish();
        (expected, reply.release(&wrapped))
    });
    Ok(time)
}
