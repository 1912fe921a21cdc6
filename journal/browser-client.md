# The TypeScript client, sealed and in a browser

**The problem.** The client pinned a private TLS root through Node's sockets, so no browser could run it, and Node's TLS had no post-quantum
secrecy. It stretched on the main thread. Its retry tests slept on the wall clock, with deadlines of 1.5 s.

**How independent it is.** The encodings and envelopes were written from the formats, with other libraries, and the vectors were computed here and
then checked by Rust. They matched at the first run. The rules on doubt were written after reading the Rust client's, so that the outcomes would be
the same, and so they are no second opinion. The simulator later found one bug that both had: the tenth wrong try could hear `locked`.

**HPKE.** We use `hpke` with `@panva/hpke-noble`, which runs X-Wing on the noble libraries and needs no WebCrypto. `@hpke/core` also has X-Wing, and was
not tried. The client passes the three vectors of the X-Wing draft, and that of draft-ietf-hpke-pq for this KEM and KDF. That one uses ChaCha20, so
the suite with AES-256-GCM is checked only between our three implementations: Rust, this one, and the audit's Python.

**Argon2id,** at the standard cost in Node 20, three runs each on a shared, busy machine:

| | ms |
|---|---|
| `@noble/hashes`, in JavaScript, which the client used up to `8f88994` | 484 to 529 |
| **`hash-wasm`** | **240 to 270** |

Stretching is most of a prepared person's wait, so we took the faster, though a page must then allow WebAssembly. Each password gets a new worker,
since ending it is the only way to give back its 64 MiB. That start is part of the wait: the example page showed 417 and 496 ms from the tap to the
request, in two runs with a load average near 70 on 32 cores. A worker that is started during the preparation would save some of it, and was not tried.

**The common passwords** came from a package that bundles all its 49,000 passwords and a word list: the example's script was 277 kB gzipped.
The build now makes a module of the Rust client's own 10,000, which gives 93 kB, and only one list to keep.

**Simpler than the Rust client.** A call cancels a preparation that is still under way and opens afresh, in place of adopting it. The person loses
nothing unless the round trip is longer than the stretching, and no `no_account` from before the call can be mistaken for its answer. An attempt in
doubt keeps its last `finish`, and a retyped password sends those very bytes first.

**What failed.** Tests in virtual time found two faults in the first schedule. Patience grew by half at every silence, so four silent gateways used up
the 10 s; it now grows only once all have been silent. And the oldest of three posts made room for the next, which threw away a slow answer that was
about to come; the first post is now kept.

**The example page** is not in the program. Embedding it would put 260 kB of generated script into the repository, or make `cargo build` need Node, so
`up --page` serves a folder. A browser does not trust a local fleet's root. Telling people to install one is a bad habit, and proxying through the
page's own server would hide a fault in CORS, so local gateways also listen on plain HTTP.

**Not tested:** any browser but Chromium, any bundler but esbuild, and a real phone.
