//! Whether a box holds every record. All that gives a copy up goes by this.

use serde::{Deserialize, Serialize};

/// Of one log. Best first, and a box has that of its worst log.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
pub enum Wholeness {
    #[strum(to_string = "holds every record")]
    Whole,
    /// Every seat's box has read its own disk, and has found the very same holes.
    #[strum(to_string = "holds every record but those that are on no box")]
    WholeButForTheLost,
    /// A majority has the same holes, and no box is known to be without them.
    #[strum(to_string = "lacks records that only a box or a file that is away may have")]
    Level,
    #[strum(to_string = "writing what a damaged block held again, from memory")]
    Rewriting,
    #[strum(to_string = "fetching records that it lacks")]
    Lacking,
    #[strum(to_string = "its disk fails to read some records; replace the disk if that lasts")]
    Unreadable,
    #[strum(to_string = "checking its disk")]
    Unchecked,
    #[strum(to_string = "catching up with the logs")]
    Behind,
}

impl Wholeness {
    /// Another box's disk may be given up on the strength of this one.
    pub fn is_a_copy(self) -> bool {
        self <= Self::WholeButForTheLost
    }

    /// It has read every page, and there is nothing left that it could fetch.
    pub fn has_caught_up(self) -> bool {
        self <= Self::Level
    }
}
