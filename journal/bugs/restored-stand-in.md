# A stand-in whose file is put back forgets

**This is open, and no fix exists** without memory outside the files.

**How it shows.** A minority misses some guesses. One more box comes back with an old disk and an old chip file, and the rest are out of reach. The vault reopens without those guesses.
An independent review named this limit.

**Why no fix exists.** Compare two runs. In A, the boxes that are out of reach were destroyed just when the copy was made, the others lost power, and nobody guessed. In B the guesses happened, and the copy was put back.
Every box that can be reached has the same bytes in both. Promise 5 demands that A reopens, since only a minority was lost. Then B reopens too, against promise 1.
A stand-in has no memory but its file, so no key, signature or speed tells the two apart.

An independent tester found another effect. If the copies are from before the last reopening, its era and a record's version can both be used again. An `Account` with a ticket from the last ten minutes of the undone history then hears `wrong` for the right password, at one guess.

**What was tried.** A stand-in now [remembers its machine, path and inode](copied-stand-in-votes.md). That catches a copy that starts elsewhere. One that is put back in its place passes, and the test below still fails.
The file's change time would show a restore of the file alone, but also every `chown`, and an image brings it back with the rest. A clock shows only that time has passed, as it has in A. A counter outside the fleet would have to rise before every verdict, and so be a chip itself.

**What is done.** [Our deployment no longer invites it](one-restored-machine.md), the tools refuse if any box that they reach knows of a later commit, and custodians must still sign. A TPM has such memory.
[Each such reopening takes a new signing.](order-opens-again.md)

**Test.** `one_stand_in_whose_file_is_put_back_unlocks_no_account` is expected to fail.

**Review.** An independent review read the argument and found no gap in it.
