//! Files, lists and arguments as people really save them.

use hushvault_client::{Credentials, FleetFile};

use super::*;
use crate::custodians::{command, signed};

fn as_on_windows(text: &str) -> String {
    format!("\u{feff}{}\r\n", text.trim_end().replace('\n', "\r\n"))
}

fn with_upper_case_hex(text: &str) -> String {
    let piece = |it: &str| match it.len() >= 64 && hex::decode(it).is_ok() {
        true => it.to_uppercase(),
        false => it.into(),
    };
    Vec::from_iter(text.split('"').map(piece)).join("\"")
}

fn in_utf_16(text: &str) -> Vec<u8> {
    Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))
}

fn save_again<T: AsRef<[u8]>>(path: PathBuf, change: impl Fn(&str) -> T) {
    fs::write(&path, change(&fs::read_to_string(&path).unwrap())).unwrap();
}

#[tokio::test]
async fn each_file_reads_the_same_from_windows_and_is_told_apart_in_utf_16() {
    let rig = Rig::on_files().await;
    let path = |file: &str| rig.folder().path().join(file);
    rig.people().enroll(0..1);
    fs::write(path("token"), rig.credentials(0).expose()).unwrap();
    signed(&rig, "order", "top-up --guesses 1000000", &["0"]);
    statement(&rig, 0);
    let verify = "statement verify --fleet fleet.json statement";
    let sign = "order sign --yes --fleet fleet.json --key custodians/0.key order.0";
    let split = "pepper split pepper.key --threshold 2 --shares 3 --out out/shares";
    let status = format!(
        "status --fleet fleet.json --token-file token --account {}",
        account(0).as_str()
    );
    for (file, line) in [
        ("token", &*status),
        ("fleet.json", &*status),
        ("fleet.json", verify),
        ("statement", verify),
        ("order.0", sign),
        ("custodians/0.key", sign),
        ("issuer.key", "make pem --issuer issuer.key out/pem"),
        ("pepper.key", split),
    ] {
        let follow = || {
            fs::create_dir(path("out")).unwrap();
            let output = command(&rig, line);
            fs::remove_dir_all(path("out")).unwrap();
            output
        };
        let (clean, expected) = (fs::read(path(file)).unwrap(), stdout_of(follow()));
        for change in [with_upper_case_hex, as_on_windows] {
            save_again(path(file), change);
            assert_eq!(stdout_of(follow()), expected, "{file}");
        }
        save_again(path(file), in_utf_16);
        assert_fails(&follow(), "UTF-16");
        fs::write(path(file), clean).unwrap();
    }

    let shown = say(&rig, "order inspect order.0");
    let id = as_on_windows(&shown.split(' ').nth(1).unwrap().to_uppercase());
    say(&rig, &format!("{sign} --id {id}"));
    let pasted = as_on_windows(&admins(&rig)).replace(',', "\r,");
    say(&rig, &format!("fleet status --admins {pasted}"));

    let read = |file| fs::read_to_string(path(file)).unwrap();
    let credentials: Credentials = as_on_windows(&read("token")).parse().unwrap();
    assert_eq!(credentials.expose(), read("token"));
    let fleet = FleetFile::from_json(as_on_windows(&read("fleet.json")));
    assert_eq!(fleet.unwrap(), rig.folder().fleet_file().unwrap());
}

#[test]
fn keys_may_be_pasted_from_several_files_and_in_upper_case() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    stdout_of(desk.run("for it in a b; do hushvault make custodian $it.key > $it; done"));
    let lists = ["$(cat a b | paste -sd,)", "\"$(cat a), $(cat b)\""];
    let founders = |it| stdout_of(desk.run(&format!("hushvault make founders --custodians {it}")));
    let expected = founders(lists[0]);
    for file in ["a", "b"] {
        save_again(dir.path().join(file), |it| {
            as_on_windows(&it.to_uppercase())
        });
    }
    assert_eq!(lists.map(founders), [&*expected; 2]);
}

#[test]
fn each_gateway_gets_its_site_from_a_list_with_an_empty_line_and_no_final_newline() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    let machines = ["g", "h"].map(|name| desk.machine(name));
    fs::write(dir.path().join("gateways"), "\u{feff}g\r\n\r\nh").unwrap();
    save_again(dir.path().join("gateway.toml"), |it| {
        as_on_windows(&it.replace("\nsite = 0", "\n  site=9"))
    });
    stdout_of(desk.run(&(step("Gateways", "rand") + &step("Gateways", "while read"))));
    let config = |it: PathBuf| it.join("etc/hushvault-gateway/gateway.toml");
    let site = |it| hushvault_gateway::Config::load(&config(it)).unwrap().site;
    assert_eq!(machines.map(site), [0, 1]);

    save_again(dir.path().join("gateways"), in_utf_16);
    assert_fails(&desk.run("./lines gateways"), "UTF-16");
}
