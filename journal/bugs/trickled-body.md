# A body that comes a byte at a time exhausts a gateway's memory

**How it showed.** Four senders with no pass took a gateway from 60 MB to 2.2 GB in 4 s (an earlier measurement).

**Cause.** The gateway collected a body's pieces, and limited only their length. Each piece is a slice of a read buffer, which stays allocated for as long as the slice does.

**Fix.** `edge/src/body.rs` copies each piece and lets it go. The Rust client read a gateway's reply in the same way, and now shares that code. A gateway also kept the unread body of any other request while it made
a stranger wait, and HTTP/2 went on piling up its pieces. That body is now dropped at once. The admin ports, the links and the hello already copied into buffers of their own.

**Cost.** One copy of at most 3,244 bytes for each call by HTTPS. It was not measured.

**Test.** `a_body_that_comes_a_byte_at_a_time_holds_no_read_buffer` in that file.
