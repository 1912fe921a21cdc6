# The documented founding installed boxes that could not start

**How it showed.** An independent review followed `docs/deploying.md` on a fresh Debian 12. The boxes lacked libtss2, systemd restarted them for ever, and `provision` exited 0. The page also did not say how to give `found` several signed copies.

**Cause.** Only the Debian package named the libraries. `systemctl enable --now` succeeds as soon as the program has been executed.

**Fix.** `install` adds the libraries if `ldd` misses any, and fails unless the box keeps one process for 4 s. A second run now copies the program and the config again, so that a mended config reaches the machine.

**Cost.** 4 s for each box.

**Test.** `a_box_gets_its_libraries_and_counts_as_installed_only_once_it_stays_up`. It imitates `apt-get` and systemd.
