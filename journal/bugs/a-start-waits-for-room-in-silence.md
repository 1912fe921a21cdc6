# A start waited for room in silence

**Mended.** An independent review put a chip of 0.3.0 on a full volume. That release started. This one logged nothing and opened no port, until there was room.

**Cause.** The first start after the upgrade needs a new block, for [the intent](../two-syncs.md). A chip's write waits for room, and only the box's status told of that. But a box takes its chip before it has a status.

**Fix.** The wait is logged. The box still waits, and goes on by itself.

**Test.** `a_start_whose_chip_has_no_room_says_so_and_goes_on_once_there_is`.
