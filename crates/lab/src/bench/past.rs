//! How many wrong guesses accounts have had before a run.

use hushvault_protocol::GUESSES;
use serde::{Deserialize, Serialize};

/// An aged account has had this many recoveries, in which this share of the tries were mistyped.
const AGED: (i32, f64) = (10, 0.25);

/// The weights of accounts with no wrong guess, with one, and so on up to ten. Empty if all are new.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Written")]
pub struct Past(Vec<f64>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "`past` must be \"aged\" or a list of shares")]
enum Written {
    Name(Name),
    Shares(Vec<f64>),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Name {
    Aged,
}

impl Past {
    /// The negative binomial distribution. Whoever would have had ten or more is locked.
    fn aged() -> Self {
        let (recoveries, typo) = AGED;
        let mut shares = vec![(1.0 - typo).powi(recoveries)];
        for wrong in 1..i32::from(GUESSES) {
            let ratio = typo * f64::from(recoveries + wrong - 1) / f64::from(wrong);
            shares.push(shares[shares.len() - 1] * ratio);
        }
        shares.push(1.0 - shares.iter().sum::<f64>());
        Self(shares)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The wrong guesses of the account at this quantile, which is at least 0 and below 1.
    pub fn wrong_guesses(&self, quantile: f64) -> u8 {
        let (point, mut below) = (quantile * self.0.iter().sum::<f64>(), 0.0);
        let reaches = |share: &f64| {
            below += share;
            point < below
        };
        self.0.iter().position(reaches).unwrap_or(0) as u8
    }
}

impl TryFrom<Written> for Past {
    type Error = &'static str;

    fn try_from(written: Written) -> Result<Self, Self::Error> {
        let shares = match written {
            Written::Name(Name::Aged) => return Ok(Self::aged()),
            Written::Shares(shares) => shares,
        };
        let has_weight = shares.is_empty() || shares.iter().sum::<f64>().is_normal();
        if shares.len() > usize::from(GUESSES) + 1 {
            Err("`past` can have at most 11 shares, for 0 to 10 wrong guesses")
        } else if !has_weight || shares.iter().any(|share| *share < 0.0) {
            Err("the shares of `past` must be 0 or more, and not all 0")
        } else {
            Ok(Self(shares))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percent(past: &Past, wrong: std::ops::RangeInclusive<u8>) -> usize {
        let accounts = (0..100).map(|at| past.wrong_guesses((f64::from(at) + 0.5) / 100.0));
        accounts.filter(|count| wrong.contains(count)).count()
    }

    #[test]
    fn of_aged_accounts_94_percent_have_a_wrong_guess_and_14_have_six_to_nine() {
        let shares = [1..=10, 6..=9, 10..=10].map(|wrong| percent(&Past::aged(), wrong));
        assert_eq!(shares, [94, 14, 1]);
    }

    #[test]
    fn shares_are_normalised() {
        let past = Past(vec![0.0, 3.0, 0.0, 1.0]);
        assert_eq!([1..=1, 3..=3].map(|wrong| percent(&past, wrong)), [75, 25]);
        assert_eq!(past.wrong_guesses(0.0), 1);
    }
}
