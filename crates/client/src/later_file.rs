//! Which signed fleet file may replace the one in use.

use hushvault_edge::signed_file::{SignedFileExt, Unfit};
use hushvault_protocol::signed_file::SignedFile;

use crate::{FleetFile, Stretching};

/// Why a file was not taken. The one in use stays as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotTaken {
    #[error("the fleet file in use names no root, so nothing can replace it; ship a newer one")]
    NoRoot,
    #[error(transparent)]
    Unfit(#[from] Unfit),
    #[error("it is older than the fleet file in use")]
    Older,
    #[error(
        "it changes the pepper or leaves the founders' bounds on the cost, so a box may be broken; report it"
    )]
    Weaker,
    #[error(
        "it names a predecessor, which only the app's own file may, so a box may be broken; report it"
    )]
    Predecessor,
}

/// The file, if it is the one `in_use` or a later one of the same fleet.
pub fn verify(signed: &SignedFile, in_use: &FleetFile) -> Result<FleetFile, NotTaken> {
    let file = signed.signed_by(&in_use.root.ok_or(NotTaken::NoRoot)?.0)?;
    // All test fleets have one root, since they have one seed.
    if file.fleet != in_use.fleet
        || file.root != in_use.root
        || file.test_fleet != in_use.test_fleet
    {
        return Err(Unfit::Forged.into());
    }
    // Every box can sign for the root, and a broken one must not weaken the records that phones make next.
    let least = in_use.least_stretching;
    if file.pepper != in_use.pepper
        || file.least_stretching != least
        || !file.stretching.lies_within(least, Stretching::MOST)
    {
        return Err(NotTaken::Weaker);
    }
    if file.serial < in_use.serial {
        return Err(NotTaken::Older);
    }
    if file.predecessor.is_some() {
        return Err(NotTaken::Predecessor);
    }
    let predecessor = in_use.predecessor.clone();
    Ok(FleetFile {
        predecessor,
        ..file
    })
}
