# A dead leader's last append put off its election

**How it showed.** After two sites were killed on the world map, a log had no leader for up to 1.3 s. A closed link should start the election at once.

**Cause.** The close marks the leader as missed. But a relay holds appends for up to two beats, so one often came just afterwards, and Raft began its 400 ms anew.

**Fix.** For as long as a leader seems dead by its closed link, its frames do not count as a sign of life.

**Test.** `the_logs_of_two_dead_sites_soon_go_on`.
