# Custodians' keys in OpenSSH

**Problem.** A custodian's key was hex in a file, with no passphrase and no way to keep it in hardware.

**We take OpenSSH's Ed25519 keys,** and invent no format of our own. Custodians know `ssh-keygen`, and an agent already speaks to smart cards. An agent signs the very bytes
that it is given, so the signature is the one that boxes already check, and no box changed. As with `ssh-keygen -Y sign`, a private file asks for its passphrase and a
`.pub` file goes to the agent. The passphrase is asked for last, once the order has been shown and agreed to.

| for the agent | |
|---|---|
| `ssh-agent-client-rs` | We tried it first. It needs the older `ssh-key` with all its ciphers, which brought about 60 crates: RSA, three NIST curves, and a second copy of most of our own cryptography. |
| `ssh-agent-lib` | It needs the same older `ssh-key`. Not tried. |
| **`ssh-key` 0.7, and one request written out** | 13 crates in the lock file. The crate parses, decrypts and encodes, and 20 lines of ours send the one message. The tool checks the signature that comes back. |

**Given up.** FIDO keys sign a counter and flags beside the message, as OpenSSH's `sshsig` format signs a namespace. Either would be a second kind of signature in every box.
Without a namespace, anyone who reaches the agent can have an order signed; but an agent signs any bytes, so a namespace would not have stopped them either. The documents say
to keep the key for this alone.

The test drives the real `ssh-keygen`, `ssh-agent` and a terminal, from taking office to a reopening. **No hardware token has been tried.**
