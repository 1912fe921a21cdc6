# One share of another split stopped `pepper restore`

**How it showed.** An independent test gave three good shares, which are enough, beside a fourth from another split of the same secret. They were refused, and the error did not say which to leave out.

**Cause.** `shares::restore` combined all that it was given, and a share does not name its split.

**Fix.** If all together do not give the founders' fingerprint, it tries each choice of as many as the threshold. The command names every share that does not fit. To name the split in the file would not have helped the shares that lie in safes already.

**Cost.** One more crate in the tools. With over 16 shares, only the first 12,870 choices are tried.

**Test.** `three_good_shares_restore_the_secret_beside_one_of_another_split`.
