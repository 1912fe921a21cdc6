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
