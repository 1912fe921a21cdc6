# Lines typed ahead of the prompt were left for the shell

**How it showed.** An independent review suspected it, by reading, and a test confirmed it. If several passwords were typed or pasted ahead, the command failed at the first. The shell then got the others, to show, run and keep in its history.

**Cause.** The prompt gave the terminal back with whatever it still held.

**Fix.** It drops what is waiting, as `getpass` does. What is typed after the command has ended still goes to the shell.
An independent tester then found that a run which ended before its prompt dropped nothing. Every command that takes a password now does so as it ends.
The same tester found that `--after` with a bad `--site` gave no receipt back, which it now does.
Another found the same leak in a run that could not read its key file, and that is mended. A run that a signal kills before its prompt, or whose options are wrong, still drops nothing, like any other program.

**Cost.** A command that is pasted along with the password is dropped too.

**Test.** `keys_from_before_the_prompt_cost_no_guess` in `crates/cli/tests/fleet/terminal.rs`. Every test at the prompt now demands that no key is left. `a_run_that_ends_before_its_prompt_leaves_no_password_for_the_shell` is beside it.
