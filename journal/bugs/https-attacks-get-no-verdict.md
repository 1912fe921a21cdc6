# The benchmark's attacks by HTTPS got no verdict

**How it showed.** In an independent review, 313 of 313 such attacks ended `closed`, `invalid` or `garbled`. Boxes counted the guesses, but the history had them as `unknown`.
So the checker never saw those verdicts. A tenth of a default attack goes by HTTPS.

**Cause.** A gateway streams the reply to a call that takes time. The attackers' own HTTP reader knew only `Content-Length`: it took the body for empty, and its chunks for the next response.

**Fix.** The reader decodes chunks. It stays hand-written because attackers pipeline requests, which `hyper` does not.

**Test.** `attacks_by_https_get_their_verdicts`, and `a_streamed_body_is_taken_only_when_whole_and_leaves_the_next_response` for the decoder.
