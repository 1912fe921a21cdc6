//! What the program that holds the secrets is made of.

use std::process::Command;

use serde_json::{Value, json};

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
                "box", "chip", "curves", "kernel", "link", "platform", "protocol", "stamp"
            ]
            .map(|it| format!("hushvault-{it}"))
            .contains(&name.into()),
            "{line}"
        );
        assert!(line.contains(" []"), "{line}");
    }
    assert!(tree.contains("hushvault-kernel"));
}

/// Built with the whole workspace, the host has the lab's feature on. That must bring in none of the tools' code.
#[test]
fn built_with_the_workspace_it_links_no_code_for_filling_replaying_or_making_chips() {
    let output = Command::new("nm")
        .arg("--demangle")
        .arg(env!("CARGO_BIN_EXE_hushvault-box"))
        .output();
    let symbols = String::from_utf8(output.expect("nm comes with the C compiler").stdout).unwrap();
    assert!(
        symbols.contains("hushvault_kernel::"),
        "the program has no symbols to search"
    );
    for banned in ["hushvault_twin::", "hushvault_ops::"] {
        assert!(!symbols.contains(banned), "{banned}");
    }
}

/// A package's manifest. Unlike a tree with all features, this needs no crate that the build has not fetched.
fn manifest(name: &str) -> Value {
    let arguments = "metadata --offline --no-deps --format-version 1".split(' ');
    let output = Command::new(env!("CARGO"))
        .args(arguments)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let workspace: Value = serde_json::from_slice(&output.stdout).unwrap();
    let mut packages = workspace["packages"].as_array().unwrap().iter();
    packages.find(|it| it["name"] == name).unwrap().clone()
}

/// The host can name only what its own dependencies export, and these export the keys.
#[test]
fn the_host_depends_on_neither_the_kernel_nor_the_chip() {
    let host = manifest("hushvault-box");
    let all = host["dependencies"].as_array().unwrap().iter();
    let linked = Vec::from_iter(all.filter(|it| it["kind"].is_null()).map(|it| &it["name"]));
    assert!(linked.iter().any(|it| *it == "hushvault-platform"));
    for banned in ["hushvault-kernel", "hushvault-twin", "hushvault-chip"] {
        assert!(linked.iter().all(|it| *it != banned), "{banned}");
    }
}

/// Cargo unites the features that the packages of one build ask for. The README's commands build them all.
#[test]
fn no_other_package_can_switch_anything_on_in_the_kernel() {
    assert_eq!(manifest("hushvault-kernel")["features"], json!({}));
}
