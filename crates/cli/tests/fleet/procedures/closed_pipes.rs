//! Commands whose output nobody reads, or no disk takes.

use super::*;

fn exit_code_unread(command: &mut Command) -> Option<i32> {
    let closed = || std::io::pipe().unwrap().1;
    let ended = command.stdout(closed()).stderr(closed()).status();
    ended.unwrap().code()
}

#[tokio::test]
async fn a_command_whose_reader_has_gone_does_its_work_and_keeps_its_exit_code() {
    let rig = Rig::on_files().await;
    for (line, code) in [
        ("fleet status --dir .", 0),
        (
            "order propose --dir . --out order top-up --guesses 1000000",
            0,
        ),
        ("order inspect order", 0),
        ("order inspect missing", 1),
        ("make custodian --existing custodians/0.key", 0),
        ("token --dir . ana", 0),
        ("completions bash", 0),
    ] {
        let mut command = hushvault(line.split(' '));
        let ended = exit_code_unread(command.current_dir(rig.folder().path()));
        assert_eq!(ended, Some(code), "{line}");
    }
    assert_eq!(exit_code_unread(&mut hushvault_box(["--bad"])), Some(2));
}

#[test]
fn output_that_a_full_disk_loses_is_an_error() {
    let dir = TempDir::new().unwrap();
    let lost = Desk::at(dir.path()).run("hushvault make custodian mine.key > /dev/full");
    assert_fails(&lost, "could not be written");
}

/// See `journal/bugs/failed-make-keeps-its-file.md`.
#[test]
fn a_make_whose_output_was_lost_can_be_repeated() {
    let dir = TempDir::new().unwrap();
    let desk = Desk::at(dir.path());
    stdout_of(desk.run("hushvault make factory factory.key"));
    let things = [
        "pepper p",
        "chip --factory factory.key chip",
        "custodian c",
        "gateway g",
        "issuer i",
        "reader r",
    ];
    let repeats = things.map(|thing| {
        let line = format!("hushvault make {thing}");
        assert_fails(
            &desk.run(&format!("{line} > /dev/full")),
            "could not be written",
        );
        let mut unread = hushvault(line.split(' ').skip(1));
        assert_eq!(exit_code_unread(unread.current_dir(dir.path())), Some(1));
        desk.run(&line).status.success()
    });
    assert_eq!(repeats, [true; 6]);
    for (thing, file) in [("custodian", "c"), ("gateway", "g")] {
        let lost = desk.run(&format!(
            "hushvault make {thing} --existing {file} > /dev/full"
        ));
        assert_fails(&lost, "could not be written");
        assert!(dir.path().join(file).exists());
    }
}
