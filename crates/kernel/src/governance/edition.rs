//! An edition: the part of the fleet's file that custodians may change. A box signs no other file.
//!
//! The fleet's id, root and key are no part of it, so not even custodians can have the fleet vouch for a key
//! that is not its own. Its serial is its amendment's, so nobody can skip to the last one.

use hushvault_protocol::fleet::{FleetFile, Gateway, Stretching};
use serde::{Deserialize, Serialize};

use crate::governance::amendment::InForce;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    pub stretching: Stretching,
    pub sites: Vec<Vec<Gateway>>,
    pub nearest: Option<Gateway>,
    pub gateway_roots: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fleet file is not valid: {0}")]
pub struct BadEdition(&'static str);

impl Edition {
    const MAX_BYTES: usize = 8 << 10;

    pub fn replacing(&self, founding: FleetFile, serial: u32) -> FleetFile {
        FleetFile {
            serial,
            stretching: self.stretching,
            sites: self.sites.clone(),
            nearest: self.nearest.clone(),
            gateway_roots: self.gateway_roots.clone(),
            ..founding
        }
    }

    pub(crate) fn may_follow(&self, in_force: &InForce) -> Result<(), BadEdition> {
        let rule = |holds: bool, otherwise| holds.then_some(()).ok_or(BadEdition(otherwise));
        // A record keeps its cost for life. A cheap one stays cheap to guess at, and one beyond the clients'
        // bound could not be recovered once a later edition has named another.
        let (cost, founding) = (self.stretching, in_force.charter.stretching);
        rule(
            cost.validate().is_ok() && cost.lies_within(founding, Stretching::MOST),
            "its cost must be from the founders' to 256 MiB and 12 passes, with no more lanes than theirs",
        )?;
        rule(
            self.sites.len() == in_force.target.sites().len(),
            "it must list as many sites as the charter, since apps name them by number",
        )?;
        let addresses = || self.sites.iter().flatten().chain(&self.nearest);
        rule(addresses().next().is_some(), "it lists no gateway")?;
        rule(
            addresses().all(is_plain),
            "a gateway is not a plain address such as https://vault.example",
        )?;
        rule(
            crate::base::encode(self).len() <= Self::MAX_BYTES,
            "its addresses and roots take more than 8 KiB",
        )
    }
}

/// Custodians must see where it leads: no `user@`, no look-alike letters, and nothing that draws on a terminal.
fn is_plain(gateway: &Gateway) -> bool {
    let is_host = |text: &str| {
        !text.is_empty()
            && text
                .bytes()
                .all(|it| it.is_ascii_alphanumeric() || b"-.:[]".contains(&it))
    };
    gateway
        .url
        .strip_prefix("https://")
        .or(gateway.url.strip_prefix("http://"))
        .is_some_and(is_host)
        && gateway.datagrams.as_deref().is_none_or(is_host)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::governance::amendment::{Amendment, Provision};
    use crate::governance::order::OrderError;

    fn founding() -> (InForce, Edition) {
        let mut in_force = crate::fixtures::context(3).keys.founding().clone();
        in_force.charter.stretching = Stretching::STANDARD;
        let site = vec![Gateway {
            url: "https://[::1]:443".into(),
            datagrams: None,
            addresses: vec![[192, 0, 2, 1].into()],
        }];
        let sites = vec![site; usize::from(in_force.charter.seats[2].site) + 1];
        (
            in_force,
            Edition {
                stretching: Stretching::STANDARD,
                sites,
                nearest: None,
                gateway_roots: None,
            },
        )
    }

    fn amended(in_force: &InForce, edition: Edition) -> Result<InForce, OrderError> {
        let change = Provision::FleetFile(edition);
        in_force.preview(&Amendment {
            fleet: in_force.fleet,
            serial: in_force.serial() + 1,
            nonce: 0,
            change,
        })
    }

    #[test]
    fn a_cost_may_rise_and_come_back_but_never_fall_below_the_founders() {
        let (in_force, edition) = founding();
        let at = |memory_kib, passes, lanes| Edition {
            stretching: Stretching {
                memory_kib,
                passes,
                lanes,
            },
            ..edition.clone()
        };
        let dearer = amended(&in_force, at(256 << 10, 12, 1)).unwrap();
        assert!(amended(&dearer, edition.clone()).is_ok());
        for (kib, passes, lanes) in [
            (65_535, 3, 4),
            (65_536, 2, 4),
            (65_536, 3, 5),
            (262_145, 3, 4),
            (65_536, 13, 4),
        ] {
            assert!(amended(&dearer, at(kib, passes, lanes)).is_err());
        }
    }

    #[test]
    fn an_address_that_could_mislead_a_custodian_is_refused() {
        let (in_force, edition) = founding();
        for url in [
            "https://vault.example@evil.example",
            "https://v\u{430}ult.example",
            "https://a\r",
            "ftp://a",
            "http://",
        ] {
            let nearest = Some(Gateway {
                url: url.into(),
                datagrams: None,
                addresses: vec![],
            });
            assert!(
                amended(
                    &in_force,
                    Edition {
                        nearest,
                        ..edition.clone()
                    }
                )
                .is_err(),
                "{url}"
            );
        }
        for sites in [vec![], vec![vec![]; edition.sites.len()]] {
            assert!(
                amended(
                    &in_force,
                    Edition {
                        sites,
                        ..edition.clone()
                    }
                )
                .is_err()
            );
        }
    }

    #[test]
    fn editions_survive_the_logs_format_and_only_the_latest_takes_room() {
        let (mut in_force, edition) = founding();
        let with_roots = |bytes| Edition {
            gateway_roots: Some("A".repeat(bytes)),
            ..edition.clone()
        };
        assert!(amended(&in_force, with_roots(Edition::MAX_BYTES)).is_err());
        for _ in 0..100 {
            in_force = amended(&in_force, with_roots(8000)).unwrap();
        }
        assert!(crate::base::encode(&in_force).len() < 9000);
        assert_eq!(
            postcard::from_bytes(&crate::base::encode(&in_force)),
            Ok(in_force)
        );
    }
}
