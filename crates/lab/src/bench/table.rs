//! Every kind of call's waits in one phase, by site, and the least that the map allows.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::Serialize;

use super::report::Figures;
use super::target::Target;
use super::timing::{Conditions, Kind, Second};
use super::waits::Waits;
use super::workload::{FaultKind, Phase, Workload};

#[derive(Debug, Serialize)]
pub struct Table {
    /// For each site: one commit, and one round trip of the phone's link. `None` without a map or a majority.
    pub limits_ms: Vec<Option<u64>>,
    /// Of the kinds of call that were made.
    pub waits: Vec<Row>,
}

#[derive(Debug, Serialize)]
pub struct Row {
    pub call: Kind,
    #[serde(flatten)]
    pub all: Figures,
    pub sites: Vec<Figures>,
}

impl Table {
    pub fn new(
        workload: &Workload,
        conditions: &Conditions,
        phase: &Phase,
        span: &Range<usize>,
        seconds: &[Second],
    ) -> Self {
        let down = sites_down(workload, span);
        let limit = |site| Some(conditions.map.as_ref()?.wait_ms(site, &down)? + phase.link_rtt_ms);
        let figures = |call: Kind, sites: Range<usize>| {
            let of = |second: &Second| -> Waits {
                let by_site = second.calls.get(&call).into_iter();
                by_site
                    .flat_map(|it| it.range(sites.clone()))
                    .map(|(_, waits)| waits)
                    .sum()
            };
            Figures::new(&Vec::from_iter(seconds.iter().map(of)))
        };
        let sites = 0..conditions.sites;
        let row = |&call| Row {
            call,
            all: figures(call, sites.clone()),
            sites: sites
                .clone()
                .map(|site| figures(call, site..site + 1))
                .collect(),
        };
        let made = BTreeSet::from_iter(seconds.iter().flat_map(|second| second.calls.keys()));
        Self {
            limits_ms: sites.clone().map(limit).collect(),
            waits: made.into_iter().map(row).collect(),
        }
    }
}

/// The sites whose boxes one fault silences all through `span`.
fn sites_down(workload: &Workload, span: &Range<usize>) -> Vec<usize> {
    use FaultKind::{Cut, Kill, Pause, PowerCut, Restore, Wipe};
    let lasting = workload.faults().filter(|fault| {
        fault.at <= span.start as f64 && span.end as f64 <= fault.at + fault.seconds
    });
    let sites = lasting.filter_map(|fault| match (fault.kind, fault.target) {
        (
            Kill | Pause | Cut | Restore | Wipe | PowerCut,
            Target::Site(site) | Target::Boxes(site),
        ) => Some(site),
        _ => None,
    });
    sites.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_counts_as_down_only_in_phases_that_its_fault_covers() {
        let text = "seed = 1\naccounts = 1\nphase = [
            { name = 'a', seconds = 5, fault = [{ at = 2, kind = 'kill', target = 'site:1', seconds = 9 }] },
            { name = 'b', seconds = 5, fault = [{ kind = 'restart', target = 'site:2', seconds = 9 }] },
            { name = 'c', seconds = 5 }]";
        let workload = Workload::parse(text).unwrap();
        let down = workload
            .timeline()
            .map(|(span, _)| sites_down(&workload, &span));
        assert_eq!(Vec::from_iter(down), [vec![], vec![1], vec![]]);
    }
}
