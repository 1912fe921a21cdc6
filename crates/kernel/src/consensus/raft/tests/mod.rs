mod cost;
mod eras;
mod fleet;
mod laggards;
mod restoring;
mod retired;
mod sites;
mod swaps;
mod ties;

#[test]
fn no_other_part_of_the_core_uses_the_raft_crate() {
    let mut paths = vec![std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("src")];
    while let Some(path) = paths.pop() {
        if path.is_file() {
            assert!(
                !(std::fs::read_to_string(&path).unwrap())
                    .replace("consensus::raft::", "")
                    .contains("raft::"),
                "{}",
                path.display()
            );
        } else if !path.ends_with("src/consensus/raft") {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        }
    }
}
