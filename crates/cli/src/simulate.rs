//! `hushvault simulate`: the deterministic simulator.

use std::panic;
use std::process::ExitCode;

use hushvault_sim::{self as simulate, Map, Options};

#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run, on all cores
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Run this seed alone
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Print every step of the seed
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Have the custodians amend the charter throughout: top-ups, new custodians, issuers and new chips
    #[arg(long)]
    amendments: bool,
    /// Make the chips TPMs, and hold what a rollback could undo to its bound
    #[arg(long, conflicts_with = "load")]
    tpm: bool,
    /// Have the boxes' hosts drop, repeat, reorder and falsify all that passes through them
    #[arg(long, conflicts_with = "load")]
    hostile: bool,
    /// Run every seed under load, on at least 15 boxes, and check that everyone is served
    #[arg(long, conflicts_with = "amendments")]
    load: bool,
    /// How many boxes each fleet has
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..=127))]
    boxes: u8,
    /// The round trips between five sites: even, atlantic, world, or a file. Faults then hit single links too
    #[arg(long, value_parser = named_map)]
    map: Option<NamedMap>,
}

#[derive(Clone)]
struct NamedMap {
    name: String,
    map: &'static Map,
}

fn named_map(name: &str) -> Result<NamedMap, String> {
    let map: Map = name.parse().map_err(|error| format!("{error:#}"))?;
    if map.sites() != 5 {
        return Err(format!(
            "the simulator needs a map of 5 sites, not {}",
            map.sites()
        ));
    }
    Ok(NamedMap {
        name: name.to_owned(),
        map: Box::leak(Box::new(map)),
    })
}

pub fn run(args: &Args) -> ExitCode {
    // A panic that a hostile host causes, and that can be caught, stops only its box.
    if !(args.hostile && cfg!(panic = "unwind")) {
        name_the_seed_on_panic();
    }
    let options = Options {
        boxes: args.boxes.into(),
        amendments: args.amendments,
        tpm: args.tpm,
        hostile: args.hostile,
        load: args.load,
        map: args.map.as_ref().map(|it| it.map),
        trace: args.trace,
    };
    let totals = match args.seed {
        Some(seed) => simulate::seed(seed, options),
        None => simulate::seeds(args.from..args.from.saturating_add(args.seeds), options),
    };
    println!("{totals}");
    let Some(failure) = totals.failures.first() else {
        return ExitCode::SUCCESS;
    };
    let amendments = if args.amendments { " --amendments" } else { "" };
    let tpm = if args.tpm { " --tpm" } else { "" };
    let hostile = if args.hostile { " --hostile" } else { "" };
    let load = if args.load { " --load" } else { "" };
    let map = (args.map.as_ref()).map_or_else(String::new, |it| format!(" --map {}", it.name));
    eprintln!(
        "replay with: hushvault simulate --boxes {}{amendments}{tpm}{hostile}{load}{map} --seed {} --trace",
        args.boxes, failure.seed
    );
    ExitCode::FAILURE
}

/// A release build aborts on a panic, so this is the only chance to say which seed it was.
fn name_the_seed_on_panic() {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |info| match simulate::current_seed() {
        Some(seed) => eprintln!("seed {seed} FAILED: {info}"),
        None => usual(info),
    }));
}
