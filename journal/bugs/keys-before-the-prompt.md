# Keys from before the prompt became part of the password

**How it showed.** An independent tester of the clients found it. A stray key was pressed before `recover` prompted, and the right password was then wrong. A line that was waiting, such as the next of some pasted commands, was tried as the password.

**Cause.** The prompt read whatever the terminal held.

**Fix.** If keys are waiting, the prompt reads to the end of the line, and the command fails with nothing tried. To drop them, as `getpass` does, would spend a guess for whoever had begun the password early.

**Cost.** A person who types ahead must run the command again.

**Test.** `keys_from_before_the_prompt_cost_no_guess` in `crates/cli/tests/fleet/terminal.rs`.
