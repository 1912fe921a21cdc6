//! A charter's bytes. They are in every chip and in the fleet's id, so those of an older fleet must never change.
//!
//! Releases 0.1.0 and 0.2.0 had no field for the format or for `production`. So those share a number with `test_fleet`,
//! which they wrote as 0 or 1. They cannot decode any other, and so never take a later fleet for one of their own.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Charter, formats};

/// The bit of that number that lies above any format.
const PRODUCTION: u32 = 1 << 17;

impl Serialize for Charter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self {
            seats,
            custodians,
            threshold,
            issuers,
            guesses,
            allowance,
            deletions,
            writes,
            stretching,
            pepper,
            block_facts,
            format,
            test_fleet,
            production,
            tpm,
        } = self;
        let later = format.wrapping_sub(formats::unstated());
        let shared =
            PRODUCTION * u32::from(*production) + 2 * u32::from(later) + u32::from(*test_fleet);
        let people = (seats, custodians, threshold, issuers);
        let budgets = (guesses, allowance, deletions, writes);
        let rest = (stretching, pepper, block_facts, shared, tpm);
        (people, budgets, rest).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Charter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (people, budgets, rest) = Deserialize::deserialize(deserializer)?;
        let (seats, custodians, threshold, issuers) = people;
        let (guesses, allowance, deletions, writes) = budgets;
        let (stretching, pepper, block_facts, shared, tpm): (_, _, _, u32, _) = rest;
        let production = shared & PRODUCTION != 0;
        let later = u16::try_from((shared & !PRODUCTION) / 2).map_err(de::Error::custom)?;
        let (format, test_fleet) = (later.wrapping_add(formats::unstated()), shared % 2 == 1);
        Ok(Self {
            seats,
            custodians,
            threshold,
            issuers,
            guesses,
            allowance,
            deletions,
            writes,
            stretching,
            pepper,
            block_facts,
            format,
            test_fleet,
            production,
            tpm,
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::base::encode;

    #[test]
    fn only_a_later_format_changes_a_charters_bytes() {
        let mut charter = crate::fixtures::context(3).situation.charter;
        for (format, test_fleet, byte) in [(5, false, 0), (5, true, 1), (6, false, 2), (6, true, 3)]
        {
            (charter.format, charter.test_fleet) = (format, test_fleet);
            let bytes = encode(&charter);
            assert!(bytes.ends_with(&[byte, 0]));
            assert_eq!(postcard::from_bytes(&bytes), Ok(charter.clone()));
        }
    }
}
