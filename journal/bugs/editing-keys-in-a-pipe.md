# Editing keys in a piped password cost a guess

**How it showed.** An independent review piped in the right password with a backspace or an escape sequence in it, as a shell's `read` leaves them, and from a file whose lines end in CR alone. Each was `wrong`. An enrollment would have stored a text that the person never saw.

**Fix.** Such a line is refused before any try, as it is at the terminal. `--verbatim` takes it as before.

**Test.** `a_line_that_is_not_what_the_person_saw_is_no_password`.
