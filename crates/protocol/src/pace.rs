//! How a box tells a phone how long its commits take, so that the phone's timers fit any map, and where else to go.
//!
//! An answer has no room for that, so the first four bytes of its salt carry it. A client may ignore them.

use std::time::Duration;

use crate::envelope::Salt;
use crate::wire::Answer;

const MARK: u8 = b'p';
const STEP_MS: u64 = 10;
/// Sites are at most 350 ms apart. These bounds also keep a slow box from holding a phone for long.
const MOST_STEPS: (u8, u8) = (40, 80);

/// The time of a commit, as one box sees it. Zero means that it has measured none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pace {
    /// The last in its quickest log, which is what a right password waits for.
    pub nearest: Duration,
    /// The usual one in its slowest. A write or a wrong password may wait for any.
    pub farthest: Duration,
    /// The box is short of CPU, so phones should send fewer second copies. The greatest `farthest` stands for this.
    pub is_busy: bool,
}

impl Pace {
    pub fn to_bytes(self) -> [u8; 3] {
        let steps = |time: Duration, most: u8| {
            time.as_millis().div_ceil(STEP_MS.into()).min(most.into()) as u8
        };
        [
            MARK,
            steps(self.nearest, MOST_STEPS.0),
            match self.is_busy {
                true => MOST_STEPS.1,
                false => steps(self.farthest, MOST_STEPS.1 - 1),
            },
        ]
    }

    /// The salts of release 0.1.0 are wholly random. One in 6,700 passes for a pace, which can only delay a hedge.
    pub fn from_salt(&[mark, nearest, farthest, ..]: &Salt) -> Option<Self> {
        let time = |steps: u8| Duration::from_millis(STEP_MS * u64::from(steps));
        let is_valid =
            mark == MARK && nearest <= farthest.min(MOST_STEPS.0) && farthest <= MOST_STEPS.1;
        is_valid.then(|| Self {
            nearest: time(nearest),
            farthest: time(farthest),
            is_busy: farthest == MOST_STEPS.1,
        })
    }
}

/// A bit for each site that leads a lane which the account has not shut. Anywhere else its try takes a second round
/// trip. With no bit set, all sites are alike.
///
/// This shows an account's wear, so a byte of the box's share hides it from gateways. Only an `Exchange` tells it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QuickSites(u8);

impl QuickSites {
    pub fn of(sites: impl IntoIterator<Item = usize>) -> Self {
        let sites = sites.into_iter().filter(|site| *site < 8);
        Self(sites.fold(0, |bits, site| bits | 1 << site))
    }

    pub fn include(self, site: usize) -> bool {
        self.0 == 0 || self.0 & Self::of([site]).0 != 0
    }

    pub fn hide_in(self, salt: &mut Salt, answer: &Answer) {
        if let Answer::Exchange { share, .. } = answer {
            salt[3] = self.0 ^ share.0[16];
        }
    }

    pub fn from_salt(salt: &Salt, answer: &Answer) -> Option<Self> {
        let Answer::Exchange { share, .. } = answer else {
            return None;
        };
        Pace::from_salt(salt).map(|_| Self(salt[3] ^ share.0[16]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pace_is_rounded_up_and_bounded_and_other_bytes_are_none() {
        let pace = |ms: [u64; 2]| {
            let [nearest, farthest] = ms.map(Duration::from_millis);
            Pace {
                nearest,
                farthest,
                is_busy: ms[1] == 800,
            }
        };
        let read = |bytes: [u8; 3]| Pace::from_salt(&std::array::from_fn(|at| bytes[at % 3]));
        for (sent, got) in [
            ([0, 0], [0, 0]),
            ([81, 170], [90, 170]),
            ([9000, 9000], [400, 790]),
            ([90, 800], [90, 800]),
        ] {
            assert_eq!(read(pace(sent).to_bytes()), Some(pace(got)));
        }
        assert_eq!(
            [[MARK, 41, 50], [MARK, 9, 81], [MARK, 20, 19], [0, 9, 17]].map(read),
            [None; 4]
        );
    }
}
