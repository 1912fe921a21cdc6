# After `cargo install`, `up` lacked `hushvault-box`

**How it showed.** An independent review installed the package `hushvault` alone. Installing the other two would not have been enough, since a box that is built by itself lacks the feature `lab`.

**Fix.** The README and the error give one command for all three. Cargo wants each named package to know the feature, so the gateway has an empty one.
To make `lab` a default of the box would have shortened the command, but whoever writes such a box's config can have the secrets.

**Test.** `.ci/install` runs the README's line on the last commit, and then the demo.
