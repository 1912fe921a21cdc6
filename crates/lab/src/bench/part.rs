//! One load machine's share of a run.

use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

const MACHINES_AT_FULL_PACE: usize = 5;

/// Machine `index` of the `count` that play the clients of `site`, or of every site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    site: Option<usize>,
    index: usize,
    count: usize,
}

impl Part {
    pub const WHOLE: Self = Self {
        site: None,
        index: 0,
        count: 1,
    };

    /// Reads `I/N`.
    pub fn parse(text: &str, site: Option<usize>) -> Result<Self> {
        let numbers = text
            .split_once('/')
            .and_then(|(i, n)| Some((i.parse().ok()?, n.parse().ok()?)));
        let (index, count) = numbers
            .filter(|(index, count)| index < count)
            .with_context(|| {
                format!("\"{text}\" is no part; write I/N with I from 0 to N-1, such as 0/4")
            })?;
        Ok(Self { site, index, count })
    }

    /// The sites whose clients this part plays.
    pub fn sites(self, sites: usize) -> Range<usize> {
        self.site.map_or(0..sites, |site| site..site + 1)
    }

    /// This part's share of the fleet's traffic, by site.
    pub fn shares(self, fleet: &[f64]) -> Vec<f64> {
        let mine = self.sites(fleet.len());
        let share = |(site, share)| {
            if mine.contains(&site) {
                share / self.count as f64
            } else {
                0.0
            }
        };
        fleet.iter().enumerate().map(share).collect()
    }

    /// How many calls this part may keep open at a box, if a machine alone may keep `alone`. These steps go as
    /// fast as they are answered, so without a common bound each further machine would add to the overload.
    pub fn calls_per_box(self, alone: usize) -> usize {
        (alone * MACHINES_AT_FULL_PACE)
            .div_ceil(self.count)
            .min(alone)
    }

    /// This part's slice of `0..items`. The slices of all parts cover it exactly.
    pub fn slice(self, items: u64, sites: usize) -> Range<u64> {
        let (site, sites) = self.site.map_or((0, 1), |site| (site, sites));
        let (slot, slots) = (
            (site * self.count + self.index) as u64,
            (sites * self.count) as u64,
        );
        items * slot / slots..items * (slot + 1) / slots
    }

    /// The `nth` number that is this part's, where the parts of one site take turns.
    pub fn turn(self, nth: u64) -> u64 {
        nth * self.count as u64 + self.index as u64
    }

    /// Checks that these parts make up one whole run, so that a lost machine cannot pass for a lighter load.
    pub fn complete(parts: &[Self], sites: usize) -> Result<()> {
        let everywhere = parts.iter().filter(|part| part.site.is_none()).count();
        ensure!(
            everywhere == 0 || everywhere == parts.len(),
            "some parts name a site and some do not"
        );
        for site in (0..sites).map(|site| (everywhere == 0).then_some(site)) {
            let here: Vec<_> = parts.iter().filter(|part| part.site == site).collect();
            let count = here.first().map_or(1, |part| part.count);
            for wanted in (0..count).map(|index| Self { site, index, count }) {
                ensure!(here.contains(&&wanted), "part {wanted} is missing");
            }
            ensure!(
                here.len() == count,
                "there are {} parts like {}, not {count}",
                here.len(),
                here[0]
            );
        }
        Ok(())
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)?;
        self.site.map_or(Ok(()), |site| write!(f, "@{site}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn uneven() -> Vec<Part> {
        [("0/3", 0), ("1/3", 0), ("2/3", 0), ("0/1", 1)]
            .map(|(text, site)| Part::parse(text, Some(site)).unwrap())
            .into()
    }

    #[test]
    fn parts_cover_every_account_once_and_all_the_traffic() {
        let accounts: Vec<u64> = uneven()
            .iter()
            .flat_map(|part| part.slice(101, 2))
            .collect();
        assert_eq!(accounts, Vec::from_iter(0..101));
        assert_eq!(
            uneven()
                .iter()
                .flat_map(|part| part.shares(&[0.75, 0.25]))
                .sum::<f64>(),
            1.0
        );
    }

    #[test]
    fn many_machines_press_a_box_no_harder_than_a_few() {
        let together = |count| {
            Part {
                count,
                ..Part::WHOLE
            }
            .calls_per_box(40)
                * count
        };
        assert_eq!([1, 5, 50].map(together), [40, 200, 200]);
    }

    #[test]
    fn a_missing_or_repeated_part_is_noticed() {
        let parts = uneven();
        Part::complete(&parts, 2).unwrap();
        assert_eq!(
            Part::complete(&parts[1..], 2).unwrap_err().to_string(),
            "part 0/3@0 is missing"
        );
        assert!(Part::complete(&parts, 3).is_err());
        assert!(Part::complete(&[Part::WHOLE, Part::WHOLE], 2).is_err());
    }
}
