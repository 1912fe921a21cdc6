//! Taking a later fleet file. Nothing here is on a call's path: an `Account` keeps the file that it was made with.

use std::io;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use hushvault_edge::signed_file;
use rand::seq::SliceRandom;

use super::http::Line;
use super::race::{Dialer, Listed};
use super::transport::Route;
use super::{Client, Edition};
use crate::later_file::{self, NotTaken};
use crate::machine::{Fleet, GatewayId};
use crate::{BadFleet, FleetFile};

/// For one gateway. A fetch takes three round trips, and nobody is waiting for it.
const FETCH_WITHIN: Duration = Duration::from_secs(5);

impl Client {
    /// Asks the gateways for a later fleet file. If there is one, accounts that are made from now on use it, and
    /// this gives its bytes: keep them, and give them to [`Client::adopt`] at the app's next start.
    ///
    /// Spawn it when the app starts, and at most daily after that. Never make a call wait for it.
    pub async fn refresh(&self) -> Option<Vec<u8>> {
        let in_use = self.edition();
        in_use.fleet.file().root?;
        for gateway in in_any_order(&in_use.fleet) {
            let Some((file, signed)) = self.fetch(&in_use, gateway).await else {
                continue;
            };
            if file.serial == in_use.fleet.file().serial {
                return None;
            }
            let later = Edition::of(Fleet::allowing_test_fleets(file).ok()?).ok()?;
            // A file whose addresses are all mistyped or dead could never be replaced, since the next comes from them.
            return (self.is_served(&later).await && self.advance_to(later)).then_some(signed);
        }
        None
    }

    /// Takes what [`Client::refresh`] gave earlier, or a signed file that came any other way. It is checked anew, so
    /// it may be kept anywhere. After an error the client goes on as before. It sends nothing.
    pub fn adopt(&self, signed: &[u8]) -> Result<(), BadFleet> {
        let file = verify(signed, &self.fleet())?;
        // `verify` has seen to it that only a test fleet's file follows a test fleet's.
        self.advance_to(Edition::of(Fleet::allowing_test_fleets(file)?)?);
        Ok(())
    }

    /// For operators: each gateway's URL, and a request to it over HTTPS that needs no pass.
    #[doc(hidden)]
    pub fn visit_gateways(
        &self,
    ) -> impl Iterator<Item = (String, impl Future<Output = io::Result<Vec<u8>>>)> {
        let edition = self.edition();
        let gateways = Vec::from_iter(edition.fleet.gateways()).into_iter();
        gateways.map(move |gateway| {
            let (url, edition) = (edition.fleet.gateway(gateway).url.clone(), edition.clone());
            (url, async move { self.download(&edition, gateway).await })
        })
    }

    /// The serials are compared under the lock, or two refreshes at once could end on the older file.
    fn advance_to(&self, later: Edition) -> bool {
        let mut in_use = self
            .0
            .edition
            .write()
            .unwrap_or_else(PoisonError::into_inner);
        let is_later = later.fleet.file().serial > in_use.fleet.file().serial;
        if is_later {
            *in_use = Arc::new(later);
        }
        is_later
    }

    async fn is_served(&self, edition: &Edition) -> bool {
        for gateway in in_any_order(&edition.fleet) {
            if self.fetch(edition, gateway).await.is_some() {
                return true;
            }
        }
        false
    }

    async fn download(&self, edition: &Edition, gateway: GatewayId) -> io::Result<Vec<u8>> {
        let (in_use, address) = (edition.fleet.file(), edition.http.address(gateway));
        let to_site = (gateway.site < in_use.sites.len()).then_some(gateway.site);
        let fetch = async {
            let route = Route {
                from_site: None,
                to_site,
                address,
            };
            // Nobody is waiting, and the name outlasts the addresses that a later file is to replace.
            let listed = Listed {
                addresses: &edition.fleet.gateway(gateway).addresses,
                are_suspect: true,
            };
            let connection = Dialer::new(self.clone()).connect(route, listed).await?;
            edition
                .http
                .fleet_file(Line::New(connection), gateway)
                .await
        };
        tokio::time::timeout(FETCH_WITHIN, fetch).await?
    }

    /// The gateway's file and its bytes, if it is genuine and no older than `edition`.
    async fn fetch(&self, edition: &Edition, gateway: GatewayId) -> Option<(FleetFile, Vec<u8>)> {
        let (in_use, signed) = (
            edition.fleet.file(),
            self.download(edition, gateway).await.ok()?,
        );
        let file = match &signed[..] {
            // The gateway has only ever heard of the founders' file, which nobody signs.
            [] if in_use.serial == 0 => Ok(FleetFile::clone(in_use)),
            signed => verify(signed, in_use),
        };
        Some((file.ok()?, signed))
    }
}

fn verify(signed: &[u8], in_use: &FleetFile) -> Result<FleetFile, NotTaken> {
    later_file::verify(&signed_file::parse(signed)?, in_use)
}

/// So no one gateway can keep a phone on an old file for long, and none gets all the requests.
fn in_any_order(fleet: &Fleet) -> Vec<GatewayId> {
    let mut gateways: Vec<_> = fleet.gateways().collect();
    gateways.shuffle(&mut rand::rng());
    gateways
}
