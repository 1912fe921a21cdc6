# `batch` rounded a huge `id`, and misread an overlong line

**How it showed.** A request with an `id` of over 64 bits was run, and its answer had a rounded `id`. A line of over 64 KiB got an error about JSON, or was run if its start was a whole request, or got no answer if its start was blank. An independent tester of the clients found those last two as well.

**Cause.** The parser reads such a number as a float. Of a long line only the start was kept, and taken for the line.

**Fix.** Both get `invalid`, with a null `id` and the reason. Nothing is sent, and the next line is served.

**Cost.** None.

**Test.** `batch_says_why_it_cannot_take_an_overlong_line_or_a_huge_id_and_goes_on` in `crates/cli/tests/fleet/bad_input.rs`.
