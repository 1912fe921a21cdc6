//! What the program that holds the secrets is made of.

use std::process::Command;

/// Production builds the package alone, so that no other package can switch on a feature in it.
#[test]
fn built_alone_it_has_no_other_crate_of_ours_and_no_feature_for_tests() {
    let mut tree = Command::new(env!("CARGO"));
    tree.args("tree --offline -p hushvault-box -e normal --prefix none --format".split(' '))
        .arg("{p} [{f}]");
    let output = tree.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let tree = String::from_utf8(output.stdout).unwrap();
    for line in tree.lines().filter(|line| line.starts_with("hushvault")) {
        let name = line.split(' ').next().unwrap();
        assert!(
            [
                "hushvault-box",
                "hushvault-kernel",
                "hushvault-link",
                "hushvault-protocol"
            ]
            .contains(&name),
            "{line}"
        );
        assert!(line.contains(" []"), "{line}");
    }
    assert!(tree.contains("hushvault-kernel"));
}

/// Built with the whole workspace, the core has the lab's features on. Nothing in a box calls that code, so the
/// linker must have dropped it.
#[test]
fn built_with_the_workspace_it_links_no_code_for_filling_or_replaying() {
    let output = Command::new("nm")
        .arg("--demangle")
        .arg(env!("CARGO_BIN_EXE_hushvault-box"))
        .output();
    let symbols = String::from_utf8(output.expect("nm comes with the C compiler").stdout).unwrap();
    assert!(
        symbols.contains("hushvault_kernel::"),
        "the program has no symbols to search"
    );
    for symbol in symbols
        .lines()
        .filter(|symbol| symbol.contains("hushvault_"))
    {
        for banned in [
            "::fill::Fill",
            "::commit::replay::",
            "join_test_fleet",
            "FileChip::create",
        ] {
            assert!(!symbol.contains(banned), "{symbol}");
        }
    }
}
