# The shipped proxy held back acknowledgements, and kept an old certificate

**How it showed.** An independent review ran the nginx site on Debian 12.

- By HTTP/2, the head of a response waited for its body, so phones sent their calls to a second site.
- After the runbook's renewal, nginx served the old certificate, while the gateway's metric gave the new date.
- It took neither IPv6 nor TLS 1.2, and its error log named callers while the gateway restarted.

**Fix.** The review found no setting of nginx 1.22 that mends the first, so HAProxy 2.6 replaces it. The renewal reloads it.

The gateway could have dropped the metric when it serves no TLS. Then nothing would warn of the certificate's end, so it stays.

**What is left.** After a renewal by other means, with no reload, only the prober notices the old certificate, once it has expired.

**Test.** `gateway/tests/program/proxy.rs`, and `a_renewal_reloads_the_proxy_if_there_is_one`.
