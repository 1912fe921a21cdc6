# Which new passwords are refused

**The problem.** A trial as a new user enrolled `x7` and `4821`. The rule was a list of about a hundred favourites, written from memory, on the reasoning that with ten
guesses a password need only be uncommon. That reasoning forgot the scale: ten guesses at each of 600 million four-digit passwords find 600,000 keys even if the digits are random.

| option | for | against |
|---|---|---|
| a least length | simple to explain | 8 would refuse `pw-17`, which is good enough here, and pass `password` |
| zxcvbn's estimator | knows dates, names and substitutions | large dictionaries in every app; its scores are built for offline search; every port must agree on them |
| **a sourced list, and a floor on length by class of character** | 75 kB and a few lines in any language; the reason is easy to show | passes `Summer2026`, and dates of eight digits |

The list is the first 10,000 of `@zxcvbn-ts/language-common` 4.2.0, which ranks a corpus that its author put into the public domain. It is from 2015 and mostly English, so a
few words of the old list stay beside it. The floor is 20 bits, at which ten guesses find about one random password in 100,000. An app can raise it. None of these options was
measured against real people's passwords.

## A digit added

A second trial enrolled `hunter2`. We meant to adopt zxcvbn, and compared its three ports on the same dictionaries, refusing what it puts under a million
guesses. The commit "Compare zxcvbn's three ports on weak and good passwords" has that script. Each row is 2,000 generated passwords. *Common* is an entry of
our list, and *word* one of the 7,776 diceware words. These are still no real people's passwords.

| refused | zxcvbn 3.1 (Rust) | our rule |
|---|---|---|
| common, with one digit before or after | 100% | 100% |
| common, with two digits | 84% | 100% |
| capitalised, with a digit and `!` | 57% | 100% |
| capitalised, with a year | 76% | 100% |
| with look-alikes such as `p@ssw0rd`, and a digit | 98% | 100% |
| good: two words with digits, three words, a word with six digits, 8 random letters and digits | 0 | 0 |
| good: a word with four digits | 3.1% | 0.45% |
| good: 8 random digits | 12% | 0.3% |
| good: 6 random letters | 11% | 0 |

| | zxcvbn | our rule |
|---|---|---|
| verdicts that differ between Rust and TypeScript, of 30,000 | 197 with `zxcvbn-ts` 4.3; 296 with the original 4.4.2 | 0, and 0 of 50,000 odd mixes of scripts and symbols |
| in a page, gzipped | 406 kB | 40 kB, nearly all of it the list that was there already |
| native | a program of 3.6 MB | the list's 75 kB |
| one check, on a busy machine: Rust; Node | 0.1 ms; 0.3 ms | 0.001 ms; 0.012 ms, after 3 to 12 and 17 ms for the first |

Our rule borrows zxcvbn's idea: a password costs its rank in the list, times the guesses at what was added. It gets the whole class only because our list
stops at 10,000, and because a symbol or a capital earns nothing. It does not know names, dates or walks on a keyboard, which zxcvbn does.

We kept the rule, because a password must get one answer in every client. Rust's port cannot take other dictionaries, so a page would have to carry all of its own, and
it also leaves pieces of the password in memory that we cannot wipe. Compiling that port to WebAssembly would give one answer, at that size or more. It was not tried.
