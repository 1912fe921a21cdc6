# Smart punctuation made a right password wrong

It is mended for new passwords, but for a space that a keyboard adds. It is open for those that are enrolled.

**How it showed.** An independent review enrolled `plum--tree-41` as an iPhone types it, with a long dash, and pressed the same keys on another keyboard. That cost a guess. So did guillemets for `"`.

**Cause.** Folding makes one hyphen of a long dash, and leaves guillemets alone.

**Fix.** A new password is refused if it has the keys that smart punctuation changes, or what it makes of them. [The options](../smart-punctuation.md) say why it is not folded. A try stretches exactly the text that 0.3.0 would.

**What is left.** These cost a guess for each different text that is tried:

| enrolled, by 0.3.0 or before | typed | what opens it |
|---|---|---|
| a long dash | `--` | one hyphen, or any long dash |
| `--` | a long dash | `--` with smart punctuation off |
| guillemets or corner brackets | `"`, `'` or curly quotes | those very signs, with any spaces that the keyboard put inside |
| `"`, `'` or curly quotes | guillemets or corner brackets | straight or curly quotes |
| `. ` for two spaces, or a space before `?!:;` | the other form | the enrolled form; any kind of space will do |

A record of 0.1.0 needs the very dash or quote too. An app of 0.3.0 can still set such passwords. A change or a reset by this release ends all that, and `Strength::check` tells an app after a recovery whether to offer one.

One case is left for new passwords too: `plum!` is allowed, and is wrong where something puts a space before the `!`, or after a comma.

`Backup` makes most of that free. No password that it sets has a space before `?!:;`, or any other text of the table. So it refuses the first such try, unsent, with `check_keyboard`, and sends later ones as they are. That shuts out no record and no older app: an older password takes one more tap. It is no cure. Whoever sends the same text again pays, a space after a comma is not noticed, and an `Account` does not do it. The case is `text_that_a_keyboard_may_have_changed_is_refused_once_at_no_guess`.

**The French space cannot be folded away.** [That was built and reverted](../smart-punctuation.md#options), since a record that 0.3.0 had enrolled with the space then heard `wrong` for its own text. [No library alone can tell the two records apart.](../smart-punctuation.md#why-no-library-alone-can-mend-the-french-space) It takes a new bit in every record, and so another format.

**Test.** `a_password_that_one_keyboard_may_set_is_the_same_on_every_other`, the lines `keyboard` of `passwords.txt`, and the case `no_password_is_set_that_another_keyboard_would_type_otherwise`. `a_password_that_is_enrolled_is_the_same_on_every_keyboard` is expected to fail.
