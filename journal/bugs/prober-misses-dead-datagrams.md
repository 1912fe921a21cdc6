# The prober counted only successes while no datagram got through

**How it showed.** An independent review sent every site's datagrams into a socket that never answers.

**Cause.** The way `usual` was an ordinary phone, which turns to HTTPS.

**Fix.** At a site that takes datagrams, that way has a transport whose connections never open. Enrolling and the pepper's drill still take whichever way works. The label stays, so queries do too.

**Test.** `lost_datagrams_show_though_https_works_but_not_at_a_site_that_takes_none`.
