//! The config file, and what a wrong one is told.

use hushvault_box::{Config, ConfigError};

/// The example in the documentation, so that it cannot go stale.
fn example() -> &'static str {
    let page = include_str!("../../../docs/configuration.md");
    page.split_once("```toml\n")
        .unwrap()
        .1
        .split_once("```")
        .unwrap()
        .0
}

fn load(text: &str) -> Result<Config, ConfigError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Config::load(file.path())
}

#[test]
fn the_documented_example_loads_and_is_written_back_the_same() {
    let config = load(example()).unwrap();
    assert_eq!(load(&config.to_toml().unwrap()).unwrap(), config);
}

#[test]
fn a_relative_path_starts_from_the_configs_folder() {
    let config = load(&example().replace("/etc/hushvault/chip", "chip")).unwrap();
    assert_eq!(config.chip, std::env::temp_dir().join("chip"));
}

#[test]
fn a_wrong_config_is_told_which_field_is_wrong() {
    for (text, field) in [
        (format!("guesses = 11\n{}", example()), "guesses"),
        (format!("tick_ms = 0\n{}", example()), "tick_ms"),
        (format!("workers = 0\n{}", example()), "workers"),
        (example().replace("disk =", "# disk ="), "disk"),
        (
            example().replace("box-1.example:7001", "box-1.example"),
            "box-1.example",
        ),
        (
            example().replace("/etc/hushvault/chip", "/var/lib/hushvault/chip"),
            "`chip` must lie outside",
        ),
    ] {
        let error = load(&text).unwrap_err().to_string();
        assert!(error.contains(field), "{error}");
    }
}
