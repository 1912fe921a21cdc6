# A name with U+2028 deleted another person's key

**How it showed.** An independent tester signed in as `ana`, U+2028, `x`, and then had that name deleted through the example service on Node 26. The key of `ana` was deleted for good, the other stayed, and the run exited 0. Release 0.2.0 has it too.

**Cause.** Later versions of `node:readline` also end a line at U+2028 and U+2029. The examples were checked only on Node 20.

**Fix.** The service ends a line only at LF or CRLF. To refuse such names would have shut out whoever has one already, and left them undeletable.

The tester then did the same with names that 0.2.0 had signed in, and that hold a CR or begin with U+FEFF. Both examples now refuse a line with a lone CR, and one whose CR or byte order mark is part of a name that has signed in.

**Cost.** A list whose lines end in CR alone is refused, with a message that says so.

**Test.** `check_line_ends` in `clients/account-service/check.py`, which also runs on Node 26.
