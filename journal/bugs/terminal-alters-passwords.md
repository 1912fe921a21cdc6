# The terminal altered passwords

**How it showed.** A right password that held a tab, or that was typed after Escape, was counted as a wrong guess.
An independent review found this bug.

**Cause.** The prompt dropped every control character in silence, and after Escape the next key too. It also ignored arrows, so a person who moved back to mend a typo sent another text than they believed.

**Fix.** A tab is part of the password. Any other control key that does not edit spoils the line: at Enter the command fails, and nothing is tried. Ctrl-U starts afresh.
The line is read to its end first, so that the rest of a password does not reach the shell. The terminal's flow control is off meanwhile, since it swallows Ctrl-S and Ctrl-Q.

**Cost.** A stray arrow now means typing the password again. A password with another control character in it needs `--password-stdin`.

**Test.** `a_tab_is_part_of_the_password` and `a_line_with_a_key_that_cannot_be_followed_is_read_to_its_end_and_is_no_password` in `crates/cli/src/prompt.rs`.
They replace one line of an older test, which expected those keys to be dropped.

**Review.** An independent review read the prompt and its changed test, and found nothing.
