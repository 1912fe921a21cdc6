//! Every way in which the routes between five sites can fail and leave three of them connected.

use rayon::prelude::*;

use super::agenda::seconds;
use super::ailments::tests::calm;
use super::clients::{Op, account_id};
use super::world::Checked;

const SITES: usize = 5;

/// One bit for each direction of each route, set if it is cut.
#[derive(Clone, Copy)]
struct Cuts(u32);

fn ways() -> impl Iterator<Item = (usize, usize)> {
    let all = (0..SITES).flat_map(|from| (0..SITES).map(move |to| (from, to)));
    all.filter(|(from, to)| from != to)
}

fn bit(from: usize, to: usize) -> u32 {
    1 << (from * (SITES - 1) + to - usize::from(to > from))
}

impl Cuts {
    /// One of each kind: the others differ from it only in the sites' names.
    fn all() -> Vec<Self> {
        let digits = |number: usize| [1, 5, 25, 125, 625].map(|unit| number / unit % SITES);
        let is_order = |names: &[usize; SITES]| (0..SITES).all(|site| names.contains(&site));
        let orders = Vec::from_iter((0..3125).map(digits).filter(is_order));
        let (mut seen, mut kinds) = (vec![false; 1 << ways().count()], Vec::new());
        for cuts in (0..seen.len() as u32).map(Self) {
            if !seen[cuts.0 as usize] {
                let alike = Vec::from_iter(orders.iter().map(|names| cuts.renamed(names)));
                alike.iter().for_each(|it| seen[it.0 as usize] = true);
                // Sites take their turns in elections by name, so the names vary from one kind to the next.
                kinds.push(alike[kinds.len() % alike.len()]);
            }
        }
        assert_eq!(kinds.len(), 9608, "the directed graphs on five points");
        kinds.retain(|cuts| !cuts.hubs().is_empty());
        kinds
    }

    fn renamed(self, names: &[usize; SITES]) -> Self {
        Self(self.cut().map(|(a, b)| bit(names[a], names[b])).sum())
    }

    fn cut(self) -> impl Iterator<Item = (usize, usize)> {
        ways().filter(move |&(from, to)| self.0 & bit(from, to) != 0)
    }

    /// The sites that have whole routes to two others. Three connected sites include one, or are three.
    fn hubs(self) -> Vec<usize> {
        let is_whole = |a, b| a != b && self.0 & (bit(a, b) | bit(b, a)) == 0;
        let routes = |a| (0..SITES).filter(|b| is_whole(a, *b)).count();
        (0..SITES).filter(|site| routes(*site) >= 2).collect()
    }

    /// Every box of every hub must serve, from each log.
    fn try_out(self, seed: u64, per_site: usize, links_break: bool) -> Checked {
        let mut world = calm(seed, SITES * per_site);
        let boxes = |site: usize| site * per_site..(site + 1) * per_site;
        let between = |(a, b)| boxes(a).flat_map(move |from| boxes(b).map(move |to| (from, to)));
        world
            .network
            .cut(&Vec::from_iter(self.cut().flat_map(between)));
        if links_break {
            world.relink();
        }
        world.run_for(seconds(8))?;
        let hubs = Vec::from_iter(self.hubs().into_iter().flat_map(boxes));
        let mut calls = Vec::new();
        for (log, &at) in (0..hubs.len().max(SITES)).zip(hubs.iter().cycle()) {
            let is_at_home = |it: &usize| world.keys.hash(&account_id(*it)).home() == log % SITES;
            calls.extend((0..).find(is_at_home).map(|it| (it, Op::Status, at)));
        }
        world.call_each_within(seconds(2), calls, true)
    }
}

/// `links_break` says whether the cut links of the graph with this number close, or only fall silent.
fn assert_all_serve(per_site: usize, every: usize, links_break: fn(usize) -> bool) {
    let run = |(number, cuts): (usize, Cuts)| {
        let failure = cuts
            .try_out(cuts.0.into(), per_site, links_break(number))
            .err()?;
        let cut = Vec::from_iter(cuts.cut());
        Some(format!("graph {number}, {cut:?}, FAILED: {failure}\n"))
    };
    let graphs = Cuts::all().into_par_iter().step_by(every).enumerate();
    let failures: String = graphs.filter_map(run).collect();
    assert!(failures.is_empty(), "{failures}");
}

#[test]
#[ignore = "slow"]
fn three_connected_sites_serve_whatever_else_is_cut() {
    assert_all_serve(1, 1, |number| number % 2 == 0);
    assert_all_serve(3, 101, |number| number % 2 == 0);
}

#[test]
#[ignore = "takes minutes"]
fn three_connected_sites_with_relays_serve_whatever_else_is_cut() {
    assert_all_serve(1, 1, |number| number % 2 == 1);
    assert_all_serve(2, 1, |number| number % 2 == 1);
}

/// Site 0 cannot reach site 3, which answers site 2 only by a detour. See `journal/bugs/hub-catches-up-late.md`.
#[test]
#[ignore = "slow"]
fn a_hub_that_catches_up_by_a_detour_serves_in_time() {
    let (from, to) = ([0, 0, 1, 1, 2, 3, 3, 4], [1, 3, 2, 4, 1, 0, 2, 0]);
    let cuts = Cuts(from.into_iter().zip(to).map(|(a, b)| bit(a, b)).sum());
    let assert_serves = |seed| assert_eq!(cuts.try_out(seed, 1, false), Ok(()), "seed {seed}");
    let own = u64::from(cuts.0);
    let seeds = (0..300).into_par_iter().chain(own..own + 2000);
    seeds.for_each(assert_serves);
}
