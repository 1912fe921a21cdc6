//! The round trips between a fleet's sites, and the least waits that they allow. No box imports this crate.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use hushvault_protocol::text;
use serde::{Deserialize, Serialize};
use toml::Spanned;

pub const LONGEST_RTT_MS: u64 = 2000;

/// A square, symmetric matrix with zeros on its diagonal. Sites are numbered from 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Stored")]
pub struct Map {
    sites: Vec<String>,
    rtt_ms: Vec<Vec<u64>>,
}

/// As a layout or a report holds it.
#[derive(Deserialize)]
struct Stored {
    sites: Vec<String>,
    rtt_ms: Vec<Vec<u64>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    sites: Option<Spanned<Vec<String>>>,
    rtt_ms: Spanned<Vec<Spanned<Vec<u64>>>>,
}

impl Map {
    /// The round trip of the map named `even`.
    pub const EVEN_MS: u64 = 80;

    pub fn even(sites: usize, rtt_ms: u64) -> Self {
        let row = |from| Vec::from_iter((0..sites).map(|to| if to == from { 0 } else { rtt_ms }));
        Self {
            sites: numbered(sites),
            rtt_ms: (0..sites).map(row).collect(),
        }
    }

    /// Five sites, 30 to 165 ms apart.
    pub fn atlantic() -> Self {
        Self::from_toml(include_str!("../atlantic.toml")).expect("a test reads it")
    }

    /// Five sites, 65 to 325 ms apart.
    pub fn world() -> Self {
        Self::from_toml(include_str!("../world.toml")).expect("a test reads it")
    }

    /// The text of a map file, such as `world.toml`. An error names the line.
    pub fn from_toml(text: &str) -> Result<Self> {
        let File { sites, rtt_ms } = toml::from_str(text)?;
        let line = |span| format!("line {}", line_of(text, span));
        let rows = Vec::from_iter(rtt_ms.get_ref().iter().map(|row| row.get_ref().clone()));
        let count = rows.len();
        ensure!(
            count > 0,
            "{}: `rtt_ms` needs a row for each site",
            line(rtt_ms.span())
        );
        ensure!(
            count == 1 || !rows.iter().rev().map(Vec::len).eq(1..=count),
            "{}: `rtt_ms` is only a triangle; give each site a whole row, with 0 for itself",
            line(rtt_ms.span())
        );
        for (from, row) in rtt_ms.get_ref().iter().enumerate() {
            check_row(&rows, from).with_context(|| line(row.span()))?;
        }
        if let Some(sites) = &sites {
            let named = sites.get_ref().len();
            ensure!(
                named == count,
                "{}: `sites` has {named} names, but `rtt_ms` has {count} rows",
                line(sites.span())
            );
        }
        Ok(Self {
            sites: sites.map_or_else(|| numbered(count), Spanned::into_inner),
            rtt_ms: rows,
        })
    }

    pub fn sites(&self) -> usize {
        self.sites.len()
    }

    pub fn name(&self, site: usize) -> &str {
        &self.sites[site]
    }

    pub fn rtt_ms(&self, from: usize, to: usize) -> u64 {
        self.rtt_ms[from][to]
    }

    pub fn longest_ms(&self) -> u64 {
        self.links().max().unwrap_or(0)
    }

    /// Between two different sites.
    pub fn shortest_ms(&self) -> u64 {
        self.links().min().unwrap_or(0)
    }

    fn links(&self) -> impl Iterator<Item = u64> {
        let rows = self.rtt_ms.iter().enumerate();
        rows.flat_map(|(from, row)| row[..from].iter().copied())
    }

    /// The least time in which `site` can commit: one round trip to the nearest majority. Sites have equally many
    /// boxes. `None` if `site` is down, or no majority is up.
    pub fn commit_ms(&self, site: usize, down: &[usize]) -> Option<u64> {
        let up = (0..self.sites()).filter(|other| !down.contains(other));
        let mut trips = Vec::from_iter(up.map(|other| self.rtt_ms(site, other)));
        trips.sort_unstable();
        let trip = trips.get(self.sites() / 2).copied();
        trip.filter(|_| !down.contains(&site))
    }

    /// The least wait of a person in `site`: a commit there or, if it is down, the quickest through another site.
    pub fn wait_ms(&self, site: usize, down: &[usize]) -> Option<u64> {
        let through = |other| Some(self.rtt_ms(site, other) + self.commit_ms(other, down)?);
        through(site).or_else(|| (0..self.sites()).filter_map(through).min())
    }
}

impl TryFrom<Stored> for Map {
    type Error = anyhow::Error;

    fn try_from(Stored { sites, rtt_ms }: Stored) -> Result<Self> {
        ensure!(
            sites.len() == rtt_ms.len(),
            "a map needs a row for each site"
        );
        (0..sites.len()).try_for_each(|from| check_row(&rtt_ms, from))?;
        Ok(Self { sites, rtt_ms })
    }
}

