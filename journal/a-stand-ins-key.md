# Where a stand-in's key is kept

[The defaults of `systemd-creds` lost it](bugs/upkeep-loses-the-chips-key.md). The key is there so that a copy of the chip's volume gives nothing. With a TPM, a copy of all the volumes gave nothing either, and a clone could not start. We wanted to keep both. All trials were with systemd 252 and `swtpm`.

| option | new Secure Boot lists | new machine id | TPM cleared or in lockout | a copy of all volumes |
|---|---|---|---|---|
| the defaults | lost | lost | lost, or waits | gives nothing, with a TPM |
| the host's secret alone | kept | lost | kept | opens |
| `tpm2-absent`, a fixed key | kept | kept | kept | opens |
| a plain file | kept | kept | kept | opens |
| the TPM alone | kept | kept | lost, or waits | gives nothing |
| **the TPM alone or else a file, and a spare** | kept | kept | one command | gives nothing, with a TPM |

- By systemd's manual, the fixed key is only for machines with no TPM. We recall that it is refused once a TPM and Secure Boot appear, which a firmware update can bring about, and did not try that.
- A plain file everywhere is the simplest, and needs no operator after a cleared TPM. It lost because a pair of discarded drives would give the fleet's seed.
- With no TPM the host's secret lay on the same volume as the credential, so the plain file gives up no secrecy. A clone of such a machine under a new id now starts. Nothing can tell it from the same machine under a new id, and [its marks still have no say](bugs/copied-stand-in-votes.md) until it has served.
- The spare is in the operator's folder, which holds no chip that it opens. It names its chip, so an old one never replaces a key.

**A wrong guess.** `--tpm2-pcrs=` with no register is the documented way. systemd 252 seals that, and then cannot open it: `TPM2 PCR bank invalid or not supported`. A stub would not have shown it. We name register 16, which is for debugging and stays zero. And `install` opens what it has sealed before it relies on it.
