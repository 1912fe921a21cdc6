# A TPM's "not now" halted its box

**How it showed.** Each TPM answered one write with `TPM_RC_NV_RATE`. An amendment has all of them write together, so 5 of 5 boxes stopped (an earlier measurement).
An independent review found this bug.

**Cause.** Every answer but success was taken for a failure.

**Fix.** Every command, and not only a write, is sent again after each of the twelve warnings that can pass: the TPM is busy, testing, yielded or cancelled, its lasting memory is unavailable or
rate-limited, or it is short of memory, handles or context numbers. It is asked every 20 ms for up to two minutes. A lockout, a wrong locality and a handle that is not loaded still fail at once.

**Cost.** A TPM that never recovers stops its box two minutes later than before.

**Test.** `a_command_is_sent_again_after_any_warning_that_passes` gives those warnings through a chip's whole life, its keeper's included.

**Review.** An independent review asked, by reading, what happens if a TPM warns of a command that it did carry out. A second increment or extension is noticed, and the box stops. After an increment the chip's marks are then lost, and never too old.
