//! Whom a fault hits.

use std::fmt;

use anyhow::{Result, bail, ensure};
use rand::Rng;
use rand::seq::index::sample;
use serde::{Deserialize, Serialize};

use crate::folder::{Layout, Member};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    /// With its gateways.
    Site(usize),
    /// Of one site.
    Boxes(usize),
    Box(usize),
    /// Several boxes, with a bit for each.
    These(u128),
    Gateway(usize),
    Random(usize),
    Leaders(usize),
    /// What joins the boxes and gateways of two sites. A fault in one direction is seen from the first.
    Link(usize, usize),
    /// Every box and gateway.
    All,
}

impl Target {
    /// Each number must be below 128.
    pub fn these(boxes: impl IntoIterator<Item = usize>) -> Self {
        Self::These(boxes.into_iter().fold(0, |bits, number| bits | 1 << number))
    }

    pub fn fits(self, layout: &Layout) -> bool {
        match self {
            Self::Site(site) | Self::Boxes(site) => site < layout.sites(),
            Self::Box(number) => number < layout.boxes.len(),
            Self::These(bits) => numbers(bits).all(|number| number < layout.boxes.len()),
            Self::Gateway(number) => number < layout.gateways.len(),
            Self::Random(count) | Self::Leaders(count) => count <= layout.boxes.len(),
            Self::Link(one, other) => one.max(other) < layout.sites(),
            Self::All => true,
        }
    }

    /// `None` for leaders, who are known only when the time comes.
    pub fn members(self, layout: &Layout, random: &mut impl Rng) -> Option<Vec<Member>> {
        Some(match self {
            Self::Site(site) => layout.members_in(site),
            Self::Boxes(site) => layout.boxes_in(site..site + 1).map(Member::Box).collect(),
            Self::Box(number) => vec![Member::Box(number)],
            Self::These(bits) => numbers(bits).map(Member::Box).collect(),
            Self::Gateway(number) => vec![Member::Gateway(number)],
            Self::Random(count) => sample(random, layout.boxes.len(), count)
                .iter()
                .map(Member::Box)
                .collect(),
            Self::Leaders(_) => return None,
            Self::Link(..) => Vec::new(),
            Self::All => layout.members().collect(),
        })
    }

    /// The groups whose members still reach one another in a cut. Boxes that were picked one by one do not.
    pub fn islands(self, members: &[Member]) -> Vec<Vec<Member>> {
        match self {
            Self::Site(_) | Self::Boxes(_) => vec![members.into()],
            _ => members.iter().map(|member| vec![*member]).collect(),
        }
    }
}

fn numbers(bits: u128) -> impl Iterator<Item = usize> {
    (0..128).filter(move |number| bits >> number & 1 == 1)
}

/// An order for planned restarts, in which a site's boxes, and its gateways, are as far apart as they can be.
pub fn in_turn(members: &[Member], layout: &Layout) -> Vec<Member> {
    let progress = |member: &Member| {
        let site = layout.place(*member).site;
        let like = if member.is_box() {
            layout.boxes_in(site..site + 1)
        } else {
            layout.gateways_in(site)
        };
        (2 * (member.number() - like.start) + 1) * 1000 / like.len()
    };
    let mut members = members.to_vec();
    members.sort_by_key(|member| (progress(member), *member));
    members
}

impl TryFrom<String> for Target {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let number = |text: &str| text.parse().ok().filter(|number| *number < 128);
        let list = text.strip_prefix("box:").filter(|list| list.contains(','));
        if let Some(boxes) =
            list.and_then(|list| list.split(',').map(number).collect::<Option<Vec<_>>>())
        {
            return Ok(Self::these(boxes));
        }
        let ends = text
            .strip_prefix("link:")
            .and_then(|ends| ends.split_once('-'));
        if let Some((Ok(one), Ok(other))) = ends.map(|(one, other)| (one.parse(), other.parse())) {
            ensure!(one != other, "\"{text}\" needs two different sites");
            return Ok(Self::Link(one, other));
        }
        Ok(
            match text
                .split_once(':')
                .map(|(kind, number)| (kind, number.parse()))
            {
                Some(("site", Ok(site))) => Self::Site(site),
                Some(("boxes", Ok(site))) => Self::Boxes(site),
                Some(("box", Ok(number))) => Self::Box(number),
                Some(("gateway", Ok(number))) => Self::Gateway(number),
                Some(("random", Ok(count @ 1..))) => Self::Random(count),
                Some(("leaders", Ok(count @ 1..))) => Self::Leaders(count),
                None if text == "all" => Self::All,
                _ => bail!(
                    "\"{text}\" is no target; write site:N, boxes:N, box:N, box:N,M, gateway:N, link:N-M, random:COUNT, leaders:COUNT or all"
                ),
            },
        )
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Site(site) => write!(f, "site:{site}"),
            Self::Boxes(site) => write!(f, "boxes:{site}"),
            Self::Box(number) => write!(f, "box:{number}"),
            Self::These(bits) => {
                write!(
                    f,
                    "box:{}",
                    Vec::from_iter(numbers(*bits).map(|it| it.to_string())).join(",")
                )
            }
            Self::Gateway(number) => write!(f, "gateway:{number}"),
            Self::Random(count) => write!(f, "random:{count}"),
            Self::Leaders(count) => write!(f, "leaders:{count}"),
            Self::Link(one, other) => write!(f, "link:{one}-{other}"),
            Self::All => f.write_str("all"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_has_its_gateways_and_its_boxes_do_not() {
        let layout = Layout::on_loopback(3, 2, 1).unwrap();
        let members = |target: Target| target.members(&layout, &mut rand::rng()).unwrap();
        assert_eq!(
            members(Target::Site(1)),
            [Member::Box(2), Member::Box(3), Member::Gateway(1)]
        );
        assert_eq!(members(Target::Boxes(1)), [Member::Box(2), Member::Box(3)]);
    }

    #[test]
    fn planned_restarts_take_the_sites_in_turn() {
        let layout = Layout::on_loopback(5, 9, 3).unwrap();
        let order = in_turn(&Vec::from_iter(layout.members()), &layout);
        assert!(
            order
                .iter()
                .zip((0..5).cycle())
                .all(|(member, site)| layout.place(*member).site == site)
        );
    }
}
