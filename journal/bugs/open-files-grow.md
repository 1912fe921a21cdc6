# A box's open files grew with its store

**How it showed.** The soak failed its check of open files, which went from 137 to 158 as partitions split.

**Cause.** Calls kept each segment open that they had read, up to a quarter of the limit on files. The budget for gateways' links left no room for those.
A billion accounts have 10,240 segments, and the read of any that found no place went to another thread.

**Fix.** Each read opens its file, with `RESOLVE_CACHED` so that it never waits for the disk. The table of open files, its lock and its sweeper are gone.

**Cost.** Three more system calls a read. Before Linux 5.12 every read goes to another thread.

**Test.** `a_read_follows_a_name_to_its_new_file_and_leaves_none_open`.
