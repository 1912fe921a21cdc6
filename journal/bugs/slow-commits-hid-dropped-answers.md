# Slow commits hid a network that drops answers

**Mended.** No release had it. An independent review found it in virtual time.

**How it showed.** The network passed acknowledgements and dropped answers, and a commit took a second. A prepared try ended `unknown`, where it had taken 1.6 s by HTTPS. With commits of 700 ms it took 6.8 s, and had taken 2.4.

**Cause.** [A gateway that acknowledges a repeat](../what-feeds-an-overload.md) kept the phone from HTTPS, with no limit. The phone left each gateway before its commit ended, so none was ever seen to ignore a repeat.

**Fix.** Acknowledgements count only on a network by which an answer has come, and only for 4.5 s of a call.

**Cost.** A stall of over 4.5 s, in which no gateway refuses the call, draws handshakes again.

**Test.** `slow_commits_do_not_keep_a_phone_from_https_on_a_network_that_drops_answers`.
