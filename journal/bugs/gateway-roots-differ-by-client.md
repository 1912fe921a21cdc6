# One `gateway_roots` served one client and shut out the other

**How it showed.** With a private CA's issuing certificate as the root, Rust connected and Node said `unreachable`. The prober is the Rust client, so it saw nothing. An independent review found it.

**Cause.** To rustls a root is a name, a key and limits on names. OpenSSL also wants it self-signed, in date and marked as a CA. Of twenty kinds of root, the clients differed on nine.
Node also took a certificate with only a common name, a CA's certificate as a gateway's own, and damaged text. For empty text it trusted the web's roots.

**Fix.** `allowPartialTrustChain` alone would mend two of the nine, and a root that expired would still shut out Node unseen. To make Rust stricter would shut out phones that work today.
So `node-roots.ts` cuts each root down to what rustls reads, and refuses text that is not certificates.
A twenty-first kind differed the other way: Rust passed over a root behind a byte order mark. It now takes that.

**Test.** `clients/typescript/test/roots.ts` gives each kind to both clients.
