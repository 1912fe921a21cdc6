//! The config file, and what a wrong one is told.

use hushvault_box::{Config, ConfigError};

/// The example in the documentation, so that it cannot go stale.
fn example() -> &'static str {
    let page = include_str!("../../../docs/deploying.md");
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
    let config = load(&example().replace("/var/lib/hushvault-chip/chip", "chip")).unwrap();
    assert_eq!(config.chip, std::env::temp_dir().join("chip"));
}

#[test]
fn a_wrong_config_is_told_which_field_is_wrong() {
    for (text, field) in [
        (format!("guesses = 11\n{}", example()), "guesses"),
        (format!("tick_ms = 0\n{}", example()), "tick_ms"),
        (format!("workers = 0\n{}", example()), "workers"),
        (
            example().replace("box-1.example:7001", ":7001"),
            "host:port",
        ),
        (
            example().replace("box-1.example:7001", "box-1.example:0"),
            "host:port",
        ),
        (
            example().replace("box-1.example", "tcp://box-1.example"),
            "host:port",
        ),
        (
            example().replace("box-1.example", " box-1.example"),
            "host:port",
        ),
        (
            example().replace("/run/credentials", "/var/lib/hushvault"),
            "`chip_key` must lie outside",
        ),
        (example().replace("disk =", "disk = '' #"), "not be empty"),
        (example().replace("disk =", "# disk ="), "disk"),
        (
            example().replace("box-1.example:7001", "box-1.example"),
            "box-1.example",
        ),
        (
            example().replace("/var/lib/hushvault-chip/chip", "/var/lib/hushvault/chip"),
            "`chip` must lie outside",
        ),
    ] {
        let error = load(&text).unwrap_err().to_string();
        assert!(error.contains(field), "{error}");
    }
}

#[test]
fn a_release_keeps_a_stand_in_apart_from_the_disk_the_system_and_its_key() {
    let shipped = load(include_str!("../../../deploy/five-sites/config.toml")).unwrap();
    let check = |config: &Config, mounts: &[&str]| {
        let volume_of = |path: &std::path::Path| {
            let mount = mounts.iter().rposition(|mount| path.starts_with(mount));
            Ok(mount.map_or(u64::MAX, |at| at as u64))
        };
        config.check_apart(volume_of).err().unwrap_or_default()
    };
    let (chip, disk) = ("/var/lib/hushvault-chip", "/var/lib/hushvault");
    assert_eq!(check(&shipped, &[chip, "/run"]), "");
    for mounts in [["/run", "/boot"], ["/run", "/var"], ["/run", disk]] {
        assert!(check(&shipped, &mounts).contains("a volume of its own"));
    }
    for key in [None, Some(chip), Some(disk)] {
        let config = Config {
            chip_key: key.map(|folder| format!("{folder}/key").into()),
            ..shipped.clone()
        };
        assert!(check(&config, &[chip, "/run"]).contains("`chip_key`"));
    }
}

#[test]
fn a_release_takes_no_config_that_would_let_a_blank_chip_join_any_fleet() {
    let check = |text: &str| load(text).unwrap().check_names_a_fleet();
    let shipped = include_str!("../../../deploy/five-sites/config.toml");
    let with = |line: &str| check(&shipped.replace("founders = []", line));
    assert_eq!((check(shipped), check(example())), (Ok(()), Ok(())));
    let fleet = hushvault_protocol::FleetId([1; 32]);
    assert_eq!(with(&format!("fleet = \"{fleet}\"")), Ok(()));
    assert!(with("").unwrap_err().contains("`founders`"));
}

#[test]
fn a_config_may_come_from_windows_and_one_in_utf_16_is_called_that() {
    let saved = format!("\u{feff}{}", example().replace('\n', "\r\n"));
    assert_eq!(load(&saved).unwrap(), load(example()).unwrap());
    let wide = String::from_iter(example().chars().flat_map(|it| [it, '\0']));
    assert!(load(&wide).unwrap_err().to_string().contains("UTF-16"));
}
