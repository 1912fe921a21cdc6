# Several writes in doubt on a full disk can refuse every recovery

**Open.** An independent test showed this on real processes, and on release 0.2.0 too.

**How it shows.** One write has taken effect unheard, and another still may. The disk fills. Each new process then has its first try refused, so the command line gives no key until there is room. It costs no guess, and a second try on the same `Account` is served.

**Cause.** Only a new receipt records that the person has been warned, and it finds no room.

**Tried.** A receipt in an empty file's name needs no room. But a name holds only two writes, and [0.2.0 ignores it](a-brief-receipt-hides-a-doubt.md), so it may not replace a readable receipt. To remove the old receipt alone would end a doubt that lives.

**Test.** `several_writes_in_doubt_on_a_full_disk_refuse_one_process_and_not_all` is expected to fail.
