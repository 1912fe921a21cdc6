//! Names the commit that a program is built from.
//!
//! It is a macro, and is for a program's `main.rs`, so that a new commit compiles only that again. A build script would
//! rebuild its package's library too, and all that depends on it.

use std::path::{Path, PathBuf};
use std::process::Command;

use proc_macro::TokenStream;

/// `git archive` and `deploy/build` write the commit into this file.
const STAMP: &str = "crates/stamp/commit";
const DIGITS: usize = 8;

/// The first digits of the commit's hash, or `unknown`, as a `&str`. Changes that are not committed do not show.
#[proc_macro]
pub fn commit(_: TokenStream) -> TokenStream {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    // Cargo compiles again when an included file changes. These constants are unused, so the program lacks their bytes.
    let include = |file: PathBuf| {
        Some(format!(
            "const _: &[u8] = include_bytes!({:?});",
            file.to_str()?
        ))
    };
    let includes = String::from_iter(sources(&root).filter_map(include));
    let block = format!("{{ {includes} {:?} }}", commit_of(&root));
    block.parse().expect("it is a block")
}

fn commit_of(root: &Path) -> String {
    let short = |hash: String| {
        let digits = hash.get(..DIGITS)?;
        digits
            .bytes()
            .all(|it| it.is_ascii_hexdigit())
            .then(|| digits.to_owned())
    };
    let stamped = std::fs::read_to_string(root.join(STAMP))
        .ok()
        .and_then(short);
    stamped
        .or_else(|| short(rev_parse(root, &["HEAD"])?))
        .unwrap_or("unknown".into())
}

/// The files that change with the commit.
fn sources(root: &Path) -> impl Iterator<Item = PathBuf> {
    let branch = rev_parse(root, &["--symbolic-full-name", "HEAD"]);
    let names = ["HEAD", "logs/HEAD"]
        .map(String::from)
        .into_iter()
        .chain(branch);
    names
        .filter_map(|name| rev_parse(root, &["--git-path", &name]))
        .chain([STAMP.into()])
        .map(|path| root.join(path))
        .filter(|path| path.is_file())
}

fn rev_parse(root: &Path, arguments: &[&str]) -> Option<String> {
    // Left to search, git would take the commit of any repository that an unpacked archive lies in.
    let mut git = Command::new("git");
    git.current_dir(root).args(["--git-dir=.git", "rev-parse"]);
    let output = git.args(arguments).output().ok()?;
    let line = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| line.trim_end().into())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::{STAMP, commit_of};

    #[test]
    fn a_tree_without_git_has_its_archives_commit_or_an_unknown_one() {
        let root = tempfile::tempdir().unwrap();
        let stamp = root.path().join(STAMP);
        fs::create_dir_all(stamp.parent().unwrap()).unwrap();
        for (text, commit) in [
            ("$Format:%H$\n", "unknown"),
            ("0123456789abcdef\n", "01234567"),
        ] {
            fs::write(&stamp, text).unwrap();
            assert_eq!(commit_of(root.path()), commit);
        }
    }
}
