# Versions

A box takes whatever it cannot open for damage, and fetches it again. An older release started on a newer disk would
thus overwrite it, and after a power cut that disk may hold the only latest copy.

A version in each record or block would tell nothing: it cannot be authenticated apart from the rest, so one flipped bit
would pass for a later format and stop a box that ought to repair itself. Instead one marker with a checksum covers the
disk. A sound marker with another number stops the box, and anything else is written anew. The gap: a later disk whose
marker is *also* damaged is treated as damaged.

The hello had a version already, but the box that noticed a mismatch only counted it, and the dialer, which logs, saw a
closed connection. The answering box now sends its own version first.

With only version 1 in existence, no upgrade across formats had been tried. [One has since](releases.md).
