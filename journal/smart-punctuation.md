# Smart punctuation

## The problem

The same keys give different text on different keyboards, and [folding](password-spelling.md) joins only some of it. [A right password then costs a guess](bugs/smart-punctuation.md), and the person sees nothing wrong.

Three things had to stay true. Every stored record opens with the text that it opened with. An app of 0.3.0 opens a new record with the text that was typed to make it. And one try tests one password.

## What keyboards do

This is from our knowledge of the systems. We ran no phone. Fields that hide the password usually turn all of it off, and fields that show it often do not.

| keys | become | where | folding | now |
|---|---|---|---|---|
| `--` | an em or en dash | iOS, macOS; word processors, and so pastes | differs | both refused |
| `"` | “ ” or „ “ or „ ” | iOS and macOS in English, German, Polish and most others | same | refused, for the next rows |
| `"` | « » or » « | French, Swiss, Russian, Spanish, Italian, Greek; a setting of macOS | differs | both refused |
| `"` | « » with no-break spaces inside | French | differs | both refused |
| `"`, `'` | 「 」 and 『 』 | Japanese, traditional Chinese | differs | both refused |
| `'` at a word's edge | ‘ ’ or ‚ ‘ or ‹ › or a double quote | by language | may differ | both refused |
| `'` within a word | ’ | everywhere | same | allowed |
| `...` | … | macOS, word processors | same | allowed |
| two spaces | a full stop and a space | iOS, macOS, Android, Windows' touch keyboard | differs | both refused |
| `?` `!` `:` `;` | the same after a space | French word processors; French Android keyboards after a suggestion | differs | the spaced form is refused; **the plain one is left** |
| `,` `.` and others | the same before a space | some Android keyboards | same at the end, differs within | **left** |
| a first letter, a word, `(c)` | a capital, another word, © | autocorrection | differs | **left**: the list has no end |
| `'e`, `.`, `\` | é, 。, 、 | dead keys, input methods | differs | **left**: that is another layout |

## Options

Only the last was kept.

| option | why not |
|---|---|
| A third spelling, with its own pepper check | An app of 0.3.0 is denied on every such record. |
| Fold more under the present check | A record that was enrolled with a long dash holds one hyphen, and the same text would now be two. |
| Fold away a space before `?!:;` | Built as "Try folding away the space that French puts before a mark", and reverted. A new `plum-tree-41!` then opened from a French keyboard. But a record that 0.3.0 had enrolled from one heard `wrong` for its own text. |
| Store the plain keys for smart text | An app of 0.3.0 with the same smart text is then wrong. |
| Try both readings, or store two verifiers | One try tests two passwords, or the second is a guess. |
| Refuse a *try* that has smart text, unsent | It spares whoever enrolled plain text, and stops whoever enrolled on that very keyboard, which works today and is the commoner case. For guillemets no other text opens the record. |
| Refuse only smart text in a new password | It mends one direction. Plain `--` is still wrong on an iPhone, since a try cannot tell a new record from an old one. |
| The same, and a new field in the record that only new apps are shown | New apps could then fold more, the French space too, and `"` and `--` could be allowed. It needs a bit in every record, new messages and a format, and old apps would keep the fault. It is the way on if the last case matters. |
| Refuse `?!:;` after a letter too | That is the commonest symbol in passwords, and the space is the rarest substitution. |
| **Refuse both the keys and what they become** | Chosen. It changes no try, no record and no message. |

## Why no library alone can mend the French space

Take two records: one that 0.3.0 made from `plum !`, and a new one from `plum!`. For the keys `plum !` a library must send the first text to one and the second to the other, and may send only one. So it must tell them apart before its proof. It is shown only the cost and the pepper check. Another check denies apps of 0.3.0, and so can another cost. That leaves a new bit in the record, which an older app's write clears. A sealed record fills its 185 bytes at the dearest cost, so that takes new forms of every write, in both libraries and in the log. It is possible, and is not built.

## What it costs

A person who wants quotation marks or `--` must choose again, and is told why. By arithmetic, about 3 in 10 random passwords of 20 printable ASCII characters are refused, nearly all for `"` or `'`. Apps that make passwords must leave those out. `reset_password` with an enrolled text of this kind is refused too, while a new key and a move keep it.

## Checks

A test types every string of up to four of `a - " ' . !` and a space, inside a password, on nine model keyboards. If any keyboard's text may be set, all nine fold to the same. Rust and TypeScript read one list of verdicts.
