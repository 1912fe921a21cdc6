# A body that comes a byte at a time exhausts a gateway's memory

**How it showed.** Four senders with no pass took a gateway from 60 MB to 2.2 GB in 4 s (an earlier measurement).
An independent review found this bug.

**Cause.** The gateway collected a body's pieces, and limited only their length. Each piece is a slice of a read buffer, which stays allocated for as long as the slice does.

**Fix.** `edge/src/body.rs` copies each piece and lets it go. The Rust client read a gateway's reply in the same way, and now shares that code. A gateway also kept the unread body of any other request while it made
a stranger wait, and HTTP/2 went on piling up its pieces. That body is now dropped at once. The admin ports, the links and the hello already copied into buffers of their own.

**Cost.** One copy of at most 3,244 bytes for each call by HTTPS. It was not measured.

**Test.** `a_body_that_comes_a_byte_at_a_time_holds_no_read_buffer` in that file.

**Review.** An independent review tried HTTP/2 on a gateway, with 20 connections at a time: one-byte and empty data frames, headers a byte at a time, continuations, and long unknown frames between them.
Those held under 500 KiB for each connection. The worst was 1 MiB, when each of the 120 entries of the header table pinned a frame of 15 KB. That is bounded by the table, and the sender must send more bytes than it pins, so it was left.
