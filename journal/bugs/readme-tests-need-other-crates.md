# The README's test command failed on a fresh machine

**How it showed.** An independent review ran it with an empty cargo home. Two tests of the box's make-up failed.

**Cause.** They ran `cargo tree --offline --all-features`, which needs crates that the build does not fetch. CI had fetched everything first.

**Fix.** They read the manifests, with `cargo metadata --no-deps`. One now demands that the kernel has no feature at all, where it demanded that none was on.

**Cost.** CI builds the tests once more.

**Test.** The stages `build-tests` and `tests` of `.ci/run` begin with an empty cargo home.
