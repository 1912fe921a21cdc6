//! What operators are shown of releases and formats. `bench/rehearsal/upgrade` tests them with a second release.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use hushvault_kernel::formats::FORMATS;
use hushvault_lab::programs::sibling;
use hushvault_ops::ceremony::{OrderFile, Paper};
use hushvault_ops::files;

use crate::custodians::{FOUNDERS, assert_says, command, say, signed, submit};
use crate::rig::*;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// What `--version` has in its brackets, by name.
fn version_of(program: &str) -> BTreeMap<String, String> {
    let program = sibling(PROGRAM.as_ref(), program).unwrap();
    let line = succeed(Command::new(program).arg("--version"), "");
    let items = line.split(['(', ')']).nth(1).unwrap().split("; ");
    let pairs = items.map(|it| it.rsplit_once(' ').unwrap());
    pairs
        .map(|(name, value)| (name.into(), value.into()))
        .collect()
}

fn read(path: &str) -> String {
    std::fs::read_to_string(Path::new(ROOT).join(path)).unwrap()
}

#[test]
fn the_manuals_table_has_the_versions_that_the_code_has() {
    let mut code = version_of("hushvault-box");
    code.remove("commit");
    for (name, file, before) in [
        ("chips", "chip/src/lib.rs", "OurFormat = Format<"),
        (
            "order files",
            "ops/src/ceremony/papers.rs",
            "version: Format<",
        ),
        ("`fleet.json`", "protocol/src/fleet.rs", "version: Format<"),
        ("receipts", "client/src/machine/receipt.rs", "FORMAT: u8 = "),
        ("clients' packets", "edge/src/packet.rs", "VERSION: u8 = "),
    ] {
        let source = read(&format!("crates/{file}"));
        let after = source.split_once(before).expect(file).1.chars();
        code.insert(
            name.into(),
            after.take_while(char::is_ascii_digit).collect(),
        );
    }
    let page = read("docs/upgrading.md").replace("| links between boxes |", "| box links |");
    let lines = page.split_once("## Versions").unwrap().1.lines();
    let rows = lines.skip_while(|it| !it.starts_with("|-")).skip(1);
    let table = BTreeMap::from_iter(rows.map_while(|row| {
        let mut cells = row.split('|').skip(1).map(|it| it.trim().to_owned());
        cells.next().zip(cells.next())
    }));
    assert_eq!(table, code);
}

#[tokio::test]
async fn operators_see_each_release_and_cannot_switch_to_a_format_that_no_box_knows() {
    let rig = Rig::five().await;
    let commit = &version_of("hushvault-box")["commit"];
    let mut git = Command::new("git");
    git.current_dir(ROOT)
        .args(["--git-dir=.git", "rev-parse", "HEAD"]);
    if let Some(head) = git.output().ok().filter(|it| it.status.success()) {
        assert_eq!(*commit, stdout_of(head)[..8]);
    }
    for program in ["hushvault", "hushvault-gateway"] {
        assert_eq!(version_of(program)["commit"], *commit);
    }
    for one in rig.servers() {
        let labels = format!(
            "release_info{{release=\"{}\",commit=\"{commit}\"",
            env!("CARGO_PKG_VERSION")
        );
        assert_says(&one.admin.metrics().await.unwrap(), &labels);
    }

    let next = FORMATS.newest + 1;
    let terms = format!("format --to {next}");
    let proposed = command(&rig, &format!("order propose --dir . --out order {terms}"));
    assert_fails(
        &proposed,
        "seats [0, 1, 2, 3, 4] have not signed that they know",
    );
    let copies = signed(&rig, "order", &terms, &FOUNDERS);
    assert_fails(&submit(&rig, &copies), "run a release that does not know");
    let file = |name| files::read::<OrderFile>(&rig.folder().path().join(name)).unwrap();
    let mut order = file("order");
    copies
        .split(' ')
        .for_each(|copy| order.gather(&file(copy)).unwrap());
    let Paper::Amendment(amendment) = order.paper else {
        panic!("a switch is an amendment");
    };
    let refusal = rig.boxes()[0]
        .admin
        .amendment(&amendment)
        .await
        .unwrap_err();
    assert_says(&refusal.to_string(), "too few boxes know format");

    let status = say(&rig, "fleet status --dir .");
    assert_eq!(
        status.matches(&format!("{commit:8}  {FORMATS} ")).count(),
        5,
        "{status}"
    );
    assert_says(&status, &format!("Format {} is in force", FORMATS.newest));
}
