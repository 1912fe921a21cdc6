# A keeper's idle session would have stopped its box

**How it showed.** Only in a model. Linux's resource manager swaps each session out after each command, and a TPM allows only so many swaps since its oldest: the *context gap*, which may be as small as 255.
A box sends about 125 commands a day, and its keeper's session was never used. So each box would have failed after two days, or at a gap of 65,535 after 17 months, and boxes that started together would have failed together.
Our software TPMs have no resource manager, so a tap on the wire now refuses commands as we expect one to. The box failed at its 128th advance.
[An independent review](tpm-rollback-gives-guesses.md) suspected this bug.

**Cause.** The keeper began its session at the start, so that the last write would be a single command.

**Fix.** The keeper ends its session once it has shown that it can reach its place, and begins another when the box is dead. So only one session exists at any time. Refreshing the keeper's would not do: in a closed vault the box's own would then fall behind.

The keeper's sessions have no salt, which would take a slow key generation. The place's own key of 256 bits authenticates and encrypts. A last write that comes late is still worthless, by its count.

**Cost.** The last write takes two commands in place of one.

**Test.** `a_keeper_that_has_long_been_idle_neither_stops_its_box_nor_misses_the_last_write`. The test that ends a box at every message now covers the two further ones. Nothing has run behind a real resource manager.

**Review.** An independent review found no way to forge, replay or read a last write, by reading: the key is never sent, and each session has a fresh nonce of the TPM's.
`a_last_write_waits_for_a_free_session_and_can_be_neither_read_nor_replayed` now tries a replay, and a TPM with no room for a session. The keeper asks again for two minutes, but a supply may fail sooner, and the chip is then inexact.
