//! The fleet file, checked once and shared by every session.

use std::sync::Arc;

use hushvault_edge::envelope::{BadFleetKey, Recipient};
use hushvault_protocol::FleetId;
use hushvault_protocol::fleet::BadStretching;

use crate::later_file::NotTaken;
use crate::{FleetFile, Gateway};

pub struct Fleet {
    file: Arc<FleetFile>,
    pub(crate) recipient: Recipient,
}

#[derive(Debug, thiserror::Error)]
pub enum BadFleet {
    #[error("the fleet file's gateway_roots are not PEM certificates; get the file again")]
    Roots,
    #[error("the fleet file lists no gateways; get the file again")]
    NoGateways,
    #[error(
        "the fleet file's gateway {0} is not a URL such as https://vault.example; get the file again"
    )]
    Url(String),
    #[error(
        "the fleet file is a test fleet's, whose secrets are public; never give it a real password or key"
    )]
    TestFleet,
    #[error(
        "the fleet file's predecessor must be another fleet, with a root and no predecessor of its own"
    )]
    Predecessor,
    #[error(transparent)]
    Key(#[from] BadFleetKey),
    #[error(transparent)]
    Stretching(#[from] BadStretching),
    #[error("the signed fleet file was not taken: {0}")]
    NotTaken(#[from] NotTaken),
}

/// One gateway of the fleet file. The file's `nearest` counts as a site after the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayId {
    pub site: usize,
    pub number: usize,
}

impl Fleet {
    pub fn new(file: FleetFile) -> Result<Self, BadFleet> {
        if file.test_fleet || file.predecessor.iter().any(|it| it.test_fleet) {
            Err(BadFleet::TestFleet)
        } else {
            Self::allowing_test_fleets(file)
        }
    }

    /// For load tests, never for an app: anyone can read the keys in a test fleet.
    // It lets a load test use a fleet from `fill`, where enrolling 600 million accounts would take three and a half
    // days, by arithmetic. It is off because that fleet's seed is public. Turn it on only for such tests. See
    // journal/no-way-out-of-a-chip.md and journal/filling-a-fleet.md.
    pub fn allowing_test_fleets(file: FleetFile) -> Result<Self, BadFleet> {
        file.stretching.validate()?;
        if file.sites.iter().all(Vec::is_empty) && file.nearest.is_none() {
            return Err(BadFleet::NoGateways);
        }
        let is_unfit = |old: &FleetFile| {
            old.fleet == file.fleet || old.root.is_none() || old.predecessor.is_some()
        };
        if file.predecessor.as_deref().is_some_and(is_unfit) {
            return Err(BadFleet::Predecessor);
        }
        Ok(Self {
            recipient: Recipient::new(file.fleet, &file.key)?,
            file: file.into(),
        })
    }

    pub fn file(&self) -> &Arc<FleetFile> {
        &self.file
    }

    pub fn id(&self) -> FleetId {
        self.file.fleet
    }

    pub fn gateway(&self, id: GatewayId) -> &Gateway {
        &self.site(id.site)[id.number]
    }

    pub fn gateways(&self) -> impl Iterator<Item = GatewayId> {
        (0..=self.file.sites.len()).flat_map(|site| {
            (0..self.site(site).len()).map(move |number| GatewayId { site, number })
        })
    }

    pub(super) fn site(&self, site: usize) -> &[Gateway] {
        self.file
            .sites
            .get(site)
            .map_or(self.file.nearest.as_slice(), Vec::as_slice)
    }
}
