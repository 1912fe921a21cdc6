//! What a well-formed workload can still get wrong, and on which line.

use std::fmt::{self, Display};

use hushvault_map::line_of;
use toml::de::{DeTable, DeValue};

use super::{Attack, AttackKind, Fault, FaultKind, Phase, Workload};
use crate::folder::Layout;

#[derive(Debug)]
pub struct Mistake {
    /// The lists that lead to the field, each with a position in it. The innermost is first.
    within: Vec<(&'static str, usize)>,
    field: &'static str,
    what: String,
}

impl Mistake {
    /// That of the field or, if the file leaves it out, of its table.
    fn line(&self, text: &str) -> Option<usize> {
        let file = DeTable::parse(text).ok()?;
        let file = toml::Spanned::new(file.span(), DeValue::Table(file.into_inner()));
        let mut table = &file;
        for (list, at) in self.within.iter().rev() {
            table = table.get_ref().get(*list)?.get_ref().get(*at)?;
        }
        let value = table.get_ref().get(self.field).unwrap_or(table);
        Some(line_of(text, value.span()))
    }
}

impl Display for Mistake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.what)
    }
}

impl std::error::Error for Mistake {}

/// Adds the line of `text` to an error that is a [`Mistake`].
pub fn locate(error: anyhow::Error, text: &str) -> anyhow::Error {
    match error.downcast_ref().and_then(|it: &Mistake| it.line(text)) {
        Some(line) => anyhow::anyhow!("line {line}: {error:#}"),
        None => error,
    }
}

pub fn fit(workload: &Workload, layout: &Layout) -> Result<(), Mistake> {
    let (sites, boxes, gateways) = (layout.sites(), layout.boxes.len(), layout.gateways.len());
    let attack_fits = |attack: &Attack| {
        let number = attack.only_box.unwrap_or(0);
        let what =
            format!("an attack aims at box {number}, but the fleet has {boxes}, numbered from 0");
        require("box", number < boxes, what)
    };
    let fault_fits = |Fault { target, .. }: &Fault| {
        let what = format!(
            "a fault aims at {target}, but the fleet has {boxes} boxes and {gateways} gateways in {sites} \
             sites, numbered from 0"
        );
        require("target", target.fits(layout), what)
    };
    each("phase", &workload.phases, |phase| {
        each("attack", &phase.attacks, attack_fits)?;
        each("fault", &phase.faults, fault_fits)
    })?;
    room_for_writes(workload, sites)
}

pub fn room_for_writes(workload: &Workload, sites: usize) -> Result<(), Mistake> {
    let writers = workload.writers(sites);
    require(
        "accounts",
        writers < workload.accounts - workload.aimed_at(&AttackKind::ON_OWN),
        format!(
            "each write takes an account of its own, and {writers} set aside for them leave none for recoveries; raise `accounts`"
        ),
    )
}

pub fn check(workload: &Workload) -> Result<(), Mistake> {
    let Workload {
        accounts, phases, ..
    } = workload;
    require("accounts", *accounts > 0, "`accounts` must be at least 1")?;
    require(
        "phase",
        !phases.is_empty(),
        "a workload needs at least one [[phase]]",
    )?;
    each("phase", phases, |phase| {
        check_phase(phase, *accounts).map_err(|mistake| Mistake {
            what: format!("in phase \"{}\": {}", phase.name, mistake.what),
            ..mistake
        })
    })
}

fn check_phase(phase: &Phase, enrolled: u64) -> Result<(), Mistake> {
    between("seconds", phase.seconds, 1, 86_400)?;
    for (field, value) in [
        ("recoveries", phase.recoveries),
        ("enrollments", phase.enrollments),
        ("statuses", phase.statuses),
        ("changes", phase.changes),
        ("resets", phase.resets),
        ("erasures", phase.erasures),
        ("deletions", phase.deletions),
    ] {
        rate(field, value)?;
    }
    not_negative("zipf", phase.zipf)?;
    for (field, chance) in [
        ("typo", phase.typo),
        ("vanish", phase.vanish),
        ("fresh", phase.fresh),
        ("forgotten", phase.forgotten),
        ("give_up", phase.give_up),
        ("come_back", phase.come_back),
        ("busy", phase.busy),
    ] {
        between(field, chance, 0.0, 1.0)?;
    }
    between("pause_s", phase.pause_s, 0.01, 86_400.0)?;
    require(
        "busy_accounts",
        phase.busy_accounts > 0,
        "`busy_accounts` must be at least 1",
    )?;
    between("link_rtt_ms", phase.link_rtt_ms, 0, 2000)?;
    let copies_fit = phase.copies.is_none_or(|copies| (1..=4).contains(&copies));
    require("copies", copies_fit, "`copies` must be from 1 to 4")?;
    let sites = &phase.sites;
    sites
        .iter()
        .try_for_each(|share| not_negative("sites", *share))?;
    let has_clients = sites.is_empty() || sites.iter().any(|share| *share > 0.0);
    require("sites", has_clients, "`sites` are all 0")?;
    each("attack", &phase.attacks, |attack| {
        check_attack(attack, enrolled)
    })?;
    each("fault", &phase.faults, |fault| {
        check_fault(fault, phase.seconds)
    })
}

