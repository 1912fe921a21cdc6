# Ordinary files were refused, with a misleading cause

**How it showed.** An independent review saved files with a byte order mark. Orders and keys were called damaged, and credentials malformed.
The Rust library kept the newline that `hushvault token` prints, so the token was called forged. We then found more of the kind:

- `statement verify` said "ship the file in no app" of a `fleet.json` with upper-case hex, and `order sign --id` took an upper-case id for another order.
- A list with CRLF put a carriage return into each key and address that a script pasted from it.
- The documents' loops dropped the last site of a list with no final newline, and counted an empty line as a site.

**Cause.** Each reader turned bytes into text by itself.

**Fix.** All read through `hushvault_protocol::text`. The command line is cleaned once, before it is parsed. Shell procedures read lists through `deploy/lines`.
A gateway serves the cleaned fleet file, which released phones can read. UTF-16 is named and refused: decoding it would add a library to the box.

A charter or an order shows the digest of a PEM file as cleaned, which is that of the file itself if it has Unix line endings.

**Test.** `procedures/saved_files.rs`, `its_files_may_come_from_windows_and_one_in_utf_16_is_called_that`, and its like for a box's config.
