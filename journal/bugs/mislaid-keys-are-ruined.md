# One start with a TPM's key files mislaid ruined them for good

**How it showed.** An independent review started two boxes of a closed vault without `chip.keys-*`, beside one that had missed a rotation. Once the files were put back they no longer opened, and every backup key was lost.

**Cause.** A chip whose files do not open asks its peers for keys. The box that lagged gave an older epoch's. Storing any key replaced the secret in the TPM, which alone opened the mislaid files.

**Fix.** After a start that finds no files, the chip keeps its secret until it next erases a key. It does that only while its box serves, and so has every key that it needs. The new files say so, for later starts. A start takes the keys of both files together.

We dropped two options. To take no keys in a closed vault would keep it closed when a majority has truly lost its files. To replace the secret only at an erasure would let whoever once read it open a later key from a copy of the files, on every chip.

**Cost.** That last exposure, on such a chip alone, for at most one rotation.

**Test.** `mislaid_files_can_be_put_back_whatever_keys_peers_gave_meanwhile_until_one_is_erased`.
