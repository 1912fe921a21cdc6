# `keep-chips` kept a wrong key, and set the right spare aside

**How it showed.** An independent review restored a host's system from an image that was older than its chip. The stored key opened, but was the earlier chip's. `keep-chips` ended in success, left the box unable to start, and wrote that key over the spare. A spare with one wrong character was stored in the same way, and the right one was never read again.

**Fix.** `install --chip-key` leaves a hash of the key on the chip's volume, and from then on takes only a key that fits it. The first run on a chip has no hash, and believes the machine. So the key of a box that stays up outweighs the hash, and a key that is replaced is kept beside the new one.

**Test.** `a_system_from_an_old_image_gets_the_present_chips_key_and_the_spare_stays` and `a_spare_with_a_typo_is_refused_and_keeps_no_sound_one_out`.
