//! Whether the boxes are ready for a new format, by what they have signed.
//!
//! A box that does not know it halts, and so gives no wrong answer. These checks only keep the vault open.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use hushvault_kernel::Seat;
use hushvault_kernel::amendment::InForce;
use hushvault_kernel::formats::{AFTER_0_2_0, AFTER_0_3_0};
use hushvault_platform::{Program, Report};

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

/// What `fleet status` says after the format in force, given each seat's program if its box has answered.
pub(crate) fn advice_on_format<'a>(
    format: u16,
    seats: impl Iterator<Item = (usize, Option<&'a Program>)>,
) -> String {
    let next = (format + 1).max(AFTER_0_3_0);
    let is_able = |it: &Program| it.known.formats.includes(next);
    let (able, others): (Vec<_>, Vec<_>) = seats.partition(|(_, it)| it.is_some_and(is_able));
    let others = Vec::from_iter(others.iter().map(|(seat, _)| *seat));
    match (format < AFTER_0_2_0, others.is_empty()) {
        (true, true) => {
            " It can answer wrongly. The fleet leaves it as soon as all its boxes are linked."
                .into()
        }
        (true, false) => format!(
            " It can answer wrongly. The fleet leaves it by itself once seats {others:?} are up and upgraded. \
             If that must wait, have the custodians order `format --to {AFTER_0_2_0}`."
        ),
        (false, _) if able.is_empty() => String::new(),
        (false, true) => format!(
            " The switch to format {next} is due: have the custodians order `format --to {next}`. \
             After that no box can go back to an earlier release."
        ),
        (false, false) => format!(
            " The switch to format {next} is due once seats {others:?} are up and upgraded."
        ),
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
