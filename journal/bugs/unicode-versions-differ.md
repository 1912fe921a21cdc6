# A right password was wrong in the other client

**How it showed.** A password with U+209D that Rust had enrolled was counted as a wrong guess in Node, and the other way round.
An independent review found this bug.

**Cause.** Each client used its own tables for NFKC: Unicode 18 in Rust, and 17 in Node and Chromium. They differed on 68 characters (an earlier measurement). An update of one client would have done the same.

**Fix.** The protocol fixes the tables at Unicode 14.0. Clients apply NFKC only to runs of characters that 14.0 assigns, and copy the rest, which is what 14.0 itself does. Unicode never changes how assigned characters are
normalised, so any later tables give the same bytes. Both clients read one list of ranges. TypeScript relies on its engine's tables, so with ones older than 14.0 it refuses all but ASCII, at no guess.

We chose 14 because the browsers that the client needs are newer, and because Python 3.11 has exactly those tables, and so is an independent check.

**Cost.** A password that was enrolled with a later character that NFKC changes now has other bytes. Nothing has been released. Two spellings with such characters are two passwords. The list has 8 KB.

**Test.** `every_character_is_normalised_as_in_unicode_14` in `crates/client/tests/vectors.rs`, and its twin in TypeScript, hash every scalar value. The script of cases has one for all libraries.

**Review.** An independent review compared 300,000 random strings of marks, jamo, decomposable characters and later characters with Python 3.11. Rust, and Node 20.19, 20.20 and 26, agreed on all.
Node's plain NFKC differed on a fifth of them or more.
