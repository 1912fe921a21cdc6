//! No circle of imports, among the kernel's folders or among the host's modules. It reads the source as text.
//!
//! Test code is exempt: a test of `consensus` may drive it through a `Replica`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// A file's path below `src`, and its code.
type Source = (String, String);
/// For each module at the top of a crate, the others that it names.
type Uses = BTreeMap<String, BTreeSet<String>>;

#[test]
fn each_folder_of_the_kernel_uses_only_those_that_lib_rs_lists_above_it() {
    keeps_to_the_table(include_str!("../src/lib.rs"), &sources("src"));
}

/// `ledger` declares one part of `migrate`, which needs its private fields, and must not use it either.
#[test]
fn nothing_else_in_the_kernel_uses_the_conversion() {
    let declaration = "#[path = \"../migrate/released/mod.rs\"]\npub(crate) mod released;";
    for (path, code) in sources("src") {
        let code = code.replace(declaration, "");
        let mut words = code.split(|it: char| !it.is_alphanumeric() && it != '_');
        let names_it = words.any(|it| it == "migrate")
            || code.contains("released::")
            || code.contains("::released");
        assert!(module(&path) == "migrate" || !names_it, "{path}");
    }
}

/// By the count of `docs/architecture.md`. Raise the ceiling only with a reason in `journal/one-way-upgrades.md`.
#[test]
fn the_kernel_has_at_most_22_100_lines_outside_migrate() {
    let lines_in = |(_, code): &Source| {
        let lines = code.lines().take_while(|it| !it.starts_with("mod tests {"));
        lines
            .map(str::trim)
            .filter(|it| !it.is_empty() && !it.starts_with("//"))
            .count()
    };
    let running = files("src")
        .into_iter()
        .filter(|(path, _)| module(path) != "migrate");
    let lines: usize = running.map(|it| lines_in(&it)).sum();
    assert!(
        lines <= 22_100,
        "it has {lines}; delete what the new code replaces"
    );
}

#[test]
fn each_part_of_consensus_uses_only_those_that_it_lists_above_it() {
    keeps_to_the_table(include_str!("../src/consensus/mod.rs"), &consensus());
}

#[test]
fn the_modules_of_the_host_form_no_circle() {
    let mut uses = uses(&sources("../host/src"));
    // lib.rs has these two from the platform.
    uses.extend(["kernel", "lock"].map(|helper| (helper.into(), BTreeSet::new())));
    assert_eq!(
        tangled(uses),
        Uses::new(),
        "these are in a circle, lead to one, or import through lib.rs"
    );
}

/// A method needs no import, so one that a higher folder added to a lower one's type could hide a circle.
#[test]
fn a_type_gets_methods_only_in_its_own_folder() {
    for sources in [sources("src"), consensus(), sources("../host/src")] {
        assert_eq!(methods_from_outside(&sources), [""; 0]);
    }
}

#[test]
fn only_one_folder_names_the_raft_crate() {
    for (path, code) in sources("src") {
        let code = code.replace("consensus::raft::", "");
        assert!(
            path.starts_with("consensus/raft/") || !code.contains("raft::"),
            "{path}"
        );
    }
}

/// Raft needs `std`, so `no_std` could not keep it out of this crate. This keeps our own code from printing, and from
/// reaching a file, a socket, a thread, a clock or the environment.
#[test]
fn the_kernel_uses_no_part_of_std_that_reaches_outside() {
    let allowed = "array borrow cmp collections hint io iter mem ops sync time";
    for (path, code) in sources("src") {
        for used in code.split("std::").skip(1).map(word) {
            assert!(allowed.split(' ').any(|it| it == used), "{path}: {used}");
        }
        for banned in [
            "print!", "println!", "dbg!", "stdout", "stderr", "Instant", "::now(", "elapsed(",
        ] {
            assert!(!code.contains(banned), "{path}: {banned}");
        }
    }
}

#[test]
fn a_circle_is_found_however_it_is_written() {
    let with = |path: &str, code: &str| {
        [
            ("high.rs", "use crate::low::Low;"),
            ("low/mod.rs", "struct Low;"),
            (path, code),
        ]
        .map(|(path, code)| (path.to_owned(), code.to_owned()))
    };
    assert!(tangled(uses(&with("low/inner.rs", "use super::Low;"))).is_empty());
    for (path, code) in [
        ("low/inner.rs", "use crate::high::High;"),
        ("low/inner.rs", "use crate::{low, high::High};"),
        ("low/inner.rs", "fn f() { crate::high::f() }"),
        ("low/inner.rs", "use crate::ExportedByLib;"),
        ("low/inner.rs", "use super::super::high;"),
        ("low/mod.rs", "use super::high;"),
    ] {
        assert!(
            tangled(uses(&with(path, code))).contains_key("low"),
            "{code}"
        );
    }
    assert_eq!(
        methods_from_outside(&with("high.rs", "impl Low {")),
        ["high.rs: impl Low {"]
    );
}

