//! The pepper secret in k-of-n shares: Shamir's scheme over GF(256), from `vsss-rs`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use hushvault_client::pepper::{PepperFingerprint, PepperSecret};
use hushvault_protocol::format::Format;
use hushvault_protocol::{public_bytes, secret_bytes};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use vsss_rs::Gf256;
use zeroize::Zeroizing;

/// How many choices among the shares are tried. That is all of them, for up to 16 shares.
const MAX_CHOICES: usize = 12_870;

secret_bytes! {
    /// The holder's number as `x`, and then one `y` for each byte of the secret.
    Points, 33
}

public_bytes! {
    /// The start of the SHA-256 of a share's points. It tells which share has rotted or was mistyped.
    Checksum, 4
}

/// What one holder keeps, as a file.
#[derive(Serialize, Deserialize)]
pub struct Share {
    version: Format<1>,
    fingerprint: PepperFingerprint,
    threshold: u8,
    points: Points,
    checksum: Checksum,
}

impl Share {
    /// It must be whole, and of the secret with this fingerprint.
    pub fn check(&self, founders: PepperFingerprint) -> Result<()> {
        ensure!(self.checksum == checksum(&self.points), "it is damaged");
        ensure!(self.fingerprint == founders, "it is of another secret");
        Ok(())
    }
}

/// Fewer than `threshold` of the shares say nothing about the secret.
pub fn split(secret: &PepperSecret, threshold: u8, holders: u8) -> Result<Vec<Share>> {
    ensure!(
        (2..holders).contains(&threshold),
        "the threshold must be at least 2, so that no holder has the secret, and below the number of shares, so that one may be lost"
    );
    let split = Gf256::split_bytes(
        threshold.into(),
        holders.into(),
        secret.expose(),
        rand::rng(),
    );
    let split = Zeroizing::new(split.map_err(|error| anyhow!("cannot split: {error}"))?);
    let shares = split.iter().map(|bytes| {
        let points = Points::new(bytes[..].try_into()?);
        Ok(Share {
            version: Format,
            fingerprint: secret.fingerprint(),
            threshold,
            checksum: checksum(&points),
            points,
        })
    });
    shares.collect()
}

/// Gives the founders' secret or an error, and never another secret. With it come the places of the shares that did not
/// fit those that gave it: they are of another split, or false.
pub fn restore(
    shares: &[Share],
    founders: PepperFingerprint,
) -> Result<(PepperSecret, Vec<usize>)> {
    let thresholds = BTreeSet::from_iter(shares.iter().map(|it| usize::from(it.threshold)));
    let least = *thresholds.first().context("there are no shares")?;
    let distinct = Vec::from_iter(shares.iter().unique_by(|it| it.points.expose()));
    ensure!(
        distinct.len() >= least,
        "the secret takes {least} shares; bring more, and each holder's once"
    );
    let counts = std::iter::once(distinct.len()).chain(thresholds);
    let mut choices = counts.flat_map(|count| {
        let all = distinct.iter().copied().combinations(count);
        all.take(MAX_CHOICES)
    });
    let (fitting, secret) = choices
        .find_map(|chosen| combine(&chosen, founders).map(|secret| (chosen, secret)))
        .context("these shares do not give the founders' secret; they may be from different splits, or one is false")?;
    let fits = |share: &Share| {
        let others = fitting
            .iter()
            .filter(|it| it.points.expose() != share.points.expose());
        combine(&Vec::from_iter(others.copied().chain([share])), founders).is_some()
    };
    Ok((secret, shares.iter().positions(|it| !fits(it)).collect()))
}

fn combine(shares: &[&Share], founders: PepperFingerprint) -> Option<PepperSecret> {
    let points = shares.iter().map(|share| share.points.expose().to_vec());
    let points = Zeroizing::new(points.collect::<Vec<_>>());
    let bytes = Zeroizing::new(Gf256::combine_bytes(&*points).ok()?);
    Some(PepperSecret::new(bytes[..].try_into().ok()?)).filter(|it| it.fingerprint() == founders)
}

fn checksum(points: &Points) -> Checksum {
    let digest = digest(&SHA256, points.expose());
    Checksum(std::array::from_fn(|at| digest.as_ref()[at]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pepper::generate;

    #[test]
    fn any_three_of_five_restore_the_secret_and_no_two_do() {
        let secret = generate();
        for chosen in 0..32_u32 {
            let mut shares = split(&secret, 3, 5).unwrap();
            shares.retain(|share| chosen >> (share.points.expose()[0] - 1) & 1 == 1);
            // The files' own word on the threshold must not be what stops two holders.
            shares.iter_mut().for_each(|share| share.threshold = 1);
            let restored = restore(&shares, secret.fingerprint()).ok();
            assert_eq!(
                restored.map(|it| *it.0.expose()),
                (chosen.count_ones() >= 3).then_some(*secret.expose())
            );
        }
    }

    #[test]
    fn shares_of_two_splits_give_an_error_and_no_secret() {
        let secret = generate();
        let [mut old, mut new] = [(); 2].map(|()| split(&secret, 2, 3).unwrap());
        let mixed = [old.remove(0), new.remove(1)];
        assert!(restore(&mixed, secret.fingerprint()).is_err());
    }

    /// Shares lie in safes for years, so no later release of ours or of the library may read them differently.
    #[test]
    fn the_field_is_that_of_aes() {
        // On the line y = s + 0x57·x. FIPS 197 works out that 0x57·0x83 is 0xc1, and 0x57·0x13 is 0xfe.
        let secret = PepperSecret::new([0x2a; 32]);
        let shares = [(0x83, 0xc1), (0x13, 0xfe)].map(|(x, product)| {
            let mut points = [0x2a ^ product; 33];
            points[0] = x;
            Share {
                points: Points::new(points),
                ..split(&secret, 2, 3).unwrap().remove(0)
            }
        });
        assert!(restore(&shares, secret.fingerprint()).is_ok());
    }

    /// See `journal/bugs/one-stray-share-stops-a-restore.md`.
    #[test]
    fn three_good_shares_restore_the_secret_beside_one_of_another_split() {
        let secret = generate();
        for (good, place, number, threshold) in itertools::iproduct!(3..=5, 0..=3, 0..5, 2..=4) {
            let mut shares = split(&secret, 3, 5).unwrap();
            shares.truncate(good);
            assert_eq!(restore(&shares, secret.fingerprint()).unwrap().1, [0; 0]);
            shares.insert(place, split(&secret, threshold, 5).unwrap().remove(number));
            let (restored, strays) = restore(&shares, secret.fingerprint()).unwrap();
            assert_eq!((restored.expose(), strays), (secret.expose(), vec![place]));
        }
    }
}
