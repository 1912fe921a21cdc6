//! What the charter of a fleet on TPMs says about its hardware, and about the code that may run on it.

use hushvault_protocol::public_bytes;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::governance::amendment::{Amendment, InForce, Provision};
use crate::governance::order::{Order, OrderError, OrderId, Signed};

public_bytes! {
    /// The value that measured boot leaves in a TPM's register once it has started one release.
    Measurement, 32
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TpmTerms {
    /// The root certificates of those who make TPMs, in PEM.
    pub makers: Vec<String>,
    pub approvals: Approvals,
}

/// The only programs that may hold the fleet's secrets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approvals {
    /// It only rises, so a release that was retired for a flaw cannot come back under its own version.
    pub least_version: u32,
    pub releases: Vec<Release>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub version: u32,
    pub measurement: Measurement,
}

/// Approvals, with the serial of the amendment that made them. The founders' have serial 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedApprovals {
    pub serial: u32,
    pub approvals: Approvals,
}

/// Approvals as the custodians gave them. The seed is enough to forge a ledger or a frame, but not these.
#[derive(Serialize, Deserialize)]
pub(crate) struct SignedApprovals {
    /// Every change of custodians before them.
    successions: Vec<Signed<Amendment>>,
    approvals: Box<Signed<Amendment>>,
}

/// Changes of custodians, from the founders on. Each is signed by those whom the one before appointed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage(pub Vec<OrderId>);

impl Lineage {
    /// `founding` comes from the chip, and not from a ledger.
    pub(crate) fn among<'a>(
        founding: &InForce,
        amendments: impl Iterator<Item = &'a Signed<Amendment>>,
    ) -> Option<(Self, InForce)> {
        let (mut ids, mut in_office) = (Vec::new(), founding.clone());
        for signed in amendments.filter(|it| it.order.is_succession()) {
            in_office = in_office.succeeded_by(signed)?;
            ids.push(OrderId::of(signed.order.digest()));
        }
        Some((Self(ids), in_office))
    }
}

impl SignedApprovals {
    /// The latest among all of a log's amendments.
    pub fn among<'a>(amendments: impl Iterator<Item = &'a Signed<Amendment>>) -> Option<Self> {
        let all = Vec::from_iter(amendments);
        let at = (all.iter()).rposition(|it| matches!(it.order.change, Provision::Releases(_)))?;
        let successions = all[..at].iter().filter(|it| it.order.is_succession());
        Some(Self {
            successions: successions.copied().cloned().collect(),
            approvals: all[at].clone().into(),
        })
    }

    /// Whether they come after all that a log has, and from its custodians or their heirs.
    pub fn could_follow(&self, in_force: &InForce) -> bool {
        let in_office = in_force.after(None, &self.successions);
        self.approvals.order.serial > in_force.serial() && self.approvals.check(&in_office).is_ok()
    }

    /// Their signers may have left office since, so a TPM must be shown their lineage too.
    pub fn verify(self, founding: &InForce) -> Option<(DatedApprovals, Lineage)> {
        let (lineage, in_office) = Lineage::among(founding, self.successions.iter())?;
        self.approvals.check(&in_office.charter).ok()?;
        let Amendment {
            fleet,
            serial,
            change: Provision::Releases(approvals),
            ..
        } = self.approvals.order
        else {
            return None;
        };
        (fleet == founding.fleet && approvals.is_valid())
            .then_some((DatedApprovals { serial, approvals }, lineage))
    }
}

impl Approvals {
    /// Each takes room in a TPM's memory, which is small.
    pub const MAX_RELEASES: usize = 4;

    pub fn cover(&self, measurement: Measurement) -> bool {
        self.releases
            .iter()
            .any(|release| release.measurement == measurement)
    }

    /// A TPM would seal a repeated release twice, and in the end have no room for the next approvals.
    pub fn is_valid(&self) -> bool {
        let different = BTreeSet::from_iter(self.releases.iter().map(|it| it.measurement.0));
        (1..=Self::MAX_RELEASES).contains(&self.releases.len())
            && different.len() == self.releases.len()
            && self
                .releases
                .iter()
                .all(|release| release.version >= self.least_version)
    }

    /// Retiring every release at once would lose the secrets for good if the new measurements were mistyped.
    pub(crate) fn may_follow(&self, old: Option<&TpmTerms>) -> Result<(), OrderError> {
        let old = &old.ok_or(OrderError::NoTpms)?.approvals;
        let keeps_one = old
            .releases
            .iter()
            .any(|release| self.releases.contains(release));
        if keeps_one && self.least_version >= old.least_version {
            Ok(())
        } else {
            Err(OrderError::BadReleases)
        }
    }
}

impl InForce {
    /// `None` in a fleet of stand-in chips, where nothing could enforce them.
    pub fn approvals(&self) -> Option<DatedApprovals> {
        let approvals = self.charter.tpm.as_ref()?.approvals.clone();
        Some(DatedApprovals {
            serial: self.releases_serial,
            approvals,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn approvals(least_version: u32, versions: &[u8]) -> Approvals {
        let release = |&n| Release {
            version: u32::from(n),
            measurement: Measurement([n; 32]),
        };
        Approvals {
            least_version,
            releases: versions.iter().map(release).collect(),
        }
    }

    fn amended(in_force: &InForce, approvals: Approvals) -> Result<InForce, OrderError> {
        let change = Provision::Releases(approvals);
        in_force.preview(&Amendment {
            fleet: in_force.fleet,
            serial: in_force.serial() + 1,
            nonce: 0,
            change,
        })
    }

    #[test]
    fn the_least_version_only_rises_and_one_known_release_always_stays() {
        let mut in_force = crate::fixtures::context(3).keys.founding().clone();
        assert_eq!(
            amended(&in_force, approvals(1, &[1])),
            Err(OrderError::NoTpms)
        );

        in_force.charter.tpm = Some(TpmTerms {
            makers: vec!["a root".into()],
            approvals: approvals(1, &[1]),
        });
        assert_eq!(
            amended(&in_force, approvals(2, &[2])),
            Err(OrderError::BadReleases)
        );
        let both = amended(&in_force, approvals(1, &[1, 2])).unwrap();
        let later = amended(&both, approvals(2, &[2])).unwrap();
        assert_eq!(
            later.approvals(),
            Some(DatedApprovals {
                serial: 2,
                approvals: approvals(2, &[2])
            })
        );
        for back in [
            approvals(1, &[1, 2]),
            approvals(2, &[1, 2]),
            approvals(2, &[2, 3, 4, 5, 6]),
        ] {
            assert!(amended(&later, back).is_err());
        }
    }

    #[test]
    fn no_release_is_approved_twice_under_any_version() {
        let mut twice = approvals(1, &[1, 2, 2]);
        assert!(!twice.is_valid());
        twice.releases[2].version = 3;
        assert!(!twice.is_valid() && approvals(1, &[1, 2, 3]).is_valid());
    }
}