fn keeps_to_the_table(page: &str, sources: &[Source]) {
    let rows = page.lines().filter_map(|line| line.strip_prefix("//! | `"));
    let order: Vec<_> = rows.map(word).collect();
    for (module, used) in uses(sources) {
        let place = order.iter().position(|it| *it == module);
        let above = &order[..place.unwrap_or_else(|| panic!("add `{module}` to the table"))];
        for other in used {
            assert!(
                above.contains(&&*other),
                "`{module}` uses `{other}`, which is not a module above it"
            );
        }
    }
}

/// The parts of that folder, as if it were a crate of its own.
fn consensus() -> Vec<Source> {
    let parts = sources("src/consensus").into_iter();
    let as_a_crate = |code: String| {
        code.replace("crate::", "kernel::")
            .replace("kernel::consensus::", "crate::")
    };
    (parts.filter(|(path, _)| path != "mod.rs"))
        .map(|(path, code)| (path, as_a_crate(code)))
        .collect()
}

/// The modules' code, without comments and tests.
fn sources(folder: &str) -> Vec<Source> {
    let code_in = |text: &str| {
        let lines = text
            .split("#[cfg(test)]\nmod tests {")
            .next()
            .unwrap()
            .lines();
        Vec::from_iter(lines.filter(|line| !line.trim_start().starts_with("//"))).join("\n")
    };
    let modules = files(folder)
        .into_iter()
        .filter(|(path, _)| !["lib.rs", "main.rs"].contains(&&**path));
    modules.map(|(path, text)| (path, code_in(&text))).collect()
}

/// All but those that hold only tests.
fn files(folder: &str) -> Vec<Source> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join(folder);
    let (mut unread, mut sources) = (vec![root.clone()], Vec::new());
    while let Some(path) = unread.pop() {
        let name = path.file_stem().unwrap().to_str().unwrap();
        if ["tests", "fixtures"].contains(&name) {
            continue;
        }
        if path.is_dir() {
            unread.extend(
                fs::read_dir(path)
                    .unwrap()
                    .map(|entry| entry.unwrap().path()),
            );
            continue;
        }
        sources.push((
            path.strip_prefix(&root).unwrap().to_str().unwrap().into(),
            fs::read_to_string(&path).unwrap(),
        ));
    }
    assert!(sources.len() > 20, "{folder} is not where the source is");
    sources
}

fn uses(sources: &[Source]) -> Uses {
    let mut uses = Uses::new();
    for (path, code) in sources {
        let depth = path.trim_end_matches("/mod.rs").split('/').count();
        let code = code.replace(&"super::".repeat(depth), "crate::");
        let names = code
            .split("crate::")
            .skip(1)
            .flat_map(|rest| match rest.strip_prefix('{') {
                Some(list) => list
                    .split(';')
                    .next()
                    .unwrap()
                    .split(',')
                    .map(word)
                    .collect(),
                None => vec![word(rest)],
            });
        let others = names.filter(|name| !name.is_empty() && *name != module(path));
        uses.entry(module(path).into())
            .or_default()
            .extend(others.map(String::from));
    }
    uses
}

/// What is left once every module that uses nothing, or only such modules, is taken away.
fn tangled(mut uses: Uses) -> Uses {
    while let Some(free) = uses
        .iter()
        .find(|(_, used)| used.is_empty())
        .map(|(name, _)| name.clone())
    {
        uses.remove(&free);
        uses.values_mut().for_each(|used| _ = used.remove(&free));
    }
    uses
}

fn methods_from_outside(sources: &[Source]) -> Vec<String> {
    let mut found = Vec::new();
    for (path, code) in sources {
        for line in code
            .lines()
            .filter(|line| line.starts_with("impl") && !line.contains(" for "))
        {
            let name = word(
                line.split_once("> ")
                    .map_or(&line["impl".len()..], |(_, rest)| rest),
            );
            let name = if name.is_empty() {
                word(&line["impl".len()..])
            } else {
                name
            };
            let mut own = sources
                .iter()
                .filter(|(other, _)| module(other) == module(path));
            if !own.any(|(_, code)| defines(code, name)) {
                found.push(format!("{path}: {line}"));
            }
        }
    }
    found
}

/// A line such as `Seed, 32` defines a type by one of the protocol's macros.
fn defines(code: &str, name: &str) -> bool {
    let by_keyword = |keyword| code.split(keyword).skip(1).any(|rest| word(rest) == name);
    let by_macro = |line: &str| {
        line.trim()
            .split_once(", ")
            .is_some_and(|(it, size)| it == name && size.parse::<u16>().is_ok())
    };
    ["struct ", "enum ", "type "].into_iter().any(by_keyword) || code.lines().any(by_macro)
}

fn module(path: &str) -> &str {
    word(path)
}

fn word(text: &str) -> &str {
    text.trim_start()
        .split(|letter: char| !letter.is_alphanumeric() && letter != '_')
        .next()
        .unwrap()
}