fn check_attack(attack: &Attack, enrolled: u64) -> Result<(), Mistake> {
    rate("rate", attack.rate)?;
    not_negative("zipf", attack.zipf)?;
    between("hang_up", attack.hang_up, 0.0, 1.0)?;
    between("reuse", attack.reuse, 0.0, 1.0)?;
    let (kind, accounts) = (attack.kind, attack.accounts(enrolled));
    require(
        "accounts",
        !kind.is_on_own() || accounts != enrolled,
        "an `own` attack takes every account and leaves none for honest people; give it fewer",
    )?;
    require(
        "accounts",
        (1..=enrolled).contains(&accounts),
        format!(
            "the `{kind}` attack aims at {accounts} accounts; it must be from 1 to the {enrolled} enrolled"
        ),
    )
}

fn check_fault(fault: &Fault, phase_seconds: usize) -> Result<(), Mistake> {
    let Fault {
        at,
        kind,
        loss_percent,
        ..
    } = *fault;
    not_negative("seconds", fault.seconds)?;
    require(
        "kind",
        !fault.is_on_link() || kind.cuts() || (kind == FaultKind::Slow && loss_percent.is_none()),
        "a link takes only `cut`, `mute`, `deafen`, or `slow` with `delay_ms`",
    )?;
    require(
        "ahead_s",
        fault.ahead_s.is_some() == (kind == FaultKind::Skew),
        "a `skew` needs `ahead_s`, and no other fault takes it",
    )?;
    require(
        "kind",
        (fault.delay_ms.is_some() || loss_percent.is_some()) == (kind == FaultKind::Slow),
        "a `slow` needs `delay_ms` or `loss_percent`, and no other fault takes them",
    )?;
    between("loss_percent", loss_percent.unwrap_or(0.0), 0.0, 100.0)?;
    require(
        "sync_ms",
        fault.sync_ms.is_some() == (kind == FaultKind::SlowDisk),
        "a `slow_disk` needs `sync_ms`, and no other fault takes it",
    )?;
    require(
        "at",
        (0.0..phase_seconds as f64).contains(&at),
        format!("a fault is at {at} s, outside the phase's {phase_seconds} s"),
    )
}

fn each<T>(
    list: &'static str,
    items: &[T],
    check: impl Fn(&T) -> Result<(), Mistake>,
) -> Result<(), Mistake> {
    for (at, item) in items.iter().enumerate() {
        if let Err(mut mistake) = check(item) {
            mistake.within.push((list, at));
            return Err(mistake);
        }
    }
    Ok(())
}

fn require(field: &'static str, holds: bool, what: impl Into<String>) -> Result<(), Mistake> {
    holds.then_some(()).ok_or_else(|| Mistake {
        within: Vec::new(),
        field,
        what: what.into(),
    })
}

fn between<T: PartialOrd + Display>(
    field: &'static str,
    value: T,
    least: T,
    most: T,
) -> Result<(), Mistake> {
    let what = format!("`{field}` is {value}; it must be from {least} to {most}");
    require(field, (least..=most).contains(&value), what)
}

/// Far above the bound, the time between two arrivals would round to nothing, and a phase never end.
fn rate(field: &'static str, value: f64) -> Result<(), Mistake> {
    not_negative(field, value)?;
    let what = format!("`{field}` is {value:e} a second; it can be at most 100 million");
    require(field, value <= 1e8, what)
}

fn not_negative(field: &'static str, value: f64) -> Result<(), Mistake> {
    let what = format!("`{field}` is {value}; it must be 0 or more");
    require(field, value.is_finite() && value >= 0.0, what)
}
