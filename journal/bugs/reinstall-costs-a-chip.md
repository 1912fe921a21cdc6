# A reinstalled system had no way back to its chip

**How it showed.** An independent review emptied a host's system and kept the chip's volume. `provision` said that the host was installed already, and ended in success. `install` needed a blank chip, so the only way on was a new chip and an order.

**Fix.** `provision HOST --same-chip` gives the key back and installs the box around the chip. Without that option, `provision` fails for such a host, and names it.

**Test.** `a_reinstalled_system_gets_its_box_back_on_the_same_chip`.
