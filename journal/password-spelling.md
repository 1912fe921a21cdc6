# Which typed texts are one password

## The problem

Version 0.1.0 stretched the NFKC form of a password. An independent review enrolled a PIN in Persian digits, and it was `wrong` in Arabic digits,
which look the same, and in ASCII. A file's byte order mark cost a guess too. Each such try is one of ten, for ever.

The rule could not simply change. Old records must open with the text that was typed then, and phones with the old library stay in use.
So a record must show its rule, which we call its *spelling*, before any proof, in a way that stops the old library too.

## How a record shows its spelling

Only the last was built. The others were judged by reading the code.

| option | box and disk | the old library | why not |
|---|---|---|---|
| A new field | every record and answer grows | cannot decode the answer, and waits for its deadline | It needs a migration of every record. |
| Try one spelling, then the other | unchanged | is charged on new records | The first try is a guess. |
| Mark only passwords that folding changes | unchanged | opens most new records | It tells a box something about the password. And a PIN that was enrolled in ASCII would stay wrong on a Persian keypad. |
| A spare bit in the cost | every fleet's boxes need an upgrade first | says "update the app", which is the right advice | It would reset such a record without seeing its cost, and so could lower that. |
| **A pepper check with another label** | one condition, which matters only without a pepper | is `denied`, unsent | Chosen. |

The ticket already shows the check, and the old library compares it before every `finish`. Resets share a turn only if their checks are equal, so an old
and a new reset never stand for each other. A fleet with no pepper had no check, and now has a constant, in bytes that the record's slot had spare.

The price is the old library's message, which blames the account service's pepper, and that it refuses even a new record whose password is ASCII.

## What is folded

The text is decomposed, mapped by [a table](../crates/client/src/folding.txt), trimmed and composed. In that order a second folding changes nothing,
even where a dropped character stood between a letter and its accent.

| folded | why |
|---|---|
| The decimal digits of every script in Unicode 17 | A numeric keypad follows the phone's language. The table lists them, so no engine's version matters. |
| Default-ignorable and control characters, and U+FFF9 to U+FFFC, to nothing | Direction marks, byte order marks, soft hyphens and variation selectors come with a paste or an emoji picker. |
| Among them, the joiners U+200C and U+200D | They change a word's shape, but a password field shows no shapes, and some keyboards lack them. |
| All white space to a space, and none at either end | A keyboard's suggestion adds a space, and a paste a newline. |
| Curly quotes, modifier apostrophes, Hebrew geresh and gershayim, dashes and the wave dash, to ASCII | One key gives either, by the keyboard and its settings. |
| Persian yeh and alef maksura to Arabic yeh, and keheh to kaf | Persian and Arabic keyboards differ here, and the letters look alike in some positions. |
| A comma below to a cedilla | Romanian keyboards have had both. |

| left alone | why |
|---|---|
| Case, accents and vowel marks | They are seen and chosen. Case alone is up to a bit for each letter. |
| Latin, Greek and Cyrillic look-alikes; Urdu's forms of heh | They are different letters to whoever types them, and the list has no end. |
| Runs of spaces inside a password | Each was typed, and shows as a dot. |
| Han and other numerals that are not decimal digits | No numeric keypad sends them. |
| Guillemets for `"`, a long dash for `--`, and Malayalam's two encodings of a chillu | These are real misses. The first is visibly another sign, and the others need rules over several characters. New passwords with the first two are [now refused](smart-punctuation.md). |

Folding gives an attacker little: the texts that it joins are those that nobody tells apart on purpose. The rule for weak passwords judges the folded text,
so `۱۲۳۴۵۶۷` is common, and unseen characters add no length.

## Old records

They keep their spelling, and so their fault, until the password is changed or reset. Nothing shows which digits were typed then.
We decided against rewriting a record at each recovery: that makes a read a write, spends a version, and shuts out the person's older phone unasked.
A new key keeps the spelling too. To fold it only when that costs no second stretch would make the spelling depend on the password.

A byte order mark on standard input is ambiguous for an old record, which may have been enrolled from that very file, or typed. To drop the mark charges
the first person, and to keep it the second. So the command refuses, unsent, and names both ways on.

## What it costs

- Making both spellings of a 12-character password takes 8 µs, in the dev profile on a busy shared machine.
- A password that folding leaves alone is stretched once, for either kind of record. So is any password once the phone has prepared.
- One that folding changes is stretched twice, for an old record, if the phone has not prepared. A gateway can see that delay, and learn that the typed text
  has such a character, though not whether it is right. To hide that, every unprepared try on an old record would need two stretches.

## Checks

- Rust and Node agree with Python 3.11, whose tables are Unicode 14, on every scalar value, and on 300,000 random strings of marks, jamo and folded characters.
  All three read the same table. Folding twice changed none of them.
- We ran the program of 0.1.0 beside the new one, against boxes of each version, with a PIN in Persian digits: recoveries, changes, resets and repairs across versions,
  a record replaced while the prompt held a ticket, and 50 races of ten old and new calls at once. No guess was spent.
