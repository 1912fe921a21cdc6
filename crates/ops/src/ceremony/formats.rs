//! Whether the boxes are ready for a new format, by what they have signed.
//!
//! A box that does not know it halts, and so gives no wrong answer. These checks only keep the vault open.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use hushvault_kernel::Seat;
use hushvault_kernel::amendment::InForce;
use hushvault_platform::Report;

use super::draft::has_serving_majority;

/// The reports of the chips that hold seats, by whether they know the format.
pub struct Readers<'a> {
    format: u16,
    in_force: &'a InForce,
    able: Vec<Report>,
    unable: Vec<Report>,
}

impl<'a> Readers<'a> {
    pub fn of(format: u16, in_force: &'a InForce, reports: impl Iterator<Item = Report>) -> Self {
        let (able, unable) = reports
            .filter(|it| !in_force.is_retired(it.status.incarnation.tenure()))
            .partition(|it| knows(it, format));
        Self {
            format,
            in_force,
            able,
            unable,
        }
    }

    pub fn behind(&self) -> BTreeSet<Seat> {
        seats(&self.unable)
    }

    fn unready(&self) -> Vec<Seat> {
        let able = &seats(&self.able) - &seats(&self.unable);
        let all = self.in_force.keyholders().map(|(seat, _)| seat);
        all.filter(|it| !able.contains(it)).collect()
    }

    /// For the custodians, unless every seat is ready.
    pub fn warning(&self) -> Option<String> {
        let (format, others) = (self.format, self.unready());
        (!others.is_empty()).then(|| {
            format!("seats {others:?} have not signed that they know format {format}; one that does not stays out until it is upgraded")
        })
    }

    /// Just before the order is submitted, since boxes may have gone back meanwhile. The boxes see to those that are down.
    pub fn check(self) -> Result<()> {
        let format = self.format;
        ensure!(
            self.unable.is_empty(),
            "seats {:?} run a release that does not know format {format}; upgrade the boxes first",
            Vec::from_iter(seats(&self.unable))
        );
        let able = Vec::from_iter(self.able.into_iter().map(|it| it.status));
        ensure!(
            has_serving_majority(&self.in_force.charter, able),
            "too few boxes have signed that they serve and know format {format}; \
             give every box's admin address, and see that they are ready and reach each other"
        );
        Ok(())
    }
}

fn seats(reports: &[Report]) -> BTreeSet<Seat> {
    reports
        .iter()
        .map(|it| it.status.incarnation.seat())
        .collect()
}

fn knows(report: &Report, format: u16) -> bool {
    (report.program.iter()).any(|it| it.known.formats.includes(format))
}