/// What `--map` takes: `even`, `atlantic`, `world`, or the path of a file.
impl FromStr for Map {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        match name.to_ascii_lowercase().as_str() {
            "even" => Ok(Self::even(5, Self::EVEN_MS)),
            "atlantic" => Ok(Self::atlantic()),
            "world" => Ok(Self::world()),
            _ => {
                let bytes = std::fs::read(name).with_context(|| {
                    format!("a map is even, atlantic, world or a file, and {name} cannot be read")
                })?;
                let text = text::decode(&bytes).with_context(|| format!("cannot read {name}"))?;
                Self::from_toml(text).with_context(|| format!("{name} is not a valid map"))
            }
        }
    }
}

/// The line, from 1, on which a span of a file's bytes starts.
pub fn line_of(text: &str, span: Range<usize>) -> usize {
    let before = text.bytes().take(span.start);
    1 + before.filter(|byte| *byte == b'\n').count()
}

fn numbered(sites: usize) -> Vec<String> {
    (0..sites).map(|site| format!("site {site}")).collect()
}

/// The rows before `from` have been checked.
fn check_row(rows: &[Vec<u64>], from: usize) -> Result<()> {
    let (row, sites) = (&rows[from], rows.len());
    ensure!(
        row.len() == sites,
        "this row has {} round trips; it needs one for each of the {sites} rows",
        row.len()
    );
    ensure!(
        row[from] == 0,
        "site {from} is {} ms from itself; write 0",
        row[from]
    );
    ensure!(
        row.iter().all(|ms| *ms <= LONGEST_RTT_MS),
        "a round trip can be at most {LONGEST_RTT_MS} ms"
    );
    for (to, earlier) in rows[..from].iter().enumerate() {
        let (there, back) = (row[to], earlier[from]);
        ensure!(
            there == back,
            "site {from} is {there} ms from site {to}, whose row says {back}; a round trip is the same both ways"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_named_maps_have_five_sites_and_their_ranges() {
        for (name, range) in [
            ("even", (80, 80)),
            ("atlantic", (30, 165)),
            ("Atlantic", (30, 165)),
            ("world", (65, 325)),
        ] {
            let map: Map = name.parse().unwrap();
            assert_eq!(
                (map.sites(), (map.shortest_ms(), map.longest_ms())),
                (5, range)
            );
        }
    }

    #[test]
    fn a_commit_takes_a_round_trip_to_the_nearest_majority_that_is_up() {
        let map = Map::world();
        let limits = |down: &[usize]| [0, 1, 2, 3, 4].map(|site| map.commit_ms(site, down));
        assert_eq!(limits(&[]), [90, 145, 145, 175, 165].map(Some));
        assert_eq!(
            limits(&[1, 2]),
            [Some(215), None, None, Some(325), Some(325)]
        );
        assert_eq!(limits(&[0, 1, 2]), [None; 5]);
        assert_eq!(Map::even(1, 80).commit_ms(0, &[]), Some(0));
        assert_eq!(Map::even(4, 80).commit_ms(0, &[2, 3]), None);
    }

    #[test]
    fn people_of_a_dead_site_go_through_the_quickest_other() {
        let map = Map::world();
        assert_eq!(map.wait_ms(0, &[]), Some(90));
        assert_eq!(map.wait_ms(0, &[0]), Some(65 + 165));
        assert_eq!(map.wait_ms(0, &[0, 1, 2]), None);
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (text, line, named) in [
            ("rtt_ms = [\n[0, 5],\n[6, 0]]", 3, "whose row says 5"),
            ("rtt_ms = [\n[0],\n[5, 0]]", 2, "has 1 round trips"),
            ("rtt_ms = [\n[0, 5],\n[5, 1]]", 3, "from itself"),
            ("rtt_ms = [\n[0, 2001],\n[2001, 0]]", 2, "at most 2000"),
            ("rtt_ms = [\n[0, -5],\n[-5, 0]]", 2, "-5"),
            ("rtt_ms = [[0]]\nsites = ['a', 'b']", 2, "has 2 names"),
            ("\nrtt_ms = [[65, 90], [145]]", 2, "a whole row"),
            ("\nrtt_ms = []", 2, "a row for each site"),
            ("\nrtt = [[0]]", 2, "unknown field"),
        ] {
            let error = format!("{:#}", Map::from_toml(text).unwrap_err());
            assert!(
                error.contains(&format!("line {line}")) && error.contains(named),
                "{error}"
            );
        }
    }

    #[test]
    fn a_file_saved_on_windows_is_the_same_map() {
        let text = format!(
            "\u{feff}{}",
            include_str!("../world.toml").replace('\n', "\r\n")
        );
        assert_eq!(Map::from_toml(&text).unwrap(), Map::world());
    }
}
